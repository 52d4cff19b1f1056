//! When to turn new searches away. A burst or a hiccup is ridden out, because a late answer beats
//! none. A queue that stays long is overload, and then what is admitted must still finish in time.

use std::time::Duration;

use trellis_types::Moment;

/// A wait shorter than this shows that the thread is keeping up.
const BRIEF_WAIT: Duration = Duration::from_millis(3);
const OVERLOADED_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Admission {
    waiting_since: Option<Moment>,
}

impl Admission {
    /// Whether to begin a search that meets `wait` in queues for the processor and the disk.
    pub fn admits(&mut self, wait: Duration, time_left: Duration, now: Moment) -> bool {
        if wait < BRIEF_WAIT {
            self.waiting_since = None;
            return true;
        }
        let overloaded = now - *self.waiting_since.get_or_insert(now) > OVERLOADED_AFTER;
        // A search waits in several queues on its way, so it may spend only a share in the first.
        wait < if overloaded { time_left / 6 } else { time_left }
    }
}
