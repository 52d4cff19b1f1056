//! One API key's reads and writes, while another floods the same server with its own.

use std::time::Duration;

use bytes::Bytes;
use trellis_replica::{Error, Refusal, RequestId, Write, WriteOutcome, WritePathReply};
use trellis_search::KeyTag;
use trellis_types::{PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::insert;

const VIA: ServerId = ServerId(3);
const PROMPT: Duration = Duration::from_millis(50);

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    insert(&mut cluster, 0..200);
    cluster.key = KeyTag(1);
    cluster
}

fn assert_prompt_for_another_key(cluster: &mut Cluster, begin: impl Fn(&mut Cluster) -> RequestId) {
    cluster.key = KeyTag(2);
    let (began, request) = (cluster.now, begin(cluster));
    cluster.wait(request).unwrap();
    assert!(cluster.now - began < PROMPT, "it took {:?}", cluster.now - began);
}

#[test]
fn thousands_of_a_keys_gets_do_not_go_ahead_of_anothers() {
    let mut cluster = cluster();
    (0..2000).for_each(|_| _ = cluster.begin_get(VIA, (0..20).collect()));
    assert_prompt_for_another_key(&mut cluster, |c| c.begin_get(VIA, (0..50).collect()));
}

#[test]
fn a_keys_listings_do_not_go_ahead_of_anothers() {
    let mut cluster = cluster();
    (0..500).for_each(|_| _ = cluster.begin_list(VIA));
    assert_prompt_for_another_key(&mut cluster, |c| c.begin_list(VIA));
}

#[test]
fn a_key_whose_gets_fill_the_gateway_has_only_its_own_refused() {
    let mut cluster = cluster();
    let flood = Vec::from_iter((0..40).map(|_| cluster.begin_get(VIA, (0..10_000).collect())));
    assert!(matches!(cluster.wait(flood[39]), Err(Error::Overloaded)));
    (0..40).for_each(|_| _ = cluster.begin_get(VIA, (0..10_000).collect()));
    assert_prompt_for_another_key(&mut cluster, |c| c.begin_get(VIA, vec![1]));
}

#[test]
fn a_flood_of_gets_for_an_id_on_disk_does_not_hold_up_another_keys_get_of_it() {
    let mut cluster = cluster();
    let directory = cluster.layout.directory_owner(7.into());
    cluster.run_for(Duration::from_secs(1));
    for server in &cluster.placement[&directory] {
        cluster.servers.get_mut(server).unwrap().checkpoint(directory);
    }
    (0..1000).for_each(|_| _ = cluster.begin_get(VIA, vec![7]));
    cluster.run_for(PROMPT);
    assert_prompt_for_another_key(&mut cluster, |c| c.begin_get(VIA, vec![7]));
}

#[test]
fn gets_that_wait_for_a_lost_partition_hold_up_no_other_key_and_no_other_directory() {
    let mut cluster = cluster();
    let stored = cluster.get((0..200).collect());
    let layout = cluster.layout.clone();
    let find = |directory, partition| {
        let listed = stored.iter().filter(|one| layout.directory_owner(one.id).0 == directory);
        listed
            .filter(|one| one.partition == PartitionId(partition))
            .map(|one| one.id)
            .min()
            .unwrap()
    };
    // Partition 1 is lost, and 3 and 4 keep their majorities.
    [0, 1].map(ServerId).into_iter().for_each(|server| cluster.crash(server));
    cluster.run_for(Duration::from_secs(3));
    (0..1000).for_each(|_| {
        _ = cluster.begin_get(VIA, vec![find(1, 3).to_integer(), find(3, 1).to_integer()])
    });
    let own = cluster.begin_get(VIA, vec![find(4, 3).to_integer()]);
    cluster.run_for(PROMPT);
    assert!(cluster.wait(own).is_ok() && cluster.replies.is_empty());
    assert_prompt_for_another_key(&mut cluster, |c| {
        c.begin_get(VIA, vec![find(3, 3).to_integer()])
    });
}

#[test]
fn keys_whose_changes_fill_the_gateway_have_only_their_own_writes_refused_or_held_up() {
    let mut cluster = cluster();
    let change = Bytes::from(format!(r#"{{"terms":"{}"}}"#, "x".repeat(8000)));
    let write = |cluster: &mut Cluster, key, ids: std::ops::Range<u64>| {
        let set = |id: u64| Write::SetPayload { id: id.into(), change: change.clone() };
        cluster.key = KeyTag(key);
        cluster.begin_write(VIA, ids.map(set).collect())
    };
    let outcome = |cluster: &mut Cluster, request| match cluster.wait(request) {
        Ok(WritePathReply::Written(written)) => written[0].outcome,
        other => panic!("{other:?}"),
    };
    let floods = [1, 2].map(|key| write(&mut cluster, key, 1..9000));
    let (own, other) = (write(&mut cluster, 1, 0..1), write(&mut cluster, 3, 0..1));
    assert_eq!(outcome(&mut cluster, own), WriteOutcome::Refused(Refusal::Overloaded));
    assert_eq!(outcome(&mut cluster, other), WriteOutcome::Saved);
    assert!(!floods.into_iter().any(|flood| cluster.is_answered(flood)));
}
