//! Brings trouble, in episodes. Within one, faults overlap freely and may hit every server at once.
//!
//! Only the loss of data is rationed, to what the promises cover: one disk in an episode, and not
//! the next until the cluster has become whole again.

use std::time::Duration;

use trellis_store::{Disk, Faults, MemoryDisk};

use crate::checks::Breach;
use crate::history::{Calm, Time};
use crate::run::wait_until_whole;
use crate::world::{Stall, World};

/// How long after a fault or its repair the service may be slow or partial.
pub const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Crash,
    ShutDown,
    PowerCut,
    /// A power cut to every server at once.
    Blackout,
    Stall(Stall),
    /// One server can neither send nor receive.
    Isolation,
    /// Two sides, of which perhaps only one hears the other.
    Split,
    /// Each direction of each link is cut, or not, by itself.
    BrokenLinks,
    /// Messages are lost, repeated and very late.
    Noise,
    SlowDisk,
    FullDisk,
    FailingSyncs,
    EmptyDisk,
    /// The disk goes back to a copy from an earlier episode.
    OldDisk,
    /// Bits flip in any of the files, whether or not the server is running.
    Rot,
}

impl Trouble {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::ShutDown,
        Self::PowerCut,
        Self::Blackout,
        Self::Stall(Stall::Everything),
        Self::Stall(Stall::ControlThread),
        Self::Stall(Stall::Disk),
        Self::Isolation,
        Self::Split,
        Self::BrokenLinks,
        Self::Noise,
        Self::SlowDisk,
        Self::FullDisk,
        Self::FailingSyncs,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Rot,
    ];

    /// Those that touch one server, which the rest should hardly notice.
    pub const GENTLE: &[Self] = &[
        Self::Crash,
        Self::ShutDown,
        Self::PowerCut,
        Self::Stall(Stall::Everything),
        Self::Stall(Stall::ControlThread),
        Self::Stall(Stall::Disk),
        Self::Isolation,
        Self::FullDisk,
        Self::FailingSyncs,
        Self::EmptyDisk,
        Self::OldDisk,
    ];

    fn loses_data(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::Rot)
    }
}

pub struct Nemesis {
    /// Copies of each disk from the start of every episode so far.
    backups: Vec<Vec<MemoryDisk>>,
    /// Rot can lie unnoticed, so once a disk has some, no other may lose data.
    rotten: Option<usize>,
    pub faults: u64,
}

impl Nemesis {
    pub fn new(servers: usize) -> Self {
        Self { backups: vec![Vec::new(); servers], rotten: None, faults: 0 }
    }

    pub fn episode(&mut self, world: &mut World) -> Result<(), Breach> {
        for (backups, machine) in self.backups.iter_mut().zip(&world.machines) {
            backups.push(machine.disk.copy());
        }
        match world.scenario.gentle {
            true => self.one_fault(world),
            false => self.many_faults(world),
        }
    }

    /// Holds one fault for long enough to see the service carry on, and then its repair.
    fn one_fault(&mut self, world: &mut World) -> Result<(), Breach> {
        let trouble = world.dice.pick(&world.scenario.troubles);
        let server = world.dice.below(world.scenario.servers);
        self.inflict(world, trouble, server);
        expect_calm(world, server);
        relieve(world, trouble, server)?;
        expect_calm(world, server);
        wait_until_whole(world)
    }

    fn many_faults(&mut self, world: &mut World) -> Result<(), Breach> {
        let (mut steps, mut loser) = (Vec::new(), None);
        for _ in 0..world.dice.between(1..=5) {
            let trouble = world.dice.pick(&world.scenario.troubles);
            let mut server = world.dice.below(world.scenario.servers);
            if trouble.loses_data() {
                server = *loser.get_or_insert(self.rotten.unwrap_or(server));
            }
            let begins = world.dice.up_to(Duration::from_secs(2));
            let longest = Duration::from_millis(world.dice.pick(&[50, 1500, 4000]));
            let ends = begins + world.dice.up_to(longest);
            steps.extend([(begins, false, trouble, server), (ends, true, trouble, server)]);
        }
        steps.sort_by_key(|&(at, ends, ..)| (at, ends));
        let start = world.now();
        for (at, ends, trouble, server) in steps {
            world.run_for((start + at).saturating_sub(world.now()));
            match ends {
                false => self.inflict(world, trouble, server),
                true => relieve(world, trouble, server)?,
            }
        }
        if loser.is_some() {
            wait_until_whole(world)?;
        }
        Ok(())
    }

