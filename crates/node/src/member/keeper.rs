//! Keeps the files of a discarded replica until its group is known to have every write that it may
//! have saved.
//!
//! A [snapshot](crate::kept) is taken before the log records the removal, and before any blob goes. The
//! server is then rebuilt as usual. Meanwhile it asks each group's leader whether the present history
//! holds the old replica's, and removes the snapshot once all do. That usually takes a second. Any other
//! snapshot stays until an operator removes it, and `status` says so.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_consensus::LogTip;
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::replicas::Replicas;
use crate::Lane;
use crate::job::JobResult;
use crate::kept::{self, KeptNote};
use crate::wire::{HistoryMessage, Message};

/// `status` warns of a snapshot whose groups have given no answer for this long.
const WARN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Keeper {
    snapshots: BTreeMap<u32, Snapshot>,
    /// The replicas for which a snapshot has yet to be taken.
    wanted: Vec<(PartitionId, Option<LogTip>)>,
    last_number: u32,
}

struct Snapshot {
    since: Moment,
    revivals: u32,
    /// The replicas whose groups have yet to answer.
    unanswered: Vec<(PartitionId, LogTip)>,
    /// The replicas that may have writes which the cluster lacks.
    unique: Vec<PartitionId>,
    has_note: bool,
    is_being_inspected: bool,
}

impl Snapshot {
    fn new(note: Option<KeptNote>, since: Moment) -> Self {
        let has_note = note.is_some();
        let KeptNote { revivals, replicas } = note.unwrap_or_default();
        let unanswered = replicas.iter().filter_map(|&(id, tip)| Some((id, tip?))).collect();
        let unique = replicas.iter().filter(|(_, tip)| tip.is_none()).map(|&(id, _)| id).collect();
        Self { since, revivals, unanswered, unique, has_note, is_being_inspected: false }
    }
}

impl Keeper {
    pub fn new(found: BTreeMap<u32, Option<KeptNote>>, now: Moment) -> Self {
        let last_number = found.keys().copied().max().unwrap_or(0);
        let snapshots = found.into_iter().map(|(number, note)| (number, Snapshot::new(note, now)));
        Self { snapshots: snapshots.collect(), wanted: Vec::new(), last_number }
    }

    pub fn keep(&mut self, group: PartitionId, tip: LogTip) {
        self.wanted.push((group, Some(tip)));
    }

