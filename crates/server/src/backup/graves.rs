//! A backup's copy of the graves, which is made once every partition is watched and before any is cut.
//!
//! At that moment an id has a grave, or a record that its partition's watch will keep, or an insert that has
//! removed the grave and has yet to store the record. The cut waits for those inserts.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use trellis_replica::{Graves, Operation, WritePathReply};
use trellis_store::directory_share;
use trellis_types::timing::REQUEST_TIMEOUT;
use trellis_types::{CollectionId, LayoutVersion, PartitionId, PointKey};

use crate::Handle;

const INSERTS_POLL: Duration = Duration::from_millis(10);

/// The graves of one replica.
pub struct GraveCopy {
    graves: Graves,
    partition: PartitionId,
    /// The partitions that share the directory, if no id has changed its directory since the backup began.
    settled: Option<Vec<PartitionId>>,
}

impl GraveCopy {
    pub fn deletes(&self) -> Vec<(PointKey, u64)> {
        self.graves.within(..).filter(|&(id, _)| self.is_current(id)).collect()
    }

    pub fn remains(&self) -> Vec<(PointKey, Vec<u8>)> {
        self.graves.all_remains().filter(|&(id, _)| self.is_current(id)).collect()
    }

    pub fn remains_bytes(&self) -> usize {
        self.graves.remains_bytes()
    }

    /// A directory keeps the graves that it has handed over. They count only while they may be on their way,
    /// since their new directory may have forgotten them.
    fn is_current(&self, id: PointKey) -> bool {
        self.settled
            .as_ref()
            .is_none_or(|owners| owners[directory_share(id, owners.len())] == self.partition)
    }
}

/// The version of a collection's layout, unless its cells are changing.
pub fn stable_version(handle: &Handle, id: CollectionId) -> Option<LayoutVersion> {
    let version = handle.metadata().ok()?.collections.get(&id)?.layout.as_ref()?.version;
    version.is_stable().then_some(version)
}

/// The graves of this server's replica of each partition. `stable` is from before those were watched.
pub async fn copy(
    handle: &Handle,
    id: CollectionId,
    (partitions, stable): (&[PartitionId], Option<LayoutVersion>),
) -> Result<Vec<GraveCopy>> {
    let mut all = Vec::new();
    for &partition in partitions {
        let copied = handle.operate(id, Operation::Graves(partition)).await?;
        let WritePathReply::Graves(graves, version, owners) = copied else { unreachable!() };
        let settled = (Some(version) == stable).then_some(owners);
        all.push(GraveCopy { graves, partition, settled });
    }
    Ok(all)
}

/// Waits for the inserts that these partitions' directories have begun.
pub async fn await_inserts(
    handle: &Handle,
    id: CollectionId,
    partitions: &[PartitionId],
) -> Result<()> {
    let give_up_at = Instant::now() + REQUEST_TIMEOUT;
    let mut awaited = inserts(handle, id, partitions).await?;
    while !awaited.is_empty() {
        ensure!(
            Instant::now() < give_up_at,
            "an insert waits for a partition that does not answer"
        );
        sleep(INSERTS_POLL).await;
        awaited = &awaited & &inserts(handle, id, partitions).await?;
    }
    Ok(())
}

async fn inserts(
    handle: &Handle,
    id: CollectionId,
    partitions: &[PartitionId],
) -> Result<BTreeSet<PointKey>> {
    let mut all = BTreeSet::new();
    for &partition in partitions {
        let listed = handle.operate(id, Operation::Inserts(partition)).await?;
        let WritePathReply::Inserts(listed) = listed else { unreachable!() };
        all.extend(listed);
    }
    Ok(all)
}
