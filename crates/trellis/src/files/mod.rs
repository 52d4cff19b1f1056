//! The files that can be imported. They are `listing`'s, are opened as `inputs`, pass `screening`, and
//! are then read as `good_rows`. So a bad file is refused before anything is sent to the cluster.

mod checksum;
mod columns;
mod export;
mod export_parts;
mod folders;
mod good_rows;
mod inputs;
mod json;
mod listing;
mod matrix;
mod pandas;
mod parquet;
mod payload_column;
mod records;
pub mod s3;
mod screening;
mod times;
mod values;
mod vectors;

use std::path::Path;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use trellis_client::CollectionSettings;

use self::columns::ColumnChoice;
pub use self::export::Export;
pub use self::folders::FolderType;
pub use self::good_rows::{GoodRows, point_bytes};
pub use self::inputs::Inputs;
pub use self::listing::{Listed, list};

/// How to read the files.
#[derive(clap::Args, Default)]
pub struct ReadOptions {
    #[command(flatten)]
    columns: ColumnChoice,
    /// Import an export without verifying it: one that another tool rewrote, or an older one with no checksum
    #[arg(long)]
    skip_checksum: bool,
    /// Import an export of a collection that had lost a partition, or parts that are not all of one run's
    #[arg(long)]
    pub allow_partial: bool,
    /// The id of the first row, if the files have no ids [default: 0]
    #[arg(long, value_name = "ID")]
    pub first_id: Option<u64>,
}

/// Opens one file whose rows are all good for its exported settings, or else for the default ones.
pub fn open(path: &Path, options: &ReadOptions) -> Result<(GoodRows, CollectionSettings)> {
    let inputs = Inputs::open(list(path)?, options)?;
    let is_export = inputs.exported.is_some();
    let settings = inputs.exported.clone().unwrap_or(CollectionSettings::new(inputs.dim as u32));
    let rows = GoodRows::screen(inputs, &settings, is_export, &ProgressBar::hidden())?;
    ensure!(rows.bad.count() == 0, "some rows are bad:{}", rows.bad.describe());
    Ok((rows, settings))
}
