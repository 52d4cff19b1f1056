//! Importing files, and searching what was imported.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use serde_json::json;
use trellis_client::{Client, ImportOptions, Metric, RowSource, Rows, SourceError};
use trellis_standin::{distance, exact_neighbours};

use crate::harness::{Cluster, PATIENT_MS, Vectors, eventually, fail, hit_ids, succeed};

#[test]
fn each_format_gives_a_collection_with_its_own_vectors_and_ids() {
    let cluster = Cluster::up(3);
    let [fbin, npy, parquet] = [8, 12, 20].map(|dim| Vectors::base(2500, dim));
    let files = [
        ("fbin", &fbin, fbin.fbin(), 0),
        ("npy", &npy, npy.npy(), 0),
        ("parquet", &parquet, parquet.parquet(|row| row + (1 << 40)), 1 << 40),
    ];
    for (format, _, bytes, _) in &files {
        let path = cluster.path(&format!("vectors.{format}"));
        fs::write(&path, bytes).unwrap();
        succeed(cluster.command("import", format).arg(path));
    }

    let http = cluster.http(2);
    for (collection, vectors, _, first_id) in files {
        let described = http.describe(collection).ok();
        assert_eq!((&described["dim"], &described["count"]), (&json!(vectors.dim), &json!(2500)));
        let got = http.post(collection, "get", json!({"ids": [first_id + 2499]})).ok();
        let got: Vec<f32> = serde_json::from_value(got["points"][0]["vector"].clone()).unwrap();
        assert_eq!(got, vectors.row(2499));
        assert_eq!(hit_ids(&http.search(collection, vectors.row(77), 1)), [first_id + 77]);
    }
}

#[test]
fn no_parquet_column_is_left_out_unless_a_flag_says_so() {
    let cluster = Cluster::up(1);
    let vectors = Vectors::base(100, 8);
    let file = cluster.path("vectors.parquet");
    let import = |name: &str, columns: &[&str], flags: &[&str]| {
        fs::write(&file, vectors.parquet_with(columns, |row| row + 1000)).unwrap();
        let mut command = cluster.command("import", name);
        command.arg(&file).args(flags);
        command
    };
    let http = cluster.http(0);
    for (columns, flags, reason) in [
        (&["id", "price"][..], &[][..], "`price` would be left out"),
        (&["id", "ids"], &[], "`ids` would be left out"),
        (&["id", "price", "size"], &["--ignore-column=price"], "`size` would be left out"),
        (&["id"], &["--ignore-column=prize"], "no column `prize`"),
        (&["photo"], &[], "--id-column"),
        (&["photo"], &["--ignore-other-columns"], "--id-column"),
        (&["id"], &["--ignore-column=id"], "--row-ids"),
        (&["photo"], &["--row-ids"], "`photo` would be left out"),
    ] {
        fail(&mut import("c", columns, flags), reason);
        http.describe("c").fails(404, "no collection");
    }
    for (name, columns, flags, first_id) in [
        ("named", &["photo"][..], &["--id-column=photo"][..], 1000),
        ("listed", &["price", "id", "size"], &["--ignore-column=price,size"], 1000),
        ("others", &["id", "photo"], &["--id-column=photo", "--ignore-other-columns"], 1000),
        ("numbered", &["id"], &["--row-ids"], 0),
        ("bare", &[], &[], 0),
    ] {
        succeed(&mut import(name, columns, flags));
        assert_eq!(hit_ids(&http.search(name, vectors.row(7), 1)), [first_id + 7], "{name}");
    }
}

#[test]
fn the_first_searches_after_an_import_find_its_records_in_the_cache() {
    let (cluster, vectors) = (Cluster::up(3), Vectors::base(5000, 96));
    cluster.import("c", &vectors, &[]);
    for row in 0..30 {
        let reply = cluster.http(row as usize % 3).search("c", vectors.row(row), 10);
        assert_eq!(reply["trace"]["reads"], 0, "search {row}");
    }
}

#[test]
fn one_graph_over_six_servers_finds_what_it_holds_and_hands_searches_off() {
    let cluster = Cluster::up(6);
    let vectors = Vectors::base(30_000, 96);
    cluster.import("c", &vectors, &[]);
    let report = cluster.check("c");
    assert_eq!(report["live"], 30_000);
    assert!(report["cross_edges"].as_u64() > Some(0), "{report}");

    let servers = [0, 1, 2, 3, 4, 5].map(|server| cluster.http(server));
    let mut handoffs = 0;
    for ((id, vector), http) in vectors.rows().step_by(37).zip(servers.iter().cycle()) {
        let reply = http.search("c", vector, 10);
        assert_eq!(reply["hits"][0], json!({"id": id, "distance": 0.0}));
        let trace = &reply["trace"];
        assert_eq!(trace["handoffs"], trace["servers"].as_array().unwrap().len() - 1);
        assert!(trace["steps"].as_u64() > Some(0) && trace["reads"].is_u64(), "{trace}");
        handoffs += trace["handoffs"].as_u64().unwrap();
    }
    assert!(handoffs > 0);
}

