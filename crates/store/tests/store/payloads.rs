//! Payloads and wide keys, through checkpoints, merges and damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph, SlotState};
use trellis_store::{
    Blobs, BlockCache, CheckpointOptions, Disk, HeldRecord, IndexCapture, Located, Manifest,
    MemoryDisk, PAGE_BYTES, Pages, PayloadWish, Reader, Record, SharedIndex, VectorIndex,
    WholeRecord,
};
use trellis_types::payload::MAX_STORED_BYTES;
use trellis_types::vectors;
use trellis_types::{Address, CellId, Datatype, Metric, Moment, PartitionId, PointKey, Schema};

const SCHEMA: Schema = Schema { dim: 8, metric: Metric::L2, datatype: Datatype::F32 };

type Model = BTreeMap<Address, WholeRecord>;

struct Replica {
    disk: MemoryDisk,
    blobs: Blobs,
    shared: SharedIndex,
    model: Model,
    writes: u64,
}

impl Replica {
    fn new() -> Self {
        let disk = MemoryDisk::new();
        let blobs = Blobs::new(Arc::new(disk.clone()), PartitionId(1));
        let index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
        Self { disk, blobs, shared: SharedIndex::new(index), model: Model::new(), writes: 0 }
    }

    fn insert(&mut self, count: usize, is_wide: bool, payload_bytes: usize) {
        for _ in 0..count {
            self.writes += 1;
            let version = self.writes;
            let record = WholeRecord {
                id: PointKey::from_bits(u128::from(version) << if is_wide { 63 } else { 0 }),
                version,
                revision: version,
                vector: vec![version as u8 % 64; SCHEMA.vector_bytes()].into(),
                payload: payload(version, payload_bytes).into(),
            };
            let mut index = self.shared.write();
            let place = index.records.push(record.as_record());
            let (cell, point) = (CellId(version as u32 % 3), [version as f32; SCHEMA.dim]);
            let address = index.graph.insert(cell, &point, place);
            index.records.set_last_address(address);
            self.model.insert(address, record);
        }
    }

    fn amend(&mut self, every: usize, payload_bytes: usize) {
        for (&address, record) in self.model.iter_mut().step_by(every) {
            self.writes += 1;
            (record.revision, record.payload) =
                (self.writes, payload(self.writes, payload_bytes).into());
            self.shared.write().replace_record(address, record.as_record());
        }
    }

    fn delete(&mut self, every: u64) {
        for (address, _) in self.model.extract_if(.., |_, record| record.revision % every == 0) {
            let graph = &mut self.shared.write().graph;
            graph.tombstone(address);
            graph.free(address);
        }
    }

    fn capture(&self, afresh: bool) -> IndexCapture {
        self.shared.capture(CheckpointOptions { afresh, ..CheckpointOptions::default() })
    }

    fn finish(&self, capture: IndexCapture) -> (Manifest, VectorIndex) {
        let mut checkpoint = capture.write(&self.blobs).unwrap();
        while !self.shared.install(&mut checkpoint) {}
        let manifest = Manifest::decode(&checkpoint.manifest.encode()).unwrap();
        self.blobs.retain(manifest.blobs()).unwrap();
        let loaded = VectorIndex::load(&self.blobs, SCHEMA, &manifest).unwrap();
        (manifest, loaded)
    }
}

fn payload(write: u64, bytes: usize) -> Vec<u8> {
    (0..bytes as u64).map(|at| ((write * 31 + at) % 251) as u8).collect()
}

fn holds(index: &VectorIndex, model: &Model) -> bool {
    index.graph.counts().live() == model.len()
        && model
            .iter()
            .all(|(&at, record)| index.locate(at).unwrap().read_whole().unwrap() == *record)
}

fn digest(index: &VectorIndex) -> u64 {
    index.records.payload_digest(&index.graph).unwrap()
}

#[derive(Clone, Debug)]
enum Step {
    Insert((usize, bool, usize)),
    Amend((usize, usize)),
    Delete(u64),
    Capture(bool),
    Finish,
}

