//! A client's request while its items are under way, and the reply that is built from their
//! results.

use rustc_hash::FxHashMap;
use trellis_types::{Moment, PartitionId, PointKey};

use super::sequence::Sequence;
use crate::request::AcceptedRequest;
use crate::{Error, IdPage, StoredVector, WriteOutcome, WritePathReply, Written};

pub(super) struct RequestBatch {
    pub request: AcceptedRequest,
    /// The numbers of the request's items, finished or not.
    pub items: Vec<u64>,
    pub unfinished: usize,
    /// The ids as the client gave them, repeats included.
    pub ids: Vec<PointKey>,
    pub results: Results,
    /// The writes of each id that comes more than once.
    pub sequences: FxHashMap<PointKey, Sequence>,
    /// When it is too late to begin a write.
    pub take_by: Moment,
    /// The size of the payloads among the results.
    pub payload_bytes: usize,
    pub most_payload_bytes: usize,
    /// For a read that may lack some ids, the partitions that those were waiting for.
    pub unanswered: Option<Vec<PartitionId>>,
    /// Whether the request comes from a leader's reassigner instead of a client.
    pub is_reassign_batch: bool,
}

pub(super) enum Results {
    Written(FxHashMap<PointKey, (WriteOutcome, PartitionId)>),
    Found(FxHashMap<PointKey, StoredVector>),
    Listed(IdPage),
    Failed(Error),
}

impl RequestBatch {
    pub fn new(request: AcceptedRequest, ids: Vec<PointKey>, results: Results) -> Self {
        Self {
            take_by: request.deadline,
            request,
            items: Vec::new(),
            unfinished: 0,
            ids,
            results,
            sequences: FxHashMap::default(),
            payload_bytes: 0,
            most_payload_bytes: 0,
            unanswered: None,
            is_reassign_batch: false,
        }
    }

    /// The memory that its sequences take, beside their items.
    pub fn sequence_bytes(&self) -> usize {
        self.sequences.values().map(Sequence::bytes).sum()
    }

    pub fn give_up_read(&mut self, partition: PartitionId) {
        if let Some(unanswered) = &mut self.unanswered {
            return unanswered.push(partition);
        }
        self.results = Results::Failed(Error::unanswered(partition));
    }

    pub fn unsaved(&self) -> Vec<PointKey> {
        let Results::Written(outcomes) = &self.results else { return Vec::new() };
        outcomes.iter().filter(|(_, end)| end.0 != WriteOutcome::Saved).map(|(&id, _)| id).collect()
    }

    pub fn into_reply(self) -> Result<WritePathReply, Error> {
        Ok(match self.results {
            Results::Written(outcomes) => {
                let mut repeated: FxHashMap<_, _> =
                    self.sequences.into_iter().map(|(id, own)| (id, own.into_ends())).collect();
                let written = |id| {
                    let own = repeated.get_mut(&id).and_then(Iterator::next);
                    let (outcome, partition) = own.unwrap_or_else(|| outcomes[&id]);
                    Written { id, outcome, partition }
                };
                WritePathReply::Written(self.ids.into_iter().map(written).collect())
            }
            Results::Found(mut found) => {
                // A vector is copied only if its id comes again, since all of them can take 32 MiB.
                let last: FxHashMap<_, usize> = self.ids.iter().zip(0..).collect();
                let take = |(at, id)| match last[&id] == at {
                    true => found.remove(id),
                    false => found.get(id).cloned(),
                };
                let found: Vec<_> = self.ids.iter().enumerate().filter_map(take).collect();
                // An id that comes again was read, and so counted, only once.
                if found.iter().map(|one| one.payload.len()).sum::<usize>()
                    > self.most_payload_bytes
                {
                    return Err(Error::TooLarge);
                }
                match self.unanswered {
                    Some(unanswered) => WritePathReply::FoundSome(found, unanswered),
                    None => WritePathReply::Found(found),
                }
            }
            Results::Listed(page) => WritePathReply::Listed(page),
            Results::Failed(error) => return Err(error),
        })
    }
}
