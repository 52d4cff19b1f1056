//! `trellis export`, and `import` of what it wrote.

use std::collections::BTreeMap;
use std::fs;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use trellis::files::{self, ReadOptions};
use trellis_client::{CollectionSettings, Part, RowSource, StoredPoint};

use crate::harness::*;

/// Each id, with the bits of its vector.
fn contents(file: &Path) -> BTreeMap<u64, Vec<u32>> {
    let (source, _) = files::open(file, &ReadOptions::default()).unwrap();
    let rows = source.read(0..source.len()).unwrap();
    assert!(rows.ids.is_sorted_by(|a, b| a < b), "each id comes once, in order");
    rows.ids.into_iter().zip(rows.vectors.chunks(source.dim()).map(bits)).collect()
}

fn bits(vector: &[f32]) -> Vec<u32> {
    vector.iter().map(|x| x.to_bits()).collect()
}

#[test]
fn an_export_restores_the_same_ids_vectors_and_settings() {
    let cluster = Cluster::up(3);
    let vectors = Vectors::base(6000, 8);
    let http = cluster.http(0);
    for (name, metric) in [("f32", "cosine"), ("f16", "dot")] {
        let flags = ["--datatype", name, "--metric", metric, "--target-recall", "0.9"];
        cluster.import(name, &vectors, &flags);
        let odd = [-0.0, 1e-40, 65504.0, 6e-8, 0.1, 1.0, 2.0, 3.0];
        let written = [(3, &odd[..]), (1 << 63, vectors.row(0)), (u64::MAX, vectors.row(1))];
        http.save(name, written);
        http.post(name, "delete", json!({"ids": [0, 4000]})).ok();
        let stored = |&x: &f32| if name == "f16" { half::f16::from_f32(x).to_f32() } else { x };
        let live = vectors.rows().chain(written).filter(|(id, _)| ![0, 4000].contains(id));
        let expected: BTreeMap<_, _> =
            live.map(|(id, v)| (id, bits(&v.iter().map(stored).collect::<Vec<_>>()))).collect();

        let file = cluster.path("export.parquet");
        let copy = format!("{name}-copy");
        succeed(cluster.command("export", name).arg(&file));
        assert!(contents(&file) == expected, "{name} differs");
        succeed(cluster.command("import", &copy).arg(&file));
        succeed(cluster.command("export", &copy).arg(&file));
        assert!(contents(&file) == expected, "{copy} differs");
        let [original, restored] = [name, &copy].map(|name| http.describe(name).ok());
        for field in ["dim", "metric", "datatype", "target_recall"] {
            assert_eq!(original[field], restored[field]);
        }
    }
}

#[test]
fn parts_of_different_runs_are_not_imported_as_one() {
    let cluster = Cluster::up(1);
    cluster.import("c", &Vectors::base(300, 8), &[]);
    let export = |part: &str, run: &str| {
        let file = cluster.path(&format!("{run}-{}", &part[..1]));
        succeed(cluster.command("export", "c").arg(&file).args(["--part", part, "--run", run]));
        file
    };
    let [stale, first, second] = [export("2/2", "old"), export("1/2", "new"), export("2/2", "new")];
    let again = ["--part", "1/2", "--run", "new"];
    fail(cluster.command("export", "c").arg(cluster.path("again")).args(again), "a new name");
    assert!(!cluster.path("again").exists());
    fail(cluster.command("import", "copy").args([&first, &stale]), "different runs");
    succeed(cluster.command("import", "mixed").args([&first, &stale]).arg("--allow-partial"));

    let send = |file, sender| {
        let mut command = cluster.command("import", "copy");
        command.arg(file).args(["--sender", sender]);
        command
    };
    let mut senders = [(&first, "1/2"), (&stale, "2/2")]
        .map(|(file, sender)| send(file, sender).stderr(Stdio::piped()).spawn().unwrap());
    eventually("both end", || senders.iter_mut().all(|it| it.try_wait().unwrap().is_some()));
    for ended in senders.map(|sender| sender.wait_with_output().unwrap()) {
        let said = String::from_utf8(ended.stderr).unwrap();
        assert!(!ended.status.success() && said.contains("different runs"), "{said}");
    }
    succeed(cluster.command("import", "copy").args([&first, &second]));

    // These senders never meet, so each is told the run.
    fail(send(&stale, "2/2").arg("--append"), "give them all one --run");
    fail(send(&stale, "2/2").args(["--append", "--run", "new"]), "of another run");
    succeed(send(&second, "2/2").args(["--append", "--run", "new"]));
}

