//! A builder's connections to the other builders. Gigabytes of codes come in over them, so they have
//! a thread that serves no searches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::{Semaphore, oneshot};
use trellis_api::Result;
use trellis_import::{Error, Pending};
use trellis_types::{CollectionId, ServerId};

use super::commands::{BuildTask, ImportCommand, ImportConnection};
use super::worker::no_thread;
use crate::Handle;

/// How many requests one builder has at another. The rest wait here, and take none of its memory.
const REQUESTS_PER_LINE: usize = 4;

pub struct Lines {
    lines: BTreeMap<ServerId, Arc<(ImportConnection, Semaphore)>>,
    runtime: runtime::Handle,
    traffic: Arc<Mutex<Traffic>>,
    /// Dropping this ends the thread.
    _stop: oneshot::Sender<()>,
}

/// What has passed over a builder's lines, and how long its threads have waited for each other builder.
#[derive(Default)]
pub struct Traffic {
    pub sent_bytes: usize,
    pub fetched_bytes: usize,
    pub waited: BTreeMap<ServerId, Duration>,
}

impl Lines {
    /// `servers` has each builder's URL.
    pub fn open(
        handle: &Handle,
        collection: CollectionId,
        servers: &[(ServerId, String)],
    ) -> Result<Self> {
        let driver = runtime::Builder::new_current_thread().enable_all().build();
        let driver = driver.map_err(no_thread)?;
        let (runtime, (stop, stopped)) = (driver.handle().clone(), oneshot::channel());
        let drive = move || {
            crate::host::cores::roam();
            drop(driver.block_on(stopped))
        };
        thread::Builder::new().name("import-lines".into()).spawn(drive).map_err(no_thread)?;
        let line = |(server, url): &(ServerId, String)| {
            let _entered = runtime.enter();
            let connection = ImportConnection::new(handle, collection, *server, url)?;
            Ok((*server, Arc::new((connection, Semaphore::new(REQUESTS_PER_LINE)))))
        };
        let lines = servers.iter().map(line).collect::<Result<_>>()?;
        Ok(Self { lines, runtime, traffic: Arc::default(), _stop: stop })
    }

    /// Sends a task of this `round`. If its answer is dropped, so is the request.
    pub fn ask(
        &self,
        server: ServerId,
        round: u32,
        task: BuildTask,
        body: Bytes,
    ) -> Pending<Bytes> {
        let failed = move |reason: &str| Error::Peer { server, reason: reason.into() };
        let Some(line) = self.lines.get(&server).cloned() else {
            return Err(failed("it takes no part")).into();
        };
        let ((mut reply, answer), sent_bytes) = (oneshot::channel(), body.len());
        self.runtime.spawn(async move {
            let (connection, turns) = &*line;
            let call = async {
                let _turn = turns.acquire().await;
                connection.call(&ImportCommand::Work(round, task), body).await
            };
            tokio::select! {
                answer = call => drop(reply.send(answer)),
                () = reply.closed() => {}
            }
        });
        let traffic = self.traffic.clone();
        Pending::new(move || {
            let began = Instant::now();
            let answer = answer.blocking_recv().map_err(|_| Error::Cancelled)?;
            let body = answer.map_err(|error| failed(&error.message))?;
            let mut traffic = traffic.lock();
            traffic.sent_bytes += sent_bytes;
            traffic.fetched_bytes += body.len();
            *traffic.waited.entry(server).or_default() += began.elapsed();
            Ok(body)
        })
    }

    /// The traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock())
    }
}
