//! How a generation's router reaches the servers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Metadata;
use trellis_node::{Config, Growth, Operation, Request, Write};
use trellis_store::Blobs;
use trellis_types::{CellId, CollectionId, LayoutVersion};

use crate::cluster::{Cluster, config};

const DIM: usize = 2048;

/// A collection that is about to get its first router, with a cell of 8 KB for every four rows.
fn growing_collection(rows: u64) -> (Cluster, CollectionId) {
    let mut cluster = Cluster { dim: Some(DIM), ..Cluster::default() };
    let growth = Some(Growth { min_writes: rows, reassignments_per_s: 2000, magnification: 440 });
    for address in ["a", "b", "c"] {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    write(&mut cluster, collection, 0..rows);
    (cluster, collection)
}

/// The rows lie along a line, in the order of their ids.
fn write(cluster: &mut Cluster, collection: CollectionId, ids: Range<u64>) {
    for ids in Vec::from_iter(ids).chunks(50) {
        let upserts = ids
            .iter()
            .map(|&id| Write::upsert(id.into(), vec![(id as f32 / 400.0).powf(1.1); DIM]));
        let upserts = Operation::Write(upserts.collect());
        cluster.ask("a", Request::Operate(collection, upserts, Duration::from_secs(9)));
    }
}

fn version(cluster: &Cluster, collection: CollectionId) -> LayoutVersion {
    cluster.metadata("a").collections[&collection].layout.as_ref().unwrap().version
}

#[test]
fn a_generation_waits_for_a_router_for_as_long_as_that_keeps_arriving() {
    let (mut cluster, collection) = growing_collection(1800);
    let owner = Metadata::router_owner(collection);
    cluster.until("a router is drafted", |cluster| {
        cluster.hosts.values().any(|host| Blobs::owners(&*host.disk).unwrap().contains(&owner))
    });
    let drafted = Vec::from_iter(cluster.hosts.values().flat_map(|h| h.disk.files().into_keys()));
    let since = cluster.now;
    (cluster.link_bytes_per_s, cluster.only_bulk_is_slow) = (Some(280_000), true);
    // Any later draft would have another router.
    write(&mut cluster, collection, 1800..1801);
    cluster.until("it begins", |cluster| version(cluster, collection).generation > 0);

    assert!(cluster.now - since > Duration::from_secs(11));
    let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
    assert!(drafted.contains(&layout.router.unwrap().file_name()));
    assert_eq!(layout.owners.len(), 1, "the new cells' owners are not in the metadata");
}

#[test]
fn centroids_that_a_generation_leaves_alone_are_not_sent_again() {
    let (mut cluster, collection) = growing_collection(400);
    let router_at = |cluster: &Cluster, address: &str| {
        cluster.hosts[address].api_view.as_ref().unwrap().layouts[&collection].router.clone()
    };
    cluster.run_for(20);
    let (old, first) = (router_at(&cluster, "a"), version(&cluster, collection));
    cluster.sent.clear();
    write(&mut cluster, collection, 50..460);
    cluster.until("it begins", |cluster| version(cluster, collection) > first);

    let is_sent = |centroid: &[f32]| {
        let start = Vec::from_iter(centroid[..4].iter().flat_map(|x| x.to_le_bytes()));
        cluster.sent.iter().any(|message| message.windows(16).any(|bytes| bytes == start))
    };
    let new = router_at(&cluster, "a");
    assert!(is_sent(new.centroid(CellId(new.cell_count() as u32 - 1))));
    let kept = (1..old.cell_count() as u32).map(CellId).filter(|&cell| !new.is_retired(cell));
    // A cell that began with one row has that as its centroid, and the row may be in the sample.
    assert!(kept.take(20).filter(|&cell| is_sent(old.centroid(cell))).count() < 10);

    // Each server has stored the whole router, and needs no peer for it.
    let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
    for host in cluster.hosts.values() {
        let blobs = Blobs::new(host.disk.clone(), Metadata::router_owner(collection));
        assert!(blobs.read(&layout.router.unwrap()).is_ok());
    }
}

#[test]
fn a_router_that_is_damaged_on_every_server_is_rewritten() {
    let (mut cluster, collection) = growing_collection(400);
    cluster.run_for(20);
    let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
    let name = layout.router.unwrap().file_name();
    let intact = cluster.hosts["a"].disk.files()[&name].clone();
    cluster.hosts.values().for_each(|host| host.disk.spoil(&name, 800));
    cluster.run_for(60);
    assert!(cluster.hosts.values().all(|host| host.disk.files()[&name] == intact));
}
