//! Creating and dropping collections while some servers cannot hear of it.
//!
//! The network is split by freezing one side while the other runs, and then the other way round.
//! Each side sees just what it would see in a split, and no proxy is needed.

use std::ops::Range;

use serde_json::{Value, json};
use trellis_client::{Client, ErrorCode, SearchRequest};

use crate::harness::{Cluster, Http, PATIENT_MS, Reply, eventually, hit_ids};

/// The first five servers are metadata voters. The last two learn of changes only by asking them.
const SERVERS: usize = 7;
const VOTERS: Range<usize> = 0..5;
const OTHERS: Range<usize> = 5..SERVERS;

fn drop_collection(http: &Http, name: &str) -> Reply {
    http.send("DELETE", &format!("/v1/collections/{name}"), "")
}

fn upsert(http: &Http, name: &str, vector: &[f32]) -> Reply {
    http.post(name, "upsert", json!({"points": [{"id": 1, "vector": vector}]}))
}

fn search(http: &Http, name: &str, vector: &[f32]) -> Reply {
    http.post(name, "search", json!({"vector": vector, "deadline_ms": 1000}))
}

fn pause(cluster: &Cluster, servers: Range<usize>) {
    servers.for_each(|server| cluster.pause(server).unwrap());
}

fn resume(cluster: &Cluster, servers: Range<usize>) {
    servers.for_each(|server| cluster.resume(server).unwrap());
}

/// Creates collections until one has two of its three replicas on [`OTHERS`], and saves id 1 in it.
fn collection_on_the_others(cluster: &Cluster) -> String {
    let http = cluster.http(0);
    let is_on_the_others = |name: &String| {
        http.create(name, json!({"dim": 2})).ok();
        let status = http.get("/v1/cluster").ok();
        let mut partitions = status["partitions"].as_array().unwrap().iter();
        let replicas = &partitions.find(|p| p["collection"] == **name).unwrap()["replicas"];
        OTHERS.into_iter().all(|server| replicas.as_array().unwrap().contains(&json!(server)))
    };
    let name = (0..SERVERS).map(|number| format!("c{number}")).find(is_on_the_others).unwrap();
    http.save(&name, [(1, &[1.0, 2.0][..])]);
    name
}

#[test]
fn a_drop_is_not_acknowledged_while_the_other_side_of_a_split_can_serve_and_ends_after_healing() {
    let cluster = Cluster::up(SERVERS);
    let name = &collection_on_the_others(&cluster);
    let http = cluster.http(0);

    pause(&cluster, OTHERS);
    drop_collection(&http, name).fails(504, "has no majority");
    http.create(name, json!({"dim": 2})).fails(503, "being deleted");
    upsert(&http, name, &[3.0, 4.0]).fails(503, "being deleted");
    assert_eq!(http.describe(name).ok()["deleting"], true);
    let warnings = http.get("/v1/cluster").ok()["warnings"].to_string();
    assert!(warnings.contains(&format!("`{name}` is being deleted")), "{warnings}");

    resume(&cluster, OTHERS);
    eventually("the drop has finished by itself", || http.describe(name).status == 404);
    http.create(name, json!({"dim": 2})).ok();
    for server in 0..SERVERS {
        let found = cluster.http(server).post(name, "get", json!({"ids": [1]})).ok();
        assert_eq!(found["points"], json!([]));
    }
}

#[test]
fn force_drops_a_collection_that_has_lost_a_majority_but_only_once_every_server_has_heard() {
    let mut cluster = Cluster::up(SERVERS);
    let name = &collection_on_the_others(&cluster);
    OTHERS.for_each(|server| cluster.kill(server).unwrap());

    let http = cluster.http(0);
    let force = || http.send("DELETE", &format!("/v1/collections/{name}?force=true"), "");
    // The other servers cannot tell whether the two dead ones are merely cut off, and still
    // serving.
    force().fails(504, "has not heard");
    http.create(name, json!({"dim": 3})).fails(503, "being deleted");

    for server in OTHERS {
        std::fs::remove_dir_all(&cluster.servers()[server].data_dir).unwrap();
        cluster.launch(server).unwrap();
    }
    force().ok();
    http.describe(name).fails(404, "no collection");
    http.create(name, json!({"dim": 3})).ok();
    http.save(name, [(2, &[1.0, 2.0, 3.0][..])]);
    assert_eq!(hit_ids(&http.search(name, &[1.0, 2.0, 3.0], 10)), [2]);
}

