//! Upgrades by one restart, from what real earlier builds wrote.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use trellis_local::ClusterOptions;

use super::load::COLLECTION;
use super::volume::{Volume, freeze};
use super::{
    Clients, DIM, IMPORTED, assert_all_was_readable, blobs, format_of, hold_format, recorded_build,
};
use crate::harness::{
    BINARY, Cluster, Http, Vectors, eventually, fail, hit_ids, scratch_dir, succeed,
};

// scripts/test builds these ahead of the tests.
const IN_FORMAT_3: &str = "e9ff9b4";
const IN_FORMAT_6: &str = "d7f54cc";
const IN_FORMAT_7: &str = "54b9b63d";
const IN_FORMAT_7_OR_8: &str = "5b5237a6";

const ALL: [usize; 3] = [0, 1, 2];
/// A collection that began empty, and whose cells are changing when its cluster stops.
const GROWN: &str = "grown";
/// With its deletes, these are enough writes for two checkpoints, and then for a change of cells.
const GROWN_ROWS: u64 = 7500;
/// A collection in `f16` under `dot`, with [`halves`] for its contents.
const HALVES: &str = "halves";

type Contents = BTreeMap<u64, Vec<f32>>;

#[derive(Clone, Copy, PartialEq)]
enum Stop {
    Clean,
    /// Under load, and again and again while the new build starts.
    PowerCuts,
}

#[test]
fn format_3_opens_whole_after_a_clean_stop() {
    opens_whole(Some(IN_FORMAT_3), Stop::Clean);
}

#[test]
fn format_3_opens_whole_after_power_cuts() {
    opens_whole(Some(IN_FORMAT_3), Stop::PowerCuts);
}

#[test]
fn format_6_opens_whole_after_a_clean_stop() {
    opens_whole(Some(IN_FORMAT_6), Stop::Clean);
}

#[test]
fn format_6_opens_whole_after_power_cuts() {
    opens_whole(Some(IN_FORMAT_6), Stop::PowerCuts);
}

#[test]
fn format_7_opens_whole_after_a_clean_stop() {
    opens_whole(Some(IN_FORMAT_7), Stop::Clean);
}

#[test]
fn format_7_opens_whole_after_power_cuts() {
    opens_whole(Some(IN_FORMAT_7), Stop::PowerCuts);
}

#[test]
fn an_upgrade_to_format_8_that_was_never_finalized_opens_whole_after_power_cuts() {
    builds_leave_data_whole(&[Some(IN_FORMAT_7), Some(IN_FORMAT_7_OR_8)], Stop::PowerCuts);
}

#[test]
fn format_8_opens_whole_after_power_cuts() {
    opens_whole(Some(IN_FORMAT_7_OR_8), Stop::PowerCuts);
}

#[test]
fn the_recorded_builds_data_opens_whole_after_power_cuts() {
    opens_whole(None, Stop::PowerCuts);
}

#[test]
#[ignore = "builds two more commits"]
fn formats_4_and_5_open_whole() {
    for commit in ["1055a45", "cc1b5db"] {
        opens_whole(Some(commit), Stop::Clean);
        opens_whole(Some(commit), Stop::PowerCuts);
    }
}

fn opens_whole(commit: Option<&str>, stop: Stop) {
    builds_leave_data_whole(&[commit], stop)
}

