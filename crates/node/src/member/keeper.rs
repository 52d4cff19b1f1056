//! The part of a *keeper*: one of the few servers that vote on the metadata, and apply its log.
//!
//! The registry is small, so a checkpoint's manifest is the registry itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_cluster::{Command, METADATA_GROUP, Registry, Ticket};
use trellis_consensus::Output as Event;
use trellis_types::format::{self, Format, Unreadable};

use super::Member;
use crate::wire::{self, MetadataMessage};

/// An entry of the metadata's log.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub ticket: Ticket,
    pub command: Command,
}

impl Format for Entry {
    const NAME: &'static str = "metadata command";
}

#[derive(Default)]
pub struct Keeper {
    /// `None` unless this server is a keeper.
    registry: Option<Registry>,
    is_checkpoint_wanted: bool,
}

impl Member {
    /// Starts the registry from the log, or else founds it if this server has founded the cluster.
    pub(super) fn open_registry(&mut self) {
        if self.cx.metadata.version == 0 {
            let manifest = wire::encode(&Registry::new(self.cx.metadata.clone()));
            self.cx.groups.create(METADATA_GROUP, &[(self.cx.me, self.cx.groups.life())], manifest);
        }
        let checkpoint = self.cx.groups.checkpoints().find(|&(group, _)| group == METADATA_GROUP);
        match checkpoint.map(|(_, checkpoint)| format::decode(&checkpoint.manifest)) {
            Some(Ok(registry)) => self.set_registry(registry),
            Some(Err(error)) => self.halt_replica(METADATA_GROUP, "its checkpoint", &error),
            None => {}
        }
    }

    pub(super) fn handle_registry_event(&mut self, event: Event) {
        match event {
            Event::Apply { index, data, .. } => {
                if let Err(error) = self.apply_change(&data) {
                    self.halt_at_entry(METADATA_GROUP, index, &error);
                }
            }
            Event::Readable { read, .. } => {
                if let Some(registry) = &self.keeper.registry {
                    self.confirm_version(read, registry.metadata().version);
                }
            }
            Event::Deposed { .. } => self.lookups.forget_reads(),
            Event::CheckpointWanted { .. } => self.keeper.is_checkpoint_wanted = true,
            Event::Fetch { snapshot, .. } => match format::decode(&snapshot.checkpoint.manifest) {
                Ok(registry) if self.cx.groups.install(snapshot) => self.set_registry(registry),
                Ok(_) => {}
                Err(error) => self.halt_replica(METADATA_GROUP, "a snapshot", &error),
            },
            Event::Removed { .. } => {
                self.keeper.registry = None;
                self.cx.unreadables.forget_halt(METADATA_GROUP);
            }
            _ => {}
        }
    }

    pub(super) fn checkpoint_registry(&mut self) {
        if std::mem::take(&mut self.keeper.is_checkpoint_wanted)
            && let (Some(registry), Some(mark)) =
                (&self.keeper.registry, self.cx.groups.mark(METADATA_GROUP))
        {
            self.cx.groups.checkpointed(mark, wire::encode(registry));
        }
    }

    fn set_registry(&mut self, registry: Registry) {
        self.offer_metadata(Arc::clone(registry.metadata()));
        self.cx.follow_placement(METADATA_GROUP);
        self.keeper.registry = Some(registry);
    }

    fn apply_change(&mut self, entry: &[u8]) -> Result<(), Unreadable> {
        let Entry { ticket, command } = format::decode(entry)?;
        let Some(registry) = &mut self.keeper.registry else { return Ok(()) };
        let outcome = registry.apply(ticket, command);
        let metadata = registry.metadata().clone();
        let decided = MetadataMessage::Decided { ticket, outcome, version: metadata.version };
        self.offer_metadata(metadata);
        if self.cx.leads(METADATA_GROUP) {
            self.tell(ticket.server, decided);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Entry>();
        trellis_golden::check::<Registry>();
    }
}
