//! Backups. The server that a client calls is the `coordinator`. It has one replica of each partition
//! copied by that replica's `worker`, and then writes the manifest.
//!
//! Each call has a thread and a runtime of its own, at a low priority, and ends when its caller leaves.
//! A server writes only under its own `--backups`, with its own credentials.

mod coordinator;
mod deletes;
mod graves;
mod worker;

pub use self::worker::catch_up;

use std::sync::Arc;

use futures::stream;
use tokio::sync::{Semaphore, mpsc};
use tonic::codegen::BoxStream;
use tonic::{Request, Response, Status, Streaming};
use trellis_api::proto::backup_server::{Backup, BackupServer};
use trellis_api::proto::{BackupEvent, BackupRequest, CopyEvent, CopyStep, Deletes, Empty};
use trellis_api::{Error, ErrorCode};
use trellis_backup::Place;

use crate::Handle;
use crate::gateway::GrpcResult;
use crate::host::priority::Priority;

/// How many backups a server coordinates at once, and how many it works for.
const MAX_BACKUPS: usize = 4;

type Events<T> = mpsc::Sender<Result<T, Status>>;

pub fn service(handle: Arc<Handle>, place: Option<Place>) -> BackupServer<Backups> {
    let [coordinators, workers] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_BACKUPS)));
    BackupServer::new(Backups { handle, place, coordinators, workers })
}

pub struct Backups {
    handle: Arc<Handle>,
    place: Option<Place>,
    coordinators: Arc<Semaphore>,
    workers: Arc<Semaphore>,
}

#[tonic::async_trait]
impl Backup for Backups {
    async fn run(&self, request: Request<BackupRequest>) -> GrpcResult<BoxStream<BackupEvent>> {
        // Only the coordinator knows whether a backup has failed. It goes round a worker that fails, and
        // leaves those that it no longer needs.
        self.start(
            &self.coordinators,
            (request.into_inner(), crate::gateway::Call::current_key()),
            coordinator::run,
            |error| {
                tracing::warn!("a backup failed: {error:#}");
            },
        )
    }

    async fn restore_deletes(&self, request: Request<Deletes>) -> GrpcResult<Empty> {
        deletes::restore(&self.handle, request.into_inner()).await?;
        Ok(Response::new(Empty {}))
    }

    async fn copy(
        &self,
        request: Request<Streaming<CopyStep>>,
    ) -> GrpcResult<BoxStream<CopyEvent>> {
        self.start(&self.workers, request.into_inner(), worker::run, |error| {
            tracing::debug!("its share of a backup ended: {error:#}");
        })
    }
}

impl Backups {
    fn start<Q: Send + 'static, T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        request: Q,
        work: impl AsyncFnOnce(&Handle, &Place, Q, &Events<T>) -> anyhow::Result<()> + Send + 'static,
        log: fn(&anyhow::Error),
    ) -> GrpcResult<BoxStream<T>> {
        let nowhere = "this server has no place for backups; start every server with --backups";
        let place = self.place.clone().ok_or_else(|| Error::invalid(nowhere))?;
        let busy = || Error::new(ErrorCode::Overloaded, "too many backups are running; try later");
        let permit = permits.clone().try_acquire_owned().map_err(|_| busy())?;
        let (handle, (events, mut queued)) = (self.handle.clone(), mpsc::channel(16));
        let run = move || {
            Priority::Background.assume();
            let outcome = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let outcome = outcome.map_err(anyhow::Error::from).and_then(|runtime| {
                place.prepare()?;
                let outcome = runtime.block_on(work(&handle, &place, request, &events));
                // Dropping it would wait for a call to a directory that hangs.
                runtime.shutdown_background();
                outcome
            });
            if let Err(error) = outcome {
                let code = error.downcast_ref().map_or(ErrorCode::Unavailable, |e: &Error| e.code);
                log(&error);
                let _ = events.blocking_send(Err(Error::new(code, format!("{error:#}")).into()));
            }
            drop(permit);
        };
        std::thread::Builder::new().name("backup".into()).spawn(run).map_err(Error::internal)?;
        Ok(Response::new(Box::pin(stream::poll_fn(move |context| queued.poll_recv(context)))))
    }
}

/// Does `work`, unless the caller leaves first.
async fn while_wanted<T, E>(
    events: &Events<E>,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        outcome = work => outcome,
        () = events.closed() => anyhow::bail!("its caller left"),
    }
}
