//! A backup's copy of the graves, which is made once every partition is watched and before any is cut.
//!
//! At that moment an id has a grave, or a record that its partition's watch will keep, or an insert that has
//! removed the grave and has yet to store the record. The cut waits for those inserts.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use trellis_replica::{Graves, Operation, WritePathReply};
use trellis_types::timing::REQUEST_TIMEOUT;
use trellis_types::{CollectionId, PartitionId, PointKey};

use crate::Handle;

const INSERTS_POLL: Duration = Duration::from_millis(10);

/// The graves of this server's replica of each partition.
pub async fn copy(
    handle: &Handle,
    id: CollectionId,
    partitions: &[PartitionId],
) -> Result<Vec<Graves>> {
    let mut all = Vec::new();
    for &partition in partitions {
        let copied = handle.operate(id, Operation::Graves(partition)).await?;
        let WritePathReply::Graves(copied) = copied else { unreachable!() };
        all.push(copied);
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
