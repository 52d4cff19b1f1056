//! Keeps a server that has gone back to a snapshot with its memory from changing anything twice.
//!
//! The snapshot may hold writes that the server went on to send, and that later ones have replaced. It also holds
//! the next numbers for requests, which have since been used. So changes carry a [`Pass`], as Raft's packets do. A
//! server that finds that it may have gone back gives up those that it holds, and takes new numbers. So does
//! one that has just started, when it first hears a peer, since it could not have noticed until then.

use trellis_consensus::{HeldBack, Pass};
use trellis_types::ServerId;

use super::{Member, MemberContext};
use crate::wire::{Change, Message, MetadataMessage};

pub struct Passes {
    boot_id: u64,
    run_id: u64,
    held: HeldBack<Change>,
}

impl Passes {
    pub fn new(cx: &MemberContext) -> Self {
        Self { boot_id: cx.groups.boot_id(), run_id: cx.groups.run_id(), held: HeldBack::default() }
    }
}

pub fn add_pass(pass: Option<Pass>, message: Message) -> Message {
    match (pass, message) {
        (Some(pass), Message::Replica(packet)) => Message::WithPass(pass, Change::Replica(packet)),
        (Some(pass), Message::Metadata(MetadataMessage::Propose(ticket, command))) => {
            Message::WithPass(pass, Change::Propose(ticket, command))
        }
        (_, message) => message,
    }
}

impl Member {
    pub(super) fn screen_change(&mut self, from: ServerId, pass: Pass, change: Change) {
        let cx = &mut self.cx;
        if let Some(change) = cx.groups.screen(&mut self.passes.held, from, pass, change, cx.now) {
            self.handle_change(from, change);
        }
        self.release_changes(from);
    }

    pub(super) fn release_changes(&mut self, from: ServerId) {
        while let Some(change) = self.cx.groups.release(&mut self.passes.held, from) {
            self.handle_change(from, change);
        }
    }

    fn handle_change(&mut self, from: ServerId, change: Change) {
        let message = match change {
            Change::Replica(packet) => Message::Replica(packet),
            Change::Propose(ticket, command) => {
                Message::Metadata(MetadataMessage::Propose(ticket, command))
            }
        };
        self.handle_message(from, message, true);
    }

    /// Call this after each of Raft's packets, and before any of its outputs is carried out.
    pub(super) fn follow_boot(&mut self) {
        let cx = &mut self.cx;
        if self.passes.run_id == cx.groups.run_id() {
            return;
        }
        let last = std::mem::replace(&mut self.passes, Passes::new(cx));
        let seed = self.passes.run_id;
        if last.boot_id == self.passes.boot_id {
            cx.messenger.begin_run(seed);
        } else {
            cx.messenger.begin_boot(seed);
            self.early_writes.begin_boot(cx);
        }
        cx.partitions.begin_boot(seed);
        self.changes.begin_boot(cx, seed);
        self.changes.describe_self(cx);
        self.lookups.begin_boot(seed);
        self.witnesses.require(cx);
        cx.is_stale = true;
    }
}
