//! The search threads. One in four is a *driver*, which has its own runtime, API connections, baton
//! connections, disk queue and [`Engine`](trellis_search::Engine). The others are *workers*, which only
//! run the jobs that drivers put in the [pool](pool). So a server has few connections, whose packets are
//! shared by many searches, and no more threads awake than it needs. See journal/drivers-and-workers.md.

mod date_watch;
mod disk_shares;
mod driver;
pub mod gate;
mod links;
mod pool;
mod rush;
pub mod spans;
mod stalls;
mod workers;

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::runtime::{self, Builder};
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;
use trellis_api::SearchParts;
use trellis_node::drivers_among;
use trellis_search::{
    Answer, EngineRequest, KeyTag, KeyTags, PartTimes, Probes, SearchError, SearchMessage,
    ThreadId, WorkCounts,
};
use trellis_store::{InlineGrantors, Reader};
use trellis_types::{CollectionId, Moment, ServerId};

use self::date_watch::DateWatch;
use self::driver::{Driver, Polling};
use self::gate::WalkGate;
pub use self::links::BATON_PREFIX;
use self::pool::Pool;
pub use self::spans::Delays;
use self::workers::{Lent, Returned};
use crate::Handle;
use crate::gateway::connections::ConnectionPermit;
use crate::gateway::{Api, ApiClient};
use crate::host::clock::now;
use crate::host::cores;
use crate::host::priority::Priority;
use crate::net::transport::Stream;

/// Waiting saves CPU, which is worth more the less of it is left. See journal/patience.md.
const PATIENCE_AT_FULL_LOAD: Duration = Duration::from_millis(12);
const LONGEST_GAP: Duration = Duration::from_millis(3);
/// The longest that an idle driver polls. It begins to once the patience is as long, at a load of 0.2.
const POLL: Duration = Duration::from_micros(500);

pub type Callback<T> = Box<dyn FnOnce(T) + Send>;

/// What a server's search threads have in common.
struct Shared {
    handle: Arc<Handle>,
    api: Arc<Api>,
    gate: Arc<WalkGate>,
    date: DateWatch,
    keys: KeyTags,
    probes: Arc<Probes>,
    pool: Pool<Lent>,
    workers_busy_nanos: AtomicU64,
    polling: Polling,
}

#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
enum SearcherEvent {
    Search(EngineRequest, Callback<Result<Answer, SearchError>>),
    /// The leases of replicas that a call has read, for the thread to confirm.
    Confirm(CollectionId, Vec<InlineGrantors>, Callback<Result<Answer, SearchError>>),
    Message(SearchMessage),
    PeerLost(ServerId),
    /// Another thread has run a job of this driver's.
    Returned(Returned),
    /// Another thread has had the answers to a round of probes.
    Probed,
    ApiConnection(ApiClient),
    /// A baton connection whose greeting has yet to be read. It keeps its permit until then.
    Ungreeted(Stream, ConnectionPermit),
    /// A baton connection from the given thread, whose greeting has been read and names this one.
    BatonConnection(Stream, ThreadId),
}

/// A handle for submitting searches to one search thread.
#[derive(Clone)]
pub struct Searcher {
    /// This channel needs no bound, because the driver empties it on every turn into queues that
    /// have one.
    events: mpsc::UnboundedSender<(SearcherEvent, Moment)>,
    backlog: Arc<AtomicU32>,
    /// Whether a job of a search that lags has been given back since the driver last took its events.
    has_laggard: Arc<AtomicBool>,
    report: Arc<Mutex<DriverReport>>,
    /// The API key whose searches it submits.
    key: KeyTag,
}

impl Searcher {
    pub fn for_key(&self, key: KeyTag) -> Self {
        Self { key, ..self.clone() }
    }

    pub fn key(&self) -> KeyTag {
        self.key
    }

    /// Calls `reply` once, on the search thread, unless the server stops first.
    pub fn submit(
        &self,
        request: EngineRequest,
        reply: impl FnOnce(Result<Answer, SearchError>) + Send + 'static,
    ) {
        self.send(SearcherEvent::Search(
            EngineRequest { key: self.key, ..request },
            Box::new(reply),
        ));
    }

