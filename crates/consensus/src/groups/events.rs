//! How [`Groups`] takes in packets, ticks and syncs, and turns its groups' work into outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::format::FormatVersion;
use trellis_types::timing::{TICK, TICKS_PER_SECOND};
use trellis_types::{Moment, ServerId};

use super::{Admission, Groups};
use crate::GroupId;
use crate::group::{Group, RevivalTerms};
use crate::lease::Stamp;
use crate::log::LogRecord;
use crate::membership::Refounded;
use crate::output::{GroupEvent, Output};
use crate::wire::{GroupEnvelope, GroupMessage, Notes, Packet, Roles, SenderRole};
use crate::witness::BootId;

const KEPT_OUTPUTS: usize = 256;

impl Groups {
    pub fn handle_packet(&mut self, from: ServerId, mut packet: Packet, now: Moment) {
        if from == self.config.server {
            return;
        }
        self.continuity.read_own_clock(now);
        if let Some(heartbeat) = &packet.heartbeat {
            self.follow_clock(from, heartbeat, now);
        }
        let stale_pass = packet.pass.filter(|&pass| !self.check_pass(from, pass));
        if self.continuity.must_wake || !self.judge_disks(from, &packet) {
            return;
        }
        if let Some(heartbeat) = packet.heartbeat.take() {
            let received = Stamp { boot_id: self.boot_id, at: now };
            if self.peers.shows_clock_stopped(from, &heartbeat, now, self.effects.clock_stopped_at)
            {
                tracing::warn!(peer = %from, "this server's clock has stood still; it renews its leases");
                self.effects.clock_stopped_at = Some(now);
                self.groups.values_mut().for_each(Group::replace_lease);
            }
            let was_up = self.peers.is_up(from);
            self.peers.handle_heartbeat(from, packet.claim.incarnation, *heartbeat, received);
            if !was_up && self.peers.is_up(from) && self.is_admitted() {
                self.revise_notaries(false);
            }
        }
        while let Some(earlier) = self.held_packets.release(from, &self.continuity) {
            self.act_on(from, earlier, now);
        }
        if stale_pass.is_some() {
            if packet.is_empty() {
                return;
            }
            self.continuity.asked.insert(from);
        }
        let stale = stale_pass.map(|pass| (pass, now));
        if let Some(packet) = self.held_packets.screen(from, packet, stale) {
            self.act_on(from, packet, now);
        }
    }

