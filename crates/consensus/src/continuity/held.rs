//! Messages that wait for their sender to show that it has not gone back.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::{Moment, ServerId};

use super::{Continuity, Pass};
use crate::witness::BootId;

/// For each peer. Beyond it the oldest message is lost, as it might be in the network.
const MAX_HELD: usize = 1024;

struct Held<T> {
    message: T,
    /// If its pass was stale: when it arrived, and from which boot.
    stale: Option<(Moment, BootId)>,
}

/// A stale pass usually means only that its message was slow. So the message is kept, with all that follow it,
/// until the same boot shows a pass from after its arrival. If another boot does, the message is dropped.
pub struct HeldBack<T>(BTreeMap<ServerId, VecDeque<Held<T>>>);

impl<T> Default for HeldBack<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> HeldBack<T> {
    /// Returns the message if it need not wait. `stale` is its pass and the time, if the pass is stale.
    pub(crate) fn screen(
        &mut self,
        from: ServerId,
        message: T,
        stale: Option<(Pass, Moment)>,
    ) -> Option<T> {
        if stale.is_none() && !self.0.contains_key(&from) {
            return Some(message);
        }
        let queue = self.0.entry(from).or_default();
        if queue.len() == MAX_HELD {
            queue.pop_front();
        }
        queue.push_back(Held { message, stale: stale.map(|(pass, now)| (now, pass.sender)) });
        None
    }

    pub(crate) fn release(&mut self, from: ServerId, continuity: &Continuity) -> Option<T> {
        let queue = self.0.get_mut(&from)?;
        let (shown_at, boot_id) = continuity.shown_by(from)?;
        let is_decided = |held: &mut Held<T>| held.stale.is_none_or(|(at, _)| at <= shown_at);
        let next = std::iter::from_fn(|| queue.pop_front_if(is_decided))
            .find(|held| held.stale.is_none_or(|(_, sender)| sender == boot_id));
        if queue.is_empty() {
            self.0.remove(&from);
        }
        next.map(|held| held.message)
    }
}
