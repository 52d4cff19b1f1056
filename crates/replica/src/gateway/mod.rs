//! The gateway: how any server takes a client's writes and gets.
//!
//! Each id of a request becomes an item, which goes to the leader of the id's directory. A write
//! is sent again only after a definite "not taken", so it takes effect at most once. One that times
//! out is refused if no server holds it, and unknown otherwise. A get changes nothing, so it is
//! simply repeated.
//!
//! This file accepts requests and handles responses. `sending` sends items to leaders, `ending` ends
//! items and replies to clients, and `sequence` orders the writes of an id that is repeated.

mod batch;
mod ending;
mod item;
mod sending;
mod sequence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use trellis_search::has_room;
use trellis_types::payload::PayloadRef;
use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{CollectionId, Moment, PartitionId, PointKey};

use self::batch::{RequestBatch, Results};
pub(crate) use self::item::Listing;
use self::item::{Flow, ItemTask, PendingItem, UpsertMode};
use self::sending::{Congestion, DirectoryQueue};
use self::sequence::Sequence;
use crate::by_partition::ByPartition;
use crate::context::WriteContext;
use crate::leader::{Misplaced, ReassignBatch};
use crate::message::{ItemResponse, Reader};
use crate::request::{AcceptedRequest, OWN_KEY};
use crate::state::DirectoryEntry;
use crate::window::SharedWindows;
use crate::{Error, IdPage, Refusal, RequestId, Wanted, Write, WriteLayout, WriteOutcome};

/// Once writes take this much memory, new ones are refused, unless their key has few. So are gets.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// A write does not begin in the last quarter of its time, or in this much if that is less.
const MAX_TIME_TO_FINISH: Duration = LONGEST_ELECTION.saturating_mul(2);
const REASSIGN_BATCH_TIMEOUT: Duration = LONGEST_ELECTION.saturating_mul(2);

/// What a request has to do for each of its ids.
type Tasks = BTreeMap<PointKey, ItemTask>;

/// The gateway's queues hold the numbers of items. An item that ends stays in its queue, and is
/// skipped when it reaches the front.
#[derive(Default)]
pub(crate) struct Gateway {
    batches: BTreeMap<RequestId, RequestBatch>,
    items: BTreeMap<u64, PendingItem>,
    /// The memory that items take.
    waiting_bytes: BTreeMap<Flow, usize>,
    queues: ByPartition<DirectoryQueue>,
    congestion: BTreeMap<PartitionId, Congestion>,
    /// The upserts that wait for their collections' late frames.
    unframed: Option<Congestion>,
    deadlines: BTreeSet<(Moment, RequestId)>,
    /// When each read that has been sent is to be retried if it has no answer, soonest first.
    repeats: BTreeSet<(Moment, u64)>,
    /// The items that each server holds, counted by the vectors that go to it or may come back.
    windows: SharedWindows,
    /// How large each collection's payloads have lately been, which is what a read is expected to bring.
    payload_bytes: BTreeMap<CollectionId, usize>,
    /// The reassignment batches that have ended, each with the ids whose reassignments were not
    /// saved.
    ended_reassignments: Vec<(RequestId, Vec<PointKey>)>,
}

