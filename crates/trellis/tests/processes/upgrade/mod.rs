//! A rolling upgrade from each commit in `tests/upgrades-from`, under load, with a roll-back half way.

mod dates;
mod edits;
mod load;
mod migration;
mod volume;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::{AbortHandle, Abortable, join_all};
use tokio::runtime::Runtime;
use trellis_client::Client;
use trellis_local::ClusterOptions;

use self::load::{COLLECTION, Writer};
use crate::harness::{BINARY, Cluster, SetOnDrop, Vectors, eventually, succeed, trellis};

const SERVERS: usize = 4;
const HALF: [usize; 2] = [0, 1];
const DIM: usize = 16;
const IMPORTED: u64 = 6000;
const IDS: u64 = 8000;
const WRITERS: u64 = 4;
/// How many writes must be saved while a server is down, and again once it is back.
const WRITES_PER_STEP: u64 = 400;
/// It is writes that make a checkpoint due, and not time. One takes about a quarter of these.
const MOST_WRITES_PER_CHECKPOINT: u64 = 50_000;

// scripts/test builds this ahead of the tests.
const IN_FORMAT_8: &str = "5b5237a6";

#[test]
fn the_recorded_build_is_upgraded_under_load_after_a_roll_back_half_way() {
    rolls_from(None);
}

#[test]
fn format_8_is_upgraded_under_load_after_a_roll_back_half_way() {
    rolls_from(Some(IN_FORMAT_8));
}

fn rolls_from(commit: Option<&str>) {
    let (old, new) = (recorded_build(commit), PathBuf::from(BINARY));
    // With little memory the log is short, so that checkpoints come soon.
    let flags = ["--finalize-after-s", "0"].map(String::from).to_vec();
    let options = ClusterOptions {
        flags,
        memory: Some(bytesize::ByteSize::mib(256)),
        ..ClusterOptions::new(&old, SERVERS)
    };
    let mut cluster = Cluster::up_as(options);
    let first_format = format_of(&cluster);
    hold_format(&cluster, true);
    let imported = Vectors::base(IMPORTED, DIM);
    cluster.import(COLLECTION, &imported, &[]);
    let mut clients = Clients::new(&cluster, &imported);

    clients.during(&mut cluster, |operator| {
        operator.await_checkpoints(&HALF);
        operator.roll(&HALF, &new);
        operator.await_checkpoints(&HALF);
    });
    assert_runs(&cluster, [&new, &new, &old, &old]);
    // Replicas of different builds must have come to the same state, and must import together.
    cluster.check(COLLECTION);
    cluster.import("mixed", &Vectors::base(1000, DIM), &[]);
    edits::check(&cluster, "edits-while-mixed");

    clients.during(&mut cluster, |operator| operator.roll(&HALF, &old));
    assert_runs(&cluster, [&old; SERVERS]);

    clients.during(&mut cluster, |operator| {
        // This one gets all of its files from servers of the old build.
        operator.restart(0, &new, |data_dir| fs::remove_dir_all(data_dir).unwrap());
        operator.roll(&[1, 2, 3], &new);
        assert_eq!(format_of(operator.cluster), first_format);
        hold_format(operator.cluster, false);
        operator.until("the format is the newest", |cluster| {
            let status = cluster.http(0).get("/v1/cluster").ok();
            status["format"] == status["servers"][0]["newest_format"]
        });
        operator.await_writes();
    });
    assert_runs(&cluster, [&new; SERVERS]);
    edits::check(&cluster, "edits-once-finalized");

    cluster.kill_all().unwrap();
    cluster.start().unwrap();
    clients.check_all();
    assert_eq!(cluster.check("mixed")["live"], 1000);
    cluster.check(COLLECTION);
    assert_all_was_readable(&cluster);
}

/// The program of a commit. The default is the one from which upgrades roll, or else the present build.
fn recorded_build(commit: Option<&str>) -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/build-recorded");
    let printed = succeed(Command::new(script).args(commit));
    printed.lines().next().unwrap_or(BINARY).into()
}

fn format_of(cluster: &Cluster) -> u64 {
    cluster.http(0).get("/v1/cluster").ok()["format"].as_u64().unwrap()
}

fn blobs(cluster: &Cluster, server: usize) -> BTreeSet<OsString> {
    let files = fs::read_dir(&cluster.servers()[server].data_dir).unwrap();
    let names = files.map(|file| file.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with("blob-")).collect()
}

fn hold_format(cluster: &Cluster, is_held: bool) {
    let is_held = is_held.to_string();
    succeed(&mut trellis(["settings", "--url", cluster.url(0), "--hold-format", &is_held]));
}

/// Waits until `status` shows each server with the build of its program.
fn assert_runs(cluster: &Cluster, programs: [&PathBuf; SERVERS]) {
    let names = programs.map(|program| succeed(Command::new(program).arg("--version")));
    eventually("status shows the builds", || {
        let status = cluster.http(0).get("/v1/cluster").ok();
        let shown = status["servers"].as_array().unwrap().iter().map(|s| s["build"].as_str());
        shown.eq(names.iter().map(|name| name.split_whitespace().last()))
    });
}

