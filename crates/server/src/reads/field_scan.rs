//! One server's last steps in a [scan](super::match_scan) for a facet or an order.
//!
//! It leaves out the vertices that have moved, since the caller gets those points itself. What the columns
//! could not tell is read from payloads, and added straight to the counts or to the best, so it takes no memory by the key.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use trellis_api::proto::ScanReply;
use trellis_api::proto::scan_step::Name;
use trellis_api::{Error, Result};
use trellis_filter::{FieldKeys, Filter, term_of};
use trellis_search::KeyTag;
use trellis_store::{BlockCache, SlabKeys, SlotKey};
use trellis_types::Address;

use super::by_terms::{Terms, key_of};
use super::match_scan::BYTES_PER_KEY;
use super::replica_scan::{begin_slice, failure, pack_address, pack_keys};
use super::scan_threads::ScanThreads;
use super::search_watch::{Cutoff, LateMatch};
use super::summary::{BestValues, MOST_VALUES, Order, Ranked};
use crate::gateway::call::Call;
use crate::query::reply_memory::ReplyMemory;

/// Work on so few keys takes less time than waking another thread, which a busy host may not run for milliseconds.
pub const FEW_KEYS: usize = 1024;

pub struct FieldScan {
    pub filter: Arc<Filter>,
    pub field: Arc<FieldKeys>,
    pub cache: Arc<BlockCache>,
    pub slabs: Vec<SlabKeys>,
    /// Present if the field is a sparse vector, with the API key whose turns it takes.
    pub threads: Option<(Arc<ScanThreads>, KeyTag)>,
    pub memory: ScanMemory,
    pub cutoff: Cutoff,
}

/// All that a scan holds. The thread that allocates for it asks first, and keeps a clone until it has stopped.
#[derive(Clone)]
pub struct ScanMemory(Arc<Mutex<ReplyMemory>>);

impl ScanMemory {
    pub fn of(call: &Call) -> Self {
        Self(Arc::new(ReplyMemory::of(call).into()))
    }

    pub fn grow(&self, more: usize) -> Result<()> {
        if more == 0 { Ok(()) } else { self.0.lock().grow(more) }
    }
}

/// How many matches have each key. If there are too many keys, it has just enough to show that.
#[derive(Default)]
struct Counts(FxHashMap<u64, u64>);

impl Counts {
    /// Returns whether the key is new.
    fn add(&mut self, key: u64, count: usize) -> bool {
        let is_overfull = self.0.len() > MOST_VALUES;
        match self.0.entry(key) {
            Entry::Occupied(mut known) => *known.get_mut() += count as u64,
            Entry::Vacant(_) if is_overfull => {}
            Entry::Vacant(new) => return *new.insert(count as u64) > 0,
        }
        false
    }
}

/// Whose records some work on slabs may read, and so wait for the disk.
#[derive(Clone, Copy)]
enum Reads {
    Nothing,
    /// Those that the columns could not judge.
    Unsettled,
    Keys,
}

/// What work on a slab is given: the filter with its field, the cache, and a test of whether it must pause.
type Tools<'a> = ((&'a Filter, &'a FieldKeys), &'a BlockCache, &'a dyn Fn() -> bool);

impl FieldScan {
    pub async fn leave_out(&mut self, call: &Call, moved: BTreeSet<Address>) -> Result<()> {
        if moved.is_empty() {
            return Ok(());
        }
        let leave_out = |moved: &mut BTreeSet<Address>, slab: &mut SlabKeys, _: Tools| {
            slab.leave_out(moved);
            Ok(true)
        };
        self.each_slab(call, Reads::Nothing, moved, leave_out).await.map(drop)
    }

    /// The first positions of the vertices' scores under these `weights`, and those of all `late` matches.
    pub async fn rank_scores(
        &mut self,
        call: &Call,
        order: Order,
        weights: Vec<f32>,
        late: Vec<LateMatch>,
    ) -> Result<ScanReply> {
        let indices = Vec::from_iter(self.field.spans.iter().map(|span| term_of(span.first).0));
        if weights.len() != indices.len() {
            return Err(Error::invalid("give each term a weight"));
        }
        let add_up = |terms: &mut Terms, slab: &mut SlabKeys, _: Tools| {
            terms.add_up(&mut slab.keys);
            Ok(true)
        };
        let terms = Arc::new(
            self.each_slab(call, Reads::Nothing, Terms { indices, weights }, add_up).await?,
        );
        let add_up = move |keys: &mut Vec<u64>| {
            let score = terms.score(keys.drain(..).map(term_of));
            keys.extend(score.map(key_of));
        };
        self.rank(call, order, add_up, late).await
    }

