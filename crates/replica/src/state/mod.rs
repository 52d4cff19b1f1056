//! The replicated state of one partition, and how a command changes it.
//!
//! Applying a command reads no disk and no clock, so replicas stay identical. It takes the index's
//! write lock for one small change at a time: this thread is the only writer, so nothing moves
//! between two holds. Walks wait at the gate from the first change on, and are let through between
//! two holds if the changes go on for long.

mod command;
mod directory;
mod division;
mod edges;
mod handover;
mod mail;
mod reclaim;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::{Provisional, SharedIndex};
use trellis_types::format::{self, Format, Unreadable};
use trellis_types::{Address, PartitionId};

pub(crate) use self::command::{Command, Sighting};
pub use self::directory::IdPage;
pub(crate) use self::directory::{
    Directory, Excerpt, Listing, Lookup, Supplement, Table, TableWriter, UnreadPage,
};
pub(crate) use self::division::Advance;
use self::division::Division;
use self::edges::Offer;
use self::handover::Handover;
pub(crate) use self::handover::{Custody, Stretch};
use self::mail::Mail;
pub(crate) use self::mail::{Letter, Outbox, Parcel, Put, Receipt};
use self::reclaim::Reclaim;
use self::writes::Intent;
use crate::Layout;
use crate::message::Ticket;

pub(crate) struct State {
    pub partition: PartitionId,
    /// This server's, which may be ahead of the ledger's stage or behind it.
    pub layout: Arc<Layout>,
    pub index: Arc<SharedIndex>,
    pub directory: Directory,
    pub ledger: Ledger,
    /// The log index that this state reflects.
    pub applied: u64,
    /// What the commands since these were last taken have done.
    pub events: Vec<Event>,
}

/// All of the state that is neither index nor directory. It is small, and lives in RAM.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The writes that have begun and not finished, by id.
    pub intents: BTreeMap<u64, Intent>,
    last_version: u64,
    /// The vertices here that wait to be confirmed, by id. Searches read the index's copy.
    pub provisional: BTreeMap<u64, Provisional>,
    pub mail: Mail,
    pub reclaim: Reclaim,
    /// Vertices that sweeps have left with too few edges, and that are to be wired again.
    pub frayed: BTreeSet<Address>,
    /// Back-edges for the leader to plan, oldest first. One that is void keeps its place.
    pub offers: VecDeque<Option<Offer>>,
    pub totals: Totals,
    division: Division,
    handover: Handover,
    /// How many writes by clients this directory has begun since the generation was announced.
    pub writes_in_generation: u64,
}

impl Format for Ledger {
    const NAME: &'static str = "partition state";
}

/// Counts since the partition began, from which leaders and checkpoints tell how much has changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub entries: u64,
    pub entry_bytes: u64,
    /// Writes by clients that this directory has begun, and moves.
    pub writes: u64,
    pub moves: u64,
    pub inserts: u64,
    pub deletes: u64,
    /// Changes to a vertex or its edges, any of which may leave a stray.
    pub edits: u64,
}

/// Something that a command did, and that a leader must follow up.
pub(crate) enum Event {
    Intended {
        ticket: Ticket,
        id: u64,
    },
    /// The id's write has finished, so its next may begin.
    Finished {
        id: u64,
    },
    /// A letter that a client waits for is in the outbox.
    Posted {
        to: PartitionId,
    },
    Delivered {
        from: PartitionId,
    },
    Inserted(Address),
    Frayed(Address),
    /// A `Wire` command was applied, whether or not the vertex was still there.
    Wired(Address),
    /// A `Link` command was applied, so the next may be planned.
    Linked,
}

impl State {
    /// Changes nothing unless the whole entry can be decoded.
    pub fn apply(&mut self, index: u64, entry: &[u8]) -> Result<(), Unreadable> {
        assert!(index > self.applied, "entries are applied once, in order");
        let commands = Command::decode_entry(entry)?;
        self.applied = index;
        self.ledger.totals.entries += 1;
        self.ledger.totals.entry_bytes += entry.len() as u64;
        commands.into_iter().for_each(|command| self.obey(command));
        Ok(())
    }

    /// The ledger and a summary of the directory, as bytes that are equal on all replicas.
    pub fn beside_index(&self) -> Vec<u8> {
        [format::encode(&self.ledger), format::encode(&self.directory.summary())].concat()
    }

    /// Whether it holds no unfinished work.
    pub fn is_at_rest(&self) -> bool {
        let counts = self.index.read().graph.counts();
        let ledger = &self.ledger;
        counts.fresh + counts.tombstones + ledger.frayed.len() + ledger.mail.backlog() == 0
            && ledger.offers.is_empty()
            && !ledger.reclaim.is_in_round()
            && !ledger.reclaim.is_sweeping()
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Intend { ticket, id, old, new, is_move, overtaken_in } => {
                self.ledger.writes_in_generation += u64::from(!is_move);
                self.ledger.totals.writes += u64::from(!is_move);
                self.ledger.totals.moves += u64::from(is_move);
                self.intend(ticket, id, old, new, is_move, overtaken_in);
            }
            Command::Deliver { from, parcel } => self.deliver(from, parcel),
            Command::Record { from, receipt } => self.record(from, &receipt),
            Command::Wire { vertex, edges } => self.wire(vertex, edges),
            Command::Advance(advance) => self.advance(advance),
            Command::HandOver(stretch) => self.hand_over(stretch),
            Command::Link(plan) => self.link(plan),
            Command::Condemn => self.condemn(),
            Command::Free => self.free(),
            Command::Sweep { shelves } => self.sweep(shelves),
            Command::Adopt(adoptions) => adoptions.into_iter().for_each(|one| self.adopt(one)),
        }
    }

    fn deliver(&mut self, sender: PartitionId, parcel: Parcel) {
        for (number, letter) in self.ledger.mail.inbox(sender).open(parcel) {
            match letter {
                Letter::Put(put) => {
                    let address = self.put(put);
                    self.ledger.mail.inbox(sender).keep_answer(number, address);
                }
                Letter::Drop { address, .. } => self.drop_vertex(address),
                Letter::Supersede { id, address, new, vector } => {
                    self.supersede(address, self.forward_to_settled(id, new, &vector));
                }
                Letter::Forward { id, new, vector } => {
                    self.index.forwards.leave(self.forward_to_settled(id, new, &vector));
                }
                Letter::Confirm { id } => self.confirm(id),
                Letter::TakeOver { stretch, last_version } => {
                    self.take_over(sender, stretch, last_version);
                }
                Letter::Link { from, to } => self.offer(&from, to),
                Letter::Condemn { epoch, slots } => self.begin_sweep(sender, epoch, &slots),
                Letter::Swept { epoch } => self.count_swept(sender, epoch),
            }
        }
        self.events.push(Event::Delivered { from: sender });
    }

    fn post(&mut self, to: PartitionId, letter: Letter) {
        if letter.is_urgent() {
            self.events.push(Event::Posted { to });
        }
        self.ledger.mail.outbox(to).post(letter);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Command>();
        trellis_golden::check::<Ledger>();
        trellis_golden::check::<directory::Summary>();
    }
}
