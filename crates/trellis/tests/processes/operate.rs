//! Running clusters from the command line: starting, growing, restarting and the demo.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{
    Cluster, Http, Vectors, eventually, fail, hit_ids, json, scratch_dir, succeed, trellis,
};

/// A cluster that only the command line manages.
struct Detached(TempDir);

impl Detached {
    fn command(&self, subcommand: &str) -> Command {
        let mut command = trellis(["cluster", subcommand, "--dir"]);
        command.arg(self.0.path());
        command
    }

    fn cluster_file(&self) -> Value {
        json(&fs::read_to_string(self.0.path().join("cluster.json")).unwrap())
    }

    fn field(&self, field: &str) -> Vec<Value> {
        self.cluster_file()["servers"]
            .as_array()
            .unwrap()
            .iter()
            .map(|s| s[field].clone())
            .collect()
    }

    fn http(&self, server: usize) -> Http {
        Http::new(self.field("url")[server].as_str().unwrap())
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.command("down").output().ok();
    }
}

fn signal(name: &str, pid: impl ToString) {
    succeed(Command::new("sh").args(["-c", &format!("kill -{name} {}", pid.to_string())]));
}

fn is_listening(url: &str) -> bool {
    TcpStream::connect(url.trim_start_matches("http://")).is_ok()
}

#[test]
fn a_detached_cluster_is_repaired_grown_stopped_and_started_with_its_data() {
    let cluster = Detached(scratch_dir());
    succeed(cluster.command("up").args(["--servers", "3", "--memory", "512MiB", "--threads", "1"]));
    fail(&mut cluster.command("up"), "already holds a cluster");
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    cluster.http(0).save("c", [(7, &[1.0][..])]);

    let (ids, pids) = (cluster.field("id"), cluster.field("pid"));
    signal("KILL", &pids[1]);
    succeed(&mut cluster.command("start"));
    let kept: Vec<bool> = cluster.field("pid").iter().zip(&pids).map(|(a, b)| a == b).collect();
    assert_eq!((kept, cluster.field("id")), (vec![true, false, true], ids));

    succeed(cluster.command("add").args(["--servers", "2"]));
    assert_eq!(hit_ids(&cluster.http(4).search("c", &[1.0], 1)), [7]);

    succeed(&mut cluster.command("down"));
    assert!(!cluster.field("url").iter().any(|url| is_listening(url.as_str().unwrap())));
    succeed(&mut cluster.command("start"));
    for server in 0..5 {
        assert_eq!(hit_ids(&cluster.http(server).search("c", &[1.0], 1)), [7]);
    }
}

#[test]
fn an_imported_collection_and_later_writes_survive_killing_every_server() {
    let mut cluster = Cluster::up(4);
    let vectors = Vectors::base(10_000, 16);
    let added = Vectors::queries(100, 16);
    cluster.import("c", &vectors, &[]);
    cluster.http(1).save("c", added.rows().map(|(row, vector)| (10_000 + row, vector)));

    cluster.kill_all().unwrap();
    cluster.start().unwrap();

    let http = cluster.http(2);
    for row in 0..100 {
        assert_eq!(hit_ids(&http.search("c", vectors.row(100 * row), 1)), [100 * row]);
        assert_eq!(hit_ids(&http.search("c", added.row(row), 1)), [10_000 + row]);
    }
    assert_eq!(cluster.check("c")["live"], 10_100);
}

#[test]
fn a_cluster_of_one_server_works_and_says_that_it_has_no_redundancy() {
    let cluster = Cluster::up(1);
    let vectors = Vectors::base(5000, 16);
    cluster.import("c", &vectors, &[]);
    assert_eq!(hit_ids(&cluster.http(0).search("c", vectors.row(9), 1)), [9]);
    assert_eq!(cluster.check("c")["live"], 5000);

    let status = succeed(&mut trellis(["status", "--url", cluster.url(0)]));
    assert!(status.contains("no redundancy"), "{status}");
    let status = json(&succeed(&mut trellis(["status", "--json", "--url", cluster.url(0)])));
    assert_eq!(status["partitions"][0]["replicas"], json!([cluster.servers()[0].id]));
}

#[test]
fn the_demo_runs_to_its_end_and_leaves_nothing_behind() {
    let dir = scratch_dir();
    let printed = succeed(trellis(["demo", "--vectors", "10000"]).env("TMPDIR", dir.path()));
    for figure in ["recall@10", "latency", "hand-offs", "kill server"] {
        assert!(printed.contains(figure), "{printed}");
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_leaves_nothing_behind() {
    let dir = scratch_dir();
    let mut demo = trellis(["demo"])
        .env("TMPDIR", dir.path())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let url =
        lines.find_map(|line| Some(line.split_once(" to http")?.0.trim().to_owned())).unwrap();
    assert!(is_listening(&url));

    signal("INT", demo.id());
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    eventually("its servers are gone", || !is_listening(&url));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn a_data_directory_of_another_format_is_refused_and_left_as_it_is() {
    let mut cluster = Cluster::up(1);
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    cluster.down().unwrap();
    let dir = cluster.servers()[0].data_dir.clone();
    let mut files = std::fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap());
    let mark = files.find(|file| file.file_name().to_str().unwrap().starts_with("format-"));
    let ours = mark.unwrap().path();
    let theirs = dir.join("format-999");

    std::fs::rename(&ours, &theirs).unwrap();
    let refusal = cluster.start().unwrap_err().to_string();
    assert!(refusal.contains("its files are in format 999"), "{refusal}");
    std::fs::rename(&theirs, &ours).unwrap();
    cluster.start().unwrap();
    cluster.http(0).describe("c").ok();
}
