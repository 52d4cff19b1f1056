//! `trellis init`: the one act that makes a new cluster.

use std::path::PathBuf;

use anyhow::Result;

use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    /// The empty data directory of the new cluster's first server, which must not be running
    #[arg(long, env = "TRELLIS_DATA", value_name = "DIR")]
    data: PathBuf,
}

pub fn run(Args { data }: Args) -> Result<()> {
    trellis_local::init(&data)?;
    print(&format!("`trellis serve --data {}` will found a new cluster.", data.display()))
}
