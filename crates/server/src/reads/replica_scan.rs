//! One server's part in a [scan of matches](super::match_scan): the steps that it takes on its replicas.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use tokio::time::sleep;
use trellis_api::proto::scan_step::{Begin, Finish, Select, Step};
use trellis_api::proto::{ScanReply, ScanStep};
use trellis_api::{Error, Result};
use trellis_filter::{FieldKeys, Filter};
use trellis_node::Input;
use trellis_search::KeyTag;
use trellis_store::{Located, RecordHandle, SharedIndex, SlabKeys, SlabMatches, WriteWatch};
use trellis_types::timing::REQUEST_TIMEOUT;
use trellis_types::{Address, CellId, CollectionId, PartitionId, PointKey, format};

use super::field_scan::{FEW_KEYS, FieldScan, ScanMemory};
use super::replica_reads::{self, leased};
use super::search_watch::{Cutoff, LateMatch, SearchWatch};
use super::summary::Order;
use crate::backup::catch_up;
use crate::gateway::call::Call;
use crate::handle::Handle;

/// A scan keeps a thread, which other calls need too, for about this long at a time.
const SLICE: Duration = Duration::from_millis(20);
/// A replica takes no write while so many of its slabs are looked at. They share the cost of preparing the filter.
const SLABS_AT_ONCE: usize = 8;
const POLL: Duration = Duration::from_millis(2);

struct ReplicaScan {
    filter: Arc<Filter>,
    generation: u32,
    is_count: bool,
    is_facet: bool,
    replicas: Vec<Arc<SharedIndex>>,
    watches: Vec<Arc<WriteWatch>>,
    slabs: VecDeque<SlabMatches>,
    partitions: Vec<PartitionId>,
    /// For a facet or an order it takes the place of `slabs`.
    by_field: Option<FieldScan>,
    memory: ScanMemory,
    /// In a search's scan it takes the place of `watches`.
    search: Option<SearchWatch>,
    cutoff: Cutoff,
}

/// Replies to each step, until one fails.
pub fn serve(
    handle: Arc<Handle>,
    call: Call,
    steps: impl Stream<Item = ScanStep> + Send + 'static,
) -> BoxStream<'static, Result<ScanReply>> {
    let next = |(handle, call, mut steps, mut scan): (
        Arc<Handle>,
        Call,
        BoxStream<'static, _>,
        _,
    )| async move {
        let Some(ScanStep { step }) = steps.next().await else { return Ok(None) };
        let reply = match (step, &mut scan) {
            (Some(Step::Locate(ids)), None) => replica_reads::locate(&handle, &call, ids).await?,
            (Some(Step::Read(points)), None) => replica_reads::read(&handle, &call, points).await?,
            (
                Some(Step::Begin(Begin { search: Some(_), collection, ref partitions, .. })),
                None,
            ) if let Err(declined) =
                leased(&handle, CollectionId(collection), partitions.iter().copied()) =>
            {
                *declined
            }
            (Some(Step::Begin(begin)), None) => {
                scan.insert(ReplicaScan::begin(&handle, &call, begin).await?).inherited()
            }
            (Some(Step::Select(inherited)), Some(scan)) => {
                scan.select(&handle, &call, inherited).await?
            }
            (Some(Step::Moves(_)), Some(scan)) => scan.moves(&handle, &call).await?,
            (Some(Step::Finish(finish)), Some(scan)) => scan.finish(&handle, &call, finish).await?,
            (Some(Step::Name(name)), Some(ReplicaScan { by_field: Some(scan), .. })) => {
                scan.name(&call, name).await?
            }
            _ => return Err(Error::invalid("a scan's steps are out of order")),
        };
        Ok(Some((reply, (handle, call, steps, scan))))
    };
    stream::try_unfold((handle, call, steps.boxed(), None), next).boxed()
}

