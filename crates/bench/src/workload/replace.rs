//! Replaces every vector of a collection several times over, to see whether the graph degrades.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::WorkloadReport;
use super::examine::{Examination, examine, examine_fresh_import};
use super::recall::new_queries;
use crate::args::Replace;
use crate::data::WriteKind;
use crate::measure::{MIN_RECALL, row, verdict};
use crate::target::Target;

/// Inserts and deletes take turns, this many times in a pass, so that the size hardly changes.
const TURNS: u64 = 100;
const MAX_WORK_OVER_FRESH: f64 = 1.2;
/// Disk and memory have levelled off if the last pass grows them by no more than this factor.
const MAX_GROWTH: f64 = 1.1;

#[derive(Serialize)]
pub struct Wear {
    /// The collection's state before the first pass, and after each.
    stages: Vec<Examination>,
    /// A fresh import of the same vectors. Its disk and memory are what the import added to the
    /// cluster.
    fresh: Examination,
    work_over_fresh: f64,
    unmet: Vec<String>,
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
    let [inserted, deleted] = WriteKind::BOTH.map(|write| target.population.progress(write).next);
    ensure!(inserted >= deleted, "the collection has shrunk since its import; load it again");
    for done in (1..=TURNS).map(|turn| live * turn / TURNS) {
        target.population.progress_mut(WriteKind::Insert).owe_up_to(inserted + done);
        target.population.progress_mut(WriteKind::Delete).owe_up_to(deleted + done);
        target.catch_up()?;
    }
    Ok(())
}

fn unmet(stages: &[Examination], work_over_fresh: f64) -> Vec<String> {
    let [.., before, last] = stages else { unreachable!("there is at least one pass") };
    let mut unmet = Vec::new();
    if last.recall() < MIN_RECALL {
        unmet.push(format!("recall {:.4}", last.recall()));
    }
    if work_over_fresh > MAX_WORK_OVER_FRESH {
        unmet.push(format!("{work_over_fresh:.2} times the work of a fresh import"));
    }
    let disk = ("disk", before.disk_bytes, last.disk_bytes);
    let memory = ("memory", before.rss_bytes, last.rss_bytes);
    for (name, from, to) in [disk, memory] {
        let growth = to as f64 / from as f64;
        if growth > MAX_GROWTH {
            unmet.push(format!("{name} grew {growth:.2} times in the last pass"));
        }
    }
    unmet
}

impl WorkloadReport for Wear {
    fn failure(&self) -> Option<String> {
        self.stages.iter().chain([&self.fresh]).find_map(Examination::failure)
    }
}

impl Display for Wear {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for (passes, stage) in self.stages.iter().enumerate() {
            row!(f, format!("after {passes} passes"), "{stage}")?;
        }
        row!(f, "fresh import", "{}", self.fresh)?;
        row!(f, "work over fresh", "{:.2} times the vertices expanded", self.work_over_fresh)?;
        row!(f, "conditions", "{}", verdict(&self.unmet))
    }
}
