//! Finds the nearest matches among the listed points that one server stores. It measures them all, and then reads
//! payloads only until it has enough.

use std::sync::Arc;

use trellis_api::proto::scan_step::Nearest;
use trellis_api::{Error, Result};
use trellis_filter::Filter;
use trellis_store::{PayloadWish, Record};
use trellis_types::{CollectionId, format, vectors};
use trellis_vector::Space;

use super::by_terms::Terms;
use super::places::{PAYLOADS_AT_ONCE, Place, RECORDS_AT_ONCE, Reading, Seen};
use super::replica_scan::failure;
use super::search_watch::Cutoff;
use crate::handle::Handle;

/// Where the vector that is searched by is stored, and what it is compared with.
enum Measure {
    Record(Arc<Space>, Vec<f32>),
    Payload(Arc<Space>, Vec<f32>),
    Terms(Terms),
}

pub struct Ranking {
    measure: Measure,
    using: String,
    filter: Filter,
    k: usize,
    with_payloads: bool,
    pub cutoff: Cutoff,
    /// Once all have been measured, the nearest is last.
    measured: Vec<(f64, Place)>,
    tested: usize,
}

impl Ranking {
    pub fn new(handle: &Handle, collection: CollectionId, nearest: Nearest) -> Result<Self> {
        let Nearest {
            graph,
            using,
            vector,
            is_sparse,
            indices,
            filter,
            k,
            with_payloads,
            time_left_us,
        } = nearest;
        let view = handle.view();
        let open = view.collections.get(&CollectionId(graph));
        let space = open.ok_or_else(|| failure("this server lacks a graph"))?.layout.space.clone();
        if vector.len() != if is_sparse { indices.len() } else { space.schema().dim } {
            return Err(Error::invalid("the vector has the wrong length"));
        }
        let measure = match is_sparse {
            true => Measure::Terms(Terms { indices, weights: vector }),
            false if graph == collection.0 => Measure::Record(space, vector),
            false => Measure::Payload(space, vector),
        };
        let filter = format::decode(&filter).map_err(|bad| Error::invalid(bad.to_string()))?;
        let (k, cutoff) = (k as usize, Cutoff::after(Some(time_left_us)));
        Ok(Self {
            measure,
            using,
            filter,
            k,
            with_payloads,
            cutoff,
            measured: Vec::new(),
            tested: 0,
        })
    }

    /// Returns whether it has finished.
    pub fn advance(&mut self, reading: &mut Reading) -> Result<bool> {
        if reading.places.is_empty() {
            return self.test_next(reading);
        }
        self.measure_next(reading)?;
        if reading.places.is_empty() || self.cutoff.cuts_short() {
            reading.places.clear();
            self.measured
                .sort_unstable_by(|(a, at), (b, bt)| b.total_cmp(a).then(bt.id.cmp(&at.id)));
        }
        Ok(false)
    }

    fn measure_next(&mut self, reading: &mut Reading) -> Result<()> {
        let Self { measure, using, filter, measured, .. } = self;
        let distance = |record: Record| match &*measure {
            Measure::Record(space, query) => Some(space.precise_distance(query, record.vector)),
            Measure::Payload(space, query) => {
                let stored = vectors::section(record.payload()?)?.get(using)?.data;
                (stored.len() == space.schema().vector_bytes())
                    .then(|| space.precise_distance(query, stored))
            }
            Measure::Terms(terms) => {
                Some(-f64::from(terms.score_stored(using, record.payload()?)?))
            }
        };
        let wish = match measure {
            Measure::Record(..) => PayloadWish::None,
            _ => PayloadWish::ANY_SIZE,
        };
        let places =
            Vec::from_iter(reading.places.drain(..reading.places.len().min(RECORDS_AT_ONCE)));
        reading.records.visit(&places, (wish, Some(filter)), true, |at, seen| match seen {
            Seen::Point(record) => measured.extend(distance(record).map(|it| (it, places[at]))),
            Seen::RuledOut => {}
            Seen::Changed | Seen::Uncached => reading.unsure.push(places[at].id),
        })
    }

    /// Puts the filter to the next nearest few.
    fn test_next(&mut self, reading: &mut Reading) -> Result<bool> {
        let count = self.tested.max(self.k).min(PAYLOADS_AT_ONCE).min(self.measured.len());
        let (distances, places): (Vec<_>, Vec<_>) =
            self.measured.drain(self.measured.len() - count..).rev().unzip();
        self.tested += count;
        for (at, held) in reading.whole(&places, true)?.into_iter().enumerate() {
            let Some(payload) = held.as_ref().and_then(|held| held.record().payload()) else {
                continue;
            };
            let has_vector =
                vectors::section(payload).is_none_or(|it| it.get(&self.using).is_some());
            if !has_vector || !self.filter.matches(places[at].id, payload) {
                continue;
            }
            let payload = if self.with_payloads { payload } else { &[] };
            if !reading.add(&places[at], (&[], payload), distances[at])? {
                // Any of the rest may be needed, if these change before they are read.
                let rest = places[at..].iter().chain(self.measured.iter().map(|(_, place)| place));
                reading.unsure.extend(rest.map(|place| place.id));
                return Ok(true);
            }
            if reading.points.len() >= self.k {
                return Ok(true);
            }
        }
        Ok(count == 0 || self.measured.is_empty() || self.cutoff.cuts_short())
    }
}
