//! `trellis import`: creates a collection from files, or fills one that exists.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use trellis::files::{self, GoodRows, Inputs, Listed, s3};
use trellis_client::{
    Access, Client, Collection, CollectionSettings, Datatype, ErrorCode, FieldType, IdType,
    ImportOptions, ImportRole, ImportSummary, Metric, Part, Progress, RowSource,
};

use crate::append::append;
use crate::existing;
use crate::interruption::interruption;
use crate::old_payloads::OldPayloads;
use crate::output::print;
use crate::staging::{NewCollection, NoGraves};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The collection to create or fill
    #[arg(long)]
    collection: String,
    /// Files or folders, here or at s3://. Rows are numbered through all, unless Parquet files have ids
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    chosen: Chosen,
    /// Take the metric, datatype, target recall, fields and kind of id from this collection, unless flags give them
    #[arg(long, value_name = "COLLECTION")]
    like: Option<String>,
    /// Add to a collection that has points, and overwrite those with the same ids
    #[arg(long)]
    append: bool,
    #[command(flatten)]
    old_payloads: OldPayloads,
    /// Leave out rows that cannot be saved, and of rows with one id all but the last, or the newest by version
    #[arg(long)]
    skip_bad_rows: bool,
    /// Be the Kth of N machines that import together, each with files of its own
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    sender: Part,
    /// Accept only the parts that `export --run` gave this name, and older parts that have no name
    #[arg(long, value_name = "NAME", conflicts_with = "allow_partial", value_parser = NonEmptyStringValueParser::new())]
    run: Option<String>,
    /// Use a file from `trellis plan`, so that the cluster need not plan; one sender is enough
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    #[command(flatten)]
    reading: files::ReadOptions,
}

#[derive(clap::Args)]
pub struct PlanArgs {
    /// Local files or folders: all that will be imported, or a random sample of their rows
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// How many rows will be imported [default: as many as the files have]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    rows: Option<u64>,
    #[command(flatten)]
    planning: trellis_bench::Planning,
    #[command(flatten)]
    chosen: Chosen,
    #[command(flatten)]
    reading: files::ReadOptions,
}

pub fn plan(PlanArgs { files, rows, planning, chosen, reading }: PlanArgs) -> Result<()> {
    let listed: Vec<_> = files.iter().map(|path| files::list(path)).collect::<Result<_>>()?;
    let inputs = Inputs::open(listed.into_iter().flatten().collect(), &reading)?;
    let (settings, is_restore) = (chosen.over(inputs.settings()), inputs.exported.is_some());
    settings.validate()?;
    let stages = Stages::default();
    let good = GoodRows::screen(inputs, &settings, is_restore, &stages.enter("checking rows"))?;
    stages.end();
    planning.run(settings.schema(), rows.unwrap_or(good.len()), &good)
}

#[derive(clap::Args)]
struct Chosen {
    /// How nearness is measured [default: as exported, or l2]
    #[arg(long, value_parser = one_of::<Metric>(&["l2", "cosine", "dot"]))]
    metric: Option<Metric>,
    /// How vectors are stored [default: as exported, or f32]
    #[arg(long, value_parser = one_of::<Datatype>(&["f32", "f16"]))]
    datatype: Option<Datatype>,
    /// The recall that each search aims at [default: as exported, or 0.95]
    #[arg(long, value_name = "RECALL")]
    target_recall: Option<f32>,
    /// Declare fields of the payload as keyword, integer, float, bool, uuid, datetime, geo or text, such as price=float
    #[arg(long, value_name = "NAME=TYPE", value_delimiter = ',', value_parser = field)]
    field: Vec<(String, FieldType)>,
}

impl Chosen {
    fn over(self, mut settings: CollectionSettings) -> CollectionSettings {
        settings.fields.extend(self.field);
        CollectionSettings {
            metric: self.metric.unwrap_or(settings.metric),
            datatype: self.datatype.unwrap_or(settings.datatype),
            target_recall: self.target_recall.unwrap_or(settings.target_recall),
            ..settings
        }
    }
}

fn field(text: &str) -> Result<(String, FieldType)> {
    let (name, kind) = text.rsplit_once('=').context("give NAME=TYPE")?;
    Ok((name.to_owned(), serde_json::from_value(kind.into())?))
}

