//! Passes each of a member's inputs, and each output of the two state machines that it hosts, to the
//! part that deals with it.

use std::sync::Arc;

use trellis_cluster::memory::Room;
use trellis_cluster::{METADATA_GROUP, Metadata, ServerMetadata};
use trellis_consensus::{GroupEvent, Output as Event};
use trellis_types::format::{self, Format, FormatVersion, Unreadable};
use trellis_types::{Moment, ServerId};

use super::changes::Creation;
use super::warming::Warming;
use super::{Member, MemberEnding, admission, introductions, known_voters, metadata_voter};
use crate::job::JobResult;
use crate::old_envelope::take_envelope;
use crate::wire::{Change, Envelope, Header, Message, MetadataMessage, PeerCheckpointMessage};
use crate::{Done, Error, Input, Reply, Request, RequestId};

impl Member {
    pub fn handle(&mut self, input: Input, now: Moment) {
        let cx = &mut self.cx;
        cx.now = now;
        match input {
            Input::Message(bytes) => self.handle_envelope(&bytes, true),
            Input::Request(id, request) => self.handle_request(id, request),
            Input::Done(Done(job_result)) => self.handle_job_result(*job_result),
            Input::Disconnected { endpoint, has_hung_up } => {
                let is_direct = |&to: &ServerId| cx.messenger.relay_routes.relay_for(to).is_none();
                let servers = cx.messenger.servers_at(&endpoint).filter(is_direct);
                servers.for_each(|to| cx.groups.suspect(to, has_hung_up))
            }
            Input::Damaged(blob) => self.replicas.handle_bad_blob(cx, &blob),
            Input::Load(load) => cx.liveness.set_load(load),
            Input::Vitals(vitals) => {
                cx.partitions.use_cache(&vitals.cache);
                cx.groups.set_withheld(vitals.withheld);
                cx.liveness.set_vitals(vitals)
            }
            Input::Warm => self.readiness.warming = Warming::Over,
            Input::DateJumped => cx.groups.renew_leases(),
            Input::RenewLeases(partitions) => {
                partitions.into_iter().for_each(|id| cx.groups.renew_lease(id))
            }
            Input::SearchLoad(load) => self.usage.set_search_load(load),
            Input::Beat(beat) => cx.partitions.set_beat(beat),
            Input::LikelyPeriod(period) => cx.partitions.set_likely_period(period),
            Input::AlignTicks(beat) => cx.groups.align_ticks(|from| beat.after(from)),
            Input::Answering(any) => self.departure.is_answering = any,
            Input::Shutdown => self.departure.begin(cx),
        }
        self.cx.config.gate.open();
    }

    pub fn writes_seen(&self) -> u64 {
        self.cx.partitions.writes_seen()
    }

    fn handle_request(&mut self, id: RequestId, request: Request) {
        let cx = &mut self.cx;
        match request {
            _ if self.departure.refuses(&request) => cx.fail(id, Error::not_a_member()),
            Request::Operate(collection, operation, timeout) => {
                self.early_writes.pass_or_hold(cx, id, collection, operation, timeout)
            }
            Request::Lookup { name, timeout } => self.lookups.begin(cx, id, name, timeout),
            Request::Status => self.status_polls.request(id),
            Request::Create(settings) => {
                self.changes.create(cx, id, settings, Creation::Repeatable)
            }
            Request::CreateNew(settings) => self.changes.create(cx, id, settings, Creation::New),
            Request::CreateHidden { settings, importer } => {
                self.changes.create(cx, id, settings, Creation::Hidden(importer))
            }
            Request::Reserve { settings, importer } => {
                self.changes.reserve(cx, id, settings, importer)
            }
            Request::Attach(partition, built) => self.changes.attach(cx, id, partition, &built),
            Request::Room => cx.reply(id, Reply::Room(Room::of(&cx.metadata, cx))),
            Request::Book(chore, cost) => {
                let start = cx.partitions.upkeep().charge(chore, cost, cx.now);
                cx.reply(id, Reply::Booked(start.max(cx.now) - cx.now))
            }
            Request::Change(command) => self.changes.change(cx, id, command),
            Request::Waive(waiver) => match self.witnesses.waive(cx, waiver) {
                Ok(()) => cx.reply(id, Reply::Waived { awaited: cx.groups.awaited_witnesses() }),
                Err(error) => cx.fail(id, error),
            },
        }
    }

