//! Writers of points that have any of three named vectors. Once a write is saved, or a get has shown it, every
//! sibling must show it. Once a peek has, as a search would, every sibling must show it or doubt what it has.
//!
//! An id is never written again after a write whose outcome is unknown, so only the cluster can mend what that left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Operation, Reply, Request, RequestId, Write, WriteOutcome, WritePathReply};
use trellis_replica::{StoredVector, Wanted};
use trellis_types::payload::{MAX_REPLY_BYTES, Payload};
use trellis_types::vectors::{self, Entry, Kind};
use trellis_types::{CollectionId, Datatype, NamedVectors, PointKey, Schema};

use super::World;
use super::event_queue::WorldEvent;
use crate::checks::{Breach, Rule};
use crate::history::Time;

/// The first is the head's.
const NAMES: [&str; 3] = ["a", "b", "c"];
/// How many ids may be written at any time.
const IDS: usize = 80;
const GAP: Duration = Duration::from_millis(12);
/// One is shorter than an election. A writer gives up on a reply after twice the other.
const DEADLINES: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(3)];

/// What one graph has of a point: a vector, unless it is a stand-in, and the JSON.
type Share = Option<(Vec<f32>, String)>;
/// One for each of [`NAMES`].
type Point = [Share; 3];

/// A read that races with a write. If the head shows the write, such a read of a sibling follows.
struct Race {
    request: RequestId,
    sent_at: Time,
    member: usize,
    /// The head's share before the write, and the whole point after it.
    before: Share,
    after: Point,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Read {
    Get,
    Peek,
}

#[derive(Default)]
pub struct Family {
    members: Vec<CollectionId>,
    /// What each id may be. It has two values while the outcome of a write is unknown.
    possible: BTreeMap<PointKey, Vec<Point>>,
    idle: Vec<PointKey>,
    /// With no member, it is a write. With one, it is a get of what was just saved.
    sent: Vec<(RequestId, Time, PointKey, Option<usize>)>,
    /// An id's race is called off by its next write. It has one of gets, and one of peeks.
    races: BTreeMap<(PointKey, Read), Race>,
    breach: Option<Breach>,
    pub is_writing: bool,
    pub checked: u64,
    pub unknown: u64,
    pub raced: u64,
}

impl World {
    pub fn start_family(&mut self) -> Result<(), Breach> {
        let (mut settings, head) = (self.settings("family"), self.scenario.schema);
        let of_name = |name: &str| match name {
            "a" => (name.to_owned(), head),
            _ => (name.to_owned(), Schema { datatype: Datatype::F32, ..head }),
        };
        let named = NamedVectors { dense: NAMES.map(of_name).into(), sparse: BTreeMap::new() };
        (settings.point_schema.named, settings.point_schema.has_bare) =
            (Some(Arc::new(named)), true);
        let reply = self.ask(0, Request::Create(settings))?;
        let Reply::Changed { collection: Some(head), .. } = reply else {
            return Rule::Available.broken(format!("a creation ended in {reply:?}"));
        };
        let members = |world: &mut World| {
            Some(world.api_view(0)?.metadata.family(head)).filter(|all| all.len() > 1)
        };
        self.family.members = self.wait_for("the siblings", DEADLINES[1], members)?;
        self.family.is_writing = true;
        self.write_to_family();
        Ok(())
    }

    pub(super) fn write_to_family(&mut self) {
        for (request, sent_at, id, member) in std::mem::take(&mut self.family.sent) {
            match (self.take_reply(request), member) {
                (None, _) if self.now() < sent_at + 2 * DEADLINES[1] => {
                    self.family.sent.push((request, sent_at, id, member))
                }
                (reply, Some(member)) => self.check_saved(id, member, reply),
                (Some(Reply::Operated(WritePathReply::Written(all))), None) => {
                    self.end_write(id, all[0].outcome)
                }
                _ => self.end_write(id, WriteOutcome::Unknown),
            }
        }
        self.follow_races();
        let family = &mut self.family;
        if family.idle.len() + family.sent.len() < IDS {
            let id = PointKey::integer(family.possible.len() as u64);
            family.possible.insert(id, vec![Point::default()]);
            family.idle.push(id);
        }
        if family.is_writing && !family.idle.is_empty() {
            let id = family.idle.swap_remove(self.rng.below(family.idle.len()));
            let write = self.next_write(id);
            self.send_to_family(id, None, Operation::Write(vec![write]));
            let [before, after] = &self.family.possible[&id][..] else { unreachable!() };
            let (before, after) = (before[0].clone(), after.clone());
            for read in [Read::Get, Read::Peek] {
                self.race((id, read), 0, before.clone(), after.clone());
            }
        }
        if self.family.is_writing || !self.family.sent.is_empty() {
            self.event_queue.add(self.rng.up_to(2 * GAP), WorldEvent::Family);
        }
    }

