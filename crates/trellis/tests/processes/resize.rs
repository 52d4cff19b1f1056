//! Servers that join a full cluster and are drained from it, while clients carry on.

use std::fs;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};

use crate::harness::{Cluster, Http, Vectors, eventually, fail, hit_ids, succeed, trellis};

const ROWS: u64 = 6000;

fn drain(cluster: &Cluster, through: usize, id: u32) -> Command {
    trellis(["drain", "--url", cluster.url(through), &id.to_string()])
}

/// How many replicas each server has, once there is nothing to warn of.
fn shares_at_rest(http: &Http, servers: usize) -> Vec<usize> {
    let mut status = Value::Null;
    eventually("replicas have stopped moving", || {
        status = http.get("/v1/cluster").ok();
        status["warnings"] == json!([]) && status["servers"].as_array().unwrap().len() == servers
    });
    let partitions = status["partitions"].as_array().unwrap();
    let share = |server: &Value| {
        let holds = |p: &&Value| p["serving"].as_array().unwrap().contains(&server["id"]);
        partitions.iter().filter(holds).count()
    };
    status["servers"].as_array().unwrap().iter().map(share).collect()
}

/// Moves vectors from id to id until told to stop. Every write must be saved, and every search must
/// be full and show it. Returns how many were moved.
fn write_and_search(http: &Http, vectors: &Vectors, stop: &AtomicBool) -> u64 {
    let mut moves = 0;
    while !stop.load(Relaxed) {
        let vector = vectors.row(moves % ROWS);
        let new_id = moves + ROWS;
        let deleted = http.post("c", "delete", json!({"ids": [moves]})).ok();
        assert_eq!(deleted["results"][0]["outcome"], "saved", "{deleted}");
        http.save("c", [(new_id, vector)]);
        let found = hit_ids(&http.search("c", vector, 2));
        assert!(found[0] == new_id && found[1] != moves, "{found:?} after {moves} moves");
        moves += 1;
    }
    moves
}

/// Stops the load even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_cluster_grows_from_three_servers_to_six_and_drains_one_with_no_request_failing() {
    let mut cluster = Cluster::up(3);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("c", &vectors, &[]);
    let (http, stop) = (cluster.http(1), AtomicBool::new(false));

    let moves = std::thread::scope(|scope| {
        let load = scope.spawn(|| write_and_search(&http, &vectors, &stop));
        let stop = Stop(&stop);
        cluster.add(3).unwrap();
        assert_eq!(shares_at_rest(&cluster.http(5), 6), [6; 6]);

        // Drain the bootstrap server, which is a metadata voter, and send the command to that very
        // server.
        let printed = succeed(&mut drain(&cluster, 0, 0));
        assert!(printed.contains("Server 0 is removed"), "{printed}");
        let mut shares = shares_at_rest(&http, 5);
        shares.sort_unstable();
        assert_eq!(shares, [7, 7, 7, 7, 8]);
        drop(stop);
        load.join().unwrap()
    });
    assert!(moves > 0);

    let address = cluster.servers()[0].address().to_owned();
    eventually("it has stopped", || std::net::TcpStream::connect(&address).is_err());
    fs::remove_dir_all(&cluster.servers()[0].data_dir).unwrap();
    let report = http.post("c", "check", json!({})).ok();
    assert_eq!(report["live"], ROWS, "{report}");
    for damage in ["dangling", "unreachable", "diverged_replicas", "unlisted"] {
        assert_eq!(report[damage], 0, "{report}");
    }

    cluster.start().unwrap();
    assert_eq!(shares_at_rest(&http, 6), [6; 6]);
    assert_eq!(cluster.http(0).get("/healthz").ok()["server"], 6, "an id is never used again");
}

#[test]
fn a_dead_server_can_be_drained_but_never_one_of_the_last_three() {
    let mut cluster = Cluster::up(4);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("c", &vectors, &[]);
    let http = cluster.http(0);
    http.send("POST", "/v1/servers/9/drain", "").fails(400, "no server with that id");
    http.send("POST", "/v1/servers/first/drain", "").fails(400, "numeric id");

    cluster.kill(3).unwrap();
    succeed(&mut drain(&cluster, 0, 3));
    assert_eq!(shares_at_rest(&http, 3), [16; 3]);
    let report = http.send("POST", "/v1/servers/3/drain", "").ok();
    assert_eq!(report, json!({"server": 3, "replicas": 0, "removed": true}));
    fail(&mut drain(&cluster, 0, 2), "fewer than three servers");

    // A drained server that restarts with its old directory is refused.
    cluster.start().unwrap();
    let log = || fs::read_to_string(cluster.servers()[3].log_path()).unwrap();
    eventually("it says why", || log().contains("drained and removed"));
    let address = cluster.servers()[3].address().to_owned();
    eventually("it has stopped", || std::net::TcpStream::connect(&address).is_err());
    assert_eq!(cluster.check("c")["live"], ROWS);

    // The rest of the cluster can still be started without it.
    cluster.down().unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.check("c")["live"], ROWS);
}
