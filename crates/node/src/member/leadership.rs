//! Keeps leaders where the placement wants them, and away from servers that cannot do the job.

use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;

/// How long a server must have been up before leaderships are returned to it. A transfer delays the
/// writes that are under way, so it is not worth making to a server that may go down again.
const STEADY_AFTER: Duration = Duration::from_secs(3);

/// Transfers every leadership that this server is unfit for, if another voter is fit. Returns
/// whether any transfer is under way.
pub fn give_up_unfit_leaderships(cx: &mut MemberContext) -> bool {
    let mut any = false;
    for group in led_groups(cx) {
        let mut voters = cx.metadata.voters(group).iter().copied();
        if !is_fit_to_lead(cx, cx.me, group)
            && let Some(successor) = voters.find(|&server| is_fit_to_lead(cx, server, group))
        {
            cx.groups.transfer_leadership(group, successor);
            any = true;
        }
    }
    any
}

/// Gives leaderships back to the servers that the placement names first, which spreads them evenly.
pub fn return_leaderships(cx: &mut MemberContext) {
    // While servers keep stalling, a returned leadership would soon be lost again.
    if cx.groups.is_unsteady() {
        return;
    }
    for group in led_groups(cx).into_iter().filter(|&group| group != METADATA_GROUP) {
        if let Some(&first) = cx.metadata.placement(group).first()
            && first != cx.me
            && is_fit_to_lead(cx, first, group)
            && cx.now >= cx.liveness.up_since(first) + STEADY_AFTER
        {
            cx.groups.transfer_leadership(group, first);
        }
    }
}

fn led_groups(cx: &MemberContext) -> Vec<PartitionId> {
    let is_listed =
        |&id: &PartitionId| id == METADATA_GROUP || cx.metadata.partitions.contains_key(&id);
    cx.groups.ids().filter(|&group| cx.leads(group)).filter(is_listed).collect()
}

fn is_fit_to_lead(cx: &MemberContext, server: ServerId, group: PartitionId) -> bool {
    let is_fit = cx.liveness.condition(server).is_some_and(|condition| {
        let troubled = condition.unloaded.contains(&group) || condition.damaged.contains(&group);
        !(troubled || condition.leaving || condition.disk_full)
    });
    // This server need not be serving, since a new leader gets its own lease only a moment after
    // its election.
    is_fit && (server == cx.me || cx.serves(server, group))
}
