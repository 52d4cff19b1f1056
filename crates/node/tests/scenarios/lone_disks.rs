//! A volume that is rolled back to when its cluster had one server, or none.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{MetadataCommand, Settings};
use trellis_node::{Config, Failure, Input, Reply, Request, WriteOutcome};
use trellis_store::{Faults, MemoryDisk};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, alone, config, settings, upsert, without};

const ALL: [&str; 3] = ["a", "b", "c"];

/// The settings of the guide, in which every server lists all.
fn listing_all(address: &str) -> Config {
    Config { join: ALL.map(Into::into).into(), ..config(address) }
}

/// The settings with which a lone server is restarted, to admit `new` ones.
fn expecting(new: &[&str]) -> Config {
    Config { join: new.iter().map(|&address| address.into()).collect(), ..config("a") }
}

/// A cluster that has saved id 0 on one server and id 1 on three, and has then lost power.
struct Grown {
    cluster: Cluster,
    collection: CollectionId,
    /// Server a's volume from before the others joined.
    old: Arc<MemoryDisk>,
    disks: [Arc<MemoryDisk>; 3],
}

impl Grown {
    fn new() -> Self {
        let mut cluster = Cluster::default();
        cluster.start("a", config("a"), Arc::default());
        cluster.until_ready("a");
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(0)), WriteOutcome::Saved);
        let old = Arc::new(cluster.hosts["a"].disk.image());
        for address in ["b", "c"] {
            cluster.start(address, config(address), Arc::default());
            cluster.until_ready(address);
        }
        cluster.run_for(10);
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        let disks = ALL.map(|address| cluster.kill(address));
        Self { cluster, collection, old, disks }
    }

    fn start_old(&mut self, config: Config, seconds: u64) {
        self.cluster.start("a", config, self.old.clone());
        self.cluster.run_for(seconds);
    }

    fn start_others(&mut self) {
        for (address, disk) in ALL.into_iter().zip(self.disks.clone()).skip(1) {
            self.cluster.start(address, config(address), disk);
        }
    }

    /// The old disk admits `new` servers, saves id 2 with them, and changes its metadata.
    fn fork(&mut self, new: &[&str], creates: usize) {
        self.start_old(new.first().map_or(alone("a"), |first| expecting(&[first])), 3);
        for address in new {
            self.cluster.start(address, config(address), Arc::default());
            self.cluster.until_ready(address);
        }
        self.cluster.run_for(10);
        assert_eq!(self.cluster.write("a", self.collection, upsert(2)), WriteOutcome::Saved);
        (0..creates).for_each(|n| _ = self.create(format!("alone-{n}")));
    }

    fn create(&mut self, name: String) -> CollectionId {
        match self.cluster.ask("a", Request::Create(Settings { name, ..settings() })) {
            Reply::Changed { collection: Some(collection), .. } => collection,
            other => panic!("{other:?}"),
        }
    }

    fn is_ready(&self) -> bool {
        self.cluster.hosts["a"].api_view.as_ref().is_some_and(|api_view| api_view.ready)
    }

    fn was_sent(&self, text: &str) -> bool {
        self.cluster.sent.iter().any(|message| String::from_utf8_lossy(message).contains(text))
    }

    fn assert_whole(&mut self) {
        self.cluster.run_for(10);
        for address in ALL {
            self.cluster.until_ready(address);
            assert_eq!(self.cluster.stored(address, self.collection), [0, 1]);
            assert_eq!(self.cluster.metadata(address).collections.len(), 1);
        }
        assert_eq!(self.cluster.warnings("a"), [""; 0]);
    }
}

#[test]
fn a_disk_from_when_the_cluster_had_one_server_waits_for_its_join_list() {
    let mut grown = Grown::new();
    for _ in 0..2 {
        grown.start_old(listing_all("a"), 40);
        assert!(!grown.is_ready());
        assert_ne!(grown.cluster.write("a", grown.collection, upsert(2)), WriteOutcome::Saved);
    }
    let warnings = grown.cluster.warnings("a");
    assert!(warnings.iter().any(|text| text.contains("hears from b, c")), "{warnings:?}");
    grown.start_others();
    grown.assert_whole();
}

