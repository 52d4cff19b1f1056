//! Servers, disks and a network in virtual time. After every event it checks that:
//!
//! - all replicas apply the same entries, so none that was settled is ever lost;
//! - a replica with a lease has applied everything that was ever settled;
//! - a linearizable read sees everything that was applied anywhere before it began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_types::{Moment, PartitionId, ServerId};

use super::host::{Disk, Process, State};
use crate::{GroupId, Groups, Life, Mark, NotTaken, Output, ReadId, Snapshot, Status, Urgency};

pub const GROUP: GroupId = PartitionId(0);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// One way across the network, at least.
pub const DELAY: Duration = ms(1);
pub const SYNC: Duration = ms(2);

enum Event {
    Packet(ServerId, Vec<u8>),
    Tick,
    Synced(u64),
    Checkpointed(Mark, State),
    Fetched(Snapshot),
}

pub struct Server {
    pub disk: Disk,
    pub process: Option<Process>,
    pub sync_time: Duration,
    /// Its clock's speed, in hundredths of the true one.
    pub clock_rate: u64,
    frozen_until: Moment,
}

/// The truth about one group.
#[derive(Default)]
struct History {
    founders: Vec<(ServerId, Life)>,
    states: BTreeMap<u64, State>,
    settled: u64,
    /// Reads under way: where, and the least that each must see.
    reads: Vec<(usize, ReadId, u64)>,
}

#[derive(Default)]
pub struct Counts {
    pub packets: usize,
    pub syncs: usize,
    pub elections: usize,
    pub snapshots: usize,
    pub reads: usize,
}

pub struct Cluster {
    pub now: Moment,
    pub rng: StdRng,
    pub servers: Vec<Server>,
    /// Packets from the first server to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The share of packets that are lost, and again duplicated, and again much delayed.
    pub mishaps: f64,
    pub fetch_time: Duration,
    pub counts: Counts,
    histories: BTreeMap<GroupId, History>,
    /// By time and serial: the server, the run that the event is for if it matters, the event.
    events: BTreeMap<(Moment, u64), (usize, Option<u64>, Event)>,
    serial: u64,
}

pub fn ids(servers: &[usize]) -> Vec<ServerId> {
    servers.iter().map(|&server| ServerId(server as u32)).collect()
}

impl Cluster {
    pub fn new(size: usize, seed: u64) -> Self {
        let server = |_| Server {
            disk: Disk::new(),
            process: None,
            sync_time: SYNC,
            clock_rate: 100,
            frozen_until: Moment::ZERO,
        };
        let mut cluster = Self {
            now: Moment::ZERO,
            rng: StdRng::seed_from_u64(seed),
            servers: (0..size).map(server).collect(),
            cuts: BTreeSet::new(),
            mishaps: 0.0,
            fetch_time: ms(300),
            counts: Counts::default(),
            histories: BTreeMap::new(),
            events: BTreeMap::new(),
            serial: 0,
        };
        (0..size).for_each(|server| cluster.start(server));
        cluster.wait_until("lives are durable", |c| (0..size).all(|s| c.groups(s).is_admitted()));
        cluster
    }

    /// A cluster in which `GROUP` runs on `founders`, the first leading and all holding leases.
    pub fn with_group(size: usize, founders: &[usize]) -> Self {
        let mut cluster = Self::new(size, 1);
        cluster.create(GROUP, founders);
        cluster.write();
        cluster.wait_until("all answer", |c| founders.iter().all(|&server| c.answers(server)));
        cluster
    }

    pub fn create(&mut self, group: GroupId, servers: &[usize]) {
        let life = |&server: &usize| (ServerId(server as u32), self.groups(server).life());
        let founders: Vec<_> = servers.iter().map(life).collect();
        self.histories.insert(group, History { founders, ..History::default() });
        servers.iter().for_each(|&server| self.create_missing(server));
    }

    /// As a real host does at every start, since a crash may undo a creation.
    fn create_missing(&mut self, server: usize) {
        let process = self.servers[server].process.as_mut().expect("the server runs");
        for (&group, history) in &self.histories {
            if process.groups.create(group, &history.founders, State::default().to_manifest()) {
                process.replicas.insert(group, Default::default());
            }
        }
        self.drain(server);
    }

