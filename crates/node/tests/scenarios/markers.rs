//! A marker on another device shows a disk to be old where no witness that answers can.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_node::{Config, WriteOutcome};
use trellis_store::{Marker, MemoryDisk};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, alone, config, reviving, upsert, without};

const ALL: [&str; 3] = ["a", "b", "c"];

/// Servers that keep their markers whatever happens to their disks.
#[derive(Default)]
struct Marked {
    cluster: Cluster,
    markers: BTreeMap<&'static str, Arc<Marker>>,
}

impl Marked {
    fn of(addresses: &[&'static str]) -> (Self, CollectionId) {
        let mut run = Self::default();
        for at in addresses {
            run.start_with(at, config(at), Arc::default());
            run.cluster.until_ready(at);
        }
        let collection = run.cluster.create();
        assert_eq!(run.cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        (run, collection)
    }

    fn start(&mut self, at: &'static str, disk: Arc<MemoryDisk>) {
        self.start_with(at, Config { join: ALL.map(Into::into).into(), ..config(at) }, disk);
    }

    fn start_with(&mut self, at: &'static str, config: Config, disk: Arc<MemoryDisk>) {
        let marker = self.markers.entry(at).or_default().clone();
        self.cluster.start(at, Config { marker, ..config }, disk);
    }

    fn image(&self, at: &str) -> Arc<MemoryDisk> {
        self.cluster.hosts[at].disk.image().into()
    }

    /// Saves point 2 on a and b, and restarts a from before that, beside c. Returns b's disk.
    fn roll_a_back(&mut self, collection: CollectionId) -> Arc<MemoryDisk> {
        let (behind, old) = (self.cluster.kill("c"), self.image("a"));
        assert_eq!(self.cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
        let intact = self.cluster.kill("b");
        self.start("a", old);
        self.start("c", behind);
        intact
    }

    fn assert_a_waits(&mut self, collection: CollectionId) {
        self.cluster.run_for(15);
        assert_ne!(self.cluster.write("a", collection, upsert(3)), WriteOutcome::Saved);
        let warnings = self.cluster.warnings("a").concat();
        assert!(
            warnings.contains("server 0 takes no part, because its disk is older"),
            "{warnings}"
        );
    }
}

#[test]
fn an_old_disk_waits_beside_an_emptied_witness_and_after_a_false_waiver() {
    for is_emptied in [true, false] {
        let (mut run, collection) = Marked::of(&ALL);
        let intact = run.roll_a_back(collection);
        match is_emptied {
            true => run.start("b", Arc::default()),
            false => ["a", "c"].iter().for_each(|at| run.cluster.waive(at, without([ServerId(1)]))),
        }
        run.assert_a_waits(collection);
        run.start("b", intact);
        ALL.iter().for_each(|at| run.cluster.until_ready(at));
        assert_eq!(run.cluster.stored("a", collection), [1, 2]);
    }
}

#[test]
fn an_unread_marker_gives_way_only_to_witnesses_that_kept_running() {
    let (mut run, collection) = Marked::of(&ALL);
    run.markers.insert("a", Arc::new(Marker::unread()));
    let disk = run.cluster.kill("a");
    run.start("a", disk);
    run.cluster.until_ready("a");

    run.markers.insert("a", Arc::new(Marker::unread()));
    let intact = run.roll_a_back(collection);
    run.start("b", Arc::default());
    run.cluster.run_for(15);
    assert_ne!(run.cluster.write("a", collection, upsert(3)), WriteOutcome::Saved);
    let warnings = run.cluster.warnings("a").concat();
    assert!(warnings.contains("server 0 takes no part until it has read its"), "{warnings}");
    run.start("b", intact);
    ALL.iter().for_each(|at| run.cluster.until_ready(at));
    assert_eq!(run.cluster.stored("a", collection), [1, 2]);
}

/// The only servers that know of the later writes joined after the old disk's time, and are down.
#[test]
fn an_old_disk_waits_beside_a_stale_server_and_an_emptied_one() {
    let (mut run, collection) = Marked::of(&ALL);
    run.cluster.run_for(3);
    let (old, stale) = (run.image("a"), run.cluster.kill("b"));
    for at in ["d", "e"] {
        run.start(at, Arc::default());
        run.cluster.until_ready(at);
    }
    assert_eq!(run.cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    run.cluster.hosts.clear();
    ALL.into_iter().zip([old, stale, Arc::default()]).for_each(|(at, disk)| run.start(at, disk));
    run.assert_a_waits(collection);
}

#[test]
fn a_disk_from_before_the_cluster_grew_waits_although_it_is_told_that_it_is_alone() {
    let (mut run, collection) = Marked::of(&["a"]);
    let old = run.image("a");
    for at in ["b", "c"] {
        run.start(at, Arc::default());
        run.cluster.until_ready(at);
    }
    run.cluster.hosts.clear();
    run.start_with("a", alone("a"), old);
    run.assert_a_waits(collection);
}

#[test]
fn a_marker_adds_no_wait_to_a_power_cut_with_a_lost_disk_or_to_the_restore_of_an_only_server() {
    let (mut run, collection) = Marked::of(&ALL);
    let behind = run.cluster.kill("c");
    assert_eq!(run.cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    let disks = [run.cluster.kill("a"), Arc::default(), behind];
    ALL.into_iter().zip(disks).for_each(|(at, disk)| run.start(at, disk));
    ALL.iter().for_each(|at| run.cluster.until_ready(at));
    assert_eq!(run.cluster.stored("c", collection), [1, 2]);

    let (mut run, collection) = Marked::of(&["a"]);
    let old = run.image("a");
    assert_eq!(run.cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    run.start_with("a", alone("a"), old);
    run.cluster.until_ready("a");
    assert_eq!(run.cluster.stored("a", collection), [1]);
}

#[test]
fn a_revival_goes_on_from_an_old_disk_for_good() {
    let (mut run, collection) = Marked::of(&ALL);
    run.roll_a_back(collection);
    run.start("b", Arc::default());
    run.assert_a_waits(collection);
    run.cluster.waive("a", reviving());
    for _ in 0..2 {
        ALL.iter().for_each(|at| run.cluster.until_ready(at));
        assert_eq!(run.cluster.stored("a", collection), [1]);
        let disk = run.cluster.kill("a");
        run.start("a", disk);
    }
}

#[test]
fn a_revived_copy_and_its_original_do_not_hold_each_other_back() {
    let (mut run, collection) = Marked::of(&ALL);
    run.cluster.kill("c");
    let copies = ["a", "b"].map(|at| run.image(at));
    assert_eq!(run.cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    let originals = ["a", "b"].map(|at| run.cluster.kill(at));
    let start = |run: &mut Marked, disks: [Arc<MemoryDisk>; 2]| {
        run.cluster.hosts.clear();
        ["a", "b"].into_iter().zip(disks).for_each(|(at, disk)| run.start(at, disk));
        ["a", "b"].iter().for_each(|at| run.cluster.waive(at, without([ServerId(2)])));
    };

    start(&mut run, copies);
    ["a", "b"].iter().for_each(|at| run.cluster.waive(at, reviving()));
    run.cluster.until_ready("a");
    for id in 3..30 {
        assert_eq!(run.cluster.write("a", collection, upsert(id)), WriteOutcome::Saved);
    }
    start(&mut run, originals);
    run.cluster.until_ready("a");
    assert_eq!(run.cluster.stored("a", collection), [1, 2]);
}
