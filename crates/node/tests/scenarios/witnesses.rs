//! A restarted server's wait for its witnesses, with and without the setting `require_witness`.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{ClusterSettings, MetadataCommand, Settings};
use trellis_node::{Config, Input, Reply, Request, RequestId, WriteOutcome};
use trellis_types::ServerId;
use trellis_types::format::FormatVersion;

use crate::cluster::{Cluster, LONG_DEAD_S, config, reviving, settings, upsert, without};

pub fn require_witness(cluster: &mut Cluster, require_witness: bool) {
    let command = MetadataCommand::Configure(ClusterSettings { require_witness });
    assert!(matches!(cluster.ask("a", Request::Change(command)), Reply::Changed { .. }));
    cluster.run_for(1);
}

pub fn is_ready(cluster: &Cluster, address: &str) -> bool {
    cluster.hosts[address].api_view.as_ref().is_some_and(|api_view| api_view.ready)
}

pub fn restart(cluster: &mut Cluster, address: &str, config: Config) {
    let disk = cluster.kill(address);
    cluster.start(address, config, disk);
}

/// Server f does not vote on the metadata, so its log stands still while the setting is turned on.
/// Server e therefore cannot tell that f's disk is old. It can only tell f of the setting.
#[test]
fn a_disk_from_before_the_setting_was_turned_on_waits_for_its_witness_too() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    cluster.create();
    let create = Request::Create(Settings { name: "on-d-e-f".into(), ..settings() });
    let Reply::Changed { collection: Some(collection), .. } = cluster.ask("a", create) else {
        panic!("not created")
    };
    cluster.run_for(5);
    let old = cluster.hosts["f"].disk.image();
    require_witness(&mut cluster, true);

    // Server e is only cut off, so it has no wait of its own that would hold f back.
    let others = ["a", "b", "c", "d", "f"];
    cluster.cuts = others.iter().flat_map(|&other| [("e", other), (other, "e")]).collect();
    cluster.run_for(3);
    assert_eq!(cluster.write("f", collection, upsert(1)), WriteOutcome::Saved);
    let disks = others.map(|address| cluster.kill(address));
    cluster.cuts.clear();
    cluster.start("f", config("f"), Arc::new(old));
    // Server f must wait both while copies of the metadata do not reach it, and after one has.
    for lost_text in [Some("on-d-e-f"), None] {
        cluster.lost_text = lost_text;
        cluster.run_for(40);
        assert_ne!(cluster.write("f", collection, upsert(2)), WriteOutcome::Saved);
    }

    for (address, disk) in others.into_iter().zip(disks).take(4) {
        cluster.start(address, config(address), disk);
    }
    cluster.until_ready("f");
    assert!(cluster.stored("f", collection).contains(&1));
}

#[test]
fn a_restarted_server_names_a_dead_witness_and_waits_until_an_operator_does_without_it() {
    type WayOut = fn(&mut Cluster);
    let ways_out: [WayOut; 3] = [
        |cluster| cluster.start("e", config("e"), Arc::default()),
        |cluster| require_witness(cluster, false),
        |cluster| cluster.waive("d", without([ServerId(4)])),
    ];
    for way_out in ways_out {
        let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]);
        cluster.create();
        require_witness(&mut cluster, true);
        cluster.kill("e");
        cluster.run_for(LONG_DEAD_S);
        restart(&mut cluster, "d", config("d"));
        cluster.run_for(40);
        assert!(!is_ready(&cluster, "d"));
        let warnings = cluster.warnings("a");
        let names_both = |text: &String| text.contains("server 3 takes no part until server 4");
        assert!(warnings.iter().any(names_both), "{warnings:?}");

        way_out(&mut cluster);
        cluster.until_ready("d");
    }
}

/// Server c is emptied in the same step as it is upgraded. On a twin volume it is a stand-in once upgraded.
#[test]
fn a_volume_that_an_older_build_has_named_is_not_new_after_the_upgrade() {
    let newer = |volume| Config { volume, volume_in_format_8: Some(0), ..config("c") };
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c"] {
        let mut older = config(address);
        older.server.build.formats = FormatVersion::FLOOR..=FormatVersion::PRECONDITIONS;
        cluster.start(address, older, Arc::default());
        cluster.until_ready(address);
    }
    for (volume, is_the_same) in [(1, true), (2, false)] {
        cluster.run_for(3);
        ["a", "b"].into_iter().for_each(|address| restart(&mut cluster, address, config(address)));
        cluster.start("c", newer(volume), Arc::default());
        cluster.run_for(10);
        assert_eq!(is_ready(&cluster, "a"), is_the_same);
        restart(&mut cluster, "c", newer(volume));
    }
}

