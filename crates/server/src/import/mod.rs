//! Bulk import. The server that the importer calls is the `orchestrator`: it plans the collection,
//! takes every server's `worker` through the stages of the build, and publishes the collection.
//!
//! A worker that is lost before partitions are written costs another *round* of the stages, in which
//! the others keep their work. After any other failure the collection is dropped from the metadata,
//! and each server clears up when it sees the drop.

mod commands;
mod disk_watch;
mod gathering;
mod importer;
mod lines;
mod members;
mod orchestrator;
mod pace;
mod reservation;
mod room;
mod senders;
mod stage_log;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tonic::codegen::BoxStream;
use tonic::{Request, Response, Streaming};
use trellis_api::proto::import_server::{Import, ImportServer};
use trellis_api::proto::{BuildMessage, Empty, ImportEvent, ImportStep, SendRowsRequest};
use trellis_api::{Error, ErrorCode, Result, string_key};
use trellis_types::CollectionId;
use trellis_types::format::FormatVersion;

use self::commands::{ImportCommand, MAX_MESSAGE_BYTES};
use self::disk_watch::DiskWatch;
use self::gathering::Gatherings;
pub use self::pace::ImportPace;
use self::worker::Worker;
pub use self::worker::pool;
use crate::Handle;
use crate::gateway::access::check_scope;
use crate::gateway::{Call, GrpcResult};

/// The gRPC service. Make one for a server, and clone it.
pub fn service(handle: Arc<Handle>) -> ImportServer<Imports> {
    let imports = Imports { handle, gatherings: Gatherings::default(), workers: Arc::default() };
    ImportServer::new(imports).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

pub struct Imports {
    handle: Arc<Handle>,
    gatherings: Gatherings,
    workers: Arc<Mutex<BTreeMap<CollectionId, Watched>>>,
}

type Watched = (Arc<Worker>, DiskWatch);

#[tonic::async_trait]
impl Import for Imports {
    async fn run(
        &self,
        request: Request<Streaming<ImportStep>>,
    ) -> GrpcResult<BoxStream<ImportEvent>> {
        let (events, mut queued) = mpsc::channel(16);
        tokio::spawn(self.gatherings.clone().attend(
            self.handle.clone(),
            request.into_inner(),
            events,
            Call::current_key(),
        ));
        Ok(Response::new(Box::pin(stream::poll_fn(move |context| queued.poll_recv(context)))))
    }

    async fn send_rows(&self, request: Request<SendRowsRequest>) -> GrpcResult<Empty> {
        let SendRowsRequest { import, round, rows } = request.into_inner();
        let rows = rows.unwrap_or_default();
        rows.verify()?;
        let metadata = self.handle.metadata()?;
        check_scope(metadata.collections.get(&CollectionId(import)).map_or("", |it| &it.name))?;
        if rows.has_versions() {
            self.handle.require_format(FormatVersion::EVIDENCE, "rows can have versions")?;
        }
        if rows.has_hashed_stamps() {
            self.handle
                .require_format(FormatVersion::WHOLE_WRITES, "these `stamps` can be stored")?;
        }
        let (worker, disk) = self.worker(CollectionId(import))?;
        disk.unless_hung(worker.route(round, rows)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn build(&self, request: Request<BuildMessage>) -> GrpcResult<BuildMessage> {
        request.get_ref().verify()?;
        let BuildMessage { import, header, body, .. } = request.into_inner();
        let collection = CollectionId(import);
        let body = match commands::decode(&header)? {
            ImportCommand::Begin(spec) if spec.round > 0 => {
                let (worker, disk) = self.worker(collection)?;
                disk.unless_hung(worker.resume(spec)).await.map(|()| Vec::new())?
            }
            ImportCommand::Begin(spec) => {
                let disk = DiskWatch::new(self.handle.disk.clone());
                let worker = Worker::start(self.handle.clone(), collection, spec);
                self.keep(collection, disk.clone().unless_hung(worker).await?, disk);
                Vec::new()
            }
            ImportCommand::Probe(servers) => {
                members::probe(&self.handle, collection, &servers).await
            }
            ImportCommand::Report => {
                let (worker, disk) = self.worker(collection)?;
                disk.unless_hung(worker.report()).await?
            }
            ImportCommand::Work(round, task) => {
                let (worker, disk) = self.worker(collection)?;
                disk.unless_hung(worker.perform(round, task, body)).await?
            }
        };
        Ok(Response::new(BuildMessage::new(import, Default::default(), body.into())))
    }
}

impl Imports {
    fn worker(&self, collection: CollectionId) -> Result<Watched> {
        let ended = || Error::unavailable("the import has ended, or this server has restarted");
        self.workers.lock().get(&collection).cloned().ok_or_else(ended)
    }

    /// Keeps a worker until its import is published or aborted.
    fn keep(&self, collection: CollectionId, worker: Arc<Worker>, disk: DiskWatch) {
        self.workers.lock().insert(collection, (worker.clone(), disk));
        let handle = self.handle.clone();
        let workers = self.workers.clone();
        tokio::spawn(async move {
            handle.import_ended(collection).await;
            workers.lock().remove(&collection);
            // Removing large files blocks.
            tokio::task::spawn_blocking(move || worker.stop());
        });
    }
}

fn build_failed(error: trellis_import::Error) -> Error {
    use trellis_import::Error::*;
    let code = match error {
        BadRow { .. } | RepeatedId(_) | NoRows | TooManyRows | WrongPlan(_) | Malformed(_) => {
            ErrorCode::InvalidArgument
        }
        CellTooLarge(_) => ErrorCode::TooLarge,
        Store(_) | Peer { .. } | Cancelled => ErrorCode::Unavailable,
    };
    let mut message = error.to_string();
    if let RepeatedId(key) = error
        && let Some(text) = string_key::text_of(key)
    {
        message = message.replace(&key.to_string(), &text);
    }
    Error::new(code, message)
}
