//! An import from beginning to end, on the server that the importer called.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use tonic::Streaming;
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{ImportIntake, ImportStage, ImportStep, Imported};
use trellis_api::{CollectionSettings, Error, Result, validate_name};
use trellis_cluster::Settings;
use trellis_import::{Plan, Sealed, Shape, graph_bytes};
use trellis_types::CollectionId;

use super::commands::{BuildTask, ImportCommand, ImportConnection, ImportSpec, WorkDone, decode};
use super::importer::{Events, Importer, RowSample, out_of_turn};
use super::{build_failed, members, room, worker};
use crate::Handle;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// How long the collection is kept from searches while its records are read into the caches.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(5);
const ABORT_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs one import, and sends the outcome to the importer. Afterwards the collection is either
/// published or gone.
pub async fn orchestrate(handle: Arc<Handle>, steps: Streaming<ImportStep>, events: Events) {
    let (importer, gone) = Importer::new(steps, events.clone());
    let mut orchestrator =
        Orchestrator { handle, importer, reserved: None, members: Vec::new(), rows: 0 };
    let outcome = tokio::select! {
        outcome = orchestrator.import() => outcome,
        error = gone => Err(error),
    };
    match outcome {
        Ok(imported) => orchestrator.importer.tell(Event::Imported(imported)).await,
        Err(error) => {
            tracing::warn!(%error, "an import failed");
            // Dropping the reservation began the abort. Wait for it to finish, so that a retry
            // finds the name free.
            if let Some(collection) = orchestrator.reserved {
                let _ = timeout(ABORT_TIMEOUT, orchestrator.handle.import_ended(collection)).await;
            }
            let _ = events.send(Err(error.into())).await;
        }
    }
}

struct Orchestrator {
    handle: Arc<Handle>,
    importer: Importer,
    reserved: Option<CollectionId>,
    members: Vec<ImportConnection>,
    /// How many rows the importer announced.
    rows: u64,
}

impl Orchestrator {
    async fn import(&mut self) -> Result<Imported> {
        let Step::Start(start) = self.importer.next().await? else { return Err(out_of_turn()) };
        validate_name(&start.collection)?;
        let settings = CollectionSettings::try_from(start.settings.unwrap_or_default())?;
        settings.validate()?;
        let (rows, schema) = (start.rows, settings.schema());
        if rows > u32::MAX.into() {
            return Err(build_failed(trellis_import::Error::TooManyRows));
        }
        let (name, target_recall) = (start.collection.clone(), settings.target_recall);
        let point_schema = settings.point_schema();
        let reservation =
            self.handle.reserve(Settings { name, schema, target_recall, point_schema }).await?;
        let collection = reservation.collection;
        self.reserved = Some(collection);

        let (metadata, servers) = members::able_servers(&self.handle, collection).await?;
        let bytes = graph_bytes(schema.dim, rows);
        let servers = room::servers_with_room(&self.handle, &metadata, servers, bytes).await?;
        let urls: Vec<_> = servers
            .iter()
            .map(|id| self.handle.transport.url(&metadata.servers[id].endpoint))
            .collect();
        let addresses: Vec<_> = servers.iter().copied().zip(urls.clone()).collect();
        let connect =
            |(id, url): &(_, String)| ImportConnection::new(&self.handle, collection, *id, url);
        self.members = addresses.iter().map(connect).collect::<Result<_>>()?;
        let shape = Shape::new(rows, servers.len());
        let memory_bytes = worker::memory_bytes(&self.handle);
        let loan = self.handle.memory.lend(memory_bytes as u64);
        let sample =
            self.importer.sample(shape.sample_rows(schema.dim, memory_bytes), schema.dim).await?;
        let plan = move || {
            let servers = metadata.with_zones(&servers);
            let RowSample { ids, vectors } = &sample;
            let plan = Plan::new(schema, shape, ids, vectors, &servers)?;
            Ok((plan.shares(schema, vectors), plan))
        };
        // Only this server is at work, so it takes all of its host's cores.
        let (shares, Plan { router, owners, placement }) =
            worker::on_pool(&worker::pool(usize::MAX)?, plan).await?;
        drop(loan);
        let partitions = placement.len() as u32;
        reservation.lay_out(&router, placement.clone()).await?;
        let layout = self.handle.layout(collection).await?;
        let sizes = shares.into_iter().map(|share| (share * bytes as f64) as u64);
        room::claim(&self.handle, layout.partitions.iter().copied().zip(sizes).collect()).await?;
        let spec = ImportSpec { owners, placement, servers: addresses };
        self.command_all(ImportCommand::Begin(spec)).await?;

        self.importer.tell(Event::Intake(ImportIntake { import: collection.0, urls })).await;
        let Step::Finished(_) = self.importer.next().await? else { return Err(out_of_turn()) };

        self.rows = rows;
        self.build().await?;
        self.watch(ImportStage::Replicating, reservation.served()).await?;
        let _ = timeout(PRELOAD_TIMEOUT, self.preload()).await;
        reservation.publish().await?;
        tracing::info!(start.collection, rows, "imported");
        Ok(Imported { rows, partitions })
    }

