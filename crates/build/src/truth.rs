//! Exact neighbours for calibration. A few of the rows serve as queries, each with itself left out,
//! and every builder compares them with all of its rows while it has those in memory anyway.

use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::{COLUMNS, Columns, Space};

use crate::error::{Error, Result};

/// Recall is measured on this many neighbours.
pub const TRUTH_K: usize = 10;

/// A row that serves as a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub id: u64,
    pub vector: Vec<f32>,
}

/// What is known of a probe's exact answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Truth {
    /// Where the probe's own row is.
    pub address: Option<Address>,
    /// The distances of the nearest other rows, ascending.
    pub distances: Vec<f32>,
}

impl Truth {
    /// Takes in what another builder found for the same probe.
    pub fn merge(&mut self, other: Self) {
        self.address = self.address.or(other.address);
        other.distances.into_iter().for_each(|distance| self.offer(distance));
    }

    fn offer(&mut self, distance: f32) {
        self.distances.insert(self.distances.partition_point(|&other| other <= distance), distance);
        self.distances.truncate(TRUTH_K);
    }
}

/// Finds the truth among one builder's rows, a cell at a time and on many threads.
pub(crate) struct Finder<'a> {
    space: &'a Space,
    searches: Vec<Search<'a>>,
}

struct Search<'a> {
    probe: &'a Probe,
    point: Vec<f32>,
    /// The bits of the score that a row's point must beat to be worth an exact distance.
    limit: AtomicU32,
    truth: Mutex<Truth>,
}

/// A row of a cell.
pub(crate) struct Row<'a> {
    pub id: u64,
    pub stored: &'a [u8],
    pub point: &'a [f32],
}

impl<'a> Finder<'a> {
    pub fn new(space: &'a Space, probes: &'a [Probe]) -> Result<Self> {
        let search = |probe: &'a Probe| {
            let checked = space.check_query(&probe.vector);
            checked.map_err(|reason| Error::BadRow { id: probe.id, reason })?;
            let limit = AtomicU32::new(f32::INFINITY.to_bits());
            Ok(Search { probe, point: space.point(&probe.vector), limit, truth: Mutex::default() })
        };
        Ok(Self { space, searches: probes.iter().map(search).collect::<Result<_>>()? })
    }

    /// Compares every probe with `rows`, which are in slot order from `first`.
    pub fn visit(&self, first: Address, rows: &[Row]) {
        let mut columns = Columns::new(self.space.schema().dim);
        for (start, rows) in (first.slot..).step_by(COLUMNS).zip(rows.chunks(COLUMNS)) {
            rows.iter().enumerate().for_each(|(column, row)| columns.set(column, row.point));
            for search in &self.searches {
                let scores = columns.scores(self.space.scoring(), &search.point);
                let limit = f32::from_bits(search.limit.load(Ordering::Relaxed));
                for (slot, (row, score)) in (start..).zip(rows.iter().zip(scores)) {
                    if row.id == search.probe.id {
                        search.truth.lock().address = Some(Address { slot, ..first });
                    } else if score < limit {
                        self.measure(search, row);
                    }
                }
            }
        }
    }

    pub fn finish(self) -> Vec<Truth> {
        self.searches.into_iter().map(|search| search.truth.into_inner()).collect()
    }

    fn measure(&self, search: &Search, row: &Row) {
        /// Points are rounded, so their scores are a little off the exact distances.
        const SLACK: f32 = 1e-3;
        let distance = self.space.distance(&search.probe.vector, row.stored);
        let mut truth = search.truth.lock();
        truth.offer(distance);
        if let Some(&last) = truth.distances.get(TRUTH_K - 1) {
            let score = self.space.to_score(last);
            search.limit.store((score + SLACK * score.abs()).to_bits(), Ordering::Relaxed);
        }
    }
}
