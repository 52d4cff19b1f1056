//! Ranks points by a sparse vector. Its terms follow no cell, so this is a [scan](super::match_scan) of every partition.
//!
//! A sparse vector's column has a key for each term, of its index and then its value. So a query's terms are spans of
//! keys, and no record is read but those of the best. The scans have [threads of their own](super::scan_threads).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use trellis_api::{Error, ErrorCode, GivenFilter, Result};
use trellis_filter::{FieldKeys, Filter, term_of};
use trellis_search::EngineHit;
use trellis_store::SlotKey;
use trellis_types::format::FormatVersion;
use trellis_types::payload::PayloadRef;
use trellis_types::{CollectionId, Fields, IdType, PartitionId, PointKey, vectors};

use super::leased_reads::UNKNOWN_REVISION;
use super::match_scan::{Scanned, Sought};
use super::matches::Matches;
use super::summary::Order;
use crate::gateway::call::Call;
use crate::service::Service;

/// A collection with more cells, which is one of over 20 million points, would hold those threads for too long.
const MAX_CELLS: usize = 12_000;

/// A query's indices in order, and the weight of each.
#[derive(Clone, Default, PartialEq)]
pub struct Terms {
    pub indices: Vec<u32>,
    pub weights: Vec<f32>,
}

impl Terms {
    /// The dot product with a sparse vector, unless they share no index. Any order of its `terms` gives the same.
    pub fn score(&self, terms: impl Iterator<Item = (u32, f32)>) -> Option<f32> {
        let product = |(index, value): (u32, f32)| {
            Some(
                f64::from(self.weights[self.indices.binary_search(&index).ok()?])
                    * f64::from(value),
            )
        };
        let sum = terms.filter_map(product).reduce(|sum, product| sum + product)?;
        Some((sum as f32).clamp(f32::MIN, f32::MAX) + 0.0)
    }

    /// The same for the vector `name` of a stored payload.
    pub fn score_stored(&self, name: &str, stored: &[u8]) -> Option<f32> {
        self.score(vectors::section(stored)?.get(name)?.terms())
    }

    /// Replaces the keys of each vertex's terms by one key of its score.
    pub(super) fn add_up(&self, keys: &mut Vec<SlotKey>) {
        keys.sort_unstable_by_key(|it| (it.place, it.key));
        let of_vertex = |own: &[SlotKey]| {
            let mut scored = own[0];
            scored.key = key_of(self.score(own.iter().map(|it| term_of(it.key)))?);
            Some(scored)
        };
        *keys = keys.chunk_by(|a, b| a.place == b.place).filter_map(of_vertex).collect();
    }
}

/// Keys are in the order of their scores.
pub(super) fn key_of(score: f32) -> u64 {
    let bits = score.to_bits();
    (if score.is_sign_negative() { !bits } else { bits | 1 << 31 }).into()
}

fn score_of(key: u64) -> f32 {
    let key = key as u32;
    f32::from_bits(if key >> 31 == 0 { !key } else { key ^ 1 << 31 })
}

/// A filter that has been parsed already.
struct Parsed(Option<Filter>);

impl GivenFilter for Parsed {
    fn parse(&self, _: IdType, _: &Fields) -> Result<Option<Filter>> {
        Ok(self.0.clone())
    }

    fn check_for_write(&self) -> Result<()> {
        Err(Error::internal("a search's filter chooses no write"))
    }
}

/// The scans of one search by the sparse vector `name`.
pub struct TermScans<'a> {
    pub service: &'a Service,
    pub call: &'a Call,
    pub collection: CollectionId,
    pub name: &'a str,
    pub ends_at: Instant,
}

/// The best points of a scan, nearest first. Each has yet to be read, and may prove to have changed.
#[derive(Default)]
pub struct Candidates {
    pub hits: Vec<EngineHit>,
    /// Any match that was left out is at least this far.
    pub cut_at: Option<f32>,
    pub missing: Vec<PartitionId>,
    pub is_cut_short: bool,
}

