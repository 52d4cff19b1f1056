//! Each kind of fault: how it begins, and how it ends.

use std::time::Duration;

use trellis_cluster::{MetadataCommand, Settings};
use trellis_node::Request;
use trellis_store::{Disk, Faults, MemoryDisk};

use super::Nemesis;
use crate::checks::Breach;
use crate::world::{Stall, Starvation, World};

const MAX_SERVERS: usize = 7;
const OTHER_COLLECTION: &str = "other";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    ShutDown,
    PowerCut,
    /// A power cut to every server at once.
    Blackout,
    Stall(Stall),
    /// One server runs only in short slices.
    ShortOfCpu,
    /// One server can neither send nor receive.
    Isolation,
    /// The network splits into two sides. The cut may be in only one direction.
    Split,
    /// Each direction of each link is cut at random, independently.
    BrokenLinks,
    /// Messages are lost, repeated and very late, and one server's connections are reset.
    Noise,
    /// One server's links lose packets, so its TCP connections stall, and now and then close.
    PacketLoss,
    /// Batons alone are slow, so that searches outlast whole writes.
    SlowBatons,
    SlowDisk,
    FullDisk,
    FailingSyncs,
    EmptyDisk,
    /// The disk is rolled back to a copy from an earlier episode: either a copy of its files, or an
    /// image of the whole volume.
    OldDisk,
    /// The server runs on its bare mount point, and then on its volume again.
    Unmounted,
    /// The same, but its directory was only moved aside on its volume.
    MovedAside,
    /// Bits flip in any of the files, or a write to a blob or the log turns out to be lost, whether
    /// or not the server is running.
    Rot,
    /// Every read fails, which a server cannot tell from bit rot.
    FailingReads,
    /// Several servers crash, so some partitions lose their majority, and perhaps the metadata does
    /// too.
    Outage,
    /// A server joins. This is not a fault, but it gives faults more to disrupt.
    Newcomer,
    /// A server is drained, which is not a fault either. Once it is removed, its machine is wiped
    /// and joins again.
    Drain,
    /// Another collection is created, and later perhaps deleted. This is not a fault either.
    OtherCollection,
}

impl Fault {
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
        Self::PacketLoss,
        Self::SlowBatons,
        Self::SlowDisk,
        Self::FullDisk,
        Self::FailingSyncs,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Rot,
        Self::FailingReads,
        Self::Newcomer,
        Self::Drain,
        Self::OtherCollection,
    ];

    /// The faults through which the rest of the cluster must stay available, when they come one at
    /// a time.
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
        Self::Outage,
        Self::Outage,
        Self::Newcomer,
        Self::Drain,
    ];

    pub(super) fn loses_data(self) -> bool {
        matches!(
            self,
            Self::EmptyDisk | Self::OldDisk | Self::Unmounted | Self::MovedAside | Self::Rot
        )
    }

    /// Whether a server opens its disk anew afterwards, and so needs others to vouch for it.
    pub(super) fn restarts(self) -> bool {
        use Fault::{Blackout, Crash, FailingSyncs, Outage, PowerCut, ShutDown};
        matches!(self, Crash | ShutDown | PowerCut | Blackout | Outage | FailingSyncs)
            || self.loses_data()
    }
}

