//! The order in which a server's replicas take their checkpoints.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{Config, Input, Operation, Reply, Request, RequestId};
use trellis_types::ServerId;

use crate::cluster::{Cluster, config, settings, upsert};

/// With a short log and many busy replicas, every replica is always due a routine checkpoint.
#[test]
fn a_replica_that_is_moving_does_not_wait_for_the_routine_checkpoints_of_all_others() {
    let short_log =
        |address| Config { log_bytes: 48 << 10, tail_bytes: 8 << 10, ..config(address) };
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c"] {
        cluster.start(address, short_log(address), Arc::default());
        cluster.until_ready(address);
    }
    let mut create = |number: u32| {
        let request = Request::Create(Settings { name: number.to_string(), ..settings() });
        let Reply::Changed { collection, .. } = cluster.ask("a", request) else { panic!() };
        collection.unwrap()
    };
    let collections: Vec<_> = (0..24).map(&mut create).collect();
    cluster.run_for(2);

    cluster.start("d", short_log("d"), Arc::default());
    let mut steps_with_a_move = 0;
    for (id, &collection) in (0..).zip(collections.iter().cycle()) {
        let metadata = cluster.metadata("a");
        steps_with_a_move += metadata.moving_partitions().count().min(1);
        if metadata.replicas_on(ServerId(3)) >= 12 {
            break;
        }
        assert!(id < 10_000, "the replicas did not move");
        let writes = (0..4).map(|n| upsert(4 * id + n)).collect();
        let write = Request::Operate(collection, Operation::Write(writes), Duration::from_secs(5));
        cluster.give("a", Input::Request(RequestId(1 << 32 | id), write));
        cluster.step();
    }
    // A step is 10 ms, so this is under a second for each move.
    assert!(steps_with_a_move < 1200, "{steps_with_a_move}");
}
