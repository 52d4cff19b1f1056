//! Dates that format 9 does not read, while its build is upgraded.

use serde_json::json;
use trellis_local::ClusterOptions;

use super::{hold_format, recorded_build};
use crate::harness::{BINARY, Cluster, eventually};

const IN_FORMAT_9: &str = "fcdde5a4";
const RELAXED: &str = "2026-03-04 12:00:00 UTC";

#[test]
fn both_builds_agree_on_what_is_a_date_until_the_upgrade_is_finalized() {
    let flags = ["--finalize-after-s", "0"].map(String::from).to_vec();
    let old = recorded_build(Some(IN_FORMAT_9));
    let mut cluster = Cluster::up_as(ClusterOptions { flags, ..ClusterOptions::new(&old, 3) });
    hold_format(&cluster, true);
    let point =
        |id: u64, at| json!({"points": [{"id": id, "vector": [id], "payload": {"at": at}}]});
    let save = |cluster: &Cluster, id, at| {
        eventually("the point is saved", || {
            cluster.http(0).post("c", "upsert", point(id, at)).ok()["results"][0]["outcome"]
                == "saved"
        });
    };
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    save(&cluster, 1, "2026-03-04T12:00:00Z");
    save(&cluster, 2, RELAXED);
    cluster.http(0).send("PATCH", "/v1/collections/c", r#"{"fields": {"at": "datetime"}}"#).ok();

    let assert_dates = |cluster: &Cluster, count: usize| {
        let recent = json!({"filter": {"must": {"key": "at", "range": {"gte": "2026-01-01"}}}});
        for server in 0..3 {
            for request in [recent.clone(), json!({"order_by": "at"})] {
                let page = cluster.http(server).post("c", "scroll", request).ok();
                assert_eq!(page["points"].as_array().unwrap().len(), count, "through {server}");
            }
            assert_eq!(
                cluster.http(server).post("c", "count", recent.clone()).ok()["count"],
                count
            );
        }
    };
    cluster.set_binary(BINARY);
    for server in 0..3 {
        cluster.stop(server).unwrap();
        cluster.start().unwrap();
        assert_dates(&cluster, 1);
        assert_eq!(cluster.http(0).post("c", "upsert", point(3, RELAXED)).status, 400);
    }
    hold_format(&cluster, false);
    eventually("every server runs in format 10", || {
        (0..3)
            .all(|server| cluster.http(server).get("/v1/cluster").ok()["format"].as_u64() > Some(9))
    });
    save(&cluster, 3, RELAXED);
    assert_dates(&cluster, 3);
}
