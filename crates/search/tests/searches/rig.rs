//! Many engines in one thread, joined by a network and a clock that a test controls.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{FarGroups, LongVectors, Longest};
use trellis_import::Plan;
use trellis_search::{
    Answer, CollectionView, Engine, EngineRequest, LinkBaton, LinkMap, LinkScratch, Output, Read,
    RecordReadId, RoutingLayout, Rung, SearchError, SearchMessage, SearchTicket, ServingReplicas,
    ThreadId, View,
};
use trellis_store::{BlockCache, RecordHandle, SharedIndex, VectorIndex};
use trellis_types::format::{self, Format};
use trellis_types::{Address, CollectionId, Metric, Moment, PartitionId, Schema, ServerId};

pub const COLLECTION: CollectionId = CollectionId(1);

pub struct Rig {
    pub layout: RoutingLayout,
    pub views: BTreeMap<ServerId, View>,
    pub now: Moment,
    /// The rung of each client's search that names none. Without it, searches choose their own.
    pub rung: Option<Rung>,
    /// This server takes its messages and its records to arrive at this time.
    pub stopped_clock: Option<(ServerId, Moment)>,
    /// These servers silently drop every message.
    pub frozen: BTreeSet<ServerId>,
    /// These servers fail every read.
    pub unreadable: BTreeSet<ServerId>,
    /// How long each further slice of a walk takes, and each read. Usually they take no time.
    pub slice_time: Duration,
    pub read_time: Duration,
    /// How long each job of an engine that lends them is said to take.
    pub job_time: Duration,
    /// How long a message is said to have waited in its receiver's queue.
    pub queue_time: Duration,
    /// How long before its delivery a baton is said to have been queued.
    pub wait_for_thread: Duration,
    pub bytes_sent: usize,
    pub messages_sent: usize,
    pub encoded_twice: usize,
    pub engines: BTreeMap<ServerId, Engine>,
    /// The reads that wait, while every disk is stalled.
    pub stalled_reads: Option<Vec<(ServerId, RecordReadId, RecordHandle)>>,
    /// If this is set, it has every record, and answers all reads.
    pub warm_cache: Option<Arc<BlockCache>>,
    in_flight: VecDeque<(ServerId, SearchMessage)>,
    answers: BTreeMap<(ServerId, SearchTicket), Result<Answer, SearchError>>,
    link_scratch: LinkScratch,
    /// How many slots linking searches have scanned.
    pub link_scanned: usize,
}

pub fn request(vector: &[f32], k: usize) -> EngineRequest {
    EngineRequest::new(COLLECTION, vector.to_vec(), k, Duration::from_millis(50))
}

/// The most that ordinary queries earn on a busy cluster, so that limits on recall and on cost are both hard
/// to meet. `scripts/test` repeats the tests of faults and writes with `SEARCHES_RUNG=own`.
fn default_rung() -> Option<Rung> {
    match std::env::var("SEARCHES_RUNG").as_deref() {
        Ok("own") => None,
        Ok(index) => Rung::at(index.parse().expect("`own`, or the number of a rung")),
        Err(_) => Rung::at(3),
    }
}

/// A cache that has every record of these replicas.
#[allow(dead_code, reason = "the examples use it")]
pub fn cache_of(replicas: &[Arc<SharedIndex>]) -> Arc<BlockCache> {
    const AMPLE_BYTES: usize = 1 << 35;
    let cache = BlockCache::new(AMPLE_BYTES);
    cache.set_budget(AMPLE_BYTES);
    cache.expect(&Vec::from_iter(replicas.iter().map(|at| at.read().records.clone())), 1.0);
    while cache.preload() {}
    Arc::new(cache)
}

