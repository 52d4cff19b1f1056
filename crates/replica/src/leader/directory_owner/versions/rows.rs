//! The rows of an import that has not been told to replace what clients write. Its own checks come before its first row,
//! so the directory makes them again for each.

use trellis_types::format::FormatVersion;
use trellis_types::json_text::first_lost;
use trellis_types::payload::{Payload, with_vectors_of};

use super::{Facts, Resolved, Verdict};
use crate::edit::overlaid;
use crate::leader::LeaderTurn;
use crate::message::{Action, Upsert};
use crate::state::Seen;
use crate::{Guard, Refusal, Versioned};

/// Whether a client's write that builds on its point has a version.
#[derive(Clone, Copy)]
pub(in crate::leader::directory_owner) enum Versioning {
    With,
    Without,
    /// It leaves nothing of the point, or changes nothing that clients see.
    Neither,
}

impl Versioning {
    pub fn of(action: &Action) -> Self {
        match action {
            Action::Versioned(Versioned::Change(_)) => Self::With,
            Action::Guarded(_, guard) => match **guard {
                Guard::MergeVersion(_) | Guard::SparingVersion(_) => Self::With,
                // A change of vectors keeps the payload, with its stamps.
                Guard::Holds(_) => Self::Without,
                Guard::Version(_) | Guard::Differs | Guard::Fill { .. } => Self::Neither,
            },
            Action::SetPayload(_) | Action::Edit(..) => Self::Without,
            _ => Self::Neither,
        }
    }

    /// Whether the point that has this payload is to get stamps that do not account for all of it.
    pub fn mixes(self, turn: &LeaderTurn, stored: &[u8]) -> bool {
        let has_stamps = || Payload::decode_with_stamps(stored).is_some_and(|it| !it.1.is_empty());
        turn.cx.format >= FormatVersion::WHOLE_WRITES
            && match self {
                Self::With => !has_stamps(),
                Self::Without => has_stamps(),
                Self::Neither => false,
            }
    }
}

impl Facts<'_> {
    /// For a row of a collection that was empty. Whatever has been done to its id since then stands, unless both have versions.
    pub(super) fn judge_filling(
        self,
        row: Upsert,
        fill: u64,
        version: Option<u64>,
    ) -> Result<Verdict, Refusal> {
        let (id, fills) = self.fills;
        let seen = fills.seen(fill, id).ok_or(Refusal::FillEnded)?;
        let is_touched = seen != Seen::Nothing || self.record.is_some();
        let has_version = self.grave.is_some() || self.draft()?.vector_version().is_some();
        match version {
            _ if seen == Seen::Mixing => Err(Refusal::Stale),
            Some(version) if has_version || !is_touched => self.judge_upsert(row, version, false),
            None if !is_touched => Ok(Verdict::Intend(Resolved::Upsert(row))),
            _ => Err(Refusal::Stale),
        }
    }

    /// For a row that makes every older write stale, and yet may remove no member. If no version has written the point,
    /// its other members are kept, as if they had been set after the row. Otherwise they may be an older upsert's, which must
    /// not outlast the row, or else have been set since, and the stamps do not say which.
    pub(super) fn judge_sparing(self, mut row: Upsert, version: u64) -> Result<Verdict, Refusal> {
        let stored = self.record.map_or(&[][..], |record| &record.payload);
        let (old, stamps) = Payload::decode_with_stamps(stored).ok_or(Refusal::PayloadTooLarge)?;
        if stamps.is_empty() && !old.json.is_empty() {
            row.payload = laid_over(stored, &row.payload).ok_or(Refusal::PayloadTooLarge)?.into();
        }
        let verdict = self.judge_upsert(row, version, false)?;
        let new = match &verdict {
            Verdict::Intend(Resolved::Upsert(upsert)) => Payload::decode(&upsert.payload),
            Verdict::Amend(payload) => Payload::decode(payload),
            _ => None,
        };
        match new.and_then(|new| first_lost(old.json, new.json)) {
            Some(_) => Err(Refusal::LosesMember),
            None => Ok(verdict),
        }
    }
}

/// A row's stored payload with the members of another that it lacks, and still with its own stamps.
fn laid_over(stored: &[u8], row: &[u8]) -> Option<Vec<u8>> {
    let (merged, (_, stamps)) = (overlaid(stored, row)?, Payload::decode_with_stamps(row)?);
    with_vectors_of(row, Payload::decode(&merged)?.encode_with(stamps)?)
}
