//! The work of a *metadata voter*: one of the few servers that vote on the metadata, and apply its
//! log.
//!
//! The state machine is the [`Registry`]. It is small, so a checkpoint stores all of it as its
//! manifest, and has no blobs.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_cluster::{
    METADATA_GROUP, Metadata, MetadataCommand, ProposalTicket, Registry, Resumption,
};
use trellis_consensus::{Refounded, Snapshot, Urgency};
use trellis_types::format::{self, Format};
use trellis_types::{Moment, ServerId, misfit};

use super::MemberContext;
use super::changes::MetadataChanges;
use super::gossip::Gossip;
use super::unreadable::halt;
use crate::wire::{self, MetadataMessage};

/// How long the leader of a revived group waits for a copy of the metadata that it has heard of, and
/// for servers that are down.
const AWAIT_COPIES: Duration = Duration::from_secs(3);

/// An entry of the metadata's log.
#[derive(Serialize, Deserialize)]
struct MetadataEntry {
    ticket: ProposalTicket,
    command: MetadataCommand,
}

impl Format for MetadataEntry {
    const NAME: &'static str = "metadata command";
}

/// Appends a change to the metadata's log, if this server leads the metadata. If not, the change is
/// dropped, and its proposer resends it to whoever leads by then.
pub fn append(cx: &mut MemberContext, ticket: ProposalTicket, command: MetadataCommand) {
    let entry = wire::encode(&MetadataEntry { ticket, command });
    let _ = cx.groups.propose(METADATA_GROUP, entry, Urgency::Prompt);
}

#[derive(Default)]
pub struct MetadataVoter {
    /// `None` unless this server is a metadata voter.
    registry: Option<Registry>,
    /// The earlier versions that the log has passed through, from the one in use here onwards.
    passed: Vec<Arc<Metadata>>,
    is_checkpoint_wanted: bool,
    /// Since when this server has led a log that may lack what other servers have heard.
    behind_since: Option<Moment>,
}

impl MetadataVoter {
    /// Loads the registry from the log's checkpoint. If this server has just founded the cluster,
    /// it first creates the metadata's Raft group.
    pub fn open(&mut self, cx: &mut MemberContext) {
        if cx.metadata.version == 0 {
            let manifest = wire::encode(&Registry::new(cx.metadata.clone()));
            cx.groups.create(METADATA_GROUP, &[(cx.me, cx.groups.incarnation())], manifest);
        }
        let checkpoint = cx.groups.checkpoints().find(|&(group, _)| group == METADATA_GROUP);
        match checkpoint.map(|(_, checkpoint)| format::decode(&checkpoint.manifest)) {
            Some(Ok(registry)) => self.start(cx, registry),
            Some(Err(error)) => _ = halt(cx, METADATA_GROUP, "its checkpoint", &error),
            None => {}
        }
    }

    /// Founds the metadata's group again from this server's copy, after the loss of all its replicas.
    /// That counts as a revival.
    pub fn refound(&mut self, cx: &mut MemberContext) {
        let (registry, number) = (Registry::new(cx.metadata.clone()), cx.metadata.revivals() + 1);
        let (me, after) =
            ((cx.me, cx.groups.incarnation()), Refounded { number, revivals: number });
        if cx.groups.create_again(METADATA_GROUP, &[me], wire::encode(&registry), after) {
            tracing::warn!("no voter of the metadata is left; reviving it from this server's copy");
            self.start(cx, registry);
        }
    }

    /// The newest version that this metadata voter has applied.
    pub fn metadata(&self) -> Option<Arc<Metadata>> {
        Some(self.registry.as_ref()?.metadata().clone())
    }

    pub fn passed(&self) -> &[Arc<Metadata>] {
        &self.passed
    }

    /// Applies an entry of the log. Returns who proposed it, and what the leader is to tell them.
    pub fn apply(
        &mut self,
        cx: &mut MemberContext,
        index: u64,
        entry: &[u8],
    ) -> Option<(ServerId, MetadataMessage)> {
        let in_use = cx.metadata.version;
        let mut halt = |error| halt(cx, METADATA_GROUP, format_args!("log entry {index}"), &error);
        let MetadataEntry { ticket, command } = format::decode(entry).map_err(&mut halt).ok()?;
        // The registry is not put back if the command does not fit, since it may be half changed.
        let mut registry = self.registry.take()?;
        self.passed.retain(|state| (in_use..registry.metadata().version).contains(&state.version));
        self.passed.push(registry.metadata().clone());
        let apply = || registry.apply(ticket, command);
        let outcome = misfit::contain(MetadataEntry::NAME, apply).map_err(halt).ok()?;
        let version = self.registry.insert(registry).metadata().version;
        Some((ticket.server, MetadataMessage::Decided { ticket, outcome, version }))
    }

