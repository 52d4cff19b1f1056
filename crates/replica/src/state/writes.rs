//! The steps of a write, at the partition that lists its id and at those that store its vectors.
//!
//! The directory commits an intent, has the new vector put, and only then has the old one dropped,
//! so an overwritten id is never absent. Each step is posted by applying the one before, so a
//! write that has begun finishes under any leader.

use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId, PartitionId, Stage};

use super::{Event, Letter, Listing, Receipt, State};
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
}

impl Intent {
    /// Whether the write is saved once this letter of it has been receipted.
    pub fn is_last_step(&self, letter: &Letter) -> bool {
        !matches!(letter, Letter::Put { replaces: None, .. }) || self.old.is_none()
    }
}

impl State {
    pub(super) fn intend(
        &mut self,
        ticket: Ticket,
        id: u64,
        old: Option<Listing>,
        new: Option<Upsert>,
    ) {
        let old_address = old.map(|old| old.address);
        let (owner, letter) = match (new, old_address) {
            (Some(Upsert { cell, vector, .. }), _) => {
                self.ledger.last_version += 1;
                let owner = self.owner(cell);
                let replaces = old_address.filter(|&old| self.owner(old.cell) == owner);
                (
                    owner,
                    Letter::Put { id, version: self.ledger.last_version, cell, vector, replaces },
                )
            }
            (None, Some(address)) => (self.owner(address.cell), Letter::Drop { id, address }),
            (None, None) => unreachable!("deleting an absent id needs no intent"),
        };
        let intent = Intent { ticket, owner, stage: self.stage(), old, new: None };
        let earlier = self.ledger.intents.insert(id, intent);
        assert!(earlier.is_none(), "an id has one write at a time");
        self.post(owner, letter);
        self.events.push(Event::Intended { ticket, id });
    }

    pub(super) fn record(&mut self, from: PartitionId, receipt: &Receipt) {
        while let Some((letter, answer)) = self.ledger.mail.outbox(from).take_receipted(receipt) {
            let (Letter::Put { id, .. } | Letter::Drop { id, .. }) = letter else { continue };
            let intent = self.ledger.intents.get_mut(&id).expect("a write's letter has an intent");
            if let Letter::Put { version, .. } = letter {
                let address = answer.expect("an answer is kept until it has been recorded");
                intent.new = Some(Listing { address, version });
            }
            match intent.old.filter(|_| !intent.is_last_step(&letter)) {
                Some(Listing { address, .. }) => {
                    self.post(self.owner(address.cell), Letter::Drop { id, address });
                }
                None => {
                    self.directory.replace(id, intent.old, intent.new);
                    self.ledger.intents.remove(&id);
                    self.events.push(Event::Finished { id });
                }
            }
        }
    }

    pub(super) fn put(
        &mut self,
        id: u64,
        version: u64,
        cell: CellId,
        vector: &[u8],
        replaces: Option<Address>,
    ) -> Address {
        assert_eq!(self.owner(cell), self.partition);
        let point = self.layout.space.point_of_stored(vector);
        let address = {
            let mut index = self.index.write();
            let place = index.records.append(id, version, vector);
            index.graph.insert(cell, &point, place)
        };
        self.ledger.totals.inserts += 1;
        self.events.push(Event::Inserted(address));
        if let Some(old) = replaces {
            self.drop_vertex(old);
        }
        address
    }

    pub(super) fn drop_vertex(&mut self, address: Address) {
        let was_live = self.index.write().graph.tombstone(address);
        assert!(was_live, "the directory lists only live vertices");
        self.ledger.frayed.remove(&address);
        self.ledger.totals.deletes += 1;
        self.ledger.totals.edits += 1;
    }
}
