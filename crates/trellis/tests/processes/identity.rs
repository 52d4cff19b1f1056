//! One cluster is never mistaken for another: by a server, a client, or the local commands.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::json;
use trellis_client::{Access, Client, Outcome, Point};
use trellis_local::{ClusterOptions, LocalCluster};

use crate::harness::{BINARY, Cluster, Http, eventually, fail, scratch_dir, succeed, trellis};

/// A server that is no part of a local cluster. It ends when it is dropped.
struct Lone(Child);

impl Lone {
    fn start(data_dir: &Path, address: &str, flags: &[&str]) -> Self {
        let log = File::options().create(true).append(true).open(data_dir.with_extension("log"));
        let mut command = trellis(["serve", "--exit-with-stdin", "--threads", "1"]);
        command.args(["--memory", "256MiB", "--listen", address, "--data"]).arg(data_dir);
        command.args(flags);
        let lone = Self(command.stdin(Stdio::piped()).stderr(log.unwrap()).spawn().unwrap());
        eventually("it listens", || std::net::TcpStream::connect(address).is_ok());
        lone
    }
}

impl Drop for Lone {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn a_server_waits_for_a_cluster_unless_init_has_prepared_its_directory() {
    let mut cluster = Cluster::up(1);
    let (server, http) = (cluster.servers()[0].clone(), cluster.http(0));
    cluster.kill(0).unwrap();
    fail(trellis(["init", "--data"]).arg(&server.data_dir), "already holds");

    fs::remove_dir_all(&server.data_dir).unwrap();
    let emptied = Lone::start(&server.data_dir, server.address(), &[]);
    let log = || fs::read_to_string(server.log_path()).unwrap();
    eventually("it says what to run", || log().contains("`trellis init --data DIR`"));
    assert_eq!(http.get("/readyz").status, 503);
    drop(emptied);

