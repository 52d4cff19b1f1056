//! How items end: with a response, by timing out, or by being abandoned. A write that ends without
//! a response is reported as refused only if no server holds its request. Otherwise it may still
//! take effect, so its outcome is unknown.

use std::collections::BTreeSet;

use trellis_store::WholeRecord;
use trellis_types::{PartitionId, ServerId};

use super::Gateway;
use super::batch::Results;
use super::item::{Flow, PendingItem};
use crate::context::WriteContext;
use crate::request::AcceptedRequest;
use crate::{Error, Refusal, RequestId, StoredVector, WriteLayout, WriteOutcome};

impl Gateway {
    /// Stops waiting for servers that have just `failed`, and for directories that have no
    /// majority, so that clients are not kept waiting until their time-outs. The writes affected
    /// end as unknown, and reads that a failed server held are retried.
    pub fn abandon(&mut self, cx: &mut WriteContext, failed: &[ServerId]) {
        self.queues.iter_mut().for_each(|(id, queue)| queue.follow_leader(cx.topology.leader(id)));
        if failed.is_empty() && self.queues.iter().all(|(&id, _)| cx.topology.has_majority(id)) {
            return;
        }
        let is_hopeless = |item: &PendingItem| {
            let is_stranded = || !item.is_read() && !cx.topology.has_majority(item.awaited);
            item.held_by.is_some_and(|server| failed.contains(&server) || is_stranded())
        };
        let hopeless = self.items.iter().filter(|(_, item)| is_hopeless(item));
        for number in Vec::from_iter(hopeless.map(|(&number, _)| number)) {
            match self.items[&number].is_read() {
                true => self.retry(cx, number),
                false => self.end_write(cx, number, WriteOutcome::Unknown, None),
            }
        }
    }

    /// Ends every write as unknown, even one that has not been sent.
    pub fn disown_writes(&mut self, cx: &mut WriteContext) {
        let writes = self.items.iter().filter(|(_, item)| !item.is_read());
        for number in Vec::from_iter(writes.map(|(&number, _)| number)) {
            self.end_write(cx, number, WriteOutcome::Unknown, None);
        }
    }

    /// Gives up on the requests for a collection that is gone.
    pub fn forget(&mut self, cx: &mut WriteContext, layout: &WriteLayout) {
        let items = self.items.values().filter(|item| item.layout.collection == layout.collection);
        for request in items.map(|item| item.request).collect::<BTreeSet<_>>() {
            self.expire(cx, request);
        }
        self.payload_bytes.remove(&layout.collection);
        self.queues.retain(|partition| !layout.partitions.contains(partition));
    }

    /// Ends a request now, by ending each of its unfinished items.
    pub(super) fn expire(&mut self, cx: &mut WriteContext, request: RequestId) {
        for number in self.batches[&request].items.clone() {
            let Some(item) = self.items.get(&number) else { continue };
            if item.is_read() {
                let batch = self.batches.get_mut(&request).expect("an item has a batch");
                batch.give_up_read(item.awaited);
                self.end_get(cx, number, None);
            } else if item.held_by.is_some() {
                self.end_write(cx, number, WriteOutcome::Unknown, None);
            } else {
                self.refuse_late(cx, number);
            }
        }
    }

    /// Ends a read's items without a reply, so that it can be started again.
    pub(super) fn withdraw(&mut self, cx: &mut WriteContext, id: RequestId) -> AcceptedRequest {
        // The reply goes out when nothing is unfinished.
        self.batches.get_mut(&id).expect("an item has a batch").unfinished += 1;
        self.expire(cx, id);
        let request = self.batches.remove(&id).expect("it has not ended").request;
        self.deadlines.remove(&(request.deadline, id));
        request
    }