    /// Begins to have the leases of some of a collection's replicas confirmed, and tells whether they were good.
    pub fn confirm(
        &self,
        collection: CollectionId,
        mut leases: Vec<InlineGrantors>,
    ) -> impl Future<Output = bool> + Send + use<> {
        let (reply, confirmed) = oneshot::channel();
        let reply = move |result: Result<Answer, _>| _ = reply.send(result.is_ok());
        // A lone voter has no grantors.
        leases.retain(|grantors| !grantors.0.is_empty());
        match leases.is_empty() {
            true => reply(Ok(Answer::default())),
            false => self.send(SearcherEvent::Confirm(collection, leases, Box::new(reply))),
        }
        async { confirmed.await.unwrap_or(false) }
    }

    /// The searches that the thread had queued or running at the end of its last turn.
    pub fn backlog(&self) -> u32 {
        self.backlog.load(Ordering::Relaxed)
    }

    /// Gives the driver a job of its own that another thread has run.
    fn give_back(&self, returned: Returned) {
        let is_lagging = returned.job.is_lagging();
        self.send(SearcherEvent::Returned(returned));
        if is_lagging {
            self.has_laggard.store(true, Ordering::Relaxed);
        }
    }

    fn send(&self, event: SearcherEvent) {
        // The send cannot fail in practice, because a search thread stops only with the process.
        let _ = self.events.send((event, now()));
    }
}

/// What a driver tells the rest of the server after each turn.
#[derive(Default)]
struct DriverReport {
    work: WorkCounts,
    wait: Duration,
    delays: Delays,
    times: PartTimes,
}

/// All of a server's search threads.
pub struct Searchers {
    drivers: Vec<Searcher>,
    shared: Arc<Shared>,
    runtimes: Vec<runtime::Handle>,
    next_for_api: AtomicUsize,
    next_for_others: AtomicUsize,
    load: Mutex<LoadMeter>,
}

#[derive(Default)]
struct LoadMeter {
    measured: Moment,
    busy: Duration,
    load: f32,
}

impl Searchers {
    pub fn spawn(
        handle: Arc<Handle>,
        api: Api,
        gate: Arc<WalkGate>,
        read_depth: usize,
    ) -> io::Result<Self> {
        let (keys, date) = (api.keys.tags.clone(), DateWatch::default());
        let probes = Arc::new(Probes::new(random_seed()));
        let (threads, drivers) = (handle.threads(), drivers_among(handle.threads()));
        let (pool, api) = (Pool::new(threads - drivers), Arc::new(api));
        let (workers_busy_nanos, polling) = Default::default();
        let shared = Arc::new(Shared {
            handle,
            api,
            gate,
            date,
            keys,
            probes,
            pool,
            workers_busy_nanos,
            polling,
        });
        let (next_for_api, next_for_others, load) = Default::default();
        let mut searchers = Self {
            drivers: Vec::new(),
            shared: shared.clone(),
            runtimes: Vec::new(),
            next_for_api,
            next_for_others,
            load,
        };
        let named = |number| thread::Builder::new().name(format!("search-{number}"));
        for number in 0..drivers {
            let runtime =
                Builder::new_current_thread().on_thread_start(cores::roam).enable_all().build()?;
            let cache = shared.handle.memory.cache.clone();
            let reader = Reader::new(cache, read_depth * threads / drivers)?;
            let (events, inbox) = mpsc::unbounded_channel();
            let (backlog, has_laggard, report, key) = Default::default();
            let searcher = Searcher { events, backlog, has_laggard, report, key };
            searchers.drivers.push(searcher.clone());
            searchers.runtimes.push(runtime.handle().clone());
            let shared = shared.clone();
            named(number).spawn(move || {
                // Workers and other servers all wait for a driver that has no core.
                if threads > 1 { Priority::Prompt } else { Priority::Search }.assume();
                trellis_allocator::keep_spares();
                let tasks = LocalSet::new();
                tasks.spawn_local(crate::host::pauses::keep_watch());
                let driver = Driver::new(number as u16, shared, searcher, reader);
                let driver = tasks.spawn_local(driver.run(inbox));
                tasks.block_on(&runtime, driver).expect("the driver does not panic");
            })?;
        }
        for number in drivers..threads {
            let (shared, drivers) = (shared.clone(), searchers.drivers.clone());
            named(number).spawn(move || {
                Priority::Search.assume();
                cores::keep_to_own();
                trellis_allocator::keep_spares();
                workers::work(shared, drivers)
            })?;
        }
        Ok(searchers)
    }

