//! The public API. `http` and `grpc` only translate; `service` does the work for both.

mod access;
mod collections;
mod grpc;
mod http;
mod latencies;
mod metrics;
mod reports;
mod search;
mod service;
mod stream;
mod triage;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::future::{Either, ok};
use hyper::body::Incoming;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::sync::OwnedSemaphorePermit;
use tonic::server::NamedService;
use trellis_security::Keys;

use self::service::Service;
pub use self::service::from_node;
use crate::Handle;
use crate::searcher::Searcher;
use crate::transport::{self, Stream, Trust};

const MAX_CALLS_PER_CONNECTION: u32 = 1024;
/// A client whose host has vanished closes nothing, so silent connections are closed for it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const PING_INTERVAL: Duration = Duration::from_secs(60);

/// One connection to the API.
pub struct Client {
    pub stream: Stream,
    pub trust: Trust,
    /// Its place among the server's `max_connections`.
    pub seat: OwnedSemaphorePermit,
}

/// Every route of one server. Its search threads share it.
#[derive(Clone)]
pub struct Api {
    routes: TowerToHyperService<Router>,
    keys: Option<Arc<Keys>>,
}

impl Api {
    pub fn new(handle: Handle, keys: Option<Keys>) -> Self {
        let import = crate::import::service(handle.clone());
        let service = Arc::new(Service::new(handle));
        let grpc = grpc::server(service.clone());
        let routes = http::routes(service)
            .route_service(&grpc_path(&grpc), grpc)
            .route_service(&grpc_path(&import), import);
        Self { routes: TowerToHyperService::new(routes), keys: keys.map(Arc::new) }
    }

    /// Serves HTTP/1.1 or HTTP/2 until the client leaves. Searches run on `searcher`, which belongs
    /// to the calling thread, so that they cross no thread on their way in or out.
    pub async fn serve_connection(self, client: Client, searcher: Searcher) {
        let Client { stream, trust, seat: _seat } = client;
        let Ok(stream) = transport::adopt(stream) else { return };
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            if let Err(refusal) = access::admit(&request, trust, self.keys.as_deref()) {
                return Either::Left(ok(http::refuse(request.headers(), refusal)));
            }
            request.extensions_mut().insert(searcher.clone());
            Either::Right(self.routes.call(request))
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_INTERVAL);
        if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!(%error, "an API connection failed");
        }
    }
}

fn grpc_path<S: NamedService>(_service: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}
