//! `trellis bench` against real servers: the main job, freshness rounds, the causes of bursts, and
//! that it notices a cluster which gives wrong answers.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use trellis_standin::DIM;

use crate::harness::{Cluster, PATIENT_MS, Vectors, eventually, fail, json, succeed, trellis};

const ROWS: u64 = 12_000;

fn bench(cluster: &Cluster, words: &str) -> Command {
    let mut command = trellis(["bench", "--json"]);
    command.args(words.split(' ')).args(["--url", cluster.url(0)]);
    command.arg("--state").arg(cluster.path("bench.json"));
    if !words.starts_with("load") {
        command.args(["--deadline-ms", &PATIENT_MS.to_string()]);
    }
    command
}

fn report(cluster: &Cluster, words: &str) -> Value {
    json(&succeed(&mut bench(cluster, words)))
}

fn loaded(servers: usize) -> Cluster {
    let cluster = Cluster::up(servers);
    assert_eq!(report(&cluster, &format!("load --rows {ROWS} --seed 9"))["rows"], ROWS);
    cluster
}

#[track_caller]
fn assert_recall_and_no_wrong_answer(report: &Value) {
    assert!(report["recall"]["mean"].as_f64().unwrap() >= 0.95, "{report}");
    assert_eq!(report["wrong_answers"]["count"], 0, "{report}");
}

#[test]
fn the_main_job_keeps_its_recall_and_a_second_run_carries_on_from_the_first() {
    let cluster = loaded(4);
    for traffic in ["even", "skewed"] {
        let load = "--rate 400 --inserts 200 --deletes 100 --warm-up 0 --seconds 2";
        let report = report(&cluster, &format!("run {load} --traffic {traffic}"));
        assert_recall_and_no_wrong_answer(&report);
        assert_eq!(report["searches"]["sent"], 800, "{report}");
        assert_eq!(report["writes"]["saved"], 600, "{report}");
    }
    assert_eq!(cluster.check("bench")["live"], ROWS + 2 * (400 - 200));
}

#[test]
fn an_assistant_sends_half_of_the_searches_and_all_are_counted() {
    let cluster = loaded(3);
    let mut assist =
        trellis(["bench", "assist", "--listen", "127.0.0.1:0", "--url", cluster.url(0)]);
    let mut assistant = assist.stdout(Stdio::piped()).spawn().unwrap();
    let greeting =
        BufReader::new(assistant.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let address = greeting.rsplit(' ').next().unwrap();
    let words = format!("run --rate 400 --warm-up 0 --seconds 1 --assistants {address}");
    let output = bench(&cluster, &words).output().unwrap();
    assistant.kill().unwrap();
    assistant.wait().unwrap();

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_recall_and_no_wrong_answer(&report);
    assert_eq!(report["searches"]["sent"], 400, "{report}");
    assert_eq!(report["recall"]["samples"], 200, "{report}");
}

#[test]
fn senders_on_different_servers_share_a_planned_import_whose_replies_are_scored_afterwards() {
    let cluster = Cluster::up(3);
    let (plan, replies) = (cluster.path("plan"), cluster.path("replies"));
    let data = ["--rows", "12k", "--seed", "9"];
    succeed(trellis(["bench", "plan", "--servers", "3", "--out"]).arg(&plan).args(data));
    let senders = [0, 1, 2].map(|at| {
        let mut load = trellis(["bench", "load", "--url", cluster.url(at), "--state"]);
        load.arg(cluster.path(["bench.json", "second", "third"][at])).args(data);
        load.args(["--sender", &format!("{}/3", at + 1)]);
        load.args((at == 1).then(|| format!("--plan={}", plan.display()))).spawn().unwrap()
    });
    assert_eq!(senders.map(|mut sender| sender.wait().unwrap().success()), [true; 3]);
    assert_eq!(cluster.check("bench")["live"], ROWS);

    std::fs::create_dir(&replies).unwrap();
    let words =
        format!("run --rate 400 --warm-up 0 --seconds 1 --save-replies {}", replies.display());
    (0..2).for_each(|_| assert!(report(&cluster, &words)["recall"].is_null()));
    let files = std::fs::read_dir(&replies).unwrap().map(|file| file.unwrap().path());
    let scores = json(&succeed(trellis(["bench", "score", "--json"]).args(files)));
    for score in [&scores[0], &scores[1]] {
        assert_recall_and_no_wrong_answer(score);
        assert_eq!(score["recall"]["samples"], 400);
    }
}

#[test]
fn every_echo_returns_after_as_many_hand_offs_as_were_asked_for() {
    let mut ports = trellis_local::Ports::default();
    let free = ports.consecutive(None, 2).unwrap();
    let addresses = [0, 1].map(|relay| format!("127.0.0.1:{}", free[relay]));
    let all = addresses.join(",");
    let relays = addresses.map(|address| {
        let mut relay = trellis(["bench", "relay", "--listen", &address, "--relays", &all]);
        let mut relay = relay.stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(relay.stdout.take().unwrap()).lines().next();
        relay
    });
    let load = "bench echo --json --rate 2000 --seconds 1 --handoffs 1.5 --relays".split(' ');
    let output = trellis(load).arg(&all).output().unwrap();
    for mut relay in relays {
        relay.kill().and_then(|()| relay.wait()).unwrap();
    }
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["sent"], &report["lost"]), (&json!(2000), &json!(0)));
    assert!((1.3..1.7).contains(&report["handoffs"].as_f64().unwrap()), "{report}");
}

