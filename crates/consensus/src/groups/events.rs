//! How [`Groups`] takes in packets, ticks and syncs, and turns its groups' work into outputs.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_types::timing::{TICK, TICKS_PER_SECOND};
use trellis_types::{Moment, ServerId};

use super::{Admission, Groups};
use crate::GroupId;
use crate::group::{Group, MAX_HELD_MESSAGES, RevivalTerms};
use crate::lease::Stamp;
use crate::log::LogRecord;
use crate::membership::{MemberId, Refounded};
use crate::output::{GroupEvent, Output, Removal};
use crate::proxy::Proxy;
use crate::wire::{GroupEnvelope, GroupMessage, Packet, Roles, ServerHeartbeat};
use crate::witness::{BootId, Claim, DiskVerdict, Incarnation};

impl Groups {
    pub fn handle_packet(&mut self, from: ServerId, packet: Packet, now: Moment) {
        if from == self.config.server {
            return;
        }
        let witness = &mut self.effects.witness;
        if witness.claim_of(from, packet.claim.incarnation).is_none()
            && witness.newest_claim(from).is_some()
        {
            // The peer has lost its disk. See `prepare_to_name`.
            self.witnesses.log_again();
        }
        let verdict = witness.judge(from, packet.claim);
        self.peers.set_verdict(from, verdict);
        // The sender's verdict on this server's disk counts even if the sender's own disk is old.
        // An old disk lacks recent claims, but those that it has are true.
        if let Some(own) = packet.heartbeat.as_ref().and_then(|heartbeat| heartbeat.verdict) {
            self.handle_verdict(from, (!verdict.old_disk).then_some(packet.claim.incarnation), own);
        }
        if verdict.old_disk {
            return;
        }
        if let Some(heartbeat) = packet.heartbeat {
            self.hear_proxies(from, packet.claim, &heartbeat);
            let received = Stamp { boot_id: self.boot_id, at: now };
            if self.peers.shows_clock_stopped(from, &heartbeat, now, self.effects.clock_stopped_at)
            {
                tracing::warn!(peer = %from, "this server's clock has stood still; it renews its leases");
                self.effects.clock_stopped_at = Some(now);
                self.groups.values_mut().for_each(Group::replace_lease);
            }
            self.peers.handle_heartbeat(from, packet.claim.incarnation, heartbeat, received);
        }
        for envelope in packet.envelopes.into_iter().filter(|e| e.from.server == from) {
            if envelope.asks_for_addition() {
                self.proxies.give_up(from, packet.claim);
            }
            // A server that is still waiting can help its peers to stop waiting.
            let is_waiting = matches!(self.admission, Admission::Restarted(_));
            let is_for_server = envelope.to == MemberId::outside_witness(self.config.server);
            if let GroupMessage::Compare(what) | GroupMessage::Same(what) = envelope.message {
                self.handle_comparison(&envelope, what);
            } else if self.admission.covers(envelope.group) || is_waiting && is_for_server {
                self.deliver(packet.claim.boot_id, envelope, now);
            }
        }
    }

    fn hear_proxies(&mut self, from: ServerId, claim: Claim, heartbeat: &ServerHeartbeat) {
        if heartbeat.echo.is_some_and(|echo| echo.sent.boot_id == self.boot_id) {
            self.proxies.hear(from, claim, heartbeat.proxy.as_deref().copied());
        }
        // An author that has lost its disk is bound by no proxy, and the holders may not have heard.
        let (own, witness) = (self.claim(), &self.effects.witness);
        let is_valid = |proxy: &&Proxy| {
            let author = witness.newest_claim(proxy.author);
            own.follows(&proxy.claim) && author.is_none_or(|a| a.incarnation == proxy.incarnation)
        };
        if let Admission::Restarted(probation) = &mut self.admission
            && heartbeat.verdict == Some(DiskVerdict { boot_id: self.boot_id, old_disk: false })
            && let Some(&proxy) = heartbeat.held_proxy.as_deref().filter(is_valid)
        {
            probation.proxies.insert(from, proxy);
        }
    }