impl Nemesis {
    pub(crate) fn inflict(&mut self, world: &mut World, fault: Fault, server: usize) {
        tracing::info!(time = ?world.now(), machine = server, "{fault:?} begins");
        self.faults += 1;
        let servers = world.scenario.servers;
        let links = (0..servers).flat_map(|from| (0..servers).map(move |to| (from, to)));
        let disk = world.machines[server].disk.clone();
        match fault {
            Fault::Crash => world.crash(server),
            Fault::ShutDown => world.shut_down(server),
            Fault::PowerCut => world.cut_power(server),
            Fault::Blackout => (0..servers).for_each(|server| world.cut_power(server)),
            Fault::Stall(stall) => {
                if stall == Stall::Everything && world.scenario.stalls_stop_clocks {
                    world.begin_searches_at(server);
                }
                world.set_stall(server, Some(stall));
            }
            Fault::ShortOfCpu => {
                let period = Duration::from_millis(world.rng.pick(&[10, 33, 100]));
                let withheld = world.rng.real(0.8..0.95) as f32;
                world.starve(server, Starvation { period, withheld });
            }
            Fault::Isolation => {
                world.network.cuts.extend(links.filter(|&(a, b)| (a == server) != (b == server)));
            }
            Fault::Split => {
                let side: Vec<bool> = (0..servers).map(|_| world.rng.chance(0.5)).collect();
                let both_ways = world.rng.chance(0.5);
                let crosses =
                    |&(a, b): &(usize, usize)| side[a] != side[b] && (both_ways || side[a]);
                world.network.cuts.extend(links.filter(crosses));
            }
            Fault::BrokenLinks => {
                world.network.cuts.extend(links.filter(|_| world.rng.chance(0.3)))
            }
            Fault::Noise => {
                world.network.noise = world.rng.real(0.01..0.3);
                world.break_connections(server, world.api_view(server).map(|s| s.server));
            }
            Fault::PacketLoss => {
                world.network.packet_loss.insert(server, world.rng.real(0.02..0.3));
            }
            Fault::SlowBatons => world.network.baton_delay = Duration::from_millis(30),
            Fault::SlowDisk => world.machines[server].disk_delay = Duration::from_millis(200),
            Fault::FullDisk => {
                let copy_on_write = world.rng.chance(0.5);
                disk.set_faults(Faults { full: true, copy_on_write, ..disk.faults() });
            }
            Fault::FailingSyncs => disk.set_faults(Faults { fail_syncs: true, ..disk.faults() }),
            Fault::FailingReads => disk.set_faults(Faults { fail_reads: true, ..disk.faults() }),
            Fault::Outage => {
                world.crash(server);
                for _ in 0..servers / 2 {
                    let other = world.rng.below(servers);
                    world.crash(other);
                }
            }
            Fault::Newcomer if servers < MAX_SERVERS => world.add_machine(),
            Fault::Newcomer => {}
            Fault::Drain => {
                if let Some(id) = world.api_view(server).map(|api_view| api_view.server) {
                    let asked = world.rng.below(servers);
                    world.tell(asked, Request::Change(MetadataCommand::Drain(id)));
                }
            }
            Fault::OtherCollection => {
                let (name, schema) = (OTHER_COLLECTION.into(), world.scenario.schema);
                world.tell(
                    server,
                    Request::Create(Settings {
                        name,
                        schema,
                        target_recall: 0.95,
                        point_schema: Default::default(),
                    }),
                );
            }
            Fault::EmptyDisk => {
                world.crash(server);
                world.machines[server].disk = MemoryDisk::new();
            }
            Fault::OldDisk => {
                world.crash(server);
                let backup = world.rng.pick(&self.backups[server]);
                let is_copy = world.rng.chance(0.5);
                world.machines[server].disk = if is_copy { backup.copy() } else { backup.image() };
                self.losses.rollbacks += u64::from(!is_copy);
            }
            Fault::Unmounted | Fault::MovedAside => {
                world.crash(server);
                disk.set_faults(Faults::default());
                world.machines[server].displaced.get_or_insert(disk);
                world.machines[server].volume = (fault == Fault::Unmounted).into();
                world.machines[server].disk = MemoryDisk::new();
                world.start(server).expect("a server can start on a new disk");
                self.losses.unmounted_volumes += 1;
            }
            Fault::Rot => {
                self.rotten = Some(server);
                let mut names = disk.list().expect("a disk in memory can always be listed");
                world.rng.shuffle(&mut names);
                names.truncate(world.rng.between(1..=4));
                for name in &names {
                    let position = world.rng.seed();
                    match position >> 63 == 1 {
                        true if name.starts_with("blob-") => {
                            self.losses.blob_writes += u64::from(disk.lose_write(name, position));
                        }
                        true if name.starts_with("log-") => {
                            self.losses.log_writes +=
                                u64::from(disk.lose_overwrite(name, position));
                        }
                        _ => disk.flip_bit(name, position),
                    }
                }
            }
        }
    }
}

pub(crate) fn relieve(world: &mut World, fault: Fault, server: usize) -> Result<(), Breach> {
    tracing::info!(time = ?world.now(), machine = server, "{fault:?} ends");
    let disk = world.machines[server].disk.clone();
    match fault {
        Fault::Crash | Fault::PowerCut | Fault::EmptyDisk | Fault::OldDisk => {
            restart(world, server)?;
        }
        Fault::ShutDown => {
            // A supervisor kills a process that has not stopped in time.
            world.crash(server);
            restart(world, server)?;
        }
        Fault::Unmounted | Fault::MovedAside => {
            world.crash(server);
            if let Some(own) = world.machines[server].displaced.take() {
                (world.machines[server].disk, world.machines[server].volume) = (own, 0);
            }
            restart(world, server)?;
        }
        Fault::Blackout | Fault::Outage => {
            (0..world.scenario.servers).try_for_each(|s| restart(world, s))?
        }
        Fault::Stall(_) => world.set_stall(server, None),
        Fault::ShortOfCpu => world.machines[server].starvation = None,
        Fault::Isolation | Fault::Split | Fault::BrokenLinks => world.network.cuts.clear(),
        Fault::Noise => world.network.noise = 0.0,
        Fault::PacketLoss => world.network.packet_loss.clear(),
        Fault::SlowBatons => world.network.baton_delay = Duration::ZERO,
        Fault::SlowDisk => world.recover_disk(server),
        Fault::FullDisk => disk.set_faults(Faults { full: false, ..disk.faults() }),
        Fault::FailingSyncs => disk.set_faults(Faults { fail_syncs: false, ..disk.faults() }),
        Fault::FailingReads => disk.set_faults(Faults { fail_reads: false, ..disk.faults() }),
        Fault::Newcomer => {
            let unborn = (0..world.scenario.servers).find(|&new| world.machines[new].boots == 0);
            unborn.map_or(Ok(()), |new| restart(world, new))?;
        }
        Fault::OtherCollection if world.rng.chance(0.7) => {
            let known = world.api_view(server).map(|api_view| api_view.metadata.clone());
            if let Some((id, _)) = known.as_ref().and_then(|m| m.collection_named(OTHER_COLLECTION))
            {
                world.tell(server, Request::Change(MetadataCommand::Drop(id)));
            }
        }
        Fault::OtherCollection | Fault::Drain | Fault::Rot => {}
    }
    Ok(())
}

/// Starts a server. If it refuses to start on a failing disk, this clears the disk's faults and
/// tries again, as a supervisor would once they had passed.
fn restart(world: &mut World, server: usize) -> Result<(), Breach> {
    world.start(server).or_else(|_| {
        world.machines[server].disk.set_faults(Faults::default());
        world.start(server)
    })
}
