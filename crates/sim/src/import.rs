//! Gives a new cluster its collection, by the same requests as a real import. The graph is small
//! enough to be built by comparing every pair.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Basis, Command, Metadata, REPLICAS, Settings};
use trellis_graph::{Graph, Router, Vertex, build_cell, prune};
use trellis_node::{Outcome, Reply, Request, Write};
use trellis_replica::{IMPORTED_VERSION, complete_first_checkpoint};
use trellis_store::{Blobs, Manifest, SegmentWriter, directory_share};
use trellis_types::format;
use trellis_types::{Address, CellId, CollectionId, PartitionId, ServerId};
use trellis_vector::{Scoring, Space};

use crate::checks::{Breach, Rule};
use crate::history::{Call, Operation, Response, Time};
use crate::world::World;

const CELLS_PER_PARTITION: usize = 3;
/// The importer talks to this machine.
const IMPORTER: usize = 0;

struct Row {
    id: u64,
    stored: Vec<u8>,
    point: Vec<f32>,
    address: Address,
}

pub fn create_collection(world: &mut World) -> Result<(), Breach> {
    let settings =
        Settings { name: "c".into(), schema: world.scenario.schema, target_recall: 0.95 };
    let collection = match world.scenario.partitions {
        0 => change(world, IMPORTER, Request::Create(settings))?,
        _ => import(world, settings)?,
    };
    world.workload.collection = collection;
    let basis = Basis { rows: world.scenario.imported, ..Basis::default() };
    let tune = Command::Tune(collection, world.scenario.tuning, basis);
    change(world, IMPORTER, Request::Change(tune))?;
    Ok(())
}

fn import(world: &mut World, settings: Settings) -> Result<CollectionId, Breach> {
    let importer = Arc::new(());
    let reserve = Request::Reserve { settings, importer: Arc::downgrade(&importer) };
    let collection = change(world, IMPORTER, reserve)?;

    let (router, rows) = route(world);
    let count = world.scenario.partitions;
    let owners: Vec<u32> = (0..router.cell_count()).map(|cell| (cell % count) as u32).collect();
    let homes: Vec<Vec<usize>> = (0..count).map(|_| some_machines(world)).collect();
    let id_of =
        |&machine: &usize| -> ServerId { world.standing(machine).expect("a member").server };
    let placements = homes.iter().map(|machines| machines.iter().map(id_of).collect()).collect();
    let router = format::encode(&router);
    let router = blobs(world, IMPORTER, Metadata::router_owner(collection)).write(&router);
    let router = router.expect("the disk is sound");
    change(
        world,
        IMPORTER,
        Request::Change(Command::LayOut { collection, router, owners, placements }),
    )?;

    for (share, builder) in homes.iter().map(|machines| machines[0]).enumerate() {
        let partition = world.wait_for("the layout", Duration::from_secs(10), |world| {
            Some(world.standing(builder)?.layouts.get(&collection)?.partitions[share])
        })?;
        let manifest = build(world, &blobs(world, builder, partition), &rows, share);
        change(world, builder, Request::Attach(partition, manifest.expect("the disk is sound")))?;
    }
    change(world, IMPORTER, Request::Change(Command::Publish(collection)))
}

/// Makes the vectors, enters them in the history as saved, and gives each an address.
fn route(world: &mut World) -> (Router, Vec<Row>) {
    let space = Space::new(world.scenario.schema);
    let (mut rows, mut writes) = (Vec::new(), Vec::new());
    for id in 0..world.scenario.imported {
        let vector = world.workload.vector_for(id, &mut world.dice);
        let stored = space.store(&vector).expect("a valid vector");
        let address = Address { cell: CellId(0), slot: 0 };
        rows.push(Row { id, point: space.point_of_stored(&stored), stored, address });
        writes.push(Write::Upsert { id, vector });
    }
    world.history.operations.push(Operation {
        server: IMPORTER,
        responses: vec![(Time::ZERO, Response::Written(vec![Outcome::Saved; writes.len()]))],
        call: Call::Write(writes),
        sent: Time::ZERO,
        deadline: Duration::ZERO,
        stalled: false,
        involves: Vec::new(),
    });

    let points: Vec<f32> = rows.iter().flat_map(|row| row.point.clone()).collect();
    let cells = CELLS_PER_PARTITION * world.scenario.partitions;
    let router = Router::train(space.schema().dim, &points, cells);
    let mut sizes = vec![0; router.cell_count()];
    for row in &mut rows {
        let cell = router.home(&row.point);
        row.address = Address { cell, slot: sizes[cell.0 as usize] };
        sizes[cell.0 as usize] += 1;
    }
    (router, rows)
}

/// Writes the first checkpoint of the partition with this position in the layout.
fn build(
    world: &World,
    blobs: &Blobs,
    rows: &[Row],
    share: usize,
) -> trellis_store::Result<Manifest> {
    let (schema, count) = (world.scenario.schema, world.scenario.partitions);
    let max_degree = world.scenario.max_degree;
    let neighbours_of = |row: &Row| -> Vec<Address> {
        let others = rows.iter().filter(|other| other.id != row.id);
        let edges =
            prune(&row.point, others.map(|o| (o.address, &o.point[..])), max_degree, Scoring::L2);
        edges.into_iter().map(|edge| edge.address).collect()
    };
    let mut graph = Graph::new(schema.dim, max_degree);
    let mut segment = SegmentWriter::new(blobs, &schema)?;
    for cell in (share..CELLS_PER_PARTITION * count).step_by(count).map(|n| CellId(n as u32)) {
        let members = rows.iter().filter(|row| row.address.cell == cell);
        let members: Vec<_> = members.map(|row| (row, neighbours_of(row))).collect();
        let mut vertices = Vec::new();
        for (row, neighbours) in &members {
            let place = segment.push(row.id, IMPORTED_VERSION, &row.stored)?;
            vertices.push(Vertex { point: &row.point, neighbours, place });
        }
        graph.put_cell(cell, build_cell(cell, max_degree, &vertices));
    }
    graph.adopt_strays();
    let listed = rows.iter().filter(|row| directory_share(row.id, count) == share);
    let manifest = Manifest::first(blobs, &graph, segment.finish()?)?;
    complete_first_checkpoint(blobs, manifest, listed.map(|row| (row.id, row.address)))
}

fn some_machines(world: &mut World) -> Vec<usize> {
    let mut machines: Vec<usize> = (0..world.scenario.servers).collect();
    world.dice.shuffle(&mut machines);
    machines.truncate(REPLICAS);
    machines
}

fn blobs(world: &World, machine: usize, owner: PartitionId) -> Blobs {
    Blobs::new(Arc::new(world.machines[machine].disk.clone()), owner)
}

fn change(world: &mut World, machine: usize, request: Request) -> Result<CollectionId, Breach> {
    match world.ask(machine, request)? {
        Reply::Changed { collection: Some(collection), .. } => Ok(collection),
        other => Rule::Available.broken(format!("a step of the import ended in {other:?}")),
    }
}
