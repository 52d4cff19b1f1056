//! The part of Qdrant's REST API that Trellis can honour. It is written from that API's public description.
//!
//! This crate only translates. A server finds a request's [`Route`], and has it [`answer`]ed through
//! Trellis's own calls, which it supplies as a [`Backend`]. Qdrant's API cannot mark a reply as partial or
//! a write as unknown, so those are errors here. So is every option whose meaning Trellis lacks.

mod aliases;
mod backend;
mod collections;
mod filter;
mod groups;
mod hits;
mod ids;
mod query;
mod reads;
mod route;
mod scores;
mod selection;
mod values;
mod writes;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use serde::Serialize;
use serde_json::{Value, json};
use trellis_api::{Error, ErrorCode, Result};

pub use self::backend::{Backend, PayloadEdit, Target};
pub use self::filter::Filter;
use self::ids::PointId;
use self::reads::Shown;
pub use self::route::Route;
use self::route::{Call, PointCall};
pub use self::selection::Selection;

/// The oldest and the newest release 1.x of Qdrant's clients that the tests use.
const MINOR_VERSIONS: (u32, u32) = (18, 21);
/// How long a call may overrun its `timeout`, so that a step that keeps the deadline can give its own error.
const GRACE: Duration = Duration::from_millis(100);
/// What to tell the sender of a body that does not fit its call.
pub const ADVICE: &str = "docs/qdrant.md lists what Trellis supports of Qdrant's API";

/// A successful reply's `result`.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Plain(Value),
    Point(Shown),
    Points(Vec<Shown>),
    Found { points: Vec<Shown> },
    Page { points: Vec<Shown>, next_page_offset: Option<PointId> },
    Group { id: Value, hits: Vec<Shown> },
    Groups { groups: Vec<Self> },
    Each(Vec<Self>),
}

/// The body of `GET /`, if a request with these headers wants it. Clients warn unless the version is next to
/// their own, so they are told the nearest that this crate follows.
pub fn version(user_agent: &str, accept: &str) -> Option<Value> {
    let own =
        ["python-client/1.", "qdrant-js/1."].iter().find_map(|name| user_agent.strip_prefix(name));
    let minor = own.and_then(|rest| rest.split('.').next()?.parse().ok()).unwrap_or(u32::MAX);
    let version = format!("1.{}.0", minor.clamp(MINOR_VERSIONS.0, MINOR_VERSIONS.1));
    (own.is_some() || accept.starts_with("application/json"))
        .then(|| json!({"title": "Trellis, with part of Qdrant's REST API", "version": version}))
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

/// Carries out a request. `query` is what follows the `?` of its URL.
pub async fn answer(backend: &impl Backend, route: Route<'_>, query: &str) -> Result<Answer> {
    let deadline_ms = route::deadline_ms(query)?;
    let allowed = Duration::from_millis(deadline_ms.into()) + GRACE;
    let overdue = backend.sleep(allowed.saturating_sub(backend.elapsed()));
    match select(pin!(dispatch(backend, route, deadline_ms)), pin!(overdue)).await {
        Either::Left((answer, _)) => answer,
        Either::Right(_) => Err(late()),
    }
}

async fn dispatch(backend: &impl Backend, route: Route<'_>, deadline_ms: u32) -> Result<Answer> {
    Ok(Answer::Plain(match route.0 {
        Call::Unsupported => return Err(unsupported("this call")),
        Call::ListCollections => collections::list(backend).await?,
        Call::ListAliases => aliases::list(backend, None).await?,
        Call::ChangeAliases => aliases::change(backend).await?,
        Call::Collection(name, call) => collections::answer(backend, name, call).await?,
        Call::Points(name, call) => return on_points(backend, name, call, deadline_ms).await,
    }))
}

/// Makes a call on what this server takes `name` to stand for. If the call is refused, and the name has come to
/// stand for another collection, it is made again on that.
async fn on_points(
    backend: &impl Backend,
    name: &str,
    call: PointCall<'_>,
    deadline_ms: u32,
) -> Result<Answer> {
    let target = backend.resolve(name, backend.keeps_body()).await?;
    let mut points = Points { backend, target, deadline_ms };
    loop {
        let refusal = match points.answer(call).await {
            Err(error) if error.code.blames_request() || error.code == ErrorCode::Unavailable => {
                error
            }
            outcome => return outcome,
        };
        points.target = match Box::pin(backend.resolve(name, false)).await {
            Ok(now) if now.id == points.target.id => return Err(refusal),
            Ok(now) if backend.keeps_body() => now,
            Ok(_) => {
                return Err(Error::unavailable(
                    "the collection was replaced during the call; try again",
                ));
            }
            Err(error) => {
                return Err(if refusal.code.blames_request() || error.code.blames_request() {
                    error
                } else {
                    refusal
                });
            }
        };
        backend.release_points();
    }
}

/// One request's access to the points of its collection.
struct Points<'a, B> {
    backend: &'a B,
    target: Target,
    deadline_ms: u32,
}

impl<B: Backend> Points<'_, B> {
    async fn answer(&self, call: PointCall<'_>) -> Result<Answer> {
        // A future is as large as its largest branch, so all but the commonest is boxed.
        match call {
            PointCall::Query(form) => self.query(self.backend.body().await?, form).await,
            PointCall::QueryBatch(form) => Box::pin(self.query_batch(form)).await,
            PointCall::Groups(form) => Box::pin(self.groups(form)).await,
            PointCall::Get(id) => Box::pin(self.get(id)).await,
            PointCall::Retrieve => Box::pin(self.retrieve()).await,
            PointCall::Scroll => Box::pin(self.scroll()).await,
            PointCall::Count => Box::pin(self.count()).await,
            PointCall::Write(kind) => Box::pin(self.write(kind)).await.map(Answer::Plain),
        }
    }

    /// What is left of the request's time.
    fn time_left_ms(&self) -> Result<u32> {
        let left = u128::from(self.deadline_ms).saturating_sub(self.backend.elapsed().as_millis());
        (left > 0).then_some(left as u32).ok_or_else(late)
    }
}

fn late() -> Error {
    Error::timed_out("the call did not end in time, and may take effect in part; raise `timeout`")
}

fn unsupported(what: &str) -> Error {
    Error::invalid(format!("{what} is not supported; {ADVICE}"))
}
