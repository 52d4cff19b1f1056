//! The directory of a sealed collection, which is worked out again from the records.
//!
//! The saved directories cannot be trusted after a revival, but each record names its id and its
//! version. So every partition reads its own records once, and sends each directory those of its
//! share. An id's vector is the one with the highest version, unless a directory that lost nothing
//! shows that the id was deleted. None of this is saved, since a sealed collection takes no writes.
//!
//! Each partition then asks the directories which of its records have lost, and discards those, so
//! that searches agree with gets.
//!
//! While ids are being handed over, the layout still names their former directories, but only the new
//! ones know which were deleted. So a partition first has its records *screened* by those.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_store::{Result, VectorIndex, directory_share};
use trellis_types::{Address, PartitionId, PointKey};

use super::Proposals;
use super::custodian::RevivalMessage;
use crate::context::WriteContext;
use crate::job::{Lane, Product};
use crate::message::ItemResponse;
use crate::state::{
    Directory, DirectoryEntry, InTransit, Ownership, PartitionCommand, PartitionState,
    for_each_record,
};
use crate::{IdPage, Output};

/// The most ids in one message.
const PAGE_IDS: usize = 1024;

/// Asks for the records whose ids are `first` or above, and in one of so many shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WantedRecords {
    share: usize,
    shares: usize,
    first: PointKey,
}

impl WantedRecords {
    /// Asking for these only seals the addressee.
    pub const NONE: Self = Self { share: 0, shares: 0, first: PointKey::FIRST };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordPage {
    pub records: Vec<(PointKey, DirectoryEntry)>,
    /// The first id of the next page, if there is one.
    next: Option<PointKey>,
    /// Whether the sender has lost all of its records.
    is_lost: bool,
    /// The first generation whose reassignments the sender may lack.
    misplaced_since: Option<u32>,
}

/// A directory's answer to a [`RecordPage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// The records of deleted ids, and of ids that have a later vector.
    pub unlisted: Vec<Address>,
    next: Option<PointKey>,
}

/// What one partition has. Both lists are ascending by id.
pub(crate) struct Holdings {
    records: Vec<(PointKey, DirectoryEntry)>,
    /// The ids that its saved directory lists.
    listed: Vec<PointKey>,
    in_transit: Vec<InTransit>,
}

pub(super) struct Relisting {
    /// Identifies the job that reads `holdings`.
    job: u64,
    is_reading: bool,
    holdings: Option<Holdings>,
    /// Among how many directories the ids of `found` were divided.
    shares: usize,
    found: BTreeMap<PointKey, DirectoryEntry>,
    /// For each partition that has answered, the first id of its next page, if it has one.
    next: BTreeMap<PartitionId, Option<PointKey>>,
    /// For each share of `holdings` that its directory has yet to judge in full, the next id.
    unjudged: BTreeMap<usize, PointKey>,
    /// The same for each new partition's share, while the layout does not count it as a directory.
    unscreened: BTreeMap<usize, PointKey>,
    /// The records of `holdings` that have been discarded since it was read.
    discarded: BTreeSet<Address>,
    /// Whether some partition has said that it is lost.
    is_partial: bool,
}

impl Relisting {
    pub fn new(cx: &mut WriteContext) -> Self {
        let (found, next, unjudged, unscreened, discarded) = Default::default();
        let (job, is_reading, is_partial) = (cx.number(), false, false);
        Self {
            job,
            is_reading,
            holdings: None,
            shares: 0,
            found,
            next,
            unjudged,
            unscreened,
            discarded,
            is_partial,
        }
    }

    pub fn gather_again(&mut self) {
        (self.found, self.next) = Default::default();
    }

