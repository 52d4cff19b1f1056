//! Gives up a replica that has revived its group, cannot be loaded, and that nobody can repair.
//!
//! Its files are set aside. The group then goes on from the next best survivor, or is
//! [founded again](crate::member::refounding) from the records that can still be read here.

use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::planner::ClusterHealth;
use trellis_replica::Wreck;
use trellis_store::{Error, Manifest};
use trellis_types::{PartitionId, ServerId};

use super::replica::Presence;
use super::{Done, FileTask, Replicas, layout_of};
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;

/// How long a replica that cannot repair itself looks for help.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// A first checkpoint that waits for its partition to be founded again.
pub(super) struct Rescued {
    manifest: Bytes,
    /// How often the partition had been lost before.
    losses: u32,
}

impl Replicas {
    pub fn give_up_hopeless(&mut self, cx: &mut MemberContext) {
        self.rescued.retain(|&id, rescued| {
            rescued.losses == cx.metadata.losses(id)
                && !cx.metadata.is_dropped(id)
                && cx.servers_serving(id).all(|server| server == cx.me)
        });
        for (&id, replica) in &mut self.all {
            let is_hopeless = cx.groups.may_revive()
                && cx.groups.revivals(id) > 0
                && cx.leads(id)
                && replica.presence() == Presence::OnDisk
                && replica.damage.prevents_loading()
                && replica.damage.has_outlasted_a_refetch()
                && !may_get_help(cx, id);
            let since = &mut replica.damage.hopeless_since;
            *since = is_hopeless.then(|| since.unwrap_or(cx.now));
            if since.is_some_and(|since| cx.now >= since + GIVE_UP_AFTER)
                && !self.file_tasks.contains_key(&id)
                && cx.groups.log_span(id).is_some_and(|(applied, last)| applied == last)
                && let Some(layout) = layout_of(cx, id)
                && let Some((_, manifest)) = replica.checkpoints.newest().cloned()
            {
                tracing::error!(partition = %id, "no server has this replica's files, so it is set aside");
                let wreck = Wreck { manifest, entries: replica.backlog_entries() };
                self.file_tasks.insert(id, FileTask::Rescue);
                let blobs = cx.blobs(id);
                cx.spawn(Lane::Slow, move || {
                    JobResult::Replica(id, Done::Rescued(wreck.rescue(&blobs, &layout, id)))
                });
                cx.groups.retire(id);
            }
        }
    }

    pub(super) fn handle_rescued(
        &mut self,
        cx: &MemberContext,
        id: PartitionId,
        outcome: Result<Option<Manifest>, Error>,
    ) {
        let losses = cx.metadata.losses(id);
        match outcome {
            Ok(manifest) => (self.rescued)
                .extend(manifest.map(|it| (id, Rescued { manifest: it.encode().into(), losses }))),
            Err(error) => tracing::error!(
                partition = %id,
                "cannot save the replica's sound records, which stay in the `kept-*` files: {error}"
            ),
        }
    }

    /// The checkpoint from which a partition is to be founded again, if this server has one.
    pub fn rescued(&self, id: PartitionId) -> Option<Bytes> {
        self.rescued.get(&id).map(|rescued| rescued.manifest.clone())
    }
}

/// Whether a peer has a state in memory, or may be loading one.
fn may_get_help(cx: &MemberContext, partition: PartitionId) -> bool {
    let is_loading = |&server: &ServerId| {
        let condition = cx.liveness.condition(server).filter(|_| cx.liveness.is_up(server));
        condition
            .is_some_and(|c| c.unloaded.contains(&partition) && !c.damaged.contains(&partition))
    };
    let mut peers = cx.metadata.servers.keys().filter(|&&server| server != cx.me);
    peers.any(|server| cx.serves(*server, partition) || is_loading(server))
}
