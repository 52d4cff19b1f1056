//! What clients ask of the write path. Each request gets exactly one
//! [`Output::Reply`](crate::Output::Reply), by the end of its time-out.

use std::sync::Arc;
use std::time::Duration;

use trellis_types::{CollectionId, Moment};

use super::Partitions;
use crate::check::Check;
use crate::{Error, RequestId, Write, WriteLayout, WritePathReply};

const MAX_CHECKS: usize = 16;

impl Partitions {
    pub fn write(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        writes: Vec<Write>,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.write(&mut this.cx, request, &layout, writes, now + timeout)
        });
    }

    /// Reads the vectors of these ids. Each id is read linearizably.
    pub fn get(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        ids: Vec<u64>,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.get(&mut this.cx, request, &layout, ids, now + timeout)
        });
    }

    /// Lists a page of ids, starting at `from`. The page has every id in its range that exists from
    /// the request until the reply, and none that is absent for all that time.
    pub fn list(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        from: u64,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.list(&mut this.cx, request, &layout, from, now + timeout);
            Ok(())
        });
    }

    /// Waits for the collection's backlogs to drain, and audits its graph.
    pub fn check(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            if this.checks.len() >= MAX_CHECKS {
                return Err(Error::Overloaded);
            }
            this.checks.push(Check::new(&mut this.cx, request, layout, now + timeout));
            Ok(())
        });
    }

    /// Whether a client's write or get has yet to be answered.
    pub fn has_requests(&self) -> bool {
        self.gateway.has_requests()
    }

    fn take(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        now: Moment,
        begin: impl FnOnce(&mut Self, Arc<WriteLayout>) -> Result<(), Error>,
    ) {
        self.cx.note_event(now);
        let layout = self.layouts.get(&collection).cloned().ok_or(Error::NoSuchCollection);
        if let Err(error) = layout.and_then(|layout| begin(self, layout)) {
            self.cx.reply(request, WritePathReply::Failed(error));
        }
    }
}
