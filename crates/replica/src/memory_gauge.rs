//! How much memory a replica's index takes.
//!
//! Adding that up visits every slab, and a server wants it for all of its replicas at once. So a large
//! replica is measured ahead, in a turn of its own.

use std::time::Duration;

use trellis_store::VectorIndex;
use trellis_types::Moment;

use crate::context::WriteContext;
use crate::state::PartitionState;
use crate::upkeep::{Booking, Chore};

/// A replica of up to this many slots is measured whenever it is asked.
const SMALL_SLOTS: usize = 1 << 18;
const MEASURE_EVERY: Duration = Duration::from_secs(2);
const COST: Duration = Duration::from_micros(300);

#[derive(Default)]
pub(crate) struct MemoryGauge {
    bytes: Option<usize>,
    measure_at: Moment,
    booking: Booking,
}

impl MemoryGauge {
    pub fn bytes(&self, index: &VectorIndex) -> usize {
        self.bytes.unwrap_or_else(|| index.memory_bytes())
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        if cx.now >= self.measure_at {
            let index = state.index.read();
            let is_large = index.graph.counts().slots() > SMALL_SLOTS;
            if !is_large || cx.may_do(&mut self.booking, Chore::Survey, COST) {
                self.bytes = is_large.then(|| index.memory_bytes());
                self.measure_at = cx.now + MEASURE_EVERY;
            }
        }
    }
}
