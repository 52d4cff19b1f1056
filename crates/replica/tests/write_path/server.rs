//! A minimal server for these tests: the write path over real Raft groups and a disk in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use trellis_consensus::{self as consensus, Config, Groups, Packet, Recovery, Snapshot};
use trellis_replica::{
    KnownPlacement, Output, Partitions, ReplicaPacket, Stored, Topology, WriteLayout,
};
use trellis_store::{Blobs, Gate, Manifest, MemoryDisk};
use trellis_types::{Moment, PartitionId, ServerId};

pub enum Traffic {
    Raft(Box<Packet>),
    Writes(ReplicaPacket),
}

/// What a server leaves to the cluster around it.
pub enum Item {
    Send(ServerId, Traffic),
    Fetch(ServerId, Snapshot),
    Other(Output),
}

/// Counts how often it is opened in the middle of a sweep.
#[derive(Debug, Default)]
pub struct WatchedGate {
    is_in_sweep: AtomicBool,
    pub sweeps: AtomicUsize,
    pub openings: AtomicUsize,
}

impl Gate for WatchedGate {
    fn close(&self) {}

    fn open(&self) {}

    fn walk(&self, walk: &mut dyn FnMut()) {
        walk()
    }

    fn ease(&self) {
        self.openings.fetch_add(self.is_in_sweep.load(Relaxed).into(), Relaxed);
    }

    fn begin_activity(&self, activity: &'static str) {
        self.is_in_sweep.store(activity == "sweep", Relaxed);
        self.sweeps.fetch_add((activity == "sweep").into(), Relaxed);
    }
}

pub struct Server {
    pub gate: Arc<WatchedGate>,
    pub id: ServerId,
    pub groups: Groups,
    pub partitions: Partitions,
    pub disk: Arc<MemoryDisk>,
    pub log: Vec<Vec<u8>>,
    /// The entries that it has applied in this boot.
    pub applied: Vec<(PartitionId, Vec<u8>)>,
    layout: Arc<WriteLayout>,
}

impl Server {
    /// Starts from whatever `disk` and `log` hold.
    pub fn start(
        id: ServerId,
        layout: &Arc<WriteLayout>,
        disk: Arc<MemoryDisk>,
        log: Vec<Vec<u8>>,
        seed: u64,
        now: Moment,
    ) -> Self {
        let mut recovery = Recovery::default();
        for record in &log {
            recovery.replay(record).unwrap();
        }
        let groups = Groups::new(Config::new(id, seed), recovery, now).unwrap();
        let gate = Arc::<WatchedGate>::default();
        let mut partitions = Partitions::new(id, seed, gate.clone());
        partitions.add_collection(layout.clone());
        let mut server = Self {
            gate,
            id,
            groups,
            partitions,
            disk,
            log,
            applied: Vec::new(),
            layout: layout.clone(),
        };
        server.load_checkpoints();
        server
    }

    pub fn prepares(&self) -> bool {
        self.id.0.is_multiple_of(2)
    }

    pub fn load_checkpoints(&mut self) {
        let checkpoints: Vec<_> = self.groups.checkpoints().map(|(p, c)| (p, c.clone())).collect();
        for (partition, checkpoint) in checkpoints {
            self.load(partition, &checkpoint);
        }
    }

    pub fn blobs(&self, partition: PartitionId) -> Blobs {
        Blobs::new(self.disk.clone(), partition)
    }

    fn load(&mut self, partition: PartitionId, checkpoint: &consensus::Checkpoint) {
        let manifest = manifest_of(checkpoint);
        let stored = Stored::load(
            &self.blobs(partition),
            &self.layout,
            manifest.as_ref(),
            &Default::default(),
        )
        .unwrap();
        self.partitions.start(self.layout.collection, partition, checkpoint.index, stored);
    }

    pub fn install(&mut self, snapshot: Snapshot, source: &Blobs) {
        let partition = snapshot.group;
        let checkpoint = snapshot.checkpoint.clone();
        for blob in manifest_of(&checkpoint).iter().flat_map(Manifest::blobs) {
            let mut copy = self.blobs(partition).receiver(&blob).unwrap();
            copy.write(&source.read(&blob).unwrap()).unwrap();
            copy.finish().unwrap();
        }
        if self.groups.install(snapshot) {
            self.load(partition, &checkpoint);
        }
    }

