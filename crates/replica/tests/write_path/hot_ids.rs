//! Writes that queue up for one id, of which only the last is stored.

use std::time::Duration;

use trellis_replica::{Refusal, RequestId, Write, WriteOutcome, WritePathReply};
use trellis_store::SharedIndex;
use trellis_types::{PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::{assert_sound, insert};

pub fn vector_in(cluster: &mut Cluster, partition: u32) -> Vec<f32> {
    loop {
        let vector = cluster.vector();
        if cluster.owner(&vector) == PartitionId(partition) {
            return vector;
        }
    }
}

/// Sends an upsert of each vector through one server, all at once.
pub fn begin_upserts(cluster: &mut Cluster, id: u64, vectors: &[Vec<f32>]) -> Vec<RequestId> {
    let begin = |vector: &Vec<f32>| {
        cluster.begin_write(ServerId(3), vec![Write::upsert(id.into(), vector.clone())])
    };
    vectors.iter().map(begin).collect()
}

fn outcomes(cluster: &mut Cluster, requests: Vec<RequestId>) -> Vec<WriteOutcome> {
    let outcome = |request| match cluster.wait(request) {
        Ok(WritePathReply::Written(written)) => written[0].outcome,
        other => panic!("the write ended in {other:?}"),
    };
    requests.into_iter().map(outcome).collect()
}

/// Whether a replica has a forwarding pointer that leads a search to this vector of this id.
fn has_forwarding_pointer_to(
    cluster: &Cluster,
    replica: &SharedIndex,
    id: u64,
    vector: &[f32],
) -> bool {
    let there = cluster.searchable(cluster.owner(vector)).next().unwrap().read();
    let space = &cluster.layout.space;
    let stored = space.store(vector).unwrap();
    let point = space.point_of_stored(&stored).into();
    let mut leads_there = false;
    replica.forwarding_pointers.for_each(|forwarding_pointer| {
        if forwarding_pointer.id == id && forwarding_pointer.point == point {
            let record = there.locate(forwarding_pointer.to).unwrap().read().unwrap();
            leads_there |= (record.id, record.version) == (id.into(), forwarding_pointer.version);
        }
    });
    leads_there
}

#[test]
fn a_coalesced_upsert_leaves_a_forwarding_pointer_in_its_partition() {
    let mut cluster = Cluster::new(2);
    // Half of the ids have a vector already.
    insert(&mut cluster, 0..5);
    for id in 0..10 {
        let vectors = [1, 2, 3, 4, 5, 5].map(|partition| vector_in(&mut cluster, partition));
        let requests = begin_upserts(&mut cluster, id, &vectors);
        assert_eq!(outcomes(&mut cluster, requests), [WriteOutcome::Saved; 6]);
        for partition in (1..=5).map(PartitionId) {
            let replicas = cluster.searchable(partition);
            let forwarding = replicas
                .filter(|index| has_forwarding_pointer_to(&cluster, index, id, &vectors[5]));
            assert_eq!(forwarding.count(), 3, "id {id} in {partition:?}");
        }
    }
    assert_sound(&mut cluster, 10);
}

#[test]
fn a_queued_upsert_whose_partition_has_stopped_taking_writes_is_refused_and_not_coalesced() {
    let mut cluster = Cluster::new(8);
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(4)).unwrap();
    let vectors = [4, 2, 4].map(|partition| vector_in(&mut cluster, partition));
    // The first write waits for a dead replica's lease to run out, and the others queue behind it.
    cluster.crash(ServerId(4));
    let mut requests = begin_upserts(&mut cluster, id, &vectors[..1]);
    cluster.run_for(Duration::from_millis(50));
    requests.extend(begin_upserts(&mut cluster, id, &vectors[1..]));
    cluster.run_for(Duration::from_millis(50));
    cluster.disk_full.insert(ServerId(1));
    let refused = WriteOutcome::Refused(Refusal::DiskFull(PartitionId(2)));
    assert_eq!(
        outcomes(&mut cluster, requests),
        [WriteOutcome::Saved, refused, WriteOutcome::Saved]
    );
}

#[test]
fn a_coalesced_write_is_not_refused_as_late_once_the_write_that_stands_for_it_has_begun() {
    let mut cluster = Cluster::new(8);
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(4)).unwrap();
    let vectors = [vector_in(&mut cluster, 4)];
    // The upsert waits for a dead replica's lease, beyond the time by which the delete must begin.
    cluster.crash(ServerId(4));
    let timeout = Duration::from_millis(1400);
    let mut requests = vec![cluster.begin_write_within(
        ServerId(3),
        vec![Write::Delete { id: id.into() }],
        timeout,
    )];
    requests.extend(begin_upserts(&mut cluster, id, &vectors));
    assert_eq!(outcomes(&mut cluster, requests), [WriteOutcome::Saved; 2]);
}

#[test]
fn an_upsert_whose_forwarding_pointer_is_held_up_ends_unknown_and_is_finished_later() {
    let mut cluster = Cluster::new(8);
    let down = [ServerId(0), ServerId(2)];
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(4)).unwrap();
    let vectors = [1, 4].map(|partition| vector_in(&mut cluster, partition));
    // No server has noticed yet that the first upsert's partition is down, so both upserts begin.
    down.into_iter().for_each(|server| cluster.crash(server));
    let requests = begin_upserts(&mut cluster, id, &vectors);
    assert_eq!(outcomes(&mut cluster, requests), [WriteOutcome::Unknown; 2]);
    down.into_iter().for_each(|server| cluster.restart(server));
    assert_sound(&mut cluster, 1);
    assert_eq!(cluster.get(vec![id])[0].vector, vectors[1]);
}