    /// Starts whatever is missing, or asks for it again.
    pub fn ask(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        // An earlier layout may lack new partitions, which must screen the records first.
        if state.layout.version.generation < cx.topology.generation(state.layout.collection) {
            return;
        }
        // Gets depend on these records, and none may be answered while a replica that has yet to
        // apply the seal can still be searched.
        let has_settled = state.index.settled() >= state.applied;
        if self.holdings.is_none() && has_settled && !std::mem::replace(&mut self.is_reading, true)
        {
            let index = state.index.read().clone();
            // One that is not trusted is not read, so that a bad block in it holds nothing up.
            let directory = trusts_directory(state).then(|| state.directory.clone());
            let intents = state.protocol.intents.iter();
            let writing: Vec<_> = intents.map(|(&id, intent)| (id, !intent.is_delete)).collect();
            let (job, in_transit) = (self.job, state.ranges_in_transit());
            let read = move || {
                Product::Holdings(job, Holdings::read(&index, directory, &writing, in_transit))
            };
            cx.spawn(state.partition, Lane::Slow, read);
        }
        let shares = state.layout.directory_owners().len();
        if std::mem::replace(&mut self.shares, shares) != shares {
            self.gather_again();
            let is_untidy = state.protocol.revivals.tidied_shares != shares;
            self.unjudged =
                (0..shares).filter(|_| is_untidy).map(|share| (share, PointKey::FIRST)).collect();
            let new = shares..state.layout.partitions.len();
            self.unscreened =
                new.filter(|_| is_untidy).map(|share| (share, PointKey::FIRST)).collect();
        }
        self.unscreened.keys().for_each(|&share| self.ask_for_screening(cx, state, share));
        state.layout.partitions.iter().for_each(|&other| self.ask_of(cx, state, other));
        self.unjudged.keys().for_each(|&share| self.ask_for_verdict(cx, state, share));
    }

    pub fn handle_read(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        job: u64,
        holdings: Result<Holdings>,
    ) {
        if job == self.job {
            self.is_reading = false;
            let report = |error| cx.output(Output::Damaged { partition: state.partition, error });
            self.holdings = holdings.map_err(report).ok();
        }
    }

    pub fn handle_wanted(
        &self,
        cx: &mut WriteContext,
        state: &PartitionState,
        asker: PartitionId,
        wanted: WantedRecords,
    ) {
        if let Some(page) = self.page(state, wanted).filter(|_| self.unscreened.is_empty()) {
            RevivalMessage::Records(wanted, page).send(cx, state.partition, asker);
        }
    }

    fn page(&self, state: &PartitionState, wanted: WantedRecords) -> Option<RecordPage> {
        let Holdings { records, .. } = self.holdings.as_ref().filter(|_| wanted.shares > 0)?;
        let rest = &records[records.partition_point(|&(id, _)| id < wanted.first)..];
        let is_wanted = |&(id, entry): &(PointKey, DirectoryEntry)| {
            directory_share(id, wanted.shares) == wanted.share
                && !self.discarded.contains(&entry.address)
        };
        let mut rest = rest.iter().copied().filter(is_wanted);
        let records = rest.by_ref().take(PAGE_IDS).collect();
        let next = rest.next().map(|(id, _)| id);
        // No router leads to the cells of a generation that the metadata has lost.
        let is_ahead = state.layout_version().generation > state.layout.version.generation;
        let misplaced_since = is_ahead.then_some(0).or(state.misplaced_since(state.partition));
        Some(RecordPage { records, next, is_lost: state.is_lost(), misplaced_since })
    }

    pub fn handle_page(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        from: PartitionId,
        wanted: WantedRecords,
        page: RecordPage,
        proposals: &mut Proposals,
    ) {
        let Some(holdings) = &self.holdings else { return };
        if self.wanted_of(state, from) != Some(wanted) {
            return;
        }
        for (id, dir_entry) in page.records {
            if !holdings.shows_deleted(state, id, dir_entry) {
                let newest = self.found.entry(id).or_insert(dir_entry);
                *newest = std::cmp::max_by_key(*newest, dir_entry, |entry| entry.version);
            }
        }
        if let (Some(since), None) = (page.misplaced_since, page.next)
            && state.misplaced_since(from).is_none_or(|known| since < known)
        {
            proposals.push(PartitionCommand::Misplaced { partition: from, since });
        }
        self.is_partial |= page.is_lost;
        self.next.insert(from, page.next);
        self.ask_of(cx, state, from);
    }

