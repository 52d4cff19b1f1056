//! Servers that hold no data and misbehave on demand, behind real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, future};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tonic::codegen::BoxStream;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};
use trellis_api::proto::trellis_server::{Trellis, TrellisServer};
use trellis_api::{CollectionSettings, Error, Hit, Outcome, SearchReply, WriteResult, proto};
use trellis_graph::Router;
use trellis_types::format;
use trellis_types::timing::ROUTES_TIMEOUT;

#[derive(Clone)]
pub enum Behaviour {
    /// Answers a search with one hit, whose id is the server's own.
    Healthy,
    /// Takes requests and never answers.
    Frozen,
    /// Answers each search after this long, as a server with a backlog does.
    Queueing(Duration),
    /// The same for its routes too, as a distant server does.
    Far(Duration),
    Failing(Error),
    /// Takes a request, and then fails as a broken connection does.
    Breaking,
    /// Answers searches with an empty partial reply that names a missing partition.
    CutOff,
    /// Is healthy, and has a map of this version, which takes twice the usual time-out to send.
    SlowMap(u64),
    /// Is healthy, but never has the cluster's status, for which it waits on a slow peer.
    SlowStatus,
}

pub struct Fake {
    id: u32,
    url: String,
    /// The URL that each server of the cluster advertises.
    urls: Arc<Mutex<Vec<String>>>,
    behaviour: Mutex<Behaviour>,
    /// How many searches, writes and requests for a map it has received.
    requests: AtomicUsize,
    format: AtomicU32,
    /// The servers that it says are down.
    lost: Mutex<Vec<u32>>,
    /// The versions of the map that clients have said they have.
    clients_maps: Mutex<Vec<u64>>,
}

#[derive(Default)]
pub struct FakeCluster {
    urls: Arc<Mutex<Vec<String>>>,
    servers: Vec<Arc<Fake>>,
    /// One runtime for each server, so that dropping it closes the server's sockets as a crash
    /// would.
    runtimes: Vec<Option<Runtime>>,
}

impl FakeCluster {
    pub fn start(count: u32) -> Self {
        let mut cluster = Self::default();
        for id in 0..count as usize {
            cluster.add_address(id);
            cluster.urls.lock().push(cluster.url(id).to_owned());
        }
        cluster
    }

    /// Starts one more fake that answers as server `id`, as a proxy to it would. Returns its position.
    pub fn add_address(&mut self, id: usize) -> usize {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let fake = Arc::new(Fake {
            id: id as u32,
            url: format!("http://{}", listener.local_addr().unwrap()),
            urls: self.urls.clone(),
            behaviour: Mutex::new(Behaviour::Healthy),
            requests: 0.into(),
            format: 9.into(),
            lost: Mutex::default(),
            clients_maps: Mutex::default(),
        });
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let service = TrellisServer::new(Service(fake.clone()));
        runtime.spawn(async move {
            listener.set_nonblocking(true).unwrap();
            let listener = TcpListener::from_std(listener).unwrap();
            let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
            tonic::transport::Server::builder().serve_with_incoming(service, incoming).await
        });
        self.servers.push(fake);
        self.runtimes.push(Some(runtime));
        self.servers.len() - 1
    }

    /// Has a server advertise a new address, at which it is healthy.
    pub fn relocate(&mut self, id: usize) {
        let moved = self.add_address(id);
        self.urls.lock()[id] = self.url(moved).to_owned();
    }

    /// Parts a zone from the other servers, so that each side reports the other as down.
    pub fn cut_off(&self, zone: &[u32]) {
        for fake in &self.servers {
            let ids = self.servers.iter().map(|other| other.id);
            *fake.lost.lock() =
                ids.filter(|id| zone.contains(id) != zone.contains(&fake.id)).collect();
        }
        zone.iter().for_each(|&id| self.set(id as usize, Behaviour::CutOff));
    }

    pub fn set_format(&self, format: u32) {
        self.servers.iter().for_each(|fake| fake.format.store(format, Ordering::Relaxed));
    }

