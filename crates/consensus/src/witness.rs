//! Noticing a server that has come back with an old disk.
//!
//! Every packet says how far its sender's log is synced, and every receiver saves that on its own
//! disk. A server that restarts with a shorter log has lost votes or acknowledgements that others
//! rely on. Its peers ignore it and tell it so, and it begins a new [`Incarnation`] with no
//! replicas. A restarted server takes no part in its groups until every peer that could object has
//! vouched for it. `witness_set` says which those are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::Since;
use trellis_types::timing::SILENCE_TICKS;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::GroupId;
use crate::membership::MemberId;
use crate::peers::Peers;
use crate::proxy::Proxy;
use crate::witness_set::WitnessList;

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
    #[serde(with = "Since::<4>")]
    pub doubt: Option<Doubt>,
}

/// A boot that took part in some groups before all of its witnesses had vouched, and the position
/// at which it started. Claims carry it until the end of the boot in which they all have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub boot_id: BootId,
    pub position: u64,
}

impl Claim {
    /// Whether a witness that knows `known`, of an earlier boot, would vouch for this claim.
    pub fn follows(&self, known: &Claim) -> bool {
        self.incarnation == known.incarnation && self.position_since(known) >= known.synced
    }

    /// The position that must not be behind `known`, which is a claim of another boot.
    fn position_since(&self, known: &Claim) -> u64 {
        let doubt = self.doubt.filter(|_| self.doubt != known.doubt);
        doubt.map_or(self.started_at, |doubt| doubt.position)
    }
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
            Some(known) if known.boot_id != claim.boot_id && !claim.follows(known) => {
                old_disk = true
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

    /// The furthest claim of the incarnation that was last to be heard of.
    pub fn newest_claim(&self, server: ServerId) -> Option<Claim> {
        self.claims.get(&server)?.first().copied()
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

/// What the host adds to a restarted server's wait for its witnesses, and takes from it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequiredWitnesses {
    /// Each of these must vouch for the disk too.
    pub servers: BTreeSet<ServerId>,
    /// The host has yet to learn the whole of `servers`, so the wait cannot end.
    pub is_incomplete: bool,
    /// A peer may know of servers that the host has not listed, so a wait for all cannot end.
    pub may_lack_servers: bool,
    /// These are being drained, so a server that is down may know that they have been removed.
    pub draining: BTreeSet<ServerId>,
    /// An operator has said to do without these, at the risk that the disk is old.
    pub waived: BTreeSet<ServerId>,
    /// An operator has asked for a revival, and so expects witnesses to have lost their disks.
    pub expects_lost_disks: bool,
}

/// A restarted server's wait to hear that its disk is not old.
///
/// Every witness in the logged set must vouch for the disk, however long that takes. If there is no
/// such set, or one of its servers has forgotten what it saw, then every server of the cluster must.
///
/// The other peers are given a moment too, counting from the first reply, in case a second disk is
/// bad.
#[derive(Debug, Default)]
pub(crate) struct Probation {
    logged: Option<BTreeMap<ServerId, Incarnation>>,
    /// A logged witness has been removed or has lost its disk. It may have been the only one to know
    /// that the set has changed since this disk was written.
    has_lost_a_witness: bool,
    /// If the directory is a copy, the servers that share a group with it.
    partners_of_copy: BTreeSet<ServerId>,
    pub required: RequiredWitnesses,
    vouched: BTreeSet<ServerId>,
    /// The proxy that each peer holds, if it vouches for the disk.
    pub proxies: BTreeMap<ServerId, Proxy>,
    waited_ticks: u32,
    /// The voters that have a group's membership, which is named by its digest.
    pub agreeing: BTreeSet<(GroupId, u64, MemberId)>,
    /// The groups that need wait no longer. See `groups::clearance`.
    pub cleared: BTreeSet<GroupId>,
}

impl Probation {
    pub fn new(logged: Option<&WitnessList>, partners_of_copy: BTreeSet<ServerId>) -> Self {
        let logged = logged.map(|list| list.all().collect());
        Self { logged, partners_of_copy, ..Self::default() }
    }

    fn waits_for_all(&self) -> bool {
        self.logged.is_none() || self.has_lost_a_witness && !self.required.expects_lost_disks
    }

    /// The servers that must vouch for the disk, with no time-out, and have not yet done so.
    pub fn awaited(&self, peers: &Peers) -> BTreeSet<ServerId> {
        let logged = self.logged.iter().flat_map(BTreeMap::keys).copied();
        let needed = logged.chain(peers.listed().filter(|_| self.waits_for_all()));
        let needed = needed.filter(|&witness| !self.is_vouched_for_by_proxy(witness, peers));
        let needed = needed.chain(self.partners_of_copy.union(&self.required.servers).copied());
        needed
            .filter(|id| !self.vouched.contains(id) && !self.required.waived.contains(id))
            .collect()
    }

    /// Whether every other server of the cluster has vouched, and holds the same proxy of `witness`.
    fn is_vouched_for_by_proxy(&self, witness: ServerId, peers: &Peers) -> bool {
        let Some(proxy) = self.proxies.values().find(|p| p.author == witness) else { return false };
        let holds = |peer| {
            self.proxies.get(&peer) == Some(proxy) && !self.required.draining.contains(&peer)
        };
        !self.required.may_lack_servers
            && peers.digest_of_servers() == Some(proxy.servers)
            && peers.listed().all(|peer| peer == witness || holds(peer))
    }

    pub fn forget_removed(&mut self, is_removed: impl Fn(ServerId) -> bool) {
        self.partners_of_copy.retain(|&partner| !is_removed(partner));
        if let Some(logged) = &mut self.logged {
            self.has_lost_a_witness |= logged.extract_if(.., |&id, _| is_removed(id)).count() > 0;
        }
    }

    /// `incarnation` is that of the witness, or `None` if its own disk is old.
    pub fn vouch(&mut self, witness: ServerId, incarnation: Option<Incarnation>) {
        let known = self.logged.as_ref().and_then(|logged| logged.get(&witness));
        if self.vouched.insert(witness) {
            self.has_lost_a_witness |= known.is_some_and(|&known| Some(known) != incarnation);
        }
    }

    /// Counts a tick of the moment that the other peers are given, once any peer has vouched or if
    /// none is awaited. A server with no known peers waits too, since its disk may date from before
    /// it had any.
    pub fn tick(&mut self, peers: &Peers) {
        if !self.vouched.is_empty() || self.awaited(peers).is_empty() {
            self.waited_ticks = self.waited_ticks.saturating_add(1);
        }
    }

    pub fn has_vouched(&self, witness: ServerId) -> bool {
        self.vouched.contains(&witness)
    }

    /// Whether only logged witnesses are awaited, and the other peers have had their moment.
    pub fn may_clear_groups(&self, peers: &Peers) -> bool {
        let is_insisted_on =
            |id| self.partners_of_copy.contains(id) || self.required.servers.contains(id);
        self.logged.is_some()
            && self.waited_ticks > SILENCE_TICKS
            && !self.required.is_incomplete
            && !self.awaited(peers).iter().any(is_insisted_on)
    }

    pub fn is_over(&self, peers: &Peers) -> bool {
        let unanimous =
            !self.vouched.is_empty() && peers.servers().all(|peer| self.vouched.contains(&peer));
        let is_incomplete =
            self.required.is_incomplete || self.required.may_lack_servers && self.waits_for_all();
        (unanimous || self.waited_ticks > SILENCE_TICKS)
            && !is_incomplete
            && self.awaited(peers).is_empty()
    }
}
