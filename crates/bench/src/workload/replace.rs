//! Replaces a whole collection several times over, to see whether the graph wears out. The measure
//! is a fresh import of the very same vectors, asked the very same queries.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use trellis_client::{CheckReport, ImportOptions};

use super::Finding;
use super::import::import_live_rows;
use super::recall::new_queries;
use crate::args::{Asking, Replace};
use crate::data::{Queries, Write};
use crate::load::Trial;
use crate::measure::{MIN_RECALL, Report, mebibytes, row};
use crate::target::Target;

/// Inserts and deletes take turns, this many times in a pass, so that the size hardly changes.
const TURNS: u64 = 100;
const IN_FLIGHT: u64 = 16;
const MAX_WORK_OVER_FRESH: f64 = 1.2;
/// Disk and memory have levelled off if the last pass adds no more than this.
const MAX_GROWTH: f64 = 1.1;

#[derive(Serialize)]
pub struct Wear {
    /// Before any pass, and after each.
    stages: Vec<Stage>,
    /// Its disk and memory are what the import added to the cluster.
    fresh: Stage,
    work_over_fresh: f64,
    unmet: Vec<String>,
}

#[derive(Serialize)]
pub struct Stage {
    /// What it took to get here.
    seconds: f64,
    disk_bytes: u64,
    rss_bytes: u64,
    check: CheckReport,
    report: Report,
}

pub fn run(options: &Replace) -> Result<Wear> {
    let mut target = Target::of_standin(&options.place)?;
    target.settle()?;
    let queries = new_queries(&mut target, options.count)?;
    let mut stages = vec![examine(&mut target, options.asking, &queries, Instant::now())?];
    for pass in 1..=options.times {
        let started = Instant::now();
        replace_all(&mut target)?;
        let stage = examine(&mut target, options.asking, &queries, started)?;
        eprintln!("pass {pass}: {stage}");
        stages.push(stage);
    }
    let worn = stages.last().expect("there is a stage before the first pass");
    let mut fresh = examine_fresh_import(target, options.asking, &queries)?;
    fresh.disk_bytes = fresh.disk_bytes.saturating_sub(worn.disk_bytes);
    fresh.rss_bytes = fresh.rss_bytes.saturating_sub(worn.rss_bytes);
    let work_over_fresh = worn.steps() / fresh.steps();
    Ok(Wear { unmet: unmet(&stages, work_over_fresh), stages, fresh, work_over_fresh })
}

fn replace_all(target: &mut Target) -> Result<()> {
    let live = target.population.live();
    let [inserted, deleted] = Write::BOTH.map(|write| target.population.progress(write).next);
    ensure!(inserted >= deleted, "the collection has shrunk since its import; load it again");
    for done in (1..=TURNS).map(|turn| live * turn / TURNS) {
        target.population.progress_mut(Write::Insert).owe_up_to(inserted + done);
        target.population.progress_mut(Write::Delete).owe_up_to(deleted + done);
        target.catch_up()?;
    }
    Ok(())
}

pub fn examine(
    target: &mut Target,
    asking: Asking,
    queries: &Queries,
    since: Instant,
) -> Result<Stage> {
    let check = target.control.runtime.block_on(target.control.client.check(&target.name))?;
    let seconds = since.elapsed().as_secs_f64();
    let live = target.population.live();
    ensure!(check.live == live, "{} vectors are live, but {live} should be", check.live);
    let observed = Trial::of_list(asking, queries, IN_FLIGHT).run(target, queries)?;
    let report = observed.score(target, queries);
    let disk_bytes = report.servers.each.iter().map(|server| server.index_bytes).sum();
    let rss_bytes = report.servers.each.iter().map(|server| server.rss_bytes).sum();
    Ok(Stage { seconds, disk_bytes, rss_bytes, check, report })
}

pub fn examine_fresh_import(
    mut target: Target,
    asking: Asking,
    queries: &Queries,
) -> Result<Stage> {
    let control = &target.control;
    let worn = control.runtime.block_on(control.client.collection(&target.name))?;
    let (metric, datatype, target_recall) = (worn.metric, worn.datatype, Some(worn.target_recall));
    (target.name, target.state_file) = (format!("{}-fresh", worn.name), None);
    let (settings, started) = (ImportOptions { metric, datatype, target_recall }, Instant::now());
    import_live_rows(control, &target.name, settings, &target.population)?;
    let stage = examine(&mut target, asking, queries, started);
    target.control.runtime.block_on(target.control.client.delete_collection(&target.name))?;
    stage
}

fn unmet(stages: &[Stage], work_over_fresh: f64) -> Vec<String> {
    let [.., before, last] = stages else { unreachable!("there is at least one pass") };
    let mut unmet = Vec::new();
    if last.recall() < MIN_RECALL {
        unmet.push(format!("recall {:.4}", last.recall()));
    }
    if work_over_fresh > MAX_WORK_OVER_FRESH {
        unmet.push(format!("{work_over_fresh:.2} times the work of a fresh import"));
    }
    for (name, from, to) in
        [("disk", before.disk_bytes, last.disk_bytes), ("memory", before.rss_bytes, last.rss_bytes)]
    {
        let growth = to as f64 / from as f64;
        if growth > MAX_GROWTH {
            unmet.push(format!("{name} grew {growth:.2} times in the last pass"));
        }
    }
    unmet
}

impl Stage {
    pub fn recall(&self) -> f64 {
        self.report.figures.recall.unwrap_or_default().mean
    }

    pub fn handoffs(&self) -> f64 {
        self.report.figures.searches.handoffs.mean
    }

    pub fn failure(&self) -> Option<String> {
        let Self { check, report, .. } = self;
        report.failure().or((!check.is_clean()).then(|| format!("damage: {check:?}")))
    }

    pub fn steps(&self) -> f64 {
        self.report.figures.searches.steps.mean
    }
}

impl Finding for Wear {
    fn failure(&self) -> Option<String> {
        self.stages.iter().chain([&self.fresh]).find_map(Stage::failure)
    }
}

impl Display for Stage {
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

impl Display for Wear {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for (passes, stage) in self.stages.iter().enumerate() {
            row!(f, format!("after {passes} passes"), "{stage}")?;
        }
        row!(f, "fresh import", "{}", self.fresh)?;
        row!(f, "work over fresh", "{:.2} times the vertices expanded", self.work_over_fresh)?;
        match self.unmet.as_slice() {
            [] => row!(f, "conditions", "met"),
            unmet => row!(f, "conditions", "NOT met: {}", unmet.join(", ")),
        }
    }
}
