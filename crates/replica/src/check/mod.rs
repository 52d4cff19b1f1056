//! `check`: an audit of a collection's whole graph that never gathers it in one place.
//!
//! 1. **Drain.** Leaders are asked to finish all background work, until all say that they have.
//! 2. **Inventory.** Every live replica sends a digest, and every leader a bit for each of its
//!    slots, and a checksum that shows whether the directory agrees with the records.
//! 3. **Tally.** Each leader is sent the bits of the slabs that it points into, and counts edges.
//!
//! Every response says how many entries the replica had applied. If a replica has applied more than
//! its leader had when it drained, something has been written meanwhile and the check starts again.
//! So a report describes the whole collection at one moment.

mod audit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, LayoutVersion, Moment, PartitionId, ServerId};

use self::audit::{Census, EdgeTally, Occupancy};
pub(crate) use self::audit::{inventory, tally};
use crate::context::WriteContext;
use crate::message::ReplicaMessage;
use crate::request::AcceptedRequest;
use crate::{CheckSummary, Error, Refusal, RequestId, WriteLayout, WritePathReply};

/// Requests that have no response yet are repeated this often.
const REPEAT: Duration = Duration::from_millis(100);
/// A request for a tally is large, so it is seldom repeated, and only a few are outstanding at
/// once.
const REPEAT_TALLY: Duration = Duration::from_secs(5);
const MAX_OPEN_TALLIES: usize = 8;
/// How long a partition may have no leader before the check fails. This allows for an election or a
/// restart. After any longer, the backlogs are unlikely to drain.
const LEADER_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CheckRequest {
    /// Asks a leader to finish its background work. The response is `Busy` until it has, and also
    /// unless the partition is at this layout version and the phase is stable.
    Drain(LayoutVersion),
    /// Asks a replica for a digest of its state. The response is `Busy` unless it has applied
    /// exactly `entries` entries.
    Inventory { entries: u64, with_census: bool },
    /// Asks a leader to count its edges, given the occupancy of the slabs that they point into.
    Tally { targets: Vec<(Address, Occupancy)> },
}

