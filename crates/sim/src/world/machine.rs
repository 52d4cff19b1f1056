//! A simulated server: a disk, a clock, and perhaps a running process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{ApiView, Job, Node};
use trellis_search::{Engine, SearchTicket, View};
use trellis_store::MemoryDisk;
use trellis_types::timing::GRANT;
use trellis_types::{Moment, ServerId};

use super::event_queue::ServerEvent;
use super::starvation::Starvation;
use crate::history::Time;
use crate::rng::SeededRng;

/// How far a clock's rate is from true. It stays within the leases' assumption that no clock runs
/// 10% faster than another.
pub const MAX_DRIFT: f64 = 0.04;

pub struct Machine {
    pub disk: MemoryDisk,
    /// The identity of the volume that `disk` is on.
    pub volume: u64,
    /// The server's own data, while `disk` only stands in for it.
    pub displaced: Option<MemoryDisk>,
    pub disk_delay: Duration,
    /// Every job takes exactly its usual time, so that this machine never stands out as slow.
    pub is_steady: bool,
    pub starvation: Option<Starvation>,
    /// The share of its time that its host finds withheld, while that is any.
    pub measured_withheld: Option<f32>,
    pub clock: Clock,
    /// When the last to arrive of the messages that it has sent does so. That may be after its death.
    pub heard_until: Time,
    /// How many times the machine's process has been started.
    pub boots: u32,
    pub has_new_build: bool,
    pub process: Option<Process>,
}

impl Machine {
    pub fn new(disk_delay: Duration, clock: Clock) -> Self {
        Self {
            disk: MemoryDisk::new(),
            volume: 0,
            displaced: None,
            disk_delay,
            is_steady: false,
            starvation: None,
            measured_withheld: None,
            clock,
            heard_until: Time::ZERO,
            boots: 0,
            has_new_build: false,
            process: None,
        }
    }
}

/// A machine's monotonic clock. It starts at a random value after a boot, and never runs at quite
/// the true rate.
pub struct Clock {
    origin: Moment,
    booted: Time,
    rate: f64,
    /// When the clock last began to stand still, and when it went on again.
    pause: Option<Range<Time>>,
}

impl Clock {
    pub fn boot(now: Time, rng: &mut SeededRng) -> Self {
        let origin = Moment::ZERO + Duration::from_secs(1) + rng.up_to(Duration::from_secs(30));
        let rate = 1.0 + rng.pick(&[-MAX_DRIFT, 0.0001, MAX_DRIFT]);
        Self { origin, booted: now, rate, pause: None }
    }

    pub fn identity(&self) -> u64 {
        self.origin.as_nanos()
    }

    pub fn read(&self, now: Time) -> Moment {
        self.origin + (self.stopped_at().unwrap_or(now) - self.booted).mul_f64(self.rate)
    }

    pub fn stop(&mut self, now: Time) {
        self.pause = Some(self.stopped_at().unwrap_or(now)..Time::MAX);
    }

    pub fn go_on(&mut self, now: Time) {
        if let Some(stopped_at) = self.stopped_at() {
            self.booted += now - stopped_at;
            self.pause = Some(stopped_at..now);
        }
    }

    /// Whether a lease may look good by this clock, although it has run out.
    pub fn misleads(&self, now: Time) -> bool {
        self.pause.as_ref().is_some_and(|pause| now < pause.end.saturating_add(GRANT))
    }

    fn stopped_at(&self) -> Option<Time> {
        self.pause.as_ref().filter(|pause| pause.end == Time::MAX).map(|pause| pause.start)
    }

    /// The true time until the clock has passed `moment`.
    pub fn until(&self, moment: Moment, now: Time) -> Duration {
        (moment - self.read(now)).div_f64(self.rate) + Duration::from_micros(1)
    }
}

/// Which part of a process is stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    Everything,
    /// Only the control thread. Searches go on, against replicas that receive no updates.
    ControlThread,
    /// Only the disk. Heartbeats go on, from a server whose jobs never end.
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
    /// Whether the server has learnt that it was removed from its cluster.
    pub is_removed: bool,
    pub view: Arc<View>,
    /// The search thread starts once the server knows its id.
    pub searcher: Option<SimSearcher>,
    pub jobs: BTreeMap<u64, Job>,
    /// Has a job's number once for each further time to end that it was given.
    pub rescheduled: Vec<u64>,
    pub control_alarm: Time,
    /// How many times in a row the node has asked to be polled again at once.
    pub spins: u32,
    pub stall: Option<Stall>,
    /// The events for the stalled part, which are delivered when it resumes.
    pub backlog: Vec<ServerEvent>,
    /// The clients' operations that the process has yet to answer.
    pub operations: BTreeSet<usize>,
}

pub struct SimSearcher {
    pub server: ServerId,
    pub engine: Engine,
    pub alarm: Time,
    pub is_resume_scheduled: bool,
    pub searches: BTreeMap<SearchTicket, usize>,
    /// If there is an alias: when each search came, and the copy of the metadata then.
    pub copies: BTreeMap<SearchTicket, (Time, Arc<trellis_cluster::Metadata>)>,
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
            rescheduled: Vec::new(),
            control_alarm: Time::MAX,
            spins: 0,
            stall: None,
            backlog: Vec::new(),
            operations: BTreeSet::new(),
        }
    }
}