    fn handle_envelope(&mut self, mut bytes: &[u8], is_direct: bool) {
        match take_envelope(&mut bytes) {
            // After a restart, a call from a server that the disk does not list would stop this one.
            Ok(Envelope::JoinRequest { .. })
                if self.lone_disk.is_alone(&self.cx) && self.gossip.is_unsaved() => {}
            Ok(Envelope::JoinRequest { server, cookie }) => {
                if self.cx.lone_wait.hear_joiner(&server.endpoint) {
                    self.witnesses.require(&mut self.cx);
                }
                let certificate = (!bytes.is_empty()).then(|| bytes.into());
                let server = ServerMetadata { certificate, ..server };
                admission::handle_join_request(&mut self.cx, &mut self.changes, server, cookie)
            }
            Ok(Envelope::Messages(header)) => self.handle_messages(&header, bytes, is_direct),
            Ok(Envelope::Relay(to, channel)) if is_direct => {
                self.cx.messenger.relay(to, channel, bytes)
            }
            Ok(Envelope::Relayed) if is_direct => self.handle_envelope(bytes, false),
            Ok(Envelope::Probed { name, .. }) => {
                self.roll_call.hear_joiner(&self.cx, &name);
                if self.cx.lone_wait.hear_joiner(&name) {
                    self.witnesses.require(&mut self.cx);
                }
            }
            Ok(Envelope::OwnName(cookie)) => {
                self.roll_call.hear_cookie(&self.cx, self.cx.me, cookie);
                self.cx.lone_wait.hear_own_cookie(self.cx.metadata.cluster, cookie);
                self.witnesses.require(&mut self.cx);
            }
            Ok(Envelope::IdWanted(claim, incarnation)) => {
                self.addresses.handle_claim(&mut self.cx, claim, incarnation)
            }
            Ok(
                Envelope::Welcome(_)
                | Envelope::WelcomeAs(..)
                | Envelope::Cookie(_)
                | Envelope::Relay(..)
                | Envelope::Relayed
                | Envelope::Probe { .. }
                | Envelope::IdTaken(_)
                | Envelope::Incompatible(_)
                | Envelope::Refused(_),
            ) => {}
            Err(error) => self.cx.report_unreadable("a message", &error),
        }
    }

    fn handle_messages(&mut self, header: &Header, mut messages: &[u8], is_direct: bool) {
        if header.cluster != self.cx.metadata.cluster {
            return self.strangers.handle_messages(&mut self.cx, header);
        }
        if header.format < FormatVersion::FLOOR {
            return self.cx.report_unreadable("a message", &Unreadable::outdated(Envelope::NAME));
        }
        if self.gossip.is_from_fork(header, self.cx.now) {
            return;
        }
        let from = header.from;
        // The survivors of a revival need each other to settle on one history.
        if !self.metadata_voter.is_resuming(&self.cx) && self.gossip.shuns(header, self.cx.now)
            || !self.addresses.screen(&mut self.cx, header)
            || self.stop_if_outdated(header.format)
        {
            return;
        }
        if self.lone_disk.is_forked_from(&self.cx, header) {
            self.ending = Some(MemberEnding::Outgrown(header.endpoint.clone()));
            return;
        }
        let cx = &mut self.cx;
        let is_new = cx.messenger.receive(header, cx.now);
        cx.messenger.relay_routes.hear(from, &header.unheard, is_direct, cx.now);
        self.gossip.hear_of_version(cx, from, header.metadata_version);
        self.witnesses.hear(cx, header);
        self.roll_call.hear(header);
        introductions::hear(cx, header);
        while !messages.is_empty() {
            match format::take(&mut messages) {
                Ok(Message::Metadata(MetadataMessage::Copy(metadata)))
                    if self.gossip.is_of_another_history(&metadata, self.cx.me) =>
                {
                    return self.gossip.shun(header);
                }
                Ok(message) => self.handle_message(from, message, is_new),
                Err(error) => {
                    let what = format_args!("a message from server {from}");
                    return self.cx.report_unreadable(what, &error);
                }
            }
        }
    }

