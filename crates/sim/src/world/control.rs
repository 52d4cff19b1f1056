//! The host of a server's `Node`: its control thread and its job pool.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Beat, Input, Lane, Output};
use trellis_search::View;
use trellis_types::Moment;

use super::event_queue::{ControlEvent, ServerEvent};
use super::network::SimConnection;
use super::{FIRST_OPERATOR_REQUEST, World, machine_at};
use crate::history::Time;

/// The longest that one thread takes to receive what another has sent it.
pub(super) const HANDOVER: Duration = Duration::from_micros(200);
const MAX_SPINS: u32 = 1000;

impl World {
    pub(super) fn control_turn(&mut self, server: usize, control: ControlEvent) {
        let now = self.now();
        let moment = self.machines[server].clock.read(now);
        let process = self.process(server);
        match control {
            ControlEvent::Input(input) => {
                process.node.handle(input, moment);
                // Sometimes the poll is put off. That models a busy thread, which takes several
                // inputs in one turn, so that the node batches them.
                if self.rng.chance(0.3) {
                    let delay = self.rng.up_to(HANDOVER);
                    return self.set_control_alarm(server, delay);
                }
            }
            ControlEvent::Alarm if now < process.control_alarm => return,
            ControlEvent::Alarm => process.control_alarm = Time::MAX,
        }
        self.revise_beat(server, moment);
        for output in self.process(server).node.poll(moment) {
            self.carry_out(server, output);
        }
        self.inspect_voters(server);
        let Some(process) = &mut self.machines[server].process else { return };
        // A failed assertion in applying an entry is not a panic here, but a replica that halts.
        let halted = process.node.inspect().and_then(|(groups, _)| groups.halted().next());
        assert_eq!(halted, None, "a replica has halted");
        let timeout = process.node.next_timeout();
        process.spins = if timeout <= moment { process.spins + 1 } else { 0 };
        assert!(process.spins < MAX_SPINS, "the node is spinning");
        let delay = self.machines[server].clock.until(timeout, now);
        self.set_control_alarm(server, delay);
    }

    /// Now and then a server begins or ceases to pace its entries, on a beat that no other shares.
    fn revise_beat(&mut self, server: usize, moment: Moment) {
        if self.rng.chance(0.005) {
            let offset = self.rng.up_to(4 * Beat::SHORTEST);
            let beat = Beat { period: Beat::SHORTEST * (1 << (offset.as_nanos() % 3)), offset };
            let beat = self.rng.chance(0.3).then_some(beat);
            self.process(server).node.handle(Input::Beat(beat), moment);
        }
    }

    pub(super) fn set_control_alarm(&mut self, server: usize, delay: Duration) {
        let at = self.now() + delay;
        if at < self.process(server).control_alarm {
            self.process(server).control_alarm = at;
            self.schedule(server, delay, ServerEvent::Control(ControlEvent::Alarm));
        }
    }

