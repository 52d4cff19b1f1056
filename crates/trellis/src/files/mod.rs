//! The files that can be imported. Opening one checks its shape, its length and, for an export, its
//! checksum, so a bad file is refused before anything is sent to the cluster. Rows are decoded only
//! as they are asked for.

mod checksum;
mod columns;
mod export;
mod matrix;
mod parquet;
mod point_export;

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use trellis_api::limits::MAX_DIM;
use trellis_client::{CollectionSettings, RowSource};

use self::columns::ColumnChoice;
pub use self::export::Export;
use self::matrix::Matrix;
use self::parquet::Parquet;
pub use self::point_export::PointExport;

/// How to read a Parquet file.
#[derive(clap::Args, Default)]
pub struct ReadOptions {
    #[command(flatten)]
    columns: ColumnChoice,
    /// Import an export without verifying it: one that another tool rewrote, or an older one with no checksum
    #[arg(long)]
    skip_checksum: bool,
    /// Import an export of a collection that had lost a partition, which is not a whole backup
    #[arg(long)]
    allow_partial: bool,
}

pub struct Opened {
    pub rows: Arc<dyn RowSource>,
    /// The settings of the collection that the file was exported from, if it was.
    pub settings: Option<CollectionSettings>,
}

/// Opens a file to import. Its magic bytes or its extension decide the format. A .fbin file has no
/// magic bytes, so it must have that extension.
pub fn open(path: &Path, options: &ReadOptions) -> Result<Opened> {
    let file = File::open(path)?;
    let is_regular = file.metadata()?.is_file();
    ensure!(is_regular, "it is not a regular file, and must be read more than once");
    let mut start = Vec::new();
    (&file).take(6).read_to_end(&mut start)?;
    let extension = path.extension().unwrap_or_default();
    let opened = if start == b"\x93NUMPY" || extension == "npy" {
        Opened { rows: Arc::new(Matrix::npy(file)?), settings: None }
    } else if extension == "fbin" {
        Opened { rows: Arc::new(Matrix::fbin(file)?), settings: None }
    } else if start.starts_with(b"PAR1") || extension == "parquet" {
        let parquet = Parquet::open(file, options)?;
        Opened { settings: parquet.settings.clone(), rows: Arc::new(parquet) }
    } else {
        bail!("its format is unknown; give a .fbin, .npy or Parquet file");
    };
    let dim = opened.rows.dim();
    ensure!((1..=MAX_DIM).contains(&dim), "its vectors have {dim} components; use 1 to {MAX_DIM}");
    Ok(opened)
}
