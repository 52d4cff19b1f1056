//! Watches the free disk space and memory, and finds replicas and blobs that this server no longer
//! has to keep.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::ailing::{has_vote, is_sidelined};
use trellis_cluster::memory::{
    REPLICA_BYTES, all_collections_bytes, beyond_headroom_bytes, columns_stop_at_bytes,
    full_at_bytes, long_work_bytes,
};
use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::read_replicas::Usage;
use trellis_store::{Blobs, Log, MIN_FREE_BYTES_FOR_DELETES};
use trellis_types::{Moment, PartitionId};

use super::MemberContext;
use super::gossip::Gossip;
use super::replicas::{LastRoom, Replicas};
use crate::Lane;
use crate::job::JobResult;

/// Enough pages for two elections and the dropping of a collection, however small the log's files are.
const MIN_LOG_RESERVE_BYTES: usize = 64 << 10;
/// A server that is down to its last room still gives that room divided by this to new entries.
const ALLOWANCE_DIVISOR: u64 = 8;
/// Columns that will not fit anyway take this much of what upserts could.
const MODEST_EIGHTHS: u64 = 7;
/// This is much longer than a leader takes to notice that it has no majority.
const KEEP_OLD_LOGS_ON_FULL_DISK: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ResourceMonitor {
    is_short_of_room: bool,
    has_room_for_deletes: bool,
    is_short_of_memory: bool,
    is_measuring: bool,
    is_inspecting: bool,
    /// Since when the disk has been short of room while every group had a leader.
    cramped_since: Option<Moment>,
    /// While the disk is short of room, when each replica was last up to date.
    kept_up_at: BTreeMap<PartitionId, Moment>,
}

