//! A server's settings, which are both the flags of `trellis serve` and the keys of its TOML file.
//! A setting that is `None` takes its default.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::{NonZeroU8, NonZeroUsize};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use trellis_store::Marker;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use trellis_cluster::memory::LEAST_KEPT_BYTES;
use trellis_cluster::{Build, Endpoint, ServerMetadata};
use trellis_node::Growth;
use trellis_security::{Identity, Keys};
use trellis_store::Log;

use crate::host::memory;
use crate::net::transport::Transport;

const MAX_THREADS: usize = 256;
const DEFAULT_LISTEN: &str = "127.0.0.1:7700";
/// Erasing takes several steps of a second each.
const MIN_ERASE_WITHIN_S: u32 = 30;

#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The directory for this server's data, which no other server may use
    #[arg(long, env = "TRELLIS_DATA", value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// A directory on another device than the data, where a small file shows if the data's volume
    /// has gone back to a snapshot; or `off` [default: beside the volume's mount point, or ~/.local/state/trellis]
    #[arg(long, env = "TRELLIS_MARKER_DIR", value_name = "DIR")]
    pub marker_dir: Option<PathBuf>,
    /// The host:port for HTTP, gRPC and other servers [default: 127.0.0.1:7700]
    #[arg(long, env = "TRELLIS_LISTEN", value_name = "ADDR")]
    pub listen: Option<String>,
    /// Further ports on that host for clients, such as Qdrant's usual 6333,6334
    #[arg(long, env = "TRELLIS_EXTRA_PORTS", value_name = "PORTS", value_delimiter = ',')]
    pub extra_ports: Vec<u16>,
    /// The host:port that others use to reach it, if that is not --listen
    #[arg(long, env = "TRELLIS_ADVERTISE", value_name = "ADDR")]
    pub advertise: Option<String>,
    /// Servers of the cluster to join; for a new cluster's first server, see `trellis init`
    #[arg(long, env = "TRELLIS_JOIN", value_name = "ADDR", value_delimiter = ',')]
    pub join: Vec<String>,
    /// This is its cluster's only server, which needs the flag to restart; it then admits no other
    #[arg(long, env = "TRELLIS_ALONE")]
    pub alone: bool,
    /// The id of the only cluster that this server may join, as `trellis status` shows it
    #[arg(long, env = "TRELLIS_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,
    /// This server's directory from `trellis certs`; with it, every connection needs TLS
    #[arg(long, env = "TRELLIS_TLS", value_name = "DIR")]
    pub tls: Option<PathBuf>,
    /// The file from `trellis key`; with it, every client needs an API key
    #[arg(long, env = "TRELLIS_KEYS", value_name = "FILE")]
    pub keys: Option<PathBuf>,
    /// Listen beyond loopback even without --tls and --keys
    #[arg(long, env = "TRELLIS_INSECURE")]
    pub insecure: bool,
    /// Domain names, such as a proxy's, by which browsers may reach a server that has no --keys
    #[arg(long, env = "TRELLIS_ALLOW_HOST", value_name = "NAME", value_delimiter = ',')]
    pub allow_host: Vec<String>,
    /// The most connections that the API keeps open; a new one then displaces the slowest [default:
    /// 10000]
    #[arg(long, env = "TRELLIS_MAX_CONNECTIONS", value_name = "N")]
    pub max_connections: Option<u32>,
    /// Write each line of the log as a JSON object
    #[arg(long, env = "TRELLIS_LOG_JSON")]
    pub log_json: bool,
    /// All that the process may use, such as 8GiB [default: half of the machine's, or of the cgroup's limit]
    #[arg(long, env = "TRELLIS_MEMORY", value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// Its failure zone; a partition's replicas go to different zones where they can
    #[arg(long, env = "TRELLIS_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    /// Search threads [default: one for each core]
    #[arg(long, env = "TRELLIS_THREADS", value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Keep searches and writes to these cores, such as `4,5,6,7`, on a host that has other servers too.
    /// The first, one for every four threads, go to the threads that serve sockets, so give those to no
    /// other server [default: all]
    #[arg(long, env = "TRELLIS_CORES", value_name = "LIST", value_delimiter = ',')]
    pub cores: Vec<usize>,
    /// Hard-link files from servers on this host instead of copying them
    #[arg(long, env = "TRELLIS_SHARE_FILES")]
    pub share_files: bool,
    /// How long a server may be silent before its replicas are rebuilt elsewhere [default: 300]
    #[arg(long, env = "TRELLIS_REBUILD_AFTER_S", value_name = "SECONDS")]
    pub rebuild_after_s: Option<u64>,
    /// How much of each collection, from 0 to 1, a server may hold by adding read replicas in its spare
    /// memory; 0 turns those off [default: 0.3]
    #[arg(long, env = "TRELLIS_REACH", value_name = "SHARE")]
    pub reach: Option<f32>,
    /// How long every server must be able to read a newer format before the cluster uses it, after
    /// which no server can be rolled back [default: 600]
    #[arg(long, env = "TRELLIS_FINALIZE_AFTER_S", value_name = "SECONDS")]
    pub finalize_after_s: Option<u64>,
    /// Reads in flight for each search thread; raise it for a disk with a long latency [default: 192
    /// divided by the machine's cores, from 3 to 64]
    #[arg(long, env = "TRELLIS_READ_DEPTH", value_name = "N")]
    pub read_depth: Option<NonZeroU8>,
    /// The most that this server may fetch each second to rebuild or move replicas; it slows down by
    /// itself while the cluster is busy [default: 512MiB]
    #[arg(long, env = "TRELLIS_REBUILD_RATE", value_name = "SIZE")]
    pub rebuild_rate: Option<ByteSize>,
    /// How many vectors an idle server may move each second, for each search thread, while a collection
    /// is rebalanced; 0 on every server turns that off
    /// [default: 8000]
    #[arg(long, env = "TRELLIS_REASSIGN_RATE", value_name = "VECTORS")]
    pub reassign_rate: Option<u32>,
    /// How soon a deleted point's vector and payload must leave this server's files, which are rewritten
    /// up to three times in that long [default: 86400]
    #[arg(long, env = "TRELLIS_ERASE_WITHIN_S", value_name = "SECONDS")]
    pub erase_within_s: Option<u32>,
    /// Where `trellis backup create` writes: s3://BUCKET/PREFIX, or a directory that all servers share
    #[arg(long, env = "TRELLIS_BACKUPS", value_name = "PLACE")]
    pub backups: Option<trellis_backup::Place>,
    /// Refuse upserts once less than this is free [default: about 2% of the disk, from 16MiB to 512MiB]
    #[arg(long, env = "TRELLIS_RESERVE_DISK", value_name = "SIZE")]
    pub reserve_disk: Option<ByteSize>,
    /// This data directory is a copy that replaces its server for good, at a new address
    #[serde(skip)]
    #[arg(long)]
    pub moved: bool,
    /// Open a log from before format 4, although a client that could write could have forged its last
    /// batch; this is needed once
    #[arg(long, env = "TRELLIS_TRUST_OLD_LOG")]
    pub trust_old_log: bool,
}

