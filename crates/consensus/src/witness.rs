//! Noticing a server that has come back with an old disk.
//!
//! Every packet says how far its sender's log is synced, and every receiver saves that on its own
//! disk. A server that restarts with a shorter log has lost votes or acknowledgements that others
//! rely on. Its peers ignore it and tell it so, and it begins a new [`Incarnation`] with no
//! replicas. A restarted server takes no part in its groups until its peers have had the chance to
//! object. journal/old-disks.md describes the cases that this cannot catch.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::timing::SILENCE_TICKS;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::config::OUTAGE_WAIT_TICKS;

/// How many incarnations of each peer are remembered. Disks from earlier ones belong to members
/// that were replaced long ago.
const INCARNATIONS_REMEMBERED: usize = 8;

/// Identifies a period in which a server has lost none of its durable state. A new incarnation
/// begins with an empty disk, or with one that is found to be old.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

/// Names one execution of a server, from its start to its end or the end of its incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BootId(pub u64);

impl BootId {
    /// A random number that is fixed for this boot and purpose.
    pub fn draw(self, purpose: &str) -> u64 {
        xxh3_64_with_seed(purpose.as_bytes(), self.0)
    }
}

/// What every packet says about its sender's disk. Positions count batches of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub incarnation: Incarnation,
    pub boot_id: BootId,
    pub started_at: u64,
    pub synced: u64,
}

/// A witness's answer to the claims of one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskVerdict {
    pub boot_id: BootId,
    pub old_disk: bool,
}

/// The furthest claim of each recent incarnation of each peer.
#[derive(Debug, Default)]
pub(crate) struct Witness {
    claims: BTreeMap<ServerId, Vec<Claim>>,
    unsaved: BTreeSet<ServerId>,
}

impl Witness {
    /// Checks whether a claim shows an old disk, and remembers the claim if it does not.
    ///
    /// A delayed packet from an earlier boot is judged old too. That verdict is harmless, since it
    /// names a boot that has ended.
    pub fn judge(&mut self, server: ServerId, claim: Claim) -> DiskVerdict {
        let incarnations = self.claims.entry(server).or_default();
        let mut old_disk = false;
        match incarnations.iter_mut().find(|known| known.incarnation == claim.incarnation) {
            Some(known) if known.boot_id != claim.boot_id && claim.started_at < known.synced => {
                old_disk = true;
            }
            Some(known) if known.boot_id == claim.boot_id && claim.synced <= known.synced => {}
            Some(known) => {
                *known = claim;
                self.unsaved.insert(server);
            }
            None => {
                incarnations.insert(0, claim);
                incarnations.truncate(INCARNATIONS_REMEMBERED);
                self.unsaved.insert(server);
            }
        }
        DiskVerdict { boot_id: claim.boot_id, old_disk }
    }

    pub fn claim_of(&self, server: ServerId, incarnation: Incarnation) -> Option<Claim> {
        self.claims.get(&server)?.iter().copied().find(|claim| claim.incarnation == incarnation)
    }

    pub fn restore(&mut self, server: ServerId, incarnations: Vec<Claim>) {
        self.claims.insert(server, incarnations);
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.claims.keys().copied()
    }

    pub fn mark_all_unsaved(&mut self) {
        self.unsaved.extend(self.claims.keys());
    }

    pub fn take_unsaved(&mut self) -> impl Iterator<Item = (ServerId, Vec<Claim>)> {
        let servers = std::mem::take(&mut self.unsaved);
        servers.into_iter().map(|server| (server, self.claims[&server].clone()))
    }
}

/// The witnesses that the host insists on before a restarted server takes part in its groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequiredWitnesses {
    /// Each of these must vouch for the disk, however long that takes.
    pub servers: BTreeSet<ServerId>,
    /// The host has yet to learn the whole list, so the wait cannot end.
    pub is_incomplete: bool,
}

/// A restarted server's wait to hear that its disk is not old.
///
/// The wait ends when every known peer has vouched for the disk. Waiting for ever would let one
/// dead server keep a restarted majority down, so the wait also times out, counting from the first
/// peer's reply. The time-out is much longer if most of the cluster is silent.
///
/// There is no time-out for the witnesses that the host requires. Nor is there for the servers that
/// share a group with this one, if its data directory is known to be a copy, since a copy is likely
/// to be old.
#[derive(Debug)]
pub(crate) struct Probation {
    /// If the directory is a copy, the servers that share a group with it.
    partners_of_copy: BTreeSet<ServerId>,
    pub required: RequiredWitnesses,
    vouched: BTreeSet<ServerId>,
    waited_ticks: u32,
}

impl Probation {
    pub fn new(partners_of_copy: BTreeSet<ServerId>) -> Self {
        let (required, vouched) = Default::default();
        Self { partners_of_copy, required, vouched, waited_ticks: 0 }
    }

    /// The witnesses that must vouch for the disk, with no time-out, and have not yet done so.
    pub fn awaited(&self) -> impl Iterator<Item = ServerId> {
        let needed = self.partners_of_copy.union(&self.required.servers).copied();
        needed.filter(|witness| !self.vouched.contains(witness))
    }

    pub fn excuse(&mut self, is_gone: impl Fn(ServerId) -> bool) {
        self.partners_of_copy.retain(|&witness| !is_gone(witness));
        self.required.servers.retain(|&witness| !is_gone(witness));
    }

    pub fn vouch(&mut self, witness: ServerId) {
        self.vouched.insert(witness);
    }

    /// Counts a tick towards the time-out, once any peer has vouched or if the server is `alone`. A
    /// server with no known peers waits too, since its disk may date from before it had any.
    pub fn tick(&mut self, alone: bool) {
        if alone || !self.vouched.is_empty() {
            self.waited_ticks = self.waited_ticks.saturating_add(1);
        }
    }

    pub fn is_over(&self, peers: impl Iterator<Item = ServerId>) -> bool {
        let silent = peers.filter(|peer| !self.vouched.contains(peer)).count();
        let unanimous = !self.vouched.is_empty() && silent == 0;
        let is_outage = silent > self.vouched.len() + 1;
        let wait_ticks = if is_outage { OUTAGE_WAIT_TICKS } else { SILENCE_TICKS };
        let has_required = !self.required.is_incomplete && self.awaited().next().is_none();
        has_required && (unanimous || self.waited_ticks > wait_ticks)
    }
}
