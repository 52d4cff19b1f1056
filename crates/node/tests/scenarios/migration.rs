//! Clusters that start from the recorded disks of servers in format 3.

use std::sync::Arc;

use trellis_cluster::HistoryMark;
use trellis_golden::{Samples, released};
use trellis_node::{Config, Input, Node, WriteOutcome};
use trellis_store::{Disk, Faults, MemoryDisk};
use trellis_types::Moment;
use trellis_types::format::FormatVersion;

use crate::cluster::{Cluster, config, upsert};

/// `a`, `b` and `c`, killed just after id 1 was saved in the collection "c".
pub const THREE_SERVERS: &str = "cluster-in-format-3";
const ALL: [&str; 3] = ["a", "b", "c"];

pub fn old_disk(recording: &str, address: &str) -> Arc<MemoryDisk> {
    let prefix = format!("{address}/");
    let own = |(name, bytes): (String, _)| Some((name.strip_prefix(&prefix)?.to_owned(), bytes));
    let files = Samples::from_iter(released(recording).into_iter().filter_map(own));
    Arc::new(MemoryDisk::with_files(&files))
}

pub fn trusting(address: &str) -> Config {
    Config { trust_old_log: true, ..config(address) }
}

impl Cluster {
    /// Opens these servers' recorded disks. The servers have yet to take their first turn.
    pub fn migrated(recording: &str, addresses: &[&str]) -> Self {
        // The seeds must differ from those of the recorded starts.
        let mut cluster = Self { counter: 100, ..Self::default() };
        addresses.iter().for_each(|at| cluster.start(at, trusting(at), old_disk(recording, at)));
        cluster
    }
}

pub fn marks(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("format-")).collect()
}

/// No earlier build opens a directory that has this.
fn migrated_mark() -> String {
    format!("format-{}", FormatVersion::NEWEST)
}

fn assert_serves(cluster: &mut Cluster) {
    ALL.iter().for_each(|at| cluster.until_ready(at));
    let (collection, _) = cluster.metadata("a").collection_named("c").unwrap();
    assert_eq!(cluster.write("b", collection, upsert(2)), WriteOutcome::Saved);
    assert_eq!(cluster.stored("a", collection), [1, 2]);
}

#[test]
fn a_log_from_before_format_4_is_refused_and_left_as_it_is_until_it_has_been_trusted_once() {
    let mut cluster = Cluster::migrated(THREE_SERVERS, &["b", "c"]);
    let disk = old_disk(THREE_SERVERS, "a");
    let files = disk.files();
    let error = Node::open(config("a"), disk.clone(), 0, Moment::ZERO).err().unwrap();
    assert!(error.to_string().contains("--trust-old-log"), "{error}");
    assert!(disk.files() == files);

    drop(Node::open(trusting("a"), disk.clone(), 0, Moment::ZERO).unwrap());
    cluster.start("a", config("a"), disk);
    assert_serves(&mut cluster);
}

#[test]
fn a_server_is_at_the_floor_before_it_has_heard_from_any_other() {
    let mut cluster = Cluster::migrated(THREE_SERVERS, &["a"]);
    assert_eq!(marks(&cluster.hosts["a"].disk), [migrated_mark()]);
    cluster.run_for(3);
    assert_eq!(cluster.metadata("a").format(), FormatVersion::FLOOR);
    assert!(!cluster.sent.is_empty() && cluster.sent.iter().all(|message| message[0] == 8));
    assert_eq!(marks(&cluster.hosts["a"].disk), [migrated_mark()]);
}

#[test]
fn a_power_cut_at_any_step_leaves_a_disk_that_is_unchanged_or_marked_and_that_opens() {
    for (changes, seed) in (0..12).flat_map(|changes| (0..3).map(move |seed| (changes, seed))) {
        let mut cluster = Cluster::migrated(THREE_SERVERS, &["b", "c"]);
        let disk = old_disk(THREE_SERVERS, "a");
        let files = disk.files();
        let failing = Faults { changes_left: Some(changes), ..Faults::default() };
        let opens = |disk: &Arc<MemoryDisk>| {
            disk.set_faults(failing);
            Node::open(trusting("a"), disk.clone(), 0, Moment::ZERO).is_ok()
        };
        if opens(&old_disk(THREE_SERVERS, "a")) {
            disk.set_faults(failing);
            cluster.start("a", trusting("a"), disk.clone());
            cluster.run_for(3);
            cluster.kill("a");
        } else {
            assert!(!opens(&disk));
        }
        disk.cut_power(seed);
        disk.set_faults(Faults::default());
        disk.reopen();
        assert!(disk.files() == files || marks(&disk) == [migrated_mark()], "{changes}, {seed}");
        cluster.start("a", trusting("a"), disk);
        assert_serves(&mut cluster);
    }
}

#[test]
fn a_full_disk_is_migrated() {
    let disk = old_disk(THREE_SERVERS, "a");
    disk.set_faults(Faults { full: true, ..Faults::default() });
    drop(Node::open(trusting("a"), disk.clone(), 0, Moment::ZERO).unwrap());
    assert_eq!(marks(&disk), [migrated_mark()]);
}

#[test]
fn a_lone_server_of_format_3_marks_its_history_when_it_admits_another() {
    let mut cluster = Cluster { counter: 100, ..Cluster::default() };
    let disk = Arc::new(MemoryDisk::with_files(&released("data-directory")));
    cluster.start("a", Config { join: vec!["b".into()], ..trusting("a") }, disk);
    cluster.start("b", config("b"), Arc::default());
    cluster.until_ready("b");
    assert_ne!(cluster.metadata("b").history, HistoryMark::default());
}

#[test]
fn messages_of_an_older_build_are_refused_and_the_status_says_what_to_do() {
    let mut cluster = Cluster::of(&ALL);
    cluster.cuts = vec![("d", "a")];
    cluster.sent.clear();
    cluster.start("d", config("d"), Arc::default());
    for _ in 0..300 {
        cluster.step();
        for message in std::mem::take(&mut cluster.sent) {
            cluster.give("a", Input::Message([&[6], &message[1..]].concat().into()));
        }
    }
    assert_eq!(cluster.metadata("a").servers.len(), 3);
    let warnings = cluster.warnings("b");
    assert!(warnings.iter().any(|warning| warning.contains("stop all servers")), "{warnings:?}");
}
