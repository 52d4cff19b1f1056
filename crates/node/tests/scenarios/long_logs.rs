//! The log stays short whatever one replica cannot do, and a full disk gets its room back.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{
    Config, Input, Operation, Refusal, Reply, Request, RequestId, Write, WriteOutcome,
    WritePathReply,
};
use trellis_store::{Disk, Faults, MIN_FREE_BYTES_FOR_DELETES, MemoryDisk, PAGE_BYTES};
use trellis_types::{CollectionId, Schema};

use crate::cluster::{Cluster, config, settings, upsert};
use crate::unreadable::replace_in_log;

/// Twice the log's target and the spare files, and half as much again for padding and delay.
const MOST_LOG_BYTES: u64 = 1 << 20;

pub fn short_log(address: &str) -> Config {
    let (log_bytes, tail_bytes, log_file_bytes) = (128 << 10, 1 << 10, 8 * PAGE_BYTES);
    Config { log_bytes, tail_bytes, log_file_bytes, growth: None, ..config(address) }
}

pub fn start(addresses: &[&str], config: impl Fn(&str) -> Config) -> Cluster {
    let mut cluster = Cluster::default();
    for address in addresses {
        cluster.start(address, config(address), Arc::default());
        cluster.until_ready(address);
    }
    cluster.run_for(3);
    cluster
}

fn create(cluster: &mut Cluster, name: &str) -> (CollectionId, Vec<String>) {
    let reply = cluster.ask("a", Request::Create(Settings { name: name.into(), ..settings() }));
    let Reply::Changed { collection: Some(id), .. } = reply else { panic!("{reply:?}") };
    cluster.run_for(5);
    let metadata = cluster.metadata("a");
    let placement = &metadata.partitions.values().last().unwrap().placement;
    (id, placement.iter().map(|server| metadata.servers[server].endpoint.to_string()).collect())
}

fn log_bytes(disk: &MemoryDisk) -> u64 {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-0"));
    names.map(|name| disk.open(&name).unwrap().size_bytes().unwrap()).sum()
}

fn damage_large_blobs(disk: &MemoryDisk) {
    for (name, _) in disk.files().iter().filter(|(_, bytes)| bytes.len() > 2 * PAGE_BYTES) {
        if name.starts_with("blob-") {
            disk.spoil(name, 8 * 2 * PAGE_BYTES as u64);
        }
    }
}

/// Overwrites the same 50 ids, which writes about 16 KiB of entries each round.
fn overwrite(cluster: &mut Cluster, at: &str, collection: CollectionId, rounds: usize) {
    for _ in 0..rounds {
        let writes = Operation::Write((0..50).map(upsert).collect());
        cluster.ask(at, Request::Operate(collection, writes, Duration::from_secs(5)));
        (0..30).for_each(|_| cluster.step());
    }
}

/// Bug 840. Each replica's turn to save came only after those of all that had been loaded before it.
#[test]
fn a_start_that_saves_each_backlog_in_turn_is_not_held_up_by_writes_to_the_loaded_replicas() {
    const REPLICAS: usize = 12;
    let long_log = |address: &str| Config { log_bytes: 64 << 20, ..short_log(address) };
    let mut cluster = start(&["a", "b", "c"], short_log);
    let collections =
        Vec::from_iter((0..REPLICAS).map(|n| create(&mut cluster, &format!("c{n}")).0));
    let write_to_all = |cluster: &mut Cluster, rounds| {
        collections.iter().for_each(|&collection| overwrite(cluster, "a", collection, rounds))
    };
    write_to_all(&mut cluster, 4);
    let disk = cluster.kill("c");
    cluster.start("c", long_log("c"), disk);
    cluster.until_ready("c");
    write_to_all(&mut cluster, 2);

    let disk = cluster.kill("c");
    cluster.hung_background = Some("c");
    cluster.start("c", short_log("c"), disk);
    let loaded = |cluster: &Cluster| -> usize {
        cluster.hosts["c"].view.collections.values().map(|collection| collection.local.len()).sum()
    };
    // Each is loaded and saved, and may wait for one other checkpoint that has begun.
    for count in 1..REPLICAS - 2 {
        let mut rounds = 0;
        while loaded(&cluster) < count {
            cluster.resume_disks();
            cluster.hung_background = Some("c");
            write_to_all(&mut cluster, 1);
            rounds += 1;
            assert!(rounds <= 3, "replica {count} is still not loaded");
        }
        assert_eq!(loaded(&cluster), count, "replicas were loaded together");
    }
    cluster.resume_disks();
    cluster.until_ready("c");
}

