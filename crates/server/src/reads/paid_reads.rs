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
use trellis_types::payload::{MAX_REPLY_BYTES, MAX_STORED_BYTES};
use trellis_types::{CollectionId, PartitionId};

use super::PAYLOAD_COPIES;
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::service::Service;

/// Collections that agree in their ids modulo this share one estimate.
const ESTIMATES: usize = 256;
/// A read first pays for half as much again as the usual payloads, and for this much more.
const SLACK_BYTES: usize = 4 << 10;

/// The size that one point's payload has lately had, by collection.
pub struct UsualPayloads([AtomicUsize; ESTIMATES]);

impl Default for UsualPayloads {
    fn default() -> Self {
        Self([const { AtomicUsize::new(0) }; ESTIMATES])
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

impl PaidReads<'_> {
    /// `charge` grows by the memory of the points. It should be the one for all that the caller holds:
    /// a pool has room for any one charge, but not for any two.
    pub async fn read(&self, wanted: Wanted, charge: &mut Charge) -> Result<Read> {
        let Self { service, call, collection, bytes_per_point, pay_by } = *self;
        let (held, count) = (charge.bytes(), wanted.count());
        let price = |points, payloads| held + points * bytes_per_point + PAYLOAD_COPIES * payloads;
        let usual = &service.usual_payloads.0[collection.0 as usize % ESTIMATES];
        let most = MAX_REPLY_BYTES.min(count * MAX_STORED_BYTES);
        let mut allowed = most.min(SLACK_BYTES + count * usual.load(Relaxed) * 3 / 2);
        let reply = loop {
            let patience = pay_by.saturating_duration_since(Instant::now());
            charge.resize_yielding(price(count, allowed), patience).await?;
            let read = Operation::Read { wanted: wanted.clone(), most_payload_bytes: allowed };
            // The gateway goes on if the caller gives up, so the charge must last as long.
            let (handle, lent) = (service.handle.clone(), replace(charge, call.new_charge()));
            let reply;
            (reply, *charge) =
                call.detach(async move { (handle.operate(collection, read).await, lent) }).await?;
            match reply {
                Ok(reply) => break reply,
                Err(error) => {
                    charge.resize(held)?;
                    if error.code != ErrorCode::TooLarge || replace(&mut allowed, most) == most {
                        return Err(error);
                    }
                }
            }
        };
        let (points, unanswered) = match reply {
            WritePathReply::Found(points) => (points, Vec::new()),
            WritePathReply::FoundSome(points, unanswered) => (points, unanswered),
            _ => unreachable!("a read finds points"),
        };
        let payload_bytes: usize = points.iter().map(|point| point.payload.len()).sum();
        if let Some(mean) = payload_bytes.checked_div(points.len()) {
            usual.store(mean.max(usual.load(Relaxed) * 7 / 8), Relaxed);
        }
        charge.resize(charge.bytes().min(price(points.len(), payload_bytes)))?;
        Ok(Read { points, unanswered })
    }
}
