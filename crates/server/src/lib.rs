//! One Trellis server: the threads and sockets around the state machines that hold its logic.
//!
//! A request comes in through `net` and `gateway`, and is carried out by `query`, `reads`, `writes`,
//! `admin` or `reports`.
//!
//! | Threads | File | Work |
//! |---|---|---|
//! | the caller's | `net`, `gateway/connections` | accepts connections, does their TLS handshakes, and closes slow ones |
//! | `memory` | `host/memory` | keeps the memory budget, and maintains the block cache |
//! | `control` | `control`, `peers` | drives the [`Node`]: Raft, writes, metadata, recovery |
//! | `log`, `lookup`, `transfer`, `background`, `plan` | `control/jobs` | the node's blocking jobs |
//! | `search-N` | `search_threads` | drivers have the API, batons and reads, and share the walks with workers |
//! | `recall` | `recall` | measures recall, and scans replicas for that |
//! | `terms` | `reads/by_terms` | scans for searches by sparse vectors, once there has been one |
//! | `import`, `import-lines` | `import` | this server's part in a bulk import, while one lasts |
//! | `backup` | `backup` | this server's part in a backup, while one lasts |

mod admin;
mod backup;
mod config;
mod control;
mod gateway;
mod handle;
mod host;
mod import;
mod net;
mod peers;
mod permits;
mod query;
mod reads;
mod recall;
mod reports;
mod salvage;
mod search_threads;
mod service;
mod writes;

use std::sync::Arc;

use anyhow::Context;
use futures::StreamExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use trellis_node::{Input, Node, drivers_among};
use trellis_store::{Disk, RealDisk};

pub use trellis_store::keep_marker;

pub use crate::config::Config;
use crate::control::Control;
use crate::control::inbox::ControlInbox;
use crate::control::vitals;
use crate::gateway::connections;
use crate::gateway::connections::{Budget, Connections};
use crate::gateway::{AllowedHosts, Api};
use crate::handle::Handle;
use crate::host::memory::MemoryLoan;
pub use crate::host::signals::log_fatal_signals;
use crate::host::{clock, cores, memory, panics, signals};
use crate::net::listener::Listener;
use crate::net::probes::AttentiveGate;
use crate::net::{expiry, listener, revocation};
use crate::recall::RecallMonitor;
pub use crate::salvage::{Salvager, Shortfall};
use crate::search_threads::Searchers;
use crate::search_threads::gate::WalkGate;

