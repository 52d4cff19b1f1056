//! Servers, disks and a network in virtual time, and the operations that scenarios are written
//! with.

mod events;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_types::{Moment, PartitionId, ServerId};

use self::events::Event;
use super::host::{Disk, Process, State};
use crate::{GroupId, GroupStatus, Groups, Incarnation, NotTaken, ReadId, Urgency};

pub const GROUP: GroupId = PartitionId(0);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The shortest one-way delay of the network.
pub const DELAY: Duration = ms(1);
pub const SYNC: Duration = ms(2);

pub struct Server {
    pub disk: Disk,
    /// The data directory's identity. It changes when files are restored, but not when a whole
    /// volume is rolled back.
    pub directory: u64,
    pub volume: u64,
    pub process: Option<Process>,
    pub sync_time: Duration,
    /// It takes effect at the next start. By default it is so small that tests outgrow it.
    pub tail_bytes: u64,
    /// Added to every packet that it sends or is sent.
    pub link_delay: Duration,
    /// The identity of its clock, which changes when the machine reboots.
    pub clock: u64,
    /// Its clock's speed, in hundredths of the true one.
    pub clock_rate: u64,
    /// For how long its clock has stood still.
    pub clock_lag: Duration,
    /// Its leases are not checked, because its clock has stood still and it cannot know yet.
    pub is_misled: bool,
    /// The server halts when it is told to apply this entry.
    pub cannot_decode: &'static [u8],
    frozen_until: Moment,
}

/// What has really happened in one group, against which its replicas are checked.
#[derive(Default)]
struct History {
    initial_members: Vec<(ServerId, Incarnation)>,
    states: BTreeMap<u64, State>,
    settled: u64,
    /// How much of that a leader has been allowed to acknowledge.
    acknowledged: u64,
    settled_by_term: BTreeMap<u64, u64>,
    /// The reads under way: the server, the read's id, and the lowest index that the read must see.
    reads: Vec<(usize, ReadId, u64)>,
}

impl History {
    /// The last of the host's entries at or before `index`.
    fn entry_at(&self, index: u64) -> u64 {
        self.states.range(..=index).next_back().map_or(0, |(&index, _)| index)
    }
}

#[derive(Default)]
pub struct Counts {
    pub packets: usize,
    pub syncs: usize,
    pub elections: usize,
    pub snapshots: usize,
    pub reads: usize,
    pub halts: usize,
}

pub struct Cluster {
    pub now: Moment,
    pub rng: StdRng,
    pub servers: Vec<Server>,
    /// Packets from the first server to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The probability that a packet is lost. The same probability applies to its being duplicated,
    /// and to its being much delayed.
    pub mishaps: f64,
    pub fetch_time: Duration,
    /// From their next start, the servers are dealt into this many zones in turn.
    pub zones: Option<usize>,
    pub counts: Counts,
    /// If set, every packet sent is added to it, with its sender and addressee.
    pub wiretap: Option<Vec<(usize, usize, Vec<u8>)>>,
    /// A server that has another history than the rest, and whose entries are not checked.
    pub ignores: Option<usize>,
    histories: BTreeMap<GroupId, History>,
    /// Pending events, by time and serial. Each has its server and, unless it is a packet, the seed
    /// of the boot that it is for.
    events: BTreeMap<(Moment, u64), (usize, Option<u64>, Event)>,
    serial: u64,
}

/// Whether a machine's clock goes back with its memory, or leaps to the present.
#[derive(Clone, Copy, Debug)]
pub enum Revert {
    WithClock,
    WithoutClock,
}

pub fn ids(servers: &[usize]) -> Vec<ServerId> {
    servers.iter().map(|&server| ServerId(server as u32)).collect()
}