#[test]
fn a_dead_server_that_has_been_drained_is_not_waited_for() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    cluster.create();
    require_witness(&mut cluster, true);
    cluster.kill("d");
    cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(3))));
    cluster.until("it is removed", |cluster| cluster.metadata("a").has_removed(ServerId(3)));
    restart(&mut cluster, "b", config("b"));
    cluster.until_ready("b");
}

#[test]
fn a_restarted_server_does_not_wait_for_metadata_that_its_only_holder_has_lost() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    require_witness(&mut cluster, true);
    let of_c = cluster.kill("c");
    cluster.run_for(2);
    let [of_a, of_b] = ["a", "b"].map(|address| Arc::new(cluster.hosts[address].disk.image()));
    cluster.sent.clear();
    require_witness(&mut cluster, true);

    // Late messages tell b of a version that no disk has any more.
    let late = std::mem::take(&mut cluster.sent);
    for (address, disk) in [("a", of_a), ("b", of_b), ("c", of_c)] {
        cluster.start(address, config(address), disk);
    }
    late.into_iter().for_each(|message| cluster.give("b", Input::Message(message)));
    cluster.run_for(10);
    // A change needs b's vote, since b has taken a's disk for an old one.
    require_witness(&mut cluster, true);
}

/// Server a shares no group with f, so it can be emptied without a partition's losing two disks.
#[test]
fn an_emptied_server_that_rejoins_through_an_old_disk_does_not_let_it_take_part() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    cluster.create();
    let create = Request::Create(Settings { name: "on-d-e-f".into(), ..settings() });
    let Reply::Changed { collection: Some(collection), .. } = cluster.ask("a", create) else {
        panic!("not created")
    };
    cluster.run_for(5);
    let old = cluster.hosts["f"].disk.image();

    let others = ["a", "b", "c", "d", "f"];
    cluster.cuts = others.iter().flat_map(|&other| [("e", other), (other, "e")]).collect();
    cluster.run_for(3);
    assert_eq!(cluster.write("f", collection, upsert(1)), WriteOutcome::Saved);
    let disks = others.map(|address| cluster.kill(address));
    cluster.start("f", config("f"), Arc::new(old));
    cluster.start("a", Config { join: vec!["f".into()], ..config("a") }, Arc::default());
    cluster.run_for(40);
    cluster.cuts.clear();
    cluster.run_for(5);
    assert_ne!(cluster.write("f", collection, upsert(2)), WriteOutcome::Saved);

    for (address, disk) in others.into_iter().zip(disks).skip(1).take(3) {
        cluster.start(address, config(address), disk);
    }
    cluster.until_ready("f");
    assert!(cluster.stored("f", collection).contains(&1));
}

#[test]
fn by_default_a_restart_waits_for_a_server_that_has_just_died_and_not_for_one_long_dead() {
    for dead_for_s in [0, LONG_DEAD_S] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        cluster.kill("c");
        cluster.run_for(dead_for_s);
        restart(&mut cluster, "b", config("b"));
        if dead_for_s == 0 {
            cluster.run_for(40);
            let warnings = cluster.warnings("a");
            let names_both = |text: &String| text.contains("server 1 takes no part until server 2");
            assert!(!is_ready(&cluster, "b") && warnings.iter().any(names_both), "{warnings:?}");
            cluster.waive("b", without([ServerId(2)]));
        }
        cluster.run_for(2);
        assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
    }
}

/// Server f returns with no replica left, which would make it the first choice for any new one.
#[test]
fn a_server_that_waits_for_a_dead_witness_is_given_no_replicas() {
    let impatient = |address| Config { rebuild_after: Duration::from_secs(3), ..config(address) };
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c", "d", "e", "f"] {
        cluster.start(address, impatient(address), Arc::default());
        cluster.until_ready(address);
    }
    let create = |cluster: &mut Cluster, name: &str| {
        let create = Request::Create(Settings { name: name.into(), ..settings() });
        let reply = cluster.ask("a", create);
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
        cluster.run_for(3);
    };
    ["on-a-b-c", "on-d-e-f"].into_iter().for_each(|name| create(&mut cluster, name));
    require_witness(&mut cluster, true);
    let disk = cluster.kill("f");
    cluster.run_for(LONG_DEAD_S);
    cluster.kill("e");
    cluster.start("f", impatient("f"), disk);
    cluster.run_for(10);
    create(&mut cluster, "later");

    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!("no status") };
    let waits = |text: &String| text.contains("`trellis end-wait 5 --without 4`");
    assert!(status.warnings.iter().any(waits), "{:?}", status.warnings);
    assert!(!status.warnings.concat().contains("--memory"), "{:?}", status.warnings);
    for &partition in status.metadata.partitions.keys() {
        let placement = status.metadata.placement(partition);
        assert!(placement.len() == 3 && placement.iter().all(|s| s.0 < 4), "{placement:?}");
    }
}

