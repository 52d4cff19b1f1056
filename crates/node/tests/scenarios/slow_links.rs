//! Bursts of long vectors, on links that take a while to carry them.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{
    Config, Growth, Input, Operation, Reply, Request, RequestId, Write, WriteOutcome,
    WritePathReply,
};
use trellis_types::{CollectionId, PointKey};

use crate::cluster::{Cluster, config};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const DIM: usize = 2048;
const VECTOR_BYTES: usize = 4 * DIM;

fn upserts(ids: std::ops::Range<u64>) -> Operation {
    let component = |id: u64, at: usize| ((id + 1) * (at as u64 + 7).pow(2) % 1009) as f32;
    let vector = |id| (0..DIM).map(|at| component(id, at)).collect();
    Operation::Write(ids.map(|id| Write::upsert(id.into(), vector(id))).collect())
}

/// Three servers with a collection in several partitions, which grows no further.
fn spread_collection() -> (Cluster, CollectionId) {
    let mut cluster = Cluster { dim: Some(DIM), ..Cluster::default() };
    let growth = Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 200 });
    for address in SERVERS {
        cluster.start(address, Config { growth, ..config(address) }, Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    cluster.ask("a", Request::Operate(collection, upserts(0..120), Duration::from_secs(9)));
    cluster.run_for(15);
    assert!(cluster.metadata("a").partitions.len() >= 6);
    for address in SERVERS {
        let disk = cluster.kill(address);
        cluster.start(address, Config { growth: None, ..config(address) }, disk);
    }
    cluster.run_for(8);
    cluster.sent.clear();
    (cluster, collection)
}

/// Gives each server a request at the same moment, and returns their replies.
fn ask_all(cluster: &mut Cluster, request: impl Fn(u64) -> Request) -> Vec<Reply> {
    for (number, address) in (0..).zip(SERVERS) {
        cluster.give(address, Input::Request(RequestId(u64::MAX - number), request(number)));
    }
    cluster.until("all reply", |cluster| cluster.replies.len() == SERVERS.len());
    std::mem::take(&mut cluster.replies).into_values().collect()
}

/// Asserts that the servers have sent at most so many vectors' worth, and never queued much.
fn assert_frugal(cluster: &mut Cluster, most_vectors: usize) {
    cluster.run_for(5);
    let vectors = cluster.sent.drain(..).map(|sent| sent.len()).sum::<usize>() / VECTOR_BYTES;
    let peak_bytes = cluster.links.values().map(|link| link.peak_bytes).max().unwrap();
    assert!(vectors <= most_vectors && peak_bytes < 6 << 20, "{vectors}, {peak_bytes}");
}

#[test]
fn a_burst_on_slow_links_is_saved_and_read_back_with_little_queued_or_sent_twice() {
    const EACH: u64 = 600;
    let (mut cluster, collection) = spread_collection();
    cluster.link_bytes_per_s = Some(2 << 20);
    let ids = |number| 1000 + EACH * number..1000 + EACH * (number + 1);
    let ask = |operation| Request::Operate(collection, operation, Duration::from_secs(30));

    for reply in ask_all(&mut cluster, |number| ask(upserts(ids(number)))) {
        let Reply::Operated(WritePathReply::Written(items)) = reply else { panic!("{reply:?}") };
        assert_eq!(items.iter().find(|item| item.outcome != WriteOutcome::Saved), None);
    }
    // A vector goes to its directory and then to its home, and from each to two followers.
    assert_frugal(&mut cluster, 3 * EACH as usize * 7);

    cluster.link_bytes_per_s = Some(1 << 20);
    for reply in ask_all(&mut cluster, |number| {
        ask(Operation::Get(ids(number).map(PointKey::integer).collect()))
    }) {
        let Reply::Operated(WritePathReply::Found(found)) = reply else { panic!("{reply:?}") };
        assert_eq!(found.len(), EACH as usize);
    }
    assert_frugal(&mut cluster, 3 * EACH as usize * 3 / 2);
}

/// At 2 Mbit/s an entry holds up the heartbeats for as long as a lease lasts.
fn outage_after_a_burst_on_very_slow_links() -> Duration {
    const EACH: u64 = 200;
    let (mut cluster, collection) = spread_collection();
    cluster.link_bytes_per_s = Some(256 << 10);
    let ids = |number| 1000 + EACH * number..1000 + EACH * (number + 1);
    let ask =
        |ids, seconds| Request::Operate(collection, upserts(ids), Duration::from_secs(seconds));
    ask_all(&mut cluster, |number| ask(ids(number), 30));

    let ended = cluster.now;
    let is_saved = |reply| {
        matches!(reply, Reply::Operated(WritePathReply::Written(items))
            if items.iter().all(|item| item.outcome == WriteOutcome::Saved))
    };
    while !is_saved(cluster.ask("a", ask(0..10, 5))) {
        assert!(cluster.now - ended < Duration::from_secs(300), "it never recovers");
        cluster.run_for(5);
    }
    cluster.now - ended
}

#[test]
#[should_panic(expected = "known issue H5")]
fn known_issue_h5_writes_are_saved_soon_after_a_burst_on_very_slow_links() {
    let took = outage_after_a_burst_on_very_slow_links();
    assert!(took < Duration::from_secs(10), "known issue H5: writes failed for {took:?}");
}