impl ReplicaScan {
    async fn begin(handle: &Handle, call: &Call, begin: Begin) -> Result<Self> {
        let Begin {
            collection,
            generation,
            partitions,
            filter,
            is_count,
            by_field,
            is_facet,
            is_for_terms,
            key_tag,
            search,
        } = begin;
        let partitions = Vec::from_iter(partitions.into_iter().map(PartitionId));
        let (id, view) = (CollectionId(collection), handle.view());
        let absent = || Error::unavailable("this server lacks a replica");
        let open = view.collections.get(&id).ok_or_else(absent)?;
        let filter: Arc<Filter> =
            Arc::new(format::decode(&filter).map_err(|bad| Error::invalid(bad.to_string()))?);
        let replicas = partitions.iter().map(|id| open.local.get(id).cloned());
        let replicas: Vec<_> = replicas.collect::<Option<_>>().ok_or_else(absent)?;
        if search.is_none() && replicas.iter().any(|replica| replica.applied() == u64::MAX) {
            return Err(Error::unavailable("a sealed collection may have two vectors of an id"));
        }
        let time_left_us = search.and_then(|search| search.time_left_us);
        let watch = |_| SearchWatch::begin(call, id, &replicas, time_left_us.is_none());
        let (search, cutoff) = (search.map(watch).transpose()?, Cutoff::after(time_left_us));
        let memory = ScanMemory::of(call);
        let by_field = FieldKeys::ending(&filter).filter(|_| by_field).map(|field| FieldScan {
            filter: filter.clone(),
            field: field.into(),
            cache: handle.memory.cache.clone(),
            slabs: Vec::new(),
            threads: is_for_terms.then(|| (handle.scan_threads.clone(), KeyTag(key_tag as u16))),
            memory: memory.clone(),
            cutoff: cutoff.clone(),
        });
        let mut scan = Self {
            filter,
            generation,
            is_count,
            is_facet,
            replicas,
            watches: Vec::new(),
            slabs: VecDeque::new(),
            partitions,
            by_field,
            memory,
            search,
            cutoff,
        };
        if scan.search.is_none() {
            // A replica that lags would report old writes, whose slots other points may have by now.
            scan.catch_up(handle).await?;
            scan.watches = scan.replicas.iter().map(|it| it.directory_writes.watch()).collect();
        }
        Ok(scan)
    }

    /// Asks for the leases at once, which would otherwise wait for the next heartbeat.
    async fn catch_up(&mut self, handle: &Handle) -> Result<()> {
        let renew = async { handle.inbox.input(Input::RenewLeases(self.partitions.clone())) };
        futures::join!(catch_up(&self.replicas), renew).0.map_err(failure)
    }

    /// For a count: the ids and the old vertices of the writes that were under way as it began.
    fn inherited(&self) -> ScanReply {
        let watches = self.watches.iter().filter(|_| self.is_count);
        let directories =
            self.partitions.iter().zip(&self.replicas).filter(|_| self.search.is_some());
        let last_versions =
            directories.map(|(id, it)| (id.0, it.directory_writes.last_version())).collect();
        let of_search = self.search.iter().flat_map(|search| search.under_way(&self.replicas));
        let (ids, old): (Vec<_>, Vec<_>) =
            watches.flat_map(|watch| watch.inherited()).chain(of_search).unzip();
        let addresses = old.into_iter().map(pack_address).collect();
        ScanReply { keys: pack_keys(ids), addresses, last_versions, ..ScanReply::default() }
    }

    /// Those of such vertices whose slots other ids have by now.
    async fn reused(
        &mut self,
        handle: &Handle,
        call: &Call,
        Select { keys, addresses, .. }: Select,
    ) -> Result<Vec<u64>> {
        let (mut reused, mut on_disk) = (Vec::new(), Vec::new());
        for index in self.replicas.iter().map(|replica| replica.read()) {
            for (id, &address) in unpack_keys(&keys).zip(&addresses) {
                match index.locate(unpack_address(address)) {
                    Some(Located::Memory(record)) if record.id != id => reused.push(address),
                    Some(Located::Disk(record)) => on_disk.push(((id, address), record)),
                    _ => {}
                }
            }
        }
        let mut buffer = Vec::new();
        on_disk.retain(|&((id, address), ref record)| {
            let cached = handle.memory.cache.get(record, &mut buffer);
            reused.extend(cached.filter(|record| record.id != id).map(|_| address));
            cached.is_none()
        });
        if on_disk.is_empty() {
            return Ok(reused);
        }
        let read = move || {
            let read = RecordHandle::read_all(on_disk, |&(id, address), record| {
                reused.extend((record.id != id).then_some(address))
            });
            read.map(|()| reused)
        };
        call.offload(read).await?.map_err(failure)
    }

