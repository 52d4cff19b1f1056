//! Which servers each group was last seen to have as its voters.
//!
//! A voter that is down cannot say that it has its vote. But a group that has once reached its
//! placement gives no vote to any other server until that placement changes.

use std::collections::{BTreeMap, BTreeSet};

use trellis_cluster::planner::ClusterHealth;
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;

#[derive(Default)]
pub struct KnownVoters(BTreeMap<PartitionId, Vec<ServerId>>);

impl KnownVoters {
    /// Whether the group was seen with exactly these voters.
    pub fn are(&self, group: PartitionId, voters: &[ServerId]) -> bool {
        self.0.get(&group).is_some_and(|known| {
            known.len() == voters.len() && voters.iter().all(|voter| known.contains(voter))
        })
    }
}

/// Forgets the groups whose placements have changed. Call it for every new version of the metadata.
pub fn forget_changed(cx: &mut MemberContext) {
    let is_current = |&group: &PartitionId| cx.known_voters.are(group, cx.metadata.voters(group));
    let current = BTreeSet::from_iter(cx.metadata.groups().filter(is_current));
    cx.known_voters.0.retain(|group, _| current.contains(group));
}

/// Notes the groups that have reached their placements: this server leads the group, and so has its
/// membership, or all of a partition's voters say so. The metadata's cannot, since their number may fall.
pub fn observe(cx: &mut MemberContext) {
    let is_new = |group| !cx.known_voters.0.contains_key(&group);
    let placed = |group| cx.metadata.voters(group);
    let attested = (cx.metadata.partitions.keys().copied())
        .filter(|&group| is_new(group) && placed(group).iter().all(|&s| cx.votes(s, group)));
    let led = cx.groups.voter_sets().filter_map(|(group, _, sets)| {
        let is_as_placed = || sets == [BTreeSet::from_iter(placed(group).iter().copied())];
        (is_new(group) && cx.leads(group) && is_as_placed()).then_some(group)
    });
    let seen = Vec::from_iter(attested.chain(led).map(|group| (group, placed(group).to_vec())));
    cx.known_voters.0.extend(seen);
}
