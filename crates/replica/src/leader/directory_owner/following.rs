//! A sibling's part in a write: it is told only which id has changed, and reads the point from its head.
//!
//! It holds the id's queue from before that read until its own write has finished. So its writes follow the order of the
//! head's, and a request that is late or repeated can do no harm.

use bytes::Bytes;
use trellis_types::{PointKey, vectors};

use super::{DirectoryOwner, QueueStep};
use crate::leader::LeaderTurn;
use crate::message::{Action, ItemResponse, Upsert};
use crate::{Error, Family, Guard, Operation, Refusal, RequestId, WritePathReply};

impl DirectoryOwner {
    /// Reads the head's point for the first request of `id`. Each has a read of its own, so that one which waits
    /// for a partition holds up no other.
    pub(super) fn read_head(&mut self, turn: &mut LeaderTurn, id: PointKey) {
        let Family::Sibling(head, _) = turn.state.layout.family else {
            return self.refuse_first(turn, id, Refusal::NoSuchPoint);
        };
        self.queues.entry(id).or_default().step = QueueStep::LookingUp;
        self.head_reads.insert(turn.ask(head, Operation::Get(vec![id])), id);
    }

    /// If this is the reply to such a read, puts the write that is needed in the place of the request.
    pub fn handle_head_read(
        &mut self,
        turn: &mut LeaderTurn,
        request: RequestId,
        reply: &Result<WritePathReply, Error>,
    ) {
        let Some(id) = self.head_reads.remove(&request) else { return };
        let layout = &turn.state.layout;
        let (Ok(WritePathReply::Found(found)), Family::Sibling(_, name)) = (reply, &layout.family)
        else {
            let why = match reply {
                Err(Error::Damaged(partition)) => Refusal::Unreadable(*partition),
                _ => Refusal::Overloaded,
            };
            return self.refuse_first(turn, id, why);
        };
        let action = match found
            .first()
            .and_then(|point| vectors::for_sibling(&point.payload, name))
        {
            Some((vector, payload)) if vector.len() == layout.space.schema().vector_bytes() => {
                let (cell, generation) = (layout.home(vector), layout.version.written_generation());
                let (vector, payload) = (Bytes::copy_from_slice(vector), payload.into());
                Action::Guarded(Upsert { cell, generation, vector, payload }, Guard::Differs.into())
            }
            _ => Action::Delete,
        };
        let queue = self.queues.get_mut(&id).expect("a request stays while it is looked up");
        (queue.waiting[0].request.action, queue.step) = (action, QueueStep::Free);
        self.ready.push(id);
    }

    pub(super) fn refuse_first(&mut self, turn: &mut LeaderTurn, id: PointKey, why: Refusal) {
        turn.cx.respond(self.take_first(id).ticket, ItemResponse::Refused(why));
        self.ready.push(id);
        turn.cx.resume_soon();
    }
}
