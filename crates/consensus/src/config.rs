//! The host's settings, and how heartbeat periods depend on the size of the cluster.

use std::time::Duration;

use trellis_types::ServerId;
use trellis_types::timing::{DISTANT_HEARTBEAT_TICKS, TICK};

use crate::witness::BootId;

/// The heartbeat period between servers that share no group. It grows with the cluster, so that the
/// number of heartbeats that an idle server sends each tick does not.
pub(crate) fn distant_heartbeat_ticks(peers: usize) -> u8 {
    const HEARTBEATS_PER_TICK: usize = 10;
    (peers / HEARTBEATS_PER_TICK).clamp(DISTANT_HEARTBEAT_TICKS as usize, 100) as u8
}

/// The largest cluster in which a change of leases or leaders is sent to every server at once. In a
/// larger one, such changes are constant during a fault or an overload, and broadcasting and acting
/// on each would add to the load.
pub const MAX_PROMPT_SERVERS: usize = 50;

/// In a cluster above [`MAX_PROMPT_SERVERS`], a server that shares no group with this one is sent a
/// change within this many ticks.
pub(crate) const NEWS_TICKS: u8 = 3;

/// The longest time between heartbeats, for a server with this many peers.
pub fn longest_heartbeat_period(peers: usize) -> Duration {
    TICK * distant_heartbeat_ticks(peers).into()
}

#[derive(Clone, Debug)]
pub struct Config {
    pub server: ServerId,
    /// A random number, which **must** differ at every start, because it becomes the boot id.
    pub seed: u64,
    /// The identity of the data directory: a number that differs in a copy of it.
    pub directory: u64,
    /// The identity of the place where the directory is: a number that differs on another volume, and
    /// stays when the directory is emptied or rolled back.
    pub volume: u64,
    /// The identity of the host's clock: a number that differs once the machine has rebooted. If it stays when
    /// only the process restarts, peers can tell from that clock that they have not gone back to a snapshot.
    pub clock: u64,
    /// How much of a group's log a replica keeps in RAM for members that lag. If no member lags, it
    /// keeps a sixteenth of this. A leader keeps up to eight times this for a member that is
    /// catching up.
    pub tail_bytes: u64,
    /// Groups are asked for checkpoints so as to keep the log at about this size.
    pub log_bytes: u64,
}

impl Config {
    pub(crate) fn boot_id(&self) -> BootId {
        BootId::new(self.seed, self.volume)
    }

    pub fn new(server: ServerId, seed: u64) -> Self {
        Self {
            server,
            seed,
            directory: 0,
            volume: 0,
            clock: seed,
            tail_bytes: 16 << 20,
            log_bytes: 256 << 20,
        }
    }
}
