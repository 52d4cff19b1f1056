//! The host's settings, and how the protocol's pace depends on the size of the cluster.

use std::time::Duration;

use trellis_types::ServerId;
use trellis_types::timing::{DISTANT_HEARTBEAT_TICKS, TICK};

/// The heartbeat period between servers that share no group. It grows with a large cluster, so that
/// what an idle server sends does not.
pub(crate) fn distant_heartbeat_ticks(peers: usize) -> u8 {
    const HEARTBEATS_PER_TICK: usize = 10;
    (peers / HEARTBEATS_PER_TICK).clamp(DISTANT_HEARTBEAT_TICKS as usize, 100) as u8
}

/// In a cluster with more servers than this, somebody's leases or leaderships are always changing
/// when times are bad. Passing each change on at once, and acting on it, would make them worse.
pub const MAX_PROMPT_SERVERS: usize = 50;

/// There, a server that shares no group with this one hears of a change within this long.
pub(crate) const NEWS_TICKS: u8 = 3;

/// The longest time between heartbeats, for a server with this many peers.
pub fn longest_heartbeat_period(peers: usize) -> Duration {
    TICK * distant_heartbeat_ticks(peers).into()
}

/// How long a restarted server waits for its witnesses while most of the cluster is silent.
/// Most partitions are down then in any case, and after a power cut the servers that could tell an
/// old disk may be slower to boot.
pub(crate) const OUTAGE_WAIT_TICKS: u32 = 300;

#[derive(Clone, Debug)]
pub struct Config {
    pub server: ServerId,
    /// Fresh randomness, which **must** differ at every start: it names this boot of the server.
    pub seed: u64,
    /// Something about the data directory that a copy of it would not share.
    pub directory: u64,
    /// How much of a group's log a replica keeps in RAM for members that lag. With none it keeps
    /// a sixteenth of that, and a leader keeps up to eight times as much for one that is catching up.
    pub tail_bytes: u64,
    /// Groups are asked for checkpoints so as to keep the log at about this size.
    pub log_bytes: u64,
}

impl Config {
    pub fn new(server: ServerId, seed: u64) -> Self {
        Self { server, seed, directory: 0, tail_bytes: 16 << 20, log_bytes: 256 << 20 }
    }
}
