//! A point with two dense vectors is one point, also while the graph of the second cannot take its writes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{
    Config, Growth, Operation, Refusal, Reply, Request, Write, WriteOutcome, WritePathReply,
};
use trellis_replica::Wanted;
use trellis_store::MemoryDisk;
use trellis_types::payload::{MAX_REPLY_BYTES, Payload};
use trellis_types::vectors::{self, Entry, Kind};
use trellis_types::{CollectionId, NamedVectors, PartitionId, Phase, PointKey, Schema};

use crate::cluster::{Cluster, config, settings};

pub const SERVERS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
pub const DIM: usize = 8;

/// Creates a head, and the sibling for a vector of `dim` components.
pub fn create(cluster: &mut Cluster, dim: usize) -> [CollectionId; 2] {
    let schema = Schema { dim: DIM, ..settings().schema };
    let dense = [("photo".into(), schema), ("title".into(), Schema { dim, ..schema })].into();
    let mut settings = Settings { schema, ..settings() };
    settings.point_schema.named = Some(Arc::new(NamedVectors { dense, ..Default::default() }));
    let Reply::Changed { collection: Some(head), .. } = cluster.ask("a", Request::Create(settings))
    else {
        panic!("not created")
    };
    cluster.run_for(2);
    cluster.metadata("a").family(head).try_into().unwrap()
}

/// An upsert whose second vector has `dim` components, or is absent if that is zero.
pub fn upsert(id: u64, dim: usize) -> Write {
    let title = trellis_golden::floats(!id as u32).take(dim).flat_map(f32::to_le_bytes);
    let title = Vec::from_iter(title);
    let entries = [
        Entry { name: "photo", kind: Kind::Head, data: &[0; 8] },
        Entry { name: "title", kind: Kind::F32, data: &title },
    ];
    let entries = entries.into_iter().filter(|entry| !entry.data.is_empty());
    let payload = vectors::with_entries(&Payload::default().encode(), entries).into();
    let vector = trellis_golden::floats(id as u32).take(DIM).collect();
    Write::Upsert { id: id.into(), vector, payload }
}

pub fn delete(id: u64) -> Write {
    Write::Delete { id: id.into() }
}

pub fn operate(
    cluster: &mut Cluster,
    to: CollectionId,
    operation: Operation,
) -> Option<WritePathReply> {
    let via = cluster.hosts.keys().next().unwrap().clone();
    match cluster.ask(&via, Request::Operate(to, operation, Duration::from_secs(8))) {
        Reply::Operated(reply) => Some(reply),
        _ => None,
    }
}

pub fn write(
    cluster: &mut Cluster,
    to: CollectionId,
    writes: impl IntoIterator<Item = Write>,
) -> Vec<WriteOutcome> {
    match operate(cluster, to, Operation::Write(writes.into_iter().collect())) {
        Some(WritePathReply::Written(all)) => all.iter().map(|one| one.outcome).collect(),
        other => panic!("{other:?}"),
    }
}

pub fn save(cluster: &mut Cluster, to: CollectionId, writes: impl IntoIterator<Item = Write>) {
    let outcomes = write(cluster, to, writes);
    assert_eq!(outcomes.into_iter().find(|&outcome| outcome != WriteOutcome::Saved), None);
}

/// Those of the ids that exist, unless the get fails.
pub fn get(cluster: &mut Cluster, of: CollectionId, ids: Range<u64>) -> Option<Vec<u64>> {
    match operate(cluster, of, Operation::Get(ids.map(PointKey::integer).collect()))? {
        WritePathReply::Found(all) => Some(all.iter().map(|one| one.id.to_integer()).collect()),
        other => panic!("{other:?}"),
    }
}

fn servers_of(cluster: &Cluster, partition: PartitionId) -> BTreeSet<&'static str> {
    cluster.metadata("a").voters(partition).iter().map(|id| SERVERS[id.0 as usize]).collect()
}