impl Gateway {
    /// Starts a batch of writes. Several writes of one id form a [`Sequence`].
    pub fn write(&mut self, cx: &mut WriteContext, request: AcceptedRequest, writes: Vec<Write>) {
        let (request_id, mut tasks) = (request.id, Tasks::new());
        let (ids, is_empty) = (writes.iter().map(Write::id).collect(), writes.is_empty());
        let mut repeated = BTreeMap::<PointKey, Vec<ItemTask>>::new();
        // Each vector is freed once it has its stored form, so that the batch is never held twice.
        for write in writes {
            let task = match &write {
                Write::Upsert { id, vector, payload }
                | Write::Merge { id, vector, payload }
                | Write::Guarded { id, vector, payload, .. } => {
                    match request.layout.space.store(vector) {
                        Ok(bytes) => ItemTask::Upsert {
                            vector: bytes.into(),
                            payload: payload.clone(),
                            home: None,
                            from: None,
                            mode: UpsertMode::of(&write),
                        },
                        Err(why) => {
                            return cx
                                .reply(request_id, Err(Error::Invalid(format!("id {id}: {why}"))));
                        }
                    }
                }
                Write::Edit { edit, only_if, .. } => ItemTask::Edit(edit.clone(), only_if.clone()),
                Write::Versioned { write, .. } => ItemTask::Versioned(write.clone()),
                Write::Delete { .. } => ItemTask::Delete,
                Write::Sync { .. } => ItemTask::Sync,
                Write::Doubt { .. } => ItemTask::Doubt,
                Write::SetPayload { change, .. } => ItemTask::SetPayload(change.clone()),
            };
            if let Some(earlier) = tasks.insert(write.id(), task) {
                repeated.entry(write.id()).or_default().push(earlier);
            }
        }
        let mut batch = RequestBatch::new(request, ids, Results::Written(FxHashMap::default()));
        for (id, mut own) in repeated {
            own.extend(tasks.remove(&id));
            batch.sequences.insert(id, Sequence::new(own));
        }
        // Under overload the request is started and at once expired, so that each item is refused.
        // An error for the whole call would make the client try another server.
        let overloaded = self.has_its_share_of_writes(Flow::of_writes(request_id))
            && !cx.askers.contains_key(&request_id);
        self.start(cx, batch, tasks);
        // An empty request has been answered already.
        if overloaded && !is_empty {
            self.expire(cx, request_id);
        }
    }

    pub fn read(
        &mut self,
        cx: &mut WriteContext,
        mut request: AcceptedRequest,
        wanted: Wanted,
        most_payload_bytes: usize,
    ) {
        let gets = self.waiting_bytes.iter().filter(|(flow, _)| matches!(flow, Flow::Gets(_)));
        let (used, own) = (gets.map(|(_, bytes)| bytes).sum(), Flow::Gets(request.id.key()));
        if !has_room(used, MAX_WAITING_BYTES, |much| self.holds(own, much)) {
            return cx.reply(request.id, Err(Error::Overloaded));
        }
        let mut unanswered = None;
        if let Wanted::PointsWithin(_, patience) = wanted {
            request.deadline = request.deadline.min(cx.now + patience);
            unanswered = Some(Vec::new());
        }
        let peeks = unanswered.is_some();
        let (ids, tasks) = match wanted {
            Wanted::Points(ids) | Wanted::PointsWithin(ids, _) => {
                let task = || if peeks { ItemTask::Peek } else { ItemTask::Get };
                ids.into_iter().map(|id| (id, (id, task()))).unzip()
            }
            Wanted::Payloads(hits) => {
                let task = |(id, PayloadRef { address, revision })| {
                    (id, (id, ItemTask::Payload(DirectoryEntry { address, version: revision })))
                };
                hits.into_iter().map(task).unzip()
            }
        };
        let batch = RequestBatch::new(request, ids, Results::Found(FxHashMap::default()));
        self.start(cx, RequestBatch { unanswered, most_payload_bytes, ..batch }, tasks);
    }

    /// Asks every directory for its ids from `from` on, and merges their pages.
    pub fn list(&mut self, cx: &mut WriteContext, request: AcceptedRequest, listing: Listing) {
        let directories = request.layout.directory_owners();
        let task = |&directory| ItemTask::List { directory, listing, shares: directories.len() };
        let tasks = (0..).map(PointKey::integer).zip(directories.iter().map(task)).collect();
        let results = Results::Listed(IdPage::default());
        self.start(cx, RequestBatch::new(request, Vec::new(), results), tasks);
    }

