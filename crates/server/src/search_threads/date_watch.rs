//! Notices when the date jumps ahead of the clock by which leases are measured.
//!
//! Either somebody has set the date, or the machine was paused together with that clock and has
//! been told the time again. In the second case its leases may have run out unnoticed. The two
//! look alike, so searches then wait for new leases, which takes one round trip. The date never
//! lengthens a lease or shortens a grant, so no setting of it can cause a wrong answer.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use trellis_store::SharedIndex;
use trellis_types::Moment;
use trellis_types::timing::LEASE;

use crate::host::clock::now;

/// Smaller jumps are ignored until they add up to this.
const TOLERANCE_NANOS: i128 = 40_000_000;
/// How long searches wait for new leases, before they turn to other replicas.
const PATIENCE: Duration = Duration::from_millis(20);

/// The date, in nanoseconds from any origin, between two readings of the clock. The thread may be
/// descheduled in between.
pub(super) struct Reading {
    before: Moment,
    date: i128,
    after: Moment,
}

impl Reading {
    pub fn now() -> Self {
        let before = now();
        let date = match SystemTime::now().duration_since(SystemTime::UNIX_EPOCH) {
            Ok(since) => since.as_nanos() as i128,
            Err(error) => -(error.duration().as_nanos() as i128),
        };
        Self { before, date, after: now() }
    }
}

#[derive(Default)]
pub(super) struct DateWatch(Mutex<WatchState>);

#[derive(Default)]
struct WatchState {
    /// The most by which the date was ahead of the clock, at its last jump either way.
    offset: Option<i128>,
    jump: Option<Jump>,
}

/// When a jump ahead was noticed.
#[derive(Clone, Copy)]
pub(super) struct Jump(Moment);

impl DateWatch {
    /// The last jump, if a lease from before it may still seem good. Calls `renew` if it is new.
    pub fn recent_jump(&self, reading: Reading, renew: impl FnOnce()) -> Option<Jump> {
        let Reading { before, date, after } = reading;
        let [least, most] = [after, before].map(|clock| date - i128::from(clock.as_nanos()));
        let mut state = self.0.lock();
        let known = *state.offset.get_or_insert(most);
        if least > known + TOLERANCE_NANOS {
            *state = WatchState { offset: Some(most), jump: Some(Jump(after)) };
            renew();
        } else if most < known - TOLERANCE_NANOS {
            state.offset = Some(most);
        }
        state.jump.filter(|jump| after < jump.0 + LEASE)
    }
}

impl Jump {
    /// Whether searches may go on. If so, they are kept out of replicas whose leases are older.
    pub fn is_dealt_with<'a>(
        self,
        replicas: impl Iterator<Item = &'a Arc<SharedIndex>> + Clone,
        now: Moment,
    ) -> bool {
        let doubted_until = self.0 + LEASE;
        let is_in_doubt =
            |replica: &Arc<SharedIndex>| (now..=doubted_until).contains(&replica.lease_until());
        if now < self.0 + PATIENCE && replicas.clone().any(is_in_doubt) {
            return false;
        }
        replicas.for_each(|replica| replica.doubt_lease(doubted_until));
        true
    }
}

#[cfg(test)]
mod tests {
    use trellis_graph::Graph;
    use trellis_store::VectorIndex;
    use trellis_types::{Datatype, Metric, Schema};

    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    fn reading(clock_ms: u64, date_ms: i128) -> Reading {
        Reading { before: at(clock_ms), date: date_ms * 1_000_000, after: at(clock_ms) }
    }

    #[test]
    fn only_a_date_that_gains_on_the_clock_is_a_jump() {
        let watch = DateWatch::default();
        let is_jump = |reading| {
            let mut is_new = false;
            watch.recent_jump(reading, || is_new = true);
            is_new
        };
        assert!(!is_jump(reading(0, 5000)) && !is_jump(reading(60_000, 65_000)));
        assert!(!is_jump(Reading { after: at(62_000), ..reading(60_000, 67_000) }), "descheduled");
        assert!(!is_jump(reading(63_000, -1000)), "set back");
        assert!(is_jump(reading(63_000, 1000)) && !is_jump(reading(63_100, 1130)));
        assert!(is_jump(reading(63_200, 1260)), "small jumps add up");
    }

    #[test]
    fn after_a_jump_searches_wait_briefly_for_new_leases_and_use_no_old_one() {
        let replicas = [(); 2].map(|()| {
            let schema = Schema { dim: 8, metric: Metric::L2, datatype: Datatype::F32 };
            Arc::new(SharedIndex::new(VectorIndex::new(schema, Graph::new(8, 8))))
        });
        replicas.iter().for_each(|replica| replica.set_lease_until(at(950)));
        let watch = DateWatch::default();
        assert!(watch.recent_jump(reading(0, 0), || {}).is_none());
        let jump = watch.recent_jump(reading(10, 60_000), || {}).unwrap();
        replicas[0].set_lease_until(at(1011));
        assert!(jump.is_dealt_with(replicas[..1].iter(), at(12)));
        assert!(!jump.is_dealt_with(replicas.iter(), at(12)));
        assert!(jump.is_dealt_with(replicas.iter(), at(30)));
        assert_eq!(replicas.map(|replica| replica.is_searchable(at(30))), [true, false]);
    }
}
