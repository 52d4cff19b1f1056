//! Promise 18: a deleted point leaves the files.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{Slab, SlotState};
use trellis_node::{Config, EraseWithin, Write, WriteOutcome};

use trellis_store::{Faults, MemoryDisk};
use trellis_types::CollectionId;
use trellis_vector::{encode, fingerprint};

use crate::cluster::{Cluster, config};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const WITHIN_S: u64 = 30;

fn erasing(address: &str) -> Config {
    Config { erase_within: EraseWithin(Duration::from_secs(WITHIN_S)), ..config(address) }
}

fn vector(id: u64) -> Vec<f32> {
    (0..64).map(|axis| ((id * 64 + axis) as f32).powi(2).sin()).collect()
}

fn bytes(id: u64) -> Vec<u8> {
    vector(id).into_iter().flat_map(f32::to_le_bytes).collect()
}

/// Whether any file has either half, since the end of a block may cut one.
fn is_stored(cluster: &Cluster, bytes: &[u8]) -> bool {
    let has_part = |file: Vec<u8>| {
        bytes
            .chunks_exact(bytes.len() / 2)
            .any(|half| file.windows(half.len()).any(|at| at == half))
    };
    cluster.hosts.values().flat_map(|host| host.disk.files().into_values()).any(has_part)
}

fn codes_of_tombstones(cluster: &Cluster) -> Vec<Vec<u8>> {
    let collection = cluster.hosts["a"].view.collections.values().next().unwrap();
    let graph = &collection.local.values().next().unwrap().read().graph;
    let slots = graph.addresses(SlotState::Tombstone).filter_map(|address| graph.find(address));
    slots.map(|(slab, index)| slab.code(index).to_vec()).collect()
}

