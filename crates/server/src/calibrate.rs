//! Fits a collection's tuning with real searches. The queries are some of its own rows, each
//! treated as absent while it is searched for.
//!
//! An import knows their exact neighbours, and has the cluster to itself. A live collection gets
//! its truth from very thorough searches, and is calibrated at a pace that clients will not feel.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use trellis_api::Error;
use trellis_build::TRUTH_K;
use trellis_node::{PROBES, Probe};
use trellis_search::{Answer, Calibration, Hit, Measured, Request, SearchError, recall, thorough};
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

/// What a search lacked is looked up soon after it, before a deleted row is likely to be back.
const SEARCHES_PER_LOOK_UP: usize = 32;
const GETS_AT_ONCE: usize = 32;
/// With fewer of a probe's ten neighbours left, on average, the truth is too old to go by.
const LEAST_TRUTHS_LEFT: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// For an import.
    Urgent,
    /// For a collection that is in use.
    Gentle,
}

/// Searches for the same probes at one tuning after another.
pub struct Trials<'a> {
    pub handle: &'a Handle,
    pub collection: CollectionId,
    pub pace: Pace,
    pub cases: Vec<Case>,
}

/// A probe, and the right answer to it.
pub struct Case {
    pub probe: Probe,
    /// The nearest other rows, nearest first.
    pub truth: Vec<Near>,
}

#[derive(Clone, Copy)]
pub struct Near {
    pub distance: f32,
    /// Known if the collection is in use, and so the row may be deleted.
    pub id: Option<u64>,
}

