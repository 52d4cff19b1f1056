//! A write whose id has a damaged record. One that replaces the whole point mends that.

use bytes::Bytes;
use trellis_store::WholeRecord;

use super::{DirectoryOwner, QueueStep};
use crate::leader::LeaderTurn;
use crate::message::{Action, Unfetched};
use crate::{Guard, Refusal, Versioned};

impl DirectoryOwner {
    pub fn handle_unfetched(&mut self, turn: &mut LeaderTurn, record: Unfetched) {
        let Unfetched { id, revision, is_lost } = record;
        let Some(queue) = self.queues.get(&id) else { return };
        let QueueStep::Fetching(old) = queue.step else { return };
        if old.version != revision {
            return;
        }
        let replaces = match &queue.waiting[0].request.action {
            Action::Upsert(_) | Action::Delete => true,
            Action::Guarded(_, guard) if **guard == Guard::Differs => true,
            // These need the point's versions, unless those are lost with it.
            Action::Guarded(_, guard) => is_lost && matches!(**guard, Guard::Version(_)),
            Action::Versioned(write) => is_lost && matches!(write, Versioned::Delete(_)),
            _ => false,
        };
        if !replaces {
            let why = Refusal::Unreadable(turn.state.owner(old.address.cell));
            return self.refuse_first(turn, id, why);
        }
        let (vector, payload) = (Bytes::new(), Bytes::new());
        self.handle_fetched(turn, WholeRecord { id, version: revision, revision, vector, payload });
        // No other request may build on that empty record.
        self.queues.entry(id).and_modify(|queue| queue.record = None);
    }
}
