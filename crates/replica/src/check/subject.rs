//! What a check has gathered about each partition, and the report that it makes of that.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use trellis_graph::SlabId;
use trellis_types::{Address, Moment, PartitionId, ServerId};

use super::audit::{Census, EdgeTally, SlabCensus, Slots};
use super::comparison::Comparison;
use crate::state::Changes;
use crate::{CheckStep, CheckSummary, WriteLayout};

#[derive(Default)]
pub(super) struct Subject {
    /// Its leader, or before format 10 the one that began its watch.
    pub leader: ServerId,
    pub comparison: Comparison,
    /// How many clients' writes its directory had begun when it drained.
    pub writes: u64,
    pub census: Option<Census>,
    pub tally: Option<EdgeTally>,
    /// When its tally, or after that its changes, were last asked for.
    pub asked: Option<Moment>,

    // The rest is for a check beside writes.
    pub mark: u64,
    pub is_aligned: bool,
    pub changes: Option<Changes>,
    /// Before format 10: a later leader, which takes the census and the tally, since a follower's might be out of date.
    pub successor: Option<ServerId>,
    /// How many entries that had once all partitions were audited. The watch must have seen them.
    pub final_entries: Option<u64>,
}

impl Subject {
    /// The server that is asked for the census and the tally.
    pub fn surveyor(&self) -> ServerId {
        self.successor.unwrap_or(self.leader)
    }

    /// Whether a watch that has seen so many entries has seen all that the audits may have.
    pub fn is_watched_to(&self, entries: u64) -> bool {
        self.successor.is_none() || self.final_entries.is_some_and(|it| entries >= it)
    }

    pub fn step(&self) -> CheckStep {
        match self {
            Self { tally: Some(_), .. } => CheckStep::Done,
            Self { census: Some(_), .. } => CheckStep::Counting,
            _ => CheckStep::Reading,
        }
    }
}

pub(super) struct Findings<'a> {
    pub layout: &'a WriteLayout,
    pub subjects: &'a BTreeMap<PartitionId, Subject>,
}

impl Findings<'_> {
    /// The census of the slab that begins at this address.
    pub fn slab(&self, first: Address) -> Option<&SlabCensus> {
        let owner = self.layout.owners.get(first.cell.0 as usize)?;
        let slabs = &self.subjects.get(owner)?.census.as_ref()?.slabs;
        slabs.get(slabs.binary_search_by_key(&first, |slab| slab.first).ok()?)
    }

    pub fn report(&self, beside_writes: bool) -> CheckSummary {
        let changes = || self.subjects.values().filter_map(|subject| subject.changes.as_ref());
        let filled = FxHashSet::from_iter(changes().flat_map(|changes| &changes.filled));
        let (mut report, mut listed, mut imbalance) = (CheckSummary::default(), 0, 0);
        for Subject { comparison, census, tally, changes, .. } in self.subjects.values() {
            if let Some(verdict) = comparison.verdict {
                report.diverged_replicas += verdict.diverged;
                report.uncompared_replicas += verdict.uncompared;
            }
            if let (Some(census), Some(tally)) = (census, tally) {
                listed += census.directory.count;
                imbalance ^= census.checksum;
                imbalance ^= changes.as_ref().map_or(census.directory.checksum(), |it| it.checksum);
                report.live += census.live;
                report.unreachable += census.unreachable;
                report.edges += tally.edges;
                report.cross_edges += tally.cross_edges;
                let excused = tally.vacant.iter().filter(|(target, _)| filled.contains(target));
                let excused = excused.map(|(_, &edges)| u64::from(edges)).sum();
                report.dangling += tally.dangling.saturating_sub(excused);
            }
        }
        for &(address, checksum) in changes().flat_map(|changes| &changes.removed) {
            let (slab, index) = SlabId::of(address);
            if self.slab(slab.address(0)).is_some_and(|slab| slab.marked.holds(index)) {
                imbalance ^= checksum;
            }
        }
        report.unlisted = (imbalance != 0).into();
        match beside_writes {
            true => report.awaiting_adoption = Some(std::mem::take(&mut report.unreachable)),
            false => report.unlisted = report.unlisted.max(report.live.abs_diff(listed)),
        }
        report
    }
}
