//! A log that is damaged, cut short or unreadable is noticed, and nothing is erased on a suspicion.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Config, Input, Node, Request, WriteOutcome};
use trellis_store::{Disk, Faults, MemoryDisk, PAGE_BYTES, Pages};
use trellis_types::{CollectionId, Moment, ServerId};

use crate::cluster::{Cluster, alone, config, upsert};
use crate::serving::restarted_during_a_drain;

const FIRST_FILE: &str = "log-000000000000";

fn with_a_write(addresses: &[&str]) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(addresses);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    (cluster, collection)
}

fn names(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

#[test]
fn a_damaged_log_is_kept_until_the_server_has_been_rebuilt() {
    let (mut cluster, collection) = with_a_write(&["a", "b", "c"]);
    let [b, c] = ["b", "c"].map(|address| cluster.kill(address));
    names(&c, "log-0").iter().for_each(|name| c.flip_bit(name, 200));
    let damaged = c.files()[FIRST_FILE].clone();
    cluster.start("c", config("c"), c.clone());
    cluster.run_for(20);
    assert!(c.files().values().any(|file| *file == damaged));

    cluster.start("b", config("b"), b);
    cluster.until("the old log is gone", |_| names(&c, "set-aside-").is_empty());
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.stored("c", collection), [1]);
}

#[test]
fn a_joining_server_removes_nothing_that_is_not_its_own() {
    let foreign = ["log-notes", "log-7", "log-202401011200", "blob-2-photo", "set-aside-1-x"];
    let foreign = BTreeMap::from(foreign.map(|name| (name.to_owned(), vec![1; PAGE_BYTES])));
    let disk = Arc::new(MemoryDisk::with_files(&foreign));
    let mut cluster = Cluster::of(&["a", "b"]);
    cluster.start("c", config("c"), disk.clone());
    cluster.until_ready("c");
    cluster.create();
    cluster.run_for(5);
    let files = disk.files();
    assert!(foreign.iter().all(|(name, bytes)| files.get(name) == Some(bytes)));
}

#[test]
fn a_server_that_has_lost_its_enrolment_keeps_its_log_while_it_cannot_be_rebuilt() {
    let (mut cluster, _) = with_a_write(&["a", "b", "c"]);
    let [_, c] = ["b", "c"].map(|address| cluster.kill(address));
    names(&c, "enrolment-").iter().for_each(|name| c.remove(name).unwrap());
    let log = c.files()[FIRST_FILE].clone();
    cluster.start("c", config("c"), c.clone());
    cluster.run_for(10);
    assert!(cluster.hosts["c"].api_view.is_some());
    assert!(c.files().values().any(|file| *file == log));
}

#[test]
fn a_sound_log_that_was_set_aside_can_be_put_back() {
    let (mut cluster, collection) = with_a_write(&["a", "b", "c"]);
    for (address, disk) in ["b", "c"].map(|address| (address, cluster.kill(address))) {
        names(&disk, "enrolment-").iter().for_each(|name| disk.remove(name).unwrap());
        cluster.start(address, config(address), disk);
    }
    cluster.run_for(10);
    for (address, disk) in ["b", "c"].map(|address| (address, cluster.kill(address))) {
        trellis_store::Log::erase(&*disk).unwrap();
        for name in names(&disk, "set-aside-1-") {
            disk.rename(&name, &name["set-aside-1-".len()..]).unwrap();
        }
        cluster.start(address, config(address), disk);
    }
    cluster.until_ready("b");
    assert_eq!(cluster.stored("b", collection), [1]);
}

#[test]
fn a_lone_server_that_was_shut_down_notices_that_its_last_batch_is_damaged() {
    let (mut cluster, _) = with_a_write(&["a"]);
    cluster.give("a", Input::Shutdown);
    cluster.run_for(5);
    let disk = cluster.kill("a");
    let newest = names(&disk, "log-0").pop().unwrap();
    let last = disk.files()[&newest].chunks(PAGE_BYTES).rposition(|page| page[0] == b'T').unwrap();
    disk.flip_bit(&newest, (8 * last * PAGE_BYTES + 200) as u64);
    let error = Node::open(config("a"), disk, 0, Moment::ZERO).err().expect("a refusal");
    assert!(error.to_string().contains("restore its data directory"), "{error}");
}

#[test]
fn a_copy_of_the_enrolment_that_cannot_be_read_is_replaced_by_the_other() {
    let (mut cluster, collection) = with_a_write(&["a"]);
    let disk = cluster.kill("a");
    for name in ["enrolment-a", "enrolment-b"] {
        disk.set_unreadable(name, true);
    }
    assert!(Node::open(config("a"), disk.clone(), 0, Moment::ZERO).is_err());
    disk.set_unreadable("enrolment-b", false);
    cluster.start("a", alone("a"), disk.clone());
    assert!(disk.files().contains_key("enrolment-a"));
    cluster.until_ready("a");
    assert_eq!(cluster.stored("a", collection), [1]);
}