    pub fn url(&self, server: usize) -> &str {
        &self.servers[server].url
    }

    pub fn set(&self, server: usize, behaviour: Behaviour) {
        *self.servers[server].behaviour.lock() = behaviour;
    }

    pub fn set_all(&self, behaviour: Behaviour) {
        (0..self.servers.len()).for_each(|server| self.set(server, behaviour.clone()));
    }

    pub fn report_down(&self, server: u32) {
        self.servers.iter().for_each(|fake| fake.lost.lock().push(server));
    }

    /// Returns once the server's sockets are closed.
    pub fn kill(&mut self, server: usize) {
        let runtime = self.runtimes[server].take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
    }

    pub fn has_client_with_map(&self, version: u64) -> bool {
        self.servers.iter().any(|server| server.clients_maps.lock().contains(&version))
    }

    pub fn requests(&self) -> Vec<usize> {
        self.servers.iter().map(|server| server.requests.load(Ordering::SeqCst)).collect()
    }
}

impl Drop for FakeCluster {
    fn drop(&mut self) {
        (0..self.servers.len()).for_each(|server| self.kill(server));
    }
}

impl Fake {
    fn take(&self, requests: usize) -> Behaviour {
        self.requests.fetch_add(requests, Ordering::SeqCst);
        self.behaviour.lock().clone()
    }

    fn failure(&self) -> Status {
        match self.take(1) {
            Behaviour::Failing(error) => error.into(),
            _ => Status::unavailable("reset"),
        }
    }

    fn answer(&self, batch: proto::SearchBatch) -> Option<Result<proto::AnswerBatch, Status>> {
        let hits = vec![Hit { id: self.id.into(), distance: 0.0, ..Hit::default() }];
        let result = match self.take(batch.searches.len()) {
            Behaviour::Healthy
            | Behaviour::Queueing(_)
            | Behaviour::Far(_)
            | Behaviour::SlowMap(_)
            | Behaviour::SlowStatus => Ok(SearchReply { hits, ..Default::default() }),
            Behaviour::Frozen => return None,
            Behaviour::Failing(error) => Err(error),
            Behaviour::Breaking => return Some(Err(Status::unavailable("reset"))),
            Behaviour::CutOff => {
                Ok(SearchReply { partial: true, missing_partitions: vec![1], ..Default::default() })
            }
        };
        let answer =
            |search: &proto::TaggedSearch| proto::TaggedAnswer::new(search.tag, result.clone());
        Some(Ok(proto::AnswerBatch {
            answers: batch.searches.iter().map(answer).collect(),
            ..Default::default()
        }))
    }
}

struct Service(Arc<Fake>);

#[tonic::async_trait]
impl Trellis for Service {
    async fn get_routes(
        &self,
        request: Request<proto::RoutesRequest>,
    ) -> Result<Response<proto::Routes>, Status> {
        if matches!(self.0.take(0), Behaviour::Frozen) {
            return future::pending().await;
        }
        if let Behaviour::Far(trip) = self.0.take(0) {
            tokio::time::sleep(trip).await;
        }
        let route = |(id, url): (u32, &String)| proto::ServerRoute {
            id,
            url: url.clone(),
            load: (!self.0.lost.lock().contains(&id)).then_some(0.0),
            threads: 1,
            zone: format!("zone-{id}"),
        };
        let servers = (0..).zip(self.0.urls.lock().iter()).map(route).collect();
        // The build of format 8 has no such field.
        let format = Some(self.0.format.load(Ordering::Relaxed)).filter(|&it| it > 8).unwrap_or(0);
        let mut routes =
            proto::Routes { answered_by: self.0.id, servers, format, ..Default::default() };
        let proto::RoutesRequest { collection, map_version, omit_map, .. } = request.into_inner();
        if let (Behaviour::SlowMap(version), false) = (self.0.take(0), collection.is_empty()) {
            self.0.clients_maps.lock().extend(map_version);
            routes.map_version = Some(version);
            if map_version != Some(version) && !omit_map {
                self.0.take(1);
                tokio::time::sleep(2 * ROUTES_TIMEOUT).await;
                routes.map = Some(map_of_one_cell(version));
            }
        } else if collection == "mapped" {
            let servers = routes.servers.iter().map(|server| server.id).collect();
            routes.partitions = vec![proto::PartitionRoute { id: 1, servers }];
            (routes.map_version, routes.map) = (Some(1), Some(map_of_one_cell(1)));
        }
        Ok(Response::new(routes))
    }