    async fn select(
        &mut self,
        handle: &Handle,
        call: &Call,
        inherited: Select,
    ) -> Result<ScanReply> {
        match &mut self.search {
            Some(search) => {
                let old = inherited.addresses.iter().copied().map(unpack_address);
                let under_way = unpack_keys(&inherited.keys).zip(old).collect();
                search.hear_of(&self.replicas, &under_way, &inherited.last_versions)
            }
            None => self.catch_up(handle).await?,
        }
        let addresses = self.reused(handle, call, inherited).await?;
        let field = self.by_field.as_ref().map(|scan| scan.field.clone());
        let slabs_of = |(at, replica): (usize, &Arc<SharedIndex>)| {
            let ids = Vec::from_iter(replica.read().graph.all_slabs().map(|slab| slab.id()));
            Vec::from_iter(ids.chunks(SLABS_AT_ONCE).map(|some| (at, some.to_vec())))
        };
        let mut ids = VecDeque::from_iter(self.replicas.iter().enumerate().flat_map(slabs_of));
        let Self { is_count, is_facet, .. } = *self;
        while !ids.is_empty() {
            let cutoff = self.cutoff.clone();
            let (replicas, filter, field, memory) =
                (self.replicas.clone(), self.filter.clone(), field.clone(), self.memory.clone());
            let slice = move |is_over: &dyn Fn() -> bool| {
                let (mut slabs, mut keyed) = (Vec::new(), Vec::new());
                while let Some((at, some)) = ids.pop_front_if(|_| !is_over()) {
                    let replica = &replicas[at];
                    match &field {
                        Some(field) => {
                            let claim = |bytes| memory.grow(bytes);
                            keyed.extend(SlabKeys::of(
                                replica,
                                &some,
                                (&filter, field),
                                is_facet,
                                claim,
                            )?)
                        }
                        None => {
                            let found = SlabMatches::of(replica, &some, &filter, is_count);
                            memory.grow(found.iter().map(SlabMatches::memory_bytes).sum())?;
                            slabs.extend(found)
                        }
                    }
                    if cutoff.has_passed() {
                        break;
                    }
                }
                Ok::<_, Error>((ids, slabs, keyed))
            };
            let (slabs, keyed);
            (ids, slabs, keyed) = match &self.by_field {
                Some(scan) => scan.offload(call, slice).await??,
                None => call.offload(|| slice(&begin_slice())).await??,
            };
            self.slabs.extend(slabs);
            if let Some(scan) = &mut self.by_field {
                scan.slabs.extend(keyed);
            }
            if !ids.is_empty() && self.cutoff.cuts_short() {
                break;
            }
        }
        Ok(ScanReply { addresses, ..ScanReply::default() })
    }

    /// The ids that these directories have moved, and for a count all of their vertices. A search names only vertices.
    async fn moves(&mut self, handle: &Handle, call: &Call) -> Result<ScanReply> {
        if let Some(search) = &mut self.search {
            let addresses =
                search.end(call, &self.replicas)?.into_iter().map(pack_address).collect();
            return self
                .check_generation()
                .map(|()| ScanReply { addresses, ..ScanReply::default() });
        }
        self.catch_up(handle).await?;
        let (mut ids, mut reply) = (BTreeSet::new(), ScanReply::default());
        await_intents(&self.replicas).await?;
        for (replica, watch) in self.replicas.iter().zip(&self.watches) {
            let unfinished = replica.directory_writes.await_unfinished(watch);
            if !self.is_count {
                ids.extend(unfinished);
            }
        }
        self.check_generation()?;
        for watch in &self.watches {
            // Only then is the new vertex's address known.
            wait_until(|| !self.is_count || !watch.is_waiting()).await?;
            let moves = watch.moves();
            for write in moves.ok_or_else(|| Error::unavailable("too many points have moved"))? {
                ids.insert(write.id);
                let vertices = write.old.into_iter().chain(write.new).filter(|_| self.is_count);
                reply.addresses.extend(vertices.map(pack_address));
            }
        }
        Ok(ScanReply { keys: pack_keys(ids), ..reply })
    }

    fn check_generation(&self) -> Result<()> {
        match self.replicas.iter().any(|replica| replica.read().generation > self.generation) {
            true => Err(Error::unavailable("the collection has new partitions")),
            false => Ok(()),
        }
    }

    async fn finish(&mut self, handle: &Handle, call: &Call, finish: Finish) -> Result<ScanReply> {
        self.watches.clear();
        let mut moved = finish.addresses.iter().copied().map(unpack_address).collect();
        let Some(mut search) = self.search.take() else {
            return self.sum_up(handle, call, finish, moved, Vec::new()).await;
        };
        let tested = (&self.filter, self.by_field.as_ref().map(|scan| &scan.field));
        let late = search.late_matches(call, tested, &mut moved).await?;
        let reply = self.sum_up(handle, call, finish, moved, late).await?;
        search.await_leases().await?;
        Ok(ScanReply { is_cut_short: self.cutoff.has_cut_short(), ..reply })
    }

