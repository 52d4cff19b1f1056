//! Reads for a search among listed ids, while those are being written.

use std::time::Duration;

use trellis_replica::{Operation, Wanted, Write, WritePathReply};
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
