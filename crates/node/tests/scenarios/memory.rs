//! Servers keep within their memory, and deleting makes room.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{MetadataCommand, Settings};
use trellis_node::{
    Config, Error, Growth, Input, Node, Operation, Reply, Request, RequestId, Write, WriteOutcome,
    WritePathReply,
};
use trellis_replica::ReplicaFigures;
use trellis_types::payload::{self, Payload};
use trellis_types::{CollectionId, PartitionId, PointKey, Schema, ServerId};

use crate::cluster::{Cluster, config, settings};
use crate::families;

const MIB: u64 = 1 << 20;

fn sized(address: &str, memory_bytes: u64) -> Config {
    let mut config = Config { growth: None, log_bytes: 1 << 18, ..config(address) };
    config.server.memory_bytes = memory_bytes;
    config.rebuild_after = Duration::from_secs(3);
    config
}

fn start(cluster: &mut Cluster, address: &str, config: Config) {
    cluster.start(address, config, Arc::default());
    cluster.until_ready(address);
}

/// Returns how many of the writes were saved.
fn write(cluster: &mut Cluster, to: CollectionId, writes: impl Iterator<Item = Write>) -> usize {
    let request = Request::Operate(to, Operation::Write(writes.collect()), Duration::from_secs(5));
    let Reply::Operated(WritePathReply::Written(written)) = cluster.ask("a", request) else {
        panic!("the write failed")
    };
    written.iter().filter(|one| one.outcome == WriteOutcome::Saved).count()
}

fn insert(cluster: &mut Cluster, to: CollectionId, ids: Range<u64>) -> usize {
    let dim = cluster.dim.unwrap_or(settings().schema.dim);
    let upsert = |id: u64| {
        let vector = trellis_golden::floats(id as u32).take(dim).collect();
        Write::upsert(id.into(), vector)
    };
    write(cluster, to, ids.map(upsert))
}

/// Inserts until that is refused, and returns how many ids were tried.
fn fill(cluster: &mut Cluster, collection: CollectionId) -> u64 {
    let mut next = 0;
    while insert(cluster, collection, next..next + 200) == 200 {
        next += 200;
        cluster.step();
    }
    next + 200
}

#[test]
fn deleting_makes_room_on_a_server_whose_memory_is_full() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", sized("a", MIB));
    let collection = cluster.create();
    let tried = fill(&mut cluster, collection);
    cluster.run_for(5);
    assert_eq!(insert(&mut cluster, collection, tried..tried + 1), 0);
    write(
        &mut cluster,
        collection,
        (0..tried).filter(|id| id % 20 != 0).map(|id| Write::Delete { id: id.into() }),
    );
    cluster.run_for(10);
    assert_eq!(insert(&mut cluster, collection, tried..tried + 200), 200);
}

#[test]
fn a_change_of_cells_ends_even_though_memory_is_full() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", sized("a", 1 << 30));
    let collection = cluster.create();
    assert_eq!(insert(&mut cluster, collection, 0..2000), 2000);
    let disk = cluster.kill("a");
    let growth = Some(Growth { min_writes: 1000, ..Growth::default() });
    cluster.start("a", Config { growth, alone: true, ..sized("a", 100_000) }, disk);
    cluster.until_ready("a");
    cluster.until("the cells have changed", |cluster| {
        let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
        layout.version.generation > 0 && layout.version.is_stable()
    });
}

/// Each vector takes 4 KiB until it is saved, so 8,000 would be half of the memory.
#[test]
fn upserts_wait_for_a_slow_checkpoint_and_the_log_is_not_read_back_meanwhile() {
    let mut cluster = Cluster { dim: Some(1024), ..Cluster::default() };
    start(
        &mut cluster,
        "a",
        Config { tail_bytes: 1 << 10, log_bytes: MIB, ..sized("a", 64 * MIB) },
    );
    let collection = cluster.create();
    cluster.hung_background = Some("a");
    let tried = fill(&mut cluster, collection);
    assert!((2000..8000).contains(&tried), "{tried} upserts were taken");
    assert_eq!(cluster.hung_jobs.len(), 1, "only the checkpoint waits");
    cluster.resume_disks();
    assert_eq!(insert(&mut cluster, collection, tried..tried + 200), 200);
}