#[test]
fn a_server_whose_log_stays_unreadable_is_rebuilt() {
    let (mut cluster, collection) = with_a_write(&["a", "b", "c"]);
    let disk = cluster.kill("c");
    disk.set_unreadable(FIRST_FILE, true);
    cluster.start("c", config("c"), disk);
    cluster.until_ready("c");
    cluster.run_for(3);
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.stored("c", collection), [1]);
}

#[test]
fn read_errors_in_most_servers_logs_are_waited_out() {
    let (mut cluster, collection) = with_a_write(&["a", "b", "c"]);
    fail_reads_for_a_while(&mut cluster);
    assert_eq!(cluster.stored("b", collection), [1]);
}

#[test]
fn read_errors_are_waited_out_by_voters_that_the_placement_has_given_up() {
    let (mut cluster, collection) = restarted_during_a_drain();
    fail_reads_for_a_while(&mut cluster);
    cluster.run_for(5);
    assert_eq!(cluster.write("d", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn a_drained_server_with_a_damaged_log_does_not_join_again() {
    let (mut cluster, _) = with_a_write(&["a", "b", "c", "d"]);
    let disk = cluster.kill("d");
    cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(3))));
    cluster.until("it is removed", |cluster| cluster.metadata("a").has_removed(ServerId(3)));
    names(&disk, "log-0").iter().for_each(|name| disk.flip_bit(name, 200));
    cluster.start("d", config("d"), disk);
    cluster.run_for(20);
    assert_eq!(cluster.metadata("a").servers.len(), 3);
}

fn fail_reads_for_a_while(cluster: &mut Cluster) {
    let disks = ["b", "c"].map(|address| {
        let disk = cluster.kill(address);
        names(&disk, "log-0").iter().for_each(|name| disk.set_unreadable(name, true));
        cluster.start(address, config(address), disk.clone());
        disk
    });
    cluster.run_for(30);
    for disk in disks {
        names(&disk, "log-0").iter().for_each(|name| disk.set_unreadable(name, false));
    }
    cluster.until_ready("b");
}

#[test]
fn a_log_file_that_takes_no_more_writes_is_left_for_a_new_one() {
    let (mut cluster, collection) = with_a_write(&["a"]);
    let disk = cluster.hosts["a"].disk.clone();
    names(&disk, "log-0").iter().for_each(|name| disk.set_unwritable(name));
    cluster.write("a", collection, upsert(1));
    cluster.run_for(10);
    cluster.until_ready("a");
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);

    cluster.kill("a");
    cluster.start("a", alone("a"), disk);
    cluster.until_ready("a");
    assert_eq!(cluster.stored("a", collection), [1, 2]);
}

#[test]
fn a_server_whose_disk_takes_no_more_writes_is_replaced() {
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c", "d"] {
        let config = Config { rebuild_after: Duration::from_secs(10), ..config(address) };
        cluster.start(address, config, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let holders = |cluster: &Cluster| {
        let metadata = cluster.metadata("a");
        let placement = &metadata.partitions.values().last().unwrap().placement;
        Vec::from_iter(placement.iter().map(|id| metadata.servers[id].endpoint.to_string()))
    };
    let victim = holders(&cluster).into_iter().find(|address| address != "a").unwrap();
    let disk = cluster.hosts[&victim].disk.clone();
    let files = disk.list().unwrap();
    disk.set_faults(Faults { fail_writes: true, ..Faults::default() });
    cluster.write("a", collection, upsert(1));
    cluster.until("it is replaced", |cluster| !holders(cluster).contains(&victim));
    assert_eq!(disk.list().unwrap(), files);
}

#[test]
fn a_log_that_was_set_aside_does_not_keep_its_server_too_full_to_be_rebuilt() {
    let (mut cluster, collection) = with_a_write(&["a", "b", "c"]);
    let disk = cluster.kill("c");
    disk.flip_bit(FIRST_FILE, 200);
    disk.open(FIRST_FILE).unwrap().write_at(&Pages::zeroed(4 << 20), 1 << 20).unwrap();
    disk.set_capacity(disk.used_bytes() + config("c").reserved_disk_bytes - (1 << 20));
    cluster.start("c", config("c"), disk);
    cluster.run_for(30);
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.write("c", collection, upsert(2)), WriteOutcome::Saved);
    assert_eq!(cluster.stored("c", collection), [1, 2]);
}

#[test]
fn a_lone_server_that_was_killed_notices_that_its_last_batch_is_gone() {
    let (mut cluster, collection) = with_a_write(&["a"]);
    for id in 2..5 {
        assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved);
        let disk = cluster.hosts["a"].disk.image();
        let newest = names(&disk, "log-0").pop().unwrap();
        let pages = disk.files()[&newest].chunks(PAGE_BYTES).rposition(|page| page[0] == b'T');
        let end = (pages.unwrap() * PAGE_BYTES) as u64;
        disk.open(&newest).unwrap().write_at(&Pages::zeroed(PAGE_BYTES), end).unwrap();
        let error = Node::open(config("a"), Arc::new(disk), 0, Moment::ZERO).err();
        assert!(error.expect("a refusal").to_string().contains("restore its data directory"));
    }
}
