//! The simulated cluster and its event loop. It stands in for the real server's threads, sockets
//! and disks; everything that decides anything is production code.

mod aliases;
mod builds;
mod clients;
mod control;
mod event_queue;
mod family;
mod feed;
mod lifecycle;
mod machine;
mod network;
mod owner;
mod reshaping;
mod search;
mod snapshots;
mod starvation;
mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_graph::Graph;
use trellis_node::{ApiView, Input, Reply, Request, RequestId};
use trellis_replica::WriteLayout;
use trellis_types::format::{FormatVersion, newest_encoded_by};
use trellis_types::{PartitionId, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::builds::UpgradeProgress;
use self::event_queue::{ControlEvent, EventQueue, SearchEvent, ServerEvent, WorldEvent};
pub use self::machine::MAX_DRIFT;
pub use self::machine::Stall;
use self::machine::{Clock, Machine, Process};
use self::network::{Retransmission, SimConnection, SimNetwork};
use self::owner::Owner;
pub use self::owner::{LifeCycles, SECOND_NAME};
pub use self::reshaping::Reshaping;
pub use self::starvation::Starvation;
use crate::checks::{Breach, Rule, ZoneSpread, no_dangling_edge};
use crate::history::{History, Time};
use crate::rng::SeededRng;
use crate::scenario::Scenario;
use crate::workload::Workload;

/// Requests with ids from here on are the operator's. Lower ids are positions in the history.
const FIRST_OPERATOR_REQUEST: u64 = 1 << 32;
/// How often [`World::wait_for`] checks its condition.
const POLL_EVERY: Duration = Duration::from_millis(20);
const INSPECT_EVERY: Duration = Duration::from_millis(70);

pub struct World {
    pub scenario: Scenario,
    pub rng: SeededRng,
    pub machines: Vec<Machine>,
    pub network: SimNetwork,
    pub workload: Workload,
    pub owner: Owner,
    pub history: History,
    pub family: family::Family,
    pub feed: feed::Feed,
    /// A hash of every message and when it was sent. Two runs that differ at all differ here.
    pub fingerprint: u64,
    pub events: u64,
    pub read_replicas_seen: u64,
    pub standing_replicas_seen: u64,
    pub reshaping: Reshaping,
    /// The first breach that an inspection has found.
    pub inspected: Result<(), Breach>,
    pub spread: ZoneSpread,
    /// The first change of voters that weakened a partition's spread over zones.
    pub spread_kept: Result<(), Breach>,
    /// The latest layout of the clients' collection that any server has had.
    pub layout: Option<Arc<WriteLayout>>,
    /// Whether servers that start are told to revive.
    pub is_reviving: bool,
    /// The servers that those which start from now on are told to do without.
    pub without_witnesses: Vec<ServerId>,
    reverted: Option<snapshots::Reverted>,
    /// For each partition, the last entry that a process had applied when it ended.
    applied_by_the_dead: BTreeMap<PartitionId, u64>,
    upgrade: UpgradeProgress,
    /// The newest format in any server's metadata.
    format: FormatVersion,
    event_queue: EventQueue,
    operator_replies: BTreeMap<RequestId, Reply>,
    next_number: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::new(seed);
        Self::of(Scenario::draw(seed, &mut rng), rng)
    }

    pub fn of(scenario: Scenario, mut rng: SeededRng) -> Self {
        let machine = |_| Machine::new(scenario.disk_delay, Clock::boot(Time::ZERO, &mut rng));
        let machines: Vec<_> = (0..scenario.servers).map(machine).collect();
        trellis_node::init(&(Arc::new(machines[0].disk.clone()) as _)).expect("a new disk");
        Self {
            machines,
            network: SimNetwork::new(scenario.network_delay),
            workload: Workload::new(&scenario, &mut rng),
            owner: Owner::new(Workload::new(&scenario, &mut rng)),
            history: History::default(),
            family: Default::default(),
            feed: Default::default(),
            fingerprint: 0,
            events: 0,
            read_replicas_seen: 0,
            standing_replicas_seen: 0,
            applied_by_the_dead: BTreeMap::new(),
            reshaping: Reshaping::default(),
            inspected: Ok(()),
            spread: ZoneSpread::default(),
            spread_kept: Ok(()),
            layout: None,
            is_reviving: false,
            without_witnesses: Vec::new(),
            reverted: None,
            upgrade: UpgradeProgress::NotBegun,
            format: FormatVersion::FLOOR,
            event_queue: EventQueue::default(),
            operator_replies: BTreeMap::new(),
            next_number: 0,
            scenario,
            rng,
        }
    }

    pub fn now(&self) -> Time {
        self.event_queue.now()
    }

    pub fn run_for(&mut self, span: Duration) {
        let limit = self.now() + span;
        while let Some(event) = self.event_queue.next(limit) {
            self.events += 1;
            match event {
                WorldEvent::Server { server, .. }
                    if let Some(wait) =
                        self.machines[server].starvation.and_then(|it| it.wait(self.now())) =>
                {
                    self.event_queue.add(wait, event)
                }
                WorldEvent::Server { server, boot, server_event } => {
                    if boot.is_none_or(|boot| boot == self.machines[server].boots) {
                        self.dispatch(server, server_event);
                    }
                }
                WorldEvent::Vitals { server } => self.report_vitals(server),
                WorldEvent::Inspection => self.inspect(),
                WorldEvent::Client => self.act_as_client(),
                WorldEvent::Family => self.write_to_family(),
                WorldEvent::Feed => self.consume_feed(),
                WorldEvent::Owner => self.act_as_owner(),
                WorldEvent::NameSteps => self.take_name_steps(),
                WorldEvent::NameChanged => self.follow_up_change(),
                WorldEvent::AliasSwitched => self.follow_up_switch(),
                WorldEvent::FollowUp { operation } => self.follow_up(operation),
            }
        }
    }

    /// Runs for a random time, which may be an instant or a few seconds.
    pub fn pause(&mut self) {
        let longest = Duration::from_millis(self.rng.pick(&[0, 300, 3000]));
        let span = self.rng.up_to(longest + Duration::from_micros(1));
        self.run_for(span);
    }

    /// Runs until `ready` returns `Some`. It is a breach if that takes longer than `patience`.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        patience: Duration,
        mut ready: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T, Breach> {
        let limit = self.now() + patience;
        while self.now() < limit {
            if let Some(result) = ready(self) {
                return Ok(result);
            }
            self.run_for(POLL_EVERY);
        }
        Rule::Recovers.broken(format!("at {limit:?}, still waiting for {what}"))
    }

    /// Makes a request as an operator or an importer, and runs until it is answered.
    pub fn ask(&mut self, server: usize, request: Request) -> Result<Reply, Breach> {
        let what = format!("a reply to {request:?}");
        let id = self.tell(server, request);
        self.reply_to(id, &what)
    }

    pub fn reply_to(&mut self, id: RequestId, what: &str) -> Result<Reply, Breach> {
        self.wait_for(what, Duration::from_secs(120), |world| world.take_reply(id))
    }

    pub fn take_reply(&mut self, id: RequestId) -> Option<Reply> {
        self.operator_replies.remove(&id)
    }

    /// Makes a request as an operator, and does not wait for the reply.
    pub fn tell(&mut self, server: usize, request: Request) -> RequestId {
        let id = RequestId(FIRST_OPERATOR_REQUEST + self.take_number());
        self.dispatch(
            server,
            ServerEvent::Control(ControlEvent::Input(Input::Request(id, request))),
        );
        id
    }

    fn inspect(&mut self) {
        let mut replicas = self.leased_graphs();
        // A leader without a lease may have reused a slot, and sent edges to it, before any other replica knows.
        replicas.retain(|&partition, _| self.furthest_replica(partition).1);
        // So may one that has died since. Its partition's own edges are still checked.
        let is_current = |partition| {
            self.applied_by_the_dead.get(&partition) <= Some(&self.furthest_replica(partition).0)
        };
        let found = no_dangling_edge(&replicas, is_current);
        self.inspected = self.inspected.clone().and(found);
        if self.inspected.is_ok() {
            self.event_queue.add(INSPECT_EVERY, WorldEvent::Inspection);
        }
    }

    /// The last entry that a running replica has applied, and whether such a one has a lease.
    fn furthest_replica(&self, partition: PartitionId) -> (u64, bool) {
        let replicas = self.machines.iter().filter_map(|Machine { process, clock, .. }| {
            let collection = process.as_ref()?.view.collections.get(&self.workload.collection)?;
            let index = collection.local.get(&partition)?;
            Some((index.applied(), clock.read(self.now()) < index.lease_until()))
        });
        replicas.max().unwrap_or_default()
    }

    fn take_process(&mut self, server: usize) -> Option<Process> {
        let process = self.machines[server].process.take()?;
        for (&partition, index) in process.view.collections.values().flat_map(|it| &it.local) {
            let applied = self.applied_by_the_dead.entry(partition).or_default();
            *applied = index.applied().max(*applied);
        }
        Some(process)
    }

    /// The graphs of the replicas that may answer searches now.
    pub fn leased_graphs(&mut self) -> BTreeMap<PartitionId, Vec<Graph>> {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for Machine { process, clock, .. } in &self.machines {
            let collection =
                process.as_ref().and_then(|p| p.view.collections.get(&self.workload.collection));
            for (&partition, index) in collection.iter().flat_map(|collection| &collection.local) {
                if clock.read(self.now()) < index.lease_until() && !clock.misleads(self.now()) {
                    let api_view = process.as_ref().and_then(|p| p.api_view.as_ref());
                    let reads =
                        |s: &Arc<ApiView>| s.metadata.read_replicas(partition).contains(&s.server);
                    self.read_replicas_seen += u64::from(api_view.is_some_and(reads));
                    let stands = |s: &Arc<ApiView>| {
                        let placed = s.metadata.partitions.get(&partition);
                        placed.is_some_and(|it| it.standing.contains(&s.server))
                    };
                    self.standing_replicas_seen += u64::from(api_view.is_some_and(stands));
                    replicas.entry(partition).or_default().push(index.read().graph.clone());
                }
            }
        }
        replicas
    }

    pub fn api_view(&self, server: usize) -> Option<&ApiView> {
        self.machines[server].process.as_ref()?.api_view.as_deref()
    }

    fn dispatch(&mut self, server: usize, server_event: ServerEvent) {
        let now = self.now();
        let Some(process) = &mut self.machines[server].process else { return };
        if process.stall.is_some_and(|stall| stall.holds(&server_event)) {
            return process.backlog.push(server_event);
        }
        let id = process.searcher.as_ref().map(|searcher| searcher.server.0);
        let _span = tracing::info_span!("at", time = ?now, machine = server, id).entered();
        let ((), used) = newest_encoded_by(|| match server_event {
            ServerEvent::Control(control) => self.control_turn(server, control),
            ServerEvent::Search(search) => self.search_turn(server, search),
            ServerEvent::Job(number) => self.run_job(server, number),
        });
        self.check_encoded(server, used);
    }

    fn process(&mut self, server: usize) -> &mut Process {
        self.machines[server].process.as_mut().expect("the server is running")
    }

    /// Schedules an event for a server's current process. The event is dropped if the process
    /// restarts first.
    fn schedule(&mut self, server: usize, delay: Duration, server_event: ServerEvent) {
        let boot = Some(self.machines[server].boots);
        self.event_queue.add(delay, WorldEvent::Server { server, boot, server_event });
    }

    fn transmit(&mut self, from: usize, to: usize, connection: SimConnection, bytes: Bytes) {
        let now = self.now();
        self.fingerprint = xxh3_64_with_seed(&bytes, self.fingerprint ^ now.as_nanos() as u64);
        let stall = match self.network.retransmit((from, to, connection), now, &mut self.rng) {
            Retransmission::Delays(stall) => stall,
            Retransmission::TimesOut(after) => return self.close(from, to, connection, after),
            Retransmission::Discards => return,
        };
        for mut delay in self.network.carry(from, to, &mut self.rng).into_iter().flatten() {
            if connection == SimConnection::Batons && !self.network.baton_delay.is_zero() {
                delay += self.rng.up_to(self.network.baton_delay);
            }
            let server_event = match connection {
                SimConnection::Control => {
                    ServerEvent::Control(ControlEvent::Input(Input::Message(bytes.clone())))
                }
                SimConnection::Batons => ServerEvent::Search(SearchEvent::Message(bytes.clone())),
            };
            let heard_until = &mut self.machines[from].heard_until;
            *heard_until = (now + stall + delay).max(*heard_until);
            self.event_queue
                .add(stall + delay, WorldEvent::Server { server: to, boot: None, server_event });
        }
    }

    /// Tells `server`, after a delay, that its connection to `peer` has closed.
    fn close(&mut self, server: usize, peer: usize, connection: SimConnection, after: Duration) {
        let server_event = match (connection, self.api_view(peer)) {
            (SimConnection::Control, _) => {
                ServerEvent::Control(ControlEvent::Input(Input::Disconnected {
                    endpoint: peer.to_string().into(),
                    has_hung_up: false,
                }))
            }
            (SimConnection::Batons, Some(peer)) => {
                ServerEvent::Search(SearchEvent::PeerLost(peer.server))
            }
            (SimConnection::Batons, None) => return,
        };
        self.schedule(server, after, server_event);
    }

    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }
}

/// A machine's endpoint is its number.
pub fn machine_at(endpoint: &str) -> usize {
    endpoint.parse().expect("an endpoint of this simulation")
}
