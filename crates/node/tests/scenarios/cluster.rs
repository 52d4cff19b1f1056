//! A cluster of nodes on one thread and in virtual time. Messages and jobs take no time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{Metadata, Settings};
use trellis_node::{
    ApiView, Channel, Config, Input, Job, Lane, Node, Operation, Output, Reply, Request, RequestId,
    Waiver, Write, WriteOutcome, WritePathReply,
};
use trellis_search::View;
use trellis_store::MemoryDisk;
use trellis_types::{CollectionId, Moment, PointKey, Schema, ServerId};

const DIM: usize = 64;
/// After this long, a restart no longer waits for a server that has fallen silent.
pub const LONG_DEAD_S: u64 = 13;
const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Cluster {
    /// The servers, by the address at which each can really be reached.
    pub hosts: BTreeMap<String, Host>,
    pub has_begun: bool,
    pub now: Moment,
    pub counter: u64,
    pub replies: BTreeMap<RequestId, Reply>,
    pub sent: Vec<Bytes>,
    /// Broken links: messages from the first address to the second are lost.
    pub cuts: Vec<(&'static str, &'static str)>,
    /// A second name for the server at an address.
    pub alias: Option<(&'static str, &'static str)>,
    /// A message that contains this text is lost.
    pub lost_text: Option<&'static str>,
    /// A server whose jobs never finish from now on, as if its disk hung.
    pub hung_disk: Option<&'static str>,
    /// A server whose log syncs never finish from now on, while its other jobs do.
    pub hung_log: Option<&'static str>,
    /// A server whose checkpoints, and other jobs in the background, do not end.
    pub hung_background: Option<&'static str>,
    /// A server whose quick jobs, such as saving the metadata, do not end.
    pub hung_quick: Option<&'static str>,
    /// The jobs that have hung, each with its server.
    pub hung_jobs: Vec<(String, Job)>,
    /// How long every server's log takes to sync.
    pub sync_time: Duration,
    /// The syncs under way, each with when it ends and where.
    pub syncing: Vec<(Moment, String, Job)>,
    /// How many log syncs the servers have finished.
    pub syncs: u64,
    /// A server whose messages, to it and from it, take this long.
    pub slow: Option<(&'static str, Duration)>,
    /// Those that are on their way, each with when it arrives and where.
    pub delayed: Vec<(Moment, String, Bytes)>,
    /// If set, each server sends only so many bytes a second to each other.
    pub link_bytes_per_s: Option<usize>,
    /// Whether that limits only the connections for bulk data.
    pub only_bulk_is_slow: bool,
    pub links: BTreeMap<(String, String), SlowLink>,
    /// The length of the collection's vectors, if it is not `DIM`.
    pub dim: Option<usize>,
}

/// One direction of a connection. It never drops a message, so a test can see how much it must hold.
#[derive(Default)]
pub struct SlowLink {
    waiting: VecDeque<Bytes>,
    /// How much of the first message has left.
    credit_bytes: usize,
    pub peak_bytes: usize,
}

impl SlowLink {
    fn push(&mut self, message: Bytes, is_urgent: bool) {
        let overtakes = if is_urgent { self.waiting.len().saturating_sub(1) } else { 0 };
        self.waiting.insert(self.waiting.len() - overtakes, message);
        self.peak_bytes = self.peak_bytes.max(self.waiting.iter().map(Bytes::len).sum());
    }

    fn carry(&mut self, bytes: usize) -> Vec<Bytes> {
        let mut arrived = Vec::new();
        self.credit_bytes += bytes;
        while let Some(next) = self.waiting.pop_front_if(|next| next.len() <= self.credit_bytes) {
            self.credit_bytes -= next.len();
            arrived.push(next);
        }
        if self.waiting.is_empty() {
            self.credit_bytes = 0;
        }
        arrived
    }
}

pub struct Host {
    pub node: Node,
    pub disk: Arc<MemoryDisk>,
    pub api_view: Option<Arc<ApiView>>,
    pub view: Arc<View>,
    /// For how long its clock has stood still.
    pub clock_lag: Duration,
    /// What an operator tells it as soon as it is a member.
    waiver: Option<Waiver>,
}

impl Host {
    pub fn clock(&self, now: Moment) -> Moment {
        Moment::ZERO + (now - (Moment::ZERO + self.clock_lag))
    }
}

impl Cluster {
    pub fn of(addresses: &[&str]) -> Self {
        let mut cluster = Self::default();
        for address in addresses {
            cluster.start(address, config(address), Arc::default());
            cluster.until_ready(address);
        }
        cluster
    }

    /// If the first server that a test ever starts has an empty disk, it founds the cluster.
    pub fn start(&mut self, address: &str, config: Config, disk: Arc<MemoryDisk>) {
        if !std::mem::replace(&mut self.has_begun, true) && disk.files().is_empty() {
            trellis_node::init(&(disk.clone() as _)).unwrap();
        }
        self.counter += 1;
        let node = Node::open(config, disk.clone(), self.counter, self.now).unwrap();
        self.hosts.insert(
            address.into(),
            Host {
                node,
                disk,
                api_view: None,
                view: Arc::default(),
                clock_lag: Duration::ZERO,
                waiver: None,
            },
        );
    }

    /// Starts a server, which an operator calls as soon as it takes calls.
    pub fn start_waiving(
        &mut self,
        address: &str,
        config: Config,
        disk: Arc<MemoryDisk>,
        waiver: Waiver,
    ) {
        self.start(address, config, disk);
        self.hosts.get_mut(address).unwrap().waiver = Some(waiver);
    }

    pub fn waive(&mut self, address: &str, waiver: Waiver) {
        let reply = self.ask(address, Request::Waive(waiver));
        assert!(matches!(reply, Reply::Waived { .. }), "{reply:?}");
    }

    pub fn kill(&mut self, address: &str) -> Arc<MemoryDisk> {
        self.hosts.remove(address).unwrap().disk
    }

    pub fn give(&mut self, address: &str, input: Input) {
        let address =
            self.alias.filter(|alias| alias.0 == address).map_or(address, |alias| alias.1);
        if let Some(host) = self.hosts.get_mut(address) {
            host.node.handle(input, host.clock(self.now));
        }
    }

    pub fn resume_disks(&mut self) {
        (self.hung_disk, self.hung_log, self.hung_background) = (None, None, None);
        self.hung_quick = None;
        for (address, job) in std::mem::take(&mut self.hung_jobs) {
            self.give(&address, Input::Done(job.run()));
        }
    }

    pub fn step(&mut self) {
        self.now += STEP;
        let bytes = self.link_bytes_per_s.unwrap_or(0) * STEP.as_millis() as usize / 1000;
        let arrived = self.links.iter_mut().map(|((_, to), link)| (to.clone(), link.carry(bytes)));
        for (to, messages) in Vec::from_iter(arrived) {
            messages.into_iter().for_each(|message| self.give(&to, Input::Message(message)));
        }
        let now = self.now;
        for (_, to, message) in Vec::from_iter(self.delayed.extract_if(.., |sent| sent.0 <= now)) {
            self.give(&to, Input::Message(message));
        }
        for (_, at, job) in Vec::from_iter(self.syncing.extract_if(.., |sync| sync.0 <= now)) {
            self.give(&at, Input::Done(job.run()));
        }
        for address in Vec::from_iter(self.hosts.keys().cloned()) {
            let host = self.hosts.get_mut(&address).unwrap();
            if let Some(waiver) = host.waiver.take_if(|_| host.api_view.is_some()) {
                self.counter += 1;
                let request = Input::Request(RequestId(self.counter), Request::Waive(waiver));
                host.node.handle(request, host.clock(now));
            }
            for output in host.node.poll(host.clock(now)) {
                match output {
                    Output::Send { to, .. } if self.cuts.contains(&(&address, &to)) => {}
                    Output::Send { message, .. }
                        if self.lost_text.is_some_and(|text| {
                            String::from_utf8_lossy(&message).contains(text)
                        }) => {}
                    Output::Send { to, message, is_urgent, channel, .. }
                        if self.link_bytes_per_s.is_some()
                            && (channel == Channel::Bulk || !self.only_bulk_is_slow) =>
                    {
                        self.sent.push(message.clone());
                        let link = self.links.entry((address.clone(), to.to_string())).or_default();
                        link.push(message, is_urgent);
                    }
                    Output::Send { to, message, .. } => {
                        self.sent.push(message.clone());
                        match self.slow.filter(|&(slow, _)| slow == address || slow == &*to) {
                            Some((_, delay)) => {
                                self.delayed.push((now + delay, to.to_string(), message))
                            }
                            None => self.give(&to, Input::Message(message)),
                        }
                    }
                    Output::Job(job) => {
                        let is_sync = job.lane() == Lane::Log;
                        let hangs = |server: Option<&str>| server == Some(&address);
                        if hangs(self.hung_disk)
                            || is_sync && hangs(self.hung_log)
                            || job.lane() == Lane::Slow && hangs(self.hung_background)
                            || job.lane() == Lane::Quick && hangs(self.hung_quick)
                        {
                            self.hung_jobs.push((address.clone(), job));
                        } else if is_sync && !self.sync_time.is_zero() {
                            self.syncing.push((now + self.sync_time, address.clone(), job));
                        } else {
                            self.syncs += u64::from(is_sync);
                            self.give(&address, Input::Done(job.run()));
                        }
                    }
                    Output::Reply(id, reply) => assert!(self.replies.insert(id, reply).is_none()),
                    Output::ApiView(api_view) => {
                        self.hosts.get_mut(&address).unwrap().api_view = api_view
                    }
                    Output::View(view) => self.hosts.get_mut(&address).unwrap().view = view,
                    Output::Reached(_) | Output::Stopped => {}
                }
            }
        }
    }

    pub fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        self.until("the time is up", |cluster| cluster.now >= end);
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(60);
        while !is_so(self) {
            assert!(self.now < deadline, "gave up waiting until {what}");
            self.step();
        }
    }

    pub fn until_ready(&mut self, address: &str) {
        self.until("it is ready", |cluster| {
            cluster.hosts[address].api_view.as_ref().is_some_and(|s| s.ready)
        });
    }

    pub fn metadata(&self, address: &str) -> &Metadata {
        &self.hosts[address].api_view.as_ref().unwrap().metadata
    }

    pub fn ask(&mut self, address: &str, request: Request) -> Reply {
        let id = self.tell(address, request);
        self.reply_to(id)
    }

    pub fn tell(&mut self, address: &str, request: Request) -> RequestId {
        self.counter += 1;
        let id = RequestId(self.counter);
        self.give(address, Input::Request(id, request));
        id
    }

    pub fn reply_to(&mut self, id: RequestId) -> Reply {
        self.until("it replies", |cluster| cluster.replies.contains_key(&id));
        self.replies.remove(&id).unwrap()
    }

    pub fn create(&mut self) -> CollectionId {
        let mut settings = settings();
        settings.schema.dim = self.dim.unwrap_or(DIM);
        let Reply::Changed { collection, .. } = self.ask("a", Request::Create(settings)) else {
            panic!("not created")
        };
        self.run_for(2);
        collection.unwrap()
    }

    pub fn warnings(&mut self, address: &str) -> Vec<String> {
        let Reply::Status(status) = self.ask(address, Request::Status) else { panic!("no status") };
        status.warnings
    }

    pub fn stored(&mut self, address: &str, collection: CollectionId) -> Vec<u64> {
        let ids = (0..10).map(PointKey::integer).collect();
        let timeout = Duration::from_secs(5);
        match self.ask(address, Request::Operate(collection, Operation::Get(ids), timeout)) {
            Reply::Operated(WritePathReply::Found(found)) => {
                found.iter().map(|found| found.id.to_integer()).collect()
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn write(&mut self, address: &str, collection: CollectionId, write: Write) -> WriteOutcome {
        let timeout = Duration::from_secs(5);
        match self
            .ask(address, Request::Operate(collection, Operation::Write(vec![write]), timeout))
        {
            Reply::Operated(WritePathReply::Written(written)) => written[0].outcome,
            other => panic!("{other:?}"),
        }
    }
}

/// Server `a` founds the cluster.
pub fn config(endpoint: &str) -> Config {
    Config { join: vec!["a".into()], log_file_bytes: 1 << 16, ..Config::new(endpoint) }
}

/// What a cluster's only server needs for a restart.
pub fn alone(endpoint: &str) -> Config {
    Config { alone: true, join: Vec::new(), ..config(endpoint) }
}

pub fn without(servers: impl IntoIterator<Item = ServerId>) -> Waiver {
    Waiver { without: servers.into_iter().collect(), revive: false }
}

pub fn reviving() -> Waiver {
    reviving_without([])
}

pub fn reviving_without(servers: impl IntoIterator<Item = ServerId>) -> Waiver {
    Waiver { revive: true, ..without(servers) }
}

pub fn settings() -> Settings {
    let schema = Schema { dim: DIM, metric: Default::default(), datatype: Default::default() };
    Settings { name: "c".into(), schema, target_recall: 0.95, point_schema: Default::default() }
}

pub fn upsert(id: u64) -> Write {
    Write::upsert(id.into(), vec![id as f32; DIM])
}