#[test]
fn a_group_that_has_lost_its_majority_does_not_keep_the_log_long() {
    const ADDRESSES: [&str; 5] = ["a", "b", "c", "d", "e"];
    let mut cluster = start(&ADDRESSES, short_log);
    let (lost, lost_on) = create(&mut cluster, "lost");
    let (kept, kept_on) = create(&mut cluster, "kept");
    let survivor = &lost_on[0];
    assert!(kept_on.contains(survivor) && lost_on[1..].iter().all(|s| !kept_on.contains(s)));
    assert_eq!(cluster.write(survivor, lost, upsert(1)), WriteOutcome::Saved);
    let disks = Vec::from_iter(lost_on[1..].iter().map(|address| cluster.kill(address)));
    let write = Request::Operate(lost, Operation::Write(vec![upsert(2)]), Duration::from_secs(5));
    cluster.give(survivor, Input::Request(RequestId(1 << 32), write));
    overwrite(&mut cluster, survivor, kept, 150);

    let disk = cluster.kill(survivor);
    assert!(log_bytes(&disk) < MOST_LOG_BYTES, "{}", log_bytes(&disk));
    cluster.start(survivor, short_log(survivor), disk);
    // The survivor must lead, and commit its last entry. A cut between the other two is not enough
    // for that, since they find a relay, so one of them cannot save a vote at first.
    let [one, other] = [1, 2].map(|at| *ADDRESSES.iter().find(|&&s| s == lost_on[at]).unwrap());
    cluster.cuts.extend([(one, other), (other, one)]);
    cluster.start(&lost_on[1], short_log(&lost_on[1]), disks[0].clone());
    cluster.start(&lost_on[2], short_log(&lost_on[2]), disks[1].clone());
    cluster.hung_log = Some(other);
    cluster.until_ready(survivor);
    cluster.resume_disks();
    cluster.run_for(3);
    assert_eq!(cluster.stored(survivor, lost), [1, 2]);
}

#[test]
fn a_replica_that_has_halted_does_not_keep_the_log_long_and_loses_no_entry() {
    let mut cluster = start(&["a", "b", "c"], short_log);
    let (halted, _) = create(&mut cluster, "halted");
    let (busy, _) = create(&mut cluster, "busy");
    for id in 0..10 {
        assert_eq!(
            cluster.write("a", halted, Write::upsert(id.into(), vec![0.5 + id as f32; 64])),
            WriteOutcome::Saved
        );
    }
    cluster.run_for(1);
    let vector = [7.5f32.to_le_bytes(); 8].concat();
    let [sound, garbled] = [[0x80, 2], [0xff, 0x7f]].map(|length| [&length, &vector[..]].concat());
    let disk = cluster.kill("c");
    replace_in_log(&disk, &sound, &garbled);
    cluster.start("c", short_log("c"), disk);
    cluster.run_for(5);
    assert!(cluster.warnings("a").concat().contains("has stopped its replica"));
    overwrite(&mut cluster, "a", busy, 150);

    let disk = cluster.kill("c");
    assert!(log_bytes(&disk) < MOST_LOG_BYTES, "{}", log_bytes(&disk));
    replace_in_log(&disk, &garbled, &sound);
    cluster.start("c", short_log("c"), disk.clone());
    assert!(!disk.list().unwrap().concat().contains("set-aside"));
    cluster.until_ready("c");
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.stored("c", halted), Vec::from_iter(0..10));
}

