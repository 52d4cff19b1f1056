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
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;

/// How often undecodable messages are logged at most, since a peer repeats them many times a
/// second.
const LOG_EVERY: Duration = Duration::from_secs(10);
const SHOW_FOR: Duration = Duration::from_secs(60);
const ADVICE: &str = "see \"When a server cannot read something\" in docs/operations.md";

pub struct Unreadables {
    me: ServerId,
    /// The warning for each replica that has halted.
    halted: BTreeMap<PartitionId, String>,
    /// The latest warning about anything else, and when it was logged.
    latest: Option<(String, Moment)>,
}

/// Takes a group's replica out of service until the server restarts, and leaves its files as they
/// are. Returns whether this server had a replica of the group.
pub fn halt(cx: &mut MemberContext, id: PartitionId, at: impl Display, error: &Unreadable) -> bool {
    let name = match id {
        METADATA_GROUP => "the metadata".to_owned(),
        partition => format!("partition {partition}"),
    };
    if cx.groups.status(id).is_none() {
        // The replica was to be built from a peer's checkpoint, which will be offered again.
        cx.report_unreadable(format_args!("{at} of {name}"), error);
        return false;
    }
    cx.groups.halt(id);
    cx.partitions.remove(id);
    cx.is_stale = true;
    let me = cx.me;
    let warning = format!("server {me} has stopped its replica of {name}: {at}: {error}; {ADVICE}");
    tracing::error!("{warning}");
    cx.unreadables.halted.insert(id, warning);
    true
}

impl Unreadables {
    pub fn new(me: ServerId) -> Self {
        Self { me, halted: BTreeMap::new(), latest: None }
    }

    pub fn is_halted(&self, group: PartitionId) -> bool {
        self.halted.contains_key(&group)
    }

    /// Forgets that a replica had halted, because it has been removed.
    pub fn forget_halt(&mut self, group: PartitionId) {
        self.halted.remove(&group);
    }

    /// Reports something that no local replica depends on, such as a message.
    pub fn report(&mut self, what: impl Display, error: &Unreadable, now: Moment) {
        if self.latest.as_ref().is_none_or(|&(_, at)| now >= at + LOG_EVERY) {
            let warning = format!("server {} could not read {what}: {error}; {ADVICE}", self.me);
            tracing::error!("{warning}");
            self.latest = Some((warning, now));
        }
    }

    pub fn warnings(&self, now: Moment) -> Vec<String> {
        let recent = self.latest.iter().filter(|&&(_, at)| now < at + SHOW_FOR);
        self.halted.values().chain(recent.map(|(warning, _)| warning)).cloned().collect()
    }
}
