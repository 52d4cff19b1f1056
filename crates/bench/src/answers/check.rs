//! The checks that are cheap enough to make on every reply, full or partial.

use serde::{Deserialize, Serialize};
use trellis_api::Hit;

use super::{FIRST_PROBE_ID, SearchSpan, WriteHistory};

/// A way in which an answer can be wrong, as opposed to approximate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum AnswerBreach {
    /// The reply has more than `k` hits.
    TooManyHits { hits: usize },
    /// The id is in the reply twice.
    Duplicate { id: u64 },
    /// The id's distance is less than that of the hit before it, or is not a number.
    OutOfOrder { id: u64 },
    /// The id's delete was saved before the search was sent.
    Deleted { id: u64 },
    /// No insert of the id had been sent when the search was answered.
    NeverWritten { id: u64 },
    /// The id's distance is off by more than rounding.
    WrongDistance { id: u64, reported: f32, actual: f32 },
    /// A full reply to a search for a saved vector did not include that vector's id.
    Missed { id: u64 },
    /// The id was ranked by a vector that a saved write had replaced.
    Stale { id: u64 },
    /// The id does not match the search's filter.
    Unwanted { id: u64 },
}

/// How many answers were wrong, with the first few of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnswerBreaches {
    pub count: u64,
    pub examples: Vec<AnswerBreach>,
}

impl AnswerBreaches {
    const MAX_EXAMPLES: usize = 5;

    pub fn record(&mut self, breach: AnswerBreach) {
        self.merge(Self { count: 1, examples: vec![breach] });
    }

    /// Why the command should exit with an error, if any answer was wrong.
    pub fn failure(&self) -> Option<String> {
        (self.count > 0).then(|| format!("wrong answers: {self}"))
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(Self::MAX_EXAMPLES);
    }
}

/// Checks a reply's order, and that each of its ids could have been live during the search.
pub fn check(
    hits: &[Hit],
    k: usize,
    search: SearchSpan,
    history: &WriteHistory,
) -> Result<(), AnswerBreach> {
    check_order(hits, k)?;
    for &Hit { id, .. } in hits.iter().filter(|hit| hit.id < FIRST_PROBE_ID) {
        if !history.may_exist(id, search) {
            return Err(AnswerBreach::NeverWritten { id });
        }
        if history.was_deleted(id, search) {
            return Err(AnswerBreach::Deleted { id });
        }
    }
    Ok(())
}

/// Checks that there are at most `k` hits, distinct and nearest first.
pub fn check_order(hits: &[Hit], k: usize) -> Result<(), AnswerBreach> {
    if hits.len() > k {
        return Err(AnswerBreach::TooManyHits { hits: hits.len() });
    }
    let mut ids = Vec::from_iter(hits.iter().map(|hit| hit.id));
    ids.sort_unstable();
    if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(AnswerBreach::Duplicate { id: pair[0] });
    }
    for (rank, &Hit { id, distance, .. }) in hits.iter().enumerate() {
        if distance.is_nan() || hits[..rank].last().is_some_and(|hit| hit.distance > distance) {
            return Err(AnswerBreach::OutOfOrder { id });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::write_history::tests::{span_ms, write_from_10_to_20_ms};
    use super::*;
    use crate::data::{Population, WriteKind};

    fn hits(pairs: &[(u64, f32)]) -> Vec<Hit> {
        pairs.iter().map(|&(id, distance)| Hit { id, distance, ..Hit::default() }).collect()
    }

    #[test]
    fn ties_pass_but_duplicates_disorder_and_surplus_hits_do_not() {
        let verdict = |pairs| check_order(&hits(pairs), 3);
        assert_eq!(verdict(&[(1, 0.1), (3, 0.1), (2, 0.1)]), Ok(()));
        assert_eq!(
            verdict(&[(1, 0.1), (2, 0.2), (1, 0.3)]),
            Err(AnswerBreach::Duplicate { id: 1 })
        );
        assert_eq!(
            verdict(&[(1, 0.1), (2, 0.3), (3, 0.2)]),
            Err(AnswerBreach::OutOfOrder { id: 3 })
        );
        assert_eq!(verdict(&[(1, f32::NAN)]), Err(AnswerBreach::OutOfOrder { id: 1 }));
        assert_eq!(
            verdict(&[(1, 0.1), (2, 0.2), (3, 0.3), (4, 0.4)]),
            Err(AnswerBreach::TooManyHits { hits: 4 })
        );
    }

    #[test]
    fn a_deleted_id_is_rejected_once_the_delete_is_saved_and_not_before() {
        let history = WriteHistory::new(Population::new(1, 100), 0, 5);
        let id = write_from_10_to_20_ms(&history, WriteKind::Delete, 3);
        let verdict = |search| check(&hits(&[(id, 0.5)]), 10, search, &history);
        assert_eq!(verdict(span_ms(19, 30)), Ok(()));
        assert_eq!(verdict(span_ms(21, 30)), Err(AnswerBreach::Deleted { id }));
    }

    #[test]
    fn an_id_that_an_earlier_run_deleted_is_rejected() {
        let mut population = Population::new(1, 100);
        population.progress_mut(WriteKind::Delete).next = 7;
        let [id, spared] = [6, 7].map(|number| population.id_of(WriteKind::Delete, number));
        let history = WriteHistory::new(population, 0, 0);
        let verdict = check(&hits(&[(spared, 0.1), (id, 0.5)]), 10, span_ms(0, 1), &history);
        assert_eq!(verdict, Err(AnswerBreach::Deleted { id }));
    }

    #[test]
    fn an_id_is_rejected_until_its_insert_has_been_sent() {
        let history = WriteHistory::new(Population::new(1, 100), 5, 0);
        let id = write_from_10_to_20_ms(&history, WriteKind::Insert, 0);
        let verdict = |id, search| check(&hits(&[(id, 0.5)]), 10, search, &history);
        assert_eq!(verdict(id, span_ms(5, 11)), Ok(()));
        assert_eq!(verdict(id, span_ms(5, 9)), Err(AnswerBreach::NeverWritten { id }));
        assert_eq!(verdict(9999, span_ms(5, 11)), Err(AnswerBreach::NeverWritten { id: 9999 }));
    }
}
