//! Records that a leader hands to a job, which reads them whatever becomes of their vertices meanwhile.

use trellis_store::{Located, OwnedRecord, Record, RecordHandle, Result, VectorIndex};
use trellis_types::Address;

#[derive(Default)]
pub(super) struct HeldRecords {
    /// Each with whether it has a payload.
    in_memory: Vec<(Address, OwnedRecord, bool)>,
    on_disk: Vec<(Address, RecordHandle)>,
}

impl HeldRecords {
    /// The records of the live vertices among `addresses`.
    pub fn of(index: &VectorIndex, addresses: impl Iterator<Item = Address>) -> Self {
        let mut held = Self::default();
        for address in addresses {
            match index.locate(address) {
                Some(Located::Memory(record)) => {
                    held.in_memory.push((address, record.into_owned(), record.payload_len() > 0))
                }
                Some(Located::Disk(handle)) => held.on_disk.push((address, handle)),
                None => {}
            }
        }
        held
    }

    pub fn count(&self) -> usize {
        self.in_memory.len() + self.on_disk.len()
    }

    /// Visits each record, with whether it has a payload. Blocks on the disk.
    pub fn read(self, mut visit: impl FnMut(Address, Record<'_>, bool)) -> Result<()> {
        for (address, record, has_payload) in &self.in_memory {
            visit(*address, record.as_record(), *has_payload);
        }
        RecordHandle::read_all(self.on_disk, |&address, record| {
            visit(address, record, record.payload_len() > 0)
        })
    }
}
