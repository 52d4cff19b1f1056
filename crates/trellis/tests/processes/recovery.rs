//! Servers that lose, damage or fill their disks, or die for good. No operator helps them.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{Cluster, Http, Vectors, eventually, hit_ids, succeed, trellis};

const ROWS: u64 = 3000;
/// The ids below this are deleted after the import, and the same number of ids after them are
/// overwritten.
const CHANGED: u64 = 50;

/// A collection with something of each kind on disk: imported blobs, and later writes in the log.
struct Data(Vectors);

impl Data {
    fn import(cluster: &Cluster) -> Self {
        let vectors = Vectors::base(ROWS, 16);
        cluster.import("c", &vectors, &[]);
        Self(vectors)
    }

    fn change(&self, http: &Http) {
        let deleted = http.post("c", "delete", json!({"ids": Vec::from_iter(0..CHANGED)})).ok();
        assert!(outcomes(&deleted).all(|outcome| outcome == "saved"), "{deleted}");
        http.save("c", (CHANGED..2 * CHANGED).map(|id| (id, self.0.row(id - CHANGED))));
    }

    fn import_and_change(cluster: &Cluster) -> Self {
        let data = Self::import(cluster);
        data.change(&cluster.http(0));
        data
    }

    #[track_caller]
    fn assert_all_found(&self, http: &Http) {
        for row in (0..CHANGED).chain((2 * CHANGED..ROWS).step_by(20)) {
            let id = if row < CHANGED { row + CHANGED } else { row };
            assert_eq!(hit_ids(&http.search("c", self.0.row(row), 1)), [id]);
        }
    }

    /// Every replica is back and equal to the others.
    #[track_caller]
    fn assert_whole(&self, cluster: &Cluster, through: usize) {
        let http = cluster.http(through);
        eventually("every partition has three replicas serving", || is_fully_served(&http));
        self.assert_all_found(&http);
        assert_eq!(cluster.check("c")["live"], ROWS - CHANGED);
    }
}

/// A server that the test starts with flags of its own.
pub struct Manual(Child);

impl Manual {
    pub fn start(cluster: &Cluster, server: usize, flags: &[&str]) -> Self {
        let manual = Self::launch(cluster, server, flags);
        eventually("it is ready", || cluster.http(server).get("/readyz").status == 200);
        manual
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    fn launch(cluster: &Cluster, server: usize, flags: &[&str]) -> Self {
        let server = &cluster.servers()[server];
        let mut command =
            trellis(["serve", "--exit-with-stdin", "--threads", "1", "--listen", server.address()]);
        command.arg("--data").arg(&server.data_dir).args(flags).stdin(Stdio::piped());
        let log = fs::File::options().append(true).open(server.log_path()).unwrap();
        let manual = Self(command.stderr(log).spawn().unwrap());
        eventually("it listens", || std::net::TcpStream::connect(server.address()).is_ok());
        manual
    }
}

impl Drop for Manual {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn outcomes(reply: &Value) -> impl Iterator<Item = &Value> {
    reply["results"].as_array().unwrap().iter().map(|result| &result["outcome"])
}

fn partitions(http: &Http) -> Vec<Value> {
    http.get("/v1/cluster").ok()["partitions"].as_array().unwrap().clone()
}

fn is_fully_served(http: &Http) -> bool {
    partitions(http)
        .iter()
        .all(|p| p["serving"].as_array().unwrap().len() == 3 && !p["leader"].is_null())
}

fn data_dir(cluster: &Cluster, server: usize) -> PathBuf {
    cluster.servers()[server].data_dir.clone()
}

pub fn files(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix)).collect()
}

fn scribble(path: &Path, offset: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0xA5; 64], offset).unwrap();
    file.sync_all().unwrap();
}

fn wipe(cluster: &mut Cluster, server: usize) {
    cluster.kill(server).unwrap();
    fs::remove_dir_all(data_dir(cluster, server)).unwrap();
}

#[test]
fn nothing_is_lost_when_every_disk_is_lost_one_after_another() {
    let mut cluster = Cluster::up(3);
    let data = Data::import_and_change(&cluster);
    for server in 0..3 {
        wipe(&mut cluster, server);
        cluster.start().unwrap();
    }
    data.assert_whole(&cluster, 0);
    cluster.http(0).create("another", json!({"dim": 1})).ok();
}

