//! A rolling restart, as its clients see it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use trellis_client::{Client, Outcome, Point, SearchRequest};

use crate::harness::{Cluster, PATIENT_MS, SetOnDrop, Vectors, eventually};

const ROWS: u64 = 4000;
const CLIENTS: u64 = 4;

/// Overwrites an id with its own vector, and finds it.
async fn write_and_search(client: &Client, id: u64, vector: &[f32]) {
    let results = client.upsert("c", vec![Point::new(id, vector.to_vec())]).await.unwrap();
    assert_eq!(results[0].outcome, Outcome::Saved, "{results:?}");
    let search = SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(vector.to_vec()) };
    let reply = client.search("c", search).await.unwrap();
    assert!(!reply.partial && reply.hits[0].id == id, "{reply:?}");
}

#[test]
fn a_rolling_restart_under_load_fails_no_search_and_no_write() {
    let mut cluster = Cluster::up(4);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("c", &vectors, &[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(cluster.url(0))).unwrap();
    let is_over = AtomicBool::new(false);
    let rounds = AtomicU64::new(0);

    let work = || async {
        while !is_over.load(Relaxed) {
            let id = rounds.fetch_add(1, Relaxed) % ROWS;
            write_and_search(&client, id, vectors.row(id)).await;
        }
    };
    std::thread::scope(|scope| {
        let load = scope.spawn(|| runtime.block_on(join_all((0..CLIENTS).map(|_| work()))));
        let _over = SetOnDrop(&is_over);
        for server in 0..4 {
            cluster.stop(server).unwrap();
            let before = rounds.load(Relaxed);
            eventually("clients go on without it", || {
                load.is_finished() || rounds.load(Relaxed) > before + 10 * CLIENTS
            });
            cluster.start().unwrap();
        }
    });
    assert_eq!(cluster.check("c")["live"], ROWS);
}

#[test]
fn a_restarted_server_has_cached_its_records_when_it_is_ready() {
    let (mut cluster, vectors) = (Cluster::up(1), Vectors::base(ROWS, 96));
    cluster.import("c", &vectors, &[]);
    // Only a search can tell, and it would start the preloading. So each try restarts.
    for row in 0..3 {
        cluster.stop(0).unwrap();
        cluster.start().unwrap();
        let trace = &cluster.http(0).search("c", vectors.row(row), 10)["trace"];
        assert!(trace["reads"] == 0 && trace["cache_hits"] != 0, "{trace}");
    }
}