#[test]
fn a_lone_server_goes_on_once_all_of_its_join_list_are_known_to_be_new() {
    let mut grown = Grown::new();
    grown.start_old(listing_all("a"), 5);
    grown.cluster.start("b", listing_all("b"), Arc::default());
    grown.cluster.run_for(40);
    assert!(!grown.is_ready());
    grown.cluster.start("c", listing_all("c"), Arc::default());
    ALL.iter().for_each(|address| grown.cluster.until_ready(address));
    assert_eq!(grown.cluster.stored("c", grown.collection), [0]);
}

#[test]
fn a_server_that_runs_alone_admits_nobody_until_it_is_restarted_with_a_join_list() {
    let mut grown = Grown::new();
    grown.start_old(alone("a"), 3);
    assert_eq!(grown.cluster.write("a", grown.collection, upsert(2)), WriteOutcome::Saved);
    ["b", "c"].iter().for_each(|at| grown.cluster.start(at, config(at), Arc::default()));
    grown.cluster.run_for(10);
    assert_eq!(grown.cluster.metadata("a").servers.len(), 1);
    assert!(grown.was_sent("runs with --alone, so it admits nobody"));

    grown.start_old(expecting(&["b", "c"]), 0);
    ALL.iter().for_each(|address| grown.cluster.until_ready(address));
    assert_eq!(grown.cluster.stored("c", grown.collection), [0, 2]);
}

#[test]
fn a_lone_server_neither_awaits_nor_vouches_for_itself_under_another_name() {
    for (join, goes_on) in [(&["alias"][..], false), (&["alias", "b"], true)] {
        let mut grown = Grown::new();
        grown.cluster.alias = Some(("alias", "a"));
        grown.start_old(expecting(join), 3);
        assert!(!grown.is_ready());
        grown.cluster.start("b", config("b"), Arc::default());
        grown.cluster.run_for(10);
        assert_eq!(grown.is_ready(), goes_on);
    }
}

#[test]
fn a_lone_server_that_grows_while_its_disk_is_full_is_not_taken_for_an_old_one() {
    let mut grown = Grown::new();
    grown.start_old(alone("a"), 3);
    assert_eq!(grown.cluster.write("a", grown.collection, upsert(2)), WriteOutcome::Saved);
    grown.start_old(expecting(&["b"]), 1);
    // The newcomer's request ends the wait, but it hears no answer yet.
    grown.cluster.cuts.push(("a", "b"));
    grown.cluster.start("b", config("b"), Arc::default());
    grown.cluster.until_ready("a");
    grown.cluster.cuts.clear();
    grown.old.set_faults(Faults { full: true, ..Faults::default() });
    grown.cluster.start("b", config("b"), Arc::default());
    grown.cluster.run_for(3);
    grown.cluster.sent.clear();
    grown.cluster.run_for(1);
    // It is called before it has replayed its log.
    grown.start_old(expecting(&["b"]), 0);
    for message in std::mem::take(&mut grown.cluster.sent) {
        grown.cluster.give("a", Input::Message(message));
    }
    grown.cluster.run_for(3);
    assert!(grown.cluster.hosts["a"].node.failure().is_none());

    grown.old.set_faults(Faults::default());
    ["a", "b"].iter().for_each(|address| grown.cluster.until_ready(address));
    assert_eq!(grown.cluster.stored("b", grown.collection), [0, 2]);
}

/// Each start moves the log on, in the end further than it had got in the cluster.
#[test]
fn a_lone_disk_that_has_saved_nothing_is_rebuilt_however_often_it_has_started() {
    for starts in [1, 60] {
        let mut grown = Grown::new();
        (0..starts).for_each(|_| grown.start_old(alone("a"), 2));
        grown.start_others();
        grown.cluster.run_for(10);
        let failure = grown.cluster.hosts["a"].node.failure();
        assert!(matches!(failure, Some(Failure::NotAlone)), "{failure:?}");
        grown.start_old(config("a"), 0);
        grown.assert_whole();
    }
}