/// The lists of long vectors and far groups that these replicas' leaders would send to every server.
#[allow(dead_code, reason = "the examples use it")]
pub fn summaries_of(
    schema: Schema,
    plan: &Plan,
    replicas: &[Arc<SharedIndex>],
) -> Vec<Arc<LongVectors>> {
    let list = |replica: &Arc<SharedIndex>| {
        let graph = &replica.read().graph;
        let long = (schema.metric == Metric::Dot).then(|| Longest::of(graph).list(graph));
        let mut list = long.unwrap_or_default();
        list.far_groups = FarGroups::of(graph, &plan.router);
        Arc::new(list)
    };
    replicas.iter().map(list).filter(|list| !list.is_empty()).collect()
}

#[allow(dead_code, reason = "the examples use it")]
pub fn thread_micros() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

impl Rig {
    /// `indexes` has one for each of the plan's partitions, which are numbered from 1.
    pub fn new(schema: Schema, plan: &Plan, indexes: &[VectorIndex]) -> Self {
        Self::sharing(schema, plan, |position| {
            Arc::new(SharedIndex::new(indexes[position].clone()))
        })
    }

    /// `replica` gives a server its replica of the partition at a position in the plan.
    pub fn sharing(
        schema: Schema,
        plan: &Plan,
        replica: impl Fn(usize) -> Arc<SharedIndex>,
    ) -> Self {
        let placement = |(id, servers): (u32, &Vec<ServerId>)| ServingReplicas {
            id: PartitionId(id),
            servers: servers.clone(),
        };
        let layout = RoutingLayout {
            version: Default::default(),
            former: None,
            space: Arc::new(plan.router.space(schema)),
            router: plan.router.clone(),
            cells: plan.owners.as_slice().into(),
            partitions: (1..).zip(&plan.placement).map(placement).collect(),
        };
        let servers: BTreeSet<ServerId> = plan.placement.iter().flatten().copied().collect();
        let view = |server| {
            let mut local = BTreeMap::new();
            for (position, placement) in layout.partitions.iter().enumerate() {
                if placement.servers.contains(&server) {
                    let shared = replica(position);
                    shared.set_lease_until(Moment::NEVER);
                    local.insert(placement.id, shared);
                }
            }
            let collection = CollectionView {
                evidence: Default::default(),
                layout: layout.clone(),
                target_recall: 0.95,
                long: Vec::new(),
                listed_until: Default::default(),
                list_ends: Default::default(),
                unheard: Vec::new(),
                local,
            };
            let loads = servers.iter().map(|&server| (server, 0.0)).collect();
            (
                server,
                View {
                    collections: [(COLLECTION, collection)].into(),
                    loads,
                    format: format::FormatVersion::NEWEST,
                    ..View::default()
                },
            )
        };
        let engine = |&server| (server, Engine::new(ThreadId { server, thread: 0 }, 0));
        Self {
            views: servers.iter().copied().map(view).collect(),
            engines: servers.iter().map(engine).collect(),
            layout,
            now: Moment::ZERO,
            rung: default_rung(),
            stopped_clock: None,
            frozen: BTreeSet::new(),
            unreadable: BTreeSet::new(),
            slice_time: Duration::ZERO,
            read_time: Duration::ZERO,
            job_time: Duration::ZERO,
            queue_time: Duration::ZERO,
            wait_for_thread: Duration::ZERO,
            bytes_sent: 0,
            messages_sent: 0,
            encoded_twice: 0,
            stalled_reads: None,
            warm_cache: None,
            in_flight: VecDeque::new(),
            answers: BTreeMap::new(),
            link_scratch: LinkScratch::default(),
            link_scanned: 0,
        }
    }

    /// Has all servers share a cache, which must have every record.
    #[allow(dead_code, reason = "the examples use it")]
    pub fn with_cache(self, cache: &Arc<BlockCache>) -> Self {
        let engines = self.engines.into_iter();
        let engines = engines.map(|(id, engine)| (id, engine.with_cache(cache.clone()))).collect();
        Self { engines, warm_cache: Some(cache.clone()), ..self }
    }

