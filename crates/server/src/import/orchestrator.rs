//! An import from beginning to end, on the server that the importer called.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use trellis_api::proto::import_event::Event;
use trellis_api::proto::{ImportIntake, ImportStage, Imported};
use trellis_api::{Error, Result};
use trellis_cluster::standing::expected_quota;
use trellis_cluster::{MetadataCommand, Settings};
use trellis_import::{AdvancePlan, MAX_ROWS, Plan, PlanOptions, Sealed, Shape, graph_bytes};
use trellis_types::ServerId;
use trellis_types::format::FormatVersion;

use super::commands::{BuildTask, ImportCommand, ImportConnection, ImportSpec, WorkDone, decode};
use super::importer::RowSample;
use super::reservation::Reservation;
use super::senders::Senders;
use super::stage_log::log_finishes;
use super::{build_failed, members, room, worker};
use crate::{Handle, recall};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// How long the collection is kept from searches while its records are read into the caches.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Its rows are then tried as queries, for no longer than the rest of the import has taken, or than this.
const LEAST_MEASURING: Duration = Duration::from_secs(5);
/// The least time for which replicas wait for room on full disks.
const ROOM_TIMEOUT: Duration = Duration::from_secs(5);
const ABORT_TIMEOUT: Duration = Duration::from_secs(10);
/// After a failure, a worker that does not answer within this time is given up.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A plan of this size is taken even by a server with no memory to spare.
const SMALL_PLAN_BYTES: usize = 6 << 20;
/// How many rounds may fail with no worker lost, as from a broken connection.
const UNEXPLAINED_FAILURES: usize = 2;

/// Runs one import, and sends the outcome to its senders. Afterwards the collection is either
/// published or gone.
pub async fn orchestrate(
    handle: Arc<Handle>,
    settings: Settings,
    reservation: Reservation,
    senders: Senders,
    mut departures: mpsc::Receiver<Error>,
) {
    let (collection, spec) = (reservation.collection, ImportSpec::default());
    let mut orchestrator = Orchestrator { handle, senders, members: Vec::new(), spec, rows: 0 };
    let outcome = tokio::select! {
        // A sender that has given up must not pass for one that is lost.
        biased;
        Some(error) = departures.recv() => Err(error),
        outcome = orchestrator.import(&settings, reservation) => outcome,
    };
    match outcome {
        Ok(imported) => orchestrator.senders.tell(Event::Imported(imported)).await,
        Err(error) => {
            tracing::warn!(%error, "an import failed");
            // Dropping the reservation began the abort. Wait for it to finish, so that a retry
            // finds the name free.
            let _ = timeout(ABORT_TIMEOUT, orchestrator.handle.import_ended(collection)).await;
            orchestrator.senders.fail(error).await;
        }
    }
}

struct Orchestrator {
    handle: Arc<Handle>,
    senders: Senders,
    members: Vec<ImportConnection>,
    /// That of the present round.
    spec: ImportSpec,
    /// How many rows the senders announced.
    rows: u64,
}

impl Orchestrator {
    async fn import(&mut self, settings: &Settings, reservation: Reservation) -> Result<Imported> {
        self.senders.gather().await?;
        let (collection, rows) = (reservation.collection, self.senders.rows());
        if self.senders.is_staged() {
            self.senders.tell(Event::ReservedId(collection.0)).await;
        }
        let by_upserts = self.senders.is_by_upserts();
        if !by_upserts {
            self.build(settings, &reservation).await?;
        }
        self.senders.fill().await?;
        if by_upserts {
            reservation.declare(&settings.point_schema.fields).await?;
        }
        let partitions = self.handle.metadata()?.partitions_of(collection).count() as u32;
        self.senders.check_keys()?;
        reservation.publish().await?;
        tracing::info!(collection = settings.name, rows, "imported");
        Ok(Imported { rows, partitions })
    }

