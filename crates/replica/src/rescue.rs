//! Rescues the sound records of a partition's last replica, which cannot be loaded or repaired.
//!
//! They become the first checkpoint of the partition when it is founded again as lost. That needs no
//! edges, directory or protocol state: a lost partition is never searched, and its sealed collection
//! works out its directories from the records (see `leader::relisting`).

use std::collections::BTreeMap;

use bytes::Bytes;
use trellis_store::{Blobs, Manifest, Record, Remains, Result};
use trellis_types::{Address, CellId, PartitionId, PointKey};

use crate::WriteLayout;
use crate::checkpoint::{Sidecar, complete_first_checkpoint};
use crate::state::{Mailboxes, OutboxMessage, PartitionCommand};

/// A checkpoint that cannot be loaded, and the entries that follow it.
pub struct Wreck {
    pub manifest: Bytes,
    pub entries: Vec<Bytes>,
}

impl Wreck {
    /// Writes the checkpoint, blocking on the disk. There is none if no record is left.
    pub fn rescue(
        self,
        blobs: &Blobs,
        layout: &WriteLayout,
        partition: PartitionId,
    ) -> Result<Option<Manifest>> {
        let manifest = Manifest::decode(&self.manifest)?;
        let remains = read(blobs, layout, partition, &manifest, &self.entries)?;
        tracing::warn!(%partition, "{} records of the damaged replica can be read", remains.count());
        let cells = (0..layout.owners.len() as u32).map(CellId);
        let cells = Vec::from_iter(cells.filter(|&cell| layout.owner(cell) == partition));
        if remains.count() == 0 || cells.is_empty() {
            return Ok(None);
        }
        let index = remains.save(blobs, &cells, |stored| layout.space.point_of_stored(stored))?;
        complete_first_checkpoint(blobs, index, None::<(PointKey, Address)>).map(Some)
    }
}

fn read(
    blobs: &Blobs,
    layout: &WriteLayout,
    partition: PartitionId,
    manifest: &Manifest,
    entries: &[Bytes],
) -> Result<Remains> {
    let mut remains = Remains::read(blobs, layout.space.schema(), manifest);
    let sidecar = Sidecar::read(blobs, manifest).ok();
    let mailboxes = sidecar.as_ref().map(|sidecar| sidecar.protocol.mailboxes.clone());
    if let Some(sidecar) = sidecar {
        // In another layout, the directory may have had another share of the ids.
        let has_same_share =
            layout.version.is_stable() && sidecar.protocol.layout_version() == layout.version;
        if has_same_share && let Ok((directory, protocol)) = sidecar.open(blobs, manifest) {
            let may_list = |id, revision| {
                !directory
                    .find(id)
                    .is_ok_and(|listed| listed.is_none_or(|it| it.version > revision))
            };
            remains.retain(|id, revision| {
                layout.directory_owner(id) != partition
                    || protocol.intents.contains_key(&id)
                    || may_list(id, revision)
            });
        }
    }
    apply_deliveries(&mut remains, mailboxes.as_ref(), entries.iter())?;
    Ok(remains)
}

/// Does to a checkpoint's records what the entries after it do. `mailboxes` are the checkpoint's.
pub(crate) fn apply_deliveries<'a>(
    remains: &mut Remains,
    mailboxes: Option<&Mailboxes>,
    entries: impl Iterator<Item = &'a Bytes>,
) -> Result<()> {
    // The number of each partition's next message. A log may have a message more than once.
    let mut expected = BTreeMap::new();
    for entry in entries {
        for command in PartitionCommand::decode_entry(entry)? {
            if let PartitionCommand::Deliver { from, batch } = command {
                let next =
                    expected.entry(from).or_insert(mailboxes.map_or(0, |it| it.expected(from)));
                // A damaged log may lack some messages.
                *next = batch.first.max(*next);
                for message in batch.skip_to(*next).messages {
                    *next += 1;
                    apply(remains, message);
                }
            }
        }
    }
    Ok(())
}

/// Does to the records what delivering the message does. It goes by ids, since addresses need the graph.
fn apply(remains: &mut Remains, message: OutboxMessage) {
    match message {
        OutboxMessage::Put(put) => {
            remains.add(Record::new(put.id, put.version, &put.vector, &put.payload))
        }
        OutboxMessage::Amend { record, .. } => remains.add(record.as_record()),
        OutboxMessage::Remove { id, .. } | OutboxMessage::Supersede { id, .. } => {
            remains.remove(id)
        }
        _ => {}
    }
}