/// An endpoint's host, as a certificate names it.
pub(crate) fn host_of(endpoint: &str) -> &str {
    endpoint.rsplit_once(':').map_or(endpoint, |(host, _)| host).trim_matches(['[', ']'])
}

impl Config {
    /// The keeper is this very program, which must have the command `keep-marker`.
    pub(crate) fn marker(&self, data_dir: &Path, volume: u64) -> Arc<Marker> {
        if self.marker_dir.as_ref().is_some_and(|folder| folder == "off") {
            return Arc::default();
        }
        let mut keeper = Command::new("/proc/self/exe");
        keeper.arg0("trellis").args(["keep-marker", "--"]).arg(data_dir).arg(volume.to_string());
        keeper.args(&self.marker_dir);
        Marker::kept_by(keeper).unwrap_or_else(|error| {
            tracing::warn!("the marker stays unread, since its thread cannot start: {error}");
            Arc::new(Marker::unread())
        })
    }

    pub(crate) fn data_dir(&self) -> Result<&Path> {
        self.data.as_deref().context("give the data directory with --data")
    }

    /// By default the threads get their share of one disk, which other servers on the machine may use too.
    pub(crate) fn read_depth(&self) -> usize {
        const READS_PER_MACHINE: usize = 192;
        let share = (READS_PER_MACHINE / crate::host::cores::of_machine()).clamp(3, 64);
        self.read_depth.map_or(share, |depth| depth.get().into())
    }