    fn race(
        &mut self,
        key @ (id, read): (PointKey, Read),
        member: usize,
        before: Share,
        after: Point,
    ) {
        let wanted = match read {
            Read::Get => Wanted::Points(vec![id]),
            Read::Peek => Wanted::PointsWithin(vec![id], DEADLINES[1]),
        };
        let request = self
            .tell_member(member, Operation::Read { wanted, most_payload_bytes: MAX_REPLY_BYTES });
        self.family.races.insert(key, Race { request, sent_at: self.now(), member, before, after });
    }

    fn follow_races(&mut self) {
        for (key @ (id, read), race) in std::mem::take(&mut self.family.races) {
            let found = match self.take_reply(race.request) {
                Some(Reply::Operated(WritePathReply::Found(found))) => found,
                Some(Reply::Operated(WritePathReply::FoundSome(found, lost)))
                    if lost.is_empty() =>
                {
                    found
                }
                None if self.now() < race.sent_at + 2 * DEADLINES[1] => {
                    self.family.races.insert(key, race);
                    continue;
                }
                _ => continue,
            };
            let (Race { member, before, after, .. }, shown) = (race, found.first().map(share_of));
            let is_writing = self.family.sent.iter().any(|sent| (sent.2, sent.3) == (id, None));
            if member > 0 && read == Read::Get {
                self.family.raced += 1;
                self.compare_share(id, member, &shown, &after[member]);
            } else if member > 0 {
                // A search proves nothing by lacking a point.
                if found.iter().any(|copy| !vectors::is_doubted(&copy.payload)) {
                    self.compare_share(id, member, &shown, &after[member]);
                }
            } else if shown != before {
                let member = self.rng.between(1..=2);
                self.race(key, member, before, after);
            } else if is_writing {
                self.race(key, 0, before, after);
            }
        }
    }

    fn compare_share(&mut self, id: PointKey, member: usize, share: &Share, expected: &Share) {
        if share != expected && self.family.breach.is_none() {
            let text = format!(
                "after a write, {id} is {share:?} in `{}`, not {expected:?}",
                NAMES[member]
            );
            self.family.breach = Rule::GraphsAgree.broken::<()>(text).err();
        }
    }

    fn send_to_family(&mut self, id: PointKey, member: Option<usize>, operation: Operation) {
        let request = self.tell_member(member.unwrap_or(0), operation);
        self.family.sent.push((request, self.now(), id, member));
    }

    fn tell_member(&mut self, member: usize, operation: Operation) -> RequestId {
        let up = Vec::from_iter(
            (0..self.machines.len()).filter(|&at| self.machines[at].process.is_some()),
        );
        let (server, deadline) =
            (if up.is_empty() { 0 } else { self.rng.pick(&up) }, self.rng.pick(&DEADLINES));
        self.tell(server, Request::Operate(self.family.members[member], operation, deadline))
    }

