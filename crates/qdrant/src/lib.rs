//! The part of Qdrant's API that Trellis can honour. It is written from that API's public description.
//!
//! This crate only translates. A server finds a request's [`Route`], and decodes it into a [`CatalogRequest`]
//! or a [`PointRequest`]. Those are answered through Trellis's own calls, which it supplies as a [`Catalog`] and
//! a [`Backend`]. Qdrant's API cannot mark a reply as partial or
//! a write as unknown, so those are errors here. So is every option whose meaning Trellis lacks.
//!
//! A [`grpc`] request is first rewritten as the REST request that means the same.

mod aliases;
mod backend;
mod bm25;
mod by_field;
mod collections;
mod comparisons;
mod examples;
mod failures;
mod filter;
mod groups;
pub mod grpc;
mod ids;
mod pages;
mod prefetch;
mod query;
mod reads;
mod request;
mod route;
mod scores;
mod selection;
mod values;
mod vectors;
mod writes;

use serde::Serialize;
use serde_json::{Value, json};
use trellis_api::{Error, Result};

pub use self::backend::{Backend, Catalog, PayloadEdit, Target, UpdateMode, VectorChange};
pub use self::filter::Filter;
use self::ids::PointId;
use self::reads::Shown;
pub use self::request::{CatalogRequest, JsonBody, PointRequest};
pub use self::route::{PointCall, Route, deadline_ms};

/// The oldest and the newest release 1.x of Qdrant's clients that the tests use.
const MINOR_VERSIONS: (u32, u32) = (18, 21);
/// What to tell the sender of a body that does not fit its call.
pub const ADVICE: &str = "docs/qdrant.md lists what Trellis supports of Qdrant's API";

/// A successful reply's `result`.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Plain(Value),
    Point(Shown),
    Points(Vec<Shown>),
    Found {
        points: Vec<Shown>,
    },
    /// A query of a batch, which has no points.
    Failed {
        points: [(); 0],
        error: Value,
    },
    Page {
        points: Vec<Shown>,
        next_page_offset: Option<PointId>,
    },
    Group {
        id: Value,
        hits: Vec<Shown>,
        #[serde(skip_serializing_if = "Option::is_none")]
        lookup: Option<Shown>,
    },
    Groups {
        groups: Vec<Self>,
    },
    Each(Vec<Self>),
}

/// The body of `GET /`, if a request with these headers wants it. Clients warn unless the version is next to
/// their own, so they are told the nearest that this crate follows.
pub fn version(user_agent: &str, accept: &str) -> Option<Value> {
    let own = client_minor_version(user_agent);
    let version =
        format!("1.{}.0", own.unwrap_or(u32::MAX).clamp(MINOR_VERSIONS.0, MINOR_VERSIONS.1));
    (own.is_some() || accept.starts_with("application/json"))
        .then(|| json!({"title": "Trellis, with part of Qdrant's API", "version": version}))
}

/// `None` unless it is one of Qdrant's clients. Their older releases do not name themselves.
fn client_minor_version(user_agent: &str) -> Option<u32> {
    let clients = [
        "python-client/1.",
        "qdrant-js/1.",
        "go-client/1.",
        "go-client/v1.",
        "java-client/1.",
        "rust-client/1.",
    ];
    let own = clients.iter().find_map(|name| user_agent.strip_prefix(name))?;
    Some(own.split('.').next().and_then(|minor| minor.parse().ok()).unwrap_or(u32::MAX))
}

pub fn success(result: Answer, seconds: f64) -> impl Serialize {
    #[derive(Serialize)]
    struct Success {
        result: Answer,
        status: &'static str,
        time: f64,
    }
    Success { result, status: "ok", time: seconds }
}

pub fn failure(error: &Error) -> Value {
    json!({"status": {"error": error.message}, "time": 0.0})
}

/// One request's access to the points of its collection.
struct Points<'a, B> {
    backend: &'a B,
    target: &'a Target,
}

impl<B: Backend> Points<'_, B> {
    /// Fails if the request has no time left.
    fn time_left_ms(&self) -> Result<u32> {
        let left_ms = self.backend.time_left().as_millis() as u32;
        (left_ms > 0).then_some(left_ms).ok_or_else(late)
    }
}

/// The error of a call that has run out of time.
pub fn late() -> Error {
    Error::timed_out("the call did not end in time, and may take effect in part; raise `timeout`")
}

fn unsupported(what: &str) -> Error {
    Error::invalid(format!("{what} is not supported; {ADVICE}"))
}
