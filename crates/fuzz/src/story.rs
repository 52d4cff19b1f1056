//! The workload of the fuzzed cluster. An import and some writes run once, to fill the disks. Then
//! each input gets a restart and every kind of request.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand, Settings};
use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_node::{Operation, Reply, Request, Write, WritePathReply};
use trellis_replica::complete_first_checkpoint;
use trellis_store::{Blobs, Disk, Manifest, MemoryDisk};
use trellis_types::format;
use trellis_types::{CollectionId, Datatype, Metric, Schema, ServerId};

use crate::cluster::Cluster;

pub const SCHEMA: Schema = Schema { dim: 4, metric: Metric::L2, datatype: Datatype::F32 };
pub const SHAPE: Shape = Shape { cells: 6, partitions: 3 };
pub const ROWS: u64 = 90;
const SERVERS: usize = 4;
const COLLECTION: CollectionId = CollectionId(1);
const SECOND: Duration = Duration::from_secs(1);

pub fn vector(seed: u64) -> Vec<f32> {
    crc32fast::hash(&seed.to_le_bytes()).to_le_bytes().map(f32::from).to_vec()
}

pub fn rows() -> (Vec<u64>, Vec<f32>) {
    ((0..ROWS).collect(), (0..ROWS).flat_map(vector).collect())
}

/// The disks of a cluster that was stopped in the middle of its work.
pub fn used_disks() -> Vec<MemoryDisk> {
    static DISKS: LazyLock<Vec<MemoryDisk>> = LazyLock::new(|| {
        let disks = first_boot();
        // Checks that the workload succeeds with no edits. Otherwise the targets would fuzz
        // nothing.
        let copies = Vec::from_iter(disks.iter().map(MemoryDisk::copy));
        let mut leave = ignore;
        let mut cluster = Cluster::start(&copies, &mut leave);
        go_on(&mut cluster);
        assert_eq!(cluster.full_answers, 2 * SERVERS);
        let last = cluster.replies.last();
        assert!(
            matches!(last, Some(Reply::Operated(WritePathReply::Report(report))) if report.live > 0),
            "{last:?}"
        );
        disks
    });
    DISKS.iter().map(MemoryDisk::copy).collect()
}

pub fn ignore(_: crate::cluster::Plane, _: &mut Vec<u8>) {}

/// Sends every kind of request to a restarted cluster, so that it uses all of the state that it has
/// loaded.
pub fn go_on(cluster: &mut Cluster) {
    let (collection, timeout) = (COLLECTION, SECOND);
    cluster.run_for(2 * SECOND);
    for server in 0..SERVERS {
        write(cluster, server, 100 + server as u64);
        cluster.request(
            server,
            Request::Operate(
                collection,
                Operation::Get(vec![1.into(), 50.into(), 89.into(), 999.into()]),
                timeout,
            ),
        );
        for k in [1, 10] {
            let (vector, deadline) = (vector(server as u64), SECOND / 4);
            let search = trellis_search::EngineRequest::new(collection, vector, k, deadline);
            cluster.search(server, search);
        }
    }
    cluster.request(1, Request::Status);
    cluster.request(2, Request::Create(settings("other")));
    cluster.run_for(SECOND / 2);
    cluster.request(0, Request::Operate(collection, Operation::Check, 2 * SECOND));
    cluster.run_for(2 * SECOND);
}

fn first_boot() -> Vec<MemoryDisk> {
    let disks = Vec::from_iter((0..SERVERS).map(|_| MemoryDisk::new()));
    trellis_node::init(&(Arc::new(disks[0].clone()) as _)).expect("a new disk");
    let mut leave = ignore;
    let mut cluster = Cluster::start(&disks, &mut leave);
    cluster.run_for(5 * SECOND);
    import(&mut cluster, &disks);
    for round in 0..30 {
        write(&mut cluster, 0, round);
        cluster.run_for(SECOND / 20);
    }
    disks.iter().map(MemoryDisk::copy).collect()
}

/// Inserts, overwrites and deletes.
fn write(cluster: &mut Cluster, server: usize, round: u64) {
    let upsert = |id: u64| Write::upsert(id.into(), vector(1000 * round + id));
    let writes = vec![
        upsert(ROWS + round),
        upsert(round % 7),
        Write::Delete { id: (10 + round % 70).into() },
    ];
    cluster.request(server, Request::Operate(COLLECTION, Operation::Write(writes), SECOND));
}

fn settings(name: &str) -> Settings {
    Settings {
        name: name.into(),
        schema: SCHEMA,
        target_recall: 0.95,
        point_schema: Default::default(),
    }
}

fn import(cluster: &mut Cluster, disks: &[MemoryDisk]) {
    let importer = Arc::new(());
    let settings = settings("c");
    let weak = Arc::downgrade(&importer);
    change(cluster, 0, Request::Reserve { settings, importer: weak });

    let id_of = |server| cluster.api_view(server).expect("a member").server;
    let servers: Vec<ServerId> = (0..SERVERS).map(id_of).collect();
    let shared = || disks.iter().map(|disk| Arc::new(disk.clone()) as Arc<dyn Disk>);
    let mut options =
        BuildOptions { shape: Some(SHAPE), ..BuildOptions::new(SCHEMA, SERVERS as u32) };
    options.servers = servers.iter().copied().zip(options.servers.into_values()).collect();
    // The partitions get their ids from the layout, which needs a plan. So the import is built once
    // just to get its plan.
    let (ids, vectors) = rows();
    let plan = build_in_process(&options, &ids, &vectors).expect("valid rows").plan;
    let router = format::encode(&*plan.router);
    let blobs = Blobs::new(Arc::new(disks[0].clone()), Metadata::router_owner(COLLECTION));
    let router = blobs.write(&router).expect("a sound disk");
    let placements = plan.placement.clone();
    let lay_out =
        MetadataCommand::LayOut { collection: COLLECTION, router, owners: Vec::new(), placements };
    change(cluster, 0, Request::Change(lay_out));

    options.servers = servers.iter().copied().zip(shared()).collect();
    options.first_partition =
        cluster.api_view(0).expect("a member").layouts[&COLLECTION].partitions[0];
    let built = build_in_process(&options, &ids, &vectors).expect("valid rows");
    for (partition, placement) in built.partitions.into_iter().zip(&plan.placement) {
        let (blobs, parts) = (partition.blobs, partition.assembled);
        let manifest = Manifest::first(&blobs, &parts.graph, parts.segment)
            .and_then(|manifest| complete_first_checkpoint(&blobs, manifest, parts.directory));
        let builder = servers.iter().position(|&id| id == placement[0]).expect("a member");
        cluster.request(builder, Request::Attach(partition.id, manifest.expect("a sound disk")));
    }
    cluster.run_for(2 * SECOND);
    change(cluster, 0, Request::Change(MetadataCommand::Publish(COLLECTION)));
}

fn change(cluster: &mut Cluster, server: usize, request: Request) {
    cluster.request(server, request);
    cluster.run_for(2 * SECOND);
    let replies = std::mem::take(&mut cluster.replies);
    let is_change = |reply: &Reply| matches!(reply, Reply::Changed { .. });
    assert!(!replies.is_empty() && replies.iter().all(is_change), "{replies:?}");
}
