//! Builds that lose a builder while they link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use trellis_import::{
    Builder, BuilderPeers, Delivery, Errand, Error, Pending, Plan, Result, Sealed, Shape, Wanted,
};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_store::{Blobs, Disk, MemoryDisk};
use trellis_types::{Datatype, Metric, PartitionId, Schema, ServerId};

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const LOST: ServerId = ServerId(3);

struct Team {
    builders: BTreeMap<ServerId, Builder>,
    fetches: AtomicUsize,
    fail_at: usize,
}

impl BuilderPeers for Team {
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()> {
        self.builders[&server].accept(&delivery).into()
    }

    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        if self.fetches.fetch_add(1, Ordering::Relaxed) >= self.fail_at {
            return Err(Error::Peer { server, reason: "it died".into() }).into();
        }
        self.builders[&server].codes(wanted).map(Bytes::from).into()
    }

    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        self.builders[&server].run_errand(&errand, &body).map(Bytes::from).into()
    }
}

impl Team {
    fn link(&self, ids: &[u64], vectors: &[f32]) -> Result<()> {
        self.builders[&ServerId(1)].route(ids, vectors, self)?;
        let mut sealed = Sealed::default();
        self.builders.values().for_each(|builder| sealed.merge(builder.seal(self).unwrap()));
        self.builders.values().try_for_each(|builder| builder.link(&sealed, self))
    }

    /// Each partition's graph and size of directory, and how many fetches linking took.
    fn finish(self, disk: &Arc<dyn Disk>) -> (BTreeMap<u32, (u64, usize)>, usize) {
        let (mut built, blobs) = (BTreeMap::new(), Blobs::new(disk.clone(), PartitionId(1)));
        for builder in self.builders.values() {
            for partition in builder.partitions() {
                let assembled = builder.assemble(partition, &blobs).unwrap();
                built.insert(partition, (assembled.graph.digest(), assembled.directory.len()));
            }
        }
        (built, self.fetches.into_inner())
    }
}

#[test]
fn a_resumed_build_gives_the_same_graph_and_keeps_its_edges_unless_a_slot_has_changed() {
    let (ids, vectors) = (Vec::from_iter(0..2400), Standin::new(1).rows(RowStream::BASE, 0..2400));
    let (shape, servers) = (Shape { cells: 12, partitions: 6 }, [1, 2, 3].map(ServerId));
    let plan = Plan::new(SCHEMA, shape, &ids, &vectors, &servers.map(|id| (id, None))).unwrap();
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let team = |fail_at| {
        let start = |id| Builder::new(id, SCHEMA, plan.clone().into(), &disk, 150 << 10).unwrap();
        Team { builders: servers.map(|id| (id, start(id))).into(), fetches: 0.into(), fail_at }
    };
    let unharmed = team(usize::MAX);
    unharmed.link(&ids, &vectors).unwrap();
    let (expected, all_fetches) = unharmed.finish(&disk);

    let is_filled = Vec::from_iter((0..6).map(|partition| plan.builder(partition) != LOST));
    let mut next = plan.clone();
    next.placement.iter_mut().for_each(|servers| servers.retain(|&server| server != LOST));
    let space = plan.router.space(SCHEMA);
    let is_lost = |row: &[f32]| {
        !is_filled[plan.owners[plan.router.home(&space.point(row)).0 as usize] as usize]
    };
    let lost_row = vectors.chunks(DIM).position(is_lost).unwrap();
    let [keeping, discarding] = [false, true].map(|is_reordered| {
        // Leaving out a row changes the slots of a lost cell, as another kind of processor might.
        let (mut first_ids, mut first_vectors) = (ids.clone(), vectors.clone());
        if is_reordered {
            first_ids.remove(lost_row);
            first_vectors.drain(lost_row * DIM..(lost_row + 1) * DIM);
        }
        let mut failed = team(all_fetches / 2);
        failed.link(&first_ids, &first_vectors).unwrap_err();
        failed.builders.remove(&LOST);
        let resume = |(id, old): (ServerId, Builder)| {
            (id, old.resume(id, next.clone().into(), is_filled.clone()).unwrap())
        };
        let builders = failed.builders.into_iter().map(resume).collect();
        let resumed = Team { builders, fetches: 0.into(), fail_at: usize::MAX };
        resumed.link(&ids, &vectors).unwrap();
        let (built, fetches) = resumed.finish(&disk);
        assert_eq!(built, expected);
        fetches
    });
    assert!(keeping < discarding * 2 / 3, "{keeping} fetches against {discarding}");
}
