//! A restarted server's wait to hear that its disk is not old.
//!
//! A server of every write quorum of each logged committee must vouch for the disk, however long that takes.
//! One that has been removed or has lost its disk does not count. If that leaves too few, or the log names
//! no committee, then every server of the cluster must vouch.
//!
//! So must they if the disk has a group's only vote. Any other old replica needs a second voter, which knows
//! better. This one could answer alone, and what it did alone was never notarised.
//!
//! A disk counts as lost only if its server answers from the same volume without it. From any other, the
//! server is a **stand-in**: its own volume may only have failed to mount, and be alone in knowing that this
//! disk is old. A stand-in counts as silent until some group has rebuilt it, and does not displace the server's
//! own volume before then. Being logged as a notary changes neither.
//!
//! A server whose disk is younger than this one vouches only because it knows nothing. If all are like that,
//! and they knew this server by another disk, then this one has been replaced, and counts as old.
//!
//! A second disk may be old too, and be that of a witness. So each write quorum needs a **spare**: a second server
//! that vouches, unless the first has run without a break since it last heard this one take part, or has
//! embargoed it (see `notaries`). If no such server is silent, none is waited for. And all peers are given a moment, counting from the first reply.

use std::collections::{BTreeMap, BTreeSet};

use trellis_types::ServerId;
use trellis_types::timing::SILENCE_TICKS;

use crate::GroupId;
use crate::group::Group;
use crate::notaries::{Committee, Committees};
use crate::peers::Peers;
use crate::witness::{BootId, Claim, Incarnation};

/// What the host adds to a restarted server's wait for its notaries, and takes from it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequiredWitnesses {
    /// Each of these must vouch for the disk too.
    pub servers: BTreeSet<ServerId>,
    /// The host has yet to learn the whole of `servers`, so the wait cannot end.
    pub is_incomplete: bool,
    /// A peer may know of servers that the host has not listed, so a wait for all cannot end.
    pub may_lack_servers: bool,
    /// The host has yet to read its own evidence, so only witnesses that know at first hand can end the wait.
    pub needs_firsthand: bool,
    /// These are being drained, and so make poor notaries.
    pub draining: BTreeSet<ServerId>,
    /// The cluster is to go on without most of these, so few of them should be notaries.
    pub dispensable: BTreeSet<ServerId>,
    /// An operator has said to do without these, at the risk that the disk is old.
    pub waived: BTreeSet<ServerId>,
}

/// What decides whom a restarted server waits for.
pub(crate) struct Jury<'a> {
    pub committees: Option<&'a Committees>,
    pub required: &'a RequiredWitnesses,
    pub peers: &'a Peers,
    pub is_removed: &'a dyn Fn(ServerId) -> bool,
    pub groups: &'a BTreeMap<GroupId, Group>,
    /// An operator has said that the disks which are missing are lost.
    pub may_revive: bool,
}

impl Jury<'_> {
    /// The incarnation in which a server was a notary of the disk. It is a surer guide than the claims
    /// that the disk has saved, since a disk goes on hearing of others while it waits.
    fn logged(&self, server: ServerId) -> Option<Incarnation> {
        let logged = self.committees?.current.incarnation_of(server);
        logged.filter(|&logged| logged != Incarnation::default())
    }

    /// The incarnation in which a server has all of its votes in this one's groups, if there is one.
    fn voter(&self, server: ServerId) -> Option<Incarnation> {
        let voters =
            self.groups.values().map(Group::membership).filter_map(|members| {
                members.on(server).filter(|member| members.is_voter(member.id))
            });
        let mut lives = voters.map(|voter| voter.incarnation);
        lives.next().filter(|&first| lives.all(|life| life == first))
    }

    /// Whether a server has been dropped as a notary, and last ran in this incarnation.
    fn was_dropped_as(&self, server: ServerId, life: Incarnation) -> bool {
        self.committees.is_some_and(|both| both.embargoes().any(|it| it == (server, life)))
    }
}