#[test]
fn a_bootstrap_server_with_an_empty_disk_and_no_join_flag_is_taken_back() {
    let mut cluster = Cluster::up(3);
    let data = Data::import_and_change(&cluster);
    wipe(&mut cluster, 0);
    let _bootstrap_server = Manual::start(&cluster, 0, &[]);
    data.assert_all_found(&cluster.http(0));
    data.assert_whole(&cluster, 0);
}

#[test]
fn an_emptied_bootstrap_server_with_no_join_list_waits_until_its_own_cluster_returns() {
    let mut cluster = Cluster::up(3);
    let data = Data::import_and_change(&cluster);
    cluster.kill_all().unwrap();
    wipe(&mut cluster, 0);
    let _bootstrap_server = Manual::launch(&cluster, 0, &[]);
    let log = || fs::read_to_string(cluster.servers()[0].log_path()).unwrap();
    eventually("it has waited", || log().contains("no cluster has taken this server in"));
    assert_eq!(cluster.http(0).describe("c").status, 503);
    cluster.launch(1).unwrap();
    cluster.launch(2).unwrap();
    eventually("it has the collection again", || cluster.http(0).describe("c").status == 200);
    data.assert_whole(&cluster, 0);
}

#[test]
fn a_server_restored_from_an_old_copy_never_answers_from_it() {
    let mut cluster = Cluster::up(3);
    let data = Data::import(&cluster);
    let dir = data_dir(&cluster, 1);
    let copy = cluster.path("copy");
    cluster.kill(1).unwrap();
    succeed(Command::new("cp").arg("-r").arg(&dir).arg(&copy));
    cluster.start().unwrap();
    data.change(&cluster.http(1));

    wipe(&mut cluster, 1);
    fs::rename(&copy, &dir).unwrap();
    cluster.start().unwrap();
    data.assert_all_found(&cluster.http(1));
    data.assert_whole(&cluster, 1);
}

#[test]
fn a_server_with_every_file_damaged_is_rebuilt() {
    let mut cluster = Cluster::up(3);
    let data = Data::import_and_change(&cluster);
    for (server, prefix) in [(0, "blob-"), (1, "log-"), (2, "")] {
        cluster.kill(server).unwrap();
        files(&data_dir(&cluster, server), prefix).iter().for_each(|path| scribble(path, 30));
        cluster.start().unwrap();
        data.assert_whole(&cluster, server);
    }
}

#[test]
fn a_block_that_goes_bad_under_a_running_server_is_refetched_from_a_peer() {
    let cluster = Cluster::up(3);
    let data = Data::import(&cluster);
    let mut blobs = files(&data_dir(&cluster, 0), "blob-");
    blobs.sort_by_key(|path| std::cmp::Reverse(path.metadata().unwrap().len()));
    let copy_on = |server: usize| data_dir(&cluster, server).join(blobs[0].file_name().unwrap());
    let sound = fs::read(copy_on(0)).unwrap();
    scribble(&copy_on(1), 30);

    eventually("the copy is sound again", || fs::read(copy_on(1)).unwrap() == sound);
    data.change(&cluster.http(1));
    data.assert_whole(&cluster, 1);
}

#[test]
fn a_server_that_stays_dead_has_its_replicas_rebuilt_elsewhere_and_drops_them_if_it_returns() {
    let mut cluster = Cluster::up_with(4, &["--rebuild-after-s", "2"]);
    let data = Data::import_and_change(&cluster);
    let holds = |http: &Http, id| {
        partitions(http).iter().any(|p| p["replicas"].as_array().unwrap().contains(&json!(id)))
    };
    let (http, dead) = (cluster.http(0), cluster.servers()[1].id);
    assert!(holds(&http, dead));

    cluster.kill(1).unwrap();
    eventually("nothing is placed on it", || !holds(&http, dead));
    data.assert_whole(&cluster, 0);

    // The returning server is given a share again. With five servers that share is smaller than its
    // old one, so it must drop some replicas.
    let owners_of_blobs = |cluster: &Cluster| -> BTreeSet<u64> {
        let name = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
        let owner = |name: String| name.split('-').nth(1).unwrap().parse().unwrap();
        files(&data_dir(cluster, 1), "blob-").iter().map(name).map(owner).collect()
    };
    let before = owners_of_blobs(&cluster);
    cluster.add(1).unwrap();
    cluster.start().unwrap();
    eventually("it keeps only the router and its new share", || {
        let mut share = partitions(&http);
        share.retain(|p| p["replicas"].as_array().unwrap().contains(&json!(dead)));
        let mut kept = owners_of_blobs(&cluster);
        let has_share =
            !share.is_empty() && share.iter().all(|p| kept.remove(&p["id"].as_u64().unwrap()));
        has_share && kept.len() == 1 && http.get("/v1/cluster").ok()["warnings"] == json!([])
    });
    assert!(owners_of_blobs(&cluster).len() < before.len());
    data.assert_whole(&cluster, 1);
}