    succeed(trellis(["init", "--data"]).arg(&server.data_dir));
    let _founder = Lone::start(&server.data_dir, server.address(), &[]);
    eventually("it is ready", || Http::new(&server.url).get("/readyz").status == 200);
}

#[test]
fn a_lone_server_needs_a_flag_to_restart_which_the_local_commands_give_and_take_away() {
    let (mut cluster, mut other) = (Cluster::up(1), Cluster::up(1));
    let (server, http) = (cluster.servers()[0].clone(), cluster.http(0));
    http.create("c", json!({"dim": 1})).ok();
    http.post("c", "upsert", json!({"points": [{"id": 7, "vector": [1.0]}]})).ok();
    cluster.kill(0).unwrap();
    let says = |log: &Path, text| fs::read_to_string(log).unwrap().contains(text);

    let unflagged = Lone::start(&server.data_dir, server.address(), &[]);
    eventually("it names the flag", || says(&server.log_path(), "restart it with --alone"));
    assert_eq!(cluster.http(0).get("/readyz").status, 503);
    assert_eq!(cluster.http(0).post("c", "get", json!({"ids": [7]})).status, 503);
    assert_eq!(cluster.http(0).describe("later").status, 503);
    drop(unflagged);
    cluster.start().unwrap();

    other.kill(0).unwrap();
    let (empty, address) = (other.path("empty"), other.servers()[0].address());
    let refused = Lone::start(&empty, address, &["--join", server.address()]);
    eventually("the joiner is told why", || says(&other.path("empty.log"), "runs with --alone"));
    drop(refused);

    cluster.add(2).unwrap();
    cluster.kill_all().unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.http(2).post("c", "get", json!({"ids": [7]})).ok()["points"][0]["id"], 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_or_command_reaches_another_cluster_at_a_dead_servers_address() {
    let (mut ours, mut theirs) = (Cluster::up(3), Cluster::up(1));
    for cluster in [&ours, &theirs] {
        cluster.http(0).create("c", json!({"dim": 1})).ok();
    }
    let id = ours.http(0).get("/healthz").ok()["cluster"].as_str().unwrap().to_owned();
    let pinned = Client::pinned(ours.url(2)).await.unwrap();
    ours.kill(2).unwrap();
    theirs.stop(0).unwrap();
    let _stranger =
        Lone::start(&theirs.servers()[0].data_dir, ours.servers()[2].address(), &["--alone"]);
    eventually("the stranger is ready", || ours.http(2).get("/readyz").status == 200);

    let point = || vec![Point::new(1, vec![1.0])];
    let written = pinned.upsert("c", point()).await;
    assert!(!written.is_ok_and(|results| results[0].outcome == Outcome::Saved));
    let refusal = pinned.get("c", vec![1]).await.unwrap_err();
    assert!(refusal.message.contains(&format!("is for cluster {id}")), "{refusal}");

    let both = format!("{},{}", ours.url(2), ours.url(0));
    let refusal = Client::connect(&both).await.err().unwrap();
    assert!(refusal.message.contains("--cluster"), "{refusal}");
    let named = Client::connect(Access { cluster: Some(id), ..Access::from(&both) }).await.unwrap();
    assert_eq!(named.cluster().await.unwrap().servers.len(), 3);

    // With no majority, only the stranger could answer an export.
    ours.kill(1).unwrap();
    let mut export = ours.command("export", "c");
    let file = scratch_dir();
    fail(export.args(["--patience-s", "0"]).arg(file.path().join("c")), "nothing was exported");
}

#[test]
fn a_copy_of_a_local_cluster_runs_on_its_own_data_and_never_passes_for_the_original() {
    let mut original = Cluster::up(1);
    let http = original.http(0);
    http.create("c", json!({"dim": 1})).ok();
    original.down().unwrap();
    let scratch = scratch_dir();
    let (copy, renamed) = (scratch.path().join("copy"), scratch.path().join("renamed"));
    succeed(Command::new("cp").arg("-r").arg(original.dir()).arg(&copy));

    succeed(trellis(["cluster", "start", "--dir"]).arg(&copy));
    let deleted = http.send("DELETE", "/v1/collections/c", "").status;
    let start = original.start();
    fs::rename(&copy, &renamed).unwrap();
    succeed(trellis(["cluster", "down", "--dir"]).arg(&renamed));
    assert_eq!(deleted, 200);
    assert!(start.unwrap_err().to_string().contains("another program listens"));

    original.start().unwrap();
    original.http(0).describe("c").ok();
}

#[test]
fn a_local_cluster_joins_no_other_whatever_its_environment_names() {
    let real = Cluster::up(3);
    let (address, file) = (real.servers()[0].address(), real.path("server.toml"));
    fs::write(&file, format!("join = ['{address}']")).unwrap();
    let file = file.to_str().unwrap();
    for variable in
        [("TRELLIS_JOIN", address), ("TRELLIS_CONFIG", file), ("TRELLIS_ADVERTISE", address)]
    {
        let mut run = trellis(["cluster", "run", "--servers=2", "--threads=1", "--memory=256MiB"]);
        run.envs([variable]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut local, mut ready) = (run.spawn().unwrap(), String::new());
        BufReader::new(local.stdout.as_mut().unwrap()).read_line(&mut ready).unwrap();
        assert!(local.wait().unwrap().success(), "{variable:?}");
        assert_ne!(ready.split_whitespace().nth(1).unwrap(), real.id().unwrap(), "{variable:?}");
    }
    assert_eq!(real.http(0).get("/v1/cluster").ok()["servers"].as_array().unwrap().len(), 3);
}

#[test]
fn cluster_up_waits_for_another_in_the_same_directory_and_leaves_its_files_alone() {
    let dir = scratch_dir();
    // This stands for an `up` that has yet to write its first file.
    let lock = File::open(dir.path()).unwrap();
    lock.lock().unwrap();
    let options = ClusterOptions { threads: 1.try_into().ok(), ..ClusterOptions::new(BINARY, 1) };
    std::thread::scope(|scope| {
        let second = scope.spawn(|| LocalCluster::up(dir.path(), options).err());
        std::thread::sleep(std::time::Duration::from_millis(300));
        fs::write(dir.path().join("cluster.json"), "the first's").unwrap();
        lock.unlock().unwrap();
        assert!(second.join().unwrap().unwrap().to_string().contains("already holds"));
    });
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn an_export_writes_through_a_link_and_refuses_a_pipe() {
    let cluster = Cluster::up(1);
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    let [link, backup, pipe] = ["link", "backup", "pipe"].map(|name| cluster.path(name));
    std::os::unix::fs::symlink("backup", &link).unwrap();
    // The link leads nowhere at first, and then to an old backup.
    for _ in 0..2 {
        succeed(cluster.command("export", "c").arg(&link));
        assert!(link.is_symlink() && fs::read(&backup).unwrap().starts_with(b"PAR1"));
        fs::write(&backup, "old").unwrap();
    }
    succeed(Command::new("mkfifo").arg(&pipe));
    fail(cluster.command("export", "c").arg(&pipe), "not a regular file");
}
