//! `trellis backup`. The servers write a backup. Everything else reads their place directly, with the
//! caller's own credentials, so it works when the cluster is gone.

mod source;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use indicatif::{HumanCount, ProgressBar};
use trellis_backup::{Contents, Manifest, Name, PACKS_AT_ONCE, Place, Pruned, Repository};
use trellis_client::{Access, BackupRequest, Client, ErrorCode, ImportRole, RowSource};

use self::source::BackupRows;
use crate::import::Stages;
use crate::output::{print, table};
use crate::staging::NewCollection;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Have the servers write what has changed since the last backup, to their --backups
    Create {
        #[command(flatten)]
        access: Access,
        /// The collection to back up
        #[arg(long)]
        collection: String,
        /// Write every point, so that the backup shares no file with earlier ones
        #[arg(long)]
        full: bool,
        /// How long to wait for a partition that is down, before failing
        #[arg(long, value_name = "SECONDS", default_value_t = 60)]
        patience_s: u32,
    },
    /// Show a collection's backups
    List(Folder),
    /// Read all of a backup, and exit 1 if it is damaged
    Verify(Chosen),
    /// Create a collection from a backup, on a cluster of any size
    Restore {
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        backup: Chosen,
        /// The name of the new collection [default: the one that it had, with the alias that it was backed up through]
        #[arg(long = "as", value_name = "COLLECTION")]
        new_name: Option<String>,
    },
    /// Delete all but the newest backups, and what interrupted ones have left
    Prune {
        #[command(flatten)]
        folder: Folder,
        /// How many to keep of each cluster's
        #[arg(long, value_name = "N")]
        keep: NonZeroUsize,
        /// A cluster that is gone. Its backups count as those of the cluster that made the newest
        #[arg(long, value_name = "CLUSTER")]
        replaced: Vec<String>,
    },
}

#[derive(clap::Args)]
pub struct Folder {
    /// The directory or s3://BUCKET/PREFIX that the servers were given
    #[arg(long, env = "TRELLIS_BACKUPS", value_name = "PLACE")]
    backups: Place,
    /// The collection that was backed up
    #[arg(long)]
    collection: String,
}

#[derive(clap::Args)]
pub struct Chosen {
    #[command(flatten)]
    folder: Folder,
    /// Which backup, as `list` shows it [default: a cluster's newest]
    #[arg(long)]
    name: Option<Name>,
}

impl Folder {
    fn open(&self) -> Result<Repository> {
        self.backups.open(&self.collection)
    }
}

pub async fn run(command: BackupCommand) -> Result<()> {
    match command {
        BackupCommand::Create { access, collection, full, patience_s } => {
            let request = BackupRequest { collection, full, patience_s };
            create(access, request).await.context("the backup failed")
        }
        BackupCommand::List(folder) => list(&folder.open()?).await,
        BackupCommand::Verify(backup) => verify(backup).await,
        BackupCommand::Restore { access, backup, new_name } => {
            restore(access, &backup, new_name).await.context("the restore failed")
        }
        BackupCommand::Prune { folder, keep, replaced } => {
            prune(&folder.open()?, keep, &replaced).await
        }
    }
}

async fn prune(repository: &Repository, keep: NonZeroUsize, replaced: &[String]) -> Result<()> {
    let Pruned { backups, bytes, clusters } =
        trellis_backup::prune(repository, keep, replaced).await?;
    if clusters.len() > 1 {
        let clusters = clusters.join(", ");
        eprintln!(
            "Backups are kept for each of the clusters {clusters}. If one is gone, give it as --replaced."
        );
    }
    print(&format!("Backups deleted: {backups}, which freed {}.", ByteSize(bytes)))
}

async fn create(access: Access, request: BackupRequest) -> Result<()> {
    let (client, began) = (Client::connect(access).await?, Instant::now());
    let collection = client.collection(&request.collection).await?;
    let progress = ProgressBar::new(collection.count);
    let done = client.back_up(request, |rows| progress.set_position(rows)).await?;
    progress.finish_and_clear();
    let (rows, bytes) = (HumanCount(done.rows), ByteSize(done.new_bytes));
    let (name, place, seconds) = (done.name, done.place, began.elapsed().as_secs_f64());
    let caveat = crate::export::caveat_for(&client, &collection.name).await;
    print(&format!(
        "{name} is in {place} after {seconds:.1} s (records: {rows}, written: {bytes}).{caveat}"
    ))
}

