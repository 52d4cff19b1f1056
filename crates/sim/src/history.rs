//! All that clients sent and got back. The checks see nothing else of a run's workload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_node::{Write, WriteOutcome};
use trellis_search::Answer;
use trellis_types::{CollectionId, PartitionId};

use crate::nemesis::GRACE;

/// True time since the run began, which no server can read.
pub type Time = Duration;

#[derive(Clone, Debug)]
pub enum ClientCall {
    /// No id is in a batch twice.
    Write(Vec<Write>),
    Get(u64),
    Search {
        vector: Vec<f32>,
        k: usize,
    },
}

#[derive(Clone, Debug)]
pub enum Response {
    Written(Vec<WriteOutcome>),
    Got(Option<Vec<f32>>),
    Hits(Answer),
    /// The server said that it did nothing.
    Failed(#[expect(dead_code, reason = "it is printed as evidence")] String),
    /// The server died first, or could not tell what became of the request.
    Lost,
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub server: usize,
    /// What the server took the collection's name to stand for.
    pub collection: CollectionId,
    pub call: ClientCall,
    pub sent: Time,
    pub deadline: Duration,
    /// There should be exactly one.
    pub responses: Vec<(Time, Response)>,
    /// Its server was stalled meanwhile, so only the client library could keep the deadline.
    pub stalled: bool,
    /// For each id of a write or a get, the partitions that it may need. For a search, its homes.
    pub involves: Vec<Vec<PartitionId>>,
}

impl Operation {
    pub fn response(&self) -> Option<(Time, &Response)> {
        self.responses.first().map(|(at, response)| (*at, response))
    }
}

/// A request about the name under which collections come and go.
#[derive(Clone, Debug)]
pub struct NameOperation {
    pub server: usize,
    pub call: NameCall,
    pub sent: Time,
    /// `None` if the client cannot tell what became of it.
    pub response: Option<(Time, NameResponse)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameCall {
    /// What a description rests on, and so do a 404 and a complaint about a vector's length.
    Lookup,
    Create,
    Import,
    /// With the collection that it is aimed at, once that has been looked up.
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

/// One write to one id. A delete has no vector.
#[derive(Clone, Copy, Debug)]
pub struct RecordedWrite<'a> {
    pub vector: Option<&'a [f32]>,
    pub sent: Time,
    pub refused: bool,
    /// When it was acknowledged as saved, or the end of time.
    pub saved: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct RecordedRead<'a> {
    pub vector: Option<&'a [f32]>,
    pub sent: Time,
    pub answered: Time,
}

/// What happened to one id. It begins absent, and an import is its first write.
#[derive(Debug, Default)]
pub struct IdHistory<'a> {
    pub changes: Vec<RecordedWrite<'a>>,
    pub readings: Vec<RecordedRead<'a>>,
}

/// A time when every write must be saved and every search full, except through a troubled server.
#[derive(Clone)]
pub struct Calm {
    pub from: Time,
    pub to: Time,
    pub troubled: Vec<usize>,
    /// These have no majority, and excuse the requests that need them.
    pub lost: Vec<PartitionId>,
}

impl Calm {
    /// The lost partitions that an operation's item involves.
    pub fn obstacles(&self, operation: &Operation, item: usize) -> Vec<PartitionId> {
        let involved = operation.involves.get(item).into_iter().flatten();
        involved.copied().filter(|partition| self.lost.contains(partition)).collect()
    }
}

#[derive(Default)]
pub struct History {
    pub operations: Vec<Operation>,
    pub name_operations: Vec<NameOperation>,
    pub calm: Vec<Calm>,
    /// When a server loaded a replica, or went on to another stage of changing cells, in order. A
    /// search may then miss the forwarding pointers that were left before.
    pub reloads: Vec<(CollectionId, Time)>,
}

impl History {
    /// The part that concerns each collection. All but `lasting` have had the second name.
    pub fn by_collection(&self, lasting: CollectionId) -> impl Iterator<Item = Self> {
        let collections: BTreeSet<_> = self.operations.iter().map(|o| o.collection).collect();
        collections.into_iter().map(move |id| Self {
            operations: self.operations.iter().filter(|o| o.collection == id).cloned().collect(),
            name_operations: Vec::new(),
            reloads: self.reloads.iter().copied().filter(|&(of, _)| of == id).collect(),
            calm: if id == lasting { self.calm.clone() } else { self.calm_within_life_of(id) },
        })
    }

    /// A collection under the second name must serve from a grace period after it is first seen,
    /// until a drop is sent. Which of its partitions a request needs is not recorded, so that is
    /// asked only while one server at most is in trouble, and none of them can be lost.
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

    /// The calm time that holds an operation to account, if one does.
    pub fn calm_of(&self, operation: &Operation) -> Option<&Calm> {
        let (answered, _) = operation.response().filter(|_| !operation.stalled)?;
        self.calm.iter().find(|calm| {
            calm.from <= operation.sent
                && answered < calm.to
                && !calm.troubled.contains(&operation.server)
        })
    }

    pub fn has_reload_between(&self, from: Time, to: Time) -> bool {
        let next = self.reloads.partition_point(|&(_, at)| at < from);
        self.reloads.get(next).is_some_and(|&(_, at)| at <= to)
    }

    /// The vectors that an id may have now: all but those refused, or replaced by a saved write.
    pub fn possible_vectors(&self, collection: CollectionId, id: u64) -> Vec<&[f32]> {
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

    pub fn id_histories(&self) -> BTreeMap<u64, IdHistory<'_>> {
        let mut id_histories = BTreeMap::<u64, IdHistory>::new();
        for operation in &self.operations {
            let sent = operation.sent;
            match (&operation.call, operation.response()) {
                (ClientCall::Write(writes), response) => {
                    for (item, write) in writes.iter().enumerate() {
                        let change = RecordedWrite::of(write, item, sent, response);
                        id_histories.entry(write.id()).or_default().changes.push(change);
                    }
                }
                (ClientCall::Get(id), Some((answered, Response::Got(vector)))) => {
                    let reading = RecordedRead { vector: vector.as_deref(), sent, answered };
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
                (ClientCall::Search { vector, .. }, Some((at, Response::Hits(answer)))) => {
                    Some((operation, vector.as_slice(), at, answer))
                }
                _ => None,
            }
        })
    }
}

impl<'a> RecordedWrite<'a> {
    fn of(write: &'a Write, item: usize, sent: Time, response: Option<(Time, &Response)>) -> Self {
        let vector = match write {
            Write::Upsert { vector, .. } => Some(vector.as_slice()),
            Write::Delete { .. } => None,
        };
        let mut change = Self { vector, sent, saved: Time::MAX, refused: false };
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
