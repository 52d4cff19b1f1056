//! `trellis export`: writes a collection to a Parquet file, with its payloads. Integer ids are in order.
//!
//! It pages through the directory and gets each id, so an id that exists throughout the export is
//! written exactly once, however often it is overwritten or moved meanwhile. The rows go to a
//! temporary file, which gets its checksum and then its name only when all of them have been read.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use futures::{Stream, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use tempfile::NamedTempFile;
use trellis::files::Export;
use trellis_api::proto::{ExportRun, ExportedPart};
use trellis_client::{Access, Client, Collection, Error, Id, IdPage, Part};
use xxhash_rust::xxh3::xxh3_64;

use crate::bad_blocks::SkippingReader;
use crate::interruption::interruption;
use crate::output::print;
use crate::reads::{get, insist};

const BATCH_BYTES: usize = 1 << 20;
const MAX_BATCH_IDS: usize = 1024;
const NOT_WHOLE: &str = " This is NOT a whole backup: the collection has lost a partition, or some blocks, whose vectors are missing. \
    If some were rescued from a damaged replica, deleted or overwritten points may be back.";
const MAY_LACK_WRITES: &str =
    " The collection is read-only since a revival, and lacks any writes that were lost then.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The collection to write out
    #[arg(long)]
    collection: String,
    /// The Parquet file, which appears only once it is whole
    file: PathBuf,
    /// How many batches to read at once; fewer leave more of the cluster to searches
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = 1..=256)]
    parallel: i64,
    /// Write only the Kth of N shares of the ids, so that N machines can export at once
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    part: Part,
    /// A new name that all parts of one export share, such as the date and hour; --part needs it
    #[arg(long, value_name = "NAME", requires = "part", value_parser = NonEmptyStringValueParser::new())]
    run: Option<String>,
    /// How long to wait for a partition that is down, before failing
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience_s: u64,
    /// If the collection has lost a partition or some blocks for good, write out the rest, marked as partial
    #[arg(long)]
    allow_partial: bool,
}

pub async fn run(mut args: Args) -> Result<()> {
    ensure!(
        args.part.count == 1 || args.run.is_some(),
        "give all parts of this export one new --run NAME, so that none is mistaken for a part of another"
    );
    let client = Client::connect(&args.access).await?;
    let began = Instant::now();
    let collection = insist(args.patience_s, || client.collection(&args.collection))
        .await
        .context("nothing was exported")?;
    // An alias might be switched away and back, which the check at the end would miss.
    args.collection.clone_from(&collection.name);
    let unwritable = || format!("cannot write {}", args.file.display());
    let file = destination(&args.file).with_context(unwritable)?;
    let dir = file.parent().map(Path::to_owned).unwrap_or_default();
    let interrupted = interruption()?;
    let draft = NamedTempFile::new_in(&dir).with_context(unwritable)?;
    let (rows, is_partial) = tokio::select! {
        copied = copy(&client, &args, &collection, &draft) => copied.context("nothing was exported")?,
        () = interrupted => anyhow::bail!("interrupted; nothing was exported"),
    };
    // This comes last, so that a part that fails can be run again. Rescuing what is left must
    // not need the metadata's majority.
    if args.part.count > 1 && !args.allow_partial {
        let part = ExportedPart {
            collection: format!("{}@{}", collection.name, collection.id),
            run: args.run.clone().unwrap_or_default(),
            part: args.part.index,
            parts: args.part.count,
            attempt: RandomState::new().hash_one(()),
        };
        insist(args.patience_s, || client.note_export(part.clone()))
            .await
            .context("nothing was exported")?;
    }
    draft.persist(&file).with_context(unwritable)?;
    std::fs::File::open(dir)?.sync_all()?;
    let rows = HumanCount(rows);
    let seconds = began.elapsed().as_secs_f64();
    let caveat = if is_partial { NOT_WHOLE } else { caveat_for(&client, &args.collection).await };
    print(&format!("Wrote {rows} vectors to {} in {seconds:.1} s.{caveat}", args.file.display()))
}

/// What anyone who keeps a copy of this collection should know.
pub async fn caveat_for(client: &Client, name: &str) -> &'static str {
    let partitions = client.cluster().await.map(|status| status.partitions).unwrap_or_default();
    let is_read_only = partitions.iter().any(|it| it.read_only && it.collection == name);
    if is_read_only { MAY_LACK_WRITES } else { "" }
}

