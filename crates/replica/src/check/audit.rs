//! One replica's part in a check. Each function here reads a clone of the graph, in a background
//! job.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, Slab, SlabId, SlotState as Slot};
use trellis_store::{Located, Record, RecordHandle, Records, directory_share};
use trellis_types::Address;
use trellis_types::format::{FormatVersion, Since};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::CheckResult;
use super::targets::Gaps;
use crate::state::{DirectoryEntry, DirectorySummary};

/// Far more slots than are filled near one partition during a check.
const MOST_VACANT: usize = 1 << 20;

/// What a leader reports about its vertices. A slab is identified by the address of its first slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub live: u64,
    pub directory: DirectorySummary,
    pub unreachable: u64,
    pub slabs: Vec<SlabCensus>,
    /// The slabs that the partition's edges point into.
    pub targets: Vec<Address>,
    /// The checksum of the directory entries that its live records call for, up to the marks.
    pub checksum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SlabCensus {
    pub first: Address,
    /// The slots that store a vertex or a tombstone.
    pub occupied: Occupancy,
    /// If there are marks, the slots whose records are in the checksum.
    pub marked: Occupancy,
    /// If there are gaps, they stand for `occupied`.
    #[serde(with = "Since::<9>")]
    pub gaps: Option<Gaps>,
}

/// A bit for each slot of a slab.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Occupancy(Vec<u8>);

impl Occupancy {
    fn of(slab: &Slab) -> Self {
        let mut bits = Self(vec![0; slab.slots().div_ceil(8)]);
        (0..slab.slots())
            .filter(|&index| slab.state(index) != Slot::Free)
            .for_each(|it| bits.set(it));
        bits
    }

    pub fn slots(&self) -> usize {
        8 * self.0.len()
    }

    pub fn set(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }
}

/// A set of one slab's slots.
pub(super) trait Slots {
    fn holds(&self, index: usize) -> bool;
}

impl Slots for Occupancy {
    fn holds(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

/// The mark of each directory's watch, in the layout's order. A check at rest has none.
pub(super) struct Marks(pub Vec<u64>);

/// What a leader reports about its edges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EdgeTally {
    pub edges: u64,
    pub cross_edges: u64,
    pub dangling: u64,
    /// The targets of dangling edges, and how many each has. Some may have been filled since their census.
    pub vacant: BTreeMap<Address, u32>,
}

/// `rest` is the encoded state apart from the graph. `wanted` is set only if a census is.
pub(super) fn inventory(
    graph: Graph,
    rest: &[u8],
    wanted: Option<(Marks, DirectorySummary)>,
    records: Records,
    format: FormatVersion,
) -> trellis_store::Result<CheckResult> {
    let payloads = if records.are_extended() { records.payload_digest(&graph)? } else { 0 };
    let digest = xxh3_64_with_seed(rest, graph.digest() ^ payloads);
    let Some((Marks(marks), directory)) = wanted else {
        return Ok(CheckResult::Inventoried { digest, census: None });
    };
    let mut census = census(&graph, directory);
    let places = Vec::from_iter(graph.all_slabs().map(|slab| live_places(slab)));
    // While the clone lives, a write copies each slab that it changes.
    drop(graph);
    for (slab, places) in census.slabs.iter_mut().zip(places) {
        let slab_start = slab.first;
        let mut add = |&index: &u32, Record { id, revision: version, .. }: Record<'_>| {
            if !marks.is_empty() {
                if version > marks[directory_share(id, marks.len())] {
                    return;
                }
                slab.marked.set(index as usize);
            }
            let address = Address { slot: slab.first.slot + index, ..slab.first };
            census.checksum ^=
                DirectorySummary::checksum_of(id, DirectoryEntry { address, version });
        };
        let mut on_disk = Vec::new();
        for (index, place) in
            places.into_iter().flat_map(|(slots, first)| slots.map(u32::from).zip(first..=u32::MAX))
        {
            let address = Address { slot: slab_start.slot + index, ..slab_start };
            match records.locate(place).map(|record| records.with_mark(address, record)) {
                Some(Located::Memory(record)) => add(&index, record),
                Some(Located::Disk(handle)) => on_disk.push((index, handle)),
                None => {}
            }
        }
        RecordHandle::read_all(on_disk, &mut add)?;
        slab.gaps = Gaps::of(&slab.occupied).filter(|_| format >= FormatVersion::EVIDENCE);
        if slab.gaps.is_some() {
            slab.occupied = Occupancy::default();
        }
    }
    Ok(CheckResult::Inventoried { digest, census: Some(census) })
}

