//! A restarted server's wait for its witnesses, and the cluster setting `require_witness`.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::harness::{Cluster, Http, eventually, fail, succeed, trellis};
use crate::recovery::files;

/// Makes one directory like another, apart from the identity file, by which a server detects a
/// copied directory. So the server cannot tell this from a roll-back of its whole volume.
fn copy_all_but_identity(from: &Path, to: &Path) {
    let all_but_identity = |dir| files(dir, "").into_iter().filter(|f| !f.ends_with("identity"));
    fs::create_dir_all(to).unwrap();
    all_but_identity(to).for_each(|file| fs::remove_file(file).unwrap());
    for file in all_but_identity(from) {
        fs::copy(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

fn is_saved(http: &Http, id: u64) -> bool {
    http.post("c", "upsert", json!({"points": [{"id": id, "vector": [id]}]})).text.contains("saved")
}

fn await_warning(cluster: &Cluster, via: usize, warning: &str) {
    eventually(warning, || {
        let status = trellis(["status", "--url", cluster.url(via)]).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(warning)
    });
}

#[test]
fn a_rolled_back_volume_loses_nothing() {
    roll_back_a_volume(false);
}

#[test]
fn with_a_witness_required_a_rolled_back_volume_loses_nothing() {
    roll_back_a_volume(true);
}

fn roll_back_a_volume(requires_witness: bool) {
    let mut cluster = Cluster::up(3);
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    let settings = |cluster: &Cluster, via, flags: &[&str]| {
        succeed(trellis(["settings", "--url", cluster.url(via)]).args(flags))
    };
    assert_eq!(settings(&cluster, 0, &[]), "require_witness = false\nhold_format = false\n");
    if requires_witness {
        settings(&cluster, 0, &["--require-witness", "true"]);
        assert_eq!(settings(&cluster, 2, &[]), "require_witness = true\nhold_format = false\n");
    }

    let (dir, snapshot) = (cluster.servers()[1].data_dir.clone(), cluster.path("snapshot"));
    // Server 2 goes before the snapshot is taken, so it will be no witness.
    cluster.kill(2).unwrap();
    cluster.pause(1).unwrap();
    copy_all_but_identity(&dir, &snapshot);
    cluster.resume(1).unwrap();
    eventually("servers 0 and 1 save a write", || is_saved(&cluster.http(0), 7));

    cluster.kill_all().unwrap();
    copy_all_but_identity(&snapshot, &dir);
    [1, 2].into_iter().for_each(|server| cluster.launch(server).unwrap());
    await_warning(&cluster, 2, "server 1 takes no part until server 0");
    assert!(!is_saved(&cluster.http(2), 8));

    cluster.start().unwrap();
    let points = cluster.http(1).post("c", "get", json!({"ids": [7]})).ok();
    assert_eq!(points["points"][0]["vector"], json!([7.0]));
}

#[test]
fn with_a_witness_required_an_operator_can_do_without_one_that_is_gone_for_good() {
    let mut cluster = Cluster::up(3);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    cluster.kill(2).unwrap();
    let turn_on = || http.send("PUT", "/v1/cluster/settings", r#"{"require_witness": true}"#);
    turn_on().fails(504, "until server 2 has saved it");
    assert_eq!(http.get("/v1/cluster").ok()["settings"]["require_witness"], json!(true));

    cluster.kill(1).unwrap();
    cluster.launch(1).unwrap();
    await_warning(&cluster, 0, "server 1 takes no part until server 2");
    await_warning(&cluster, 0, "`trellis end-wait 1 --without 2`");
    http.send("POST", "/v1/servers/1/end-wait", r#"{"without": [2]}"#)
        .fails(400, "this is server 0");
    succeed(&mut trellis(["end-wait", "1", "--without", "2", "--url", cluster.url(0)]));
    eventually("a write is saved", || is_saved(&http, 7));
}

#[test]
fn a_flag_that_a_command_has_replaced_names_that_command() {
    fail(&mut trellis(["serve", "--revive"]), "`trellis revive`");
    fail(&mut trellis(["serve", "--without-witness", "1,2"]), "`trellis end-wait`");
}
