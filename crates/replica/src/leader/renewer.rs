//! Takes the names of removed members out of the stamps that format 9 stored, once the cluster is in format 10.
//!
//! The leader reads its partition's payloads once, and has each point with such stamps written again through its directory. A new
//! leader starts from the beginning, until the log records that one has finished.

use std::time::Duration;

use trellis_graph::SlabId;
use trellis_store::Result;
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, PointKey, stamps};

use super::{LeaderEvent, LeaderTurn};
use crate::job::Lane;
use crate::state::PartitionCommand;
use crate::upkeep::{Booking, Chore};
use crate::{
    Error, Family, Operation, RequestId, Versioned, Write, WriteOutcome, WritePathReply, Written,
};

/// Reading a record with its payload. It competes for the disk as a backup does, and so shares that budget.
const READ_COST: Duration = Duration::from_micros(20);
const WRITE_COST: Duration = Duration::from_micros(200);
const WRITES_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Renewer {
    /// The last slab that has been read.
    read_to: Option<SlabId>,
    /// The ids that have been found, and have yet to be written.
    due: Vec<PointKey>,
    step: Step,
    booking: Booking,
    paused_until: Moment,
}

#[derive(Default)]
enum Step {
    #[default]
    Free,
    Reading(SlabId),
    Writing(RequestId, Vec<PointKey>),
    Done,
}

impl Renewer {
    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let state = turn.state;
        if !matches!(self.step, Step::Free) || turn.cx.format < FormatVersion::WHOLE_WRITES {
            return;
        }
        // A sibling follows its head, and a partition with no payloads needs no entry to say so.
        if state.protocol.is_renewed
            || matches!(state.layout.family, Family::Sibling(..))
            || !state.index.read().records.are_extended()
        {
            self.step = Step::Done;
        } else if turn.cx.due(self.paused_until) {
            if self.due.is_empty() { self.read_next(turn) } else { self.write_next(turn) }
        }
    }

    fn read_next(&mut self, turn: &mut LeaderTurn) {
        if !turn.cx.may_do(&mut self.booking, Chore::Backup, READ_COST) {
            return;
        }
        let index = turn.state.index.read();
        let Some(slab) = index.graph.all_slabs().find(|slab| Some(slab.id()) > self.read_to) else {
            self.step = Step::Done;
            return turn.propose_lazily(PartitionCommand::Renewed);
        };
        let live = (0..slab.slots()).filter(|&slot| slab.state(slot).is_live());
        let (places, records) =
            (Vec::from_iter(live.map(|it| slab.place(it))), index.records.clone());
        turn.cx.upkeep.charge(Chore::Backup, READ_COST * places.len() as u32, turn.cx.now);
        self.step = Step::Reading(slab.id());
        let find = move || records.ids_whose_payloads(places, stamps::are_spelt);
        turn.spawn(Lane::Slow, move || LeaderEvent::Unrenewed(find()));
    }

    fn write_next(&mut self, turn: &mut LeaderTurn) {
        let count = self.due.len().min(WRITES_AT_ONCE);
        if turn.cx.may_do(&mut self.booking, Chore::Backup, WRITE_COST * count as u32) {
            let ids = self.due.split_off(self.due.len() - count);
            let writes = ids.iter().map(|&id| Write::Versioned { id, write: Versioned::Renew });
            let request =
                turn.ask(turn.state.layout.collection, Operation::Write(writes.collect()));
            self.step = Step::Writing(request, ids);
        }
    }

    pub fn handle_read(&mut self, turn: &mut LeaderTurn, found: Result<Vec<PointKey>>) {
        let Step::Reading(slab) = std::mem::take(&mut self.step) else { return };
        match found {
            Ok(ids) => (self.due, self.read_to) = (ids, Some(slab)),
            Err(error) => {
                turn.report_damage(error);
                self.paused_until = turn.cx.now + RETRY_PAUSE;
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        turn: &LeaderTurn,
        request: RequestId,
        reply: &std::result::Result<WritePathReply, Error>,
    ) {
        let Step::Writing(own, ids) = &mut self.step else { return };
        if *own != request {
            return;
        }
        if let Ok(WritePathReply::Written(all)) = reply {
            let is_open = |one: &&Written| match one.outcome {
                WriteOutcome::Refused(why) => !why.is_lasting(),
                outcome => outcome != WriteOutcome::Saved,
            };
            *ids = all.iter().filter(is_open).map(|one| one.id).collect();
        }
        if !ids.is_empty() {
            self.paused_until = turn.cx.now + RETRY_PAUSE;
        }
        // These go last, so that a lost partition holds up the others no more than it must.
        self.due.splice(..0, ids.drain(..));
        self.step = Step::Free;
    }
}
