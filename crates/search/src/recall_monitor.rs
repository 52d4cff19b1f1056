//! Measures the recall of the searches that a collection really gets.
//!
//! Now and then a live search is repeated as a *shadow search*, which scans the thousand nearest
//! cells and so does not depend on the graph. Up to about two million vectors, that is an exact
//! search. If shadow searches show that the stopping rule underestimates its misses on some data,
//! later searches are made stricter. None is ever made less strict than its target asks, since easy
//! queries say nothing about hard ones.
//!
//! The recall is that of all replies: a partial one scores what it holds, and an error scores zero.
//! Only full replies make searches stricter, since more work is no cure for a lack of time.
//!
//! Each server monitors the searches that it coordinates, so this needs no agreement.

use std::time::Duration;

use trellis_types::Moment;

use crate::request::{Answer, EngineHit, EngineRequest};

/// At most one search in this many has a shadow search.
const SEARCHES_PER_SHADOW: u32 = 3;
/// A busy server's pause after a shadow search grows by the first of these for each component of
/// each code that was scanned, and by the second for each holder. Shadow searches then take about a
/// fiftieth of one of its cores.
const PAUSE_PER_COMPONENT: Duration = Duration::from_nanos(4);
const PAUSE_PER_HOLDER: Duration = Duration::from_millis(20);
/// It grows by this much for each block that was read from disk.
const PAUSE_PER_READ: Duration = Duration::from_micros(500);
/// An error needs no shadow search. It has about the usual pause all the same, or a moment in
/// which many searches fail would be sampled more than others.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(200);
/// Below this load the pause shrinks in proportion to the load, down to `LEAST_PAUSE_SHARE` of it.
const BUSY_LOAD: f32 = 0.5;
const LEAST_PAUSE_SHARE: f32 = 0.05;
const SHADOW_DEADLINE: Duration = Duration::from_secs(2);

/// Searches are made stricter while they use more than this share of the misses that the target allows.
const MISSES_AIMED_AT: f32 = 0.85;
/// How slowly the strictness moves. It grows by a factor of e over this many shadow searches, if
/// each shows misses that exceed the aim by all that the target allows.
const SHADOWS_PER_FOLD: f32 = 100.0;
const MOST_STRICTNESS: f32 = 16.0;
/// The reported recall is a moving mean over about this many shadow searches. Nothing is reported
/// until there have been `SHADOWS_TO_REPORT`.
const SHADOWS_REMEMBERED: u32 = 300;
const SHADOWS_TO_REPORT: u32 = 20;

#[derive(Default)]
pub struct RecallMonitor {
    /// The logarithm of [`Self::strictness`].
    log_strictness: f32,
    searches_since_shadow: u32,
    last_shadow: Moment,
    /// How long to pause after the last shadow search. `None` while one is under way.
    pause: Option<Duration>,
    shadows: u32,
    recall: f32,
}

impl RecallMonitor {
    /// Sets a search's strictness, and returns the request for its shadow search if it is to have
    /// one. `load` is the busy share of this server's search threads.
    pub fn prepare_search(
        &mut self,
        request: &mut EngineRequest,
        load: f32,
        now: Moment,
    ) -> Option<EngineRequest> {
        if request.is_shadow || request.is_exact || request.beam.is_some() {
            return None;
        }
        request.strictness = self.strictness();
        self.searches_since_shadow = self.searches_since_shadow.saturating_add(1);
        let share = (load / BUSY_LOAD).clamp(LEAST_PAUSE_SHARE, 1.0);
        let pause = self.pause.map_or(SHADOW_DEADLINE, |pause| pause.mul_f32(share));
        let is_first = self.last_shadow == Moment::ZERO;
        if self.searches_since_shadow < SEARCHES_PER_SHADOW
            || !is_first && now - self.last_shadow < pause
        {
            return None;
        }
        (self.searches_since_shadow, self.last_shadow, self.pause) = (0, now, None);
        Some(EngineRequest { is_shadow: true, deadline: SHADOW_DEADLINE, ..request.clone() })
    }

    /// Compares the answer of a search with that of its shadow search, in a collection of `dim`
    /// dimensions, and updates the recall and the strictness.
    pub fn record(&mut self, usual: &Answer, shadow: &Answer, dim: usize, target_recall: f32) {
        let scanning =
            (PAUSE_PER_COMPONENT * dim.max(64) as u32).saturating_mul(shadow.trace.scanned);
        let reading = PAUSE_PER_READ.saturating_mul(shadow.trace.reads);
        self.pause =
            Some(scanning + reading + PAUSE_PER_HOLDER * shadow.trace.servers.len() as u32);
        // A partial shadow search cannot vouch for a full reply. But leaving out a partial reply
        // would flatter the mean, so that is scored against whatever the shadow search has found.
        if shadow.partial && (!usual.partial || shadow.hits.is_empty() && !usual.hits.is_empty()) {
            return;
        }
        let truth: Vec<f32> = shadow.hits.iter().map(|hit| hit.distance).collect();
        let is_empty_handed = usual.partial && usual.hits.is_empty();
        let recall = if is_empty_handed { 0.0 } else { recall(&usual.hits, &truth) };
        self.add_to_mean(recall);
        if usual.partial {
            return;
        }

        let misses = (1.0 - recall) / (1.0 - target_recall).max(1e-3);
        self.log_strictness += (misses - MISSES_AIMED_AT) / SHADOWS_PER_FOLD;
        self.log_strictness = self.log_strictness.clamp(0.0, MOST_STRICTNESS.ln());
    }