/// What is known of a witness as it vouches.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Word {
    /// Its claim about its own disk.
    pub claim: Claim,
    /// That claim shows an old disk.
    pub is_old: bool,
    /// It knows this server's position from memory, and not from a disk that may be old.
    pub is_firsthand: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Probation {
    /// If the directory is a copy, the servers that share a group with it. Copies are often restored
    /// to several servers at once.
    partners_of_copy: BTreeSet<ServerId>,
    /// The claim with which each server last vouched, or `None` if its own disk was old.
    vouched: BTreeMap<ServerId, Option<Claim>>,
    /// Those of them that need a spare.
    secondhand: BTreeSet<ServerId>,
    /// The boot in which each vouched.
    boots: BTreeMap<ServerId, BootId>,
    /// The incarnations of other servers that the disk had heard of, each with its last boot.
    known: BTreeMap<(ServerId, Incarnation), BootId>,
    /// A witness knew this server in another incarnation first.
    has_other_incarnation: bool,
    waited_ticks: u32,
}

impl Probation {
    pub fn new(
        partners_of_copy: BTreeSet<ServerId>,
        known: BTreeMap<(ServerId, Incarnation), BootId>,
    ) -> Self {
        Self { partners_of_copy, known, ..Self::default() }
    }

    /// Forgets who has vouched, since that may have been long ago.
    pub fn begin_again(&mut self) {
        *self =
            Self::new(std::mem::take(&mut self.partners_of_copy), std::mem::take(&mut self.known));
    }

    pub fn hear_of_other_incarnation(&mut self) {
        self.has_other_incarnation = true;
    }

    /// Whether the server is known by another disk, and no witness so far dates from this one's time.
    pub fn is_forgotten(&self, jury: &Jury) -> bool {
        let is_contemporary = |(&server, claim): (&ServerId, &Option<Claim>)| {
            claim.is_none_or(|claim| self.knew(server, claim.incarnation, jury))
        };
        self.has_other_incarnation && !self.vouched.iter().any(is_contemporary)
    }

    /// Whether this incarnation of a server dates from the disk's time.
    fn knew(&self, server: ServerId, life: Incarnation, jury: &Jury) -> bool {
        jury.logged(server)
            .map_or(self.known.contains_key(&(server, life)), |logged| logged == life)
    }

    pub fn vouch(&mut self, witness: ServerId, Word { claim, is_old, is_firsthand }: Word) {
        if is_firsthand {
            self.secondhand.remove(&witness);
        } else {
            self.secondhand.insert(witness);
        }
        self.vouched.insert(witness, (!is_old).then_some(claim));
        self.boots.insert(witness, claim.boot_id);
    }

    /// The claim with which a notary or a deputy has vouched, if it still has what it saved as one.
    fn word_of(&self, notary: ServerId, committee: &Committee, jury: &Jury) -> Option<Claim> {
        let logged = committee.incarnation_of(notary)?;
        let word = self.vouched.get(&notary)?.filter(|claim| claim.incarnation == logged);
        word.filter(|_| jury.may_revive || !self.is_stand_in(notary, jury))
    }

    fn counts(&self, notary: ServerId, committee: &Committee, jury: &Jury) -> bool {
        self.word_of(notary, committee, jury).is_some() && !(jury.is_removed)(notary)
    }

    pub fn is_stand_in(&self, server: ServerId, jury: &Jury) -> bool {
        let Some(boot) = self.boots.get(&server) else { return false };
        let lives = self.known.range((server, Incarnation(0))..=(server, Incarnation(u64::MAX)));
        let elsewhere = lives.filter(|(_, former)| former.had_other_volume_than(*boot));
        let elsewhere = Vec::from_iter(elsewhere.map(|((_, life), _)| *life));
        if elsewhere.is_empty() {
            return false;
        }
        // Votes are the surest sign of a server's own disk. This one may have heard of a stand-in while it
        // waited, or logged one as its notary before it noticed that it had gone back with its memory.
        let voter = jury.voter(server);
        let is_own = |life| voter.map_or(self.knew(server, life, jury), |voter| voter == life);
        // Any other disk of a server that last ran as a voter was only a passing one.
        let ran_last_as_voter = voter.is_some_and(|life| jury.was_dropped_as(server, life));
        let matters = |life| is_own(life) || !ran_last_as_voter && self.knew(server, life, jury);
        elsewhere.into_iter().any(matters)
            && !self.vouched[&server].is_some_and(|claim| is_own(claim.incarnation))
            && jury.peers.leases_of(server).is_empty()
    }

    /// Whether the server has vouched for this boot, other than as a stand-in.
    pub fn has_word_of(&self, server: ServerId, jury: &Jury) -> bool {
        self.vouched.contains_key(&server) && !self.is_stand_in(server, jury)
    }

