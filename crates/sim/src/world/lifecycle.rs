//! Starting, stopping and stalling a server's process.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Config, Input, Node, Request, Waiver};
use trellis_store::{Faults, MemoryDisk, PAGE_BYTES};
use trellis_types::ServerId;

use super::World;
use super::event_queue::{ControlEvent, SearchEvent, ServerEvent};
use super::machine::{Clock, Machine, Process, Stall};
use crate::checks::{Breach, Rule};
use crate::history::Response;

impl World {
    /// Starts a server that is not running, as its supervisor would.
    pub fn start(&mut self, server: usize) -> Result<(), Breach> {
        if self.machines[server].process.is_none() {
            self.choose_build(server);
        }
        self.start_same_build(server)
    }

    pub(super) fn start_same_build(&mut self, server: usize) -> Result<(), Breach> {
        let config = self.config(server);
        let seed = self.rng.seed();
        let now = self.now();
        let _span = tracing::info_span!("start", time = ?now, machine = server).entered();
        let machine = &mut self.machines[server];
        if machine.process.is_some() {
            return Ok(());
        }
        machine.disk.reopen();
        match Node::open(config, Arc::new(machine.disk.clone()), seed, machine.clock.read(now)) {
            Ok(node) => machine.process = Some(Process::new(node)),
            Err(error) => return Rule::Recovers.broken(format!("{server} cannot start: {error}")),
        }
        machine.boots += 1;
        self.set_control_alarm(server, Duration::ZERO);
        Ok(())
    }

    /// Adds a machine, which is not running yet.
    pub fn add_machine(&mut self) {
        let clock = Clock::boot(self.now(), &mut self.rng);
        self.machines.push(Machine::new(self.scenario.disk_delay, clock));
        self.scenario.servers += 1;
        self.reshaping.joins += 1;
    }

    fn config(&self, server: usize) -> Config {
        let mut config = Config::new(server.to_string());
        config.join = (0..self.scenario.servers).map(|peer| peer.to_string().into()).collect();
        self.set_build(server, &mut config);
        config.server.zone = self.scenario.zones.map(|zones| (server % zones).to_string());
        config.volume = self.machines[server].volume;
        config.clock = self.machines[server].clock.identity();
        config.rebuild_after = self.scenario.rebuild_after;
        config.growth = self.scenario.growth;
        if self.scenario.read_replicas && self.scenario.has_standing_replicas {
            config.reach = 1.0;
        }
        config.log_file_bytes = 16 * PAGE_BYTES;
        // The runs that drop collections also erase, often enough to meet their faults.
        if self.scenario.life_cycle_gap.is_some() {
            config.erase_within = trellis_node::EraseWithin(std::time::Duration::from_secs(9));
        }
        if self.scenario.short_log {
            config.tail_bytes = 8 << 10;
            config.log_bytes = 48 << 10;
        }
        config
    }

    /// Gives a server that has just become a member whatever waiver the operator is handing out.
    pub(super) fn waive(&mut self, server: usize) {
        let without = self.without_witnesses.iter().copied().collect();
        let waiver = Waiver { without, revive: self.is_reviving };
        if waiver != Waiver::default() {
            self.tell(server, Request::Waive(waiver));
        }
    }

    /// Asks a server to shut down gracefully, and does not wait for it.
    pub fn shut_down(&mut self, server: usize) {
        if self.machines[server].process.is_some() {
            self.give(server, Input::Shutdown);
        }
    }

    /// Kills the process in the middle of whatever jobs it has. What they wrote stays unsynced.
    pub fn crash(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let Some(process) = &mut machine.process else { return };
        let faults = machine.disk.faults();
        for job in std::mem::take(&mut process.jobs).into_values() {
            let most = self.rng.pick(&[2, 30]);
            let changes_left = Some(self.rng.between(0..=most) as u32);
            machine.disk.set_faults(Faults { changes_left, ..faults });
            job.run();
        }
        machine.disk.set_faults(faults);
        self.end_process(server);
    }

    pub fn cut_power(&mut self, server: usize) {
        self.crash(server);
        self.machines[server].disk.cut_power(self.rng.seed());
        self.machines[server].clock = Clock::boot(self.now(), &mut self.rng);
    }

    /// Throws away the disk of a server that its cluster has removed, and starts a new server on
    /// its machine.
    pub(super) fn replace(&mut self, server: usize) {
        self.end_process(server);
        self.reshaping.removals += 1;
        self.machines[server].disk = MemoryDisk::new();
        self.start(server).expect("a server can start on a new disk");
    }

    pub(super) fn end_process(&mut self, server: usize) {
        let process = self.take_process(server).expect("the server is running");
        let now = self.now();
        self.machines[server].clock.go_on(now);
        process.operations.into_iter().for_each(|lost| self.respond(lost, Response::Lost));
        self.break_connections(server, process.searcher.map(|searcher| searcher.server));
    }

    /// Tells a random subset of a server's peers that their connections to it have closed, whether
    /// or not the server has stopped.
    pub fn break_connections(&mut self, server: usize, id: Option<ServerId>) {
        for peer in (0..self.machines.len()).filter(|&peer| peer != server) {
            let [Some(delay), _] = self.network.carry(server, peer, &mut self.rng) else {
                continue;
            };
            let closed =
                Input::Disconnected { endpoint: server.to_string().into(), has_hung_up: true };
            let lost = id.map(|id| ServerEvent::Search(SearchEvent::PeerLost(id)));
            for server_event in
                lost.into_iter().chain([ServerEvent::Control(ControlEvent::Input(closed))])
            {
                if self.rng.chance(0.5) {
                    self.schedule(peer, delay, server_event);
                }
            }
        }
    }

    /// Stalls all or part of a process, or with `None` resumes it.
    pub fn set_stall(&mut self, server: usize, stall: Option<Stall>) {
        self.set_stall_in_order(server, stall, None);
    }

    /// The same, if it is not to be left to chance whether the search threads wake first.
    pub fn set_stall_in_order(
        &mut self,
        server: usize,
        stall: Option<Stall>,
        searches_first: Option<bool>,
    ) {
        let now = self.now();
        let Machine { process: Some(process), clock, .. } = &mut self.machines[server] else {
            return;
        };
        process.stall = stall;
        match stall {
            Some(Stall::Everything) if self.scenario.stalls_stop_clocks => {
                clock.stop(now);
                let is_changing =
                    self.layout.as_ref().is_some_and(|layout| !layout.version.is_stable());
                self.reshaping.stopped_clocks += u64::from(is_changing);
            }
            _ => clock.go_on(now),
        }
        if stall.is_some_and(|stall| stall != Stall::Disk) {
            for &operation in &process.operations {
                self.history.operations[operation].stalled = true;
            }
        }
        // Threads wake in any order, so a search may run before the control thread has handled the
        // messages that make its replicas stale.
        let mut backlog = std::mem::take(&mut process.backlog);
        let searches_first = searches_first.unwrap_or_else(|| self.rng.chance(0.5));
        backlog.sort_by_key(|server_event| {
            matches!(server_event, ServerEvent::Search(_)) != searches_first
        });
        // A server that wakes to find itself removed is replaced, and the rest of its backlog is
        // then dropped.
        let boot = self.machines[server].boots;
        for server_event in backlog {
            if self.machines[server].boots == boot {
                self.dispatch(server, server_event);
            }
        }
    }
}