impl ResourceMonitor {
    pub fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }

    pub fn has_room_only_for_deletes(&self) -> bool {
        self.is_short_of_room && self.has_room_for_deletes
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.is_short_of_memory
    }

    /// Measures the free disk space. This is done at every tick, because a nearly full disk must be
    /// noticed early: the groups need the length of a lease to stop depending on this server.
    pub fn measure_room(&mut self, cx: &mut MemberContext) {
        if !std::mem::replace(&mut self.is_measuring, true) {
            let disk = cx.disk.clone();
            cx.spawn(Lane::Quick, move || JobResult::FreeBytes(disk.free_bytes().ok()));
        }
    }

    pub fn handle_free_bytes(&mut self, cx: &mut MemberContext, measured: Option<u64>) {
        self.is_measuring = false;
        if let Some(free_bytes) = measured {
            // The log can be cut only once what is unsaved has been written again. The reserve has room
            // for half a log of that, and any more is room that is already spoken for.
            let (reserved_bytes, usual_bytes) =
                (cx.config.reserved_disk_bytes, cx.config.log_bytes / 2);
            let owed_bytes = cx.partitions.unsaved_entry_bytes().saturating_sub(usual_bytes);
            self.is_short_of_room = free_bytes.saturating_sub(owed_bytes) < reserved_bytes;
            // Writers are slowed well before they would be refused.
            cx.partitions
                .set_savable_bytes(usual_bytes + free_bytes.saturating_sub(reserved_bytes) / 4);
            self.has_room_for_deletes = free_bytes >= MIN_FREE_BYTES_FOR_DELETES;
            cx.free_disk_bytes = free_bytes;
            cx.groups.set_relogging_room(LastRoom::of(cx).relogging_bytes());
        }
    }

    /// One full disk stops no upserts, so they would take its last byte, and leave it no room for the
    /// checkpoints that make room. So at half its reserve it stops following the groups that can do
    /// without it. It first takes a little more, so that it still serves after a restart or an election.
    /// A replica that cannot take checkpoints stops likewise, and holds upserts back if it leads.
    pub fn keep_last_room(&self, cx: &mut MemberContext, replicas: &Replicas) {
        let is_last =
            self.is_short_of_room && cx.free_disk_bytes < cx.config.reserved_disk_bytes / 2;
        let allowance_bytes =
            cx.free_disk_bytes / ALLOWANCE_DIVISOR / replicas.all().len().max(1) as u64;
        let unsavable = replicas.unsavable(cx);
        for &id in replicas.all().keys() {
            let voters = cx.metadata.voters(id);
            let is_able =
                |&&other: &&_| other != cx.me && cx.votes(other, id) && cx.has_room(other);
            let is_spare = is_last && 2 * voters.iter().filter(is_able).count() > voters.len();
            let must_stop = unsavable.contains(&id) && !replicas.awaits_repair(cx, id);
            let last_bytes = must_stop.then_some(cx.config.log_bytes / ALLOWANCE_DIVISOR);
            cx.groups.limit_entries(id, is_spare.then_some(allowance_bytes).or(last_bytes));
        }
        cx.partitions.set_unsavable(unsavable);
    }

    /// A full disk is given no leases where others can answer, so they cannot show that it is up to date.
    pub fn watch_progress(&mut self, cx: &MemberContext, replicas: &Replicas) {
        let is_watched = |id: &_| {
            self.is_short_of_room && replicas.all().get(id).is_some_and(|own| own.is_current())
        };
        self.kept_up_at.retain(|id, _| is_watched(id));
        for &id in replicas.all().keys().filter(|id| is_watched(id)) {
            if cx.groups.is_up_to_date(id) && cx.servers_serving(id).next().is_some() {
                self.kept_up_at.insert(id, cx.now);
            }
        }
    }

    /// Whether the disk is short of room, and yet the replica has lately been up to date.
    pub fn has_kept_up_within(&self, id: PartitionId, period: Duration, now: Moment) -> bool {
        self.kept_up_at.get(&id).is_some_and(|&at| now < at + period)
    }

    /// Checks whether the replicas fit in memory. The block cache shrinks as they grow. Once they
    /// need nearly the whole budget, only refusing new vectors keeps the server within it.
    pub fn inspect_memory(
        &mut self,
        cx: &mut MemberContext,
        usage: &Usage,
        replicas: &Replicas,
        list_bytes: u64,
    ) {
        let fixed_bytes = REPLICA_BYTES * usage.replicas.len() as u64
            + all_collections_bytes(&cx.metadata)
            + list_bytes;
        let shapes = usage.replicas.iter().filter_map(|(&id, replica)| {
            Some((cx.partitions.index(id)?.read().graph.dim(), replica.memory_bytes))
        });
        let replica_bytes = usage.memory_bytes()
            + long_work_bytes(cx.config.server.memory_bytes, shapes)
            + beyond_headroom_bytes(cx.config.server.memory_bytes, fixed_bytes);
        let most_bytes = full_at_bytes(cx.config.server.memory_bytes);
        self.is_short_of_memory = replica_bytes > most_bytes;
        cx.partitions.set_spare_memory(most_bytes.saturating_sub(replica_bytes));

        let of_columns = |&id| Some(cx.partitions.index(id)?.read().columns.memory_bytes() as u64);
        let column_bytes: u64 = usage.replicas.keys().filter_map(of_columns).sum();
        let other_bytes = replica_bytes.saturating_sub(column_bytes) + replicas.unloaded_bytes();
        let limit_bytes = columns_stop_at_bytes(cx.config.server.memory_bytes);
        let modest_bytes = most_bytes.saturating_sub(other_bytes) / 8 * MODEST_EIGHTHS;
        cx.partitions
            .column_room()
            .set_limits(limit_bytes.saturating_sub(other_bytes), modest_bytes);
    }

    /// Sets room aside for the log, and looks for blobs that belong to no replica.
    pub fn inspect_disk(&mut self, cx: &mut MemberContext, replicas: &Replicas, gossip: &Gossip) {
        if std::mem::replace(&mut self.is_inspecting, true) {
            return;
        }
        let disk = cx.disk.clone();
        let reserve_bytes = (cx.config.log_file_bytes / 4).max(MIN_LOG_RESERVE_BYTES);
        let wants_reserve = !replicas.all().is_empty() && !self.is_short_of_room;
        let removes_old_logs =
            cx.has_old_log && (self.needs_room_of_old_logs(cx, gossip) || is_rebuilt(cx, gossip));
        cx.has_old_log &= !removes_old_logs;
        cx.spawn(Lane::Quick, move || {
            if removes_old_logs && let Err(error) = Log::remove_set_aside(&*disk) {
                tracing::warn!("cannot remove a log that was set aside: {error}");
            }
            if wants_reserve && let Err(error) = Log::lay_reserve(&disk, reserve_bytes) {
                tracing::warn!("cannot set room aside for the log: {error}");
            }
            JobResult::BlobOwners(Blobs::owners(&*disk).into_iter().flatten().collect())
        });
        // Retire the replicas of groups that replaced this server while it was down, and may never
        // tell it so. A replica that still has a leader is left for that leader to remove, since
        // writes wait for its lease grants.
        for &id in replicas.all().keys() {
            let is_leaderless = cx.groups.status(id).is_some_and(|group| group.is_leaderless);
            if is_leaderless && is_unneeded_here(cx, gossip, id) {
                cx.groups.retire(id);
            }
        }
    }

    /// Whether a log that was set aside must go before the rebuild, which a full disk would never
    /// begin. Every group must have gone on without it for a while.
    fn needs_room_of_old_logs(&mut self, cx: &MemberContext, gossip: &Gossip) -> bool {
        let is_cramped = self.is_short_of_room
            && gossip.is_current(cx)
            && cx.metadata.groups().all(|group| cx.has_leader(group));
        self.cramped_since = is_cramped.then(|| self.cramped_since.unwrap_or(cx.now));
        self.cramped_since.is_some_and(|since| cx.now >= since + KEEP_OLD_LOGS_ON_FULL_DISK)
    }

    /// Reduces `owners` to the partitions whose blobs may all be removed from this server.
    pub fn handle_owners(
        &mut self,
        cx: &MemberContext,
        replicas: &Replicas,
        gossip: &Gossip,
        owners: &mut Vec<PartitionId>,
    ) {
        self.is_inspecting = false;
        owners.retain(|id| !replicas.all().contains_key(id) && is_unneeded_here(cx, gossip, *id));
    }
}

