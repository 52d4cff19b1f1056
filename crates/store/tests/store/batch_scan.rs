//! A batch scan against measuring every vector.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_filter::Filter;
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_store::{
    BatchScan, Blobs, BlockCache, CheckpointOptions, MemoryDisk, Neighbour, ScanQuery, SharedIndex,
    VectorIndex,
};
use trellis_types::{Address, CellId, Datatype, Metric, PartitionId, PointKey, Schema};
use trellis_vector::Space;

const DIM: usize = 40;
const ROWS: u64 = 3000;
const K: usize = 10;

struct Replica {
    space: Space,
    shared: SharedIndex,
    rows: Vec<(PointKey, Vec<u8>, Address)>,
}

impl Replica {
    fn new(metric: Metric) -> Self {
        let schema = Schema { dim: DIM, metric, datatype: Datatype::F32 };
        let index = VectorIndex::new(schema, Graph::new(DIM, DEFAULT_MAX_DEGREE));
        Self { space: Space::new(schema), shared: SharedIndex::new(index), rows: Vec::new() }
    }

    fn insert(&mut self, id: u64, vector: &[f32]) {
        let (stored, mut index) = (self.space.store(vector).unwrap(), self.shared.write());
        let place = index.records.append(id.into(), id, &stored);
        let address = index.graph.insert(CellId(id as u32 % 3), &self.space.point(vector), place);
        index.records.set_last_address(address);
        self.rows.push((id.into(), stored, address));
    }

    fn save(&self) {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let capture = self.shared.capture(CheckpointOptions::default());
        let mut checkpoint = capture.write(&blobs).unwrap();
        while !self.shared.install(&mut checkpoint) {}
    }

    /// Each query's nearest, and how many records were read from disk.
    fn scan(&self, queries: &[ScanQuery]) -> (Vec<Vec<Neighbour>>, u32) {
        let cache = BlockCache::new(0);
        let mut scan = BatchScan::new(&self.space, &cache, queries);
        let slabs = Vec::from_iter(self.shared.read().graph.all_slabs().map(|slab| slab.id()));
        slabs.into_iter().for_each(|slab| scan.scan(&self.shared, slab).unwrap());
        assert_eq!(scan.rows, self.rows.len() as u64);
        (scan.nearest.into_iter().map(Option::unwrap).collect(), scan.reads)
    }

    fn truth(&self, vector: &[f32], is_wanted: impl Fn(PointKey) -> bool) -> Vec<f32> {
        let wanted = self.rows.iter().filter(|row| is_wanted(row.0));
        let mut all = Vec::from_iter(wanted.map(|row| self.space.distance(vector, &row.1)));
        all.sort_by(f32::total_cmp);
        all.truncate(K);
        all
    }
}

fn query(vector: Vec<f32>, within: f32) -> ScanQuery {
    ScanQuery { vector, k: K, within, filter: None, except: None }
}

fn distances(nearest: &[Neighbour]) -> Vec<f32> {
    nearest.iter().map(|neighbour| neighbour.distance).collect()
}

/// Turns an axis, a cluster's number and some noise into a component.
type Shape = fn(usize, u32, f32) -> f32;

const PLAIN: Shape = |_, _, noise| noise;

fn draw(rng: &mut SmallRng, shape: Shape) -> Vec<f32> {
    let cluster = rng.random_range(1..6);
    (0..DIM).map(|axis| shape(axis, cluster, rng.random_range(-1.0..1.0))).collect()
}

#[test]
fn a_scan_is_exact_under_every_metric_however_coarse_the_codes() {
    let shapes: [(_, Shape); 7] = [
        ("plain", PLAIN),
        ("tiny", |_, _, noise| 1e-15 * noise),
        ("huge", |_, _, noise| 1e16 * noise),
        ("of many lengths", |_, cluster, noise| 10f32.powi(cluster as i32) * noise),
        ("near duplicates", |axis, cluster, noise| (axis as u32 % cluster) as f32 + 1e-4 * noise),
        ("far from the origin", |_, _, noise| 1e5 + noise),
        ("dwarfed", |axis, cluster, noise| if axis == 0 { 1e9 * cluster as f32 } else { noise }),
    ];
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        for (name, shape) in shapes {
            let (mut replica, rng) = (Replica::new(metric), &mut SmallRng::seed_from_u64(1));
            (0..ROWS).for_each(|id| replica.insert(id, &draw(rng, shape)));
            let vectors = Vec::from_iter((0..45).map(|_| draw(rng, shape)));
            let truths = Vec::from_iter(vectors.iter().map(|it| replica.truth(it, |_| true)));
            let bounds = truths.iter().zip([0.0, 0.0, f32::INFINITY].into_iter().cycle());
            let bounds = bounds.map(|(truth, more)| truth[K - 1] + more);
            let queries = Vec::from_iter(vectors.into_iter().zip(bounds).map(|(v, b)| query(v, b)));
            let found = Vec::from_iter(replica.scan(&queries).0.iter().map(|it| distances(it)));
            assert_eq!(found, truths, "{name} vectors under {metric:?}");
        }
    }
}

#[test]
fn codes_spare_a_scan_nearly_all_reads() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let (mut replica, rng) = (Replica::new(metric), &mut SmallRng::seed_from_u64(2));
        (0..ROWS).for_each(|id| replica.insert(id, &draw(rng, PLAIN)));
        replica.save();
        let bounded = |vector: Vec<f32>| query(vector.clone(), replica.truth(&vector, |_| true)[9]);
        let queries = Vec::from_iter((0..40).map(|_| bounded(draw(rng, PLAIN))));
        let (found, reads) = replica.scan(&queries);
        assert!(found.iter().all(|nearest| nearest.len() == K));
        assert!((400..6000).contains(&reads), "{reads} reads under {metric:?}");
    }
}

#[test]
fn a_scan_leaves_out_what_is_deleted_excepted_or_filtered_and_marks_what_is_recent() {
    let (mut replica, rng) = (Replica::new(Metric::L2), &mut SmallRng::seed_from_u64(3));
    (0..ROWS).for_each(|id| replica.insert(id, &draw(rng, PLAIN)));
    replica.save();
    (ROWS..2 * ROWS).for_each(|id| replica.insert(id, &draw(rng, PLAIN)));
    for (.., address) in replica.rows.extract_if(.., |row| row.0.bits() % 2 == 1) {
        replica.shared.write().graph.tombstone(address);
    }
    let (id, vector) = (replica.rows[7].0, replica.space.load(&replica.rows[7].1));
    let (first, last) = (PointKey::from(ROWS - 50), PointKey::from(ROWS + 50));
    let plain = query(vector.clone(), f32::INFINITY);
    let listed =
        format!(r#"{{"must": {{"has_id": {:?}}}}}"#, Vec::from_iter(ROWS - 50..=ROWS + 50));
    let filter = Filter::parse(&listed, &|id| Ok(id.as_u64().unwrap().into())).unwrap();
    let filter = Some(Arc::new(filter));
    let queries =
        [ScanQuery { except: Some(id), ..plain.clone() }, ScanQuery { filter, ..plain.clone() }];
    let (found, _) = replica.scan(&queries);
    assert_eq!(distances(&found[0]), replica.truth(&vector, |other| other != id));
    assert_eq!(distances(&found[1]), replica.truth(&vector, |id| (first..=last).contains(&id)));
    assert!(found.iter().flatten().all(|it| it.is_recent == (it.id >= PointKey::from(ROWS))));
}
