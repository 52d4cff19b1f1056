//! For a status, one server asks all the others how they are, so that heartbeats need not say.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_cluster::planner::Health;
use trellis_types::{Moment, PartitionId, ServerId};

use super::Member;
use crate::wire::{Message, ReplicaSummary, Summary};
use crate::{Reply, RequestId};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// Vectors that move between two answers are counted twice or not at all, so a survey that takes
/// longer than this has no current count of a collection whose cells are changing.
const BRIEF: Duration = Duration::from_millis(50);

pub struct Surveys {
    round: u64,
    current: Option<Survey>,
    /// A request is answered by a round that began after it, so it sees all that came before it.
    queued: Vec<RequestId>,
    /// The last round's, for a partition of which no replica answers in the next.
    counts: BTreeMap<PartitionId, u64>,
}

struct Survey {
    requests: Vec<RequestId>,
    began: Moment,
    awaited: BTreeSet<ServerId>,
    summaries: BTreeMap<ServerId, Summary>,
}

impl Surveys {
    pub fn new(seed: u64) -> Self {
        Self { round: seed, current: None, queued: Vec::new(), counts: BTreeMap::new() }
    }

    pub fn request(&mut self, request: RequestId) {
        self.queued.push(request);
    }

    pub fn handle_summary(&mut self, from: ServerId, round: u64, summary: Summary) {
        if let Some(survey) = self.current.as_mut().filter(|_| round == self.round) {
            survey.awaited.remove(&from);
            survey.summaries.insert(from, summary);
        }
    }

    pub fn last_count(&self, partition: PartitionId) -> u64 {
        self.counts.get(&partition).copied().unwrap_or(0)
    }

    pub fn take_requests(&mut self) -> impl Iterator<Item = RequestId> {
        let current = self.current.take().map(|survey| survey.requests);
        current.into_iter().flatten().chain(self.queued.drain(..))
    }
}

impl Member {
    pub(super) fn poll_surveys(&mut self) {
        self.end_survey_if_over();
        if self.surveys.current.is_none() && !self.surveys.queued.is_empty() {
            self.begin_survey();
            // There may be nobody to wait for.
            self.end_survey_if_over();
        }
    }

    fn begin_survey(&mut self) {
        let round = self.surveys.round.wrapping_add(1);
        let up = self.cx.roster.pulses().map(|(server, _)| server);
        let awaited: BTreeSet<_> = up.filter(|&server| server != self.cx.me).collect();
        for &server in &awaited {
            self.cx.send(server, Message::Survey { round });
        }
        self.surveys.round = round;
        self.surveys.current = Some(Survey {
            requests: std::mem::take(&mut self.surveys.queued),
            began: self.cx.now,
            awaited,
            summaries: BTreeMap::new(),
        });
    }

    fn end_survey_if_over(&mut self) {
        let now = self.cx.now;
        let is_over =
            |survey: &mut Survey| survey.awaited.is_empty() || now >= survey.began + ANSWER_TIMEOUT;
        let Some(mut survey) = self.surveys.current.take_if(is_over) else { return };
        survey.summaries.insert(self.cx.me, self.summary());
        let mut status = self.status(&survey.summaries);
        let is_slow = now > survey.began + BRIEF;
        let is_behind = self.lacks_partitions_of(&survey.summaries);
        for partition in &mut status.partitions {
            let open = self.collections.open().get(&partition.collection);
            let is_moving = open.is_some_and(|open| !open.layout.stage.is_settled());
            partition.count_is_current &= !(is_behind || (is_slow && is_moving));
        }
        self.surveys.counts = status.partitions.iter().map(|p| (p.id, p.count)).collect();
        for request in survey.requests {
            self.cx.reply(request, Reply::Status(status.clone()));
        }
    }

    /// Whether a peer has vectors in a partition that is newer than this server's metadata. They
    /// may have come from any collection's partitions, whose counts then no longer add up to its own.
    fn lacks_partitions_of(&self, summaries: &BTreeMap<ServerId, Summary>) -> bool {
        let is_new =
            |id| !self.cx.metadata.partitions.contains_key(&id) && !self.cx.metadata.is_dropped(id);
        let mut replicas = summaries.values().flat_map(|summary| &summary.replicas);
        replicas.any(|replica| replica.figures.live > 0 && is_new(replica.partition))
    }

    pub(super) fn summary(&self) -> Summary {
        let is_served = |&partition: &PartitionId| {
            let mut live = self
                .cx
                .metadata
                .placement(partition)
                .iter()
                .filter(|&&server| self.cx.has_room(server));
            self.cx.has_leader(partition) && live.all(|&server| self.cx.serves(server, partition))
        };
        let served = self
            .collections
            .open()
            .iter()
            .filter(|(_, open)| open.layout.partitions.iter().all(is_served))
            .filter(|&(&id, _)| self.missing_long_vectors(id).next().is_none());
        let replica = |partition| {
            let status = self.cx.groups.status(partition)?;
            Some(ReplicaSummary {
                partition,
                leads: status.leader == Some(self.cx.me),
                serves: self.cx.now < self.cx.partitions.index(partition)?.lease_until(),
                applied: status.applied,
                lag: status.replicas.iter().map(|replica| replica.lag).max().unwrap_or(0),
                disk_bytes: self
                    .replicas
                    .all()
                    .get(&partition)
                    .into_iter()
                    .flat_map(|r| r.checkpoints.blobs())
                    .map(|blob| blob.len)
                    .sum(),
                figures: self.cx.partitions.figures(partition)?,
            })
        };
        Summary {
            metadata_version: self.cx.metadata.version,
            ready: self.published.is_ready(),
            served: served.map(|(&id, _)| id).collect(),
            replicas: self.cx.metadata.partitions.keys().copied().filter_map(replica).collect(),
            unreadable: self.cx.unreadables.warnings(self.cx.now),
        }
    }
}
