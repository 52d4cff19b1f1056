//! The writes that depend on what their id has: those with a [version](trellis_types::stamps), and upserts with
//! a precondition. Each is decided while the directory holds the id's queue, and is logged as an ordinary write.

mod rows;
mod runs;

use bytes::Bytes;
use trellis_store::WholeRecord;
use trellis_types::PointKey;
use trellis_types::format::FormatVersion;
use trellis_types::misfit::contain_request;
use trellis_types::patch::PatchError;
use trellis_types::payload::{Payload, with_vectors_of};
use trellis_types::stamps::{self, Age, Draft, Form};
use trellis_types::vectors::section;

pub(super) use self::rows::Versioning;
use super::admission::admit_remains;
use super::payloads::places;
use super::{DirectoryOwner, IdQueue, MAX_WAITING_REQUESTS, QueueStep, has_room};
use crate::declared_fields::{Places, json_of};
use crate::leader::LeaderTurn;
use crate::message::{Action, ItemRequest, ItemResponse, ItemTicket, Upsert};
use crate::state::{DirectoryEntry, Fills, GRAVE_TICK, Grave, PartitionCommand};
use crate::{Guard, Refusal, Versioned};

/// The intent that such a write comes to.
pub(super) enum Resolved {
    Upsert(Upsert),
    Delete(Grave),
}

enum Verdict {
    Intend(Resolved),
    /// Only the stored payload changes, to this.
    Amend(Vec<u8>),
    /// The id is absent already, but is to have this grave.
    Bury(Grave),
    /// The write has been made before.
    Repeat,
}

/// What a versioned write is judged against.
#[derive(Clone, Copy)]
struct Facts<'a> {
    record: Option<&'a WholeRecord>,
    grave: Option<&'a Grave>,
    /// The one that the cluster's format allows.
    form: Form,
    places: Places<'a>,
    /// The id, and the imports that are filling its collection.
    fills: (PointKey, &'a Fills),
}

impl DirectoryOwner {
    /// Returns the intent to propose and the request that it is for, or else deals with this request.
    pub(super) fn resolve(
        &mut self,
        turn: &mut LeaderTurn,
        (ticket, id): (ItemTicket, PointKey),
        action: Action,
        old: Option<DirectoryEntry>,
    ) -> Option<(ItemTicket, Resolved)> {
        let (queue, partition) = (self.queues.entry(id).or_default(), turn.state.partition);
        // It depends on the writes before it, so none is coalesced into it.
        queue.clear_marks();
        let grave = turn.state.protocol.graves.get(id);
        let (form, places) = (Form::in_format(turn.cx.format), places(turn));
        let fills = (id, &turn.state.protocol.fills);
        let facts = Facts { record: None, grave: grave.as_ref(), form, places, fills };
        let versioning = Versioning::of(&action);
        let is_change = matches!(action, Action::Versioned(Versioned::Change(_)));
        let behind = if is_change { queue.leading_changes() } else { Vec::new() };
        let first = (!queue.is_empty()).then(|| ItemRequest { ticket, id, action: action.clone() });
        let (mut merged, mut spent) = Default::default();
        let verdict = contain_request(|| {
            let mut verdict = judge(queue, action, old, facts);
            match &mut verdict {
                Ok(Verdict::Amend(payload)) => {
                    if let Some(more) = facts.with_changes(payload, &behind) {
                        (*payload, merged) = more;
                    }
                }
                Ok(Verdict::Repeat) | Err(Refusal::Stale) if is_change => {
                    let record = old.map(|old| queue.record_of(old));
                    spent = Facts { record, ..facts }.spent(&behind);
                }
                _ => {}
            }
            verdict
        });
        let saved =
            || ItemResponse::Saved(old.map_or(partition, |old| turn.state.owner(old.address.cell)));
        for (ticket, age) in spent {
            self.take_first(id);
            let stale = ItemResponse::Refused(Refusal::Stale);
            self.respond_if_leading(ticket, if age == Age::Same { saved() } else { stale });
        }
        match verdict {
            None => turn.cx.respond(ticket, ItemResponse::Stalled),
            Some(Ok(Verdict::Intend(resolved))) => {
                let queue = self.queues.entry(id).or_default();
                let newest = first.and_then(|first| queue.yield_to_newest(first, (old, facts)));
                return Some(
                    newest.map_or((ticket, resolved), |it| (it.0, Resolved::Upsert(it.1))),
                );
            }
            Some(Ok(Verdict::Amend(payload))) => {
                let old = old.expect("only a record is amended");
                self.propose_amendment(turn, (ticket, id), old, (payload, merged), versioning)
            }
            Some(Ok(Verdict::Bury(grave))) => self.bury(turn, (ticket, id), grave),
            // These answers are reads of the id, so they wait for the leadership to be confirmed.
            Some(Ok(Verdict::Repeat)) => self.respond_if_leading(ticket, saved()),
            Some(Err(why)) => self.respond_if_leading(ticket, ItemResponse::Refused(why)),
        }
        None
    }