#[test]
fn a_disk_that_its_log_has_filled_gets_room_back_with_no_help() {
    let roomy = |address: &str| Config {
        log_bytes: 4 << 20,
        reserved_disk_bytes: 2 << 20,
        ..short_log(address)
    };
    let mut cluster = start(&["a", "b", "c"], roomy);
    let (collection, _) = create(&mut cluster, "c");
    overwrite(&mut cluster, "a", collection, 50);
    cluster
        .hosts
        .values()
        .for_each(|host| host.disk.set_capacity(host.disk.used_bytes() + (3 << 19)));
    cluster.run_for(10);
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn disks_that_are_too_full_for_upserts_still_take_deletes() {
    let mut cluster = start(&["a", "b", "c"], config);
    let (collection, _) = create(&mut cluster, "c");
    for id in [1, 2] {
        assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved);
    }
    cluster.hosts.values().for_each(|host| host.disk.set_capacity(16 << 20));
    cluster.run_for(3);
    let outcome = cluster.write("b", collection, upsert(3));
    assert!(matches!(outcome, WriteOutcome::Refused(Refusal::DiskFull(_))), "{outcome:?}");
    assert_eq!(cluster.write("b", collection, Write::Delete { id: 1.into() }), WriteOutcome::Saved);
    assert_eq!(cluster.stored("c", collection), [2]);
}

#[test]
fn a_follower_with_a_small_disk_keeps_its_last_room_and_catches_up_after_deletes() {
    let config = |address: &str| Config { reserved_disk_bytes: 2 << 20, ..short_log(address) };
    let mut cluster = start(&["a", "b", "c"], config);
    let schema = Schema { dim: 1024, ..settings().schema };
    let reply = cluster.ask("a", Request::Create(Settings { schema, ..settings() }));
    let Reply::Changed { collection: Some(collection), .. } = reply else { panic!("{reply:?}") };
    cluster.run_for(3);
    let disk = cluster.hosts["c"].disk.clone();
    let capacity = disk.used_bytes() + (7 << 19);
    disk.set_capacity(capacity);
    let write = |cluster: &mut Cluster, writes| {
        let writes = Operation::Write(writes);
        cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
        (0..30).for_each(|_| cluster.step());
    };
    let upsert = |id: u64| Write::upsert(id.into(), vec![id as f32; schema.dim]);
    for first in (0..800).step_by(10) {
        write(&mut cluster, (first..first + 10).map(upsert).collect());
        assert!(disk.used_bytes() < capacity, "the disk has no free byte");
    }
    assert!(cluster.warnings("a").concat().contains("full disk"));
    assert!(
        !cluster.hosts["c"].api_view.as_ref().unwrap().ready,
        "it is ready though it is behind"
    );

    write(&mut cluster, (10..800).map(|id| Write::Delete { id: id.into() }).collect());
    cluster.run_for(20);
    assert_eq!(cluster.warnings("a"), [""; 0]);
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.stored("c", collection), Vec::from_iter(0..10));
}

