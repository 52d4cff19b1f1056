//! Chooses a new collection's frame from its first vectors. Stand-ins say nothing of those, so while only
//! they are stored the choice stays open. The collection cannot grow meanwhile, since a router fixes the frame.

use trellis_types::format::FormatVersion;
use trellis_types::vectors::is_bare;

use super::DirectoryOwner;
use crate::leader::LeaderTurn;
use crate::state::PartitionCommand;

/// The most upserts that a frame is chosen from. That is done on the control thread.
const FRAME_ROWS: usize = 256;
/// With this many stand-ins a collection needs to grow more than it may need a frame.
const MAX_WAITING_ROWS: usize = 100_000;

/// What this leader has proposed.
#[derive(Default, PartialEq)]
pub(super) enum Framing {
    #[default]
    Nothing,
    Waiting,
    Chosen,
}

impl DirectoryOwner {
    /// Proposes a frame ahead of the first upserts that have vectors, if they need one.
    pub(super) fn propose_frame(&mut self, turn: &mut LeaderTurn) {
        let (state, layout) = (turn.state, &turn.state.layout);
        if self.ready.is_empty()
            || self.framing == Framing::Chosen
            || layout.owners != [state.partition]
            || !layout.router.frame().is_empty()
            || !state.may_be_framed()
        {
            return;
        }
        let waiting = self.queues.values().flat_map(|queue| &queue.waiting);
        let upserts = waiting.filter_map(|waiting| waiting.request.action.upsert());
        let mut upserts =
            upserts.filter(|it| it.vector.len() == layout.space.schema().vector_bytes());
        let real = upserts.clone().filter(|upsert| !is_bare(&upsert.payload)).take(FRAME_ROWS);
        let rows = Vec::from_iter(real.flat_map(|upsert| layout.space.load(&upsert.vector)));
        let was_waiting = self.framing == Framing::Waiting || state.protocol.awaits_frame;
        if !rows.is_empty() {
            self.framing = Framing::Chosen;
            let frame = layout.space.choose_frame(&rows);
            if !frame.is_empty() {
                turn.proposals.push(PartitionCommand::SetFrame(frame));
            }
        } else if state.index.read().graph.counts().live() >= MAX_WAITING_ROWS {
            self.framing = Framing::Chosen;
        } else if self.framing == Framing::Nothing
            && turn.cx.format >= FormatVersion::WHOLE_WRITES
            && upserts.next().is_some()
        {
            self.framing = Framing::Waiting;
            turn.proposals.push(PartitionCommand::AwaitFrame(true));
        }
        if was_waiting && self.framing == Framing::Chosen {
            turn.proposals.push(PartitionCommand::AwaitFrame(false));
        }
    }
}
