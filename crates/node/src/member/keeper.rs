//! The part of a *keeper*: one of the few servers that vote on the metadata, and apply its log.
//!
//! The registry is small, so a checkpoint's manifest is the registry itself.

use std::sync::Arc;

use trellis_cluster::{METADATA_GROUP, Registry};
use trellis_consensus::Output as Event;

use super::Member;
use crate::wire::{self, MetadataMessage};

#[derive(Default)]
pub struct Keeper {
    /// `None` unless this server is a keeper.
    registry: Option<Registry>,
    is_checkpoint_wanted: bool,
}

impl Member {
    /// Starts the registry from the log, or else founds it if this server has founded the cluster.
    pub(super) fn open_registry(&mut self) {
        if self.metadata.version == 0 {
            let manifest = wire::encode(&Registry::new(self.metadata.clone()));
            self.groups.create(METADATA_GROUP, &[(self.cx.me, self.groups.life())], manifest);
        }
        let checkpoint = self.groups.checkpoints().find(|&(group, _)| group == METADATA_GROUP);
        match checkpoint.map(|(_, checkpoint)| wire::decode(&checkpoint.manifest)) {
            Some(Some(registry)) => self.set_registry(registry),
            Some(None) => self.groups.retire(METADATA_GROUP),
            None => {}
        }
    }

    pub(super) fn handle_registry_event(&mut self, event: Event) {
        match event {
            Event::Apply { data, .. } => self.apply_change(&data),
            Event::CheckpointWanted { .. } => self.keeper.is_checkpoint_wanted = true,
            Event::Fetch { snapshot, .. } => {
                if let Some(registry) = wire::decode(&snapshot.checkpoint.manifest)
                    && self.groups.install(snapshot)
                {
                    self.set_registry(registry);
                }
            }
            Event::Removed { .. } => self.keeper.registry = None,
            _ => {}
        }
    }

    pub(super) fn checkpoint_registry(&mut self) {
        if std::mem::take(&mut self.keeper.is_checkpoint_wanted)
            && let (Some(registry), Some(mark)) =
                (&self.keeper.registry, self.groups.mark(METADATA_GROUP))
        {
            self.groups.checkpointed(mark, wire::encode(registry));
        }
    }

    fn set_registry(&mut self, registry: Registry) {
        self.offer_metadata(Arc::clone(registry.metadata()));
        self.groups.set_replicas(METADATA_GROUP, &self.metadata.keepers, &[]);
        self.keeper.registry = Some(registry);
    }

    fn apply_change(&mut self, entry: &[u8]) {
        let (Some(registry), Some((ticket, command))) =
            (&mut self.keeper.registry, wire::decode(entry))
        else {
            return;
        };
        let outcome = registry.apply(ticket, command);
        let metadata = registry.metadata().clone();
        let decided = MetadataMessage::Decided { ticket, outcome, version: metadata.version };
        self.offer_metadata(metadata);
        if self.groups.leader(METADATA_GROUP) == Some(self.cx.me) {
            self.tell(ticket.server, decided);
        }
    }
}
