//! `trellis settings`: shows or changes the settings of the whole cluster.

use anyhow::Result;
use trellis_client::{Access, Client, ClusterSettings};

use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Whether a restarted server waits, with no time-out, until every other has confirmed that its disk is not old
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    require_witness: Option<bool>,
    /// Whether the cluster keeps its format version after an upgrade, so that servers can be rolled back
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    hold_format: Option<bool>,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::pinned(&args.access).await?;
    let change =
        ClusterSettings { require_witness: args.require_witness, hold_format: args.hold_format };
    let settings = if change == ClusterSettings::default() {
        client.cluster().await?.settings.unwrap_or_default()
    } else {
        client.configure(change).await?
    };
    let (require_witness, hold_format) = (settings.require_witness(), settings.hold_format());
    print(&format!("require_witness = {require_witness}\nhold_format = {hold_format}"))
}
