//! One server's part in a [read from replicas with leases](super::leased_reads): it locates ids, or reads their records.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::Semaphore;
use trellis_api::proto::ScanReply;
use trellis_api::proto::scan_step::{Locate, Points, Read};
use trellis_api::{Error, Result};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{Locations, Lookups};
use trellis_store::{InlineGrantors, SharedIndex};
use trellis_types::{CollectionId, PartitionId};

use super::POINTS_PER_READ;
use super::field_scan::ScanMemory;
use super::nearest::Ranking;
use super::places::{PAYLOADS_AT_ONCE, Place, Reading, Records};
use super::replica_scan::{
    begin_slice, failure, pack_address, pack_keys, unpack_address, unpack_keys,
};
use crate::gateway::call::Call;
use crate::handle::Handle;
use crate::host::clock::now;
use crate::host::panics::contain;

/// The memory for an id, from the request to the reply.
const BYTES_PER_ID: usize = 160;
/// So many reads of a few points wait for the disk at once. They do not queue behind scans, as longer ones do.
static SHORT_READS: Semaphore = Semaphore::const_new(16);

/// Begins to confirm leases. Take them after seeing that they last, and before reading their replicas.
pub fn confirm(
    call: &Call,
    collection: CollectionId,
    leases: Vec<InlineGrantors>,
) -> impl Future<Output = Result<()>> + Send + use<> {
    let confirmed = call.searcher().confirm(collection, leases);
    async { confirmed.await.then_some(()).ok_or_else(lapsed) }
}

pub fn lapsed() -> Error {
    failure("a replica's lease has ended")
}

/// This server's replicas of some partitions, or else the reply that names those without a lease.
pub fn leased(
    handle: &Handle,
    collection: CollectionId,
    partitions: impl Iterator<Item = u32>,
) -> Result<Vec<Arc<SharedIndex>>, Box<ScanReply>> {
    let (view, now, mut replicas, mut declined) = (handle.view(), now(), Vec::new(), Vec::new());
    let open = view.collections.get(&collection);
    for partition in partitions {
        let replica = open.and_then(|open| open.local.get(&PartitionId(partition)));
        match replica.filter(|replica| replica.is_searchable(now)) {
            Some(replica) => replicas.push(replica.clone()),
            None => declined.push(partition),
        }
    }
    if declined.is_empty() {
        Ok(replicas)
    } else {
        Err(ScanReply { declined, ..Default::default() }.into())
    }
}

pub async fn locate(handle: &Handle, call: &Call, request: Locate) -> Result<ScanReply> {
    let collection = CollectionId(request.collection);
    let share = |it: &Points| (PartitionId(it.partition), Vec::from_iter(unpack_keys(&it.keys)));
    let shares = Vec::from_iter(request.ids.iter().map(share));
    let (count, memory) = (shares.iter().map(|(_, ids)| ids.len()).sum(), ScanMemory::of(call));
    memory.grow(count * BYTES_PER_ID)?;
    let begun = call.scope(handle.operate(collection, Operation::Locate(shares))).await?;
    let WritePathReply::Located(begun) = begun else { unreachable!() };
    let unleased = request.ids.iter().zip(&begun).filter(|(_, lookups)| lookups.is_none());
    let declined = Vec::from_iter(unleased.map(|(share, _)| share.partition));
    if !declined.is_empty() {
        return Ok(ScanReply { declined, ..ScanReply::default() });
    }
    let begun = Vec::from_iter(begun.into_iter().flatten());
    let leases = begun.iter().map(|lookups| lookups.grantors.clone()).collect();
    let is_quick = count <= POINTS_PER_READ && begun.iter().all(Lookups::is_quick);
    let step = |(begun, all): &mut (Vec<Lookups>, Locations)| {
        let Locations { listed, unsure } = begun.pop().map(Lookups::finish).unwrap_or_default();
        all.listed.extend(listed);
        all.unsure.extend(unsure);
        Ok(begun.is_empty())
    };
    let mut state = (begun, Locations::default());
    match is_quick {
        true => while !step(&mut state)? {},
        false => state = in_slices(call, count, state, step).await?,
    }
    let Locations { listed, unsure } = state.1;
    if listed.len() + unsure.len() < count {
        confirm(call, collection, leases).await?;
    }
    let (addresses, counts) =
        listed.iter().map(|(_, at)| (pack_address(at.address), at.revision)).unzip();
    let (keys, unsure) = (pack_keys(listed.iter().map(|&(id, _)| id)), pack_keys(unsure));
    Ok(ScanReply { keys, addresses, counts, unsure, ..ScanReply::default() })
}

pub async fn read(handle: &Handle, call: &Call, request: Read) -> Result<ScanReply> {
    let Read { collection, points, most_bytes, nearest } = request;
    let collection = CollectionId(collection);
    let replicas = match leased(handle, collection, points.iter().map(|it| it.partition)) {
        Ok(replicas) => replicas,
        Err(declined) => return Ok(*declined),
    };
    let confirmed =
        confirm(call, collection, replicas.iter().map(|it| it.inline_grantors()).collect());
    let mut places = VecDeque::new();
    for (replica, Points { partition, keys, addresses, revisions }) in
        points.into_iter().enumerate()
    {
        let place = |((id, address), revision)| Place {
            replica,
            partition,
            id,
            address: unpack_address(address),
            revision,
        };
        places.extend(unpack_keys(&keys).zip(addresses).zip(revisions).map(place));
    }
    let (count, memory) = (places.len(), ScanMemory::of(call));
    memory.grow(count * BYTES_PER_ID)?;
    let records = Records::new(replicas, handle.memory.cache.clone());
    let (points, unsure) = Default::default();
    let mut reading =
        Reading { records, places, points, unsure, bytes_left: most_bytes as usize, memory };
    let mut is_cut_short = false;
    if let Some(nearest) = nearest {
        let ranking = Ranking::new(handle, collection, nearest)?;
        let step = |(reading, ranking): &mut (Reading, Ranking)| ranking.advance(reading);
        let ranking = in_slices(call, count, (reading, ranking), step).await?;
        (reading, is_cut_short) = (ranking.0, ranking.1.cutoff.has_cut_short());
    } else {
        if count <= PAYLOADS_AT_ONCE {
            reading.read_next(false)?;
        }
        if !reading.places.is_empty() {
            reading = in_slices(call, count, reading, |reading| reading.read_next(true)).await?;
        }
    }
    confirmed.await?;
    let Reading { points, unsure, .. } = reading;
    Ok(ScanReply { points, unsure: pack_keys(unsure), is_cut_short, ..ScanReply::default() })
}

/// Takes steps on another thread, for a read of so many ids, until one says that it was the last.
async fn in_slices<S: Send + 'static>(
    call: &Call,
    ids: usize,
    mut state: S,
    step: fn(&mut S) -> Result<bool>,
) -> Result<S> {
    let mut is_done = false;
    while !is_done {
        let slice = move || {
            let is_over = begin_slice();
            loop {
                let is_done = step(&mut state)?;
                if is_done || is_over() {
                    return Ok::<_, Error>((state, is_done));
                }
            }
        };
        (state, is_done) = if ids <= POINTS_PER_READ {
            let held = (call.clone(), SHORT_READS.acquire().await);
            let done = tokio::task::spawn_blocking(move || (contain(slice), held).0);
            done.await.map_err(Error::internal)???
        } else {
            call.offload(slice).await??
        };
    }
    Ok(state)
}
