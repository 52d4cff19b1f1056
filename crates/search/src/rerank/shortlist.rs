//! Reranking: turning estimates into hits. Every hit costs a read, and reads are what a server runs
//! out of first, so a record is read only if its code's error could make it a result.

use std::collections::VecDeque;

use trellis_store::{BlockCache, HeldRecord, Located, Record, RecordHandle, Verdict};
use trellis_types::PartitionId;
use trellis_vector::{Scoring, Space, narrowed};

use crate::baton::Baton;
use crate::baton::result_set::VersionedHit;
use crate::request::EngineHit;

/// An unread record is expected to be worse than its estimate by up to this share of its margin.
const CAUTION: f32 = 0.35;
/// Codes hardly tell the best vertices apart if a shortlist has more than this for each result. Very many
/// unlikely records then add up to a likely one.
const CROWDED: usize = 5;
/// More than this would not stay in the fastest cache.
const PREFETCHED_COMPONENTS: usize = 2048;
/// The most vertices on one shortlist, which then takes a megabyte.
pub(crate) const MAX_LISTED: usize = 1 << 15;

/// A shortlist for `k` results may always be this long. A longer one needs room on its thread.
pub(crate) fn usual_length(k: usize) -> usize {
    256 + 4 * k
}

/// The local vertices that may be results and are on disk, best first.
#[derive(Default)]
pub(crate) struct Shortlist {
    contenders: Vec<Contender>,
    /// Records of the tail that wait for a turn in which the filter can be put to them.
    postponed: VecDeque<HeldRecord>,
    pub is_read_at_once: bool,
    /// A record may be read if its score is within so many standard deviations of the last result's.
    pub sigmas: f32,
}

struct Contender {
    score: f32,
    /// One standard deviation of the error in `score`, which was estimated from a code.
    sigma: f32,
    partition: PartitionId,
    record: RecordHandle,
}

