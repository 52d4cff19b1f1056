//! The evidence from which searches earn their effort, and the recall that servers measure.

use std::fs;

use serde_json::json;

use crate::harness::{Cluster, Vectors, eventually, succeed, trellis};

const ROWS: u64 = 55_000;
/// A collection of that size wants 550 trials for each of two numbers of results.
const WANTED: f64 = 1100.0;

fn metric(cluster: &Cluster, server: usize, name: &str) -> Option<f64> {
    let prefix = format!("trellis_{name}{{collection=\"photos\"}} ");
    let metrics = cluster.http(server).get("/metrics").text;
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

fn trials(cluster: &Cluster, server: usize) -> f64 {
    metric(cluster, server, "recall_trials").unwrap_or(0.0)
}

fn lose_evidence(cluster: &mut Cluster, server: usize) {
    cluster.kill(server).unwrap();
    fs::remove_file(cluster.servers()[server].data_dir.join("evidence")).unwrap();
}

#[test]
fn an_import_earns_evidence_which_outlasts_a_crash_reaches_a_new_server_and_is_earned_again_if_lost()
 {
    let mut cluster = Cluster::up(3);
    cluster.import("photos", &Vectors::base(ROWS, 16), &[]);
    cluster.kill_all().unwrap();
    // A server that is alone can neither ask a peer nor scan.
    cluster.launch(0).unwrap();
    eventually("it has started", || cluster.http(0).is_member());
    assert!(trials(&cluster, 0) > 0.0);

    cluster.start().unwrap();
    cluster.add(1).unwrap();
    let all_have_enough =
        |cluster: &Cluster| (0..4).all(|server| trials(cluster, server) >= WANTED);
    eventually("every server has the evidence", || all_have_enough(&cluster));

    lose_evidence(&mut cluster, 0);
    cluster.start().unwrap();
    eventually("it has a peer's copy", || {
        let own = trials(&cluster, 0);
        own >= WANTED && (1..4).any(|peer| trials(&cluster, peer) == own)
    });

    let is_saved = |server: &trellis_local::LocalServer| server.data_dir.join("evidence").exists();
    eventually("all have saved it", || cluster.servers().iter().all(is_saved));
    (0..4).for_each(|server| lose_evidence(&mut cluster, server));
    cluster.start().unwrap();
    eventually("it has been earned again", || all_have_enough(&cluster));
    assert_eq!(metric(&cluster, 0, "measured_recall"), None, "no client has searched");
}

#[test]
fn a_collection_that_is_grown_by_upserts_earns_evidence_before_it_is_searched() {
    let cluster = Cluster::up(3);
    let (http, vectors) = (cluster.http(0), Vectors::base(ROWS, 16));
    http.create("photos", json!({"dim": 16})).ok();
    let rows = Vec::from_iter(vectors.rows());
    for batch in rows.chunks(1000) {
        let points = Vec::from_iter(batch.iter().map(|(id, row)| json!({"id": id, "vector": row})));
        // Upserts are refused while linking is behind.
        eventually("the batch is saved", || {
            let reply = http.post("photos", "upsert", json!({"points": points})).ok();
            reply["results"].as_array().unwrap().iter().all(|result| result["outcome"] == "saved")
        });
    }
    eventually("it has evidence", || (0..3).all(|server| trials(&cluster, server) >= WANTED));
}

#[test]
fn every_server_shows_the_recall_which_a_client_that_saves_each_query_afterwards_does_not_lower() {
    let cluster = Cluster::up(3);
    cluster.import("photos", &Vectors::base(5000, 16), &[]);
    let (http, queries) = (cluster.http(0), Vectors::queries(200, 16));
    for (id, query) in queries.rows() {
        http.search("photos", query, 1);
        http.save("photos", [(5000 + id, query)]);
    }
    eventually("it has been measured", || {
        (0..3).all(|server| metric(&cluster, server, "measured_recall_error") < Some(0.03))
            && (0..3).all(|server| metric(&cluster, server, "measured_recall").is_some())
    });
    let collection = cluster.http(2).describe("photos").ok();
    assert!(collection["measured_recall"].as_f64() >= Some(0.95), "{collection}");
    assert!(collection["measured_recall_error"].as_f64() > Some(0.0), "{collection}");
    let status = succeed(&mut trellis(["status", "--url", cluster.url(1)]));
    assert!(
        status.contains("Measured recall of photos: ") && status.contains(" ± 0.0"),
        "{status}"
    );
}

#[test]
fn a_first_burst_of_searches_is_checked_whole_however_fast_it_comes() {
    let cluster = Cluster::up(1);
    cluster.import("photos", &Vectors::base(5000, 16), &[]);
    let http = cluster.http(0);
    Vectors::queries(200, 16).rows().for_each(|(_, query)| _ = http.search("photos", query, 10));
    // That takes over 150 checks of equal weight.
    eventually("it has been measured", || {
        metric(&cluster, 0, "measured_recall_error").is_some_and(|error| error < 0.02)
    });
}

#[test]
fn queries_that_are_repeated_through_every_server_count_once_each() {
    const DISTINCT: u64 = 16;
    let cluster = Cluster::up(3);
    cluster.import("photos", &Vectors::base(5000, 16), &[]);
    let queries = Vectors::queries(DISTINCT, 16);
    // So narrow a margin takes several batches of trials.
    eventually("many searches have been checked", || {
        for (server, (_, query)) in (0..3).cycle().zip(queries.rows()) {
            cluster.http(server).search("photos", query, 10);
        }
        metric(&cluster, 0, "measured_recall_error").is_some_and(|error| error < 0.02)
    });
    let counted = trials(&cluster, 0);
    assert!(0.0 < counted && counted <= DISTINCT as f64, "{counted}");
}
