//! A cluster for one test, and ways to talk to it.

mod data;
mod http;

use std::ffi::OsStr;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use trellis_local::{ClusterOptions, Credentials, LocalCluster};

pub use self::data::Vectors;
pub use self::http::{Http, Reply, hit_ids};

pub const BINARY: &str = env!("CARGO_BIN_EXE_trellis");
/// For searches whose answer is under test and whose speed is not, on a machine of any speed.
pub const PATIENT_MS: u32 = 20_000;
pub const PATIENCE: Duration = Duration::from_secs(90);
/// A server that is paused for this long refuses the writes that have waited for it.
pub const LONG_PAUSE: Duration = Duration::from_secs(2);

/// A cluster of real servers. They end with the test, however the test ends, and their logs are
/// printed if it fails.
pub struct Cluster {
    local: LocalCluster,
    dir: TempDir,
}

impl Cluster {
    pub fn up(servers: usize) -> Self {
        Self::up_with(servers, &[])
    }

    pub fn up_with(servers: usize, flags: &[&str]) -> Self {
        let flags = flags.iter().map(|&flag| flag.to_owned()).collect();
        Self::up_as(ClusterOptions { flags, ..ClusterOptions::new(BINARY, servers) })
    }

    pub fn up_secured(servers: usize) -> Self {
        Self::up_as(ClusterOptions { tls: true, ..ClusterOptions::new(BINARY, servers) })
    }

    /// Server `n` is in zone `n % zones`.
    pub fn up_in_zones(servers: usize, zones: usize) -> Self {
        Self::up_as(ClusterOptions {
            zones: zones.try_into().ok(),
            ..ClusterOptions::new(BINARY, servers)
        })
    }

    pub fn up_as(options: ClusterOptions) -> Self {
        Self::up_in(scratch_dir(), options)
    }

    pub fn up_in(dir: TempDir, options: ClusterOptions) -> Self {
        let options = ClusterOptions {
            memory: options.memory.or(Some(bytesize::ByteSize::gib(1))),
            threads: 2.try_into().ok(),
            ..options
        };
        Self { local: LocalCluster::up(dir.path(), options).unwrap(), dir }
    }

    pub fn url(&self, server: usize) -> &str {
        &self.servers()[server].url
    }

    pub fn http(&self, server: usize) -> Http {
        Http::new(self.url(server))
    }

    /// A place for a file that goes away with the cluster.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A `trellis` command that is pointed at the first server.
    pub fn command(&self, subcommand: &str, collection: &str) -> Command {
        let mut command = trellis([subcommand, "--url", self.url(0), "--collection", collection]);
        if let Some(Credentials { ca, api_key }) = self.credentials() {
            command.env("TRELLIS_CA", ca).env("TRELLIS_API_KEY", api_key);
        }
        command
    }

    /// Imports vectors, whose ids are their row numbers.
    pub fn import(&self, collection: &str, vectors: &Vectors, flags: &[&str]) {
        let file = self.path(&format!("{collection}.fbin"));
        std::fs::write(&file, vectors.fbin()).unwrap();
        succeed(self.command("import", collection).arg(file).args(flags));
    }

    /// The report of a check that found no damage.
    pub fn check(&self, collection: &str) -> Value {
        let report = json(&succeed(self.command("check", collection).arg("--json")));
        for damage in ["dangling", "unreachable", "diverged_replicas"] {
            assert_eq!(report[damage], 0, "{report}");
        }
        report
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.local
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.local
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for server in self.servers() {
                let log = std::fs::read_to_string(server.log_path()).unwrap_or_default();
                eprintln!("--- the log of server {}\n{log}", server.id);
            }
        }
    }
}

/// Under `TEST_SCRATCH`, which scripts/test sets, or else under `target`.
pub fn scratch_dir() -> TempDir {
    let parent = std::env::var_os("TEST_SCRATCH").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    TempDir::new_in(parent).unwrap()
}

pub fn trellis(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(BINARY);
    // A marker would outlast the test's directory.
    command.args(args).env("TRELLIS_MARKER_DIR", "off");
    command
}

/// What a command printed, which must succeed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Runs a command that must fail, not by a crash, and say `reason`.
#[track_caller]
pub fn fail(command: &mut Command, reason: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&stderr);
    assert_eq!(status.code(), Some(1), "{command:?} said: {stderr}");
    assert!(stderr.contains(reason), "{command:?} did not say {reason:?}, but: {stderr}");
}

#[track_caller]
pub fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error} in {text:?}"))
}

/// Sets a flag when it is dropped, so that a background load stops even if the test panics.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A process that ends even if the test panics.
pub struct KillOnDrop(pub std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Polls until `what` has happened.
#[track_caller]
pub fn eventually(what: &str, mut happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !happened() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
