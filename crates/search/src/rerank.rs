//! Turning estimates into hits. Every hit costs a read, and reads are what a server runs out of
//! first, so a record is read only if it is likely enough to be among the results. One that is cached
//! costs less than a step of the walk, and is looked at on a far smaller chance.

use trellis_store::{Located, Record, RecordHandle};
use trellis_types::PartitionId;
use trellis_vector::{Scoring, Space};

use crate::baton::Baton;
use crate::findings::Found;
use crate::request::Hit;

/// The k-th exact distance is not known when the shortlist is drawn up, so that casts wider.
const SHORTLIST_SIGMAS: f32 = 3.0;
/// The doubt for which a cached record is looked at. Beyond this there is next to nothing to find.
const CACHED_SIGMAS: f32 = 2.0;

/// How far beyond the k-th distance an estimate may lie and still be worth a read. A read costs
/// about half of what a hand-off does, so it is made for half of the gain.
pub(crate) fn doubt_sigmas(min_gain: f32) -> f32 {
    let chance = (min_gain / 2.0).min(0.3);
    // The logistic curve is within a hundredth of the normal distribution's.
    ((1.0 / chance - 1.0).ln() / 1.7).min(SHORTLIST_SIGMAS)
}

/// The local vertices that may be results and are on disk, best first.
#[derive(Default)]
pub(crate) struct Shortlist {
    contenders: Vec<Contender>,
    begun: bool,
}

struct Contender {
    score: f32,
    sigma: f32,
    partition: PartitionId,
    record: RecordHandle,
}

impl Shortlist {
    /// Whether a vertex of this rank in the beam could be asked for, given the k-th estimate.
    pub fn may_want(baton: &Baton, rank: usize, score: f32, sigma: f32, kth: f32) -> bool {
        rank < baton.ranks_to_list() || score - SHORTLIST_SIGMAS * sigma < kth
    }

    /// A record that is in memory is ranked at once.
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

    /// The records to read next, together. None are left when the ranking is settled.
    ///
    /// First come those whose estimates put them among the results. Once those are exact, so is
    /// the distance to beat, and the second round is of those that still might beat it. Cached
    /// records go with the first round, and may spare some reads in the second. A calibration does
    /// without those, since it must hold for a cold cache.
    pub fn next_round(&mut self, baton: &Baton, space: &Space) -> Vec<(PartitionId, RecordHandle)> {
        let hits = &baton.findings.hits;
        let exact = |rank: usize| hits.get(rank).map(|found| space.to_score(found.hit.distance));
        let kth = exact(baton.k - 1).unwrap_or(f32::INFINITY);
        // An inquiry draws conclusions from what it does not find, so it reads all that it asked for.
        if kth == 0.0 && space.scoring() == Scoring::L2 && baton.inquiry.is_none() {
            return Vec::new();
        }
        let mut round = Vec::new();
        if !std::mem::replace(&mut self.begun, true) {
            // With i contenders ahead of it, one is a result if it beats the (k - i)-th hit.
            let is_likely = |&(i, contender): &(usize, &Contender)| {
                exact(baton.k - 1 - i).is_none_or(|hit| contender.score < hit)
            };
            let best = self.contenders.iter().take(baton.k);
            let likely = best.enumerate().take_while(is_likely).count();
            round.extend(self.contenders.drain(..likely));
        }
        let to_beat = round.last().map_or(kth, |last| last.score);
        let (is_last_round, takes_cached) = (round.is_empty(), baton.ignore.is_none());
        round.extend(self.contenders.extract_if(.., |contender| {
            let is_within = |sigmas: f32| contender.score - sigmas * contender.sigma < to_beat;
            is_last_round && is_within(baton.doubt_sigmas)
                || takes_cached && is_within(CACHED_SIGMAS) && contender.record.is_cached()
        }));
        round.into_iter().map(|contender| (contender.partition, contender.record)).collect()
    }
}

/// Measures a record exactly, for the engine to screen and add to the hits.
pub(crate) fn rank(baton: &mut Baton, space: &Space, record: Record) {
    let hit = Hit { id: record.id, distance: space.distance(&baton.query, record.vector) };
    baton.findings.ranked.push(Found { hit, version: record.version });
}