    /// Builds the graph of the senders' rows in bulk, and waits until its replicas serve.
    async fn build(&mut self, settings: &Settings, reservation: &Reservation) -> Result<()> {
        let rows = self.senders.rows();
        if rows > MAX_ROWS {
            return Err(build_failed(trellis_import::Error::TooManyRows));
        }
        self.rows = rows;
        let began = Instant::now();
        self.plan(settings, reservation).await?;

        let at_first = self.members.len();
        while let Err(error) = self.round().await? {
            if error.code.blames_request() || !self.senders.can_resume() {
                return Err(error);
            }
            self.roll_call().await;
            self.spec.round += 1;
            let lost = at_first - self.members.len();
            if self.spec.round as usize > lost + UNEXPLAINED_FAILURES
                || !self.replace_lost_builders()
            {
                return Err(error);
            }
            tracing::warn!(%error, lost, "resuming an import");
        }

        let writing = Instant::now();
        self.run(ImportStage::Writing, BuildTask::Write).await?;
        // The space of the build's temporary files comes back gradually, so a larger build waits longer.
        let room_timeout = ROOM_TIMEOUT + writing.elapsed();
        let members = Vec::from_iter(self.members.iter().map(|member| member.server));
        self.watch(ImportStage::Replicating, reservation.served(&members, room_timeout)).await?;
        let _ = timeout(PRELOAD_TIMEOUT, self.preload()).await;
        let (measuring, patience) = (Instant::now(), began.elapsed().max(LEAST_MEASURING));
        recall::earn_evidence(&self.handle, reservation.collection, rows, patience).await;
        tracing::info!(took = ?measuring.elapsed(), "measured what an import's searches need");
        Ok(())
    }

    /// Chooses the servers, lays the collection out on them, and sets their memory aside.
    async fn plan(&mut self, settings: &Settings, reservation: &Reservation) -> Result<()> {
        let Self { handle, senders, .. } = self;
        let (schema, collection, rows) = (settings.schema, reservation.collection, self.rows);
        let members::Chosen { metadata, able, absent } =
            members::choose(handle, collection).await?;
        let bytes = graph_bytes(schema.dim, rows);
        let servers = room::servers_with_room(handle, &metadata, able, bytes).await?;
        for &id in &servers {
            let url = handle.transport.url(&metadata.servers[&id].endpoint);
            self.members.push(ImportConnection::new(handle, collection, id, &url)?);
            self.spec.servers.push((id, url));
        }
        let (room, disk_bytes) =
            (handle.room().await?, bytes + rows * schema.vector_bytes() as u64);
        let share = room.share_of_a_server(bytes, disk_bytes);
        let shape = Shape::beside(metadata.partitions.len(), rows, share, servers.len());
        let largest_plan = (handle.memory.spare_bytes() as usize / 5).max(SMALL_PLAN_BYTES);
        let (memory_bytes, loan) = worker::borrow(handle, shape.planning_bytes(schema.dim));
        let advance = senders.plan(largest_plan).await?;
        let RowSample { ids, vectors } = match advance {
            Some(_) => RowSample::default(),
            None => senders.sample(shape.sample_rows(schema.dim, memory_bytes), schema.dim).await?,
        };
        let footprint = (shape.partitions, disk_bytes);
        let standing = match metadata.format() >= FormatVersion::EVIDENCE {
            true => {
                expected_quota(&metadata, &handle.room().await?, &servers, footprint, handle.reach)
            }
            false => 0,
        };
        let plan = move || {
            let servers = metadata.with_zones(&servers);
            if let Some(bytes) = advance {
                return Ok((
                    AdvancePlan::from_bytes(&bytes)?.fit(schema, rows, &servers)?,
                    Vec::new(),
                ));
            }
            let options = PlanOptions { standing, ..PlanOptions::default() };
            let (plan, readers) =
                Plan::with_options(options, schema, shape, &ids, &vectors, &servers)?;
            let shares = plan.shares(schema, &vectors);
            Ok(((plan, shares), readers))
        };
        // Only this server is at work, so it takes all of its host's cores unless searches need them.
        let threads = handle.import_pace.cores().map_or(usize::MAX, |cores| cores.ceil() as usize);
        let ((Plan { router, mut placement, .. }, shares), readers) =
            worker::on_pool(&worker::pool(threads)?, plan).await?;
        drop(loan);
        placement.iter_mut().for_each(|replicas| replicas.extend(absent));
        reservation.lay_out(&router, placement.clone()).await?;
        (self.spec.is_filled, self.spec.placement) = (vec![false; placement.len()], placement);
        let layout = handle.layout(collection).await?;
        if standing > 0 {
            let choice = readers.iter().map(|reader| reader.named(&layout.partitions)).collect();
            handle.commit(MetadataCommand::Stand(collection, choice)).await?;
        }
        let sizes = shares.into_iter().map(|share| (share * bytes as f64) as u64);
        room::claim(handle, layout.partitions.iter().copied().zip(sizes).collect()).await
    }

