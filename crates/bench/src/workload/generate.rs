//! Writes the stand-in out as files, for other systems to be measured on.

use std::fmt::{self, Display, Formatter};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use trellis_standin::{ExactSearch, RowStream, Standin, write_fbin, write_truth};
use trellis_types::Metric;

use super::WorkloadReport;
use crate::args::Generate;
use crate::measure::row;

const TRUTH_K: usize = 100;
const BLOCK_ROWS: u64 = 250_000;

#[derive(Serialize)]
pub struct Generated {
    base: PathBuf,
    queries: PathBuf,
    truth: PathBuf,
    regions: PathBuf,
}

pub fn run(options: &Generate) -> Result<Generated> {
    let (Generate { dir, rows, seed, .. }, dim) = (options, options.dim);
    let [base, queries, truth, regions] =
        ["base.fbin", "queries.fbin", "truth.ibin", "regions.fbin"].map(|f| dir.join(f));
    let standin = Standin::with_dim(*seed, dim);
    let blocks = (0..*rows)
        .step_by(BLOCK_ROWS as usize)
        .map(|first| standin.rows(RowStream::BASE, first..(first + BLOCK_ROWS).min(*rows)));
    let asked = standin.rows(RowStream::queries(0), 0..options.queries);
    let exact = ExactSearch { metric: Metric::L2, dim, queries: &asked, k: TRUTH_K };
    let fill = |first, out: &mut [f32]| standin.fill(RowStream::BASE, first, out);
    let region = |row| standin.region_of(RowStream::BASE, row) as f32;
    std::fs::create_dir_all(dir)
        .and_then(|()| write_fbin(&base, *rows, dim, blocks))
        .and_then(|()| write_fbin(&queries, options.queries, dim, [asked.clone()]))
        .and_then(|()| write_truth(&truth, &exact.run(0..*rows, fill, |_, _| true)))
        .and_then(|()| write_fbin(&regions, *rows, 1, [(0..*rows).map(region).collect()]))
        .with_context(|| format!("writing to {}", dir.display()))?;
    Ok(Generated { base, queries, truth, regions })
}

impl WorkloadReport for Generated {}

impl Display for Generated {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        row!(f, "base", "{}", self.base.display())?;
        row!(f, "queries", "{}", self.queries.display())?;
        row!(f, "truth", "{}", self.truth.display())?;
        row!(f, "regions", "{}", self.regions.display())
    }
}
