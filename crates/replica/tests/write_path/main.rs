//! The write path's behaviour, on a cluster of five servers in virtual time.

mod checks_beside_elections;
mod checks_beside_writes;
mod checks_of_slow_replicas;
mod cluster;
mod edits;
mod faults;
mod forgotten_pointers;
mod golden;
mod hot_ids;
mod keys;
mod large_payloads;
mod linking;
mod lookups;
mod lost_partitions;
mod orphans;
mod pacing;
mod peeks;
mod reclaiming;
mod repeated_ids;
mod rows;
mod server;
mod stamps;

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_replica::{CheckSummary, Error, Refusal, Write, WriteOutcome, WritePathReply, Written};
use trellis_store::SharedIndex;
use trellis_types::format::FormatVersion;
use trellis_types::{PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::hot_ids::vector_in;

fn upserts(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>) -> Vec<Write> {
    ids.into_iter().map(|id| Write::upsert(id.into(), cluster.vector())).collect()
}

fn deletes(ids: impl IntoIterator<Item = u64>) -> Vec<Write> {
    ids.into_iter().map(|id| Write::Delete { id: id.into() }).collect()
}

fn save(cluster: &mut Cluster, writes: Vec<Write>) -> Vec<Written> {
    let written = cluster.write(writes);
    assert!(written.iter().all(|written| written.outcome == WriteOutcome::Saved), "{written:?}");
    written
}

fn insert(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>) {
    let writes = upserts(cluster, ids);
    save(cluster, writes);
}

fn assert_sound(cluster: &mut Cluster, live: usize) -> CheckSummary {
    let report = cluster.check();
    let CheckSummary { edges, cross_edges, .. } = report;
    assert_eq!(
        report,
        CheckSummary { live: live as u64, edges, cross_edges, ..CheckSummary::default() }
    );
    report
}

/// Every vector that some search could now return for `id`, with how many replicas have it.
fn copies(cluster: &Cluster, id: u64) -> Vec<(Vec<f32>, usize)> {
    let mut copies = BTreeMap::<_, usize>::new();
    for index in cluster.placement.keys().flat_map(|&partition| cluster.searchable(partition)) {
        let index = index.read();
        let live =
            index.graph.addresses(SlotState::Linked).chain(index.graph.addresses(SlotState::Fresh));
        let records = live.map(|address| index.locate(address).unwrap().read().unwrap());
        for record in records.filter(|record| record.id == id) {
            *copies.entry(record.vector).or_default() += 1;
        }
    }
    copies.into_iter().map(|(stored, count)| (cluster.layout.space.load(&stored), count)).collect()
}

#[test]
fn every_replica_shows_a_write_by_the_time_that_it_is_saved() {
    let mut cluster = Cluster::new(1);
    for id in 0..30 {
        for _ in 0..3 {
            let vector = cluster.vector();
            let written = save(&mut cluster, vec![Write::upsert(id.into(), vector.clone())]);
            assert_eq!(written[0].partition, cluster.owner(&vector));
            assert_eq!(copies(&cluster, id), [(vector.clone(), 3)]);
            assert_eq!(cluster.get(vec![id])[0].vector, vector);
        }
        save(&mut cluster, deletes([id]));
        assert_eq!(copies(&cluster, id), []);
        assert_eq!(cluster.get(vec![id]), []);
    }
    assert_sound(&mut cluster, 0);
}

#[test]
fn a_list_of_ids_shows_every_insert_overwrite_and_delete_as_soon_as_it_is_saved() {
    let mut cluster = Cluster::new(1);
    for id in 0..30 {
        for _ in 0..2 {
            insert(&mut cluster, [id]);
            assert_eq!(cluster.list(), Some([id].into()));
        }
        save(&mut cluster, deletes([id]));
        assert_eq!(cluster.list(), Some([].into()));
    }
}

#[test]
fn the_old_place_of_an_overwritten_id_says_for_a_second_where_it_has_gone() {
    let mut cluster = Cluster::new(1);
    let forwarding_pointers = |index: &SharedIndex| {
        let mut forwarding_pointers = Vec::new();
        index.forwarding_pointers.for_each(|f| forwarding_pointers.push(f.clone()));
        forwarding_pointers
    };
    for id in 0..20 {
        let (old, new) = (cluster.vector(), cluster.vector());
        save(&mut cluster, vec![Write::upsert(id.into(), old.clone())]);
        save(&mut cluster, vec![Write::upsert(id.into(), new.clone())]);
        for index in cluster.searchable(cluster.owner(&old)) {
            let [forwarding_pointer] = &forwarding_pointers(index)[..] else {
                panic!("not one forwarding pointer")
            };
            let there = cluster.searchable(cluster.owner(&new)).next().unwrap().read();
            let record = there.locate(forwarding_pointer.to).unwrap().read().unwrap();
            assert_eq!((record.id.to_integer(), record.version), (id, forwarding_pointer.version));
            let point = cluster.layout.space.point_of_stored(&record.vector);
            assert_eq!(*forwarding_pointer.point, point);
            let there_by = forwarding_pointer.there_by;
            assert_eq!(there_by.partition, cluster.owner(&new));
            assert!(
                cluster.searchable(there_by.partition).all(|at| at.applied() >= there_by.index)
            );
        }
        cluster.run_for(Duration::from_millis(1300));
        assert!(
            cluster
                .searchable(cluster.owner(&old))
                .all(|index| index.forwarding_pointers.is_empty())
        );
    }
}

#[test]
fn the_last_write_to_an_id_in_a_batch_wins() {
    let mut cluster = Cluster::new(2);
    let mut writes = upserts(&mut cluster, [1, 2, 1, 1]);
    let Write::Upsert { vector: last, .. } = writes[3].clone() else { unreachable!() };
    writes.extend(deletes([2, 3]));
    let ids: Vec<_> = save(&mut cluster, writes).iter().map(|written| written.id).collect();
    assert_eq!(ids, [1, 2, 1, 1, 2, 3]);
    let found = cluster.get(vec![3, 2, 1]);
    assert_eq!(
        found.iter().map(|found| (found.id.to_integer(), &found.vector)).collect::<Vec<_>>(),
        [(1, &last)]
    );
}

#[test]
fn writes_that_queue_up_for_one_id_are_all_saved_by_making_the_last() {
    let mut cluster = Cluster::new(2);
    let writes = upserts(&mut cluster, [1; 100]);
    let begin = |write: &Write| cluster.begin_write(ServerId(0), vec![write.clone()]);
    for request in writes.iter().map(begin).collect::<Vec<_>>() {
        let Ok(WritePathReply::Written(written)) = cluster.wait(request) else {
            panic!("not written")
        };
        assert_eq!(written[0].outcome, WriteOutcome::Saved);
    }
    let vector = cluster.get(vec![1]).remove(0).vector;
    assert_eq!(Write::upsert(1.into(), vector), writes[99]);
    let slots = |&partition| {
        cluster
            .searchable(partition)
            .map(|index| {
                let counts = index.read().graph.counts();
                counts.live() + counts.tombstones
            })
            .max()
    };
    assert!(cluster.placement.keys().filter_map(slots).sum::<usize>() <= 2);
}

#[test]
fn one_bad_vector_fails_its_whole_batch() {
    let mut cluster = Cluster::new(3);
    let mut writes = upserts(&mut cluster, 0..5);
    writes.push(Write::upsert(5.into(), vec![1.0]));
    let request = cluster.begin_write(ServerId(0), writes);
    assert!(matches!(cluster.wait(request), Err(Error::Invalid(_))));
    assert_sound(&mut cluster, 0);
}

#[test]
fn slots_level_off_while_the_collection_is_replaced_again_and_again() {
    let mut cluster = Cluster::new(4);
    insert(&mut cluster, 0..1000);
    for first in (0..4000).step_by(20) {
        insert(&mut cluster, first + 1000..first + 1020);
        save(&mut cluster, deletes(first..first + 20));
        cluster.run_for(Duration::from_millis(100));
    }
    let report = assert_sound(&mut cluster, 1000);
    assert!(report.edges > 10 * report.live && report.cross_edges > 0, "{report:?}");
    let slots = |&partition| {
        let index = cluster.searchable(partition).next().unwrap().read();
        index.graph.all_slabs().map(|slab| slab.slots()).sum::<usize>()
    };
    let slots: usize = cluster.placement.keys().map(slots).sum();
    assert!(slots < 1800, "{slots} slots for 1000 vectors");
}

#[test]
fn a_slow_linking_search_adds_no_edge_to_a_slot_that_was_freed_meanwhile() {
    let mut cluster = Cluster::new(5);
    insert(&mut cluster, 0..400);
    assert_sound(&mut cluster, 400);
    cluster.search_time = Duration::from_secs(10);
    insert(&mut cluster, 400..420);
    cluster.run_for(Duration::from_millis(20));
    cluster.search_time = Duration::ZERO;
    save(&mut cluster, deletes(0..400));
    assert_sound(&mut cluster, 20);
}

#[test]
fn thousands_of_equal_vectors_are_all_kept_and_reachable() {
    let mut cluster = Cluster::new(6);
    let vector = cluster.vector();
    save(&mut cluster, (0..3000).map(|id| Write::upsert(id.into(), vector.clone())).collect());
    assert_sound(&mut cluster, 3000);
    save(&mut cluster, deletes(0..1500));
    assert_sound(&mut cluster, 1500);
}

#[test]
fn writers_are_held_back_and_then_refused_when_linking_stalls() {
    let mut cluster = Cluster::new(7);
    cluster.search_time = Duration::from_secs(3600);
    let vector = cluster.vector();
    let written =
        cluster.write((0..5000).map(|id| Write::upsert(id.into(), vector.clone())).collect());
    let count = |outcome| written.iter().filter(|written| written.outcome == outcome).count();
    let saved = count(WriteOutcome::Saved);
    let refused = count(WriteOutcome::Refused(Refusal::Overloaded));
    assert!((1000..2500).contains(&saved) && saved + refused == 5000, "{saved} and {refused}");
    let a_saved_id =
        written.iter().find(|written| written.outcome == WriteOutcome::Saved).unwrap().id;
    save(&mut cluster, deletes([a_saved_id.to_integer()]));
}

/// Writes some vectors while `refusal` holds for the partitions that it names.
fn assert_refused_exactly_where_needed(
    cluster: &mut Cluster,
    refusal: impl Fn(PartitionId) -> Option<Refusal>,
) -> usize {
    let writes = upserts(cluster, 0..200);
    let layout = cluster.layout.clone();
    let owners = Vec::from_iter(writes.iter().map(|write| {
        let Write::Upsert { vector, .. } = write else { unreachable!() };
        layout.owner(layout.home(&layout.space.store(vector).unwrap()))
    }));
    let mut saved = 0;
    for Written { id, outcome, partition } in cluster.write(writes) {
        let owner = owners[id.to_integer() as usize];
        let why = refusal(owner).or(refusal(layout.directory_owner(id)));
        assert_eq!(partition, why.and_then(Refusal::partition).unwrap_or(owner));
        assert_eq!(outcome, why.map_or(WriteOutcome::Saved, WriteOutcome::Refused));
        saved += usize::from(why.is_none());
    }
    assert!((1..200).contains(&saved));
    saved
}

#[test]
fn a_partition_without_a_majority_refuses_only_the_writes_that_need_it() {
    let mut cluster = Cluster::new(8);
    insert(&mut cluster, 1000..1200);
    let down = [ServerId(0), ServerId(2)];
    down.into_iter().for_each(|server| cluster.crash(server));
    cluster.run_for(Duration::from_secs(4));
    let lost = |partition| (partition == PartitionId(1)).then_some(Refusal::NoMajority(partition));
    let saved = assert_refused_exactly_where_needed(&mut cluster, lost);
    down.into_iter().for_each(|server| cluster.restart(server));
    assert_sound(&mut cluster, 200 + saved);
}

#[test]
fn no_partition_acts_on_another_partitions_entry_until_that_has_settled() {
    let mut cluster = Cluster::new(3);
    let (directory, owner) = (PartitionId(1), PartitionId(4));
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == directory).unwrap();
    let vectors = Vec::from_iter(std::iter::repeat_with(|| cluster.vector()).take(100));
    let vector = vectors.into_iter().find(|vector| cluster.owner(vector) == owner).unwrap();
    let is_stored = |cluster: &Cluster| {
        cluster.searchable(owner).any(|index| index.read().graph.all_slabs().next().is_some())
    };

    // The directory's entries commit without this replica, but settle only when its lease lapses.
    cluster.crash(ServerId(2));
    let request = cluster.begin_write(ServerId(0), vec![Write::upsert(id.into(), vector)]);
    cluster.run_for(Duration::from_millis(500));
    assert!(!is_stored(&cluster));
    let Ok(WritePathReply::Written(written)) = cluster.wait(request) else { panic!("it failed") };
    assert!(written[0].outcome == WriteOutcome::Saved && is_stored(&cluster));
}

