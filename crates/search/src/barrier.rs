//! What search threads say to each other in the experiment with a quorum barrier.

use serde::{Deserialize, Serialize};
use trellis_types::{BARRIER, BarrierScope, PartitionId};

use crate::baton::Purpose;
use crate::message::Body;
use crate::{Endpoint, Message, View};

/// A partition with less to offer than this is not worth a question of its own.
const LEAST_GAIN: f32 = 0.01;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BarrierWord {
    Ask { round: u64 },
    Tell { round: u64, counts: Vec<(PartitionId, u64)> },
}

impl Message {
    pub fn of_barrier(from: Endpoint, word: BarrierWord) -> Self {
        Self { body: Body::Barrier(from, word), sender: from.server, backlog: 0 }
    }

    pub fn barrier_word(&self) -> Option<(Endpoint, BarrierWord)> {
        if let Body::Barrier(from, word) = &self.body { Some((*from, word.clone())) } else { None }
    }

    /// The replicas here that must be confirmed before this is handled, if any must.
    pub fn barrier_needs(&self, view: &View) -> Option<Vec<PartitionId>> {
        let (scope, Body::Baton(baton)) = ((*BARRIER)?, &self.body) else { return None };
        let is_needed = |partition: &PartitionId| {
            scope == BarrierScope::All
                || baton.inquiry.is_some()
                || baton
                    .gains
                    .iter()
                    .any(|(id, gain)| id == partition && *gain >= LEAST_GAIN.min(baton.min_gain))
        };
        let local = view.collections.get(&baton.collection)?.local.keys().copied();
        let mut needs: Vec<_> = local.clone().filter(is_needed).collect();
        if needs.is_empty() {
            needs.extend(local);
        }
        (baton.purpose == Purpose::Hits).then_some(needs)
    }
}