    /// `is_new` is false if the message's envelope may have been received before.
    pub(super) fn handle_message(&mut self, from: ServerId, message: Message, is_new: bool) {
        let cx = &mut self.cx;
        match message {
            Message::Consensus(packet) => {
                cx.groups.handle_packet(from, packet, cx.now);
                self.follow_boot();
                self.release_changes(from)
            }
            // A write that arrived twice could undo a later one. All else may safely be repeated.
            Message::Replica(what) if is_new => cx.partitions.handle_packet(from, what, cx.now),
            Message::Replica(_) => {}
            Message::WithPass(_, Change::Replica(_)) if !is_new => {}
            Message::WithPass(pass, change) => self.screen_change(from, pass, change),
            Message::Metadata(what) => self.handle_metadata_message(from, what),
            Message::Transfer(what) => self.transfers.handle(cx, &self.replicas, from, what),
            Message::PeerCheckpoint(what) => {
                if let PeerCheckpointMessage::Want { partition, .. } = what {
                    self.transfers.pins.keep_offered(cx, partition);
                }
                self.replicas.handle_message(cx, from, what)
            }
            Message::Growth(what) => self.grower.handle_message(cx, &mut self.routers, from, what),
            Message::Summaries(what) => self.summaries.handle_message(cx, from, what),
            Message::Refounding(what) => {
                let Self { refounding, replicas, metadata_voter, changes, .. } = self;
                refounding.handle_message(cx, replicas, metadata_voter, changes, from, what)
            }
            Message::History(what) => self.keeper.handle_message(cx, from, what),
            Message::Usage(usage) => self.usage.handle_report(cx, from, usage),
            Message::StatusPoll { round } => {
                self.cx.send(from, Message::Summary { round, summary: self.summary() })
            }
            Message::Summary { round, summary } => {
                self.roll_call.hear_cookie(cx, from, round);
                self.status_polls.handle_summary(from, round, summary)
            }
        }
    }

    fn handle_metadata_message(&mut self, from: ServerId, message: MetadataMessage) {
        let cx = &mut self.cx;
        match message {
            MetadataMessage::Want => self.gossip.send_copy(cx, from),
            MetadataMessage::Copy(metadata) => self.offer_metadata(metadata),
            MetadataMessage::Propose(_, command)
                if self.metadata_voter.holds_back(cx, &command) => {}
            MetadataMessage::Propose(ticket, command) => {
                metadata_voter::append(cx, ticket, command)
            }
            MetadataMessage::Decided { ticket, outcome, version } => {
                self.changes.handle_decided(cx, ticket, outcome, version)
            }
            MetadataMessage::Confirm { lookup, collection } => {
                self.lookups.handle_confirm(cx, from, lookup, collection)
            }
            MetadataMessage::Confirmed { lookup, version } => {
                self.lookups.handle_confirmed(cx, lookup, version);
                if version > cx.metadata.version {
                    self.gossip.hear_of_version(cx, from, version);
                    self.lookups.answer_unsaved(cx, self.gossip.newest());
                }
            }
            MetadataMessage::Vouched { lookup, partition, fence } => {
                self.lookups.handle_vouched(cx, lookup, partition, fence)
            }
            MetadataMessage::Placed { version, groups } => {
                known_voters::handle_report(cx, version, groups)
            }
        }
    }

    pub(super) fn drain_partitions(&mut self) {
        use trellis_replica::Output as Step;
        let cx = &mut self.cx;
        for step in cx.partitions.poll(&mut cx.groups, cx.now) {
            match step {
                Step::Send { to, message } => cx.send(to, Message::Replica(message)),
                Step::Job(job) => cx.spawn(job.lane, move || JobResult::Partitions(job.run())),
                Step::Reply(id, reply) => {
                    cx.reply(id, reply.map_or_else(Reply::Failed, Reply::Operated))
                }
                Step::Damaged { partition, error } => {
                    self.replicas.handle_damage(cx, partition, &error)
                }
            }
        }
    }

