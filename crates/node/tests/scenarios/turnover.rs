//! Servers that come and go while another is down, and an old disk that then meets only that one.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{MetadataCommand, Settings};
use trellis_node::{Config, Reply, Request, WriteOutcome};
use trellis_store::MemoryDisk;
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, LONG_DEAD_S, config, reviving, settings, upsert};

const ALL: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Server b has died, d and e have joined, and c has been asked to drain. Point 2 was saved after that.
struct Turnover {
    cluster: Cluster,
    collection: CollectionId,
    old_of_a: Arc<MemoryDisk>,
    of_b: Arc<MemoryDisk>,
}

impl Turnover {
    fn new() -> Self {
        let add = |cluster: &mut Cluster, address| {
            cluster.start(address, impatient(address), Arc::default());
            cluster.until_ready(address);
        };
        let mut cluster = Cluster::default();
        ALL[..3].iter().for_each(|address| add(&mut cluster, address));
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        cluster.run_for(3);
        let (old_of_a, of_b) = (Arc::new(cluster.hosts["a"].disk.image()), cluster.kill("b"));
        ALL[3..].iter().for_each(|address| add(&mut cluster, address));
        drain(&mut cluster, 2);
        assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
        Self { cluster, collection, old_of_a, of_b }
    }

    /// Cuts the power, and starts a from its old disk beside b and c. Returns the disks of d and e.
    fn go_back(&mut self, empties_c: bool) -> [(&'static str, Arc<MemoryDisk>); 2] {
        let of_c = if empties_c { Arc::default() } else { self.cluster.kill("c") };
        let newcomers = ["d", "e"].map(|address| (address, self.cluster.kill(address)));
        self.cluster.hosts.clear();
        start(&mut self.cluster, "a", self.old_of_a.clone());
        start(&mut self.cluster, "b", self.of_b.clone());
        start(&mut self.cluster, "c", of_c);
        self.cluster.run_for(15);
        newcomers
    }
}

fn impatient(address: &str) -> Config {
    Config { rebuild_after: Duration::from_secs(10), ..config(address) }
}

fn listing_all(address: &str) -> Config {
    Config { join: ALL.map(Into::into).into(), ..impatient(address) }
}

fn start(cluster: &mut Cluster, address: &str, disk: Arc<MemoryDisk>) {
    cluster.start(address, listing_all(address), disk);
}

/// Returns whether the drain has ended.
fn drain(cluster: &mut Cluster, server: u32) -> bool {
    let reply = cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(server))));
    assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
    cluster.run_for(30);
    cluster.metadata("a").has_removed(ServerId(server))
}

#[test]
fn a_server_that_is_emptied_once_its_drain_has_ended_lets_no_old_disk_in() {
    let mut run = Turnover::new();
    let newcomers = run.go_back(run.cluster.metadata("a").has_removed(ServerId(2)));
    assert_ne!(run.cluster.write("a", run.collection, upsert(3)), WriteOutcome::Saved);
    newcomers.into_iter().for_each(|(address, disk)| start(&mut run.cluster, address, disk));
    run.cluster.run_for(15);
    assert!(run.cluster.metadata("d").has_removed(ServerId(2)));
    assert_eq!(run.cluster.stored("a", run.collection), [1, 2]);
}

#[test]
fn a_drain_that_waits_for_a_stale_server_says_so_and_ends_once_that_returns_or_is_drained() {
    for returns in [false, true] {
        let mut run = Turnover::new();
        for address in ["a", "c", "d", "e"] {
            let disk = run.cluster.kill(address);
            start(&mut run.cluster, address, disk);
        }
        run.cluster.run_for(15);
        assert!(!drain(&mut run.cluster, 2));
        let warnings = run.cluster.warnings("d").concat();
        assert!(warnings.contains("the drain of server 2 waits for server 1"), "{warnings}");
        match returns {
            true => start(&mut run.cluster, "b", run.of_b.clone()),
            false => assert!(drain(&mut run.cluster, 1)),
        }
        run.cluster.until("c is removed", |cluster| cluster.metadata("d").has_removed(ServerId(2)));
    }
}

#[test]
fn a_stale_server_that_knows_two_others_holds_no_drain_up_even_after_a_power_cut() {
    let mut cluster = Cluster::of(&ALL[..4]);
    cluster.create();
    cluster.run_for(3);
    cluster.kill("b");
    cluster.start("e", config("e"), Arc::default());
    cluster.until_ready("e");
    cluster.run_for(LONG_DEAD_S);
    for address in ["a", "c", "d", "e"] {
        let disk = cluster.kill(address);
        start(&mut cluster, address, disk);
    }
    cluster.run_for(5);
    assert!(drain(&mut cluster, 2));
}

/// To a, b and c this is a power cut from which one of three returns empty. Only a marker can tell.
#[test]
#[should_panic(expected = "known issue 118")]
fn known_issue_118_a_server_that_is_emptied_before_its_drain_has_ended_lets_no_old_disk_in() {
    let mut run = Turnover::new();
    run.go_back(true);
    let outcome = run.cluster.write("a", run.collection, upsert(3));
    assert_ne!(outcome, WriteOutcome::Saved, "known issue 118");
}

#[test]
fn the_servers_that_a_fork_never_knew_keep_their_history_until_an_operator_chooses_it() {
    for (gap_s, creates) in [(0, 0), (1, 0), (15, 0), (0, 1), (0, 30)] {
        let mut run = Turnover::new();
        let newcomers = run.go_back(true);
        let Turnover { mut cluster, collection, .. } = run;
        assert_eq!(cluster.write("a", collection, upsert(3)), WriteOutcome::Saved);
        for name in (0..creates).map(|number| format!("forked-{number}")) {
            cluster.ask("a", Request::Create(Settings { name, ..settings() }));
        }
        for (address, disk) in newcomers {
            start(&mut cluster, address, disk);
            cluster.run_for(gap_s);
        }
        cluster.run_for(15);

        let warnings = ["b", "d"].map(|address| cluster.warnings(address)).concat().join("\n");
        let case = format!("{gap_s}, {creates}: {warnings}");
        let has_set_aside = |id| warnings.contains(&format!("server {id} has set aside"));
        assert!(!has_set_aside(3) && !has_set_aside(4), "{case}");
        assert!(warnings.contains("Two histories"), "{case}");

        let mut disks = ALL.map(|address| cluster.kill(address));
        disks[..3].fill_with(Arc::default);
        for (address, disk) in ALL.into_iter().zip(disks) {
            cluster.start_waiving(address, listing_all(address), disk, reviving());
        }
        cluster.run_for(20);
        assert_eq!(cluster.write("d", collection, upsert(4)), WriteOutcome::Saved, "{case}");
        assert_eq!(cluster.stored("b", collection), [1, 2, 4], "{case}");
    }
}