/// The file that `path` leads to, which need not exist. Renaming onto `path` itself would replace a
/// link, a pipe or a device, and leave what the user meant untouched.
fn destination(path: &Path) -> Result<PathBuf> {
    match std::fs::metadata(path) {
        Ok(found) => ensure!(found.is_file(), "it is not a regular file; name one, and copy that"),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    // A loop of links has failed above.
    let mut path = std::path::absolute(path)?;
    while let Ok(target) = std::fs::read_link(&path) {
        path.pop();
        path.push(target);
    }
    Ok(path)
}

/// Returns how many rows were written, and whether the collection had lost others.
async fn copy(
    client: &Client,
    args: &Args,
    collection: &Collection,
    draft: &NamedTempFile,
) -> Result<(u64, bool)> {
    let is_partial = Cell::new(false);
    // Nothing says beforehand whether a collection has payloads or versions. A file with no column for them is far
    // quicker to import, so that is tried first.
    let (mut has_payloads, mut has_versions) = (!collection.fields.is_empty(), false);
    let mut settings = collection.settings();
    let (mut export, rows) = loop {
        draft.as_file().set_len(0)?;
        let mut export = match has_versions {
            true => Export::with_versions(draft.reopen()?, &settings)?,
            false => Export::new(draft.reopen()?, &settings, has_payloads)?,
        };
        match copy_points(client, args, collection, &mut export, &is_partial).await? {
            Ok(rows) => break (export, rows),
            // The settings may say so only later.
            Err(misfit) if misfit.vector.is_empty() => settings.optional_vector = true,
            Err(misfit) => (has_payloads, has_versions) = (true, misfit.version.is_some()),
        }
    };
    // A partition may have been given up since the last page was listed, and its ids then seemed deleted.
    list(client, args, Id::Integer(0), &is_partial).await?;
    // Reads identify the collection by name, so if it was dropped and recreated meanwhile, some
    // rows came from the new one.
    let id_now = insist(args.patience_s, || client.collection(&args.collection)).await?.id;
    ensure!(id_now == collection.id, "the collection was replaced by another");
    let cluster = client.cluster_id().unwrap_or_default();
    let (source, name) =
        (format!("{cluster} {}", collection.id), args.run.clone().unwrap_or_default());
    export.mark_part(args.part, ExportRun { source, name });
    if is_partial.get() {
        export.mark_partial();
    }
    export.finish().map(|()| (rows, is_partial.get()))
}

/// Returns how many rows were written, or else the first point that the file cannot hold.
async fn copy_points(
    client: &Client,
    args: &Args,
    collection: &Collection,
    export: &mut Export,
    is_partial: &Cell<bool>,
) -> Result<Result<u64, trellis_client::StoredPoint>> {
    let batch_ids = (BATCH_BYTES
        / (size_of::<f32>()
            * collection.settings().dense().map(|(_, it)| it.dim).sum::<usize>().max(1)))
    .min(MAX_BATCH_IDS);
    let ids_per_get = Cell::new(batch_ids);
    let batches = ids(client, args, is_partial).try_chunks(batch_ids).map_err(|failed| failed.1);
    // The listing at the export's end tells whether a partition has been lost.
    let skipping = SkippingReader::new(client, &args.collection);
    let read = async |ids| match args.allow_partial {
        true => skipping.get(ids).await,
        false => Ok(client.get_surviving(&args.collection, ids).await?.points),
    };
    let batches = batches.map_ok(|ids| get(&read, args.patience_s, ids, &ids_per_get));
    let mut batches = pin!(batches.try_buffered(args.parallel as usize));
    let progress = ProgressBar::new(collection.count);
    while let Some(points) = batches.try_next().await? {
        if let Some(misfit) = points.iter().find(|point| !export.can_hold(point)) {
            return Ok(Err(misfit.clone()));
        }
        progress.inc(points.len() as u64);
        points.into_iter().try_for_each(|point| export.push(point))?;
    }
    is_partial.set(skipping.report() || is_partial.get());
    Ok(Ok(progress.position()))
}

fn ids(
    client: &Client,
    args: &Args,
    is_partial: &Cell<bool>,
) -> impl Stream<Item = Result<Id, Error>> {
    let pages = stream::try_unfold(Some(Id::Integer(0)), async move |from| {
        let Some(from) = from else { return Ok::<_, Error>(None) };
        let page = list(client, args, from, is_partial).await?;
        let next = page.next_from();
        let own = page.into_ids().into_iter().filter(|id| is_in(args.part, id));
        Ok(Some((stream::iter(own.map(Ok)), next)))
    });
    pages.try_flatten()
}

/// Parts may be written by different builds, so this must never change.
fn is_in(part: Part, id: &Id) -> bool {
    part.count == 1
        || xxh3_64(id.to_string().as_bytes()) % u64::from(part.count) == u64::from(part.index)
}

async fn list(
    client: &Client,
    args: &Args,
    from: Id,
    is_partial: &Cell<bool>,
) -> Result<IdPage, Error> {
    let list = || client.list_ids_to_copy(&args.collection, from.clone(), args.allow_partial);
    let page = insist(args.patience_s, list).await?;
    is_partial.set(is_partial.get() || page.partial());
    Ok(page)
}