    /// Counts a search that was to have a shadow search, and has ended in an error.
    pub fn record_error(&mut self) {
        self.pause = Some(PAUSE_AFTER_ERROR);
        self.add_to_mean(0.0);
    }

    fn add_to_mean(&mut self, recall: f32) {
        self.shadows = self.shadows.saturating_add(1);
        self.recall += (recall - self.recall) / self.shadows.min(SHADOWS_REMEMBERED) as f32;
    }

    /// The recall of recent searches that had shadow searches.
    pub fn recall(&self) -> Option<f32> {
        (self.shadows >= SHADOWS_TO_REPORT).then_some(self.recall)
    }

    /// How many times fewer misses searches allow themselves than the target does.
    pub fn strictness(&self) -> f32 {
        self.log_strictness.exp()
    }
}

/// The recall of `found`, given the true distances in ascending order. Ties count as hits.
///
/// The truth may be older than the answer. A near vector that was saved in between must not make up
/// for one that was missed. So each true distance is matched with a hit, instead of just counting
/// the hits within the k-th distance.
pub fn recall(found: &[EngineHit], truth: &[f32]) -> f32 {
    let is_cut_short = found.len() < truth.len();
    let mut found = found.iter().map(|hit| hit.distance).peekable();
    let is_missed = |&&distance: &&f32| {
        let rounding = 1e-6 * distance.abs();
        while found.next_if(|&other| other < distance - rounding).is_some() {}
        match found.next_if(|&other| other <= distance + rounding) {
            Some(_) => false,
            // If the answer is full and has nothing farther, newer vectors have pushed this one out
            // of the results, which is not a miss.
            None => found.peek().is_some() || is_cut_short,
        }
    };
    1.0 - truth.iter().filter(is_missed).count() as f32 / truth.len().max(1) as f32
}

#[cfg(test)]
mod tests {
    use trellis_types::CollectionId;

    use super::*;
    use crate::Trace;

    fn recall_of(found: &[f32], truth: &[f32]) -> f32 {
        let found: Vec<_> =
            (0..).zip(found).map(|(id, &distance)| EngineHit { id: id.into(), distance }).collect();
        recall(&found, truth)
    }

    fn answer(distances: &[f32], scanned: u32) -> Answer {
        let hits = (0..)
            .zip(distances)
            .map(|(id, &distance)| EngineHit { id: id.into(), distance })
            .collect();
        let trace = Trace { scanned, ..Trace::default() };
        Answer { hits, partial: false, missing_partitions: Vec::new(), trace }
    }

    #[test]
    fn a_costly_shadow_search_puts_off_the_next_but_less_so_on_an_idle_server() {
        let is_due = |scanned, load, after_ms: u64| {
            let at = |ms| Moment::ZERO + Duration::from_millis(ms);
            let mut monitor = RecallMonitor::default();
            let mut request =
                EngineRequest::new(CollectionId(1), vec![0.0; 100], 1, SHADOW_DEADLINE);
            assert!(
                (0..SEARCHES_PER_SHADOW)
                    .any(|_| monitor.prepare_search(&mut request, load, at(1)).is_some())
            );
            monitor.record(&answer(&[1.0], 0), &answer(&[1.0], scanned), 100, 0.95);
            (0..100).any(|_| monitor.prepare_search(&mut request, load, at(1 + after_ms)).is_some())
        };
        assert!(
            is_due(10_000, 1.0, 5) && is_due(1_000_000, 1.0, 401) && is_due(1_000_000, 0.0, 21)
        );
        assert!(!is_due(1_000_000, 1.0, 399) && !is_due(1_000_000, 0.0, 19));
    }

    #[test]
    fn misses_make_searches_stricter_but_hits_never_make_them_lax() {
        let mut monitor = RecallMonitor::default();
        let truth = answer(&[1.0, 2.0], 0);
        (0..20).for_each(|_| monitor.record(&answer(&[1.0, 3.0], 0), &truth, 1, 0.95));
        assert!(monitor.strictness() > 2.0 && monitor.recall() == Some(0.5));
        (0..1000).for_each(|_| monitor.record(&truth, &truth, 1, 0.95));
        assert_eq!(monitor.strictness(), 1.0);
    }

    #[test]
    fn partial_replies_and_errors_lower_the_recall_but_make_no_search_stricter() {
        let (mut monitor, truth) = (RecallMonitor::default(), answer(&[1.0, 2.0], 0));
        let partial = Answer { partial: true, ..answer(&[1.0, 3.0], 0) };
        for _ in 0..10 {
            monitor.record(&truth, &truth, 1, 0.95);
            monitor.record(&partial, &truth, 1, 0.95);
            monitor.record_error();
        }
        assert!((monitor.recall().unwrap() - 0.5).abs() < 1e-3);
        assert_eq!(monitor.strictness(), 1.0);
    }

    #[test]
    fn ties_count_as_hits_but_each_only_once() {
        assert_eq!(recall_of(&[1.0, 2.0, 2.0, 2.0], &[1.0, 2.0, 2.0, 2.0]), 1.0);
        assert_eq!(recall_of(&[1.0, 2.0, 3.0, 3.0], &[1.0, 2.0, 2.0, 2.0]), 0.5);
        assert_eq!(recall_of(&[1.0], &[1.0, 2.0, 2.0, 2.0]), 0.25);
    }

    #[test]
    fn a_newer_vector_neither_hides_a_miss_nor_causes_one() {
        let truth = [1.0, 2.0, 3.0, 4.0];
        assert_eq!(recall_of(&[0.5, 1.0, 3.0, 4.0], &truth), 0.75);
        assert_eq!(recall_of(&[0.5, 1.0, 2.0, 3.0], &truth), 1.0);
    }
}