    pub fn start(&mut self, server: usize) {
        let (id, now) = (ServerId(server as u32), self.clock(server));
        let mut process = Process::start(id, self.rng.random(), &self.servers[server].disk, now);
        process.groups.set_servers(&ids(&Vec::from_iter(0..self.servers.len())));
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

    pub fn restart_with(&mut self, server: usize, disk: Disk) {
        self.kill(server);
        self.servers[server].disk = disk;
        self.start(server);
    }

    pub fn freeze(&mut self, server: usize, span: Duration) {
        self.servers[server].frozen_until = self.now + span;
    }

    pub fn isolate(&mut self, server: usize) {
        self.cuts.extend((0..self.servers.len()).flat_map(|to| [(server, to), (to, server)]));
    }

    pub fn is_running(&self, server: usize) -> bool {
        self.servers[server].process.is_some() && self.servers[server].frozen_until <= self.now
    }

    fn clock(&self, server: usize) -> Moment {
        Moment::from_nanos(self.now.as_nanos() / 100 * self.servers[server].clock_rate)
    }

    pub fn groups(&self, server: usize) -> &Groups {
        &self.servers[server].process.as_ref().expect("the server runs").groups
    }

    pub fn status(&self, server: usize) -> Option<Status> {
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
        let leads = |p: &Process| p.replicas.get(&group).is_some_and(|replica| replica.leading);
        let running = (0..self.servers.len()).filter(|&server| self.is_running(server));
        running.filter(|&s| self.servers[s].process.as_ref().is_some_and(leads)).collect()
    }

    pub fn settled(&self, group: GroupId) -> u64 {
        self.histories[&group].settled
    }

    pub fn set_replicas(&mut self, group: GroupId, replicas: &[usize]) {
        for server in 0..self.servers.len() {
            if self.is_running(server) {
                self.act(server, |process| process.groups.set_replicas(group, &ids(replicas)));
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
                if taken.get(&leader).is_some_and(|&i| i <= self.settled(group).min(applied)) {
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

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, serial), (server, run, event)) = next.remove_entry();
            self.now = at;
            let Server { process, frozen_until, .. } = &self.servers[server];
            if *frozen_until > at {
                self.events.insert((*frozen_until, serial), (server, run, event));
            } else if process.as_ref().is_some_and(|p| run.is_none_or(|run| run == p.seed)) {
                self.handle(server, event);
            }
        }
        self.now = end;
    }

    fn schedule(&mut self, after: Duration, server: usize, event: Event) {
        let run = self.servers[server].process.as_ref().map(|process| process.seed);
        let run = run.filter(|_| !matches!(event, Event::Packet(..)));
        self.serial += 1;
        self.events.insert((self.now + after, self.serial), (server, run, event));
    }

    pub fn act<T>(&mut self, server: usize, action: impl FnOnce(&mut Process) -> T) -> T {
        let result = action(self.servers[server].process.as_mut().expect("the server runs"));
        self.drain(server);
        result
    }

    fn handle(&mut self, server: usize, event: Event) {
        let now = self.clock(server);
        let Server { process: Some(process), disk, .. } = &mut self.servers[server] else { return };
        match event {
            Event::Packet(from, bytes) => {
                process.groups.handle_packet(from, postcard::from_bytes(&bytes).unwrap(), now);
            }
            Event::Tick => {
                process.groups.handle_tick(now);
                let wait = process.groups.next_tick() - now;
                self.schedule(wait + Duration::from_micros(1), server, Event::Tick);
            }
            Event::Synced(batch) => {
                let count = process.unsynced.partition_point(|(number, _)| *number <= batch);
                disk.extend(process.unsynced.drain(..count));
                process.syncing = false;
                process.groups.handle_synced(batch);
                self.counts.syncs += 1;
            }
            Event::Checkpointed(mark, state) => {
                process.replicas.entry(mark.group).and_modify(|replica| replica.busy = false);
                process.groups.checkpointed(mark, state.to_manifest());
            }
            Event::Fetched(snapshot) => {
                let (group, manifest) = (snapshot.group, snapshot.checkpoint.manifest.clone());
                if process.groups.install(snapshot) {
                    process.replicas.entry(group).or_default().state =
                        State::from_manifest(&manifest);
                    self.counts.snapshots += 1;
                }
            }
        }
        self.drain(server);
    }

    fn drain(&mut self, server: usize) {
        let (now, mut checkpoints_wanted) = (self.clock(server), Vec::new());
        while let Some(output) = self.process(server).groups.poll(now) {
            match output {
                Output::CheckpointWanted { group } => checkpoints_wanted.push(group),
                output => self.carry_out(server, output),
            }
        }
        for group in checkpoints_wanted {
            let process = self.process(server);
            let Some(mark) = process.groups.mark(group) else { continue };
            let replica = process.replica(group);
            if !std::mem::replace(&mut replica.busy, true) {
                let state = replica.state;
                self.schedule(ms(50), server, Event::Checkpointed(mark, state));
            }
        }
        let process = self.process(server);
        if let Some(&(batch, _)) = process.unsynced.back().filter(|_| !process.syncing) {
            process.syncing = true;
            self.schedule(self.servers[server].sync_time, server, Event::Synced(batch));
        }
        self.check_leases();
    }

    fn process(&mut self, server: usize) -> &mut Process {
        self.servers[server].process.as_mut().expect("the server runs")
    }

    fn carry_out(&mut self, server: usize, output: Output) {
        match output {
            Output::Send { to, packet } => {
                self.transmit(server, to.0 as usize, postcard::to_stdvec(&packet).unwrap());
            }
            Output::Write { batch, record } => {
                self.process(server).unsynced.push_back((batch, record))
            }
            Output::Obsolete { before_batch } => {
                // A real log frees only whole files.
                let before_batch = before_batch.saturating_sub(self.rng.random_range(0..20));
                self.servers[server].disk.retain(|(batch, _)| *batch >= before_batch);
            }
            Output::Apply { group, index, data } => {
                let state = &mut self.process(server).replica(group).state;
                state.apply(index, &data);
                let (state, states) = (*state, &mut self.history(group).states);
                let is_newest = states.last_key_value().is_none_or(|(&last, _)| last < index);
                if is_newest {
                    states.insert(index, state);
                }
                assert_eq!(states.get(&index), Some(&state), "server {server} has diverged");
            }
            Output::Leading { group, .. } => {
                self.process(server).replica(group).leading = true;
                self.counts.elections += 1;
                self.assert_fresh(server, group, self.last_settled_entry(group));
            }
            Output::Deposed { group } => {
                self.process(server).replica(group).leading = false;
                self.history(group).reads.retain(|read| read.0 != server);
            }
            Output::Settled { group, index } => {
                self.history(group).settled = self.settled(group).max(index);
            }
            Output::Readable { group, read } => {
                let reads = &mut self.history(group).reads;
                let done = reads.extract_if(.., |&mut (at, id, _)| at == server && id <= read);
                for (_, _, newest) in done.collect::<Vec<_>>() {
                    self.assert_fresh(server, group, newest);
                    self.counts.reads += 1;
                }
            }
            Output::Lease { group, until } => {
                self.process(server).replica(group).lease_until = until
            }
            Output::Fetch { snapshot, .. } => {
                self.schedule(self.fetch_time, server, Event::Fetched(snapshot));
            }
            Output::Removed { group, .. } => drop(self.process(server).replicas.remove(&group)),
            Output::CheckpointWanted { .. } | Output::CheckpointSaved { .. } => {}
        }
    }

    fn transmit(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.counts.packets += 1;
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.mishaps) {
            return;
        }
        for _ in 0..1 + usize::from(self.rng.random_bool(self.mishaps)) {
            let late = self.rng.random_bool(self.mishaps);
            let delay = DELAY + ms(if late { self.rng.random_range(0..3000) } else { 0 });
            self.schedule(delay, to, Event::Packet(ServerId(from as u32), bytes.clone()));
        }
    }

    fn history(&mut self, group: GroupId) -> &mut History {
        self.histories.get_mut(&group).expect("the group was created")
    }

    fn last_settled_entry(&self, group: GroupId) -> u64 {
        let history = &self.histories[&group];
        history.states.range(..=history.settled).next_back().map_or(0, |(&index, _)| index)
    }

    fn assert_fresh(&self, server: usize, group: GroupId, index: u64) {
        let applied = self.state(server, group).map_or(0, |state| state.last_index);
        assert!(applied >= index, "server {server} would answer at {applied}, not {index}");
    }

    /// Frozen servers count too: their search threads may be the first to wake.
    fn check_leases(&self) {
        for &group in self.histories.keys() {
            let settled = self.last_settled_entry(group);
            for server in (0..self.servers.len()).filter(|&s| self.answers_for(s, group)) {
                self.assert_fresh(server, group, settled);
            }
        }
    }
}
