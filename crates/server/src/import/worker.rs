//! One server's [`Builder`], with the threads, memory and connections that it needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{Semaphore, oneshot};
use trellis_api::proto::RowBatch;
use trellis_api::{Error, ErrorCode, Result, unpack_vector};
use trellis_import::{Builder, BuilderPeers, Delivery, Errand, Pending, Plan, Wanted};
use trellis_replica::{WriteLayout, complete_first_checkpoint};
use trellis_store::Manifest;
use trellis_types::format::{FormatVersion, encode};
use trellis_types::{CollectionId, PointSchema, ServerId};

use super::commands::{BuildTask, ImportSpec, WorkDone};
use super::lines::Lines;
use super::stage_log::StageLog;
use super::{build_failed, room};
use crate::gateway::Call;
use crate::{Handle, MemoryLoan};

/// Import threads run at low priority, so that a search seldom waits for one.
const NICENESS: i32 = 10;
/// The least memory that a build gets, even if the server then exceeds its budget. With less, a
/// build would be far too slow.
const MIN_MEMORY_BYTES: usize = 16 << 20;
/// A cell of this size fits in what every server keeps back from its replicas, or nearly.
const MIN_CELL_BYTES: usize = 32 << 20;
/// How many requests from other builders are served at once. Each holds a thread and a buffer.
const REQUESTS_AT_ONCE: usize = 8;
/// How long a worker preloads records before it answers a request for a report.
const PRELOAD_FOR: Duration = Duration::from_millis(200);

pub struct Worker {
    handle: Arc<Handle>,
    collection: CollectionId,
    /// How many of the collection's partitions have a replica here.
    replicas: usize,
    /// How many chunks of their records the worker has read into the cache.
    preloaded: AtomicU64,
    layout: Arc<WriteLayout>,
    point_schema: PointSchema,
    builders: ArcSwap<RemoteBuilders>,
    pool: ThreadPool,
    requests: Semaphore,
    stages: StageLog,
    /// How much of a batch of rows is routed at once, since that takes several copies.
    route_bytes: usize,
    loan: Mutex<Option<MemoryLoan>>,
}

/// This server's builder in one round, and its connections to the other builders.
struct RemoteBuilders {
    me: ServerId,
    round: u32,
    builder: Builder,
    lines: Arc<Lines>,
    run_errands: bool,
}

/// Borrows memory for work that has a use for so much, and returns how much the work may take.
pub fn borrow(handle: &Handle, useful_bytes: usize) -> (usize, MemoryLoan) {
    let spare_bytes = handle.memory.spare_bytes() as usize;
    let is_searched = handle.import_pace.cores().is_some();
    let lendable = lendable(spare_bytes, is_searched.then(|| handle.memory.cache.used_bytes()));
    // Two fifths of a loan are for the allocator's slack, and for messages in flight.
    let bytes = (lendable / 5 * 3).min(useful_bytes).max(MIN_MEMORY_BYTES);
    (bytes, handle.memory.lend((bytes / 3 * 5).min(spare_bytes) as u64))
}

/// A cache that is in use keeps what it holds, or most of that if it leaves no room. What a borrower
/// has allocated is withheld from it twice, so a loan is half of that room.
fn lendable(spare_bytes: usize, cache_in_use_bytes: Option<usize>) -> usize {
    let beside = |cached| spare_bytes.saturating_sub(cached).max(spare_bytes / 4) / 2;
    cache_in_use_bytes.map_or(spare_bytes, beside)
}

/// Threads of low priority: about one for each core, but no more than `most`.
pub fn pool(most: usize) -> Result<ThreadPool> {
    // Two more than the cores, because some are always waiting for the disk or a peer.
    let threads = *crate::host::cores::OF_PROCESS + 2;
    let pool = ThreadPoolBuilder::new()
        .num_threads(threads.min(most))
        .thread_name(|_| "import".into())
        .start_handler(|_| {
            // On Linux this affects only the calling thread. A failure does no harm.
            let _ = rustix::process::nice(NICENESS);
            crate::host::cores::roam();
        });
    pool.build().map_err(no_thread)
}

/// Runs `work` on the pool, and waits without blocking.
pub async fn on_pool<T: Send + 'static>(
    pool: &ThreadPool,
    work: impl FnOnce() -> trellis_import::Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = oneshot::channel();
    let call = Call::current();
    pool.spawn(move || drop((sender.send(work()), call)));
    receiver.await.expect("a pool runs all that it is given").map_err(build_failed)
}

