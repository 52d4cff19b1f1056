//! How the metadata carries on after its Raft group has been revived.
//!
//! The survivors' log may lack commands whose results other servers have heard by gossip, and acted
//! on. So the new leader's first command replaces the metadata with the newest copy that it can
//! find. A server that is down may have a newer one still. The version therefore leaps, so that
//! every copy from before the revival is older than any from after it.
//!
//! The metadata also records which partitions had no replica left to be revived from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, PartitionId};

use crate::command::Result;
use crate::{Metadata, PartitionOrigin, Rejection};

/// The bits of a version above these count the revivals.
const CHANGE_BITS: u32 = 32;

/// How many ids are skipped if a server may know of some that the newest copy does not.
const SKIPPED_IDS: u32 = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumption {
    /// How often the group has been revived.
    pub revivals: u32,
    pub newest: Arc<Metadata>,
    /// Whether every server was up, so that none has a newer copy.
    pub has_heard_all: bool,
}

impl Resumption {
    /// A survivor's log may end in commands that were never committed, and that the revival has `applied`
    /// all the same. They are kept only if the log has `passed` through the newest `copy`, and they begin
    /// no drop, which would delete data on a guess. Otherwise the copy is given a version that outbids them.
    pub fn new(
        revivals: u32,
        passed: &[Arc<Metadata>],
        applied: &Metadata,
        copy: &Metadata,
        has_heard_all: bool,
    ) -> Self {
        let follows_copy = passed.iter().any(|state| **state == *copy);
        let was_visible = |id| copy.collections.get(&id).is_some_and(|c| c.is_visible());
        let begins_a_drop = applied.dropping_collections().any(|(id, _)| was_visible(id));
        let mut newest = copy.clone();
        if !follows_copy || begins_a_drop {
            newest.version = copy.version.max(applied.version + 1);
        }
        Self { revivals, newest: Arc::new(newest), has_heard_all }
    }
}

impl Metadata {
    /// Whether this version is from after the group's revival with this number.
    pub fn follows_revival(&self, revivals: u32) -> bool {
        self.revivals() >= revivals
    }

    /// How many revivals this version is from after.
    pub fn revivals(&self) -> u32 {
        Self::revivals_before(self.version)
    }

    pub fn revivals_before(version: u64) -> u32 {
        (version >> CHANGE_BITS) as u32
    }

    /// Whether a `later` version is known not to descend from this one. Between two revivals, no id is
    /// given out twice. Before format 4 a revival may have gone uncounted.
    pub fn cannot_lead_to(&self, later: &Self) -> bool {
        let mut collections = later.collections.range(..CollectionId(self.next_id));
        let mut partitions = later.partitions.range(..PartitionId(self.next_id));
        let agrees = later.next_server >= self.next_server
            && later.next_id >= self.next_id
            && collections
                .all(|(id, c)| self.collections.get(id).is_some_and(|own| own.name == c.name))
            && partitions.all(|(id, p)| {
                self.partitions.get(id).is_some_and(|own| own.collection == p.collection)
            });
        !agrees && self.format >= FormatVersion::SAFEGUARDS && self.revivals() == later.revivals()
    }

    /// Whether a partition of a collection that clients can see here is missing from a `later` version.
    pub fn loses_partition_to(&self, later: &Self, id: PartitionId) -> bool {
        let [own, theirs] = [self, later].map(|metadata| {
            metadata.partitions.get(&id).and_then(|of| metadata.collections.get(&of.collection))
        });
        own.is_some_and(|own| own.is_visible() && theirs.is_none_or(|c| c.name != own.name))
    }

    /// How often a partition has lost all of its replicas.
    pub fn losses(&self, id: PartitionId) -> u32 {
        let origin = self.partitions.get(&id).and_then(|partition| partition.origin.as_ref());
        origin.map_or(0, |origin| origin.losses)
    }

    /// Several servers may find the same loss, and only the first of their commands counts.
    pub(crate) fn refound(&mut self, id: PartitionId, origin: PartitionOrigin) -> Result<()> {
        if origin.losses.checked_sub(1) != Some(self.losses(id)) {
            return Err(Rejection::OutOfOrder);
        }
        self.partition_mut(id)?.origin = Some(Arc::new(origin));
        Ok(())
    }

    pub(crate) fn resume(&mut self, resumption: Resumption) -> Result<()> {
        let Resumption { revivals, newest, has_heard_all } = resumption;
        if self.follows_revival(revivals) || newest.cluster != self.cluster {
            return Err(Rejection::OutOfOrder);
        }
        if newest.version > self.version {
            *self = Arc::unwrap_or_clone(newest);
        }
        self.version = self.version.max(u64::from(revivals) << CHANGE_BITS);
        if !has_heard_all {
            self.next_id = self.next_id.saturating_add(SKIPPED_IDS);
            self.next_server.0 = self.next_server.0.saturating_add(SKIPPED_IDS);
        }
        Ok(())
    }
}
