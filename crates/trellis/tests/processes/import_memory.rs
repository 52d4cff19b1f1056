//! An import keeps within `--memory`, or is refused.

use bytesize::ByteSize;
use serde_json::json;
use trellis_local::ClusterOptions;

use crate::harness::{BINARY, Cluster, Vectors, eventually, fail, scratch_dir, trellis};
use crate::peaks::{assert_within, peak_mib_of};
use crate::recovery::Manual;

fn cluster(servers: usize, memory_mib: u64) -> Cluster {
    let memory = Some(ByteSize::mib(memory_mib));
    Cluster::up_as(ClusterOptions { memory, ..ClusterOptions::new(BINARY, servers) })
}

pub fn peak_mib(cluster: &Cluster) -> u64 {
    peak_mib_of(cluster.servers()[0].pid)
}

#[test]
fn an_import_that_would_not_fit_is_refused_and_leaves_its_name_free() {
    let cluster = cluster(1, 128);
    let file = cluster.path("large.fbin");
    std::fs::write(&file, Vectors { dim: 1, values: vec![1.0; 700_000] }.fbin()).unwrap();
    fail(cluster.command("import", "c").arg(file), "would not fit in memory");
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    cluster.http(0).save("c", [(1, &[1.0][..])]);
}

#[test]
fn a_small_import_leaves_the_cache_of_another_collection_alone() {
    let cluster = cluster(1, 1024);
    let (http, stored) = (cluster.http(0), Vectors::base(20_000, 96));
    cluster.import("old", &stored, &[]);
    let search_and_count_reads = || {
        stored.rows().take(20).for_each(|(_, row)| drop(http.search("old", row, 10)));
        let metrics = http.get("/metrics").text;
        let reads = metrics.lines().find(|line| line.starts_with("trellis_block_reads_total"));
        reads.unwrap().to_owned()
    };
    let mut reads = String::new();
    eventually("all is cached", || {
        std::mem::replace(&mut reads, search_and_count_reads()) == reads
    });
    std::thread::scope(|scope| {
        let import = scope.spawn(|| cluster.import("new", &Vectors::base(2000, 96), &[]));
        while !import.is_finished() {
            assert_eq!(search_and_count_reads(), reads);
        }
    });
}

#[test]
fn a_cell_of_equal_rows_is_imported_without_being_held_whole() {
    const MEMORY_MIB: u64 = 192;
    let cluster = cluster(1, MEMORY_MIB);
    let mut vectors = Vectors::base(2000, 96);
    vectors.values.resize(300_000 * 96, 0.0);
    cluster.import("c", &vectors, &[]);
    assert_within(peak_mib(&cluster), MEMORY_MIB);
    assert_eq!(cluster.check("c")["live"], 300_000);
}

/// The rows are few, but their slabs are larger than the memory in the forms that build them.
#[test]
fn building_long_vectors_keeps_within_the_smallest_memory() {
    let cluster = cluster(1, 128);
    cluster.import("c", &Vectors { dim: 4096, values: vec![1.0; 6000 * 4096] }, &[]);
    assert_within(peak_mib(&cluster), 128);
}

/// These rows take 76 MiB, and a busy server needs over 50 beside them.
#[test]
fn a_small_server_keeps_back_the_memory_that_its_work_needs() {
    let cluster = cluster(1, 128);
    let file = cluster.path("large.fbin");
    std::fs::write(&file, Vectors { dim: 1, values: vec![1.0; 900_000] }.fbin()).unwrap();
    fail(cluster.command("import", "c").arg(file), "would not fit in memory");
}

/// The replicas take 76 MiB, as an older build let them on a server of 128.
#[test]
fn a_server_that_is_over_its_mark_takes_overwrites_and_deletes_but_no_new_ids() {
    let mut cluster = cluster(1, 512);
    cluster.import("c", &Vectors { dim: 1, values: vec![1.0; 900_000] }, &[]);
    let http = cluster.http(0);
    http.create("more", json!({"dim": 1})).ok();
    http.save("more", [(1, &[1.0][..])]);
    cluster.kill(0).unwrap();
    let _smaller = Manual::start(&cluster, 0, &["--memory", "128MiB", "--alone"]);
    eventually("it is full", || http.get("/v1/cluster").text.contains("has no memory"));
    let upsert = |id: u64| {
        http.post("more", "upsert", json!({"points": [{"id": id, "vector": [2.0]}]})).text
    };
    eventually("an overwrite is saved", || upsert(1).contains("saved"));
    eventually("a new id is refused", || upsert(2).contains("no memory"));
    eventually("a delete is saved", || {
        http.post("more", "delete", json!({"ids": [1]})).text.contains("saved")
    });
    eventually("the deleted id is refused", || upsert(1).contains("no memory"));
}

