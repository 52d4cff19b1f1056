//! A queue of versioned writes that reorders and repeats them, and its consumer, which sends each until it is
//! saved or stale. Whatever the faults, every point must end as it would have with the writes in order.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use trellis_node::{Operation, Reply, Request, RequestId, Write, WriteOutcome, WritePathReply};
use trellis_replica::{Guard, Refusal, Versioned};
use trellis_types::payload::Payload;
use trellis_types::{PointKey, patch};

use super::World;
use super::event_queue::WorldEvent;
use crate::checks::{Breach, Rule};
use crate::history::Time;

/// The feed's ids begin above those of the import.
const FIRST_ID: u64 = 1 << 20;
const IDS: usize = 60;
const WRITES_PER_ID: usize = 8;
const GAP: Duration = Duration::from_millis(12);
/// One is shorter than an election. The consumer gives up on a reply after twice the other.
const DEADLINES: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(3)];

type Point = (Vec<f32>, Value);

/// An id in the feed's source. Its payload is changed by the code for writes without versions, and even while it is deleted.
#[derive(Default)]
struct Source {
    vector: Option<Vec<f32>>,
    stored: Vec<u8>,
}

fn json_of(stored: &[u8]) -> Value {
    let json = Payload::decode(stored).map_or("", |payload| payload.json);
    serde_json::from_str(json).unwrap_or_default()
}

#[derive(Default)]
pub struct Feed {
    queue: Vec<Write>,
    sent: Vec<(RequestId, Time, Write)>,
    expected: BTreeMap<PointKey, Option<Point>>,
    pub stale: u64,
    pub unknown: u64,
}

impl World {
    pub fn start_feed(&mut self) {
        for id in (FIRST_ID..).take(IDS).map(PointKey::integer) {
            let mut source = Source::default();
            for version in 0..WRITES_PER_ID as u64 {
                let write = self.next_in_feed(id, version, &mut source);
                self.feed.queue.extend(vec![write; self.rng.between(1..=3)]);
            }
            self.feed.expected.insert(id, source.vector.map(|it| (it, json_of(&source.stored))));
        }
        self.rng.shuffle(&mut self.feed.queue);
        self.consume_feed();
    }

    /// Changes the source's point, and returns the write that says so.
    fn next_in_feed(&mut self, id: PointKey, version: u64, source: &mut Source) -> Write {
        let (name, inner) = (self.rng.pick(&["a", "b", "c"]), self.rng.pick(&["x", "y"]));
        let value = if self.rng.below(2) == 0 { json!(version) } else { json!({inner: version}) };
        let json = &json!({name: value}).to_string();
        let path = if self.rng.below(2) == 0 { name.to_owned() } else { format!("{name}.{inner}") };
        let change = json!({path: (self.rng.below(3) > 0).then_some(value)});
        let vector =
            Vec::from_iter((0..self.scenario.schema.dim).map(|_| self.rng.between(1..=99) as f32));
        let upsert = |guard: Guard| Write::Guarded {
            id,
            vector: vector.clone(),
            payload: Payload { id_text: "", json }.encode().into(),
            guard: guard.into(),
        };
        let changed = patch::apply(&source.stored, format!("[{change}]").as_bytes());
        match (self.rng.below(8), changed) {
            (0 | 1, _) => {
                *source = Source::default();
                Write::Versioned { id, write: Versioned::Delete(version) }
            }
            (2..=4, Ok(changed)) if version > 0 => {
                source.stored = changed;
                let write = Versioned::Change(format!("[{version},{change}]").into());
                Write::Versioned { id, write }
            }
            (5, _) => {
                let stored = patch::overlay(&source.stored, json).expect("it is small");
                *source = Source { vector: Some(vector.clone()), stored };
                upsert(Guard::MergeVersion(version))
            }
            _ => {
                let stored = Payload { id_text: "", json }.encode();
                *source = Source { vector: Some(vector.clone()), stored };
                upsert(Guard::Version(version))
            }
        }
    }

    pub(super) fn consume_feed(&mut self) {
        for (request, sent_at, write) in std::mem::take(&mut self.feed.sent) {
            let outcome = match self.take_reply(request) {
                Some(Reply::Operated(WritePathReply::Written(written))) => written[0].outcome,
                None if self.now() < sent_at + 2 * DEADLINES[1] => {
                    self.feed.sent.push((request, sent_at, write));
                    continue;
                }
                _ => WriteOutcome::Unknown,
            };
            self.feed.unknown += u64::from(outcome == WriteOutcome::Unknown);
            match outcome {
                WriteOutcome::Saved => {}
                WriteOutcome::Refused(Refusal::Stale) => self.feed.stale += 1,
                _ => self.feed.queue.insert(self.rng.below(self.feed.queue.len() + 1), write),
            }
        }
        let server = self.rng.below(self.machines.len());
        if let Some(write) = self.feed.queue.pop_if(|_| self.machines[server].process.is_some()) {
            let (operation, deadline) =
                (Operation::Write(vec![write.clone()]), self.rng.pick(&DEADLINES));
            let request =
                self.tell(server, Request::Operate(self.workload.collection, operation, deadline));
            self.feed.sent.push((request, self.now(), write));
        }
        if !self.has_consumed_feed() {
            self.event_queue.add(self.rng.up_to(2 * GAP), WorldEvent::Feed);
        }
    }

    pub fn has_consumed_feed(&self) -> bool {
        self.feed.queue.is_empty() && self.feed.sent.is_empty()
    }

    pub fn check_feed(&mut self) -> Result<(), Breach> {
        let get = Operation::Get(self.feed.expected.keys().copied().collect());
        let reply =
            self.ask(0, Request::Operate(self.workload.collection, get, 10 * DEADLINES[1]))?;
        let Reply::Operated(WritePathReply::Found(found)) = reply else {
            return Rule::Recovers.broken(format!("a get ended in {reply:?}"));
        };
        for (id, expected) in &self.feed.expected {
            let point = found.iter().find(|point| point.id == *id);
            let point = point.map(|point| (point.vector.clone(), json_of(&point.payload)));
            if point != *expected {
                return Rule::NewestVersionStands
                    .broken(format!("{id} is {point:?}, not {expected:?}"));
            }
        }
        Ok(())
    }
}
