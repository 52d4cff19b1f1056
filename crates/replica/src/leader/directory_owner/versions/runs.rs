//! The versioned changes that wait behind one of the same id. They are judged together, on one draft, so a busy id's
//! stamps are read once for them all, and those that are new are logged as one write.

use trellis_types::payload::{MAX_JSON_BYTES, with_vectors_of};
use trellis_types::stamps::{self, Age, Draft};

use super::super::IdQueue;
use super::{Facts, changed};
use crate::Versioned;
use crate::message::{Action, ItemTicket};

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
                is_single && self.places.are_left_whole(|stored| changed(stored, change));
            draft.begin_write();
            (is_plain && draft.change(change).is_ok() && !draft.has_tie())
                .then(|| (ticket, draft.age()))
        };
        changes.iter().map_while(age).collect()
    }
}