#[test]
fn parts_with_no_run_are_neither_written_nor_imported_unless_vouched_for() {
    let cluster = Cluster::up(1);
    cluster.import("c", &Vectors::base(300, 8), &[]);
    fail(cluster.command("export", "c").arg(cluster.path("new")).args(["--part", "1/2"]), "--run");

    let older = [0, 1].map(|index| {
        let (path, settings) =
            (cluster.path(&format!("older-{index}")), CollectionSettings::new(1));
        let mut export =
            files::Export::new(File::create_new(&path).unwrap(), &settings, false).unwrap();
        export
            .push(StoredPoint { id: index.into(), vector: vec![1.0], ..Default::default() })
            .unwrap();
        export.mark_part(Part { index, count: 2 }, Default::default());
        export.finish().unwrap();
        path
    });
    fail(cluster.command("import", "copy").args(&older), "does not say which run");
    fail(cluster.command("import", "copy").arg(&older[0]).args(["--run", "any"]), "is missing");
    succeed(cluster.command("import", "copy").args(&older).args(["--run", "any"]));
}

#[test]
fn the_parts_of_an_export_are_restored_by_a_sender_each_and_none_may_be_missing() {
    let cluster = Cluster::up(3);
    cluster.import("c", &Vectors::base(3000, 8), &[]);
    let parts = [("1/2", cluster.path("first")), ("2/2", cluster.path("second"))];
    for (part, file) in &parts {
        succeed(cluster.command("export", "c").arg(file).args(["--part", part, "--run", "r"]));
        assert!((1300..1700).contains(&contents(file).len()));
    }
    fail(cluster.command("import", "copy").arg(&parts[0].1), "part 2/2 of the export is missing");
    for (source, name) in [(&cluster, "other"), (&Cluster::up(1), "c")] {
        source.import(name, &Vectors::base(300, 8), &[]);
        succeed(
            source
                .command("export", name)
                .arg(cluster.path("other"))
                .args(["--part", "2/2", "--run", "r"]),
        );
        let mixed = [&parts[0].1, &cluster.path("other")];
        fail(cluster.command("import", "copy").args(mixed), "part 2/2 of the export is missing");
    }
    let senders = parts.map(|(part, file)| {
        cluster.command("import", "copy").arg(file).args(["--sender", part]).spawn().unwrap()
    });
    assert_eq!(senders.map(|mut sender| sender.wait().unwrap().success()), [true; 2]);
    let [original, copy] = ["c", "copy"].map(|name| {
        succeed(cluster.command("export", name).arg(cluster.path("whole")));
        contents(&cluster.path("whole"))
    });
    assert!(original.len() == 3000 && original == copy);
}

#[test]
fn what_is_left_after_the_loss_of_a_partition_never_passes_for_a_whole_backup() {
    let mut cluster = Cluster::up(4);
    let vectors = Vectors::base(8000, 8);
    cluster.import("c", &vectors, &[]);
    let status = json(&succeed(&mut trellis(["status", "--json", "--url", cluster.url(0)])));
    let partitions = status["partitions"].as_array().unwrap();
    let holds = |partition: &Value, server: &Value| {
        partition["replicas"].as_array().unwrap().contains(&server["id"])
    };
    let servers = status["servers"].as_array().unwrap();
    let survivor = servers.iter().find(|server| !holds(&partitions[0], server)).unwrap();
    let stored = cluster.http(0).post("c", "get", json!({"ids": Vec::from_iter(0..8000)})).ok();
    let survives = |point: &&Value| {
        partitions.iter().any(|p| p["id"] == point["partition"] && holds(p, survivor))
    };
    let left = stored["points"].as_array().unwrap().iter().filter(survives);
    let left = left.map(|point| point["id"].as_u64().unwrap());
    let expected: BTreeMap<_, _> = left.map(|id| (id, bits(vectors.row(id)))).collect();
    assert!((1..8000).contains(&expected.len()));

    cluster.down().unwrap();
    for server in cluster.servers().iter().filter(|server| survivor["url"] != server.url) {
        fs::remove_dir_all(&server.data_dir).unwrap();
    }
    (0..cluster.servers().len()).for_each(|server| cluster.launch(server).unwrap());
    let url = survivor["url"].as_str().unwrap();
    let asks = || succeed(&mut trellis(["status", "--url", url])).contains("`trellis revive`");
    eventually("every server is a member", || {
        (0..cluster.servers().len()).all(|at| cluster.http(at).is_member())
    });
    eventually("status asks for a revival", asks);
    succeed(&mut trellis(["revive", "--url", url]));
    cluster.start().unwrap();

    let file = cluster.path("c.parquet");
    fail(cluster.command("export", "c").arg(&file), "--allow-partial");
    assert!(!file.exists());
    let said = succeed(cluster.command("export", "c").arg(&file).arg("--allow-partial"));
    assert!(said.contains("NOT a whole backup"), "{said}");
    fail(cluster.command("import", "copy").arg(&file), "not a whole backup");
    succeed(cluster.command("import", "copy").arg(&file).arg("--allow-partial"));
    succeed(cluster.command("export", "copy").arg(&file).arg("--allow-partial"));
    assert!(contents(&file) == expected);
}