#[test]
fn writes_that_a_lost_partition_left_half_done_hold_up_no_others() {
    let mut cluster = Cluster::new(12);
    insert(&mut cluster, 1000..3000);
    let down = [ServerId(0), ServerId(2)];
    down.into_iter().for_each(|server| cluster.crash(server));
    // No server has noticed the crashes yet, so these writes begin. Some overwrites then stall at
    // removing the old vector.
    let (via, began) = (ServerId(3), cluster.now);
    let lost = |partition| partition == PartitionId(1);
    let mut vectors = std::iter::repeat_with(|| cluster.vector()).take(100).collect::<Vec<_>>();
    vectors.retain(|vector| lost(cluster.owner(vector)));
    let doomed = (3000..4000).map(|id| Write::upsert(id.into(), vectors[0].clone())).collect();
    let overwrites = upserts(&mut cluster, 1000..1200);
    let requests = [cluster.begin_write(via, doomed), cluster.begin_write(ServerId(4), overwrites)];
    requests.into_iter().for_each(|request| drop(cluster.wait(request)));
    assert!(cluster.now - began < Duration::from_secs(2), "{:?}", cluster.now - began);

    let writes = upserts(&mut cluster, 1000..1200);
    let request = cluster.begin_write(via, writes);
    let Ok(WritePathReply::Written(written)) = cluster.wait(request) else {
        panic!("the write failed")
    };
    let outcomes =
        [WriteOutcome::Saved, WriteOutcome::Refused(Refusal::NoMajority(PartitionId(1)))];
    assert!(written.iter().all(|written| outcomes.contains(&written.outcome)), "{written:?}");
    assert!(outcomes.iter().all(|&outcome| written.iter().any(|w| w.outcome == outcome)));
}