/// Each delete first has the sibling mark its record as doubted.
#[test]
fn deletes_of_large_points_with_two_vectors_write_no_record_again() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", Config { log_bytes: MIB, ..sized("a", 64 * MIB) });
    let [head, _] = families::create(&mut cluster, families::DIM);
    let json = format!(r#"{{"text":"{}"}}"#, "x".repeat(50_000));
    let large = |id| {
        let Write::Upsert { id, vector, payload } = families::upsert(id, families::DIM) else {
            unreachable!()
        };
        let own = Payload { id_text: "", json: &json }.encode();
        let payload = payload::with_vectors_of(&payload, own).unwrap().into();
        Write::Upsert { id, vector, payload }
    };
    for first in (0..1000).step_by(50) {
        assert_eq!(write(&mut cluster, head, (first..first + 50).map(large)), 50);
    }
    cluster.run_for(2);
    // Each call is small enough to end in its time.
    let delete_all = |cluster: &mut Cluster| -> usize {
        let delete = |first| write(cluster, head, (first..first + 200).map(families::delete));
        (0..1000).step_by(200).map(delete).sum()
    };
    cluster.hung_background = Some("a");
    let used_bytes = |cluster: &Cluster| cluster.hosts["a"].disk.used_bytes();
    let before = used_bytes(&cluster);
    assert_eq!(delete_all(&mut cluster), 1000);
    assert!(used_bytes(&cluster) < before + 4 * MIB, "{before} and {}", used_bytes(&cluster));
}

/// Its empty collections leave the server 9 MiB, and each vector takes 2.1 KiB once it is saved.
#[test]
fn a_server_keeps_back_more_memory_for_the_work_on_long_vectors() {
    let mut cluster = Cluster { dim: Some(4096), ..Cluster::default() };
    start(&mut cluster, "a", sized("a", 256 * MIB));
    let collection = cluster.create();
    for number in 0..41 {
        let mut empty = Settings { name: format!("empty{number}"), ..settings() };
        empty.schema.dim = 4096;
        cluster.ask("a", Request::Create(empty));
    }
    let disk = cluster.kill("a");
    cluster.start("a", Config { alone: true, ..sized("a", 128 * MIB) }, disk);
    cluster.until_ready("a");
    let mut tried = 0;
    while insert(&mut cluster, collection, tried..tried + 128) == 128 {
        tried += 128;
        cluster.run_for(2);
    }
    assert!((2500..3600).contains(&tried), "{tried} vectors were taken");
}

fn partitions(cluster: &mut Cluster) -> Vec<(PartitionId, ReplicaFigures)> {
    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!("no status") };
    status.partitions.iter().map(|partition| (partition.id, partition.figures.clone())).collect()
}

/// A leader's share of a small server's memory holds 85 of these vectors.
#[test]
fn a_small_server_reads_only_part_of_a_slab_to_reassign_and_misses_no_vector() {
    let mut cluster = Cluster { dim: Some(1024), ..Cluster::default() };
    start(&mut cluster, "a", sized("a", 64 * MIB));
    let collection = cluster.create();
    assert_eq!(insert(&mut cluster, collection, 0..1000), 1000);
    let disk = cluster.kill("a");
    let growth = Some(Growth { min_writes: 500, magnification: 100, ..Growth::default() });
    cluster.start("a", Config { growth, alone: true, ..sized("a", 64 * MIB) }, disk);
    cluster.until_ready("a");
    let has_changed = |cluster: &Cluster| {
        let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
        layout.version.generation > 0 && layout.version.is_stable()
    };
    let mut reassigned = 0;
    for _ in 0..200 {
        cluster.hung_background = Some("a");
        cluster.run_for(1);
        let all = partitions(&mut cluster).iter().map(|(_, figures)| figures.reassignments).sum();
        assert!(all - reassigned <= 85, "{} were read at once", all - reassigned);
        reassigned = all;
        cluster.resume_disks();
        if has_changed(&cluster) {
            break;
        }
    }
    assert!(has_changed(&cluster) && reassigned > 500, "{reassigned} were reassigned");

    let get = Operation::Get((0..1000).map(PointKey::integer).collect());
    let found = cluster.ask("a", Request::Operate(collection, get, Duration::from_secs(5)));
    let Reply::Operated(WritePathReply::Found(found)) = found else { panic!("{found:?}") };
    for (id, figures) in partitions(&mut cluster) {
        let at_home = found.iter().filter(|vector| vector.partition == id);
        assert_eq!(at_home.count() as u64, figures.live, "in partition {id}");
    }
}

