//! Servers that get only a part of their CPU.

use std::sync::Arc;

use trellis_node::{Input, Reply, Request, Vitals, WriteOutcome};
use trellis_store::BlockCache;
use trellis_types::CollectionId;

use crate::cluster::{Cluster, upsert};

const ALL: [&str; 3] = ["a", "b", "c"];

fn withhold(cluster: &mut Cluster, address: &str, withheld: f32) {
    let cache = Arc::new(BlockCache::new(1 << 20));
    cluster.give(address, Input::Vitals(Vitals { strain: 0.0, withheld, cold: Vec::new(), cache }));
}

/// The address of the server that leads the collection's one partition.
fn leader(cluster: &mut Cluster, collection: CollectionId) -> String {
    let partition = cluster.metadata("a").partitions_of(collection).next().unwrap();
    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!() };
    let leader = status.partitions.iter().find(|one| one.id == partition).unwrap().leader.unwrap();
    let is_leader =
        |address: &&str| cluster.hosts[*address].api_view.as_ref().unwrap().server == leader;
    ALL.into_iter().find(is_leader).unwrap().into()
}

#[test]
fn a_starved_server_gives_up_its_leaderships_for_longer_each_time() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    let first = leader(&mut cluster, collection);
    for quiet_s in [5, 10, 20] {
        withhold(&mut cluster, &first, 0.9);
        cluster.run_for(1);
        assert_ne!(leader(&mut cluster, collection), first);
        assert_eq!(cluster.write(&first, collection, upsert(quiet_s)), WriteOutcome::Saved);
        cluster.run_for(30);
        assert_ne!(leader(&mut cluster, collection), first);

        withhold(&mut cluster, &first, 0.0);
        cluster.run_for(quiet_s - 1);
        assert_ne!(leader(&mut cluster, collection), first);
        cluster.run_for(4);
        assert_eq!(leader(&mut cluster, collection), first);
    }
}

#[test]
fn servers_that_are_all_short_of_cpu_keep_their_leaderships() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    let first = leader(&mut cluster, collection);
    for step in 1..=9 {
        for address in ALL {
            let more = if address == first { 0.1 } else { 0.0 };
            withhold(&mut cluster, address, 0.1 * step as f32 + more);
        }
        cluster.run_for(1);
        assert_eq!(leader(&mut cluster, collection), first);
    }
}
