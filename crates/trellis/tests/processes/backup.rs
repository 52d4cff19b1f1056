//! `trellis backup`, to a directory. `tests/test_s3.py` has S3.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde_json::{Value, json};
use tempfile::TempDir;
use trellis_backup::{Contents, Place};
use trellis_local::ClusterOptions;

use crate::harness::*;

/// A place for the backups of a collection `c`.
struct Backups(TempDir);

impl Backups {
    fn of_cluster(options: ClusterOptions) -> (Self, Cluster) {
        let dir = scratch_dir();
        let flags = vec![format!("--backups={}", dir.path().display())];
        (Self(dir), Cluster::up_as(ClusterOptions { flags, ..options }))
    }

    fn of_servers(servers: usize) -> (Self, Cluster) {
        Self::of_cluster(ClusterOptions::new(BINARY, servers))
    }

    fn command(&self, cluster: &Cluster, verb: &str) -> Command {
        let mut command = trellis(["backup", verb, "--collection", "c"]);
        command.env("TRELLIS_URL", cluster.url(0)).env("TRELLIS_BACKUPS", self.0.path());
        if let Some(credentials) = cluster.credentials() {
            command.env("TRELLIS_CA", &credentials.ca).env("TRELLIS_API_KEY", &credentials.api_key);
        }
        command
    }

    /// Makes a backup, and returns its vectors.
    fn create(&self, cluster: &Cluster) -> BTreeMap<u64, Vec<f32>> {
        succeed(&mut self.command(cluster, "create"));
        self.newest()
    }

    #[tokio::main(flavor = "current_thread")]
    async fn newest(&self) -> BTreeMap<u64, Vec<f32>> {
        let repository = Place::Directory(self.0.path().into()).open("c").unwrap();
        let manifest = repository.find(None).await.unwrap();
        let contents = Contents::open(repository, &manifest).await.unwrap();
        let mut points = BTreeMap::new();
        for pack in 0..contents.pack_rows().count() {
            for row in contents.read(pack).await.unwrap() {
                let vector = row.vector.as_chunks().0.iter().copied().map(f32::from_le_bytes);
                assert!(points.insert(row.id.to_integer(), vector.collect()).is_none());
            }
        }
        points
    }

    fn is_running(&self) -> bool {
        let mut files = fs::read_dir(self.0.path().join("c")).into_iter().flatten().flatten();
        files.any(|file| file.path().extension().is_some_and(|kind| kind == "running"))
    }
}

#[test]
fn a_backup_restores_string_ids_payloads_and_settings_onto_fewer_servers() {
    let (backups, cluster) = Backups::of_servers(3);
    let (http, other) = (cluster.http(1), Cluster::up(1));
    let settings = json!({"dim": 2, "metric": "cosine", "datatype": "f16", "target_recall": 0.75,
        "id_type": "string", "fields": {"price": "float"}});
    http.create("c", settings.clone()).ok();
    succeed(&mut backups.command(&cluster, "create"));
    succeed(backups.command(&other, "restore").arg("--as=empty"));

    let ids = Vec::from_iter((1..200).map(|length| "é".repeat(length)));
    let point = |(at, id): (usize, _)| json!({"id": id, "vector": [0.1, at], "payload": (at % 3 > 0).then(|| json!({"price": at}))});
    let points = Vec::from_iter(ids.iter().enumerate().map(point));
    http.post("c", "upsert", json!({"points": points})).ok();
    succeed(&mut backups.command(&cluster, "create"));
    http.post("c", "payload", json!({"points": [{"id": ids[50], "set": {"price": -1}}]})).ok();
    http.post("c", "delete", json!({"ids": [ids[0], ids[99]]})).ok();
    succeed(&mut backups.command(&cluster, "create"));
    succeed(backups.command(&cluster, "prune").arg("--keep=1"));
    assert_eq!(succeed(&mut backups.command(&cluster, "list")).lines().count(), 2);
    fail(&mut backups.command(&cluster, "restore"), "--as");
    succeed(&mut backups.command(&other, "restore"));

    let [original, restored] = [&http, &other.http(0)].map(|http| {
        let reply = http.post("c", "get", json!({"ids": ids})).ok();
        let kept = |point: &Value| ["id", "vector", "payload"].map(|field| point[field].clone());
        Vec::from_iter(reply["points"].as_array().unwrap().iter().map(kept))
    });
    assert_eq!((restored.len(), &restored), (197, &original));
    for described in ["c", "empty"].map(|name| other.http(0).describe(name).ok()) {
        assert!(settings.as_object().unwrap().iter().all(|(key, value)| described[key] == *value));
    }
    fail(&mut backups.command(&other, "create"), "start every server with --backups");
}

#[test]
fn a_cluster_that_shares_its_place_restores_its_own_backup() {
    let (backups, live) = Backups::of_servers(1);
    let flags = vec![format!("--backups={}", backups.0.path().display())];
    let staging = Cluster::up_as(ClusterOptions { flags, ..ClusterOptions::new(BINARY, 1) });
    for (id, cluster) in [(1, &live), (2, &staging)] {
        cluster.http(0).create("c", json!({"dim": 1})).ok();
        cluster.http(0).save("c", [(id, &[1.0][..])]);
        backups.create(cluster);
    }
    assert_eq!(succeed(&mut backups.command(&live, "verify")).lines().count(), 2);
    succeed(backups.command(&live, "restore").arg("--as=copy"));
    assert_eq!(hit_ids(&live.http(0).search("copy", &[1.0], 9)), [1]);
    fail(&mut backups.command(&Cluster::up(1), "restore"), "give --name");
}

