//! Checks that every live vertex points to its own record, whatever checkpoints do meanwhile.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Weak};

use proptest::prelude::*;
use trellis_graph::{BuiltVertex, DEFAULT_MAX_DEGREE, Graph, Neighbour, Slab, build_cell};
use trellis_store::{
    BlobId, Blobs, CheckpointOptions, Disk, Error, Faults, File, IndexCapture, Located, Manifest,
    MemoryDisk, Result, SegmentWriter, SharedIndex, Sought, VectorIndex,
};
use trellis_types::{Address, CellId, Datatype, Metric, PartitionId, Schema};

/// The id that should be at each live address.
type Model = BTreeMap<Address, u64>;

struct Replica {
    schema: Schema,
    disk: MemoryDisk,
    blobs: Blobs,
    shared: SharedIndex,
    model: Model,
    next_id: u64,
}

impl Replica {
    fn new(dim: usize) -> Self {
        let schema = Schema { dim, metric: Metric::L2, datatype: Datatype::F32 };
        let disk = MemoryDisk::new();
        let blobs = Blobs::new(Arc::new(disk.clone()), PartitionId(1));
        let shared =
            SharedIndex::new(VectorIndex::new(schema, Graph::new(dim, DEFAULT_MAX_DEGREE)));
        Self { schema, disk, blobs, shared, model: Model::new(), next_id: 0 }
    }

    fn vector(&self, id: u64) -> Vec<u8> {
        vec![id as u8; self.schema.vector_bytes()]
    }

    fn insert(&mut self, count: usize) {
        for id in self.next_id..self.next_id + count as u64 {
            let mut index = self.shared.write();
            let place = index.records.append(id.into(), id + 1, &self.vector(id));
            let point = vec![id as f32; self.schema.dim];
            self.model.insert(index.graph.insert(CellId(id as u32 % 3), &point, place), id);
        }
        self.next_id += count as u64;
    }

    fn delete(&mut self, doomed: impl Fn(u64) -> bool, free: bool) {
        for (address, _) in self.model.extract_if(.., |_, id| doomed(*id)) {
            let mut index = self.shared.write();
            index.graph.tombstone(address);
            if free {
                index.graph.free(address);
            }
        }
    }

    /// Offers edges between live vertices that `seed` picks.
    fn add_back_edge(&mut self, count: usize, seed: usize) {
        let live: Vec<Address> = self.model.keys().copied().collect();
        let pick = |number: usize| live[(number * 7919 + seed * 104_729) % live.len()];
        for number in 0..count {
            let to = Neighbour { address: pick(count + number), distance: 1.0 };
            self.shared.write().graph.add_back_edge(pick(number), to);
        }
    }

    /// Leaves a cell with one slab that has only a free slot, or with no slab if it `releases` the
    /// cell.
    fn use_cell_briefly(&mut self, releases: bool) {
        let (graph, cell) = (&mut self.shared.write().graph, CellId(1000));
        let address = graph.insert(cell, &vec![0.0; self.schema.dim], 0);
        graph.tombstone(address);
        graph.free(address);
        if releases {
            graph.release_if_empty(cell);
        }
    }

    fn finish(&self, capture: IndexCapture) -> Manifest {
        let mut checkpoint = capture.write(&self.blobs).unwrap();
        while !self.shared.install(&mut checkpoint) {}
        let manifest = checkpoint.manifest;
        self.blobs.retain(manifest.blobs()).unwrap();
        Manifest::decode(&manifest.encode()).unwrap()
    }

    fn checkpoint(&self) -> Manifest {
        let capture = self.shared.capture(CheckpointOptions::default());
        self.finish(capture)
    }

