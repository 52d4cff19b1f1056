//! A small cluster in virtual time. Messages are delayed, reordered and lost, jobs and linking
//! searches take a while, and servers crash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_graph::Router;
use trellis_replica::{
    CheckSummary, Done, Error, Lane, Operation, Output, ReplicaJob, RequestId, StoredVector, Write,
    WriteLayout, WritePathReply, Written,
};
use trellis_search::KeyTag;
use trellis_store::{MemoryDisk, SharedIndex};
use trellis_types::{
    CollectionId, Datatype, Fields, Metric, Moment, PartitionId, PointKey, Schema, ServerId,
};
use trellis_vector::Space;

use crate::server::{Item, Server, Traffic};

pub const SERVERS: u32 = 5;
pub const TIMEOUT: Duration = Duration::from_secs(5);
const DIM: usize = 8;
const CELLS: usize = 10;
const COLLECTION: CollectionId = CollectionId(1);
const STEP: Duration = Duration::from_millis(1);

enum Arrival {
    Traffic(ServerId, Traffic),
    Done(Box<Done>),
}

pub struct Cluster {
    pub has_bad_disks: bool,
    pub rng: SmallRng,
    pub now: Moment,
    pub layout: Arc<WriteLayout>,
    /// Partition `n` is on servers `n - 1`, `n` and `n + 1`, counting round.
    pub placement: BTreeMap<PartitionId, Vec<ServerId>>,
    pub servers: BTreeMap<ServerId, Server>,
    pub crashed: BTreeMap<ServerId, Server>,
    pub loss: f64,
    /// The write path's messages take up to this long, and so overtake each other.
    pub write_delay: Duration,
    /// If set, those that carry back-edges take up to this long instead.
    pub back_edge_delay: Option<Duration>,
    /// The write path's packets to this server take so much longer.
    pub distant: Option<(ServerId, Duration)>,
    pub disk_full: BTreeSet<ServerId>,
    /// These are only said to have hung.
    pub disk_hung: BTreeSet<ServerId>,
    /// A linking search answers with what it saw up to this long ago.
    pub search_time: Duration,
    /// These servers' audits take up to so long.
    pub audit_times: BTreeMap<ServerId, Duration>,
    /// While this is set, no linking search is walked.
    pub searches_stall: bool,
    stalled: Vec<(ServerId, ReplicaJob)>,
    /// If set, all linking searches queue for one thread, which takes this long over each walk.
    pub search_cost: Option<Duration>,
    /// See [`Done::walks`].
    pub walks: Vec<usize>,
    /// When each of the write path's packets was sent.
    pub sent_at: Vec<Moment>,
    searcher_busy_until: Moment,
    /// The API key that requests are made with.
    pub key: KeyTag,
    pub replies: BTreeMap<RequestId, Result<WritePathReply, Error>>,
    arrivals: BTreeMap<(Moment, u64), (ServerId, Arrival)>,
    counter: u64,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        Self::whose_logs_know_of(SERVERS as usize, seed)
    }

    /// To every replica, the other partitions look as new ones do to a replica that is behind.
    pub fn whose_logs_know_of(first_partitions: usize, seed: u64) -> Self {
        Self::start(first_partitions, Fields::new(), seed)
    }

    pub fn with_fields(fields: Fields, seed: u64) -> Self {
        Self::start(SERVERS as usize, fields, seed)
    }

    fn start(first_partitions: usize, fields: Fields, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let space = Space::new(Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 });
        let sample: Vec<_> = (0..500).flat_map(|_| space.point(&random_vector(&mut rng))).collect();
        let partitions: Vec<_> = (1..=SERVERS).map(PartitionId).collect();
        let replicas = |p: PartitionId| (0..3).map(|n| ServerId((p.0 - 1 + n) % SERVERS)).collect();
        let placement = partitions.iter().map(|&p| (p, replicas(p))).collect();
        let owners = partitions.iter().copied().cycle().take(CELLS).collect();
        let router = Arc::new(Router::train(DIM, &sample, CELLS));
        let version = Default::default();
        let layout = Arc::new(WriteLayout {
            family: Default::default(),
            fields,
            collection: COLLECTION,
            first_space: space.clone().into(),
            late_frame: None,
            space: space.into(),
            router,
            owners,
            partitions,
            first_partitions,
            version,
            former: None,
        });
        let mut start = |id| {
            Server::start(
                id,
                &layout,
                Arc::new(MemoryDisk::new()),
                Vec::new(),
                rng.random(),
                Moment::ZERO,
            )
        };
        let servers = (0..SERVERS).map(ServerId).map(|id| (id, start(id))).collect();
        let mut cluster = Self {
            has_bad_disks: false,
            rng,
            now: Moment::ZERO,
            layout,
            placement,
            servers,
            crashed: BTreeMap::new(),
            loss: 0.0,
            write_delay: STEP,
            back_edge_delay: None,
            distant: None,
            disk_full: BTreeSet::new(),
            disk_hung: BTreeSet::new(),
            search_time: STEP,
            audit_times: BTreeMap::new(),
            searches_stall: false,
            stalled: Vec::new(),
            search_cost: None,
            walks: Vec::new(),
            searcher_busy_until: Moment::ZERO,
            key: KeyTag::default(),
            replies: BTreeMap::new(),
            sent_at: Vec::new(),
            arrivals: BTreeMap::new(),
            counter: 0,
        };
        cluster.found_groups();
        cluster.run_for(Duration::from_secs(3));
        cluster
    }

    fn found_groups(&mut self) {
        let all: Vec<_> = self.servers.keys().copied().collect();
        for (&partition, replicas) in &self.placement {
            let initial_members: Vec<_> =
                replicas.iter().map(|id| (*id, self.servers[id].groups.incarnation())).collect();
            for id in replicas {
                let groups = &mut self.servers.get_mut(id).unwrap().groups;
                groups.set_servers(&all);
                assert!(groups.create(partition, &initial_members, Default::default()));
            }
        }
        self.servers.values_mut().for_each(Server::load_checkpoints);
    }

    pub fn crash(&mut self, id: ServerId) {
        self.crashed.extend(self.servers.remove_entry(&id));
    }

    pub fn restart(&mut self, id: ServerId) {
        let Some(Server { disk, log, .. }) = self.crashed.remove(&id) else { return };
        let mut server = Server::start(id, &self.layout, disk, log, self.rng.random(), self.now);
        server.groups.set_servers(&(0..SERVERS).map(ServerId).collect::<Vec<_>>());
        self.servers.insert(id, server);
        self.arrivals
            .retain(|_, (to, arrival)| *to != id || matches!(arrival, Arrival::Traffic(..)));
    }

    pub fn any_server(&mut self) -> ServerId {
        *self.servers.keys().nth(self.rng.random_range(0..self.servers.len())).unwrap()
    }

    pub fn vector(&mut self) -> Vec<f32> {
        random_vector(&mut self.rng)
    }

    pub fn owner(&self, vector: &[f32]) -> PartitionId {
        self.layout.owner(self.layout.home(&self.layout.space.store(vector).unwrap()))
    }

    pub fn begin_write(&mut self, via: ServerId, writes: Vec<Write>) -> RequestId {
        self.begin_write_within(via, writes, TIMEOUT)
    }

    pub fn begin_write_within(
        &mut self,
        via: ServerId,
        writes: Vec<Write>,
        timeout: Duration,
    ) -> RequestId {
        let request = self.request();
        let partitions = &mut self.servers.get_mut(&via).unwrap().partitions;
        partitions.handle_request(request, COLLECTION, Operation::Write(writes), timeout, self.now);
        request
    }

    pub fn write(&mut self, writes: Vec<Write>) -> Vec<Written> {
        let via = self.any_server();
        let request = self.begin_write(via, writes);
        let Ok(WritePathReply::Written(written)) = self.wait(request) else {
            panic!("the write failed")
        };
        written
    }

    pub fn begin_get(&mut self, via: ServerId, ids: Vec<u64>) -> RequestId {
        self.begin(via, Operation::Get(ids.into_iter().map(PointKey::integer).collect()))
    }

    pub fn begin(&mut self, via: ServerId, operation: Operation) -> RequestId {
        let request = self.request();
        let partitions = &mut self.servers.get_mut(&via).unwrap().partitions;
        partitions.handle_request(request, COLLECTION, operation, TIMEOUT, self.now);
        request
    }

    pub fn begin_list(&mut self, via: ServerId) -> RequestId {
        let request = self.request();
        let partitions = &mut self.servers.get_mut(&via).unwrap().partitions;
        partitions.handle_request(
            request,
            COLLECTION,
            Operation::List(0.into()),
            TIMEOUT,
            self.now,
        );
        request
    }

    pub fn is_answered(&self, request: RequestId) -> bool {
        self.replies.contains_key(&request)
    }

    pub fn get(&mut self, ids: Vec<u64>) -> Vec<StoredVector> {
        let via = self.any_server();
        let request = self.begin_get(via, ids);
        match self.wait(request) {
            Ok(WritePathReply::Found(found)) => found,
            other => panic!("the get ended in {other:?}"),
        }
    }

    /// The ids of the first page, which holds all that any of these tests writes.
    pub fn list(&mut self) -> Option<BTreeSet<u64>> {
        let via = self.any_server();
        let request = self.begin_list(via);
        match self.wait(request) {
            Ok(WritePathReply::Listed(page)) => {
                page.next.is_none().then(|| page.ids.iter().map(|id| id.to_integer()).collect())
            }
            _ => None,
        }
    }

    pub fn begin_check(&mut self) -> RequestId {
        let via = self.any_server();
        self.begin_check_at(via)
    }

    pub fn begin_check_at(&mut self, via: ServerId) -> RequestId {
        let request = self.request();
        let partitions = &mut self.servers.get_mut(&via).unwrap().partitions;
        partitions.handle_request(request, COLLECTION, Operation::Check, 20 * TIMEOUT, self.now);
        request
    }

    /// Each turn moves another partition's leadership on to its next replica.
    pub fn move_a_leadership(&mut self, turn: usize) {
        let partitions = self.placement.len();
        let (&partition, servers) = self.placement.iter().nth(turn % partitions).unwrap();
        let successor = servers[(1 + turn / partitions) % servers.len()];
        for server in self.servers.values_mut() {
            server.groups.transfer_leadership(partition, successor);
        }
    }

    pub fn try_check(&mut self) -> Result<WritePathReply, Error> {
        let request = self.begin_check();
        self.wait(request)
    }

    pub fn check(&mut self) -> CheckSummary {
        match self.try_check() {
            Ok(WritePathReply::Report(report)) => report,
            other => panic!("the check ended in {other:?}"),
        }
    }

    pub fn wait(&mut self, request: RequestId) -> Result<WritePathReply, Error> {
        let deadline = self.now + 21 * TIMEOUT;
        while !self.replies.contains_key(&request) {
            assert!(self.now < deadline, "{request:?} got no reply");
            self.step();
        }
        self.replies.remove(&request).unwrap()
    }

    /// The replicas of `partition` that may answer a search now.
    pub fn searchable(&self, partition: PartitionId) -> impl Iterator<Item = &Arc<SharedIndex>> {
        let indexes =
            self.servers.values().filter_map(move |server| server.partitions.index(partition));
        indexes.filter(|index| index.lease_until() > self.now)
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    pub fn step(&mut self) {
        self.now += STEP;
        std::mem::take(&mut self.stalled)
            .into_iter()
            .for_each(|(id, job)| self.run_link_job(id, job));
        while let Some(due) = self.arrivals.first_entry().filter(|next| next.key().0 <= self.now) {
            let (to, arrival) = due.remove();
            let Some(Server { groups, partitions, .. }) = self.servers.get_mut(&to) else {
                continue;
            };
            match arrival {
                Arrival::Traffic(from, Traffic::Raft(packet)) => {
                    groups.handle_packet(from, *packet, self.now)
                }
                Arrival::Traffic(from, Traffic::Writes(message)) => {
                    partitions.handle_packet(from, message, self.now)
                }
                Arrival::Done(done) => partitions.handle_done(*done, self.now),
            }
        }
        for id in self.servers.keys().copied().collect::<Vec<_>>() {
            let server = self.servers.get_mut(&id).unwrap();
            if server.groups.next_tick() <= self.now {
                server.update_topology(&self.placement, &self.disk_full, &self.disk_hung);
            }
            server.turn(self.now).into_iter().for_each(|item| self.carry_out(id, item));
        }
    }

    fn carry_out(&mut self, id: ServerId, item: Item) {
        match item {
            Item::Send(_, _) if self.rng.random_bool(self.loss) => {}
            Item::Send(to, traffic) => {
                let is_write = matches!(traffic, Traffic::Writes(_));
                self.sent_at.extend(is_write.then_some(self.now));
                let usual = if is_write { self.write_delay } else { STEP };
                let has_back_edges = || match &traffic {
                    Traffic::Writes(sent) => format!("{sent:?}").contains("BackEdge {"),
                    _ => false,
                };
                let usual = self.back_edge_delay.filter(|_| has_back_edges()).unwrap_or(usual);
                let most = if self.rng.random_bool(self.loss) { 200 * STEP } else { usual };
                self.schedule(to, most, Arrival::Traffic(id, traffic));
            }
            Item::Fetch(from, snapshot) => {
                if let Some(source) = self.servers.get(&from).map(|s| s.blobs(snapshot.group)) {
                    self.servers.get_mut(&id).unwrap().install(snapshot, &source);
                }
            }
            Item::Other(Output::Job(job)) if job.lane == Lane::Link => self.run_link_job(id, job),
            Item::Other(Output::Job(job)) => {
                let slow = self.audit_times.get(&id).filter(|_| job.lane == Lane::Slow);
                self.schedule(id, *slow.unwrap_or(&(3 * STEP)), Arrival::Done(job.run().into()))
            }
            Item::Other(Output::Reply(request, reply)) => {
                assert!(self.replies.insert(request, reply).is_none(), "a second reply");
            }
            Item::Other(_) => assert!(self.has_bad_disks, "nothing is damaged"),
        }
    }

    fn run_link_job(&mut self, id: ServerId, job: ReplicaJob) {
        if self.searches_stall {
            return self.stalled.push((id, job));
        }
        let done = job.run();
        self.walks.extend(done.walks());
        let Some(cost) = self.search_cost else {
            return self.schedule(id, self.search_time, Arrival::Done(done.into()));
        };
        self.searcher_busy_until =
            self.searcher_busy_until.max(self.now) + cost * done.walks().len() as u32;
        self.counter += 1;
        self.arrivals
            .insert((self.searcher_busy_until, self.counter), (id, Arrival::Done(done.into())));
    }

    fn schedule(&mut self, to: ServerId, at_most: Duration, arrival: Arrival) {
        self.counter += 1;
        let mut at = self.now + at_most.mul_f64(self.rng.random());
        if let Some((_, delay)) = self.distant.filter(|&(server, _)| server == to)
            && let Arrival::Traffic(_, Traffic::Writes(_)) = arrival
        {
            at += delay;
        }
        self.arrivals.insert((at, self.counter), (to, arrival));
    }

    fn request(&mut self) -> RequestId {
        self.counter += 1;
        RequestId::new(self.key, self.counter)
    }
}

fn random_vector(rng: &mut SmallRng) -> Vec<f32> {
    (0..DIM).map(|_| rng.random()).collect()
}
