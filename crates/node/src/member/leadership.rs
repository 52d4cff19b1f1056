//! Keeps leaders where the placement wants them, and away from servers that cannot do the job.

use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;

/// How long a server must have been up before leaderships are returned to it. A transfer delays the
/// writes that are under way, so it is not worth making to a server that may go down again.
const STEADY_AFTER: Duration = Duration::from_secs(3);

/// How well a server could lead a group, from the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Fit,
    Starved,
    Unfit,
}

/// Transfers every leadership for which another voter is fitter than this server. Returns
/// whether any transfer is under way.
pub fn give_up_unfit_leaderships(cx: &mut MemberContext) -> bool {
    let mut any = false;
    for group in led_groups(cx) {
        let (own, voters) = (fitness(cx, cx.me, group), cx.metadata.voters(group).iter().copied());
        if own > Fitness::Fit
            && let Some(successor) = voters.min_by_key(|&server| fitness(cx, server, group))
            && fitness(cx, successor, group) < own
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
            && fitness(cx, first, group) == Fitness::Fit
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

fn fitness(cx: &MemberContext, server: ServerId, group: PartitionId) -> Fitness {
    let Some(condition) = cx.liveness.condition(server) else { return Fitness::Unfit };
    let troubled = condition.unloaded.contains(&group) || condition.damaged.contains(&group);
    // This server need not be serving, since a new leader gets its own lease only a moment after
    // its election.
    let serves = server == cx.me || cx.serves(server, group);
    if troubled || condition.leaving || condition.disk_full || !serves {
        Fitness::Unfit
    } else if condition.is_starved {
        Fitness::Starved
    } else {
        Fitness::Fit
    }
}