async fn list(repository: &Repository) -> Result<()> {
    let (mut lines, mut unreadable) = (Vec::new(), Vec::new());
    for name in repository.names().await? {
        match repository.manifest(name).await {
            Ok(Manifest { cluster, rows, new_bytes, .. }) => {
                let (rows, bytes) = (HumanCount(rows).to_string(), ByteSize(new_bytes).to_string());
                lines.push(vec![name.to_string(), cluster, rows, bytes]);
            }
            Err(error) => unreadable.push(format!("{error:#}")),
        }
    }
    print(&table("NAME CLUSTER RECORDS WRITTEN", 2, lines))?;
    ensure!(unreadable.is_empty(), unreadable.join("\n"));
    Ok(())
}

async fn verify(backup: Chosen) -> Result<()> {
    let repository = backup.folder.open()?;
    let names = match backup.name {
        Some(name) => vec![name],
        None => repository.newest_of_each_cluster().await?.into_values().collect(),
    };
    for name in names {
        let manifest = repository.find(Some(name)).await?;
        let contents = Contents::open(repository.clone(), &manifest).await?;
        let progress = ProgressBar::new(contents.pack_rows().sum());
        contents.verify(|points| progress.inc(points)).await?;
        let points = HumanCount(progress.position());
        progress.finish_and_clear();
        print(&format!("{} is whole (points: {points}).", manifest.name))?;
    }
    Ok(())
}

/// Of several clusters' backups, a cluster is given only its own.
async fn choose(client: &Client, repository: &Repository) -> Result<Name> {
    let mut newest = repository.newest_of_each_cluster().await?;
    if newest.len() > 1 {
        let own = client.cluster().await?.cluster;
        newest.retain(|cluster, _| *cluster == own);
    }
    let name = newest.into_values().next();
    name.context("several other clusters have backups there; give --name, as `list` shows it")
}

async fn ensure_unused(client: &Client, name: &str) -> Result<()> {
    match client.collection(name).await {
        Ok(_) => bail!("`{name}` exists; delete it, or choose another name with --as"),
        Err(error) if error.code == ErrorCode::NotFound => Ok(()),
        Err(error) => Err(error.into()),
    }
}

async fn restore_deletes(
    client: &Client,
    name: &str,
    repository: &Repository,
    manifest: &Manifest,
) -> Result<()> {
    let mut parts = std::pin::pin!(repository.deletes(manifest));
    while let Some(deletes) = parts.try_next().await? {
        for deletes in deletes.chunks(trellis_api::limits::MAX_BATCH) {
            let patience_s = crate::append::PATIENCE.as_secs();
            crate::reads::insist(patience_s, || client.restore_deletes(name, deletes)).await?;
        }
    }
    Ok(())
}

async fn restore(access: Access, backup: &Chosen, new_name: Option<String>) -> Result<()> {
    let (client, began) = (Client::pinned(access.clone()).await?, Instant::now());
    let wanted = new_name.as_ref().unwrap_or(&backup.folder.collection);
    ensure_unused(&client, wanted).await?;
    let repository = backup.folder.open()?;
    let chosen = match backup.name {
        Some(name) => name,
        None => choose(&client, &repository).await?,
    };
    let manifest = repository.find(Some(chosen)).await?;
    // A name that was an alias becomes one again, so that it can still be switched.
    let own_name = manifest.collection.clone().filter(|own| new_name.is_none() && own != wanted);
    let name = own_name.as_ref().unwrap_or(wanted);
    ensure_unused(&client, name).await?;
    let contents = Contents::open(repository.clone(), &manifest).await?;
    let Manifest { name: from, settings, .. } = manifest.clone();
    let rows = Arc::new(BackupRows::new(contents, &settings));
    let deletes = repository.deletes(&manifest).try_any(async |part| !part.is_empty());
    let bury = deletes.await?.then_some(async |client: &Client, reference: &str| {
        restore_deletes(client, reference, &repository, &manifest).await
    });
    let (role, points, stages) = (ImportRole::default(), BackupRows::points, &Stages::default());
    let mut new = NewCollection { name, settings, role, rows: rows.clone(), points, bury, stages };
    let mut created = new.create(client.clone(), &access).await;
    if created.is_err() && rows.has_met_bare.load(Ordering::Relaxed) {
        new.settings.optional_vector = true;
        created = new.create(client, &access).await;
    }
    created?;
    stages.end();
    let (seconds, points) = (began.elapsed().as_secs_f64(), HumanCount(rows.len()));
    print(&format!("`{name}` is restored from {from} after {seconds:.1} s (points: {points})."))?;
    if own_name.is_some() {
        let unaliased = || format!("`{name}` is whole, but the alias `{wanted}` was not set");
        let client = Client::pinned(access).await.with_context(unaliased)?;
        ensure_unused(&client, wanted).await.with_context(unaliased)?;
        client.set_alias(wanted, name).await.with_context(unaliased)?;
        print(&format!("`{wanted}` is its alias again."))?;
    }
    Ok(())
}