impl Shortlist {
    /// An empty shortlist, all of whose records will be read in one round.
    pub fn to_read_at_once() -> Self {
        Self { is_read_at_once: true, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.contenders.len()
    }

    pub fn reserve(&mut self, more: usize) {
        self.contenders.reserve(more);
    }

    /// Prefetches the first records, which are nearly sure to be read.
    pub fn prefetch(&self, baton: &Baton, cache: &BlockCache) {
        let likely = baton.ranks_to_list().min(PREFETCHED_COMPONENTS / baton.query.vector.len());
        let likely = if baton.progress.results.hits.is_empty() { likely } else { 0 };
        cache.prefetch(self.contenders.iter().take(likely).map(|one| &one.record));
    }

    /// Adds a vertex to the shortlist, or ranks its record at once if that is in memory. A `score`
    /// of minus infinity marks a record that is wanted whatever its distance.
    pub fn add(
        &mut self,
        baton: &mut Baton,
        space: &Space,
        score: f32,
        sigma: f32,
        record: (PartitionId, Located),
    ) {
        self.add_judged(baton, space, (score, sigma), record, Verdict::Maybe);
    }

    /// The same for a vertex of which the columns have said whether it matches the filter.
    pub fn add_judged(
        &mut self,
        baton: &mut Baton,
        space: &Space,
        (score, sigma): (f32, f32),
        (partition, record): (PartitionId, Located),
        verdict: Verdict,
    ) {
        match baton.with_payload(record, verdict) {
            Located::Memory(record) => self.rank(baton, space, record),
            Located::Disk(record) => {
                self.contenders.push(Contender { score, sigma, partition, record })
            }
        }
    }

    /// Ranks a record of the tail, or postpones that if the filter has used this turn up.
    #[inline]
    fn rank(&mut self, baton: &mut Baton, space: &Space, record: Record) {
        if baton.has_filtered_enough()
            && let Some(held) = HeldRecord::of(record)
        {
            return self.postponed.push_back(held);
        }
        rank(baton, space, record);
    }

    /// Ranks as many postponed records as this turn allows.
    pub fn rank_postponed(&mut self, baton: &mut Baton, space: &Space) {
        while !baton.has_filtered_enough()
            && let Some(held) = self.postponed.pop_front()
        {
            rank(baton, space, held.record());
        }
    }

    /// Returns whether there were any.
    pub fn drop_postponed(&mut self) -> bool {
        !std::mem::take(&mut self.postponed).is_empty()
    }

    /// The next batch of records to read. It is empty when the ranking is final.
    ///
    /// The first batch allows for the last result being somewhat worse than its estimate. So a second
    /// is needed only if it turns out far worse, or if a record gives no hit.
    pub fn next_round(
        &mut self,
        baton: &Baton,
        space: &Space,
        cache: Option<&BlockCache>,
    ) -> Vec<(PartitionId, RecordHandle)> {
        let hits = &baton.progress.results.hits;
        let exact = |rank: usize| hits.get(rank).map(|found| space.to_score(found.hit.distance));
        // Nothing can beat k hits at distance zero. A resolution still reads all that it asked for,
        // because it draws conclusions from what the records turn out not to be.
        let is_perfect = exact(baton.query.k - 1) == Some(0.0) && space.scoring() == Scoring::L2;
        if is_perfect && baton.progress.resolution.is_none() {
            return Vec::new();
        }
        if self.is_read_at_once {
            return self.contenders.drain(..).map(|one| (one.partition, one.record)).collect();
        }
        let k = baton.query.k;
        // Only for a query that is like the data are codes known to err independently, and as stated.
        let is_ordinary = baton.progress.results.trace.scanned == 0 && self.len() <= CROWDED * k;
        let thrift = if is_ordinary { baton.progress.walk.effort.thrift(k) } else { 1.0 };
        // A cached record costs far less than the steps or hand-offs that would add as many results.
        let (on_disk, in_cache) = (thrift * self.sigmas, self.sigmas);
        let cautious = |one: &Contender| one.score + CAUTION * on_disk * one.sigma;
        self.contenders.sort_unstable_by(|a, b| cautious(a).total_cmp(&cautious(b)));
        // A contender with i others ahead of it is a result if it beats the (k - i)-th hit.
        let is_likely =
            |&(i, one): &(_, &_)| exact(k - 1 - i).is_none_or(|hit| cautious(one) < hit);
        let likely = self.contenders.iter().take(k).enumerate().take_while(is_likely).count();
        let last_hit = (k - likely).checked_sub(1).and_then(exact);
        let last_scores =
            last_hit.into_iter().chain(self.contenders[..likely].last().map(cautious));
        let (to_beat, mut rank) = (last_scores.fold(f32::MIN, f32::max), 0);
        let round = self.contenders.extract_if(.., |one| {
            rank += 1;
            let may_beat = |sigmas: f32| one.score - sigmas * one.sigma < to_beat;
            rank <= likely
                || may_beat(on_disk)
                || may_beat(in_cache) && cache.is_some_and(|cache| cache.has(&one.record))
        });
        round.map(|one| (one.partition, one.record)).collect()
    }
}

/// Measures a record's exact distance. The reranking later adds it to the hits, unless it is
/// provisional.
pub(crate) fn rank(baton: &mut Baton, space: &Space, record: Record) {
    if baton.rejects(&record) {
        return;
    }
    let precise = space.precise_distance(&baton.query.vector, record.vector);
    if let Some(finest) = &mut baton.visit.finest {
        let last = baton.visit.last_examined.replace(record.vector.to_vec());
        *finest =
            finest.min(space.fine_score_of(record.vector, last.as_deref(), &baton.query.vector));
    }
    let hit =
        EngineHit { id: record.id, distance: narrowed(precise), payload: record.payload_ref() };
    baton.keep_payload(&record, hit.distance);
    baton.progress.results.ranked.push(VersionedHit { hit, version: record.version, precise });
}
