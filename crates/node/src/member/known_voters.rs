//! Which servers each group was last seen to have as its voters.
//!
//! A voter that is down cannot say that it has its vote. But a group that has once reached its
//! placement gives no vote to any other server, unless that placement changes or a leader is behind. Once a
//! voter is down, only the group's leader can see that, so it tells the metadata's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;
use crate::wire::{Message, MetadataMessage};

#[derive(Default)]
pub struct KnownVoters {
    seen: BTreeMap<PartitionId, Vec<ServerId>>,
    /// The draining servers that were down when this server last looked.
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

/// Forgets all when a draining server is first found to be down. A leader that was slow to learn that a change
/// of placement was undone may have given it a vote.
pub fn forget_outdated(cx: &mut MemberContext) {
    let draining = cx.metadata.draining.iter().copied();
    let down = BTreeSet::from_iter(draining.filter(|&server| cx.down_for(server).is_some()));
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

/// While a drain is under way, tells the metadata's leader which of the groups that this server leads have
/// reached their placements.
pub fn report(cx: &mut MemberContext) {
    if !cx.metadata.draining.is_empty()
        && let Some(leader) = cx.groups.leader(METADATA_GROUP)
    {
        let groups = led_as_placed(cx).collect();
        let version = cx.metadata.version;
        cx.send(leader, Message::Metadata(MetadataMessage::Placed { version, groups }));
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