    pub fn screen(
        &self,
        cx: &mut WriteContext,
        state: &PartitionState,
        asker: PartitionId,
        wanted: WantedRecords,
        page: RecordPage,
    ) {
        let Some(holdings) = &self.holdings else { return };
        let is_deleted = |&(id, entry): &_| holdings.shows_deleted(state, id, entry);
        let unlisted = page.records.into_iter().filter(is_deleted).map(|(_, e)| e.address);
        let verdict = Verdict { unlisted: unlisted.collect(), next: page.next };
        RevivalMessage::Screened(wanted, verdict).send(cx, state.partition, asker);
    }

    pub fn handle_screened(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        WantedRecords { share, first, .. }: WantedRecords,
        Verdict { unlisted, next }: Verdict,
        proposals: &mut Proposals,
    ) {
        if self.unscreened.get(&share) != Some(&first) {
            return;
        }
        self.discard(unlisted, proposals);
        self.unscreened.remove(&share);
        if let Some(next) = next {
            self.unscreened.insert(share, next);
            self.ask_for_screening(cx, state, share);
        }
    }

    fn ask_for_screening(&self, cx: &mut WriteContext, state: &PartitionState, share: usize) {
        let partitions = &state.layout.partitions;
        let wanted =
            WantedRecords { share, shares: partitions.len(), first: self.unscreened[&share] };
        if let Some((page, &to)) = self.page(state, wanted).zip(partitions.get(share)) {
            RevivalMessage::Screen(wanted, page).send(cx, state.partition, to);
        }
    }

    fn discard(&mut self, addresses: Vec<Address>, proposals: &mut Proposals) {
        if !addresses.is_empty() {
            self.discarded.extend(&addresses);
            proposals.push(PartitionCommand::Discard(addresses));
        }
    }

    pub fn judge(
        &self,
        cx: &mut WriteContext,
        state: &PartitionState,
        asker: PartitionId,
        wanted: WantedRecords,
        page: RecordPage,
    ) {
        let is_own = state.layout.partitions.get(wanted.share) == Some(&state.partition);
        if is_own && wanted.shares == self.shares && self.is_whole(state) {
            let has_lost = |(id, entry): &(PointKey, DirectoryEntry)| {
                self.found.get(id).is_none_or(|newest| newest.version > entry.version)
            };
            let unlisted = page.records.into_iter().filter(has_lost).map(|(_, e)| e.address);
            let verdict = Verdict { unlisted: unlisted.collect(), next: page.next };
            RevivalMessage::Judged(wanted, verdict).send(cx, state.partition, asker);
        }
    }

    pub fn handle_verdict(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        WantedRecords { share, shares, first }: WantedRecords,
        Verdict { unlisted, next }: Verdict,
        proposals: &mut Proposals,
    ) {
        if shares != self.shares || self.unjudged.get(&share) != Some(&first) {
            return;
        }
        self.discard(unlisted, proposals);
        self.unjudged.remove(&share);
        if let Some(next) = next {
            self.unjudged.insert(share, next);
            self.ask_for_verdict(cx, state, share);
        } else if self.unjudged.is_empty() {
            proposals.push(PartitionCommand::Tidied { shares });
        }
    }

    fn ask_for_verdict(&self, cx: &mut WriteContext, state: &PartitionState, share: usize) {
        // A tidied partition is searched, so it must first know which others have misplaced vectors.
        if !self.is_whole(state) {
            return;
        }
        let wanted = WantedRecords { share, shares: self.shares, first: self.unjudged[&share] };
        if let Some((page, &to)) = self.page(state, wanted).zip(state.layout.partitions.get(share))
        {
            RevivalMessage::Judge(wanted, page).send(cx, state.partition, to);
        }
    }

    pub fn locate(&self, state: &PartitionState, id: PointKey) -> ItemResponse {
        match state.layout.directory_owner(id) {
            owner if owner != state.partition => ItemResponse::Elsewhere(owner),
            _ if !self.is_whole(state) => ItemResponse::NotTaken,
            _ => ItemResponse::Located(self.found.get(&id).copied()),
        }
    }