    /// Makes a graph of the rows that the workers have taken in.
    async fn build(&self) -> Result<()> {
        let mut sealed = Sealed::default();
        for answer in self.run(ImportStage::Sealing, BuildTask::Seal).await? {
            sealed.merge(decode(&answer)?);
        }
        if sealed.rows != self.rows {
            let message = format!("{} rows were announced, but {} came", self.rows, sealed.rows);
            return Err(Error::invalid(message));
        }
        self.run(ImportStage::Linking, BuildTask::Link { sizes: sealed.sizes }).await?;
        self.run(ImportStage::Writing, BuildTask::Write).await?;
        Ok(())
    }

    /// Waits until the workers have preloaded what their caches have room for. The first searches would
    /// otherwise share the disks with that, and miss their deadlines. A failure only ends the wait.
    async fn preload(&self) {
        let mut done = 0;
        while let Ok(now) = self.work_done().await
            && now > done
        {
            done = now;
        }
    }

    /// Has every worker do one stage, and returns their answers.
    async fn run(&self, stage: ImportStage, task: BuildTask) -> Result<Vec<Bytes>> {
        self.watch(stage, self.command_all(ImportCommand::Work(task))).await
    }

    /// Waits for `work`, and meanwhile polls the workers and reports their progress. The polling
    /// also detects a server that has failed.
    async fn watch<T>(
        &self,
        stage: ImportStage,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (started, before) = (Instant::now(), self.work_done().await?);
        self.importer.show(stage, 0, self.rows);
        let mut work = pin!(work);
        loop {
            let report = async {
                sleep(REPORT_INTERVAL).await;
                self.work_done().await
            };
            tokio::select! {
                done = report => self.importer.show(stage, done?.saturating_sub(before), self.rows),
                outcome = &mut work => {
                    let outcome = outcome?;
                    self.importer.show(stage, self.rows, self.rows);
                    let took = started.elapsed();
                    tracing::info!(?stage, ?took, "finished a stage of an import");
                    return Ok(outcome);
                }
            }
        }
    }

    async fn work_done(&self) -> Result<u64> {
        let answers = self.command_all(ImportCommand::Work(BuildTask::Report)).await?;
        let add = |sum: u64, answer: &Bytes| Ok(sum.saturating_add(decode::<WorkDone>(answer)?.0));
        answers.iter().try_fold(0, add)
    }

    async fn command_all(&self, command: ImportCommand) -> Result<Vec<Bytes>> {
        let call = async |connection: &ImportConnection| {
            connection.call(&command, Bytes::new()).await.map_err(|error| {
                if error.code.blames_request() {
                    return error;
                }
                let server = connection.server;
                let message =
                    format!("the import failed on server {server}, so run it again: {error}");
                Error::new(error.code, message)
            })
        };
        try_join_all(self.members.iter().map(call)).await
    }
}