    fn own_proxy(&self) -> Option<Proxy> {
        let absent = self.witnesses.absent(&self.peers, &self.effects.log)?;
        self.is_admitted().then_some(Proxy {
            author: self.config.server,
            incarnation: self.incarnation,
            absent,
            claim: self.effects.witness.newest_claim(absent)?,
            servers: self.peers.digest_of_servers()?,
        })
    }

    fn claim(&self) -> Claim {
        let Self { incarnation, boot_id, started_at, doubt, .. } = *self;
        Claim {
            incarnation,
            boot_id,
            started_at,
            synced: self.effects.log.synced_position(),
            doubt,
        }
    }

    /// Has every lease renewed within a round trip, because the host doubts those that it has.
    pub fn renew_leases(&mut self) {
        self.groups.values_mut().for_each(Group::renew_lease);
    }

    /// Has one group's lease renewed within a round trip.
    pub fn renew_lease(&mut self, group: GroupId) {
        self.groups.get_mut(&group).into_iter().for_each(Group::renew_lease);
    }

    /// `incarnation` is that of the witness, or `None` if its own disk is old.
    fn handle_verdict(
        &mut self,
        witness: ServerId,
        incarnation: Option<Incarnation>,
        verdict: DiskVerdict,
    ) {
        if verdict.boot_id != self.boot_id {
            return;
        }
        if verdict.old_disk {
            tracing::warn!(%witness, "this server's disk is old: its replicas will be rebuilt");
            if self.is_admitted() {
                tracing::error!(
                    "it had already taken part, so saved writes may have been lost; run `trellis check`"
                );
            }
            self.begin_new_incarnation();
        } else if let Admission::Restarted(probation) = &mut self.admission {
            probation.vouch(witness, incarnation);
            self.admit_if_vouched_for();
        }
    }

    fn admit_if_vouched_for(&mut self) {
        if matches!(&self.admission, Admission::Restarted(wait) if wait.is_over(&self.peers)) {
            self.admit();
        }
    }

    fn admit(&mut self) {
        tracing::info!(replicas = self.groups.len(), "taking part in the cluster");
        self.admission = Admission::Admitted;
        if self.doubt.is_some() {
            self.effects.log.push(LogRecord::Doubt(None));
        }
        if self.directory.replace(self.config.directory) != self.directory {
            self.effects.log.push(LogRecord::Directory(self.config.directory));
        }
        self.groups.values_mut().for_each(Group::heartbeat_soon);
    }

    fn begin_new_incarnation(&mut self) {
        for group in std::mem::take(&mut self.groups).into_values() {
            group.dissolve(Removal::OldDisk, &mut self.effects);
        }
        self.retired.clear();
        self.witnesses.forget();
        self.doubt = None;
        self.effects.outbox.clear();
        self.effects.log.discard_open_batch();
        self.boot_id = BootId(self.boot_id.draw("next run"));
        self.incarnation = Incarnation(self.boot_id.draw("life"));
        self.admission = Admission::New(self.effects.log.await_witness());
        self.roles_stale = true;
        self.peers.heartbeat_all_soon();
    }

