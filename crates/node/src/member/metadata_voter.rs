//! The work of a *metadata voter*: one of the few servers that vote on the metadata, and apply its
//! log.
//!
//! The state machine is the [`Registry`]. It is small, so a checkpoint stores all of it as its
//! manifest, and has no blobs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_cluster::{METADATA_GROUP, Metadata, MetadataCommand, ProposalTicket, Registry};
use trellis_consensus::{Snapshot, Urgency};
use trellis_types::ServerId;
use trellis_types::format::{self, Format};

use super::MemberContext;
use super::unreadable::halt;
use crate::wire::{self, MetadataMessage};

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
    is_checkpoint_wanted: bool,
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

    /// The newest version that this metadata voter has applied.
    pub fn metadata(&self) -> Option<Arc<Metadata>> {
        Some(self.registry.as_ref()?.metadata().clone())
    }

    /// Applies an entry of the log. Returns who proposed it, and what the leader is to tell them.
    pub fn apply(
        &mut self,
        cx: &mut MemberContext,
        index: u64,
        entry: &[u8],
    ) -> Option<(ServerId, MetadataMessage)> {
        let halt = |error| halt(cx, METADATA_GROUP, format_args!("log entry {index}"), &error);
        let MetadataEntry { ticket, command } = format::decode(entry).map_err(halt).ok()?;
        let registry = self.registry.as_mut()?;
        let (outcome, version) = (registry.apply(ticket, command), registry.metadata().version);
        Some((ticket.server, MetadataMessage::Decided { ticket, outcome, version }))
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
