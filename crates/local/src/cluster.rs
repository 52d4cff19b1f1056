//! Starting, growing and stopping a local cluster, and killing or pausing its servers.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use rustix::process::Signal;
use serde::Deserialize;
use trellis_store::{Disk, RealDisk, read_depth};

use crate::cluster_file::ClusterFile;
use crate::cores::own_cores;
use crate::process::{self, ProcessState};
use crate::{Credentials, LocalServer, Ports, environment};

const START_TIMEOUT: Duration = Duration::from_secs(180);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the port of a server that has just died may take to close.
const PORT_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINES: usize = 10;

/// What a new cluster should be like.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClusterOptions {
    /// How many servers; fewer than 3 cannot survive the loss of one
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub servers: usize,
    /// The first server's port, which the others' follow [default: any free range]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// Each server's memory, such as 512MiB [default: an equal share of half the host's]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// Each server's search threads [default: an equal share of the host's cores, to which the server
    /// is then pinned]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Let replicas share their files by hard links. That takes a third of the disk, but leaves one
    /// copy, so never use it for fault tests
    #[arg(long)]
    pub share_files: bool,
    /// Deal the servers into this many failure zones, in turn
    #[arg(long, value_name = "N")]
    pub zones: Option<NonZeroUsize>,
    /// Make certificates and an API key in the directory, and require them
    #[arg(long)]
    pub tls: bool,
    /// The `trellis` program.
    #[arg(skip)]
    pub binary: PathBuf,
    /// More flags for every `trellis serve`.
    #[arg(skip)]
    pub flags: Vec<String>,
    /// Whether the servers outlive this process. Otherwise they end when the cluster is dropped, or
    /// when this process dies in any way.
    #[arg(skip)]
    pub detached: bool,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, servers: usize) -> Self {
        Self { binary: binary.into(), servers, ..Self::default() }
    }
}

/// A cluster of server processes on this host. Methods identify a server by its index in
/// [`LocalCluster::servers`].
pub struct LocalCluster {
    dir: PathBuf,
    binary: PathBuf,
    detached: bool,
    file: ClusterFile,
    /// The processes that this value started, and must reap.
    children: BTreeMap<usize, Child>,
    ports: Ports,
}

/// The fields of a `/healthz` reply.
#[derive(Default, Deserialize)]
struct HealthReply {
    server: Option<u32>,
    ready: bool,
    cluster: Option<String>,
}

impl LocalCluster {
    /// Makes a new cluster in `dir`, and returns when every server is ready.
    pub fn up(dir: &Path, options: ClusterOptions) -> Result<Self> {
        let count = options.servers;
        ensure!(count > 0, "a cluster needs at least one server");
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        // Without the lock, an `up` that failed could discard what another is making.
        let lock = File::open(dir)?;
        lock.lock().with_context(|| format!("cannot lock {}", dir.display()))?;
        ensure!(
            !ClusterFile::path(dir).exists(),
            "{} already holds a cluster; use `trellis cluster start`, or another directory",
            dir.display()
        );
        let mut ports = Ports::default();
        let chosen = ports.consecutive(options.base_port, count)?;
        let host = rustix::system::sysinfo();
        let host_bytes = host.totalram * u64::from(host.mem_unit);
        let mut file = ClusterFile {
            servers: Vec::new(),
            cluster: None,
            alone: false,
            memory_bytes: options.memory.map_or(host_bytes / 2 / count as u64, |size| size.0),
            threads: options
                .threads
                .map_or(available_parallelism()?.get().div_ceil(count), usize::from),
            core_shares: NonZeroUsize::new(count).filter(|_| options.threads.is_none()),
            share_files: options.share_files,
            zones: options.zones,
            flags: options.flags,
            credentials: None,
        };
        let ClusterOptions { binary, detached, .. } = options;
        let dir = dir.canonicalize()?;
        if options.tls {
            file.secure(&dir)?;
        }
        let mut cluster = Self { dir, binary, detached, file, children: BTreeMap::new(), ports };
        if let Err(error) = cluster.grow(chosen) {
            cluster.discard()?;
            return Err(error);
        }
        Ok(cluster)
    }

    /// Opens the detached cluster in `dir`, whether or not it is running.
    pub fn open(dir: &Path, binary: impl Into<PathBuf>) -> Result<Self> {
        let (mut file, binary, dir) = (ClusterFile::load(dir)?, binary.into(), dir.canonicalize()?);
        file.move_to(&dir);
        let mut ports = Ports::default();
        ports.keep(file.servers.iter().filter_map(LocalServer::port));
        Ok(Self { dir, binary, detached: true, file, children: BTreeMap::new(), ports })
    }