    async fn search_stream(
        &self,
        request: Request<Streaming<proto::SearchBatch>>,
    ) -> Result<Response<BoxStream<proto::AnswerBatch>>, Status> {
        let fake = self.0.clone();
        let answer = move |batch: Result<_, _>| {
            let (behaviour, answers) = (fake.take(0), batch.ok().and_then(|b| fake.answer(b)));
            let fake = fake.clone();
            async move {
                let (Behaviour::Queueing(wait) | Behaviour::Far(wait)) = behaviour else {
                    return answers;
                };
                tokio::time::sleep(wait).await;
                answers.filter(|_| !matches!(fake.take(0), Behaviour::Frozen))
            }
        };
        let answers = request.into_inner().map(answer).buffered(usize::MAX);
        Ok(Response::new(Box::pin(answers.filter_map(future::ready))))
    }

    async fn search(
        &self,
        _: Request<proto::SearchRequest>,
    ) -> Result<Response<proto::SearchReply>, Status> {
        let batch = proto::SearchBatch { searches: vec![Default::default()], ..Default::default() };
        match self.0.answer(batch) {
            Some(answers) => Ok(Response::new(answers?.answers.remove(0).into_result()?)),
            None => future::pending().await,
        }
    }

    async fn get_cluster(
        &self,
        _: Request<proto::Empty>,
    ) -> Result<Response<proto::ClusterStatus>, Status> {
        if matches!(self.0.take(0), Behaviour::SlowStatus) {
            return future::pending().await;
        }
        Ok(Response::new(proto::ClusterStatus {
            format: self.0.format.load(Ordering::Relaxed),
            ..Default::default()
        }))
    }

    async fn create_collection(
        &self,
        _: Request<proto::CreateCollectionRequest>,
    ) -> Result<Response<proto::Collection>, Status> {
        Err(self.0.failure())
    }

    async fn delete_collection(
        &self,
        _: Request<proto::DeleteCollectionRequest>,
    ) -> Result<Response<proto::Collection>, Status> {
        Err(self.0.failure())
    }

    async fn configure(
        &self,
        _: Request<proto::ClusterSettings>,
    ) -> Result<Response<proto::ClusterSettings>, Status> {
        Err(self.0.failure())
    }

    async fn delete(
        &self,
        request: Request<proto::IdsRequest>,
    ) -> Result<Response<proto::WriteReply>, Status> {
        let saved = |id| {
            WriteResult {
                id,
                outcome: Outcome::Saved,
                partition: Some(1),
                reason: None,
                string_id: None,
                code: None,
            }
            .into()
        };
        match self.0.take(1) {
            Behaviour::Healthy
            | Behaviour::Queueing(_)
            | Behaviour::Far(_)
            | Behaviour::CutOff
            | Behaviour::SlowMap(_)
            | Behaviour::SlowStatus => {
                let results = request.into_inner().ids.into_iter().map(saved).collect();
                Ok(Response::new(proto::WriteReply { results }))
            }
            Behaviour::Frozen => future::pending().await,
            Behaviour::Failing(error) => Err(error.into()),
            Behaviour::Breaking => Err(Status::unavailable("reset")),
        }
    }
}

fn map_of_one_cell(version: u64) -> proto::CellMap {
    let settings = Some(CollectionSettings::new(1).into());
    let router = format::encode(&Router::single(1)).into();
    proto::CellMap { version, settings, router, cells: vec![0] }
}
