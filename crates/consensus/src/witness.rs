//! Noticing a server that has come back with an old disk.
//!
//! Every packet says how far its sender's log is synced, and every receiver saves that on its own
//! disk. A server that restarts with a shorter log has lost votes or acknowledgements that others
//! rely on. Its peers ignore it and tell it so, and it begins a new [`Incarnation`] with no
//! replicas. Witnesses save what they hear within a second. Where that is too late, `notaries` has a
//! few of them save it at once.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::Since;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::log::{Digest, Doubt, LogRecord};

/// How many incarnations of each peer are remembered. Disks from earlier ones belong to members
/// that were replaced long ago.
const INCARNATIONS_REMEMBERED: usize = 64;

/// Identifies a period in which a server has lost none of its durable state. A new incarnation
/// begins with an empty disk, or with one that is found to be old.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

/// Names one execution of a server, from its start until it ends, wakes or begins a new incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BootId(pub u64);

impl BootId {
    /// The low 16 bits are of the volume's identity, so whoever remembers a boot can tell whether a later one
    /// has the same volume. This byte comes above them. Builds of format 7 drew all bits at random.
    const NAMES_VOLUME: u8 = 0x76;

    pub fn new(seed: u64, volume: u64) -> Self {
        Self(Self(seed).draw("boot") << 24 | u64::from(Self::NAMES_VOLUME) << 16 | volume & 0xffff)
    }

    /// Whether this boot is known to have had a volume that `later` has not.
    pub fn had_other_volume_than(self, later: Self) -> bool {
        (self.0 >> 16) as u8 == Self::NAMES_VOLUME && self.0 as u16 != later.0 as u16
    }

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
    /// Where the log stood when this boot began, or once its notaries have vouched, where it leaps to.
    pub started_at: u64,
    pub synced: u64,
    /// Set only on the first start of a directory that an older format left waiting.
    #[serde(with = "Since::<4>")]
    pub doubt: Option<Doubt>,
}

impl Claim {
    /// Whether a witness that knows `known`, of an earlier boot, would vouch for this claim.
    fn follows(&self, known: &Claim) -> bool {
        let doubt = self.doubt.filter(|_| self.doubt != known.doubt);
        doubt.map_or(self.started_at, |doubt| doubt.position) >= known.synced
    }
}

/// A witness's answer to the claims of one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskVerdict {
    pub boot_id: BootId,
    /// If the disk is old, the later position that the witness knows.
    pub lacks: Option<u64>,
}

/// The furthest claim of each recent incarnation of each peer.
#[derive(Debug, Default)]
pub(crate) struct Witness {
    claims: BTreeMap<ServerId, Vec<Claim>>,
    unsaved: BTreeSet<ServerId>,
    digests: BTreeMap<ServerId, Digest>,
    unsaved_digests: BTreeSet<ServerId>,
    /// The incarnation in which each peer was last heard taking part during this boot, or has an embargo that counts.
    heard_running: BTreeMap<ServerId, Incarnation>,
}