impl Cluster {
    pub fn new(size: usize, seed: u64) -> Self {
        let server = |_| Server {
            disk: Disk::new(),
            directory: 0,
            volume: 0,
            process: None,
            sync_time: SYNC,
            tail_bytes: 16 << 10,
            link_delay: Duration::ZERO,
            clock: 0,
            clock_rate: 100,
            clock_lag: Duration::ZERO,
            is_misled: false,
            cannot_decode: b"",
            frozen_until: Moment::ZERO,
        };
        let mut cluster = Self {
            now: Moment::ZERO,
            rng: StdRng::seed_from_u64(seed),
            servers: (0..size).map(server).collect(),
            cuts: BTreeSet::new(),
            mishaps: 0.0,
            fetch_time: ms(300),
            zones: None,
            counts: Counts::default(),
            wiretap: None,
            ignores: None,
            histories: BTreeMap::new(),
            events: BTreeMap::new(),
            serial: 0,
        };
        (0..size).for_each(|server| cluster.start(server));
        cluster.wait_until("incarnations are durable", |c| {
            (0..size).all(|s| c.groups(s).is_admitted())
        });
        cluster
    }

    /// A cluster in which `GROUP` runs on `initial_members`, the first leading and all holding
    /// leases.
    pub fn with_group(size: usize, initial_members: &[usize]) -> Self {
        Self::new(size, 1).and_group(initial_members)
    }

    pub fn and_group(mut self, initial_members: &[usize]) -> Self {
        self.create(GROUP, initial_members);
        self.write();
        self.wait_until("all answer", |c| initial_members.iter().all(|&server| c.answers(server)));
        self
    }

    /// Lets a group go on from a history that lacks some of what had happened.
    pub fn forget_history(&mut self, group: GroupId) {
        let history = self.histories.get_mut(&group).unwrap();
        let initial_members = std::mem::take(&mut history.initial_members);
        *history = History { initial_members, ..History::default() };
    }

    pub fn create(&mut self, group: GroupId, servers: &[usize]) {
        let incarnation =
            |&server: &usize| (ServerId(server as u32), self.groups(server).incarnation());
        let initial_members: Vec<_> = servers.iter().map(incarnation).collect();
        self.histories.insert(group, History { initial_members, ..History::default() });
        servers.iter().for_each(|&server| self.create_missing(server));
    }

    /// Creates the server's missing replicas, as a real host does at every start, since a crash may
    /// undo a creation.
    fn create_missing(&mut self, server: usize) {
        let process = self.servers[server].process.as_mut().expect("the server runs");
        for (&group, history) in &self.histories {
            if process.groups.create(
                group,
                &history.initial_members,
                State::default().to_manifest(),
            ) {
                process.replicas.insert(group, Default::default());
            }
        }
        self.drain(server);
    }

    pub fn start(&mut self, server: usize) {
        let (id, now) = (ServerId(server as u32), self.clock(server));
        let Server { disk, directory, volume, clock, tail_bytes, .. } = &self.servers[server];
        let mut process = Process::start(
            id,
            self.rng.random(),
            disk,
            (*directory, *volume, *clock),
            *tail_bytes,
            now,
        );
        process.groups.set_servers(&ids(&Vec::from_iter(0..self.servers.len())));
        process.groups.set_format(trellis_types::format::FormatVersion::NEWEST);
        let zone = |at: usize| Some((ServerId(at as u32), (at % self.zones?).to_string()));
        process.groups.set_zones((0..self.servers.len()).filter_map(zone).collect());
        self.servers[server].process = Some(process);
        let phase = ms(self.rng.random_range(0..100));
        self.schedule(phase, server, Event::Tick);
        self.create_missing(server);
    }

    /// A power cut: any number of the unsynced batches may have reached the disk.
    pub fn kill(&mut self, server: usize) {
        let Server { disk, process, frozen_until, .. } = &mut self.servers[server];
        *frozen_until = Moment::ZERO;
        let Some(Process { unsynced, .. }) = process.take() else { return };
        let kept = self.rng.random_range(0..=unsynced.len());
        disk.extend(unsynced.into_iter().take(kept));
        self.histories.values_mut().for_each(|h| h.reads.retain(|read| read.0 != server));
    }

