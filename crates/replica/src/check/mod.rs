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
//! goes on, but is *disturbed*: it may have seen work in progress, so it reports only faults that it finds twice.
//!
//! If clients keep writing, nothing drains. Leaders then **watch** in place of step 1, and after step 3
//! say what has changed meanwhile. A partition's replicas are compared at an entry that is yet to come.
//! A watch is replicated, so elections, moves and deaths do not start the check again. Before format 10
//! it is in the memory of the leader that began it, which keeps it up as a follower.

mod audit;
mod auditor;
mod comparison;
mod subject;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::format::{FormatVersion, Since};
use trellis_types::{Address, LayoutVersion, Moment, PartitionId, ServerId};

use self::audit::{Census, EdgeTally, Occupancy};
pub(crate) use self::auditor::{Auditor, WATCH_LEASE};
use self::comparison::{Comparison, Laggards};
use self::subject::{Findings, Subject};
use self::targets::{Gaps, TallyDraft};
use crate::context::WriteContext;
use crate::job::{Lane, Product};
use crate::message::ReplicaMessage;
use crate::request::AcceptedRequest;
use crate::state::Changes;
use crate::{CheckStep, CheckSummary, Error, Refusal, RequestId, WriteLayout, WritePathReply};

/// Requests that have no response yet are repeated this often.
const REPEAT: Duration = Duration::from_millis(100);
/// A request for a tally is large, so it is seldom repeated, and a server has only one outstanding.
const REPEAT_TALLY: Duration = Duration::from_secs(5);
/// A watch's changes can be large too.
const REPEAT_CHANGES: Duration = Duration::from_secs(1);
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
        #[serde(with = "Since::<9>")]
        gapped: Vec<(Address, Gaps)>,
    },
    /// Asks a leader to begin a watch. The response is `Busy` as for `Drain`, and until it has a mark.
    Watch(LayoutVersion),
    KeepWatching {
        wants_changes: bool,
    },
    /// Tells a watch that all have their marks, and that no census has been taken yet. Since format 9.
    Align,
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
    /// The replica has no watch for this check.
    Interrupted,
    /// As `Changed`, from a replica that has been deposed since it began the watch. Since format 9.
    Followed(Changes),
    Aligned,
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
    /// The counts of faults with which a disturbed attempt has ended.
    suspected: [u64; 4],
    draft: Option<TallyDraft>,
    laggards: Laggards,
    /// Whether a job has taken the subjects, to make the report of them. With millions of changes, that
    /// would keep the control thread from its heartbeats.
    is_reporting: bool,
    report: Option<CheckSummary>,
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
            suspected: [0; 4],
            draft: None,
            laggards: Laggards::default(),
            is_reporting: false,
            report: None,
        }
    }

    pub fn step(&self, partition: PartitionId) -> Option<CheckStep> {
        let otherwise = if self.is_reporting { CheckStep::Done } else { CheckStep::Draining };
        let step = self.subjects.get(&partition).map_or(otherwise, Subject::step);
        self.layout.partitions.contains(&partition).then_some(step)
    }

    /// Other fields make no difference to a check, but other cells do.
    pub fn set_layout(&mut self, cx: &mut WriteContext, layout: Arc<WriteLayout>) {
        if std::mem::replace(&mut self.layout, layout).version != self.layout.version {
            self.start_again(cx);
        }
    }

    pub fn handle_report(&mut self, report: CheckSummary) {
        self.report = Some(report);
    }

    pub fn handle_check_response(
        &mut self,
        cx: &mut WriteContext,
        from: ServerId,
        partition: PartitionId,
        response: CheckResponse,
    ) {
        if self.is_reporting {
            return;
        }
        let CheckResponse { entries, writes, answer } = response;
        let (starting, beside_writes) = (self.is_starting(), self.is_beside_writes());
        if !beside_writes && self.note_writes(cx.now, partition, writes) {
            return self.start_again(cx);
        }
        let ready = |mark| Subject {
            leader: from,
            comparison: Comparison::at(entries, cx.now),
            writes,
            mark,
            ..Subject::default()
        };
        match (answer, self.subjects.get_mut(&partition)) {
            (CheckResult::Sealed, _) => self.is_sealed = true,
            (
                CheckResult::Interrupted | CheckResult::Changed(_) | CheckResult::Followed(_),
                Some(subject),
            ) if from != subject.leader => {
                if subject.final_entries.is_none() && subject.successor == Some(from) {
                    (subject.final_entries, subject.asked) = (Some(entries), None);
                }
                return;
            }
            (CheckResult::Interrupted, _) => return self.start_again(cx),
            (CheckResult::Busy, Some(_)) if starting && beside_writes => return,
            (CheckResult::Busy, Some(subject))
                if starting && subject.leader != from && subject.writes == writes =>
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
                if from == subject.leader && mark != subject.mark =>
            {
                return self.start_again(cx);
            }
            (_, Some(subject)) if subject.writes < writes && !beside_writes => {
                return self.start_again(cx);
            }
            (CheckResult::Busy, Some(subject)) => {
                self.is_disturbed |= subject.comparison.entries < entries && !beside_writes;
                return subject.comparison.handle_busy(from, entries);
            }
            (CheckResult::Inventoried { digest, census }, Some(subject)) => {
                self.laggards.note_delivery(from, cx.now);
                subject.comparison.handle_digest(from, entries, digest);
                // One for an earlier aim will do. Otherwise each election would have the records read again.
                subject.census = subject.census.take().or(census);
            }
            (CheckResult::Tallied(tally), Some(subject))
                if subject.comparison.entries <= entries && subject.tally.is_none() =>
            {
                self.is_disturbed |= subject.comparison.entries < entries && !beside_writes;
                (subject.tally, subject.asked) = (Some(tally), None);
                self.next_poll = cx.now;
            }
            (CheckResult::Aligned, Some(subject)) => subject.is_aligned = true,
            (CheckResult::Changed(changes), Some(subject)) => subject.changes = Some(changes),
            (CheckResult::Followed(changes), Some(subject)) if subject.is_watched_to(entries) => {
                (subject.changes, self.is_disturbed) = (Some(changes), true);
            }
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
        if self.is_reporting {
            return self.conclude(cx);
        }
        self.advance_draft(cx);
        if !cx.due(self.next_poll) {
            return None;
        }
        self.next_poll = cx.now + REPEAT;
        cx.wake_at(self.next_poll);
        let is_watch_lost = |(&partition, it): (&PartitionId, &Subject)| {
            !cx.topology.live_replicas(partition).any(|server| server == it.leader)
        };
        if self.has_local_watches(cx) && self.subjects.iter().any(is_watch_lost) {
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
        self.follow_leaders(cx);
        let is_audited =
            !self.ask_to_align(cx) && !self.ask_for_inventories(cx) && !self.ask_for_tallies(cx);
        if !self.ask_watches(cx, is_audited) && is_audited {
            self.begin_report(cx);
        }
        None
    }

    fn begin_report(&mut self, cx: &mut WriteContext) {
        let (layout, subjects) = (self.layout.clone(), std::mem::take(&mut self.subjects));
        let (attempt, beside_writes) = (self.attempt, self.is_beside_writes());
        self.is_reporting = true;
        cx.spawn(layout.partitions[0], Lane::Slow, move || {
            let findings = Findings { layout: &layout, subjects: &subjects };
            Product::Reported(attempt, findings.report(beside_writes))
        });
    }

    fn conclude(&mut self, cx: &mut WriteContext) -> Option<Result<WritePathReply, Error>> {
        let report = self.report.take()?;
        let faults =
            [report.dangling, report.unreachable, report.diverged_replicas, report.unlisted];
        if self.is_disturbed && faults != [0; 4] && faults != self.suspected {
            self.suspected = faults;
            self.deadline = cx.now + self.patience;
            self.start_again(cx);
            return None;
        }
        Some(Ok(WritePathReply::Report(report)))
    }

    fn follow_leaders(&mut self, cx: &WriteContext) {
        let (beside_writes, is_local) = (self.is_beside_writes(), self.has_local_watches(cx));
        for (&partition, subject) in &mut self.subjects {
            let Some(leader) = cx.topology.reported_leader(partition) else { continue };
            if leader != subject.surveyor() && (beside_writes || subject.tally.is_none()) {
                (subject.asked, self.is_disturbed) = (None, true);
            }
            if !is_local {
                subject.leader = leader;
            }
            subject.successor = Some(leader).filter(|&leader| leader != subject.leader);
        }
    }

    /// Whether each watch is only in the memory of the leader that began it.
    fn has_local_watches(&self, cx: &WriteContext) -> bool {
        self.is_beside_writes() && cx.format < FormatVersion::WHOLE_WRITES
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
        self.draft = None;
        (self.is_disturbed, self.is_reporting, self.report) = (false, false, None);
        cx.resume_soon();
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

    fn ask_to_align(&self, cx: &mut WriteContext) -> bool {
        let is_too_late = || self.subjects.values().any(|it| it.comparison.has_begun());
        if !self.is_beside_writes() || cx.format < FormatVersion::EVIDENCE || is_too_late() {
            return false;
        }
        let mut unaligned = self.subjects.iter().filter(|(_, subject)| !subject.is_aligned);
        for (&partition, subject) in unaligned.clone() {
            self.ask(cx, subject.leader, partition, CheckRequest::Align);
        }
        unaligned.next().is_some()
    }

    fn ask_for_inventories(&mut self, cx: &mut WriteContext) -> bool {
        let beside_writes = self.is_beside_writes();
        let directories = self.layout.directory_owners().iter().filter(|_| beside_writes);
        let marks = Vec::from_iter(directories.filter_map(|id| Some(self.subjects.get(id)?.mark)));
        let mut subjects = Vec::from_iter(&mut self.subjects);
        subjects.sort_by_key(|(_, subject)| !subject.comparison.has_begun());
        let (mut asked, mut requests) = (BTreeSet::new(), Vec::new());
        for (&partition, subject) in subjects {
            let surveyor = subject.surveyor();
            let comparison = &mut subject.comparison;
            if subject.census.is_none() {
                comparison.forget_digest(surveyor);
            }
            let followers = cx.topology.live_replicas(partition).filter(|&it| it != surveyor);
            let replicas = (surveyor, &Vec::from_iter(followers)[..]);
            let silent = comparison.advance(replicas, &mut self.laggards, cx.now);
            // Beside writes a graph's clone takes memory, so a server has one at a time.
            if !beside_writes || !silent.iter().any(|server| asked.contains(server)) {
                comparison.begin(cx.now);
            }
            for server in silent.into_iter().filter(|_| comparison.has_begun()) {
                let census =
                    (server == surveyor && subject.census.is_none()).then(|| marks.clone());
                let request = CheckRequest::Inventory { entries: comparison.entries, census };
                requests.push((server, partition, request));
                asked.insert(server);
            }
        }
        requests.into_iter().for_each(|(to, partition, what)| self.ask(cx, to, partition, what));
        !asked.is_empty()
    }

    fn ask_for_tallies(&mut self, cx: &mut WriteContext) -> bool {
        let mut leaders = BTreeSet::new();
        let open = self.subjects.iter().filter(|(_, it)| it.tally.is_none());
        let due = (open.filter(|(_, it)| leaders.insert(it.surveyor())))
            .filter(|(_, it)| it.asked.is_none_or(|asked| cx.now >= asked + REPEAT_TALLY));
        if let Some((&partition, _)) = due.min_by_key(|(_, it)| it.asked)
            && self.draft.is_none()
        {
            self.draft = Some(TallyDraft::new(partition));
            cx.resume_soon();
        }
        !leaders.is_empty()
    }

    fn advance_draft(&mut self, cx: &mut WriteContext) {
        let findings = Findings { layout: &self.layout, subjects: &self.subjects };
        let Some(draft) = self.draft.take_if(|draft| draft.advance(cx, &findings)) else { return };
        let partition = draft.partition;
        self.ask(cx, self.subjects[&partition].surveyor(), partition, draft.into_request());
        self.subjects.entry(partition).and_modify(|subject| subject.asked = Some(cx.now));
        self.next_poll = cx.now;
    }

    fn ask_watches(&mut self, cx: &mut WriteContext, wants_changes: bool) -> bool {
        if !self.is_beside_writes() {
            return false;
        }
        let renews = cx.now >= self.next_renewal;
        if renews {
            self.next_renewal = cx.now + RENEW_WATCHES;
        }
        let mut requests = Vec::new();
        for (&partition, subject) in self.subjects.iter_mut().filter(|(_, it)| it.changes.is_none())
        {
            if !wants_changes {
                requests.extend(renews.then_some((subject.leader, partition)));
            } else if subject.asked.is_none_or(|asked| cx.now >= asked + REPEAT_CHANGES) {
                subject.asked = Some(cx.now);
                // Whatever a successor answers, it says how far the log has got.
                let successor = subject.successor.filter(|_| subject.final_entries.is_none());
                requests.push((successor.unwrap_or(subject.leader), partition));
            }
        }
        for (to, partition) in requests {
            self.ask(cx, to, partition, CheckRequest::KeepWatching { wants_changes });
        }
        self.subjects.values().any(|subject| subject.changes.is_none())
    }

    fn ask(&self, cx: &mut WriteContext, to: ServerId, partition: PartitionId, what: CheckRequest) {
        let attempt = self.attempt;
        cx.send(to, ReplicaMessage::CheckRequest { partition, attempt, request: what });
    }
}
