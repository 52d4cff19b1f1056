//! `check`: an audit of a collection's whole graph that never gathers it in one place.
//!
//! 1. **Drain.** Leaders are asked to finish all background work, until all say that they have.
//! 2. **Inventory.** Every live replica sends a digest, and every leader a bit for each of its
//!    slots, and a checksum that shows whether the directory agrees with the records.
//! 3. **Tally.** Each leader is sent the bits of the slabs that it points into, and counts edges.
//!
//! Every response says how many entries the replica had applied, and how many clients' writes it had begun.
//! If a client has written since the partition drained, the check starts again. So a report describes
//! the whole collection at one moment.
//!
//! Among hundreds of partitions some always elect a leader meanwhile, which adds entries. The check
//! goes on, but is *disturbed*: it may have seen work in progress, so it starts again if it finds a fault.
//!
//! If clients keep writing, nothing drains. Leaders then **watch** in place of step 1, and after step 3
//! say what has changed meanwhile. A partition's replicas are compared at an entry that is yet to come.

mod audit;
mod auditor;
mod subject;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, LayoutVersion, Moment, PartitionId, ServerId};

use self::audit::{Census, EdgeTally, Occupancy};
pub(crate) use self::auditor::Auditor;
use self::subject::{Findings, Subject};
use self::watch::Changes;
use crate::context::WriteContext;
use crate::message::ReplicaMessage;
use crate::request::AcceptedRequest;
use crate::{Error, Refusal, RequestId, WriteLayout, WritePathReply};

/// Requests that have no response yet are repeated this often.
const REPEAT: Duration = Duration::from_millis(100);
/// A request for a tally is large, so it is seldom repeated, and a server has only one outstanding.
const REPEAT_TALLY: Duration = Duration::from_secs(5);
/// Making one holds up the control thread.
const TALLIES_PER_POLL: usize = 2;
/// Draining is given up once clients' writes have been seen in this many different seconds.
const WRITING_SECONDS: u32 = 5;
const RENEW_WATCHES: Duration = Duration::from_secs(5);
/// How long a partition may have no leader before the check fails. This allows for an election or a
/// restart. After any longer, the backlogs are unlikely to drain.
const LEADER_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CheckRequest {
    /// Asks a leader to finish its background work. The response is `Busy` until it has, and also
    /// unless the partition is at this layout version and the phase is stable.
    Drain(LayoutVersion),
    /// Asks a replica for a digest of its state. The response is `Busy` unless it has applied
    /// exactly `entries` entries. If it has fewer, another response follows once it gets there. With
    /// the watches' marks, if only none, it sends a census too.
    Inventory {
        entries: u64,
        census: Option<Vec<u64>>,
    },
    /// Asks a leader to count its edges, given the occupancy of the slabs that they point into.
    Tally {
        targets: Vec<(Address, Occupancy)>,
    },
    /// Asks a leader to begin a watch. The response is `Busy` as for `Drain`, and until it has a mark.
    Watch(LayoutVersion),
    KeepWatching {
        wants_changes: bool,
    },
}

