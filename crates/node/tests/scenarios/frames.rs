//! A collection's frame is chosen from its first vectors, however many points without one came before.

use std::ops::Range;

use trellis_graph::SlotState;
use trellis_node::{Growth, Operation, Write, WriteOutcome, WritePathReply};
use trellis_types::payload::Payload;
use trellis_types::{CollectionId, LayoutVersion, Phase, vectors};

use crate::cluster::Cluster;
use crate::families::{DIM, create, get, operate, save, start, upsert, write};

const SERVERS: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
const TIME: f32 = 1.7e9;
/// With this growth, a collection leaves its frame to the metadata at 2,000 points.
const GROWTH: Growth = Growth { min_writes: 2000, reassignments_per_s: 8000, magnification: 100 };
const MANY: u64 = 2400;

/// A cluster with a collection that has so many points, none of which has its first vector.
fn with_bare_points(servers: usize, count: u64, growth: Growth) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::default();
    start(&mut cluster, &SERVERS[..servers], Some(growth));
    let [head, _] = create(&mut cluster, DIM);
    for first in (0..count).step_by(600) {
        save(&mut cluster, head, (first..first + 600).map(bare));
    }
    (cluster, head)
}

fn bare(id: u64) -> Write {
    Write::Upsert {
        id: id.into(),
        vector: vectors::stand_in(id.into()).repeat(2),
        payload: vectors::with_entries(&Payload::default().encode(), []).into(),
    }
}

fn with_times(ids: Range<u64>) -> impl Iterator<Item = Write> {
    ids.map(|id| {
        let mut write = upsert(id, 0);
        if let Write::Upsert { vector, .. } = &mut write {
            vector[7] += TIME;
        }
        write
    })
}

fn version(cluster: &Cluster, of: CollectionId) -> LayoutVersion {
    cluster.hosts["a"].view.collections[&of].layout.version
}

fn has_frame(cluster: &Cluster, of: CollectionId) -> bool {
    cluster.hosts["a"].view.collections[&of].layout.space.frame().is_some()
}

/// Requires that each server's replicas have so many vectors whose codes are in the frame, where the time is gone.
/// Without it the rotation spreads the time over all axes.
fn assert_all_are_in_the_frame(cluster: &mut Cluster, head: CollectionId, count: usize) {
    cluster.until("the cells are stable", |cluster| version(cluster, head).is_stable());
    cluster.run_for(5);
    cluster.until("the cells are stable", |cluster| version(cluster, head).is_stable());
    assert!(has_frame(cluster, head));
    for host in cluster.hosts.values() {
        let mut in_frame = 0;
        for replica in host.view.collections[&head].local.values() {
            let graph = &replica.read().graph;
            let live = graph.addresses(SlotState::Linked).chain(graph.addresses(SlotState::Fresh));
            let points = live.filter_map(|address| graph.point(address));
            in_frame += points.filter(|point| (point[7] / TIME - 1.0).abs() < 0.1).count();
        }
        assert_eq!(in_frame, count);
    }
    let checked = operate(cluster, head, Operation::Check);
    assert!(
        matches!(&checked, Some(WritePathReply::Report(it)) if it.diverged_replicas + it.unlisted == 0),
        "{checked:?}"
    );
}

#[test]
fn the_frame_is_chosen_from_the_first_points_that_have_vectors() {
    let (mut cluster, head) = with_bare_points(1, 600, Growth { min_writes: 700, ..GROWTH });
    cluster.run_for(20);
    save(&mut cluster, head, with_times(300..900));
    cluster.until("the collection has grown", |cluster| version(cluster, head).generation > 0);
    assert!(has_frame(&cluster, head));
}

#[test]
fn points_without_vectors_spread_at_as_many_rows_as_any_others() {
    let (mut cluster, head) = with_bare_points(3, 600, Growth { min_writes: 500, ..GROWTH });
    cluster.until("the collection has grown", |cluster| version(cluster, head).generation > 0);
    save(&mut cluster, head, with_times(600..700));
    assert_all_are_in_the_frame(&mut cluster, head, 100);
}

