//! Gives the server's [budget for upkeep](UpkeepBudget) the operator's limits, and the cluster's load.

use std::time::Duration;

use trellis_replica::{COPY_COST_PER_MIB, Chore, Loads, REASSIGNMENT_COST, UpkeepBudget};

use super::MemberContext;

/// No setting slows reassignments below this, so that a generation ends.
const MIN_REASSIGNMENTS_PER_S: u32 = 20;
/// A server's link counts as full if its heartbeats queue for this long. That is well above what they
/// wait for a turn of the control thread.
const FULL_NETWORK_DELAY: Duration = Duration::from_millis(8);

pub fn open_budget(cx: &mut MemberContext) {
    let mut budget = UpkeepBudget::new(cx.config.server.threads);
    let reassignments = cx.config.growth.unwrap_or_default().reassignments_per_s;
    budget.limit(Chore::Reassign, REASSIGNMENT_COST * reassignments.max(MIN_REASSIGNMENTS_PER_S));
    for chore in [Chore::Repair, Chore::Move] {
        budget.limit(chore, cost_of_copying(cx.config.rebuild_bytes_per_s));
    }
    *cx.partitions.upkeep() = budget;
}

pub fn follow_load(cx: &mut MemberContext, searches: f32) {
    let (mut own, mut sum, mut count, mut busiest) = (0.0, 0.0, 0.0, 0.0);
    for (server, heartbeat) in cx.liveness.heartbeats() {
        let load = f32::from(heartbeat.load_percent.max(heartbeat.strain_percent)) / 100.0;
        own = if server == cx.me { load } else { own };
        (sum, count, busiest) = (sum + load, count + 1.0, load.max(busiest));
    }
    let usual = f32::max(own, sum / f32::max(count, 1.0));
    let network = cx.groups.queueing_delay().div_duration_f32(FULL_NETWORK_DELAY).min(1.0);
    cx.partitions.upkeep().adjust(Loads { usual, busiest, searches, network }, cx.now);
}

pub fn cost_of_copying(bytes: u64) -> Duration {
    COPY_COST_PER_MIB.mul_f64(bytes as f64 / f64::from(1 << 20))
}