    /// Starts the stopped cluster in `dir`, or else makes a new one.
    pub fn start_or_up(dir: &Path, options: ClusterOptions) -> Result<Self> {
        if !ClusterFile::path(dir).exists() {
            return Self::up(dir, options);
        }
        let lock = File::open(dir)?;
        lock.lock()?;
        let mut cluster = Self::open(dir, options.binary)?;
        let is_stopped = cluster.indexes().all(|index| cluster.state(index) == ProcessState::Gone);
        ensure!(is_stopped, "{} is being served already, at {}", dir.display(), cluster.urls()[0]);
        cluster.detached = options.detached;
        if options.tls {
            cluster.file.secure(&cluster.dir)?;
            cluster.file.save(&cluster.dir)?;
        }
        cluster.start().map(|()| cluster)
    }

    /// The cluster's id, once a server has given it.
    pub fn id(&self) -> Option<&str> {
        self.file.cluster.as_deref()
    }

    /// Replaces the `trellis` binary for the servers that are started from now on, as in an
    /// upgrade.
    pub fn set_binary(&mut self, binary: impl Into<PathBuf>) {
        self.binary = binary.into();
    }

    /// Replaces the flags of `trellis serve`, for the servers that are started from now on.
    pub fn set_flags(&mut self, flags: &[&str]) {
        self.file.flags = flags.iter().map(|&flag| flag.to_owned()).collect();
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn servers(&self) -> &[LocalServer] {
        &self.file.servers
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.file.credentials.as_ref()
    }

    pub fn urls(&self) -> Vec<String> {
        self.servers().iter().map(|server| server.url.clone()).collect()
    }

    /// Starts whichever servers are not running, and returns when all are ready but the paused and
    /// the drained.
    pub fn start(&mut self) -> Result<()> {
        for index in self.indexes() {
            let server = &mut self.file.servers[index];
            // A drained server whose directory has been emptied joins as a new one.
            server.drained &=
                fs::read_dir(&server.data_dir).is_ok_and(|mut files| files.next().is_some());
            // All ports are checked first, so that a copy of a cluster never mixes with the original.
            let is_stopped = !server.drained && self.state(index) == ProcessState::Gone;
            let address = self.servers()[index].address();
            let is_free = || Ok(TcpStream::connect(address).is_err());
            ensure!(
                !is_stopped || poll_until(PORT_TIMEOUT, is_free)?,
                "another program listens on {address}, which this cluster needs; stop it first"
            );
        }
        let mut started = vec![false; self.servers().len()];
        let mut waiting_for = 0;
        let all_ready = poll_until(START_TIMEOUT, || {
            // Every pass checks all servers again, to catch one that was killed a moment ago and
            // had not yet exited.
            for (index, started) in started.iter_mut().enumerate() {
                if self.servers()[index].drained || self.state(index) != ProcessState::Gone {
                    continue;
                }
                if !std::mem::replace(started, true) {
                    self.launch(index)?;
                } else {
                    ensure!(self.has_left(index), self.complaint(index, "exited"));
                    self.file.servers[index].drained = true;
                    self.file.save(&self.dir)?;
                }
            }
            while waiting_for < self.servers().len() && self.needs_no_wait(waiting_for)? {
                waiting_for += 1;
            }
            Ok(waiting_for == self.servers().len())
        })?;
        ensure!(all_ready, self.complaint(waiting_for, "is not ready"));
        Ok(())
    }

    /// Adds servers, and returns when every server is ready.
    pub fn add(&mut self, count: usize) -> Result<()> {
        let last_port = self
            .servers()
            .iter()
            .filter_map(LocalServer::port)
            .max()
            .context("no server is listed")?;
        let any_running = self.indexes().any(|index| self.state(index) == ProcessState::Running);
        ensure!(any_running, "the cluster is down; run `trellis cluster start` first");
        let chosen = self.ports.above(last_port, count)?;
        self.grow(chosen)
    }

    /// Stops every server, keeping the data.
    pub fn down(&mut self) -> Result<()> {
        for server in self.servers() {
            process::signal(server, Signal::TERM)?;
            process::signal(server, Signal::CONT)?;
        }
        poll_until(STOP_TIMEOUT, || {
            Ok(self.indexes().all(|index| self.state(index) == ProcessState::Gone))
        })?;
        self.kill_all()
    }

    /// Starts one server if it is not running, and does not wait for it.
    pub fn launch(&mut self, index: usize) -> Result<()> {
        if self.state(index) != ProcessState::Gone {
            return Ok(());
        }
        // A first start needs no `--alone`, and without it the cluster grows with no restart.
        self.file.alone = self.servers()[index].pid != 0 && self.peers_of(index).next().is_none();
        let child = self.command(index)?.spawn();
        let child = child.with_context(|| format!("cannot run {}", self.binary.display()))?;
        self.file.servers[index].pid = child.id();
        self.children.insert(index, child);
        self.file.save(&self.dir)
    }

    /// Asks a server to stop, and returns when it has.
    pub fn stop(&mut self, index: usize) -> Result<()> {
        process::signal(&self.servers()[index], Signal::TERM)?;
        self.wait_until_gone(index, "does not stop")
    }

    /// Kills a server as a crash would, and returns when it is gone.
    pub fn kill(&mut self, index: usize) -> Result<()> {
        self.kill_together(index..index + 1)
    }

    /// Kills every server at once.
    pub fn kill_all(&mut self) -> Result<()> {
        self.kill_together(self.indexes())
    }

    /// Freezes a server, leaving its connections open. It waits until the server has stopped, since
    /// on a busy host its threads can go on answering for milliseconds after the signal.
    pub fn pause(&self, index: usize) -> Result<()> {
        let server = &self.servers()[index];
        process::signal(server, Signal::STOP)?;
        let has_stopped = || Ok(process::state(server) != ProcessState::Running);
        ensure!(poll_until(STOP_TIMEOUT, has_stopped)?, "server {index} did not pause");
        Ok(())
    }

    pub fn resume(&self, index: usize) -> Result<()> {
        process::signal(&self.servers()[index], Signal::CONT)
    }

    /// Starts a new server on each port. They join one at a time, so that their ids rise with their
    /// ports.
    fn grow(&mut self, ports: Vec<u16>) -> Result<()> {
        let first = self.servers().len();
        for (index, port) in (first..).zip(ports) {
            let data_dir = self.dir.join(format!("server-{index}"));
            ensure!(!data_dir.exists(), "{} is in the way; remove it", data_dir.display());
            let scheme = if self.credentials().is_some() { "https" } else { "http" };
            let url = format!("{scheme}://127.0.0.1:{port}");
            // A server that runs alone admits nobody, until it is restarted with another to join.
            let lone = self.indexes().find(|&old| self.file.alone && !self.servers()[old].drained);
            lone.map_or(Ok(()), |lone| self.stop(lone))?;
            self.file.servers.push(LocalServer { id: 0, pid: 0, url, data_dir, drained: false });
            lone.map_or(Ok(()), |lone| self.launch(lone))?;
            if index == 0 {
                init(&self.servers()[0].data_dir)?;
            }
            self.launch(index)?;
            self.wait_for(index, |health| health.server.is_some())?;
        }
        (first..self.servers().len())
            .try_for_each(|index| self.wait_for(index, |health| health.ready))
    }

    /// Removes what a failed `up` made, apart from the logs, so that it can be tried again.
    fn discard(&mut self) -> Result<()> {
        self.kill_all()?;
        for server in self.servers() {
            fs::remove_dir_all(&server.data_dir).ok();
        }
        fs::remove_file(ClusterFile::path(&self.dir)).ok();
        Ok(())
    }

    fn command(&self, index: usize) -> Result<Command> {
        let server = &self.servers()[index];
        let log = File::options().create(true).append(true).open(server.log_path())?;
        let mut command = Command::new(&self.binary);
        environment::isolate(&mut command);
        command.arg("serve").arg("--data").arg(&server.data_dir);
        command.args(["--listen", server.address()]);
        command.args(["--memory", &self.file.memory_bytes.to_string()]);
        command.args(["--threads", &self.file.threads.to_string()]);
        let depth = read_depth(self.file.threads * self.servers().len());
        command.args(["--read-depth", &depth.to_string()]);
        for peer in self.peers_of(index) {
            command.args(["--join", peer.address()]);
        }
        // These are not flags, which an older build would refuse.
        command.env("TRELLIS_MARKER_DIR", "off");
        command.env("TRELLIS_ALONE", self.file.alone.to_string());
        command.envs(self.file.cluster.as_ref().map(|cluster| ("TRELLIS_CLUSTER", cluster)));
        let cores = self.file.core_shares.and_then(|shares| own_cores(index, shares.get()));
        command.envs(cores.map(|cores| ("TRELLIS_CORES", cores)));
        if self.file.share_files {
            command.arg("--share-files");
        }
        if let Some(zones) = self.file.zones {
            command.args(["--zone", &format!("zone-{}", index % zones)]);
        }
        command.args(&self.file.flags);
        if self.detached {
            command.stdin(Stdio::null());
        } else {
            command.arg("--exit-with-stdin").stdin(Stdio::piped());
        }
        // The server gets its own process group, so that a Ctrl-C at the terminal does not reach
        // it.
        command.stdout(log.try_clone()?).stderr(log).process_group(0);
        Ok(command)
    }

    fn peers_of(&self, index: usize) -> impl Iterator<Item = &LocalServer> {
        let url = &self.servers()[index].url;
        self.servers().iter().filter(move |peer| peer.url != *url && !peer.drained)
    }

    fn kill_together(&mut self, mut indexes: Range<usize>) -> Result<()> {
        for index in indexes.clone() {
            match self.children.get_mut(&index) {
                Some(child) => child.kill()?,
                None => process::signal(&self.servers()[index], Signal::KILL)?,
            }
        }
        indexes.try_for_each(|index| self.wait_until_gone(index, "does not die"))
    }

    fn wait_until_gone(&mut self, index: usize, problem: &str) -> Result<()> {
        let gone = poll_until(STOP_TIMEOUT, || Ok(self.state(index) == ProcessState::Gone))?;
        ensure!(gone, self.complaint(index, problem));
        Ok(())
    }

    fn indexes(&self) -> Range<usize> {
        0..self.servers().len()
    }

    fn state(&mut self, index: usize) -> ProcessState {
        let seen = process::state(&self.file.servers[index]);
        match self.children.get_mut(&index).map(Child::try_wait) {
            // A child that was started a moment ago has no command line yet.
            Some(Ok(None)) if seen == ProcessState::Gone => ProcessState::Running,
            _ => seen,
        }
    }

    fn needs_no_wait(&mut self, index: usize) -> Result<bool> {
        Ok(self.servers()[index].drained
            || self.state(index) == ProcessState::Paused
            || self.probe(index)?.ready)
    }

    /// Whether a server that was just started has exited because its cluster has removed it.
    fn has_left(&mut self, index: usize) -> bool {
        let status = self.children.get_mut(&index).and_then(|child| child.try_wait().ok()?);
        status.is_some_and(|status| status.success())
            && self.complaint(index, "exited").contains("drained and removed")
    }

    fn wait_for(&mut self, index: usize, wanted: impl Fn(HealthReply) -> bool) -> Result<()> {
        let reached = poll_until(START_TIMEOUT, || match self.state(index) {
            ProcessState::Gone => bail!(self.complaint(index, "exited")),
            _ => Ok(wanted(self.probe(index)?)),
        })?;
        ensure!(reached, self.complaint(index, "is not ready"));
        Ok(())
    }

    /// Fetches a server's health, and records its id. One that does not answer has no id, and is
    /// not ready.
    fn probe(&mut self, index: usize) -> Result<HealthReply> {
        let server = &mut self.file.servers[index];
        // A server opens its directory only once it has its port. Until then another may answer.
        if !process::has_opened_data_dir(server).unwrap_or(true) {
            return Ok(HealthReply::default());
        }
        let request = ureq::get(format!("http://{}/healthz", server.address()));
        let request = request.config().proxy(None).timeout_global(Some(PROBE_TIMEOUT)).build();
        let body = request.call().and_then(|mut reply| reply.body_mut().read_to_vec());
        let health: HealthReply =
            serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        if let Some(id) = health.server.filter(|&id| id != server.id) {
            server.id = id;
            self.file.save(&self.dir)?;
        }
        if self.file.cluster.is_none() && health.cluster.is_some() {
            self.file.cluster.clone_from(&health.cluster);
            self.file.save(&self.dir)?;
        }
        Ok(health)
    }

    fn complaint(&self, index: usize, problem: &str) -> String {
        let server = &self.servers()[index];
        let path = server.log_path();
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("the server at {} {problem}; {} ends:\n  {tail}", server.url, path.display())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.detached {
            self.kill_all().ok();
        }
    }
}

/// Marks an empty data directory, so that the server that starts from it founds a new cluster.
pub fn init(data_dir: &Path) -> Result<()> {
    let mark = || {
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(data_dir)?);
        trellis_node::init(&disk)
    };
    mark().with_context(|| format!("cannot prepare {} for a new cluster", data_dir.display()))
}

/// Polls `done`, and returns whether it became true within `timeout`.
fn poll_until(timeout: Duration, mut done: impl FnMut() -> Result<bool>) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    while !done()? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        sleep(POLL_INTERVAL);
    }
    Ok(true)
}