/// Parses a flag's value by the name that it has in JSON.
fn one_of<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub async fn run(args: Args) -> Result<()> {
    if !args.files.iter().any(|path| place_in_s3(path).is_some()) {
        return load(args, None).await;
    }
    // An interruption is caught so that the downloads are removed.
    let interrupted = interruption()?;
    let downloads = tempfile::tempdir()?;
    tokio::select! {
        biased;
        loaded = load(args, Some(downloads.path())) => loaded,
        () = interrupted => Err(anyhow!("interrupted")),
    }
}

fn place_in_s3(path: &Path) -> Option<&str> {
    path.to_str()?.strip_prefix(s3::SCHEME)
}

async fn list(paths: &[PathBuf], downloads: Option<&Path>, stages: &Stages) -> Result<Vec<Listed>> {
    let mut listed = Vec::new();
    for path in paths {
        listed.extend(match place_in_s3(path).zip(downloads) {
            Some((place, folder)) => s3::download(place, folder, &stages.enter("downloading"))
                .await
                .with_context(|| format!("cannot import {}", path.display()))?,
            None => files::list(path)?,
        });
    }
    Ok(listed)
}

async fn load(args: Args, downloads: Option<&Path>) -> Result<()> {
    let Args {
        access,
        collection: name,
        files,
        chosen,
        like,
        append: may_append,
        old_payloads,
        skip_bad_rows,
        sender,
        run,
        plan,
        reading,
    } = args;
    let mut role = ImportRole::new(sender, plan.as_deref())?;
    let (began, stages) = (Instant::now(), Stages::default());
    let listed = list(&files, downloads, &stages).await?;
    let (allow_partial, first_id) = (reading.allow_partial, reading.first_id);
    // Files are read on other threads, so that this one is free to see an interruption.
    let mut inputs = spawn_blocking(move || Inputs::open(listed, &reading)).await??;
    if !allow_partial {
        role.exports = inputs.check_parts(sender, run.as_deref())?.into_vec();
    }
    let has_ids = inputs.id_type.is_some() || first_id.is_some();
    ensure!(
        has_ids || sender.index == 0,
        "the rows have no ids, and their numbers would repeat another sender's; give --first-id"
    );
    let client = Client::pinned(access.clone()).await?;
    let existing = match client.collection(&name).await {
        Err(error) if error.code == ErrorCode::NotFound => None,
        found => Some(found?).filter(|collection| !collection.deleting),
    };
    let dim = inputs.dim as u32;
    let implied = existing
        .as_ref()
        .map(Collection::settings)
        .filter(|_| may_append || inputs.exported.is_none());
    let implied = match &like {
        Some(like) => settings_like(&client, like, &inputs).await?,
        None => implied.unwrap_or(inputs.settings()),
    };
    let settings = chosen
        .over(CollectionSettings { dim: if dim == 0 { implied.dim } else { dim }, ..implied });
    settings.validate()?;
    ensure!(
        inputs.have_named_vectors() || settings.vectors.len() + settings.sparse_vectors.len() == 0,
        "a row replaces all of its point's vectors, so give the files a column `trellis_vectors` with the named ones"
    );
    settings.fields.keys().try_for_each(|name| inputs.check_field(name))?;
    if let Some(existing) = &existing {
        ensure!(
            sender.count == 1 || role.exports.is_empty() || run.is_some(),
            "senders that fill a collection that exists cannot compare their parts; give them all one --run"
        );
        existing::check_fillable(&client, existing, &settings, may_append).await?;
    }
    let earlier = existing.as_ref().map(|_| (&client, name.as_str()));
    settle_folder_types(&mut inputs, &settings, earlier, sender).await?;

    let is_restore = inputs.exported.is_some() && existing.is_none();
    let (wanted, progress) = (settings.clone(), stages.enter("checking rows"));
    let screen = move || GoodRows::screen(inputs, &wanted, is_restore, &progress);
    let rows = Arc::new(spawn_blocking(screen).await??);
    stages.end();
    if rows.bad.count() > 0 {
        let (count, which) = (rows.bad.count(), rows.bad.describe());
        ensure!(
            skip_bad_rows,
            "nothing was imported; mend these rows, or give --skip-bad-rows:{which}"
        );
        eprintln!("Bad rows that are left out: {count}{which}");
    }
    let metric = serde_json::to_value(settings.metric)?;
    let summary = if let Some(existing) = &existing {
        if !has_ids {
            existing::check_holds_only(&client, existing, &rows).await?;
        }
        let client = Client::connect(access).await?;
        let meetings = old_payloads.meetings(&client, existing, may_append).await?;
        if may_append {
            old_payloads
                .check(&client, existing, &rows, || stages.enter("checking payloads"))
                .await?;
        }
        append(
            &client,
            existing,
            (rows.len(), old_payloads.batches(&rows)),
            meetings,
            &stages.enter("saving rows"),
        )
        .await?
    } else {
        ensure!(
            settings.is_plain() || sender.count == 1 && plan.is_none(),
            "with named or optional vectors, create the collection first, and give no --plan"
        );
        ensure!(
            !rows.is_empty() || is_restore || sender.count > 1 || !settings.is_plain(),
            "there are no rows to import; create the collection instead"
        );
        let (name, points, bury) = (&name, GoodRows::points, None::<NoGraves>);
        let new = NewCollection { name, settings, role, rows, points, bury, stages: &stages };
        new.create(client, &access).await?
    };
    stages.end();
    let metric = metric.as_str().unwrap_or_default();
    let (seconds, rows) = (began.elapsed().as_secs_f64(), HumanCount(summary.rows));
    let size = format!("vectors: {rows}, partitions: {}, metric: {metric}", summary.partitions);
    let outcome = if existing.is_some() { "has the new rows" } else { "is searchable" };
    print(&format!("`{name}` {outcome} after {seconds:.1} s ({size})."))
}