/// Whether no group can still need a log that this server has set aside: each has a leader, and this
/// server votes wherever it should.
fn is_rebuilt(cx: &MemberContext, gossip: &Gossip) -> bool {
    let votes = |group| match group == METADATA_GROUP || is_sidelined(cx, cx.me, group) {
        true => cx.groups.status(group).is_some_and(|status| status.votes),
        false => cx.votes(cx.me, group),
    };
    let is_whole = |group| {
        cx.has_leader(group) && (votes(group) || !cx.metadata.voters(group).contains(&cx.me))
    };
    gossip.is_current(cx) && cx.metadata.groups().all(is_whole)
}

/// Whether this server may delete what it has of a partition. Its files may be the last copy, so
/// they are kept until the partition is dropped, or all of its voters are elsewhere and a majority
/// serves. They are also kept while a voter is down, unless this disk is full.
fn is_unneeded_here(cx: &MemberContext, gossip: &Gossip, owner: PartitionId) -> bool {
    let voters = cx.metadata.voters(owner);
    let needs_room = cx.liveness.is_own_disk_full() && cx.has_reached_placement(owner);
    let is_elsewhere = |&server: &_| server != cx.me && (needs_room || has_vote(cx, server, owner));
    let serving = voters.iter().filter(|&&server| cx.votes(server, owner)).count();
    let is_replaced = voters.iter().all(is_elsewhere) && 2 * serving > voters.len();
    let is_read_replica = cx.metadata.non_voters(owner).contains(&cx.me);
    cx.metadata.is_dropped(owner) || (gossip.is_current(cx) && is_replaced && !is_read_replica)
}

#[cfg(test)]
mod tests {
    use trellis_cluster::memory::collection_bytes;
    use trellis_graph::{DEFAULT_MAX_DEGREE, SlabId, build_slab};
    use trellis_types::{Address, CellId};

    use super::*;

    /// That profile allows a quarter of the index's bytes, and 256 MiB. The slab is a typical one of that size.
    #[test]
    fn servers_with_100m_vectors_in_the_ssd_profile_have_room_for_three_percent_more() {
        const CELL_ROWS: u32 = 1750;
        let edges = Vec::from_iter(
            (0..CELL_ROWS).map(|slot| [Address { cell: CellId(slot % 1300), slot }]),
        );
        let vertices = Vec::from_iter(edges.iter().map(|edges| (&edges[..], 0)));
        let points = || {
            (0..CELL_ROWS)
                .map(|row| Vec::from_iter((1..=96).map(|axis| ((row * axis) as f32).sin())))
        };
        let slab = build_slab(SlabId::of(edges[0][0]).0, 96, DEFAULT_MAX_DEGREE, &vertices, points);
        // A vector also has a record and a directory entry on disk, and half a byte in RAM for their pages.
        let disk_bytes = slab.to_bytes().len() as u64 + u64::from(CELL_ROWS) * (409 + 24);
        let ram_bytes = slab.memory_bytes() as u64 + u64::from(CELL_ROWS) / 2;

        let cells = 100_000_000 / u64::from(CELL_ROWS);
        for servers in [10, 20, 40] {
            let slabs = 3 * cells / servers;
            let memory_bytes = slabs * disk_bytes / 4 + (256 << 20);
            let fixed_bytes =
                beyond_headroom_bytes(memory_bytes, collection_bytes(96, 400 * cells));
            let grown_bytes = slabs * ram_bytes * 103 / 100 + fixed_bytes;
            assert!(grown_bytes <= full_at_bytes(memory_bytes), "on {servers} servers");
        }
    }
}
