//! The recall of one answer, and of a collection's recent searches.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::Moment;

use crate::request::EngineHit;

/// The recall is that of the searches in this time, and of enough older ones to make [`RecallMeter::ENOUGH`].
const WINDOW: Duration = Duration::from_secs(45);
/// Nothing is reported of fewer.
const FEWEST: f64 = 20.0;
/// Sums that arrive within this time are kept as one.
const STEP: Duration = Duration::from_secs(1);

/// Sums over sampled searches, each weighted by how many searches it stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecallSums {
    searches: f64,
    weights: f64,
    squared_weights: f64,
    recalls: f64,
    squared_recalls: f64,
}

impl RecallSums {
    pub fn add(&mut self, recall: f32, weight: f64) {
        let recall = f64::from(recall);
        self.merge(&Self {
            searches: 1.0,
            weights: weight,
            squared_weights: weight * weight,
            recalls: weight * recall,
            squared_recalls: weight * recall * recall,
        });
    }

    fn merge(&mut self, other: &Self) {
        self.searches += other.searches;
        self.weights += other.weights;
        self.squared_weights += other.squared_weights;
        self.recalls += other.recalls;
        self.squared_recalls += other.squared_recalls;
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MeasuredRecall {
    pub recall: f32,
    /// The recall of all searches is within this of the sample's, 19 times in 20.
    pub error: f32,
}

/// One collection's recall, from the samples of all servers.
#[derive(Default)]
pub struct RecallMeter(VecDeque<(Moment, RecallSums)>);

impl RecallMeter {
    pub const ENOUGH: usize = 200;
    /// A sample that waits for its turn should stand for the searches of about this long.
    pub const SAMPLED_SPAN: Duration = WINDOW.checked_div(2).unwrap();

    /// How many more searches must be checked before it has enough.
    pub fn lacking(&self) -> usize {
        Self::ENOUGH.saturating_sub(self.0.iter().map(|(_, sums)| sums.searches as usize).sum())
    }

    pub fn add(&mut self, sums: RecallSums, now: Moment) {
        match self.0.back_mut() {
            _ if sums.searches == 0.0 => return,
            Some((began, last)) if now < *began + STEP => last.merge(&sums),
            _ => self.0.push_back((now, sums)),
        }
        let mut newer = 0.0;
        let is_needed = |(at, sums): &&(Moment, RecallSums)| {
            let is_needed = newer < Self::ENOUGH as f64 || now < *at + WINDOW;
            newer += sums.searches;
            is_needed
        };
        let needed = self.0.iter().rev().take_while(is_needed).count();
        self.0.drain(..self.0.len() - needed);
    }

    pub fn read(&self) -> Option<MeasuredRecall> {
        let mut all = RecallSums::default();
        self.0.iter().for_each(|(_, sums)| all.merge(sums));
        let (mean, size) = (all.recalls / all.weights, all.weights.powi(2) / all.squared_weights);
        let variance = (all.squared_recalls / all.weights - mean * mean).max(0.0);
        let spread = (variance / size).max(self.variance_between_batches(mean, all.weights));
        // The second term allows for searches that miss everything, and are too rare to be in the sample.
        let error = (2.0 * spread.sqrt()).hypot(3.0 / size).min(1.0);
        (all.searches >= FEWEST)
            .then_some(MeasuredRecall { recall: mean as f32, error: error as f32 })
    }

    /// The variance of the `mean`, if each batch counts as one draw. A batch is of one server and one span
    /// of time, so a stall there spoils many of its searches together, and says little about the rest.
    fn variance_between_batches(&self, mean: f64, weights: f64) -> f64 {
        let deviations = self.0.iter().map(|(_, it)| (it.recalls - mean * it.weights) / weights);
        let batches = self.0.len() as f64;
        deviations.map(|it| it * it).sum::<f64>() * batches / (batches - 1.0).max(1.0)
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
    use super::*;

    fn recall_of(found: &[f32], truth: &[f32]) -> f32 {
        let found: Vec<_> = (0..)
            .zip(found)
            .map(|(id, &distance)| EngineHit { id: id.into(), distance, payload: None })
            .collect();
        recall(&found, truth)
    }

    fn sums(searches: usize, weight: f64, recall: impl Fn(usize) -> f32) -> RecallSums {
        let mut sums = RecallSums::default();
        (0..searches).for_each(|search| sums.add(recall(search), weight));
        sums
    }

    #[test]
    fn a_busy_servers_sample_outweighs_a_quiet_ones_and_more_searches_narrow_the_error() {
        let mut meter = RecallMeter::default();
        meter.add(sums(19, 1.0, |_| 0.0), Moment::ZERO);
        assert_eq!(meter.read(), None);
        let mut read_after = |searches| {
            meter.add(sums(searches, 100.0, |n| if n % 2 == 0 { 1.0 } else { 0.8 }), Moment::ZERO);
            meter.read().unwrap()
        };
        let (few, many) = (read_after(100), read_after(9900));
        assert!((few.recall - 0.9).abs() < 0.002, "{few:?}");
        assert!((0.02..0.04).contains(&few.error) && (0.002..0.003).contains(&many.error));
    }

    #[test]
    fn one_servers_stall_widens_the_margin_and_a_loss_on_all_servers_does_not() {
        let upper_bound = |failures: [usize; 4]| {
            let mut meter = RecallMeter::default();
            for (turn, failures) in (0..).zip(failures) {
                let sums = sums(64, 15_000.0, |nth| if nth < failures { 0.0 } else { 0.975 });
                meter.add(sums, Moment::ZERO + Duration::from_secs(30 * turn));
            }
            meter.read().map(|it| it.recall + it.error).unwrap()
        };
        assert!(upper_bound([0, 20, 0, 0]) > 0.975);
        assert!(upper_bound([6, 5, 6, 5]) < 0.95);
    }

    #[test]
    fn old_searches_are_forgotten_within_a_minute_unless_there_are_few_new_ones() {
        let recall_after_a_minute = |per_second| {
            let mut meter = RecallMeter::default();
            for second in 0..120 {
                let sums = sums(per_second, 1.0, |_| if second < 60 { 0.0 } else { 1.0 });
                meter.add(sums, Moment::ZERO + Duration::from_secs(second));
            }
            meter.read().unwrap().recall
        };
        assert_eq!([50, 1].map(recall_after_a_minute), [1.0, 0.5]);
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
