//! Unary calls, and the rule for when a failed call may be retried on another server.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tonic::{Response, Status};
use trellis_api::{Error, ErrorCode};

use crate::routes::Routes;
use crate::server::{Server, Stub};

/// The most servers that one call tries. A partition has three replicas, so a fourth try would
/// rarely succeed where three had failed.
pub const MAX_TRIES: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retry {
    /// Retry whatever the outcome, because repeating the call is harmless.
    Always,
    /// Retry only if the call certainly had no effect. Otherwise the repeat could land after
    /// someone else's later change and undo it.
    IfNotTaken,
}

/// A failed call, and whether it can still have an effect.
#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    NotTaken(Error),
    InDoubt(Error),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let may_take_effect =
            |code| matches!(code, ErrorCode::DeadlineExceeded | ErrorCode::Internal);
        match Error::sent_by_server(&status) {
            Some(error) if may_take_effect(error.code) => Self::InDoubt(error),
            Some(error) => Self::NotTaken(error),
            None if never_connected(&status) => Self::NotTaken(status.into()),
            None => Self::InDoubt(status.into()),
        }
    }
}

impl Failure {
    /// The error of a call that changes something.
    pub fn of_change(self) -> Error {
        match self {
            Self::NotTaken(error) => error,
            Self::InDoubt(error) => error.in_doubt(),
        }
    }
}

impl From<Failure> for Error {
    fn from((Failure::NotTaken(error) | Failure::InDoubt(error)): Failure) -> Self {
        error
    }
}

fn never_connected(status: &Status) -> bool {
    let mut causes = std::iter::successors(std::error::Error::source(status), |c| c.source());
    causes.any(|cause| cause.is::<tonic::ConnectError>())
}

/// Calls a method of the gRPC stub by way of [`Routes::call`], and awaits its reply.
macro_rules! call {
    ($client:expr, $method:ident($request:expr), $retry:ident, $timeout:expr) => {{
        let send =
            |mut stub: $crate::server::Stub, request| async move { stub.$method(request).await };
        $client.routes.call($crate::call::Retry::$retry, $timeout, $request, send).await
    }};
}
pub(crate) use call;

impl Routes {
    /// Makes a call on a healthy server, and on others while `retry` allows.
    pub async fn call<Q: Clone, A, F: Future<Output = Result<Response<A>, Status>>>(
        &self,
        retry: Retry,
        timeout: Duration,
        request: Q,
        send: impl Fn(Stub, Q) -> F,
    ) -> Result<A, Failure> {
        let mut tried = Vec::new();
        let mut server = self.any_server(&tried).expect("a client knows at least one server");
        loop {
            let failure = match server.call(timeout, |stub| send(stub, request.clone())).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            let may_retry = match &failure {
                Failure::NotTaken(error) => !error.code.blames_request(),
                Failure::InDoubt(_) => retry == Retry::Always,
            };
            tried.push(server.id);
            match self.any_server(&tried) {
                Some(next) if may_retry && tried.len() < MAX_TRIES => server = next,
                _ => return Err(failure),
            }
        }
    }
}

impl Server {
    /// Makes one call, and ejects the server if no answer comes.
    pub async fn call<A, F: Future<Output = Result<Response<A>, Status>>>(
        self: &Arc<Self>,
        timeout: Duration,
        send: impl FnOnce(Stub) -> F,
    ) -> Result<A, Failure> {
        let began = Instant::now();
        let answer = tokio::select! {
            biased;
            answer = send(self.stub()) => Some(answer),
            _ = tokio::time::timeout(timeout, self.until_gone()) => None,
        };
        match answer {
            Some(Ok(reply)) => Ok(reply.into_inner()),
            Some(Err(status)) => {
                if Error::sent_by_server(&status).is_none() {
                    self.eject();
                }
                Err(status.into())
            }
            None => {
                self.eject();
                let message = format!("{} did not answer within {:.1?}", self.url, began.elapsed());
                Err(Failure::InDoubt(Error::timed_out(message)))
            }
        }
    }
}
