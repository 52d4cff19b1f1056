//! One server's last steps in a [scan](super::match_scan) for a facet or an order.
//!
//! It leaves out the vertices that have moved, since the caller gets those points itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_api::proto::ScanReply;
use trellis_api::proto::scan_step::Name;
use trellis_api::{Error, Result};
use trellis_filter::{FieldKeys, Filter, term_of};
use trellis_store::{BlockCache, SlabKeys, SlotKey};
use trellis_types::Address;

use super::by_terms::{ScanThreads, Terms};
use super::replica_scan::{begin_slice, failure, pack_keys};
use super::summary::{BestValues, Facet, MOST_VALUES, Order};
use crate::gateway::call::Call;

pub struct FieldScan {
    pub filter: Arc<Filter>,
    pub field: Arc<FieldKeys>,
    pub cache: Arc<BlockCache>,
    pub slabs: Vec<SlabKeys>,
    /// Present if the field is a sparse vector.
    pub threads: Option<Arc<ScanThreads>>,
}

/// What work on a slab is given: the filter with its field, the cache, and a test of whether it must pause.
type Tools<'a> = ((&'a Filter, &'a FieldKeys), &'a BlockCache, &'a dyn Fn() -> bool);

impl FieldScan {
    /// Has every key of every match that has not moved.
    pub async fn settle(&mut self, call: &Call, moved: BTreeSet<Address>) -> Result<()> {
        self.each_slab(call, moved, |moved, slab, (wanted, cache, is_over)| {
            slab.leave_out(moved);
            slab.settle(wanted, cache, is_over)
        })
        .await
        .map(drop)
    }

    /// Makes the keys those of the vertices' scores under these `weights`, or with none, those of their terms' indices.
    pub async fn combine_terms(&mut self, call: &Call, weights: Option<Vec<f32>>) -> Result<()> {
        let indices = Vec::from_iter(self.field.spans.iter().map(|span| term_of(span.first).0));
        if weights.as_ref().is_some_and(|weights| weights.len() != indices.len()) {
            return Err(Error::invalid("give each term a weight"));
        }
        let terms = weights.map(|weights| Terms { indices, weights });
        let combine = |terms: &mut Option<Terms>, slab: &mut SlabKeys, _: Tools| {
            match terms {
                Some(terms) => terms.add_up(&mut slab.keys),
                None => slab.keys.iter_mut().for_each(|it| it.key = term_of(it.key).0.into()),
            }
            Ok(true)
        };
        self.each_slab(call, terms, combine).await.map(drop)
    }

    pub async fn offload<T: Send + 'static>(
        &self,
        call: &Call,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        match &self.threads {
            Some(threads) => threads.run(call, work).await,
            None => call.offload(work).await,
        }
    }

    /// If there are too many values, it gives just enough to show that.
    pub async fn count(&mut self, call: &Call) -> Result<ScanReply> {
        let count = |facet: &mut Facet, slab: &mut SlabKeys, _: Tools| {
            for run in slab.keys.chunk_by(|a, b| a.key == b.key) {
                if !facet.is_overfull() {
                    *facet.counts.entry(run[0].key).or_default() += run.len() as u64;
                }
            }
            Ok(true)
        };
        let counts = self.each_slab(call, Facet::default(), count).await?.counts;
        let (field_keys, counts) = counts.into_iter().take(MOST_VALUES + 1).unzip();
        Ok(ScanReply { field_keys, counts, ..ScanReply::default() })
    }

    /// Reads one payload for each of the keys.
    pub async fn name(&mut self, call: &Call, wanted: Name) -> Result<ScanReply> {
        let unnamed = FxHashMap::from_iter(wanted.field_keys.into_iter().zip(wanted.counts));
        let state = (unnamed, BestValues::new(wanted.limit as usize));
        let (_, named) = self
            .each_slab(call, state, |(unnamed, named), slab, ((_, field), cache, is_over)| {
                for &found in if unnamed.is_empty() { &[] } else { &slab.keys[..] } {
                    let Some(count) = unnamed.remove(&found.key) else { continue };
                    slab.read(vec![found], (cache, true), |key, _, payload| {
                        let values = field.values(payload);
                        let own =
                            values.iter().filter(|it| it.0 == key).filter_map(|it| it.1.as_str());
                        own.for_each(|value| named.offer(key, count, value));
                    })?;
                    if is_over() {
                        return Ok(false);
                    }
                }
                Ok(true)
            })
            .await?;
        let (field_keys, values) =
            named.best.into_iter().map(|(_, value, key)| (key, value)).unzip();
        Ok(ScanReply { field_keys, values, ..ScanReply::default() })
    }

    /// The first positions of an order. Only the ids of those are read, and of whatever ties with the first or the last.
    pub async fn rank(&mut self, call: &Call, order: Order) -> Result<ScanReply> {
        let later_ranks = self.each_slab(call, Vec::new(), move |later, slab, _| {
            slab.keys.iter_mut().for_each(|it| it.key = order.rank_of(it.key));
            if !order.lists_each_value {
                slab.keys.sort_unstable_by_key(|it| (it.place, it.key));
                slab.keys.dedup_by_key(|it| it.place);
            }
            later.extend(slab.keys.iter().map(|it| it.key).filter(|&rank| rank > order.first.0));
            if later.len() > 2 * order.most {
                later.select_nth_unstable(order.most);
                later.truncate(order.most);
            }
            Ok(true)
        });
        let mut later_ranks = later_ranks.await?;
        later_ranks.sort_unstable();
        let wanted = order.first.0..=later_ranks.get(order.most - 1).copied().unwrap_or(u64::MAX);
        let best = self.each_slab(call, BTreeSet::new(), move |best, slab, (_, cache, _)| {
            let keys: Vec<SlotKey> =
                slab.keys.iter().filter(|it| wanted.contains(&it.key)).copied().collect();
            slab.read(keys, (cache, false), |rank, id, _| order.offer((rank, id), best))
                .map(|()| true)
        });
        let (field_keys, ids): (_, Vec<_>) = best.await?.into_iter().unzip();
        Ok(ScanReply { field_keys, keys: pack_keys(ids), ..ScanReply::default() })
    }

    /// Works on each slab until `work` says that it is done, on another thread and a slice of time at once.
    async fn each_slab<T: Send + 'static>(
        &mut self,
        call: &Call,
        mut state: T,
        work: impl Fn(&mut T, &mut SlabKeys, Tools) -> trellis_store::Result<bool>
        + Clone
        + Send
        + 'static,
    ) -> Result<T> {
        let mut done = 0;
        while done < self.slabs.len() {
            let (filter, field, cache) =
                (self.filter.clone(), self.field.clone(), self.cache.clone());
            let (mut slabs, work) = (std::mem::take(&mut self.slabs), work.clone());
            let slice = move || {
                let is_over = begin_slice();
                while let Some(slab) = slabs.get_mut(done).filter(|_| !is_over()) {
                    done +=
                        usize::from(work(&mut state, slab, ((&filter, &field), &cache, &is_over))?);
                }
                Ok::<_, trellis_store::Error>((slabs, state, done))
            };
            (self.slabs, state, done) = self.offload(call, slice).await?.map_err(failure)?;
        }
        Ok(state)
    }
}
