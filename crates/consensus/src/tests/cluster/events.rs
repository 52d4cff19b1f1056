//! Runs the cluster's events and carries out its outputs. After each it checks that:
//!
//! - all replicas apply the same entries, so none that was settled is ever lost;
//! - a replica with a lease has applied everything that was ever settled;
//! - a linearizable read sees everything that was applied anywhere before it began.

use std::time::Duration;

use rand::RngExt;
use trellis_types::{ClockReading, Moment, ServerId};

use super::{Cluster, DELAY, History, Server, ms};
use crate::tests::host::{Process, State};
use crate::{GroupEvent, GroupId, Mark, Output, Snapshot};

pub(super) enum Event {
    Packet(ServerId, Vec<u8>),
    Tick,
    Synced(u64),
    Checkpointed(Mark, State),
    Fetched(Snapshot),
}

impl Cluster {
    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, serial), (server, boot, event)) = next.remove_entry();
            self.now = at;
            let Server { process, frozen_until, .. } = &self.servers[server];
            if *frozen_until > at {
                self.events.insert((*frozen_until, serial), (server, boot, event));
            } else if process.as_ref().is_some_and(|p| boot.is_none_or(|boot| boot == p.seed)) {
                self.handle(server, event);
            }
        }
        self.now = end;
    }

    pub(super) fn schedule(&mut self, after: Duration, server: usize, event: Event) {
        let boot = self.servers[server].process.as_ref().map(|process| process.seed);
        let boot = boot.filter(|_| !matches!(event, Event::Packet(..)));
        self.serial += 1;
        self.events.insert((self.now + after, self.serial), (server, boot, event));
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
                let group = snapshot.group;
                let manifest = snapshot.checkpoint.manifest.clone();
                if process.groups.install(snapshot) {
                    process.replicas.entry(group).or_default().state =
                        State::from_manifest(&manifest);
                    self.counts.snapshots += 1;
                }
            }
        }
        self.drain(server);
    }

    pub(super) fn drain(&mut self, server: usize) {
        let now = self.clock(server);
        let mut checkpoints_wanted = Vec::new();
        while let Some(output) = self.process(server).groups.poll(now) {
            match output {
                Output::Group(group, GroupEvent::CheckpointWanted { .. }) => {
                    checkpoints_wanted.push(group)
                }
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
            Output::Group(group, event) => self.handle_group_event(server, group, event),
        }
    }

    fn handle_group_event(&mut self, server: usize, group: GroupId, event: GroupEvent) {
        match event {
            GroupEvent::Apply { data, .. } if self.servers[server].cannot_decode == data => {
                self.process(server).groups.halt(group)
            }
            GroupEvent::Apply { index, data } if self.ignores == Some(server) => {
                self.process(server).replica(group).state.apply(index, &data)
            }
            GroupEvent::Apply { index, data } => {
                let state = &mut self.process(server).replica(group).state;
                state.apply(index, &data);
                let state = *state;
                let states = &mut self.history(group).states;
                let is_newest = states.last_key_value().is_none_or(|(&last, _)| last < index);
                if is_newest {
                    states.insert(index, state);
                }
                assert_eq!(states.get(&index), Some(&state), "server {server} has diverged");
            }
            GroupEvent::Leading { term } => {
                self.process(server).replica(group).leading = Some(term);
                self.counts.elections += 1;
                // A server that was frozen may announce a term that a later one has overtaken.
                let history = &self.histories[&group];
                let earlier = history.settled_by_term.range(..=term).map(|(_, &index)| index).max();
                self.assert_fresh(server, group, history.entry_at(earlier.unwrap_or(0)));
            }
            GroupEvent::Deposed => {
                self.process(server).replica(group).leading = None;
                self.history(group).reads.retain(|read| read.0 != server);
            }
            GroupEvent::Overruled { from } => {
                self.process(server).replica(group).overruled_from = Some(from)
            }
            GroupEvent::Settled { index } => {
                let term =
                    self.process(server).replica(group).leading.expect("only leaders settle");
                self.history(group).settled = self.settled(group).max(index);
                self.history(group).acknowledged = self.histories[&group].acknowledged.max(index);
                self.history(group).settled_by_term.insert(term, index);
            }
            GroupEvent::SeenSettled { index } => {
                self.assert_fresh(server, group, self.histories[&group].entry_at(index));
                self.history(group).settled = self.settled(group).max(index);
            }
            GroupEvent::Readable { read } => {
                let reads = &mut self.history(group).reads;
                let done = reads.extract_if(.., |&mut (at, id, _)| at == server && id <= read);
                for (_, _, newest) in done.collect::<Vec<_>>() {
                    self.assert_fresh(server, group, newest);
                    self.counts.reads += 1;
                }
            }
            GroupEvent::Lease { until, grantors } => {
                let replica = self.process(server).replica(group);
                (replica.lease_until, replica.grantors) = (until, (*grantors).clone());
            }
            GroupEvent::Fetch { snapshot, .. } => {
                self.schedule(self.fetch_time, server, Event::Fetched(snapshot));
            }
            GroupEvent::Removed { .. } => drop(self.process(server).replicas.remove(&group)),
            GroupEvent::Halted { .. } => self.counts.halts += 1,
            GroupEvent::CheckpointWanted { .. }
            | GroupEvent::Offered
            | GroupEvent::CheckpointSaved { .. }
            | GroupEvent::Discarding { .. } => {}
        }
    }

    pub fn transmit(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.counts.packets += 1;
        if let Some(packets) = &mut self.wiretap {
            packets.push((from, to, bytes.clone()));
        }
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.mishaps) {
            return;
        }
        for _ in 0..1 + usize::from(self.rng.random_bool(self.mishaps)) {
            let late = self.rng.random_bool(self.mishaps);
            let links = self.servers[from].link_delay + self.servers[to].link_delay;
            let delay = DELAY + links + ms(if late { self.rng.random_range(0..3000) } else { 0 });
            self.schedule(delay, to, Event::Packet(ServerId(from as u32), bytes.clone()));
        }
    }

    fn history(&mut self, group: GroupId) -> &mut History {
        self.histories.get_mut(&group).expect("the group was created")
    }

    fn assert_fresh(&self, server: usize, group: GroupId, index: u64) {
        let applied = self.state(server, group).map_or(0, |state| state.last_index);
        assert!(applied >= index, "server {server} would answer at {applied}, not {index}");
    }

    /// Checks that every replica with a lease has applied all that is settled. Frozen servers count
    /// too, since their search threads may be the first to wake. So does a replica whose grantors
    /// would confirm its lease, whatever its own clock says.
    fn check_leases(&self) {
        for (&group, history) in &self.histories {
            let settled = history.entry_at(history.settled);
            let is_checked = |&s: &usize| {
                self.answers_for(s, group) && !self.servers[s].is_misled
                    || self.would_be_confirmed(s, group)
            };
            for server in (0..self.servers.len()).filter(is_checked) {
                self.assert_fresh(server, group, settled);
            }
        }
    }

    pub fn would_be_confirmed(&self, server: usize, group: GroupId) -> bool {
        let read_clock = |other: usize| {
            let boot = self.servers[other].process.as_ref()?.groups.boot_id();
            Some(ClockReading { server: ServerId(other as u32), boot, at: self.clock(other) })
        };
        let clocks = || Vec::from_iter((0..self.servers.len()).filter_map(read_clock));
        let replica = self.servers[server].process.as_ref().and_then(|p| p.replicas.get(&group));
        replica.is_some_and(|replica| {
            replica.lease_until > Moment::ZERO
                && !replica.grantors.0.is_empty()
                && replica.grantors.are_confirmed_by(&clocks())
        })
    }
}
