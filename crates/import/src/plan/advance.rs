//! A plan that is made before its import, on any machine, so that the cluster does not wait for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trellis_graph::Router;
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{Schema, ServerId};

use super::place::REPLICAS;
use super::{PARTITIONS_PER_SERVER, Plan, Shape, zones};
use crate::error::{Error, Result, expect};

/// Its servers are numbered from 0, and take their zones in turn.
#[derive(Serialize, Deserialize)]
pub struct AdvancePlan<R = Arc<Router>> {
    schema: Schema,
    rows: u64,
    servers: u16,
    router: R,
    placement: Vec<Vec<ServerId>>,
    shares: Vec<f64>,
}

impl<R: Serialize + DeserializeOwned> Format for AdvancePlan<R> {
    const NAME: &'static str = "import plan";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

impl AdvancePlan {
    /// Plans for `rows` rows, of which `ids` and `vectors` are a sample.
    pub fn new(
        schema: Schema,
        rows: u64,
        servers: u16,
        zones: u16,
        ids: &[u64],
        vectors: &[f32],
    ) -> Result<Self> {
        let zones = Vec::from_iter((0..servers).map(|server| (server % zones).to_string()));
        let named =
            Vec::from_iter((0..).zip(&zones).map(|(at, zone)| (ServerId(at), Some(&**zone))));
        let plan = Plan::new(schema, Shape::new(rows, named.len()), ids, vectors, &named)?;
        let shares = plan.shares(schema, vectors);
        Ok(Self { schema, rows, servers, router: plan.router, placement: plan.placement, shares })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = format::encode(self);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let sound = |(body, sum): &(&[u8], &[u8; 4])| crc32fast::hash(body).to_le_bytes() == **sum;
        let damaged = || Error::WrongPlan("it is damaged, or is no plan".into());
        let (body, _) = bytes.split_last_chunk().filter(sound).ok_or_else(damaged)?;
        format::decode(body).map_err(|error| Error::WrongPlan(error.to_string()))
    }

    /// The plan for these servers with their zones, and each partition's share of the rows.
    pub fn fit(
        self,
        schema: Schema,
        rows: u64,
        servers: &[(ServerId, Option<&str>)],
    ) -> Result<(Plan, Vec<f64>)> {
        let wrong = |reason| Err(Error::WrongPlan(reason));
        let count = servers.len();
        if self.schema != schema {
            return wrong("it is for another dimension, metric or datatype".into());
        } else if self.rows / 2 > rows || rows / 2 > self.rows {
            return wrong(format!("it is for about {} rows, and not {rows}", self.rows));
        } else if usize::from(self.servers) != count {
            return wrong(format!("it is for {} servers, and {count} can take part", self.servers));
        }
        let most =
            Shape::new(self.rows, count).partitions.max(count * PARTITIONS_PER_SERVER as usize);
        expect(self.placement.len() == self.shares.len().min(most), "the plan's partitions")?;
        expect(self.shares.iter().all(|share| (0.0..1.01).contains(share)), "the plan's shares")?;

        let mut by_zone = BTreeMap::<u32, Vec<_>>::new();
        for (&(id, _), zone) in servers.iter().zip(zones(servers)) {
            by_zone.entry(zone).or_default().push((id, zone));
        }
        let mut by_zone = Vec::from_iter(by_zone.into_values());
        by_zone.sort_by_key(|zone| count - zone.len());
        let turn = |turn: usize| by_zone.iter().filter_map(move |zone| zone.get(turn));
        let in_turn = Vec::from_iter((0..count).flat_map(turn));

        let mut placement = Vec::new();
        for numbers in &self.placement {
            let placed = numbers.iter().filter_map(|number| in_turn.get(number.0 as usize));
            let (ids, zones): (Vec<ServerId>, BTreeSet<u32>) = placed.map(|&&both| both).unzip();
            let distinct = BTreeSet::from_iter(&ids).len();
            expect(
                ids.len() == distinct && distinct == count.min(REPLICAS),
                "the plan's replicas",
            )?;
            if zones.len() < by_zone.len().min(distinct) {
                return wrong(format!("it is not for {} zones of these sizes", by_zone.len()));
            }
            placement.push(ids);
        }
        let plan = Plan { owners: self.router.owners().to_vec(), router: self.router, placement };
        expect(plan.is_well_formed() && plan.router.dim() == schema.dim, "the plan")?;
        Ok((plan, self.shares))
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::{Datatype, Metric};

    use super::*;

    const SCHEMA: Schema = Schema { dim: 4, metric: Metric::L2, datatype: Datatype::F32 };

    fn file(zones: u16) -> Vec<u8> {
        let vectors = Vec::from_iter(trellis_golden::floats(1).take(4 * 8000));
        let ids = Vec::from_iter(0..8000);
        AdvancePlan::new(SCHEMA, 8000, 7, zones, &ids, &vectors).unwrap().to_bytes()
    }

    #[test]
    fn a_plan_keeps_replicas_in_different_zones_or_says_why_it_does_not_fit() {
        let zones = ["a", "a", "b", "b", "b", "c", "c"];
        let servers = Vec::from_iter((10..).map(ServerId).zip(zones.map(Some)));
        let fit = |file: &[u8], schema, rows, count: usize| {
            AdvancePlan::from_bytes(file)?.fit(schema, rows, &servers[..count])
        };
        let zoned = file(3);
        for replicas in fit(&zoned, SCHEMA, 9000, 7).unwrap().0.placement {
            assert_eq!(
                BTreeSet::from_iter(replicas.iter().map(|id| zones[id.0 as usize - 10])).len(),
                3
            );
        }
        for (outcome, reason) in [
            (fit(&file(7), SCHEMA, 8000, 7), "not for 3 zones"),
            (fit(&zoned, SCHEMA, 8000, 6), "for 7 servers"),
            (fit(&zoned, SCHEMA, 80_000, 7), "about 8000 rows"),
            (fit(&zoned, Schema { metric: Metric::Dot, ..SCHEMA }, 8000, 7), "metric"),
            (fit(&zoned[1..], SCHEMA, 8000, 7), "damaged"),
        ] {
            assert!(outcome.unwrap_err().to_string().contains(reason), "{reason}");
        }
    }

    /// The router has a layout of its own.
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<AdvancePlan<u8>>();
    }
}
