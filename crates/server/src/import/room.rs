//! Refuses an import whose replicas would not fit in the servers' memory, and sets that memory aside
//! for one that does.

use std::cmp::Reverse;

use trellis_api::{Error, ErrorCode, Result};
use trellis_cluster::{Metadata, MetadataCommand, REPLICAS};
use trellis_types::{PartitionId, ServerId};

use crate::Handle;

/// Those of `servers` that are to share a graph of `bytes`. Any that has no room for an even share
/// is left out, as long as the others span as many zones.
pub async fn servers_with_room(
    handle: &Handle,
    metadata: &Metadata,
    mut servers: Vec<ServerId>,
    bytes: u64,
) -> Result<Vec<ServerId>> {
    let (room, spread) = (handle.room().await?, metadata.spread(&servers));
    let copies = servers.len().min(REPLICAS);
    servers.sort_by_key(|&server| Reverse(room.free_for_data_bytes(server)));
    let mut refusal = None;
    while servers.len() >= copies
        && metadata.spread(&servers) == spread
        && let Some(&poorest) = servers.last()
    {
        let share = (bytes * copies as u64 / servers.len() as u64) as i64;
        if share <= room.free_for_data_bytes(poorest) {
            servers.sort();
            return Ok(servers);
        }
        refusal.get_or_insert(no_room(poorest, share - room.free_for_data_bytes(poorest)));
        servers.pop();
    }
    Err(refusal.unwrap_or_else(|| Error::unavailable("no server is up")))
}

/// Sets memory aside for partitions of these sizes, or fails if one of their servers lacks it.
pub async fn claim(handle: &Handle, sizes: Vec<(PartitionId, u64)>) -> Result<()> {
    verify(handle, &sizes).await?;
    handle.commit(MetadataCommand::Expect(sizes.clone())).await?;
    // Another import may have claimed the same memory meanwhile.
    verify(handle, &sizes).await
}

async fn verify(handle: &Handle, sizes: &[(PartitionId, u64)]) -> Result<()> {
    let (room, metadata) = (handle.room().await?, handle.metadata()?);
    let room = room.expecting(&metadata, sizes);
    let servers = sizes.iter().flat_map(|&(id, _)| metadata.placement(id));
    let free = servers.map(|&server| (server, room.free_for_data_bytes(server)));
    match free.min_by_key(|&(server, free)| (free, server)) {
        Some((server, free)) if free < 0 => Err(no_room(server, -free)),
        _ => Ok(()),
    }
}

fn no_room(server: ServerId, lacking_bytes: i64) -> Error {
    let mib = lacking_bytes.unsigned_abs().div_ceil(1 << 20);
    let message = format!(
        "the collection would not fit in memory: server {server} lacks {mib} MiB for its share; \
         raise --memory, add servers, or import fewer rows"
    );
    Error::new(ErrorCode::TooLarge, message)
}
