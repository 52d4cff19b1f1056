//! A builder is driven from the network, so nothing that it is told may make it panic.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_import::{
    Builder, BuilderPeers, Delivery, Errand, Error, Payload, Pending, Plan, Sealed, Shape, Wanted,
};
use trellis_store::{Blobs, Disk, MemoryDisk};
use trellis_types::{CellId, Datatype, Metric, PartitionId, Schema, ServerId};

const SCHEMA: Schema = Schema { dim: 2, metric: Metric::L2, datatype: Datatype::F32 };

struct Alone(Builder);

impl BuilderPeers for Alone {
    fn deliver(&self, _: ServerId, delivery: Delivery) -> Pending<()> {
        self.0.accept(&delivery).into()
    }

    fn fetch(&self, _: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        self.0.codes(wanted).map(Bytes::from).into()
    }

    fn send_errand(&self, _: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        self.0.run_errand(&errand, &body).map(Bytes::from).into()
    }
}

#[test]
fn random_messages_and_stages_out_of_order_give_errors_and_no_panic() {
    let mut rng = SmallRng::seed_from_u64(1);
    let ids: Vec<u64> = (0..100).collect();
    let vectors: Vec<f32> = (0..200).map(|_| rng.random()).collect();
    let shape = Shape { cells: 4, partitions: 2 };
    let plan = Arc::new(Plan::new(SCHEMA, shape, &ids, &vectors, &[(ServerId(1), None)]).unwrap());
    let (mut refused, mut assembled) = (0, 0);
    for _ in 0..1500 {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let alone = Alone(Builder::new(ServerId(1), SCHEMA, plan.clone(), &disk, 1 << 20).unwrap());
        let (builder, blobs) = (&alone.0, Blobs::new(disk, PartitionId(1)));
        let mut sealed = Sealed { sizes: vec![1; 4], ..Sealed::default() };
        for step in 0..8 {
            // Mostly the proper order, so that the later stages receive bad input too.
            let action = if rng.random_bool(0.15) { rng.random_range(0..8) } else { step };
            let outcome = match action {
                0 => builder.route(&ids, &vectors, &alone),
                2 => builder.seal(&alone).map(|result| sealed = result),
                4 => builder.link(&sealed, &alone),
                6 => {
                    let cell = CellId(rng.random_range(0..6));
                    let slots = vec![rng.random_range(0..60)];
                    builder.codes(&[Wanted { cell, slots: Some(slots) }]).map(drop)
                }
                7 => builder.assemble(rng.random_range(0..3), &blobs).map(|_| assembled += 1),
                _ => builder.accept(&random_delivery(&mut rng)),
            };
            refused += usize::from(matches!(outcome, Err(Error::Malformed(_))));
        }
    }
    assert!(refused > 100 && assembled > 100, "{refused} refused, {assembled} assembled");
}

fn random_delivery(rng: &mut SmallRng) -> Delivery {
    let kinds = [Payload::Rows, Payload::DirEntries, Payload::Offers, Payload::PointPayloads];
    let payload = kinds[rng.random_range(0..kinds.len())];
    let runs = vec![(rng.random_range(0..5), [9, 16, 32, 40][rng.random_range(0..4)])];
    let bytes = (0..32).map(|_| [0, 0, 0, 1, 0x7f, 0xff][rng.random_range(0..6)]).collect();
    Delivery { payload, runs, bytes }
}

#[test]
fn a_cell_is_refused_if_its_different_rows_do_not_fit_however_many_equal_ones_do() {
    let mut rng = SmallRng::seed_from_u64(1);
    let ids: Vec<u64> = (0..1000).collect();
    let different: Vec<f32> = (0..2000).map(|_| rng.random()).collect();
    let seal = |vectors: &[f32], cell_bytes| {
        let (shape, servers) = (Shape { cells: 1, partitions: 1 }, [(ServerId(1), None)]);
        let plan = Arc::new(Plan::new(SCHEMA, shape, &ids, vectors, &servers).unwrap());
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let alone = Alone(Builder::new(ServerId(1), SCHEMA, plan, &disk, 1 << 20).unwrap());
        alone.0.route(&ids, vectors, &alone).unwrap();
        alone.0.seal_within(&alone, cell_bytes).map(drop)
    };
    assert!(matches!(seal(&different, 100 << 10), Err(Error::CellTooLarge(_))));
    seal(&different, 1 << 20).unwrap();
    seal(&different[..200].repeat(10), 100 << 10).unwrap();
}

