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
/// A server begins no shadow search for this many times as long as its last one has worked, on all
/// of its holders together. So they take at most 0.5% of one core for each server.
const PAUSE_FACTOR: u32 = 200;
/// The time that a trace leaves out: the messages of each holder, and each read from disk.
const TIME_PER_HOLDER: Duration = Duration::from_micros(100);
const TIME_PER_READ: Duration = Duration::from_micros(10);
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

/// Spaces one server's shadow searches, whatever their collections.
#[derive(Default)]
pub struct ShadowPace {
    began: Moment,
    next: Moment,
    pause: Duration,
}

impl ShadowPace {
    fn begin(&mut self, now: Moment) -> bool {
        let is_due = now >= self.next;
        if is_due {
            (self.began, self.next) = (now, now + SHADOW_DEADLINE.max(self.pause));
        }
        is_due
    }

    /// Sets the pause by a shadow search's cost. If it has no answer, or no search was made, the
    /// pause stays as it was. Otherwise a time in which searches fail would be sampled more.
    pub fn end(&mut self, shadow: Option<&Answer>) {
        if let Some(Answer { trace, partial, .. }) = shadow {
            let unseen = TIME_PER_HOLDER * trace.servers.len() as u32 + TIME_PER_READ * trace.reads;
            let pause = (trace.busy.min(SHADOW_DEADLINE) + unseen) * PAUSE_FACTOR;
            // A partial one may have done more than its coordinator has heard of.
            self.pause = if *partial { pause.max(self.pause) } else { pause };
        }
        if !self.pause.is_zero() {
            self.next = self.began + self.pause;
        }
    }
}

#[derive(Default)]
pub struct RecallMonitor {
    /// The logarithm of [`Self::strictness`].
    log_strictness: f32,
    searches_since_shadow: u32,
    shadows: u32,
    recall: f32,
}

impl RecallMonitor {
    /// Sets a search's strictness, and returns the request for its shadow search if it is to have
    /// one.
    pub fn prepare_search(
        &mut self,
        request: &mut EngineRequest,
        pace: &mut ShadowPace,
        now: Moment,
    ) -> Option<EngineRequest> {
        if request.is_shadow || request.is_exact || request.beam.is_some() {
            return None;
        }
        request.strictness = self.strictness();
        self.searches_since_shadow = self.searches_since_shadow.saturating_add(1);
        if self.searches_since_shadow < SEARCHES_PER_SHADOW || !pace.begin(now) {
            return None;
        }
        self.searches_since_shadow = 0;
        Some(EngineRequest { is_shadow: true, deadline: SHADOW_DEADLINE, ..request.clone() })
    }

    /// Compares the answer of a search with that of its shadow search, and updates the recall and
    /// the strictness.
    pub fn record(&mut self, usual: &Answer, shadow: &Answer, target_recall: f32) {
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
        let found: Vec<_> = (0..)
            .zip(found)
            .map(|(id, &distance)| EngineHit { id: id.into(), distance, payload: None })
            .collect();
        recall(&found, truth)
    }

    fn answer(distances: &[f32]) -> Answer {
        let hits = (0..)
            .zip(distances)
            .map(|(id, &distance)| EngineHit { id: id.into(), distance, payload: None })
            .collect();
        let trace = Trace::default();
        Answer { hits, trace, ..Answer::default() }
    }

    #[test]
    fn the_shadow_searches_of_all_collections_together_take_half_a_percent_of_a_core() {
        for cost in [1, 15, 300].map(Duration::from_millis) {
            let (mut monitors, mut pace) = <([RecallMonitor; 3], ShadowPace)>::default();
            let mut request = EngineRequest::new(CollectionId(1), vec![0.0], 1, SHADOW_DEADLINE);
            let (mut shadow, mut spent) = (answer(&[1.0]), Duration::ZERO);
            shadow.trace.charge(cost);
            for ms in 0..600_000 {
                let now = Moment::ZERO + Duration::from_millis(ms);
                if monitors[ms as usize % 3].prepare_search(&mut request, &mut pace, now).is_some()
                {
                    pace.end(Some(&shadow));
                    spent += cost;
                }
            }
            assert_eq!(spent, Duration::from_secs(3));
        }
    }

    #[test]
    fn a_filtered_search_has_a_shadow_with_the_same_filter() {
        let (mut monitor, mut pace) = <(RecallMonitor, ShadowPace)>::default();
        let mut request = EngineRequest::new(CollectionId(1), vec![0.0], 1, SHADOW_DEADLINE);
        let json = r#"{"must":{"key":"stock","match":{"value":true}}}"#;
        request.filter =
            Some(trellis_filter::Filter::parse(json, &|_| unreachable!()).unwrap().into());
        let shadow = (0..SEARCHES_PER_SHADOW)
            .find_map(|_| monitor.prepare_search(&mut request, &mut pace, Moment::ZERO));
        assert!(shadow.is_some_and(|shadow| shadow.is_shadow && shadow.filter.is_some()));
    }

    #[test]
    fn misses_make_searches_stricter_but_hits_never_make_them_lax() {
        let mut monitor = RecallMonitor::default();
        let truth = answer(&[1.0, 2.0]);
        (0..20).for_each(|_| monitor.record(&answer(&[1.0, 3.0]), &truth, 0.95));
        assert!(monitor.strictness() > 2.0 && monitor.recall() == Some(0.5));
        (0..1000).for_each(|_| monitor.record(&truth, &truth, 0.95));
        assert_eq!(monitor.strictness(), 1.0);
    }

    #[test]
    fn partial_replies_and_errors_lower_the_recall_but_make_no_search_stricter() {
        let (mut monitor, truth) = (RecallMonitor::default(), answer(&[1.0, 2.0]));
        let partial = Answer { partial: true, ..answer(&[1.0, 3.0]) };
        for _ in 0..10 {
            monitor.record(&truth, &truth, 0.95);
            monitor.record(&partial, &truth, 0.95);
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