/// Calibrates a collection that is in use.
pub async fn recalibrate(
    handle: &Handle,
    collection: CollectionId,
    mut probes: Vec<Probe>,
) -> Result<Tuning, Error> {
    let metadata = handle.metadata().map_err(failed)?;
    let settings = metadata.collections.get(&collection).map(|c| (c.tuning, c.target_recall));
    let (present, target_recall) =
        settings.ok_or_else(|| failed(SearchError::UnknownCollection))?;
    // They come partition by partition, and would all be searched for on the same few servers.
    probes.sort_by_key(|probe| probe.id.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let cases = probes.into_iter().map(|probe| Case { probe, truth: Vec::new() }).collect();
    let mut trials = Trials { handle, collection, pace: Pace::Gentle, cases };
    let beam = present.beam.max(Tuning::default().beam);
    let thorough = thorough(Tuning { beam, ..present });
    let answers = trials.search_all(0..trials.cases.len(), thorough).await?;
    for (case, answer) in trials.cases.iter_mut().zip(answers) {
        let near = |hit: &Hit| Near { distance: hit.distance, id: Some(hit.id) };
        case.truth = answer.hits.iter().map(near).collect();
    }
    let tuning = trials.calibrate(target_recall, |_| {}).await?;
    // Only a flaw in the truth could call for more than it took to find that.
    Ok(if tuning.beam < thorough.beam { tuning } else { present })
}

impl Trials<'_> {
    /// `show` is told how many trials have been made.
    pub async fn calibrate(
        &mut self,
        target_recall: f32,
        show: impl Fn(u64),
    ) -> Result<Tuning, Error> {
        // Fewer rows say too little, and a generous search of so few costs nothing.
        if self.cases.len() < PROBES * 9 / 10 {
            return Ok(Tuning::default());
        }
        let tenths =
            self.cases.iter().map(|case| case.truth.last().map_or(0.0, |near| near.distance));
        let mut calibration = Calibration::new(target_recall, tenths.collect());
        let mut done = 0;
        while let Some(trial) = calibration.next_trial() {
            show(done);
            calibration.record(self.measure(trial).await?);
            done += 1;
        }
        Ok(calibration.best())
    }

    pub async fn measure(&mut self, tuning: Tuning) -> Result<Measured, Error> {
        let count = self.cases.len();
        let is_in_use = self.pace == Pace::Gentle;
        let batch = if is_in_use { SEARCHES_PER_LOOK_UP } else { count.max(1) };
        let mut answers = Vec::with_capacity(count);
        for first in (0..count).step_by(batch) {
            answers.extend(self.search_all(first..count.min(first + batch), tuning).await?);
            self.forget_the_deleted(first, &answers[first..]).await?;
        }
        // A row that has moved is no longer left out of its own search.
        let is_fair = |&(case, answer): &(&Case, &Answer)| lacks(answer, case.probe.id);
        let fair: Vec<_> = self.cases.iter().zip(&answers).filter(is_fair).collect();
        let truths_left: usize = self.cases.iter().map(|case| case.truth.len()).sum();
        let has_aged = is_in_use && truths_left < count * LEAST_TRUTHS_LEFT;
        if fair.len() < count / 2 || has_aged {
            return Err(failed("it is changing too fast"));
        }
        let mean = |of: fn(&Case, &Answer) -> f32| {
            fair.iter().map(|(case, answer)| of(case, answer)).sum::<f32>() / fair.len() as f32
        };
        Ok(Measured {
            recall: mean(Case::recall),
            steps: mean(|_, answer| answer.trace.steps as f32),
            handoffs: mean(|_, answer| answer.trace.handoffs() as f32),
        })
    }

    /// Looks up the neighbours that these answers, from case `first` on, lack. One that has been
    /// deleted or overwritten would count as a miss that no settings could mend.
    async fn forget_the_deleted(&mut self, first: usize, answers: &[Answer]) -> Result<(), Error> {
        let mut lacked = Vec::new();
        for (at, answer) in (first..).zip(answers) {
            let ids = self.cases[at].truth.iter().filter_map(|near| near.id);
            lacked.extend(ids.filter(|&id| lacks(answer, id)).map(|id| (at, id)));
        }
        for lacked in lacked.chunks(GETS_AT_ONCE) {
            let ids = BTreeSet::from_iter(lacked.iter().map(|&(_, id)| id)).into_iter().collect();
            let found = self.handle.get(self.collection, ids, RETRY_FOR).await.map_err(failed)?;
            let view = self.handle.view();
            let collection = view.collections.get(&self.collection);
            let space = &collection.ok_or(failed(SearchError::UnknownCollection))?.layout.space;
            for &(at, id) in lacked {
                let Case { probe, truth } = &mut self.cases[at];
                let found = found.iter().find(|found| found.id == id);
                let stored = found.and_then(|found| space.store(&found.vector).ok());
                let distance = stored.map(|stored| space.distance(&probe.vector, &stored));
                let has_changed =
                    |was: f32| distance.is_none_or(|is| (is - was).abs() > 1e-4 * was.abs());
                truth.retain(|near| near.id != Some(id) || !has_changed(near.distance));
            }
        }
        Ok(())
    }

    async fn search_all(&self, cases: Range<usize>, tuning: Tuning) -> Result<Vec<Answer>, Error> {
        let searches = stream::iter(cases).map(|at| self.search(&self.cases[at].probe, tuning));
        if self.pace == Pace::Urgent {
            return searches.buffered(URGENT_SEARCHES_AT_ONCE).try_collect().await;
        }
        let mut searches = searches.buffered(GENTLE_SEARCHES_AT_ONCE);
        let mut answers = Vec::new();
        let mut paced_until = Instant::now();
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
        let work = answer.trace.steps as f32 * self.cases[0].probe.vector.len() as f32;
        Duration::from_secs_f32(work / (share * GENTLE_WORK_PER_S))
    }

    async fn search(&self, probe: &Probe, tuning: Tuning) -> Result<Answer, Error> {
        let request = Request {
            collection: self.collection,
            vector: probe.vector.clone(),
            k: TRUTH_K,
            deadline: SEARCH_DEADLINE,
            beam: None,
            tuning: Some(tuning),
            ignore: Some(probe.address),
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

impl Case {
    fn recall(&self, answer: &Answer) -> f32 {
        let distances: Vec<f32> = self.truth.iter().map(|near| near.distance).collect();
        recall(&answer.hits, &distances)
    }
}

fn lacks(answer: &Answer, id: u64) -> bool {
    answer.hits.iter().all(|hit| hit.id != id)
}

fn failed(obstacle: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the collection cannot be calibrated: {obstacle}"))
}