fn step() -> impl Strategy<Value = Step> {
    let bytes = || prop_oneof![4 => Just(0), 8 => 1..300usize, 2 => 4000..4200usize, 1 => Just(MAX_STORED_BYTES)];
    prop_oneof![
        3 => (1..100usize, prop::bool::weighted(0.3), bytes()).prop_map(Step::Insert),
        3 => (1..12usize, bytes()).prop_map(Step::Amend),
        1 => (1..12u64).prop_map(Step::Delete),
        3 => prop::bool::weighted(0.1).prop_map(Step::Capture),
        3 => Just(Step::Finish),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]
    #[test]
    fn a_checkpoint_holds_the_captured_payloads_and_undoes_no_later_change(
        steps in prop::collection::vec(step(), 1..30),
    ) {
        let (mut replica, mut captured) = (Replica::new(), None);
        for step in steps {
            match step {
                Step::Insert((count, is_wide, bytes)) => replica.insert(count, is_wide, bytes),
                Step::Amend((every, bytes)) => replica.amend(every, bytes),
                Step::Delete(every) => replica.delete(every),
                Step::Capture(afresh) => {
                    let digest = digest(&replica.shared.read());
                    captured = Some((replica.capture(afresh), replica.model.clone(), digest));
                }
                Step::Finish => if let Some((capture, model, expected)) = captured.take() {
                    let (_, loaded) = replica.finish(capture);
                    prop_assert!(holds(&loaded, &model) && digest(&loaded) == expected);
                }
            }
            prop_assert!(holds(&replica.shared.read(), &replica.model));
        }
    }
}

#[test]
fn payloads_leave_ram_at_a_checkpoint_and_are_preloaded_only_into_room_to_spare() {
    let mut replica = Replica::new();
    replica.insert(640, false, 4000);
    assert!(replica.shared.read().records.memory_bytes() > 640 * 4000);
    replica.finish(replica.capture(false));
    // The cache keeps four bytes for each page.
    assert!(replica.shared.read().records.memory_bytes() < 640 + 4 * 640 * 4000 / PAGE_BYTES);
    let cache = BlockCache::new(64 << 20);
    cache.set_budget(2 << 20);
    let index = replica.shared.read();
    cache.expect(std::slice::from_ref(&index.records), 1.0);
    assert!(
        cache.preload() && !cache.preload(),
        "the records take one chunk, and the payloads ten"
    );
    let handle = |at| match index.locate(at) {
        Some(Located::Disk(handle)) => handle,
        _ => panic!("it has been saved"),
    };
    let handles = Vec::from_iter(index.graph.addresses(SlotState::Fresh).map(handle));
    assert!(handles.len() == 640 && handles.iter().all(|it| cache.get_whole(it).is_none()));
    cache.set_budget(64 << 20);
    while cache.preload() {}
    assert!(handles.iter().all(|it| cache.get_whole(it) == it.read_whole().ok()));
}

#[test]
fn a_bad_block_of_payloads_loses_only_its_records_and_a_copy_of_those_mends_it() {
    let mut replica = Replica::new();
    replica.insert(200, true, 1000);
    let blob = replica.finish(replica.capture(false)).0.segments[0].blob;
    let mut zeroes = Pages::default();
    zeroes.resize(PAGE_BYTES);
    replica
        .disk
        .open(&blob.file_name())
        .unwrap()
        .write_at(&zeroes, 20 * PAGE_BYTES as u64)
        .unwrap();

    let mut index = replica.shared.write();
    assert!(index.records.payload_digest(&index.graph).is_err());
    let (bad_blobs, lost) = index.records.survey(&index.graph, 1000);
    assert_eq!((&bad_blobs[..], lost.len()), (&[blob][..], 5));
    lost.iter().for_each(|lost| index.restore(lost, replica.model[&lost.address].as_record()));
    index.records.abandon(&bad_blobs);
    drop(index);
    let (manifest, loaded) = replica.finish(replica.capture(true));
    assert!(manifest.blobs().all(|kept| kept != blob) && holds(&loaded, &replica.model));
}

#[test]
fn records_of_several_replicas_can_be_read_together() {
    let mut wanted = Vec::new();
    for writes in [0, 100] {
        let mut replica = Replica { writes, ..Replica::new() };
        replica.insert(6, false, 10);
        let (_, index) = replica.finish(replica.capture(false));
        for (&address, record) in &replica.model {
            let Some(Located::Disk(handle)) = index.locate(address) else { panic!("it is saved") };
            wanted.push((record.id, handle));
        }
    }
    let mut ids = Vec::new();
    trellis_store::RecordHandle::read_all(wanted, |&id, record| ids.push((id, record.id))).unwrap();
    assert!(ids.len() == 12 && ids.iter().all(|(wanted, read)| wanted == read), "{ids:?}");
}

