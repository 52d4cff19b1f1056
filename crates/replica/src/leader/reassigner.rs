//! The leader's part in a change of generation: it takes its partition through each layout version,
//! and reassigns the vectors whose homes have changed.
//!
//! A reassignment is an ordinary overwrite of an id with its own vector, which the directory
//! accepts only if the id still has the vector that was read here. So a reassignment never undoes
//! a client's write, and is safe to repeat: a new leader simply starts again from the first slab.
//!
//! A revived partition may have lost reassignments that were reported as done (see `state::revival`).
//! So it goes through its slabs once more when the layout is stable.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_graph::{SLAB_SLOTS, SlabId};
use trellis_store::{Record, Result};
use trellis_types::{Address, CellId, LayoutVersion, Moment, Phase, PointKey};

use super::held_records::HeldRecords;
use super::{LEADERS, LeaderEvent, LeaderTurn, Proposals};
use crate::context::WriteContext;
use crate::job::Lane;
use crate::state::{Advance, DirectoryEntry, PartitionCommand, PartitionState};
use crate::upkeep::{Booking, Chore, REASSIGNMENT_COST};
use crate::{RequestId, WriteLayout};

/// A batch has what the budget pays for in this long, so that a busy server sends no bursts.
const BATCH_PERIOD: Duration = Duration::from_millis(50);
const BATCH_SIZES: Range<usize> = 8..64;
const MAX_REASSIGN_BATCHES: usize = 8;
/// Reading this many records and finding their homes costs about as much as one reassignment.
const INSPECTIONS_PER_REASSIGNMENT: u32 = 100;
/// The pauses after a slab could not be read, and after a reassignment was not saved.
const REREAD_PAUSE: Duration = Duration::from_millis(250);
const RESEND_PAUSE: Duration = Duration::from_millis(30);

/// A vector that is not in its home.
#[derive(Clone)]
pub(crate) struct Misplaced {
    pub id: PointKey,
    pub dir_entry: DirectoryEntry,
    pub vector: Bytes,
    pub has_payload: bool,
    pub home: CellId,
}

/// Reassignments for the gateway to make.
pub(crate) struct ReassignBatch {
    pub request: RequestId,
    pub layout: Arc<WriteLayout>,
    pub reassignments: Vec<Misplaced>,
}

pub(super) struct Reassigner {
    /// The latest layout version that has been proposed or applied.
    proposed: LayoutVersion,
    /// The latest layout version that has been applied, and a log index at or after the entry that
    /// began it.
    reached: (LayoutVersion, u64),
    /// The slots before this one have nothing to reassign but what is being sent.
    cursor: Address,
    step: ReassignStep,
    paused_until: Moment,
    booking: Booking,
    /// The size of the batch that has been booked.
    batch_size: Option<usize>,
}

enum ReassignStep {
    ToInspect,
    /// The slots from the cursor up to `end` are being read.
    Inspecting {
        end: Address,
    },
    Sending {
        rest: VecDeque<Misplaced>,
        awaited: BTreeMap<RequestId, Vec<Misplaced>>,
    },
    Done,
}

impl Reassigner {
    pub fn new(state: &PartitionState) -> Self {
        Self {
            proposed: state.layout_version(),
            reached: (state.layout_version(), state.applied),
            cursor: Address { cell: CellId(0), slot: 0 },
            step: ReassignStep::ToInspect,
            paused_until: Moment::ZERO,
            booking: Booking::default(),
            batch_size: None,
        }
    }

    /// Proposes an `Advance` if the server's layout is at a later layout version than the log. This
    /// must be called before any write is decided under that layout, so that the layout version
    /// comes before the writes that rely on it in the log.
    pub fn follow_layout(&mut self, state: &PartitionState, proposals: &mut Proposals) {
        let version = state.layout.version;
        if version > self.proposed && version.phase != Phase::Preparing {
            self.proposed = version;
            proposals.push(PartitionCommand::Advance(Advance::to(&state.layout, state.partition)));
        }
    }

    /// The partition's layout version, if it has done all that the version asks of it.
    pub fn finished(&self, state: &PartitionState, settled: u64) -> Option<LayoutVersion> {
        let (version, index) = self.reached;
        // A revived metadata may be behind the log, which went on only once that version was finished.
        if version > state.layout.version {
            return Some(state.layout.version);
        }
        let is_done = match version.phase {
            // Once the entry has settled, every replica that may answer a search has applied the
            // new generation.
            Phase::Announced => settled >= index,
            Phase::Switched => {
                state.protocol.intents.values().all(|intent| intent.layout_version >= version)
                    && state.next_to_hand_over().is_none()
                    && !state.is_handing_over()
            }
            Phase::Reassigning => matches!(self.step, ReassignStep::Done),
            Phase::Preparing => true,
            Phase::Stable => !has_reassignments(state, version),
        };
        is_done.then_some(version)
    }

    pub fn handle_inspected(&mut self, turn: &mut LeaderTurn, found: Result<Vec<Misplaced>>) {
        let ReassignStep::Inspecting { end } = self.step else { return };
        match found {
            Ok(rest) => {
                self.cursor = end;
                self.step = ReassignStep::Sending { rest: rest.into(), awaited: BTreeMap::new() }
            }
            Err(error) => {
                turn.report_damage(error);
                self.step = ReassignStep::ToInspect;
                self.paused_until = turn.cx.now + REREAD_PAUSE;
            }
        }
    }

