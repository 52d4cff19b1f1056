//! The public API. `http` and `grpc` only translate; `service` does the work for both.

mod access;
mod bodies;
mod browsers;
mod call;
mod collections;
mod grpc;
mod http;
mod latencies;
mod metrics;
mod reports;
mod search;
mod service;
mod stream;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use hyper::body::Incoming;
use hyper::service::{Service as _, service_fn};
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio_util::either::Either;
use tonic::server::NamedService;
use trellis_api::Result;
use trellis_security::Keys;

use self::bodies::ReplyBody;
pub use self::browsers::AllowedHosts;
use self::call::{Call, CallShape, Terms};
pub use self::grpc::GrpcResult;
use self::service::Service;
use crate::Handle;
use crate::connections::{Connection, ConnectionPermit, watched};
use crate::searcher::Searcher;
use crate::transport::{self, Stream, Trust};

const MAX_CALLS_PER_CONNECTION: u32 = 1024;
const PING_INTERVAL: Duration = Duration::from_secs(60);
/// How much an HTTP/2 client may send on a connection before the server has handled any of it.
const WINDOW_BYTES: u32 = 1 << 20;
/// The read buffer of an HTTP/1 connection, and so the limit on a request's headers.
const HEAD_BYTES: usize = 64 << 10;

/// One connection to the API.
pub struct ApiClient {
    pub stream: Stream,
    pub trust: Trust,
    pub permit: ConnectionPermit,
}

/// Every route of one server. Its search threads share it.
pub struct Api {
    handle: Arc<Handle>,
    routes: TowerToHyperService<Router>,
    keys: Option<Keys>,
    hosts: AllowedHosts,
}

/// What the requests of one connection have in common.
struct ApiSession {
    api: Arc<Api>,
    connection: Arc<Connection>,
    trust: Trust,
    is_tls: bool,
    searcher: Searcher,
}

impl Api {
    pub fn new(handle: Arc<Handle>, keys: Option<Keys>, hosts: AllowedHosts) -> Self {
        let import = crate::import::service(handle.clone());
        let service = Arc::new(Service::new(handle.clone()));
        let grpc = grpc::server(service.clone());
        let routes = http::routes(service)
            .route_service(&grpc_path(&grpc), grpc)
            .route_service(&grpc_path(&import), import);
        Self { handle, routes: TowerToHyperService::new(routes), keys, hosts }
    }

    /// Serves HTTP/1.1 or HTTP/2 until the client leaves or is too slow. `searcher` belongs to the
    /// calling thread, so neither a search nor its reply has to change threads.
    pub async fn serve_connection(self: Arc<Self>, client: ApiClient, searcher: Searcher) {
        let ApiClient { stream, trust, permit } = client;
        let Ok(stream) = transport::adopt(stream) else { return };
        let connection = permit.connection.clone();
        let is_tls = matches!(stream, Either::Right(_));
        let socket = TokioIo::new(watched(stream, connection.clone(), WINDOW_BYTES as usize));
        let session = Arc::new(ApiSession { api: self, connection, trust, is_tls, searcher });
        let service = service_fn(move |request| session.clone().serve(request));
        let mut builder = auto::Builder::new(TokioExecutor::new());
        // Without vectored writes a reply would be copied to a buffer that nothing is charged for.
        builder.http1().header_read_timeout(None).max_buf_size(HEAD_BYTES).writev(true);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .initial_connection_window_size(WINDOW_BYTES)
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_INTERVAL);
        let served = permit.connection.unless_closed(builder.serve_connection(socket, service));
        if let Some(Err(error)) = served.await {
            tracing::debug!(%error, "an API connection failed");
        }
    }
}

impl ApiSession {
    /// Handles one request. A refusal is an ordinary response: an error means that the connection
    /// is being closed.
    async fn serve(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<ReplyBody>> {
        self.connection.note_request(request.version() == Version::HTTP_2);
        let is_importing = || self.api.handle.is_importing();
        let terms = Terms::of(request.method(), request.uri().path(), is_importing);
        let call = Call::begin(&self.connection, self.searcher.clone(), terms)?;
        let is_grpc = http::is_grpc(request.headers());
        let (response, shape) = match self.admit(request, &call, terms).await {
            Ok(request) => {
                let Ok(response) = self.api.routes.call(request).await;
                (response, terms.shape)
            }
            Err(refusal) => (http::refuse(is_grpc, refusal), CallShape::Unary),
        };
        Ok(response.map(|body| ReplyBody::new(body, call, shape)))
    }

    /// Authorizes a request from its headers, and only then receives its body.
    async fn admit(
        &self,
        request: Request<Incoming>,
        call: &Call,
        terms: Terms,
    ) -> Result<Request<Body>> {
        let Api { keys, hosts, .. } = &*self.api;
        access::admit(&request, self.trust, keys.as_ref())?;
        // The checks on browsers are needed only without API keys. With keys, a foreign page is
        // refused for not having one.
        if keys.is_none() {
            hosts.admit(&request, self.is_tls)?;
        }
        call.admit(terms, request.headers())?;
        let (mut head, body) = request.into_parts();
        let body = bodies::receive(&head, Body::new(body), call, terms).await?;
        head.extensions.insert(call.clone());
        Ok(Request::from_parts(head, body))
    }
}

fn grpc_path<S: NamedService>(_service: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}
