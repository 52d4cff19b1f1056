//! The versioned writes that wait behind one of the same id. Changes are judged together, on one draft, so a busy id's
//! stamps are read once for them all, and those that are new are logged as one write. Of upserts only the newest is logged.

use trellis_types::payload::{MAX_JSON_BYTES, Payload, with_vectors_of};
use trellis_types::stamps::{self, Age, Draft};

use super::super::IdQueue;
use super::{Facts, Resolved, Verdict, changed, judge};
use crate::message::{Action, ItemRequest, ItemTicket, Upsert};
use crate::state::DirectoryEntry;
use crate::{Guard, Versioned};

/// A waiting change.
pub(super) type Change<'a> = (ItemTicket, &'a [u8]);

impl IdQueue {
    /// Those at the front, up to a total size that bounds the time that they take.
    pub(super) fn leading_changes(&self) -> Vec<Change<'_>> {
        let mut bytes = 0;
        let changes = self.waiting.iter().map_while(|waiting| match &waiting.request.action {
            Action::Versioned(Versioned::Change(change)) if bytes < MAX_JSON_BYTES => {
                bytes += change.len();
                Some((waiting.request.ticket, &change[..]))
            }
            _ => None,
        });
        changes.collect()
    }
}

impl Facts<'_> {
    /// The ages of the leading changes that the record makes stale, or has had already.
    pub(super) fn spent(self, changes: &[Change]) -> Vec<(ItemTicket, Age)> {
        let record = self.record.filter(|_| !changes.is_empty());
        let draft = record.and_then(|record| Draft::of(&record.payload).ok());
        let ages = draft.map(|mut draft| self.ages(&mut draft, changes));
        ages.into_iter().flatten().take_while(|&(_, age)| age < Age::Newer).collect()
    }

    /// Adds changes to a payload that is about to be written, and returns those that it then has. Stale ones are passed
    /// over, since that write may yet fail.
    pub(super) fn with_changes(
        self,
        stored: &[u8],
        changes: &[Change],
    ) -> Option<(Vec<u8>, Vec<ItemTicket>)> {
        if changes.is_empty() {
            return None;
        }
        let mut draft = Draft::of(stored).ok()?;
        let ages = self.ages(&mut draft, changes);
        if ages.len() < changes.len() {
            // The draft may have part of the change that ended the run.
            return self.with_changes(stored, &changes[..ages.len()]);
        }
        let made = ages.into_iter().filter(|&(_, age)| age > Age::Older).map(|(ticket, _)| ticket);
        let form = self.form_for(&draft);
        Some((with_vectors_of(stored, draft.finish(form).ok()?)?, made.collect()))
    }

    /// Makes each change, up to the first whose outcome depends on the values that the point has.
    fn ages<'d>(self, draft: &mut Draft<'d>, changes: &[Change<'d>]) -> Vec<(ItemTicket, Age)> {
        let age = |&(ticket, change): &Change<'d>| {
            let is_single = stamps::each_change(change).is_ok_and(|each| each.len() == 1);
            let is_plain =
                is_single && self.places.check_alone(|stored| changed(stored, change)).is_ok();
            draft.begin_write();
            (is_plain && draft.change(change).is_ok() && !draft.has_tie())
                .then(|| (ticket, draft.age()))
        };
        changes.iter().map_while(age).collect()
    }
}

impl IdQueue {
    /// For a versioned upsert that is to be made: lets the newest of those right behind it be made instead. It takes
    /// that one's place in the queue, and is coalesced into it, as is each between them that would have been saved.
    pub(super) fn yield_to_newest(
        &mut self,
        first: ItemRequest,
        (old, facts): (Option<DirectoryEntry>, Facts),
    ) -> Option<(ItemTicket, Upsert)> {
        let mut newest = whole_upsert(&first.action)?;
        let mut saved = Vec::new();
        let behind = self.waiting.iter().map_while(|waiting| whole_upsert(&waiting.request.action));
        for (place, next @ (version, upsert)) in behind.enumerate() {
            let is_repeat =
                (&upsert.vector, &upsert.payload) == (&newest.1.vector, &newest.1.payload);
            if version > newest.0 || version == newest.0 && is_repeat {
                newest = next;
                saved.push(place);
            }
        }
        let last = *saved.last()?;
        let action = self.waiting[last].request.action.clone();
        let Ok(Verdict::Intend(Resolved::Upsert(upsert))) = judge(self, action, old, facts) else {
            return None;
        };
        saved.into_iter().for_each(|place| self.waiting[place].is_coalesced = true);
        Some((std::mem::replace(&mut self.waiting[last].request, first).ticket, upsert))
    }
}

/// The version of an upsert that leaves nothing of any older one.
fn whole_upsert(action: &Action) -> Option<(u64, &Upsert)> {
    let Action::Guarded(upsert, guard) = action else { return None };
    let Guard::Version(version) = **guard else { return None };
    let (_, stamps) = Payload::decode_with_stamps(&upsert.payload)?;
    stamps.is_empty().then_some((version, upsert))
}
