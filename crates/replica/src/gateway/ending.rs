//! How errands end: by a verdict, by running out of time, or by being given up. A write that ends
//! without a verdict is refused only if no server holds it.

use std::collections::BTreeSet;

use trellis_types::{PartitionId, ServerId};

use super::Gateway;
use super::batch::Results;
use super::errand::Errand;
use crate::context::Context;
use crate::{Error, Found, Layout, Outcome, Refusal, RequestId};

impl Gateway {
    /// Stops waiting for the servers that have just `failed`, and for directories that have no
    /// majority, so that clients can get on with other things.
    pub fn abandon(&mut self, cx: &mut Context, failed: &[ServerId]) {
        if failed.is_empty() && self.lanes.keys().all(|&id| cx.atlas.has_majority(id)) {
            return;
        }
        let is_hopeless = |errand: &Errand| {
            let is_stranded = || !errand.is_read() && !cx.atlas.has_majority(errand.awaited);
            errand.holder.is_some_and(|holder| failed.contains(&holder) || is_stranded())
        };
        let hopeless = self.errands.iter().filter(|(_, errand)| is_hopeless(errand));
        for (number, is_read) in hopeless.map(|(&n, e)| (n, e.is_read())).collect::<Vec<_>>() {
            match is_read {
                true => self.retry(cx, number),
                false => self.end_write(cx, number, Outcome::Unknown, None),
            }
        }
    }

    /// Gives up on the requests for a collection that is gone.
    pub fn forget(&mut self, cx: &mut Context, layout: &Layout) {
        let errands = self.errands.values().filter(|e| e.layout.collection == layout.collection);
        for request in errands.map(|errand| errand.request).collect::<BTreeSet<_>>() {
            self.expire(cx, request);
        }
        self.lanes.retain(|partition, _| !layout.partitions.contains(partition));
    }

    /// Ends a request now, whatever its errands are doing.
    pub(super) fn expire(&mut self, cx: &mut Context, request: RequestId) {
        for number in self.batches[&request].errands.clone() {
            let Some(errand) = self.errands.get(&number) else { continue };
            if errand.is_read() {
                let batch = self.batches.get_mut(&request).expect("an errand has a batch");
                batch.results = Results::Failed(Error::Unavailable(errand.awaited));
                self.end_get(cx, number, None);
            } else if errand.holder.is_some() {
                self.end_write(cx, number, Outcome::Unknown, None);
            } else {
                self.refuse_late(cx, number);
            }
        }
    }

    /// Refuses a write that no server holds, and that has run out of time.
    pub(super) fn refuse_late(&mut self, cx: &mut Context, number: u64) {
        let Errand { registrar: partition, setback, .. } = self.errands[&number];
        let between_leaders = self.lanes[&partition].is_between_leaders(cx.now);
        let why =
            if between_leaders { Refusal::NoMajority(partition) } else { Refusal::Overloaded };
        self.end_write(cx, number, Outcome::Refused(setback.unwrap_or(why)), None);
    }

    pub(super) fn end_write(
        &mut self,
        cx: &mut Context,
        number: u64,
        outcome: Outcome,
        partition: Option<PartitionId>,
    ) {
        let partition = match outcome {
            Outcome::Refused(why) => why.partition(),
            Outcome::Saved | Outcome::Unknown => partition,
        };
        self.end(cx, number, |errand, results| {
            let partition = partition.or_else(|| errand.owner()).unwrap_or(errand.awaited);
            if let Results::Written(outcomes) = results {
                outcomes.insert(errand.id, (outcome, partition));
            }
        });
    }

    pub(super) fn end_get(&mut self, cx: &mut Context, number: u64, stored: Option<&[u8]>) {
        self.end(cx, number, |Errand { id, layout, .. }, results| {
            if let (Some(stored), Results::Found(found)) = (stored, results) {
                let vector = layout.space.load(stored);
                let partition = layout.owner(layout.home(stored));
                found.insert(*id, Found { id: *id, vector, partition });
            }
        });
    }

    /// Has an errand `record` its result, and replies if it was the last of its request.
    pub(super) fn end(
        &mut self,
        cx: &mut Context,
        number: u64,
        record: impl FnOnce(&mut Errand, &mut Results),
    ) {
        let mut errand = self.errands.remove(&number).expect("an errand ends once");
        self.waiting_bytes[errand.class() as usize] -= errand.bytes();
        self.lanes.entry(errand.registrar).or_default().window.remove(&number);
        let request = errand.request;
        let batch = self.batches.get_mut(&request).expect("an errand has a batch");
        record(&mut errand, &mut batch.results);
        batch.unfinished -= 1;
        if batch.unfinished == 0 {
            let batch = self.batches.remove(&request).expect("it was just seen");
            self.deadlines.remove(&(batch.deadline, request));
            if batch.is_shipment {
                self.shipped.push((request, batch.unsaved()));
            } else {
                cx.reply(request, batch.into_reply());
            }
        }
    }
}
