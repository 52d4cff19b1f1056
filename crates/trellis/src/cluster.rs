//! `trellis cluster`: servers on this host. All but those of `run` outlive the command.

use std::env::current_exe;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use trellis_local::{ClusterOptions, Credentials, LocalCluster};

use crate::output::{print, table};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Make a new cluster, and return when it is ready
    Up {
        #[command(flatten)]
        place: DirArgs,
        #[command(flatten)]
        options: ClusterOptions,
    },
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
    /// Run a cluster for another program: print how to reach it, and stop it when standard input has a line or ends
    Run {
        /// Keep the data here. Later runs then ignore all flags but --tls [default: a temporary directory]
        #[arg(long)]
        dir: Option<PathBuf>,
        #[command(flatten)]
        options: ClusterOptions,
    },
}

#[derive(clap::Args)]
pub struct DirArgs {
    /// Holds cluster.json, and each server's data and log
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up { place, options } => {
            let options = ClusterOptions { binary: current_exe()?, detached: true, ..options };
            list(&LocalCluster::up(&place.dir, options)?)
        }
        ClusterCommand::Start(place) => list(&place.change(LocalCluster::start)?),
        ClusterCommand::Add { place, servers } => {
            list(&place.change(|cluster| cluster.add(servers.get()))?)
        }
        ClusterCommand::Run { dir: Some(dir), options } => keep(&dir, options),
        ClusterCommand::Run { dir: None, options } => keep(tempfile::tempdir()?.path(), options),
        ClusterCommand::Down(place) => {
            let dir = place.change(LocalCluster::down)?.dir().display().to_string();
            print(&format!("Stopped. `trellis cluster start --dir {dir}` brings it back."))
        }
    }
}

fn keep(dir: &Path, options: ClusterOptions) -> Result<()> {
    let options = ClusterOptions { binary: current_exe()?, ..options };
    let mut cluster = LocalCluster::start_or_up(dir, options)?;
    let first = cluster.servers().iter().find(|server| !server.drained);
    let url = &first.context("every server has been drained")?.url;
    let secrets = cluster.credentials().map(|it| format!(" {} {}", it.api_key, it.ca.display()));
    let id = cluster.id().context("its servers gave no id")?;
    print(&format!("{url} {id}{}", secrets.unwrap_or_default()))?;
    std::io::stdin().read_line(&mut String::new())?;
    cluster.down()
}

impl DirArgs {
    /// Changes the cluster with its directory locked. Otherwise two commands could both start one
    /// server, and record the pid of the process that then fails.
    fn change(&self, change: impl FnOnce(&mut LocalCluster) -> Result<()>) -> Result<LocalCluster> {
        let _lock = File::open(&self.dir).and_then(|dir| dir.lock().map(|()| dir));
        let mut cluster = LocalCluster::open(&self.dir, current_exe()?)?;
        change(&mut cluster)?;
        Ok(cluster)
    }
}

fn list(cluster: &LocalCluster) -> Result<()> {
    let members = Vec::from_iter(cluster.servers().iter().filter(|server| !server.drained));
    let rows = members.iter().map(|server| {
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
    let first = members.first().context("every server has been drained")?;
    print(&format!("\nReady. Try `trellis status --url {}`.", first.url))
}
