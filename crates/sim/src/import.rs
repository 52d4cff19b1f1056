//! Imports a collection, with the same requests to the cluster as a real import. The graph is small
//! enough to be built by comparing every pair.

use std::sync::Arc;

use trellis_cluster::{Metadata, MetadataCommand, REPLICAS, Settings};
use trellis_graph::{BuiltVertex, Graph, Router, build_cell, prune};
use trellis_node::{Reply, Request, Write, WriteOutcome};
use trellis_replica::{IMPORTED_VERSION, complete_first_checkpoint};
use trellis_store::{Blobs, Manifest, SegmentWriter, directory_share};
use trellis_types::{Address, CellId, CollectionId, PartitionId, format};
use trellis_vector::{Scoring, Space};

use crate::history::{ClientCall, Operation, Response, Time};
use crate::world::World;

const CELLS_PER_PARTITION: usize = 3;

/// An import that is under way. It is a state machine, so that faults can come between its steps.
/// Dropping it aborts the import.
pub struct Import {
    /// The machine to which the importer sends its requests.
    machine: usize,
    alive: Arc<()>,
    vectors: Vec<Vec<f32>>,
    partitions: usize,
    collection: CollectionId,
    rows: Vec<ImportedRow>,
    /// The machine that builds each partition.
    builders: Vec<usize>,
    step: ImportStep,
}

#[derive(Clone, Copy)]
enum ImportStep {
    Reserving,
    /// This many partitions have been built.
    Building(usize),
    Replicating,
    Publishing,
}

/// What an import needs next.
pub enum Next {
    /// Make this request on that machine, and pass its reply to [`Import::advance`].
    Ask(usize, Request),
    /// Call [`Import::advance`] again a little later.
    Wait,
    /// The import has ended, with this reply to its last request. It has succeeded only if the
    /// reply is [`Reply::Changed`].
    End(Reply),
}

struct ImportedRow {
    id: u64,
    stored: Vec<u8>,
    point: Vec<f32>,
    address: Address,
}

impl Import {
    /// The ids are the vectors' positions.
    pub fn new(machine: usize, vectors: Vec<Vec<f32>>, partitions: usize) -> Self {
        Self {
            machine,
            alive: Arc::new(()),
            vectors,
            partitions,
            collection: CollectionId::default(),
            rows: Vec::new(),
            builders: Vec::new(),
            step: ImportStep::Reserving,
        }
    }

    /// The import's first request, which reserves the collection's name.
    pub fn reserve(&self, settings: Settings) -> Request {
        Request::Reserve { settings, importer: Arc::downgrade(&self.alive) }
    }

    /// Takes the import's next step, given the reply to its last request. If a step cannot be
    /// taken, say on a failing disk, this returns [`Next::Wait`] until it can or the caller gives
    /// up.
    pub fn advance(&mut self, world: &mut World, reply: Option<Reply>) -> Next {
        let next = match (self.step, reply) {
            (ImportStep::Publishing, Some(reply)) | (_, Some(reply @ Reply::Failed(_))) => {
                return Next::End(reply);
            }
            (ImportStep::Reserving, Some(Reply::Changed { collection: Some(collection), .. })) => {
                self.collection = collection;
                self.lay_out(world)
            }
            (ImportStep::Building(built), _) if built < self.partitions => {
                self.attach(world, built)
            }
            (ImportStep::Building(_) | ImportStep::Replicating, None)
            | (ImportStep::Building(_), Some(_)) => {
                self.step = ImportStep::Replicating;
                Some((self.machine, Request::Status))
            }
            (ImportStep::Replicating, Some(Reply::Status(status))) => {
                let mut live = status.servers.iter().filter(|server| server.up);
                live.all(|server| server.served.contains(&self.collection)).then(|| {
                    self.step = ImportStep::Publishing;
                    (self.machine, Request::Change(MetadataCommand::Publish(self.collection)))
                })
            }
            _ => None,
        };
        next.map_or(Next::Wait, |(machine, request)| Next::Ask(machine, request))
    }