#[test]
fn a_mark_shows_in_every_read_of_its_record_and_is_never_saved_with_it() {
    let mut replica = Replica::new();
    replica.insert(2, false, 10);
    let (&address, record) = replica.model.iter_mut().next().unwrap();
    record.payload = vectors::with_entries(&record.payload, []).into();
    replica.shared.write().replace_record(address, record.as_record());
    let (stored, payload) = (record.clone(), vectors::doubted(&record.payload).unwrap().into());
    let marked = WholeRecord { revision: 99, payload, ..stored.clone() };
    replica.shared.write().set_doubted(address, Some(99));
    let check = |index: &VectorIndex| {
        let found = index.locate(address).unwrap();
        assert_eq!(found.read_whole().unwrap(), marked);
        assert_eq!(index.locate_stored(address).unwrap().read_whole().unwrap(), stored);
        let is_doubted = |record: Record| record.payload_ref().unwrap().is_doubted();
        assert!(match found {
            Located::Memory(it) =>
                is_doubted(it) && is_doubted(HeldRecord::of(it).unwrap().record()),
            Located::Disk(handle) =>
                [PayloadWish::None, PayloadWish::ANY_SIZE].iter().all(|&wish| {
                    is_doubted(
                        handle.clone().with_payload(wish).read_into(&mut Vec::new()).unwrap(),
                    )
                }),
        });
    };
    check(&replica.shared.read());
    let mut loaded = replica.finish(replica.capture(false)).1;
    check(&replica.shared.read());
    assert!(holds(&loaded, &replica.model));
    loaded.set_doubted(address, Some(99));
    check(&loaded);
}

#[test]
fn a_record_tells_that_it_is_doubted_without_its_payload_wherever_it_is_kept() {
    let mut replica = Replica::new();
    replica.insert(6, false, 10);
    let marked = vectors::doubted(&vectors::with_entries(&[], [])).unwrap();
    for (&address, record) in replica.model.iter_mut().step_by(2) {
        (record.revision, record.payload) = (record.revision + 10, marked.clone().into());
        replica.shared.write().replace_record(address, record.as_record());
    }
    let check = |index: &VectorIndex| {
        assert!(holds(index, &replica.model));
        for (&address, record) in &replica.model {
            let found = match index.locate(address).unwrap() {
                Located::Memory(record) => record.payload_ref(),
                Located::Disk(handle) => handle.read_into(&mut Vec::new()).unwrap().payload_ref(),
            };
            assert_eq!(found.unwrap().is_doubted(), record.payload == marked);
        }
    };
    check(&replica.shared.read());
    // The second checkpoint copies the records from the first's segment.
    for afresh in [false, true] {
        check(&replica.finish(replica.capture(afresh)).1);
    }
}

#[test]
fn a_payload_that_is_wished_for_comes_with_its_record_from_the_disk_and_then_from_the_cache() {
    let mut replica = Replica::new();
    for bytes in [0, 1, 700, 4096, 4097, MAX_STORED_BYTES] {
        replica.insert(9, false, bytes);
    }
    let (_, index) = replica.finish(replica.capture(false));
    let cache = Arc::new(BlockCache::new(16 << 20));
    cache.set_budget(16 << 20);
    for (wish, most) in [(PayloadWish::All(12), 4096), (PayloadWish::ANY_SIZE, usize::MAX)] {
        let handle = |address| match index.locate(address) {
            Some(Located::Disk(handle)) => handle.with_payload(wish),
            _ => panic!("the checkpoint has written it"),
        };
        let expected = |at| Some(&replica.model[&at].payload[..]).filter(|it| it.len() <= most);
        for &at in replica.model.keys() {
            assert_eq!(handle(at).read_into(&mut Vec::new()).unwrap().payload(), expected(at));
        }
        let mut reader = Reader::with_threads(cache.clone(), 4).unwrap();
        // The cache has no frames in the first pass, and has everything in the last.
        for _ in 0..3 {
            replica.model.keys().for_each(|&at| reader.request(handle(at), Moment::ZERO, at));
            let mut left = replica.model.len();
            while left > 0 {
                reader.complete(|at, record| {
                    assert_eq!(record.unwrap().payload(), expected(at));
                    left -= 1;
                });
            }
            cache.tend();
        }
        for &at in replica.model.keys() {
            assert_eq!(cache.get(&handle(at), &mut Vec::new()).unwrap().payload(), expected(at));
        }
    }
}
