//! `trellis salvage`: writes every sound point of stopped servers' data directories to files that `import` reads.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tempfile::{NamedTempFile, TempDir};
use trellis::files::Export;
use trellis_client::CollectionSettings;
use trellis_server::{Salvager, Shortfall};

use crate::output::print;

const CLOSING: &str = "Writes and deletes that these servers had not received cannot be known. Load a file with \
    `trellis import --allow-partial --collection NAME FILE`.";

#[derive(clap::Args)]
pub struct Args {
    /// Data directories of one cluster, whose servers are stopped. They are only read
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// A new or empty directory, for a Parquet file of each collection
    #[arg(long, value_name = "DIR", default_value = "salvaged")]
    out: PathBuf,
    /// Only this collection
    #[arg(long)]
    collection: Option<String>,
    /// Read the `kept-N-*` files, which a server has set aside, in place of its own. It need not be stopped
    #[arg(long, value_name = "N")]
    kept: Option<u32>,
}

pub fn run(Args { directories, out, collection, kept }: Args) -> Result<()> {
    prepare(&out, &directories).with_context(|| format!("cannot write to {}", out.display()))?;
    let scratch = TempDir::new_in(&out)?;
    let prefix = kept.map_or(String::new(), |number| format!("kept-{number}-"));
    let salvager = Salvager::open(&directories, &prefix, scratch.path())?;
    let mut collections = salvager.collections();
    let names = Vec::from_iter(collections.iter().map(|(name, _)| name.as_str())).join(", ");
    ensure!(!collections.is_empty(), "this cluster had no collections");
    collections.retain(|(name, _)| collection.as_ref().is_none_or(|wanted| wanted == name));
    ensure!(!collections.is_empty(), "there is no such collection, only: {names}");
    let mut failures = 0;
    for (name, settings) in collections {
        if let Err(error) = write_collection(&salvager, &name, &settings, &out) {
            eprintln!("error: nothing of `{name}` was written: {error:#}");
            failures += 1;
        }
    }
    File::open(&out)?.sync_all()?;
    if salvager.has_unknown_files() {
        print(
            "Some files are newer than the list of collections, and were not read. Name a newer directory too.",
        )?;
    }
    ensure!(failures == 0, "{failures} collections could not be salvaged");
    print(CLOSING)
}

/// Creates the output directory, unless that would change an input or could overwrite anything.
fn prepare(out: &Path, inputs: &[PathBuf]) -> Result<()> {
    let out = std::path::absolute(out)?;
    let existing = out.ancestors().find_map(|above| above.canonicalize().ok()).unwrap_or_default();
    let is_inside = |input: &PathBuf| input.canonicalize().is_ok_and(|it| existing.starts_with(it));
    ensure!(!inputs.iter().any(is_inside), "it is inside a data directory; give another --out");
    fs::create_dir_all(&out)?;
    ensure!(fs::read_dir(&out)?.next().is_none(), "it is not empty; give another --out");
    Ok(())
}

fn write_collection(
    salvager: &Salvager,
    name: &str,
    settings: &CollectionSettings,
    out: &Path,
) -> Result<()> {
    let draft = NamedTempFile::new_in(out)?;
    let (mut export, mut rows) = (Export::with_versions(draft.reopen()?, settings)?, 0);
    let shortfall = salvager.salvage(name, |point| export.push(point).map(|()| rows += 1))?;
    export.mark_partial();
    export.finish()?;
    let file = out.join(format!("{name}.parquet"));
    draft.persist(&file)?;
    print(&format!("Wrote {} points of `{name}` to {}.", HumanCount(rows), file.display()))?;
    report(&shortfall, &out.join(format!("{name}.doubts.json")))
}

fn report(Shortfall { doubts, missing, unconfirmed }: &Shortfall, path: &Path) -> Result<()> {
    if doubts.is_empty() && missing.is_empty() && unconfirmed.is_empty() {
        return Ok(());
    }
    let mut file = BufWriter::new(File::create(path)?);
    let all = json!({"doubts": doubts, "missing": missing, "unconfirmed": unconfirmed});
    serde_json::to_writer(&mut file, &all)?;
    file.flush().and_then(|()| file.get_ref().sync_all())?;
    doubts.iter().try_for_each(|doubt| print(&format!("  {doubt}")))?;
    print(&format!(
        "  {} points are known to be missing, and {} that were written may have been deleted or \
         overwritten. Their ids are in {}.",
        HumanCount(missing.len() as u64),
        HumanCount(unconfirmed.len() as u64),
        path.display()
    ))
}