    /// `work` is given a test of whether it must pause.
    pub async fn offload<T: Send + 'static>(
        &self,
        call: &Call,
        work: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T> {
        match &self.threads {
            Some((threads, key)) => threads.run(*key, work).await,
            None => call.offload(|| work(&begin_slice())).await,
        }
    }

    /// Counts the keys, or a sparse vector's indices. The slabs keep each key once, so that it can be named.
    pub async fn count(&mut self, call: &Call, late: Vec<LateMatch>) -> Result<ScanReply> {
        let (is_for_terms, memory) = (self.threads.is_some(), self.memory.clone());
        let counted = move |key| if is_for_terms { term_of(key).0.into() } else { key };
        let in_columns = move |counts: &mut Counts, slab: &mut SlabKeys, _: Tools| {
            let runs = slab.keys.chunk_by(|a, b| counted(a.key) == counted(b.key));
            let new = runs.filter(|run| counts.add(counted(run[0].key), run.len()));
            slab.keys = new.map(|run| run[0]).collect();
            memory.grow(slab.keys.len() * BYTES_PER_KEY).map(|()| true)
        };
        let counts = self.each_slab(call, Reads::Nothing, Counts::default(), in_columns).await?;
        let memory = self.memory.clone();
        let counts = self.each_slab(
            call,
            Reads::Unsettled,
            counts,
            move |counts, slab, (wanted, cache, is_over)| {
                let had = slab.keys.len();
                let add =
                    |_, _, keys: &mut Vec<u64>| keys.retain(|&key| counts.add(counted(key), 1));
                let is_done = slab.settle(wanted, cache, is_over, add).map_err(failure)?;
                memory.grow((slab.keys.len() - had) * BYTES_PER_KEY).map(|()| is_done)
            },
        );
        let mut counts = counts.await?;
        late.into_iter()
            .flat_map(|(.., keys)| keys)
            .for_each(|key| _ = counts.add(counted(key), 1));
        let (field_keys, counts) = counts.0.into_iter().unzip();
        Ok(ScanReply { field_keys, counts, ..ScanReply::default() })
    }

    /// Reads one payload for each of the keys.
    pub async fn name(&mut self, call: &Call, wanted: Name) -> Result<ScanReply> {
        let unnamed = FxHashMap::from_iter(wanted.field_keys.into_iter().zip(wanted.counts));
        let state = (unnamed, BestValues::new(wanted.limit as usize));
        let (_, named) = self
            .each_slab(
                call,
                Reads::Keys,
                state,
                |(unnamed, named), slab, ((_, field), cache, is_over)| {
                    for &found in if unnamed.is_empty() { &[] } else { &slab.keys[..] } {
                        let Some(count) = unnamed.remove(&found.key) else { continue };
                        slab.read(vec![found], (cache, true), |key, _, payload| {
                            let values = field.values(payload);
                            let own = values
                                .iter()
                                .filter(|it| it.0 == key)
                                .filter_map(|it| it.1.as_str());
                            own.for_each(|value| named.offer(key, count, value));
                        })
                        .map_err(failure)?;
                        if is_over() {
                            return Ok(false);
                        }
                    }
                    Ok(true)
                },
            )
            .await?;
        let (field_keys, values) =
            named.best.into_iter().map(|(_, value, key)| (key, value)).unzip();
        Ok(ScanReply { field_keys, values, ..ScanReply::default() })
    }