#[test]
fn data_written_to_one_server_outlives_it_once_two_more_have_joined() {
    let mut cluster = Cluster::up(1);
    let data = Data::import_and_change(&cluster);
    cluster.add(2).unwrap();
    data.assert_whole(&cluster, 2);
    wipe(&mut cluster, 0);
    cluster.start().unwrap();
    data.assert_whole(&cluster, 0);
}

#[test]
fn searches_and_writes_go_on_without_the_metadatas_majority() {
    let mut cluster = Cluster::up(10);
    // The first collection is placed on servers 0 to 2, so the second goes on the others.
    for name in ["first", "second"] {
        cluster.http(0).create(name, json!({"dim": 1})).ok();
    }
    let assert_serves = |cluster: &Cluster, id: u64| {
        let http = cluster.http(5);
        let point = json!({"points": [{"id": id, "vector": [id]}]});
        eventually("a write is saved", || {
            http.post("second", "upsert", point.clone()).text.contains("saved")
        });
        eventually("the metadata is lost", || {
            http.get("/v1/cluster").text.contains("the metadata has no leader")
        });
        assert!(outcomes(&http.post("second", "upsert", point.clone()).ok()).eq(["saved"]));
        assert_eq!(hit_ids(&http.search("second", &[id as f32], 1)), [id]);
        assert_eq!(http.get("/readyz").status, 200);
        assert!(outcomes(&http.post("first", "upsert", point).ok()).eq(["refused"]));
    };
    (0..3).for_each(|server| cluster.kill(server).unwrap());
    assert_serves(&cluster, 6);

    cluster.kill_all().unwrap();
    let _restarted = Vec::from_iter((3..10).map(|server| Manual::launch(&cluster, server, &[])));
    // A server that has just started answers calls before it is warm, and so before it is ready.
    let http = cluster.http(5);
    eventually("it is ready", || http.is_member() && http.get("/readyz").status == 200);
    assert_serves(&cluster, 7);
}

#[test]
fn full_disks_refuse_writes_and_go_on_searching() {
    let mut cluster = Cluster::up(3);
    let data = Data::import_and_change(&cluster);
    let mut full = Vec::new();
    for server in 0..3 {
        cluster.kill(server).unwrap();
        full.push(Manual::start(&cluster, server, &["--reserve-disk", "1PiB"]));
    }
    let http = cluster.http(0);
    eventually("it is known", || {
        http.get("/v1/cluster").text.matches("has a full disk").count() == 3
    });
    let reply =
        http.post("c", "upsert", json!({"points": [{"id": ROWS, "vector": data.0.row(0)}]}));
    assert!(outcomes(&reply.ok()).eq(["refused"]));
    data.assert_whole(&cluster, 0);
}

#[test]
fn a_terminated_server_hands_its_leaderships_over_and_gets_them_back_when_it_returns() {
    let mut cluster = Cluster::up(3);
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    let leader = partitions(&cluster.http(0))[0]["leader"].clone();
    let server = cluster.servers().iter().position(|server| leader == server.id).unwrap();
    let http = cluster.http((server + 1) % 3);
    cluster.kill(server).unwrap();
    let mut manual = Manual::start(&cluster, server, &[]);
    eventually("it leads again", || {
        partitions(&http)[0]["leader"] == leader && is_fully_served(&http)
    });

    succeed(Command::new("sh").args(["-c", &format!("kill -TERM {}", manual.0.id())]));
    // Keep the server's stdin open: `wait` would close it, which ends the server at once.
    let _input = manual.0.stdin.take();
    assert!(manual.0.wait().unwrap().success());
    // After a crash the other servers would name the old leader, or none, until they had held an
    // election.
    let heir = partitions(&http)[0]["leader"].clone();
    assert!(!heir.is_null() && heir != leader, "{heir}");
}

#[test]
fn a_deleted_collection_leaves_no_files_even_on_a_server_that_was_down() {
    let mut cluster = Cluster::up(3);
    Data::import(&cluster);
    cluster.kill(2).unwrap();
    cluster.http(0).send("DELETE", "/v1/collections/c", "").ok();
    cluster.start().unwrap();
    for server in 0..3 {
        eventually("the files are gone", || files(&data_dir(&cluster, server), "blob-").is_empty());
        assert_eq!(cluster.http(server).describe("c").status, 404);
    }
}