    pub fn handle_batch_ended(
        &mut self,
        cx: &WriteContext,
        request: RequestId,
        unsaved: &[PointKey],
    ) {
        if let ReassignStep::Sending { rest, awaited } = &mut self.step
            && let Some(reassignments) = awaited.remove(&request)
            && !unsaved.is_empty()
        {
            rest.extend(
                reassignments.into_iter().filter(|misplaced| unsaved.contains(&misplaced.id)),
            );
            self.paused_until = cx.now + RESEND_PAUSE;
        }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let (cx, state) = (&mut *turn.cx, turn.state);
        // Start afresh at a new layout version. An earlier leader's report may have ended the old
        // version while this reassigner was still at work, but only if nothing was left to
        // reassign.
        if state.layout_version() > self.reached.0
            && !matches!(self.step, ReassignStep::Inspecting { .. })
        {
            *self = Self { proposed: self.proposed, ..Self::new(state) };
        }
        let version = self.reached.0;
        if !has_reassignments(state, version) || state.layout.version != version {
            return;
        }
        match &mut self.step {
            ReassignStep::ToInspect
                if cx.due(self.paused_until)
                    && cx.may_do(&mut self.booking, Chore::Reassign, Duration::ZERO) =>
            {
                self.inspect_next_slots(turn);
            }
            ReassignStep::Sending { rest, awaited } if rest.is_empty() && awaited.is_empty() => {
                self.step = ReassignStep::ToInspect;
                cx.resume_soon();
            }
            ReassignStep::Sending { rest, awaited }
                if !rest.is_empty()
                    && awaited.len() < MAX_REASSIGN_BATCHES
                    && cx.due(self.paused_until) =>
            {
                let size = self.batch_size.get_or_insert_with(|| batch_size(cx).min(rest.len()));
                let size = *size;
                if !cx.may_do(&mut self.booking, Chore::Reassign, REASSIGNMENT_COST * size as u32) {
                    return;
                }
                self.batch_size = None;
                let reassignments: Vec<_> = rest.drain(..size).collect();
                // The top bit keeps this id apart from those of clients' requests, which count up
                // from zero.
                let request = RequestId(cx.number() | 1 << 63);
                awaited.insert(request, reassignments.clone());
                cx.reassign_batches.push(ReassignBatch {
                    request,
                    layout: state.layout.clone(),
                    reassignments,
                });
                cx.resume_soon();
            }
            _ => {}
        }
    }

    /// Starts a job that finds the misplaced vectors of the next slab, or of as much of it as there
    /// is the memory for. New cells are skipped, since only writes under the new router have reached
    /// them.
    fn inspect_next_slots(&mut self, turn: &mut LeaderTurn) {
        let state = turn.state;
        let index = state.index.read();
        let first_new_cell = state.layout.first_new_cell();
        let (cursor_slab, cursor_index) = SlabId::of(self.cursor);
        let mut slabs = index.graph.all_slabs();
        let next = slabs.find(|slab| slab.id() >= cursor_slab && slab.counts().live() > 0);
        let Some(slab) = next.filter(|slab| slab.id().cell < first_new_cell) else {
            self.step = ReassignStep::Done;
            if self.reached.0.is_stable() {
                turn.proposals.push(PartitionCommand::Placed);
            }
            return;
        };
        let first = if slab.id() == cursor_slab { cursor_index } else { 0 };
        let vector_bytes = state.layout.space.schema().vector_bytes();
        let most = (turn.cx.work_bytes / LEADERS / vector_bytes).max(1);
        let mut live = (first..slab.slots()).filter(|&index| slab.state(index).is_live());
        let end = live.nth(most).unwrap_or(SLAB_SLOTS);
        let slot = slab.id().address(0).slot + end as u32;
        self.step = ReassignStep::Inspecting { end: Address { cell: slab.id().cell, slot } };
        let slots = first..end.min(slab.slots());
        let records = HeldRecords::of(&index, slots.map(|slot| slab.id().address(slot)));
        let layout = state.layout.clone();
        let cost = REASSIGNMENT_COST * records.count() as u32 / INSPECTIONS_PER_REASSIGNMENT;
        turn.cx.upkeep.charge(Chore::Reassign, cost, turn.cx.now);
        turn.spawn(Lane::Slow, move || LeaderEvent::Inspected(misplaced(records, &layout)));
    }
}

fn batch_size(cx: &WriteContext) -> usize {
    let paid = BATCH_PERIOD.mul_f32(cx.upkeep.cores(Chore::Reassign, cx.now));
    (paid.div_duration_f32(REASSIGNMENT_COST) as usize).clamp(BATCH_SIZES.start, BATCH_SIZES.end)
}

fn has_reassignments(state: &PartitionState, version: LayoutVersion) -> bool {
    let since = state.misplaced_since(state.partition);
    version.phase == Phase::Reassigning
        || version.is_stable() && since.is_some_and(|since| since <= version.generation)
}

/// The vectors that are not in their homes. This needs the full vectors, since codes are too coarse to
/// tell which centroid is nearest. Blocks on the disk.
fn misplaced(records: HeldRecords, layout: &WriteLayout) -> Result<Vec<Misplaced>> {
    let mut misplaced = Vec::new();
    records.read(|address, Record { id, revision: version, vector, .. }, has_payload| {
        let home = layout.home(vector);
        if home != address.cell {
            let dir_entry = DirectoryEntry { address, version };
            let vector = vector.to_vec().into();
            misplaced.push(Misplaced { id, dir_entry, vector, has_payload, home });
        }
    })?;
    Ok(misplaced)
}
