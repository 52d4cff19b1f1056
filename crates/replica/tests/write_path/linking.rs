//! A vertex ends up with edges, whatever happens to the searches that look for them.

use std::time::Duration;

use trellis_graph::SlotState;

use crate::cluster::Cluster;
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
    // With two vertices, each is alone in its partition. With a hundred, none is.
    for count in [2, 100] {
        let mut cluster = Cluster::new(11);
        cluster.searches_fail = true;
        insert(&mut cluster, 0..count);
        cluster.run_for(Duration::from_secs(10));
        cluster.searches_fail = false;
        assert_sound(&mut cluster, count as usize);
        assert_eq!(vertices_without_edges(&cluster), 0, "of {count}");
    }
}

#[test]
fn a_vertex_is_linked_again_if_all_of_its_neighbours_were_deleted_during_its_search() {
    let mut cluster = Cluster::new(12);
    insert(&mut cluster, 0..50);
    assert_sound(&mut cluster, 50);
    // The searches are answered up to a minute late, with the vertices that are about to be deleted.
    cluster.search_time = Duration::from_secs(60);
    cluster.searches_miss_fresh = true;
    insert(&mut cluster, 50..52);
    cluster.run_for(Duration::from_millis(20));
    cluster.search_time = Duration::ZERO;
    cluster.searches_miss_fresh = false;
    save(&mut cluster, deletes(0..50));
    assert_sound(&mut cluster, 2);
    assert_eq!(vertices_without_edges(&cluster), 0);
}

#[test]
fn leaders_whose_searches_all_queue_for_one_thread_run_no_more_than_it_can_finish() {
    const COUNT: usize = 600;
    let mut cluster = Cluster::new(14);
    cluster.search_cost = Some(Duration::from_millis(20));
    insert(&mut cluster, 0..COUNT as u64);
    // The thread is kept busy, too.
    cluster.run_for(Duration::from_millis(22 * COUNT as u64));
    for &partition in cluster.placement.keys() {
        let graph = &cluster.searchable(partition).next().unwrap().read().graph;
        assert_eq!(graph.addresses(SlotState::Fresh).count(), 0);
    }
    assert!(cluster.expired_searches < COUNT / 5, "{}", cluster.expired_searches);
}

#[test]
fn the_only_vertex_of_a_collection_is_not_linked_for_ever() {
    let mut cluster = Cluster::new(13);
    insert(&mut cluster, 0..1);
    assert_sound(&mut cluster, 1);
}