    /// Sends the reassignments of one of this server's leaders, as if they were a client's upserts.
    pub fn reassign(
        &mut self,
        cx: &mut WriteContext,
        ReassignBatch { request, layout, reassignments }: ReassignBatch,
    ) {
        let task = |Misplaced { id, dir_entry, vector, has_payload, home }| {
            (
                id,
                ItemTask::Upsert {
                    vector,
                    payload: Bytes::new(),
                    home: Some(home),
                    from: Some((dir_entry, has_payload)),
                    mode: UpsertMode::Replace,
                },
            )
        };
        let tasks = reassignments.into_iter().map(task).collect();
        let request = AcceptedRequest {
            id: request,
            layout,
            deadline: cx.now + REASSIGN_BATCH_TIMEOUT,
            siblings: Vec::new(),
        };
        let batch = RequestBatch::new(request, Vec::new(), Results::Written(FxHashMap::default()));
        self.start(cx, RequestBatch { is_reassign_batch: true, ..batch }, tasks);
    }

    pub fn has_requests(&self) -> bool {
        self.batches.values().any(|batch| !batch.is_reassign_batch)
    }

    pub fn take_ended_reassignments(&mut self) -> Vec<(RequestId, Vec<PointKey>)> {
        std::mem::take(&mut self.ended_reassignments)
    }

    pub fn set_layout(&mut self, cx: &mut WriteContext, layout: &Arc<WriteLayout>) {
        let own =
            self.items.values_mut().filter(|item| item.layout.collection == layout.collection);
        let mut outdated_lists = BTreeMap::new();
        for item in own {
            item.set_layout(layout.clone());
            if let ItemTask::List { listing, shares, .. } = item.task
                && shares != layout.directory_owners().len()
            {
                outdated_lists.insert(item.request, listing);
            }
        }
        for (request, listing) in outdated_lists {
            let request = AcceptedRequest { layout: layout.clone(), ..self.withdraw(cx, request) };
            self.list(cx, request, listing);
        }
    }

    /// A batch is taken whole, so one can pass the limit by far, and would leave no reserve. So while the
    /// limit is passed, each key that writes still has an equal share of it.
    fn has_its_share_of_writes(&self, own: Flow) -> bool {
        let waiting = self.waiting_bytes.iter().filter(|(flow, _)| flow.is_of_writes());
        let held = || waiting.clone().map(|(_, &bytes)| bytes).filter(|&bytes| bytes > 0);
        held().sum::<usize>() >= MAX_WAITING_BYTES
            && self.holds(own, MAX_WAITING_BYTES / held().count())
    }

    fn holds(&self, flow: Flow, bytes: usize) -> bool {
        self.waiting_bytes.get(&flow).is_some_and(|&held| held >= bytes)
    }

    fn start(&mut self, cx: &mut WriteContext, mut batch: RequestBatch, tasks: Tasks) {
        let AcceptedRequest { id: request, ref layout, deadline, .. } = batch.request;
        if tasks.is_empty() && batch.sequences.is_empty() {
            return cx.reply(request, batch.into_reply());
        }
        let span = deadline - cx.now;
        batch.take_by = cx.now + (span - (span / 4).min(MAX_TIME_TO_FINISH));
        let (layout, mut repeated) =
            (layout.clone(), Vec::from_iter(batch.sequences.keys().copied()));
        if !repeated.is_empty() {
            let flow = Flow::of_writes(request);
            *self.waiting_bytes.entry(flow).or_default() += batch.sequence_bytes();
        }
        self.deadlines.insert((deadline, request));
        assert!(self.batches.insert(request, batch).is_none(), "request ids must be distinct");
        for (id, task) in tasks {
            let number = cx.number();
            self.add_item(cx.now, request, &layout, id, (number, task));
        }
        repeated.sort_unstable();
        repeated.into_iter().for_each(|id| self.begin_round(cx, request, &layout, id));
    }

    /// Queues the next writes of an id that is repeated in its request, if it is their turn.
    fn begin_round(
        &mut self,
        cx: &mut WriteContext,
        request: RequestId,
        layout: &Arc<WriteLayout>,
        id: PointKey,
    ) {
        let batch = self.batches.get_mut(&request).expect("the request is under way");
        let sequence = batch.sequences.get_mut(&id).expect("the id is repeated");
        for item in sequence.next_round(cx.entry_pace.stretch(), || cx.number()) {
            self.add_item(cx.now, request, layout, id, item);
        }
    }

