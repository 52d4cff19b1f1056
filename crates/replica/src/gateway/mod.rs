//! The gateway: how any server takes a client's writes and gets.
//!
//! Each id of a request becomes an errand, which goes to the leader of the id's directory. A write
//! is sent again only after a definite "not taken", so it takes effect at most once. One that times
//! out is refused if no server holds it, and unknown otherwise. A get changes nothing, so it is
//! simply repeated.

mod batch;
mod errand;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use self::batch::{Batch, Results};
use self::errand::{Errand, Task};
use crate::context::Context;
use crate::leader::{Misplaced, Shipment};
use crate::message::{Backlog, Note, Order, Ticket, Verdict};
use crate::state::Listing;
use crate::{Error, Found, IdPage, Layout, Outcome, Refusal, RequestId, Write};

/// Once errands take this much memory, new requests are turned away.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// How many orders one directory's leader may hold from this gateway.
const WINDOW: usize = 128;
/// Routing a vector takes some microseconds, and other work waits for the turn to end.
const ERRANDS_PER_TURN: usize = 256;
/// The pause before trying again a partition that is between leaders.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A get that has had no answer for this long starts again.
const GET_PATIENCE: Duration = Duration::from_millis(500);
/// Word of congestion lapses unless it is repeated, in case word of its end is lost.
const CONGESTION_LAPSES: Duration = Duration::from_secs(1);
const SHIPMENT_TIMEOUT: Duration = Duration::from_secs(4);

/// The errands for one directory.
#[derive(Default)]
struct Lane {
    waiting: VecDeque<u64>,
    /// The errands that the present leader holds.
    window: BTreeSet<u64>,
    leader: Option<ServerId>,
    paused_until: Moment,
}

/// The upserts that wait for one partition's wiring to catch up.
#[derive(Default)]
struct Congestion {
    until: Moment,
    held: Vec<u64>,
}

/// Queues hold errands by number, and skip those that have finished meanwhile.
#[derive(Default)]
pub(crate) struct Gateway {
    batches: BTreeMap<RequestId, Batch>,
    errands: BTreeMap<u64, Errand>,
    waiting_bytes: usize,
    lanes: BTreeMap<PartitionId, Lane>,
    congestion: BTreeMap<PartitionId, Congestion>,
    deadlines: BTreeSet<(Moment, RequestId)>,
    /// When each get that was sent is to start again, soonest first.
    repeats: VecDeque<(Moment, u64)>,
    /// The shipments that have ended, and the ids whose moves were not saved.
    shipped: Vec<(RequestId, Vec<u64>)>,
}

impl Gateway {
    /// Of several writes to one id only the last is sent, and the others share its outcome. That
    /// is the same as their taking effect in order with no time between them.
    pub fn write(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        layout: &Arc<Layout>,
        writes: Vec<Write>,
        deadline: Moment,
    ) -> Result<(), Error> {
        let task = |write: &Write| match write {
            Write::Upsert { id, vector } => match layout.space.store(vector) {
                Ok(stored) => {
                    Ok((*id, Task::Upsert { vector: stored.into(), home: None, from: None }))
                }
                Err(why) => Err(Error::Invalid(format!("id {id}: {why}"))),
            },
            Write::Delete { id } => Ok((*id, Task::Delete)),
        };
        let tasks = writes.iter().map(task).collect::<Result<_, _>>()?;
        let ids = writes.iter().map(Write::id).collect();
        let batch = Batch::new(ids, Results::Written(FxHashMap::default()), deadline);
        let overloaded = self.waiting_bytes >= MAX_WAITING_BYTES;
        self.start(cx, request, layout, batch, tasks);
        if overloaded {
            self.expire(cx, request);
        }
        Ok(())
    }

    pub fn get(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        layout: &Arc<Layout>,
        ids: Vec<u64>,
        deadline: Moment,
    ) -> Result<(), Error> {
        if self.waiting_bytes >= MAX_WAITING_BYTES {
            return Err(Error::Overloaded);
        }
        let tasks = ids.iter().map(|&id| (id, Task::Get)).collect();
        let batch = Batch::new(ids, Results::Found(FxHashMap::default()), deadline);
        self.start(cx, request, layout, batch, tasks);
        Ok(())
    }

