//! The files that can be imported. Opening one checks its shape and its length, so a truncated
//! file is refused before the cluster hears of it. Rows are read only as they are asked for.

mod columns;
mod export;
mod matrix;
mod parquet;

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use trellis_api::limits::MAX_DIM;
use trellis_client::RowSource;

pub use self::columns::Columns;
pub use self::export::{Export, exported_settings};
use self::matrix::Matrix;
use self::parquet::Parquet;

/// A file's first bytes decide its format. Only .fbin has none to tell it by, and needs its name.
pub fn open(path: &Path, columns: &Columns) -> Result<Arc<dyn RowSource>> {
    let file = File::open(path)?;
    ensure!(
        file.metadata()?.is_file(),
        "it is not a regular file, and must be read more than once"
    );
    let mut start = Vec::new();
    (&file).take(6).read_to_end(&mut start)?;
    let extension = path.extension().unwrap_or_default();
    let source: Arc<dyn RowSource> = if start == b"\x93NUMPY" || extension == "npy" {
        Arc::new(Matrix::npy(file)?)
    } else if extension == "fbin" {
        Arc::new(Matrix::fbin(file)?)
    } else if start.starts_with(b"PAR1") || extension == "parquet" {
        Arc::new(Parquet::open(file, columns)?)
    } else {
        bail!("its format is unknown; give a .fbin, .npy or Parquet file");
    };
    let dim = source.dim();
    ensure!((1..=MAX_DIM).contains(&dim), "its vectors have {dim} components; use 1 to {MAX_DIM}");
    Ok(source)
}
