//! Checks that a live majority serves by itself. One server dies amid other faults, and once those have
//! stopped every partition must serve without it.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_node::{PartitionStatus, Reply, Request};

use super::{CALM_FOR, Fault, GRACE, Nemesis};
use crate::checks::{Breach, Rule};
use crate::history::{Calm, Time};
use crate::run::wait_until_whole;
use crate::world::{MAX_DRIFT, World};

const RESUMES_WITHIN: Duration = Duration::from_secs(10);
/// In a cluster of up to five, a server that fell silent is needed for a restart until it has been so for this long, by
/// the others' clocks.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(11);
const POLL_EVERY: Duration = Duration::from_millis(200);

impl Nemesis {
    /// The cluster must be whole beforehand, and is whole again afterwards.
    pub fn lose_a_server_amid_faults(&mut self, world: &mut World) -> Result<(), Breach> {
        let servers = world.scenario.servers;
        // A disk with bit rot may prove to be lost, and would then be a second loss.
        let victim = self.rotten.unwrap_or_else(|| world.rng.below(servers));
        let mut kinds = vec![Fault::Blackout, Fault::Outage, Fault::Split];
        kinds.extend(world.scenario.fault_kinds.iter().filter(|fault| {
            !fault.loses_data()
                && !matches!(fault, Fault::FailingReads | Fault::Drain | Fault::Newcomer)
        }));
        // Of three servers, one that restarts just after a death waits for the dead server. So
        // their restarts come later. With `require_witness` every restart waits for it.
        let mut early_kinds = kinds.clone();
        if servers == 3 || world.scenario.require_witness {
            early_kinds.retain(|fault| !fault.restarts());
            early_kinds.extend([Fault::Isolation, Fault::BrokenLinks, Fault::SlowDisk]);
        }
        tracing::info!(time = ?world.now(), victim, "a server is about to die for good");
        let (mut is_dead, boots) = (false, boot_ids(world));
        self.overlap(world, &early_kinds, |world| {
            is_dead |= world.rng.chance(0.4);
            if is_dead {
                world.cut_power(victim);
            }
        })?;
        world.cut_power(victim);
        let silent_from = world.now().max(world.machines[victim].heard_until);
        let given_up_at = silent_from + GIVEN_UP_AFTER.div_f64(1.0 - MAX_DRIFT);
        // A long pause counts as a restart. Of four or five servers, two that restart have no witness to spare.
        let enough = match servers {
            _ if servers == 3 || world.scenario.require_witness => 1,
            4 | 5 => 2,
            _ => usize::MAX,
        };
        let may_wait = |world: &World| {
            let now = boot_ids(world);
            (0..servers).filter(|&at| at != victim && now[at] != boots[at]).count() >= enough
        };
        let is_served = expect_service_without(world, victim, may_wait)?;
        if is_served && servers <= 5 && !world.scenario.require_witness {
            serve_without(world, victim, world.now(), given_up_at);
            self.overlap(world, &kinds, |world| world.cut_power(victim))?;
            expect_service_without(world, victim, |_| false)?;
        }
        world.start(victim)?;
        wait_until_whole(world)
    }
}

/// Requests must succeed from a grace period after `status` first shows every partition served. Returns
/// `false` if instead a server `may_wait` for the victim, and does.
fn expect_service_without(
    world: &mut World,
    victim: usize,
    may_wait: impl Fn(&World) -> bool,
) -> Result<bool, Breach> {
    let (began, servers) = (world.now(), world.scenario.servers);
    let limit = began + RESUMES_WITHIN;
    // Each late message prolongs its sender's penalty, so for a shunned server noise ends with the last of those.
    let heard_until = world.machines.iter().map(|machine| machine.heard_until);
    let ready_by = heard_until.fold(began, Time::max) + RESUMES_WITHIN;
    let broken = |at: Time, defect| {
        Rule::Recovers.broken(format!("at {at:?}, without {victim} of {servers}: {defect}"))
    };
    let is_excused = |world: &World, defect: &str| {
        may_wait(world) && is_awaited(world, victim) && defect.contains("trellis end-wait")
    };
    while let Some(defect) = defect(world, victim)? {
        if world.now() > limit {
            return if is_excused(world, &defect) { Ok(false) } else { broken(limit, defect) };
        }
        world.run_for(POLL_EVERY);
    }
    let from = world.now() + GRACE;
    // The calm lasts until leaderships have gone back to the restarted servers.
    let to = from.max(began + RESUMES_WITHIN / 3 + GRACE) + CALM_FOR;

    // A server that its peers shun holds no lease, and so must say that it is not ready.
    let mut shunned = BTreeSet::new();
    loop {
        let live = (0..servers).filter(|&machine| machine != victim);
        shunned.extend(live.clone().filter(|&machine| is_shunned(world, machine)));
        let unready =
            Vec::from_iter(live.filter(|&at| !world.api_view(at).is_some_and(|view| view.ready)));
        let due = |machine| if shunned.contains(machine) { ready_by } else { limit };
        let late = Vec::from_iter(unready.iter().filter(|&machine| world.now() > due(machine)));
        if let Some(first) = late.first() {
            // A server that was paused may have begun its wait only after `status` had shown no defect.
            let do_all_wait = late.iter().all(|&&at| awaits(world, at, victim));
            let defect = defect(world, victim)?.unwrap_or_default();
            return match do_all_wait && is_excused(world, &defect) {
                true => Ok(false),
                false => broken(world.now(), format!("{first} is not ready")),
            };
        } else if unready.is_empty() && world.now() >= to {
            break;
        }
        world.run_for(POLL_EVERY);
    }
    serve_without(world, victim, from, world.now());
    Ok(true)
}