impl CheckRequest {
    pub fn is_for_leader(&self) -> bool {
        matches!(self, Self::Drain(_) | Self::Watch(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckResponse {
    pub entries: u64,
    /// How many clients' writes the partition's directory has ever begun.
    pub writes: u64,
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
    /// With the watch's mark.
    Watching(u64),
    Changed(Changes),
    /// The watch is lost, since its leader was deposed.
    Interrupted,
}

pub(crate) struct Check {
    pub request: RequestId,
    pub layout: Arc<WriteLayout>,
    /// Identifies the present attempt. Responses to earlier attempts are ignored.
    pub attempt: u64,
    /// The check fails if it makes no progress for this long.
    patience: Duration,
    deadline: Moment,
    /// Each partition's count of writes, in how many seconds one has risen, and when the last of those ends.
    writes: BTreeMap<PartitionId, u64>,
    writing_seconds: (u32, Moment),
    next_renewal: Moment,
    /// How many entries each partition had when it was last busy in step 1.
    busy_at: BTreeMap<PartitionId, u64>,
    next_poll: Moment,
    /// A partition that has no leader, and since when.
    leaderless: Option<(PartitionId, Moment)>,
    subjects: BTreeMap<PartitionId, Subject>,
    is_sealed: bool,
    is_disturbed: bool,
}

impl Check {
    pub fn new(cx: &mut WriteContext, accepted: AcceptedRequest) -> Self {
        let AcceptedRequest { id: request, layout, deadline, .. } = accepted;
        let (attempt, subjects) = (cx.number(), BTreeMap::new());
        Self {
            request,
            layout,
            attempt,
            patience: deadline - cx.now,
            deadline,
            writes: BTreeMap::new(),
            writing_seconds: (0, cx.now),
            next_renewal: cx.now,
            busy_at: BTreeMap::new(),
            next_poll: cx.now,
            leaderless: None,
            subjects,
            is_sealed: false,
            is_disturbed: false,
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
        let CheckResponse { entries, writes, answer } = response;
        let (starting, beside_writes) = (self.is_starting(), self.is_beside_writes());
        if !beside_writes && self.note_writes(cx.now, partition, writes) {
            return self.start_again(cx);
        }
        let ready = |mark| Subject {
            leader: from,
            entries,
            writes,
            seen: (entries, cx.now),
            mark,
            ..Subject::default()
        };
        match (answer, self.subjects.get_mut(&partition)) {
            (CheckResult::Sealed, _) => self.is_sealed = true,
            (CheckResult::Interrupted, _) => return self.start_again(cx),
            (CheckResult::Busy, Some(subject))
                if starting
                    && !beside_writes
                    && subject.leader != from
                    && subject.writes == writes =>
            {
                return self.is_disturbed = true;
            }
            (CheckResult::Busy, _) if starting => {
                self.subjects.remove(&partition);
                let before = self.busy_at.insert(partition, entries);
                if before.is_none_or(|before| before >= entries) {
                    return;
                }
            }
            (CheckResult::Drained, _) if starting => {
                return drop(self.subjects.insert(partition, ready(0)));
            }
            (CheckResult::Watching(mark), _) if starting => {
                return drop(self.subjects.insert(partition, ready(mark)));
            }
            (CheckResult::Watching(mark), Some(subject))
                if (from, mark) != (subject.leader, subject.mark) =>
            {
                return self.start_again(cx);
            }
            (CheckResult::Busy, Some(subject)) if beside_writes => {
                return subject.follow(from, entries, cx.now);
            }
            (_, Some(subject)) if subject.writes < writes && !beside_writes => {
                return self.start_again(cx);
            }
            (CheckResult::Busy, Some(subject)) if subject.entries < entries => {
                (subject.entries, self.is_disturbed) = (entries, true);
                return subject.digests.clear();
            }
            (CheckResult::Inventoried { digest, census }, Some(subject))
                if subject.entries == entries =>
            {
                subject.digests.insert(from, digest);
                subject.census = subject.census.take().or(census);
            }
            (CheckResult::Tallied(tally), Some(subject)) if subject.entries <= entries => {
                self.is_disturbed |= subject.entries < entries && !beside_writes;
                subject.tally.get_or_insert(tally);
                self.next_poll = cx.now;
            }
            (CheckResult::Changed(changes), Some(subject)) => subject.changes = Some(changes),
            _ => return,
        }
        self.deadline = cx.now + self.patience;
    }

    /// Returns whether it is now clear that clients keep writing.
    fn note_writes(&mut self, now: Moment, partition: PartitionId, writes: u64) -> bool {
        let (known, (seconds, until)) =
            (self.writes.entry(partition).or_insert(writes), self.writing_seconds);
        if *known < writes && now >= until {
            self.writing_seconds = (seconds + 1, now + Duration::from_secs(1));
        }
        *known = writes.max(*known);
        self.is_beside_writes()
    }

    /// Sends the requests that are due. Returns the reply once the check has finished or failed.
    pub fn poll(&mut self, cx: &mut WriteContext) -> Option<Result<WritePathReply, Error>> {
        if !cx.due(self.next_poll) {
            return None;
        }
        self.next_poll = cx.now + REPEAT;
        cx.wake_at(self.next_poll);
        let beside_writes = self.is_beside_writes();
        let is_needed = |it: &&Subject| {
            beside_writes || it.tally.is_none() || !it.digests.contains_key(&it.leader)
        };
        if self.subjects.values().filter(is_needed).any(|it| !cx.topology.is_up(it.leader)) {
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
            let seconds = self.patience.as_secs();
            return failed(format!(
                "the check made no progress in {seconds} s; see `trellis status`"
            ));
        }
        if self.ask_to_start(cx) {
            return None;
        }
        let is_audited = !self.ask_for_inventories(cx) && !self.ask_for_tallies(cx);
        let done = !self.ask_watches(cx, is_audited) && is_audited;
        let report = done.then(|| self.findings().report(self.is_beside_writes()))?;
        let faults =
            [report.dangling, report.unreachable, report.diverged_replicas, report.unlisted];
        if self.is_disturbed && faults != [0; 4] {
            self.start_again(cx);
            return None;
        }
        Some(Ok(WritePathReply::Report(report)))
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

    fn is_beside_writes(&self) -> bool {
        self.writing_seconds.0 >= WRITING_SECONDS
    }

    fn is_starting(&self) -> bool {
        self.subjects.len() < self.layout.partitions.len()
    }

    fn start_again(&mut self, cx: &mut WriteContext) {
        self.attempt = cx.number();
        self.subjects.clear();
        self.is_disturbed = false;
    }

    /// Sends the requests of step 1. Like the other `ask_` methods, returns whether its step is
    /// unfinished.
    fn ask_to_start(&self, cx: &mut WriteContext) -> bool {
        let request =
            if self.is_beside_writes() { CheckRequest::Watch } else { CheckRequest::Drain };
        // Partitions that have drained are asked again too, since outbox messages from the others
        // may have given them more work.
        for &partition in self.layout.partitions.iter().filter(|_| self.is_starting()) {
            if let Some(leader) = cx.topology.leader(partition) {
                self.ask(cx, leader, partition, request(self.layout.version));
            }
        }
        self.is_starting()
    }

    fn ask_for_inventories(&mut self, cx: &mut WriteContext) -> bool {
        let beside_writes = self.is_beside_writes();
        let directories = self.layout.directory_owners().iter().filter(|_| beside_writes);
        let marks = Vec::from_iter(directories.filter_map(|id| Some(self.subjects.get(id)?.mark)));
        let mut subjects = Vec::from_iter(&mut self.subjects);
        subjects.sort_by_key(|(_, subject)| !subject.is_open);
        let (mut asked, mut requests) = (BTreeSet::new(), Vec::new());
        for (&partition, subject) in subjects {
            let followers = cx.topology.live_replicas(partition).filter(|&s| s != subject.leader);
            let replicas = followers.chain([subject.leader]);
            let silent: Vec<_> = replicas.filter(|s| !subject.digests.contains_key(s)).collect();
            // Beside writes a graph's clone takes memory, so a server has one at a time.
            subject.is_open |= !beside_writes || !silent.iter().any(|s| asked.contains(s));
            for server in silent.into_iter().filter(|_| subject.is_open) {
                let census =
                    (server == subject.leader && subject.census.is_none()).then(|| marks.clone());
                let request = CheckRequest::Inventory { entries: subject.entries, census };
                requests.push((server, partition, request));
                asked.insert(server);
            }
        }
        requests.into_iter().for_each(|(to, partition, what)| self.ask(cx, to, partition, what));
        !asked.is_empty()
    }

    fn ask_for_tallies(&mut self, cx: &mut WriteContext) -> bool {
        let mut leaders = BTreeSet::new();
        let open =
            self.subjects.iter().filter(|(_, it)| it.tally.is_none() && leaders.insert(it.leader));
        let due =
            open.filter(|(_, it)| it.asked.is_none_or(|asked| cx.now >= asked + REPEAT_TALLY));
        for partition in Vec::from_iter(due.map(|(&partition, _)| partition).take(TALLIES_PER_POLL))
        {
            let (subject, findings) = (&self.subjects[&partition], self.findings());
            let occupied = |first| findings.slab(first).map(|slab| slab.occupied.clone());
            let targets = subject.census.iter().flat_map(|census| &census.targets);
            let targets =
                targets.map(|&first| (first, occupied(first).unwrap_or_default())).collect();
            self.ask(cx, subject.leader, partition, CheckRequest::Tally { targets });
            self.subjects.entry(partition).and_modify(|subject| subject.asked = Some(cx.now));
        }
        !leaders.is_empty()
    }

    fn ask_watches(&mut self, cx: &mut WriteContext, wants_changes: bool) -> bool {
        if !self.is_beside_writes() {
            return false;
        }
        let mut open = self.subjects.iter().filter(|(_, subject)| subject.changes.is_none());
        if wants_changes || cx.now >= self.next_renewal {
            self.next_renewal = cx.now + RENEW_WATCHES;
            for (&partition, subject) in open.clone() {
                self.ask(
                    cx,
                    subject.leader,
                    partition,
                    CheckRequest::KeepWatching { wants_changes },
                );
            }
        }
        open.next().is_some()
    }

    fn findings(&self) -> Findings<'_> {
        Findings { layout: &self.layout, subjects: &self.subjects }
    }

    fn ask(&self, cx: &mut WriteContext, to: ServerId, partition: PartitionId, what: CheckRequest) {
        let attempt = self.attempt;
        cx.send(to, ReplicaMessage::CheckRequest { partition, attempt, request: what });
    }
}
