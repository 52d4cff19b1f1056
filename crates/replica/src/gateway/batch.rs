//! A client's request while its items are under way, and the reply that they add up to.

use rustc_hash::FxHashMap;
use trellis_types::{Moment, PartitionId};

use crate::{Error, Found, IdPage, Outcome, Reply, Written};

pub(super) struct Batch {
    pub deadline: Moment,
    /// The numbers of its errands, finished or not.
    pub errands: Vec<u64>,
    pub unfinished: usize,
    /// As the client gave them, repeats included.
    pub ids: Vec<u64>,
    pub results: Results,
    /// It is a mover's, and no client's.
    pub is_shipment: bool,
}

pub(super) enum Results {
    Written(FxHashMap<u64, (Outcome, PartitionId)>),
    Found(FxHashMap<u64, Found>),
    Listed(IdPage),
    Failed(Error),
}

impl Batch {
    pub fn new(ids: Vec<u64>, results: Results, deadline: Moment) -> Self {
        Self { deadline, errands: Vec::new(), unfinished: 0, ids, results, is_shipment: false }
    }

    pub fn unsaved(&self) -> Vec<u64> {
        let Results::Written(outcomes) = &self.results else { return Vec::new() };
        outcomes.iter().filter(|(_, end)| end.0 != Outcome::Saved).map(|(&id, _)| id).collect()
    }

    pub fn into_reply(self) -> Reply {
        match self.results {
            Results::Written(outcomes) => {
                let written = |id| {
                    let (outcome, partition) = outcomes[&id];
                    Written { id, outcome, partition }
                };
                Reply::Written(self.ids.into_iter().map(written).collect())
            }
            Results::Found(found) => {
                Reply::Found(self.ids.iter().filter_map(|id| found.get(id).cloned()).collect())
            }
            Results::Listed(page) => Reply::Listed(page),
            Results::Failed(error) => Reply::Failed(error),
        }
    }
}