    #[allow(dead_code, reason = "the examples use it")]
    pub fn with_summaries(mut self, summaries: &[Arc<LongVectors>]) -> Self {
        let collections = self.views.values_mut().flat_map(|view| view.collections.values_mut());
        collections.for_each(|collection| collection.long = summaries.to_vec());
        self
    }

    /// Searches as a smart client would.
    pub fn search(&mut self, request: EngineRequest) -> Result<Answer, SearchError> {
        let load = |server| (!self.frozen.contains(&server)).then_some(0.0);
        let first = self.layout.first_server(&request.vector, load).expect("a server is up");
        self.search_via(first, request)
    }

    pub fn search_via(
        &mut self,
        via: ServerId,
        request: EngineRequest,
    ) -> Result<Answer, SearchError> {
        self.search_around(via, request, |_| {})
    }

    /// Searches through `via`, and runs `meanwhile` after the first slice of that server's own
    /// visit, if it is the first holder, and before any other server's visit.
    pub fn search_around(
        &mut self,
        via: ServerId,
        request: EngineRequest,
        meanwhile: impl FnOnce(&Self),
    ) -> Result<Answer, SearchError> {
        let ticket = self.begin(via, request);
        meanwhile(self);
        self.finish(via, ticket)
    }

    /// Gives `via` a search, and lets it make the first slice of its walk.
    pub fn begin(&mut self, via: ServerId, mut request: EngineRequest) -> SearchTicket {
        request.rung = request.rung.or(self.rung.filter(|_| !request.is_shadow));
        let engine = self.engines.get_mut(&via).expect("a server");
        let ticket = engine.search(request, self.now);
        engine.run_next(&self.views[&via], self.now);
        self.carry_out(via);
        ticket
    }

    pub fn finish(&mut self, via: ServerId, ticket: SearchTicket) -> Result<Answer, SearchError> {
        self.run(via);
        self.take_answer(via, ticket)
    }

    pub fn take_answer(
        &mut self,
        via: ServerId,
        ticket: SearchTicket,
    ) -> Result<Answer, SearchError> {
        self.answers.remove(&(via, ticket)).expect("every search is answered")
    }

    pub fn is_answered(&self, via: ServerId, ticket: SearchTicket) -> bool {
        self.answers.contains_key(&(via, ticket))
    }

    pub fn engine(&self, server: ServerId) -> &Engine {
        &self.engines[&server]
    }

    /// Begins all of the searches at once, on disks that answer nothing for a while.
    pub fn search_through_stall(
        &mut self,
        requests: impl Iterator<Item = EngineRequest>,
        stall: Duration,
    ) -> Vec<Result<Answer, SearchError>> {
        self.stalled_reads = Some(Vec::new());
        for request in requests {
            let via = self.layout.first_server(&request.vector, |_| Some(0.0)).expect("a server");
            self.begin(via, request);
        }
        self.now += stall;
        self.fire_timers();
        self.deliver();
        let stalled = self.stalled_reads.take().expect("they were stalled");
        self.answer_reads(stalled);
        std::mem::take(&mut self.answers).into_values().collect()
    }

    /// Completes reads that were stalled, and all that follows from them.
    pub fn answer_reads(&mut self, reads: Vec<(ServerId, RecordReadId, RecordHandle)>) {
        reads.into_iter().for_each(|read| self.answer_read(read));
        self.deliver();
    }

    fn answer_read(&mut self, (server, id, record): (ServerId, RecordReadId, RecordHandle)) {
        let now = self.clock_of(server);
        let (engine, record) =
            (self.engines.get_mut(&server).expect("a server"), record.read().unwrap());
        engine.handle_record(&self.views[&server], id, Read::Fetched(record.as_record()), now);
        self.carry_out(server);
    }

    /// Completes the oldest stalled read, or else delivers a message, or else gives an engine a turn.
    pub fn step(&mut self) {
        if let Some(stalled) = self.stalled_reads.as_mut().filter(|stalled| !stalled.is_empty()) {
            let read = stalled.remove(0);
            self.answer_read(read);
        } else if !self.deliver_next() {
            let busy = self.engines.iter().find(|(_, engine)| engine.has_work());
            self.resume_walk(*busy.expect("something to do").0);
        }
    }