    fn deliver(&mut self, sent_by: BootId, envelope: GroupEnvelope, now: Moment) {
        let GroupEnvelope { group: id, from, to, .. } = envelope;
        let reply = |message| GroupEnvelope { group: id, from: to, to: from, message };
        if let GroupMessage::WitnessFromOutside(index, claims) = envelope.message {
            return self.act_as_outside_witness(claims, reply(GroupMessage::Witnessed(index)));
        }
        if to == MemberId::outside_witness(self.config.server) {
            if let GroupMessage::Witnessed(token) = envelope.message {
                let early = self.witnesses.handle_saved(from.server, sent_by, token);
                early.into_iter().for_each(|(sent_by, early)| self.deliver(sent_by, early, now));
            }
            return;
        }
        if let GroupMessage::Offer(snapshot) = &envelope.message
            && !(snapshot.checkpoint.is_valid() && (snapshot.group, snapshot.to.id) == (id, to))
        {
            return;
        }
        let hosted = self.groups.get_mut(&id);
        let hosted_serial = hosted.as_ref().map(|group| group.me().serial);
        if let Some(group) = hosted.filter(|group| group.me() == to) {
            let Some(envelope) = self.witnesses.screen(sent_by, envelope, &self.peers) else {
                return;
            };
            return group.handle_envelope(envelope, now, &mut self.effects);
        }

        let Some(member) = envelope.addressee() else { return };
        let answer = if !self.may_host(id, member) || hosted_serial > Some(member.id.serial) {
            GroupMessage::Lost(self.incarnation)
        } else if let GroupMessage::Offer(snapshot) = envelope.message {
            // An empty group never replaces a replica of the one that it was founded in place of.
            let is_from_nothing =
                snapshot.checkpoint.membership.revivals() == Refounded::FROM_NOTHING;
            if is_from_nothing && self.predates_loss(id) {
                return;
            }
            // A server has one member in a group, so any earlier member here has been removed.
            self.retire(id);
            return self
                .effects
                .tell(id, GroupEvent::Fetch { from: from.server, snapshot: *snapshot });
        } else {
            GroupMessage::Absent
        };
        self.effects.send(reply(answer));
    }

    fn act_as_outside_witness(&mut self, claims: Vec<(ServerId, Claim)>, answer: GroupEnvelope) {
        for (server, claim) in claims.into_iter().filter(|&(of, _)| of != self.config.server) {
            self.effects.witness.judge(server, claim);
        }
        if self.witness_replies.len() < MAX_HELD_MESSAGES {
            self.witness_replies.push_back((self.effects.log.await_witness(), answer));
        }
    }

    /// All batches up to this one are durable.
    pub fn handle_synced(&mut self, batch: u64) {
        if let Some(before_batch) = self.effects.log.handle_synced(batch) {
            self.effects.emit(Output::Obsolete { before_batch });
            if self.is_disk_full {
                // The host frees the room with its next write, and there may be no other.
                self.effects.log.await_witness();
            }
        }
        if matches!(self.admission, Admission::New(first) if self.effects.log.is_synced(first)) {
            self.admit();
        }
        for group in self.groups.values_mut() {
            group.handle_synced(&mut self.effects);
        }
        while let Some((_, answer)) =
            self.witness_replies.pop_front_if(|(b, _)| self.effects.log.is_synced(*b))
        {
            self.effects.send(answer);
        }
    }

    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    /// Does nothing before [`next_tick`](Self::next_tick). Missed ticks are not made up for.
    pub fn handle_tick(&mut self, now: Moment) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
        self.ticks += 1;
        self.roles_stale = true;

        let members = self.groups.values().flat_map(|group| group.membership().ids());
        let neighbours: BTreeSet<_> = members.map(|id| id.server).collect();
        self.peers.tick(self.ticks, &neighbours);
        self.peers.judge_steadiness(now);
        if self.ticks.is_multiple_of(TICKS_PER_SECOND) {
            self.save_witness();
        }
        if let Admission::Restarted(probation) = &mut self.admission {
            probation.tick(&self.peers);
            self.peers.heartbeat_all_soon();
            self.admit_if_vouched_for();
            self.compare_memberships();
        }
        if self.ticks % (10 * TICKS_PER_SECOND) == 20 {
            self.report_awaited_witnesses();
        }
        if !self.admission.is_active() {
            return;
        }
        // The set must keep the witnesses that are still awaited, as they were.
        if self.is_admitted() {
            let had_set = self.witnesses.list().is_some();
            self.witnesses.revise(&neighbours, &self.peers);
            // A disk from before the first set never leaps, so however long it runs alone, it stays
            // behind what the witnesses learn from now on.
            if !had_set && self.witnesses.list().is_some() {
                self.effects.log.leap();
            }
        }
        self.witnesses.tick();