#[test]
fn a_lone_disk_that_has_saved_writes_is_kept_and_harms_nothing_when_the_others_return() {
    for (is_running, creates) in [(true, 0), (false, 0), (true, 20), (false, 20)] {
        let mut grown = Grown::new();
        grown.start_old(alone("a"), 3);
        assert_eq!(grown.cluster.write("a", grown.collection, upsert(2)), WriteOutcome::Saved);
        // These give its metadata a higher version than the cluster's.
        for name in (0..creates).map(|n| format!("alone-{n}")) {
            let reply = grown.cluster.ask("a", Request::Create(Settings { name, ..settings() }));
            assert!(matches!(reply, Reply::Changed { .. }));
        }
        grown.start_others();
        if !is_running {
            grown.start_old(config("a"), 0);
        }
        for _ in 0..2 {
            grown.cluster.run_for(3);
            let failure = grown.cluster.hosts["a"].node.failure();
            assert!(matches!(failure, Some(Failure::Outgrown { .. })), "{failure:?}");
            grown.start_old(config("a"), 0);
        }

        // These are the steps of the guide.
        grown.cluster.start("a", listing_all("a"), Arc::default());
        grown.assert_whole();
        grown.cluster.start("x", alone("x"), grown.old.clone());
        grown.cluster.until_ready("x");
        assert_eq!(grown.cluster.stored("x", grown.collection), [0, 2]);
    }
}

#[test]
fn a_lone_disk_that_has_admitted_new_servers_deletes_no_collection_when_the_others_return() {
    let cases = [(&["x"][..], true), (&["x"], false), (&["x", "y"], true), (&["x", "y"], false)];
    for (new, stay) in cases {
        let mut grown = Grown::new();
        grown.cluster.start("a", config("a"), grown.disks[0].clone());
        grown.start_others();
        grown.cluster.until_ready("a");
        let later = grown.create("later".into());
        grown.cluster.run_for(2);
        assert_eq!(grown.cluster.write("a", later, upsert(3)), WriteOutcome::Saved);
        ALL.iter().for_each(|address| _ = grown.cluster.kill(address));

        grown.fork(new, 20);
        let dropped =
            grown.cluster.ask("a", Request::Change(MetadataCommand::Drop(grown.collection)));
        assert!(matches!(dropped, Reply::Changed { .. }));
        new.iter().filter(|_| !stay).for_each(|address| _ = grown.cluster.kill(address));
        grown.start_others();
        grown.cluster.run_for(30);

        // These are the steps of the guide.
        new.iter().for_each(|&address| _ = grown.cluster.hosts.remove(address));
        grown.cluster.start("a", listing_all("a"), Arc::default());
        grown.cluster.run_for(10);
        for address in ALL {
            grown.cluster.until_ready(address);
            assert_eq!(grown.cluster.metadata(address).collections.len(), 2, "{new:?}, {stay}");
            assert_eq!(grown.cluster.stored(address, grown.collection), [0, 1]);
            assert_eq!(grown.cluster.stored(address, later), [3]);
        }
    }
}

/// With 20 creates the fork's metadata could descend from the cluster's. With restarts its position passes the
/// one that the others remember.
#[test]
fn a_lone_disk_that_has_admitted_new_servers_and_the_others_both_keep_their_writes() {
    let cases = [(&["x"][..], 0, 0), (&["x"], 0, 5), (&["x", "y"], 20, 0), (&["x", "y"], 20, 5)];
    for (new, creates, restarts) in cases {
        let mut grown = Grown::new();
        grown.start_old(Config { finalize_after: Duration::ZERO, ..alone("a") }, 5);
        grown.fork(new, creates);
        (0..restarts).for_each(|_| grown.start_old(config("a"), 3));
        grown.start_others();
        for _ in 0..2 {
            grown.cluster.run_for(30);
            assert_eq!(grown.cluster.stored("a", grown.collection), [0, 2]);
            let warnings = grown.cluster.warnings("x");
            assert!(warnings.iter().any(|text| text.contains("another history")), "{warnings:?}");
            grown.start_old(config("a"), 0);
        }

        // These are the steps of the guide, after which the new servers are started by mistake.
        let forked = grown.cluster.kill("a");
        let stopped = Vec::from_iter(new.iter().map(|&at| (at, grown.cluster.kill(at))));
        grown.cluster.start("a", listing_all("a"), Arc::default());
        grown.assert_whole();
        stopped.into_iter().for_each(|(at, disk)| grown.cluster.start(at, config(at), disk));
        grown.cluster.kill("b");
        grown.cluster.run_for(30);
        assert_eq!(grown.cluster.stored("a", grown.collection), [0, 1]);
        assert_eq!(grown.cluster.metadata("a").collections.len(), 1);

        grown.cluster.start("a", config("a"), forked);
        grown.cluster.run_for(30);
        assert_eq!(grown.cluster.stored("x", grown.collection), [0, 2]);
    }
}

