//! The public API. `http`, `grpc`, `stream` and `qdrant` only translate; [`Service`] does the work for all.

pub mod access;
mod bodies;
mod browsers;
pub mod call;
pub mod connections;
pub mod grpc;
mod http;
pub mod key_ring;
mod pieces;
mod qdrant;
mod qdrant_grpc;
mod stream;
pub mod target;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use hyper::body::Incoming;
use hyper::service::{Service as _, service_fn};
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::either::Either;
use tonic::server::NamedService;
use trellis_api::Result;

use self::bodies::ReplyBody;
pub use self::browsers::AllowedHosts;
pub use self::call::Call;
use self::call::{CallShape, Terms};
use self::connections::{
    Connection, ConnectionPermit, Connections, HEAD_BYTES, Intake, MAX_CALLS, Turnstiles,
    WINDOW_BYTES, Watched,
};
pub use self::grpc::GrpcResult;
use self::key_ring::KeyRing;
use crate::Handle;
use crate::host::clock::now;
use crate::host::panics::{contain, contained};
use crate::net::transport::{self, Stream, Trust};
use crate::search_threads::Searcher;
use crate::service::Service;

const PING_INTERVAL: Duration = Duration::from_secs(60);
/// After this many requests with no key a connection is asked to end, and after twice as many it is
/// closed.
const KEYLESS_REQUESTS: u32 = 32;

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
    pub keys: Arc<KeyRing>,
    hosts: AllowedHosts,
}

/// What the requests of one connection have in common.
struct ApiSession {
    api: Arc<Api>,
    connection: Arc<Connection>,
    connections: Arc<Connections>,
    trust: Trust,
    is_tls: bool,
    searcher: Searcher,
    /// How many requests have come before any key, and the signal that they have been too many.
    keyless_requests: AtomicU32,
    dismissed: Notify,
    /// HTTP/2's streams outlive the socket until their tasks have run, and so must their charge.
    intake: Arc<Mutex<Intake>>,
}

impl Api {
    pub fn new(
        handle: Arc<Handle>,
        keys: Arc<KeyRing>,
        hosts: AllowedHosts,
        backups: Option<trellis_backup::Place>,
    ) -> Self {
        let backup = crate::backup::service(handle.clone(), backups);
        let import = crate::import::service(handle.clone());
        let recall = crate::recall::service(handle.clone());
        let service = Arc::new(Service::new(handle.clone(), keys.clone()));
        let grpc = grpc::server(service.clone());
        let routes = http::routes(service)
            .route_service(&grpc_path(&grpc), grpc)
            .route_service(&grpc_path(&backup), backup)
            .route_service(&grpc_path(&recall), recall)
            .route_service(&grpc_path(&import), import);
        Self { handle, routes: TowerToHyperService::new(routes), keys, hosts }
    }

    /// Serves HTTP/1.1 or HTTP/2 until the client leaves or is too slow. `searcher` and `turnstiles`
    /// belong to the calling thread, so neither a search nor its reply has to change threads.
    pub async fn serve_connection(
        self: Arc<Self>,
        client: ApiClient,
        searcher: Searcher,
        turnstiles: Turnstiles,
    ) {
        let ApiClient { stream, trust, permit } = client;
        let Ok(stream) = transport::adopt(stream) else { return };
        let (connection, connections) = (permit.connection.clone(), permit.connections.clone());
        let revocation = (trust == Trust::Peer).then(|| self.handle.transport.revocation(&stream));
        let revocation = revocation.unwrap_or_default();
        let is_tls = matches!(stream, Either::Right(_));
        let (socket, turnstile) =
            (Watched::new(stream, &permit), turnstiles.of(connection.clone()));
        let (intake, socket) = (socket.intake.clone(), TokioIo::new(socket));
        let session = Arc::new(ApiSession {
            api: self,
            connection,
            connections,
            trust,
            is_tls,
            searcher,
            keyless_requests: AtomicU32::new(0),
            dismissed: Notify::new(),
            intake,
        });
        let service = service_fn(|request| session.clone().serve(request));
        let mut builder = auto::Builder::new(turnstile.clone());
        // Without vectored writes a reply would be copied to a buffer that nothing is charged for.
        builder.http1().header_read_timeout(None).max_buf_size(HEAD_BYTES).writev(true);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_CALLS)
            // A client may cancel all of its calls before any is read. Past this limit the connection
            // is closed, and its other calls fail.
            .max_pending_accept_reset_streams(MAX_CALLS as usize)
            .initial_connection_window_size(WINDOW_BYTES)
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_INTERVAL);
        let serve = async {
            let mut served = pin!(builder.serve_connection(socket, service));
            tokio::select! {
                biased;
                () = revocation.cancelled() => return Ok(()),
                outcome = poll_fn(|context| session.after_turn(served.as_mut().poll(context))) => {
                    return outcome;
                }
                () = session.dismissed.notified() => served.as_mut().graceful_shutdown(),
            }
            poll_fn(|context| session.after_turn(served.as_mut().poll(context))).await
        };
        if let Some(Err(error)) = permit.connection.unless_closed(turnstile.run(pin!(serve))).await
        {
            tracing::debug!(%error, "an API connection failed");
        }
    }
}