pub fn start(cluster: &mut Cluster, addresses: &[&str], growth: Option<Growth>) {
    for address in addresses {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
}

/// Six servers with 100 points, whose two graphs share at most one server. Returns each graph's servers too.
pub fn apart(growth: Option<Growth>) -> (Cluster, [(CollectionId, BTreeSet<&'static str>); 2]) {
    let mut cluster = Cluster::default();
    start(&mut cluster, &SERVERS[..3], growth);
    let family = create(&mut cluster, DIM);
    save(&mut cluster, family[0], (0..100).map(|id| upsert(id, DIM)));
    start(&mut cluster, &SERVERS[3..], growth);
    let places = |cluster: &Cluster| {
        let first = |id| cluster.metadata("a").partitions_of(id).next().unwrap();
        family.map(|id| (id, servers_of(cluster, first(id))))
    };
    cluster.until("the graphs are apart", |cluster| {
        let [(_, head), (_, sibling)] = places(cluster);
        head.intersection(&sibling).count() < 2
    });
    cluster.run_for(20);
    let places = places(&cluster);
    (cluster, places)
}

type Killed = Vec<(&'static str, Arc<MemoryDisk>)>;

/// Deletes points, and kills servers as soon as the head has removed one. That is too soon for its siblings to have done so.
fn strand_deletes(
    cluster: &mut Cluster,
    head: CollectionId,
    ids: Range<u64>,
    victims: impl IntoIterator<Item = &'static str>,
) -> (Vec<WriteOutcome>, Killed) {
    let victims = Vec::from_iter(victims);
    let via = SERVERS.into_iter().find(|at| !victims.contains(at)).unwrap();
    let deletes = Operation::Write(ids.map(delete).collect());
    let request = cluster.tell(via, Request::Operate(head, deletes, Duration::from_secs(8)));
    let live = |cluster: &Cluster| {
        let replicas =
            cluster.hosts.values().flat_map(|host| host.view.collections[&head].local.values());
        replicas.map(|replica| replica.read().graph.counts().live()).sum::<usize>()
    };
    let before = live(cluster);
    cluster.until("the head has removed a point", |cluster| live(cluster) < before);
    let killed = victims.into_iter().map(|at| (at, cluster.kill(at))).collect();
    let Reply::Operated(WritePathReply::Written(all)) = cluster.reply_to(request) else { panic!() };
    (all.iter().map(|one| one.outcome).collect(), killed)
}

#[test]
fn a_sibling_doubts_its_copy_from_before_the_head_shows_a_write_until_it_has_that() {
    let (mut cluster, [(head, _), (sibling, _)]) = apart(None);
    let peek = |cluster: &mut Cluster, graph, id: u64| {
        let wanted = Wanted::PointsWithin(vec![id.into()], Duration::from_secs(1));
        match operate(
            cluster,
            graph,
            Operation::Read { wanted, most_payload_bytes: MAX_REPLY_BYTES },
        ) {
            Some(WritePathReply::FoundSome(mut found, _)) => found.pop().map(|it| it.payload),
            other => panic!("{other:?}"),
        }
    };
    let change = Write::SetPayload { id: 1.into(), change: r#"{"n":1}"#.into() };
    let mut doubts = 0;
    for (id, write) in (0..).zip([delete(0), change, upsert(2, 0)]) {
        let [old, copy] = [head, sibling].map(|graph| peek(&mut cluster, graph, id));
        let write = Request::Operate(head, Operation::Write(vec![write]), Duration::from_secs(8));
        let request = cluster.tell("a", write);
        while peek(&mut cluster, head, id) == old {}
        let now = peek(&mut cluster, sibling, id);
        assert_ne!(now, copy, "{id}");
        doubts += usize::from(now.is_some_and(|it| vectors::is_doubted(&it)));
        cluster.reply_to(request);
        assert!(!peek(&mut cluster, sibling, id).is_some_and(|it| vectors::is_doubted(&it)));
    }
    assert!(doubts > 0);
}

#[test]
fn a_write_that_a_sibling_cannot_doubt_is_refused_and_holds_up_no_read() {
    let (mut cluster, [(head, of_head), (_, of_sibling)]) = apart(None);
    let victims = Vec::from_iter(of_sibling.difference(&of_head));
    victims.into_iter().for_each(|at| drop(cluster.kill(at)));
    let outcomes = write(&mut cluster, head, [delete(7)]);
    assert!(
        matches!(outcomes[..], [WriteOutcome::Refused(Refusal::NoMajority(_))]),
        "{outcomes:?}"
    );
    assert_eq!(get(&mut cluster, head, 7..8), Some(vec![7]));
}

#[test]
fn no_read_shows_a_write_that_a_sibling_lacks() {
    let (mut cluster, [(head, of_head), (sibling, of_sibling)]) = apart(None);
    let (outcomes, down) = strand_deletes(&mut cluster, head, 7..8, &of_sibling - &of_head);
    assert_eq!(outcomes, [WriteOutcome::Unknown]);

    assert_eq!(get(&mut cluster, head, 7..8), None);
    assert_eq!(get(&mut cluster, head, 8..9), Some(vec![8]));
    let listed = operate(&mut cluster, head, Operation::List(PointKey::FIRST));
    assert!(matches!(listed, Some(WritePathReply::Listed(page)) if page.ids.len() == 100));

    down.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
    assert_eq!(get(&mut cluster, head, 7..8), Some(vec![]));
    assert_eq!(get(&mut cluster, sibling, 7..8), Some(vec![]));
}

#[test]
fn a_hand_over_that_waits_for_stuck_writes_holds_no_other_id() {
    let growth = Growth { min_writes: 110, reassignments_per_s: 8000, magnification: 1000 };
    let (mut cluster, [(head, of_head), (_, of_sibling)]) = apart(Some(growth));
    let victims = (&of_sibling - &of_head).into_iter().rev().take(2);
    assert_eq!(strand_deletes(&mut cluster, head, 0..20, victims).0, [WriteOutcome::Unknown; 20]);
    cluster.until("the hand-over is due", |cluster| {
        let metadata = cluster.metadata(cluster.hosts.keys().next().unwrap());
        metadata.collections[&head].layout.as_ref().unwrap().version.phase == Phase::Switched
    });
    cluster.run_for(2);
    assert_eq!(get(&mut cluster, head, 20..100), Some((20..100).collect()));
}

/// Five servers with 600 points in many partitions, and two servers that most of a sibling's partition is on.
fn spread() -> (Cluster, CollectionId, Vec<&'static str>) {
    let growth = Some(Growth { min_writes: 500, reassignments_per_s: 8000, magnification: 100 });
    let mut cluster = Cluster::default();
    start(&mut cluster, &SERVERS[..5], growth);
    let [head, sibling] = create(&mut cluster, DIM);
    save(&mut cluster, head, (0..600).map(|id| upsert(id, DIM)));
    cluster.until("both graphs have spread", |cluster| {
        let metadata = cluster.metadata("a");
        let version = |id| metadata.collections[&id].layout.as_ref().unwrap().version;
        [head, sibling].map(version).iter().all(|at| at.generation > 0 && at.is_stable())
    });
    cluster.run_for(10);
    let partition = cluster.metadata("a").partitions_of(sibling).last().unwrap();
    let victims = servers_of(&cluster, partition).into_iter().rev().take(2).collect();
    (cluster, head, victims)
}

#[test]
fn a_write_whose_old_second_vector_is_out_of_reach_is_refused() {
    let (mut cluster, head, victims) = spread();
    victims.iter().for_each(|at| drop(cluster.kill(at)));
    cluster.run_for(5);
    let change = |id: u64| Write::SetPayload { id: id.into(), change: r#"{"n":1}"#.into() };
    let writes = (0..600).map(|id| [delete, change, |id| upsert(id, 0)][id as usize % 3](id));
    let outcomes = write(&mut cluster, head, writes);
    assert!(!outcomes.contains(&WriteOutcome::Unknown));
    assert!(outcomes.contains(&WriteOutcome::Saved));
}

#[test]
fn writes_behind_one_that_is_stuck_are_refused_at_once() {
    let (mut cluster, head, victims) = spread();
    assert!(strand_deletes(&mut cluster, head, 0..600, victims).0.contains(&WriteOutcome::Unknown));
    cluster.run_for(5);
    let began = cluster.now;
    let outcomes = write(&mut cluster, head, (0..600).map(delete));
    let is_right = |outcome: &_| {
        matches!(outcome, WriteOutcome::Saved | WriteOutcome::Refused(Refusal::NoMajority(_)))
    };
    assert!(outcomes.iter().all(is_right), "{outcomes:?}");
    assert!(cluster.now - began < Duration::from_secs(2));
}

#[test]
fn a_second_vector_that_memory_has_no_room_for_is_refused_and_deletes_make_room() {
    let (mut cluster, mut config) = (Cluster::default(), config("a"));
    (config.server.memory_bytes, config.growth, config.log_bytes) = (2 << 20, None, 1 << 18);
    cluster.start("a", config, Arc::default());
    cluster.until_ready("a");
    let [head, _] = create(&mut cluster, 512);
    save(&mut cluster, head, (0..200).map(|id| upsert(id, 0)));
    let (mut end, is_full) =
        (200, |it: &_| matches!(it, WriteOutcome::Refused(Refusal::MemoryFull(_))));
    while !write(&mut cluster, head, (end..end + 20).map(|id| upsert(id, 512))).iter().any(is_full)
    {
        end += 20;
        cluster.run_for(1);
    }
    let outcomes = write(&mut cluster, head, (0..200).map(|id| upsert(id, 512)));
    assert!(outcomes.iter().all(is_full), "{outcomes:?}");
    for first in (0..end + 20).step_by(100) {
        save(&mut cluster, head, (first..first + 100).map(delete));
    }
    cluster.run_for(20);
    save(&mut cluster, head, (0..200).map(|id| upsert(id, 512)));
}
