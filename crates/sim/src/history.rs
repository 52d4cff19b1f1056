//! All that clients sent and got back. The checks see nothing of a run's workload but this history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use trellis_node::{Refusal, RequestId, Write, WriteOutcome};
use trellis_search::Answer;
use trellis_types::{CollectionId, PartitionId, PointKey};

use crate::nemesis::GRACE;
use crate::wanted::{Wanted, last_write};

/// True time since the run began, which no server can read.
pub type Time = Duration;

#[derive(Clone, Debug)]
pub enum ClientCall {
    /// A batch of writes, in which no id appears twice.
    Write(Vec<Write>),
    Get(PointKey),
    /// A change of payload that adds a member named after this number, which no other change has.
    SetPayload(PointKey, u64),
    Search {
        vector: Vec<f32>,
        k: usize,
    },
    Filtered {
        vector: Vec<f32>,
        k: usize,
        wanted: Wanted,
    },
}

impl ClientCall {
    pub fn ids(&self) -> Vec<PointKey> {
        match self {
            Self::Write(writes) => writes.iter().map(Write::id).collect(),
            Self::Get(id) | Self::SetPayload(id, _) => vec![*id],
            Self::Search { .. } | Self::Filtered { .. } => Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Response {
    Written(Vec<WriteOutcome>),
    /// The vector, and its stored payload.
    Got(Option<Vec<f32>>, Bytes),
    Hits(Answer),
    /// The server said that it did nothing.
    Failed(#[expect(dead_code, reason = "it is printed as evidence")] String),
    /// The server died before it replied, or could not tell what became of the request.
    Lost,
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub server: usize,
    /// The collection to which the server resolved the name in the request.
    pub collection: CollectionId,
    pub call: ClientCall,
    pub sent: Time,
    pub deadline: Duration,
    /// If the deadline allows for earlier writes of the same ids, how soon after their end the reply is due.
    pub turn: Option<Duration>,
    /// Every response, with its time. There should be exactly one.
    pub responses: Vec<(Time, Response)>,
    /// Whether the server was stalled during the operation. Only the client library, which is not
    /// simulated, could then keep the deadline.
    pub stalled: bool,
    /// Whether this is a search that must score every vector.
    pub is_exact: bool,
    /// For each id of a write or a get, the partitions that it may need. For a search, the
    /// partitions of its home cells.
    pub involves: Vec<Vec<PartitionId>>,
}

impl Operation {
    pub fn response(&self) -> Option<(Time, &Response)> {
        self.responses.first().map(|(at, response)| (*at, response))
    }

    /// The ids that the operation writes.
    pub fn written_ids(&self) -> Vec<PointKey> {
        if matches!(self.call, ClientCall::Get(_)) { Vec::new() } else { self.call.ids() }
    }

    fn involved_among(&self, item: usize, partitions: &[PartitionId]) -> Vec<PartitionId> {
        let involved = self.involves.get(item).into_iter().flatten();
        involved.copied().filter(|partition| partitions.contains(partition)).collect()
    }
}

/// A request about the second name, under which collections are created and dropped.
#[derive(Clone, Debug)]
pub struct NameOperation {
    pub server: usize,
    pub call: NameCall,
    pub sent: Time,
    /// Whether the server then had no data directory open, as after its log has failed.
    pub was_closed: bool,
    /// `None` if the client cannot tell what became of the request.
    pub response: Option<(Time, NameResponse)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameCall {
    /// A linearizable lookup. The API makes one to describe a collection, and before it replies
    /// with a 404 or rejects a vector's length.
    Lookup,
    Create,
    Import,
    /// A drop. It holds the collection to be dropped, once the name has been looked up.
    Drop(Option<CollectionId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameResponse {
    /// The collection that was found, created, imported or dropped.
    Done(CollectionId),
    NoSuchCollection,
    /// The server said that it did nothing.
    Refused,
}

/// A request about the alias. The response shows the value that was found, or written.
#[derive(Clone, Debug)]
pub struct AliasOperation {
    pub server: usize,
    pub call: AliasCall,
    pub sent: Time,
    pub response: Option<(Time, NameResponse)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AliasCall {
    Lookup,
    Search,
    Switch(Option<CollectionId>),
}

/// One write to one id. A delete has no vector.
#[derive(Clone, Copy, Debug)]
pub struct RecordedWrite<'a> {
    pub vector: Option<&'a [f32]>,
    /// The number in an upsert's payload.
    pub payload: Option<u64>,
    pub sent: Time,
    pub refused: bool,
    /// When the write was acknowledged as saved, or `Time::MAX` if it never was.
    pub saved: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct RecordedRead<'a> {
    pub vector: Option<&'a [f32]>,
    pub sent: Time,
    pub answered: Time,
}

/// The writes and reads of one id. The id begins absent, and an import counts as its first write.
#[derive(Debug, Default)]
pub struct IdHistory<'a> {
    pub changes: Vec<RecordedWrite<'a>>,
    pub readings: Vec<RecordedRead<'a>>,
}

/// A period in which every write must be saved and every search be full, unless it is sent to one
/// of the `troubled` servers, which have a fault.
#[derive(Clone, Default)]
pub struct Calm {
    pub from: Time,
    pub to: Time,
    pub troubled: Vec<usize>,
    /// The partitions that have no majority. A request that needs one of them may fail.
    pub lost: Vec<PartitionId>,
    /// The partitions that have a replica down, while more servers are down than the notaries can do
    /// without. A write or a get that needs one of them may wait until its deadline.
    pub waiting: Vec<PartitionId>,
}

impl Calm {
    /// The partitions that an operation's item involves, and that are waiting for notaries.
    pub fn awaited(&self, operation: &Operation, item: usize) -> Vec<PartitionId> {
        operation.involved_among(item, &self.waiting)
    }

    /// The lost partitions that an operation's item involves.
    pub fn obstacles(&self, operation: &Operation, item: usize) -> Vec<PartitionId> {
        operation.involved_among(item, &self.lost)
    }
}

#[derive(Default)]
pub struct History {
    pub operations: Vec<Operation>,
    pub name_operations: Vec<NameOperation>,
    pub alias_operations: BTreeMap<RequestId, AliasOperation>,
    pub calm: Vec<Calm>,
    /// The times, in order, at which a server loaded a replica. After that, a search may miss the
    /// forwarding pointers that were left before.
    pub reloads: Vec<(CollectionId, Time)>,
}

impl History {
    /// Splits the history by collection. All collections but `lasting` have had the second name.
    pub fn by_collection(&self, lasting: CollectionId) -> impl Iterator<Item = Self> {
        let collections: BTreeSet<_> = self.operations.iter().map(|o| o.collection).collect();
        collections.into_iter().map(move |id| Self {
            operations: self.operations.iter().filter(|o| o.collection == id).cloned().collect(),
            name_operations: Vec::new(),
            alias_operations: BTreeMap::new(),
            reloads: self.reloads.iter().copied().filter(|&(of, _)| of == id).collect(),
            calm: if id == lasting { self.calm.clone() } else { self.calm_within_life_of(id) },
        })
    }

    /// The calm periods of a collection under the second name. It must serve from a grace period
    /// after it is first seen, until a drop is sent. The partitions that its requests need are not
    /// recorded, so only periods with at most one faulty server count, since no partition can then
    /// be lost.
    fn calm_within_life_of(&self, collection: CollectionId) -> Vec<Calm> {
        let shown_at = |operation: &NameOperation| match operation.response? {
            (at, NameResponse::Done(shown)) if shown == collection => Some(at),
            _ => None,
        };
        let Some(seen) = self.name_operations.iter().filter_map(shown_at).min() else {
            return Vec::new();
        };
        let mut operations = self.name_operations.iter();
        let first_drop = operations.find(|o| o.call == NameCall::Drop(Some(collection)));
        let within_life = |calm: &Calm| Calm {
            from: calm.from.max(seen + GRACE),
            to: calm.to.min(first_drop.map_or(Time::MAX, |drop| drop.sent)),
            ..calm.clone()
        };
        self.calm.iter().filter(|calm| calm.troubled.len() <= 1).map(within_life).collect()
    }

    /// The calm period in which an operation was required to succeed, if there is one.
    pub fn calm_of(&self, operation: &Operation) -> Option<&Calm> {
        self.calm_until(operation, operation.response()?.0)
    }

    /// The calm period that an operation's server had from its sending until after `end`, if any.
    pub fn calm_until(&self, operation: &Operation, end: Time) -> Option<&Calm> {
        self.calm.iter().find(|calm| {
            calm.from <= operation.sent
                && end < calm.to
                && !operation.stalled
                && !calm.troubled.contains(&operation.server)
        })
    }

    pub fn has_reload_between(&self, from: Time, to: Time) -> bool {
        let next = self.reloads.partition_point(|&(_, at)| at < from);
        self.reloads.get(next).is_some_and(|&(_, at)| at <= to)
    }

    /// The vectors that an id may have now: all but those refused, or replaced by a saved write.
    pub fn possible_vectors(&self, collection: CollectionId, id: PointKey) -> Vec<&[f32]> {
        let (mut vectors, mut replaced_before) = (Vec::new(), Time::ZERO);
        for operation in self.operations.iter().rev().filter(|o| o.collection == collection) {
            let ClientCall::Write(writes) = &operation.call else { continue };
            let Some(item) = writes.iter().position(|write| write.id() == id) else { continue };
            let change =
                RecordedWrite::of(&writes[item], item, operation.sent, operation.response());
            if !change.refused && change.saved >= replaced_before {
                vectors.extend(change.vector);
            }
            if change.is_saved() {
                replaced_before = replaced_before.max(change.sent);
            }
        }
        vectors
    }

    pub fn id_histories(&self) -> BTreeMap<PointKey, IdHistory<'_>> {
        let mut id_histories = BTreeMap::<PointKey, IdHistory>::new();
        for operation in &self.operations {
            let sent = operation.sent;
            match (&operation.call, operation.response()) {
                (ClientCall::Write(writes), response) => {
                    for (item, write) in writes.iter().enumerate() {
                        let change = RecordedWrite::of(write, item, sent, response);
                        id_histories.entry(write.id()).or_default().changes.push(change);
                    }
                }
                (ClientCall::Get(id), Some((answered, Response::Got(vector, _)))) => {
                    let reading = RecordedRead { vector: vector.as_deref(), sent, answered };
                    id_histories.entry(*id).or_default().readings.push(reading);
                }
                (ClientCall::SetPayload(id, _), Some((answered, Response::Written(outcomes))))
                    if outcomes[0] == WriteOutcome::Refused(Refusal::NoSuchPoint) =>
                {
                    let reading = RecordedRead { vector: None, sent, answered };
                    id_histories.entry(*id).or_default().readings.push(reading);
                }
                _ => {}
            }
        }
        id_histories
    }

    /// Every search that was answered: the operation, its query, and when and what the answer was.
    pub fn searches(&self) -> impl Iterator<Item = (&Operation, &[f32], Time, &Answer)> {
        self.operations.iter().filter_map(|operation| {
            match (&operation.call, operation.response()) {
                (
                    ClientCall::Search { vector, .. } | ClientCall::Filtered { vector, .. },
                    Some((at, Response::Hits(answer))),
                ) => Some((operation, vector.as_slice(), at, answer)),
                _ => None,
            }
        })
    }
}

impl<'a> RecordedWrite<'a> {
    fn of(write: &'a Write, item: usize, sent: Time, response: Option<(Time, &Response)>) -> Self {
        let (vector, payload) = match write {
            Write::Upsert { vector, payload, .. } => (Some(vector.as_slice()), last_write(payload)),
            Write::Delete { .. } => (None, None),
            Write::SetPayload { .. } => unreachable!("it is a call of its own"),
            Write::Edit { .. }
            | Write::Merge { .. }
            | Write::Sync { .. }
            | Write::Doubt { .. }
            | Write::Guarded { .. }
            | Write::Versioned { .. } => {
                unreachable!("no simulated client sends one")
            }
        };
        Self { payload, ..Self::new(vector, item, sent, response) }
    }

    pub fn new(
        vector: Option<&'a [f32]>,
        item: usize,
        sent: Time,
        response: Option<(Time, &Response)>,
    ) -> Self {
        let mut change = Self { vector, payload: None, sent, saved: Time::MAX, refused: false };
        match response {
            Some((at, Response::Written(outcomes))) => match outcomes[item] {
                WriteOutcome::Saved => change.saved = at,
                WriteOutcome::Refused(_) => change.refused = true,
                WriteOutcome::Unknown => {}
            },
            Some((_, Response::Failed(_))) => change.refused = true,
            _ => {}
        }
        change
    }

    pub fn is_saved(&self) -> bool {
        self.saved != Time::MAX
    }
}