/// Runs a server until a signal such as SIGTERM stops it, and returns once it has handed over its
/// leaderships. It installs process-wide handlers and leaves threads running, so the process should
/// exit afterwards.
pub fn serve(config: Config, build: &str) -> anyhow::Result<()> {
    prepare_process();
    // If no thread can be started, this frees them at once.
    trellis_store::Columns::free_large_ones_by(|fields| {
        _ = std::thread::Builder::new().name("free".into()).spawn(move || drop(fields))
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run(config, build));
    runtime.shutdown_background();
    result
}

async fn run(config: Config, build: &str) -> anyhow::Result<()> {
    let mut stop_signals = signals::listen()?;
    let listener = listener::bind(config.listen()).await?;
    let extra = listener::bind_beside(&listener, &config.extra_ports)?;
    let (handle, budget, stopped) = start(&config, build, &listener)?;
    let memory_mib = handle.server.memory_bytes >> 20;
    let permits = connections::permits(config.max_connections, handle.server.memory_bytes);
    let endpoint = &handle.server.endpoint;
    tracing::info!(%endpoint, memory_mib, max_connections = permits, build, "listening");

    if let Some(expires_at_s) = handle.transport.expires_at_s() {
        tokio::spawn(expiry::keep_warning(expires_at_s));
        tokio::spawn(revocation::keep_revoking(handle.clone()));
        let (thread, its) = (std::thread::Builder::new().name("revoked".into()), handle.clone());
        thread.spawn(move || revocation::follow_list(&its.transport))?;
    }

    let connections = Connections::new(permits, config.tls.is_some(), budget);
    tokio::spawn(connections.clone().keep_time());
    let ports = [listener].into_iter().chain(extra);
    for listener in ports.flat_map(|port| Listener::all(port, config.tls.is_some())) {
        tokio::spawn(listener::accept_all(listener, handle.clone(), connections.clone()));
    }
    let memory = handle.memory.clone();
    std::thread::Builder::new().name("memory".into()).spawn(move || memory.keep_budget())?;
    let (thread, its) = (std::thread::Builder::new().name("vitals".into()), handle.clone());
    thread.spawn(move || vitals::keep_watch(&its))?;
    let stop = async {
        let signal = stop_signals.next().await;
        tracing::info!(signal, "shutting down");
        let watch = connections.open_writes.watch(|any| handle.inbox.input(Input::Answering(any)));
        // The first report must come first, or a lone server could stop at once.
        futures::future::join(watch, async { handle.inbox.input(Input::Shutdown) }).await;
        std::future::pending().await
    };
    tokio::select! {
        never = stop => never,
        result = stopped => result?.context("the server cannot go on"),
    }
}

type Stopped = oneshot::Receiver<std::io::Result<()>>;

fn start(
    config: &Config,
    build: &str,
    listener: &TcpListener,
) -> anyhow::Result<(Arc<Handle>, Budget, Stopped)> {
    let data_dir = config.data_dir()?;
    let (transport, keys) = config.protection(listener.local_addr()?)?;
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(data_dir)?);
    let gate = Arc::new(WalkGate::default());
    let nodes_gate = AttentiveGate::around(gate.clone());
    let seed = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    let volume = trellis_store::VolumeIdentity::of(data_dir, &disk, seed)?;
    let node_config = trellis_node::Config {
        gate: nodes_gate.clone(),
        has_cache: true,
        marker: config.marker(data_dir, volume.whole),
        volume: volume.whole,
        volume_in_format_8: Some(volume.root),
        clock: clock::identity(seed),
        certificate: transport.certificate(),
        share_a_key: revocation::share_a_key,
        ..config.resolve(listener.local_addr()?, build)?
    };
    let (server, reach) = (node_config.server.clone(), node_config.reach);
    let drivers = drivers_among(server.threads as usize);
    cores::set_own(&config.cores, drivers)?;
    let transport = transport.with_udp(listener.local_addr()?, drivers);
    let marker = node_config.marker.clone();
    let disk_and_reserve = (disk.clone(), node_config.reserved_disk_bytes);
    memory::tune_for(server.memory_bytes, server.threads);
    // Open the node on a short-lived thread. The log entries that it reads are freed later, as they
    // are applied, and mimalloc returns freed memory to the thread that allocated it. If that
    // thread lived on and allocated no more, the memory would never be reused.
    let open = || Node::open(node_config, disk.clone(), seed, clock::now());
    let node = std::thread::scope(|scope| scope.spawn(open).join())
        .expect("a panic ends the process")
        .with_context(|| format!("cannot start from {}", data_dir.display()))?;
    volume.save_note(&disk);

    let poll = mio::Poll::new()?;
    let handle = Arc::new(Handle::new(
        server,
        reach,
        disk_and_reserve,
        marker,
        transport,
        ControlInbox::new(poll.registry())?,
    ));
    let machine = rustix::system::uname();
    let own_names =
        [&*handle.server.endpoint, config.listen(), &machine.nodename().to_string_lossy()];
    let hosts = AllowedHosts::new(&own_names, &config.allow_host);
    let keys = gateway::key_ring::KeyRing::start(keys.zip(config.keys.clone()))?;
    let budget = Budget::new(handle.memory.clone(), keys.count.clone());
    let api = Api::new(handle.clone(), keys, hosts, config.backups.clone());
    let depth = config.read_depth();
    handle.set_searchers(Searchers::spawn(handle.clone(), api, gate, depth)?);
    nodes_gate.answer_for(handle.clone());
    RecallMonitor::start(handle.clone())?;
    let control = Control::new(node, poll, handle.clone())?;
    let (report, stopped) = oneshot::channel();
    std::thread::Builder::new().name("control".into()).spawn(move || report.send(control.run()))?;
    Ok((handle, budget, stopped))
}

/// How many files and sockets the process may have open.
fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn prepare_process() {
    panics::abort_unless_contained();
    // Raise the limit on descriptors. A large cluster's connections alone exceed the usual soft
    // limit of 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    trellis_allocator::tune();
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    /// The hook is the whole process's, so the test runs a copy of itself.
    #[test]
    fn an_entry_that_does_not_fit_does_not_abort_the_server() {
        const IS_COPY: &str = "TRELLIS_TEST_IS_COPY";
        if std::env::var_os(IS_COPY).is_some() {
            super::prepare_process();
            return assert!(trellis_types::misfit::contain("entry", || panic!("no")).is_err());
        }
        let mut copy = Command::new(std::env::current_exe().unwrap());
        let copy = copy.arg("an_entry_that_does_not_fit").env(IS_COPY, "1").output().unwrap();
        assert!(copy.status.success(), "{copy:?}");
    }
}
