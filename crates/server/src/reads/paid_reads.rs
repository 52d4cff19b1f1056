//! Reading points with memory that has been charged beforehand.
//!
//! How large the payloads are is known only once they have arrived. So a read pays for what its
//! collection's payloads have lately taken, and the gateway gives it up if more than that arrives. It
//! is then made again, having paid for the most that it can bring.

use std::mem::replace;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use trellis_api::{ErrorCode, Result};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{StoredVector, Wanted};
use trellis_types::payload::{MAX_CONTENT_BYTES, MAX_REPLY_BYTES, MAX_STORED_BYTES};
use trellis_types::{CollectionId, PartitionId};

use super::{PAYLOAD_COPIES, POINTS_PER_READ};
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::service::Service;

/// Collections that agree in their ids modulo this share one estimate.
const ESTIMATES: usize = 256;
/// A read first pays for this much more than it [expects](UsualPayloads::expected_bytes).
const SLACK_BYTES: usize = 4 << 10;

/// The size that one point's payload has lately had, by collection.
pub struct UsualPayloads([AtomicUsize; ESTIMATES]);

impl Default for UsualPayloads {
    fn default() -> Self {
        Self([const { AtomicUsize::new(0) }; ESTIMATES])
    }
}

impl UsualPayloads {
    fn of(&self, collection: CollectionId) -> &AtomicUsize {
        &self.0[collection.0 as usize % ESTIMATES]
    }

    /// What so many payloads are unlikely to exceed: half as much again as the usual.
    pub fn expected_bytes(&self, collection: CollectionId, count: usize) -> usize {
        MAX_REPLY_BYTES.min(count * self.of(collection).load(Relaxed) * 3 / 2)
    }

    /// Learns from the sizes of some payloads.
    pub fn note(&self, collection: CollectionId, sizes: impl ExactSizeIterator<Item = usize>) {
        let (usual, count) = (self.of(collection), sizes.len());
        let Some(mean) = sizes.sum::<usize>().checked_div(count) else { return };
        // Every search thread reads this, so it is written only if it is well off.
        let before = usual.load(Relaxed);
        if !(before * 7 / 8..=before).contains(&mean) {
            usual.store(mean.max(before * 7 / 8), Relaxed);
        }
    }
}

/// One call's reads of one collection.
pub struct PaidReads<'a> {
    pub service: &'a Service,
    pub call: &'a Call,
    pub collection: CollectionId,
    /// What each point takes beside its payload.
    pub bytes_per_point: usize,
    /// How long a read may wait for memory.
    pub pay_by: Instant,
}

pub struct Read {
    pub points: Vec<StoredVector>,
    /// The partitions that a read with limited patience gave up on.
    pub unanswered: Vec<PartitionId>,
}

/// A read, and the most bytes of payloads that it may bring.
pub struct Attempt {
    wanted: Wanted,
    allowed_bytes: usize,
}

impl PaidReads<'_> {
    /// Waits for memory, and reads. `charge` grows by the memory of the points. It should be the one for
    /// all that the caller holds: a pool has room for any one charge, but not for any two.
    pub async fn read(&self, wanted: Wanted, charge: &mut Charge) -> Result<Read> {
        let (held, mut attempt) = (charge.bytes(), self.first_attempt(wanted));
        loop {
            let patience = self.pay_by.saturating_duration_since(Instant::now());
            charge.resize_yielding(held + self.price(&attempt), patience).await?;
            let read = self.try_read(&mut attempt, charge).await;
            let points = read.iter().flatten().flat_map(|read| &read.points);
            let bytes = points.map(|it| self.bytes_per_point + PAYLOAD_COPIES * it.payload.len());
            charge.resize(charge.bytes().min(held + bytes.sum::<usize>()))?;
            if let Some(read) = read? {
                return Ok(read);
            }
        }
    }

    pub fn first_attempt(&self, wanted: Wanted) -> Attempt {
        let usual = self.service.usual_payloads.expected_bytes(self.collection, wanted.count());
        Attempt { allowed_bytes: most_bytes(&wanted).min(SLACK_BYTES + usual), wanted }
    }

    /// The memory that has to be charged for an attempt.
    pub fn price(&self, Attempt { wanted, allowed_bytes }: &Attempt) -> usize {
        wanted.count() * self.bytes_per_point + PAYLOAD_COPIES * allowed_bytes
    }

    /// Makes an attempt that `charge` has paid for. `None` if its payloads were larger than it allowed, in
    /// which case it now allows more.
    pub async fn try_read(
        &self,
        attempt: &mut Attempt,
        charge: &mut Charge,
    ) -> Result<Option<Read>> {
        let Self { service, call, collection, .. } = *self;
        let Attempt { wanted, allowed_bytes } = attempt;
        let read = Operation::Read { wanted: wanted.clone(), most_payload_bytes: *allowed_bytes };
        // The gateway goes on if the caller gives up, so the charge must last as long.
        let (handle, lent) = (service.handle.clone(), replace(charge, call.new_charge()));
        let reply;
        (reply, *charge) =
            call.detach(async move { (handle.operate(collection, read).await, lent) }).await?;
        let (points, unanswered) = match reply {
            Ok(WritePathReply::Found(points)) => (points, Vec::new()),
            Ok(WritePathReply::FoundSome(points, unanswered)) => (points, unanswered),
            Ok(_) => unreachable!("a read finds points"),
            Err(error)
                if error.code == ErrorCode::TooLarge && *allowed_bytes < most_bytes(wanted) =>
            {
                // Few payloads have so many stamps that they need the rest.
                let unstamped = MAX_REPLY_BYTES.min(wanted.count() * MAX_CONTENT_BYTES);
                let more = MAX_REPLY_BYTES.max(2 * *allowed_bytes).min(most_bytes(wanted));
                *allowed_bytes = if *allowed_bytes < unstamped { unstamped } else { more };
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        service.usual_payloads.note(collection, points.iter().map(|point| point.payload.len()));
        Ok(Some(Read { points, unanswered }))
    }
}

/// Callers count on a read of [`POINTS_PER_READ`] to succeed, and with their stamps those can pass a reply's limit.
fn most_bytes(wanted: &Wanted) -> usize {
    if wanted.count() <= POINTS_PER_READ {
        wanted.count() * MAX_STORED_BYTES
    } else {
        MAX_REPLY_BYTES
    }
}
