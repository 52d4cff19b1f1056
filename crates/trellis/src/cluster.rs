//! `trellis cluster`: servers on this host that outlive the command that started them.

use std::env::current_exe;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use trellis_local::{ClusterOptions, Credentials, LocalCluster};

use crate::output::{print, table};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Make a new cluster, and return when it is ready
    Up(Up),
    /// Start again whichever servers are not running
    Start(DirArgs),
    /// Add servers to a running cluster
    Add {
        #[command(flatten)]
        place: DirArgs,
        /// How many to add
        #[arg(long, value_name = "N", default_value = "1")]
        servers: NonZeroUsize,
    },
    /// Stop every server, keeping the data
    Down(DirArgs),
}

#[derive(clap::Args)]
pub struct DirArgs {
    /// Holds cluster.json, and each server's data and log
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    place: DirArgs,
    /// How many servers; fewer than 3 cannot survive the loss of one
    #[arg(long, value_name = "N", default_value = "3")]
    servers: NonZeroUsize,
    /// The first server's port, which the others' follow [default: any free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Each server's memory, such as 512MiB [default: an equal share of half the host's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Each server's search threads [default: an equal share of the host's cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Let replicas hard-link their files: a third of the disk, but one copy
    #[arg(long)]
    share_files: bool,
    /// Deal the servers into this many failure zones, in turn
    #[arg(long, value_name = "N")]
    zones: Option<NonZeroUsize>,
    /// Make certificates and an API key in the directory, and require them
    #[arg(long)]
    tls: bool,
}

pub fn run(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up(up) => {
            let options = ClusterOptions {
                base_port: up.base_port,
                memory_bytes: up.memory.map(|size| size.as_u64()),
                threads: up.threads.map(NonZeroUsize::get),
                share_files: up.share_files,
                zones: up.zones,
                tls: up.tls,
                detached: true,
                ..ClusterOptions::new(current_exe()?, up.servers.get())
            };
            list(&LocalCluster::up(&up.place.dir, options)?)
        }
        ClusterCommand::Start(place) => list(&place.change(LocalCluster::start)?),
        ClusterCommand::Add { place, servers } => {
            list(&place.change(|cluster| cluster.add(servers.get()))?)
        }
        ClusterCommand::Down(place) => {
            let dir = place.change(LocalCluster::down)?.dir().display().to_string();
            print(&format!("Stopped. `trellis cluster start --dir {dir}` brings it back."))
        }
    }
}

impl DirArgs {
    /// Changes the cluster with its directory locked. Otherwise two commands could both start one
    /// server, and record the pid of the process that then fails.
    fn change(&self, change: impl FnOnce(&mut LocalCluster) -> Result<()>) -> Result<LocalCluster> {
        let _turn = File::open(&self.dir).and_then(|dir| dir.lock().map(|()| dir));
        let mut cluster = LocalCluster::open(&self.dir, current_exe()?)?;
        change(&mut cluster)?;
        Ok(cluster)
    }
}

fn list(cluster: &LocalCluster) -> Result<()> {
    let rows = cluster.servers().iter().map(|server| {
        let log = server.log_path().display().to_string();
        vec![server.id.to_string(), server.url.clone(), server.pid.to_string(), log]
    });
    print(&table("SERVER URL PID LOG", 4, rows))?;
    if cluster.servers().len() < 3 {
        print(
            "\nWith fewer than 3 servers there is no redundancy: use this for development only.",
        )?;
    }
    if let Some(Credentials { ca, api_key }) = cluster.credentials() {
        print(&format!("\nexport TRELLIS_CA={} TRELLIS_API_KEY={api_key}", ca.display()))?;
    }
    print(&format!("\nReady. Try `trellis status --url {}`.", cluster.servers()[0].url))
}
