//! The memory of a reply that is gathered from many searches or reads.
//!
//! None of it is freed before the last of those has ended, so they must not have to wait for it. Once
//! it is large it therefore leaves the pool, and is claimed from what the process has to spare.

use std::time::Duration;

use trellis_api::Result;

use crate::gateway::call::{Call, UNCLAIMED_BYTES, no_room};
use crate::gateway::connections::Charge;
use crate::host::memory::Claim;

/// This much is charged, and any more is claimed in steps of this size.
const STEP_BYTES: usize = 1 << 20;

pub struct ReplyMemory {
    bytes: usize,
    charge: Charge,
    claim: Claim,
}

impl ReplyMemory {
    pub fn of(call: &Call) -> Self {
        let charge = call.new_charge();
        Self { bytes: 0, claim: charge.memory().empty_claim(), charge }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds `more` bytes, or fails and stays as it was.
    pub fn grow(&mut self, more: usize) -> Result<()> {
        let bytes = self.bytes + more;
        let charged_bytes = match bytes {
            ..=STEP_BYTES => bytes,
            _ => match self.claim.grow_to(bytes.next_multiple_of(STEP_BYTES) as u64) {
                Ok(()) => 0,
                // A full server still has its pool.
                Err(_) if bytes <= UNCLAIMED_BYTES => bytes,
                Err(spare_bytes) => return Err(no_room(bytes, spare_bytes)),
            },
        };
        self.charge.resize(charged_bytes).map(|()| self.bytes = bytes)
    }

    /// Lets as many bytes be added later at no cost.
    pub fn shrink(&mut self, less: usize) {
        self.bytes = self.bytes.saturating_sub(less);
    }

    /// Waits until the pool has room for the encoded reply, which would otherwise cost its connection.
    pub async fn leave_with(mut self, call: &Call, patience: Duration) -> Result<()> {
        if self.charge.resize(self.bytes).is_err() {
            // The body and the reads are done with, and others may be waiting for their part of the pool.
            drop(call.take_charge());
            self.charge.resize_yielding(self.bytes, patience).await?;
        }
        call.keep(self.charge);
        call.keep_claim(self.claim);
        Ok(())
    }
}
