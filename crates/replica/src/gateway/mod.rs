//! The gateway: how any server takes a client's writes and gets.
//!
//! Each id of a request becomes an errand, which goes to the leader of the id's directory. A write
//! is sent again only after a definite "not taken", so it takes effect at most once. One that times
//! out is refused if no server holds it, and unknown otherwise. A get changes nothing, so it is
//! simply repeated.
//!
//! This file takes requests and verdicts. `sending` gets errands to leaders, and `ending` answers.

mod batch;
mod ending;
mod errand;
mod sending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{Moment, PartitionId};

use self::batch::{Batch, Results};
use self::errand::{Class, Errand, Task};
use self::sending::{Congestion, Lane, fetch};
use crate::context::Context;
use crate::leader::{Misplaced, Shipment};
use crate::message::Verdict;
use crate::{Error, IdPage, Layout, Outcome, Refusal, RequestId, Write};

/// Once the errands of one class take this much memory, new requests of it are turned away.
const MAX_WAITING_BYTES: usize = 32 << 20;
const SHIPMENT_TIMEOUT: Duration = LONGEST_ELECTION.saturating_mul(2);

/// Queues hold errands by number, and skip those that have finished meanwhile.
#[derive(Default)]
pub(crate) struct Gateway {
    batches: BTreeMap<RequestId, Batch>,
    errands: BTreeMap<u64, Errand>,
    /// By [`Class`].
    waiting_bytes: [usize; Class::ALL.len()],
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
        let overloaded = self.waiting_bytes[Class::Write as usize] >= MAX_WAITING_BYTES;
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
        if self.waiting_bytes[Class::Get as usize] >= MAX_WAITING_BYTES {
            return Err(Error::Overloaded);
        }
        let tasks = ids.iter().map(|&id| (id, Task::Get)).collect();
        let batch = Batch::new(ids, Results::Found(FxHashMap::default()), deadline);
        self.start(cx, request, layout, batch, tasks);
        Ok(())
    }

    /// Asks every directory for its ids from `from` on, and merges their pages.
    pub fn list(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        layout: &Arc<Layout>,
        from: u64,
        deadline: Moment,
    ) {
        let directories = layout.registrars().iter();
        let shares = layout.registrars().len();
        let tasks = (0..).zip(directories.map(|&directory| Task::List { directory, from, shares }));
        let batch = Batch::new(Vec::new(), Results::Listed(IdPage::default()), deadline);
        self.start(cx, request, layout, batch, tasks.collect());
    }

    /// Sends the moves of one of this server's leaders, as if they were a client's upserts.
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
                setback: None,
            };
            self.waiting_bytes[errand.class() as usize] += errand.bytes();
            self.lanes.entry(errand.registrar).or_default().queue(errand.class()).push_back(number);
            self.errands.insert(number, errand);
            batch.errands.push(number);
        }
        batch.unfinished = batch.errands.len();
        self.deadlines.insert((batch.deadline, request));
        assert!(self.batches.insert(request, batch).is_none(), "request ids must be distinct");
    }

    /// Takes a leader's word on the errand with this number.
    pub fn handle_verdict(&mut self, cx: &mut Context, number: u64, verdict: Verdict) {
        let Some(errand) = self.errands.get_mut(&number) else { return };
        match (verdict, errand.is_read()) {
            (Verdict::Saved(partition), false) => {
                self.end_write(cx, number, Outcome::Saved, Some(partition));
            }
            // A leader whose files are damaged passes the lead on within a tick.
            (Verdict::Refused(why @ Refusal::Unreadable(_)), false) => {
                errand.setback = Some(why);
                self.retry(cx, number);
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
        self.send_errands(cx);
    }
}