impl Witness {
    /// Checks whether a claim shows an old disk, and remembers the claim if it does not.
    ///
    /// A delayed packet from an earlier boot is judged old too. That verdict is harmless, since it
    /// names a boot that has ended.
    pub fn judge(&mut self, server: ServerId, claim: Claim) -> DiskVerdict {
        let incarnations = self.claims.entry(server).or_default();
        let mut lacks = None;
        match incarnations.iter_mut().find(|known| known.incarnation == claim.incarnation) {
            Some(known) if known.boot_id != claim.boot_id && !claim.follows(known) => {
                lacks = Some(known.synced)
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
        DiskVerdict { boot_id: claim.boot_id, lacks }
    }

    /// Notes a server's own claim, which shows no old disk. A disk that was missing for a while counts as the
    /// newest again once it takes part.
    pub fn note_running(&mut self, server: ServerId, claim: Claim) {
        let incarnations = self.claims.entry(server).or_default();
        let place = incarnations.iter().position(|known| *known == claim);
        if let Some(place @ 1..) = place.filter(|_| claim.synced > claim.started_at) {
            incarnations[..=place].rotate_right(1);
            self.unsaved.insert(server);
        }
    }

    /// Remembers a claim that another witness passes on. So a notary that has lost claims gets them back
    /// although their servers are down, and one that is drained leaves them behind.
    pub fn overhear(&mut self, server: ServerId, claim: Claim) {
        let incarnations = self.claims.entry(server).or_default();
        let known = incarnations.iter().find(|known| known.incarnation == claim.incarnation);
        if known.map_or(incarnations.is_empty(), |known| known.synced < claim.synced) {
            self.judge(server, claim);
        }
    }

    /// The furthest claim of the incarnation that was last to be heard of.
    pub fn newest_claim(&self, server: ServerId) -> Option<Claim> {
        self.claims.get(&server)?.first().copied()
    }

    /// If this boot of a server has yet to take part, and the server was first known here in another
    /// incarnation, the last claim of that one.
    pub fn first_known_instead(&self, server: ServerId, boot_id: BootId) -> Option<Claim> {
        let (first, later) = self.claims.get(&server)?.split_last()?;
        let is_waiting =
            |claim: &Claim| claim.boot_id == boot_id && claim.synced == claim.started_at;
        later.iter().any(is_waiting).then_some(*first)
    }

    /// The last boot that is known of each incarnation of each peer.
    pub fn boots(&self) -> BTreeMap<(ServerId, Incarnation), BootId> {
        let claims = self.claims.iter().flat_map(|(&id, all)| all.iter().map(move |one| (id, one)));
        claims.map(|(id, claim)| ((id, claim.incarnation), claim.boot_id)).collect()
    }

    pub fn restore(&mut self, server: ServerId, incarnations: Vec<Claim>) {
        self.claims.insert(server, incarnations);
    }

    /// Notes the claim of a server that has not gone back with its memory.
    pub fn note_heard(&mut self, server: ServerId, claim: Claim) {
        if claim.synced > claim.started_at {
            self.heard_running.insert(server, claim.incarnation);
        }
    }

    pub fn has_heard_run(&self, server: ServerId, incarnation: Incarnation) -> bool {
        self.heard_running.get(&server) == Some(&incarnation)
    }

    pub fn known_at_first_hand(&self) -> impl Iterator<Item = (ServerId, Incarnation)> {
        self.heard_running.iter().map(|(&server, &incarnation)| (server, incarnation))
    }

    /// The disk is sure to have every position of this incarnation that this server has given a receipt for.
    pub fn trust_embargo(&mut self, server: ServerId, incarnation: Incarnation) {
        self.heard_running.entry(server).or_insert(incarnation);
    }

    pub fn begin_boot(&mut self) {
        self.heard_running.clear();
    }

    /// Remembers what a server's log has. The server must have seen the digest that this replaces.
    pub fn note_digest(&mut self, server: ServerId, digest: Digest) {
        let is_known = |known: &Digest| {
            known.incarnation == digest.incarnation && known.position >= digest.position
        };
        if !self.digests.get(&server).is_some_and(is_known) {
            self.digests.insert(server, digest);
            self.unsaved_digests.insert(server);
        }
    }

    pub fn digest_of(&self, server: ServerId) -> Option<Digest> {
        self.digests.get(&server).copied()
    }

    pub fn restore_digest(&mut self, server: ServerId, digest: Digest) {
        self.digests.insert(server, digest);
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.claims.keys().copied()
    }

    pub fn mark_all_unsaved(&mut self) {
        self.unsaved.extend(self.claims.keys());
        self.unsaved_digests.extend(self.digests.keys());
    }

    pub fn take_unsaved(&mut self) -> impl Iterator<Item = LogRecord> {
        let claims = std::mem::take(&mut self.unsaved).into_iter();
        let digests = std::mem::take(&mut self.unsaved_digests).into_iter();
        let claim =
            |server| LogRecord::Witnessed { server, incarnations: self.claims[&server].clone() };
        let digest = |server| LogRecord::Digest { server, digest: self.digests[&server] };
        claims.map(claim).chain(digests.map(digest))
    }
}