impl ApiSession {
    /// Passes on the result of a poll of the connection, each of which is a turn of its [`Intake`].
    fn after_turn<T>(&self, polled: Poll<T>) -> Poll<T> {
        if polled.is_pending() {
            self.intake.lock().begin_turn();
            self.connection.backlog.lock().end_turn(now());
        }
        polled
    }

    /// Handles one request. A refusal is an ordinary response: an error means that the connection
    /// is being closed.
    ///
    /// The request is authorized and charged at once, and not in the future that this returns.
    /// HTTP/2 can hand over a thousand requests before any of their futures runs.
    fn serve(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> BoxFuture<'static, Result<Response<ReplyBody>>> {
        self.connection.note_request(request.version() == Version::HTTP_2);
        let shown = access::bearer(request.headers());
        let (key, tag) = shown.and_then(|shown| self.api.keys.find(shown)).unzip();
        let trust = access::trust(self.trust, &self.api.keys, key.as_deref());
        key.iter().for_each(|key| _ = key.counts().calls.fetch_add(1, Relaxed));
        if trust >= Trust::Reader && self.connection.is_stranger() {
            self.connections.recognize(&self.connection, key.as_ref().map(|key| key.number()));
        }
        let waits = self.connection.is_stranger() && self.note_keyless_request();
        let is_importing = || self.api.handle.is_importing();
        let terms = Terms::of(request.method(), request.uri().path(), trust, is_importing);
        let writes = &self.connections.open_writes;
        let call = match Call::begin(
            &self.connection,
            writes,
            self.searcher.for_key(tag.unwrap_or_default()),
            terms,
            key.map(|key| access::held_by(&request, key)),
        ) {
            Ok(call) => call,
            Err(error) => return ready((self, error)).map(|(_session, error)| Err(error)).boxed(),
        };
        let refuse = http::refuser(&request);
        let admitted = contain(|| self.admit(request, trust, &call, terms));
        Box::pin(async move {
            let answer = contained(async { self.answer(admitted??, &call, terms).await });
            let (response, shape) = match answer.await.and_then(|answered| answered) {
                Ok(response) => (response, terms.shape),
                Err(refusal) => (refuse(refusal), CallShape::Unary),
            };
            if waits {
                self.connections.take_turn().await;
            }
            Ok(response.map(|body| ReplyBody::new(body, call, shape)))
        })
    }

    /// Counts a stranger's request, and returns whether its reply has to wait for a turn. The first
    /// does not, so that a flood delays no check of health.
    fn note_keyless_request(&self) -> bool {
        match self.keyless_requests.fetch_add(1, Relaxed) / KEYLESS_REQUESTS {
            0 => {}
            1 => self.dismissed.notify_one(),
            _ => self.connection.close("it made too many requests with no key"),
        }
        self.connections.note_keyless(&self.connection)
    }

    /// Authorizes a request from its headers.
    fn admit(
        &self,
        request: Request<Incoming>,
        trust: Trust,
        call: &Call,
        terms: Terms,
    ) -> Result<Request<Body>> {
        let Api { keys, hosts, .. } = &*self.api;
        access::admit(&request, trust, call)?;
        // The checks on browsers are needed only without API keys. With keys, a foreign page is
        // refused for not having one.
        if keys.is_empty() {
            hosts.admit(&request, self.is_tls)?;
        }
        call.admit(terms, &request, || self.api.handle.metadata())?;
        // No route that is open to all takes a body.
        Ok(request.map(|body| if trust >= Trust::Reader { Body::new(body) } else { Body::empty() }))
    }

    /// Receives the body of a request that has been admitted, and runs its handler.
    async fn answer(
        &self,
        request: Request<Body>,
        call: &Call,
        terms: Terms,
    ) -> Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        let body = bodies::receive(&head, body, call, terms).await?;
        // This waits for the body, so that the client gets the refusal and not a broken connection.
        access::check_cluster(&head.headers, &self.api.handle)?;
        // The key may have lost its right while the body was on its way.
        access::check_unrevoked(call.key())?;
        head.extensions.insert(call.clone());
        let Ok(mut response) =
            call.scope(self.api.routes.call(Request::from_parts(head, body))).await;
        target::add_headers(response.headers_mut(), call);
        Ok(grpc::finish(response, call))
    }
}

fn grpc_path<S: NamedService>(_service: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}
