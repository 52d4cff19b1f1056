//! The leader's part in handing new partitions their shares of its directory.
//!
//! A directory entry must not change between being read and being handed over. So the directory
//! owner holds back new requests for one range of ids, the writes under way finish, and only then
//! is the range read. A new leader resumes after the last range in the log.

use std::ops::RangeInclusive;
use std::time::Duration;

use trellis_store::Result;
use trellis_types::{Moment, Phase, PointKey};

use super::{DirectoryOwner, LeaderEvent, LeaderTurn};
use crate::context::WriteContext;
use crate::job::Lane;
use crate::state::{DirectoryEntry, IdRange, PartitionCommand};

/// The pause after a range could not be read.
const REREAD_PAUSE: Duration = Duration::from_millis(250);
/// The most directory entries in a leader's first range. Each later range may have four times as
/// many as the one before. Starting small makes a small directory, as in a simulation, go through
/// several ranges just as a large one does.
const FIRST_DIR_ENTRIES: usize = 8;

/// Bounds a range's graves, as its entries are bounded.
const GRAVES_PER_PERIOD: usize = 1024;

pub(super) struct Donor {
    step: HandoverStep,
    max_dir_entries: usize,
    paused_until: Moment,
}

enum HandoverStep {
    Idle,
    Draining(RangeInclusive<PointKey>),
    Reading { last: PointKey },
    Proposed { last: PointKey },
}

impl Donor {
    pub fn new() -> Self {
        let max_dir_entries = FIRST_DIR_ENTRIES;
        Self { step: HandoverStep::Idle, max_dir_entries, paused_until: Moment::ZERO }
    }

    pub fn handle_read(
        &mut self,
        turn: &mut LeaderTurn,
        read: Result<Vec<(PointKey, DirectoryEntry)>>,
    ) {
        let HandoverStep::Reading { last } = self.step else { unreachable!("one read at a time") };
        match read {
            Ok(mut dir_entries) => {
                dir_entries.retain(|&(id, _)| turn.state.is_leaving(id));
                let last =
                    dir_entries.get(self.max_dir_entries).map_or(last, |&(id, _)| id.previous());
                dir_entries.truncate(self.max_dir_entries);
                self.max_dir_entries = self.max_dir_entries.saturating_mul(4);
                let first = turn.state.next_to_hand_over();
                let graves = first.map(|first| turn.state.leaving_graves(first..=last));
                turn.proposals.push(PartitionCommand::HandOver(IdRange {
                    last,
                    dir_entries,
                    first,
                    graves: graves.unwrap_or_default(),
                    remains: Vec::new(),
                    fills: Default::default(),
                }));
                self.step = HandoverStep::Proposed { last };
            }
            Err(error) => {
                turn.report_damage(error);
                self.step = HandoverStep::Idle;
                self.paused_until = turn.cx.now + REREAD_PAUSE;
            }
        }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn, directory_owner: &mut DirectoryOwner) {
        let state = turn.state;
        let next = || {
            state.next_to_hand_over().filter(|_| state.layout_version().phase == Phase::Switched)
        };
        // The hand-over pauses while any partition is unwritable, or a sibling cannot take a write in the
        // range. That write might never finish, or the range might never reach its new owner, and its ids
        // would be blocked.
        let are_all_up =
            |cx: &WriteContext| state.partitions().iter().all(|&p| cx.topology.writable(p).is_ok());
        match &self.step {
            HandoverStep::Idle => {
                directory_owner.release();
                if let Some(first) = next()
                    && !state.is_handing_over()
                    && turn.cx.due(self.paused_until)
                    && are_all_up(turn.cx)
                {
                    let last = *state.directory.id_range_from(first).end();
                    let of_graves = state.protocol.graves.end_of_range(first, GRAVES_PER_PERIOD);
                    let of_fills = state.protocol.fills.end_of_range(first, GRAVES_PER_PERIOD);
                    let ids = first..=of_graves.into_iter().chain(of_fills).fold(last, Ord::min);
                    if !directory_owner.is_stuck(state, &ids) {
                        directory_owner.hold(ids.clone());
                        self.go(turn.cx, HandoverStep::Draining(ids));
                    }
                }
            }
            HandoverStep::Draining(ids)
                if !are_all_up(turn.cx) || directory_owner.is_stuck(state, ids) =>
            {
                self.go(turn.cx, HandoverStep::Idle)
            }
            // The write may lack only the recording of its ack, so propose that now.
            HandoverStep::Draining(ids) if directory_owner.is_writing(state, ids) => {
                turn.proposals.hurry()
            }
            HandoverStep::Draining(ids) => {
                let scan = state.directory.range_scan(ids.clone());
                turn.spawn(Lane::Quick, move || LeaderEvent::RangeRead(scan.read()));
                self.step = HandoverStep::Reading { last: *ids.end() };
            }
            HandoverStep::Proposed { last } if next().is_none_or(|first| first > *last) => {
                self.go(turn.cx, HandoverStep::Idle);
            }
            HandoverStep::Reading { .. } | HandoverStep::Proposed { .. } => {}
        }
    }

    fn go(&mut self, cx: &mut WriteContext, step: HandoverStep) {
        self.step = step;
        cx.resume_soon();
    }
}
