//! Gathers the cluster's status on request, by polling every live server. That keeps the details
//! out of heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::status::status;
use crate::wire::{Message, ServerSummary};
use crate::{Error, Reply, RequestId};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// If a status poll takes longer than this, the count of a collection whose cells are changing is
/// marked as not current. Vectors that are reassigned between two servers' answers are counted
/// twice or not at all.
const BRIEF: Duration = Duration::from_millis(50);

pub struct StatusPolls {
    round: u64,
    current: Option<StatusPoll>,
    /// The requests for the next poll. A request never joins a poll that is under way, so that its
    /// reply reflects everything that happened before it.
    queued: Vec<RequestId>,
    /// Each partition's count from the last poll. It is reported again if no replica of the
    /// partition answers.
    counts: BTreeMap<PartitionId, u64>,
}

pub struct StatusPoll {
    requests: Vec<RequestId>,
    began: Moment,
    awaited: BTreeSet<ServerId>,
    summaries: BTreeMap<ServerId, ServerSummary>,
}

impl StatusPolls {
    pub fn new(seed: u64) -> Self {
        Self { round: seed, current: None, queued: Vec::new(), counts: BTreeMap::new() }
    }

    pub fn request(&mut self, request: RequestId) {
        self.queued.push(request);
    }

    pub fn handle_summary(&mut self, from: ServerId, round: u64, summary: ServerSummary) {
        if let Some(status_poll) = self.current.as_mut().filter(|_| round == self.round) {
            status_poll.awaited.remove(&from);
            status_poll.summaries.insert(from, summary);
        }
    }

    /// Begins a status poll if one is wanted, and returns one that is over, for
    /// [`answer`](Self::answer).
    pub fn poll(&mut self, cx: &mut MemberContext) -> Option<StatusPoll> {
        if self.current.is_none() && !self.queued.is_empty() {
            self.round = self.round.wrapping_add(1);
            let awaited: BTreeSet<_> = cx.liveness.live_peers().collect();
            awaited.iter().for_each(|&to| cx.send(to, Message::StatusPoll { round: self.round }));
            let requests = std::mem::take(&mut self.queued);
            self.current =
                Some(StatusPoll { requests, began: cx.now, awaited, summaries: [].into() });
        }
        self.current.take_if(|s| s.awaited.is_empty() || cx.now >= s.began + ANSWER_TIMEOUT)
    }

    pub fn answer(&mut self, cx: &mut MemberContext, status_poll: StatusPoll, own: ServerSummary) {
        let StatusPoll { requests, began, mut summaries, .. } = status_poll;
        summaries.insert(cx.me, own);
        let mut status = status(cx, &summaries, &self.counts);
        let is_slow = cx.now > began + BRIEF;
        let is_behind = lacks_partitions_of(cx, &summaries);
        for partition in &mut status.partitions {
            let open = cx.collections.get(&partition.collection);
            let is_reassigning = open.is_some_and(|open| !open.layout.version.is_stable());
            partition.count_is_current &= !(is_behind || (is_slow && is_reassigning));
        }
        self.counts = status.partitions.iter().map(|p| (p.id, p.count)).collect();
        requests.into_iter().for_each(|request| cx.reply(request, Reply::Status(status.clone())));
    }

    pub fn fail_all(&mut self, cx: &mut MemberContext) {
        let current = self.current.take().into_iter().flat_map(|status_poll| status_poll.requests);
        for request in current.chain(self.queued.drain(..)) {
            cx.fail(request, Error::not_a_member());
        }
    }
}

/// Whether a peer has vectors in a partition that is newer than this server's metadata. They may
/// have moved out of any collection's known partitions, whose counts would then add up to too few.
fn lacks_partitions_of(cx: &MemberContext, summaries: &BTreeMap<ServerId, ServerSummary>) -> bool {
    let is_new = |id| !cx.metadata.partitions.contains_key(&id) && !cx.metadata.is_dropped(id);
    let mut replicas = summaries.values().flat_map(|summary| &summary.replicas);
    replicas.any(|replica| replica.figures.live > 0 && is_new(replica.partition))
}
