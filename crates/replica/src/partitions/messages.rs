//! Passes each incoming message to the gateway, a replica, a leader or a check. If the message is
//! for a leader that is not on this server, the sender is told where to try instead.

use trellis_types::{PartitionId, ServerId};

use super::Partitions;
use crate::fetch::Fetch;
use crate::job::Asker;
use crate::leader::LeaderEvent;
use crate::message::{ItemResponse, ItemTicket, Reader, ReplicaMessage};
use crate::salvage;

impl Partitions {
    pub(super) fn handle_loopback(&mut self) {
        while let Some(message) = self.cx.loopback.pop_front() {
            self.cx.resume_soon();
            self.handle_message(self.cx.me, message);
        }
        // This goes back to the start of the ring, which is still in the cache.
        self.cx.loopback.clear();
    }

    pub(super) fn handle_message(&mut self, sender: ServerId, message: ReplicaMessage) {
        match message {
            ReplicaMessage::Request { partition, request, patience } => {
                let ticket = request.ticket;
                if !self.tell_leader(partition, LeaderEvent::Request(request, patience)) {
                    self.redirect(sender, partition);
                    self.cx.respond(ticket, ItemResponse::NotTaken);
                }
            }
            ReplicaMessage::Fetch {
                partition,
                reader: Reader::Contested(number),
                id,
                dir_entry,
            } => {
                let ticket = ItemTicket { gateway: sender, number };
                if !self.tell_leader(partition, LeaderEvent::Vouch(ticket, id, dir_entry)) {
                    self.redirect(sender, partition);
                    self.cx.respond(ticket, ItemResponse::NotTaken);
                }
            }
            ReplicaMessage::Fetch { partition, reader, id, dir_entry } => {
                let wanted = Fetch { sender, reader, id, revision: dir_entry.version };
                match self.replicas.get_mut(&partition) {
                    Some(replica) => replica.handle_fetch(&mut self.cx, wanted, dir_entry.address),
                    None => {
                        self.redirect(sender, partition);
                        wanted.decline(&mut self.cx);
                    }
                }
            }
            ReplicaMessage::Fetched { directory, record } => {
                self.tell_leader(directory, LeaderEvent::Fetched(record));
            }
            ReplicaMessage::Unfetched { directory, record } => {
                self.tell_leader(directory, LeaderEvent::Unfetched(record));
            }
            ReplicaMessage::Response { number, response } => {
                self.gateway.handle_response(&mut self.cx, number, response)
            }
            ReplicaMessage::Batch { from, to, batch } => {
                self.cx.topology.hear_from_leader(from, sender);
                if !self.tell_leader(to, LeaderEvent::Batch(from, batch)) {
                    self.redirect(sender, to);
                }
            }
            ReplicaMessage::Ack { from, to, ack } => {
                self.tell_leader(to, LeaderEvent::Ack(from, ack));
            }
            ReplicaMessage::BackEdge { to, back_edge } => {
                self.tell_leader(to, LeaderEvent::BackEdge(back_edge));
            }
            ReplicaMessage::Link(search) => self.linker.enqueue(&self.cx, search),
            ReplicaMessage::Linked { ticket, edges } => {
                self.tell_leader(ticket.partition, LeaderEvent::Neighbours(ticket, edges));
            }
            ReplicaMessage::Revival { from, to, message } => {
                let replica = self.replicas.get_mut(&to);
                if !replica.is_some_and(|local| local.handle_revival(&mut self.cx, from, message)) {
                    self.redirect(sender, to);
                }
            }
            ReplicaMessage::Overdue { partition } => {
                self.tell_leader(partition, LeaderEvent::Overdue);
            }
            ReplicaMessage::Redirect { partition, leader } => {
                self.cx.topology.redirect(partition, sender, leader);
            }
            ReplicaMessage::Congestion { partition, backlog } => {
                self.gateway.handle_backlog(&mut self.cx, partition, backlog);
            }
            ReplicaMessage::CheckRequest { partition, attempt, request } => {
                let leader = self.replicas.get(&partition).and_then(|local| local.leader.as_ref());
                if request.is_for_leader() && leader.is_none() {
                    self.redirect(sender, partition);
                }
                if let Some(replica) = self.replicas.get_mut(&partition) {
                    let asker = Asker { server: sender, attempt };
                    replica.handle_check(&mut self.cx, asker, request);
                }
            }
            ReplicaMessage::CheckResponse { partition, attempt, response } => {
                if let Some(check) = self.checks.iter_mut().find(|check| check.attempt == attempt) {
                    check.handle_check_response(&mut self.cx, sender, partition, response);
                }
            }
            ReplicaMessage::SalvageRequest { partition, number, wanted } => {
                if let Some(replica) = self.replicas.get(&partition) {
                    salvage::find(&mut self.cx, &replica.state, sender, number, wanted);
                }
            }
            ReplicaMessage::SalvageResponse { partition, number, entries, found } => {
                let replica = self.replicas.get_mut(&partition);
                if let Some(salvage) = replica.and_then(|replica| replica.salvage.as_mut()) {
                    salvage.handle_found(number, entries, found);
                }
            }
        }
    }

    fn redirect(&mut self, sender: ServerId, partition: PartitionId) {
        let leader = self.cx.topology.reported_leader(partition);
        self.cx.send(sender, ReplicaMessage::Redirect { partition, leader });
    }
}