/// Bug 4161. Each replica has 2.7 MiB unsaved, so one checkpoint would fit, and free nothing.
#[test]
fn checkpoints_leave_deletes_the_last_room_of_a_disk_that_another_program_has_filled() {
    let (log_bytes, reserved_disk_bytes) = (64 << 20, 16 << 20);
    let config = |address: &str| Config { log_bytes, reserved_disk_bytes, ..short_log(address) };
    let mut cluster = start(&["a"], config);
    let schema = Schema { dim: 1024, ..settings().schema };
    let collections = ["one", "two", "three"].map(|name| {
        let settings = Settings { name: name.into(), schema, ..settings() };
        let reply = cluster.ask("a", Request::Create(settings));
        let Reply::Changed { collection: Some(id), .. } = reply else { panic!("{reply:?}") };
        id
    });
    cluster.run_for(3);
    let save_in_all = |cluster: &mut Cluster, write: &dyn Fn(u64) -> Write| {
        for (first, id) in (0..700).step_by(100).flat_map(|at| collections.map(|id| (at, id))) {
            let writes = Operation::Write((first..first + 100).map(write).collect());
            let reply = cluster.ask("a", Request::Operate(id, writes, Duration::from_secs(5)));
            let Reply::Operated(WritePathReply::Written(items)) = reply else {
                panic!("{reply:?}")
            };
            assert!(items.iter().all(|item| item.outcome == WriteOutcome::Saved), "{items:?}");
        }
    };
    let upsert = |id: u64| Write::upsert(id.into(), vec![id as f32; schema.dim]);
    save_in_all(&mut cluster, &upsert);

    let disk = cluster.hosts["a"].disk.clone();
    disk.set_capacity(disk.used_bytes() + (7 << 19));
    for _ in 0..1000 {
        cluster.step();
        assert!(disk.free_bytes().unwrap() >= MIN_FREE_BYTES_FOR_DELETES);
    }
    save_in_all(&mut cluster, &|id| Write::Delete { id: id.into() });
    cluster.until("the log is cut", |_| disk.free_bytes().unwrap() > 8 << 20);
}

#[test]
fn a_server_that_restarts_far_below_its_reserve_catches_up_and_outlasts_changes_of_leader() {
    let mut cluster = start(&["a", "b", "c"], config);
    let (collection, _) = create(&mut cluster, "c");
    let disk = cluster.kill("c");
    cluster.run_for(3);
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    cluster.start("c", Config { reserved_disk_bytes: 1 << 60, ..config("c") }, disk);
    cluster.until_ready("c");
    for name in ["a", "b"] {
        let disk = cluster.kill(name);
        cluster.start(name, config(name), disk);
        cluster.run_for(10);
        cluster.until_ready("c");
    }
    assert_eq!(cluster.stored("c", collection), [1]);
}

/// Records of about 700 KiB in all, most of them in one segment.
fn with_large_segment() -> (Cluster, CollectionId, Arc<MemoryDisk>) {
    let config = |address: &str| Config { reserved_disk_bytes: 0, ..short_log(address) };
    let mut cluster = start(&["a"], config);
    let (collection, _) = create(&mut cluster, "c");
    for first in (0..2500).step_by(100) {
        let writes = Operation::Write((first..first + 100).map(upsert).collect());
        cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
    }
    cluster.run_for(10);
    let disk = cluster.hosts["a"].disk.clone();
    (cluster, collection, disk)
}

#[test]
fn a_disk_with_no_room_to_rewrite_a_segment_keeps_its_log_short_and_rewrites_it_later() {
    let (mut cluster, collection, disk) = with_large_segment();
    let blob_bytes = || {
        let blobs = disk.files().into_iter().filter(|(name, _)| name.starts_with("blob-"));
        blobs.map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    let largest = disk.files().values().map(Vec::len).max().unwrap();
    let (max_file_bytes, free_bytes) = (Some(largest / 2), Some(largest as u64 / 2));
    disk.set_faults(Faults { max_file_bytes, free_bytes, ..Faults::default() });
    let deletes =
        Operation::Write((0..2500).step_by(3).map(|id| Write::Delete { id: id.into() }).collect());
    cluster.ask("a", Request::Operate(collection, deletes, Duration::from_secs(5)));
    overwrite(&mut cluster, "a", collection, 150);
    assert!(log_bytes(&disk) < MOST_LOG_BYTES, "{}", log_bytes(&disk));

    cluster.run_for(60);
    let before = blob_bytes();
    disk.set_faults(Faults::default());
    cluster.run_for(5);
    assert!(blob_bytes() < before - largest / 5, "{before} to {}", blob_bytes());
    cluster.kill("a");
    cluster.start("a", Config { alone: true, ..short_log("a") }, disk);
    cluster.until_ready("a");
    assert_eq!(cluster.stored("a", collection), Vec::from_iter(0..10));
}

#[test]
fn a_damaged_replica_that_nobody_can_repair_does_not_keep_the_log_long() {
    let mut cluster = start(&["a"], short_log);
    let (collection, _) = create(&mut cluster, "c");
    let first = Operation::Write((0..400).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, first, Duration::from_secs(5)));
    overwrite(&mut cluster, "a", collection, 10);
    // This is the third block of the directory's table, and of the segment that has the other ids.
    let disk = cluster.hosts["a"].disk.clone();
    damage_large_blobs(&disk);
    let more = Operation::Write((1000..1400).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, more, Duration::from_secs(5)));
    overwrite(&mut cluster, "a", collection, 150);
    assert!(log_bytes(&disk) < MOST_LOG_BYTES, "{}", log_bytes(&disk));

    cluster.kill("a");
    cluster.start("a", Config { alone: true, ..short_log("a") }, disk);
    cluster.run_for(10);
    assert!(cluster.warnings("a").concat().contains("damaged"));
    assert_eq!(cluster.stored("a", collection), Vec::from_iter(0..10));
}

