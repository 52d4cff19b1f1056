//! A replica's answers to the requests of checks.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_graph::Graph;
use trellis_store::Result;
use trellis_types::Moment;
use trellis_types::format::FormatVersion;

use super::audit::{Marks, inventory, tally};
use super::{CheckRequest, CheckResponse, CheckResult};
use crate::Output;
use crate::context::WriteContext;
use crate::job::{Asker, Lane, Product};
use crate::leader::Leader;
use crate::message::ReplicaMessage;
use crate::state::{PartitionState, Watch, WatchStep};

/// A watch ends if its check is silent for this long.
pub(crate) const WATCH_LEASE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Auditor {
    /// How many entries had been applied when the running job began.
    auditing: Option<u64>,
    /// Each check's request for an inventory, and the entry that it waits for.
    waiting: BTreeMap<Asker, (u64, CheckRequest, Moment)>,
    /// Before format 10: each check's watch, with the epoch of the leader that began it and the time at which it lapses.
    watches: BTreeMap<Asker, (Watch, u64, Moment)>,
}

impl Auditor {
    pub fn handle_request(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        leader: Option<&mut Leader>,
        asker: Asker,
        request: CheckRequest,
    ) {
        let mut entries = state.protocol.totals.entries;
        let is_at =
            |version| version == state.layout_version() && state.layout_version().is_stable();
        let is_logged =
            cx.format >= FormatVersion::WHOLE_WRITES && !self.watches.contains_key(&asker);
        let answer = match request {
            _ if state.is_sealed() => CheckResult::Sealed,
            CheckRequest::Drain(version) => {
                let drained = leader.is_some_and(|it| is_at(version) && it.drain(state, cx.now));
                if drained { CheckResult::Drained } else { CheckResult::Busy }
            }
            CheckRequest::Watch(version) if is_logged => {
                let watch = state.protocol.watches.get(&asker);
                let mark = leader.filter(|_| is_at(version)).and_then(|leader| {
                    let step = watch.is_none().then_some(WatchStep::Begin);
                    leader.keep_watching(asker, step, cx.now);
                    watch?.mark()
                });
                mark.map_or(CheckResult::Busy, CheckResult::Watching)
            }
            CheckRequest::Align | CheckRequest::KeepWatching { .. } if is_logged => {
                let answer = |leader| answer_for_watch(cx.now, state, leader, asker, &request);
                let Some(answer) = leader.and_then(answer) else { return };
                answer
            }
            CheckRequest::Watch(version) => {
                let mark = leader.filter(|_| is_at(version)).and_then(|leader| {
                    let begin = || (Watch::new(state), leader.epoch, cx.now);
                    let (watch, _, lapses) = self.watches.entry(asker).or_insert_with(begin);
                    *lapses = cx.now + WATCH_LEASE;
                    watch.mark()
                });
                mark.map_or(CheckResult::Busy, CheckResult::Watching)
            }
            CheckRequest::Align => {
                self.watches.get_mut(&asker).map_or(CheckResult::Interrupted, |(watch, ..)| {
                    watch.align();
                    CheckResult::Aligned
                })
            }
            CheckRequest::KeepWatching { wants_changes } => match self.watches.get_mut(&asker) {
                Some((watch, epoch, lapses)) => {
                    *lapses = cx.now + WATCH_LEASE;
                    match leader.is_some_and(|it| it.epoch == *epoch) {
                        false if cx.format < FormatVersion::EVIDENCE => CheckResult::Interrupted,
                        _ if !wants_changes => return,
                        true => CheckResult::Changed(watch.changes(state)),
                        false => CheckResult::Followed(watch.changes(state)),
                    }
                }
                None => CheckResult::Interrupted,
            },
            CheckRequest::Inventory { entries: wanted, .. }
                if entries != wanted || self.auditing.is_some() =>
            {
                self.waiting.insert(asker, (wanted, request, cx.now + WATCH_LEASE));
                entries = self.auditing.unwrap_or(entries);
                CheckResult::Busy
            }
            CheckRequest::Inventory { census, .. } => {
                let (rest, records) = (state.beside_index(), state.index.read().records.clone());
                let marks = census.map(|marks| (Marks(marks), state.directory.summary()));
                let format = cx.format;
                let inventory = move |graph| inventory(graph, &rest(), marks, records, format);
                return self.audit(cx, state, asker, inventory);
            }
            CheckRequest::Tally { .. } if self.auditing.is_some() => return,
            CheckRequest::Tally { targets, gapped } => {
                let tally = move |graph| Ok(CheckResult::Tallied(tally(&graph, &targets, &gapped)));
                return self.audit(cx, state, asker, tally);
            }
        };
        let writes = state.protocol.totals.writes;
        respond(cx, state, asker, CheckResponse { entries, writes, answer });
    }

    /// Call this after each entry, while the state still has its events.
    pub fn handle_applied(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        self.watches.retain(|_, (watch, _, lapses)| {
            state.events.iter().for_each(|event| watch.handle(event));
            cx.now < *lapses
        });
        let entries = state.protocol.totals.entries;
        self.waiting.retain(|_, &mut (wanted, _, lapses)| wanted >= entries && cx.now < lapses);
        let due = Vec::from_iter(self.waiting.extract_if(.., |_, waiting| waiting.0 == entries));
        for (asker, (_, request, _)) in due {
            self.handle_request(cx, state, None, asker, request);
        }
    }

    pub fn handle_audited(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        asker: Asker,
        response: Result<CheckResponse>,
    ) {
        self.auditing = None;
        // The check asks again, and is answered once the damage has been repaired.
        match response {
            Ok(response) => respond(cx, state, asker, response),
            Err(error) => cx.output(Output::Damaged { partition: state.partition, error }),
        }
    }

    /// Starts a job that runs `audit` on a clone of the graph.
    fn audit(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        asker: Asker,
        audit: impl FnOnce(Graph) -> Result<CheckResult> + Send + 'static,
    ) {
        let (entries, writes) = (state.protocol.totals.entries, state.protocol.totals.writes);
        self.auditing = Some(entries);
        let graph = state.index.read().graph.clone();
        let respond = move |answer| CheckResponse { entries, writes, answer };
        cx.spawn(state.partition, Lane::Slow, move || {
            Product::Audited(asker, audit(graph).map(respond))
        });
    }
}

/// Only a leader answers for a watch in the replicated state, since a follower's may be out of date.
fn answer_for_watch(
    now: Moment,
    state: &PartitionState,
    leader: &mut Leader,
    asker: Asker,
    request: &CheckRequest,
) -> Option<CheckResult> {
    let Some(watch) = state.protocol.watches.get(&asker) else {
        return Some(CheckResult::Interrupted);
    };
    let must_align = matches!(request, CheckRequest::Align) && !watch.is_aligned;
    leader.keep_watching(asker, must_align.then_some(WatchStep::Align), now);
    match request {
        CheckRequest::Align => watch.is_aligned.then_some(CheckResult::Aligned),
        CheckRequest::KeepWatching { wants_changes: true } => {
            Some(CheckResult::Changed(watch.changes(state)))
        }
        _ => None,
    }
}

fn respond(cx: &mut WriteContext, state: &PartitionState, asker: Asker, response: CheckResponse) {
    let (partition, attempt) = (state.partition, asker.attempt);
    cx.send(asker.server, ReplicaMessage::CheckResponse { partition, attempt, response });
}
