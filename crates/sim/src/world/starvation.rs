//! A machine that gets its CPU only in short slices, as beside a busy neighbour, and what its host measures of that.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Input, Vitals};
use trellis_store::BlockCache;

use super::World;
use super::event_queue::WorldEvent;
use crate::history::Time;

/// As in the real server: how often the withheld time is reported, and about how long it is averaged over.
const REPORT_EVERY: Duration = Duration::from_millis(300);
const AVERAGED_OVER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Starvation {
    pub period: Duration,
    /// The share of each period for which nothing runs.
    pub withheld: f32,
}

impl Starvation {
    /// How long it is until the next slice, unless one is under way.
    pub(super) fn wait(self, now: Time) -> Option<Duration> {
        let phase = Duration::from_nanos((now.as_nanos() % self.period.as_nanos()) as u64);
        self.period.mul_f32(self.withheld).checked_sub(phase).filter(|wait| !wait.is_zero())
    }
}

impl World {
    pub fn starve(&mut self, server: usize, starvation: Starvation) {
        let machine = &mut self.machines[server];
        machine.starvation = Some(starvation);
        for &operation in machine.process.iter().flat_map(|process| &process.operations) {
            self.history.operations[operation].stalled = true;
        }
        if machine.measured_withheld.is_none() {
            machine.measured_withheld = Some(0.0);
            self.event_queue.add(REPORT_EVERY, WorldEvent::Vitals { server });
        }
    }

    pub(super) fn report_vitals(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let truth = machine.starvation.map_or(0.0, |starvation| starvation.withheld);
        let kept = (-REPORT_EVERY.div_duration_f32(AVERAGED_OVER)).exp();
        let withheld = truth + kept * (machine.measured_withheld.unwrap_or(0.0) - truth);
        machine.measured_withheld = (withheld >= 0.01).then_some(withheld);
        if machine.measured_withheld.is_some() {
            self.event_queue.add(REPORT_EVERY, WorldEvent::Vitals { server });
        }
        let cache = Arc::new(BlockCache::new(1 << 20));
        self.give(server, Input::Vitals(Vitals { strain: 0.0, withheld, cold: Vec::new(), cache }));
    }
}
