//! Chooses a new collection's frame from its first vectors. Stand-ins say nothing of those, so while only
//! they are stored the choice stays open. A collection that has to grow meanwhile leaves the choice to the
//! metadata, as a [late frame](trellis_vector::LateFrame), and its directories admit no vector until that is in effect.

use trellis_types::format::FormatVersion;
use trellis_types::vectors::is_bare;

use super::DirectoryOwner;
use crate::leader::LeaderTurn;
use crate::message::Upsert;
use crate::state::{FrameWait, PartitionCommand, PartitionState};

/// What this leader has proposed.
#[derive(Default, PartialEq)]
pub(super) enum Framing {
    #[default]
    Nothing,
    Waiting,
    /// The same, but the collection has to grow, so the wait is about to end.
    GivingUp,
    Chosen,
    LeftToMetadata,
}

impl DirectoryOwner {
    /// Leaves the choice to the metadata in the next turn, unless vectors have come by then.
    pub fn give_up_frame(&mut self) {
        if matches!(self.framing, Framing::Nothing | Framing::Waiting) {
            self.framing = Framing::GivingUp;
        }
    }

    /// Proposes a frame ahead of the first upserts that have vectors, if they need one.
    pub(super) fn propose_frame(&mut self, turn: &mut LeaderTurn) {
        let (state, layout) = (turn.state, &turn.state.layout);
        if self.ready.is_empty() && self.framing != Framing::GivingUp
            || matches!(self.framing, Framing::Chosen | Framing::LeftToMetadata)
            || layout.owners != [state.partition]
            || !layout.router.frame().is_empty()
            || !state.may_be_framed()
        {
            return;
        }
        let waiting = self.queues.values().flat_map(|queue| &queue.waiting);
        let mut upserts = waiting.filter_map(|waiting| waiting.request.action.upsert());
        let is_waiting =
            self.framing == Framing::Waiting || state.protocol.frame_wait == FrameWait::ForVectors;
        let rows = upserts.clone().map(|upsert| (&upsert.vector[..], &upsert.payload[..]));
        if let Some(frame) = layout.frame_for(rows) {
            self.framing = Framing::Chosen;
            if !frame.is_empty() {
                turn.proposals.push(PartitionCommand::SetFrame(frame));
            }
            if is_waiting {
                turn.proposals.push(PartitionCommand::AwaitFrame(FrameWait::None));
            }
        } else if is_waiting {
            if self.framing == Framing::GivingUp {
                self.framing = Framing::LeftToMetadata;
                turn.proposals.push(PartitionCommand::AwaitFrame(FrameWait::ForMetadata));
            }
        } else if turn.cx.format >= FormatVersion::WHOLE_WRITES && upserts.next().is_some() {
            self.framing = Framing::Waiting;
            turn.proposals.push(PartitionCommand::AwaitFrame(FrameWait::ForVectors));
        }
    }

    /// Whether an upsert has a vector, and would be stored before its frame. Its gateway holds it back,
    /// once that has heard of the late frame.
    pub(super) fn is_ahead_of_frame(&self, state: &PartitionState, upsert: &Upsert) -> bool {
        let awaits_frame = match state.layout.late_frame {
            Some(_) => state.layout.awaits_frame(),
            None => self.framing == Framing::LeftToMetadata || state.must_open_late_frame(),
        };
        awaits_frame && !is_bare(&upsert.payload)
    }
}
