//! The steps of a write, at the partition that lists its id and at those that store its vectors.
//!
//! The directory commits an intent, has the new vector put, and only then has the old one dropped,
//! so an overwritten id is never absent. Until the old one is gone from every replica the new one
//! is *provisional*, so no search returns the old after another has returned the new. Each step is
//! posted by applying the receipt for the one before, so a write finishes under any leader.
//!
//! An upsert that stands for others, which it overtook in the directory's queue, also has a forward
//! left in each of their partitions. Searches then find the id just as if those had been stored
//! and overwritten.

use std::collections::BTreeSet;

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
    /// The old vertex's partition, if that is not the new one's and so needs a letter of its own.
    /// This and `overtaken_in` are cleared when only the `Confirm` is left.
    drops_in: Option<PartitionId>,
    /// The partitions that are sent a `Forward`, at the same time as the old vertex's letter.
    overtaken_in: BTreeSet<PartitionId>,
    /// How many letters of the present step still lack a recorded receipt.
    unreceipted: u32,
    /// It overwrites a vector, whether stored or overtaken, and so ends with a `Confirm`. A move
    /// does not: whichever copy a search returns, the vector is the same.
    confirms: bool,
    pub is_delete: bool,
}

impl Intent {
    /// The partitions that it has yet to finish with.
    pub fn needs(&self) -> impl Iterator<Item = PartitionId> {
        self.drops_in.into_iter().chain([self.owner]).chain(self.overtaken_in.iter().copied())
    }

    /// Whether the write is saved once this letter of it has been receipted.
    pub fn is_last_step(&self, letter: &Letter) -> bool {
        match letter {
            Letter::Put(_) => self.drops_in.is_none() && !self.confirms,
            Letter::Confirm { .. } => true,
            _ => !self.confirms,
        }
    }

    /// The letters of the next step, with their destinations. `letter` is one of the step before.
    fn step_after(&mut self, id: u64, letter: Letter) -> Vec<(PartitionId, Letter)> {
        let mut step = Vec::new();
        if let (Letter::Put(Put { vector, .. }), Some(new)) = (letter, self.new) {
            let forward = |&to| (to, Letter::Forward { id, new, vector: vector.clone() });
            step.extend(self.overtaken_in.iter().map(forward));
            if let Some((to, Listing { address, .. })) = self.drops_in.zip(self.old) {
                let vector = if self.confirms { vector } else { Bytes::new() };
                step.push((to, Letter::Supersede { id, address, new, vector }));
            }
        }
        if step.is_empty() {
            (self.drops_in, self.overtaken_in) = Default::default();
            step.push((self.owner, Letter::Confirm { id }));
        }
        step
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
        mut overtaken_in: BTreeSet<PartitionId>,
    ) {
        let replaces = old.map(|old| old.address);
        let is_provisional = old.is_some() && new.is_some() && !is_move;
        let is_delete = new.is_none();
        let (owner, letter) = match (new, replaces) {
            (Some(Upsert { cell, vector, .. }), _) => {
                self.ledger.last_version += 1;
                let version = self.ledger.last_version;
                let put = Put { id, version, cell, vector, replaces, is_provisional };
                (self.owner(cell), Letter::Put(put))
            }
            (None, Some(address)) => (self.owner(address.cell), Letter::Drop { id, address }),
            (None, None) => unreachable!("deleting an absent id needs no intent"),
        };
        let old_owner = replaces.map(|old| self.owner(old.cell));
        // Dropping the old vertex leaves a forward in its partition anyway.
        overtaken_in.retain(|&partition| Some(partition) != old_owner);
        let intent = Intent {
            ticket,
            owner,
            stage: self.stage(),
            old,
            new: None,
            drops_in: old_owner.filter(|&old_owner| old_owner != owner),
            confirms: is_provisional || !overtaken_in.is_empty(),
            overtaken_in,
            unreceipted: 1,
            is_delete,
        };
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
            intent.unreceipted -= 1;
            if intent.is_last_step(&letter) {
                self.directory.replace(id, intent.old, intent.new);
                self.ledger.intents.remove(&id);
                self.events.push(Event::Finished { id });
            } else if intent.unreceipted == 0 {
                let step = intent.step_after(id, letter);
                intent.unreceipted = step.len() as u32;
                step.into_iter().for_each(|(to, letter)| self.post(to, letter));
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

    /// A forward to a vertex that has settled, and which every replica that answers therefore has.
    /// `vector` is empty for a move.
    pub(super) fn forward_to_settled(&self, id: u64, new: Listing, vector: &[u8]) -> Forward {
        let point = (!vector.is_empty()).then(|| self.layout.space.point_of_stored(vector).into());
        Forward { id, version: new.version, point, to: new.address, there_by: 0 }
    }

    pub(super) fn confirm(&mut self, id: u64) {
        self.ledger.provisional.remove(&id);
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