/// Runs searches, and freezes a process for two seconds once they reach the second server. Returns
/// the report. Only a search that takes half a second is slow, so a busy machine makes few bursts.
fn report_of_a_freeze(cluster: &Cluster, victim: impl Fn(&Child) -> u32) -> Value {
    let load = "--rate 300 --inserts 0 --deletes 0 --warm-up 0 --seconds 8 --p99-ms 500";
    let run = bench(cluster, &format!("run {load}")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("searches arrive", || {
        cluster.http(0).get("/v1/cluster").ok()["servers"][1]["searches"].as_u64() > Some(10)
    });
    let victim = Pid::from_raw(victim(&run) as i32).unwrap();
    kill_process(victim, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    kill_process(victim, Signal::CONT).unwrap();
    serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap()
}

/// A starved machine makes bursts of its own, which may be larger. So this passes over those that
/// are put down to a lack of cores, and checks that the one it takes had a stall as long as the freeze.
fn cause_of_the_largest_burst(report: &Value) -> &Value {
    let bursts = report["bursts"]["each"].as_array().unwrap().iter();
    let bursts = bursts.filter(|burst| burst["cause"]["kind"] != "no_core");
    let largest = bursts.max_by_key(|burst| burst["searches"].as_u64()).expect("a burst");
    assert!(largest["stall_ms"].as_f64() > Some(1500.0), "{report}");
    &largest["cause"]
}

/// Among three servers the client would turn away before there was a burst. Of two, each needs the
/// other for its leases, so the searches of both are held up.
#[test]
fn the_burst_that_a_frozen_server_causes_is_put_down_to_it() {
    let cluster = loaded(2);
    let frozen = &cluster.servers()[1];
    let report = report_of_a_freeze(&cluster, |_| frozen.pid);
    let cause = json!({"kind": "paused", "server": frozen.id, "activity": null});
    assert_eq!(cause_of_the_largest_burst(&report), &cause, "{report}");

    let (times, minute) = (&report["times_per_search"], &report["minutes"][0]);
    assert!(times["threads"]["search"]["user_us"].as_f64() > Some(0.0), "{report}");
    assert!(times["parts_us"]["walk"].as_f64() > Some(0.0), "{report}");
    assert_eq!((&minute["sent"], &minute["threads"]), (&json!(2400), &times["threads"]));
}

/// Freezing the generator freezes its probes of the cores too, as a pause of its machine would.
#[test]
fn the_burst_that_a_pause_of_the_generators_machine_causes_is_put_down_to_no_server() {
    let report = report_of_a_freeze(&loaded(3), Child::id);
    let cause = json!({"kind": "machine_pause", "server": null, "activity": null});
    assert_eq!(cause_of_the_largest_burst(&report), &cause, "{report}");
    for lateness in ["lateness_ms", "reading_lateness_ms"] {
        assert!(report["generator"][lateness]["max"].as_f64() > Some(500.0), "{report}");
    }
}

#[test]
fn no_freshness_round_misses_a_saved_vector_or_returns_a_stale_one() {
    let cluster = loaded(4);
    let rounds = report(&cluster, "freshness --rounds 300 --rate 300 --warm-up 0");
    assert_eq!((&rounds["completed"], &rounds["wrong_answers"]["count"]), (&json!(300), &json!(0)));
    assert_eq!(rounds["background"]["wrong_answers"]["count"], 0, "{rounds}");
    cluster.check("bench");
}

#[test]
fn a_run_that_is_killed_leaves_the_next_one_a_known_live_set() {
    let cluster = loaded(3);
    let mut run = bench(&cluster, "run --rate 100 --inserts 300 --deletes 150 --seconds 600");
    let mut run = run.stdout(Stdio::null()).spawn().unwrap();
    let http = cluster.http(1);
    eventually("the run has written", || {
        http.describe("bench").ok()["count"].as_u64().unwrap() > ROWS + 100
    });
    run.kill().unwrap();
    run.wait().unwrap();
    assert_recall_and_no_wrong_answer(&report(&cluster, "recall --count 1000"));
}

#[test]
fn answers_that_hold_an_id_which_was_never_written_fail_the_run() {
    let cluster = Cluster::up(1);
    report(&cluster, "load --rows 9");
    cluster.http(0).save("bench", [(777, Vectors::queries(1, DIM).row(0))]);
    fail(&mut bench(&cluster, "recall --count 10"), "NeverWritten { id: 777 }");
}

#[test]
fn any_imported_file_can_be_scored_but_not_mistaken_for_the_stand_in() {
    let cluster = Cluster::up(1);
    cluster.import("bench", &Vectors::base(3000, DIM), &["--metric", "cosine"]);
    fail(&mut bench(&cluster, "recall --seed 2"), "id 0 has another vector");

    let queries = cluster.path("queries.fbin");
    std::fs::write(&queries, Vectors::queries(500, DIM).fbin()).unwrap();
    let mut recall = bench(&cluster, "recall --beam 300");
    recall.arg("--base").arg(cluster.path("bench.fbin")).arg("--queries").arg(queries);
    assert_recall_and_no_wrong_answer(&json(&succeed(&mut recall)));
}