#[test]
fn a_damaged_replica_is_repaired_though_a_checkpoint_is_always_due() {
    let mut cluster = start(&["a", "b", "c"], short_log);
    let (collection, _) = create(&mut cluster, "c");
    let first = Operation::Write((0..4000).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, first, Duration::from_secs(5)));
    cluster.run_for(5);
    let disk = cluster.hosts["c"].disk.clone();
    let write_for_a_second = |cluster: &mut Cluster| {
        let end = cluster.now + Duration::from_secs(1);
        while cluster.now < end {
            let writes = Operation::Write((0..50).map(upsert).collect());
            cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
        }
    };
    write_for_a_second(&mut cluster);
    damage_large_blobs(&disk);
    let is_damaged = Vec::from_iter((0..10).map(|_| {
        write_for_a_second(&mut cluster);
        cluster.warnings("a").concat().contains("damaged")
    }));
    assert!(is_damaged.contains(&true), "the damage was not found");
    assert_eq!(is_damaged[7..], [false; 3], "{is_damaged:?}");
}

#[test]
fn a_replica_with_many_damaged_segments_does_not_keep_the_log_long() {
    let mut cluster = start(&["a"], short_log);
    let (collection, _) = create(&mut cluster, "c");
    let disk = cluster.hosts["a"].disk.clone();
    let mut damaged = std::collections::BTreeSet::new();
    for first in (1000..17_000).step_by(400) {
        let more = Operation::Write((first..first + 400).map(upsert).collect());
        cluster.ask("a", Request::Operate(collection, more, Duration::from_secs(5)));
        cluster.run_for(1);
        for (name, bytes) in disk.files() {
            let is_large = name.starts_with("blob-") && bytes.len() > 2 * PAGE_BYTES;
            if is_large && damaged.insert(name.clone()) {
                disk.spoil(&name, 8 * 2 * PAGE_BYTES as u64);
            }
        }
    }
    overwrite(&mut cluster, "a", collection, 150);
    assert!(log_bytes(&disk) < MOST_LOG_BYTES, "{}", log_bytes(&disk));
}

#[test]
fn replicas_whose_checkpoints_fail_stop_their_logs_and_go_on_once_they_succeed() {
    for failing in [&["a"][..], &["b"], &["c"], &["a", "b", "c"]] {
        let mut cluster = start(&["a", "b", "c"], short_log);
        let (collection, _) = create(&mut cluster, "c");
        let disks = Vec::from_iter(failing.iter().map(|&at| cluster.hosts[at].disk.clone()));
        let only_the_log = Faults { fail_blobs: true, ..Faults::default() };
        disks.iter().for_each(|disk| disk.set_faults(only_the_log));
        for first in (1000..5000).step_by(50) {
            let more = Operation::Write((first..first + 50).map(upsert).collect());
            cluster.ask("a", Request::Operate(collection, more, Duration::from_secs(5)));
        }
        overwrite(&mut cluster, "a", collection, 100);
        for disk in &disks {
            // As a witness it goes on writing empty batches, whose padding outweighs so short a log.
            let files = disk.files().into_iter().filter(|(name, _)| name.starts_with("log-0"));
            let bytes = files.flat_map(|(_, bytes)| bytes).filter(|&byte| byte != 0).count() as u64;
            assert!(bytes < MOST_LOG_BYTES / 2, "{bytes} on {failing:?}");
        }
        assert!(cluster.warnings("a").concat().contains("cannot take a checkpoint"));
        let is_saved = cluster.write("a", collection, upsert(1)) == WriteOutcome::Saved;
        assert_eq!(is_saved, failing.len() == 1, "{failing:?}");

        disks.iter().for_each(|disk| disk.set_faults(Faults::default()));
        cluster.run_for(15);
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        assert_eq!(cluster.warnings("a"), [""; 0]);
    }
}

