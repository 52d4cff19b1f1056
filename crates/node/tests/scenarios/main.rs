//! Scripted scenarios for a cluster of nodes, which cover cases that random faults seldom reach.

mod checkpoints;
mod cluster;
mod copies;
mod damaged_logs;
mod dead_servers;
mod drains;
mod erasure;
mod families;
mod family_revivals;
mod far_groups;
mod fills;
mod frames;
mod freshness;
mod generations;
mod golden;
mod identity;
mod kept_replicas;
mod lone_disks;
mod long_logs;
mod markers;
mod memory;
mod migration;
mod outdated_volumes;
mod payload_changes;
mod replacements;
mod restarts;
mod revival;
mod revival_order;
mod salvage;
mod scrub;
mod serving;
mod slow_links;
mod stalled_disks;
mod stalled_links;
mod starvation;
mod summaries;
mod turnover;
mod unreadable;
mod upgrades;
mod waivers;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{
    Config, Error, Growth, Input, Node, Operation, Refusal, Reply, Request, Write, WriteOutcome,
    WritePathReply,
};
use trellis_store::{Disk, Faults, MemoryDisk, PAGE_BYTES};
use trellis_types::{Moment, PointKey, ServerId};

use self::cluster::{Cluster, LONG_DEAD_S, config, reviving, settings, upsert, without};

#[test]
fn a_server_that_cannot_be_reached_at_the_address_it_gives_is_not_admitted() {
    let mut cluster = Cluster::of(&["a"]);
    cluster.start("b", config("nowhere"), Arc::default());
    cluster.run_for(5);
    assert_eq!(cluster.metadata("a").servers.len(), 1);
}

#[test]
fn the_first_of_a_join_list_founds_nothing_until_most_of_the_list_are_known_to_be_new() {
    let listed =
        |endpoint| Config { join: ["a", "b", "c"].map(Into::into).into(), ..config(endpoint) };
    let mut cluster = Cluster::default();
    cluster.start("a", listed("a"), Arc::default());
    cluster.run_for(30);
    assert!(cluster.hosts["a"].api_view.is_none());
    cluster.start("c", listed("c"), Arc::default());
    cluster.until_ready("c");
}

#[test]
fn every_server_takes_writes_while_one_link_is_broken() {
    for cuts in [&[("a", "b"), ("b", "a")][..], &[("a", "c")], &[("c", "a")], &[("b", "c")]] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        cluster.cuts = cuts.to_vec();
        cluster.run_for(2);
        for (id, address) in (0..30).zip(["a", "b", "c"].into_iter().cycle()) {
            assert_eq!(
                cluster.write(address, collection, upsert(id)),
                WriteOutcome::Saved,
                "{cuts:?}"
            );
        }
    }
}

#[test]
fn a_partition_whose_two_live_servers_have_one_vote_between_them_refuses_writes_at_once() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    let collection = cluster.create();
    let metadata = cluster.metadata("a");
    let placement = &metadata.partitions.first_key_value().unwrap().1.placement;
    let addresses = placement.iter().map(|server| metadata.servers[server].endpoint.to_string());
    let [sound, wiped, dead] = <[_; 3]>::try_from(Vec::from_iter(addresses)).unwrap();
    cluster.kill(&dead);
    cluster.kill(&wiped);
    let join = vec![sound.as_str().into()];
    cluster.start(&wiped, Config { join, ..config(&wiped) }, Arc::default());
    cluster.run_for(6);

    let began = cluster.now;
    let outcomes = Vec::from_iter((0..30).map(|id| cluster.write(&sound, collection, upsert(id))));
    assert!(outcomes.iter().any(|o| matches!(o, WriteOutcome::Refused(Refusal::NoMajority(_)))));
    assert!(cluster.now - began < Duration::from_secs(3), "{outcomes:?}");
}

#[test]
fn the_count_of_a_partition_that_is_down_is_the_last_known_and_says_so() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let metadata = cluster.metadata("a");
    let placement = &metadata.partitions.first_key_value().unwrap().1.placement;
    let mut servers = Vec::from_iter(&metadata.servers);
    servers.sort_by_key(|(id, _)| placement.contains(id));
    let addresses = Vec::from_iter(servers.iter().map(|(_, server)| server.endpoint.to_string()));
    for (victim, is_current) in addresses[1..].iter().zip([true, false, false]) {
        cluster.kill(victim);
        cluster.run_for(3);
        let Reply::Status(status) = cluster.ask(&addresses[0], Request::Status) else {
            panic!("no status")
        };
        let partition = &status.partitions[0];
        assert_eq!((partition.count, partition.count_is_current), (1, is_current));
    }
}