    fn bury(&mut self, turn: &mut LeaderTurn, (ticket, id): (ItemTicket, PointKey), grave: Grave) {
        let Grave { version, remains } = grave;
        let room = self.has_room_for_grave(turn, false);
        if let Err(why) = room.and_then(|()| admit_remains(turn, remains.len())) {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        self.queues.entry(id).or_default().step = QueueStep::Proposed;
        turn.proposals.push(PartitionCommand::Bury { ticket, id, version, remains });
    }

    /// For a delete without a version of an absent id. Proposes it if it has a grave to forget, or a fill must know of it.
    /// Returns whether that is so.
    pub(super) fn unbury(
        &mut self,
        turn: &mut LeaderTurn,
        ticket: ItemTicket,
        id: PointKey,
    ) -> bool {
        let protocol = &turn.state.protocol;
        let forgets = turn.cx.format >= FormatVersion::WHOLE_WRITES
            && protocol.graves.version_of(id).is_some();
        if !forgets && protocol.fills.is_empty() {
            return false;
        }
        let partition = turn.state.partition;
        if let Err(why) = self.has_room_for_grave(turn, true) {
            turn.cx.respond(ticket, ItemResponse::Refused(why));
            return true;
        }
        let queue = self.queues.entry(id).or_default();
        (queue.step, queue.coalesced_to) = (QueueStep::Proposed, Some(partition));
        turn.proposals.push(PartitionCommand::Unbury { ticket, id });
        true
    }

    fn has_room_for_grave(&self, turn: &LeaderTurn, is_removed: bool) -> Result<(), Refusal> {
        has_room(turn, turn.state.partition, is_removed)?;
        (self.queues.len() <= MAX_WAITING_REQUESTS).then_some(()).ok_or(Refusal::Overloaded)
    }

    pub(super) fn age_graves(&mut self, turn: &mut LeaderTurn) {
        if turn.state.protocol.graves.is_empty() {
            self.grave_tick = None;
        } else if turn.cx.due(*self.grave_tick.get_or_insert(turn.cx.now + GRAVE_TICK)) {
            turn.proposals.push(PartitionCommand::AgeGraves);
            turn.cx.wake_at(*self.grave_tick.insert(turn.cx.now + GRAVE_TICK));
        }
    }
}

/// `old` is the id's entry. Its record is added to the `facts` if the write needs it.
fn judge(
    queue: &IdQueue,
    action: Action,
    old: Option<DirectoryEntry>,
    facts: Facts,
) -> Result<Verdict, Refusal> {
    let record = || old.map(|old| queue.record_of(old));
    let given = facts;
    let facts = || Facts { record: record(), ..given };
    match action {
        Action::Guarded(upsert, guard) => match *guard {
            Guard::Holds(only_if) => queue.check(&only_if, old).map(|()| given.unmerged(upsert)),
            Guard::Differs => Ok(match record().filter(|record| record.vector == upsert.vector) {
                Some(record) if record.payload == upsert.payload => Verdict::Repeat,
                Some(_) => Verdict::Amend(upsert.payload.into()),
                None => Verdict::Intend(Resolved::Upsert(upsert)),
            }),
            Guard::Version(version) => facts().judge_upsert(upsert, version, false),
            Guard::MergeVersion(version) => facts().judge_upsert(upsert, version, true),
            Guard::SparingVersion(version) => facts().judge_sparing(upsert, version),
            Guard::Fill { fill, version } => facts().judge_filling(upsert, fill, version),
        },
        Action::Versioned(Versioned::Deleted(_) | Versioned::Buried(..)) if old.is_some() => {
            Err(Refusal::Stale)
        }
        Action::Versioned(Versioned::Buried(version, remains)) => {
            let mut draft = facts().draft()?;
            draft.delete(version);
            draft.restore_remains(&remains)?;
            facts().burial(draft)
        }
        Action::Versioned(Versioned::Delete(version) | Versioned::Deleted(version)) => {
            facts().judge_delete(version)
        }
        Action::Versioned(Versioned::Change(changes)) => facts().judge_change(&changes),
        Action::Versioned(Versioned::Renew) => {
            let hashed = record().and_then(|record| stamps::with_hashes(&record.payload));
            Ok(hashed.map_or(Verdict::Repeat, Verdict::Amend))
        }
        _ => unreachable!("no other action is resolved"),
    }
}

impl<'a> Facts<'a> {
    fn draft(self) -> Result<Draft<'a>, Refusal> {
        Ok(match (self.record, self.grave) {
            (Some(record), _) => Draft::of(&record.payload)?,
            (None, Some(grave)) => Draft::buried(grave.version, &grave.remains)?,
            (None, None) => Draft::of(&[])?,
        })
    }

