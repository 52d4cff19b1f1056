//! All that clients sent and got back. The checks see nothing else of a run's workload.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_node::{Outcome, Write};
use trellis_search::Answer;
use trellis_types::PartitionId;

/// True time since the run began, which no server can read.
pub type Time = Duration;

#[derive(Clone, Debug)]
pub enum Call {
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
    Written(Vec<Outcome>),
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
    pub call: Call,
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

/// One write to one id. A delete has no vector.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    pub vector: Option<&'a [f32]>,
    pub sent: Time,
    pub refused: bool,
    /// When it was acknowledged as saved, or the end of time.
    pub saved: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct Reading<'a> {
    pub vector: Option<&'a [f32]>,
    pub sent: Time,
    pub answered: Time,
}

/// What happened to one id. It begins absent, and an import is its first write.
#[derive(Debug, Default)]
pub struct Story<'a> {
    pub changes: Vec<Change<'a>>,
    pub readings: Vec<Reading<'a>>,
}

/// A time when every write must be saved and every search full, except through a troubled server.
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
    pub calm: Vec<Calm>,
}

impl History {
    /// The calm time that holds an operation to account, if one does.
    pub fn calm_of(&self, operation: &Operation) -> Option<&Calm> {
        let (answered, _) = operation.response().filter(|_| !operation.stalled)?;
        self.calm.iter().find(|calm| {
            calm.from <= operation.sent
                && answered < calm.to
                && !calm.troubled.contains(&operation.server)
        })
    }

    /// The vectors that an id may have now: all but those refused, or replaced by a saved write.
    pub fn possible_vectors(&self, id: u64) -> Vec<&[f32]> {
        let (mut vectors, mut replaced_before) = (Vec::new(), Time::ZERO);
        for operation in self.operations.iter().rev() {
            let Call::Write(writes) = &operation.call else { continue };
            let Some(item) = writes.iter().position(|write| write.id() == id) else { continue };
            let change = Change::of(&writes[item], item, operation.sent, operation.response());
            if !change.refused && change.saved >= replaced_before {
                vectors.extend(change.vector);
            }
            if change.is_saved() {
                replaced_before = replaced_before.max(change.sent);
            }
        }
        vectors
    }

    pub fn stories(&self) -> BTreeMap<u64, Story<'_>> {
        let mut stories = BTreeMap::<u64, Story>::new();
        for operation in &self.operations {
            let sent = operation.sent;
            match (&operation.call, operation.response()) {
                (Call::Write(writes), response) => {
                    for (item, write) in writes.iter().enumerate() {
                        let change = Change::of(write, item, sent, response);
                        stories.entry(write.id()).or_default().changes.push(change);
                    }
                }
                (Call::Get(id), Some((answered, Response::Got(vector)))) => {
                    let reading = Reading { vector: vector.as_deref(), sent, answered };
                    stories.entry(*id).or_default().readings.push(reading);
                }
                _ => {}
            }
        }
        stories
    }

    /// Every search that was answered: the operation, its query, and when and what the answer was.
    pub fn searches(&self) -> impl Iterator<Item = (&Operation, &[f32], Time, &Answer)> {
        self.operations.iter().filter_map(|operation| {
            match (&operation.call, operation.response()) {
                (Call::Search { vector, .. }, Some((at, Response::Hits(answer)))) => {
                    Some((operation, vector.as_slice(), at, answer))
                }
                _ => None,
            }
        })
    }
}

impl<'a> Change<'a> {
    fn of(write: &'a Write, item: usize, sent: Time, response: Option<(Time, &Response)>) -> Self {
        let vector = match write {
            Write::Upsert { vector, .. } => Some(vector.as_slice()),
            Write::Delete { .. } => None,
        };
        let mut change = Self { vector, sent, saved: Time::MAX, refused: false };
        match response {
            Some((at, Response::Written(outcomes))) => match outcomes[item] {
                Outcome::Saved => change.saved = at,
                Outcome::Refused(_) => change.refused = true,
                Outcome::Unknown => {}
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
