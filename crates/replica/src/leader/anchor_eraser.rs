//! Finds the anchors that may give a deleted point away, and has them replaced (see `state::reanchoring`).
//!
//! After deletes it makes a *lap* of the partition's slabs. Most need nothing: a large slab is given
//! coarse anchors once, and keeps them. But that costs as much as writing its vectors again, so a lap that finds
//! many to do spreads them over the time that it has.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{AnchoredCode, NextAnchor, Slab, SlabId};
use trellis_store::{Result, VectorIndex};
use trellis_types::Moment;
use trellis_vector::{Space, centre_of};

use super::held_records::HeldRecords;
use super::{LeaderEvent, LeaderTurn};
use crate::job::Lane;
use crate::state::{PartitionCommand, Reanchoring};
use crate::upkeep::{Booking, Chore};

/// The longest rest before a lap. A new leader begins with one, so it must be short beside a leader's life.
const LONGEST_REST: Duration = Duration::from_secs(600);
/// The longest rest after a slab has been given other anchors.
const LONGEST_REST_IN_LAP: Duration = Duration::from_secs(5);
/// One command has the codes of this many components, which take 32 KiB.
const COMPONENTS_PER_PIECE: usize = 1 << 16;
const PIECE_COST: Duration = Duration::from_millis(1);
const LOOK_COST_PER_SLOT: Duration = Duration::from_nanos(50);
/// One turn looks at about this many slots, or at one slab.
const SLOTS_PER_LOOK: usize = 4096;
const REREAD_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct AnchorEraser {
    /// The slabs that the lap has yet to look at, with the next one last.
    lap: Vec<SlabId>,
    /// The partition's counts of deletes and of tombstones when the last lap began, and when that was.
    /// The second matters to a cell that was empty then, and is filled again before it is released.
    deletes: (u64, usize),
    began: Moment,
    /// The lap's rest after each slab that it changes, and when the present one ends.
    rest_in_lap: Duration,
    rests_until: Moment,
    /// A job is running, or its command has yet to be applied.
    is_waiting: bool,
    paused_until: Moment,
    booking: Booking,
}

impl AnchorEraser {
    pub fn new(now: Moment) -> Self {
        Self {
            lap: Vec::new(),
            deletes: (0, 0),
            began: now,
            rest_in_lap: Duration::ZERO,
            rests_until: Moment::ZERO,
            is_waiting: false,
            paused_until: Moment::ZERO,
            booking: Booking::default(),
        }
    }

    /// A lap does not rest while it `is_hurried`.
    pub fn poll(&mut self, turn: &mut LeaderTurn, is_hurried: bool) {
        let (cx, state) = (&mut *turn.cx, turn.state);
        if self.is_waiting || cx.now < self.paused_until {
            return;
        }
        let deletes = (state.protocol.totals.deletes, state.index.read().graph.counts().tombstones);
        let rest = cx.erase_within.round_period().min(LONGEST_REST);
        if self.lap.is_empty() && deletes != self.deletes && cx.now >= self.began + rest {
            self.lap.extend(state.index.read().graph.all_slabs().map(|slab| slab.id()));
            (self.deletes, self.began) = (deletes, cx.now);
            let for_each = cx.erase_within.round_period() / (2 * self.lap.len().max(1) as u32);
            self.rest_in_lap = for_each.min(LONGEST_REST_IN_LAP);
        }
        let under_way = state.protocol.reanchoring.as_ref();
        if (under_way.is_some() || !self.lap.is_empty() && (is_hurried || cx.due(self.rests_until)))
            && !turn.proposals.is_backed_up()
            && cx.may_do(&mut self.booking, Chore::Sweep, Duration::ZERO)
        {
            let cost = match under_way {
                Some(under_way) => self.recode_piece(turn, under_way),
                None => self.look(turn),
            };
            turn.cx.upkeep.charge(Chore::Sweep, cost, turn.cx.now);
        }
    }

