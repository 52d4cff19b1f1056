//! Which part of a member each client's request, and each message from a peer, is passed to.

use trellis_types::ServerId;
use trellis_types::format;

use super::Member;
use crate::wire::{Envelope, Header, Message};
use crate::{Error, Reply, Request, RequestId};

impl Member {
    pub(super) fn handle_request(&mut self, id: RequestId, request: Request) {
        let now = self.cx.now;
        if self.leaving_since.is_some() {
            return self.cx.reply(id, Reply::Failed(Error::not_a_member()));
        }
        match request {
            Request::Write { collection, writes, timeout } => {
                self.cx.partitions.write(id, collection, writes, timeout, now)
            }
            Request::Get { collection, ids, timeout } => {
                self.cx.partitions.get(id, collection, ids, timeout, now)
            }
            Request::List { collection, from, timeout } => {
                self.cx.partitions.list(id, collection, from, timeout, now)
            }
            Request::Check { collection, timeout } => {
                self.cx.partitions.check(id, collection, timeout, now)
            }
            Request::Lookup { name, timeout } => self.look_up(id, name, timeout),
            Request::Status => self.surveys.request(id),
            Request::Create(settings) => self.create_collection(id, settings),
            Request::Reserve { settings, importer } => self.reserve(id, settings, importer),
            Request::Attach(partition, manifest) => self.attach(id, partition, &manifest),
            Request::Change(command) => self.propose(Some(id), command),
        }
    }

    pub(super) fn handle_envelope(&mut self, mut bytes: &[u8]) {
        match format::take(&mut bytes) {
            Ok(Envelope::Knock { server, pass }) => self.handle_knock(server, pass),
            Ok(Envelope::Welcome(metadata)) => self.handle_welcome(&metadata),
            Ok(Envelope::Mail(header)) => self.handle_mail(&header, bytes, true),
            Ok(Envelope::Relay(to, channel)) => self.cx.post.relay(to, channel, bytes),
            Ok(Envelope::Relayed) => match format::take(&mut bytes) {
                Ok(Envelope::Mail(header)) => self.handle_mail(&header, bytes, false),
                Ok(_) => {}
                Err(error) => self.cx.report_unreadable("a relayed message", &error),
            },
            Ok(Envelope::Pass(_) | Envelope::Incompatible(_)) => {}
            Err(error) => self.cx.report_unreadable("a message", &error),
        }
    }

    fn handle_mail(&mut self, header: &Header, mut messages: &[u8], is_direct: bool) {
        if header.cluster != self.cx.metadata.cluster {
            return self.handle_stranger(header);
        }
        if header.to == self.cx.me
            && header.from != self.cx.me
            && !self.stop_if_outdated(header.format)
        {
            let is_new = self.cx.post.receive(header);
            self.cx.post.detours.hear(header.from, &header.unheard, is_direct, self.cx.now);
            self.hear_of_version(header.from, header.metadata_version);
            self.hear_of_witness_setting(header);
            while !messages.is_empty() {
                match format::take(&mut messages) {
                    Ok(message) => self.handle_message(header.from, message, is_new),
                    Err(error) => {
                        let what = format_args!("a message from server {}", header.from);
                        return self.cx.report_unreadable(what, &error);
                    }
                }
            }
        }
    }

    /// `is_new` unless the mail that it came in may have been received before.
    fn handle_message(&mut self, from: ServerId, message: Message, is_new: bool) {
        match message {
            Message::Consensus(packet) => self.cx.groups.handle_packet(from, packet, self.cx.now),
            // A write that arrived twice could undo a later one. All else may safely be repeated.
            Message::Replica(message) if is_new => {
                self.cx.partitions.handle_message(from, message, self.cx.now)
            }
            Message::Replica(_) => {}
            Message::Metadata(message) => self.handle_metadata_message(from, message),
            Message::Transfer(message) => {
                self.transfers.handle_message(&mut self.cx, from, message)
            }
            Message::Loan(message) => self.handle_loan_message(from, message),
            Message::Growth(message) => self.handle_growth_message(from, message),
            Message::LongVectors(partition, message) => {
                self.handle_long_vectors_message(from, partition, message)
            }
            Message::Usage(usage) => self.handle_usage(from, usage),
            Message::Survey { round } => {
                self.cx.send(from, Message::Summary { round, summary: self.summary() })
            }
            Message::Summary { round, summary } => {
                self.surveys.handle_summary(from, round, summary)
            }
        }
    }
}