    /// Makes a write, unless it is new in one part and contradicts its own version in another.
    fn drafted(
        self,
        write: impl Fn(&mut Draft<'a>) -> Result<(), PatchError>,
    ) -> Result<Draft<'a>, Refusal> {
        let written = |mut draft| write(&mut draft).map(|()| draft);
        let draft = written(self.draft()?)?;
        if draft.age() == Age::Newer && draft.has_tie() {
            let result =
                |draft| Ok::<_, PatchError>(json_of(&written(draft)?.finish(Form::Hashed)?));
            if result(self.draft()?)? != result(self.draft()?.yielding_ties())? {
                return Err(Refusal::Stale);
            }
        }
        Ok(draft)
    }

    /// Stamps that are hashed already show that the format has risen, even if this server has yet to hear so.
    fn form_for(self, draft: &Draft) -> Form {
        self.form.max(draft.form())
    }

    /// For an upsert that may bring stamps, which are kept as they are unless they spell out names that should be hashed.
    fn unmerged(self, upsert: Upsert) -> Verdict {
        let hashed = (self.form == Form::Hashed).then(|| stamps::with_hashes(&upsert.payload));
        let payload = hashed.flatten().map_or(upsert.payload, Bytes::from);
        Verdict::Intend(Resolved::Upsert(Upsert { payload, ..upsert }))
    }

    fn judge_upsert(self, upsert: Upsert, version: u64, merges: bool) -> Result<Verdict, Refusal> {
        let (given, stamps) =
            Payload::decode_with_stamps(&upsert.payload).ok_or(Refusal::PayloadTooLarge)?;
        // Its lifetime is shortened to that of `given`.
        let facts: Facts = self;
        let mut draft = facts.draft()?;
        let former_vector = draft.vector_version();
        match stamps {
            "" if merges => draft = facts.drafted(|draft| draft.merge(version, given))?,
            "" => draft.upsert(version, given),
            // A copy that meets nothing keeps its very bytes.
            _ if self.record.is_none() && self.grave.is_none() => {
                return Ok(self.unmerged(upsert));
            }
            _ => draft.restore(&upsert.payload, merges)?,
        }
        let has_other_vector = |record: &WholeRecord| {
            record.vector != upsert.vector || section(&record.payload) != section(&upsert.payload)
        };
        let (age, form) = (draft.age(), self.form_for(&draft));
        match self.record {
            None if draft.deleted_at().is_some() && form == Form::Hashed => self.burial(draft),
            _ if draft.deleted_at().is_some() => Err(Refusal::Stale),
            // A copy's vector may have been changed without a version.
            Some(record)
                if draft.takes_vector
                    && draft.vector_version() == former_vector
                    && (stamps.is_empty() || age < Age::Newer)
                    && has_other_vector(record) =>
            {
                Err(Refusal::Stale)
            }
            _ if draft.takes_vector && age == Age::Newer => {
                let payload = with_vectors_of(&upsert.payload, draft.finish(form)?);
                let payload = Bytes::from(payload.ok_or(Refusal::PayloadTooLarge)?);
                Ok(Verdict::Intend(Resolved::Upsert(Upsert { payload, ..upsert })))
            }
            Some(record) => self.amendment(draft, record),
            None => Err(Refusal::Stale),
        }
    }