#[test]
fn ids_that_move_between_partitions_meanwhile_are_each_exported_once() {
    let cluster = Cluster::up(3);
    let vectors = Vectors::base(12_000, 8);
    cluster.import("c", &vectors, &[]);
    let other = |id: u64| vectors.row((id + 6000) % 12_000);
    let http = cluster.http(1);
    let file = cluster.path("c.parquet");
    let done = AtomicBool::new(false);
    let exported = std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..).take_while(|_| !done.load(Ordering::Relaxed)) {
                let vector = |id| if round % 2 == 0 { other(id) } else { vectors.row(id) };
                http.save("c", (0..12_000).step_by(100).map(|id| (id, vector(id))));
            }
        });
        let exported = cluster.command("export", "c").arg(&file).output();
        done.store(true, Ordering::Relaxed);
        exported
    });
    assert!(exported.as_ref().unwrap().status.success(), "{exported:?}");
    let contents = contents(&file);
    assert!(contents.keys().copied().eq(0..12_000));
    for (id, vector) in contents {
        assert!(vector == bits(vectors.row(id)) || (id % 100 == 0 && vector == bits(other(id))));
    }
}

#[test]
fn every_export_is_whole_while_a_collection_spreads_to_new_partitions() {
    // Just enough writes to begin its first generation.
    let cluster = Cluster::up(3);
    let vectors = Vectors::base(10_000, 8);
    let http = cluster.http(0);
    let file = cluster.path("c.parquet");
    http.create("c", json!({"dim": 8})).ok();
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(500).for_each(|batch| http.save("c", batch.iter().copied()));
    let expected = rows.iter().map(|&(id, vector)| (id, bits(vector))).collect();
    eventually("vectors have begun to move", || {
        let status = http.get("/v1/cluster").ok();
        succeed(cluster.command("export", "c").arg(&file));
        assert!(contents(&file) == expected);
        status["partitions"].as_array().unwrap().iter().filter(|p| p["count"] != 0).count() > 1
    });
}

#[test]
fn an_export_survives_one_lost_server_and_writes_nothing_without_a_majority() {
    let mut cluster = Cluster::up(3);
    cluster.import("c", &Vectors::base(2000, 8), &[]);
    let whole = cluster.path("whole.parquet");
    let broken = cluster.path("broken.parquet");
    cluster.kill(2).unwrap();
    succeed(cluster.command("export", "c").arg(&whole));
    assert_eq!(contents(&whole).len(), 2000);
    cluster.kill(1).unwrap();
    fail(cluster.command("export", "c").arg(&broken).arg("--patience-s=0"), "nothing was exported");
    assert!(!broken.exists());
    eventually("the metrics tell an operator why", || {
        let metrics = cluster.http(0).get("/metrics").text;
        metrics.contains("trellis_cluster_servers_down 2\n")
            && !metrics.contains("trellis_cluster_partitions_unavailable 0\n")
    });
}

#[test]
fn a_damaged_export_is_refused_and_leaves_no_collection() {
    let cluster = Cluster::up(1);
    cluster.import("c", &Vectors::base(2000, 8), &[]);
    let file = cluster.path("c.parquet");
    succeed(cluster.command("export", "c").arg(&file));
    let sound = fs::read(&file).unwrap();
    let offset_of = |text: &str| {
        sound.windows(text.len()).rposition(|bytes| bytes == text.as_bytes()).expect(text)
    };
    let refuse = |bytes: &[u8], reason| {
        fs::write(&file, bytes).unwrap();
        fail(cluster.command("import", "copy").arg(&file), reason);
        cluster.http(0).describe("copy").fails(404, "no collection");
    };
    let flipped = |at: usize| {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        bytes
    };
    refuse(&flipped(sound.len() / 2), "damaged");
    for text in ["95", "trellis.settings", "trellis.checksum"] {
        refuse(&flipped(offset_of(text)), "damaged");
    }
    refuse(&sound[..sound.len() - 1], "truncated");

    // The flag is for files that have no valid checksum for a reason that the user knows.
    fs::write(&file, flipped(offset_of("trellis.checksum"))).unwrap();
    succeed(cluster.command("import", "copy").arg(&file).arg("--skip-checksum"));
    assert_eq!(cluster.check("copy")["live"], 2000);
}