/// Just after the directory's leader has answered, it dies, and partitions 1 and 2 lose their majorities.
#[test]
fn a_partition_that_an_id_has_left_is_not_needed_for_its_next_write() {
    let lost = WriteOutcome::Refused(Refusal::NoMajority(PartitionId(2)));
    for (is_deleted, expected) in [(true, WriteOutcome::Saved), (false, lost)] {
        let mut cluster = Cluster::new(14);
        let id =
            (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(3)).unwrap();
        let [in_1, in_2, in_4] = [1, 2, 4].map(|partition| {
            loop {
                let vector = cluster.vector();
                if cluster.owner(&vector) == PartitionId(partition) {
                    break vec![Write::upsert(id.into(), vector)];
                }
            }
        });
        save(&mut cluster, in_1);
        save(&mut cluster, if is_deleted { deletes([id]) } else { in_2 });
        [ServerId(1), ServerId(2)].into_iter().for_each(|server| cluster.crash(server));
        cluster.run_for(Duration::from_secs(4));
        assert_eq!(cluster.write(in_4)[0].outcome, expected);
    }
}

#[test]
fn an_overwrite_does_not_begin_while_its_old_vector_is_behind_hung_disks() {
    let refused = WriteOutcome::Refused(Refusal::NoMajority(PartitionId(2)));
    for (resumes, expected) in [(true, WriteOutcome::Saved), (false, refused)] {
        let mut cluster = Cluster::new(14);
        let id =
            (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(3)).unwrap();
        let [in_2, in_4] = [2, 4]
            .map(|partition| vec![Write::upsert(id.into(), vector_in(&mut cluster, partition))]);
        save(&mut cluster, in_2);
        cluster.disk_hung.extend([1, 2].map(ServerId));
        cluster.run_for(Duration::from_millis(200));
        let write = cluster.begin_write_within(ServerId(0), in_4, Duration::from_secs(3));
        cluster.run_for(Duration::from_secs(1));
        assert!(!cluster.is_answered(write));
        cluster.disk_hung.retain(|_| !resumes);
        let Ok(WritePathReply::Written(written)) = cluster.wait(write) else { panic!("failed") };
        assert_eq!(written[0].outcome, expected);
    }
}

