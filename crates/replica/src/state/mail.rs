//! Mail: the only way in which one partition changes another.
//!
//! A letter is posted by applying a command, so it is as durable as the change that called for it.
//! Letters from one partition to another are numbered, and the destination applies each exactly
//! once and in order, however often leaders on either side change or repeat themselves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_graph::Neighbour;
use trellis_types::{Address, CellId, PartitionId};

use super::{Listing, Stretch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Letter {
    /// Store this vector, and answer with its address.
    Put(Put),
    /// Make a tombstone of this id's vertex.
    Drop { id: u64, address: Address },
    /// No search can return this id's old vector any more, so let them return the new.
    /// It is also the last step of an insert that sent `Forward`s, and then changes nothing.
    Confirm { id: u64 },
    /// Your share of these ids is yours from now on. No write of one has had a later version.
    TakeOver { stretch: Stretch, last_version: u64 },
    /// Give each of your vertices `from` an edge back to my vertex `to`.
    Link { from: Vec<Neighbour>, to: Address },
    /// I want these slots (ascending) back: remove your edges to them, and make no more.
    Condemn { epoch: u64, slots: Arc<[Address]> },
    /// I have no edge to the slots that you condemned in this epoch.
    Swept { epoch: u64 },
    /// As `Drop`, for an overwrite or a move. Searches that are under way are told where the id has gone.
    /// A move leaves the vector empty.
    Supersede { id: u64, address: Address, new: Listing, vector: Bytes },
    /// An upsert of this id into your cells was overtaken, and so never stored. Tell searches
    /// where the id is, as you would have on dropping that vector.
    Forward { id: u64, new: Listing, vector: Bytes },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Put {
    pub id: u64,
    pub version: u64,
    pub cell: CellId,
    pub vector: Bytes,
    /// The id's old vertex, if it has one. If that is in the same partition, it is dropped at once.
    pub replaces: Option<Address>,
    /// Searches must not return the vector until it is confirmed.
    pub is_provisional: bool,
}

impl Letter {
    /// The id whose write it is a step of.
    pub fn id(&self) -> Option<u64> {
        match *self {
            Self::Put(Put { id, .. })
            | Self::Drop { id, .. }
            | Self::Supersede { id, .. }
            | Self::Forward { id, .. }
            | Self::Confirm { id } => Some(id),
            _ => None,
        }
    }

    /// Whether a client is waiting for it.
    pub fn is_urgent(&self) -> bool {
        self.id().is_some() || matches!(self, Self::TakeOver { .. })
    }

    /// About how large it is once encoded.
    pub fn bytes(&self) -> usize {
        24 + match self {
            Self::Put(Put { vector, .. })
            | Self::Supersede { vector, .. }
            | Self::Forward { vector, .. } => vector.len(),
            Self::TakeOver { stretch, .. } => size_of_val(stretch.listings.as_slice()),
            Self::Link { from, .. } => size_of_val(from.as_slice()),
            Self::Condemn { slots, .. } => size_of_val::<[Address]>(slots),
            Self::Drop { .. } | Self::Confirm { .. } | Self::Swept { .. } => 0,
        }
    }
}

/// Consecutive letters from one outbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// The number of the first letter.
    pub first: u64,
    pub letters: Vec<Letter>,
    /// The source has recorded the answers to all letters before this one.
    pub recorded: u64,
}

impl Parcel {
    /// Leaves only the letters from number `next` on: none, if some before them are missing.
    pub fn skip_to(&mut self, next: u64) {
        let known = next.checked_sub(self.first).map_or(usize::MAX, |known| known as usize);
        self.letters.drain(..known.min(self.letters.len()));
        self.first = next;
    }
}

/// Proof that every letter before number `next` has taken effect, for all searches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub next: u64,
    /// Where each `Put` went, by the number of its letter, ascending.
    pub answers: Vec<(u64, Address)>,
}

impl Receipt {
    pub fn answer(&self, number: u64) -> Option<Address> {
        let found = self.answers.binary_search_by_key(&number, |&(number, _)| number);
        found.ok().map(|at| self.answers[at].1)
    }
}

/// The letters to one destination whose receipt has not been recorded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    first: u64,
    letters: VecDeque<Letter>,
    /// One past the number of the last urgent letter.
    urgent_end: u64,
    urgent_count: usize,
}

impl Outbox {
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next letter will get.
    pub fn end(&self) -> u64 {
        self.first + self.letters.len() as u64
    }

    pub fn len(&self) -> usize {
        self.letters.len()
    }

