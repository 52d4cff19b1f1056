//! Builders that send each other visitors, and link each other's cells.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use trellis_import::{
    Builder, BuilderPeers, Delivery, Errand, Payload, Pending, Plan, Sealed, Shape, Wanted,
};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_store::{Blobs, Disk, MemoryDisk};
use trellis_types::{Datatype, Metric, PartitionId, Schema, ServerId};

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const SERVERS: [ServerId; 2] = [ServerId(1), ServerId(2)];

#[derive(Default)]
struct Pair {
    builders: BTreeMap<ServerId, Builder>,
    sealed: Sealed,
    run_errands: bool,
    /// Whether the first builder stalls in its first batch, until the second has finished.
    will_stall: AtomicBool,
    is_stalled: AtomicBool,
    /// The bytes of whole cells, visitors and hits, and of the edges that the first got while it was stalled.
    moved_bytes: AtomicUsize,
    borrowed_bytes: AtomicUsize,
}

impl BuilderPeers for Pair {
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()> {
        if (server, delivery.payload) == (SERVERS[0], Payload::Edges) {
            if self.will_stall.swap(false, Relaxed) {
                self.is_stalled.store(true, Relaxed);
                self.builders[&SERVERS[1]].link(&self.sealed, self).unwrap();
                self.is_stalled.store(false, Relaxed);
            } else if self.is_stalled.load(Relaxed) {
                self.borrowed_bytes.fetch_add(delivery.bytes.len(), Relaxed);
            }
        }
        self.builders[&server].accept(&delivery).into()
    }

    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        let codes = self.builders[&server].codes(wanted).unwrap();
        self.moved_bytes.fetch_add(wanted[0].slots.as_ref().map_or(codes.len(), |_| 0), Relaxed);
        Ok(codes.into()).into()
    }

    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        assert!(self.run_errands);
        let answer = self.builders[&server].run_errand(&errand, &body).unwrap();
        self.moved_bytes.fetch_add(body.len() + answer.len(), Relaxed);
        Ok(answer.into()).into()
    }

    fn run_errands(&self) -> bool {
        self.run_errands
    }
}

/// Returns the graphs' digests, and the bytes that were moved and borrowed.
fn build(run_errands: bool, stalls: bool) -> (Vec<u64>, usize, usize) {
    let (ids, vectors) =
        (Vec::from_iter(0..12_000), Standin::new(1).rows(RowStream::BASE, 0..12_000));
    let (shape, servers) = (Shape { cells: 80, partitions: 8 }, SERVERS.map(|id| (id, None)));
    let plan = Arc::new(Plan::new(SCHEMA, shape, &ids, &vectors, &servers).unwrap());
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let start = |id| (id, Builder::new(id, SCHEMA, plan.clone(), &disk, 1 << 20).unwrap());
    let builders = SERVERS.map(start).into();
    let mut pair = Pair { builders, run_errands, will_stall: stalls.into(), ..Pair::default() };
    pair.builders[&SERVERS[0]].route(&ids, &vectors, &pair).unwrap();
    for id in SERVERS {
        let sealed = pair.builders[&id].seal(&pair).unwrap();
        pair.sealed.merge(sealed);
    }
    pair.builders[&SERVERS[0]].link(&pair.sealed, &pair).unwrap();
    // The second builder begins so late that it takes smaller batches, so its traffic is left out.
    let moved_bytes = pair.moved_bytes.load(Relaxed);
    if !stalls {
        pair.builders[&SERVERS[1]].link(&pair.sealed, &pair).unwrap();
    }
    let blobs = Blobs::new(disk.clone(), PartitionId(1));
    let assemble =
        |it| pair.builders[&plan.builder(it)].assemble(it, &blobs).unwrap().graph.digest();
    let digests = (0..8).map(assemble).collect();
    (digests, moved_bytes, pair.borrowed_bytes.into_inner())
}

#[test]
fn sending_visitors_moves_fewer_bytes_and_gives_the_same_graph() {
    let ((expected, fetching, _), (graph, sending, _)) = (build(false, false), build(true, false));
    assert_eq!(graph, expected);
    assert!(sending < fetching, "{sending} bytes against {fetching}");
}

#[test]
fn a_stalled_builders_cells_are_linked_by_another_into_the_same_graph() {
    let ((expected, ..), (graph, _, borrowed_bytes)) = (build(false, false), build(true, true));
    assert_eq!(graph, expected);
    // An entry of edges has over 100 bytes, and the stalled builder has about 6,000 vertices.
    assert!(borrowed_bytes > 100 * 4000, "{borrowed_bytes}");
}
