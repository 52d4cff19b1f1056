//! Small requests that large payloads, long lists or many vectors make costly.

use std::thread::scope;

use serde_json::{Value, json};

use super::{Target, post, status_of};
use crate::harness::{Http, PATIENT_MS, eventually, hit_ids};
use crate::peaks::assert_within;

const MEMORY_MIB: u64 = 256;

impl Target {
    pub(super) fn small() -> Self {
        Self::start(&[&format!("--memory={MEMORY_MIB}MiB")])
    }

    /// Makes a collection `p`, in which the point `n` is at (n, 0).
    fn with_payloads(
        self,
        settings: Value,
        id: fn(u64) -> Value,
        payloads: impl Iterator<Item = Value>,
    ) -> Self {
        self.http().create("p", settings).ok();
        let point = |(n, payload)| json!({"id": id(n), "vector": [n, 0], "payload": payload});
        for points in Vec::from_iter((0..).zip(payloads).map(point)).chunks(50) {
            eventually("the points are saved", || {
                let reply = self.http().post("p", "upsert", json!({"points": points}));
                reply.text.matches(r#""saved""#).count() == points.len()
            });
        }
        self
    }

    /// The peak counts from a restart, so that it is not that of the upserts.
    fn with_long_texts() -> Self {
        let payloads = (0..1000).map(|n| json!({"text": "x".repeat(60_000), "shop": n % 50}));
        let target = Self::small().with_payloads(json!({"dim": 2}), Value::from, payloads);
        target.restart(&[&format!("--memory={MEMORY_MIB}MiB")])
    }

    /// Sends a request on many connections at once. Each must be answered, or refused as too much.
    fn flood(&self, request: &[u8]) {
        let sockets = [(); 200].map(|()| self.send(request));
        scope(|scope| {
            for socket in sockets {
                scope.spawn(move || {
                    let status = status_of(&socket);
                    assert!([200, 429, 503, 504].contains(&status), "it answered {status}");
                });
            }
        });
    }

    #[track_caller]
    pub(super) fn has_stayed_small(&self) {
        assert_within(self.peak_mib(), MEMORY_MIB);
        self.serves_a_newcomer();
    }
}

fn qdrant(http: &Http, call: &str, body: Value) -> Value {
    http.send("POST", &format!("/collections/p/points{call}"), &body.to_string()).ok()["result"]
        .take()
}

fn count(list: &Value) -> usize {
    list.as_array().unwrap().len()
}

#[test]
fn only_the_payloads_in_a_reply_count_against_its_limit() {
    let id = |n| json!(format!("https://example.com/page/{n}"));
    let settings = json!({"dim": 2, "id_type": "string", "fields": {"site": "integer"}});
    let payloads = (0..400).map(|n| json!({"site": n / 2, "text": "x".repeat(30_000)}));
    let target = Target::small().with_payloads(settings, id, payloads);
    let search = |mut body: Value| {
        (body["vector"], body["deadline_ms"]) = (json!([0, 0]), json!(PATIENT_MS));
        target.http().post("p", "search", body)
    };
    let ids = |body| {
        Vec::from_iter(
            search(body).ok()["hits"].as_array().unwrap().iter().map(|hit| hit["id"].clone()),
        )
    };
    let has = |count| json!({"has_id": Vec::from_iter((0..count).map(id))});
    let page = json!({"k": 10, "with_payload": true, "filter": {"must_not": has(300)}});
    assert_eq!(ids(page), Vec::from_iter((300..310).map(id)));
    assert_eq!(ids(json!({"k": 300, "exact": true})), Vec::from_iter((0..300).map(id)));
    for filter in [json!({}), json!({"must": has(400)})] {
        let groups = json!({"k": 190, "exact": true, "group_by": "site", "filter": filter});
        assert_eq!(ids(groups), Vec::from_iter((0..380).step_by(2).map(id)));
        search(json!({"k": 300, "with_payload": true, "filter": filter})).fails(413, "8 MiB");
    }
}

#[test]
fn what_a_call_to_qdrants_api_does_not_return_cannot_make_it_too_large() {
    let payloads = (0..300).map(|n| json!({"site": n, "text": "x".repeat(30_000)}));
    let target = Target::small().with_payloads(json!({"dim": 2}), Value::from, payloads);
    let (http, ids) = (&target.http(), Vec::from_iter(0..300));
    assert_eq!(count(&qdrant(http, "", json!({"ids": ids, "with_payload": false}))), 300);
    for filter in [json!(null), json!({"must": {"key": "site", "range": {"gte": 0}}})] {
        let query = json!({"query": [0, 0], "filter": filter, "limit": 300, "with_vector": true, "with_payload": ["site"], "params": {"exact": true}});
        let last = &qdrant(http, "/query", query)["points"][299];
        assert_eq!(
            (&last["payload"], &last["vector"]),
            (&json!({"site": 299}), &json!([299.0, 0.0]))
        );
    }
    qdrant(http, "/payload", json!({"points": ids, "payload": {"seen": true}}));

    http.create("wide", json!({"dim": 4096})).ok();
    let absent = json!({"ids": Vec::from_iter(0..3000)}).to_string();
    assert_eq!(http.send("POST", "/collections/wide/points", &absent).ok()["result"], json!([]));
}

#[test]
fn searches_and_gets_pay_for_the_payloads_that_they_read() {
    let target = Target::with_long_texts();
    let search = |k, condition| json!({"vector": [0, 0], "k": k, "deadline_ms": 3000, "filter": {"must": condition}});
    let by_shop = search(100, json!({"key": "shop", "match": {"value": 7}}));
    let by_ids = search(1000, json!({"has_id": Vec::from_iter(0..1000)}));
    for (call, body) in [
        ("search", by_shop),
        ("search", by_ids),
        ("get", json!({"ids": Vec::from_iter(0..120)})),
        ("scroll", json!({"deadline_ms": 3000})),
    ] {
        target.flood(&post(&format!("p/{call}"), &body.to_string()));
        assert!(target.peak_mib() <= MEMORY_MIB, "{call} took it to {} MiB", target.peak_mib());
    }
    target.has_stayed_small();
}

#[test]
fn a_body_for_qdrants_api_takes_little_more_than_its_size_to_parse() {
    let target = Target::small();
    let listed = |item: &str, bytes: usize| vec![item; bytes / (item.len() + 1)].join(",");
    let deletes = listed(&json!({"delete": {"points": vec![7; 10_000]}}).to_string(), 24 << 20);
    let nested = listed("[[[[[[[[[[0]]]]]]]]]]", 4_000_000);
    for (call, body) in [
        ("batch", format!(r#"{{"operations": [{{"delete": {{}}}}, {deletes}]}}"#)),
        ("query/batch", format!(r#"{{"searches": [{{"query": [{nested}]}}]}}"#)),
        ("query/batch", format!(r#"{{"searches": [{{"with_payload": [{nested}]}}]}}"#)),
    ] {
        let reply = target.http().send("POST", &format!("/collections/c/points/{call}"), &body);
        assert_eq!(reply.status, 400, "{}", reply.text);
    }
    target.has_stayed_small();
}

#[test]
fn a_batch_of_queries_whose_reply_would_not_fit_is_refused() {
    let target = Target::small();
    target.http().create("p", json!({"dim": 4096})).ok();
    target.http().save("p", (0..20).map(|id| (id, &[-1.234_567_9e-20; 4096][..])));
    let batch =
        json!({"searches": vec![json!({"query": 0, "limit": 19, "with_vector": true}); 300]});
    let body = batch.to_string();
    let head = "POST /collections/p/points/query/batch HTTP/1.1\r\nContent-Length";
    let socket = target.send(format!("{head}: {}\r\n\r\n{body}", body.len()).as_bytes());
    assert_eq!(status_of(&socket), 429);
    target.has_stayed_small();
}

#[test]
fn fields_that_do_not_fit_in_memory_are_filtered_by_their_payloads() {
    let names = || (0..32).map(|field| format!("f{field}"));
    let list = |n: u64| Vec::from_iter(250 * n..250 * (n + 1));
    let payloads = (0..1200).map(|n| Value::from_iter(names().map(|name| (name, list(n)))));
    let target = Target::small().with_payloads(json!({"dim": 2}), Value::from, payloads);
    let fields = Value::from_iter(names().map(|name| (name, "integer")));
    target.http().send("PATCH", "/v1/collections/p", &json!({"fields": fields}).to_string()).ok();
    let is_within_bounds = |target: &Target| {
        eventually("the columns are built", || {
            target.log().contains("declared fields do not fit") || target.peak_mib() > MEMORY_MIB
        });
        let filter = json!({"must": {"key": "f31", "range": {"lt": 250 * 1198}}});
        let search =
            json!({"vector": [1200, 0], "k": 2, "filter": filter, "deadline_ms": PATIENT_MS});
        assert_eq!(hit_ids(&target.http().post("p", "search", search).ok()), [1197, 1196]);
        assert_within(target.peak_mib(), MEMORY_MIB);
    };
    is_within_bounds(&target);
    is_within_bounds(&target.restart(&[&format!("--memory={MEMORY_MIB}MiB")]));
}

/// Each batch takes more than the pool for reads: by its body and its hits, or by the searches that run at once.
#[test]
fn no_search_of_a_lone_batch_is_refused_while_the_server_has_room_for_the_reply() {
    let payloads = (0..100).map(|_| json!({"text": "x".repeat(780)}));
    let target = Target::start(&["--memory=128MiB"]);
    let target = target.with_payloads(json!({"dim": 2}), Value::from, payloads);
    let with_payloads = json!({"vector": [0, 0], "with_payload": true, "deadline_ms": PATIENT_MS});
    let wide = json!({"vector": [0, 0], "k": 1000, "beam": 4096, "deadline_ms": PATIENT_MS});
    for (searches, hits) in [(vec![with_payloads; 1000], 10), (vec![wide; 100], 100)] {
        let body = json!({"searches": searches}).to_string() + &" ".repeat(3 << 20);
        let reply = target.http().send("POST", "/v1/collections/p/search/batch", &body).ok();
        assert_eq!(count(&reply["results"]), searches.len());
        for result in reply["results"].as_array().unwrap() {
            assert_eq!(result["error"], Value::Null);
            assert_eq!(count(&result["hits"]), hits);
        }
    }
    assert_within(target.peak_mib(), 128);
}

/// Each reads its payloads in several parts, and the first parts of all are more than the pool for reads.
#[test]
fn searches_that_each_have_some_of_their_payloads_do_not_wait_for_each_other() {
    let payloads = (0..1000).map(|_| json!({"text": "x".repeat(6000)}));
    let target = Target::start(&["--memory=1GiB"]);
    let target = target.with_payloads(json!({"dim": 2}), Value::from, payloads);
    let search = json!({"vector": [0, 0], "k": 1000, "exact": true, "with_payload": true, "deadline_ms": PATIENT_MS});
    let sockets = [(); 24].map(|()| target.send(&post("p/search", &search.to_string())));
    scope(|scope| {
        for socket in sockets {
            scope.spawn(move || assert_eq!(status_of(&socket), 200));
        }
    });
}