    fn assert_holds(&self, index: &VectorIndex, model: &Model) {
        assert_eq!(index.graph.counts().live(), model.len());
        for (&address, &id) in model {
            let record = index.locate(address).unwrap().read().unwrap();
            assert_eq!(
                (record.id.to_integer(), record.version, record.vector),
                (id, id + 1, self.vector(id))
            );
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Insert(usize),
    Delete { every: u64, free: bool },
    Capture { afresh: bool },
    Finish,
    FailToFinish,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (1..100usize).prop_map(Step::Insert),
        2 => (1..12u64, any::<bool>()).prop_map(|(every, free)| Step::Delete { every, free }),
        3 => prop::bool::weighted(0.1).prop_map(|afresh| Step::Capture { afresh }),
        3 => Just(Step::Finish),
        1 => Just(Step::FailToFinish),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]
    #[test]
    fn a_checkpoint_holds_the_captured_state_and_disturbs_no_later_write(
        dim in prop::sample::select(vec![3, 96, 600]),
        steps in prop::collection::vec(step(), 1..40),
    ) {
        let mut replica = Replica::new(dim);
        let mut captured = None;
        for step in steps {
            match step {
                Step::Insert(count) => replica.insert(count),
                Step::Delete { every, free } => replica.delete(|id| id % every == 0, free),
                Step::Capture { afresh } => {
                    let digest = replica.shared.read().graph.digest();
                    let capture = replica.shared.capture(CheckpointOptions { afresh, ..CheckpointOptions::default() });
                    captured = Some((capture, replica.model.clone(), digest));
                }
                Step::Finish => if let Some((capture, model, digest)) = captured.take() {
                    let manifest = replica.finish(capture);
                    let loaded = VectorIndex::load(&replica.blobs, replica.schema, &manifest).unwrap();
                    prop_assert_eq!(loaded.graph.digest(), digest);
                    replica.assert_holds(&loaded, &model);
                },
                Step::FailToFinish => if let Some((capture, ..)) = captured.take() {
                    replica.disk.set_faults(Faults { full: true, ..Faults::default() });
                    prop_assert_eq!(capture.write(&replica.blobs).err(), Some(Error::Full));
                    replica.disk.set_faults(Faults::default());
                },
            }
            replica.assert_holds(&replica.shared.read(), &replica.model);
        }
    }
}

#[test]
fn disk_memory_and_segment_count_level_off_under_churn() {
    let mut replica = Replica::new(96);
    replica.insert(2000);
    replica.checkpoint();
    let fresh_bytes = replica.disk.used_bytes();
    for round in 0..200 {
        replica.delete(|id| (id + 7 * round) % 40 == 0, true);
        replica.insert(2000 - replica.model.len());
        assert!(replica.checkpoint().segments.len() <= 16);
        assert!(replica.disk.used_bytes() <= fresh_bytes * 5 / 4);
        assert!(replica.shared.read().records.tail_bytes() <= 64 * 400);
    }
}

#[test]
fn small_changes_to_a_large_graph_are_saved_as_layers_that_are_merged_and_at_last_folded() {
    let mut replica = Replica::new(3);
    replica.insert(9000);
    let first = replica.checkpoint();
    let (mut layers, mut written_bytes, mut depths) = (first.layers.clone(), 0, Vec::new());
    for round in 0..100 {
        replica.delete(|id| id % 1000 == round, round % 2 == 0);
        replica.insert(10);
        replica.add_back_edge(400, round as usize);
        replica.use_cell_briefly(round % 3 == 0);
        let options = CheckpointOptions { patience: 0.5, ..CheckpointOptions::default() };
        let manifest = replica.finish(replica.shared.capture(options));
        let loaded = VectorIndex::load(&replica.blobs, replica.schema, &manifest).unwrap();
        assert_eq!(loaded.graph.digest(), replica.shared.read().graph.digest());
        if round % 10 == 0 {
            replica.assert_holds(&loaded, &replica.model);
        }
        let is_new = |layer: &&BlobId| !layers.contains(layer);
        written_bytes += manifest.layers.iter().filter(is_new).map(|layer| layer.len).sum::<u64>();
        layers = manifest.layers;
        depths.push(layers.len());
    }
    assert!(depths.windows(2).any(|pair| (2..pair[0]).contains(&pair[1])), "none was merged");
    assert!(depths.contains(&1), "none was folded");
    assert!(written_bytes < 3 * first.layers[0].len, "{written_bytes} bytes in 100 checkpoints");
}

#[test]
fn a_layer_that_another_server_shares_is_not_folded_until_that_frees_room() {
    let first_fold = |is_shared: bool| {
        let (folder, mut replica) = (tempfile::tempdir().unwrap(), Replica::new(3));
        let disk = trellis_store::RealDisk::open(folder.path()).unwrap();
        replica.blobs = Blobs::new(Arc::new(disk), PartitionId(1));
        replica.insert(3000);
        let lowest = replica.checkpoint().layers[0];
        if is_shared {
            std::fs::hard_link(folder.path().join(lowest.file_name()), folder.path().join("link"))
                .unwrap();
        }
        let folds = |_: &usize| {
            replica.insert(1500);
            replica.checkpoint().layers[0] != lowest
        };
        (1..50).find(folds).unwrap()
    };
    let [own, shared] = [false, true].map(first_fold);
    assert!(own > 1 && shared >= 2 * own - 1, "{own} and {shared}");
}

#[test]
fn a_checkpoint_taken_afresh_needs_no_earlier_layer() {
    let mut replica = Replica::new(3);
    replica.insert(100);
    let manifest = replica.checkpoint();
    replica.blobs.retain(manifest.blobs().filter(|&blob| blob != manifest.layers[0])).unwrap();
    replica.insert(500);
    let failure = replica.shared.capture(CheckpointOptions::default()).write(&replica.blobs).err();
    assert!(matches!(failure, Some(Error::BadBlob { .. })));

    let capture =
        replica.shared.capture(CheckpointOptions { afresh: true, ..CheckpointOptions::default() });
    let loaded =
        VectorIndex::load(&replica.blobs, replica.schema, &replica.finish(capture)).unwrap();
    replica.assert_holds(&loaded, &replica.model);
}

#[test]
fn vectors_with_equal_points_are_told_apart_without_a_read_after_a_flush_a_merge_or_a_load() {
    let (replica, mut addresses) = (Replica::new(2), Vec::new());
    let assert_told_apart = |index: &VectorIndex, addresses: &[Address]| {
        for id in (0..addresses.len()).step_by(97) {
            let sought = Sought::new(id.to_le_bytes().into());
            let may_have = |&at| index.records.may_have(index.graph.place(at).unwrap(), &sought);
            assert!(may_have(&addresses[id]));
            assert!(addresses.iter().filter(|at| may_have(at)).count() < 70);
        }
    };
    for count in [2000, 100, 3000] {
        for id in addresses.len()..addresses.len() + count {
            let mut index = replica.shared.write();
            let place = index.records.append((id as u64).into(), 1, &id.to_le_bytes());
            addresses.push(index.graph.insert(CellId(0), &[1e9; 2], place));
        }
        assert_told_apart(&replica.shared.read(), &addresses);
        let manifest = replica.checkpoint();
        assert_told_apart(&replica.shared.read(), &addresses);
        let loaded = VectorIndex::load(&replica.blobs, replica.schema, &manifest).unwrap();
        assert_told_apart(&loaded, &addresses[..addresses.len().min(4000)]);
    }
}

#[test]
fn a_handle_outlives_the_merge_that_removes_its_segment() {
    let mut replica = Replica::new(96);
    replica.insert(50);
    replica.checkpoint();
    let (&address, &id) = replica.model.last_key_value().unwrap();
    let Some(Located::Disk(handle)) = replica.shared.read().locate(address) else { panic!() };
    replica.insert(500);
    replica.delete(|id| id < 20, false);
    replica.checkpoint();
    assert!(replica.blobs.open(handle.blob()).is_err());
    assert_eq!(handle.read().unwrap().id, id);
}

/// A disk that fails the test if a file is begun while a clone of the graph shares a slab.
struct SlabWatch(MemoryDisk, Weak<Slab>);

impl Disk for SlabWatch {
    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)> {
        assert_eq!(self.1.strong_count(), 1, "a write to the slab would now copy it");
        self.0.create_temporary()
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn list(&self) -> Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.0.remove(name)
    }

