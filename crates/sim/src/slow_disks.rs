//! Clusters in which one disk or every disk is slow, and now and then ten times slower still.

use std::time::Duration;

use rayon::prelude::*;
use trellis_node::{Operation, Refusal, Reply, Request, Write, WriteOutcome, WritePathReply};

use crate::paused_machines::busy_world;
use crate::world::World;

fn is_warned_of_a_slow_disk(world: &mut World, via: usize) -> bool {
    let Ok(Reply::Status(status)) = world.ask(via, Request::Status) else { panic!("no status") };
    status.warnings.iter().any(|warning| warning.contains("has a slow disk"))
}

#[test]
fn writes_go_round_one_disk_that_is_steadily_slow_and_the_status_names_it() {
    const SYNC: Duration = Duration::from_millis(70);
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = busy_world(seed, 5);
        let (dim, usual) = (world.scenario.schema.dim, world.machines[1].disk_delay);
        let mut ids = 1_000_000..;
        // Returns the median time of batches that need every partition.
        let mut write_for = |world: &mut World, span| {
            let (start, mut times) = (world.now(), Vec::new());
            while world.now() - start < span {
                let upsert = |id: u64| Write::upsert(id.into(), vec![1.0 + (id % 100) as f32; dim]);
                let writes = Operation::Write(ids.by_ref().take(10).map(upsert).collect());
                let (collection, began) = (world.workload.collection, world.now());
                world.ask(0, Request::Operate(collection, writes, Duration::from_secs(5))).unwrap();
                times.push(world.now() - began);
            }
            times.sort();
            times[times.len() / 2]
        };
        let before = write_for(&mut world, Duration::from_secs(2));
        (world.machines[1].disk_delay, world.machines[1].is_steady) = (SYNC, true);
        write_for(&mut world, Duration::from_secs(5));
        let after = write_for(&mut world, Duration::from_secs(3));
        assert!(after < before + SYNC, "seed {seed}: {before:?}, and then {after:?}");
        assert!([0, 1].iter().all(|&via| is_warned_of_a_slow_disk(&mut world, via)), "seed {seed}");
        world.machines[1].disk_delay = usual;
        write_for(&mut world, Duration::from_secs(3));
        assert!(!is_warned_of_a_slow_disk(&mut world, 0), "seed {seed}");
    });
}

#[test]
fn what_a_large_write_has_no_time_for_is_not_blamed_on_a_majority() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = busy_world(seed, 4);
        world.machines.iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(200));
        let dim = world.scenario.schema.dim;
        let upsert = |id: u64| Write::upsert(id.into(), vec![1.0 + (id % 100) as f32; dim]);
        let writes = Operation::Write((1_000_000..1_030_000).map(upsert).collect());
        let request = Request::Operate(world.workload.collection, writes, Duration::from_secs(25));
        let reply = world.ask(0, request);
        let Ok(Reply::Operated(WritePathReply::Written(items))) = reply else {
            panic!("{reply:?}")
        };
        let fair = [WriteOutcome::Saved, WriteOutcome::Refused(Refusal::Overloaded)];
        assert_eq!(items.iter().find(|item| !fair.contains(&item.outcome)), None, "seed {seed}");
        assert!(items.iter().any(|item| item.outcome == fair[1]), "all fit, in seed {seed}");
    });
}