#[test]
fn an_empty_collection_is_restored_with_its_settings() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    let settings = json!({"dim": 2, "metric": "cosine", "datatype": "f16", "target_recall": 0.75});
    http.create("c", settings.clone()).ok();
    let file = cluster.path("c.parquet");
    succeed(cluster.command("export", "c").arg(&file));
    succeed(cluster.command("import", "copy").arg(&file));
    let restored = http.describe("copy").ok();
    for (field, value) in settings.as_object().unwrap() {
        assert_eq!(&restored[field], value);
    }
    http.save("copy", [(5, &[1.0, 2.0][..])]);
    assert_eq!(hit_ids(&http.search("copy", &[1.0, 2.0], 10)), [5]);
    fail(cluster.command("import", "copy").arg(&file), "another name");
}

/// Begins to export a collection `c` into the empty directory `dir`. Returns the export's process,
/// which has been stopped by a signal after it created its temporary file and before it read any
/// vector.
fn stopped_export(cluster: &Cluster, dir: &Path) -> Child {
    stopped_export_as(cluster, dir, "c")
}

/// The same for an export that calls the collection `name`, which may be its alias `live`.
fn stopped_export_as(cluster: &Cluster, dir: &Path, name: &str) -> Child {
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    http.save("c", [(1, &[1.0][..]), (2, &[2.0])]);
    http.send("PUT", "/v1/aliases/live", r#"{"collection": "c"}"#).ok();
    let status = http.get("/v1/cluster").ok();
    let replicas = status["partitions"][0]["replicas"].as_array().unwrap();
    let holds_a_replica = |&index: &usize| replicas.contains(&json!(cluster.servers()[index].id));
    let majority: Vec<_> = (1..cluster.servers().len()).filter(holds_a_replica).take(2).collect();

    majority.iter().for_each(|&server| cluster.pause(server).unwrap());
    let mut command = cluster.command("export", name);
    let export = command.arg(dir.join("c.parquet")).stderr(Stdio::piped()).spawn().unwrap();
    eventually("the export has begun", || fs::read_dir(dir).unwrap().next().is_some());
    kill_process(Pid::from_child(&export), Signal::STOP).unwrap();
    majority.iter().for_each(|&server| cluster.resume(server).unwrap());
    export
}

#[test]
fn an_export_fails_if_its_collection_is_dropped_and_created_again_meanwhile() {
    let (cluster, dir) = (Cluster::up(5), scratch_dir());
    let export = stopped_export(&cluster, dir.path());
    let http = cluster.http(0);
    eventually("it is dropped", || {
        http.send("DELETE", "/v1/aliases/live", "");
        http.send("DELETE", "/v1/collections/c", "").status == 404
    });
    http.create("c", json!({"dim": 1})).ok();
    kill_process(Pid::from_child(&export), Signal::CONT).unwrap();
    let ended = export.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&ended.stderr).contains("nothing was exported"), "{ended:?}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[test]
fn an_export_stays_with_its_collection_when_its_alias_is_switched() {
    let (cluster, dir) = (Cluster::up(5), scratch_dir());
    let export = stopped_export_as(&cluster, dir.path(), "live");
    let http = cluster.http(0);
    eventually("it is switched", || {
        http.create("other", json!({"dim": 1}));
        http.send("PUT", "/v1/aliases/live", r#"{"collection": "other"}"#).status == 200
    });
    kill_process(Pid::from_child(&export), Signal::CONT).unwrap();
    let ended = export.wait_with_output().unwrap();
    assert!(ended.status.success(), "{ended:?}");
    succeed(cluster.command("import", "copy").arg(dir.path().join("c.parquet")));
    assert_eq!(cluster.check("copy")["live"], 2);
}

#[test]
fn an_export_that_is_killed_leaves_nothing_that_can_be_imported() {
    let (cluster, dir) = (Cluster::up(5), scratch_dir());
    let mut export = stopped_export(&cluster, dir.path());
    export.kill().unwrap();
    export.wait().unwrap();
    for left in fs::read_dir(&dir).unwrap().map(Result::unwrap) {
        assert_ne!(left.file_name(), "c.parquet");
        fail(cluster.command("import", "copy").arg(left.path()), "cannot import");
    }
}
