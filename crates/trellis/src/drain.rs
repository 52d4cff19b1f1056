//! `trellis drain`: empties a server, and waits until its cluster has removed it.

use std::time::Duration;

use anyhow::Result;
use trellis_client::{Access, Client, DrainReport};

use crate::output::print;

const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The server's id, as `trellis status` shows it
    server: u32,
    /// Return once draining has begun. It goes on either way
    #[arg(long)]
    no_wait: bool,
}

pub async fn run(args: Args) -> Result<()> {
    // Connect to the whole cluster, so that calls fail over if the named server goes away.
    let client = Client::connect(&args.access).await?;
    let mut printed = None;
    loop {
        let DrainReport { server, replicas, removed } = client.drain(args.server).await?;
        if removed {
            let farewell = format!("Server {server} is removed, and its disk is no longer needed.");
            return print(&farewell);
        }
        if printed.replace(replicas) != Some(replicas) {
            print(&format!("Server {server} has {replicas} replicas left."))?;
        }
        if args.no_wait {
            return Ok(());
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
