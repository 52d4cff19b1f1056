//! `trellis settings`: shows or changes the settings of the whole cluster.

use anyhow::Result;
use trellis_client::ClusterSettings;

use crate::remote::{Remote, print};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Whether a restarted server waits, with no time-out, until every other has confirmed that its disk is not old
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    require_witness: Option<bool>,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.remote.connect().await?;
    let ClusterSettings { require_witness } = match args.require_witness {
        Some(require_witness) => client.configure(ClusterSettings { require_witness }).await?,
        None => client.cluster().await?.settings.unwrap_or_default(),
    };
    print(&format!("require_witness = {require_witness}"))
}
