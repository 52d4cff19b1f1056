//! Fits a new collection's tuning with real searches. The queries are some of its own rows, each
//! treated as absent while it is searched for.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use trellis_api::Error;
use trellis_api::proto::ImportStage;
use trellis_build::{Probe, TRUTH_K, Truth};
use trellis_search::{Answer, Calibration, Measured, Request};
use trellis_types::{CollectionId, Tuning};

use super::importer::{Importer, Sample};
use crate::searcher::Searcher;

/// Enough to measure a recall near 0.95 to about 0.002.
const PROBES: usize = 1500;
/// About how many trials a calibration takes, for showing progress.
const TRIALS: u64 = 20;
const SEARCHES_AT_ONCE: usize = 32;
/// Generous, because only full answers say anything about the tuning.
const SEARCH_DEADLINE: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_FOR: Duration = Duration::from_secs(30);

/// Chooses rows to serve as queries. A large sample gives them up, because rows that helped to
/// place the centroids are a little easier to find than others.
pub fn take_probes(sample: &mut Sample, dim: usize) -> Vec<Probe> {
    let (rows, count) = (sample.ids.len(), sample.ids.len().min(PROBES));
    let mut probes = Vec::with_capacity(count);
    for row in (0..count).rev().map(|nth| nth * rows / count) {
        probes.push(Probe {
            id: sample.ids[row],
            vector: sample.vectors[row * dim..][..dim].to_vec(),
        });
        if rows >= 10 * PROBES {
            sample.ids.swap_remove(row);
            let last = sample.ids.len() * dim;
            sample.vectors.copy_within(last.., row * dim);
            sample.vectors.truncate(last);
        }
    }
    probes
}

pub struct Trials<'a> {
    pub searcher: &'a Searcher,
    pub collection: CollectionId,
    pub probes: Vec<Probe>,
    pub truths: Vec<Truth>,
}

impl Trials<'_> {
    /// Returns the tuning, and how it does.
    pub async fn calibrate(
        &self,
        target_recall: f32,
        importer: &Importer,
    ) -> Result<(Tuning, Measured), Error> {
        // Fewer rows say too little, and a generous search of so few costs nothing.
        let mut tuning = Tuning::default();
        if self.probes.len() == PROBES {
            let tenths =
                self.truths.iter().map(|truth| truth.distances.last().copied().unwrap_or(0.0));
            let (mut calibration, mut done) =
                (Calibration::new(target_recall, tenths.collect()), 0);
            while let Some(trial) = calibration.next_trial() {
                importer.show(ImportStage::Calibrating, done, TRIALS);
                calibration.record(self.measure(trial).await?);
                done += 1;
            }
            tuning = calibration.best();
        }
        let measured = self.measure(tuning).await?;
        importer.show(ImportStage::Calibrating, TRIALS, TRIALS);
        Ok((tuning, measured))
    }

    async fn measure(&self, tuning: Tuning) -> Result<Measured, Error> {
        let searches = stream::iter(0..self.truths.len()).map(|probe| self.search(probe, tuning));
        let answers: Vec<Answer> = searches.buffered(SEARCHES_AT_ONCE).try_collect().await?;
        let mean = |of: fn(&Answer, &Truth) -> f32| {
            let values = answers.iter().zip(&self.truths).map(|(answer, truth)| of(answer, truth));
            values.sum::<f32>() / answers.len() as f32
        };
        Ok(Measured {
            recall: mean(|answer, truth| truth.recall(answer.hits.iter().map(|hit| hit.distance))),
            steps: mean(|answer, _| answer.trace.steps as f32),
            handoffs: mean(|answer, _| answer.trace.handoffs() as f32),
        })
    }

    async fn search(&self, probe: usize, tuning: Tuning) -> Result<Answer, Error> {
        let request = Request {
            collection: self.collection,
            vector: self.probes[probe].vector.clone(),
            k: TRUTH_K,
            deadline: SEARCH_DEADLINE,
            beam: None,
            tuning: Some(tuning),
            ignore: self.truths[probe].address,
        };
        let give_up = Instant::now() + RETRY_FOR;
        loop {
            let obstacle = match self.searcher.search(request.clone()).await {
                Ok(answer) if !answer.partial => return Ok(answer),
                Ok(_) => "its searches stay partial".to_owned(),
                Err(error) => error.to_string(),
            };
            if Instant::now() >= give_up {
                return Err(Error::unavailable(format!(
                    "the collection cannot be calibrated: {obstacle}"
                )));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