/// Servers of these sizes, and `collections` collections of 2,000 vectors, which take about 300 KB each.
fn loaded(sizes: &[u64], collections: usize) -> (Cluster, Vec<CollectionId>) {
    let mut cluster = Cluster::default();
    for (address, &size) in ["a", "b", "c", "d"].into_iter().zip(sizes) {
        start(&mut cluster, address, sized(address, size));
    }
    let load = |n| {
        let collection = create(&mut cluster, n).unwrap();
        cluster.run_for(1);
        assert_eq!(insert(&mut cluster, collection, 0..2000), 2000);
        collection
    };
    let collections = (0..collections).map(load).collect();
    cluster.run_for(3);
    (cluster, collections)
}

fn create(cluster: &mut Cluster, number: usize) -> Result<CollectionId, String> {
    match cluster.ask("a", Request::Create(Settings { name: format!("c{number}"), ..settings() })) {
        Reply::Changed { collection, .. } => Ok(collection.unwrap()),
        other => Err(format!("{other:?}")),
    }
}

#[track_caller]
fn assert_writable(cluster: &mut Cluster, collections: &[CollectionId]) {
    for &collection in collections {
        assert_eq!(insert(cluster, collection, 0..10), 10, "{:?}", cluster.warnings("a"));
    }
}

#[track_caller]
fn assert_warns(cluster: &mut Cluster, text: &str) {
    for address in ["a", "b"] {
        let warnings = cluster.warnings(address);
        assert!(warnings.iter().any(|warning| warning.contains(text)), "{warnings:?}");
    }
}

/// Enough for six of the eight collections of [`loaded`], and not for all.
const TIGHT: u64 = 11 * MIB / 4;

#[test]
fn a_rebuild_that_does_not_fit_waits_with_a_warning_until_a_server_is_added() {
    let (mut cluster, collections) = loaded(&[TIGHT; 4], 8);
    cluster.kill("d");
    cluster.run_for(20);
    assert_writable(&mut cluster, &collections);
    assert_warns(&mut cluster, "no server has the memory to rebuild");
    start(&mut cluster, "e", sized("e", TIGHT));
    cluster.until("all is rebuilt", |cluster| cluster.metadata("a").replicas_on(ServerId(3)) == 0);
}

#[test]
fn a_drain_that_does_not_fit_is_refused_until_a_server_is_added() {
    let (mut cluster, collections) = loaded(&[TIGHT; 4], 8);
    let drain = || Request::Change(MetadataCommand::Drain(ServerId(3)));
    let refusal = format!("{:?}", cluster.ask("b", drain()));
    assert!(refusal.contains("would not fit"), "{refusal}");
    start(&mut cluster, "e", sized("e", TIGHT));
    cluster.run_for(20);
    assert!(matches!(cluster.ask("b", drain()), Reply::Changed { .. }));
    cluster.until("it is removed", |cluster| cluster.metadata("a").has_removed(ServerId(3)));
    assert_writable(&mut cluster, &collections);
}

#[test]
fn a_server_too_small_for_a_share_is_given_none_until_it_has_more_memory() {
    let (mut cluster, collections) = loaded(&[1 << 30; 3], 4);
    start(&mut cluster, "d", sized("d", MIB));
    cluster.run_for(20);
    assert_writable(&mut cluster, &collections);
    assert_warns(&mut cluster, "server 3 is given no replicas");
    let disk = cluster.kill("d");
    cluster.start("d", sized("d", 1 << 30), disk);
    cluster.until("it has a share", |cluster| cluster.metadata("a").replicas_on(ServerId(3)) == 3);
}

#[test]
fn replicas_leave_a_small_server_that_the_collections_have_outgrown() {
    let (mut cluster, collections) = loaded(&[1 << 30, 1 << 30, 1 << 30, 2 * MIB], 4);
    assert_eq!(cluster.metadata("a").replicas_on(ServerId(3)), 3);
    for first in (2000..6000).step_by(200) {
        collections.iter().for_each(|&to| _ = insert(&mut cluster, to, first..first + 200));
        cluster.run_for(1);
    }
    assert_writable(&mut cluster, &collections);
}

#[test]
fn a_collection_that_does_not_fit_is_refused_until_another_is_dropped() {
    let (mut cluster, _) = loaded(&[MIB; 3], 0);
    let made = Vec::from_iter((0..100).map_while(|number| create(&mut cluster, number).ok()));
    assert!((5..30).contains(&made.len()), "{} were created", made.len());
    assert!(create(&mut cluster, 100).unwrap_err().contains("no memory for another collection"));
    assert_eq!(create(&mut cluster, 0), Ok(made[0]), "a repeat needs no memory");
    cluster.run_for(2);
    assert_writable(&mut cluster, &made[..1]);
    for &collection in &made[..2] {
        cluster.ask("a", Request::Change(MetadataCommand::Drop(collection)));
    }
    create(&mut cluster, 100).unwrap();
}

