//! Checks that a live majority serves by itself. One server dies amid other faults, and once those have
//! stopped every partition must serve without it.

use std::time::Duration;

use trellis_node::{PartitionStatus, Reply, Request};

use super::{Fault, Nemesis, expect_calm};
use crate::checks::{Breach, Rule};
use crate::history::Calm;
use crate::run::wait_until_whole;
use crate::world::World;

const RESUMES_WITHIN: Duration = Duration::from_secs(10);
/// The longest delay of a disk or a network in the runs whose faults come one at a time.
const QUICK: Duration = Duration::from_millis(2);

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
        // With three servers or this setting, a restart just after a death waits for the dead server.
        if servers == 3 || world.scenario.require_witness {
            kinds = vec![Fault::Split, Fault::Isolation, Fault::BrokenLinks, Fault::SlowDisk];
        }
        tracing::info!(time = ?world.now(), victim, "a server is about to die for good");
        let mut is_dead = false;
        self.overlap(world, &kinds, |world| {
            is_dead |= world.rng.chance(0.4);
            if is_dead {
                world.cut_power(victim);
            }
        })?;
        world.cut_power(victim);

        let limit = world.now() + RESUMES_WITHIN;
        // Leaderships go back to the restarted servers, which disturbs writes once more.
        world.run_for(RESUMES_WITHIN / 3);
        while let Some(defect) = defect(world.ask((victim + 1) % servers, Request::Status)?) {
            if world.now() > limit {
                return Rule::Recovers.broken(format!("at {limit:?}, without {victim}: {defect}"));
            }
            world.run_for(Duration::from_millis(200));
        }
        // With a replica down a write takes three syncs, and short deadlines allow only for quick ones.
        let is_quick = world.scenario.network_delay.max(world.scenario.disk_delay) <= QUICK;
        let least_deadline = Duration::from_secs((!is_quick).into());
        expect_calm(world, Calm { troubled: vec![victim], least_deadline, ..Calm::default() });
        world.start(victim)?;
        wait_until_whole(world)
    }
}

fn defect(reply: Reply) -> Option<String> {
    let Reply::Status(status) = reply else { return Some(format!("{reply:?}")) };
    let is_down = |p: &&PartitionStatus| p.leader.is_none() || p.serving.len() < 2;
    let down = Vec::from_iter(status.partitions.iter().filter(is_down).map(|p| p.id));
    let is_any_waiting = status.warnings.iter().any(|text| text.contains("--without-witness"));
    (!down.is_empty() || is_any_waiting)
        .then(|| format!("{down:?} are down: {:?}", status.warnings))
}
