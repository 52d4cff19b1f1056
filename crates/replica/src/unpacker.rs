//! Unpacks the slabs that are packed for only a few slots, while the server has the memory.
//!
//! Giving a slab other anchors packs it, as do a full memory and loading it after either. Searches of packed slabs
//! take a third longer. See journal/bug-518-packed-slabs.md.

use std::time::Duration;

use trellis_graph::SlabId;
use trellis_types::Moment;

use crate::context::WriteContext;
use crate::state::PartitionState;
use crate::upkeep::{Booking, Chore};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY_PER_SLAB: Duration = Duration::from_millis(3);
/// Searches wait while a slab is copied.
const COST: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct Unpacker {
    slabs: Vec<SlabId>,
    look_at: Moment,
    booking: Booking,
}

impl Unpacker {
    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        if self.slabs.is_empty() && cx.now >= self.look_at {
            let (graph, mut count) = (&state.index.read().graph, 0);
            let slabs = graph.all_slabs().inspect(|_| count += 1);
            self.slabs.extend(slabs.filter(|it| it.is_needlessly_packed()).map(|it| it.id()));
            self.look_at = cx.now + LOOK_EVERY + LOOK_EVERY_PER_SLAB * count;
        }
        let Some(&id) = self.slabs.last() else { return };
        // The leader packs slabs while any replica's server is full.
        if cx.spare_bytes < cx.work_bytes as u64 || cx.topology.has_memory(state.partition).is_err()
        {
            return self.slabs.clear();
        }
        if cx.may_do(&mut self.booking, Chore::Survey, COST) {
            self.slabs.pop();
            if state.index.read().graph.slab(id).is_some_and(|it| it.is_needlessly_packed()) {
                state.index.write().graph.unpack(id);
                cx.gate.open();
            }
            cx.resume_soon();
        }
    }
}
