//! Gets an entry ready to be applied, while walks still run.
//!
//! Applying is mostly cache misses, and every search of the server waits for it. So all of a turn's
//! entries are decoded, and what they will change is fetched, before the first closes the gate.

use bytes::Bytes;

use super::{OutboxMessage, PartitionCommand, PartitionState};

/// An entry and its commands.
pub(crate) struct Prepared(Bytes, Vec<PartitionCommand>);

impl Prepared {
    pub(super) fn commands_of(self, entry: &[u8]) -> Option<Vec<PartitionCommand>> {
        std::ptr::eq(&*self.0, entry).then_some(self.1)
    }
}

impl PartitionState {
    /// Does nothing if an earlier entry is prepared, since a long backlog would not stay in the cache.
    pub fn prepare(&mut self, entry: &Bytes) {
        if self.prepared.is_some() {
            return;
        }
        let Ok(commands) = PartitionCommand::decode_entry(entry) else { return };
        let (graph, mut changed, mut seen) = (&self.index.read().graph, Vec::new(), Vec::new());
        for command in &commands {
            match command {
                PartitionCommand::Connect { vertex, edges } => {
                    changed.push(*vertex);
                    for edge in edges {
                        let has_declined = edge.back_edge == Some(None);
                        if has_declined { &mut seen } else { &mut changed }
                            .push(edge.neighbour.address);
                    }
                }
                PartitionCommand::AddBackEdges(edges) => {
                    changed.extend(edges.iter().map(|back| back.from))
                }
                PartitionCommand::Deliver { batch, .. } => {
                    for message in &batch.messages {
                        match message {
                            OutboxMessage::Put(put) => graph.prefetch_for_insert(put.cell),
                            OutboxMessage::Remove { address, .. } => changed.push(*address),
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
        graph.prefetch_to_change(&changed, &seen);
        self.prepared = Some(Prepared(entry.clone(), commands));
    }
}