/// All three failed together, so the others need the first server as a witness, and a fork is none.
#[test]
fn servers_that_lost_their_witness_to_a_fork_say_so_and_go_on_once_told_to_do_without_it() {
    for new in [&[][..], &["x", "y"]] {
        let mut grown = Grown::new();
        grown.fork(new, 0);
        grown.start_others();
        grown.cluster.run_for(30);
        let warnings = grown.cluster.warnings("b");
        assert!(warnings.iter().any(|text| text.contains("trellis end-wait")), "{warnings:?}");

        for address in ["b", "c"] {
            grown.cluster.waive(address, without([ServerId(0)]));
        }
        ["b", "c"].iter().for_each(|address| grown.cluster.until_ready(address));
        assert_eq!(grown.cluster.write("b", grown.collection, upsert(3)), WriteOutcome::Saved);
        assert_eq!(grown.cluster.stored("c", grown.collection), [0, 1, 3]);
        if !new.is_empty() {
            assert_eq!(grown.cluster.stored("x", grown.collection), [0, 2]);
        }
    }
}

#[test]
fn a_fork_whose_servers_have_the_same_addresses_takes_in_no_disk_of_the_cluster() {
    let mut grown = Grown::new();
    grown.fork(&["b", "c"], 20);
    grown.cluster.start("c", config("c"), grown.disks[2].clone());
    grown.cluster.run_for(30);
    assert_eq!(grown.cluster.stored("a", grown.collection), [0, 2]);
    let warnings = grown.cluster.warnings("c");
    assert!(warnings.iter().any(|text| text.contains("another history")), "{warnings:?}");

    grown.cluster.kill("b");
    grown.cluster.start("a", listing_all("a"), grown.disks[0].clone());
    grown.start_others();
    grown.cluster.run_for(20);
    grown.assert_whole();
}

#[test]
fn a_disk_from_between_init_and_the_first_start_never_passes_for_the_cluster() {
    for config in [listing_all("a"), config("a")] {
        let mut grown = Grown::new();
        let is_listing = config.join.len() > 1;
        grown.old = Arc::default();
        trellis_node::init(&(grown.old.clone() as _)).unwrap();
        grown.start_old(config, 40);
        assert_eq!(grown.is_ready(), !is_listing);
        grown.start_others();
        if !is_listing {
            grown.cluster.run_for(10);
            assert_ne!(grown.cluster.metadata("a").cluster, grown.cluster.metadata("b").cluster);
            grown.cluster.start("a", listing_all("a"), Arc::default());
        }
        grown.assert_whole();
    }
}

/// With no `join` list, the server has the same disk and settings as one whose cluster never grew.
#[test]
fn a_disk_from_when_the_cluster_had_one_server_does_not_answer_alone() {
    let mut grown = Grown::new();
    // A server that the settings do not name proves nothing, so it is not admitted.
    grown.cluster.start("x", config("x"), Arc::default());
    for _ in 0..2 {
        grown.start_old(config("a"), 40);
        assert!(!grown.is_ready());
        assert_ne!(grown.cluster.write("a", grown.collection, upsert(2)), WriteOutcome::Saved);
    }
    let warnings = grown.cluster.warnings("a");
    assert!(warnings.iter().any(|text| text.contains("restart it with --alone")), "{warnings:?}");
    assert!(grown.was_sent("so it admits nobody"));
    assert!(grown.cluster.kill("x").files().is_empty());
    grown.start_others();
    grown.assert_whole();
}

/// Left in place, the flag would let a later rollback through.
#[test]
fn a_server_of_a_larger_cluster_does_not_run_with_alone() {
    let mut grown = Grown::new();
    grown.cluster.start("a", alone("a"), grown.disks[0].clone());
    grown.cluster.run_for(1);
    assert!(matches!(grown.cluster.hosts["a"].node.failure(), Some(Failure::NotAlone)));
    grown.cluster.start("a", config("a"), grown.disks[0].clone());
    grown.start_others();
    grown.assert_whole();
}

#[test]
fn a_lone_server_grows_though_its_list_has_another_name_for_the_newcomer() {
    let mut grown = Grown::new();
    grown.cluster.alias = Some(("name", "b"));
    grown.start_old(expecting(&["name"]), 3);
    assert!(!grown.is_ready());
    grown.cluster.start("b", config("b"), Arc::default());
    grown.cluster.until_ready("b");
}