/// The first of the `commits` founds the cluster, and the last one fills it.
fn builds_leave_data_whole(commits: &[Option<&str>], stop: Stop) {
    let (founder, old) = (recorded_build(commits[0]), recorded_build(commits[commits.len() - 1]));
    let (mut volume, backups) = (Volume::new(), scratch_dir());
    let options = ClusterOptions {
        flags: ["--reassign-rate", "5"].map(String::from).into(),
        ..ClusterOptions::new(&founder, ALL.len())
    };
    let mut cluster = Cluster::up_in(volume.scratch_dir(), options);
    let old_format = format_of(&cluster);
    if old != founder {
        restart_with(&mut cluster, &old);
    }

    let imported = Vectors::base(IMPORTED, DIM);
    import_by(&old, &cluster, COLLECTION, &imported, &[]);
    fill_halves(&old, &cluster, 1000);
    let export = backups.path().join("halves.parquet");
    succeed(command_of(&old, &cluster, "export", HALVES).arg(&export));
    let grown = grow(&cluster);
    let mut clients = Clients::new(&cluster, &imported);

    match stop {
        Stop::Clean => {
            clients.during(&mut cluster, |operator| operator.await_writes());
            cluster.down().unwrap();
        }
        Stop::PowerCuts => {
            clients.until(&mut cluster, |operator| {
                operator.await_writes();
                freeze(operator.cluster);
            });
            volume.cut_power(&mut cluster);
        }
    }

    let old_blobs = blobs(&cluster, 0);
    cluster.set_binary(BINARY);
    if old_format == 3 {
        assert_refused(Path::new(BINARY), &cluster, "--trust-old-log");
        cluster.set_flags(&["--reassign-rate", "5", "--trust-old-log"]);
    }
    if stop == Stop::PowerCuts {
        for uptime_ms in [0, 2, 5, 10, 20, 50, 100, 300, 1000] {
            ALL.iter().for_each(|&server| cluster.launch(server).unwrap());
            std::thread::sleep(Duration::from_millis(uptime_ms));
            volume.cut_power(&mut cluster);
        }
    }
    cluster.start().unwrap();
    assert_eq!(format_of(&cluster), old_format.max(8));
    assert_eq!(cluster.http(0).describe(GROWN).ok()["rebalancing"], true);
    clients.check_all();
    assert_holds(&cluster, GROWN, &grown);
    assert_holds(&cluster, HALVES, &halves(1000));
    for (&id, vector) in grown.iter().step_by(100) {
        assert_eq!(hit_ids(&cluster.http(1).search(GROWN, vector, 1)), [id]);
    }
    cluster.down().unwrap();
    if old_format < 8 {
        assert_refused(&old, &cluster, "its files are in format 10");
    }

    // The change of cells ends, and this build's checkpoints come to lie on the old ones.
    cluster.set_flags(&[]);
    cluster.start().unwrap();
    succeed(cluster.command("import", "restored").arg(&export));
    clients.during(&mut cluster, |operator| operator.await_writes());
    eventually("the cells have changed", || {
        cluster.http(0).describe(GROWN).ok()["rebalancing"] == false
    });
    eventually("a checkpoint has replaced old files", || !old_blobs.is_subset(&blobs(&cluster, 0)));
    assert_all_was_readable(&cluster);
    volume.cut_power(&mut cluster);
    cluster.start().unwrap();
    clients.check_all();
    cluster.check(COLLECTION);
    assert_sound(&cluster, GROWN, &grown, |a, b| (a - b) * (a - b));
    assert_sound(&cluster, HALVES, &halves(1000), |a, b| -a * b);
    assert_sound(&cluster, "restored", &halves(1000), |a, b| -a * b);
    assert_all_was_readable(&cluster);
}

/// Moves a cluster to a later build, and leaves it in its format.
fn restart_with(cluster: &mut Cluster, program: &Path) {
    let format = format_of(cluster);
    hold_format(cluster, true);
    cluster.down().unwrap();
    cluster.set_binary(program);
    cluster.start().unwrap();
    assert_eq!(format_of(cluster), format);
}

fn cluster_of(commit: &str) -> Cluster {
    Cluster::up_as(ClusterOptions::new(recorded_build(Some(commit)), 3))
}

#[test]
fn a_server_that_is_upgraded_alone_from_format_6_says_what_to_do_while_the_others_serve() {
    upgrade_one_alone(cluster_of(IN_FORMAT_6), "it is in format 8");
}

#[test]
fn a_server_that_is_upgraded_alone_from_format_7_says_what_to_do_while_the_others_serve() {
    upgrade_one_alone(cluster_of(IN_FORMAT_7), "it is in format 8");
}

#[test]
fn a_server_that_is_upgraded_alone_before_format_8_is_finalized_says_what_to_do() {
    let mut cluster = cluster_of(IN_FORMAT_7);
    restart_with(&mut cluster, &recorded_build(Some(IN_FORMAT_7_OR_8)));
    // That build can read the upgraded server's messages, so it has no complaint.
    upgrade_one_alone(cluster, "");
}

fn upgrade_one_alone(mut cluster: Cluster, complaint_of_others: &str) {
    let contents = halves(20);
    let mut rows = contents.iter().map(|(&id, vector)| (id, &vector[..]));
    cluster.http(1).create(HALVES, json!({"dim": DIM})).ok();
    cluster.http(1).save(HALVES, rows.by_ref().take(10));
    cluster.stop(0).unwrap();
    cluster.set_binary(BINARY);
    cluster.launch(0).unwrap();
    let log_of = |server: usize| fs::read_to_string(cluster.servers()[server].log_path()).unwrap();
    eventually("each side says why", || {
        log_of(0).contains("stop all servers") && log_of(1).contains(complaint_of_others)
    });
    assert_eq!(cluster.http(0).get("/readyz").status, 503);
    cluster.http(1).save(HALVES, rows);

    cluster.down().unwrap();
    cluster.start().unwrap();
    assert_holds(&cluster, HALVES, &contents);
}

#[test]
fn golden_export_of_48edeca_is_restored_once_its_lack_of_a_checksum_is_accepted() {
    let record = || {
        let old = recorded_build(Some("48edeca"));
        let cluster = Cluster::up_as(ClusterOptions::new(&old, 3));
        fill_halves(&old, &cluster, 50);
        succeed(command_of(&old, &cluster, "export", HALVES).arg(cluster.path("export")));
        [("file".into(), fs::read(cluster.path("export")).unwrap())].into()
    };
    let cluster = Cluster::up(1);
    let file = cluster.path("export.parquet");
    fs::write(&file, &trellis_golden::recorded("export-of-48edeca", record)["file"]).unwrap();
    fail(cluster.command("import", HALVES).arg(&file), "--skip-checksum");
    succeed(cluster.command("import", HALVES).arg(&file).arg("--skip-checksum"));
    assert_eq!(cluster.http(0).describe(HALVES).ok()["datatype"], "f16");
    assert_sound(&cluster, HALVES, &halves(50), |a, b| -a * b);
}