    pub(crate) fn listen(&self) -> &str {
        self.listen.as_deref().unwrap_or(DEFAULT_LISTEN)
    }

    /// Loads the TLS identity and the API keys of a server that is listening on `bound`. Fails if
    /// the settings would leave it exposed.
    pub(crate) fn protection(&self, bound: SocketAddr) -> Result<(Transport, Option<Keys>)> {
        ensure!(
            self.tls.is_some() || self.keys.is_none(),
            "--keys needs --tls, without which anyone could pose as a server"
        );
        ensure!(
            self.keys.is_some() || self.insecure || bound.ip().to_canonical().is_loopback(),
            "anyone who can reach {bound} could read and change the data; give --tls and --keys \
             (see `trellis certs` and `trellis key`), or --insecure on a network that you trust"
        );
        let endpoint = self.endpoint(bound)?;
        let host = host_of(&endpoint);
        let unusable = |path: &PathBuf| format!("cannot use {}", path.display());
        let identity =
            self.tls.as_ref().map(|dir| Identity::load(dir, host).context(unusable(dir)));
        let keys = self.keys.as_ref().map(|file| Keys::load(file).context(unusable(file)));
        Ok((Transport::new(identity.transpose()?), keys.transpose()?))
    }

    /// Checks the settings and fills in the defaults, for a server that is listening on `bound`.
    pub(crate) fn resolve(&self, bound: SocketAddr, build: &str) -> Result<trellis_node::Config> {
        let endpoint = self.endpoint(bound)?;
        let memory_bytes =
            self.memory.map_or_else(memory::default_budget_bytes, |size| Ok(size.0))?;
        ensure!(
            memory_bytes >= LEAST_KEPT_BYTES,
            "--memory must be at least {} MiB, since a busy server cannot keep within less",
            LEAST_KEPT_BYTES >> 20
        );
        let cores = || std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let threads = self.threads.map_or_else(cores, usize::from);
        ensure!(threads <= MAX_THREADS, "--threads must be from 1 to {MAX_THREADS}");

        let data_dir = self.data_dir()?;
        let shared_dir = self.share_files.then(|| std::path::absolute(data_dir));
        let join: Vec<_> = self.peers().map(self::endpoint).collect::<Result<_>>()?;
        ensure!(
            !self.alone || join.iter().all(|peer| *peer == endpoint),
            "--alone says that there is no other server, but --join names one; remove either"
        );
        let cluster = self.cluster.as_deref().map(str::parse).transpose();
        let log_bytes = (memory_bytes / 8).min(256 << 20);
        let reserve = self
            .reserve_disk
            .map_or_else(|| default_reserve_bytes(data_dir, log_bytes), |size| Ok(size.0));
        let reach = self.reach.unwrap_or(trellis_cluster::standing::REACH);
        ensure!((0.0..=1.0).contains(&reach), "--reach must be from 0 to 1");
        ensure!(self.rebuild_rate != Some(ByteSize(0)), "with --rebuild-rate 0, no copy would end");
        ensure!(
            self.erase_within_s.is_none_or(|seconds| seconds >= MIN_ERASE_WITHIN_S),
            "--erase-within-s must be at least {MIN_ERASE_WITHIN_S}"
        );
        let erase_within = self.erase_within_s.map(|seconds| Duration::from_secs(seconds.into()));
        let growth = Growth::default();
        let reassignments_per_s = self.reassign_rate.unwrap_or(growth.reassignments_per_s);
        let reassignments_per_s = reassignments_per_s.saturating_mul(threads as u32);
        let defaults = trellis_node::Config::new(endpoint.clone());
        Ok(trellis_node::Config {
            server: ServerMetadata {
                endpoint,
                zone: self.zone.clone(),
                memory_bytes,
                threads: threads as u32,
                build: Build::current(build),
                certificate: None,
                former_certificates: Vec::new(),
            },
            join,
            alone: self.alone,
            cluster: cluster.context("--cluster must be an id of 16 hexadecimal digits")?,
            shared_dir: shared_dir.transpose().context("cannot resolve the data directory")?,
            rebuild_after: self.rebuild_after_s.map_or(defaults.rebuild_after, Duration::from_secs),
            reach,
            finalize_after: self
                .finalize_after_s
                .map_or(defaults.finalize_after, Duration::from_secs),
            moved: self.moved,
            trust_old_log: self.trust_old_log,
            rebuild_bytes_per_s: self
                .rebuild_rate
                .map_or(defaults.rebuild_bytes_per_s, |size| size.0),
            erase_within: erase_within.map(trellis_node::EraseWithin).unwrap_or_default(),
            reserved_disk_bytes: reserve?,
            log_bytes,
            tail_bytes: (memory_bytes / 128).min(64 << 20),
            growth: (reassignments_per_s > 0).then_some(Growth { reassignments_per_s, ..growth }),
            ..defaults
        })
    }