    /// Whether a command must wait for [`resume_if_revived`](Self::resume_if_revived). It would
    /// otherwise give out versions and ids that other servers know with another meaning.
    pub fn holds_back(&self, cx: &MemberContext, command: &MetadataCommand) -> bool {
        self.is_behind(cx) && !matches!(command, MetadataCommand::Resume(_))
    }

    /// As the leader of a group that has just been revived, proposes to go on from the newest copy
    /// of the metadata that any server has.
    pub fn resume_if_revived(
        &mut self,
        cx: &mut MemberContext,
        gossip: &Gossip,
        changes: &mut MetadataChanges,
    ) {
        if !(cx.leads(METADATA_GROUP) && self.is_behind(cx)) {
            self.behind_since = None;
            return;
        }
        let is_overdue = cx.now >= *self.behind_since.get_or_insert(cx.now) + AWAIT_COPIES;
        let has_heard_all = gossip.is_current(cx)
            && cx.metadata.servers.keys().all(|&server| cx.liveness.is_up(server));
        let revivals = cx.groups.revivals(METADATA_GROUP);
        if revivals < cx.metadata.revivals() {
            if is_overdue {
                self.behind_since = None;
                tracing::error!(
                    "the metadata cannot change, because its voters have disks that a revival has \
                     given up; see \"When a lost disk turns up\" in docs/recovery.md"
                );
            }
        } else if revivals > 0 {
            // A leader with a lease has applied all of the log that it took over.
            let applied = self.metadata().filter(|_| cx.groups.holds_lease(cx.me, METADATA_GROUP));
            if let Some(applied) = applied.filter(|_| has_heard_all || is_overdue) {
                let copy = gossip.newest();
                let resumption =
                    Resumption::new(revivals, &self.passed, &applied, copy, has_heard_all);
                changes.propose_unasked(cx, MetadataCommand::Resume(resumption));
            }
        } else if is_overdue {
            self.behind_since = None;
            tracing::error!(
                "the metadata was revived from a replica that had missed changes, and cannot \
                 change, because that was in format 3, which cannot bring them back"
            );
        }
    }

    /// Whether the group has been revived, and has yet to settle which version it goes on from.
    pub fn is_resuming(&self, cx: &MemberContext) -> bool {
        let applied = self.registry.as_ref().map(Registry::metadata);
        applied.is_some_and(|applied| !applied.follows_revival(cx.groups.revivals(METADATA_GROUP)))
    }

    /// Whether the applied version may have commands that were never committed, and so must not be used.
    pub fn is_in_doubt(&self, cx: &MemberContext) -> bool {
        self.is_resuming(cx)
            || !cx.leads(METADATA_GROUP) && cx.groups.has_lost_quorum(METADATA_GROUP)
    }

    fn is_behind(&self, cx: &MemberContext) -> bool {
        self.registry.as_ref().map(Registry::metadata).is_some_and(|applied| {
            // Format 3 counted no revivals.
            !applied.follows_revival(cx.groups.revivals(METADATA_GROUP).max(cx.metadata.revivals()))
                || cx.groups.may_revive() && applied.version < cx.metadata.version
        })
    }

    pub fn install(&mut self, cx: &mut MemberContext, snapshot: Snapshot) {
        match format::decode(&snapshot.checkpoint.manifest) {
            Ok(registry) if cx.groups.install(snapshot) => self.start(cx, registry),
            Ok(_) => {}
            Err(error) => _ = halt(cx, METADATA_GROUP, "a snapshot", &error),
        }
    }

    pub fn handle_removed(&mut self, cx: &mut MemberContext) {
        self.registry = None;
        self.passed.clear();
        cx.unreadables.forget_halt(METADATA_GROUP);
    }

    pub fn want_checkpoint(&mut self) {
        self.is_checkpoint_wanted = true;
    }

    pub fn checkpoint_if_wanted(&mut self, cx: &mut MemberContext) {
        if std::mem::take(&mut self.is_checkpoint_wanted)
            && let (Some(registry), Some(mark)) = (&self.registry, cx.groups.mark(METADATA_GROUP))
        {
            cx.groups.checkpointed(mark, wire::encode(registry));
        }
    }

    fn start(&mut self, cx: &mut MemberContext, registry: Registry) {
        cx.follow_placement(METADATA_GROUP);
        self.registry = Some(registry);
        self.passed.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<MetadataEntry>();
        trellis_golden::check::<Registry>();
    }
}