#[test]
fn deleted_and_overwritten_vectors_leave_every_file_in_time_and_the_others_survive_a_restart() {
    let mut cluster = Cluster::default();
    for address in SERVERS {
        cluster.start(address, erasing(address), Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let save = |cluster: &mut Cluster, write| {
        assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved)
    };
    (0..40).rev().for_each(|id: u64| save(&mut cluster, Write::upsert(id.into(), vector(id))));
    // The first is only in the log when it is deleted, and the others are in segments.
    for (deleted, overwritten, pause_s) in [(1u64, 2u64, 0), (3, 4, 3), (5, 6, 4)] {
        cluster.run_for(pause_s);
        assert!(is_stored(&cluster, &bytes(deleted)) && is_stored(&cluster, &bytes(overwritten)));
        save(&mut cluster, Write::Delete { id: deleted.into() });
        let mut gone = codes_of_tombstones(&cluster);
        assert!(gone.len() == 1 && (deleted == 1 || is_stored(&cluster, &gone[0])));
        save(&mut cluster, Write::upsert(overwritten.into(), vector(100 + overwritten)));
        gone.extend([deleted, overwritten].map(bytes));
        cluster.run_for(WITHIN_S);
        assert_eq!(gone.iter().position(|bytes| is_stored(&cluster, bytes)), None, "{deleted}");
    }
    for (address, disk) in SERVERS.map(|address| (address, cluster.kill(address))) {
        cluster.start(address, erasing(address), disk);
    }
    cluster.run_for(5);
    assert_eq!(cluster.stored("a", collection), [0, 2, 4, 6, 7, 8, 9]);
}

/// Forty points, all of which are in segments.
fn loaded(config: fn(&str) -> Config) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::default();
    for address in SERVERS {
        cluster.start(address, erasing(address), Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    for id in (0..40u64).rev() {
        let upsert = Write::upsert(id.into(), vector(id));
        assert_eq!(cluster.write("a", collection, upsert), WriteOutcome::Saved);
    }
    cluster.run_for(WITHIN_S / 2);
    for address in SERVERS {
        let disk = cluster.kill(address);
        cluster.start(address, config(address), disk);
        cluster.until_ready(address);
    }
    (cluster, collection)
}

fn delete(cluster: &mut Cluster, collection: CollectionId, id: u64) {
    assert_eq!(
        cluster.write("a", collection, Write::Delete { id: id.into() }),
        WriteOutcome::Saved
    );
}

#[test]
fn restarts_do_not_put_erasure_off() {
    let (mut cluster, collection) = loaded(erasing);
    delete(&mut cluster, collection, 1);
    for _ in 0..WITHIN_S / 5 {
        let disk = cluster.kill("c");
        cluster.start("c", erasing("c"), disk);
        cluster.run_for(5);
    }
    assert!(!is_stored(&cluster, &bytes(1)));
}

#[test]
fn one_restart_at_any_moment_leaves_no_deleted_vector_behind() {
    for after_s in 1..=WITHIN_S / 3 {
        let (mut cluster, collection) = loaded(erasing);
        delete(&mut cluster, collection, 1);
        cluster.run_for(after_s);
        let disk = cluster.kill("c");
        cluster.start("c", erasing("c"), disk);
        cluster.run_for(WITHIN_S - after_s);
        assert!(!is_stored(&cluster, &bytes(1)), "{after_s}");
    }
}

#[test]
fn a_blob_whose_removal_has_failed_is_found_and_removed() {
    let (mut cluster, collection) = loaded(erasing);
    let before = cluster.hosts["c"].disk.files();
    delete(&mut cluster, collection, 1);
    cluster.run_for(WITHIN_S);
    let disk: Arc<dyn trellis_store::Disk> = cluster.hosts["c"].disk.clone();
    let now = cluster.hosts["c"].disk.files();
    for (name, contents) in before {
        if name.starts_with("blob-") && !now.contains_key(&name) {
            trellis_store::write_small_file(&disk, &name, &contents).unwrap();
        }
    }
    assert!(is_stored(&cluster, &bytes(1)));
    cluster.run_for(WITHIN_S / 3);
    assert!(!is_stored(&cluster, &bytes(1)));
}

#[test]
fn deletes_free_a_full_disk_long_before_they_are_due_to_be_erased() {
    let (mut cluster, collection) = loaded(config);
    let before = blob_bytes(&cluster.hosts["a"].disk);
    let short =
        Faults { free_bytes: Some(config("a").reserved_disk_bytes * 3 / 4), ..Faults::default() };
    cluster.hosts.values().for_each(|host| host.disk.set_faults(short));
    cluster.run_for(2);
    (0..40).for_each(|id| delete(&mut cluster, collection, id));
    cluster.run_for(10);
    assert!(blob_bytes(&cluster.hosts["a"].disk) < before);
}

#[test]
fn a_full_disk_is_freed_of_payloads_that_were_replaced_before_it_filled() {
    let (mut cluster, collection) = loaded(config);
    let set = |cluster: &mut Cluster, text: &str| {
        for id in 0..40u64 {
            let change = format!(r#"{{"text":"{text}"}}"#).into();
            let write = Write::SetPayload { id: id.into(), change };
            assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved);
        }
    };
    let run_with = |cluster: &mut Cluster, free_bytes| {
        let faults = Faults { free_bytes, ..Faults::default() };
        cluster.hosts.values().for_each(|host| host.disk.set_faults(faults));
        cluster.run_for(10);
        blob_bytes(&cluster.hosts["a"].disk)
    };
    let short = Some(config("a").reserved_disk_bytes * 3 / 4);
    // The overwrite has the first full disk take a checkpoint.
    cluster.write("a", collection, Write::upsert(0.into(), vector(100)));
    set(&mut cluster, &"x".repeat(20_000));
    assert!(run_with(&mut cluster, short) > 800_000);
    run_with(&mut cluster, None);
    set(&mut cluster, "");
    assert!(run_with(&mut cluster, short) < 400_000);
}

fn blob_bytes(disk: &MemoryDisk) -> usize {
    let blobs = disk.files().into_iter().filter(|(name, _)| name.starts_with("blob-"));
    blobs.map(|(_, contents)| contents.len()).sum()
}

/// The bytes of every anchor.
fn anchors(cluster: &Cluster) -> Vec<Vec<u8>> {
    let collection = cluster.hosts["a"].view.collections.values().next().unwrap();
    let graph = &collection.local.values().next().unwrap().read().graph;
    let anchors = graph.all_slabs().flat_map(|slab| slab.anchors());
    anchors.map(|anchor| anchor.iter().flat_map(|x| x.to_le_bytes()).collect()).collect()
}

#[test]
fn the_first_vector_of_a_cell_is_erased() {
    let (mut cluster, collection) = loaded(erasing);
    let first_point = anchors(&cluster).remove(0);
    delete(&mut cluster, collection, 39);
    cluster.run_for(WITHIN_S);
    assert!(!is_stored(&cluster, &first_point));
}

#[test]
fn no_anchor_outlives_its_point_while_its_slab_is_written_and_every_code_stays_true() {
    let (mut cluster, collection) = loaded(erasing);
    let index = |cluster: &Cluster, server: &str| {
        let collection = cluster.hosts[server].view.collections.values().next().unwrap();
        collection.local.values().next().unwrap().clone()
    };
    let space = cluster.hosts["a"].view.collections.values().next().unwrap().layout.space.clone();
    // Each round overwrites ten ids with near duplicates, which get an anchor of their own.
    let near = |round: u64, id: u64| {
        let noise = vector(1000 + 10 * round + id);
        Vec::from_iter(vector(100 + round).iter().zip(noise).map(|(x, noise)| x + noise / 100.0))
    };
    let (mut live, mut gone) = (Vec::from_iter((0..40).map(vector)), Vec::new());
    for round in 0..24 {
        for id in (0..10).map(|nth| round % 4 * 10 + nth) {
            gone.push(std::mem::replace(&mut live[id as usize], near(round, id)));
            let upsert = Write::upsert(id.into(), near(round, id));
            assert_eq!(cluster.write("a", collection, upsert), WriteOutcome::Saved);
        }
        cluster.run_for(round % 2);
    }
    let rotated = |vector: &Vec<f32>| -> Vec<u8> {
        space.point(vector).into_iter().flat_map(f32::to_le_bytes).collect()
    };
    let gone = Vec::from_iter(gone.iter().map(rotated));
    assert!(anchors(&cluster).iter().any(|anchor| gone.contains(anchor)));
    cluster.run_for(WITHIN_S);
    assert_eq!(gone.iter().position(|point| is_stored(&cluster, point)), None);

    let disk = cluster.kill("a");
    cluster.start("a", erasing("a"), disk);
    cluster.run_for(5);
    let (restarted, other) = (index(&cluster, "a"), index(&cluster, "b"));
    let graph = &restarted.read().graph;
    assert_eq!(graph.digest(), other.read().graph.digest());
    for point in live.iter().map(|vector| space.point(vector)) {
        let has_its_code = |slab: &Arc<Slab>| {
            slab.with_fingerprint(fingerprint(&point)).any(|at| {
                let mut code = slab.code(at).to_vec();
                encode(&point, slab.anchor(slab.anchor_number(at)), &mut code);
                code == slab.code(at)
            })
        };
        assert!(graph.all_slabs().any(has_its_code));
    }
}

#[test]
fn a_server_that_waits_for_a_witness_erases_and_keeps_the_other_points() {
    for lone in SERVERS {
        let (mut cluster, collection) = loaded(config);
        delete(&mut cluster, collection, 1);
        cluster.run_for(3);
        let disks = SERVERS.map(|address| (address, cluster.kill(address)));
        let (first, others): (Vec<_>, Vec<_>) = disks.into_iter().partition(|own| own.0 == lone);
        for (address, disk) in first {
            cluster.start(address, erasing(address), disk);
        }
        assert!(is_stored(&cluster, &bytes(1)));
        cluster.run_for(WITHIN_S);
        assert!(!is_stored(&cluster, &bytes(1)), "{lone}");

        for (address, disk) in others.into_iter().chain([(lone, cluster.kill(lone))]) {
            cluster.start(address, erasing(address), disk);
        }
        cluster.run_for(5);
        assert_eq!(cluster.stored(lone, collection), [0, 2, 3, 4, 5, 6, 7, 8, 9]);
    }
}

#[test]
#[should_panic(expected = "known issue 712")]
fn known_issue_712_a_lone_server_erases_a_point_that_was_deleted_just_before_all_were_killed() {
    let (mut cluster, collection) = loaded(erasing);
    delete(&mut cluster, collection, 1);
    let [disk, ..] = SERVERS.map(|address| cluster.kill(address));
    cluster.start("a", erasing("a"), disk);
    cluster.run_for(WITHIN_S);
    assert!(!is_stored(&cluster, &bytes(1)), "known issue 712");
}
