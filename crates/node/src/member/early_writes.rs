//! Holds the writes that reach a server before it has heard from its peers.
//!
//! A server that starts counts every peer as down until their heartbeats have crossed, and would
//! refuse writes for want of a majority that is there. Clients come as soon as any one peer calls it
//! up. So writes wait until every partition has a majority in sight, or until the missing servers
//! have been silent for long enough to be taken for dead.
//!
//! A snapshot of the machine may hold these writes, and be run again with no clock to notice it by. See `passes`.
//! So none is made until the notaries know of this boot, which tells any later run that it is old.

use std::time::Duration;

use trellis_types::timing::SILENCE_TICKS;
use trellis_types::{CollectionId, Moment, PartitionId};

use super::MemberContext;
use crate::{Error, Operation, RequestId};

#[derive(Default)]
pub struct EarlyWrites {
    /// Each with its deadline, in order of arrival.
    held: Vec<(RequestId, CollectionId, Operation, Moment)>,
    ticks: u32,
    is_over: bool,
}

impl EarlyWrites {
    /// Passes an operation to the write path, unless it is a write that must wait.
    pub fn pass_or_hold(
        &mut self,
        cx: &mut MemberContext,
        id: RequestId,
        collection: CollectionId,
        operation: Operation,
        timeout: Duration,
    ) {
        if !self.is_over && matches!(operation, Operation::Write(_)) {
            self.held.push((id, collection, operation, cx.now + timeout));
        } else {
            cx.partitions.handle_request(id, collection, operation, timeout, cx.now);
        }
    }

    /// Ends the wait when it is time. Call it once the topology is up to date.
    pub fn poll(&mut self, cx: &mut MemberContext, is_tick: bool) {
        if self.is_over && self.held.is_empty() {
            return;
        }
        self.ticks += u32::from(is_tick);
        self.is_over |= self.ticks >= SILENCE_TICKS
            || cx.groups.is_boot_notarised()
                && cx.metadata.partitions.keys().all(|&id| has_majority_up(cx, id));
        // Before the run begins, the write path can only refuse a write or give it up.
        let may_pass = cx.groups.is_boot_notarised() || !cx.groups.has_begun_run();
        let is_due = |deadline| self.is_over && may_pass || deadline <= cx.now;
        let due = Vec::from_iter(self.held.extract_if(.., |(.., deadline)| is_due(*deadline)));
        for (id, collection, operation, deadline) in due {
            if may_pass {
                let timeout = deadline.max(cx.now) - cx.now;
                cx.partitions.handle_request(id, collection, operation, timeout, cx.now);
            } else {
                give_up(cx, id);
            }
        }
    }

    pub fn next_timeout(&self) -> Moment {
        self.held.iter().map(|&(.., deadline)| deadline).min().unwrap_or(Moment::NEVER)
    }

    /// Waits as after a restart. The server may have gone back to a snapshot, and made these writes already.
    pub fn begin_boot(&mut self, cx: &mut MemberContext) {
        std::mem::take(self).held.into_iter().for_each(|(id, ..)| give_up(cx, id));
    }

    pub fn fail_all(&mut self, cx: &mut MemberContext) {
        self.held.drain(..).for_each(|(id, ..)| cx.fail(id, Error::not_a_member()));
    }
}

fn give_up(cx: &mut MemberContext, id: RequestId) {
    cx.fail(id, Error::TimedOut("the write may have taken effect".into()));
}

fn has_majority_up(cx: &MemberContext, partition: PartitionId) -> bool {
    let voters = cx.metadata.voters(partition);
    2 * voters.iter().filter(|&&voter| cx.liveness.is_up(voter)).count() > voters.len()
}
