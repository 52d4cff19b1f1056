//! The writes of an id that comes more than once in a request. They end as they would one by one, and
//! each has its own outcome.
//!
//! They are sent in rounds, and a round begins when the one before has ended. So that a busy id does not
//! need a round for each write, a round takes a *run* of them:
//!
//! - Versioned writes go together, each as an item of its own, since their order cannot matter.
//! - Of writes that replace the whole point, only the last is sent, and the others share its outcome.
//! - Changes of payload are joined into one write, whose outcome they share.
//!
//! A lasting refusal may be owed to one write of a run, so the run is then tried again in halves. After any
//! other failure the later writes are not sent. They would overtake the one that the caller sends again.

use std::ops::Range;

use bytes::Bytes;
use trellis_types::PartitionId;
use trellis_types::payload::MAX_JSON_BYTES;

use super::item::{ItemTask, UpsertMode};
use crate::{Edit, Guard, Precondition, Refusal, WriteOutcome};

/// How many versioned writes a round may have, on the shortest beat. It leaves room in the directory's window for other ids.
const MAX_AT_ONCE: usize = 64;

/// How a write ended, and the partition that its result names.
pub(super) type End = (WriteOutcome, PartitionId);

pub(super) struct Sequence {
    tasks: Vec<ItemTask>,
    ends: Vec<Option<End>>,
    /// The places of the writes that the present round is for.
    round: Range<usize>,
    /// The numbers of that round's items, in order.
    items: Vec<u64>,
    /// How many writes the next run may have.
    longest_run: usize,
}

/// What a write can form a run with.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Versioned,
    Replacement,
    /// Qdrant tests the condition of an upsert before it writes any point, and then keeps an id's last.
    ConditionalReplacement,
    TopLevelChange,
    Patch,
    Alone,
}

impl Kind {
    fn of(task: &ItemTask) -> Self {
        match task {
            ItemTask::Upsert { mode: UpsertMode::Guarded(guard), .. } => match **guard {
                Guard::Version(_) | Guard::MergeVersion(_) => Self::Versioned,
                Guard::Holds(_) => Self::ConditionalReplacement,
                _ => Self::Alone,
            },
            ItemTask::Versioned(_) => Self::Versioned,
            ItemTask::Upsert { mode: UpsertMode::Replace, .. } | ItemTask::Delete => {
                Self::Replacement
            }
            ItemTask::SetPayload(_) => Self::TopLevelChange,
            ItemTask::Edit(Edit::Patch(_), Precondition::Exists) => Self::Patch,
            _ => Self::Alone,
        }
    }
}

impl Sequence {
    pub fn new(tasks: Vec<ItemTask>) -> Self {
        let (ends, longest_run) = (vec![None; tasks.len()], tasks.len());
        Self { tasks, ends, round: 0..0, items: Vec::new(), longest_run }
    }

    /// How much of the gateway's memory its writes take.
    pub fn bytes(&self) -> usize {
        self.tasks.iter().map(|task| size_of::<ItemTask>() + task.bytes()).sum()
    }

    /// Begins the next round, and returns its items. There are none while a round is under way, or
    /// once every write has ended.
    pub fn next_round(
        &mut self,
        stretch: usize,
        mut number: impl FnMut() -> u64,
    ) -> Vec<(u64, ItemTask)> {
        let ends = &self.ends[self.round.clone()];
        if ends.contains(&None) {
            return Vec::new();
        }
        let (first, failure) = (self.round.end, ends.iter().flatten().find_map(as_hindrance));
        if failure.is_some() || first == self.tasks.len() {
            self.ends[first..].fill(failure);
            return Vec::new();
        }
        let rest = &self.tasks[first..];
        let run = run_of(&rest[..rest.len().min(self.longest_run)], stretch);
        let tasks = match Kind::of(&run[0]) {
            Kind::Versioned => run.to_vec(),
            _ => vec![folded(run)],
        };
        self.round = first..first + run.len();
        self.items = tasks.iter().map(|_| number()).collect();
        self.items.iter().copied().zip(tasks).collect()
    }

