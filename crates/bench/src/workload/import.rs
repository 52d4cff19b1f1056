//! Imports the stand-in straight from its generator, so that no raw file takes up the disk.

use std::fmt::{self, Display, Formatter};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Result;
use serde::Serialize;
use trellis_client::{ImportOptions, ImportRole, Progress};

use super::WorkloadReport;
use crate::args::{DataArgs, Load};
use crate::data::{LiveRows, Population};
use crate::measure::row;
use crate::target::BenchClient;

#[derive(Serialize)]
pub struct Imported {
    rows: u64,
    seconds: f64,
    partitions: u32,
}

pub fn run(options: &Load) -> Result<Imported> {
    let Load { place, data, sender, plan, target_recall, payloads } = options;
    let DataArgs { rows, dim, metric, datatype } = data;
    let role = ImportRole::new(*sender, plan.as_deref())?;
    let control = BenchClient::shared(&place.access)?;
    let mut population = Population::new(place.seed, *rows);
    (population.dim, population.has_payloads) = (*dim, *payloads);
    let settings =
        ImportOptions { metric: *metric, datatype: *datatype, target_recall: Some(*target_recall) };
    let imported = import_live_rows(&control, &place.collection, settings, role, &population)?;
    place.state_file().save(&population)?;
    Ok(imported)
}

/// Creates the collection `name` with the rows that are live in `population`.
pub fn import_live_rows(
    control: &BenchClient,
    name: &str,
    settings: ImportOptions,
    role: ImportRole,
    population: &Population,
) -> Result<Imported> {
    let standin = population.standin();
    let range = role.sender.range_of(population.live());
    let source = Arc::new(LiveRows { standin, population: population.clone(), range });
    let (started, current) = (Instant::now(), Mutex::new(""));
    let announce = move |Progress { stage, .. }| {
        if std::mem::replace(&mut *current.lock().expect("never poisoned"), stage) != stage {
            eprintln!("{:>6.1} s  {stage}", started.elapsed().as_secs_f64());
        }
    };
    control.runtime.block_on(control.client.import_as(role, name, settings, source, announce))?;
    let seconds = started.elapsed().as_secs_f64();
    let made = control.collection(name)?;
    Ok(Imported { rows: made.count, seconds, partitions: made.partitions })
}

impl WorkloadReport for Imported {}

impl Display for Imported {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        row!(f, "imported", "{} vectors in {:.1} s", self.rows, self.seconds)?;
        row!(f, "partitions", "{}", self.partitions)
    }
}