    /// Takes in the rows that are missing, and links them. The inner error is the workers', after which
    /// another round may succeed.
    async fn round(&mut self) -> Result<Result<()>> {
        let (round, import) = (self.spec.round, self.members[0].collection.0);
        // No call is cancelled when another fails, since a server that never began could not carry on.
        let begin = ImportCommand::Begin(self.spec.clone());
        let begun = join_all(self.members.iter().map(|member| command(member, &begin))).await;
        if let Some(error) = begun.into_iter().find_map(Result::err) {
            return Ok(Err(error));
        }
        if self.spec.is_filled.contains(&false) {
            let urls = self.spec.servers.iter().map(|(_, url)| url.clone()).collect();
            if let Err(error) = self.senders.send_rows(ImportIntake { import, urls, round }).await?
            {
                return Ok(Err(error));
            }
            self.spec.is_filled.fill(true);
        }
        Ok(self.link().await)
    }

    async fn link(&self) -> Result<()> {
        let mut sealed = Sealed::default();
        for answer in self.run(ImportStage::Sealing, BuildTask::Seal).await? {
            sealed.merge(decode(&answer)?);
        }
        if sealed.rows != self.rows {
            let message = format!("{} rows were announced, but {} came", self.rows, sealed.rows);
            return Err(Error::invalid(message));
        }
        self.run(ImportStage::Linking, BuildTask::Link(sealed)).await.map(drop)
    }

    /// Gives up the members that do not answer. One that has restarted has lost its worker.
    async fn roll_call(&mut self) {
        let report = &ImportCommand::Report;
        let calls = self.members.iter().map(|member| member.call(report, Bytes::new()));
        let mut answers =
            join_all(calls.map(|call| timeout(ROLL_CALL_TIMEOUT, call))).await.into_iter();
        self.members.retain(|_| matches!(answers.next(), Some(Ok(Ok(_)))));
        self.spec.servers.retain(|(id, _)| self.members.iter().any(|member| member.server == *id));
    }

    /// Has another of a partition's servers build it if its builder is lost, so that no replica moves.
    /// Returns whether every partition still has a majority.
    fn replace_lost_builders(&mut self) -> bool {
        let ImportSpec { placement, is_filled, servers, .. } = &mut self.spec;
        let is_member = |server: ServerId| servers.iter().any(|&(id, _)| id == server);
        for partition in 0..placement.len() {
            let replicas = &placement[partition];
            let left = Vec::from_iter((0..replicas.len()).filter(|&at| is_member(replicas[at])));
            if 2 * left.len() <= replicas.len() {
                return false;
            }
            let builds = |&at: &usize| placement.iter().filter(|it| it[0] == replicas[at]).count();
            if !is_member(replicas[0])
                && let Some(heir) = left.into_iter().min_by_key(builds)
            {
                placement[partition].swap(0, heir);
                is_filled[partition] = false;
            }
        }
        true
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
        let (order, began) = (&ImportCommand::Work(self.spec.round, task), Instant::now());
        let timed = async |member| Ok((command(member, order).await?, began.elapsed()));
        let answers = self.watch(stage, try_join_all(self.members.iter().map(timed))).await?;
        let servers = self.members.iter().map(|member| member.server);
        log_finishes(stage, answers.iter().map(|&(_, took)| took).zip(servers).collect());
        Ok(answers.into_iter().map(|(answer, _)| answer).collect())
    }

    /// Waits for `work`, and meanwhile polls the workers and reports their progress. The polling
    /// also detects a server that has failed.
    async fn watch<T>(
        &self,
        stage: ImportStage,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (started, before) = (Instant::now(), self.work_done().await?);
        self.senders.show(stage, 0, self.rows);
        let mut work = pin!(work);
        loop {
            let report = async {
                sleep(REPORT_INTERVAL).await;
                self.work_done().await
            };
            tokio::select! {
                done = report => self.senders.show(stage, done?.saturating_sub(before), self.rows),
                outcome = &mut work => {
                    let outcome = outcome?;
                    self.senders.show(stage, self.rows, self.rows);
                    let took = started.elapsed();
                    tracing::info!(?stage, ?took, "finished a stage of an import");
                    return Ok(outcome);
                }
            }
        }
    }

    async fn work_done(&self) -> Result<u64> {
        let answers = self.command_all(ImportCommand::Report).await?;
        let add = |sum: u64, answer: &Bytes| Ok(sum.saturating_add(decode::<WorkDone>(answer)?.0));
        answers.iter().try_fold(0, add)
    }

    async fn command_all(&self, order: ImportCommand) -> Result<Vec<Bytes>> {
        try_join_all(self.members.iter().map(|member| command(member, &order))).await
    }
}

async fn command(member: &ImportConnection, order: &ImportCommand) -> Result<Bytes> {
    member.call(order, Bytes::new()).await.map_err(|error| {
        if error.code.blames_request() {
            return error;
        }
        let server = member.server;
        let message = format!("the import failed on server {server}, so run it again: {error}");
        Error::new(error.code, message)
    })
}