    /// Notes how an item of the present round has ended.
    pub fn record(&mut self, number: u64, end: End) {
        if self.items.len() == self.round.len() {
            let at = self.items.iter().position(|&item| item == number);
            self.ends[self.round.start + at.expect("it is of this round")] = Some(end);
        } else if may_be_owed_to_one(end.0) {
            self.longest_run = self.round.len() / 2;
            self.round.end = self.round.start;
            return;
        } else {
            self.ends[self.round.clone()].fill(Some(end));
        }
        self.longest_run = self.tasks.len().min(2 * self.longest_run);
    }

    /// How each write has ended, in order.
    pub fn into_ends(self) -> impl Iterator<Item = End> {
        self.ends.into_iter().map(|end| end.expect("its request has ended"))
    }
}

/// The writes at the front of `tasks` that go in one round.
fn run_of(tasks: &[ItemTask], stretch: usize) -> &[ItemTask] {
    let kind = Kind::of(&tasks[0]);
    let (most, most_bytes) = match kind {
        Kind::Versioned => (stretch * MAX_AT_ONCE, usize::MAX),
        Kind::Replacement | Kind::ConditionalReplacement => (usize::MAX, usize::MAX),
        Kind::TopLevelChange | Kind::Patch => (usize::MAX, MAX_JSON_BYTES),
        Kind::Alone => (1, usize::MAX),
    };
    let mut bytes = 0;
    let fits = |task: &&ItemTask| {
        bytes += task.bytes();
        Kind::of(task) == kind && bytes <= most_bytes
    };
    &tasks[..tasks.iter().take(most).take_while(fits).count().max(1)]
}

/// The one write that does what a run would.
fn folded(run: &[ItemTask]) -> ItemTask {
    let changes = run.iter().filter_map(|task| match task {
        ItemTask::SetPayload(json) | ItemTask::Edit(Edit::Patch(json), _) => Some(json),
        _ => None,
    });
    match run {
        // Of the members that share a name, the last counts.
        [_, .., ItemTask::SetPayload(_)] => ItemTask::SetPayload(joined(changes, *b"{}")),
        [_, .., ItemTask::Edit(_, only_if)] => {
            ItemTask::Edit(Edit::Patch(joined(changes, *b"[]")), only_if.clone())
        }
        _ => run[run.len() - 1].clone(),
    }
}

/// Joins JSON objects or lists. It parses none, since this is the control thread.
fn joined<'a>(texts: impl Iterator<Item = &'a Bytes>, [open, close]: [u8; 2]) -> Bytes {
    let contents = texts.map(|text| {
        let within =
            text.trim_ascii().strip_prefix(&[open]).and_then(|it| it.strip_suffix(&[close]));
        within.unwrap_or(text).trim_ascii()
    });
    let contents = Vec::from_iter(contents.filter(|text| !text.is_empty())).join(&b',');
    [&[open], &contents[..], &[close]].concat().into()
}

/// Whether the other writes of a run might succeed without the one that had it refused.
fn may_be_owed_to_one(outcome: WriteOutcome) -> bool {
    matches!(outcome, WriteOutcome::Refused(why) if why.is_lasting()
        && !matches!(why, Refusal::NoSuchPoint | Refusal::PreconditionFailed))
}

/// How the later writes end, if a write that has ended so keeps them from being sent.
fn as_hindrance(&(outcome, partition): &End) -> Option<End> {
    let why = match outcome {
        WriteOutcome::Saved => None,
        WriteOutcome::Refused(why) => Some(why).filter(|why| !why.is_lasting()),
        WriteOutcome::Unknown => Some(Refusal::AfterUnknown),
    };
    Some((WriteOutcome::Refused(why?), partition))
}