#[test]
fn the_last_of_the_overwrites_that_wait_for_hung_disks_is_the_one_that_is_made() {
    for ticks in 1..=4 {
        let mut cluster = Cluster::new(14);
        let id =
            (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(3)).unwrap();
        let [old, first, last] = [2, 4, 4].map(|partition| vector_in(&mut cluster, partition));
        save(&mut cluster, vec![Write::upsert(id.into(), old)]);
        cluster.disk_hung.extend([1, 2].map(ServerId));
        cluster.run_for(Duration::from_millis(200));
        let writes = [first, last.clone()].map(|vector| {
            let write = cluster.begin_write(ServerId(0), vec![Write::upsert(id.into(), vector)]);
            cluster.run_for(ticks * Duration::from_millis(100));
            write
        });
        cluster.disk_hung.clear();
        writes.into_iter().for_each(|write| drop(cluster.wait(write).unwrap()));
        assert_eq!(cluster.get(vec![id])[0].vector, last);
    }
}

#[test]
fn a_leader_with_a_full_disk_refuses_writes() {
    let mut cluster = Cluster::new(9);
    cluster.disk_full.insert(ServerId(0));
    cluster.run_for(Duration::from_millis(200));
    let full = |partition| (partition == PartitionId(1)).then_some(Refusal::DiskFull(partition));
    let saved = assert_refused_exactly_where_needed(&mut cluster, full);
    assert_sound(&mut cluster, saved);
}