    pub(super) fn drain_groups(&mut self) {
        let mut has_prepared = false;
        loop {
            // This server's messages to itself may propose entries, or begin reads.
            while let Some(message) = self.cx.loopback.pop_front() {
                self.handle_message(self.cx.me, message, true);
            }
            let Some(event) = self.cx.groups.poll(self.cx.now) else { break };
            self.follow_boot();
            let cx = &mut self.cx;
            if let Event::Group(first, GroupEvent::Apply { data, .. }) = &event
                && !std::mem::replace(&mut has_prepared, true)
            {
                let entries = [(*first, data)].into_iter().chain(cx.groups.entries_ahead());
                entries.for_each(|(partition, entry)| cx.partitions.prepare(partition, entry));
            }
            match event {
                Event::Send { to, packet } => {
                    // Raft emits its packets after the entries to apply, so the gate can open now.
                    // Searches need not wait for the packets to be encoded.
                    cx.config.gate.open();
                    cx.send(to, Message::Consensus(packet))
                }
                Event::Write { batch, record } => self.log.push(batch, record),
                Event::Obsolete { before_batch } => self.log.release_before(before_batch),
                Event::Group(group, GroupEvent::Halted { index, error }) => {
                    self.replicas.halt(cx, group, format_args!("log entry {index}"), &error)
                }
                Event::Group(_, GroupEvent::Discarding { .. })
                    if self.lone_disk.is_given_up_unforked(cx) => {}
                Event::Group(group, GroupEvent::Discarding { tip }) => self.keeper.keep(group, tip),
                Event::Group(METADATA_GROUP, event) => self.handle_registry_event(event),
                Event::Group(partition, GroupEvent::Offered) => {
                    self.transfers.pins.keep_offered(cx, partition)
                }
                Event::Group(partition, event) => {
                    if let GroupEvent::Readable { read } = event {
                        self.summaries.handle_readable(partition, read);
                    }
                    self.replicas.handle_event(cx, partition, event)
                }
            }
        }
        self.cx.config.gate.open();
    }

    /// Handles an event from the metadata's Raft group.
    fn handle_registry_event(&mut self, event: GroupEvent) {
        let cx = &mut self.cx;
        match event {
            GroupEvent::Apply { index, data } => {
                let Some((proposer, decided)) = self.metadata_voter.apply(cx, index, &data) else {
                    return;
                };
                self.offer_applied_metadata();
                if self.cx.leads(METADATA_GROUP) && !self.metadata_voter.is_resuming(&self.cx) {
                    self.cx.send(proposer, Message::Metadata(decided));
                }
            }
            GroupEvent::Fetch { snapshot, .. } => {
                self.metadata_voter.install(cx, snapshot);
                self.offer_applied_metadata();
            }
            GroupEvent::Readable { read } => {
                if let Some(applied) = self.metadata_voter.metadata() {
                    self.lookups.handle_readable(cx, read, applied.version);
                }
            }
            GroupEvent::Deposed => self.lookups.handle_deposed(),
            GroupEvent::CheckpointWanted { .. } => self.metadata_voter.want_checkpoint(),
            GroupEvent::Removed { .. } => self.metadata_voter.handle_removed(cx),
            _ => {}
        }
    }

