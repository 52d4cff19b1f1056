//! Finalizes a newer format version once every member has been able to read it for long enough.

use trellis_cluster::{METADATA_GROUP, MetadataCommand};
use trellis_types::Moment;
use trellis_types::format::FormatVersion;

use super::MemberContext;
use super::changes::MetadataChanges;

#[derive(Default)]
pub struct Upgrade {
    /// A newer format that every member can read, and since when that has been so.
    next: Option<(FormatVersion, Moment)>,
}

impl Upgrade {
    /// Proposes to finalize the next format, once that is due. Every member tracks the wait, and
    /// not only the leader, so that a change of leader does not restart it.
    pub fn finalize_when_due(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges) {
        let since = |next| self.next.filter(|&(known, _)| known == next).unwrap_or((next, cx.now));
        self.next = cx.metadata.next_format().map(since);
        let Some((next, since)) = self.next else { return };

        let is_due = cx.now - since >= cx.config.finalize_after && cx.leads(METADATA_GROUP);

        // Every server must be up to confirm the format, since one that is down may be in the
        // middle of a roll-back.
        let confirming =
            cx.liveness.heartbeats().filter(|(_, heartbeat)| heartbeat.newest_format >= next);
        if confirming.count() == cx.metadata.servers.len() && is_due && !cx.metadata.is_format_held
        {
            changes.propose_unasked(cx, MetadataCommand::Finalize(next));
        }
    }
}
