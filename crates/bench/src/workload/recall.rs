//! Asks a list of queries once each, with no writes, and scores every answer.

use std::fmt::{self, Display, Formatter};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use trellis_standin::{Fbin, RowStream, distance, read_truth};

use super::WorkloadReport;
use crate::answers::Radius;
use crate::args::RecallArgs;
use crate::data::Queries;
use crate::load::Trial;
use crate::measure::TrialReport;
use crate::target::Target;

#[derive(Serialize)]
pub struct Recalled {
    #[serde(flatten)]
    report: TrialReport,
    #[serde(skip)]
    at_least: f64,
}

pub fn run(options: &RecallArgs) -> Result<Recalled> {
    let (mut target, queries) = match options.base.as_ref().zip(options.queries.as_ref()) {
        Some((base, queries)) => {
            let target = Target::of_file(&options.place, open(base)?)?;
            let queries = read_queries(queries, target.schema.dim, options.count)?;
            (target, queries)
        }
        None => {
            let mut target = Target::of_standin(&options.place)?;
            let queries = new_queries(&mut target, options.count)?;
            (target, queries)
        }
    };
    let k = options.asking.k as usize;
    let known = options.truth.as_ref().map(|path| read_radii(path, &target, &queries, k));
    let known = known.transpose()?;

    target.settle()?;
    let trial = Trial::of_list(options.asking, &queries, options.concurrency);
    let observed = trial.run(&mut target, &queries)?;
    let report = match known {
        Some(radii) => {
            let samples = observed.searches.samples.iter();
            let radius = |number| Radius { distance: radii[number as usize], neighbours: k };
            let radii = Vec::from_iter(samples.map(|sample| radius(sample.number)));
            observed.score_within(&observed.scorer(&target, &queries), &radii)
        }
        None => observed.score(&target, &queries),
    };
    Ok(Recalled { report, at_least: options.at_least })
}

/// Stand-in queries that no earlier run has asked.
pub fn new_queries(target: &mut Target, count: u64) -> Result<Queries> {
    let stream = RowStream::queries(target.take_query_set()?);
    Ok(Queries::Listed { dim: target.schema.dim, vectors: target.standin().rows(stream, 0..count) })
}

fn open(path: &Path) -> Result<Fbin> {
    Fbin::open(path).with_context(|| format!("reading {}", path.display()))
}

fn read_queries(path: &Path, dim: usize, most: u64) -> Result<Queries> {
    let file = open(path)?;
    ensure!(file.dim == dim, "--queries has {} components, but --base has {dim}", file.dim);
    let mut vectors = vec![0.0; file.rows.min(most) as usize * dim];
    file.fill(0, &mut vectors)?;
    Ok(Queries::Listed { dim, vectors })
}

/// The distance of each query's k-th neighbour. It is recomputed from the ids in the truth file,
/// because other tools round distances differently and a tie would then count as a miss.
fn read_radii(path: &Path, target: &Target, queries: &Queries, k: usize) -> Result<Vec<f32>> {
    let truth = read_truth(path).with_context(|| format!("reading {}", path.display()))?;
    let radius = |number: u64| {
        let query = queries.get(number, Default::default());
        let nearest = truth.get(number as usize)?.get(..k)?;
        nearest.iter().try_fold(f32::MIN, |radius, neighbour| {
            let stored = neighbour.id < target.population.imported();
            let vector = stored.then(|| target.vectors.of(neighbour.id))?;
            Some(radius.max(distance(target.schema.metric, &query, &vector)))
        })
    };
    let radii: Option<Vec<f32>> = (0..queries.count()).map(radius).collect();
    radii.with_context(|| format!("--truth must name {k} rows of --base for every query"))
}

impl WorkloadReport for Recalled {
    fn failure(&self) -> Option<String> {
        let recall = self.report.figures.recall.unwrap_or_default().mean;
        let least = self.at_least;
        let low = || format!("recall is {recall:.4}, which is under {least}");
        self.report.failure().or((recall < least).then(low))
    }
}

impl Display for Recalled {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.report.fmt(f)
    }
}
