//! What rounds of reclaiming send, and how they are paced.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trellis_replica::{Beat, Write};
use trellis_store::SharedIndex;
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::hot_ids::vector_in;
use crate::lost_partitions::assert_no_edge_dangles;
use crate::{assert_sound, deletes, insert, save, upserts};

fn tombstones(cluster: &Cluster) -> usize {
    let replicas = cluster.placement.keys().flat_map(|&id| cluster.searchable(id).next());
    replicas.map(|index| index.read().graph.counts().tombstones).sum()
}

fn in_partition(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>, partition: u32) {
    let upsert = |id: u64| Write::upsert(id.into(), vector_in(cluster, partition));
    let writes = ids.into_iter().map(upsert).collect();
    save(cluster, writes);
}

#[test]
fn slabs_get_new_anchors_one_at_a_time_unless_a_check_waits() {
    let anchors = |cluster: &Cluster| {
        let of_partition = |&partition| {
            let index = cluster.searchable(partition).next().unwrap().read();
            Vec::from_iter(index.graph.all_slabs().map(|slab| slab.main_anchor().to_vec()))
        };
        Vec::from_iter(cluster.placement.keys().map(of_partition))
    };
    let most_changed = |cluster: &Cluster, before: &[Vec<Vec<f32>>]| {
        let count = |(new, old): (Vec<Vec<f32>>, &Vec<Vec<f32>>)| {
            new.iter().filter(|it| !old.contains(it)).count()
        };
        anchors(cluster).into_iter().zip(before).map(count).max().unwrap()
    };
    let mut cluster = Cluster::new(9);
    // A lap begins after 8 s, and has half as long.
    let within = trellis_replica::EraseWithin(Duration::from_secs(80));
    for server in cluster.servers.values_mut() {
        let unused = trellis_replica::Partitions::new(
            server.id,
            0,
            std::sync::Arc::new(trellis_store::NoGate),
        );
        server.partitions = std::mem::replace(&mut server.partitions, unused).erasing(within);
    }
    insert(&mut cluster, 0..80);
    insert(&mut cluster, 80..400);
    save(&mut cluster, deletes(0..80));
    let before = anchors(&cluster);
    while most_changed(&cluster, &before) == 0 {
        cluster.run_for(Duration::from_millis(50));
    }
    cluster.run_for(Duration::from_millis(400));
    assert_eq!(most_changed(&cluster, &before), 1);
    assert_sound(&mut cluster, 320);
    assert!(most_changed(&cluster, &before) > 1);
}

#[test]
fn a_sweep_beside_other_writes_seldom_opens_the_gate_if_its_entry_was_prepared() {
    let mut cluster = Cluster::new(3);
    insert(&mut cluster, 0..2000);
    let beat = Beat { period: 4 * Beat::SHORTEST, offset: Duration::ZERO };
    cluster.servers.values_mut().for_each(|server| server.partitions.set_beat(Some(beat)));
    save(&mut cluster, deletes(0..90));
    for id in 2000..2400 {
        let (writes, via) = (upserts(&mut cluster, [id]), cluster.any_server());
        cluster.begin_write(via, writes);
        cluster.run_for(Duration::from_millis(10));
    }
    for server in cluster.servers.values() {
        let [sweeps, openings] =
            [&server.gate.sweeps, &server.gate.openings].map(|it| it.load(Relaxed));
        // The end of a lap opens it anyway.
        assert!(
            sweeps > 5 && (2 * openings < sweeps) == server.prepares(),
            "{openings} in {sweeps}"
        );
    }
    assert_sound(&mut cluster, 2310);
}

#[test]
fn a_new_partition_gets_no_edge_from_a_replica_whose_rounds_would_leave_it_out() {
    let mut cluster = Cluster::whose_logs_know_of(4, 2);
    let is_listed_by_an_old_one =
        |&id: &u64| cluster.layout.directory_owner(id.into()) != PartitionId(5);
    let ids = Vec::from_iter((0..).filter(is_listed_by_an_old_one).take(22));
    let (old, new) = ids.split_at(20);
    in_partition(&mut cluster, old.to_vec(), 1);
    cluster.run_for(Duration::from_secs(1));
    in_partition(&mut cluster, new.to_vec(), 5);
    cluster.run_for(Duration::from_secs(1));
    save(&mut cluster, deletes(old.to_vec()));
    cluster.run_for(Duration::from_secs(25));
    assert_eq!(tombstones(&cluster), 0);
    assert_no_edge_dangles(&cluster);
}

#[test]
fn a_slow_linking_search_adds_no_edge_from_a_partition_that_had_nothing_to_sweep() {
    let mut cluster = Cluster::new(2);
    in_partition(&mut cluster, 0..20, 1);
    assert_sound(&mut cluster, 20);
    cluster.search_time = Duration::from_secs(20);
    in_partition(&mut cluster, 20..22, 2);
    cluster.run_for(Duration::from_millis(50));
    cluster.search_time = Duration::from_millis(1);
    save(&mut cluster, deletes(0..20));
    cluster.run_for(Duration::from_secs(25));
    assert_eq!(tombstones(&cluster), 0);
    assert_no_edge_dangles(&cluster);
    assert_sound(&mut cluster, 2);
}

#[test]
fn a_slab_that_is_packed_for_a_few_free_slots_is_unpacked_once_memory_has_room() {
    let mut cluster = Cluster::new(5);
    in_partition(&mut cluster, 0..400, 1);
    save(&mut cluster, deletes(0..4));
    assert_sound(&mut cluster, 396);
    let packed = |cluster: &Cluster| {
        let count = |index: &Arc<SharedIndex>| {
            index.read().graph.all_slabs().filter(|slab| slab.is_needlessly_packed()).count()
        };
        cluster.searchable(PartitionId(1)).map(count).sum::<usize>()
    };
    for index in cluster.searchable(PartitionId(1)) {
        let graph = &mut index.write().graph;
        let slabs = Vec::from_iter(graph.all_slabs().map(|slab| slab.id()));
        slabs.into_iter().for_each(|slab| graph.pack(slab));
    }
    let at_first = packed(&cluster);
    assert!(at_first > 0);
    for (spare_bytes, expected) in [(0, at_first), (u64::MAX, 0)] {
        cluster.servers.values_mut().for_each(|it| it.partitions.set_spare_memory(spare_bytes));
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(packed(&cluster), expected);
    }
    in_partition(&mut cluster, 0..4, 1);
    assert_sound(&mut cluster, 400);
}

#[test]
fn deletes_in_one_partition_do_not_wait_for_the_others_to_mop_up() {
    let mut cluster = Cluster::new(3);
    insert(&mut cluster, 0..300);
    let writes = (300..500).map(|id: u64| Write::upsert(id.into(), vector_in(&mut cluster, 1)));
    let writes = writes.collect();
    save(&mut cluster, writes);
    assert_sound(&mut cluster, 500);
    for server in cluster.servers.values_mut() {
        server.partitions.upkeep().limit(trellis_replica::Chore::MopUp, Duration::from_nanos(100));
    }
    save(&mut cluster, deletes(300..500));
    cluster.run_for(Duration::from_secs(5));
    assert!(tombstones(&cluster) < 24);
    assert!(cluster.searchable(PartitionId(1)).all(|index| index.read().graph.counts().free > 0));
    assert_no_edge_dangles(&cluster);
}