    /// Only this takes a record away. One whose stamps say that it was deleted may have been given a vector since, without a version.
    fn judge_delete(self, version: u64) -> Result<Verdict, Refusal> {
        let mut draft = self.draft()?;
        draft.delete(version);
        // Before format 10 only a record can hold the members that have overtaken the delete, so the point stays for them.
        let holds_remains = self.form_for(&draft) == Form::Spelt && draft.has_remains();
        match self.record.filter(|_| draft.deleted_at().is_none() || holds_remains) {
            Some(record) => self.amendment(draft, record),
            None => self.burial(draft),
        }
    }

    fn judge_change(self, changes: &'a [u8]) -> Result<Verdict, Refusal> {
        // A gateway of format 9 joins an id's changes, of which one must not make the rest stale.
        let draft = match stamps::each_change(changes)?.len() {
            1 => self.drafted(|draft| draft.change(changes))?,
            _ => self.draft().and_then(|mut draft| Ok(draft.change(changes).map(|()| draft)?))?,
        };
        self.places.check_alone(|stored| changed(stored, changes))?;
        let keeps_remains = self.form_for(&draft) == Form::Hashed;
        match self.record {
            None if draft.deleted_at().is_some() && keeps_remains => self.burial(draft),
            Some(record) => self.amendment(draft, record),
            None if self.grave.is_some() && draft.age() < Age::Newer => Err(Refusal::Stale),
            // It needs an upsert that has yet to come.
            None => Err(Refusal::NoSuchPoint),
        }
    }

    /// For a draft of a point that exists.
    fn amendment(self, draft: Draft, record: &WholeRecord) -> Result<Verdict, Refusal> {
        let (age, form) = (draft.age(), self.form_for(&draft));
        if age < Age::Newer {
            return repeat(age, &record.payload, || draft.finish(form));
        }
        let new = with_vectors_of(&record.payload, draft.finish(form)?);
        new.map(Verdict::Amend).ok_or(Refusal::PayloadTooLarge)
    }

    /// For a draft of a point that does not.
    fn burial(self, draft: Draft) -> Result<Verdict, Refusal> {
        let version = draft.deleted_at().expect("it has been deleted");
        let (age, form) = (draft.age(), self.form_for(&draft));
        let remains = || if form == Form::Hashed { draft.remains() } else { Ok(Vec::new()) };
        match (self.record, self.grave) {
            (None, Some(grave)) if age < Age::Newer => repeat(age, &grave.remains, remains),
            (None, _) => Ok(Verdict::Bury(Grave { version, remains: remains()?.into() })),
            _ => {
                Ok(Verdict::Intend(Resolved::Delete(Grave { version, remains: remains()?.into() })))
            }
        }
    }
}

fn changed(stored: &[u8], changes: &[u8]) -> Result<Vec<u8>, PatchError> {
    let mut draft = Draft::of(stored)?;
    draft.change(changes).and_then(|()| draft.finish(Form::Hashed))
}

/// A write with a version that has been used is a repeat only if it would change nothing.
fn repeat(
    age: Age,
    stored: &[u8],
    result: impl FnOnce() -> Result<Vec<u8>, PatchError>,
) -> Result<Verdict, Refusal> {
    let is_repeat = age == Age::Same && result().is_ok_and(|new| json_of(&new) == json_of(stored));
    is_repeat.then_some(Verdict::Repeat).ok_or(Refusal::Stale)
}

#[cfg(test)]
mod tests;