#[test]
fn the_paths_of_declared_fields_count_against_memory() {
    let (mut cluster, _) = loaded(&[MIB; 3], 0);
    let made = Vec::from_iter((0..100).map_while(|number| create(&mut cluster, number).ok()));
    let mut is_accepted = |collection, kind| {
        let fields = (0..32).map(|number| (format!("{number:0128}"), kind)).collect();
        match cluster.ask("a", Request::Change(MetadataCommand::Alter(collection, None, fields))) {
            Reply::Failed(error) if error.to_string().contains("no memory for more fields") => {
                false
            }
            Reply::Changed { .. } => true,
            other => panic!("{other:?}"),
        }
    };
    let keyword = Some(trellis_types::FieldType::Keyword);
    let refused = *made.iter().find(|&&one| !is_accepted(one, keyword)).expect("all were accepted");
    assert!(is_accepted(made[0], keyword), "a repeat needs no memory");
    assert!(is_accepted(made[0], None) && is_accepted(refused, keyword));
}

#[test]
fn creates_that_reach_all_servers_at_once_take_little_more_than_there_is_room_for() {
    const SERVERS: [&str; 3] = ["a", "b", "c"];
    const EACH: usize = 60;
    let made = |servers: &[&str]| {
        let (mut cluster, _) = loaded(&[2 * MIB; 3], 0);
        for (number, address) in (0..).zip(servers.repeat(EACH)) {
            let create = Request::Create(Settings { name: format!("new{number}"), ..settings() });
            cluster.give(address, Input::Request(RequestId(u64::MAX - number), create));
        }
        cluster.until("all reply", |cluster| cluster.replies.len() == EACH * servers.len());
        let is_made = |reply: &&Reply| match reply {
            Reply::Failed(error) if error.to_string().contains("no memory for another") => false,
            Reply::Changed { .. } => true,
            other => panic!("{other:?}"),
        };
        let made = cluster.replies.values().filter(is_made).count();
        cluster.run_for(2);
        assert_eq!(cluster.metadata("a").collections.len(), made, "a refused one was made");
        made
    };
    let (fitting, made) = (made(&SERVERS[..1]), made(&SERVERS));
    assert!((10..EACH).contains(&fitting), "{fitting} fit");
    assert!((fitting..fitting + SERVERS.len()).contains(&made), "{made} where {fitting} fit");
}

/// Sends `count` creates to a server at once, and returns their ids.
fn create_at_once(cluster: &mut Cluster, address: &str, count: u64) -> Vec<RequestId> {
    let send = |number| {
        let id = RequestId(u64::MAX - number);
        let create = Request::Create(Settings { name: format!("new{number}"), ..settings() });
        cluster.give(address, Input::Request(id, create));
        id
    };
    (0..count).map(send).collect()
}

#[test]
fn a_create_that_waits_for_all_of_its_time_is_never_made() {
    let (mut cluster, _) = loaded(&[2 * MIB; 3], 0);
    cluster.slow = Some(("b", Duration::from_millis(300)));
    let ids = create_at_once(&mut cluster, "b", 25);
    cluster.until("all reply", |cluster| cluster.replies.len() == ids.len());
    cluster.slow = None;
    cluster.run_for(10);
    let mut refused = 0;
    for (number, id) in ids.iter().enumerate() {
        let is_made = cluster.metadata("a").collection_named(&format!("new{number}")).is_some();
        match &cluster.replies[id] {
            Reply::Changed { .. } => assert!(is_made),
            Reply::Failed(Error::TimedOut(_)) => {}
            Reply::Failed(Error::Overloaded) if !is_made => refused += 1,
            other => panic!("{other:?}, and it is made: {is_made}"),
        }
    }
    assert!((1..ids.len()).contains(&refused), "{refused} were refused");
}

