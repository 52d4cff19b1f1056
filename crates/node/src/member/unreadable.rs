//! What a member does with bytes that are intact but cannot be decoded, which is what another
//! build's format looks like. It never skips them, and never replaces them as if they were damaged.
//!
//! A replica that meets such an entry or checkpoint halts, and the server's other replicas go on.
//! A message is treated as lost, which every protocol here allows for, and nothing in it is
//! acknowledged. Both are reported in the log and in the cluster's status.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_types::format::Unreadable;
use trellis_types::{Moment, PartitionId};

use super::Member;
use super::repair::Damage;
use super::replicas::Presence;

/// A peer repeats its messages many times a second, so the log takes only a few of them.
const LOG_EVERY: Duration = Duration::from_secs(10);
const SHOW_FOR: Duration = Duration::from_secs(60);
const ADVICE: &str = "see \"When a server cannot read something\" in docs/operations.md";

#[derive(Default)]
pub struct Unreadables {
    /// The warning for each replica that has halted.
    halted: BTreeMap<PartitionId, String>,
    /// The latest warning about anything else, and when it was logged.
    latest: Option<(String, Moment)>,
}

impl Member {
    pub(super) fn halt_at_entry(&mut self, group: PartitionId, index: u64, error: &Unreadable) {
        self.halt_replica(group, format_args!("log entry {index}"), error);
    }

    /// Takes a replica out of service until the server restarts, and leaves its files as they are.
    pub(super) fn halt_replica(
        &mut self,
        group: PartitionId,
        at: impl Display,
        error: &Unreadable,
    ) {
        let name = match group {
            METADATA_GROUP => "the metadata".to_owned(),
            partition => format!("partition {partition}"),
        };
        if self.groups.status(group).is_none() {
            // The replica was to be built from a peer's checkpoint, which will be offered again.
            return self.report_unreadable(format_args!("{at} of {name}"), error);
        }
        self.groups.halt(group);
        self.partitions.remove(group);
        if let Some(replica) = self.replicas.all.get_mut(&group) {
            replica.presence = Presence::Halted;
            replica.backlog = Default::default();
            replica.backlog_after = None;
            replica.damage = Damage::default();
        }
        self.is_stale = true;
        let me = self.cx.me;
        let warning =
            format!("server {me} has stopped its replica of {name}: {at}: {error}; {ADVICE}");
        tracing::error!("{warning}");
        self.unreadables.halted.insert(group, warning);
    }

    pub(super) fn is_halted(&self, group: PartitionId) -> bool {
        self.unreadables.halted.contains_key(&group)
    }

    /// Forgets that a replica had halted, because it has been removed.
    pub(super) fn forget_halt(&mut self, group: PartitionId) {
        self.unreadables.halted.remove(&group);
    }

    /// Reports something that no local replica depends on, such as a message.
    pub(super) fn report_unreadable(&mut self, what: impl Display, error: &Unreadable) {
        let (me, now) = (self.cx.me, self.cx.now);
        if self.unreadables.latest.as_ref().is_none_or(|&(_, at)| now >= at + LOG_EVERY) {
            let warning = format!("server {me} could not read {what}: {error}; {ADVICE}");
            tracing::error!("{warning}");
            self.unreadables.latest = Some((warning, now));
        }
    }

    pub(super) fn unreadable_warnings(&self) -> Vec<String> {
        let Unreadables { halted, latest } = &self.unreadables;
        let recent = latest.iter().filter(|&&(_, at)| self.cx.now < at + SHOW_FOR);
        halted.values().chain(recent.map(|(warning, _)| warning)).cloned().collect()
    }
}
