//! Finalizes a newer format version once every member has been up and able to read it for long enough.

use trellis_cluster::{METADATA_GROUP, MetadataCommand};
use trellis_types::Moment;
use trellis_types::format::FormatVersion;

use super::MemberContext;
use super::changes::MetadataChanges;

#[derive(Default)]
pub struct Upgrade {
    trial: Option<Trial>,
    /// When `trial` last changed.
    since: Moment,
}

/// A time during which every server runs a build that can read a newer format, and none restarts.
#[derive(PartialEq)]
struct Trial {
    format: FormatVersion,
    /// These show a restart that was too quick for the server to count as down.
    boot_ids: Vec<u64>,
}

impl Trial {
    /// `None` while any server is down, since it may be in the middle of a roll-back.
    fn current(cx: &MemberContext) -> Option<Self> {
        let (format, servers) = (cx.metadata.next_format()?, &cx.metadata.servers);
        let confirming =
            cx.liveness.heartbeats().filter(|(_, heartbeat)| heartbeat.newest_format >= format);
        let boot_ids = servers.keys().filter_map(|&server| cx.messenger.boot_id_of(server));
        (confirming.count() == servers.len()).then(|| Self { format, boot_ids: boot_ids.collect() })
    }
}

impl Upgrade {
    /// Proposes to finalize the next format, once that is due. Every member tracks the wait, and
    /// not only the leader, so that a change of leader does not restart it.
    pub fn finalize_when_due(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges) {
        let trial = Trial::current(cx);
        if trial != self.trial {
            *self = Self { trial, since: cx.now };
        }
        let Some(trial) = &self.trial else { return };
        let is_due = cx.now - self.since >= cx.config.finalize_after;
        if is_due && cx.leads(METADATA_GROUP) && !cx.metadata.is_format_held {
            changes.propose_unasked(cx, MetadataCommand::Finalize(trial.format));
        }
    }
}
