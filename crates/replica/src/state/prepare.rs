//! Gets an entry ready to be applied, while walks still run.
//!
//! Applying is mostly cache misses, and every search of the server waits for it. So all of a turn's
//! entries are decoded, and what they will change is fetched, before the first closes the gate. A sweep's
//! search for edges is made then too, since opening the gate for it would stop the walks a second time.

use bytes::Bytes;

use super::reclaim::SweptSlab;
use super::{OutboxMessage, PartitionCommand, PartitionState};

/// It holds only until the next entry is applied, whichever that is.
pub(crate) struct Prepared {
    entry: Bytes,
    pub(super) commands: Vec<PartitionCommand>,
    /// The first slab of the first command, if that is a sweep.
    pub(super) swept: Option<SweptSlab>,
}

impl Prepared {
    pub(super) fn is_of(&self, entry: &[u8]) -> bool {
        std::ptr::eq(&*self.entry, entry)
    }
}

impl PartitionState {
    /// Does nothing if an earlier entry is prepared, since a long backlog would not stay in the cache.
    pub fn prepare(&mut self, entry: &Bytes) {
        if self.prepared.is_some() {
            return;
        }
        let Ok(commands) = PartitionCommand::decode_entry(entry) else { return };
        let is_sweep = matches!(commands.first(), Some(PartitionCommand::Sweep { .. }));
        let swept = is_sweep.then(|| self.next_to_sweep()).flatten();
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
        self.prepared = Some(Prepared { entry: entry.clone(), commands, swept });
    }
}