#[test]
fn points_without_vectors_spread_before_they_fill_their_servers() {
    let mut cluster = Cluster::default();
    for address in &SERVERS[..6] {
        let growth = Some(Growth { min_writes: 1 << 40, ..Growth::default() });
        let mut config = trellis_node::Config { growth, ..crate::cluster::config(address) };
        config.server.memory_bytes = 16 << 20;
        cluster.start(address, config, Default::default());
        cluster.until_ready(address);
    }
    let [head, _] = create(&mut cluster, DIM);
    let mut count = 0;
    while cluster.metadata("a").partitions_of(head).count() == 1 {
        save(&mut cluster, head, (count..count + 600).map(bare));
        cluster.run_for(1);
        count += 600;
    }
    save(&mut cluster, head, with_times(count..count + 100));
    assert!(has_frame(&cluster, head));
}

#[test]
fn a_collection_that_has_grown_without_vectors_gets_its_frame_while_a_server_is_down() {
    let (mut cluster, head) = with_bare_points(3, MANY, GROWTH);
    cluster.until("the collection has grown", |cluster| {
        version(cluster, head).generation > 0 && version(cluster, head).is_stable()
    });
    assert!(cluster.metadata("a").partitions_of(head).count() > 1);
    let disk = cluster.kill("c");
    cluster.run_for(3);
    save(&mut cluster, head, with_times(MANY - 50..MANY + 50));
    let config = trellis_node::Config { growth: Some(GROWTH), ..crate::cluster::config("c") };
    cluster.start("c", config, disk);
    cluster.until_ready("c");
    assert_all_are_in_the_frame(&mut cluster, head, 100);
}

#[test]
fn the_first_vectors_do_not_wait_until_stand_ins_have_been_reassigned() {
    let (mut cluster, head) =
        with_bare_points(1, MANY, Growth { reassignments_per_s: 60, ..GROWTH });
    cluster.until("points move", |cluster| version(cluster, head).phase == Phase::Reassigning);
    save(&mut cluster, head, with_times(MANY..MANY + 100));
    assert!(has_frame(&cluster, head));
    assert_eq!(get(&mut cluster, head, 0..MANY + 100).unwrap().len() as u64, MANY + 100);
}

#[test]
fn vectors_that_come_just_as_the_choice_leaves_the_partition_get_their_frame() {
    let (mut cluster, head) = with_bare_points(1, MANY, GROWTH);
    save(&mut cluster, head, with_times(MANY..MANY + 100));
    assert_all_are_in_the_frame(&mut cluster, head, 100);
}

#[test]
fn ordinary_vectors_need_no_generation_and_end_the_choice() {
    let (mut cluster, head) = with_bare_points(1, MANY, GROWTH);
    cluster.until("the collection has grown", |cluster| version(cluster, head).generation > 0);
    save(&mut cluster, head, (0..100).map(|id| upsert(id, 0)));
    save(&mut cluster, head, with_times(100..200));
    cluster.run_for(5);
    assert!(!has_frame(&cluster, head));
}

#[test]
#[should_panic(expected = "known issue 5321")]
fn known_issue_5321_the_first_vectors_are_saved_while_the_metadata_has_no_majority() {
    let (mut cluster, head) = with_bare_points(9, MANY, Growth { magnification: 1, ..GROWTH });
    cluster.run_for(20);
    let metadata = cluster.metadata("a");
    let mut voters = metadata.voters.clone();
    voters
        .sort_by_key(|it| metadata.partitions_of(head).any(|of| metadata.voters(of).contains(it)));
    for voter in &voters[..3] {
        cluster.kill(SERVERS[voter.0 as usize]);
    }
    cluster.run_for(15);
    // The partitions that lost their majorities refuse their shares, so only the others' count.
    let outcomes = write(&mut cluster, head, (MANY..MANY + 50).map(bare));
    assert!(outcomes.contains(&WriteOutcome::Saved), "{outcomes:?}");
    let outcomes = write(&mut cluster, head, (MANY + 50..MANY + 100).map(|id| upsert(id, 0)));
    assert!(outcomes.contains(&WriteOutcome::Saved), "known issue 5321: {outcomes:?}");
}