fn command_of(program: &Path, cluster: &Cluster, subcommand: &str, collection: &str) -> Command {
    let mut command = Command::new(program);
    command.args(cluster.command(subcommand, collection).get_args());
    command
}

fn import_by(program: &Path, cluster: &Cluster, name: &str, vectors: &Vectors, flags: &[&str]) {
    let file = cluster.path("rows.fbin");
    fs::write(&file, vectors.fbin()).unwrap();
    succeed(command_of(program, cluster, "import", name).arg(file).args(flags));
}

/// Vectors that `f16` holds exactly. Their ids are their row numbers, but for the last two, which are large.
fn halves(rows: u64) -> Contents {
    let ids = (0..rows - 2).chain([1 << 53, u64::MAX]);
    let round = |row: &[f32]| row.iter().map(|x| (x * 256.0).round() / 256.0).collect();
    ids.zip(Vectors::base(rows, DIM).rows().map(|(_, row)| round(row))).collect()
}

fn fill_halves(program: &Path, cluster: &Cluster, rows: u64) {
    let contents = halves(rows);
    let values = contents.range(..rows).flat_map(|(_, vector)| vector.clone()).collect();
    let flags = ["--datatype", "f16", "--metric", "dot"];
    import_by(program, cluster, HALVES, &Vectors { dim: DIM, values }, &flags);
    cluster.http(0).save(HALVES, contents.range(rows..).map(|(&id, vector)| (id, &vector[..])));
}

fn grow(cluster: &Cluster) -> Contents {
    let (http, vectors) = (cluster.http(0), Vectors::base(GROWN_ROWS, DIM));
    http.create(GROWN, json!({"dim": DIM})).ok();
    let mut contents = Contents::new();
    for batch in Vec::from_iter(vectors.rows()).chunks(250) {
        let points = batch.iter().map(|(id, vector)| json!({"id": id, "vector": vector}));
        write_all(&http, "upsert", "points", points.collect());
        let (deleted, kept) = batch.split_at(100);
        write_all(&http, "delete", "ids", deleted.iter().map(|(id, _)| json!(id)).collect());
        contents.extend(kept.iter().map(|&(id, vector)| (id, vector.to_vec())));
    }
    eventually("vectors have begun to move", || {
        let status = http.get("/v1/cluster").ok();
        let mut partitions = status["partitions"].as_array().unwrap().iter();
        partitions.any(|p| p["collection"] == GROWN && p["reassignments"] != 0)
    });
    contents
}

/// The old builds are not optimised, so they may refuse writes for coming too fast.
fn write_all(http: &Http, call: &str, field: &str, mut items: Vec<Value>) {
    eventually("the writes are saved", || {
        let reply = http.post(GROWN, call, json!({field: items})).ok();
        let mut results = reply["results"].as_array().unwrap().iter();
        items.retain(|_| results.next().unwrap()["outcome"] != "saved");
        items.is_empty()
    });
}

/// Asserts that a program will not serve the first server's directory, and leaves it as it is.
fn assert_refused(program: &Path, cluster: &Cluster, reason: &str) {
    let server = &cluster.servers()[0];
    let files = || -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(&server.data_dir).unwrap().map(|file| file.unwrap().path());
        let kept =
            paths.filter(|path| !path.file_name().unwrap().to_string_lossy().starts_with("tmp-"));
        kept.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    };
    let before = files();
    let flags = ["serve", "--listen", server.address(), "--memory", "1GiB", "--data"];
    fail(Command::new(program).args(flags).arg(&server.data_dir), reason);
    assert!(files() == before, "{} changed the directory", program.display());
}

#[track_caller]
fn assert_holds(cluster: &Cluster, collection: &str, contents: &Contents) {
    for ids in Vec::from_iter(contents.keys()).chunks(500) {
        let reply = cluster.http(0).post(collection, "get", json!({"ids": ids})).ok();
        let points = reply["points"].as_array().unwrap();
        assert_eq!(points.len(), ids.len(), "{collection} lacks some of {ids:?}");
        for (point, id) in points.iter().zip(ids) {
            let vector: Vec<f32> = serde_json::from_value(point["vector"].clone()).unwrap();
            assert_eq!(vector, contents[id], "id {id} of {collection}");
        }
    }
}

/// Asserts that a collection has these contents and no more, and that searches find them. A distance
/// is the sum of a `term` for each component.
#[track_caller]
fn assert_sound(
    cluster: &Cluster,
    collection: &str,
    contents: &Contents,
    term: fn(f32, f32) -> f32,
) {
    assert_holds(cluster, collection, contents);
    assert_eq!(cluster.check(collection)["live"], contents.len());
    let rows = Vec::from_iter(contents.iter().map(|(&id, vector)| (id, &vector[..])));
    let distance = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(&a, &b)| term(a, b)).sum();
    cluster.http(0).assert_recall(collection, &rows, &Vectors::queries(100, DIM), distance);
}