#[test]
fn a_server_that_missed_a_drop_and_a_create_rejects_nothing_by_what_it_used_to_know() {
    let mut cluster = Cluster::up(4);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 2})).ok();
    cluster.kill(3).unwrap();
    eventually("the dead server is drained", || {
        http.send("POST", "/v1/servers/3/drain", "").ok()["removed"] == true
    });
    drop_collection(&http, "c").ok();
    http.create("c", json!({"dim": 3})).ok();
    http.create("new", json!({"dim": 3})).ok();

    pause(&cluster, 0..3);
    cluster.launch(3).unwrap();
    let stale = cluster.http(3);
    eventually("the drained server runs", || stale.is_member());
    let calls: [&(dyn Fn() -> Reply + Sync); 7] = [
        &|| upsert(&stale, "c", &[0.0; 3]),
        &|| search(&stale, "c", &[0.0; 3]),
        &|| stale.post("c", "get", json!({"ids": []})),
        &|| stale.describe("c"),
        &|| stale.get("/v1/collections"),
        &|| stale.describe("new"),
        &|| search(&stale, "new", &[0.0; 3]),
    ];
    let replies = std::thread::scope(|scope| {
        calls.map(|call| scope.spawn(call)).map(|thread| thread.join().unwrap())
    });
    assert!(replies.iter().all(|reply| reply.status >= 500), "{replies:#?}");
}

#[test]
fn a_ready_server_that_missed_a_create_does_not_say_that_there_is_no_such_collection() {
    let cluster = Cluster::up(SERVERS);
    pause(&cluster, OTHERS);
    let http = cluster.http(0);
    eventually("the frozen servers are seen to be down", || {
        let servers = http.get("/v1/cluster").ok()["servers"].clone();
        OTHERS.into_iter().all(|server| servers[server]["up"] == false)
    });
    http.create("c", json!({"dim": 2})).ok();

    pause(&cluster, VOTERS);
    resume(&cluster, OTHERS);
    let stale = cluster.http(OTHERS.start);
    for reply in [search(&stale, "c", &[0.0; 2]), stale.describe("c")] {
        assert!(reply.status >= 500, "{reply:?}");
    }
    resume(&cluster, VOTERS);
    eventually("it has caught up", || stale.describe("c").status == 200);
}

#[test]
fn without_the_metadatas_majority_any_server_describes_a_collection_and_rejects_a_wrong_length() {
    let mut cluster = Cluster::up(SERVERS);
    let name = &collection_on_the_others(&cluster);
    // The collection's third replica is on the first server, so the fifth has none.
    (0..3).for_each(|server| cluster.kill(server).unwrap());
    for http in [cluster.http(VOTERS.end - 1), cluster.http(OTHERS.start)] {
        let count = |reply: Value| (reply["count"].clone(), reply["count_is_current"].clone());
        assert_eq!(count(http.describe(name).ok()), (json!(1), json!(true)));
        upsert(&http, name, &[0.0; 3]).fails(400, "components");
    }
}

#[tokio::test]
async fn the_rust_client_rejects_nothing_by_the_router_of_a_collection_that_has_been_replaced() {
    let cluster = Cluster::up(3);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 2})).ok();
    let client = Client::connect(cluster.url(1)).await.unwrap();
    client.prepare("c").await.unwrap();

    // These calls block the runtime's only thread, so the client cannot refresh its router meanwhile.
    drop_collection(&http, "c").ok();
    http.create("c", json!({"dim": 3})).ok();
    http.save("c", [(7, &[0.0; 3][..])]);

    let search =
        |dim| SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(vec![0.0; dim]) };
    let (new, old) = tokio::join!(client.search("c", search(3)), client.search("c", search(2)));
    assert_eq!(new.unwrap().hits[0].id, 7);
    assert_eq!(old.unwrap_err().code, ErrorCode::InvalidArgument);
}
