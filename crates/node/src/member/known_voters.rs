//! Which servers each group was last seen to have as its voters.
//!
//! A voter that is down or sidelined holds no lease to show that it has its vote. But a group that has once
//! reached its placement gives no vote to any other server, unless that placement changes or a leader is
//! behind. Only the group's leader can then see that, so it tells the servers that may be waiting to know.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::ailing::is_sidelined;
use trellis_cluster::planner::{ClusterHealth, cannot_leave_by_itself};
use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;
use crate::wire::{Message, MetadataMessage};

#[derive(Default)]
pub struct KnownVoters {
    seen: BTreeMap<PartitionId, Vec<ServerId>>,
    /// The draining servers that were down or hung when this server last looked.
    down: BTreeSet<ServerId>,
}

impl KnownVoters {
    /// Whether the group was seen with exactly these voters.
    pub fn are(&self, group: PartitionId, voters: &[ServerId]) -> bool {
        self.seen.get(&group).is_some_and(|known| {
            known.len() == voters.len() && voters.iter().all(|voter| known.contains(voter))
        })
    }
}

/// Forgets the groups whose placements may have changed since version `former`. Call it for every new version
/// of the metadata, with the earlier ones that this server's log has `passed` through.
pub fn forget_changed(cx: &mut MemberContext, former: u64, passed: &[Arc<Metadata>]) {
    // A skipped version may have had other placements. The metadata's leader often saves several as
    // one, so it looks at each, if it has them all.
    let versions = former + 1..cx.metadata.version;
    let is_skipped = |state: &&Arc<Metadata>| versions.contains(&state.version);
    let skipped = Vec::from_iter(passed.iter().filter(is_skipped));
    let has_all = skipped.iter().map(|state| state.version).eq(versions.clone());
    if !(versions.is_empty() || has_all && cx.leads(METADATA_GROUP)) {
        cx.known_voters.seen.clear();
    }
    let is_current = |&group: &PartitionId| {
        let mut states = skipped.iter().copied().chain([&cx.metadata]);
        states.all(|state| cx.known_voters.are(group, state.voters(group)))
    };
    let current = BTreeSet::from_iter(cx.metadata.groups().filter(is_current));
    cx.known_voters.seen.retain(|group, _| current.contains(group));
}

/// Forgets all when a draining server is first found to be down or hung. A leader that was slow to learn that a change
/// of placement was undone may have given it a vote.
pub fn forget_outdated(cx: &mut MemberContext) {
    let draining = cx.metadata.draining.iter().copied();
    let down = BTreeSet::from_iter(draining.filter(|&server| cannot_leave_by_itself(cx, server)));
    if !down.is_subset(&cx.known_voters.down) {
        cx.known_voters.seen.clear();
    }
    cx.known_voters.down = down;
}

/// Notes the groups that have reached their placements: this server leads the group, and so has its
/// membership, or all of a partition's voters say so. The metadata's cannot, since their number may fall.
pub fn observe(cx: &mut MemberContext) {
    let is_new = |group| !cx.known_voters.seen.contains_key(&group);
    let placed = |group| cx.metadata.voters(group);
    let attested = (cx.metadata.partitions.keys().copied())
        .filter(|&group| is_new(group) && placed(group).iter().all(|&s| cx.votes(s, group)));
    let led = led_as_placed(cx).filter(|&group| is_new(group));
    let seen = Vec::from_iter(attested.chain(led).map(|group| (group, placed(group).to_vec())));
    cx.known_voters.seen.extend(seen);
}

/// Says which of the groups that this server leads have reached their placements. The metadata's leader is
/// told during a drain. So is a server with a full disk, which may have retired replicas to delete, and
/// every server is while one of those groups has a sidelined voter.
pub fn report(cx: &mut MemberContext) {
    let (groups, version) = (Vec::from_iter(led_as_placed(cx)), cx.metadata.version);
    let has_sidelined = (groups.iter())
        .any(|&id| cx.metadata.voters(id).iter().any(|&server| is_sidelined(cx, server, id)));
    let planner = cx.groups.leader(METADATA_GROUP).filter(|_| !cx.metadata.draining.is_empty());
    for to in cx.liveness.live_servers() {
        if !groups.is_empty() && (has_sidelined || Some(to) == planner || !cx.has_room(to)) {
            let placed = MetadataMessage::Placed { version, groups: groups.clone() };
            cx.send(to, Message::Metadata(placed));
        }
    }
}

/// A report from another version may be of other placements, and is ignored.
pub fn handle_report(cx: &mut MemberContext, version: u64, groups: Vec<PartitionId>) {
    let metadata = &cx.metadata;
    if version == metadata.version {
        let known = groups.into_iter().filter(|group| metadata.partitions.contains_key(group));
        cx.known_voters.seen.extend(known.map(|group| (group, metadata.voters(group).to_vec())));
    }
}

/// The groups that this server leads, and that now have the voters of their placements.
fn led_as_placed(cx: &MemberContext) -> impl Iterator<Item = PartitionId> {
    cx.groups.voter_sets().filter_map(|(group, _, sets)| {
        let placed = || BTreeSet::from_iter(cx.metadata.voters(group).iter().copied());
        (cx.leads(group) && sets == [placed()]).then_some(group)
    })
}
