//! `trellis drain`: empties a server, and waits until its cluster has removed it.

use std::time::Duration;

use anyhow::Result;
use trellis_client::{Access, Client, DrainReport};

use crate::output::print;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// After so many answers that an empty server is not yet removed, the command says where to look.
const HINT_AFTER_ANSWERS: u32 = 20;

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
    let (mut printed, mut empty_answers) = (None, 0);
    loop {
        let DrainReport { server, replicas, removed } = client.drain(args.server).await?;
        if removed {
            let farewell = format!("Server {server} is removed, and its disk is no longer needed.");
            return print(&farewell);
        }
        if printed.replace(replicas) != Some(replicas) {
            print(&format!("Server {server} has {replicas} replicas left."))?;
        }
        empty_answers = if replicas == 0 { empty_answers + 1 } else { 0 };
        if empty_answers == HINT_AFTER_ANSWERS {
            print("Its disk is still needed. See the warnings of `trellis status`.")?;
        }
        if args.no_wait {
            return Ok(());
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
