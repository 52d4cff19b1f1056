//! A toy host for [`Groups`], whose state machine is a running hash of its entries.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::{Grantors, Moment, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Config, GroupId, Groups, Recovery};

/// The synced records of a log.
pub type Disk = VecDeque<(u64, Vec<u8>)>;

/// A replica's state. It is small enough to be its own manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub last_index: u64,
    pub digest: u64,
}

impl State {
    pub fn apply(&mut self, index: u64, data: &[u8]) {
        assert!(index > self.last_index, "entry {index} is applied out of order");
        *self = Self { last_index: index, digest: xxh3_64_with_seed(data, self.digest ^ index) };
    }

    pub fn to_manifest(self) -> Bytes {
        postcard::to_stdvec(&self).unwrap().into()
    }

    pub fn from_manifest(manifest: &[u8]) -> Self {
        postcard::from_bytes(manifest).unwrap()
    }
}

#[derive(Debug, Default)]
pub struct Replica {
    pub state: State,
    pub lease_until: Moment,
    pub grantors: Grantors,
    pub overruled_from: Option<u64>,
    /// The term, if it leads.
    pub leading: Option<u64>,
    /// A checkpoint is being written, or a snapshot fetched.
    pub busy: bool,
}

/// A running server.
pub struct Process {
    pub seed: u64,
    pub groups: Groups,
    pub replicas: BTreeMap<GroupId, Replica>,
    pub unsynced: Disk,
    pub syncing: bool,
}

impl Process {
    pub fn start(
        server: ServerId,
        seed: u64,
        disk: &Disk,
        (directory, volume, clock): (u64, u64, u64),
        tail_bytes: u64,
        now: Moment,
    ) -> Self {
        let mut recovery = Recovery::default();
        for (batch, record) in disk {
            assert_eq!(recovery.replay(record), Ok(*batch));
        }
        // Small enough that tests outgrow the log.
        let log_bytes = 64 << 10;
        let config = Config { tail_bytes, log_bytes, server, seed, directory, volume, clock };
        let groups = Groups::new(config, recovery, now).unwrap();
        let replicas = groups.checkpoints().map(|(group, checkpoint)| {
            let state = State::from_manifest(&checkpoint.manifest);
            (group, Replica { state, ..Replica::default() })
        });
        Self { seed, replicas: replicas.collect(), groups, unsynced: Disk::new(), syncing: false }
    }

    pub fn replica(&mut self, group: GroupId) -> &mut Replica {
        self.replicas.get_mut(&group).expect("outputs concern only replicas that exist")
    }
}