    /// Assigns an API connection to a thread, round robin, so that a client that opens one for each
    /// thread uses them all.
    pub fn accept_api(&self, client: ApiClient) {
        self.next(&self.next_for_api).send(SearcherEvent::ApiConnection(client));
    }

    /// Takes a connection whose first byte, still unread, is [`BATON_PREFIX`].
    pub fn accept_batons(&self, stream: Stream, permit: ConnectionPermit) {
        self.any().send(SearcherEvent::Ungreeted(stream, permit));
    }

    pub fn any(&self) -> &Searcher {
        self.next(&self.next_for_others)
    }

    /// How near to saturation the threads, or the disk behind them, have lately been: from 0 to 1.
    /// The nearer, the longer searches then wait to share rounds of probes and wake-ups.
    pub fn load(&self) -> f32 {
        const SATURATED_WAIT: Duration = Duration::from_millis(8);
        const SMOOTHING: Duration = Duration::from_millis(400);
        let threads = &self.drivers;
        let count = threads.len() as u32;
        let busy = self.runtimes.iter().map(|each| each.metrics().worker_total_busy_duration(0));
        let workers_busy =
            Duration::from_nanos(self.shared.workers_busy_nanos.load(Ordering::Relaxed));
        let busy = (busy.sum::<Duration>() + workers_busy)
            .saturating_sub(self.shared.polling.total())
            / (count + self.shared.pool.workers as u32);
        let wait = threads.iter().map(|thread| thread.report.lock().wait).sum::<Duration>() / count;

        let (mut meter, now) = (self.load.lock(), now());
        let span = (now - meter.measured).max(Duration::from_nanos(1));
        let busy_share = busy.saturating_sub(meter.busy).div_duration_f32(span);
        let sample = busy_share.max(wait.div_duration_f32(SATURATED_WAIT)).min(1.0);
        let load = meter.load + (sample - meter.load) * span.div_duration_f32(span + SMOOTHING);
        *meter = LoadMeter { measured: now, busy, load };
        let patience = (PATIENCE_AT_FULL_LOAD.mul_f32(load * load)).min(LONGEST_GAP);
        self.shared.probes.set_gap(patience);
        self.shared.pool.set_patience(patience / 2);
        // A server with one search thread has no core to spare.
        if self.shared.pool.workers > 0 {
            self.shared.polling.set_window(patience.saturating_sub(POLL).min(POLL));
        }
        load
    }

    /// Sleeps during a [rush](rush). It is for a thread whose work no client waits for.
    pub fn give_way(&self) {
        self.shared.gate.rush.give_way();
    }

    /// How clients' searches have fared since the last call.
    pub fn take_delays(&self) -> Delays {
        let each = self.drivers.iter().map(|driver| take(&mut driver.report.lock().delays));
        each.fold(Delays::default(), Delays::plus)
    }

    pub fn work(&self) -> WorkCounts {
        let mut sum = WorkCounts::default();
        self.drivers.iter().for_each(|driver| sum += driver.report.lock().work);
        sum
    }

    /// The sum of the spans of all clients' searches so far.
    pub fn search_times(&self) -> SearchParts {
        let times = self.drivers.iter().map(|thread| thread.report.lock().times);
        spans::in_ms(times.fold(PartTimes::default(), PartTimes::plus))
    }

    fn next(&self, round_robin: &AtomicUsize) -> &Searcher {
        &self.drivers[round_robin.fetch_add(1, Ordering::Relaxed) % self.drivers.len()]
    }
}

fn random_seed() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)
}