/// A builder that is alone, and notes how many codes it fetches for pruning between two sends.
struct Watched {
    alone: Alone,
    held_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
}

impl BuilderPeers for Watched {
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()> {
        self.peak_bytes.fetch_max(self.held_bytes.swap(0, Ordering::Relaxed), Ordering::Relaxed);
        self.alone.deliver(server, delivery)
    }

    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        let codes = self.alone.fetch(server, wanted).wait().unwrap();
        if wanted.iter().all(|wanted| wanted.slots.is_some()) {
            self.held_bytes.fetch_add(codes.len(), Ordering::Relaxed);
        }
        Ok(codes).into()
    }

    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        self.alone.send_errand(server, errand, body)
    }
}

/// Among evenly spread long vectors, one cell's candidates are most of the collection.
#[test]
fn linking_holds_few_codes_at_once_however_many_candidates_a_cell_has() {
    const MEMORY_BYTES: usize = 1 << 20;
    let (mut rng, schema) = (SmallRng::seed_from_u64(1), Schema { dim: 512, ..SCHEMA });
    let ids: Vec<u64> = (0..3000).collect();
    let vectors: Vec<f32> = (0..ids.len() * schema.dim).map(|_| rng.random()).collect();
    let (shape, servers) = (Shape { cells: 8, partitions: 2 }, [(ServerId(1), None)]);
    let plan = Arc::new(Plan::new(schema, shape, &ids, &vectors, &servers).unwrap());
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let alone = Alone(Builder::new(ServerId(1), schema, plan, &disk, MEMORY_BYTES).unwrap());
    let watched = Watched { alone, held_bytes: 0.into(), peak_bytes: 0.into() };
    let builder = &watched.alone.0;
    builder.route(&ids, &vectors, &watched).unwrap();
    builder.link(&builder.seal(&watched).unwrap(), &watched).unwrap();
    let peak_bytes = watched.peak_bytes.into_inner();
    assert!((1..MEMORY_BYTES / 4).contains(&peak_bytes), "it held {peak_bytes} bytes of codes");
}

#[test]
fn cells_that_are_pruned_in_pieces_give_the_same_graph() {
    let (mut rng, schema) = (SmallRng::seed_from_u64(1), Schema { dim: 128, ..SCHEMA });
    let ids: Vec<u64> = (0..1500).collect();
    let vectors: Vec<f32> = (0..ids.len() * schema.dim).map(|_| rng.random()).collect();
    let (shape, servers) = (Shape { cells: 8, partitions: 2 }, [(ServerId(1), None)]);
    let plan = Arc::new(Plan::new(schema, shape, &ids, &vectors, &servers).unwrap());
    let digests = |memory_bytes| {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let builder = Builder::new(ServerId(1), schema, plan.clone(), &disk, memory_bytes);
        let alone = Alone(builder.unwrap());
        alone.0.route(&ids, &vectors, &alone).unwrap();
        alone.0.link(&alone.0.seal_within(&alone, 1 << 30).unwrap(), &alone).unwrap();
        let blobs = Blobs::new(disk, PartitionId(1));
        [0, 1].map(|partition| alone.0.assemble(partition, &blobs).unwrap().graph.digest())
    };
    let whole = digests(1 << 30);
    // The first leaves room for no code at all, so that each vertex is a piece.
    for memory_bytes in [100, 300 << 10, 800 << 10] {
        assert_eq!(digests(memory_bytes), whole, "in {memory_bytes} bytes");
    }
}