    pub fn reads(&self) -> u64 {
        self.engines.values().map(|engine| engine.work().reads).sum()
    }

    /// Gives `server` so many visits of searches that no engine here coordinates. They wait until the
    /// returned reads are answered.
    pub fn add_backlog(
        &mut self,
        server: ServerId,
        visits: usize,
        query: &[f32],
    ) -> Vec<(ServerId, RecordReadId, RecordHandle)> {
        let stranger = ThreadId { server: ServerId(999), thread: 0 };
        self.frozen.insert(stranger.server);
        let view = View { loads: [(server, 0.0)].into(), ..self.views[&server].clone() };
        let mut coordinator = Engine::new(stranger, 0);
        let stalled = self.stalled_reads.replace(Vec::new());
        for _ in 0..visits {
            coordinator.search(EngineRequest { beam: Some(1), ..request(query, 1) }, self.now);
            coordinator.run_next(&view, self.now);
            let Some(Output::Send { message, .. }) = coordinator.poll_output() else { panic!() };
            self.in_flight.push_front((server, message));
            self.deliver_next();
        }
        assert_eq!(self.engine(server).backlog() as usize, visits);
        std::mem::replace(&mut self.stalled_reads, stalled).expect("they were stalled")
    }

    /// Runs a linking search for a leader on `via`.
    pub fn link_via(
        &mut self,
        via: ServerId,
        vertex: Address,
        point: Vec<f32>,
    ) -> Option<Vec<trellis_graph::LinkCandidate>> {
        let layout = &self.layout;
        let partitions = Vec::from_iter(layout.partitions.iter().map(|at| at.id));
        let owners = layout.cells.iter().map(|&at| layout.partitions[at as usize].id);
        let map =
            LinkMap::new(owners, partitions, vec![layout.router.clone()], layout.space.scoring());
        let mut baton = LinkBaton::new(vertex, point);
        let servers_of = |id| layout.servers_of(id).iter().copied();
        let mut next = Some(baton.begin(via, &map, servers_of));
        while let Some(server) = next {
            let local = self.views[&server].collections[&COLLECTION].local.iter();
            let leased = local.filter(|(_, replica)| replica.is_searchable(self.now));
            let locked = Vec::from_iter(leased.map(|(&id, replica)| (id, replica.read())));
            let graphs = Vec::from_iter(locked.iter().map(|(id, index)| (*id, &index.graph)));
            self.link_scanned += baton.visit(server, &map, &graphs, &mut self.link_scratch);
            next = baton.next_server(servers_of, vertex.slot.into());
        }
        baton.edges()
    }

    /// Runs until nothing is left to happen. Time passes only while everything waits.
    fn run(&mut self, coordinator: ServerId) {
        let mut woken = coordinator;
        loop {
            self.carry_out(woken);
            self.deliver();
            let engines = self.engines.iter_mut();
            let (&server, engine) =
                engines.min_by_key(|(_, e)| e.poll_timeout()).expect("a server");
            match engine.poll_timeout() {
                Moment::NEVER => return,
                alarm => self.now = self.now.max(alarm),
            }
            engine.handle_timeout(&self.views[&server], self.now);
            woken = server;
        }
    }

    /// Delivers every message, and finishes every walk.
    pub fn deliver(&mut self) {
        loop {
            while self.deliver_next() {}
            let walking = self.engines.iter().find(|(_, engine)| engine.has_work());
            let Some((&server, _)) = walking else { return };
            self.resume_walk(server);
        }
    }

