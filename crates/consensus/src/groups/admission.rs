//! Whether this server may take part in its groups, and its part as a witness and a notary of others.

use std::collections::BTreeSet;

use trellis_types::{Moment, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Groups;
use crate::group::{Group, MAX_HELD_MESSAGES};
use crate::log::{Digest, LogRecord};
use crate::notaries::{Candidates, Committees, Notaries, Receipt};
use crate::output::Removal;
use crate::probation::{Jury, Probation, RequiredWitnesses, Word};
use crate::wire::Packet;
use crate::witness::{Claim, DiskVerdict, Incarnation};

pub(super) enum Admission {
    /// A new incarnation, which sends nothing until this batch, its first, is synced.
    New(u64),
    Restarted(Probation),
    Admitted,
    /// It has stopped taking part.
    Left,
}

impl Groups {
    /// Changes which servers must vouch for this one's disk after a restart, and which it does
    /// without. It replaces the last call.
    pub fn require_witnesses(&mut self, required: RequiredWitnesses) {
        self.required = required;
    }

    /// Whether this server has yet to take part, and `server` has answered without the volume that it had.
    pub fn is_stand_in(&self, server: ServerId) -> bool {
        matches!(&self.admission, Admission::Restarted(probation) if probation.is_stand_in(server, &self.jury()))
    }

    /// Whether this server has yet to take part, and `server` has not vouched for it, or only as a stand-in.
    pub fn lacks_word_of(&self, server: ServerId) -> bool {
        matches!(&self.admission, Admission::Restarted(probation) if !probation.has_word_of(server, &self.jury()))
    }

    /// The servers of which more must answer, with no time-out: after a restart to vouch for this
    /// one's disk, and later to notarise its log.
    pub fn awaited_witnesses(&self) -> Vec<ServerId> {
        match &self.admission {
            Admission::Restarted(probation) => Vec::from_iter(probation.awaited(&self.jury())),
            _ => self.notaries.awaited(),
        }
    }

    /// The servers that a restart would ask about this one's disk.
    pub fn notaries(&self) -> BTreeSet<ServerId> {
        self.notaries.committees().map(|committees| committees.servers()).unwrap_or_default()
    }

    /// The draining servers whose removal would leave this one a quorum with which to replace its notaries.
    pub fn spared_leavers(&self) -> Vec<ServerId> {
        let RequiredWitnesses { draining, waived, .. } = &self.required;
        let stays = |id| self.peers.is_up(id) && !draining.contains(&id) && !(self.is_removed)(id);
        let committees = self.notaries.committees().into_iter().flat_map(Committees::both);
        let short = Vec::from_iter(
            committees.filter(|one| !draining.is_empty() && !one.may_retire(stays, waived)),
        );
        let is_spared = |id: &ServerId| {
            waived.contains(id) || short.iter().all(|one| one.incarnation_of(*id).is_none())
        };
        draining.iter().copied().filter(is_spared).collect()
    }

    /// Whether too few of its notaries and deputies are up for a write that a replica misses.
    pub fn lacks_notaries(&self) -> bool {
        let is_up = |server| self.peers.is_up(server);
        self.notaries.committees().is_some_and(|of| !of.current.has_write_quorum(is_up))
    }

    /// Whether this server takes part in its groups. After a restart it first asks its peers
    /// whether its disk is old.
    pub fn is_admitted(&self) -> bool {
        matches!(self.admission, Admission::Admitted)
    }

    fn jury(&self) -> Jury<'_> {
        let Self { notaries, required, peers, is_removed, groups, .. } = self;
        Jury {
            committees: notaries.committees(),
            required,
            peers,
            is_removed,
            groups,
            may_revive: self.may_revive,
        }
    }

    pub(super) fn claim(&self) -> Claim {
        let Self { incarnation, boot_id, started_at, doubt, .. } = *self;
        let synced = self.effects.log.synced_position();
        Claim { incarnation, boot_id, started_at, synced, doubt }
    }

    /// The last claim of one of the servers that are down, for heartbeats to pass on.
    pub(super) fn hearsay(&self, now: Moment) -> Option<(ServerId, Claim)> {
        let down = self.peers.listed().filter(|&server| !self.peers.is_up(server));
        let known = down.filter_map(|id| Some((id, self.witness.newest_claim(id)?)));
        known.min_by_key(|(server, _)| xxh3_64_with_seed(&server.0.to_le_bytes(), now.as_nanos()))
    }

    /// Acts on all that a packet says about disks. Returns `false` if its sender's is old.
    pub(super) fn judge_disks(&mut self, from: ServerId, packet: &Packet) -> bool {
        let Packet { claim, heartbeat, pass, .. } = packet;
        let verdict = self.witness.judge(from, *claim);
        self.peers.set_verdict(from, verdict);
        let hearsay = heartbeat.as_ref().and_then(|beat| beat.hearsay.as_deref());
        if let (Admission::Restarted(probation), Some((of, other))) = (&mut self.admission, hearsay)
            && *of == self.config.server
            && other.incarnation != self.incarnation
            && !self.groups.is_empty()
        {
            probation.hear_of_other_incarnation();
        }
        // The sender's verdict on this server's disk counts even if the sender's own disk is old.
        // An old disk lacks recent claims, but those that it has are true.
        if let Some(beat) = heartbeat
            && let Some((digest, own)) = beat.digest.zip(beat.verdict)
            && own.boot_id == self.boot_id
        {
            self.handle_digest(from, digest);
        }
        // Until the sender trusts this boot's clock, it may have gone back and not know it yet.
        let may_vouch = verdict.lacks.is_some()
            || pass.is_none_or(|pass| pass.reading.is_some_and(|it| it.boot_id == self.boot_id));
        if let Some(own) = heartbeat.as_ref().and_then(|heartbeat| heartbeat.verdict)
            && (may_vouch || own.lacks.is_some())
        {
            // Format 8 cannot say that, so there it is enough that the witness takes part.
            let is_firsthand = heartbeat.as_ref().is_some_and(|beat| {
                beat.is_firsthand && !self.continuity.may_have_gone_back(from, beat)
            }) || pass.is_none() && claim.synced > claim.started_at;
            let word = Word { claim: *claim, is_old: verdict.lacks.is_some(), is_firsthand };
            self.handle_verdict(from, word, own);
        }
        if verdict.lacks.is_some() {
            return false;
        }
        self.witness.note_running(from, *claim);
        if let Some(&(server, claim)) = hearsay
            && server != self.config.server
        {
            self.witness.overhear(server, claim);
        }
        true
    }

    /// Does a notary's part with a packet whose sender has not gone back.
    pub(super) fn handle_notes(&mut self, from: ServerId, packet: &Packet) {
        let Packet { claim, notes, hash, .. } = *packet;
        self.witness.note_heard(from, claim);
        if let Some(hash) = hash {
            let digest = Digest { incarnation: claim.incarnation, position: claim.synced, hash };
            self.witness.note_digest(from, digest);
        }
        let receipt = Receipt { boot_id: claim.boot_id, position: claim.synced };
        if notes.wants_receipt
            && !self.notaries.has_embargoed(from)
            && self.owed_receipts.len() < MAX_HELD_MESSAGES
            && self.owed_receipts.iter().all(|&(.., owed)| owed != receipt)
        {
            self.owed_receipts.push_back((self.effects.log.await_witness(), from, receipt));
        }
        if let Some(receipt) = notes.receipt.filter(|receipt| receipt.boot_id == self.boot_id) {
            self.notaries.handle_receipt(from, receipt.position);
        }
    }

    /// As with a verdict, a witness is no longer believed about the time before the notaries vouched.
    fn handle_digest(&mut self, witness: ServerId, digest: Digest) {
        let is_waiting = matches!(self.admission, Admission::Restarted(_));
        if digest.incarnation == self.incarnation
            && (is_waiting || digest.position > self.started_at)
            && self.effects.log.digests.contradict(digest)
        {
            tracing::warn!(%witness, "this server's disk is old: its replicas will be rebuilt");
            self.begin_new_incarnation();
        }
    }

    fn handle_verdict(&mut self, witness: ServerId, word: Word, verdict: DiskVerdict) {
        if verdict.boot_id != self.boot_id {
            return;
        }
        if verdict.lacks.is_some_and(|known| known > self.started_at || self.doubt.is_some()) {
            tracing::warn!(%witness, "this server's disk is old: its replicas will be rebuilt");
            if self.is_admitted() {
                tracing::error!(
                    "it had already taken part, so saved writes may have been lost; run `trellis check`"
                );
            }
            self.begin_new_incarnation();
        } else if let (Admission::Restarted(probation), None) = (&mut self.admission, verdict.lacks)
        {
            probation.vouch(witness, word);
            self.admit_if_vouched_for();
        }
    }

    pub(super) fn tick_probation(&mut self) {
        let Admission::Restarted(probation) = &self.admission else { return };
        if probation.is_timed(&self.jury())
            && let Admission::Restarted(probation) = &mut self.admission
        {
            probation.tick();
        }
        self.peers.heartbeat_all_soon();
        self.admit_if_vouched_for();
    }

    fn admit_if_vouched_for(&mut self) {
        let Admission::Restarted(probation) = &self.admission else { return };
        if !probation.is_over(&self.jury()) {
            return;
        }
        if probation.is_forgotten(&self.jury()) {
            tracing::warn!(
                "no server remembers this disk, and another has been used since: its replicas will be rebuilt"
            );
            return self.begin_new_incarnation();
        }
        for (server, incarnation) in self.notaries.embargoes() {
            if probation.is_proven_without(Some(server), self.jury()) {
                self.witness.trust_embargo(server, incarnation);
            }
        }
        // A witness that is away may know of a later position, but nothing rested on that. Were it
        // believed on its return, this server would lose its replicas at a time that nobody chose.
        if probation.is_proven(self.jury()) {
            self.started_at = self.effects.log.leap_position();
        }
        self.admit();
    }

    pub(super) fn admit(&mut self) {
        tracing::info!(replicas = self.groups.len(), "taking part in the cluster");
        self.admission = Admission::Admitted;
        if self.doubt.is_some() {
            self.effects.log.push(LogRecord::Doubt(None));
        }
        if self.directory.replace(self.config.directory) != self.directory {
            self.effects.log.push(LogRecord::Directory(self.config.directory));
        }
        self.groups.values_mut().for_each(Group::heartbeat_soon);
        self.revise_notaries(false);
    }

    fn begin_new_incarnation(&mut self) {
        for group in std::mem::take(&mut self.groups).into_values() {
            group.announce_discarding(&mut self.effects);
            group.dissolve(Removal::OldDisk, &mut self.effects);
        }
        self.retired.clear();
        self.notaries = Notaries::default();
        self.doubt = None;
        self.begin_new_boot();
        self.incarnation = Incarnation(self.boot_id.draw("life"));
        self.admission = Admission::New(self.effects.log.await_witness());
    }

    pub(super) fn revise_notaries(&mut self, is_leaving: bool) {
        let Self { config, peers, outages, required, is_removed, .. } = self;
        let voters = self.groups.values().flat_map(|group| group.membership().voters());
        let candidates = Candidates {
            me: config.server,
            peers,
            partners: voters.map(|voter| voter.server).collect(),
            required,
            is_gone: &|id| is_removed(id) || required.waived.contains(&id) && !peers.is_up(id),
            outages,
            witness: &self.witness,
            format: self.format,
            is_leaving,
        };
        self.notaries.revise(&candidates, &mut self.effects.log);
        self.notaries.advance(&mut self.effects.log);
    }

    pub(super) fn report_awaited_witnesses(&self) {
        let servers = self.awaited_witnesses();
        if servers.is_empty() {
            return;
        }
        let what = match self.is_admitted() {
            true => "partitions with a replica down wait until more of these notaries answer",
            false => "this data directory may be old; start these servers, which can tell",
        };
        tracing::warn!(
            ?servers,
            "{what}; only if one is gone for good, and this server's volume has not been restored, \
             run `trellis end-wait {} --without ID`; see docs/recovery.md",
            self.config.server
        );
    }
}