#[test]
fn waiting_creates_outlast_the_loss_of_a_leader_and_fail_without_a_majority() {
    for lost in [&["a"][..], &["a", "c"]] {
        let (mut cluster, _) = loaded(&[2 * MIB; 3], 0);
        let ids = create_at_once(&mut cluster, "b", 10);
        let disks = Vec::from_iter(lost.iter().map(|address| (address, cluster.kill(address))));
        cluster.until("all reply", |cluster| cluster.replies.len() == ids.len());
        for (address, disk) in disks {
            cluster.start(address, sized(address, 2 * MIB), disk);
        }
        cluster.run_for(10);
        for (number, id) in ids.iter().enumerate() {
            let is_made = cluster.metadata("b").collection_named(&format!("new{number}")).is_some();
            match (&cluster.replies[id], lost.len()) {
                (Reply::Changed { .. }, 1) => assert!(is_made),
                (Reply::Failed(Error::TimedOut(_)), 2) => {}
                (Reply::Failed(Error::Unavailable(_)), 2) => assert!(!is_made),
                other => panic!("{other:?}"),
            }
        }
        create(&mut cluster, 0).unwrap();
    }
}

#[test]
fn waiting_creates_are_limited_and_leave_room_for_other_changes() {
    let (mut cluster, collections) = loaded(&[32 * MIB; 3], 1);
    let ids = create_at_once(&mut cluster, "b", 300);
    let dropped = cluster.ask("b", Request::Change(MetadataCommand::Drop(collections[0])));
    assert!(matches!(dropped, Reply::Changed { .. }), "{dropped:?}");
    assert!(matches!(cluster.replies[&ids[299]], Reply::Failed(Error::Overloaded)));
}

#[test]
fn a_server_does_not_start_with_less_memory_than_it_had_if_its_replicas_cannot_fit() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", sized("a", 64 * MIB));
    let schema = Schema { dim: 4096, ..settings().schema };
    let reply = cluster.ask("a", Request::Create(Settings { schema, ..settings() }));
    let Reply::Changed { collection: Some(collection), .. } = reply else { panic!("{reply:?}") };
    let upsert = |id: u64| Write::upsert(id.into(), vec![id as f32; schema.dim]);
    for first in (0..800).step_by(50) {
        assert_eq!(write(&mut cluster, collection, (first..first + 50).map(upsert)), 50);
    }
    cluster.run_for(2);
    let disk = cluster.kill("a");
    let refusal = Node::open(sized("a", MIB / 2), disk.clone(), 0, cluster.now).err().unwrap();
    assert!(refusal.to_string().contains("start it with the 64 MiB that it had"), "{refusal}");
    cluster.start("a", Config { alone: true, ..sized("a", 4 * MIB) }, disk);
    cluster.until_ready("a");
    assert_eq!(write(&mut cluster, collection, [Write::Delete { id: 0.into() }].into_iter()), 1);
}

/// Each collection has 2 MiB unsaved, and the smaller server's log should have one in all.
#[test]
fn a_start_with_less_memory_saves_each_backlog_in_turn_and_does_not_read_the_log_again() {
    let mut cluster = Cluster { dim: Some(4096), ..Cluster::default() };
    let with_log = |log_bytes| Config { log_bytes, tail_bytes: 1 << 10, ..sized("a", 1024 * MIB) };
    start(&mut cluster, "a", with_log(MIB / 4));
    for name in ["one", "two", "three"] {
        let mut settings = Settings { name: name.into(), ..settings() };
        settings.schema.dim = 4096;
        cluster.ask("a", Request::Create(settings));
    }
    cluster.run_for(2);
    let collections = Vec::from_iter(cluster.metadata("a").collections.keys().copied());
    // These are saved, so that each replica has a checkpoint to load.
    collections.iter().for_each(|&id| assert_eq!(insert(&mut cluster, id, 0..8), 8));
    cluster.run_for(2);
    let disk = cluster.kill("a");
    cluster.start("a", Config { alone: true, ..with_log(256 * MIB) }, disk);
    cluster.until_ready("a");
    collections.iter().for_each(|&id| assert_eq!(insert(&mut cluster, id, 8..136), 128));
    cluster.run_for(2);

    let disk = cluster.kill("a");
    cluster.hung_background = Some("a");
    cluster.start("a", Config { alone: true, ..with_log(MIB) }, disk);
    for task in ["load", "checkpoint", "load"] {
        cluster.run_for(5);
        assert_eq!(cluster.hung_jobs.len(), 1, "only one {task} waits");
        cluster.resume_disks();
        cluster.hung_background = Some("a");
    }
    cluster.resume_disks();
    cluster.until_ready("a");
    let live = partitions(&mut cluster).into_iter().map(|(_, figures)| figures.live);
    assert_eq!(Vec::from_iter(live), [136; 3]);
}
