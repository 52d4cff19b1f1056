//! The slow-search log, as an operator reads it: over HTTP, in the metrics and by its command.

use serde_json::{Value, json};

use crate::harness::{Cluster, PATIENT_MS, Vectors, eventually, json, succeed, trellis};

const DIM: usize = 96;

fn entries<'a>(logs: &'a Value, list: &'a str) -> impl Iterator<Item = &'a Value> {
    logs.as_object().unwrap().values().flat_map(move |log| log[list].as_array().unwrap())
}

#[test]
fn a_slow_search_is_logged_by_its_coordinator_and_its_later_holders_under_one_ticket() {
    let cluster = Cluster::up(6);
    cluster.import("c", &Vectors::base(30_000, DIM), &[]);
    let (http, queries) = (cluster.http(0), Vectors::queries(1, DIM));
    let slow_log =
        |flags: &[&str]| succeed(trellis(["slow-log", "--url", cluster.url(1)]).args(flags));

    // So wide a search is slow on any machine, and needs every partition.
    let search =
        json!({"vector": queries.row(0), "k": 1000, "beam": 4096, "deadline_ms": PATIENT_MS});
    eventually("a search and one of its visits are logged", || {
        http.post("c", "search", search.clone()).ok();
        let logs = json(&slow_log(&["--json"]));
        entries(&logs, "searches").any(|search| {
            assert_eq!(search["server"], cluster.servers()[0].id);
            search["parts"]["handoff_ms"].as_f64() > Some(0.0)
                && entries(&logs, "visits").any(|visit| visit["ticket"] == search["ticket"])
        })
    });
    let table = slow_log(&[]);
    assert!(table.contains("HANDOFF") && table.contains(" full "), "{table}");

    let secret = json!({"key": "pin\u{1b}", "match": {"value": "secret"}});
    let mut filtered = search.clone();
    filtered["filter"] = json!({"must_not": secret});
    eventually("a filtered search is logged, without its values", || {
        http.post("c", "search", filtered.clone()).ok();
        let logs = json(&slow_log(&["--json"]));
        let asked = |span: &Value| json!([span["collection"], span["k"], span["filter"]]);
        entries(&logs, "searches")
            .any(|it| asked(it) == json!(["c", 1000, r"none(value(pin\u{1b}))"]))
    });

    let log = http.get("/v1/slow-log").ok();
    assert_ne!(log["searches"], json!([]));
    assert_eq!(
        http.get(&format!("/v1/slow-log?since_us={}", log["now_us"])).ok()["searches"],
        json!([])
    );
    assert!(http.get("/openapi.json").ok()["paths"]["/v1/slow-log"]["get"].is_object());

    let metrics = http.get("/metrics").text;
    for series in [
        r#"trellis_search_part_seconds_total{part="handoff"} "#,
        r#"trellis_thread_cpu_seconds_total{threads="search",mode="user"} "#,
    ] {
        assert!(metrics.contains(series), "no {series} in {metrics}");
    }
    assert!(!metrics.contains("{part=\"handoff\"} 0.0\n"), "{metrics}");
}