    pub fn handle_read(&mut self, turn: &mut LeaderTurn, command: Result<PartitionCommand>) {
        match command {
            Ok(command) => turn.proposals.push(command),
            Err(error) => {
                turn.report_damage(error);
                *self = Self { paused_until: turn.cx.now + REREAD_PAUSE, ..Self::new(self.began) };
            }
        }
    }

    pub fn is_at_rest(&self) -> bool {
        self.lap.is_empty() && !self.is_waiting
    }

    pub fn handle_applied(&mut self) {
        self.is_waiting = false;
    }

    /// Looks at the next few slabs, and chooses anchors for the first that needs them. Returns the cost.
    fn look(&mut self, turn: &mut LeaderTurn) -> Duration {
        let (index, mut slots) = (turn.state.index.read(), 0);
        while slots < SLOTS_PER_LOOK
            && !self.is_waiting
            && let Some(id) = self.lap.pop()
        {
            let Some(slab) = index.graph.slab(id) else { continue };
            slots += slab.slots();
            if let Some(sources) = sources(&index, slab) {
                self.rests_until = turn.cx.now + self.rest_in_lap;
                self.spawn(turn, move |space| {
                    let anchors = sources.into_iter().map(|source| source.anchor(space));
                    let anchors = anchors.collect::<Result<Vec<_>>>()?.concat().into();
                    Ok(PartitionCommand::Reanchor { slab: id.address(0), anchors })
                });
            }
        }
        turn.cx.resume_soon();
        LOOK_COST_PER_SLOT * slots as u32
    }

    fn recode_piece(&mut self, turn: &mut LeaderTurn, under_way: &Reanchoring) -> Duration {
        let (index, anchors) = (turn.state.index.read(), Arc::clone(&under_way.anchors));
        let piece = under_way.uncoded(&index.graph).take(COMPONENTS_PER_PIECE / index.graph.dim());
        let records = HeldRecords::of(&index, piece);
        self.spawn(turn, move |space| {
            let mut codes = Vec::new();
            records.read(|address, record, _| {
                let point = space.point_of_stored(record.vector);
                codes.push((address, AnchoredCode::new(&point, &anchors)));
            })?;
            Ok(PartitionCommand::Recode(codes))
        });
        PIECE_COST
    }

    fn spawn(
        &mut self,
        turn: &mut LeaderTurn,
        work: impl FnOnce(&Space) -> Result<PartitionCommand> + Send + 'static,
    ) {
        self.is_waiting = true;
        let space = Space::clone(turn.state.space());
        turn.spawn(Lane::Slow, move || LeaderEvent::Reanchoring(work(&space)));
    }
}

enum Source {
    Kept(Vec<f32>),
    Sample(HeldRecords),
}

impl Source {
    /// Blocks on the disk.
    fn anchor(self, space: &Space) -> Result<Vec<f32>> {
        match self {
            Self::Kept(anchor) => Ok(anchor),
            Self::Sample(records) => {
                let mut points = Vec::new();
                records.read(|_, record, _| points.push(space.point_of_stored(record.vector)))?;
                Ok(centre_of(&points))
            }
        }
    }
}

/// What a slab's next anchors are made from, if it needs others. One with no live vertex takes its
/// anchor from another slab of its cell. A cell with none is released when its slots have been freed.
fn sources(index: &VectorIndex, slab: &Slab) -> Option<Vec<Source>> {
    let (donor, next) = if slab.counts().live() > 0 {
        (slab, slab.next_anchors()?)
    } else {
        let donor = index.graph.slabs(slab.id().cell).iter().rfind(|it| it.counts().live() > 0)?;
        (&**donor, vec![NextAnchor::amid(&Vec::from_iter(donor.live()))])
    };
    let source = |next| match next {
        NextAnchor::Kept(anchor) => Source::Kept(anchor),
        NextAnchor::Amid(sample) => {
            let addresses = sample.into_iter().map(|at| donor.id().address(at));
            Source::Sample(HeldRecords::of(index, addresses))
        }
    };
    Some(next.into_iter().map(source).collect())
}
