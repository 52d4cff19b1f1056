//! How `replace` and `grow` judge a graph that writes have shaped. They compare it with a fresh
//! import of the same vectors, using the same queries.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use trellis_client::{CheckReport, Collection, ImportOptions};

use super::WorkloadReport;
use super::import::import_live_rows;
use crate::args::Asking;
use crate::data::Queries;
use crate::load::Trial;
use crate::measure::{TrialReport, mebibytes};
use crate::target::Target;

const IN_FLIGHT: u64 = 16;

/// A collection at one time: whether its graph is sound, and how well it answers.
#[derive(Serialize)]
pub struct Examination {
    /// How long it took to bring the collection to this state.
    seconds: f64,
    pub disk_bytes: u64,
    pub rss_bytes: u64,
    check: CheckReport,
    report: TrialReport,
}

/// Audits the graph, and asks every query once.
pub fn examine(
    target: &mut Target,
    asking: Asking,
    queries: &Queries,
    since: Instant,
) -> Result<Examination> {
    let check = target.control.runtime.block_on(target.control.client.check(&target.name))?;
    let seconds = since.elapsed().as_secs_f64();
    let live = target.population.live();
    ensure!(check.live == live, "{} vectors are live, but {live} should be", check.live);
    let observed = Trial::of_list(asking, queries, IN_FLIGHT).run(target, queries)?;
    let report = observed.score(target, queries);
    let disk_bytes = report.servers.each.iter().map(|server| server.index_bytes).sum();
    let rss_bytes = report.servers.each.iter().map(|server| server.rss_bytes).sum();
    Ok(Examination { seconds, disk_bytes, rss_bytes, check, report })
}

/// Imports the target's live vectors as a second collection, examines that, and deletes it.
pub fn examine_fresh_import(
    mut target: Target,
    asking: Asking,
    queries: &Queries,
) -> Result<Examination> {
    let control = &target.control;
    let Collection { name, metric, datatype, target_recall, .. } =
        control.collection(&target.name)?;
    let settings = ImportOptions { metric, datatype, target_recall: Some(target_recall) };
    target.name = format!("{name}-fresh");
    target.state_file = None;
    let started = Instant::now();
    import_live_rows(control, &target.name, settings, Default::default(), &target.population)?;
    let found = examine(&mut target, asking, queries, started);
    target.control.runtime.block_on(target.control.client.delete_collection(&target.name))?;
    found
}

impl Examination {
    pub fn recall(&self) -> f64 {
        self.report.figures.recall.unwrap_or_default().mean
    }

    pub fn steps(&self) -> f64 {
        self.report.figures.searches.steps.mean
    }

    pub fn handoffs(&self) -> f64 {
        self.report.figures.searches.handoffs.mean
    }

    pub fn failure(&self) -> Option<String> {
        let Self { check, report, .. } = self;
        report.failure().or((!check.is_clean()).then(|| format!("damage: {check:?}")))
    }
}

impl Display for Examination {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(
            f,
            "recall {:.4}, {:.1} expanded, {:.2} hand-offs, {:.0} µs CPU, {:.1} edges a vertex, \
             {} MiB disk, {} MiB RAM, after {:.0} s",
            self.recall(),
            self.steps(),
            self.handoffs(),
            self.report.servers.cpu_us_per_search,
            self.check.edges as f64 / self.check.live as f64,
            mebibytes(self.disk_bytes),
            mebibytes(self.rss_bytes),
            self.seconds,
        )
    }
}