impl CheckRequest {
    pub fn is_for_leader(&self) -> bool {
        matches!(self, Self::Drain(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckResponse {
    pub entries: u64,
    pub answer: CheckResult,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CheckResult {
    Busy,
    Drained,
    Inventoried {
        digest: u64,
        census: Option<Census>,
    },
    Tallied(EdgeTally),
    /// The partition is sealed, so it will never drain.
    Sealed,
}

/// What the check has gathered about one drained partition.
#[derive(Default)]
struct Subject {
    leader: ServerId,
    entries: u64,
    digests: BTreeMap<ServerId, u64>,
    census: Option<Census>,
    tally: Option<EdgeTally>,
    /// When its tally was last asked for.
    asked: Option<Moment>,
}

pub(crate) struct Check {
    pub request: RequestId,
    pub layout: Arc<WriteLayout>,
    /// Identifies the present attempt. Responses to earlier attempts are ignored.
    pub attempt: u64,
    deadline: Moment,
    next_poll: Moment,
    /// A partition that has no leader, and since when.
    leaderless: Option<(PartitionId, Moment)>,
    subjects: BTreeMap<PartitionId, Subject>,
    is_sealed: bool,
}

impl Check {
    pub fn new(cx: &mut WriteContext, accepted: AcceptedRequest) -> Self {
        let AcceptedRequest { id: request, layout, deadline } = accepted;
        let (attempt, subjects) = (cx.number(), BTreeMap::new());
        Self {
            request,
            layout,
            attempt,
            deadline,
            next_poll: cx.now,
            leaderless: None,
            subjects,
            is_sealed: false,
        }
    }

    pub fn set_layout(&mut self, cx: &mut WriteContext, layout: Arc<WriteLayout>) {
        self.layout = layout;
        self.start_again(cx);
    }

    pub fn handle_check_response(
        &mut self,
        cx: &mut WriteContext,
        from: ServerId,
        partition: PartitionId,
        response: CheckResponse,
    ) {
        let CheckResponse { entries, answer } = response;
        let draining = self.is_draining();
        match (answer, self.subjects.get_mut(&partition)) {
            (CheckResult::Sealed, _) => self.is_sealed = true,
            (CheckResult::Busy, _) if draining => {
                self.subjects.remove(&partition);
            }
            (CheckResult::Drained, _) if draining => {
                let subject = Subject { leader: from, entries, ..Subject::default() };
                self.subjects.insert(partition, subject);
            }
            (_, Some(subject)) if subject.entries < entries => self.start_again(cx),
            (CheckResult::Inventoried { digest, census }, Some(subject)) => {
                subject.digests.insert(from, digest);
                subject.census = census.or(subject.census.take());
            }
            (CheckResult::Tallied(tally), Some(subject)) if subject.entries == entries => {
                subject.tally = Some(tally);
                self.next_poll = cx.now;
            }
            _ => {}
        }
    }

    /// Sends the requests that are due. Returns the reply once the check has finished or failed.
    pub fn poll(&mut self, cx: &mut WriteContext) -> Option<Result<WritePathReply, Error>> {
        if !cx.due(self.next_poll) {
            return None;
        }
        self.next_poll = cx.now + REPEAT;
        cx.wake_at(self.next_poll);
        if self.subjects.values().any(|subject| !cx.topology.is_up(subject.leader)) {
            self.start_again(cx);
        }
        if self.is_sealed {
            return Some(Err(Error::Invalid(Refusal::Sealed.to_string())));
        }
        let failed = |why| Some(Err(Error::Unavailable(why)));
        if let Some(id) = self.long_leaderless(cx) {
            return failed(format!(
                "partition {id} has no live majority, so it cannot be checked; see `trellis status`"
            ));
        }
        if cx.now >= self.deadline {
            let advice = "stop writing to the collection, and check again";
            return failed(format!("the backlogs did not drain in time; {advice}"));
        }
        let done =
            !self.ask_to_drain(cx) && !self.ask_for_inventories(cx) && !self.ask_for_tallies(cx);
        done.then(|| Ok(WritePathReply::Report(self.report())))
    }

    fn long_leaderless(&mut self, cx: &WriteContext) -> Option<PartitionId> {
        let is_leaderless =
            |&partition: &PartitionId| cx.topology.reported_leader(partition).is_none();
        if !self.leaderless.is_some_and(|(partition, _)| is_leaderless(&partition)) {
            let found = self.layout.partitions.iter().copied().find(is_leaderless);
            self.leaderless = found.map(|partition| (partition, cx.now));
        }
        let (partition, since) = self.leaderless?;
        (cx.now >= self.deadline.min(since + LEADER_PATIENCE)).then_some(partition)
    }

    fn is_draining(&self) -> bool {
        self.subjects.len() < self.layout.partitions.len()
    }

    fn start_again(&mut self, cx: &mut WriteContext) {
        self.attempt = cx.number();
        self.subjects.clear();
    }

    /// Sends the requests of step 1. Like the other `ask_` methods, returns whether its step is
    /// unfinished.
    fn ask_to_drain(&self, cx: &mut WriteContext) -> bool {
        // Partitions that have drained are asked again too, since outbox messages from the others
        // may have given them more work.
        for &partition in self.layout.partitions.iter().filter(|_| self.is_draining()) {
            if let Some(leader) = cx.topology.leader(partition) {
                self.ask(cx, leader, partition, CheckRequest::Drain(self.layout.version));
            }
        }
        self.is_draining()
    }

    fn ask_for_inventories(&self, cx: &mut WriteContext) -> bool {
        let mut unfinished = false;
        for (&partition, subject) in &self.subjects {
            let followers = cx.topology.live_replicas(partition).filter(|&s| s != subject.leader);
            let replicas = followers.chain([subject.leader]);
            let silent: Vec<_> = replicas.filter(|s| !subject.digests.contains_key(s)).collect();
            for server in silent {
                let with_census = server == subject.leader;
                let request = CheckRequest::Inventory { entries: subject.entries, with_census };
                self.ask(cx, server, partition, request);
                unfinished = true;
            }
        }
        unfinished
    }

    fn ask_for_tallies(&mut self, cx: &mut WriteContext) -> bool {
        let untallied = self.subjects.iter().filter(|(_, subject)| subject.tally.is_none());
        let open: Vec<_> =
            untallied.map(|(&partition, _)| partition).take(MAX_OPEN_TALLIES).collect();
        for partition in &open {
            let subject = &self.subjects[partition];
            if subject.asked.is_none_or(|asked| cx.now >= asked + REPEAT_TALLY) {
                let targets = subject.census.iter().flat_map(|census| &census.targets);
                let targets = targets.filter_map(|&slab| self.occupancy(slab)).collect();
                self.ask(cx, subject.leader, *partition, CheckRequest::Tally { targets });
                self.subjects.entry(*partition).and_modify(|subject| subject.asked = Some(cx.now));
            }
        }
        !open.is_empty()
    }

    fn occupancy(&self, slab: Address) -> Option<(Address, Occupancy)> {
        let owner = self.layout.owners.get(slab.cell.0 as usize)?;
        let slabs = &self.subjects.get(owner)?.census.as_ref()?.slabs;
        let at = slabs.binary_search_by_key(&slab, |&(first, _)| first).ok()?;
        Some(slabs[at].clone())
    }

    fn report(&self) -> CheckSummary {
        let (mut report, mut listed) = (CheckSummary::default(), 0);
        for Subject { leader, digests, census, tally, .. } in self.subjects.values() {
            let diverged = digests.values().filter(|&digest| *digest != digests[leader]);
            report.diverged_replicas += diverged.count() as u64;
            if let (Some(census), Some(tally)) = (census, tally) {
                listed += census.listed;
                report.live += census.live;
                report.unreachable += census.unreachable;
                report.edges += tally.edges;
                report.cross_edges += tally.cross_edges;
                report.dangling += tally.dangling;
            }
        }
        let imbalances = self.subjects.values().map(|subject| subject.census.as_ref()?.imbalance);
        let imbalance = imbalances.reduce(|a, b| Some(a? ^ b?)).flatten();
        let is_misdirected = imbalance.is_some_and(|imbalance| imbalance != 0);
        CheckSummary { unlisted: report.live.abs_diff(listed).max(is_misdirected.into()), ..report }
    }

    fn ask(&self, cx: &mut WriteContext, to: ServerId, partition: PartitionId, what: CheckRequest) {
        let attempt = self.attempt;
        cx.send(to, ReplicaMessage::CheckRequest { partition, attempt, request: what });
    }
}
