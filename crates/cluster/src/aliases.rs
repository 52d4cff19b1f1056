//! Aliases: further names of collections, which can be switched from one collection to another.
//!
//! The replicas of an alias's collection vouch for a server's copy of the alias, so that using it needs
//! no majority of the metadata. A switch must first stop them, so it has three steps, as a drop has:
//!
//! 1. The metadata records the switch, at some version. The aliases keep their meaning.
//! 2. Each partition of their collections raises its *fence* to that version, and reports when that has
//!    settled. From then on it vouches for no copy that is older.
//! 3. With the last report the aliases change, all at once. Only then is the switch acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::{CollectionId, Fence, PartitionId};

use crate::command::Result;
use crate::{CollectionMetadata, Metadata, ProposalTicket, Rejection};

/// Every server has a copy of them all.
pub(crate) const MAX_ALIASES: usize = 4096;

/// For each alias, the collection that it is to stand for, or `None` to remove it.
pub type AliasChanges = BTreeMap<String, Option<CollectionId>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aliases {
    pub targets: BTreeMap<String, CollectionId>,
    /// The switches under way, by the version that recorded each. No two have an alias in common.
    pub switches: BTreeMap<u64, AliasSwitch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AliasSwitch {
    pub ticket: ProposalTicket,
    pub changes: AliasChanges,
    /// The partitions that have yet to raise their fences.
    pub unfenced: BTreeSet<PartitionId>,
}

impl Aliases {
    pub fn is_switching(&self, alias: &str) -> bool {
        self.switches.values().any(|switch| switch.changes.contains_key(alias))
    }

    /// Fails if any of these aliases has another meaning, or is about to.
    pub fn check(&self, assumed: &AliasChanges) -> Result<()> {
        let holds = |(alias, id): (&String, &Option<CollectionId>)| {
            self.targets.get(alias) == id.as_ref() && !self.is_switching(alias)
        };
        assumed.iter().all(holds).then_some(()).ok_or(Rejection::BeingSwitched)
    }

    pub(crate) fn takes(&self, name: &str) -> bool {
        self.targets.contains_key(name) || self.is_switching(name)
    }
}

impl Metadata {
    /// The collection that a name or an alias stands for, even if it is being dropped.
    pub fn meaning_of(&self, name: &str) -> Option<(CollectionId, &CollectionMetadata)> {
        match self.aliases.targets.get(name) {
            Some(&id) => Some((id, self.collections.get(&id)?)),
            None => self.published_as(name),
        }
    }

    /// The collection whose replicas can vouch for this name. They cannot tell when a switch has ended.
    pub fn known_as(&self, name: &str) -> Option<(CollectionId, &CollectionMetadata)> {
        self.meaning_of(name).filter(|_| !self.aliases.is_switching(name))
    }

    /// An alias that will stand for this collection once the switches under way have ended, unless the
    /// collection is being dropped. A switch away from it does not count, since that waits for its partitions.
    pub fn lasting_alias_of(&self, id: CollectionId) -> Option<&str> {
        let Aliases { targets, switches } = &self.aliases;
        self.collections.get(&id).filter(|collection| collection.is_visible())?;
        let staying =
            targets.iter().find(|&(alias, &to)| to == id && !self.aliases.is_switching(alias));
        let mut changes = switches.values().flat_map(|switch| &switch.changes);
        let coming = changes.find(|&(_, &to)| to == Some(id)).map(|(alias, _)| alias);
        staying.map(|(alias, _)| alias).or(coming).map(String::as_str)
    }

    /// Whether a lease that was held with this fence proves that this copy was then right about `name`,
    /// and about the fields of its collection.
    pub fn is_vouched_for(&self, name: &str, fence: Fence) -> bool {
        let is_fenced_out = self.version < fence.version;
        // A partition that the copy lacks may be newer than a switch, and so never have been fenced.
        let known = self.partitions.get(&fence.partition).zip(self.known_as(name));
        !is_fenced_out
            && known.is_some_and(|(partition, (id, _))| self.head_of(partition.collection) == id)
    }

    pub(crate) fn begin_switch(
        &mut self,
        ticket: ProposalTicket,
        mut changes: AliasChanges,
    ) -> Result<()> {
        for (alias, target) in &changes {
            target.iter().try_for_each(|&id| self.visible_collection_mut(id).map(drop))?;
            if self.collections.values().any(|collection| collection.name == *alias) {
                return Err(Rejection::NameTaken);
            }
            if self.aliases.is_switching(alias) {
                return Err(Rejection::BeingSwitched);
            }
        }
        let Aliases { targets, switches } = &self.aliases;
        changes.retain(|alias, target| targets.get(alias) != target.as_ref());
        let named =
            switches.values().flat_map(|switch| switch.changes.keys()).chain(changes.keys());
        if targets.len() + named.filter(|&alias| !targets.contains_key(alias)).count() > MAX_ALIASES
        {
            return Err(Rejection::TooManyAliases);
        }
        let former = BTreeSet::from_iter(changes.keys().filter_map(|alias| targets.get(alias)));
        let unfenced = former.into_iter().flat_map(|&id| self.partitions_of_family(id)).collect();
        self.aliases.switches.insert(self.version + 1, AliasSwitch { ticket, changes, unfenced });
        Ok(())
    }

    pub(crate) fn note_fenced(&mut self, version: u64, partitions: &[PartitionId]) {
        if let Some(switch) = self.aliases.switches.get_mut(&version) {
            partitions.iter().for_each(|partition| _ = switch.unfenced.remove(partition));
        }
    }

    /// Ends the switches that wait for nothing more. A collection that is gone takes with it its aliases,
    /// and any switch to it.
    pub(crate) fn end_switches(&mut self) {
        let Aliases { targets, switches } = &mut self.aliases;
        let exists = |id: &CollectionId| self.collections.contains_key(id);
        targets.retain(|_, id| exists(id));
        switches.retain(|_, switch| switch.changes.values().flatten().all(exists));
        for switch in switches.values_mut() {
            switch.unfenced.retain(|id| self.partitions.contains_key(id));
        }
        let ended = switches.extract_if(.., |_, switch| switch.unfenced.is_empty());
        for (alias, target) in ended.flat_map(|(_, switch)| switch.changes) {
            match target {
                Some(id) => targets.insert(alias, id),
                None => targets.remove(&alias),
            };
        }
    }
}