    fn endpoint(&self, bound: SocketAddr) -> Result<Endpoint> {
        match &self.advertise {
            Some(advertise) => endpoint(advertise),
            None if bound.ip().is_unspecified() => {
                Ok(self.outward_address(bound).to_string().into())
            }
            None if self.listen().ends_with(":0") => Ok(bound.to_string().into()),
            None => endpoint(self.listen()),
        }
    }

    /// This host's address on the route to its cluster, or else on its default route.
    fn outward_address(&self, bound: SocketAddr) -> SocketAddr {
        // Connecting a UDP socket picks a route but sends nothing. The last address is reserved for
        // documentation, so it selects the default route.
        let mut destinations = self.peers().chain(["192.0.2.1:9"]);
        let ip = destinations.find_map(|destination| {
            let socket = UdpSocket::bind((bound.ip(), 0)).ok()?;
            socket.connect(destination).ok()?;
            Some(socket.local_addr().ok()?.ip().to_canonical())
        });
        SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), bound.port())
    }

    /// The `host:port` of each server to join. A URL is accepted too, because that is what users
    /// have at hand.
    fn peers(&self) -> impl Iterator<Item = &str> {
        let addresses =
            self.join.iter().map(|peer| peer.split_once("://").map_or(&**peer, |(_, rest)| rest));
        addresses.map(|address| address.trim_end_matches('/'))
    }
}

fn default_reserve_bytes(data_dir: &Path, log_bytes: u64) -> Result<u64> {
    let usage = rustix::fs::statvfs(data_dir).context("cannot measure the disk")?;
    let disk_bytes = usage.f_blocks * usage.f_frsize;
    // The log can be cut only once what is unsaved has been written again, in checkpoints.
    let to_cut_log = (log_bytes / 2 + Log::FILE_BYTES as u64).min(disk_bytes / 4);
    Ok((disk_bytes / 50).clamp(16 << 20, 512 << 20).max(to_cut_log))
}

fn endpoint(address: &str) -> Result<Endpoint> {
    let has_port = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    ensure!(
        address.rsplit_once(':').is_some_and(has_port),
        "{address:?} is not of the form host:port"
    );
    Ok(address.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_to_join_may_be_a_url_and_a_missing_setting_takes_its_default() {
        let config = Config { join: vec!["http://peer:1/".into()], ..Config::default() };
        assert_eq!(
            (Vec::from_iter(config.peers()), config.listen()),
            (vec!["peer:1"], DEFAULT_LISTEN)
        );
    }
}
