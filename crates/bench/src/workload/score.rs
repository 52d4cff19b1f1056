//! Scoring runs afterwards, so that a cluster need not stand idle during an exact search.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_standin::Standin;
use trellis_types::Schema;

use super::WorkloadReport;
use crate::answers::{AnswerBreaches, RecallScorer, Sample, SavedHistory, WriteHistory};
use crate::data::{Queries, Traffic, TrafficShape, Vectors};
use crate::load::{Pace, Trial};
use crate::measure::{MIN_RECALL, Observed, RecallFigures, TrialReport, WINDOW};
use crate::target::Target;

/// A trial's sampled replies, with all that is needed to judge them.
#[derive(Serialize, Deserialize)]
struct SavedRun {
    schema: Schema,
    seed: u64,
    query_set: u32,
    shape: TrafficShape,
    trial: Trial,
    samples: Vec<Sample>,
    history: SavedHistory,
}

#[derive(Serialize)]
pub struct Scores(Vec<Score>);

#[derive(Serialize)]
struct Score {
    file: PathBuf,
    pace: Pace,
    recall: Option<RecallFigures>,
    sparsest_recall: Option<RecallFigures>,
    /// The recall of each 10 s.
    windows: Vec<Option<RecallFigures>>,
    wrong_answers: AnswerBreaches,
}

/// Saves a trial's samples to a new file in `dir`, and reports all but its recall.
pub fn defer(
    dir: &Path,
    observed: &Observed,
    target: &Target,
    queries: &Queries,
) -> Result<TrialReport> {
    if let Queries::Endless(traffic) = queries
        && !observed.searches.samples.is_empty()
    {
        let saved = SavedRun {
            schema: target.schema,
            seed: target.population.seed,
            query_set: traffic.set,
            shape: traffic.shape,
            trial: observed.trial,
            samples: observed.searches.samples.clone(),
            history: observed.history.save(),
        };
        let file = dir.join(format!("{}-{}.json", target.name, traffic.set));
        fs::write(&file, serde_json::to_vec(&saved)?)
            .with_context(|| format!("writing {}", file.display()))?;
        eprintln!("recall is unjudged until `trellis bench score {}`", file.display());
    }
    Ok(observed.without_recall(target, queries))
}

pub fn run(files: &[PathBuf]) -> Result<Scores> {
    let read =
        |file: &PathBuf| -> Result<SavedRun> { Ok(serde_json::from_slice(&fs::read(file)?)?) };
    let read = |file| read(file).with_context(|| format!("reading {}", file.display()));
    let runs: Vec<_> = files.iter().map(read).collect::<Result<_>>()?;
    let data = |run: &SavedRun| (run.seed, run.schema.dim, run.schema.metric);
    ensure!(
        runs.iter().all(|run| data(run) == data(&runs[0])),
        "give runs of one seed, dimension and metric"
    );

    let standin = Arc::new(Standin::with_dim(runs[0].seed, runs[0].schema.dim));
    let traffic = |run: &SavedRun| Traffic::new(standin.clone(), run.query_set, run.shape);
    let queries = Vec::from_iter(runs.iter().map(traffic).map(Queries::Endless));
    let histories = Vec::from_iter(runs.iter().map(|run| WriteHistory::from(&run.history)));
    let vectors = &Vectors::Standin(standin);
    let mut scored = Vec::new();
    for ((run, queries), history) in runs.iter().zip(&queries).zip(&histories) {
        let (k, filter) = (run.trial.asking.k as usize, run.trial.asking.filter);
        let scorer = RecallScorer { schema: run.schema, k, filter, vectors, queries };
        scored.push((scorer, &run.samples[..], history));
    }

    let mut scores = Vec::new();
    for (at, radii) in RecallScorer::radii_of_runs(&scored).into_iter().enumerate() {
        let SavedRun { trial, samples, .. } = &runs[at];
        let grades = scored[at].0.grade_all(samples, &radii);
        let window = |index| {
            let start = trial.warm_up + WINDOW * index;
            let graded = samples.iter().zip(&grades);
            let inside = graded.filter(|(sample, _)| (start..start + WINDOW).contains(&sample.due));
            RecallFigures::of(inside.map(|(_, grade)| grade))
        };
        let mut wrong_answers = AnswerBreaches::default();
        grades.iter().filter_map(|grade| grade.breach).for_each(|it| wrong_answers.record(it));
        scores.push(Score {
            file: files[at].clone(),
            pace: trial.pace,
            recall: RecallFigures::of(grades.iter()),
            sparsest_recall: RecallFigures::of_sparsest_tenth(&grades, &radii),
            windows: (0..trial.duration.div_duration_f64(WINDOW).ceil() as u32)
                .map(window)
                .collect(),
            wrong_answers,
        });
    }
    Ok(Scores(scores))
}

impl WorkloadReport for Scores {
    fn failure(&self) -> Option<String> {
        self.0.iter().find_map(|score| score.wrong_answers.failure())
    }
}

impl Display for Scores {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for Score { file, pace, recall, sparsest_recall, windows, wrong_answers } in &self.0 {
            let (file, recall) = (file.display(), recall.unwrap_or_default());
            let sparsest = sparsest_recall.unwrap_or_default();
            let worst = windows.iter().flatten().map(|window| window.mean).fold(1.0, f64::min);
            let verdict = if recall.mean < MIN_RECALL { " (NOT met)" } else { "" };
            writeln!(
                f,
                "{file}: {pace}, recall {recall}{verdict}, {sparsest} in the sparsest tenth, \
                 {worst:.4} in its worst 10 s, wrong answers: {wrong_answers}"
            )?;
        }
        Ok(())
    }
}
