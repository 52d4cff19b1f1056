//! A plain HTTP client that uses none of Trellis's own types.

use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Request;

use super::{PATIENCE, PATIENT_MS, Vectors};

pub struct Http {
    url: String,
    agent: Agent,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub text: String,
}

impl Http {
    pub fn new(url: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        Self { url: url.to_owned(), agent: config.timeout_global(Some(PATIENCE)).build().into() }
    }

    pub fn send(&self, method: &str, path: &str, body: &str) -> Reply {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let mut reply = self.agent.run(request.body(body).unwrap()).unwrap();
        Reply { status: reply.status().as_u16(), text: reply.body_mut().read_to_string().unwrap() }
    }

    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, "")
    }

    /// Whether the server listens, and has read from its disk which cluster it belongs to.
    pub fn is_member(&self) -> bool {
        let health = self.agent.get(format!("{}/healthz", self.url)).call();
        let health = health.and_then(|mut reply| reply.body_mut().read_to_string());
        health.is_ok_and(|health| !super::json(&health)["server"].is_null())
    }

    pub fn create(&self, collection: &str, settings: Value) -> Reply {
        self.send("PUT", &format!("/v1/collections/{collection}"), &settings.to_string())
    }

    pub fn describe(&self, collection: &str) -> Reply {
        self.get(&format!("/v1/collections/{collection}"))
    }

    pub fn post(&self, collection: &str, call: &str, body: Value) -> Reply {
        self.send("POST", &format!("/v1/collections/{collection}/{call}"), &body.to_string())
    }

    /// Upserts points, which must all be saved.
    #[track_caller]
    pub fn save<'a>(&self, collection: &str, points: impl IntoIterator<Item = (u64, &'a [f32])>) {
        let point = |(id, vector)| json!({"id": id, "vector": vector});
        let points: Vec<Value> = points.into_iter().map(point).collect();
        let reply = self.post(collection, "upsert", json!({"points": points})).ok();
        let results = reply["results"].as_array().unwrap();
        assert_eq!(results.len(), points.len());
        assert!(results.iter().all(|result| result["outcome"] == "saved"), "{reply}");
    }

    /// The reply to a search, which must be full.
    #[track_caller]
    pub fn search(&self, collection: &str, vector: &[f32], k: usize) -> Value {
        let search = json!({"vector": vector, "k": k, "deadline_ms": PATIENT_MS, "trace": true});
        let reply = self.post(collection, "search", search).ok();
        assert_eq!(reply["partial"], false, "{reply}");
        reply
    }

    /// Asserts that searches find 95% of the ten nearest of `rows`, which are all that is stored.
    #[track_caller]
    pub fn assert_recall(
        &self,
        collection: &str,
        rows: &[(u64, &[f32])],
        queries: &Vectors,
        distance: impl Fn(&[f32], &[f32]) -> f32,
    ) {
        let (mut found, mut sought) = (0, 0);
        for (_, query) in queries.rows() {
            let mut all = Vec::from_iter(rows.iter().map(|&(id, row)| (distance(query, row), id)));
            let (nearest, ..) = all.select_nth_unstable_by(10, |a, b| a.0.total_cmp(&b.0));
            let hits = hit_ids(&self.search(collection, query, 10));
            found += nearest.iter().filter(|(_, id)| hits.contains(id)).count();
            sought += nearest.len();
        }
        assert!(100 * found >= 95 * sought, "{} found {found} of {sought}", self.url);
    }
}

impl Reply {
    /// The body of a success.
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text);
        super::json(&self.text)
    }

    /// Asserts that this is an error in the documented shape, whose message says `reason`.
    #[track_caller]
    pub fn fails(self, status: u16, reason: &str) {
        assert_eq!(self.status, status, "{}", self.text);
        let error = &super::json(&self.text)["error"];
        assert!(error["code"].is_string(), "{error}");
        assert!(error["message"].as_str().unwrap().contains(reason), "no {reason:?} in {error}");
    }
}

pub fn hit_ids(reply: &Value) -> Vec<u64> {
    let id = |id: &Value| id.as_u64().or_else(|| id.as_str()?.parse().ok()).unwrap();
    reply["hits"].as_array().unwrap().iter().map(|hit| id(&hit["id"])).collect()
}