/// Every partition that has two replicas on other machines than the `troubled` ones must serve in time, and go on doing so.
#[cfg(test)]
pub(crate) fn expect_service(world: &mut World, troubled: &[usize]) -> Result<(), Breach> {
    let sound = Vec::from_iter((0..world.scenario.servers).filter(|at| !troubled.contains(at)));
    let limit = world.now() + RESUMES_WITHIN;
    let lost = loop {
        world.run_for(POLL_EVERY);
        let waiting = Vec::from_iter(sound.iter().filter(|&&at| !is_admitted(world, at)));
        let reply = world.ask(sound[0], Request::Status)?;
        let mut down = Vec::new();
        if let (Reply::Status(status), true) = (reply, waiting.is_empty()) {
            let count = |ids: &[_]| {
                let machines = ids.iter().map(|id| &status.metadata.servers[id].endpoint);
                machines.filter(|at| sound.contains(&crate::world::machine_at(at))).count()
            };
            let (kept, lost): (Vec<_>, Vec<_>) =
                status.partitions.iter().partition(|it| count(&it.replicas) >= 2);
            let is_down =
                |it: &&PartitionStatus| count(it.leader.as_slice()) == 0 || count(&it.serving) < 2;
            down.extend(kept.into_iter().filter(is_down).map(|it| it.id));
            if down.is_empty() {
                break Vec::from_iter(lost.iter().map(|it| it.id));
            }
        }
        if world.now() > limit {
            return Rule::Recovers.broken(format!(
                "at {limit:?}, without {troubled:?}: {waiting:?} take no part, and {down:?} are down"
            ));
        }
    };
    // Leaderships go back to restarted servers meanwhile.
    world.run_for(RESUMES_WITHIN / 3);
    super::expect_calm(world, Calm { troubled: troubled.into(), lost, ..Calm::default() });
    Ok(())
}

fn boot_ids(world: &World) -> Vec<Option<u64>> {
    let boot_id =
        |at: usize| Some(world.machines[at].process.as_ref()?.node.inspect()?.0.boot_id());
    (0..world.scenario.servers).map(boot_id).collect()
}

/// Whether some server takes no part for want of this one machine's word.
fn is_awaited(world: &World, machine: usize) -> bool {
    (0..world.scenario.servers).any(|at| awaits(world, at, machine))
}

fn awaits(world: &World, at: usize, machine: usize) -> bool {
    let waits = || {
        let (groups, _) = world.machines[at].process.as_ref()?.node.inspect()?;
        let awaited = world.api_view(at)?.metadata.server_at(&machine.to_string())?;
        Some(!groups.is_admitted() && groups.awaited_witnesses() == [awaited])
    };
    waits() == Some(true)
}

fn serve_without(world: &mut World, victim: usize, from: Time, to: Time) {
    world.run_for(to.saturating_sub(world.now()));
    world.history.calm.push(Calm { from, to, troubled: vec![victim], ..Calm::default() });
}

fn is_shunned(world: &World, machine: usize) -> bool {
    let Some(view) = world.api_view(machine) else { return false };
    let mut nodes = world.machines.iter().filter_map(|peer| peer.process.as_ref()?.node.inspect());
    nodes.any(|(groups, _)| groups.keeps_spiking(view.server))
}

fn is_admitted(world: &World, machine: usize) -> bool {
    let node = world.machines[machine].process.as_ref().and_then(|process| process.node.inspect());
    node.is_some_and(|(groups, _)| groups.is_admitted())
}

fn defect(world: &mut World, victim: usize) -> Result<Option<String>, Breach> {
    let reply = world.ask((victim + 1) % world.scenario.servers, Request::Status)?;
    let Reply::Status(status) = reply else { return Ok(Some(format!("{reply:?}"))) };
    // For a moment `status` still counts the victim, and servers that have just restarted.
    let admitted = (0..world.scenario.servers).filter(|&at| is_admitted(world, at));
    let live = Vec::from_iter(admitted.filter_map(|at| Some(world.api_view(at)?.server)));
    let is_down = |p: &&PartitionStatus| {
        let voters = p.replicas.iter().filter(|&id| live.contains(id) && p.serving.contains(id));
        p.leader.is_none_or(|leader| !live.contains(&leader)) || voters.count() < 2
    };
    let down = Vec::from_iter(status.partitions.iter().filter(is_down).map(|p| p.id));
    let is_any_waiting = status.warnings.iter().any(|text| text.contains("trellis end-wait"));
    Ok((!down.is_empty() || is_any_waiting)
        .then(|| format!("{down:?} are down: {:?}", status.warnings)))
}