#[test]
fn a_checkpoint_that_found_the_disk_full_is_tried_again_as_soon_as_there_is_room() {
    // The room comes back in each second of the pause between two attempts.
    for seconds in 1..=3 {
        let mut cluster = start(&["a"], short_log);
        let (collection, _) = create(&mut cluster, "c");
        let disk = cluster.hosts["a"].disk.clone();
        disk.set_faults(Faults { fail_blobs: true, ..Faults::default() });
        for first in (1000..5000).step_by(50) {
            let more = Operation::Write((first..first + 50).map(upsert).collect());
            cluster.ask("a", Request::Operate(collection, more, Duration::from_secs(1)));
        }
        assert!(cluster.warnings("a").concat().contains("cannot take a checkpoint"));
        disk.set_faults(Faults { full: true, free_bytes: Some(0), ..Faults::default() });
        cluster.run_for(seconds);

        disk.set_faults(Faults::default());
        cluster.run_for(1);
        let warnings = cluster.warnings("a").concat();
        assert!(!warnings.contains("cannot take a checkpoint"), "after {seconds} s: {warnings}");
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    }
}

/// Each server in turn is the one that fails, so the leader is among them.
#[test]
fn a_replica_that_cannot_save_holds_up_no_write() {
    for (failing, gateway) in [("a", "b"), ("b", "c"), ("c", "a")] {
        let mut cluster = start(&["a", "b", "c"], short_log);
        let (collection, _) = create(&mut cluster, "c");
        cluster.hosts[failing].disk.set_faults(Faults { fail_blobs: true, ..Faults::default() });
        for first in (1000..5000).step_by(10) {
            let (began, more) =
                (cluster.now, Operation::Write((first..first + 10).map(upsert).collect()));
            cluster.ask(gateway, Request::Operate(collection, more, Duration::from_secs(5)));
            let took = cluster.now - began;
            assert!(took < Duration::from_millis(800), "{took:?} beside {failing}, at {first}");
        }
        assert!(cluster.warnings(gateway).concat().contains("cannot take a checkpoint"));
    }
}

#[test]
fn a_leader_that_cannot_save_and_has_no_successor_keeps_its_lease() {
    for servers in [&["a"][..], &["a", "b", "c"]] {
        let mut cluster = start(servers, short_log);
        let (collection, _) = create(&mut cluster, "c");
        let partition = cluster.metadata("a").partitions_of(collection).next().unwrap();
        let only_the_log = Faults { fail_blobs: true, ..Faults::default() };
        cluster.hosts.values().for_each(|host| host.disk.set_faults(only_the_log));
        for first in (0..4000).step_by(50) {
            let more = Operation::Write((first..first + 50).map(upsert).collect());
            cluster.ask("a", Request::Operate(collection, more, Duration::from_secs(1)));
            let (groups, ..) = cluster.hosts["a"].node.inspect().unwrap();
            let leader = groups.leader(partition);
            assert!(leader.is_none_or(|leader| groups.holds_lease(leader, partition)), "{first}");
        }
        assert!(cluster.warnings("a").concat().contains("cannot take a checkpoint"));
        assert_eq!(cluster.stored("a", collection).len(), 10);
    }
}
