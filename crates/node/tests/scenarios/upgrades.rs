//! Clusters of mixed builds. The builds are all this one, but claim different ranges of formats.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Config, Node, Reply, Request, WriteOutcome};
use trellis_store::Faults;
use trellis_types::ServerId;
use trellis_types::format::FormatVersion;

use crate::cluster::{Cluster, LONG_DEAD_S, config, upsert};
use crate::migration::marks;

const OLD: RangeInclusive<u16> = 10..=10;
const NEW: RangeInclusive<u16> = 10..=11;
const ALL: [&str; 4] = ["a", "b", "c", "d"];
const FINALIZE_AFTER_S: u64 = 20;

fn config_with(address: &str, formats: RangeInclusive<u16>) -> Config {
    let mut config = config(address);
    config.finalize_after = Duration::from_secs(FINALIZE_AFTER_S);
    config.server.build.formats = FormatVersion(*formats.start())..=FormatVersion(*formats.end());
    config
}

impl Cluster {
    fn of_old_builds() -> Self {
        let mut cluster = Self::default();
        for address in ALL {
            cluster.start(address, config_with(address, OLD), Arc::default());
            cluster.until_ready(address);
        }
        cluster
    }

    fn roll(&mut self, addresses: &[&str], formats: RangeInclusive<u16>) {
        for address in addresses {
            let disk = self.kill(address);
            self.start(address, config_with(address, formats.clone()), disk);
            self.until_ready(address);
        }
    }

    fn format_after_long_enough(&mut self) -> u16 {
        self.run_for(2 * FINALIZE_AFTER_S);
        self.metadata("a").format().0
    }

    fn change(&mut self, command: MetadataCommand) {
        let reply = self.ask("a", Request::Change(command));
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
    }

    /// Runs until a server has stopped by itself, and returns why.
    fn until_failed(&mut self, address: &str) -> String {
        self.until("it stops", |cluster| cluster.hosts[address].node.failure().is_some());
        self.hosts[address].node.failure().unwrap().to_string()
    }
}

#[test]
fn the_format_rises_some_time_after_the_last_server_is_upgraded_and_not_before() {
    let mut cluster = Cluster::of_old_builds();
    let collection = cluster.create();
    cluster.roll(&ALL[..3], NEW);
    assert_eq!(cluster.format_after_long_enough(), 10);
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);

    cluster.roll(&ALL[3..], NEW);
    cluster.run_for(FINALIZE_AFTER_S / 2);
    cluster.roll(&ALL, OLD);
    assert_eq!(cluster.format_after_long_enough(), 10);

    cluster.roll(&ALL, NEW);
    assert_eq!(cluster.format_after_long_enough(), 11);
    for host in cluster.hosts.values() {
        assert_eq!((host.view.format.0, marks(&host.disk)), (11, vec!["format-11".to_owned()]));
    }
    assert_eq!(cluster.stored("d", collection), [1]);
}

#[test]
fn a_server_that_is_down_holds_the_format_back_until_it_returns_or_is_drained() {
    for (last_build, is_drained) in [(OLD, true), (NEW, true), (NEW, false)] {
        let mut cluster = Cluster::of_old_builds();
        cluster.roll(&["d"], last_build);
        cluster.run_for(2);
        let disk = cluster.kill("d");
        cluster.run_for(LONG_DEAD_S);
        cluster.roll(&ALL[..3], NEW);
        assert_eq!(cluster.format_after_long_enough(), 10);
        match is_drained {
            true => cluster.change(MetadataCommand::Drain(ServerId(3))),
            false => cluster.start("d", config_with("d", NEW), disk),
        }
        assert_eq!(cluster.format_after_long_enough(), 11);
    }
}

#[test]
fn the_wait_for_a_new_format_starts_again_when_a_server_returns_however_soon() {
    for (address, down_s) in [("d", FINALIZE_AFTER_S), ("a", FINALIZE_AFTER_S), ("d", 0), ("a", 0)]
    {
        let mut cluster = Cluster::of_old_builds();
        cluster.roll(&ALL, NEW);
        cluster.run_for(FINALIZE_AFTER_S / 2);
        let disk = cluster.kill(address);
        cluster.run_for(down_s);
        cluster.start(address, config_with(address, NEW), disk);
        cluster.run_for(FINALIZE_AFTER_S - 1);
        assert_eq!(cluster.metadata("b").format().0, 10, "{address} was down for {down_s} s");
        assert_eq!(cluster.format_after_long_enough(), 11);
    }
}

#[test]
fn an_operator_can_hold_the_format_back() {
    let mut cluster = Cluster::of_old_builds();
    cluster.change(MetadataCommand::HoldFormat(true));
    cluster.roll(&ALL, NEW);
    assert_eq!(cluster.format_after_long_enough(), 10);
    // A leader may have proposed this just before the hold.
    let late = cluster.ask("a", Request::Change(MetadataCommand::Finalize(FormatVersion(11))));
    assert!(matches!(late, Reply::Failed(_)), "{late:?}");

    cluster.change(MetadataCommand::HoldFormat(false));
    cluster.run_for(3);
    assert_eq!(cluster.metadata("a").format().0, 11);
}

#[test]
fn a_build_refuses_a_disk_that_is_too_new_or_too_old_and_leaves_it_as_it_is() {
    let mut cluster = Cluster::of_old_builds();
    cluster.roll(&ALL, NEW);
    assert_eq!(cluster.format_after_long_enough(), 11);
    let disk = cluster.kill("b");
    let files = disk.files();
    for formats in [OLD, 12..=13] {
        let error = Node::open(config_with("b", formats), disk.clone(), 0, cluster.now).err();
        let error = error.expect("a refusal").to_string();
        assert!(error.contains("its files are in format 11"), "{error}");
    }
    assert!(disk.files() == files);
}

#[test]
fn a_build_that_cannot_read_the_clusters_format_stops_instead_of_joining() {
    let mut cluster = Cluster::of_old_builds();
    let from_before = Arc::new(cluster.hosts["d"].disk.image());
    cluster.roll(&ALL, NEW);
    assert_eq!(cluster.format_after_long_enough(), 11);
    cluster.kill("d");
    let attempts = [
        ("d", OLD, from_before),
        ("d", OLD, Arc::default()),
        ("e", OLD, Arc::default()),
        ("e", 12..=13, Arc::default()),
    ];
    for (address, formats, disk) in attempts {
        cluster.start(address, config_with(address, formats), disk);
        let reason = cluster.until_failed(address);
        assert!(reason.contains("the cluster is in format 11"), "{reason}");
        assert!(!marks(&cluster.kill(address)).contains(&"format-11".to_owned()));
    }
    assert_eq!(cluster.metadata("a").servers.len(), ALL.len());
}

#[test]
fn a_server_uses_a_new_format_only_once_its_disk_is_marked_with_it() {
    let mut cluster = Cluster::of_old_builds();
    cluster.roll(&ALL, NEW);
    cluster.hosts["d"].disk.set_faults(Faults { full: true, ..Faults::default() });
    assert_eq!(cluster.format_after_long_enough(), 11);
    assert_eq!((cluster.metadata("d").format().0, cluster.hosts["d"].view.format.0), (11, 10));

    cluster.hosts["d"].disk.set_faults(Faults::default());
    cluster.until("it uses the format", |cluster| cluster.hosts["d"].view.format.0 == 11);
}