    pub fn list(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        layout: &Arc<Layout>,
        from: u64,
        deadline: Moment,
    ) {
        let (directories, shares) = (layout.registrars().iter(), layout.registrars().len());
        let tasks = (0..).zip(directories.map(|&directory| Task::List { directory, from, shares }));
        let batch = Batch::new(Vec::new(), Results::Listed(IdPage::default()), deadline);
        self.start(cx, request, layout, batch, tasks.collect());
    }

    pub fn ship(&mut self, cx: &mut Context, Shipment { request, layout, moves }: Shipment) {
        let task = |Misplaced { id, listing, vector, home }| {
            (id, Task::Upsert { vector, home: Some(home), from: Some(listing) })
        };
        let tasks: BTreeMap<_, _> = moves.into_iter().map(task).collect();
        let results = Results::Written(FxHashMap::default());
        let batch = Batch::new(Vec::new(), results, cx.now + SHIPMENT_TIMEOUT);
        self.start(cx, request, &layout, Batch { is_shipment: true, ..batch }, tasks);
    }

    pub fn has_requests(&self) -> bool {
        self.batches.values().any(|batch| !batch.is_shipment)
    }

    pub fn take_shipped(&mut self) -> Vec<(RequestId, Vec<u64>)> {
        std::mem::take(&mut self.shipped)
    }

    pub fn set_layout(&mut self, layout: &Arc<Layout>) {
        let own = self.errands.values_mut().filter(|e| e.layout.collection == layout.collection);
        own.for_each(|errand| errand.set_layout(layout.clone()));
    }

    fn start(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        layout: &Arc<Layout>,
        mut batch: Batch,
        tasks: BTreeMap<u64, Task>,
    ) {
        if tasks.is_empty() {
            return cx.reply(request, batch.into_reply());
        }
        let take_by = cx.now + (batch.deadline - cx.now) * 3 / 4;
        for (id, task) in tasks {
            let awaited = match task {
                Task::List { directory, .. } => directory,
                _ => layout.registrar(id),
            };
            let (number, layout) = (cx.number(), layout.clone());
            let errand = Errand {
                request,
                layout,
                id,
                task,
                registrar: awaited,
                take_by,
                holder: None,
                awaited,
            };
            self.waiting_bytes += errand.bytes();
            self.lanes.entry(errand.registrar).or_default().waiting.push_back(number);
            self.errands.insert(number, errand);
            batch.errands.push(number);
        }
        batch.unfinished = batch.errands.len();
        self.deadlines.insert((batch.deadline, request));
        assert!(self.batches.insert(request, batch).is_none(), "request ids must be distinct");
    }

    pub fn handle_congestion(
        &mut self,
        cx: &mut Context,
        partition: PartitionId,
        backlog: Backlog,
    ) {
        let now = cx.now;
        let until = |level| if backlog >= level { now + CONGESTION_LAPSES } else { now };
        self.congestion.entry(partition).or_default().until = until(Backlog::Congested);
        cx.atlas.set_busy(partition, until(Backlog::Busy));
    }

