//! Searches over a real graph on eight engines, with and without faults. This file builds the
//! graph, and has the helpers with which tests change it.

mod costly_filters;
mod deadlines;
mod effort;
mod evidence;
mod exact;
mod faint_rows;
mod faults;
mod filters;
mod generations;
mod keys;
mod ladder;
mod later_groups;
mod leases;
mod long_searches;
mod lost_partitions;
mod magnitudes;
mod new_topics;
mod overwrites;
mod reassignments;
mod rig;
mod slices;
mod spot_checks;
mod spreading;
mod trials;
mod unfitted;
mod walks;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trellis_graph::{Graph, Router};
use trellis_import::{BuildOptions, BuiltCollection, Plan, build_in_process};
use trellis_search::{Answer, EngineRequest, FormerLayout};
use trellis_standin::{DIM, RowStream, Standin, exact_neighbours};
use trellis_store::{ForwardingPointer, LogPosition, SharedIndex, VectorIndex};
use trellis_types::{
    Address, CellId, Datatype, LayoutVersion, Metric, PartitionId, Phase, Schema, ServerId,
};
use trellis_vector::Space;

use self::rig::{COLLECTION, Rig};

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const ROWS: u64 = 16_000;

static BASE: LazyLock<Vec<f32>> = LazyLock::new(|| Standin::new(7).rows(RowStream::BASE, 0..ROWS));
static QUERIES: LazyLock<Vec<f32>> =
    LazyLock::new(|| Standin::new(7).rows(RowStream::queries(0), 0..200));
static BUILT: LazyLock<BuiltCollection> = LazyLock::new(|| build(&BASE));

fn build(vectors: &[f32]) -> BuiltCollection {
    let ids: Vec<u64> = (0..(vectors.len() / DIM) as u64).collect();
    build_in_process(&BuildOptions::new(SCHEMA, 8), &ids, vectors).unwrap()
}

fn rig_of(built: &BuiltCollection) -> Rig {
    let indexes: Vec<VectorIndex> = built.partitions.iter().map(|p| p.index().unwrap()).collect();
    Rig::new(SCHEMA, &built.plan, &indexes)
}

fn queries() -> impl Iterator<Item = &'static [f32]> {
    QUERIES.chunks(DIM)
}

fn ids(answer: &Answer) -> Vec<u64> {
    answer.hits.iter().map(|hit| hit.id.to_integer()).collect()
}

/// Requires a search to have hits but be partial, and to be full with a longer deadline.
fn assert_needs_more_time(rig: &mut Rig, request: EngineRequest) {
    let (began, hurried) = (rig.now, rig.search(request.clone()).unwrap());
    assert!(
        hurried.partial && hurried.hits.len() == request.k && rig.now - began < request.deadline
    );
    let full = rig.search(EngineRequest { deadline: 200 * request.deadline, ..request }).unwrap();
    let mut pairs = full.hits.iter().zip(&hurried.hits);
    assert!(!full.partial && pairs.all(|(full, hurried)| full.distance <= hurried.distance));
}

fn replicas(rig: &Rig, partition: PartitionId) -> impl Iterator<Item = &SharedIndex> {
    let locals = rig.views.values().map(|view| &view.collections[&COLLECTION].local);
    locals.filter_map(move |local| local.get(&partition)).map(|shared| &**shared)
}

fn home_partition(rig: &Rig, vector: &[f32]) -> PartitionId {
    partition_of(rig, rig.layout.router.home(&rig.layout.space.point(vector)))
}

fn partition_of(rig: &Rig, cell: CellId) -> PartitionId {
    rig.layout.partitions[rig.layout.cells[cell.0 as usize] as usize].id
}