    fn add_item(
        &mut self,
        now: Moment,
        request: RequestId,
        layout: &Arc<WriteLayout>,
        id: PointKey,
        (number, task): (u64, ItemTask),
    ) {
        let batch = self.batches.get_mut(&request).expect("the request is under way");
        let awaited = match task {
            ItemTask::List { directory, .. } => directory,
            // A server that is a generation behind may not know the cell. It then asks a partition
            // that has no such record, and the search is repeated.
            ItemTask::Payload(at) => {
                *layout.owners.get(at.address.cell.0 as usize).unwrap_or(&layout.partitions[0])
            }
            _ => layout.directory_owner(id),
        };
        let mut item = PendingItem {
            request,
            layout: layout.clone(),
            id,
            task,
            directory_owner: awaited,
            queued_at: now,
            take_by: batch.take_by,
            held_by: None,
            awaited,
            setback: None,
            timeouts: 0,
        };
        if item.is_read() {
            item.take_by = batch.request.deadline;
        }
        *self.waiting_bytes.entry(item.flow()).or_default() += item.bytes();
        self.queues.of(item.directory_owner).of(item.flow()).push_back(number);
        self.items.insert(number, item);
        batch.items.push(number);
        batch.unfinished += 1;
    }

    /// Handles a response to the item with this number.
    pub fn handle_response(&mut self, cx: &mut WriteContext, number: u64, response: ItemResponse) {
        let Some(item) = self.items.get_mut(&number) else { return };
        match (response, item.is_read()) {
            (ItemResponse::Saved(partition), false) => {
                self.queues.of(item.directory_owner).saved_at = cx.now;
                self.queues.of(partition).saved_at = cx.now;
                self.end_write(cx, number, WriteOutcome::Saved, Some(partition))
            }
            // A leader whose files are damaged transfers its leadership within a tick, so the retry
            // should reach a sound replica.
            (ItemResponse::Refused(why @ Refusal::Unreadable(_)), false) => {
                item.setback = Some(why);
                self.retry(cx, number);
            }
            (ItemResponse::Refused(Refusal::Unreadable(partition)), true)
                if item.request.key() == OWN_KEY =>
            {
                self.end(cx, number, |_, results| {
                    *results = Results::Failed(Error::Damaged(partition))
                })
            }
            (ItemResponse::Refused(why), false) => self.refuse(cx, number, why),
            (ItemResponse::Stalled, false) => {
                self.end_write(cx, number, WriteOutcome::Unknown, None)
            }
            (ItemResponse::Listed(page), true) => self.end(cx, number, |_, results| {
                if let Results::Listed(merged) = results {
                    merged.merge(page);
                }
            }),
            (ItemResponse::Located(None), true) => self.end_get(cx, number, None),
            (ItemResponse::Located(Some(dir_entry)), true) => {
                item.fetch(cx, Reader::Get(number), dir_entry)
            }
            (ItemResponse::Contested(dir_entry), true) => {
                item.fetch(cx, Reader::Contested(number), dir_entry)
            }
            (ItemResponse::Fetched(Some(record)), true) => self.take_record(cx, number, record),
            (ItemResponse::Fetched(None), true) if matches!(item.task, ItemTask::Payload(_)) => {
                self.end_get(cx, number, None)
            }
            (ItemResponse::Elsewhere(owner), _) => self.redirect(cx, number, owner),
            (ItemResponse::NotTaken, _)
            | (ItemResponse::Refused(_) | ItemResponse::Fetched(None), true) => {
                self.retry(cx, number)
            }
            (response, _) => tracing::warn!(?response, "ignoring a response that does not fit"),
        }
    }

    pub fn poll(&mut self, cx: &mut WriteContext) {
        while let Some(&(_, request)) = self.deadlines.first().filter(|(at, _)| cx.due(*at)) {
            self.expire(cx, request);
        }
        self.send_items(cx);
    }
}