    pub fn checkpoint(&mut self, partition: PartitionId) {
        let Some(mark) = self.groups.mark(partition) else { return };
        let Some(capture) = self.partitions.capture(partition, false) else { return };
        let checkpoint = capture.write(&self.blobs(partition)).unwrap();
        self.groups.checkpointed(mark, checkpoint.manifest().encode().into());
        self.partitions.finish_checkpoint(partition, Some(checkpoint));
    }

    pub fn update_topology(
        &mut self,
        placement: &BTreeMap<PartitionId, Vec<ServerId>>,
        disk_full: &BTreeSet<ServerId>,
        disk_hung: &BTreeSet<ServerId>,
    ) {
        let servers = placement.values().flatten().copied();
        let is_up = |&server: &ServerId| {
            server == self.id || self.groups.peer(server).is_some_and(|peer| peer.up)
        };
        let place = |(&partition, replicas): (&PartitionId, &Vec<ServerId>)| {
            (
                partition,
                KnownPlacement {
                    replicas: replicas.clone(),
                    leader: self.groups.leader(partition),
                },
            )
        };
        let partitions = placement.iter().map(place).collect();
        let up = servers.filter(is_up).collect();
        self.partitions.set_topology(Topology {
            partitions,
            up,
            leaving: BTreeSet::new(),
            disk_full: disk_full.clone(),
            disk_hung: disk_hung.clone(),
            ..Topology::default()
        });
    }

    pub fn turn(&mut self, now: Moment) -> Vec<Item> {
        let mut items = Vec::new();
        self.groups.handle_tick(now);
        self.drain_groups(now, &mut items);
        // Polling only when asked to shows up any timer that the write path forgets to set.
        while self.partitions.next_timeout() <= now {
            items.extend(self.partitions.poll(&mut self.groups, now).into_iter().map(|output| {
                match output {
                    Output::Send { to, message } => Item::Send(to, Traffic::Writes(message)),
                    other => Item::Other(other),
                }
            }));
            self.drain_groups(now, &mut items);
            self.release_held_acks();
        }
        items
    }

    /// A node does this once the other servers have a partition's summary. Here none needs it.
    fn release_held_acks(&mut self) {
        for (partition, ..) in Vec::from_iter(self.partitions.leaders()) {
            if let Some(index) = self.partitions.last_held(partition) {
                self.partitions.release_acks(partition, index);
            }
        }
    }

    fn drain_groups(&mut self, now: Moment, items: &mut Vec<Item>) {
        use consensus::GroupEvent::*;
        use consensus::Output::*;
        let mut wanted = Vec::new();
        while let Some(output) = self.groups.poll(now) {
            match output {
                Send { to, packet } => items.push(Item::Send(to, Traffic::Raft(packet.into()))),
                Write { batch, record } => {
                    self.log.push(record);
                    self.groups.handle_synced(batch);
                }
                Group(group, Apply { index, data }) => {
                    self.applied.push((group, data.to_vec()));
                    // A replica that is catching up does not, and must end in the same state.
                    if self.prepares() {
                        self.partitions.prepare(group, &data);
                    }
                    self.partitions.apply(group, index, &data, now).unwrap();
                }
                Group(group, Leading { .. }) => self.partitions.handle_leading(group, 0, now),
                Group(group, Lease { until, .. }) => {
                    self.partitions.index(group).inspect(|index| index.set_lease_until(until));
                }
                Group(group, CheckpointWanted { .. }) => wanted.push(group),
                Group(_, Fetch { from, snapshot }) => items.push(Item::Fetch(from, snapshot)),
                Group(group, Removed { .. }) => self.partitions.remove(group),
                Group(_, Halted { error, .. }) => panic!("{error}"),
                Group(group, event) => self.partitions.handle_event(group, &event),
                Obsolete { .. } => {}
            }
        }
        wanted.into_iter().for_each(|partition| self.checkpoint(partition));
    }
}

fn manifest_of(checkpoint: &consensus::Checkpoint) -> Option<Manifest> {
    (!checkpoint.manifest.is_empty()).then(|| Manifest::decode(&checkpoint.manifest).unwrap())
}
