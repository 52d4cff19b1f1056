//! Whom each note from another server, or from this one, is for: the gateway, a replica, a leader or
//! a check. One for a leader that is not here is answered with where to try instead.

use trellis_types::{PartitionId, ServerId};

use super::Partitions;
use crate::job::Asker;
use crate::message::{Note, Ticket, Verdict};

impl Partitions {
    pub(super) fn handle_loopback(&mut self) {
        while let Some(note) = self.cx.loopback.pop_front() {
            self.cx.resume_soon();
            self.handle_note(self.cx.me, note);
        }
    }

    pub(super) fn handle_note(&mut self, sender: ServerId, note: Note) {
        match note {
            Note::Order { partition, order, patience } => match self.leading(partition) {
                Some((leader, state, cx)) => leader.handle_order(cx, state, order, patience),
                None => {
                    self.redirect(sender, partition);
                    self.cx.verdict(order.ticket, Verdict::NotTaken);
                }
            },
            Note::Fetch { partition, number, id, listing } => {
                let ticket = Ticket { gateway: sender, number };
                match self.replicas.get_mut(&partition) {
                    Some(replica) => replica.handle_fetch(&mut self.cx, ticket, id, listing),
                    None => {
                        self.redirect(sender, partition);
                        self.cx.verdict(ticket, Verdict::Fetched(None));
                    }
                }
            }
            Note::Verdict { number, verdict } => {
                self.gateway.handle_verdict(&mut self.cx, number, verdict)
            }
            Note::Parcel { from, to, parcel } => {
                self.cx.atlas.hear_from_leader(from, sender);
                match self.leading(to) {
                    Some((leader, state, cx)) => leader.handle_parcel(cx, state, from, parcel),
                    None => self.redirect(sender, to),
                }
            }
            Note::Receipt { from, to, receipt } => {
                if let Some((leader, state, cx)) = self.leading(to) {
                    leader.handle_receipt(cx, state, from, receipt);
                }
            }
            Note::Redirect { partition, leader } => {
                self.cx.atlas.redirect(partition, sender, leader);
            }
            Note::Congestion { partition, backlog } => {
                self.gateway.handle_congestion(&mut self.cx, partition, backlog);
            }
            Note::Question { partition, attempt, question } => {
                if question.is_for_leader() && self.leading(partition).is_none() {
                    self.redirect(sender, partition);
                }
                if let Some(replica) = self.replicas.get_mut(&partition) {
                    let asker = Asker { server: sender, attempt };
                    replica.handle_question(&mut self.cx, asker, question);
                }
            }
            Note::Finding { partition, attempt, finding } => {
                if let Some(check) = self.checks.iter_mut().find(|check| check.attempt == attempt) {
                    check.handle_finding(&mut self.cx, sender, partition, finding);
                }
            }
        }
    }

    fn redirect(&mut self, sender: ServerId, partition: PartitionId) {
        let leader = self.cx.atlas.reported_leader(partition);
        self.cx.send(sender, Note::Redirect { partition, leader });
    }
}