#[test]
fn a_backup_has_every_saved_write_while_ids_move_between_partitions() {
    const ROWS: u64 = 12_000;
    let (backups, cluster) = Backups::of_servers(4);
    let vectors = Vectors::base(ROWS, 8);
    cluster.import("c", &vectors, &[]);
    let vector = |id: u64, round: u64| vectors.row((id + 977 * round) % ROWS);
    let (done, saved) = (AtomicBool::new(false), [0; 8].map(AtomicU64::new));
    std::thread::scope(|scope| {
        let _stop = SetOnDrop(&done);
        for (writer, saved) in (0..).zip(&saved) {
            let (http, done) = (cluster.http(writer as usize % 4), &done);
            scope.spawn(move || {
                for round in (1..).take_while(|_| !done.load(SeqCst)) {
                    http.save("c", (writer..ROWS).step_by(500).map(|id| (id, vector(id, round))));
                    saved.store(round, SeqCst);
                }
            });
        }
        let rounds = || saved.each_ref().map(|round| round.load(SeqCst));
        for _ in 0..5 {
            let (before, points, after) = (rounds(), backups.create(&cluster), rounds());
            assert!(points.keys().copied().eq(0..ROWS), "it has {} points", points.len());
            for (id, found) in points {
                let writer = id as usize % 500;
                let mut rounds =
                    before.get(writer).map_or(0..=0, |&first| first..=after[writer] + 1);
                assert!(rounds.any(|round| found == vector(id, round)), "id {id} is stale");
            }
        }
    });
}

#[test]
fn every_backup_is_whole_while_a_collection_spreads_to_new_partitions() {
    let (backups, cluster) = Backups::of_servers(3);
    let (vectors, http) = (Vectors::base(10_000, 8), cluster.http(0));
    http.create("c", json!({"dim": 8})).ok();
    Vec::from_iter(vectors.rows()).chunks(500).for_each(|rows| http.save("c", rows.to_vec()));
    let expected = vectors.rows().map(|(id, vector)| (id, vector.to_vec())).collect();
    eventually("the vectors have moved", || {
        let described = http.describe("c").ok();
        assert!(backups.create(&cluster) == expected);
        described["partitions"] != 1 && described["rebalancing"] == false
    });
}

#[test]
fn a_backup_outlives_one_server_and_does_not_exist_without_a_majority() {
    let (backups, mut cluster) = Backups::of_servers(3);
    cluster.import("behind-an-alias", &Vectors::base(12_000, 8), &[]);
    cluster.http(0).send("PUT", "/v1/aliases/c", r#"{"collection": "behind-an-alias"}"#).ok();
    let mut create = backups.command(&cluster, "create").stdout(Stdio::null()).spawn().unwrap();
    eventually("it has begun", || backups.is_running() || create.try_wait().unwrap().is_some());
    cluster.kill(2).unwrap();
    assert!(create.wait().unwrap().success());
    assert_eq!(backups.newest().len(), 12_000);
    cluster.kill(1).unwrap();
    fail(backups.command(&cluster, "create").arg("--patience-s=0"), "the backup failed");
    assert_eq!(succeed(&mut backups.command(&cluster, "list")).lines().count(), 2);
}

#[test]
fn a_damaged_backup_is_refused_and_leaves_no_collection_until_a_full_one_replaces_it() {
    let options = ClusterOptions { tls: true, ..ClusterOptions::new(BINARY, 1) };
    let (backups, cluster) = Backups::of_cluster(options);
    cluster.import("c", &Vectors::base(25_000, 96), &[]);
    succeed(&mut backups.command(&cluster, "create"));
    assert!(succeed(&mut backups.command(&cluster, "verify")).contains("25,000"));
    let paths = |dir| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let files = paths(backups.0.path().join("c/data")).flat_map(paths);
    let largest = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&largest).unwrap();
    bytes[100] ^= 1;
    fs::write(&largest, bytes).unwrap();
    fail(&mut backups.command(&cluster, "verify"), "is damaged");
    fail(backups.command(&cluster, "restore").arg("--as=copy"), "is damaged");

    succeed(backups.command(&cluster, "create").arg("--full"));
    succeed(backups.command(&cluster, "restore").arg("--as=copy"));
    assert_eq!(cluster.check("copy")["live"], 25_000);
}

#[test]
fn good_backups_log_no_failure() {
    let (backups, mut cluster) = Backups::of_servers(5);
    cluster.import("c", &Vectors::base(100, 2), &[]);
    for _ in 0..5 {
        assert_eq!(backups.create(&cluster).len(), 100);
    }
    cluster.down().unwrap();
    for server in cluster.servers() {
        let log = fs::read_to_string(server.log_path()).unwrap();
        assert!(!log.contains("a backup failed"), "{log}");
    }
}

#[test]
fn a_name_that_was_an_alias_is_restored_as_one() {
    let ((backups, cluster), other) = (Backups::of_servers(1), Cluster::up(1));
    cluster.import("c-v1", &Vectors::base(100, 2), &[]);
    cluster.http(0).send("PUT", "/v1/aliases/c", r#"{"collection": "c-v1"}"#).ok();
    succeed(&mut backups.command(&cluster, "create"));

    let aliases = || other.http(0).get("/v1/aliases").ok()["aliases"].clone();
    succeed(backups.command(&other, "restore").arg("--as=copy"));
    assert_eq!(aliases(), json!([]));
    succeed(&mut backups.command(&other, "restore"));
    assert_eq!(aliases(), json!([{"alias": "c", "collection": "c-v1"}]));
    assert_eq!(other.check("c-v1")["live"], 100);
    fail(&mut backups.command(&other, "restore"), "`c` exists");
}