impl Worker {
    pub async fn start(
        handle: Arc<Handle>,
        collection: CollectionId,
        spec: ImportSpec,
    ) -> Result<Arc<Self>> {
        let me = handle.id()?;
        let layout = handle.layout(collection).await?;
        if spec.placement.len() != layout.partitions.len() {
            return Err(Error::invalid("the plan is not that of this collection"));
        }
        let replicas = spec.placement.iter().filter(|servers| servers.contains(&me)).count();
        let schema = layout.space.schema();
        let metadata = handle.metadata()?;
        let ended = || Error::unavailable("the import has ended");
        let point_schema =
            metadata.collections.get(&collection).ok_or_else(ended)?.point_schema.clone();
        let plan = plan(&layout, spec.placement);
        // Size the pool by the search threads and not by the cores, because servers that share a
        // host all build at the same time.
        let threads = 2 * handle.threads();
        let (memory_bytes, loan) = borrow(&handle, Builder::useful_bytes(me, &plan, threads));
        let pool = pool(Builder::most_threads(schema.dim, memory_bytes).min(threads))?;

        let run_errands = metadata.format() >= FormatVersion::EVIDENCE;
        let lines = Arc::new(Lines::open(&handle, collection, &spec.servers)?);
        let (disk, paced) = (handle.disk.clone(), handle.clone());
        let open = move || Builder::new(me, schema, plan, &disk, memory_bytes);
        let builder = on_pool(&pool, open).await?.pausing(move || paced.import_pace.pause());
        let builders = RemoteBuilders { me, round: spec.round, builder, lines, run_errands };
        let (stages, builders) =
            (StageLog::new(builders.lines.clone()), ArcSwap::from_pointee(builders));
        let requests = Semaphore::new(REQUESTS_AT_ONCE);
        Ok(Arc::new(Self {
            handle,
            collection,
            replicas,
            preloaded: AtomicU64::new(0),
            layout,
            point_schema,
            builders,
            pool,
            requests,
            stages,
            route_bytes: memory_bytes / 32,
            loan: Mutex::new(Some(loan)),
        }))
    }

    /// Begins a later round. What is left of the last one can no longer affect it.
    pub async fn resume(&self, spec: ImportSpec) -> Result<()> {
        let ImportSpec { round, placement, is_filled, .. } = spec;
        let (last, plan) = (self.builders.load_full(), plan(&self.layout, placement));
        let me = last.me;
        let builder = self.serve(&last, move |builder| builder.resume(me, plan, is_filled)).await?;
        let next =
            Arc::new(RemoteBuilders { me, round, builder, lines: last.lines.clone(), ..*last });
        self.builders.rcu(|now| if now.round < round { next.clone() } else { now.clone() });
        Ok(())
    }

    fn in_round(&self, round: u32) -> Result<Arc<RemoteBuilders>> {
        let builders = Some(self.builders.load_full()).filter(|builders| builders.round == round);
        builders.ok_or_else(|| Error::unavailable("the import is in another round"))
    }

    pub async fn route(&self, round: u32, rows: RowBatch) -> Result<()> {
        let builders = &self.in_round(round)?;
        let row_bytes = 4 * self.layout.space.schema().dim;
        if rows.vectors.len() != rows.ids.len() * row_bytes {
            return Err(build_failed(trellis_import::Error::Malformed("the rows' length")));
        }
        // A backup may hold values of other types, from before their fields were declared.
        let schema = PointSchema { id_type: self.point_schema.id_type, ..PointSchema::default() };
        let (points, rows) = on_pool(&self.pool, move || Ok((rows.points(&schema), rows))).await?;
        let mut points = points?.into_iter();
        let at_once = (self.route_bytes / row_bytes).max(1);
        for (ids, vectors) in rows.ids.chunks(at_once).zip(rows.vectors.chunks(at_once * row_bytes))
        {
            let (ids, vectors) = (ids.to_vec(), unpack_vector(vectors)?);
            let points = Vec::from_iter(points.by_ref().take(ids.len()));
            self.stage(builders, move |builder, peers| {
                builder.route_points(&ids, &vectors, &points, peers)
            })
            .await?;
        }
        Ok(())
    }

    /// Performs a task, and returns the body of the reply.
    pub async fn perform(&self, round: u32, task: BuildTask, body: Bytes) -> Result<Vec<u8>> {
        let builders = &self.in_round(round)?;
        let nothing = |()| Vec::new();
        match task {
            BuildTask::Seal => {
                self.stages.finish("taking rows");
                // Loans are ignored, so that imports that run together do not refuse each other.
                let bytes = (self.handle.memory.unused_bytes() as usize).max(MIN_CELL_BYTES);
                let seal = self.stage(builders, move |it, peers| it.seal_within(peers, bytes));
                Ok(encode(&self.stages.time("sealing", seal).await?))
            }
            BuildTask::Link(sealed) => {
                let link = self.stage(builders, move |it, peers| it.link(&sealed, peers));
                self.stages.time("linking", link).await.map(nothing)
            }
            BuildTask::Write => {
                self.stages.time("writing", self.write(builders)).await.map(nothing)
            }
            BuildTask::Accept { payload, runs } => {
                let delivery = Delivery { payload, runs, bytes: body };
                self.serve(builders, move |builder| builder.accept(&delivery)).await.map(nothing)
            }
            BuildTask::Codes(wanted) => {
                self.serve(builders, move |builder| builder.codes(&wanted)).await
            }
            BuildTask::Errand(errand) => {
                self.serve(builders, move |builder| builder.run_errand(&errand, &body)).await
            }
        }
    }