    /// Refuses a write that no server holds, and that has run out of time.
    pub(super) fn refuse_late(&mut self, cx: &mut WriteContext, number: u64) {
        let PendingItem { directory_owner: partition, setback, queued_at, .. } =
            self.items[&number];
        let queue = &self.queues[&partition];
        let election = queue.is_between_leaders(cx.now).then_some(Refusal::NoMajority(partition));
        let home = self.items.get_mut(&number).and_then(PendingItem::home_partition);
        let mut needed = home.into_iter().chain([partition]);
        let unnotarised =
            needed.find(|&of| cx.topology.awaits_notaries(of)).map(Refusal::NoMajority);
        let mut why = setback.or(election).or(unnotarised).unwrap_or(Refusal::Overloaded);
        if let Refusal::NoMajority(blamed) = why {
            // It is overload if the partition was saving other writes for most of this one's time.
            let saved_at = self.queues.of(blamed).saved_at;
            if saved_at - queued_at > cx.now - saved_at {
                why = Refusal::Overloaded;
            }
        }
        self.refuse(cx, number, why);
    }

    pub(super) fn refuse(&mut self, cx: &mut WriteContext, number: u64, why: Refusal) {
        self.end_write(cx, number, WriteOutcome::Refused(why), why.partition());
    }

    /// Ends a write. Its result names the partition `at`, or else its vector's home, or else the
    /// partition that it was waiting for.
    pub(super) fn end_write(
        &mut self,
        cx: &mut WriteContext,
        number: u64,
        outcome: WriteOutcome,
        at: Option<PartitionId>,
    ) {
        let item = self.items.get_mut(&number).expect("an item ends once");
        let partition = at.or_else(|| item.home_partition()).unwrap_or(item.awaited);
        let (request, id, layout) = (item.request, item.id, item.layout.clone());
        let batch = self.batches.get_mut(&request).expect("an item has a batch");
        if let Some(sequence) = batch.sequences.get_mut(&id) {
            sequence.record(number, (outcome, partition));
            self.begin_round(cx, request, &layout, id);
        }
        self.end(cx, number, |item, results| {
            if let Results::Written(outcomes) = results {
                outcomes.insert(item.id, (outcome, partition));
            }
        });
    }

    pub(super) fn end_get(
        &mut self,
        cx: &mut WriteContext,
        number: u64,
        record: Option<WholeRecord>,
    ) {
        self.end(cx, number, |&mut PendingItem { id, ref layout, awaited, .. }, results| {
            if let (Some(WholeRecord { vector, payload, .. }), Results::Found(found)) =
                (record, results)
            {
                let (vector, partition) = match vector.is_empty() {
                    true => (Vec::new(), awaited),
                    false => (layout.space.load(&vector), layout.owner(layout.home(&vector))),
                };
                found.insert(id, StoredVector { id, vector, payload, partition });
            }
        });
    }

    /// Ends a read with its record, and fails its whole request if the reply has grown too large.
    pub(super) fn take_record(&mut self, cx: &mut WriteContext, number: u64, record: WholeRecord) {
        let PendingItem { request, ref layout, .. } = self.items[&number];
        let usual = self.payload_bytes.entry(layout.collection).or_default();
        *usual = record.payload.len().max(*usual * 15 / 16);
        let batch = self.batches.get_mut(&request).expect("an item has a batch");
        batch.payload_bytes += record.payload.len();
        if batch.payload_bytes <= batch.most_payload_bytes {
            return self.end_get(cx, number, Some(record));
        }
        self.withdraw(cx, request);
        cx.reply(request, Err(Error::TooLarge));
    }

    /// Ends an item, calling `record` to add its result to the request's. Replies to the request if
    /// this was its last item.
    pub(super) fn end(
        &mut self,
        cx: &mut WriteContext,
        number: u64,
        record: impl FnOnce(&mut PendingItem, &mut Results),
    ) {
        let mut item = self.items.remove(&number).expect("an item ends once");
        *self.waiting_bytes.entry(item.flow()).or_default() -= item.bytes();
        self.queues.of(item.directory_owner).window.remove(&number);
        let request = item.request;
        let batch = self.batches.get_mut(&request).expect("an item has a batch");
        record(&mut item, &mut batch.results);
        batch.unfinished -= 1;
        if batch.unfinished == 0 {
            let batch = self.batches.remove(&request).expect("it was just seen");
            self.deadlines.remove(&(batch.request.deadline, request));
            let waiting = self.waiting_bytes.entry(Flow::of_writes(request));
            waiting.and_modify(|bytes| *bytes -= batch.sequence_bytes());
            if batch.is_reassign_batch {
                self.ended_reassignments.push((request, batch.unsaved()));
            } else {
                cx.reply(request, batch.into_reply());
            }
        }
    }
}
