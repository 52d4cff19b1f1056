//! Fits a collection's tuning with real searches. The queries are some of its own rows, each
//! treated as absent while it is searched for.
//!
//! An import knows their exact neighbours, and has the cluster to itself. A live collection gets
//! its truth from very thorough searches, and is calibrated at a pace that clients will not feel.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use trellis_api::Error;
use trellis_build::TRUTH_K;
use trellis_node::{PROBES, Probe};
use trellis_search::{Answer, Calibration, Measured, Request, SearchError, recall, thorough};
use trellis_types::{CollectionId, Tuning};

use crate::Handle;

/// Generous, because only full answers say anything about the tuning.
const SEARCH_DEADLINE: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_FOR: Duration = Duration::from_secs(30);

const URGENT_SEARCHES_AT_ONCE: usize = 32;
const GENTLE_SEARCHES_AT_ONCE: usize = 4;
/// A gentle calibration's pace, as the vertices that it expands in a second times their dimension.
/// In an idle cluster this is about one core. It falls to a twentieth as any server gets busy.
const GENTLE_WORK_PER_S: f32 = 6e7;
const LEAST_SHARE_OF_PACE: f32 = 0.05;
/// A timer cannot keep a shorter pause, so such debts are saved up.
const LEAST_PAUSE: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    Urgent,
    Gentle,
}

pub struct Trials<'a> {
    pub handle: &'a Handle,
    pub collection: CollectionId,
    pub pace: Pace,
    pub probes: Vec<Probe>,
    /// For each probe, the distances of the nearest other rows.
    pub truths: Vec<Vec<f32>>,
}

/// Calibrates a collection that is in use.
pub async fn recalibrate(
    handle: &Handle,
    collection: CollectionId,
    mut probes: Vec<Probe>,
) -> Result<Tuning, Error> {
    let settings = handle.view().collections.get(&collection).map(|c| (c.tuning, c.target_recall));
    let (present, target_recall) =
        settings.ok_or_else(|| failed(SearchError::UnknownCollection))?;
    // They come partition by partition, and would all be searched for on the same few servers.
    probes.sort_by_key(|probe| probe.id.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut trials = Trials { handle, collection, pace: Pace::Gentle, probes, truths: Vec::new() };
    let beam = present.beam.max(Tuning::default().beam);
    let answers = trials.search_all(thorough(Tuning { beam, ..present })).await?;
    let distances = |answer: Answer| answer.hits.iter().map(|hit| hit.distance).collect();
    trials.truths = answers.into_iter().map(distances).collect();
    trials.calibrate(target_recall, |_| {}).await
}

impl Trials<'_> {
    /// `show` is told how many trials have been made.
    pub async fn calibrate(&self, target_recall: f32, show: impl Fn(u64)) -> Result<Tuning, Error> {
        // Fewer rows say too little, and a generous search of so few costs nothing.
        if self.probes.len() < PROBES * 9 / 10 {
            return Ok(Tuning::default());
        }
        let tenths = self.truths.iter().map(|truth| truth.last().copied().unwrap_or(0.0));
        let (mut calibration, mut done) = (Calibration::new(target_recall, tenths.collect()), 0);
        while let Some(trial) = calibration.next_trial() {
            show(done);
            calibration.record(self.measure(trial).await?);
            done += 1;
        }
        Ok(calibration.best())
    }

    pub async fn measure(&self, tuning: Tuning) -> Result<Measured, Error> {
        let answers = self.search_all(tuning).await?;
        // A row that has moved is no longer left out of its own search.
        let is_fair = |&at: &usize| answers[at].hits.iter().all(|hit| hit.id != self.probes[at].id);
        let fair: Vec<usize> = (0..answers.len()).filter(is_fair).collect();
        if fair.len() < answers.len() / 2 {
            return Err(failed("it is changing too fast"));
        }
        let mean = |of: &dyn Fn(usize) -> f32| {
            fair.iter().map(|&at| of(at)).sum::<f32>() / fair.len() as f32
        };
        Ok(Measured {
            recall: mean(&|at| recall(&answers[at].hits, &self.truths[at])),
            steps: mean(&|at| answers[at].trace.steps as f32),
            handoffs: mean(&|at| answers[at].trace.handoffs() as f32),
        })
    }

    async fn search_all(&self, tuning: Tuning) -> Result<Vec<Answer>, Error> {
        let searches = stream::iter(0..self.probes.len()).map(|at| self.search(at, tuning));
        if self.pace == Pace::Urgent {
            return searches.buffered(URGENT_SEARCHES_AT_ONCE).try_collect().await;
        }
        let mut searches = searches.buffered(GENTLE_SEARCHES_AT_ONCE);
        let (mut answers, mut paced_until) = (Vec::new(), Instant::now());
        while let Some(answer) = searches.try_next().await? {
            let now = Instant::now();
            paced_until = paced_until.max(now) + self.time_allowed_for(&answer);
            if paced_until >= now + LEAST_PAUSE {
                sleep(paced_until - now).await;
            }
            answers.push(answer);
        }
        Ok(answers)
    }

    fn time_allowed_for(&self, answer: &Answer) -> Duration {
        let load = self.handle.view().loads.values().copied().fold(0.0, f32::max);
        let share = (1.0 - load).powi(2).max(LEAST_SHARE_OF_PACE);
        let work = answer.trace.steps as f32 * self.probes[0].vector.len() as f32;
        Duration::from_secs_f32(work / (share * GENTLE_WORK_PER_S))
    }

    async fn search(&self, probe: usize, tuning: Tuning) -> Result<Answer, Error> {
        let request = Request {
            collection: self.collection,
            vector: self.probes[probe].vector.clone(),
            k: TRUTH_K,
            deadline: SEARCH_DEADLINE,
            beam: None,
            tuning: Some(tuning),
            ignore: Some(self.probes[probe].address),
        };
        let give_up = Instant::now() + RETRY_FOR;
        loop {
            let obstacle = match self.handle.searchers().any().search(request.clone()).await {
                Ok(answer) if !answer.partial => return Ok(answer),
                Ok(_) => "its searches stay partial".to_owned(),
                Err(error @ SearchError::UnknownCollection) if self.pace == Pace::Gentle => {
                    return Err(failed(error));
                }
                Err(error) => error.to_string(),
            };
            if Instant::now() >= give_up {
                return Err(failed(obstacle));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

fn failed(obstacle: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the collection cannot be calibrated: {obstacle}"))
}