#[test]
fn a_server_that_has_not_heard_of_new_partitions_does_not_call_its_count_current() {
    let mut cluster = Cluster::default();
    let growth = Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 100 });
    for address in ["a", "b", "c", "d"] {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    cluster.cuts = ["a", "b", "c"].into_iter().flat_map(|to| [("d", to), (to, "d")]).collect();
    cluster.hung_disk = Some("d");
    (0..100)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    cluster.until("vectors have moved to new partitions", |cluster| {
        let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
        layout.partitions.len() > 1 && layout.version.is_stable()
    });

    // Server d hears its peers again, but cannot save their metadata and so keeps using its own.
    cluster.cuts.clear();
    for _ in 0..100 {
        let Reply::Status(status) = cluster.ask("d", Request::Status) else { panic!("no status") };
        let count: u64 = status.partitions.iter().map(|partition| partition.count).sum();
        let is_current = status.partitions.iter().all(|partition| partition.count_is_current);
        assert!(count == 100 || !is_current, "{count} is called current");
    }
}

#[test]
fn a_count_that_is_called_current_is_exact_however_vectors_move() {
    let mut cluster = Cluster::default();
    let growth = Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 100 });
    for address in ["a", "b", "c", "d"] {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    (0..100)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    let give_up = cluster.now + std::time::Duration::from_secs(60);
    loop {
        let Reply::Status(status) = cluster.ask("d", Request::Status) else { panic!("no status") };
        let count: u64 = status.partitions.iter().map(|partition| partition.count).sum();
        let is_current = status.partitions.iter().all(|partition| partition.count_is_current);
        assert!(count == 100 || !is_current, "{count} is called current");
        let layout = cluster.metadata("d").collections[&collection].layout.as_ref().unwrap();
        if is_current && layout.partitions.len() > 1 && layout.version.is_stable() {
            return;
        }
        assert!(cluster.now < give_up, "the count never became current");
    }
}

#[test]
fn cells_merge_once_a_collection_has_emptied_though_its_last_deletes_are_too_few_for_a_plan() {
    let mut cluster = Cluster::default();
    let growth = Some(Growth { min_writes: 200, reassignments_per_s: 2000, magnification: 10 });
    for address in ["a", "b", "c"] {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let cells = |cluster: &Cluster| {
        cluster.hosts["a"].api_view.as_ref().unwrap().layouts[&collection].router.cells_in_use()
    };
    let upserts = Operation::Write((0..400).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, upserts, Duration::from_secs(5)));
    cluster.run_for(10);
    let full = cells(&cluster);
    assert!(full > 30, "{full} cells");

    for id in (0..400).filter(|id| id % 10 != 0) {
        assert_eq!(
            cluster.write("a", collection, Write::Delete { id: id.into() }),
            WriteOutcome::Saved
        );
        cluster.run_for(u64::from(id % 40 == 1));
    }
    cluster.run_for(15);
    assert!(cells(&cluster) < full / 2, "{} of {full} cells are left", cells(&cluster));
}

#[test]
fn no_vector_moves_to_a_partition_in_fewer_zones_because_a_zone_is_down() {
    let mut cluster = Cluster::default();
    let zoned = |address: &str| {
        let growth =
            Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 100 });
        let mut config = Config { growth, ..config(address) };
        config.server.zone = Some(address[..1].into());
        config
    };
    for address in ["a", "a2", "b", "b2", "c"] {
        cluster.start(address, zoned(address), Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let disk = cluster.kill("c");
    cluster.run_for(3);
    (0..100)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    cluster.run_for(20);

    cluster.start("c", zoned("c"), disk);
    cluster.until("it has new partitions", |cluster| cluster.metadata("a").partitions.len() > 1);
    let metadata = cluster.metadata("a");
    let only_server_in_c = metadata.server_at("c").unwrap();
    assert!(metadata.partitions.values().all(|p| p.placement.contains(&only_server_in_c)));
}

#[test]
fn a_replica_with_lost_blobs_is_repaired_and_keeps_voting_while_another_is_dead() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::default();
        for (address, log_bytes) in [("a", 1 << 30), ("b", 16 << 10), ("c", 1 << 30)] {
            // Only `b` takes checkpoints, so no peer has its blobs.
            cluster.start(address, Config { log_bytes, ..config(address) }, Arc::default());
            cluster.until_ready(address);
        }
        let collection = cluster.create();
        let save = |cluster: &mut Cluster, ids: std::ops::Range<u64>| {
            ids.for_each(|id| {
                assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved)
            });
        };
        save(&mut cluster, 0..100);
        let third = cluster.kill("c");
        cluster.run_for(LONG_DEAD_S);

        let blobs = |disk: &MemoryDisk| {
            Vec::from_iter(
                disk.list().unwrap().into_iter().filter(|name| name.starts_with("blob-")),
            )
        };
        let disk = if is_restarted { cluster.kill("b") } else { cluster.hosts["b"].disk.clone() };
        assert!(!blobs(&disk).is_empty());
        blobs(&disk).iter().for_each(|name| disk.spoil(name, 9));
        if is_restarted {
            cluster.start("b", config("b"), disk);
            cluster.run_for(2);
        }
        save(&mut cluster, 100..200);
        cluster.run_for(15);

        let disk = cluster.kill("b");
        cluster.kill("a");
        // Only a could confirm that b's disk is current, and the test is that b alone has the data.
        cluster.start_waiving("b", config("b"), disk, without([ServerId(0)]));
        cluster.start_waiving("c", config("c"), third, without([ServerId(0)]));
        cluster.run_for(10);
        let get = Request::Operate(
            collection,
            Operation::Get((0..200).map(PointKey::integer).collect()),
            Duration::from_secs(5),
        );
        assert!(
            matches!(cluster.ask("c", get), Reply::Operated(WritePathReply::Found(found)) if found.len() == 200)
        );
    }
}

