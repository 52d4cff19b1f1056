//! Gathers the cluster's status on request, by polling every live server. That keeps the details
//! out of heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::{CollectionId, Moment, PartitionId, Phase, ServerId};

use super::MemberContext;
use super::status::status;
use crate::wire::{Message, ServerSummary};
use crate::{Error, Reply, RequestId};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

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
        let StatusPoll { requests, mut summaries, .. } = status_poll;
        summaries.insert(cx.me, own);
        // A server that was paused with its clock believes in leases that have run out.
        let clocks = Vec::from_iter(summaries.values().filter_map(|summary| summary.clock));
        for replica in summaries.values_mut().flat_map(|summary| &mut summary.replicas) {
            replica.serves &= replica.grantors.are_confirmed_by(&clocks);
        }
        let mut status = status(cx, &summaries, &self.counts);
        let is_behind = lacks_partitions_of(cx, &summaries);
        let moving = may_have_moved(cx, &summaries);
        for partition in &mut status.partitions {
            partition.count_is_current &= !is_behind && !moving.contains(&partition.collection);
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

/// The collections whose vectors may have been reassigned between two servers' answers. Those are
/// counted twice or not at all, however quick the poll was.
///
/// Vectors move only while some partition is in the phase for that, and no partition is two phases
/// ahead of another. So none moved if every replica that serves is at one stable version, or if none
/// has got as far as the phase before it.
fn may_have_moved(
    cx: &MemberContext,
    summaries: &BTreeMap<ServerId, ServerSummary>,
) -> BTreeSet<CollectionId> {
    let is_moving = |phase| matches!(phase, Phase::Switched | Phase::Reassigning);
    // Servers of an older format report no versions, so this server's own counts too.
    let own = cx.collections.iter().filter(|(_, open)| is_moving(open.layout.version.phase));
    let mut moving: BTreeSet<_> = own.map(|(&id, _)| id).collect();
    let mut generations = BTreeMap::new();
    for replica in summaries.values().flat_map(|summary| &summary.replicas).filter(|r| r.serves) {
        let Some(partition) = cx.metadata.partitions.get(&replica.partition) else { continue };
        let (id, version) = (partition.collection, replica.layout_version);
        let finished = version.generation.saturating_sub(u32::from(!version.is_stable()));
        if is_moving(version.phase) || *generations.entry(id).or_insert(finished) != finished {
            moving.insert(id);
        }
    }
    moving
}