    pub fn handle_verdict(&mut self, cx: &mut Context, number: u64, verdict: Verdict) {
        let Some(errand) = self.errands.get_mut(&number) else { return };
        match (verdict, errand.is_get()) {
            (Verdict::Saved(partition), false) => {
                self.end_write(cx, number, Outcome::Saved, Some(partition));
            }
            (Verdict::Refused(why), false) => {
                self.end_write(cx, number, Outcome::Refused(why), None)
            }
            (Verdict::Stalled, false) => self.end_write(cx, number, Outcome::Unknown, None),
            (Verdict::Listed(page), true) => self.end(cx, number, |_, results| {
                if let Results::Listed(merged) = results {
                    merged.merge(page);
                }
            }),
            (Verdict::Located(None), true) => self.end_get(cx, number, None),
            (Verdict::Located(Some(listing)), true) => fetch(cx, number, errand, listing),
            (Verdict::Fetched(Some(stored)), true) => self.end_get(cx, number, Some(&stored)),
            (Verdict::Elsewhere(registrar), _) => self.redirect(cx, number, registrar),
            (Verdict::NotTaken, _) | (Verdict::Refused(_) | Verdict::Fetched(None), true) => {
                self.retry(cx, number);
            }
            (verdict, _) => tracing::warn!(?verdict, "ignoring a verdict that does not fit"),
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(&(_, request)) = self.deadlines.first().filter(|(at, _)| cx.due(*at)) {
            self.expire(cx, request);
        }
        while let Some((_, number)) = self.repeats.pop_front_if(|(at, _)| cx.due(*at)) {
            self.retry(cx, number);
        }
        for (_, ended) in self.congestion.extract_if(.., |_, congestion| cx.due(congestion.until)) {
            for number in ended.held.into_iter().rev() {
                if let Some(errand) = self.errands.get(&number) {
                    self.lanes.entry(errand.registrar).or_default().waiting.push_front(number);
                }
            }
        }
        let busy = self.lanes.iter().filter(|(_, l)| !l.waiting.is_empty() || !l.window.is_empty());
        let busy: Vec<_> = busy.map(|(&partition, _)| partition).collect();
        let share = ERRANDS_PER_TURN.div_ceil(busy.len().max(1));
        for partition in busy {
            self.follow_leader(cx, partition);
            self.drain_lane(cx, partition, share);
        }
    }

    /// Stops waiting for the servers that have just `failed`, and for directories that have no
    /// majority, so that clients can get on with other things.
    pub fn abandon(&mut self, cx: &mut Context, failed: &[ServerId]) {
        if failed.is_empty() && self.lanes.keys().all(|&id| cx.atlas.has_majority(id)) {
            return;
        }
        let is_hopeless = |errand: &Errand| {
            let is_stranded = || !errand.is_get() && !cx.atlas.has_majority(errand.awaited);
            errand.holder.is_some_and(|holder| failed.contains(&holder) || is_stranded())
        };
        let hopeless = self.errands.iter().filter(|(_, errand)| is_hopeless(errand));
        for (number, is_get) in hopeless.map(|(&n, e)| (n, e.is_get())).collect::<Vec<_>>() {
            match is_get {
                true => self.retry(cx, number),
                false => self.end_write(cx, number, Outcome::Unknown, None),
            }
        }
    }

    /// Gives up on the requests for a collection that is gone.
    pub fn forget(&mut self, cx: &mut Context, layout: &Layout) {
        let of = |collection: CollectionId| move |e: &&Errand| e.layout.collection == collection;
        let errands = self.errands.values().filter(of(layout.collection));
        for request in errands.map(|errand| errand.request).collect::<BTreeSet<_>>() {
            self.expire(cx, request);
        }
        self.lanes.retain(|partition, _| !layout.partitions.contains(partition));
    }

    /// What an earlier leader holds must not keep orders from its successor.
    fn follow_leader(&mut self, cx: &mut Context, partition: PartitionId) {
        let lane = self.lanes.entry(partition).or_default();
        let leader = cx.atlas.leader(partition);
        if std::mem::replace(&mut lane.leader, leader) != leader {
            lane.window.clear();
        }
    }

    fn drain_lane(&mut self, cx: &mut Context, partition: PartitionId, most: usize) {
        for _ in 0..most {
            let lane = self.lanes.entry(partition).or_default();
            if lane.window.len() >= WINDOW || !cx.due(lane.paused_until) {
                return;
            }
            let Some(number) = lane.waiting.pop_front() else { return };
            self.dispatch(cx, number);
        }
        cx.resume_soon();
    }

    fn dispatch(&mut self, cx: &mut Context, number: u64) {
        let Some(errand) = self.errands.get_mut(&number) else { return };
        let (partition, owner) = (errand.registrar, errand.owner());
        if !errand.is_get() {
            let mut needed = owner.into_iter().chain([partition]);
            let writable = needed.try_for_each(|partition| cx.atlas.writable(partition));
            if let Err(why) = writable.and(owner.map_or(Ok(()), |owner| cx.atlas.growable(owner))) {
                return self.end_write(cx, number, Outcome::Refused(why), None);
            }
            if cx.now >= errand.take_by {
                return self.refuse_late(cx, number);
            }
        }
        // Directories ration the moves.
        let held_for = owner.filter(|_| !errand.is_move());
        if let Some(congestion) = held_for.and_then(|owner| self.congestion.get_mut(&owner)) {
            return congestion.held.push(number);
        }
        let lane = self.lanes.entry(partition).or_default();
        // With no server to ask, a get waits here until it is repeated.
        errand.holder = Some(lane.leader.unwrap_or(cx.me));
        errand.awaited = partition;
        if errand.is_get() {
            self.repeats.push_back((cx.now + GET_PATIENCE, number));
            cx.due(cx.now + GET_PATIENCE);
        }
        let Some(leader) = lane.leader else { return };
        lane.window.insert(number);
        let ticket = Ticket { gateway: cx.me, number };
        let order = Order { ticket, id: errand.id, action: errand.action() };
        cx.send(leader, Note::Order { partition, order, patience: errand.take_by - cx.now });
    }

    fn retry(&mut self, cx: &Context, number: u64) {
        let Some(errand) = self.errands.get_mut(&number).filter(|e| e.holder.is_some()) else {
            return;
        };
        let lane = self.lanes.entry(errand.registrar).or_default();
        errand.holder = None;
        lane.window.remove(&number);
        lane.waiting.push_front(number);
        lane.paused_until = cx.now + RETRY_PAUSE;
    }

    fn redirect(&mut self, cx: &Context, number: u64, to: PartitionId) {
        let Some(errand) = self.errands.get_mut(&number).filter(|e| e.holder.is_some()) else {
            return;
        };
        let from = std::mem::replace(&mut errand.registrar, to);
        errand.holder = None;
        self.lanes.entry(from).or_default().window.remove(&number);
        let lane = self.lanes.entry(to).or_default();
        lane.waiting.push_back(number);
        // Ids move only to later partitions. A leader that says otherwise may be out of date.
        if to <= from {
            lane.paused_until = cx.now + RETRY_PAUSE;
        }
    }

    /// Ends a request now, whatever its errands are doing.
    fn expire(&mut self, cx: &mut Context, request: RequestId) {
        for number in self.batches[&request].errands.clone() {
            let Some(errand) = self.errands.get(&number) else { continue };
            if errand.is_get() {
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
    fn refuse_late(&mut self, cx: &mut Context, number: u64) {
        let partition = self.errands[&number].registrar;
        let between_leaders = cx.now < self.lanes[&partition].paused_until + RETRY_PAUSE;
        let why =
            if between_leaders { Refusal::NoMajority(partition) } else { Refusal::Overloaded };
        self.end_write(cx, number, Outcome::Refused(why), None);
    }

    fn end_write(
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

    fn end_get(&mut self, cx: &mut Context, number: u64, stored: Option<&[u8]>) {
        self.end(cx, number, |Errand { id, layout, .. }, results| {
            if let (Some(stored), Results::Found(found)) = (stored, results) {
                let (vector, partition) =
                    (layout.space.load(stored), layout.owner(layout.home(stored)));
                found.insert(*id, Found { id: *id, vector, partition });
            }
        });
    }

    fn end(
        &mut self,
        cx: &mut Context,
        number: u64,
        record: impl FnOnce(&mut Errand, &mut Results),
    ) {
        let mut errand = self.errands.remove(&number).expect("an errand ends once");
        self.waiting_bytes -= errand.bytes();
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

/// Asks for the vector that a get has located. A version never changes, so no lease is needed.
fn fetch(cx: &mut Context, number: u64, errand: &mut Errand, listing: Listing) {
    // A server that is a generation behind may not know the cell. The get is soon repeated.
    let Some(&partition) = errand.layout.owners.get(listing.address.cell.0 as usize) else {
        return;
    };
    errand.awaited = partition;
    if let Some(server) = cx.atlas.leader(partition) {
        cx.send(server, Note::Fetch { partition, number, id: errand.id, listing });
    }
}
