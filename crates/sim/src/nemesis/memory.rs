//! The episode in which one machine goes back to a snapshot that includes its memory.

use std::time::Duration;

use super::fault::relieve;
use super::{Fault, Nemesis};
use crate::checks::Breach;
use crate::run::wait_until_whole;
use crate::world::World;

/// The least time from a snapshot to its return that the guarantees cover.
const LEAST_SPAN: Duration = Duration::from_secs(3);

impl Nemesis {
    /// Runs up to the moment of the snapshot, which is often amid a fault.
    pub fn approach_snapshot(&mut self, world: &mut World) -> Result<(), Breach> {
        world.owner.is_active = true;
        if world.rng.chance(0.5) {
            let server = world.rng.below(world.scenario.servers);
            let fault = world.rng.pick(&[Fault::Isolation, Fault::Split, Fault::Crash]);
            self.inflict(world, fault, server);
            world.pause();
            if world.rng.chance(0.5) {
                relieve(world, fault, server)?;
            }
        }
        world.pause();
        Ok(())
    }

    /// One server misses some writes, and other faults come and go. A machine then goes back, while any of the
    /// others lose power. The cluster is whole afterwards.
    pub fn go_back_with_memory(
        &mut self,
        world: &mut World,
        snapshot: World,
    ) -> Result<(), Breach> {
        assert_eq!(world.fingerprint, snapshot.fingerprint, "the snapshot is of another run");
        let servers = world.scenario.servers;
        let [victim, laggard] = [(); 2].map(|()| world.rng.below(servers));
        world.network.cuts.clear();
        (0..servers).try_for_each(|server| world.start(server))?;
        let lag = world.rng.pick(&[Fault::Isolation, Fault::PowerCut, Fault::Crash]);
        self.inflict(world, lag, laggard);
        world.run_for(LEAST_SPAN);
        let mut kinds = world.scenario.fault_kinds.clone();
        kinds.retain(|&it| !it.loses_data() && ![Fault::Drain, Fault::Newcomer].contains(&it));
        if !kinds.is_empty() && world.rng.chance(0.3) {
            self.overlap(world, &kinds, |_| {})?;
        }

        let share = world.rng.pick(&[0.0, 0.3, 0.6]);
        let others = (0..servers).filter(|server| ![victim, laggard].contains(server));
        let mut down = Vec::from_iter(others.filter(|_| world.rng.chance(share)));
        world.rng.shuffle(&mut down);
        let leaps = world.rng.chance(0.3);
        tracing::info!(time = ?world.now(), victim, leaps, ?down, "a machine goes back with its memory");
        self.faults += 1;
        self.losses.reverted_memories += 1;
        down.iter().for_each(|&server| world.cut_power(server));
        world.revert(victim, snapshot, leaps);
        relieve(world, lag, laggard)?;
        world.run_for(LEAST_SPAN);
        for server in down.into_iter().chain(0..servers) {
            world.start(server)?;
            world.pause();
        }
        wait_until_whole(world)
    }
}