async fn settings_like(client: &Client, like: &str, inputs: &Inputs) -> Result<CollectionSettings> {
    let found = client.collection(like).await;
    let settings = found.context("cannot read the settings for --like")?.settings();
    ensure!(
        settings.id_type == IdType::String || inputs.id_type != Some(IdType::String),
        "the rows' ids are strings, and those of `{like}` are integers; convert them, or leave out --like"
    );
    Ok(settings)
}

/// Gives folders' columns the types that they have in the collection, and that other senders give them.
async fn settle_folder_types(
    inputs: &mut Inputs,
    settings: &CollectionSettings,
    existing: Option<(&Client, &str)>,
    sender: Part,
) -> Result<()> {
    for name in inputs.folder_columns() {
        if settings.fields.contains_key(&name) || !inputs.is_ambiguous(&name) {
            continue;
        }
        if let Some((client, collection)) = existing
            && let Some(kind) = existing::folder_type(client, collection, &name).await?
        {
            inputs.set_folder_type(&name, kind);
        } else {
            ensure!(
                sender.count == 1 || !inputs.is_guessed(&name),
                "`{name}` may be text in another sender's folders; give its type, as in --field {name}=integer"
            );
        }
    }
    Ok(())
}

/// Builds a new collection, and shows the stages.
pub async fn import(
    client: &Client,
    name: &str,
    options: ImportOptions,
    source: Arc<dyn RowSource>,
) -> Result<ImportSummary> {
    let stages = Stages::default();
    let summary = client.import(name, options, source, |progress| stages.show(progress)).await?;
    stages.end();
    Ok(summary)
}

/// A progress bar for each stage, or a line for each if standard error is not a terminal.
#[derive(Default)]
pub struct Stages(Mutex<Option<(&'static str, ProgressBar)>>);

impl Stages {
    pub fn enter(&self, stage: &'static str) -> ProgressBar {
        if self.0.lock().as_ref().is_some_and(|(current, _)| *current != stage) {
            self.end();
        }
        let begin = || {
            let template = "  {prefix:<24} {elapsed:>6} [{bar:30}] {percent:>3}%";
            let style = ProgressStyle::with_template(template).expect("a valid template");
            let bar =
                ProgressBar::new(1).with_style(style.progress_chars("=> ")).with_prefix(stage);
            bar.enable_steady_tick(Duration::from_millis(200));
            (stage, bar)
        };
        self.0.lock().get_or_insert_with(begin).1.clone()
    }

    pub fn show(&self, Progress { stage, done, total }: Progress) {
        let bar = self.enter(stage);
        bar.set_length(total);
        bar.set_position(done);
    }

    /// Reports the current stage as completed.
    pub fn end(&self) {
        if let Some((stage, bar)) = self.0.lock().take() {
            bar.finish_and_clear();
            eprintln!("  {stage:<24} {:>6.1} s", bar.elapsed().as_secs_f64());
        }
    }
}