    /// Adds what the write would make of the point to what it may be.
    fn next_write(&mut self, id: PointKey) -> Write {
        let (json, dim) = (format!(r#"{{"n":{}}}"#, self.events), self.scenario.schema.dim);
        let mut point = self.family.possible[&id][0].clone();
        let write = match self.rng.below(5) {
            0 => {
                point = Point::default();
                Write::Delete { id }
            }
            1 => {
                point.iter_mut().flatten().for_each(|share| share.1.clone_from(&json));
                Write::SetPayload { id, change: json.into() }
            }
            _ => {
                for share in &mut point {
                    let vector = (0..dim).map(|_| self.rng.between(1..=99) as f32).collect();
                    *share = self.rng.chance(0.7).then(|| (vector, json.clone()));
                }
                let bytes = |share: &(Vec<f32>, _)| {
                    Vec::from_iter(share.0.iter().flat_map(|x| x.to_le_bytes()))
                };
                let data = point.each_ref().map(|share| share.as_ref().map(bytes));
                let entries = NAMES.into_iter().zip(&data).filter_map(|(name, data)| {
                    Some(Entry {
                        name,
                        kind: if name == "a" { Kind::Head } else { Kind::F32 },
                        data: data.as_ref()?,
                    })
                });
                let payload =
                    vectors::with_entries(&Payload { id_text: "", json: &json }.encode(), entries)
                        .into();
                let stand_in = || vectors::stand_in(id).into_iter().cycle().take(dim).collect();
                let vector = point[0].as_ref().map_or_else(stand_in, |share| share.0.clone());
                point[0].get_or_insert((Vec::new(), json));
                Write::Upsert { id, vector, payload }
            }
        };
        self.family.possible.entry(id).or_default().push(point);
        write
    }

    fn end_write(&mut self, id: PointKey, outcome: WriteOutcome) {
        let possible = self.family.possible.entry(id).or_default();
        match outcome {
            WriteOutcome::Saved => _ = possible.remove(0),
            WriteOutcome::Refused(_) => possible.truncate(1),
            WriteOutcome::Unknown => return self.family.unknown += 1,
        }
        let member = self.rng.between(1..=2);
        self.send_to_family(id, Some(member), Operation::Get(vec![id]));
    }

    fn check_saved(&mut self, id: PointKey, member: usize, reply: Option<Reply>) {
        if let Some(Reply::Operated(WritePathReply::Found(found))) = reply {
            let expected = self.family.possible[&id][0][member].clone();
            self.compare_share(id, member, &found.first().map(share_of), &expected);
            self.family.checked += 1;
        }
        self.family.idle.push(id);
    }

    pub fn has_family_finished(&self) -> bool {
        self.family.sent.is_empty()
    }

    /// Checks that all graphs show the same write of each point, and have no other vertex.
    pub fn check_family(&mut self) -> Result<(), Breach> {
        self.family.breach.take().map_or(Ok(()), Err)?;
        let mut points =
            BTreeMap::from_iter(self.family.possible.keys().map(|&id| (id, Point::default())));
        for (member, collection) in self.family.members.clone().into_iter().enumerate() {
            let mut ask =
                |operation| self.ask(0, Request::Operate(collection, operation, 10 * DEADLINES[1]));
            let replies =
                (ask(Operation::Get(points.keys().copied().collect()))?, ask(Operation::Check)?);
            let (
                Reply::Operated(WritePathReply::Found(found)),
                Reply::Operated(WritePathReply::Report(report)),
            ) = &replies
            else {
                return Rule::Recovers.broken(format!("a get and a check ended in {replies:?}"));
            };
            let damage =
                report.dangling + report.unreachable + report.diverged_replicas + report.unlisted;
            if damage > 0 || report.live != found.len() as u64 {
                return Rule::GraphIsSound
                    .broken(format!("{report:?}, and gets find {} vectors", found.len()));
            }
            found
                .iter()
                .for_each(|it| points.entry(it.id).or_default()[member] = Some(share_of(it)));
        }
        match points.iter().find(|&(id, point)| !self.family.possible[id].contains(point)) {
            Some((id, point)) => Rule::GraphsAgree
                .broken(format!("{id} is {point:?}, not one of {:?}", self.family.possible[id])),
            None => Ok(()),
        }
    }
}

fn share_of(point: &StoredVector) -> (Vec<f32>, String) {
    let vector = if vectors::is_bare(&point.payload) { Vec::new() } else { point.vector.clone() };
    (vector, Payload::decode(&point.payload).map_or("", |payload| payload.json).into())
}
