//! Collections with very large or very small numbers.

use std::fs::File;

use serde_json::json;
use trellis::files::Export;
use trellis_api::proto::RoutesRequest;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_client::CollectionSettings;

use crate::harness::*;

const ROWS: u64 = 12_000;
const DIM: usize = 16;

/// Saves rows as a client should: on a slow machine, writes that outrun linking are refused, and
/// are then sent again. Any other outcome is a failure.
fn save_at_the_pace_of_linking(http: &Http, rows: &[(u64, &[f32])]) {
    for batch in rows.chunks(250) {
        let mut points =
            Vec::from_iter(batch.iter().map(|(id, row)| json!({"id": id, "vector": row})));
        eventually("a batch is saved", || {
            let reply = http.post("timed", "upsert", json!({"points": points})).ok();
            let results = reply["results"].as_array().unwrap();
            assert_eq!(results.len(), points.len());
            let unsaved = Vec::from_iter(results.iter().filter(|of| of["outcome"] != "saved"));
            for result in &unsaved {
                let reason = result["reason"].as_str().unwrap_or_default();
                let is_overload = reason.contains("faster than they can be indexed");
                assert!(result["outcome"] == "refused" && is_overload, "{result}");
            }
            points.retain(|point| unsaved.iter().any(|result| result["id"] == point["id"]));
            points.is_empty()
        });
    }
}

#[test]
fn upserts_with_a_large_coordinate_are_found_cheaply_before_and_after_growth_and_a_restart() {
    let mut cluster = Cluster::up(4);
    let (http, mut vectors) = (cluster.http(0), Vectors::base(ROWS, DIM));
    for (id, row) in vectors.values.chunks_mut(DIM).enumerate() {
        row[DIM - 1] = [1.5e9, 1.6e9, 1.8e9][id * 3 / ROWS as usize];
    }
    let assert_found = |cluster: &Cluster, rows: u64| {
        let mut reads = 0;
        for id in (0..rows).step_by(rows as usize / 50) {
            let search = json!({"vector": vectors.row(id), "deadline_ms": 20_000, "trace": true});
            let reply = cluster.http(id as usize % 4).post("timed", "search", search).ok();
            assert!(reply["partial"] == false && hit_ids(&reply)[0] == id, "{id}: {reply}");
            reads += reply["trace"]["cache_hits"].as_u64().unwrap();
            reads += reply["trace"]["reads"].as_u64().unwrap();
        }
        reads / 50
    };
    http.create("timed", json!({"dim": DIM})).ok();
    let rows = Vec::from_iter(vectors.rows());
    save_at_the_pace_of_linking(&http, &rows[..500]);
    assert_found(&cluster, 500);
    save_at_the_pace_of_linking(&http, &rows[500..]);
    assert_found(&cluster, ROWS);
    eventually("it has been divided", || {
        let collection = http.describe("timed").ok();
        collection["partitions"] != 1 && collection["rebalancing"] == false
    });

    // A clean stop puts the records on disk, where reading them is counted.
    cluster.down().unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.check("timed")["live"], ROWS);
    assert!(assert_found(&cluster, ROWS) < 300);
}

#[test]
fn a_backup_is_restored_though_it_holds_vectors_that_are_too_short_to_be_new() {
    let cluster = Cluster::up(1);
    let mut vectors = Vectors::base(1000, DIM);
    vectors.values[500 * DIM..].iter_mut().for_each(|x| *x *= 1e-25);
    let file = cluster.path("new.fbin");
    std::fs::write(&file, vectors.fbin()).unwrap();
    fail(cluster.command("import", "tiny").arg(file), "id 500: the vector is shorter than 1e-20");

    let file = cluster.path("backup.parquet");
    let settings = CollectionSettings::new(DIM as u32);
    let mut export = Export::new(File::create_new(&file).unwrap(), &settings, false).unwrap();
    vectors.rows().for_each(|(id, row)| {
        export
            .push(trellis_client::StoredPoint { id, vector: (row).to_vec(), ..Default::default() })
            .unwrap()
    });
    export.finish().unwrap();
    succeed(cluster.command("import", "tiny").arg(file));
    for (id, row) in vectors.rows().step_by(25) {
        assert_eq!(hit_ids(&cluster.http(0).search("tiny", row, 10))[0], id);
    }
}

#[tokio::test]
async fn a_client_is_sent_no_router_that_it_is_too_old_to_read() {
    let cluster = Cluster::up(1);
    let mut vectors = Vectors::base(1000, DIM);
    cluster.import("plain", &vectors, &[]);
    vectors.values.iter_mut().step_by(DIM).for_each(|x| *x = 1.7e9);
    cluster.import("timed", &vectors, &[]);
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    for (name, format, has_map) in
        [("plain", 6, false), ("plain", 7, true), ("timed", 0, false), ("timed", 7, true)]
    {
        let request = RoutesRequest { collection: name.into(), format, ..Default::default() };
        let routes = stub.get_routes(request).await.unwrap().into_inner();
        assert_eq!(routes.map.is_some(), has_map, "{name} in format {format}");
    }
}
