//! `trellis import`: creates a collection from a file.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use trellis::files::{self, Opened, PointExport};
use trellis_client::{
    Access, Client, CollectionSettings, Datatype, ErrorCode, ImportOptions, ImportSummary, Metric,
    Progress, RowSource, Rows, SourceError,
};
use trellis_vector::{BadVector, Space};

use crate::output::print;
use crate::restore::restore;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The collection to create
    #[arg(long)]
    collection: String,
    /// A .fbin, .npy or Parquet file. Ids are row numbers, unless a Parquet file has its own
    file: PathBuf,
    /// How nearness is measured [default: as exported, or l2]
    #[arg(long, value_parser = one_of::<Metric>(&["l2", "cosine", "dot"]))]
    metric: Option<Metric>,
    /// How vectors are stored [default: as exported, or f32]
    #[arg(long, value_parser = one_of::<Datatype>(&["f32", "f16"]))]
    datatype: Option<Datatype>,
    /// The recall that each search aims at [default: as exported, or 0.95]
    #[arg(long, value_name = "RECALL")]
    target_recall: Option<f32>,
    #[command(flatten)]
    reading: files::ReadOptions,
}

/// Parses a flag's value by the name that it has in JSON.
fn one_of<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub async fn run(args: Args) -> Result<()> {
    let Args { access, collection, file, metric, datatype, target_recall, reading } = args;
    let unreadable = || format!("cannot import {}", file.display());
    let options = |exported: Option<&CollectionSettings>| ImportOptions {
        metric: metric.or(exported.map(|settings| settings.metric)).unwrap_or_default(),
        datatype: datatype.or(exported.map(|settings| settings.datatype)).unwrap_or_default(),
        target_recall: target_recall.or(exported.map(|settings| settings.target_recall)),
    };
    if let Some(export) = PointExport::open(&file, &reading).with_context(unreadable)? {
        let CollectionSettings { dim, id_type, fields, .. } = export.settings.clone();
        let settings =
            CollectionSettings { id_type, fields, ..options(Some(&export.settings)).settings(dim) };
        let (client, began) = (Client::connect(access).await?, Instant::now());
        return report(&collection, restore(&client, &collection, settings, export).await?, began);
    }
    let Opened { rows: source, settings: exported } =
        files::open(&file, &reading).with_context(unreadable)?;
    let client = Client::pinned(access).await?;
    let began = Instant::now();
    let options = options(exported.as_ref());
    let summary = match exported {
        Some(exported) if source.is_empty() => {
            create_empty(&client, &collection, options.settings(exported.dim)).await?
        }
        Some(_) => import(&client, &collection, options, source).await?,
        None => {
            let space = Space::new(options.settings(source.dim() as u32).schema());
            import(&client, &collection, options, Arc::new(NewRows { source, space })).await?
        }
    };
    report(&collection, summary, began)
}

fn report(collection: &str, summary: ImportSummary, began: Instant) -> Result<()> {
    let (seconds, rows) = (began.elapsed().as_secs_f64(), HumanCount(summary.rows));
    let size = format!("vectors: {rows}, partitions: {}", summary.partitions);
    print(&format!("`{collection}` is searchable after {seconds:.1} s ({size})."))
}

/// Rows that are no backup, and so must be as long as an upsert's. Servers import shorter ones,
/// since whatever an older build saved must stay restorable.
struct NewRows {
    source: Arc<dyn RowSource>,
    space: Space,
}

impl NewRows {
    fn checked(&self, rows: Rows) -> Result<Rows, SourceError> {
        match rows.vectors.chunks(self.dim()).position(|row| self.space.is_too_short(row)) {
            Some(at) => Err(format!("id {}: {}", rows.ids[at], BadVector::TooShort).into()),
            None => Ok(rows),
        }
    }
}

impl RowSource for NewRows {
    fn dim(&self) -> usize {
        self.source.dim()
    }

    fn len(&self) -> u64 {
        self.source.len()
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        self.checked(self.source.read(range)?)
    }

    fn batch_rows(&self) -> u64 {
        self.source.batch_rows()
    }

    fn sample(&self, count: u64) -> Result<Rows, SourceError> {
        self.checked(self.source.sample(count)?)
    }
}

/// Creates the collection of an export that gives the bulk builder nothing to do.
pub async fn create_empty(
    client: &Client,
    name: &str,
    settings: CollectionSettings,
) -> Result<ImportSummary> {
    // Check for an existing collection first. If it had the same settings, creating it would
    // succeed and leave its points in place.
    match client.collection(name).await {
        Ok(_) => bail!("a collection `{name}` exists already; delete it, or choose another name"),
        Err(error) if error.code == ErrorCode::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    let created = client.create_collection(name, settings).await?;
    Ok(ImportSummary { partitions: created.partitions, ..ImportSummary::default() })
}

/// Imports with a progress bar for each stage, or a line for each if standard error is not a
/// terminal.
pub async fn import(
    client: &Client,
    collection: &str,
    options: ImportOptions,
    source: Arc<dyn RowSource>,
) -> Result<ImportSummary> {
    let stages = Mutex::new(ProgressBars::default());
    let imported = client.import(collection, options, source, |p| stages.lock().show(p)).await;
    stages.lock().end_stage(imported.is_ok());
    Ok(imported?)
}

#[derive(Default)]
struct ProgressBars {
    current: Option<(&'static str, ProgressBar)>,
}

impl ProgressBars {
    fn show(&mut self, Progress { stage, done, total }: Progress) {
        if self.current.as_ref().is_some_and(|(current, _)| *current != stage) {
            self.end_stage(true);
        }
        let (_, bar) = self.current.get_or_insert_with(|| {
            let template = "  {prefix:<24} {elapsed:>6} [{bar:30}] {percent:>3}%";
            let style = ProgressStyle::with_template(template).expect("a valid template");
            let bar =
                ProgressBar::new(total).with_style(style.progress_chars("=> ")).with_prefix(stage);
            bar.enable_steady_tick(Duration::from_millis(200));
            (stage, bar)
        });
        bar.set_length(total);
        bar.set_position(done);
    }

    fn end_stage(&mut self, completed: bool) {
        if let Some((stage, bar)) = self.current.take() {
            bar.finish_and_clear();
            if completed {
                eprintln!("  {stage:<24} {:>6.1} s", bar.elapsed().as_secs_f64());
            }
        }
    }
}