    /// Delivers the oldest message, if there is one.
    pub fn deliver_next(&mut self) -> bool {
        let Some((server, mut message)) = self.in_flight.pop_front() else { return false };
        message.spend(self.queue_time);
        let now = self.clock_of(server);
        let engine = self.engines.get_mut(&server).expect("a server");
        let begins_visit = message.begins_visit().is_some();
        let waited = if begins_visit { self.wait_for_thread } else { Duration::ZERO };
        let arrived = Moment::ZERO + (now - Moment::ZERO - waited);
        engine.handle_message(&self.views[&server], message, arrived);
        if begins_visit {
            engine.run_next(&self.views[&server], now);
        }
        self.carry_out(server);
        true
    }

    pub fn resume_walk(&mut self, server: ServerId) {
        let now = self.clock_of(server);
        let (engine, view) =
            (self.engines.get_mut(&server).expect("a server"), &self.views[&server]);
        engine.run_next(view, now);
        self.now += self.slice_time;
        self.carry_out(server);
        if !(self.slice_time + self.read_time).is_zero() {
            self.fire_timers();
        }
    }

    pub fn fire_timers(&mut self) {
        for server in Vec::from_iter(self.views.keys().copied()) {
            let engine = self.engines.get_mut(&server).expect("a server");
            engine.handle_timeout(&self.views[&server], self.now);
            self.carry_out(server);
        }
    }

    fn stopped_at(&self, server: ServerId) -> Option<Moment> {
        self.stopped_clock.filter(|&(paused, _)| paused == server).map(|(_, at)| at)
    }

    fn clock_of(&self, server: ServerId) -> Moment {
        self.stopped_at(server).unwrap_or(self.now)
    }

    fn carry_out(&mut self, server: ServerId) {
        let stopped_at = self.stopped_at(server);
        let engine = self.engines.get_mut(&server).expect("a server");
        let view = &self.views[&server];
        let mut cached = Vec::new();
        while let Some(job) = engine.poll_job() {
            let finished = job.run(engine.walker(), view, self.now);
            self.now += self.read_time * finished.work.cache_hits as u32;
            let finished = if self.job_time.is_zero() {
                finished
            } else {
                finished.ended_at(self.now + self.job_time)
            };
            engine.finish_job(view, finished, self.now);
        }
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Read { id, record } if self.warm_cache.is_some() => {
                    cached.push((id, record));
                }
                Output::Send { to, message } => {
                    let (bytes, version) = format::newest_encoded_by(|| format::encode(&message));
                    assert!(version <= view.format, "a message is newer than its cluster");
                    self.encoded_twice += usize::from(version > message.least_version());
                    self.bytes_sent += bytes.len();
                    self.messages_sent += 1;
                    if !self.frozen.contains(&to.server) {
                        self.in_flight.push_back((to.server, format::decode(&bytes).unwrap()));
                    }
                }
                Output::Read { id, .. } if self.unreadable.contains(&server) => {
                    engine.handle_record(view, id, Read::Failed, self.now);
                }
                Output::Read { id, record } if let Some(stalled) = &mut self.stalled_reads => {
                    stalled.push((server, id, record));
                }
                Output::Read { id, record } => {
                    let mut bytes = Vec::new();
                    let record = record.read_into(&mut bytes).unwrap();
                    self.now += self.read_time;
                    let now = stopped_at.unwrap_or(self.now);
                    engine.handle_record(view, id, Read::Fetched(record), now);
                }
                Output::Answer { ticket, result } => {
                    let earlier = self.answers.insert((server, ticket), result);
                    assert!(earlier.is_none(), "a search was answered twice");
                }
                Output::Wake { .. } | Output::Confirming(_) => {}
            }
        }
        if let Some(cache) = self.warm_cache.as_ref().filter(|_| !cached.is_empty()) {
            cache.prefetch(cached.iter().map(|(_, record)| record));
            let mut buffer = Vec::new();
            for (id, record) in cached {
                let record = cache.get(&record, &mut buffer).expect("the cache is warm");
                engine.handle_record(view, id, Read::Cached(record), self.now);
            }
            self.carry_out(server);
        }
    }
}
