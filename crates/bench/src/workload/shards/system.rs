//! The three systems, and how one search is put to each.

use std::fmt::{self, Display, Formatter};
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trellis_build::Plan;
use trellis_client::{Client, CollectionSettings, SearchRequest};
use trellis_standin::DIM;
use trellis_types::Schema;
use trellis_vector::{Scoring, Space};

use super::{Options, SHARDS};
use crate::target::Connection;

/// How many of a query's nearest cells have a say in which shards it goes to.
const VOTING_CELLS: usize = 32;
const DEADLINE_MS: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Sharding {
    None,
    Random,
    Place,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Setting {
    pub k: u32,
    /// What the likeliest shard is asked for.
    pub shard_k: u32,
    pub beam: Option<u32>,
    /// A shard is asked if its share of the nearest cells is this much of the likeliest's.
    pub least_share: f32,
    /// Its k and its beam shrink as that share to this power.
    pub taper: f32,
}

impl Setting {
    pub fn as_calibrated(k: u32) -> Self {
        Self { k, shard_k: k, beam: None, least_share: 0.0, taper: 0.0 }
    }
}

impl Display for Setting {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { k, shard_k, beam, least_share, taper } = self;
        write!(f, "k{k}/{shard_k} b{} s{least_share} t{taper}", beam.unwrap_or(0))
    }
}

impl Sharding {
    /// The servers give a collection with such a name one partition.
    pub fn collections(self) -> Vec<String> {
        match self {
            Self::None => vec!["whole".into()],
            _ => (0..SHARDS).map(|shard| format!("shard-{shard}")).collect(),
        }
    }

    /// The settings worth trying, but for their beams.
    pub fn ways(self, k: u32) -> Vec<Setting> {
        let plain = Setting::as_calibrated(k);
        match self {
            Self::None => vec![plain],
            Self::Random => {
                let ks = if k == 10 { [3, 4, 5, 6, 8] } else { [13, 14, 16, 18, 22] };
                ks.map(|shard_k| Setting { shard_k, ..plain }).into()
            }
            Self::Place => [0.3, 0.16, 0.08, 0.04, 0.015]
                .into_iter()
                .flat_map(|least_share| {
                    [0.2, 0.45].map(|taper| Setting { least_share, taper, ..plain })
                })
                .collect(),
        }
    }
}

pub fn schema() -> Schema {
    CollectionSettings::new(DIM as u32).schema()
}

/// Which shard has each cell.
pub struct Map {
    space: Space,
    plan: Plan,
}

impl Map {
    pub fn path(options: &Options) -> PathBuf {
        options.dir.join("map")
    }

    pub fn new(plan: Plan) -> Self {
        Self { space: Space::new(schema()), plan }
    }

    pub fn home(&self, vector: &[f32]) -> usize {
        self.plan.owners[self.plan.router.home(&self.space.point(vector)).0 as usize] as usize
    }

    /// A guess at each shard's share of the neighbours, over that of the likeliest.
    fn shares(&self, vector: &[f32]) -> [f32; SHARDS] {
        let cells = self.plan.router.nearest(Scoring::L2, &self.space.point(vector), VOTING_CELLS);
        let (home, spread) = (cells[0].1, cells[cells.len() / 2].1 - cells[0].1);
        let mut shares = [0.0; SHARDS];
        for (cell, score) in cells {
            shares[self.plan.owners[cell.0 as usize] as usize] +=
                (-3.0 * (score - home) / spread).exp();
        }
        let most = shares.into_iter().fold(0.0, f32::max);
        shares.map(|share| share / most)
    }
}

pub struct System {
    pub sharding: Sharding,
    pub control: Connection,
    pub threads: Vec<Connection>,
    collections: Vec<String>,
    map: Option<Map>,
}

#[derive(Default)]
pub struct Found {
    pub ids: Vec<u64>,
    pub failed: bool,
    pub turns: u32,
    pub steps: u32,
}

impl System {
    pub fn open(options: &Options, sharding: Sharding, url: &str, threads: usize) -> Result<Self> {
        let collections = sharding.collections();
        let connect = |_| {
            let connection = Connection::for_one_thread(&url.into())?;
            for name in &collections {
                connection.runtime.block_on(connection.client.prepare(name))?;
            }
            Ok(connection)
        };
        let threads = (0..threads).map(connect).collect::<Result<_>>()?;
        let map = match sharding {
            Sharding::Place => {
                Some(Map::new(postcard::from_bytes(&std::fs::read(Map::path(options))?)?))
            }
            _ => None,
        };
        Ok(Self { sharding, control: Connection::shared(&url.into())?, threads, collections, map })
    }

    pub async fn search(&self, client: &Client, vector: &[f32], setting: Setting) -> Found {
        let shares = self.map.as_ref().map_or([1.0; SHARDS], |map| map.shares(vector));
        let asked = self.collections.iter().zip(shares).filter(|s| s.1 > setting.least_share);
        let ask = |(name, share): (_, f32)| {
            let shrink = |most: u32| (most as f32 * share.powf(setting.taper)).ceil() as u32;
            let request = SearchRequest {
                vector: vector.to_vec(),
                k: shrink(setting.shard_k),
                deadline_ms: DEADLINE_MS,
                beam: setting.beam.map(shrink),
                trace: true,
            };
            client.search(String::as_str(name), request)
        };
        let (mut found, mut hits) = (Found::default(), Vec::new());
        for reply in futures::future::join_all(asked.map(ask)).await {
            found.failed |= !reply.as_ref().is_ok_and(|reply| !reply.partial);
            let Ok(reply) = reply else { continue };
            let trace = reply.trace.unwrap_or_default();
            found.turns += 1 + trace.handoffs;
            found.steps += trace.steps;
            hits.extend(reply.hits);
        }
        hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        found.ids = hits.iter().take(setting.k as usize).map(|hit| hit.id).collect();
        found
    }
}