#[test]
fn every_metric_and_datatype_reaches_the_target_recall_with_true_distances() {
    let cluster = Cluster::up(4);
    let vectors = Vectors::base(12_000, 32);
    let queries = Vectors::queries(300, 32);
    for (name, metric, datatype, tolerance) in [
        ("l2", Metric::L2, "f32", 1e-5),
        ("l2", Metric::L2, "f16", 1e-2),
        ("cosine", Metric::Cosine, "f32", 1e-5),
        ("dot", Metric::Dot, "f32", 1e-5),
    ] {
        let collection = format!("{name}-{datatype}");
        cluster.import(&collection, &vectors, &["--metric", name, "--datatype", datatype]);
        let truth = exact_neighbours(metric, 32, &vectors.values, &queries.values, 10);
        let (http, mut found) = (cluster.http(3), 0);
        for ((_, query), truth) in queries.rows().zip(&truth) {
            let reply = http.search(&collection, query, 10);
            let ids = hit_ids(&reply);
            let told: Vec<f64> =
                (0..10).map(|i| reply["hits"][i]["distance"].as_f64().unwrap()).collect();
            assert!(told.is_sorted() && BTreeSet::from_iter(&ids).len() == 10, "{reply}");
            for (&id, told) in ids.iter().zip(told) {
                let exact = f64::from(distance(metric, query, vectors.row(id)));
                assert!(
                    (told - exact).abs() <= tolerance * (1.0 + exact.abs()),
                    "{collection}: {reply}"
                );
            }
            found += truth.iter().filter(|neighbour| ids.contains(&neighbour.id)).count();
        }
        let recall = found as f64 / 3000.0;
        assert!(recall >= 0.95, "{collection}: recall is {recall}");
    }
}

#[test]
fn thousands_of_duplicates_are_all_reachable_and_hide_nothing_else() {
    let cluster = Cluster::up(4);
    let mut vectors = Vectors::base(6000, 16);
    let copied = vectors.row(0).to_vec();
    vectors.values.extend(copied.repeat(5000));
    cluster.import("c", &vectors, &[]);
    assert_eq!(cluster.check("c")["live"], 11_000);

    let http = cluster.http(1);
    let copies = BTreeSet::from_iter(hit_ids(&http.search("c", &copied, 1000)));
    assert_eq!(copies.len(), 1000);
    assert!(copies.iter().all(|&id| id == 0 || id >= 6000));
    for (id, vector) in vectors.rows().take(6000).skip(1).step_by(13) {
        assert_eq!(hit_ids(&http.search("c", vector, 1)), [id]);
    }
}

/// A source that gives its sample and its first rows, and then notifies `stalled` and blocks.
struct Stalling {
    vectors: Vectors,
    stalled: tokio::sync::Notify,
    release: Mutex<mpsc::Receiver<()>>,
}

impl RowSource for Stalling {
    fn dim(&self) -> usize {
        self.vectors.dim
    }

    fn len(&self) -> u64 {
        4000
    }

    fn batch_rows(&self) -> u64 {
        100
    }

    fn sample(&self, count: u64) -> Result<Rows, SourceError> {
        self.read(0..count.min(3000))
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        if range.end == self.len() {
            self.stalled.notify_one();
            self.release.lock().recv()?;
        }
        let vectors = range.clone().flat_map(|row| self.vectors.row(row)).copied().collect();
        Ok(Rows { ids: range.collect(), vectors })
    }
}

#[test]
fn an_interrupted_import_is_never_visible_and_can_be_done_again() {
    let cluster = Cluster::up(3);
    let (_release, release) = mpsc::channel();
    let source = Arc::new(Stalling {
        vectors: Vectors::base(4000, 8),
        stalled: Default::default(),
        release: release.into(),
    });
    let invisible = || {
        for http in [0, 1, 2].map(|server| cluster.http(server)) {
            http.describe("c").fails(404, "no collection");
            let search = json!({"vector": source.vectors.row(0), "deadline_ms": PATIENT_MS});
            http.post("c", "search", search).fails(404, "no collection");
            assert_eq!(http.get("/v1/cluster").ok()["partitions"], json!([]));
        }
    };

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(cluster.url(0))).unwrap();
    let mut import = Box::pin(client.import("c", ImportOptions::default(), source.clone(), |_| ()));
    runtime.block_on(async {
        tokio::select! {
            ended = &mut import => panic!("it ended without its last rows: {ended:?}"),
            () = source.stalled.notified() => invisible(),
        }
    });
    // This is like killing the importer: its connections close without the import being cancelled.
    runtime.shutdown_background();
    invisible();

    fs::write(cluster.path("c.fbin"), source.vectors.fbin()).unwrap();
    let mut again = cluster.command("import", "c");
    again.arg(cluster.path("c.fbin"));
    eventually("the name is free again", || again.output().unwrap().status.success());
    assert_eq!(cluster.check("c")["live"], 4000);
}
