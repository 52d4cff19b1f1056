//! Keeps leaders where the placement wants them, and away from servers that cannot do the job.

use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;
use super::fitness::Fitness;

/// How long a server must have been up before leaderships are returned to it. A transfer delays the
/// writes that are under way, so it is not worth making to a server that may go down again.
const STEADY_AFTER: Duration = Duration::from_secs(3);

/// Transfers every leadership for which another voter is fitter than this server. Returns
/// whether any transfer is under way.
pub fn give_up_unfit_leaderships(cx: &mut MemberContext) -> bool {
    let mut any = false;
    for group in led_groups(cx) {
        let own = fitness_to_lead(cx, cx.me, group);
        let voters = cx.metadata.voters(group).iter();
        let voters = voters.map(|&server| (fitness_to_lead(cx, server, group), server));
        if !own.may_lead()
            && let Some((best, successor)) = voters.min_by_key(|&(fitness, _)| fitness)
            && best < own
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
    // After trouble that has touched all servers, none is held against another.
    let own = cx.fitness(cx.me).min(Fitness::Recovering);
    for group in led_groups(cx).into_iter().filter(|&group| group != METADATA_GROUP) {
        if let Some(&first) = cx.metadata.placement(group).first()
            && first != cx.me
            && fitness_to_lead(cx, first, group) <= own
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

/// A replica that cannot do the job at all counts as down, so that even a slow one is preferred.
fn fitness_to_lead(cx: &MemberContext, server: ServerId, group: PartitionId) -> Fitness {
    let Some(condition) = cx.liveness.condition(server) else { return Fitness::Down };
    let troubled = condition.unloaded.contains(&group) || condition.damaged.contains(&group);
    // This server need not be serving, since a new leader gets its own lease only a moment after
    // its election.
    let serves = server == cx.me || cx.serves(server, group);
    if troubled || condition.leaving || condition.disk_full || !serves {
        Fitness::Down
    } else {
        cx.fitness(server)
    }
}