    /// The first positions of an order. Only the ids of those are read, and of whatever ties with the first or the last.
    /// `convert` turns the keys that are read from a payload into those that the order is of.
    pub async fn rank(
        &mut self,
        call: &Call,
        order: Order,
        convert: impl Fn(&mut Vec<u64>) + Clone + Send + 'static,
        late: Vec<LateMatch>,
    ) -> Result<ScanReply> {
        self.memory.grow(order.most * BYTES_PER_KEY)?;
        let later_ranks =
            self.each_slab(call, Reads::Nothing, Vec::new(), move |later, slab, _| {
                slab.keys.iter_mut().for_each(|it| it.key = order.rank_of(it.key));
                if !order.lists_each_value {
                    slab.keys.sort_unstable_by_key(|it| (it.place, it.key));
                    slab.keys.dedup_by_key(|it| it.place);
                }
                later
                    .extend(slab.keys.iter().map(|it| it.key).filter(|&rank| rank > order.first.0));
                if later.len() > 2 * order.most {
                    later.select_nth_unstable(order.most);
                    later.truncate(order.most);
                }
                Ok(true)
            });
        let mut later_ranks = later_ranks.await?;
        later_ranks.sort_unstable();
        let last_wanted = later_ranks.get(order.most - 1).copied();
        let wanted = order.first.0..=last_wanted.unwrap_or(u64::MAX);
        let best =
            self.each_slab(call, Reads::Keys, Ranked::new(), move |best, slab, (_, cache, _)| {
                let keys: Vec<SlotKey> =
                    slab.keys.iter().filter(|it| wanted.contains(&it.key)).copied().collect();
                slab.read(keys, (cache, false), |rank, (id, at), _| {
                    order.offer((rank, id), Some(at), best)
                })
                .map(|()| true)
                .map_err(failure)
            });
        let mut best = best.await?;
        let offer = move |id, at, keys: &mut Vec<u64>, best: &mut Ranked| {
            convert(keys);
            let ranks = order.ranks_of(keys.drain(..));
            ranks.into_iter().for_each(|rank| order.offer((rank, id), Some(at), best));
        };
        late.into_iter().for_each(|(id, at, mut keys)| offer(id, at, &mut keys, &mut best));
        let cutoff = self.cutoff.clone();
        let in_payloads = move |best: &mut Ranked, slab: &mut SlabKeys, tools: Tools| {
            let must_pause = || tools.2() || cutoff.has_passed();
            let settled =
                slab.settle(tools.0, tools.1, must_pause, |id, at, keys| offer(id, at, keys, best));
            Ok(settled.map_err(failure)? || cutoff.cuts_short())
        };
        let best = self.each_slab(call, Reads::Unsettled, best, in_payloads).await?;
        let last_kept = best.keys().nth(order.most - 1).map(|&(rank, _)| rank);
        let last_rank = last_kept.into_iter().chain(last_wanted).min();
        let addresses = best.values().flatten().copied().map(pack_address).collect();
        let (field_keys, ids): (_, Vec<_>) = best.into_keys().unzip();
        Ok(ScanReply {
            field_keys,
            keys: pack_keys(ids),
            addresses,
            last_rank,
            ..ScanReply::default()
        })
    }

    /// Works on each slab until `work` says that it is done, on another thread and a slice of time at once, unless it is brief.
    async fn each_slab<T: Send + 'static>(
        &mut self,
        call: &Call,
        reads: Reads,
        mut state: T,
        work: impl Fn(&mut T, &mut SlabKeys, Tools) -> Result<bool> + Clone + Send + 'static,
    ) -> Result<T> {
        let may_block = |slab: &SlabKeys| match reads {
            Reads::Nothing => false,
            Reads::Unsettled => slab.unsettled() > 0,
            Reads::Keys => !slab.keys.is_empty(),
        };
        let work_left = self.slabs.iter().map(|slab| 1 + slab.keys.len() + slab.unsettled());
        let is_brief = work_left.sum::<usize>() <= FEW_KEYS && !self.slabs.iter().any(may_block);
        let mut done = 0;
        while done < self.slabs.len() {
            let (filter, field, cache) =
                (self.filter.clone(), self.field.clone(), self.cache.clone());
            let (mut slabs, work, memory) =
                (std::mem::take(&mut self.slabs), work.clone(), self.memory.clone());
            let slice = move |is_over: &dyn Fn() -> bool| {
                while let Some(slab) = slabs.get_mut(done).filter(|_| !is_over()) {
                    done +=
                        usize::from(work(&mut state, slab, ((&filter, &field), &cache, is_over))?);
                }
                Ok::<_, Error>((slabs, state, done, memory))
            };
            (self.slabs, state, done, _) =
                if is_brief { slice(&|| false)? } else { self.offload(call, slice).await?? };
        }
        Ok(state)
    }
}