impl TermScans<'_> {
    /// Multiplies each weight by its term's inverse document frequency, among the matches that have any term.
    /// Returns the partitions that it had to leave out, or `None` if time ran out.
    pub async fn weigh(
        &self,
        terms: &mut Terms,
        corpus: Option<&Filter>,
    ) -> Result<Option<Vec<PartitionId>>> {
        let field = FieldKeys::of_terms(self.name, &terms.indices);
        let having = corpus.cloned().unwrap_or_default().and(Filter::has_terms(self.name));
        let (Some(frequencies), Some(all)) = futures::try_join!(
            self.scan(corpus, Some(&field), Sought::Frequencies, None),
            self.scan(Some(&having), None, Sought::Count, None)
        )?
        else {
            return Ok(None);
        };
        let documents = all.unnamed;
        for (&index, weight) in terms.indices.iter().zip(&mut terms.weights) {
            // Points may be written between the two counts.
            let having =
                frequencies.facet.counts.get(&index.into()).map_or(0, |&it| it.min(documents))
                    as f64;
            *weight *= ((documents as f64 - having + 0.5) / (having + 0.5)).ln_1p() as f32;
        }
        Ok(Some([frequencies.missing, all.missing].concat()))
    }

    /// The `most` matches that score best, of those that share a term with the query, or the best so far at `cutoff`.
    pub async fn best(
        &self,
        terms: &Terms,
        filter: Option<&Filter>,
        most: usize,
        cutoff: Instant,
    ) -> Result<Candidates> {
        let first = (0, PointKey::FIRST);
        let order = Order { is_descending: true, lists_each_value: false, first, most };
        let field = FieldKeys::of_terms(self.name, &terms.indices);
        let wanted = Sought::Best(order, Arc::new(terms.clone()));
        let Some(Scanned { ranked, last_rank, missing, is_cut_short, .. }) =
            self.scan(filter, Some(&field), wanted, Some(cutoff)).await?
        else {
            return Ok(Candidates { is_cut_short: true, ..Candidates::default() });
        };
        let last_kept = ranked.keys().nth(most - 1).map(|&(rank, _)| rank);
        let last_rank = last_rank.into_iter().chain(last_kept).min();
        let (distance, mut ids) = (|rank| -score_of(order.rank_of(rank)), BTreeSet::new());
        // A point that is being overwritten may be there twice.
        let is_due =
            |&((rank, id), _): &_| last_rank.is_none_or(|last| rank <= last) && ids.insert(id);
        let hit = |((rank, id), vertex): (_, Option<_>)| {
            let payload = vertex.map(|address| PayloadRef { address, revision: UNKNOWN_REVISION });
            EngineHit { id, distance: distance(rank), payload }
        };
        let hits = ranked.into_iter().filter(is_due).map(hit).collect();
        Ok(Candidates { hits, cut_at: last_rank.map(distance), missing, is_cut_short })
    }

    /// Scans for the matches that have a key of `field`, or counts all if there is none. `None` if time runs out.
    async fn scan(
        &self,
        filter: Option<&Filter>,
        field: Option<&FieldKeys>,
        wanted: Sought,
        cutoff: Option<Instant>,
    ) -> Result<Option<Scanned>> {
        let Self { service, call, collection, ends_at, .. } = *self;
        let (view, lists_ids) =
            (service.handle.view(), filter.and_then(Filter::listed_ids).is_some());
        let cells = view.collections.get(&collection).map(|it| it.layout.router.cells_in_use());
        if cells.is_some_and(|cells| cells > MAX_CELLS) && !lists_ids {
            let advice = "the collection is too large to search by a sparse vector, except among a list of ids";
            return Err(Error::new(ErrorCode::TooLarge, advice));
        }
        if !lists_ids && service.handle.metadata()?.format() >= FormatVersion::WHOLE_WRITES {
            let having = field.map(FieldKeys::filter).unwrap_or_default();
            let filter = filter.cloned().unwrap_or_default().and(having);
            return service
                .scan_for_search(call, (collection, &filter), &wanted, (cutoff, ends_at))
                .await;
        }
        // Older servers have only the scan of counts, and a corpus that lists its ids is cheaper to get.
        let left_ms = ends_at.saturating_duration_since(Instant::now()).as_millis().max(1) as u32;
        let (name, filter) = (format!("@{}", collection.0), Parsed(filter.cloned()));
        let mut matches = Matches::of((service, call), &name, &filter, None, Some(left_ms)).await?;
        Ok(Some(match field {
            Some(field) => matches.summarise(field, wanted).await?,
            None => Scanned { unnamed: matches.count().await?, ..Scanned::default() },
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_keep_the_order_of_scores() {
        let scores = [f32::MIN, -1.5, -1e-40, 0.0, 1e-40, 2.0, f32::MAX];
        assert!(scores.map(key_of).is_sorted_by(|a, b| a < b));
        assert_eq!(scores.map(key_of).map(score_of), scores);
    }
}