    /// Counts, ranks or lists the matches that have not `moved`, and a search's `late` ones.
    async fn sum_up(
        &mut self,
        handle: &Handle,
        call: &Call,
        Finish { first_key, most_keys, order, weights, .. }: Finish,
        moved: BTreeSet<Address>,
        late: Vec<LateMatch>,
    ) -> Result<ScanReply> {
        let first = unpack_keys(&first_key).next().unwrap_or(PointKey::FIRST);
        if let Some(scan) = &mut self.by_field {
            scan.leave_out(call, moved).await?;
            let Some(order) = order else { return scan.count(call, late).await };
            let (is_descending, lists_each_value) = (order.descending, order.lists_each_value);
            let (first, most) = ((order.first_rank, first), most_keys.max(1) as usize);
            let order = Order { is_descending, lists_each_value, first, most };
            return match scan.threads {
                Some(_) => scan.rank_scores(call, order, weights, late).await,
                None => scan.rank(call, order, |_| {}, late).await,
            };
        }
        self.slabs.iter_mut().for_each(|slab| slab.leave_out(&moved));
        let (mut count, mut keys) = (late.len() as u64, Vec::new());
        while !self.slabs.is_empty() {
            let mut slabs = std::mem::take(&mut self.slabs);
            let is_brief = slabs.len() <= FEW_KEYS && !slabs.iter().any(SlabMatches::needs_reads);
            let (filter, cache) = (self.filter.clone(), handle.memory.cache.clone());
            let slice = move || {
                let (is_over, mut tallies) = (begin_slice(), Vec::new());
                while let Some(slab) = slabs.front_mut().filter(|_| !is_over()) {
                    tallies.push(slab.tally(&filter, &cache, &is_over));
                    slabs.pop_front_if(|slab| slab.is_tallied());
                }
                (slabs, tallies)
            };
            let tallies;
            (self.slabs, tallies) = if is_brief { slice() } else { call.offload(slice).await? };
            for tally in tallies {
                let tally = tally.map_err(failure)?;
                count += tally.count;
                keys.extend(tally.ids.into_iter().filter(|&key| key >= first));
                if keys.len() > 4 * most_keys as usize {
                    keep_least(&mut keys, most_keys as usize);
                }
            }
        }
        keep_least(&mut keys, most_keys as usize);
        Ok(ScanReply { count, keys: pack_keys(keys), ..ScanReply::default() })
    }
}

/// An id that is being overwritten may be there twice.
fn keep_least(keys: &mut Vec<PointKey>, most: usize) {
    keys.sort_unstable();
    keys.dedup();
    keys.truncate(most);
}

/// Waits until the directories know of every write whose first step has been sent. That needs its intent
/// on every voter's disk, but not applied there.
async fn await_intents(replicas: &[Arc<SharedIndex>]) -> Result<()> {
    let logs = replicas.iter().map(|replica| &replica.directory_writes);
    for (writes, log) in Vec::from_iter(logs.map(|writes| (writes, writes.log()))) {
        if !log.votes {
            return Err(Error::unavailable("this replica has no vote"));
        }
        wait_until(|| writes.log().applied >= log.last.min(writes.log().last)).await?;
    }
    Ok(())
}

/// Returns a test of whether a [`SLICE`] has passed.
pub fn begin_slice() -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() >= SLICE
}

async fn wait_until(is_so: impl Fn() -> bool) -> Result<()> {
    let ends_at = Instant::now() + REQUEST_TIMEOUT;
    while !is_so() {
        if Instant::now() > ends_at {
            return Err(Error::unavailable("a write is stalled"));
        }
        sleep(POLL).await;
    }
    Ok(())
}

pub fn failure(cause: impl ToString) -> Error {
    Error::unavailable(cause.to_string())
}

pub fn pack_address(Address { cell, slot }: Address) -> u64 {
    u64::from(cell.0) << 32 | u64::from(slot)
}

pub fn unpack_address(bits: u64) -> Address {
    Address { cell: CellId((bits >> 32) as u32), slot: bits as u32 }
}

pub fn pack_keys(keys: impl IntoIterator<Item = PointKey>) -> Bytes {
    keys.into_iter().flat_map(|key| key.bits().to_le_bytes()).collect()
}

pub fn unpack_keys(bytes: &[u8]) -> impl Iterator<Item = PointKey> {
    bytes.as_chunks().0.iter().map(|&bits| PointKey::from_bits(u128::from_le_bytes(bits)))
}

#[cfg(test)]
mod tests {
    use trellis_graph::Graph;
    use trellis_store::{LogSpan, VectorIndex};

    use super::*;

    #[tokio::test]
    async fn a_replica_without_a_vote_cannot_tell_which_ids_are_moving() {
        let schema = trellis_api::CollectionSettings::new(2).schema();
        let replicas = [Arc::new(SharedIndex::new(VectorIndex::new(schema, Graph::new(2, 4))))];
        for votes in [false, true] {
            replicas[0].directory_writes.set_log(LogSpan { applied: 7, last: 7, votes });
            assert_eq!(await_intents(&replicas).await.is_ok(), votes);
        }
    }
}