    fn link(&self, from: &str, to: &str) -> Result<()> {
        self.0.link(from, to)
    }

    fn link_from(&self, directory: &Path, name: &str) -> Result<()> {
        self.0.link_from(directory, name)
    }

    fn sync_names(&self) -> Result<()> {
        self.0.sync_names()
    }

    fn free_bytes(&self) -> Result<u64> {
        self.0.free_bytes()
    }

    fn identity(&self, name: &str) -> Result<u64> {
        self.0.identity(name)
    }
}

#[test]
fn a_merge_clones_only_a_graph_of_many_vertices_and_lets_go_of_it_before_it_writes() {
    for (vertices, holders) in [(500, 1), (40_000, 2)] {
        let mut replica = Replica::new(4);
        replica.insert(50);
        replica.checkpoint();
        replica.insert(vertices);
        replica.delete(|id| id < 20, false);
        let (&address, _) = replica.model.first_key_value().unwrap();
        let slab = Arc::downgrade(&replica.shared.read().graph.slabs(address.cell)[0]);
        let capture = replica.shared.capture(CheckpointOptions::default());
        assert_eq!(slab.strong_count(), holders);
        let disk = Arc::new(SlabWatch(replica.disk.clone(), slab));
        let checkpoint = capture.write(&Blobs::new(disk, PartitionId(1))).unwrap();
        assert_eq!(checkpoint.manifest.segments.len(), 1, "the segments are merged");
    }
}

