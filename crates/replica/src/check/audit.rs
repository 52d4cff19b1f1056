//! One replica's part in a check. Each function here reads a clone of the graph, in a background
//! job.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, Slab, SlabId, SlotState as Slot};
use trellis_store::{Located, Record, RecordHandle, Records};
use trellis_types::Address;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::CheckResult;
use crate::state::{DirectoryEntry, DirectorySummary};

/// What a leader reports about its vertices. A slab is identified by the address of its first slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub live: u64,
    /// How many ids the partition's directory lists.
    pub listed: u64,
    pub unreachable: u64,
    pub slabs: Vec<(Address, Occupancy)>,
    /// The slabs that the partition's edges point into.
    pub targets: Vec<Address>,
    /// The checksum of the partition's directory, exclusive-ored with that of the entries that its
    /// live records call for. Over all partitions these cancel.
    pub imbalance: Option<u64>,
}

/// A bit for each slot of a slab, set if the slot stores a vertex or a tombstone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Occupancy(Vec<u8>);

impl Occupancy {
    fn of(slab: &Slab) -> Self {
        let mut bits = vec![0; slab.slots().div_ceil(8)];
        for index in (0..slab.slots()).filter(|&index| slab.state(index) != Slot::Free) {
            bits[index / 8] |= 1 << (index % 8);
        }
        Self(bits)
    }

    fn holds(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

/// What a leader reports about its edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EdgeTally {
    pub edges: u64,
    pub cross_edges: u64,
    pub dangling: u64,
}

/// `rest` is the encoded state apart from the graph. `directory` is set only if a census is wanted.
pub(crate) fn inventory(
    graph: &Graph,
    rest: &[u8],
    directory: Option<DirectorySummary>,
    records: Records,
) -> trellis_store::Result<CheckResult> {
    let payloads = if records.are_extended() { records.payload_digest(graph)? } else { 0 };
    let digest = xxh3_64_with_seed(rest, graph.digest() ^ payloads);
    let Some(directory) = directory else {
        return Ok(CheckResult::Inventoried { digest, census: None });
    };
    let imbalance = Some(stored_checksum(graph, &records)? ^ directory.checksum());
    let census = Some(Census { imbalance, ..census(graph, directory.count) });
    Ok(CheckResult::Inventoried { digest, census })
}

/// The checksum that a directory of just this graph's live records would have. It reads them all.
fn stored_checksum(graph: &Graph, records: &Records) -> trellis_store::Result<u64> {
    let mut checksum = 0;
    let mut add = |&address: &Address, Record { id, revision: version, .. }: Record<'_>| {
        checksum ^= DirectorySummary::checksum_of(id, DirectoryEntry { address, version });
    };
    for slab in graph.all_slabs() {
        let mut on_disk = Vec::new();
        for index in (0..slab.slots()).filter(|&index| slab.state(index).is_live()) {
            let address = slab.id().address(index);
            match records.locate(slab.place(index)) {
                Some(Located::Memory(record)) => add(&address, record),
                Some(Located::Disk(handle)) => on_disk.push((address, handle)),
                None => {}
            }
        }
        RecordHandle::read_all(on_disk, &mut add)?;
    }
    Ok(checksum)
}

fn census(graph: &Graph, listed: u64) -> Census {
    let targets: BTreeSet<_> = graph.all_slabs().flat_map(|slab| slab.dictionary()).collect();
    let occupancy = |slab: &Slab| (slab.id().address(0), Occupancy::of(slab));
    Census {
        live: graph.counts().live() as u64,
        listed,
        unreachable: graph.orphans().len() as u64,
        slabs: graph.all_slabs().map(|slab| occupancy(slab)).collect(),
        targets: targets.into_iter().map(|slab| slab.address(0)).collect(),
        imbalance: None,
    }
}

/// Counts the graph's edges. `targets` has the occupancy of each slab in [`Census::targets`] that
/// exists. An edge to any other slab is dangling.
pub(crate) fn tally(graph: &Graph, targets: &[(Address, Occupancy)]) -> EdgeTally {
    let targets: FxHashMap<_, _> =
        targets.iter().map(|(first, occupancy)| (SlabId::of(*first).0, occupancy)).collect();
    let mut tally = EdgeTally::default();
    for slab in graph.all_slabs() {
        let describe = |target: &SlabId| (!graph.holds(target.cell), targets.get(target));
        let dictionary: Vec<_> = slab.dictionary().iter().map(describe).collect();
        for edge in (0..slab.slots()).flat_map(|index| slab.edges(index)) {
            let (crosses, occupancy) = dictionary[edge.entry()];
            tally.edges += 1;
            tally.cross_edges += u64::from(crosses);
            tally.dangling += u64::from(!occupancy.is_some_and(|slots| slots.holds(edge.index())));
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
        let count = |there: &Graph| tally(&here, &census(there, 0).slabs);

        there.tombstone(target);
        assert_eq!(count(&there), EdgeTally { edges: 1, cross_edges: 1, dangling: 0 });
        there.free(target);
        assert_eq!(count(&there), EdgeTally { edges: 1, cross_edges: 1, dangling: 1 });
    }
}
