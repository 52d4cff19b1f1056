//! What keeps an id's old vector from passing for its present one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_node::{
    Config, Growth, Input, Operation, Reply, Request, Write, WriteOutcome, WritePathReply,
};
use trellis_types::CollectionId;

use crate::cluster::{Cluster, config, upsert};

/// The version of each id that a search on this server could find now, or `None` if the server
/// would answer no search.
fn searchable(cluster: &Cluster, address: &str, of: CollectionId) -> Option<BTreeMap<u64, u64>> {
    let mut versions = None;
    let local = cluster.hosts[address].view.collections.get(&of)?.local.values();
    for index in local.filter(|index| cluster.now < index.lease_until()) {
        let (index, versions) = (index.read(), versions.get_or_insert_with(BTreeMap::new));
        for state in [SlotState::Linked, SlotState::Fresh] {
            let read = |address| index.locate(address).unwrap().read().unwrap();
            versions.extend(
                index.graph.addresses(state).map(read).map(|r| (r.id.to_integer(), r.version)),
            );
        }
    }
    versions
}

#[test]
fn a_restarted_replica_answers_no_search_until_it_has_replayed_its_log() {
    const DIM: usize = 1024;
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    cluster.dim = Some(DIM);
    let collection = cluster.create();
    for id in 0..200 {
        let write = Write::upsert(id.into(), vec![id as f32; DIM]);
        assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved);
    }
    let disk = cluster.kill("c");
    cluster.start("c", config("c"), disk);

    let (deadline, mut was_behind) = (cluster.now + Duration::from_secs(10), false);
    let found = loop {
        assert!(cluster.now < deadline, "it never answers");
        cluster.step();
        if let Some(found) = searchable(&cluster, "c", collection) {
            break found;
        }
        let view = cluster.hosts["c"].view.collections.get(&collection);
        let mut local = view.iter().flat_map(|view| view.local.values());
        was_behind |= local.any(|index| index.read().graph.counts().live() < 200);
    };
    assert_eq!(found.len(), 200, "it answers without some saved vectors");
    assert!(was_behind, "the log is so short that one turn replays it");
}

/// A search that meets two vectors of an id keeps the one with the higher version.
#[test]
fn an_ids_versions_go_on_rising_after_a_new_partition_has_taken_over_its_directory_entry() {
    let addresses = ["a", "b", "c", "d"];
    let mut cluster = Cluster::default();
    let growth = Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 100 });
    for address in addresses {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let write = |cluster: &mut Cluster, id| {
        assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved);
        let found = addresses.iter().filter_map(|at| searchable(cluster, at, collection));
        found.filter_map(|versions| versions.get(&id).copied()).max().unwrap()
    };
    let before = Vec::from_iter((0..100).map(|id| (id, write(&mut cluster, id))));
    cluster.until("there are new partitions", |cluster| {
        let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
        layout.partitions.len() > 1 && layout.version.is_stable()
    });
    // The highest first, before a directory that had begun again could catch up with them.
    for (id, old) in before.into_iter().rev() {
        let new = write(&mut cluster, id);
        assert!(new > old, "id {id} went from version {old} to {new}");
    }
}

#[test]
fn a_write_that_the_network_repeats_does_not_undo_a_later_delete() {
    let addresses = ["a", "b", "c"];
    let mut cluster = Cluster::of(&addresses);
    let collection = cluster.create();
    for address in addresses {
        cluster.sent.clear();
        assert_eq!(cluster.write(address, collection, upsert(1)), WriteOutcome::Saved);
        let sent = std::mem::take(&mut cluster.sent);
        assert_eq!(
            cluster.write(address, collection, Write::Delete { id: 1.into() }),
            WriteOutcome::Saved
        );
        // A server ignores what is addressed to another.
        for message in sent {
            addresses.iter().for_each(|to| cluster.give(to, Input::Message(message.clone())));
        }
        cluster.run_for(1);
        assert_eq!(cluster.stored(address, collection), [0; 0], "through {address}");
    }
}

#[test]
fn a_leader_that_was_deposed_while_it_was_paused_answers_no_get() {
    for (paused, others) in [("a", ["b", "c"]), ("b", ["a", "c"]), ("c", ["a", "b"])] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        assert_eq!(cluster.write(paused, collection, upsert(1)), WriteOutcome::Saved);
        cluster.run_for(1);
        let host = cluster.hosts.remove(paused).unwrap();
        cluster.run_for(3);
        let delete = Write::Delete { id: 1.into() };
        assert_eq!(cluster.write(others[0], collection, delete), WriteOutcome::Saved);

        cluster.cuts.extend(others.map(|other| (other, paused)));
        cluster.hosts.insert(paused.into(), host);
        let get =
            Request::Operate(collection, Operation::Get(vec![1.into()]), Duration::from_secs(1));
        let reply = cluster.ask(paused, get);
        assert!(!matches!(reply, Reply::Operated(WritePathReply::Found(_))), "{reply:?}");
    }
}