    /// Starts a server with a clock that its peers have never read.
    pub fn reboot(&mut self, server: usize) {
        self.kill(server);
        self.servers[server].clock += 1;
        self.start(server);
    }

    pub fn restart_with(&mut self, server: usize, disk: Disk) {
        self.kill(server);
        self.servers[server].disk = disk;
        self.start(server);
    }

    /// Puts a server back as it is in `snapshot`, which is a cluster that has had the same past until then.
    pub fn revert(&mut self, server: usize, mut snapshot: Self, how: Revert) {
        let span = self.now - snapshot.now;
        self.kill(server);
        self.servers[server] = snapshot.servers.swap_remove(server);
        if let Revert::WithClock = how {
            self.servers[server].clock_lag += span;
            self.servers[server].is_misled = true;
        }
        let is_own = |(at, boot, _): &(usize, Option<u64>, Event)| *at == server && boot.is_some();
        self.events.retain(|_, event| !is_own(event));
        for ((at, _), (.., event)) in snapshot.events.into_iter().filter(|(_, it)| is_own(it)) {
            self.schedule(at - snapshot.now, server, event);
        }
    }

    pub fn freeze(&mut self, server: usize, span: Duration) {
        self.servers[server].frozen_until = self.now + span;
    }

    /// Makes the server's disk quick again, even for the sync that is under way.
    pub fn end_slow_sync(&mut self, server: usize) {
        self.servers[server].sync_time = SYNC;
        let unsynced = &self.servers[server].process.as_ref().expect("the server runs").unsynced;
        let (batch, _) = *unsynced.back().expect("a sync is under way");
        self.schedule(SYNC, server, Event::Synced(batch));
    }

    pub fn isolate(&mut self, server: usize) {
        self.cuts.extend((0..self.servers.len()).flat_map(|to| [(server, to), (to, server)]));
    }

    /// Cuts every link between these servers and the rest.
    pub fn cut_off(&mut self, inside: &[usize]) {
        for other in (0..self.servers.len()).filter(|server| !inside.contains(server)) {
            self.cuts.extend(inside.iter().flat_map(|&server| [(server, other), (other, server)]));
        }
    }

    pub fn is_running(&self, server: usize) -> bool {
        self.servers[server].process.is_some() && self.servers[server].frozen_until <= self.now
    }

    fn clock(&self, server: usize) -> Moment {
        let Server { clock_rate, clock_lag, .. } = self.servers[server];
        Moment::from_nanos((self.now.as_nanos() - clock_lag.as_nanos() as u64) / 100 * clock_rate)
    }

    pub fn groups(&self, server: usize) -> &Groups {
        &self.servers[server].process.as_ref().expect("the server runs").groups
    }

    pub fn status(&self, server: usize) -> Option<GroupStatus> {
        self.groups(server).status(GROUP)
    }

    pub fn state(&self, server: usize, group: GroupId) -> Option<State> {
        Some(self.servers[server].process.as_ref()?.replicas.get(&group)?.state)
    }

    /// Whether a search on this server could use its replica of `GROUP` now.
    pub fn answers(&self, server: usize) -> bool {
        self.answers_for(server, GROUP)
    }

    pub fn answers_for(&self, server: usize, group: GroupId) -> bool {
        let replica = self.servers[server].process.as_ref().and_then(|p| p.replicas.get(&group));
        replica.is_some_and(|replica| replica.lease_until > self.clock(server))
    }

    /// The running servers that believe that they lead.
    pub fn leaders(&self, group: GroupId) -> Vec<usize> {
        let leads =
            |p: &Process| p.replicas.get(&group).is_some_and(|replica| replica.leading.is_some());
        let running = (0..self.servers.len()).filter(|&server| self.is_running(server));
        running.filter(|&s| self.servers[s].process.as_ref().is_some_and(leads)).collect()
    }

