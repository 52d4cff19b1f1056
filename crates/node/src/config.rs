//! A node's settings.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Build, ClusterId, Endpoint, ServerMetadata};
use trellis_replica::EraseWithin;
use trellis_store::{Gate, Log, Marker, NoGate};

#[derive(Clone, Debug)]
pub struct Config {
    /// What the cluster is told about this server.
    pub server: ServerMetadata,
    /// The identity of the volume and the path of the data directory. It outlasts what they hold.
    pub volume: u64,
    /// What builds of format 8 took for that, if it differs.
    pub volume_in_format_8: Option<u64>,
    /// How far the log has been notarised, kept apart from the data.
    pub marker: Arc<Marker>,
    /// The identity of the host's clock. It must change when the clock starts again, and should not otherwise.
    pub clock: u64,
    /// What the metadata is to record. It is not in `server`, which older builds must be able to read.
    pub certificate: Option<Arc<[u8]>>,
    /// Whether two servers on different hosts have one private key. Only the host can read certificates.
    pub share_a_key: fn(&ServerMetadata, &ServerMetadata) -> bool,
    /// The servers of the cluster to join.
    pub join: Vec<Endpoint>,
    /// Whether this is its cluster's only server. It then restarts without waiting for any other, and
    /// admits none.
    pub alone: bool,
    /// The only cluster that a server with an empty disk may join.
    pub cluster: Option<ClusterId>,
    /// This server's data directory, if blobs may be hard-linked between it and its peers'.
    pub shared_dir: Option<PathBuf>,
    /// A server that is silent for this long has its replicas rebuilt elsewhere.
    pub rebuild_after: Duration,
    /// The share of each collection that standing read replicas bring a server up to, while this one leads the metadata.
    pub reach: f32,
    /// How long every member must have been able to read a newer format before this server, if it
    /// leads the metadata, finalizes it. Until then servers can be rolled back.
    pub finalize_after: Duration,
    /// Whether this disk is to take its server's place at a new address, even if it is a copy or is
    /// out of date.
    pub moved: bool,
    /// Whether a log from before format 4, whose last batch a client could have forged, may be read.
    pub trust_old_log: bool,
    /// How fast this server may fetch blobs to rebuild or move replicas, if it is idle.
    pub rebuild_bytes_per_s: u64,
    /// How soon a deleted point must have left this server's files.
    pub erase_within: EraseWithin,
    /// Upserts are refused once less than this is free, so that the log has room to go on.
    pub reserved_disk_bytes: u64,
    pub log_file_bytes: usize,
    /// About how large the log may grow. Checkpoints aim to leave no more than a quarter of this
    /// for a restart to apply.
    pub log_bytes: u64,
    /// How much of each group's log its leader keeps in memory for a replica that is away.
    pub tail_bytes: u64,
    /// If this is `None`, no collection's cells change while this server leads the metadata.
    pub growth: Option<Growth>,
    /// Keeps walks out while replicas change. A host that searches on other threads must set it.
    pub gate: Arc<dyn Gate>,
    /// Whether the host has a cache of records, and will answer [`ApiView::is_warming`](crate::ApiView::is_warming).
    pub has_cache: bool,
}

/// When and how fast a collection's cells and partitions change.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    /// The fewest writes between two generations.
    pub min_writes: u64,
    /// How many vectors a second this server may send to new homes, if it has no searches to serve.
    pub reassignments_per_s: u32,
    /// A collection is divided as if it had this many times its vectors.
    pub magnification: u64,
}

impl Default for Growth {
    fn default() -> Self {
        Self { min_writes: 10_000, reassignments_per_s: 8000, magnification: 1 }
    }
}

impl Config {
    pub fn new(endpoint: impl Into<Endpoint>) -> Self {
        Self {
            server: ServerMetadata {
                endpoint: endpoint.into(),
                zone: None,
                memory_bytes: 1 << 30,
                threads: 1,
                build: Build::current(env!("CARGO_PKG_VERSION")),
                certificate: None,
                former_certificates: Vec::new(),
            },
            volume: 0,
            volume_in_format_8: None,
            marker: Arc::default(),
            clock: 0,
            certificate: None,
            share_a_key: |_, _| false,
            join: Vec::new(),
            alone: false,
            cluster: None,
            shared_dir: None,
            rebuild_after: Duration::from_secs(300),
            reach: trellis_cluster::standing::REACH,
            finalize_after: Duration::from_secs(600),
            moved: false,
            trust_old_log: false,
            rebuild_bytes_per_s: 512 << 20,
            erase_within: EraseWithin::default(),
            reserved_disk_bytes: 32 << 20,
            log_file_bytes: Log::FILE_BYTES,
            log_bytes: 256 << 20,
            tail_bytes: 16 << 20,
            growth: Some(Growth::default()),
            has_cache: false,
            gate: Arc::new(NoGate),
        }
    }

    /// Whether these settings could be a new cluster's. They cannot if they name one.
    pub(crate) fn may_found(&self) -> bool {
        self.cluster.is_none()
    }
}

/// How many of a server's search threads are *drivers*, which serve its sockets. The part of a search that
/// only a driver can do is about a quarter of it.
pub fn drivers_among(threads: usize) -> usize {
    threads.div_ceil(4)
}