    fn is_silent(&self, server: ServerId, jury: &Jury) -> bool {
        (!self.vouched.contains_key(&server) || self.is_stand_in(server, jury) && !jury.may_revive)
            && !jury.required.waived.contains(&server)
            && !(jury.is_removed)(server)
    }

    /// The notaries and deputies of which more must vouch, even if the `assumed` ones do. The `doubted` one
    /// does not count.
    fn lacking(
        &self,
        jury: &Jury,
        doubted: Option<ServerId>,
        assumed: impl Fn(ServerId) -> bool,
    ) -> Vec<ServerId> {
        let lacking_in = |committee: &Committee| {
            let counts = |id| Some(id) != doubted && self.counts(id, committee, jury);
            committee
                .lacking(|id| counts(id) || assumed(id), |id| jury.required.waived.contains(&id))
        };
        jury.committees.into_iter().flat_map(Committees::both).flat_map(lacking_in).collect()
    }

    /// The witnesses that need a spare, but only one of any that count alike in every quorum.
    fn doubted(&self, jury: &Jury) -> impl Iterator<Item = ServerId> {
        let role = |&id: &ServerId| {
            let role_in = |of: &Committee| {
                (
                    self.word_of(id, of, jury).is_some(),
                    of.members.contains_key(&id),
                    of.large_zone.contains(&id),
                    of.absent.contains(&id),
                )
            };
            Vec::from_iter(jury.committees.into_iter().flat_map(Committees::both).map(role_in))
        };
        let counted = self.secondhand.iter().filter(|&&id| !(jury.is_removed)(id));
        BTreeMap::from_iter(counted.map(|id| (role(id), *id))).into_values()
    }

    /// Whether the disk is sure to have all that was notarised, without any word from an operator.
    pub fn is_proven(&self, jury: Jury) -> bool {
        self.is_proven_without(None, jury)
    }

    /// Whether it is, even if the `doubted` witness's disk is old.
    pub fn is_proven_without(&self, doubted: Option<ServerId>, jury: Jury) -> bool {
        let jury = Jury { required: &RequiredWitnesses::default(), ..jury };
        jury.committees.is_some() && self.lacking(&jury, doubted, |_| false).is_empty()
    }

    /// Whether it is, whatever has happened to any other disk.
    fn is_proven_at_first_hand(&self, jury: &Jury) -> bool {
        let is_proven = |of: &Committee| {
            let counts = |id| self.counts(id, of, jury) && !self.secondhand.contains(&id);
            of.lacking(counts, |_| false).is_empty()
        };
        jury.committees.is_some_and(|committees| committees.both().all(is_proven))
    }

    fn waits_for_all(&self, jury: &Jury) -> bool {
        jury.groups.values().any(Group::may_have_only_vote)
            || self.is_forgotten(jury)
            || jury.committees.is_none()
            || !self.lacking(jury, None, |server| self.is_silent(server, jury)).is_empty()
    }

    /// The servers of which some or all must still vouch for the disk, with no time-out.
    pub fn awaited(&self, jury: &Jury) -> BTreeSet<ServerId> {
        let mut needed = &self.partners_of_copy | &jury.required.servers;
        needed.extend(self.lacking(jury, None, |_| false));
        needed.extend(self.doubted(jury).flat_map(|id| self.lacking(jury, Some(id), |_| false)));
        if self.waits_for_all(jury) {
            needed.extend(jury.peers.listed());
        }
        needed.retain(|&server| self.is_silent(server, jury));
        needed
    }

    /// Whether the moment that the other peers are given has begun: once any peer has vouched, or if
    /// none is awaited. A server with no known peers waits it out too, since its disk may date from
    /// before it had any.
    pub fn is_timed(&self, jury: &Jury) -> bool {
        !self.vouched.is_empty() || self.awaited(jury).is_empty()
    }

    pub fn tick(&mut self) {
        self.waited_ticks = self.waited_ticks.saturating_add(1);
    }

    pub fn is_over(&self, jury: &Jury) -> bool {
        let unanimous = !self.vouched.is_empty()
            && jury.peers.servers().all(|peer| self.vouched.contains_key(&peer));
        let is_incomplete = jury.required.is_incomplete
            || jury.required.needs_firsthand && !self.is_proven_at_first_hand(jury)
            || jury.required.may_lack_servers && self.waits_for_all(jury);
        (unanimous || self.waited_ticks > SILENCE_TICKS)
            && !is_incomplete
            && self.awaited(jury).is_empty()
    }
}