    /// Accepts the loss of every entry that none of the `survivors` has applied.
    pub fn forget_after(&mut self, group: GroupId, survivors: [usize; 2]) {
        let applied = survivors.map(|server| self.groups(server).status(group).unwrap().applied);
        let kept = applied[0].max(applied[1]);
        let history = self.histories.get_mut(&group).unwrap();
        history.states.split_off(&(kept + 1));
        history.settled = history.settled.min(kept);
        history.acknowledged = history.acknowledged.min(kept);
        history.settled_by_term.clear();
    }

    pub fn settled(&self, group: GroupId) -> u64 {
        self.histories[&group].settled
    }

    pub fn acknowledged(&self, group: GroupId) -> u64 {
        self.histories[&group].acknowledged
    }

    pub fn set_replicas(&mut self, group: GroupId, replicas: &[usize]) {
        self.set_roles(group, replicas, &[]);
    }

    pub fn set_roles(&mut self, group: GroupId, voters: &[usize], read_replicas: &[usize]) {
        let (voters, read_replicas) = (ids(voters), ids(read_replicas));
        for server in 0..self.servers.len() {
            if self.is_running(server) {
                self.act(server, |process| {
                    process.groups.set_replicas(group, 0, &voters, &read_replicas)
                });
            }
        }
    }

    pub fn propose(
        &mut self,
        at: usize,
        group: GroupId,
        urgency: Urgency,
    ) -> Result<u64, NotTaken> {
        let data = self.rng.random::<[u8; 32]>().to_vec().into();
        self.act(at, |process| process.groups.propose(group, data, urgency))
    }

    pub fn read(&mut self, server: usize, group: GroupId) {
        let process = self.servers[server].process.as_mut().expect("the server runs");
        if let Ok(read) = process.groups.read(group) {
            let history = self.histories.get_mut(&group).unwrap();
            let newest = history.states.last_key_value().map_or(0, |(&index, _)| index);
            history.reads.push((server, read, newest));
        }
        self.drain(server);
    }

    /// Writes to `GROUP` as a client would, retrying, and returns how long that took to settle.
    pub fn write(&mut self) -> Duration {
        self.try_write(GROUP, ms(10_000)).expect("a write settles")
    }

    pub fn try_write(&mut self, group: GroupId, patience: Duration) -> Option<Duration> {
        let (began, mut taken) = (self.now, BTreeMap::new());
        while self.now - began < patience {
            let leaders = self.leaders(group);
            taken.retain(|leader, _| leaders.contains(leader));
            for leader in leaders {
                if !taken.contains_key(&leader) {
                    let index = self.propose(leader, group, Urgency::Prompt);
                    taken.extend(index.map(|index| (leader, index)));
                }
                let applied = self.state(leader, group).map_or(0, |state| state.last_index);
                let acknowledged = self.histories[&group].acknowledged;
                if taken.get(&leader).is_some_and(|&i| i <= acknowledged.min(applied)) {
                    return Some(self.now - began);
                }
            }
            self.run_for(ms(1));
        }
        None
    }

    pub fn wait_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + ms(30_000);
        while !done(self) {
            assert!(self.now < deadline, "timed out waiting until {what}:\n{}", self.describe());
            self.run_for(ms(5));
        }
    }

    fn describe(&self) -> String {
        let running = || (0..self.servers.len()).filter(|&s| self.servers[s].process.is_some());
        let replicas = self.histories.keys().flat_map(|&group| running().map(move |s| (group, s)));
        let line = |(group, s)| format!("{group} on {s}: {:?}\n", self.groups(s).status(group));
        replicas.map(line).collect()
    }

    /// Lets time pass, checking `holds` all along.
    pub fn keep(&mut self, what: &str, span: Duration, mut holds: impl FnMut(&mut Self) -> bool) {
        let end = self.now + span;
        while self.now < end {
            assert!(holds(self), "with {:?} to go, it is not so that {what}", end - self.now);
            self.run_for(ms(5));
        }
    }
}
