//! A server's settings.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU8;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use trellis_cluster::{Build, Endpoint, ServerMetadata};
use trellis_node::Growth;
use trellis_security::{Identity, Keys};
use trellis_types::ServerId;

use crate::memory;
use crate::transport::Transport;

/// The smallest memory budget: what a server with no data uses, plus a little working space.
const MIN_MEMORY_BYTES: u64 = 64 << 20;
const MAX_THREADS: usize = 256;

/// A setting that is `None` takes its default.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The name of this build, as `trellis status` shows it.
    pub build_name: String,
    pub data_dir: PathBuf,
    /// The `host:port` that serves HTTP, gRPC and peers. Port 0 takes any free one.
    pub listen: String,
    /// The `host:port` that others use, if it is not `listen`. When listening on every interface,
    /// the default is this host's address on the route to the cluster.
    pub advertise: Option<String>,
    /// Servers of the cluster to join. If the list is empty, a server that belongs to no cluster
    /// bootstraps a new one.
    pub join: Vec<String>,
    /// The directory of this server's certificate. With it, every connection needs TLS.
    pub tls_dir: Option<PathBuf>,
    /// The file of API keys. With it, every client needs a key.
    pub keys_file: Option<PathBuf>,
    /// Allows listening beyond loopback without TLS and API keys.
    pub insecure: bool,
    /// Further domain names by which browsers may reach a server that has no keys.
    pub allow_hosts: Vec<String>,
    /// The most connections that the API keeps open, if there are descriptors and memory for them.
    pub max_connections: Option<u32>,
    /// This server's failure zone. Replicas of a partition go to different zones where they can.
    pub zone: Option<String>,
    /// The process's memory budget. By default, half of the machine's memory or of its cgroup's
    /// limit.
    pub memory_bytes: Option<u64>,
    /// Search threads. By default, one for each core.
    pub threads: Option<usize>,
    /// Hard-link blobs from peers on this host instead of copying them. That saves disk, but damage
    /// to one copy is then damage to all.
    pub share_files: bool,
    /// A server that is silent for this long has its replicas rebuilt elsewhere.
    pub rebuild_after: Option<Duration>,
    /// How long every server must have been able to read a newer format before the cluster uses it.
    pub finalize_after: Option<Duration>,
    /// Whether a partition whose other voters have all lost their disks is recovered from this
    /// server's replica alone.
    pub revive: bool,
    /// The ids of servers that are gone for good. This server does not wait for them, as witnesses,
    /// to confirm that its disk is not an old one.
    pub without_witnesses: Vec<u32>,
    /// How many reads each search thread keeps in flight.
    pub read_depth: Option<NonZeroU8>,
    /// How fast this server may fetch blobs to rebuild a replica.
    pub rebuild_bytes_per_s: Option<u64>,
    /// How many vectors this server may reassign to new cells each second, for each search thread.
    /// With zero, it starts no new generation while it leads the metadata.
    pub reassignments_per_s: Option<u32>,
    /// Writes are refused once less than this much disk is free, so that the log and checkpoints
    /// can go on. By default, 2% of the file system, from 16 MiB to 512 MiB.
    pub reserved_disk_bytes: Option<u64>,
}

impl Config {
    /// Loads the TLS identity and the API keys of a server that is listening on `bound`. Fails if
    /// the settings would leave it exposed.
    pub(crate) fn protection(&self, bound: SocketAddr) -> Result<(Transport, Option<Keys>)> {
        ensure!(
            self.tls_dir.is_some() || self.keys_file.is_none(),
            "--keys needs --tls, without which anyone could pose as a server"
        );
        ensure!(
            self.keys_file.is_some() || self.insecure || bound.ip().to_canonical().is_loopback(),
            "anyone who can reach {bound} could read and change the data; give --tls and --keys \
             (see `trellis certs` and `trellis key`), or --insecure on a network that you trust"
        );
        let endpoint = self.endpoint(bound)?;
        let (host, _) = endpoint.rsplit_once(':').expect("an endpoint has a port");
        let host = host.trim_matches(['[', ']']);
        let unusable = |path: &PathBuf| format!("cannot use {}", path.display());
        let identity =
            self.tls_dir.as_ref().map(|dir| Identity::load(dir, host).context(unusable(dir)));
        let keys = self.keys_file.as_ref().map(|file| Keys::load(file).context(unusable(file)));
        Ok((Transport::new(identity.transpose()?), keys.transpose()?))
    }