    pub fn list(&self, state: &PartitionState, from: PointKey, shares: usize) -> ItemResponse {
        if shares != self.shares || !self.is_whole(state) {
            return ItemResponse::NotTaken;
        }
        let mut rest = self.found.range(from..).map(|(&id, _)| id);
        let ids = rest.by_ref().take(PAGE_IDS).collect();
        ItemResponse::Listed(IdPage { ids, next: rest.next(), is_partial: self.is_partial })
    }

    fn is_whole(&self, state: &PartitionState) -> bool {
        self.shares == state.layout.directory_owners().len()
            && state.layout.partitions.iter().all(|other| self.next.get(other) == Some(&None))
    }

    fn ask_of(&self, cx: &mut WriteContext, state: &PartitionState, other: PartitionId) {
        if let Some(wanted) = self.wanted_of(state, other) {
            RevivalMessage::WantRecords(wanted).send(cx, state.partition, other);
        }
    }

    fn wanted_of(&self, state: &PartitionState, other: PartitionId) -> Option<WantedRecords> {
        let share = state.layout.partitions.iter().position(|&own| own == state.partition)?;
        let first = self.next.get(&other).copied().unwrap_or(Some(PointKey::FIRST))?;
        Some(WantedRecords { share, shares: self.shares, first })
    }
}

/// Whether the partition was sealed with all of its own entries, so that its directory is right.
fn trusts_directory(state: &PartitionState) -> bool {
    state.protocol.revivals.seal.is_some_and(|seal| !seal.is_behind)
}

impl Holdings {
    /// Whether this directory has lost nothing, and knows that the record was deleted.
    fn shows_deleted(&self, state: &PartitionState, id: PointKey, record: DirectoryEntry) -> bool {
        trusts_directory(state)
            && match state.ownership(id) {
                // An id that was being inserted is listed, though any earlier vector of it was deleted.
                Ownership::Here => {
                    self.listed.binary_search(&id).is_err()
                        || state.version_being_inserted(id).is_some_and(|new| record.version < new)
                }
                Ownership::Elsewhere(owner) => self
                    .in_transit
                    .iter()
                    .any(|range| range.shows_deleted(owner, id, record.version)),
                Ownership::Coming(_) => false,
            }
    }

    /// Reads all of a partition's records and all of its directory, blocking on the disk. `writing`
    /// has the ids with an unfinished write, and whether each was to exist after it.
    fn read(
        index: &VectorIndex,
        directory: Option<Directory>,
        writing: &[(PointKey, bool)],
        in_transit: Vec<InTransit>,
    ) -> Result<Self> {
        let mut records = Vec::new();
        for_each_record(index, |id, entry| records.push((id, entry)))?;
        records.sort_unstable_by_key(|&(id, entry)| (id, entry.version));

        let (mut listed, mut next) = (Vec::new(), Some(PointKey::FIRST));
        while let Some((directory, from)) = directory.as_ref().zip(next) {
            let page = directory.page(from, writing.iter().copied()).read()?;
            listed.extend(page.ids);
            next = page.next;
        }
        Ok(Self { records, listed, in_transit })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_store::NoGate;
    use trellis_types::{Moment, ServerId};

    use super::*;
    use crate::Topology;

    #[test]
    fn no_records_are_read_to_be_given_out_until_the_metadatas_generation_is_loaded() {
        let state = PartitionState::empty(PartitionId(1));
        for (generation, is_reading) in [(0, true), (1, false)] {
            let cx = &mut WriteContext::new(ServerId(1), 1, Arc::new(NoGate));
            let generations = [(state.layout.collection, generation)].into();
            cx.topology.set_topology(Topology { generations, ..Topology::default() }, Moment::ZERO);
            let mut relisting = Relisting::new(cx);
            relisting.ask(cx, &state);
            assert_eq!(relisting.is_reading, is_reading);
        }
    }
}