/// The replicas take over 80 MiB, as an older build let them on a server of 128. Its start alone takes
/// about 140, unless the long vectors were all in a checkpoint.
#[test]
#[should_panic(expected = "known issue H13")]
fn known_issue_h13_a_server_that_an_older_build_overfilled_keeps_within_its_memory() {
    let mut cluster = cluster(1, 512);
    cluster.import("c", &Vectors { dim: 1, values: vec![1.0; 900_000] }, &[]);
    let http = cluster.http(0);
    http.create("more", json!({"dim": 4096})).ok();
    let upsert = |batch: u64| {
        let point = |id: u64| json!({"id": id, "vector": vec![id % 9; 4096]});
        let points = Vec::from_iter((50 * batch..50 * (batch + 1)).map(point));
        http.post("more", "upsert", json!({"points": points}));
    };
    (0..40).for_each(upsert);
    cluster.kill(0).unwrap();
    let smaller = Manual::start(&cluster, 0, &["--memory", "128MiB", "--alone"]);
    // Otherwise the peak comes with a checkpoint, which overwrites bring about.
    for round in (0..100).take_while(|_| peak_mib_of(smaller.pid()) <= 128) {
        std::thread::scope(|scope| {
            (0..8).for_each(|at| drop(scope.spawn(move || upsert(round % 5 * 8 + at))));
        });
    }
    let peak_mib = peak_mib_of(smaller.pid());
    assert!(peak_mib <= 128, "known issue H13: the server took {peak_mib} MiB");
}

/// Each batch is just too small to need a claim.
#[test]
#[ignore = "the peak depends on timing, so a run may miss it"]
#[should_panic(expected = "known issue H13")]
fn known_issue_h13_upserts_are_refused_before_a_small_server_exceeds_its_memory() {
    let cluster = cluster(1, 128);
    cluster.import("c", &Vectors { dim: 1, values: vec![1.0; 500_000] }, &[]);
    let http = cluster.http(0);
    http.create("more", json!({"dim": 4096})).ok();
    let ids = |batch: u64| Vec::from_iter(350 * batch..350 * (batch + 1));
    let is_refused = |batch: u64| {
        let point = |id: u64| json!({"id": id, "vector": vec![id % 9; 4096]});
        let points = Vec::from_iter(ids(batch).into_iter().map(point));
        http.post("more", "upsert", json!({"points": points})).text.contains("no memory")
    };
    assert!((0..30).any(is_refused), "the server took {} MiB", peak_mib(&cluster));
    for _ in (0..30).take_while(|_| peak_mib(&cluster) <= 128) {
        std::thread::scope(|scope| {
            (0..6).for_each(|at| drop(scope.spawn(move || is_refused(at % 3))));
            http.post("more", "get", json!({"ids": ids(0)}));
        });
    }
    let peak_mib = peak_mib(&cluster);
    assert!(peak_mib <= 128, "known issue H13: the server took {peak_mib} MiB");
}

#[test]
fn ordinary_upserts_keep_the_smallest_server_within_its_memory() {
    let cluster = cluster(1, 128);
    cluster.import("c", &Vectors { dim: 1, values: vec![1.0; 380_000] }, &[]);
    // This forgets the import's peak, on kernels that allow it.
    _ = std::fs::write(format!("/proc/{}/clear_refs", cluster.servers()[0].pid), "5");
    let (http, vectors) = (cluster.http(0), Vectors::base(10_000, 96));
    http.create("more", json!({"dim": 96})).ok();
    let points = vectors.rows().map(|(id, vector)| json!({"id": id, "vector": vector}));
    for points in Vec::from_iter(points).chunks(1000) {
        http.post("more", "upsert", json!({"points": points}));
    }
    assert_within(peak_mib(&cluster), 128);
}

/// These rows fit only if the work on them takes no room.
#[test]
fn an_import_leaves_room_for_the_work_on_long_vectors() {
    const LONG_DIM: u32 = 4096;
    const ROWS: u32 = 20_000;
    let memory = Some(bytesize::ByteSize::mib(128));
    let cluster = Cluster::up_as(ClusterOptions { memory, ..ClusterOptions::new(BINARY, 1) });
    let path = cluster.path("long.fbin");
    std::fs::write(&path, [ROWS, LONG_DIM].map(u32::to_le_bytes).concat()).unwrap();
    let file = std::fs::OpenOptions::new().write(true).open(&path).unwrap();
    file.set_len(8 + 4 * u64::from(ROWS * LONG_DIM)).unwrap();
    fail(cluster.command("import", "c").arg(path), "would not fit in memory");
}

#[test]
fn a_server_does_not_start_with_less_memory_than_it_can_keep_within() {
    let dir = scratch_dir();
    fail(trellis(["serve", "--memory=127MiB", "--data=d"]).current_dir(&dir), "at least 128 MiB");
}