        let incarnation_of =
            |server| self.peers.status(server).filter(|peer| peer.up).map(|p| p.incarnation);
        let disk_wait = self.disk_wait(now);
        let senders = self.groups.values().filter(|group| group.is_sending()).count();
        for group in self.groups.values_mut().filter(|group| self.admission.covers(group.id())) {
            group.tick_windows(senders);
            let slow = self.peers.slow_in(group.membership(), disk_wait, now);
            group.tick(slow, now, &mut self.effects);
            group.outside_witnesses = self.peers.outside_witnesses(group.id(), group.membership());
            group.hand_over_if_stuck(self.is_disk_full);
            group.forget_returned(&incarnation_of);
            let terms = RevivalTerms {
                is_wanted: self.may_revive,
                leader: self.peers.leader(group.id()),
                incarnation: self.incarnation,
                is_removed: &self.is_removed,
                incarnation_of: &incarnation_of,
            };
            group.tick_revival(terms, &mut self.effects);
            group.give_up_on_initial_leader(&incarnation_of);
            group.reconfigure(&incarnation_of);
            let its_turn = (self.ticks + u64::from(group.id().0)).is_multiple_of(TICKS_PER_SECOND);
            if its_turn || group.has_fresh_learner() {
                group.tend_checkpoint(self.is_disk_full, &mut self.effects);
            }
            if its_turn {
                group.relog_if_due(self.is_disk_full, &mut self.effects);
            }
        }
        // A full disk refuses the writes that would bring about the next restatement.
        if self.is_disk_full && self.ticks.is_multiple_of(TICKS_PER_SECOND) {
            let needed = self.groups.values().filter_map(Group::needs_batch).min();
            self.effects.log.restate_if_it_frees(needed.unwrap_or(u64::MAX));
        }
    }

    fn report_awaited_witnesses(&self) {
        let servers = self.awaited_witnesses();
        if servers.is_empty() {
            return;
        }
        let what = match self.is_admitted() {
            true => "this server can work with no further peer until one of these servers answers",
            false => "this data directory may be old; start these servers, which can tell",
        };
        tracing::warn!(
            ?servers,
            "{what}; if one is gone for good, restart this server with --without-witness ID; see \
             \"Requiring a witness\" in docs/operations.md"
        );
    }

    /// Returns the next output. New work is gathered only when all earlier outputs have been taken,
    /// so the more events the host handles between polls, the fewer packets and batches they cost.
    pub fn poll(&mut self, now: Moment) -> Option<Output> {
        if self.effects.outputs.is_empty() {
            self.advance_groups(now);
            self.seal_batch(now);
            self.send_packets(now);
        }
        self.effects.outputs.pop_front()
    }

    fn advance_groups(&mut self, now: Moment) {
        if self.admission.is_active() {
            self.witnesses.advance(self.config.server, self.boot_id, &mut self.effects);
        }
        let mut expelled = Vec::new();
        for group in self.groups.values_mut().filter(|group| group.needs_advance) {
            let had_lease = group.lease_until() > now;
            group.advance(self.admission.covers(group.id()), now, &mut self.effects);
            self.roles_stale |= had_lease != (group.lease_until() > now);
            if group.is_expelled() {
                expelled.push(group.id());
            }
        }
        expelled.into_iter().for_each(|group| self.retire(group));

        let changes_leader = |output: &Output| {
            matches!(output, Output::Group(_, GroupEvent::Leading { .. } | GroupEvent::Deposed))
        };
        if std::mem::take(&mut self.roles_stale) || self.effects.outputs.iter().any(changes_leader)
        {
            let groups = self.groups.values();
            self.peers.set_roles(Roles {
                leads: groups.clone().filter_map(|g| Some((g.id(), g.leading_term()?))).collect(),
                leases: groups.filter(|g| g.lease_until() > now).map(Group::id).collect(),
            });
        }
    }

    fn disk_wait(&self, now: Moment) -> Duration {
        if self.is_disk_full { Duration::MAX } else { self.effects.log.disk_wait(now) }
    }

    fn save_witness(&mut self) {
        for (server, incarnations) in self.effects.witness.take_unsaved() {
            self.effects.log.push(LogRecord::Witnessed { server, incarnations });
        }
    }

    fn seal_batch(&mut self, now: Moment) {
        let frees_before = self.effects.log.is_restatement_due().then(|| self.restate());
        // Peers' claims are saved with every batch, which costs no extra sync. A server that has an
        // entry on disk then also has a record of about how far the sender's log had got.
        if self.effects.log.is_batch_due() {
            self.save_witness();
        }
        self.effects.log.is_position_frozen =
            matches!(self.admission, Admission::Restarted(_)) && !self.admission.is_active();
        // The write goes ahead of the other outputs, because the disk is the slowest step.
        if let Some(write) = self.effects.log.seal(self.incarnation, frees_before, now) {
            self.effects.outputs.push_front(write);
        }
    }

    /// Logs all durable state except entries again, and returns the oldest batch that is still
    /// needed.
    fn restate(&mut self) -> u64 {
        for (&group, &serial) in &self.retired {
            self.effects.log.push(LogRecord::Retired { group, serial });
        }
        for group in self.groups.values() {
            group.restate(&mut self.effects);
        }
        if let Some(identity) = self.directory {
            self.effects.log.push(LogRecord::Directory(identity));
        }
        if let Some(list) = self.witnesses.list() {
            self.effects.log.push(LogRecord::Witnesses(list.clone()));
        }
        let is_waiting = matches!(
            self.admission,
            Admission::Restarted(_) | Admission::Left { was_waiting: true }
        );
        if self.doubt.is_some() && is_waiting {
            self.effects.log.push(LogRecord::Doubt(self.doubt));
        }
        self.effects.witness.mark_all_unsaved();
        let batch = self.effects.log.await_witness();
        self.groups.values().filter_map(Group::needs_batch).fold(batch, u64::min)
    }

    fn send_packets(&mut self, now: Moment) {
        if matches!(self.admission, Admission::New(_)) {
            return;
        }
        let (claim, boot_id) = (self.claim(), self.boot_id);
        let disk_wait = self.disk_wait(now);
        let mut heartbeats = self.peers.take_heartbeats(Stamp { boot_id, at: now }, disk_wait);
        let proxy = (!heartbeats.is_empty()).then(|| self.own_proxy()).flatten();
        if let Some(proxy) = proxy {
            self.witnesses.note_proxy(proxy.absent);
        }
        for (&to, heartbeat) in &mut heartbeats {
            heartbeat.proxy = proxy.map(Box::new);
            heartbeat.held_proxy =
                self.proxies.held_for(to, &self.peers, &self.effects.witness).map(Box::new);
        }
        if matches!(self.admission, Admission::Left { .. }) {
            // Peers count a server as down if its heartbeats echo none of theirs. So leaving out
            // the echo tells them at once that this server has left.
            heartbeats.values_mut().for_each(|heartbeat| heartbeat.echo = None);
        }
        while let Some((to, envelopes)) = self.effects.outbox.pop_first() {
            let packet = Packet { claim, heartbeat: heartbeats.remove(&to), envelopes };
            packet.split(|packet| self.effects.emit(Output::Send { to, packet }));
        }
        for (to, heartbeat) in heartbeats {
            let packet = Packet { claim, heartbeat: Some(heartbeat), envelopes: Vec::new() };
            self.effects.emit(Output::Send { to, packet });
        }
    }
}
