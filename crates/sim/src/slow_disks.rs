//! Clusters in which every disk is slow, and now and then ten times slower still.

use std::time::Duration;

use rayon::prelude::*;
use trellis_node::{Operation, Refusal, Reply, Request, Write, WriteOutcome, WritePathReply};

use crate::paused_machines::busy_world;

#[test]
fn what_a_large_write_has_no_time_for_is_not_blamed_on_a_majority() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = busy_world(seed, 4);
        world.machines.iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(200));
        let dim = world.scenario.schema.dim;
        let upsert = |id: u64| Write::upsert(id.into(), vec![1.0 + (id % 100) as f32; dim]);
        let writes = Operation::Write((1_000_000..1_012_000).map(upsert).collect());
        let request = Request::Operate(world.workload.collection, writes, Duration::from_secs(25));
        let reply = world.ask(0, request);
        let Ok(Reply::Operated(WritePathReply::Written(items))) = reply else {
            panic!("{reply:?}")
        };
        let fair = [WriteOutcome::Saved, WriteOutcome::Refused(Refusal::Overloaded)];
        assert_eq!(items.iter().find(|item| !fair.contains(&item.outcome)), None, "seed {seed}");
    });
}
