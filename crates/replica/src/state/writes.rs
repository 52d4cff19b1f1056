//! The steps of a write, at the partition that lists its id and at those that store its vectors.
//!
//! The directory commits an intent, has the new vector put, and only then has the old one dropped,
//! so an overwritten id is never absent. Until the old one is gone from every replica the new one
//! is *provisional*, so no search returns the old after another has returned the new. Each step is
//! posted by applying the receipt for the one before, so a write finishes under any leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_store::{Forward, Provisional};
use trellis_types::{Address, PartitionId, Stage};
use trellis_vector::fingerprint;

use super::{Event, Letter, Listing, Put, Receipt, State};
use crate::message::{Ticket, Upsert};

/// A write that has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// Whom to tell. It is replicated so that a new leader can.
    pub ticket: Ticket,
    /// The partition of the new vector, or of the old one if there is no new.
    pub owner: PartitionId,
    /// The partition's stage when the write began.
    pub stage: Stage,
    /// The id's listing before the write, and after as much of it as has been recorded.
    old: Option<Listing>,
    new: Option<Listing>,
    /// The old vertex is in another partition than the new, and so needs a letter of its own.
    drops_apart: bool,
    /// It is an overwrite. A move is not: whichever copy a search returns, the vector is the same.
    confirms: bool,
    pub is_delete: bool,
}

impl Intent {
    /// The partitions that it changes.
    pub fn needs(&self, state: &State) -> impl Iterator<Item = PartitionId> + use<> {
        let of_old = self.old.map(|old| state.owner(old.address.cell));
        of_old.into_iter().chain([self.owner])
    }

    /// Whether the write is saved once this letter of it has been receipted.
    pub fn is_last_step(&self, letter: &Letter) -> bool {
        match letter {
            Letter::Put(_) => !self.drops_apart && !self.confirms,
            Letter::Confirm { .. } => true,
            _ => !self.confirms,
        }
    }

    fn step_after(&self, id: u64, letter: Letter) -> Option<Letter> {
        if self.is_last_step(&letter) {
            return None;
        }
        Some(match (letter, self.old.map(|old| old.address).zip(self.new)) {
            (Letter::Put(Put { vector, .. }), Some((address, new))) if self.drops_apart => {
                let vector = if self.confirms { vector } else { Bytes::new() };
                Letter::Supersede { id, address, new, vector }
            }
            _ => Letter::Confirm { id },
        })
    }
}

impl State {
    /// At the directory: begins a write, by posting its first letter.
    pub(super) fn intend(
        &mut self,
        ticket: Ticket,
        id: u64,
        old: Option<Listing>,
        new: Option<Upsert>,
        is_move: bool,
    ) {
        let replaces = old.map(|old| old.address);
        let confirms = old.is_some() && new.is_some() && !is_move;
        let is_delete = new.is_none();
        let (owner, letter) = match (new, replaces) {
            (Some(Upsert { cell, vector, .. }), _) => {
                self.ledger.last_version += 1;
                let version = self.ledger.last_version;
                let put = Put { id, version, cell, vector, replaces, is_provisional: confirms };
                (self.owner(cell), Letter::Put(put))
            }
            (None, Some(address)) => (self.owner(address.cell), Letter::Drop { id, address }),
            (None, None) => unreachable!("deleting an absent id needs no intent"),
        };
        let drops_apart = replaces.is_some_and(|old| self.owner(old.cell) != owner);
        let stage = self.stage();
        let intent =
            Intent { ticket, owner, stage, old, new: None, drops_apart, confirms, is_delete };
        let earlier = self.ledger.intents.insert(id, intent);
        assert!(earlier.is_none(), "an id has one write at a time");
        self.post(owner, letter);
        self.events.push(Event::Intended { ticket, id });
    }

    /// At the directory: takes each write whose letter was receipted a step further, or ends it.
    pub(super) fn record(&mut self, from: PartitionId, receipt: &Receipt) {
        while let Some((letter, answer)) = self.ledger.mail.outbox(from).take_receipted(receipt) {
            self.ledger.handover.unreceipted -=
                usize::from(matches!(letter, Letter::TakeOver { .. }));
            let Some(id) = letter.id() else { continue };
            let intent = self.ledger.intents.get_mut(&id).expect("a write's letter has an intent");
            if let Letter::Put(Put { version, .. }) = letter {
                let address = answer.expect("an answer is kept until it has been recorded");
                intent.new = Some(Listing { address, version });
            }
            let owner = intent.owner;
            match intent.step_after(id, letter) {
                Some(next @ Letter::Supersede { address, .. }) => {
                    self.post(self.owner(address.cell), next);
                }
                Some(next) => self.post(owner, next),
                None => {
                    self.directory.replace(id, intent.old, intent.new);
                    self.ledger.intents.remove(&id);
                    self.events.push(Event::Finished { id });
                }
            }
        }
    }

    /// At the home cell's partition: stores the vector, as a fresh vertex.
    pub(super) fn put(&mut self, put: Put) -> Address {
        let Put { id, version, cell, vector, replaces, is_provisional } = put;
        assert_eq!(self.owner(cell), self.partition);
        let point = self.layout.space.point_of_stored(&vector);
        if let Some(replaces) = replaces.filter(|_| is_provisional) {
            let mark = Provisional { version, fingerprint: fingerprint(&point), replaces };
            self.ledger.provisional.insert(id, mark);
            self.index.set_provisional(id, Some(mark));
        }
        let address = {
            let mut index = self.index.write();
            let place = index.records.append(id, version, &vector);
            index.graph.insert(cell, &point, place)
        };
        self.ledger.totals.inserts += 1;
        self.events.push(Event::Inserted(address));
        if let Some(old) = replaces.filter(|old| self.owner(old.cell) == self.partition) {
            let (point, there_by) = (is_provisional.then(|| point.into()), self.applied);
            self.supersede(old, Forward { id, version, point, to: address, there_by });
        }
        address
    }

    /// The forward comes first, so that a search which meets the tombstone is sure to find it.
    pub(super) fn supersede(&mut self, old: Address, forward: Forward) {
        self.index.forwards.leave(forward);
        self.drop_vertex(old);
    }

    pub(super) fn confirm(&mut self, id: u64) {
        self.ledger.provisional.remove(&id).expect("only a provisional vertex is confirmed");
        self.index.set_provisional(id, None);
    }

    pub(super) fn drop_vertex(&mut self, address: Address) {
        let mut index = self.index.write();
        assert!(index.graph.tombstone(address), "the directory lists only live vertices");
        index.last_drop = self.applied;
        self.ledger.frayed.remove(&address);
        self.ledger.totals.deletes += 1;
        self.ledger.totals.edits += 1;
    }
}
