//! A simulated server: a disk, a clock, and perhaps a running process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{ApiView, Job, LinkingTicket, Node};
use trellis_search::{Engine, SearchTicket, View};
use trellis_store::MemoryDisk;
use trellis_types::{Moment, ServerId};

use super::event_queue::ServerEvent;
use crate::history::Time;
use crate::rng::SeededRng;

/// Leases assume that no clock runs 10% faster than another.
const MAX_DRIFT: f64 = 0.04;

pub struct Machine {
    pub disk: MemoryDisk,
    pub disk_delay: Duration,
    pub clock: Clock,
    /// How many times its process has been started.
    pub runs: u32,
    pub has_new_build: bool,
    pub process: Option<Process>,
}

impl Machine {
    pub fn new(disk_delay: Duration, clock: Clock) -> Self {
        Self {
            disk: MemoryDisk::new(),
            disk_delay,
            clock,
            runs: 0,
            has_new_build: false,
            process: None,
        }
    }
}

/// It starts anywhere after a boot, and never runs at quite the true rate.
pub struct Clock {
    origin: Moment,
    booted: Time,
    rate: f64,
}

impl Clock {
    pub fn boot(now: Time, rng: &mut SeededRng) -> Self {
        let origin = Moment::ZERO + Duration::from_secs(1) + rng.up_to(Duration::from_secs(30));
        Self { origin, booted: now, rate: 1.0 + rng.pick(&[-MAX_DRIFT, 0.0001, MAX_DRIFT]) }
    }

    pub fn read(&self, now: Time) -> Moment {
        self.origin + (now - self.booted).mul_f64(self.rate)
    }

    /// The true time until the clock has passed `moment`.
    pub fn until(&self, moment: Moment, now: Time) -> Duration {
        (moment - self.read(now)).div_f64(self.rate) + Duration::from_micros(1)
    }
}

/// How much of a process has stopped getting the processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    Everything,
    /// Searches go on, against replicas that hear nothing.
    ControlThread,
    /// Heartbeats go on, from a server whose jobs never end.
    Disk,
}

impl Stall {
    pub fn holds(self, server_event: &ServerEvent) -> bool {
        matches!(
            (self, server_event),
            (Self::Everything, _)
                | (Self::ControlThread, ServerEvent::Control(_))
                | (Self::Disk, ServerEvent::Job(_))
        )
    }
}

pub struct Process {
    pub node: Node,
    pub api_view: Option<Arc<ApiView>>,
    /// It has learnt that it is no longer in its cluster.
    pub is_removed: bool,
    pub view: Arc<View>,
    /// The search thread starts once the server knows its id.
    pub searcher: Option<SimSearcher>,
    pub jobs: BTreeMap<u64, Job>,
    pub control_alarm: Time,
    /// How many times in a row the node has asked to be polled again at once.
    pub spins: u32,
    pub stall: Option<Stall>,
    /// What has happened to the stalled part.
    pub backlog: Vec<ServerEvent>,
    /// The clients' operations that it has yet to answer.
    pub operations: BTreeSet<usize>,
}

pub struct SimSearcher {
    pub server: ServerId,
    pub engine: Engine,
    pub alarm: Time,
    pub is_resume_scheduled: bool,
    pub searches: BTreeMap<SearchTicket, usize>,
    pub wirings: BTreeMap<SearchTicket, LinkingTicket>,
}

impl Process {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            api_view: None,
            is_removed: false,
            view: Arc::default(),
            searcher: None,
            jobs: BTreeMap::new(),
            control_alarm: Time::MAX,
            spins: 0,
            stall: None,
            backlog: Vec::new(),
            operations: BTreeSet::new(),
        }
    }
}