    pub async fn report(&self) -> Result<Vec<u8>> {
        let preloaded = self.preload().await?;
        Ok(encode(&WorkDone(self.builders.load().builder.work_done() + preloaded)))
    }

    /// Cancels any stage that is still running, so that the builder's files and memory are
    /// released.
    pub fn stop(&self) {
        self.builders.load().builder.cancel();
    }

    async fn write(&self, builders: &Arc<RemoteBuilders>) -> Result<()> {
        for position in builders.builder.partitions() {
            let spare_bytes = self.handle.room().await?.free_bytes(builders.me).max(0);
            let partition = self.layout.partitions[position as usize];
            let blobs = self.handle.blobs(partition);
            let written = self.stage(builders, move |builder, _| {
                let assembled = builder.assemble_within(position, &blobs, spare_bytes as usize)?;
                let manifest = Manifest::first(&blobs, &assembled.graph, assembled.segment)?;
                let bytes = assembled.graph.memory_bytes() as u64;
                drop(assembled.graph);
                trellis_allocator::release_holes(0);
                let directory = assembled.directory.read()?;
                Ok((complete_first_checkpoint(&blobs, manifest, directory)?, bytes))
            });
            // Its size was only estimated until now, and its servers load it once it is attached.
            let (manifest, bytes) = written.await?;
            room::claim(&self.handle, vec![(partition, bytes)]).await?;
            self.handle.attach(partition, manifest).await?;
        }
        self.loan.lock().take();
        Ok(())
    }

    /// Once all of the replicas here have been loaded, reads some of their records into the cache.
    /// Returns how many chunks have been read so far.
    async fn preload(&self) -> Result<u64> {
        let local = self.handle.view().collections.get(&self.collection).map(|c| c.local.clone());
        if let Some(local) = local.filter(|local| local.len() >= self.replicas)
            && self.loan.lock().is_none()
        {
            let memory = self.handle.memory.clone();
            let preload = move || {
                memory.fit_cache();
                let records = local.values().map(|replica| replica.read().records.clone());
                memory.cache.expect(&Vec::from_iter(records), 1.0);
                let began = Instant::now();
                // The orchestrator takes a call that reads nothing for the end.
                let has_time = |chunk: u64| chunk == 0 || began.elapsed() < PRELOAD_FOR;
                let goes_on = |&chunk: &u64| has_time(chunk) && memory.cache.preload();
                let chunks = (0..).take_while(goes_on).count();
                memory.cache.await_preloads();
                Ok(chunks as u64)
            };
            self.preloaded.fetch_add(on_pool(&self.pool, preload).await?, Ordering::Relaxed);
        }
        Ok(self.preloaded.load(Ordering::Relaxed))
    }

    async fn stage<T: Send + 'static>(
        &self,
        builders: &Arc<RemoteBuilders>,
        work: impl FnOnce(&Builder, &RemoteBuilders) -> trellis_import::Result<T> + Send + 'static,
    ) -> Result<T> {
        let builders = builders.clone();
        on_pool(&self.pool, move || work(&builders.builder, &builders)).await
    }

    /// Serves another builder's request on a blocking thread. Using the pool could deadlock, since
    /// all of its threads may be waiting for that builder.
    async fn serve<T: Send + 'static>(
        &self,
        builders: &Arc<RemoteBuilders>,
        work: impl FnOnce(&Builder) -> trellis_import::Result<T> + Send + 'static,
    ) -> Result<T> {
        let _turn = self.requests.acquire().await;
        let builders = builders.clone();
        let served = tokio::task::spawn_blocking(move || work(&builders.builder)).await;
        served.map_err(|_| Error::unavailable("the server is stopping"))?.map_err(build_failed)
    }
}

impl BuilderPeers for RemoteBuilders {
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()> {
        if server == self.me {
            return self.builder.accept(&delivery).into();
        }
        let Delivery { payload, runs, bytes } = delivery;
        let answer = self.lines.ask(server, self.round, BuildTask::Accept { payload, runs }, bytes);
        Pending::new(|| answer.wait().map(drop))
    }

    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        if server == self.me {
            return self.builder.codes(wanted).map(Bytes::from).into();
        }
        self.lines.ask(server, self.round, BuildTask::Codes(wanted.to_vec()), Bytes::new())
    }

    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        self.lines.ask(server, self.round, BuildTask::Errand(errand), body)
    }

    fn run_errands(&self) -> bool {
        self.run_errands
    }
}

fn plan(layout: &WriteLayout, placement: Vec<Vec<ServerId>>) -> Arc<Plan> {
    let (router, owners) = (layout.router.clone(), layout.router.owners().to_vec());
    Arc::new(Plan { router, owners, placement })
}

pub fn no_thread(error: impl ToString) -> Error {
    Error::new(ErrorCode::Overloaded, format!("no thread could be started: {}", error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_leaves_a_cache_in_use_alone_unless_that_has_all_the_memory() {
        let caches = [None, Some(0), Some(600), Some(1600)];
        assert_eq!(caches.map(|cached| lendable(1600, cached)), [1600, 800, 500, 200]);
    }
}