/// Checks the servers' logs for anything that could not be decoded. Such a message is resent or
/// done without, so clients alone might not notice.
fn assert_all_was_readable(cluster: &Cluster) {
    for server in cluster.servers() {
        let log = fs::read_to_string(server.log_path()).unwrap();
        let is_complaint = |line: &&str| {
            line.contains("cannot be decoded")
                || line.contains("is in format")
                || line.contains("are in format")
        };
        assert_eq!(log.lines().find(is_complaint), None, "server {}", server.id);
    }
}

struct Clients {
    runtime: Runtime,
    client: Client,
    writers: Vec<Writer>,
    pool: Vectors,
}

impl Clients {
    fn new(cluster: &Cluster, imported: &Vectors) -> Self {
        let runtime = Runtime::new().unwrap();
        let client = runtime.block_on(Client::connect(cluster.url(0))).unwrap();
        let writer = |first| Writer::new((first..IDS).step_by(WRITERS as usize), imported);
        let writers = (0..WRITERS).map(writer).collect();
        Self { runtime, client, writers, pool: Vectors::queries(IDS, DIM) }
    }

    /// Keeps the cluster under load for as long as an operator works on it.
    fn during(&mut self, cluster: &mut Cluster, work: impl FnOnce(&mut Operator)) {
        self.run(cluster, false, work)
    }

    /// Keeps the cluster under load until `stop` has made it silent, and abandons the calls under way.
    fn until(&mut self, cluster: &mut Cluster, stop: impl FnOnce(&mut Operator)) {
        self.run(cluster, true, stop)
    }

    fn run(&mut self, cluster: &mut Cluster, abandons: bool, work: impl FnOnce(&mut Operator)) {
        let Self { runtime, client, writers, pool } = self;
        let (is_over, saved) = (AtomicBool::new(false), AtomicU64::new(0));
        let write = async |writer: &mut Writer| {
            while !is_over.load(Relaxed) {
                saved.fetch_add(writer.round(client, pool).await, Relaxed);
            }
        };
        let (abandon, registration) = AbortHandle::new_pair();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let _over = SetOnDrop(&is_over);
                let load = join_all(writers.iter_mut().map(&write));
                runtime.block_on(Abortable::new(load, registration))
            });
            let _over = SetOnDrop(&is_over);
            work(&mut Operator { cluster, saved: &saved, has_load_failed: &is_over });
            if abandons {
                abandon.abort();
            }
        });
    }

    fn check_all(&self) {
        let checks = self.writers.iter().map(|writer| writer.check_all(&self.client));
        self.runtime.block_on(join_all(checks));
    }
}

struct Operator<'a> {
    cluster: &'a mut Cluster,
    saved: &'a AtomicU64,
    has_load_failed: &'a AtomicBool,
}

impl Operator<'_> {
    fn roll(&mut self, servers: &[usize], program: &Path) {
        servers.iter().for_each(|&server| self.restart(server, program, |_| {}));
    }

    /// `meanwhile` is given the data directory of the stopped server.
    fn restart(&mut self, server: usize, program: &Path, meanwhile: impl FnOnce(&Path)) {
        self.cluster.stop(server).unwrap();
        meanwhile(&self.cluster.servers()[server].data_dir);
        self.await_writes();
        self.cluster.set_binary(program);
        self.cluster.launch(server).unwrap();
        let readyz = format!("{}/readyz", self.cluster.url(server));
        self.until("it is ready", |_| {
            ureq::get(&readyz).config().proxy(None).build().call().is_ok()
        });
        self.await_writes();
    }

    fn await_writes(&self) {
        let goal = self.saved.load(Relaxed) + WRITES_PER_STEP;
        self.until("writes are saved", |_| self.saved.load(Relaxed) >= goal);
    }

    /// Waits until each of these servers has saved files with its present build, for the next build
    /// to read.
    fn await_checkpoints(&self, servers: &[usize]) {
        let blobs = |server| blobs(self.cluster, server);
        let before = Vec::from_iter(servers.iter().map(|&server| (server, blobs(server))));
        // A checkpoint's old files are removed only once the log names its new ones.
        let most = self.saved.load(Relaxed) + MOST_WRITES_PER_CHECKPOINT;
        while before.iter().any(|(server, old)| old.is_subset(&blobs(*server))) {
            assert!(self.saved.load(Relaxed) < most, "no checkpoint is saved");
            self.await_writes();
        }
    }

    fn until(&self, what: &str, is_so: impl Fn(&Cluster) -> bool) {
        eventually(what, || {
            assert_all_was_readable(self.cluster);
            assert!(!self.has_load_failed.load(Relaxed), "a client got a wrong answer");
            is_so(self.cluster)
        });
    }
}
