//! What a write waits for, and how writes share log entries.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_replica::{Beat, Versioned, Write, WriteOutcome, WritePathReply};
use trellis_types::{PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::hot_ids::vector_in;
use crate::{assert_sound, copies, save, upserts};

#[test]
fn an_insert_does_not_wait_for_the_directorys_followers_to_apply_its_intent() {
    let mut cluster = Cluster::new(3);
    let (directory, layout) = (PartitionId(1), cluster.layout.clone());
    let mut unapplied = 0;
    for id in (0..).filter(|&id| layout.directory_owner(id.into()) == directory).take(10) {
        cluster.run_for(Duration::from_millis(730));
        let applied = |cluster: &Cluster| cluster.searchable(directory).map(|i| i.applied()).min();
        let (before, vector) = (applied(&cluster), vector_in(&mut cluster, 4));
        save(&mut cluster, vec![Write::upsert(id.into(), vector.clone())]);
        assert_eq!(copies(&cluster, id), [(vector, 3)]);
        unapplied += usize::from(applied(&cluster) == before);
    }
    // Now and then a heartbeat tells the followers first.
    assert!(unapplied > 5, "{unapplied}");
}

/// How many entries a stream of a thousand inserts in a second takes.
fn entries_of_stream(beat: Option<Beat>) -> u64 {
    let mut cluster = Cluster::new(4);
    cluster.servers.values_mut().for_each(|server| server.partitions.set_beat(beat));
    let mut requests = Vec::new();
    for id in 0..1000 {
        let writes = upserts(&mut cluster, [id]);
        requests.push(cluster.begin_write(ServerId(0), writes));
        cluster.run_for(Duration::from_millis(1));
    }
    for request in requests {
        let Ok(WritePathReply::Written(written)) = cluster.wait(request) else { panic!("failed") };
        assert_eq!(written[0].outcome, WriteOutcome::Saved);
    }
    let applied = |(&partition, servers): (_, &Vec<_>)| {
        cluster.servers[&servers[0]].groups.status(partition).unwrap().applied
    };
    let entries = cluster.placement.iter().map(applied).sum();
    assert_sound(&mut cluster, 1000);
    entries
}

#[test]
fn paced_leaders_save_a_stream_of_writes_in_under_half_the_entries() {
    let beat = Beat { period: Duration::from_millis(10), offset: Duration::ZERO };
    let [prompt, paced] = [None, Some(beat)].map(entries_of_stream);
    assert!(2 * paced < prompt, "{paced} and {prompt}");
}

#[test]
fn a_beat_four_times_as_long_takes_under_a_third_of_the_entries() {
    let beat = |beats| Some(Beat { period: Beat::SHORTEST * beats, offset: Duration::ZERO });
    let [short, long] = [beat(1), beat(4)].map(entries_of_stream);
    assert!(3 * long < short, "{long} and {short}");
}

#[test]
fn under_a_long_beat_inserts_send_nothing_between_their_entries_and_the_exchange() {
    let mut cluster = Cluster::new(7);
    let beat = Beat { period: 4 * Beat::SHORTEST, offset: Duration::ZERO };
    cluster.servers.values_mut().for_each(|server| server.partitions.set_beat(Some(beat)));
    let mut requests = Vec::new();
    for id in 0..600 {
        // The first entry after a lull does not wait for a beat.
        if id == 200 {
            cluster.sent_at.clear();
        }
        let (writes, via) = (upserts(&mut cluster, [id]), cluster.any_server());
        requests.push(cluster.begin_write(via, writes));
        cluster.run_for(Duration::from_millis(1));
    }
    let ms_into_beat =
        BTreeSet::from_iter(cluster.sent_at.iter().map(|at| at.as_nanos() / 1_000_000 % 50));
    assert_eq!(ms_into_beat.range(1..).next(), Some(&38), "{ms_into_beat:?}");
    assert!(requests[..400].iter().all(|&request| cluster.is_answered(request)));
}

#[test]
fn an_overwrite_that_moves_waits_for_only_two_long_beats() {
    let mut cluster = Cluster::new(6);
    let beat = Beat { period: 4 * Beat::SHORTEST, offset: Duration::ZERO };
    cluster.servers.values_mut().for_each(|server| server.partitions.set_beat(Some(beat)));
    let mut longest = Duration::ZERO;
    for round in 0..8 {
        let write = Write::upsert(7.into(), vector_in(&mut cluster, 1 + round % 4));
        let (began, request) = (cluster.now, cluster.begin_write(ServerId(0), vec![write]));
        // Other writes keep every server on the beat.
        while !cluster.replies.contains_key(&request) {
            let id = 100 + cluster.now.as_nanos() / 1_000_000;
            let writes = upserts(&mut cluster, [id]);
            cluster.begin_write(ServerId(1), writes);
            cluster.run_for(Duration::from_millis(1));
        }
        longest = longest.max(cluster.now - began);
    }
    assert!(longest < 5 * beat.period, "{longest:?}");
}

#[test]
fn a_large_batch_takes_little_longer_on_a_long_beat_even_if_its_gateway_keeps_none() {
    let directory = PartitionId(1);
    let time_of = |beats: u32, is_one_id: bool| {
        let mut cluster = Cluster::new(8);
        let layout = cluster.layout.clone();
        let ids = (0..).filter(|&id| layout.directory_owner(id.into()) == directory);
        let ids = Vec::from_iter(ids.take(2048));
        let writes = upserts(&mut cluster, ids.iter().copied());
        save(&mut cluster, writes);
        let (period, holders) = (Beat::SHORTEST * beats, &cluster.placement[&directory]);
        let via = *cluster.servers.keys().find(|id| !holders.contains(id)).unwrap();
        for (&id, server) in &mut cluster.servers {
            let beat = Beat { period, offset: Duration::ZERO };
            server.partitions.set_beat(Some(beat).filter(|_| id != via));
            server.partitions.set_likely_period(period);
        }
        let change = |(version, &id): (u64, &u64)| Write::Versioned {
            id: if is_one_id { ids[0] } else { id }.into(),
            write: Versioned::Change(format!(r#"[{version},{{"n":1}}]"#).into()),
        };
        let began = cluster.now;
        let request = cluster.begin_write(via, (0..).zip(&ids).map(change).collect());
        let Ok(WritePathReply::Written(written)) = cluster.wait(request) else { panic!("failed") };
        assert!(written.iter().all(|one| one.outcome == WriteOutcome::Saved));
        cluster.now - began
    };
    for is_one_id in [false, true] {
        let [short, long] = [1, 4].map(|beats| time_of(beats, is_one_id));
        assert!(2 * long < 3 * short, "{long:?} and {short:?}");
    }
}

#[test]
fn a_turn_polls_only_the_replicas_that_have_a_part_in_it() {
    let mut cluster = Cluster::new(5);
    let directory = PartitionId(1);
    let layout = cluster.layout.clone();
    let mut ids = (0..).filter(|&id| layout.directory_owner(id.into()) == directory);
    let (server, idle) = (cluster.placement[&directory].iter())
        .find_map(|server| {
            let is_idle =
                |&(&id, servers): &(_, &Vec<_>)| id != directory && servers.contains(server);
            Some((*server, *cluster.placement.iter().find(is_idle)?.0))
        })
        .unwrap();
    let polls = |cluster: &Cluster| {
        [directory, idle].map(|id| cluster.servers[&server].partitions.polls_of(id))
    };
    let (began, before) = (cluster.now, polls(&cluster));
    while cluster.now - began < Duration::from_secs(1) {
        let vector = vector_in(&mut cluster, directory.0);
        save(&mut cluster, vec![Write::upsert(ids.next().unwrap().into(), vector)]);
    }
    let [busy, idle] = [0, 1].map(|at| polls(&cluster)[at] - before[at]);
    assert!(idle >= 9 && 2 * idle < busy, "{idle} and {busy}");
}