/// Each run of live slots whose records follow one another, with the place of its first. Most do, so this
/// is far smaller than a list of places, for which a full server has no room.
fn live_places(slab: &Slab) -> Box<[(Range<u16>, u32)]> {
    let mut runs = Vec::<(Range<u16>, u32)>::new();
    for index in (0..slab.slots()).filter(|&index| slab.state(index).is_live()) {
        let (slot, place) = (index as u16, slab.place(index));
        match runs.last_mut() {
            Some((slots, first))
                if slots.end == slot && first.checked_add(slots.len() as u32) == Some(place) =>
            {
                slots.end += 1
            }
            _ => runs.push((slot..slot + 1, place)),
        }
    }
    runs.into()
}

fn census(graph: &Graph, directory: DirectorySummary) -> Census {
    let targets: BTreeSet<_> = graph.all_slabs().flat_map(|slab| slab.dictionary()).collect();
    let count = |slab: &Slab| SlabCensus {
        first: slab.id().address(0),
        occupied: Occupancy::of(slab),
        marked: Occupancy::default(),
        gaps: None,
    };
    Census {
        live: graph.counts().live() as u64,
        directory,
        unreachable: graph.orphans().len() as u64,
        slabs: graph.all_slabs().map(|slab| count(slab)).collect(),
        targets: targets.into_iter().map(|slab| slab.address(0)).collect(),
        checksum: 0,
    }
}

/// Counts the graph's edges. `targets` or `gapped` has the occupancy of each slab in [`Census::targets`]. An edge
/// to any other slab was made after the census, and is not judged.
pub(super) fn tally(
    graph: &Graph,
    targets: &[(Address, Occupancy)],
    gapped: &[(Address, Gaps)],
) -> EdgeTally {
    let bits = targets.iter().map(|(first, bits)| (first, bits as &dyn Slots));
    let all = bits.chain(gapped.iter().map(|(first, gaps)| (first, gaps as &dyn Slots)));
    let targets = FxHashMap::from_iter(all.map(|(&first, slots)| (SlabId::of(first).0, slots)));
    let mut tally = EdgeTally::default();
    for slab in graph.all_slabs() {
        let describe = |target: SlabId| (!graph.holds(target.cell), targets.get(&target));
        let dictionary: Vec<_> = slab.dictionary().map(describe).collect();
        for edge in (0..slab.slots()).flat_map(|index| slab.edges(index)) {
            let (crosses, occupancy) = dictionary[edge.entry()];
            tally.edges += 1;
            tally.cross_edges += u64::from(crosses);
            if occupancy.is_some_and(|slots| !slots.holds(edge.index())) {
                tally.dangling += 1;
                if tally.vacant.len() < MOST_VACANT {
                    *tally.vacant.entry(slab.target(edge)).or_default() += 1;
                }
            }
        }
    }
    tally
}

#[cfg(test)]
mod tests {
    use trellis_graph::Neighbour;
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn an_edge_dangles_once_its_target_in_another_partition_is_freed() {
        let mut here = Graph::new(2, 4);
        let mut there = Graph::new(2, 4);
        let source = here.insert(CellId(0), &[0.0, 0.0], 0);
        let target = there.insert(CellId(1), &[1.0, 1.0], 0);
        here.link(source, &[Neighbour { address: target, distance: 2.0 }]);
        let count = |there: &Graph| {
            let slabs = census(there, DirectorySummary::default()).slabs.into_iter();
            let tally =
                tally(&here, &Vec::from_iter(slabs.map(|slab| (slab.first, slab.occupied))), &[]);
            (tally.edges, tally.cross_edges, tally.dangling)
        };

        there.tombstone(target);
        assert_eq!(count(&there), (1, 1, 0));
        there.free(target);
        assert_eq!(count(&there), (1, 1, 1));
    }
}