/// Saves a vector on every replica, with no edge to or from it.
fn insert(rig: &Rig, id: u64, version: u64, vector: &[f32]) -> Address {
    let (point, stored) = (rig.layout.space.point(vector), rig.layout.space.store(vector).unwrap());
    let save = |shared: &SharedIndex| {
        shared.set_applied(shared.applied() + 1);
        let mut index = shared.write();
        let place = index.records.append(id.into(), version, &stored);
        index.graph.insert(rig.layout.router.home(&point), &point, place)
    };
    replicas(rig, home_partition(rig, vector)).map(save).last().unwrap()
}

/// The pointer that the next entry of the partition `from` would leave, to a vertex that is stored.
fn pointer_to(rig: &Rig, from: PartitionId, to: Address) -> ForwardingPointer {
    let newest = |partition| replicas(rig, partition).max_by_key(|at| at.applied()).unwrap();
    let partition = partition_of(rig, to.cell);
    let record = newest(partition).read().locate(to).unwrap().read().unwrap();
    ForwardingPointer {
        id: record.id,
        version: record.version,
        point: rig.layout.space.point_of_stored(&record.vector).into(),
        to,
        there_by: LogPosition { partition, index: newest(partition).applied() },
        left_at: LogPosition { partition: from, index: newest(from).applied() + 1 },
    }
}

/// Replaces the vertex `old` by a pointer to `new`, on every replica.
fn supersede(rig: &Rig, old: Address, new: Address) {
    let pointer = pointer_to(rig, partition_of(rig, old.cell), new);
    for shared in replicas(rig, pointer.left_at.partition) {
        shared.forwarding_pointers.leave(pointer.clone());
        assert!(shared.write().graph.tombstone(old));
        shared.set_applied(pointer.left_at.index);
    }
}

/// Lets time pass, and a partition's pointers expire.
fn wait(rig: &mut Rig, partition: PartitionId, span: Duration) {
    for step in [Duration::ZERO, span] {
        rig.now += step;
        replicas(rig, partition).for_each(|shared| shared.forwarding_pointers.date(rig.now));
    }
}

fn recall(answers: &[Answer], k: usize) -> f64 {
    let truths = exact_neighbours(Metric::L2, DIM, &BASE, &QUERIES, k);
    let found = answers.iter().zip(&truths).map(|(answer, truth)| {
        answer
            .hits
            .iter()
            .filter(|hit| truth.iter().any(|near| near.id == hit.id.to_integer()))
            .count()
    });
    found.sum::<usize>() as f64 / (answers.len() * k) as f64
}

/// A rig in which cell 0 is being retired in favour of cell 1. Id 0 has yet to move. Id 1 has
/// moved, and no edge leads to it. Servers 1 and 2 hold the old cell, and server `new` holds the
/// new one. Only the servers in `informed` have loaded the new generation.
fn rig_between_generations(new: u32, informed: &[u32]) -> Rig {
    let space = Space::new(SCHEMA);
    let index = |(cell, vector): (u32, &[f32])| {
        let mut index = VectorIndex::new(SCHEMA, Graph::new(DIM, 8));
        index.generation = 1;
        let place = index.records.append(u64::from(cell).into(), 1, &space.store(vector).unwrap());
        index.graph.insert(CellId(cell), &space.point(vector), place);
        index
    };
    let indexes: Vec<VectorIndex> = (0..2).zip(queries()).map(index).collect();
    let placement = vec![vec![ServerId(1), ServerId(2)], vec![ServerId(new)]];
    let plan = Plan { router: Arc::new(Router::single(DIM)), owners: vec![0], placement };
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    for &server in informed {
        let view = rig.views.get_mut(&ServerId(server)).unwrap();
        let layout = &mut view.collections.get_mut(&COLLECTION).unwrap().layout;
        layout.former = Some(FormerLayout::new(plan.router.clone(), 1));
        layout.router = Arc::new(Router::of_cells(DIM, vec![0.0; 2 * DIM], |cell| cell.0 == 0));
        layout.cells = [0, 1].into();
        layout.version = LayoutVersion { generation: 1, phase: Phase::Reassigning };
    }
    rig
}
