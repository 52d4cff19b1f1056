//! Checks that if a partition could survive the loss of a zone, no change of its voters makes that
//! loss fatal. It follows the memberships that replicas really apply, and not the planned ones.
//!
//! Two changes are excused, because a voter had already been lost: removing a voter whose replica
//! no longer exists, and replacing a voter whose server the planner has found dead. The first includes
//! rebuilding a voter on the disk that replaced its own, even if its own has since come back: that
//! change may be in the log by then, and cannot be taken out.
//!
//! A partition is checked from when it first has three voters, since redundancy begins there.

use std::collections::{BTreeMap, BTreeSet};

use trellis_cluster::{Metadata, REPLICAS};
use trellis_consensus::Incarnation;
use trellis_types::{PartitionId, ServerId};

use super::{Breach, Rule};

/// A group's voters: one set, or two under joint consensus. A quorum is a majority of each set.
type VoterSets = Vec<BTreeSet<ServerId>>;

#[derive(Default)]
pub struct ZoneSpread {
    zones: BTreeMap<ServerId, Option<String>>,
    partitions: BTreeMap<PartitionId, PartitionVoters>,
    /// The servers that the leader of the metadata has ever found silent for `rebuild_after`.
    pub given_up: BTreeSet<ServerId>,
    /// How many times a voter was replaced by another in its own zone.
    pub moves_within_zones: u64,
}

#[derive(Default)]
struct PartitionVoters {
    /// The highest index that any replica has applied, and the voters as of that index.
    applied: u64,
    voters: VoterSets,
    was_redundant: bool,
    /// The incarnation of each member as of that index.
    incarnations: BTreeMap<ServerId, Incarnation>,
    /// The other incarnations in which each voter's server has run since it became that voter.
    successors: BTreeSet<(ServerId, Incarnation)>,
}

impl ZoneSpread {
    pub fn learn(&mut self, metadata: &Metadata) {
        self.zones.extend(metadata.servers.iter().map(|(&id, server)| (id, server.zone.clone())));
        for &id in metadata.partitions.keys() {
            self.partitions.entry(id).or_default();
        }
    }

    pub fn note_running(&mut self, server: ServerId, incarnation: Incarnation) {
        for partition in self.partitions.values_mut() {
            if partition.incarnations.get(&server).is_some_and(|&member| member != incarnation) {
                partition.successors.insert((server, incarnation));
            }
        }
    }

    /// Records a replica's `voters` and its members' `incarnations` as of the index `applied`, and
    /// checks the change. `has_replica` says whether a server is in that incarnation, and still has
    /// a replica of the partition. An old disk from another incarnation has another member's.
    pub fn observe(
        &mut self,
        id: PartitionId,
        applied: u64,
        voters: VoterSets,
        incarnations: impl FnOnce() -> BTreeMap<ServerId, Incarnation>,
        has_replica: impl Fn(ServerId, Incarnation) -> bool,
    ) -> Result<(), Breach> {
        let Some(partition) = self.partitions.get_mut(&id).filter(|p| p.applied < applied) else {
            return Ok(());
        };
        partition.applied = applied;
        let before = std::mem::replace(&mut partition.voters, voters);
        partition.was_redundant |= before.iter().any(|set| set.len() >= REPLICAS);
        let was_redundant = partition.was_redundant;
        let members = std::mem::replace(&mut partition.incarnations, incarnations());
        let PartitionVoters { incarnations, successors, .. } = partition;
        let has_changed = |(server, _): &_| members.get(server) != incarnations.get(server);
        let ended = Vec::from_iter(successors.extract_if(.., has_changed));
        let rebuilt = ended.iter().filter(|(server, new)| incarnations.get(server) == Some(new));
        let rebuilt = Vec::from_iter(rebuilt.map(|&(server, _)| server));
        let after = &self.partitions[&id].voters;
        if !was_redundant || before == *after {
            return Ok(());
        }
        let [old, new] = [&before, after].map(|sets| BTreeSet::from_iter(sets.iter().flatten()));
        let zone_count = BTreeSet::from_iter(new.iter().map(|server| &self.zones[server])).len();
        self.moves_within_zones += u64::from(new.len() > REPLICAS && zone_count == REPLICAS);

        let is_lost = |&&server: &&ServerId| {
            rebuilt.contains(&server) || !has_replica(server, members[&server])
        };
        let is_removal = new.len() < old.len() && old.difference(&new).all(is_lost);
        let mut replaced = old.iter().filter(|server| !after[after.len() - 1].contains(server));
        let is_repair = after.iter().all(|set| set.len() == REPLICAS)
            && replaced.any(|server| self.given_up.contains(server));
        let is_newly_fatal =
            |zone: &&_| self.survives(&before, zone) && !self.survives(after, zone);
        match self.zones.values().find(is_newly_fatal) {
            Some(zone) if !is_removal && !is_repair => Rule::ZonesStaySpread.broken(format!(
                "at index {applied}, partition {id} went from {before:?} to {after:?}, and so \
                 cannot survive the loss of zone {zone:?}; the zones are {:?}",
                self.zones
            )),
            _ => Ok(()),
        }
    }

    fn survives(&self, voters: &VoterSets, lost: &Option<String>) -> bool {
        let is_left = |server: &&ServerId| self.zones[server] != *lost;
        voters.iter().all(|set| 2 * set.iter().filter(is_left).count() > set.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether server 2, whose replica of incarnation 0 exists, may be rebuilt in incarnation `to`.
    fn may_rebuild(has_run_in: &[u64], to: u64) -> bool {
        let (id, servers) = (PartitionId(1), || (0..3).map(ServerId));
        let mut spread = ZoneSpread::default();
        spread.zones.extend(servers().map(|server| (server, Some(server.to_string()))));
        spread.partitions.entry(id).or_default();
        let members = |last| move || servers().zip([0, 0, last].map(Incarnation)).collect();
        spread.observe(id, 1, vec![servers().collect()], members(0), |_, _| true).unwrap();
        has_run_in.iter().for_each(|&run| spread.note_running(ServerId(2), Incarnation(run)));
        spread.observe(id, 2, vec![servers().take(2).collect()], members(to), |_, _| true).is_ok()
    }

    #[test]
    fn a_voter_whose_disk_is_back_may_be_rebuilt_only_on_a_disk_that_had_replaced_it() {
        assert!(may_rebuild(&[1, 0], 1));
        assert!(!may_rebuild(&[0], 1));
        assert!(!may_rebuild(&[1, 0], 0));
        assert!(!may_rebuild(&[1, 0], 2));
    }
}
