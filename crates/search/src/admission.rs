//! When to turn new searches away. A burst or a hiccup is ridden out, because a late answer beats
//! none. A queue that stays long is overload, and then what is admitted must still finish in time.

use std::time::Duration;

use trellis_types::Moment;

/// A wait shorter than this shows that the thread is keeping up.
const BRIEF_WAIT: Duration = Duration::from_millis(3);
const OVERLOADED_AFTER: Duration = Duration::from_millis(100);
/// Turning searches away shortens the queue, which must not pass for the end of the overload.
const OVERLOADED_FOR: Duration = Duration::from_secs(1);

/// A search waits in several queues on its way, so it can spend only a share of its time in the first.
pub fn affordable_wait(time_left: Duration) -> Duration {
    time_left / 5
}

#[derive(Default)]
pub(crate) struct Admission {
    waiting_since: Option<Moment>,
    overloaded_until: Moment,
}

impl Admission {
    /// Whether to begin a search that meets `wait` in queues for the processor and the disk.
    pub fn admits(&mut self, wait: Duration, time_left: Duration, now: Moment) -> bool {
        if wait < BRIEF_WAIT {
            self.waiting_since = None;
            return true;
        }
        let is_standing = now - *self.waiting_since.get_or_insert(now) > OVERLOADED_AFTER;
        if !is_standing && now >= self.overloaded_until {
            return wait < time_left;
        }
        let admits = wait < affordable_wait(time_left);
        if !admits {
            self.overloaded_until = now + OVERLOADED_FOR;
        }
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_ridden_out_but_a_standing_queue_is_cut_short() {
        let ms = Duration::from_millis;
        let mut admission = Admission::default();
        let mut admits = |wait, at| admission.admits(ms(wait), ms(45), Moment::ZERO + ms(at));
        assert!(admits(20, 0) && admits(20, 90));
        assert!(!admits(20, 110) && admits(5, 111) && !admits(20, 112));
        assert!(admits(1, 120) && !admits(20, 121));
        assert!(admits(1, 1200) && admits(20, 1201));
        assert!(!admits(45, 1202));
    }
}