#[test]
fn a_server_that_moves_to_another_address_keeps_its_id_and_its_replicas() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    let disk = cluster.kill("b");
    cluster.start("d", config("d"), disk);
    cluster.until("all know", |cluster| cluster.metadata("c").server_at("d") == Some(ServerId(1)));
    cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.write("d", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn a_write_whose_sync_fails_is_not_acknowledged_and_the_server_recovers_with_its_disk() {
    let mut cluster = Cluster::of(&["a"]);
    let collection = cluster.create();
    cluster.hosts["a"].disk.set_faults(Faults { fail_syncs: true, ..Faults::default() });
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Unknown);
    cluster.run_for(3);
    assert!(cluster.hosts["a"].api_view.is_none());

    cluster.hosts["a"].disk.set_faults(Faults::default());
    cluster.until_ready("a");
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
}

#[test]
fn a_collection_can_be_deleted_when_every_disk_is_full() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    let full = Faults { full: true, ..Faults::default() };
    cluster.hosts.values().for_each(|host| host.disk.set_faults(full));
    cluster.run_for(2);
    let outcome = cluster.write("b", collection, upsert(1));
    assert!(matches!(outcome, WriteOutcome::Refused(Refusal::DiskFull(_))), "{outcome:?}");

    let reply = cluster.ask("b", Request::Change(MetadataCommand::Drop(collection)));
    assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
    cluster.until("all know", |cluster| cluster.metadata("c").collections.is_empty());
}

#[test]
fn a_lone_server_with_a_damaged_log_refuses_to_start_rather_than_start_empty() {
    let mut cluster = Cluster::of(&["a"]);
    cluster.create();
    let disk = cluster.kill("a");
    disk.flip_bit("log-000000000000", 200);
    let error = Node::open(config("a"), disk, 0, Moment::ZERO).err().unwrap();
    assert!(error.to_string().contains("restore its data directory"), "{error}");
}

#[test]
fn a_server_whose_memory_is_full_refuses_new_vectors_but_still_deletes() {
    let mut cluster = Cluster::default();
    let mut small = config("a");
    small.server.memory_bytes = 100_000;
    cluster.start("a", small, Arc::default());
    cluster.until_ready("a");
    let collection = cluster.create();
    let mut outcomes = (0..2000).map(|id| cluster.write("a", collection, upsert(id)));
    assert_eq!(outcomes.next(), Some(WriteOutcome::Saved));
    assert!(
        outcomes.any(|outcome| outcome == WriteOutcome::Refused(Refusal::MemoryFull(ServerId(0))))
    );
    assert_eq!(cluster.write("a", collection, Write::Delete { id: 0.into() }), WriteOutcome::Saved);
}

#[test]
fn an_import_is_aborted_when_its_importer_is_dropped_or_its_server_restarts() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let reserve = |importer: &Arc<()>| Request::Reserve {
        settings: settings(),
        importer: Arc::downgrade(importer),
    };
    let is_free = |cluster: &Cluster| cluster.metadata("a").collections.is_empty();

    let first = Arc::new(());
    assert!(matches!(cluster.ask("b", reserve(&first)), Reply::Changed { .. }));
    cluster.run_for(30);
    assert!(matches!(cluster.ask("c", reserve(&first)), Reply::Failed(Error::NameTaken)));
    drop(first);
    cluster.until("the name is free", is_free);

    let second = Arc::new(());
    assert!(matches!(cluster.ask("b", reserve(&second)), Reply::Changed { .. }));
    let disk = cluster.kill("b");
    cluster.start("b", config("b"), disk);
    cluster.until("the name is free again", is_free);
}