    /// Whether a snapshot is wanted. Until it is taken, nothing may be logged and no blob removed.
    pub fn is_waiting(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// The snapshot to take, if one is wanted.
    pub fn next(&self, cx: &MemberContext) -> Option<(u32, KeptNote)> {
        let note = || KeptNote { revivals: cx.metadata.revivals(), replicas: self.wanted.clone() };
        self.is_waiting().then(|| (self.last_number.saturating_add(1), note()))
    }

    pub fn handle_taken(&mut self, (number, note): (u32, KeptNote), now: Moment) {
        self.wanted.drain(..note.replicas.len());
        self.last_number = number;
        self.snapshots.insert(number, Snapshot::new(Some(note), now));
    }

    /// Whether the metadata must not go from `former` to `next` yet. A revival that lacks a collection
    /// looks like a drop, so the replicas are kept first, with metadata by which they can be read.
    pub fn holds_back(&mut self, replicas: &Replicas, former: &Metadata, next: &Metadata) -> bool {
        if next.revivals() == former.revivals() {
            return false;
        }
        for &id in replicas.all().keys() {
            let is_kept = self.wanted.contains(&(id, None))
                || self.snapshots.values().any(|snapshot| snapshot.unique.contains(&id));
            if !is_kept && former.loses_partition_to(next, id) {
                self.wanted.push((id, None));
            }
        }
        self.is_waiting()
    }

    /// Asks about each snapshot's replicas, removes the snapshots that are not needed, and notices those
    /// that an operator has removed.
    pub fn review(&mut self, cx: &mut MemberContext) {
        for (&number, snapshot) in &mut self.snapshots {
            let is_same_history = snapshot.revivals == cx.metadata.revivals();
            let is_dropped = |id| is_same_history && cx.metadata.is_dropped(id);
            snapshot.unanswered.retain(|&(id, _)| !is_dropped(id));
            snapshot.unique.retain(|&id| !is_dropped(id));
            for &(group, tip) in &snapshot.unanswered {
                let to = whom_to_ask(cx, group);
                cx.send(to, Message::History(HistoryMessage::Ask { group, tip }));
            }
            if std::mem::replace(&mut snapshot.is_being_inspected, true) {
                continue;
            }
            let is_unneeded =
                snapshot.has_note && snapshot.unanswered.is_empty() && snapshot.unique.is_empty();
            let disk = cx.disk.clone();
            cx.spawn(Lane::Transfer, move || {
                if is_unneeded && let Err(error) = kept::remove(&*disk, number) {
                    tracing::warn!("cannot remove the files of former replicas: {error}");
                }
                JobResult::Kept { number, is_gone: kept::exists(&*disk, number) == Ok(false) }
            });
        }
    }

    pub fn handle_inspected(&mut self, number: u32, is_gone: bool) {
        if is_gone {
            self.snapshots.remove(&number);
        } else if let Some(snapshot) = self.snapshots.get_mut(&number) {
            snapshot.is_being_inspected = false;
        }
    }

    pub fn handle_message(&mut self, cx: &mut MemberContext, from: ServerId, what: HistoryMessage) {
        match what {
            HistoryMessage::Ask { group, tip } => {
                if let Some(is_held) = cx.groups.holds(group, tip) {
                    cx.send(from, Message::History(HistoryMessage::Answer { group, tip, is_held }));
                }
            }
            HistoryMessage::Answer { group, tip, is_held } => {
                for (&number, snapshot) in &mut self.snapshots {
                    let asked = snapshot.unanswered.extract_if(.., |own| *own == (group, tip));
                    if asked.count() > 0 && !is_held {
                        snapshot.unique.push(group);
                        tracing::error!("{}", warning(cx.me, number, &[group]));
                    }
                }
            }
        }
    }

    pub fn warnings(&self, cx: &MemberContext) -> Vec<String> {
        let warn = |(&number, snapshot): (&u32, &Snapshot)| {
            let is_overdue = cx.now >= snapshot.since + WARN_AFTER;
            let overdue =
                snapshot.unanswered.iter().map(|&(group, _)| group).filter(|_| is_overdue);
            let groups = Vec::from_iter(snapshot.unique.iter().copied().chain(overdue));
            (!groups.is_empty() || !snapshot.has_note).then(|| warning(cx.me, number, &groups))
        };
        self.snapshots.iter().filter_map(warn).collect()
    }
}

/// The group's leader, or else another voter, since any replica can show that the writes are held.
fn whom_to_ask(cx: &MemberContext, group: PartitionId) -> ServerId {
    let others = cx.metadata.voters(group).iter().copied().filter(|&server| server != cx.me);
    let mut known = cx.groups.leader(group).into_iter().chain(others);
    known.find(|&server| cx.liveness.heartbeats().any(|(id, _)| id == server)).unwrap_or(cx.me)
}

fn warning(server: ServerId, number: u32, groups: &[PartitionId]) -> String {
    let name = |&group: &PartitionId| match group {
        METADATA_GROUP => "the metadata".into(),
        _ => format!("partition {group}"),
    };
    let of = match groups {
        [] => "unknown partitions".into(),
        _ => Vec::from_iter(groups.iter().map(name)).join(", "),
    };
    format!(
        "saved writes may be at stake: server {server} has set aside what may be another history of \
         {of}, as `{}*`; see \"Replicas that were set aside\" in docs/recovery.md",
        kept::prefix(number)
    )
}
