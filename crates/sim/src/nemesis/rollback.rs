//! The hardest case of an old disk: a whole volume is rolled back while all of its witnesses are down
//! and the third replica is behind.

use std::time::Duration;

use super::fault::relieve;
use super::{Fault, Nemesis, placements};
use crate::checks::Breach;
use crate::run::wait_until_whole;
use crate::world::World;

/// Long enough for a dead replica's lease to lapse, and for many writes to be saved without it.
const WRITING: Duration = Duration::from_secs(4);
/// How long the two restarted servers run alone. Earlier builds served after 0.8 s, or after 30 s
/// if most of the cluster was silent.
const UNWITNESSED: Duration = Duration::from_secs(4);
const UNWITNESSED_IN_LARGE_CLUSTER: Duration = Duration::from_secs(35);

impl Nemesis {
    /// Injects the fault. The cluster must be whole beforehand, and is whole again afterwards.
    pub fn roll_back_unwitnessed(&mut self, world: &mut World) -> Result<(), Breach> {
        let (_, mut replicas) = world.rng.pick(&placements(world));
        world.rng.shuffle(&mut replicas);
        let (victim, laggard, intact) = (replicas[0], replicas[1], replicas[2]);
        tracing::info!(time = ?world.now(), victim, laggard, "an unwitnessed roll-back begins");
        self.faults += 1;
        self.losses.rollbacks += 1;
        self.losses.unwitnessed_rollbacks += 1;

        world.cut_power(laggard);
        let snapshot = world.machines[victim].disk.image();
        world.run_for(WRITING);

        let servers = world.scenario.servers;
        (0..servers).for_each(|server| world.cut_power(server));
        world.machines[victim].disk = snapshot;
        world.start(victim)?;
        world.start(laggard)?;
        let is_unmounted = world.scenario.displaces_data;
        if is_unmounted {
            self.inflict(world, Fault::Unmounted, intact);
        }
        world.run_for(if servers <= 4 { UNWITNESSED } else { UNWITNESSED_IN_LARGE_CLUSTER });
        if is_unmounted {
            relieve(world, Fault::Unmounted, intact)?;
        }

        (0..servers).try_for_each(|server| world.start(server))?;
        wait_until_whole(world)
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::checks::Rule;
    use crate::nemesis::Fault;
    use crate::rng::SeededRng;
    use crate::run::run_world;
    use crate::scenario::Scenario;

    /// The rule that each of a few seeds breaks, if any, when its run begins with the roll-back.
    fn rules_broken(require_witness: bool) -> Vec<Option<Rule>> {
        let run = |seed| {
            let mut world = World::new(seed);
            world.scenario.unwitnessed_rollback = true;
            world.scenario.require_witness = require_witness;
            run_world(world)
                .err()
                .inspect(|breach| eprintln!("seed {seed}: {breach}"))
                .map(|breach| breach.rule)
        };
        (0..6).into_par_iter().map(run).collect()
    }

    #[test]
    fn an_unwitnessed_rollback_loses_nothing_by_default() {
        assert_eq!(rules_broken(false), [None; 6]);
    }

    /// No seed draws so many servers by itself.
    #[test]
    fn outages_and_bad_disks_lose_nothing_among_servers_that_have_deputies() {
        let run = |seed| {
            let mut rng = SeededRng::new(seed);
            let drawn = Scenario::draw(seed, &mut rng);
            let mut fault_kinds = vec![Fault::Outage, Fault::OldDisk, Fault::EmptyDisk];
            if !drawn.gentle {
                fault_kinds.extend([Fault::Split, Fault::Blackout]);
            }
            let scenario = Scenario { servers: 7 + seed as usize % 3, fault_kinds, ..drawn };
            run_world(World::of(scenario, rng)).err().map(|breach| format!("seed {seed}: {breach}"))
        };
        let breaches: Vec<_> = (0..6).into_par_iter().filter_map(run).collect();
        assert!(breaches.is_empty(), "{breaches:#?}");
    }

    #[test]
    fn an_unwitnessed_rollback_loses_nothing_when_a_witness_is_required() {
        assert_eq!(rules_broken(true), [None; 6]);
    }
}