    fn act_on(&mut self, from: ServerId, packet: Packet, now: Moment) {
        self.handle_notes(from, &packet);
        if self.is_admitted() {
            for envelope in packet.envelopes.into_iter().filter(|e| e.from.server == from) {
                self.deliver(packet.claim.boot_id, envelope, now);
            }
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

    fn deliver(&mut self, sent_by: BootId, envelope: GroupEnvelope, now: Moment) {
        let GroupEnvelope { group: id, from, to, .. } = envelope;
        let reply = |message| GroupEnvelope { group: id, from: to, to: from, message };
        if let GroupMessage::Offer(snapshot) = &envelope.message
            && !(snapshot.checkpoint.is_valid() && (snapshot.group, snapshot.to.id) == (id, to))
        {
            return;
        }
        let hosted = self.groups.get_mut(&id);
        let hosted_serial = hosted.as_ref().map(|group| group.me().serial);
        if let Some(group) = hosted.filter(|group| group.me() == to) {
            return group.handle_envelope(envelope, sent_by, now, &mut self.effects);
        }

        let Some(member) = envelope.addressee() else { return };
        // The sender may be about to revive the group, and too far behind to know of the replica here. A
        // member hears from that anyway, and would take this for its leader's resignation.
        if let (Some(later), GroupMessage::Heartbeat(beat)) =
            (self.groups.get(&id), &envelope.message)
            && hosted_serial > Some(to.serial)
            && later.membership().get(from).is_none()
            && self.predates_loss(id)
            && matches!(beat.sender_role, SenderRole::Neither)
        {
            later.introduce(from, None, &mut self.effects);
        }
        let answer = if !self.may_host(id, member) || hosted_serial > Some(member.id.serial) {
            GroupMessage::Lost(self.incarnation)
        } else if let GroupMessage::Offer(snapshot) = envelope.message {
            // An empty group never replaces a replica of the one that it was founded in place of.
            let is_from_nothing =
                snapshot.checkpoint.membership.revivals() == Refounded::FROM_NOTHING;
            if is_from_nothing && self.predates_loss(id) {
                return;
            }
            // A server has one member in a group. An earlier one goes once the sender has expelled it, which
            // a sender from another history does not do.
            if let Some(earlier) = self.groups.get(&id) {
                return earlier.introduce(from, None, &mut self.effects);
            }
            return self
                .effects
                .tell(id, GroupEvent::Fetch { from: from.server, snapshot: *snapshot });
        } else {
            GroupMessage::Absent
        };
        self.effects.send(reply(answer));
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
    }

    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    /// Puts the next tick off a little, towards the first moment `after` it at which the host wants one.
    /// No tick comes sooner for that, so no time-out is shortened.
    pub fn align_ticks(&mut self, after: impl FnOnce(Moment) -> Moment) {
        let early_by = after(self.next_tick) - self.next_tick;
        let is_just_late = early_by > TICK - TICK / 200;
        if !is_just_late {
            self.next_tick += early_by.min(TICK / 10);
        }
    }

    /// Does nothing before [`next_tick`](Self::next_tick). Missed ticks are not made up for.
    pub fn handle_tick(&mut self, now: Moment) {
        self.continuity.read_own_clock(now);
        if now < self.next_tick || self.continuity.must_wake {
            return;
        }
        self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
        self.ticks += 1;
        self.roles_stale = true;

        let members = self.groups.values().flat_map(|group| group.membership().ids());
        let neighbours: BTreeSet<_> = members.map(|id| id.server).collect();
        self.peers.tick(self.ticks, &neighbours);
        self.continuity.tick(|server| self.peers.is_up(server));
        self.peers.note_starts(self.groups.values().map(|it| (it.id(), it.membership())), now);
        self.peers.judge_steadiness(now);
        self.peers.own_disk_progress.record(now, self.effects.log.disk_wait(now));
        self.peers.judge_paces(self.disk_wait(now), now);
        self.outages.tick(self.ticks == 1, &self.peers);
        // Nothing waits for this sync, so a full disk is spared it.
        if self.ticks.is_multiple_of(TICKS_PER_SECOND) && !self.is_disk_full {
            self.save_witness();
        }
        self.tick_probation();
        if self.ticks % (10 * TICKS_PER_SECOND) == 20 {
            self.report_awaited_witnesses();
        }
        let ticks = self.ticks;
        let has_turn =
            |group: &Group| (ticks + u64::from(group.id().0)).is_multiple_of(TICKS_PER_SECOND);
        // The wait for a witness may be long, and deleted points must leave the log meanwhile. That moves
        // no position, so an old disk is still found out.
        if matches!(self.admission, Admission::Restarted(_)) {
            for group in self.groups.values_mut().filter(|group| has_turn(group)) {
                group.tend_checkpoint(self.is_disk_full, &mut self.effects);
                group.relog_if_due(self.is_disk_full, &mut self.effects);
            }
        }
        if !self.is_admitted() {
            return;
        }
        self.notaries.tick(self.effects.wanted_position().is_some(), &self.peers);
        // That weighs every server, so a large cluster looks for better notaries only once a second.
        if self.peers.are_few()
            || !self.notaries.are_well(&self.peers)
            || self.ticks.is_multiple_of(TICKS_PER_SECOND)
        {
            self.revise_notaries(false);
        }

        let disk_wait = self.disk_wait(now);
        self.peers.own_disk_waits.record(disk_wait);
        let incarnation_of =
            |server| self.peers.status(server).filter(|peer| peer.up).map(|p| p.incarnation);
        let senders = self.groups.values().filter(|group| group.is_sending()).count();
        for group in self.groups.values_mut() {
            group.tick_windows(senders);
            let slow = self.peers.slow_in(group.membership(), disk_wait, now);
            group.tick(slow, &self.peers, now, &mut self.effects);
            group.hand_over_if_stuck(self.is_disk_full);
            group.forget_returned(&incarnation_of);
            let counts = |id: &_| self.peers.is_up(*id) || !self.required.waived.contains(id);
            let terms = RevivalTerms {
                servers: &|| self.peers.listed().filter(counts).collect(),
                hold: self.revival_hold.as_deref(),
                is_wanted: self.may_revive,
                leader: self.peers.leader(group.id()),
                incarnation: self.incarnation,
                is_removed: &self.is_removed,
                incarnation_of: &incarnation_of,
            };
            group.tick_revival(terms, &mut self.effects);
            group.give_up_on_initial_leader(&incarnation_of);
            group.reconfigure(&incarnation_of, &|one, other| self.peers.are_together(one, other));
            let its_turn = has_turn(group);
            if its_turn || group.has_fresh_learner() {
                group.tend_checkpoint(self.is_disk_full, &mut self.effects);
            }
            if its_turn {
                group.log_commit_if_idle(self.is_disk_full, &mut self.effects);
                group.relog_if_due(self.is_disk_full, &mut self.effects);
            }
        }
        // A full disk refuses the writes that would bring about the next restatement.
        if self.is_disk_full && self.ticks.is_multiple_of(TICKS_PER_SECOND) {
            let needed = self.groups.values().filter_map(Group::needs_batch).min();
            self.effects.log.restate_if_it_frees(needed.unwrap_or(u64::MAX));
        }
    }

    /// Returns the next output. New work is gathered only when all earlier outputs have been taken,
    /// so the more events the host handles between polls, the fewer packets and batches they cost.
    pub fn poll(&mut self, now: Moment) -> Option<Output> {
        if self.effects.outputs.is_empty() {
            // The queue is a ring, which a replay leaves megabytes long. Clearing it goes back to its
            // start, which is still in the cache.
            self.effects.outputs.shrink_to(KEPT_OUTPUTS);
            self.effects.outputs.clear();
            self.continuity.read_own_clock(now);
            if self.is_admitted() {
                self.notaries.advance(&mut self.effects.log);
            }
            self.release_messages(now);
            self.advance_groups(now);
            while self.release_messages(now) {
                self.advance_groups(now);
            }
            self.seal_batch(now);
            if self.continuity.must_wake {
                self.wake(now);
                self.advance_groups(now);
            }
            self.send_packets(now);
        }
        self.effects.outputs.pop_front()
    }

    /// Sends the messages that need be held back no longer. Returns whether a local replica got any.
    fn release_messages(&mut self, now: Moment) -> bool {
        let mut is_any_local = false;
        while let Some(envelope) = self.effects.release(self.notaries.notarised()) {
            if envelope.to.server != self.config.server {
                self.effects.send(envelope);
            } else if self.is_admitted() {
                self.deliver(self.boot_id, envelope, now);
                is_any_local = true;
            }
        }
        is_any_local
    }

    fn advance_groups(&mut self, now: Moment) {
        let is_admitted = self.is_admitted();
        let mut expelled = Vec::new();
        for group in self.groups.values_mut().filter(|group| group.needs_advance) {
            let had_lease = group.lease_until() > now;
            group.advance(is_admitted, now, &mut self.effects);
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
        for record in self.witness.take_unsaved() {
            self.effects.log.push(record);
        }
    }

    fn seal_batch(&mut self, now: Moment) {
        let frees_before = self.effects.log.is_restatement_due().then(|| self.restate());
        // Peers' claims are saved with every batch, which costs no extra sync. A server that has an
        // entry on disk then also has a record of about how far the sender's log had got.
        if self.effects.log.is_batch_due() {
            self.save_witness();
        }
        self.effects.log.is_position_frozen = matches!(self.admission, Admission::Restarted(_));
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
        for group in self.groups.values_mut() {
            group.restate(&mut self.effects);
        }
        if let Some(identity) = self.directory {
            self.effects.log.push(LogRecord::Directory(identity));
        }
        if let Some(committees) = self.notaries.committees() {
            self.effects.log.push(LogRecord::Notaries(committees.clone()));
        }
        if self.doubt.is_some() && matches!(self.admission, Admission::Restarted(_)) {
            self.effects.log.push(LogRecord::Doubt(self.doubt));
        }
        self.witness.mark_all_unsaved();
        let batch = self.effects.log.await_witness();
        self.groups.values().filter_map(Group::needs_batch).fold(batch, u64::min)
    }

    fn send_packets(&mut self, now: Moment) {
        if matches!(self.admission, Admission::New(_)) {
            return;
        }
        let (claim, boot_id) = (self.claim(), self.boot_id);
        let disk_wait = self.disk_wait(now);
        let asked = std::mem::take(&mut self.continuity.asked);
        asked.iter().for_each(|&server| self.peers.heartbeat_soon(server));
        let mut heartbeats =
            self.peers.take_heartbeats(Stamp { boot_id, at: now }, disk_wait, self.format);
        if !heartbeats.is_empty() {
            self.continuity.note_heartbeats(now);
        }
        if !heartbeats.is_empty()
            && let Some(hearsay) = self.hearsay(now)
        {
            heartbeats.values_mut().for_each(|beat| beat.hearsay = Some(Box::new(hearsay)));
        }
        for (&to, beat) in &mut heartbeats {
            let other =
                beat.verdict.and_then(|on| self.witness.first_known_instead(to, on.boot_id));
            beat.hearsay = other.map(|claim| Box::new((to, claim))).or(beat.hearsay.take());
            beat.outages = self.outages.report();
            if self.format >= FormatVersion::EVIDENCE {
                beat.clock = Some(self.config.clock);
                beat.wants_answer = asked.contains(&to);
                beat.is_firsthand = self
                    .peers
                    .status(to)
                    .is_some_and(|peer| self.witness.has_heard_run(to, peer.incarnation));
                beat.digest = self.witness.digest_of(to);
            }
        }
        if matches!(self.admission, Admission::Left) {
            // Peers count a server as down if its heartbeats echo none of theirs. So leaving out
            // the echo tells them at once that this server has left.
            heartbeats.values_mut().for_each(|heartbeat| heartbeat.echo = None);
        }
        let mut notes = self.take_notes();
        for &to in heartbeats.keys().chain(notes.keys()) {
            self.effects.outbox.entry(to).or_default();
        }
        while let Some((to, envelopes)) = self.effects.outbox.pop_first() {
            let (heartbeat, notes) =
                (heartbeats.remove(&to).map(Box::new), notes.remove(&to).unwrap_or_default());
            let pass = self.pass_for(to);
            let hash = pass.and_then(|_| self.effects.log.digests.hash_at(claim.synced));
            let packet = Packet { claim, heartbeat, notes, envelopes, pass, hash };
            packet.split(|packet| self.effects.emit(Output::Send { to, packet }));
        }
    }

    /// The requests that are due to this server's notaries, and the receipts that it owes as one.
    fn take_notes(&mut self) -> BTreeMap<ServerId, Notes> {
        let (log, mut notes) = (&self.effects.log, BTreeMap::<_, Notes>::new());
        let wanted = self.effects.wanted_position().unwrap_or(0);
        for notary in self.notaries.take_requests(wanted, log.synced_position(), &self.peers) {
            notes.entry(notary).or_default().wants_receipt = true;
        }
        while let Some((_, to, receipt)) =
            self.owed_receipts.pop_front_if(|(batch, ..)| log.is_synced(*batch))
        {
            notes.entry(to).or_default().receipt = Some(receipt);
        }
        notes
    }
}