    pub(super) fn handle_job_result(&mut self, job_result: JobResult) {
        let cx = &mut self.cx;
        match job_result {
            JobResult::Recovered(_) => unreachable!("a member starts after recovery"),
            JobResult::Appended(appended) => {
                if let Err(error) = self.log.handle_appended(cx, &mut self.keeper, appended) {
                    tracing::error!("cannot write the log: {error}; starting again from the disk");
                    self.ending = Some(MemberEnding::LogFailed);
                }
            }
            JobResult::LogRead(recovery) => self.log.handle_read(cx, recovery),
            JobResult::MetadataSaved { metadata, is_saved } => {
                if is_saved {
                    cx.use_format(metadata.format());
                }
                // The version is adopted even if it could not be saved, since a server with a full
                // disk must still learn of the deletion that will make room.
                if metadata.version > cx.metadata.version {
                    self.adopt(metadata);
                }
                self.gossip.handle_saved(&mut self.cx, is_saved);
            }
            JobResult::ErasureAgeRead(age) => self.eraser.handle_read(&self.cx, age),
            JobResult::ErasureAgeSaved => self.eraser.handle_saved(),
            JobResult::HintsSaved { is_saved } => self.summaries.handle_saved(is_saved),
            JobResult::Kept { number, is_gone } => self.keeper.handle_inspected(number, is_gone),
            JobResult::Quick(began, job_result) => {
                cx.disk_watch.end_job(began);
                self.handle_job_result(*job_result);
            }
            JobResult::Partitions(done) => cx.partitions.handle_done(done, cx.now),
            JobResult::Transfer(owner, done) => {
                if let Some(bad) = self.transfers.handle_done(cx, owner, done) {
                    self.replicas.handle_bad_blob(cx, &bad);
                }
            }
            JobResult::Collection(id, done) => self.routers.handle_done(cx, id, done),
            JobResult::Replica(id, done) => {
                if let Some(arrived) = self.replicas.handle_done(cx, id, done) {
                    // Raft's pending events are for the old state, and must not reach the new one.
                    self.drain_groups();
                    self.replicas.install(&mut self.cx, id, arrived);
                }
            }
            JobResult::FreeBytes(measured) => self.resource_monitor.handle_free_bytes(cx, measured),
            JobResult::BlobOwners(mut owners) => {
                self.resource_monitor.handle_owners(cx, &self.replicas, &self.gossip, &mut owners);
                owners.retain(|_| !self.keeper.is_waiting());
                owners.into_iter().for_each(|id| self.replicas.collect(cx, &self.transfers, id));
            }
            JobResult::Scrubbed(position, bad) => {
                self.scrub.handle_read(cx, &mut self.replicas, position, &bad)
            }
            JobResult::TargetPlacement(target) => {
                self.balancer.handle_target_placement(cx, &mut self.changes, target)
            }
            JobResult::StandingReplicas(basis, choice) => {
                self.usage.handle_choice(cx, &mut self.changes, basis, choice)
            }
            JobResult::Growth(done) => self.grower.handle_done(cx, done),
        }
    }

    pub(super) fn offer_applied_metadata(&mut self) {
        if let Some(metadata) = self.metadata_voter.metadata()
            && !self.metadata_voter.is_in_doubt(&self.cx)
            && !self.gossip.is_of_another_history(&metadata, self.cx.me)
        {
            self.offer_metadata(metadata);
        }
    }

    fn offer_metadata(&mut self, metadata: Arc<Metadata>) {
        if self.gossip.is_news(&metadata)
            && !self.stop_if_outdated(metadata.format())
            && !self.stop_if_given_up(&metadata)
            && !self.keeper.holds_back(&self.replicas, self.gossip.newest(), &metadata)
        {
            self.gossip.accept(&mut self.cx, metadata);
            self.lookups.answer_unsaved(&mut self.cx, self.gossip.newest());
        }
    }

    /// Stops the server, and returns `true`, if it has a replica that `metadata` takes for lost. That
    /// version must not be saved, since the replica can be read only with one from before the loss.
    pub(super) fn stop_if_given_up(&mut self, metadata: &Metadata) -> bool {
        let mut local = self.replicas.all().keys().copied();
        let given_up =
            local.find(|&id| metadata.losses(id) > 0 && self.cx.groups.predates_loss(id));
        if let Some(partition) = given_up {
            self.ending = Some(MemberEnding::GivenUp(partition));
        }
        given_up.is_some()
    }

    /// Stops the server, and returns `true`, if the cluster has reached a format that this build
    /// cannot read. That happens if the server was rolled back while the cluster finalized an
    /// upgrade.
    fn stop_if_outdated(&mut self, format: FormatVersion) -> bool {
        let is_outdated = format > self.cx.config.server.build.newest_format();
        if is_outdated {
            self.ending = Some(MemberEnding::Incompatible(format));
        }
        is_outdated
    }
}