    fn carry_out(&mut self, server: usize, output: Output) {
        match output {
            Output::Send { to, message, .. } => {
                self.transmit(server, machine_at(&to), SimConnection::Control, message);
            }
            Output::Job(job) => {
                let number = self.take_number();
                self.process(server).jobs.insert(number, job);
                self.schedule_job(server, number);
            }
            Output::Reply(id, _) if self.is_second_reply(server, id) => {}
            Output::Reply(id, reply) if id.0 >= FIRST_OPERATOR_REQUEST => {
                self.operator_replies.insert(id, reply);
                self.wake_owner_for(id);
                self.record_alias_reply(id);
            }
            Output::Reply(id, reply) => self.respond(id.0 as usize, reply.into()),
            Output::View(view) => self.set_view(server, view),
            Output::ApiView(api_view) => {
                if let Some(api_view) = &api_view {
                    if self.api_view(server).is_none_or(|last| last.ready != api_view.ready) {
                        tracing::info!(ready = api_view.ready, "readiness");
                    }
                    self.check_format(&api_view.metadata);
                    self.start_searcher(server, api_view.server);
                    self.spread.learn(&api_view.metadata);
                    let layouts = api_view.layouts.get(&self.workload.collection).into_iter();
                    let latest =
                        layouts.chain(&self.layout).max_by_key(|layout| layout.version).cloned();
                    let known = self.layout.as_ref().map_or(0, |known| known.version.generation);
                    if let Some(new) = latest.as_ref().filter(|new| new.version.generation > known)
                    {
                        self.reshaping.count_cells(new);
                    }
                    self.layout = latest;
                    self.process(server).is_removed =
                        api_view.metadata.has_removed(api_view.server);
                }
                let is_new_member = api_view.is_some() && self.api_view(server).is_none();
                self.process(server).api_view = api_view;
                if is_new_member {
                    self.waive(server);
                }
            }
            Output::Reached(_) => {}
            Output::Stopped if self.process(server).is_removed => self.replace(server),
            Output::Stopped if self.process(server).node.failure().is_some() => {
                self.check_left_behind(server);
                self.replace(server)
            }
            Output::Stopped => self.end_process(server),
        }
    }

    fn set_view(&mut self, server: usize, view: Arc<View>) {
        let old = std::mem::replace(&mut self.process(server).view, view.clone());
        for (&id, new) in &view.collections {
            let is_as_before = old.collections.get(&id).is_some_and(|old| {
                let is_kept = |(partition, replica)| {
                    old.local.get(partition).is_some_and(|known| Arc::ptr_eq(known, replica))
                };
                new.local.iter().all(is_kept)
            });
            if !is_as_before {
                self.history.reloads.push((id, self.now()));
            }
        }
    }

    /// Runs a job, which does all of its work at one instant. Its node gets the result a little
    /// later.
    pub(super) fn run_job(&mut self, server: usize, number: u64) {
        let process = self.process(server);
        if let Some(job) = process.jobs.remove(&number) {
            return self.give(server, Input::Done(job.run()));
        }
        let spare = process.rescheduled.iter().position(|&job| job == number);
        process.rescheduled.swap_remove(spare.expect("a job runs once"));
    }

    fn schedule_job(&mut self, server: usize, number: u64) {
        let disk_delay = self.machines[server].disk_delay;
        let usual = match self.process(server).jobs[&number].lane() {
            Lane::Link => HANDOVER,
            Lane::Log | Lane::Quick | Lane::Transfer => disk_delay,
            Lane::Slow | Lane::Plan => 10 * disk_delay,
        };
        let delay = if self.machines[server].is_steady { usual } else { self.rng.delay(usual) };
        self.schedule(server, delay, ServerEvent::Job(number));
    }

    /// Gives a slow disk its usual speed. Each job under way gets a second time to end, as if it
    /// began now, and ends at the earlier.
    pub fn recover_disk(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        machine.disk_delay = self.scenario.disk_delay;
        let under_way = machine.process.iter().flat_map(|process| process.jobs.keys().copied());
        for number in Vec::from_iter(under_way) {
            self.process(server).rescheduled.push(number);
            self.schedule_job(server, number);
        }
    }

    /// Hands an input to the control thread, from another thread of the same process.
    pub(super) fn give(&mut self, server: usize, input: Input) {
        let delay = self.rng.delay(HANDOVER);
        self.schedule(server, delay, ServerEvent::Control(ControlEvent::Input(input)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paused_machines::busy_world;

    #[test]
    fn jobs_that_began_on_a_slow_disk_end_soon_after_it_recovers() {
        let mut world = busy_world(0, 3);
        world.machines[0].disk_delay = Duration::from_secs(3600);
        world.run_for(Duration::from_secs(1));
        let slowed = Vec::from_iter(world.process(0).jobs.keys().copied());
        assert!(!slowed.is_empty());

        world.recover_disk(0);
        world.run_for(Duration::from_secs(1));
        assert!(slowed.iter().all(|number| !world.process(0).jobs.contains_key(number)));
    }
}