#[test]
fn a_server_that_returns_does_not_wait_for_one_that_has_died_since_even_during_a_drain() {
    for drained in [None, Some(3), Some(4), Some(5)] {
        let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
        cluster.create();
        cluster.ask("a", Request::Create(Settings { name: "on-d-e-f".into(), ..settings() }));
        cluster.run_for(3);
        let disk = cluster.kill("f");
        cluster.run_for(LONG_DEAD_S);
        cluster.kill("e");
        if let Some(server) = drained.map(ServerId) {
            let reply = cluster.ask("a", Request::Change(MetadataCommand::Drain(server)));
            assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
        }
        cluster.run_for(2);
        cluster.start("f", config("f"), disk);
        cluster.run_for(2);
        let groups = cluster.hosts["f"].node.inspect().unwrap().0;
        assert!(groups.is_admitted(), "{drained:?}");
    }
}

/// A change to the metadata takes effect as soon as it is committed. One of its two holders is cut off at
/// each moment in turn and is rolled back. The other may vouch for it, and is then away.
#[test]
fn a_collection_that_a_server_has_listed_survives_a_rollback_although_it_was_not_acknowledged() {
    let lists = |cluster: &Cluster, address: &str| {
        let mut collections = cluster.metadata(address).collections.values();
        collections.any(|collection| collection.name == settings().name)
    };
    let both_ways = |one, other| [(one, other), (other, one)];
    let mut listed = 0;
    for [old, holder, third] in [["a", "b", "c"], ["b", "c", "a"], ["c", "a", "b"]] {
        for steps in 0..8 {
            let mut cluster = Cluster::of(&["a", "b", "c"]);
            cluster.run_for(3);
            cluster.cuts = [both_ways(third, old), both_ways(third, holder)].concat();
            cluster.run_for(3);
            let image = cluster.hosts[old].disk.image();
            cluster.give(old, Input::Request(RequestId(0), Request::Create(settings())));
            (0..steps).for_each(|_| cluster.step());
            cluster.cuts.push((old, holder));
            (0..5).for_each(|_| cluster.step());
            let was_listed = lists(&cluster, old) || lists(&cluster, holder);
            listed += usize::from(was_listed);

            cluster.kill(old);
            cluster.cuts = both_ways(third, holder).into();
            cluster.start(old, config(old), Arc::new(image));
            (0..15).for_each(|_| cluster.step());
            cluster.cuts.extend(both_ways(old, holder));
            cluster.run_for(5);
            cluster.cuts.clear();
            cluster.run_for(20);
            for address in [old, holder, third] {
                assert!(!was_listed || lists(&cluster, address), "{old} after {steps} steps");
                assert_eq!(cluster.warnings(address), [""; 0]);
            }
        }
    }
    assert!(listed > 0, "the trial did too little");
}

/// Server f has no vote on the metadata, but has its only copy that lists the collection.
#[test]
fn the_metadata_is_not_revived_while_a_server_that_may_have_a_newer_copy_is_down() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    cluster.create();
    let stale = cluster.kill("a");
    cluster.run_for(3);
    let create = Request::Create(Settings { name: "later".into(), ..settings() });
    assert!(matches!(cluster.ask("b", create), Reply::Changed { .. }));
    cluster.run_for(3);

    let newest = cluster.kill("f");
    for address in ["b", "c", "d", "e"] {
        cluster.start_waiving(address, config(address), Arc::default(), reviving());
    }
    cluster.start_waiving("a", config("a"), stale, reviving());
    cluster.run_for(20);
    cluster.start_waiving("f", config("f"), newest, reviving());
    cluster.run_for(20);
    for address in ["a", "f"] {
        assert!(cluster.metadata(address).collection_named("later").is_some());
    }
    require_witness(&mut cluster, false);
}
