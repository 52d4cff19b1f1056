//! Episodes in which one volume goes back to a snapshot from an awkward moment: while the cluster was
//! founded or grew, or while its server was cut off with entries that were never committed.

use std::time::Duration;

use trellis_store::MemoryDisk;

use super::fault::relieve;
use super::{Fault, Nemesis};
use crate::checks::Breach;
use crate::run::{RECOVERY, wait_until_whole};
use crate::world::World;

impl Nemesis {
    /// Founds a cluster of one server, starts its clients, and has the other servers join. Snapshots
    /// are taken all along, and in the end one of them is restored.
    pub fn grow_and_roll_back(&mut self, world: &mut World) -> Result<(), Breach> {
        let servers = std::mem::replace(&mut world.scenario.servers, 1);
        world.machines.truncate(1);
        self.take_snapshots(world);
        world.start(0)?;
        self.pause_and_take_snapshots(world);
        world.wait_for("the founder", RECOVERY, |world| world.api_view(0)?.ready.then_some(()))?;
        world.create_lasting_collection()?;
        world.start_clients();
        for newcomer in 1..servers {
            world.add_machine();
            world.start(newcomer)?;
            (0..3).for_each(|_| self.pause_and_take_snapshots(world));
        }
        wait_until_whole(world)?;

        let victim = if world.rng.chance(0.5) { 0 } else { world.rng.below(servers) };
        let snapshot = world.rng.pick(&self.backups[victim]).image();
        self.losses.early_rollbacks += 1;
        self.restore(world, victim, snapshot)
    }

    /// Takes a snapshot of a server that is cut off, and restores it once the network has healed.
    pub fn roll_back_into_a_split(&mut self, world: &mut World) -> Result<(), Breach> {
        let victim = self.rotten.unwrap_or_else(|| world.rng.below(world.scenario.servers));
        let cut = world.rng.pick(&[Fault::Isolation, Fault::Isolation, Fault::Split]);
        self.inflict(world, cut, victim);
        world.run_for(Duration::from_millis(500));
        world.pause();
        let snapshot = world.machines[victim].disk.image();
        relieve(world, cut, victim)?;
        world.pause();
        self.losses.rollbacks_into_splits += 1;
        self.restore(world, victim, snapshot)
    }

    /// Restores a snapshot. The network may split then, and any other servers may lose power. They
    /// start in any order, and the cluster is whole afterwards.
    fn restore(
        &mut self,
        world: &mut World,
        victim: usize,
        snapshot: MemoryDisk,
    ) -> Result<(), Breach> {
        let share = world.rng.pick(&[0.0, 0.5, 1.0]);
        let servers = 0..world.scenario.servers;
        let mut down =
            Vec::from_iter(servers.filter(|&at| at == victim || world.rng.chance(share)));
        world.rng.shuffle(&mut down);
        tracing::info!(time = ?world.now(), victim, ?down, "a snapshot is restored");
        self.faults += 1;
        self.losses.rollbacks += 1;
        down.iter().for_each(|&server| world.cut_power(server));
        world.machines[victim].disk = snapshot;
        if world.rng.chance(0.5) {
            self.inflict(world, Fault::Split, victim);
        }
        for server in down {
            world.start(server)?;
            world.pause();
        }
        relieve(world, Fault::Split, victim)?;
        wait_until_whole(world)
    }

    fn pause_and_take_snapshots(&mut self, world: &mut World) {
        world.pause();
        self.take_snapshots(world);
    }

    pub(super) fn take_snapshots(&mut self, world: &World) {
        self.backups.resize(world.machines.len(), Vec::new());
        for (backups, machine) in self.backups.iter_mut().zip(&world.machines) {
            backups.push(machine.displaced.as_ref().unwrap_or(&machine.disk).image());
        }
    }
}