#[test]
fn check_finds_a_replica_that_differs_from_its_leader() {
    let mut cluster = Cluster::new(10);
    insert(&mut cluster, 0..100);
    assert_sound(&mut cluster, 100);
    {
        let follower = cluster.servers[&ServerId(1)].partitions.index(PartitionId(1)).unwrap();
        let graph = &mut follower.write().graph;
        let vertex = graph.addresses(SlotState::Linked).next().unwrap();
        graph.tombstone(vertex);
    }
    assert_eq!(cluster.check().diverged_replicas, 1);
}

#[test]
fn check_names_a_partition_without_a_majority_long_before_its_time_out() {
    let mut cluster = Cluster::new(11);
    [ServerId(0), ServerId(2)].into_iter().for_each(|server| cluster.crash(server));
    let began = cluster.now;
    let why = "partition 1 has no live majority, so it cannot be checked; see `trellis status`";
    assert_eq!(cluster.try_check(), Err(Error::Unavailable(why.into())));
    assert!(cluster.now - began < Duration::from_secs(20));
}

#[test]
fn a_flood_of_reads_neither_turns_a_write_away_nor_goes_ahead_of_it() {
    let mut cluster = Cluster::new(1);
    insert(&mut cluster, [0]);
    let via = cluster.any_server();
    let lists: Vec<_> = (0..1000).map(|_| cluster.begin_list(via)).collect();
    let gets: Vec<_> = (0..40).map(|_| cluster.begin_get(via, (0..10_000).collect())).collect();
    let refused = cluster.wait(*gets.last().unwrap());
    assert!(matches!(refused, Err(Error::Overloaded)), "the flood is too small");

    let writes = upserts(&mut cluster, [1]);
    let write = cluster.begin_write(via, writes);
    let Ok(WritePathReply::Written(written)) = cluster.wait(write) else {
        panic!("the write failed")
    };
    assert_eq!(written[0].outcome, WriteOutcome::Saved);
    assert!(!cluster.is_answered(gets[5]) && !cluster.is_answered(lists[500]));
}

#[test]
fn an_overloaded_gateway_answers_an_empty_batch_of_writes() {
    let mut cluster = Cluster::new(1);
    let via = cluster.any_server();
    let deletes = |count| (0..count).map(|id| Write::Delete { id: id.into() }).collect();
    for _ in 0..50 {
        cluster.begin_write(via, deletes(10_000));
    }
    let (one, none) = (cluster.begin_write(via, deletes(1)), cluster.begin_write(via, deletes(0)));

    let Ok(WritePathReply::Written(one)) = cluster.wait(one) else { panic!("the write failed") };
    assert_eq!(one[0].outcome, WriteOutcome::Refused(Refusal::Overloaded), "too small a flood");
    assert_eq!(cluster.wait(none), Ok(WritePathReply::Written(Vec::new())));
}

/// A search at any replica may be waiting for a removal to settle, and cannot wait for the next
/// heartbeat.
#[test]
fn every_replica_hears_at_once_that_a_removal_has_settled() {
    let mut cluster = Cluster::new(13);
    insert(&mut cluster, 0..20);
    for id in 0..20 {
        insert(&mut cluster, [id]);
        cluster.run_for(Duration::from_millis(2));
        for index in cluster.placement.keys().flat_map(|&id| cluster.searchable(id)) {
            assert!(index.settled() >= index.read().last_removal, "after overwriting {id}");
        }
    }
}

#[test]
fn a_check_finds_ids_that_the_directory_has_at_each_others_addresses() {
    let mut cluster = Cluster::new(1);
    let partition = PartitionId(1);
    for server in cluster.servers.values_mut() {
        server.partitions.set_format(FormatVersion::NEWEST);
    }
    insert(&mut cluster, 0..200);
    for server in cluster.placement[&partition].clone() {
        cluster.servers.get_mut(&server).unwrap().checkpoint(partition);
    }
    insert(&mut cluster, 150..250);
    assert_sound(&mut cluster, 250);

    for index in cluster.searchable(partition) {
        let graph = &mut index.write().graph;
        let [a, b] = [0, 1].map(|n| graph.addresses(SlotState::Linked).nth(n).unwrap());
        let [place_of_a, place_of_b] = [a, b].map(|address| graph.place(address).unwrap());
        graph.set_place(a, place_of_b);
        graph.set_place(b, place_of_a);
    }
    let report = cluster.check();
    assert_eq!((report.live, report.unlisted), (250, 1));
}
