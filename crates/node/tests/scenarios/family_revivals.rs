//! A revival in one graph of a point's vectors leaves them all the same, or all read-only.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_node::{Config, Operation, Refusal, Write, WriteOutcome};
use trellis_replica::{Guard, Versioned};
use trellis_store::{Disk, MemoryDisk, PAGE_BYTES};
use trellis_types::CollectionId;

use crate::cluster::{Cluster, config, reviving};
use crate::families::{DIM, SERVERS, apart, create, delete, get, operate, save, upsert, write};

/// Restarts every server, with these disks in place of their own, and has them revive what needs it.
fn revive(cluster: &mut Cluster, mut disks: Vec<(&'static str, Arc<MemoryDisk>)>) {
    for at in SERVERS {
        if cluster.hosts.contains_key(at) {
            disks.push((at, cluster.kill(at)));
        }
    }
    let join = Vec::from_iter(disks.iter().map(|&(at, _)| at));
    for (at, disk) in disks {
        let join = join.iter().copied().map(Into::into).collect();
        cluster.start_waiving(at, Config { join, ..config(at) }, disk, reviving());
    }
    cluster.run_for(40);
}

fn lose(
    cluster: &mut Cluster,
    servers: BTreeSet<&'static str>,
) -> Vec<(&'static str, Arc<MemoryDisk>)> {
    servers.iter().for_each(|at| drop(cluster.kill(at)));
    servers.into_iter().map(|at| (at, Arc::default())).collect()
}

/// One graph goes on from a replica that missed the deletes of ids 0 to 49, and the inserts of 100 to 2,999.
fn revive_from_a_laggard(graph: usize) -> (Cluster, [CollectionId; 2]) {
    let (mut cluster, places) = apart(None);
    let (mut own, other) = (places[graph].1.clone(), &places[1 - graph].1);
    let survivor = *own.intersection(other).next().or(own.first()).unwrap();
    own.remove(survivor);
    let (disk, head) = (cluster.kill(survivor), places[0].0);
    cluster.run_for(3);
    save(&mut cluster, head, (0..50).map(delete));
    for first in (100..3000).step_by(100) {
        save(&mut cluster, head, (first..first + 100).map(|id| upsert(id, DIM)));
    }
    cluster.run_for(1);
    let mut disks = lose(&mut cluster, own);
    disks.push((survivor, disk));
    revive(&mut cluster, disks);
    (cluster, places.map(|(id, _)| id))
}

#[test]
fn a_sibling_follows_a_head_that_a_revival_has_taken_back() {
    let (mut cluster, [head, sibling]) = revive_from_a_laggard(0);
    for graph in [head, sibling] {
        assert_eq!(get(&mut cluster, graph, 0..3000), Some((0..100).collect()));
    }
    save(&mut cluster, head, [upsert(100, DIM), delete(101)]);
}

#[test]
fn a_revived_sibling_gets_the_writes_that_it_missed_from_its_head() {
    let (mut cluster, [head, sibling]) = revive_from_a_laggard(1);
    assert_eq!(get(&mut cluster, sibling, 0..3000), Some((50..3000).collect()));
    save(&mut cluster, head, [upsert(0, DIM)]);
    assert!(operate(&mut cluster, sibling, Operation::Check).is_some());
}

#[test]
fn a_head_is_sealed_with_a_sibling_that_is_lost() {
    let (mut cluster, [(head, _), (_, of_sibling)]) = apart(None);
    let disks = lose(&mut cluster, of_sibling);
    revive(&mut cluster, disks);
    let outcomes = write(&mut cluster, head, [upsert(100, DIM)]);
    assert_eq!(outcomes, [WriteOutcome::Refused(Refusal::Sealed)]);
    assert_eq!(get(&mut cluster, head, 0..200), Some((0..100).collect()));
}

const DAMAGED_IDS: u64 = 6000;
const LONG: usize = 128;

/// Revives from one server, on which a block of one graph's records is beyond correction.
fn revive_from_damage(graph: usize) -> (Cluster, [CollectionId; 2]) {
    let mut cluster = Cluster::of(&SERVERS[..3]);
    let family = create(&mut cluster, LONG);
    for first in (0..DAMAGED_IDS).step_by(500) {
        save(&mut cluster, family[0], (first..first + 500).map(|id| upsert(id, LONG)));
    }
    cluster.run_for(10);
    let partition = cluster.metadata("a").partitions_of(family[graph]).next().unwrap();
    let survivor = cluster.kill("a");
    let own =
        survivor.files().into_iter().filter(|(name, _)| name.contains(&format!("-{partition}-")));
    let (records, _) = own.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let middle = survivor.open(&records).unwrap().size_bytes().unwrap() / 2 / PAGE_BYTES as u64;
    for byte in [100, 200, 300] {
        survivor.spoil(&records, 8 * (middle * PAGE_BYTES as u64 + byte));
    }
    let mut disks = lose(&mut cluster, ["b", "c"].into());
    disks.push(("a", survivor));
    revive(&mut cluster, disks);
    (cluster, family)
}

#[test]
fn a_bad_block_of_a_sibling_is_mended_from_the_head() {
    let (mut cluster, [head, sibling]) = revive_from_damage(1);
    assert_eq!(get(&mut cluster, sibling, 0..DAMAGED_IDS), Some((0..DAMAGED_IDS).collect()));
    save(&mut cluster, head, (2900..3100).map(delete));
}

#[test]
fn versioned_writes_replace_the_points_of_a_bad_block() {
    let (mut cluster, [head, _]) = revive_from_damage(0);
    assert_eq!(get(&mut cluster, head, 0..DAMAGED_IDS), None);
    let versioned = |id: u64| match upsert(id, LONG) {
        Write::Upsert { id: key, vector, payload } if id.is_multiple_of(2) => {
            Write::Guarded { id: key, vector, payload, guard: Guard::Version(2).into() }
        }
        _ => Write::Versioned { id: id.into(), write: Versioned::Delete(2) },
    };
    for first in (0..DAMAGED_IDS).step_by(500) {
        save(&mut cluster, head, (first..first + 500).map(versioned));
    }
    let even = (0..DAMAGED_IDS).step_by(2).collect();
    assert_eq!(get(&mut cluster, head, 0..DAMAGED_IDS), Some(even));
}
