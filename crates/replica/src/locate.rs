//! Looks ids up for a search, in any replica of their directory that has a lease.
//!
//! An entry that the directory lists is of a write that has finished. It may be out of date, which the replica that
//! stores the record will notice. Nothing later checks an absence, so that must be certain. An insert's first step
//! leaves once its intent has settled, or is on every voter's disk. So an id is absent only if a voter has neither
//! an entry nor an intent for it, even in the part of its log that it has yet to apply.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use trellis_consensus::Groups;
use trellis_store::InlineGrantors;
use trellis_types::payload::PayloadRef;
use trellis_types::{Moment, PartitionId, PointKey};

use crate::state::{
    DirectoryEntry, DirectoryLookup, DirectoryTable, Ownership, PartitionCommand, PartitionState,
};

/// A replica with more unapplied entries is too far behind to go through them.
const MOST_UNAPPLIED: usize = 256;
/// Decoding this much of them is quicker than waking a thread for it.
const FEW_UNAPPLIED_BYTES: usize = 32 << 10;

/// What one replica had in RAM of some ids at one moment. Any thread can [finish](Self::finish) the lookups.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lookups {
    /// They must confirm the replica's lease before an id counts as absent.
    pub grantors: InlineGrantors,
    known: Vec<(PointKey, Option<DirectoryEntry>)>,
    on_disk: Vec<PointKey>,
    table: Option<Arc<DirectoryTable>>,
    /// Those that are not this directory's, and those that are being inserted.
    unsure: Vec<PointKey>,
    /// `None` if the replica cannot show an id to be absent.
    unapplied: Option<Vec<Bytes>>,
}

/// The ids to look up in each of some directories.
pub type IdsByDirectory = Vec<(PartitionId, Vec<PointKey>)>;

/// The ids that are in neither list are absent.
#[derive(Debug, Default, PartialEq)]
pub struct Locations {
    pub listed: Vec<(PointKey, PayloadRef)>,
    /// Only a leader can tell what has become of these.
    pub unsure: Vec<PointKey>,
}

impl Lookups {
    /// `None` if the replica has no lease.
    pub(crate) fn begin(
        state: &PartitionState,
        groups: &Groups,
        ids: Vec<PointKey>,
        now: Moment,
    ) -> Option<Self> {
        if !state.index.is_searchable(now) {
            return None;
        }
        let unapplied =
            groups.unapplied(state.partition).filter(|_| groups.keeps_vote(state.partition));
        let unapplied = unapplied.map(|all| Vec::from_iter(all.take(MOST_UNAPPLIED).cloned()));
        let mut lookups = Self {
            grantors: state.index.inline_grantors(),
            unapplied: unapplied.filter(|entries| entries.len() < MOST_UNAPPLIED),
            ..Self::default()
        };
        for id in ids {
            let is_new = state.protocol.intents.get(&id).is_some_and(|it| it.old.is_none());
            if is_new || state.is_sealed() || !matches!(state.ownership(id), Ownership::Here) {
                lookups.unsure.push(id);
                continue;
            }
            match state.directory.lookup(id) {
                DirectoryLookup::Known(entry) => lookups.known.push((id, entry)),
                DirectoryLookup::OnDisk(table) => {
                    lookups.on_disk.push(id);
                    lookups.table = Some(table);
                }
            }
        }
        Some(lookups)
    }

    /// Whether finishing needs no disk, and little work beside that for each id.
    pub fn is_quick(&self) -> bool {
        self.table.as_ref().is_none_or(|table| table.has_copy())
            && self.unapplied.iter().flatten().map(Bytes::len).sum::<usize>() <= FEW_UNAPPLIED_BYTES
    }

    /// Blocks, unless it [is quick](Self::is_quick).
    pub fn finish(self) -> Locations {
        let Self { mut known, on_disk, table, mut unsure, unapplied, .. } = self;
        match table.map(|table| table.find_all(&on_disk)) {
            Some(Ok(entries)) => known.extend(on_disk.into_iter().zip(entries)),
            // The leader reports the damage, if it has that too.
            _ => unsure.extend(on_disk),
        }
        let begun = std::cell::LazyCell::new(|| ids_written_by(&unapplied?));
        let mut listed = Vec::with_capacity(known.len());
        for (id, entry) in known {
            match entry {
                Some(DirectoryEntry { address, version: revision }) => {
                    listed.push((id, PayloadRef { address, revision }))
                }
                None if begun.as_ref().is_some_and(|begun| !begun.contains(&id)) => {}
                None => unsure.push(id),
            }
        }
        Locations { listed, unsure }
    }
}

/// `None` if one of the entries is not the write path's.
fn ids_written_by(entries: &[Bytes]) -> Option<BTreeSet<PointKey>> {
    let mut ids = BTreeSet::new();
    for entry in entries {
        for command in PartitionCommand::decode_entry(entry).ok()? {
            if let PartitionCommand::Intend { id, .. } = command {
                ids.insert(id);
            }
        }
    }
    Some(ids)
}

#[cfg(test)]
mod tests {
    use trellis_types::ServerId;

    use super::*;
    use crate::message::ItemTicket;

    #[test]
    fn an_id_is_absent_only_if_a_voters_unapplied_entries_do_not_write_it() {
        let (ids, mut entry) = ([1, 2].map(PointKey::integer), Vec::new());
        let intent = PartitionCommand::Intend {
            ticket: ItemTicket { gateway: ServerId(1), number: 1 },
            id: ids[1],
            old: None,
            new: None,
            is_reassignment: false,
            coalesced_in: BTreeSet::new(),
            grave: None,
            remains: Bytes::new(),
            is_mixing: false,
        };
        intent.encode(&mut entry);
        let unsure = |unapplied| {
            let known = ids.map(|id| (id, None)).into();
            Lookups { known, unapplied, ..Lookups::default() }.finish().unsure
        };
        assert_eq!(unsure(Some(Vec::new())), ids[..0]);
        assert_eq!(unsure(Some(vec![entry.into()])), ids[1..]);
        assert_eq!(unsure(None), ids);
    }
}
