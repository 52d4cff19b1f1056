//! `trellis certs` and `trellis key`: what a secured cluster needs before it starts.

use std::path::PathBuf;

use anyhow::{Context, Result};
use trellis_security::{Authority, Grant, Keys, Right};

use crate::output::print;

#[derive(clap::Args)]
pub struct Certs {
    /// Holds the cluster's authority, which is made on first use. Keep it off the servers
    #[arg(long)]
    dir: PathBuf,
    /// Each server's host name, IP address or *.DOMAIN; if clients know it by several, put commas between
    #[arg(required = true, value_name = "HOST")]
    servers: Vec<String>,
    /// How long the servers' certificates last
    #[arg(long, default_value_t = Authority::DEFAULT_DAYS)]
    days: u16,
}

#[derive(clap::Args)]
pub struct Key {
    /// read-only, write, or admin, which may also delete collections and change the cluster
    right: Right,
    /// What logs and metrics call it
    #[arg(long)]
    name: Option<String>,
    /// The only collections that it is for, with commas between; a name may end with *
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    collections: Vec<String>,
    /// The file to add it to, which every server is given as --keys
    #[arg(long)]
    file: PathBuf,
}

pub fn certs(Certs { dir, servers, days }: Certs) -> Result<()> {
    let authority = Authority::open(&dir)?;
    for hosts in servers {
        let issued = authority.issue(&hosts.split(',').collect::<Vec<_>>(), days)?;
        print(&format!("{} is that server's --tls, for {days} days.", issued.display()))?;
    }
    print(&format!("{} is every client's --ca.", authority.certificate_path().display()))
}

pub fn key(Key { right, name, collections, file }: Key) -> Result<()> {
    print(
        &Keys::add(&file, Grant { right, name, collections })
            .with_context(|| format!("cannot add to {}", file.display()))?,
    )
}