#[test]
fn a_partition_built_in_bulk_loads_and_takes_under_600_bytes_a_vector() {
    const ROWS: u32 = 2000;
    let replica = Replica::new(96);
    let mut writer = SegmentWriter::new(&replica.blobs, &replica.schema).unwrap();
    let vertices: Vec<_> = (0..ROWS)
        .map(|row| {
            let id = u64::from(row);
            let place = writer.push(id.into(), id + 1, &replica.vector(id)).unwrap();
            assert_eq!(place, SegmentWriter::place_of_row(row));
            BuiltVertex { point: &[1.0; 96], neighbours: &[], place }
        })
        .collect();
    let mut graph = Graph::new(96, DEFAULT_MAX_DEGREE);
    graph.put_cell(CellId(5), build_cell(CellId(5), DEFAULT_MAX_DEGREE, &vertices));
    let manifest = Manifest::first(&replica.blobs, &graph, writer.finish().unwrap()).unwrap();

    let model = (0..ROWS).map(|slot| (Address { cell: CellId(5), slot }, slot.into())).collect();
    replica.assert_holds(
        &VectorIndex::load(&replica.blobs, replica.schema, &manifest).unwrap(),
        &model,
    );
    assert!(replica.disk.used_bytes() < 600 * u64::from(ROWS));
}

#[test]
fn a_merge_that_turns_out_not_to_fit_is_put_off_and_the_rest_is_saved() {
    let mut replica = Replica::new(600);
    replica.insert(500);
    replica.checkpoint();
    replica.delete(|id| id % 3 == 0, true);
    replica.insert(10);
    replica.disk.set_faults(Faults { max_file_bytes: Some(500 << 10), ..Faults::default() });
    let write = || replica.shared.capture(CheckpointOptions::default()).write(&replica.blobs);
    assert!(write().unwrap().is_cramped());
    let loaded = VectorIndex::load(&replica.blobs, replica.schema, &replica.checkpoint()).unwrap();
    replica.assert_holds(&loaded, &replica.model);
}

#[test]
fn an_erasure_that_has_no_room_to_fold_the_layers_asks_to_be_repeated() {
    let mut replica = Replica::new(3);
    replica.insert(3000);
    let lowest = replica.checkpoint().layers[0];
    replica.delete(|id| id > 10, true);
    replica.disk.set_faults(Faults { free_bytes: Some(lowest.len), ..Faults::default() });
    let erasing = CheckpointOptions { patience: 0.0, ..CheckpointOptions::default() };
    assert!(replica.shared.capture(erasing).write(&replica.blobs).unwrap().is_cramped());
}
