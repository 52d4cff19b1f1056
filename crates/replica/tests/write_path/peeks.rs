//! Reads for a search among listed ids, while those are being written.

use std::time::Duration;

use trellis_replica::{Error, Operation, RequestId, Wanted, Write, WritePathReply};
use trellis_types::format::FormatVersion;
use trellis_types::{PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::hot_ids::vector_in;
use crate::{copies, save};

fn peek(cluster: &mut Cluster, id: u64) -> Option<Vec<f32>> {
    let wanted = Wanted::PointsWithin(vec![id.into()], Duration::from_millis(45));
    let request = Operation::Read { wanted, most_payload_bytes: 0 };
    let request = cluster.begin(ServerId(1), request);
    let Ok(WritePathReply::FoundSome(mut found, late)) = cluster.wait(request) else { panic!() };
    assert_eq!(late, []);
    found.pop().map(|point| point.vector)
}

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    for server in cluster.servers.values_mut() {
        server.partitions.set_format(FormatVersion::NEWEST);
    }
    cluster
}

#[test]
fn a_peek_does_not_wait_for_an_overwrite_that_a_dead_replica_holds_up() {
    let mut cluster = cluster();
    let (dead, sound) = (ServerId(4), PartitionId(1));
    assert!(!cluster.placement[&sound].contains(&dead));
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == sound).unwrap();
    let [old, new] = [1, 4].map(|partition| vector_in(&mut cluster, partition));
    save(&mut cluster, vec![Write::upsert(id.into(), old.clone())]);
    cluster.crash(dead);
    let write = cluster.begin_write(ServerId(3), vec![Write::upsert(id.into(), new)]);
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(peek(&mut cluster, id), Some(old));
    assert!(!cluster.is_answered(write));
}

#[test]
fn a_peek_shows_only_what_searches_may_at_each_step_of_a_write() {
    let mut cluster = cluster();
    for id in 0..20 {
        let mut old = None;
        for new in [Some(cluster.vector()), Some(cluster.vector()), Some(cluster.vector()), None] {
            let upsert = |vector| Write::upsert(id.into(), vector);
            let write = new.clone().map_or(Write::Delete { id: id.into() }, upsert);
            let write = cluster.begin_write(ServerId(3), vec![write]);
            (0..id).for_each(|_| cluster.step());
            while !cluster.is_answered(write) {
                let has_old = |cluster: &Cluster| {
                    copies(cluster, id).iter().any(|(vector, _)| Some(vector) == old.as_ref())
                };
                let (had_old, seen) = (has_old(&cluster), peek(&mut cluster, id));
                assert!(
                    seen == new && !has_old(&cluster) || seen == old && (had_old || old.is_none())
                );
            }
            cluster.wait(write).unwrap();
            assert_eq!(peek(&mut cluster, id), new);
            old = new;
        }
    }
}

/// Has `id` written without pause, in turn to these vectors, until `read` is answered.
fn answer_amid_writes(
    cluster: &mut Cluster,
    (id, vectors): (u64, &[Vec<f32>]),
    read: RequestId,
) -> Result<WritePathReply, Error> {
    for vector in vectors.iter().cycle() {
        if cluster.is_answered(read) {
            break;
        }
        cluster.begin_write(ServerId(3), vec![Write::upsert(id.into(), vector.clone())]);
        cluster.step();
    }
    cluster.wait(read)
}

/// The id is written many times between the directory's answer and the fetch of its record.
#[test]
fn a_distant_gateway_reads_a_point_that_is_written_without_pause_at_the_first_try() {
    let (mut cluster, gateway, delay) = (cluster(), ServerId(4), Duration::from_millis(100));
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()).0 == 1).unwrap();
    let vectors = [1, 1].map(|partition| vector_in(&mut cluster, partition));
    save(&mut cluster, vec![Write::upsert(id.into(), vectors[0].clone())]);
    cluster.distant = Some((gateway, delay));
    let ids = || vec![id.into()];
    for wanted in [Wanted::Points(ids()), Wanted::PointsWithin(ids(), 3 * delay)] {
        let began = cluster.now;
        let read = cluster.begin(gateway, Operation::Read { wanted, most_payload_bytes: 0 });
        let reply = answer_amid_writes(&mut cluster, (id, &vectors), read);
        let Ok(WritePathReply::Found(found) | WritePathReply::FoundSome(found, _)) = reply else {
            panic!("{reply:?}")
        };
        assert!(found.len() == 1 && cluster.now - began < 3 * delay);
    }
}

#[test]
fn a_peek_is_not_repeated_at_whichever_step_of_a_write_it_comes() {
    let mut cluster = cluster();
    let vectors = [1, 4, 4].map(|partition| vector_in(&mut cluster, partition));
    save(&mut cluster, vec![Write::upsert(0.into(), vectors[2].clone())]);
    for (nth, vector) in vectors.iter().cycle().take(150).enumerate() {
        let write = cluster.begin_write(ServerId(3), vec![Write::upsert(0.into(), vector.clone())]);
        (0..nth / 3).for_each(|_| cluster.step());
        let began = cluster.now;
        assert!(peek(&mut cluster, 0).is_some());
        let took = cluster.now - began;
        assert!(took < Duration::from_millis(20), "{took:?} at step {}", nth / 3);
        cluster.wait(write).unwrap();
    }
}

#[test]
fn an_id_is_listed_for_as_long_as_a_search_may_return_it() {
    let mut cluster = cluster();
    for id in 0..300 {
        crate::insert(&mut cluster, [id]);
        // A list overtakes a delete whose message is lost.
        cluster.loss = 0.05;
        let delete = cluster.begin_write(ServerId(3), crate::deletes([id]));
        (0..id % 10).for_each(|_| cluster.step());
        cluster.loss = 0.0;
        let is_listed = cluster.list().unwrap().contains(&id);
        assert!(is_listed || copies(&cluster, id).is_empty(), "id {id}");
        cluster.wait(delete).unwrap();
        save(&mut cluster, crate::deletes([id]));
        assert_eq!(cluster.list(), Some([].into()));
    }
}
