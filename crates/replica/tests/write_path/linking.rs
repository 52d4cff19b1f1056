//! A vertex ends up with edges, whatever happens to the searches that look for them.

use std::ops::Range;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_replica::Write;
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::hot_ids::vector_in;
use crate::{assert_sound, deletes, insert, save};

fn vertices_without_edges(cluster: &Cluster) -> usize {
    let count_in = |&partition| {
        let graph = &cluster.searchable(partition).next().unwrap().read().graph;
        graph
            .addresses(SlotState::Linked)
            .filter(|&vertex| graph.neighbours(vertex).count() == 0)
            .count()
    };
    cluster.placement.keys().map(count_in).sum()
}

#[test]
fn vertices_get_their_edges_however_long_linking_searches_keep_failing() {
    // With one more vertex, each is alone in its partition.
    for count in [1, 100] {
        let mut cluster = Cluster::new(11);
        let insert_into = |cluster: &mut Cluster, ids: Range<u64>, partition| {
            let writes =
                ids.map(|id| Write::upsert(id.into(), vector_in(cluster, partition))).collect();
            save(cluster, writes);
        };
        insert_into(&mut cluster, 0..1, 3);
        assert_sound(&mut cluster, 1);
        cluster.searches_stall = true;
        insert_into(&mut cluster, 1..1 + count, 1);
        // Only the write path's messages are held up, so every baton that is handed off is lost.
        let usual = std::mem::replace(&mut cluster.write_delay, Duration::from_secs(1_000_000));
        cluster.searches_stall = false;
        cluster.run_for(Duration::from_secs(10));
        let fresh = cluster.searchable(PartitionId(1)).next().unwrap().read().graph.counts().fresh;
        assert!(fresh > 0);
        cluster.write_delay = usual;
        assert_sound(&mut cluster, 1 + count as usize);
        assert_eq!(vertices_without_edges(&cluster), 0, "of {count}");
    }
}

#[test]
fn a_late_back_edge_is_not_added_to_a_slot_that_was_freed_meanwhile() {
    let mut cluster = Cluster::new(15);
    insert(&mut cluster, 0..400);
    assert_sound(&mut cluster, 400);
    cluster.searches_stall = true;
    insert(&mut cluster, 400..500);
    cluster.back_edge_delay = Some(Duration::from_secs(60));
    cluster.searches_stall = false;
    cluster.run_for(Duration::from_secs(1));
    cluster.back_edge_delay = None;
    save(&mut cluster, deletes(400..500));
    assert_sound(&mut cluster, 400);
    cluster.run_for(Duration::from_secs(60));
    assert_sound(&mut cluster, 400);
}

#[test]
fn each_of_many_copies_has_edges_out_of_their_clump() {
    let mut cluster = Cluster::new(16);
    insert(&mut cluster, 0..300);
    let (vector, partition) = (vector_in(&mut cluster, 1), PartitionId(1));
    save(&mut cluster, (300..1300).map(|id| Write::upsert(id.into(), vector.clone())).collect());
    assert_sound(&mut cluster, 1300);
    let graph = &cluster.searchable(partition).next().unwrap().read().graph;
    for vertex in graph.addresses(SlotState::Linked) {
        let outside = graph.neighbours(vertex).filter(|&to| graph.point(to) != graph.point(vertex));
        assert!(outside.count() >= 10, "{vertex:?}");
    }
}

#[test]
fn a_vertex_is_linked_again_if_all_of_its_neighbours_were_deleted_during_its_search() {
    let mut cluster = Cluster::new(12);
    insert(&mut cluster, 0..50);
    assert_sound(&mut cluster, 50);
    // The searches are answered up to a minute late, with the vertices that are about to be deleted.
    cluster.search_time = Duration::from_secs(60);
    insert(&mut cluster, 50..52);
    cluster.run_for(Duration::from_millis(20));
    cluster.search_time = Duration::ZERO;
    save(&mut cluster, deletes(0..50));
    assert_sound(&mut cluster, 2);
    assert_eq!(vertices_without_edges(&cluster), 0);
}

/// In the test above the two vertices may find each other. Here the second comes after the first one's
/// search, and is not searched for until that has ended, so it cannot give the first an edge.
#[test]
fn a_vertex_whose_neighbours_were_deleted_during_its_search_is_not_left_without_edges() {
    let mut cluster = Cluster::new(12);
    let upsert = |cluster: &mut Cluster, id: u64| Write::upsert(id.into(), vector_in(cluster, 1));
    let mut writes = Vec::from_iter((0..52).map(|id| upsert(&mut cluster, id)));
    let (second, first) = (writes.split_off(51), writes.split_off(50));
    save(&mut cluster, writes);
    assert_sound(&mut cluster, 50);
    cluster.search_cost = Some(Duration::from_millis(300));
    cluster.walks.clear();
    save(&mut cluster, first);
    while cluster.walks.is_empty() {
        cluster.step();
    }
    cluster.searches_stall = true;
    save(&mut cluster, deletes(0..50));
    save(&mut cluster, second);
    cluster.run_for(Duration::from_secs(1));
    let fresh = cluster.searchable(PartitionId(1)).next().unwrap().read().graph.counts().fresh;
    assert_eq!((fresh, vertices_without_edges(&cluster)), (2, 0));
    cluster.searches_stall = false;
    assert_sound(&mut cluster, 2);
    assert_eq!(vertices_without_edges(&cluster), 0);
}

#[test]
fn a_search_that_found_only_vertices_which_have_since_been_deleted_is_made_once_more() {
    let mut cluster = Cluster::new(12);
    let upsert = |cluster: &mut Cluster, id: u64| Write::upsert(id.into(), vector_in(cluster, 1));
    let mut writes = Vec::from_iter((0..51).map(|id| upsert(&mut cluster, id)));
    let last = writes.split_off(50);
    save(&mut cluster, writes);
    assert_sound(&mut cluster, 50);
    // That is long enough for the deletes, and too short for a baton to count as lost.
    cluster.search_cost = Some(Duration::from_millis(300));
    cluster.walks.clear();
    save(&mut cluster, last);
    while cluster.walks.is_empty() {
        cluster.step();
    }
    save(&mut cluster, deletes(0..50));
    assert_sound(&mut cluster, 1);
    assert_eq!(cluster.walks.iter().filter(|&&visits| visits == 1).count(), 2);
}

#[test]
fn leaders_whose_searches_all_queue_for_one_thread_run_no_more_than_it_can_finish() {
    const COUNT: usize = 600;
    let mut cluster = Cluster::new(14);
    cluster.search_cost = Some(Duration::from_millis(20));
    insert(&mut cluster, 0..COUNT as u64);
    let began = cluster.now;
    let has_fresh = |cluster: &Cluster| {
        let mut replicas = cluster.placement.keys().flat_map(|&id| cluster.searchable(id));
        replicas.any(|index| index.read().graph.counts().fresh > 0)
    };
    while has_fresh(&cluster) {
        cluster.step();
        let searches = cluster.walks.iter().filter(|&&visits| visits == 1).count();
        assert!(searches < COUNT + COUNT / 5, "too many searches were given up");
        // The thread is kept busy, too.
        assert!(cluster.now - began < Duration::from_millis(22) * cluster.walks.len() as u32);
    }
}

#[test]
fn the_only_vertex_of_a_collection_is_not_linked_for_ever() {
    let mut cluster = Cluster::new(13);
    insert(&mut cluster, 0..1);
    assert_sound(&mut cluster, 1);
}
