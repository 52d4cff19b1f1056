//! Putting a machine back to a snapshot that includes its memory.
//!
//! A running server cannot be copied. So the snapshot is a second world from the same seed, which was run only up
//! to that moment.

use trellis_node::RequestId;

use super::event_queue::WorldEvent;
use super::{FIRST_OPERATOR_REQUEST, World};
use crate::history::{Response, Time};

/// The requests that a machine may answer a second time. Their clients are no longer listening.
pub struct Reverted {
    machine: usize,
    /// The machine's boot that came of the snapshot.
    boot: u32,
    operations: usize,
    last_number: u64,
}

impl World {
    /// Replaces a machine by its twin in `snapshot`. No peer is told that a connection has closed. The clock goes
    /// back too, unless it `leaps` to the present.
    pub fn revert(&mut self, server: usize, mut snapshot: Self, leaps: bool) {
        let (now, taken) = (self.now(), snapshot.now());
        let open = self.take_process(server).map(|process| process.operations);
        open.into_iter().flatten().for_each(|lost| self.respond(lost, Response::Lost));

        let mut machine = snapshot.machines.swap_remove(server);
        let boot = self.machines[server].boots + 1;
        let twins_boot = std::mem::replace(&mut machine.boots, boot);
        machine.heard_until = self.machines[server].heard_until;
        if !leaps {
            machine.clock.stop(taken);
            machine.clock.go_on(now);
        }
        if let Some(process) = &mut machine.process {
            let searchers = process.searcher.iter_mut().map(|searcher| &mut searcher.alarm);
            for alarm in searchers.chain([&mut process.control_alarm]) {
                *alarm = alarm.saturating_add(now - taken);
            }
            process.operations.clear();
        }
        self.machines[server] = machine;
        let (operations, last_number) = (snapshot.history.operations.len(), snapshot.next_number);
        self.reverted = Some(Reverted { machine: server, boot, operations, last_number });

        while let Some(event) = snapshot.event_queue.next(Time::MAX) {
            if let WorldEvent::Server { server: at, boot, server_event } = event
                && at == server
                && boot.is_none_or(|boot| boot == twins_boot)
            {
                self.schedule(server, snapshot.now() - taken, server_event);
            }
        }
    }

    pub(super) fn respond_from(&mut self, server: usize, operation: usize, response: Response) {
        if !self.is_second_reply(server, RequestId(operation as u64)) {
            self.respond(operation, response);
        }
    }

    /// Whether a server's reply is to a request from before its snapshot.
    pub(super) fn is_second_reply(&self, server: usize, RequestId(id): RequestId) -> bool {
        self.reverted.as_ref().is_some_and(|it| {
            let is_old = match id.checked_sub(FIRST_OPERATOR_REQUEST) {
                Some(number) => number <= it.last_number,
                None => id < it.operations as u64,
            };
            is_old && (server, self.machines[server].boots) == (it.machine, it.boot)
        })
    }
}