    /// Checks the settings and fills in the defaults, for a server that is listening on `bound`.
    pub(crate) fn resolve(&self, bound: SocketAddr) -> Result<trellis_node::Config> {
        let endpoint = self.endpoint(bound)?;
        let memory_bytes = self.memory_bytes.map_or_else(memory::default_budget_bytes, Ok)?;
        ensure!(
            memory_bytes >= MIN_MEMORY_BYTES,
            "--memory must be at least {} MiB",
            MIN_MEMORY_BYTES >> 20
        );
        let cores = || std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let threads = self.threads.unwrap_or_else(cores);
        ensure!((1..=MAX_THREADS).contains(&threads), "--threads must be from 1 to {MAX_THREADS}");

        let shared_dir = self.share_files.then(|| std::path::absolute(&self.data_dir));
        let join = self.join.iter().map(|address| self::endpoint(address));
        let reserve = self.reserved_disk_bytes.map_or_else(|| self.default_reserve_bytes(), Ok);
        let growth = Growth::default();
        let reassignments_per_s = self.reassignments_per_s.unwrap_or(growth.reassignments_per_s);
        let reassignments_per_s = reassignments_per_s.saturating_mul(threads as u32);
        let defaults = trellis_node::Config::new(endpoint.clone());
        Ok(trellis_node::Config {
            server: ServerMetadata {
                endpoint,
                zone: self.zone.clone(),
                memory_bytes,
                threads: threads as u32,
                build: Build::current(&self.build_name),
            },
            join: join.collect::<Result<_>>()?,
            shared_dir: shared_dir.transpose().context("cannot resolve the data directory")?,
            rebuild_after: self.rebuild_after.unwrap_or(defaults.rebuild_after),
            finalize_after: self.finalize_after.unwrap_or(defaults.finalize_after),
            revive: self.revive,
            without_witnesses: self.without_witnesses.iter().copied().map(ServerId).collect(),
            rebuild_bytes_per_s: self.rebuild_bytes_per_s.unwrap_or(defaults.rebuild_bytes_per_s),
            reserved_disk_bytes: reserve?,
            log_bytes: (memory_bytes / 8).min(256 << 20),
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
            None if self.listen.ends_with(":0") => Ok(bound.to_string().into()),
            None => endpoint(&self.listen),
        }
    }

    /// This host's address on the route to its cluster, or else on its default route.
    fn outward_address(&self, bound: SocketAddr) -> SocketAddr {
        // Connecting a UDP socket picks a route but sends nothing. The last address is reserved for
        // documentation, so it selects the default route.
        let mut destinations = self.join.iter().map(String::as_str).chain(["192.0.2.1:9"]);
        let ip = destinations.find_map(|destination| {
            let socket = UdpSocket::bind((bound.ip(), 0)).ok()?;
            socket.connect(destination).ok()?;
            Some(socket.local_addr().ok()?.ip().to_canonical())
        });
        SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), bound.port())
    }

    fn default_reserve_bytes(&self) -> Result<u64> {
        let usage = rustix::fs::statvfs(&self.data_dir).context("cannot measure the disk")?;
        Ok((usage.f_blocks * usage.f_frsize / 50).clamp(16 << 20, 512 << 20))
    }
}

fn endpoint(address: &str) -> Result<Endpoint> {
    let has_port = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    ensure!(
        address.rsplit_once(':').is_some_and(has_port),
        "{address:?} is not of the form host:port"
    );
    Ok(address.into())
}
