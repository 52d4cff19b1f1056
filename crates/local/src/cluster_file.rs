//! `cluster.json`: which servers a local cluster has, and how to start them again.

use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::Credentials;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub servers: Vec<LocalServer>,
    /// The cluster's id, once a server has given it. Its servers may join no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    /// Whether the server that was last started was told that it is the only one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub alone: bool,
    /// The memory budget of each server.
    pub memory_bytes: u64,
    /// The search threads of each server.
    pub threads: usize,
    /// Among how many servers the host's cores are divided, unless `--threads` was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub core_shares: Option<NonZeroUsize>,
    pub share_files: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zones: Option<NonZeroUsize>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flags: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Credentials>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalServer {
    /// The server's id in the cluster, as in `GET /v1/cluster`.
    pub id: u32,
    /// The pid of the server's latest process, which may have ended.
    pub pid: u32,
    pub url: String,
    pub data_dir: PathBuf,
    /// Whether the server has been found to be removed from the cluster, and so is not started.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drained: bool,
}

impl LocalServer {
    /// The server's `host:port`.
    pub fn address(&self) -> &str {
        self.url.split_once("://").map_or(&self.url, |(_, address)| address)
    }

    pub(crate) fn port(&self) -> Option<u16> {
        self.url.rsplit(':').next()?.parse().ok()
    }

    pub fn log_path(&self) -> PathBuf {
        self.data_dir.with_extension("log")
    }
}

impl ClusterFile {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let text = fs::read(&path).with_context(|| {
            format!("there is no cluster in {}; make one with `trellis cluster up`", dir.display())
        })?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Points every path into `dir`, where the file now is. It names the directory in which it was
    /// last written, and a copy must not run on the original's data.
    pub fn move_to(&mut self, dir: &Path) {
        let first = self.servers.first().and_then(|server| server.data_dir.parent());
        let Some(old_dir) = first.map(Path::to_owned) else { return };
        let moved = |path: &Path| path.strip_prefix(&old_dir).ok().map(|rest| dir.join(rest));
        let data_dirs = self.servers.iter_mut().map(|server| &mut server.data_dir);
        for path in
            data_dirs.chain(self.credentials.as_mut().map(|credentials| &mut credentials.ca))
        {
            *path = moved(path).unwrap_or_else(|| path.clone());
        }
        for flag in &mut self.flags {
            if let Some((name, value)) = flag.split_once('=')
                && let Some(path) = moved(Path::new(value))
            {
                *flag = format!("{name}={}", path.display());
            }
        }
    }

    /// Has the servers require TLS and a key. If they do already, it renews their certificate.
    pub fn secure(&mut self, dir: &Path) -> Result<()> {
        let (credentials, flags) = Credentials::make(dir, self.credentials.as_ref())?;
        if self.credentials.replace(credentials).is_none() {
            self.flags.extend(flags);
            for server in &mut self.servers {
                server.url = format!("https://{}", server.address());
            }
        }
        Ok(())
    }

    /// Replaces the file atomically, because other programs read it while servers start. It is synced,
    /// because the cluster cannot start again without it.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        let draft = path.with_extension("json.new");
        let text = serde_json::to_string_pretty(self)? + "\n";
        let mode = if self.credentials.is_some() { 0o600 } else { 0o666 };
        let file = File::options().create(true).write(true).truncate(true).mode(mode).open(&draft);
        file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
            .and_then(|()| fs::rename(&draft, &path))
            .and_then(|()| File::open(dir)?.sync_all())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