    fn inflict(&mut self, world: &mut World, trouble: Trouble, server: usize) {
        tracing::info!(time = ?world.now(), machine = server, "{trouble:?} begins");
        self.faults += 1;
        let servers = world.scenario.servers;
        let links = (0..servers).flat_map(|from| (0..servers).map(move |to| (from, to)));
        let disk = world.machines[server].disk.clone();
        match trouble {
            Trouble::Crash => world.crash(server),
            Trouble::ShutDown => world.shut_down(server),
            Trouble::PowerCut => world.cut_power(server),
            Trouble::Blackout => (0..servers).for_each(|server| world.cut_power(server)),
            Trouble::Stall(stall) => world.set_stall(server, Some(stall)),
            Trouble::Isolation => {
                world.network.cuts.extend(links.filter(|&(a, b)| (a == server) != (b == server)));
            }
            Trouble::Split => {
                let side: Vec<bool> = (0..servers).map(|_| world.dice.chance(0.5)).collect();
                let both_ways = world.dice.chance(0.5);
                let crosses =
                    |&(a, b): &(usize, usize)| side[a] != side[b] && (both_ways || side[a]);
                world.network.cuts.extend(links.filter(crosses));
            }
            Trouble::BrokenLinks => {
                world.network.cuts.extend(links.filter(|_| world.dice.chance(0.3)))
            }
            Trouble::Noise => world.network.noise = world.dice.real(0.01..0.3),
            Trouble::SlowDisk => world.machines[server].disk_delay = Duration::from_millis(200),
            Trouble::FullDisk => {
                // Otherwise the log feels it at some later time, from which no grace is counted.
                let copy_on_write = world.scenario.gentle || world.dice.chance(0.5);
                disk.set_faults(Faults { full: true, copy_on_write, ..disk.faults() });
            }
            Trouble::FailingSyncs => disk.set_faults(Faults { fail_syncs: true, ..disk.faults() }),
            Trouble::EmptyDisk => {
                world.crash(server);
                world.machines[server].disk = MemoryDisk::new();
            }
            Trouble::OldDisk => {
                world.crash(server);
                world.machines[server].disk = world.dice.pick(&self.backups[server]).copy();
            }
            Trouble::Rot => {
                self.rotten = Some(server);
                let mut names = disk.list().expect("a disk in memory can always be listed");
                world.dice.shuffle(&mut names);
                names.truncate(world.dice.between(1..=4));
                names.iter().for_each(|name| disk.flip_bit(name, world.dice.seed()));
            }
        }
    }
}

fn relieve(world: &mut World, trouble: Trouble, server: usize) -> Result<(), Breach> {
    tracing::info!(time = ?world.now(), machine = server, "{trouble:?} ends");
    let disk = world.machines[server].disk.clone();
    match trouble {
        Trouble::Crash | Trouble::PowerCut | Trouble::EmptyDisk | Trouble::OldDisk => {
            restart(world, server)?;
        }
        Trouble::ShutDown => {
            // A supervisor's patience has an end.
            world.crash(server);
            restart(world, server)?;
        }
        Trouble::Blackout => (0..world.scenario.servers).try_for_each(|s| restart(world, s))?,
        Trouble::Stall(_) => world.set_stall(server, None),
        Trouble::Isolation | Trouble::Split | Trouble::BrokenLinks => world.network.cuts.clear(),
        Trouble::Noise => world.network.noise = 0.0,
        Trouble::SlowDisk => world.machines[server].disk_delay = world.scenario.disk_delay,
        Trouble::FullDisk => disk.set_faults(Faults { full: false, ..disk.faults() }),
        Trouble::FailingSyncs => disk.set_faults(Faults { fail_syncs: false, ..disk.faults() }),
        Trouble::Rot => {}
    }
    Ok(())
}

/// A server may refuse to start on a failing disk. Its supervisor tries again once that has passed.
fn restart(world: &mut World, server: usize) -> Result<(), Breach> {
    world.start(server).or_else(|_| {
        world.machines[server].disk.set_faults(Faults::default());
        world.start(server)
    })
}

fn expect_calm(world: &mut World, troubled: usize) {
    let from: Time = world.now() + GRACE;
    world.run_for(GRACE + Duration::from_millis(1500));
    world.history.calm.push(Calm { from, to: world.now(), troubled: Some(troubled) });
}
