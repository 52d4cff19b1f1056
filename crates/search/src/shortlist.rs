//! Reranking: turning estimates into hits. Every hit costs a read, and reads are what a server runs
//! out of first, so a record is read only if it is likely enough to be among the results. A cached
//! record costs less than a step of the walk, so it is read on a far smaller chance.

use trellis_store::{Located, Record, RecordHandle};
use trellis_types::PartitionId;
use trellis_vector::{Scoring, Space, narrowed};

use crate::baton::Baton;
use crate::request::EngineHit;
use crate::result_set::VersionedHit;

/// A cached record is read if its chance of being a result is above this.
const CACHED_CHANCE: f32 = 0.03;
/// The most vertices on one shortlist, which then takes a megabyte.
pub(crate) const MAX_LISTED: usize = 1 << 15;

/// A shortlist for `k` results may always be this long. A longer one needs room on its thread.
pub(crate) fn usual_length(k: usize) -> usize {
    256 + 4 * k
}

/// The chance that a true score is below `limit`, given its estimate and that estimate's error.
pub(crate) fn chance_below(score: f32, sigma: f32, limit: f32) -> f32 {
    if sigma == 0.0 {
        return f32::from(score < limit);
    }
    // The logistic curve is within a hundredth of the normal distribution's.
    1.0 / (1.0 + (1.7 * (score - limit) / sigma).exp())
}

/// In a search for `k` results, a vertex is shortlisted if its score is within this many standard
/// deviations of the k-th. The margin is wide because the k-th score is an estimate too. It is wider
/// still for very few results, since one miss then spoils the reply.
pub(crate) fn shortlist_sigmas(k: usize) -> f32 {
    if k <= 2 { 5.0 } else { 3.0 }
}

/// The local vertices that may be results and are on disk, best first.
#[derive(Default)]
pub(crate) struct Shortlist {
    contenders: Vec<Contender>,
    begun: bool,
    is_read_at_once: bool,
    /// The expected share of the results that may be lost by leaving records unread.
    pub allowance: f32,
}

struct Contender {
    score: f32,
    /// One standard deviation of the error in `score`, which was estimated from a code.
    sigma: f32,
    partition: PartitionId,
    record: RecordHandle,
}

impl Contender {
    fn chance_below(&self, limit: f32) -> f32 {
        chance_below(self.score, self.sigma, limit)
    }
}

impl Shortlist {
    /// An empty shortlist, all of whose records will be read in one round.
    pub fn to_read_at_once() -> Self {
        Self { is_read_at_once: true, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.contenders.len()
    }

    /// Adds a vertex to the shortlist, or ranks its record at once if that is in memory. A `score`
    /// of minus infinity marks a record that is wanted whatever its distance.
    pub fn add(
        &mut self,
        baton: &mut Baton,
        space: &Space,
        score: f32,
        sigma: f32,
        (partition, record): (PartitionId, Located),
    ) {
        match record {
            Located::Memory(record) => rank(baton, space, record),
            Located::Disk(record) => {
                self.contenders.push(Contender { score, sigma, partition, record })
            }
        }
    }

    /// The next batch of records to read. It is empty when the ranking is final.
    ///
    /// The first round reads the vertices whose estimates put them among the results. Once their
    /// distances are exact, the score to beat is known much better, and later rounds read the
    /// vertices that still might beat it. The least likely stay unread, as far as their chances fit
    /// the allowance. A cached record joins any round, because it may spare some reads in the next.
    pub fn next_round(&mut self, baton: &Baton, space: &Space) -> Vec<(PartitionId, RecordHandle)> {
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
        let is_first_round = !std::mem::replace(&mut self.begun, true);
        if is_first_round {
            self.contenders.sort_by(|a, b| a.score.total_cmp(&b.score));
        }
        // A contender with i others ahead of it is a result if it beats the (k - i)-th hit.
        let is_likely = |&(i, contender): &(usize, &Contender)| {
            exact(baton.query.k - 1 - i).is_none_or(|hit| contender.score < hit)
        };
        let likely =
            self.contenders.iter().take(baton.query.k).enumerate().take_while(is_likely).count();
        let mut round: Vec<_> = self.contenders.drain(..likely).collect();
        let last_hit = (baton.query.k - likely).checked_sub(1).and_then(exact);
        let last_scores = last_hit.into_iter().chain(round.last().map(|last| last.score));
        let to_beat = last_scores.reduce(f32::max).unwrap_or(f32::INFINITY);

        let least_chance = match is_first_round && likely > 0 {
            true => f32::INFINITY,
            false => self.least_chance_to_read(to_beat, baton.query.k),
        };
        round.extend(self.contenders.extract_if(.., |contender| {
            let chance = contender.chance_below(to_beat);
            chance >= least_chance || chance > CACHED_CHANCE && contender.record.is_cached()
        }));
        round.into_iter().map(|contender| (contender.partition, contender.record)).collect()
    }

    /// The lowest chance for which a record is read. The chances of the contenders below it add up
    /// to no more than the allowance.
    fn least_chance_to_read(&self, to_beat: f32, k: usize) -> f32 {
        let mut chances: Vec<f32> =
            self.contenders.iter().map(|c| c.chance_below(to_beat)).collect();
        chances.sort_by(f32::total_cmp);
        let mut room = self.allowance * k as f32;
        let overflows = |chance: &f32| {
            room -= chance;
            room < 0.0
        };
        chances.into_iter().find(overflows).unwrap_or(f32::INFINITY)
    }
}

/// Measures a record's exact distance. The reranking later adds it to the hits, unless it is
/// provisional.
pub(crate) fn rank(baton: &mut Baton, space: &Space, record: Record) {
    let precise = space.precise_distance(&baton.query.vector, record.vector);
    if let Some(finest) = &mut baton.visit.finest {
        let last = baton.visit.last_examined.replace(record.vector.to_vec());
        *finest =
            finest.min(space.fine_score_of(record.vector, last.as_deref(), &baton.query.vector));
    }
    let hit =
        EngineHit { id: record.id, distance: narrowed(precise), payload: record.payload_ref() };
    baton.progress.results.ranked.push(VersionedHit { hit, version: record.version, precise });
}