#[test]
fn a_message_that_is_cut_short_or_from_another_cluster_changes_nothing() {
    let mut other = Cluster { counter: 100, ..Cluster::default() };
    for address in ["a", "b", "c"] {
        other.start(address, config(address), Arc::default());
        other.until_ready(address);
    }
    other.create();

    let mut cluster = Cluster::of(&["a", "b"]);
    let collection = cluster.create();
    let before = cluster.metadata("b").clone();
    let own = cluster.sent.clone();
    let cut_short =
        own.iter().flat_map(|message| (0..message.len()).map(|len| message.slice(..len)));
    for message in cut_short.chain(other.sent) {
        cluster.give("b", Input::Message(message));
    }
    assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
    assert_eq!(*cluster.metadata("b"), before);
}

#[test]
fn a_write_that_meets_a_damaged_directory_waits_for_the_next_leader() {
    for victim in ["a", "b", "c"] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        let writes = (0..5000).map(upsert).collect();
        let timeout = Duration::from_secs(50);
        cluster.ask("a", Request::Operate(collection, Operation::Write(writes), timeout));
        cluster.run_for(5);
        let disk = &cluster.hosts[victim].disk;
        for blob in disk.list().unwrap().into_iter().filter(|name| name.starts_with("blob")) {
            let pages = (0..disk.open(&blob).unwrap().size_bytes().unwrap()).step_by(PAGE_BYTES);
            pages.for_each(|offset| disk.spoil(&blob, 8 * offset));
        }
        for id in (0..5000).step_by(500) {
            assert_eq!(
                cluster.write("a", collection, Write::Delete { id: id.into() }),
                WriteOutcome::Saved
            );
        }
    }
}

#[test]
fn a_server_stays_ready_through_a_short_lapse_of_its_leases_but_not_through_a_long_one() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    cluster.create();
    let metadata = cluster.metadata("a");
    let placement = &metadata.partitions.first_key_value().unwrap().1.placement;
    let addresses = placement.iter().map(|server| metadata.servers[server].endpoint.to_string());
    let [left, gone @ ..] = <[_; 3]>::try_from(Vec::from_iter(addresses)).unwrap();
    gone.iter().for_each(|address| drop(cluster.kill(address)));
    for is_ready in [true, false] {
        cluster.run_for(3);
        assert_eq!(cluster.hosts[&left].api_view.as_ref().unwrap().ready, is_ready);
    }
}

#[test]
fn two_histories_are_reported_and_kept_until_an_operator_revives_one() {
    for (laggard, witness) in [("a", "c"), ("c", "a")] {
        for (survivor, ids) in [(witness, [0, 1]), (laggard, [0, 2])] {
            let mut cluster = Cluster::of(&["a", "b", "c"]);
            let collection = cluster.create();
            assert_eq!(cluster.write("b", collection, upsert(0)), WriteOutcome::Saved);
            cluster.run_for(1);
            let behind = cluster.kill(laggard);
            let old = cluster.hosts["b"].disk.image();
            cluster.run_for(2);
            assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
            cluster.run_for(1);

            // An operator tells b and the laggard to do without the only one that knows b's disk is old.
            let rash = without(cluster.metadata("b").server_at(witness));
            let (ahead, _) = (cluster.kill(witness), cluster.kill("b"));
            cluster.start_waiving("b", config("b"), Arc::new(old), rash.clone());
            cluster.start_waiving(laggard, config(laggard), behind, rash);
            cluster.run_for(3);
            assert_eq!(cluster.write("b", collection, upsert(2)), WriteOutcome::Saved);

            cluster.start(witness, config(witness), ahead);
            cluster.run_for(10);
            let warnings = cluster.warnings("b");
            assert!(warnings.iter().any(|text| text.contains("another history")), "{warnings:?}");
            assert_ne!(cluster.write("b", collection, upsert(3)), WriteOutcome::Saved);

            let disk = cluster.kill(survivor);
            cluster.hosts.clear();
            for address in ["a", "b", "c"] {
                let disk = if address == survivor { disk.clone() } else { Arc::default() };
                let join = vec![survivor.into()];
                cluster.start_waiving(
                    address,
                    Config { join, ..config(address) },
                    disk,
                    reviving(),
                );
            }
            ["a", "b", "c"].iter().for_each(|address| cluster.until_ready(address));
            cluster.run_for(5);
            assert_eq!(cluster.warnings("b"), [""; 0]);
            cluster.kill(survivor);
            cluster.run_for(2);
            assert_eq!(cluster.stored("b", collection), ids);
        }
    }
}

#[test]
fn a_metadata_voter_with_an_empty_disk_is_ready_only_once_the_next_can_be_spared() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    for (wiped, peer) in [("b", "a"), ("c", "a"), ("a", "b"), ("b", "c")] {
        cluster.kill(wiped);
        cluster.start(wiped, Config { join: vec![peer.into()], ..config(wiped) }, Arc::default());
        cluster.until_ready(wiped);
    }
    cluster.create();
}