    fn lay_out(&mut self, world: &mut World) -> Option<(usize, Request)> {
        let router = self.route(world);
        let owners = (0..router.cell_count()).map(|cell| (cell % self.partitions) as u32).collect();
        let id_of = |machine| Some((machine, world.api_view(machine)?.server));
        let mut members: Vec<_> = (0..world.scenario.servers).filter_map(id_of).collect();
        let mut placements = Vec::new();
        for _ in 0..self.partitions {
            world.rng.shuffle(&mut members);
            placements.push(
                members
                    .get(..REPLICAS.min(world.scenario.servers))?
                    .iter()
                    .map(|&(_, id)| id)
                    .collect(),
            );
            self.builders.push(members[0].0);
        }
        let collection = self.collection;
        let router = format::encode(&router.with_owners(owners));
        let blobs = blobs(world, self.machine, Metadata::router_owner(collection));
        let router = blobs.write(&router).ok()?;
        self.step = ImportStep::Building(0);
        let command =
            MetadataCommand::LayOut { collection, router, owners: Vec::new(), placements };
        Some((self.machine, Request::Change(command)))
    }

    fn attach(&mut self, world: &World, share: usize) -> Option<(usize, Request)> {
        let builder = self.builders[share];
        let partition = world.api_view(builder)?.layouts.get(&self.collection)?.partitions[share];
        let blobs = blobs(world, builder, partition);
        let manifest = build(world, &blobs, &self.rows, share, self.partitions).ok()?;
        self.step = ImportStep::Building(share + 1);
        Some((builder, Request::Attach(partition, manifest)))
    }

    /// Records the vectors in the history as saved, trains the router, and gives each vector an
    /// address.
    fn route(&mut self, world: &mut World) -> Router {
        let space = Space::new(world.scenario.schema);
        let mut writes = Vec::new();
        for (id, vector) in (0..).zip(std::mem::take(&mut self.vectors)) {
            let stored = space.store(&vector).expect("a valid vector");
            let address = Address { cell: CellId(0), slot: 0 };
            self.rows.push(ImportedRow {
                id,
                point: space.point_of_stored(&stored),
                stored,
                address,
            });
            writes.push(Write::upsert(id.into(), vector));
        }
        world.history.operations.push(Operation {
            server: self.machine,
            collection: self.collection,
            responses: vec![(
                Time::ZERO,
                Response::Written(vec![WriteOutcome::Saved; writes.len()]),
            )],
            call: ClientCall::Write(writes),
            sent: Time::ZERO,
            deadline: Time::ZERO,
            turn: None,
            stalled: false,
            is_exact: false,
            involves: Vec::new(),
        });

        let points: Vec<f32> = self.rows.iter().flat_map(|row| row.point.clone()).collect();
        let cells = CELLS_PER_PARTITION * self.partitions;
        let router = Router::train(space.schema().dim, &points, cells);
        let mut sizes = vec![0; router.cell_count()];
        for row in &mut self.rows {
            let cell = router.home(&row.point);
            row.address = Address { cell, slot: sizes[cell.0 as usize] };
            sizes[cell.0 as usize] += 1;
        }
        router
    }
}

/// Writes the first checkpoint of one partition: number `share` of the `count` in the layout.
fn build(
    world: &World,
    blobs: &Blobs,
    rows: &[ImportedRow],
    share: usize,
    count: usize,
) -> trellis_store::Result<Manifest> {
    let schema = world.scenario.schema;
    let max_degree = world.scenario.max_degree;
    let neighbours_of = |row: &ImportedRow| -> Vec<Address> {
        let others = Vec::from_iter(rows.iter().filter(|other| other.id != row.id));
        let candidates = others.iter().map(|other| (&other.point[..], 0.0));
        let edges = prune(&row.point, candidates, max_degree, Scoring::L2);
        edges.into_iter().map(|edge| others[edge.position].address).collect()
    };
    let mut graph = Graph::new(schema.dim, max_degree);
    let mut segment = SegmentWriter::new(blobs, &schema)?;
    for cell in (share..CELLS_PER_PARTITION * count).step_by(count).map(|n| CellId(n as u32)) {
        let members = rows.iter().filter(|row| row.address.cell == cell);
        let members: Vec<_> = members.map(|row| (row, neighbours_of(row))).collect();
        let mut vertices = Vec::new();
        for (row, neighbours) in &members {
            let place = segment.push(row.id.into(), IMPORTED_VERSION, &row.stored)?;
            vertices.push(BuiltVertex { point: &row.point, neighbours, place });
        }
        graph.put_cell(cell, build_cell(cell, max_degree, &vertices));
    }
    graph.adopt_orphans();
    let listed = rows.iter().filter(|row| directory_share(row.id.into(), count) == share);
    let manifest = Manifest::first(blobs, &graph, segment.finish()?)?;
    complete_first_checkpoint(blobs, manifest, listed.map(|row| (row.id, row.address)))
}

fn blobs(world: &World, machine: usize, owner: PartitionId) -> Blobs {
    Blobs::new(Arc::new(world.machines[machine].disk.clone()), owner)
}