    pub fn urgent_count(&self) -> usize {
        self.urgent_count
    }

    pub fn has_urgent_from(&self, number: u64) -> bool {
        number < self.urgent_end
    }

    pub fn letters_from(&self, number: u64) -> impl Iterator<Item = &Letter> {
        let skipped = number.saturating_sub(self.first) as usize;
        self.letters.range(skipped.min(self.letters.len())..)
    }

    pub fn post(&mut self, letter: Letter) {
        if letter.is_urgent() {
            self.urgent_end = self.end() + 1;
            self.urgent_count += 1;
        }
        self.letters.push_back(letter);
    }

    /// Removes the first letter if `receipt` covers it, and returns it with its answer.
    pub fn take_receipted(&mut self, receipt: &Receipt) -> Option<(Letter, Option<Address>)> {
        if self.first >= receipt.next {
            return None;
        }
        let letter = self.letters.pop_front()?;
        let answer = receipt.answer(self.first);
        self.first += 1;
        self.urgent_count -= usize::from(letter.is_urgent());
        Some((letter, answer))
    }
}

/// How far one source's letters have been applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    next: u64,
    /// Kept until the source has recorded them, since any receipt may be lost.
    answers: VecDeque<(u64, Address)>,
}

impl Inbox {
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Counts the new letters of `parcel` as applied, and returns them with their numbers.
    pub fn open(&mut self, mut parcel: Parcel) -> impl Iterator<Item = (u64, Letter)> + use<> {
        let recorded = self.answers.partition_point(|&(number, _)| number < parcel.recorded);
        self.answers.drain(..recorded);
        parcel.skip_to(self.next);
        self.next += parcel.letters.len() as u64;
        (parcel.first..).zip(parcel.letters)
    }

    pub fn keep_answer(&mut self, number: u64, address: Address) {
        self.answers.push_back((number, address));
    }

    pub fn receipt(&self, next: u64) -> Receipt {
        assert!(next <= self.next, "a receipt is only for letters that have been applied");
        let answers = self.answers.iter().copied().take_while(|&(number, _)| number < next);
        Receipt { next, answers: answers.collect() }
    }
}

/// One partition's boxes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub outboxes: BTreeMap<PartitionId, Outbox>,
    pub inboxes: BTreeMap<PartitionId, Inbox>,
}

impl Mail {
    pub fn outbox(&mut self, to: PartitionId) -> &mut Outbox {
        self.outboxes.entry(to).or_default()
    }

    pub fn inbox(&mut self, from: PartitionId) -> &mut Inbox {
        self.inboxes.entry(from).or_default()
    }

    /// The number of the next letter that is expected from `from`.
    pub fn expected(&self, from: PartitionId) -> u64 {
        self.inboxes.get(&from).map_or(0, Inbox::next)
    }

    /// How many letters wait for a receipt.
    pub fn backlog(&self) -> usize {
        self.outboxes.values().map(Outbox::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(numbers: std::ops::Range<u64>, recorded: u64) -> Parcel {
        let first = numbers.start;
        Parcel { first, letters: numbers.map(|epoch| Letter::Swept { epoch }).collect(), recorded }
    }

    fn opened(inbox: &mut Inbox, parcel: Parcel) -> Vec<u64> {
        let checked = |(number, letter)| {
            assert_eq!(letter, Letter::Swept { epoch: number });
            number
        };
        inbox.open(parcel).map(checked).collect()
    }

    #[test]
    fn letters_are_opened_once_and_in_order() {
        let mut inbox = Inbox::default();
        assert_eq!(opened(&mut inbox, parcel(0..2, 0)), [0, 1]);
        assert!(opened(&mut inbox, parcel(0..2, 0)).is_empty(), "a repeat");
        assert!(opened(&mut inbox, parcel(3..5, 0)).is_empty(), "a gap");
        assert_eq!(opened(&mut inbox, parcel(1..5, 0)), [2, 3, 4]);
    }

    #[test]
    fn an_answer_is_repeated_until_the_source_has_recorded_it() {
        let address = Address { cell: CellId(1), slot: 7 };
        let mut inbox = Inbox::default();
        opened(&mut inbox, parcel(0..1, 0));
        inbox.keep_answer(0, address);
        opened(&mut inbox, parcel(1..2, 0));
        assert_eq!(inbox.receipt(2).answer(0), Some(address));
        opened(&mut inbox, parcel(2..3, 1));
        assert_eq!(inbox.receipt(3).answer(0), None);
    }
}
