//! Gives one slab at a time new anchors, while writes to it go on.
//!
//! New codes need the vertices' records, which applying a command may not read. So the leader reads
//! them, and sends the codes through the log in pieces. A vertex that is inserted meanwhile gets its new
//! code at once. The slab changes in one step, when every live vertex has one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{AnchoredCode, Graph, SlabId};
use trellis_types::Address;

use super::{PartitionState, StateEvent};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reanchoring {
    /// The slab's first address.
    slab: Address,
    pub anchors: Arc<[f32]>,
    codes: BTreeMap<Address, AnchoredCode>,
}

impl Reanchoring {
    /// The live vertices that have no new code yet.
    pub fn uncoded(&self, graph: &Graph) -> impl Iterator<Item = Address> {
        let slab = graph.slab(SlabId::of(self.slab).0).into_iter();
        slab.flat_map(|slab| slab.live().map(|index| slab.id().address(index)))
            .filter(|address| !self.codes.contains_key(address))
    }

    pub(super) fn handle_inserted(&mut self, address: Address, point: &[f32]) {
        if SlabId::of(address).0 == SlabId::of(self.slab).0 {
            self.codes.insert(address, AnchoredCode::new(point, &self.anchors));
        }
    }
}

impl PartitionState {
    pub(super) fn begin_reanchoring(&mut self, slab: Address, anchors: Arc<[f32]>) {
        self.events.push(StateEvent::Reanchoring);
        self.protocol.reanchoring = Some(Reanchoring { slab, anchors, codes: BTreeMap::new() });
    }

    pub(super) fn recode(&mut self, codes: Vec<(Address, AnchoredCode)>) {
        self.events.push(StateEvent::Reanchoring);
        let Some(under_way) = &mut self.protocol.reanchoring else { return };
        for (address, code) in codes {
            // If the slot has a code, it was reused after the leader had read it.
            under_way.codes.entry(address).or_insert(code);
        }
        let is_whole = |it: &mut Reanchoring| it.uncoded(&self.index.read().graph).next().is_none();
        if let Some(mut whole) = self.protocol.reanchoring.take_if(is_whole) {
            let (id, _) = SlabId::of(whole.slab);
            let code = |index| whole.codes.remove(&id.address(index)).expect("it is whole");
            self.index.write().graph.reanchor(id, &whole.anchors, code);
            self.protocol.totals.reanchorings += 1;
            self.events.push(StateEvent::Reanchored(id));
        }
    }
}
