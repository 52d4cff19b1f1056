//! Keeps the last room of a disk for deletes, which are how an operator makes more.
//!
//! The reserve is large enough for all that is unsaved, but another program may take it. Checkpoints
//! and relogging then take room long before they free any, and may never get that far.

use trellis_types::PartitionId;

use crate::member::MemberContext;

/// What is kept for deletes: the reserve divided by the first, and at most the second.
const RESERVE_DIVISOR: u64 = 4;
const MAX_KEPT_BYTES: u64 = 8 << 20;

pub struct LastRoom {
    free_bytes: u64,
    /// What the checkpoints of all replicas must write before the whole log can be cut.
    unsaved_bytes: u64,
    kept_bytes: u64,
}

impl LastRoom {
    pub fn of(cx: &MemberContext) -> Self {
        Self {
            free_bytes: cx.free_disk_bytes,
            unsaved_bytes: cx.partitions.unsaved_entry_bytes(),
            kept_bytes: (cx.config.reserved_disk_bytes / RESERVE_DIVISOR).min(MAX_KEPT_BYTES),
        }
    }

    /// How much must stay free while a replica's checkpoint is written.
    pub fn floor_for(cx: &MemberContext, id: PartitionId, is_merge_due: bool) -> u64 {
        Self::of(cx).floor_bytes(is_merge_due || cx.partitions.may_shrink(id))
    }

    /// How much the log may write again.
    pub fn relogging_bytes(&self) -> u64 {
        self.free_bytes - self.floor_bytes(true)
    }

    /// Work may go below what is kept, since it may be what frees the disk. But however many
    /// checkpoints follow one another, they leave half of it, unless they are sure to end by cutting the log
    /// or `may_shrink` their files.
    fn floor_bytes(&self, may_shrink: bool) -> u64 {
        let least_bytes = match self.free_bytes.checked_sub(self.unsaved_bytes) {
            Some(left_bytes) => left_bytes / 2,
            None if may_shrink => self.free_bytes / 2,
            None => self.free_bytes.midpoint(self.kept_bytes / 2),
        };
        least_bytes.min(self.kept_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEPT_BYTES: u64 = 8000;

    fn floor_bytes(free_bytes: u64, unsaved_bytes: u64, may_shrink: bool) -> u64 {
        LastRoom { free_bytes, unsaved_bytes, kept_bytes: KEPT_BYTES }.floor_bytes(may_shrink)
    }

    #[test]
    fn checkpoints_that_cannot_all_fit_leave_room_for_deletes_however_many_they_are() {
        let greedy = |free_bytes: u64, _| free_bytes.min(floor_bytes(free_bytes, 1 << 20, false));
        assert_eq!((0..100).fold(16_000, greedy), KEPT_BYTES / 2);
    }

    #[test]
    fn checkpoints_that_free_room_may_use_the_last_of_it() {
        assert!(floor_bytes(1000, 900, false) <= 100);
        assert_eq!(floor_bytes(1000, 1 << 20, true), 500);
    }
}
