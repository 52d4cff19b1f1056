//! What a partition remembers of revivals, which may take its log back to an earlier point.
//!
//! Other partitions may have acted on the entries that were lost. They then list vectors that are
//! gone, store vectors that no directory lists, and expect outbox messages under numbers that would
//! be used again. No further write is safe, so the whole collection is **sealed**: none of its
//! partitions takes a write again. `leader::custodian` finds out whether that is needed.
//!
//! Writes that were under way, or that a survivor missed, leave vectors that no get returns. So a
//! sealed partition is not searched until it has been *tidied* of those.
//!
//! A survivor may also have missed reassignments, which the layout takes for done. Its vectors are then
//! *misplaced*: they are in cells that no router names as their homes. Searches look through such a
//! partition until its leader has reassigned them, which in a sealed collection is never.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_store::LogPosition;
use trellis_types::format::Since;
use trellis_types::{Address, LayoutVersion, PartitionId, Phase};

use super::{LogPoint, PartitionState};
use crate::Family;

/// How many low bits of a [`LogPosition`] are the entry's index. The rest count revivals.
const INDEX_BITS: u32 = 48;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revivals {
    /// The last revival that is known to have lost nothing on which another partition had acted.
    pub harmless: u32,
    pub seal: Option<Seal>,
    /// Among how many directories the ids were divided when it was last tidied. Zero until then.
    pub tidied_shares: usize,
    /// The partitions that may have misplaced vectors, each with the first generation whose
    /// reassignments it may lack. Only a sealed partition lists others than itself.
    pub misplaced: BTreeMap<PartitionId, u32>,
    /// Set while the graphs of the points' other vectors may differ from this one: among how many directories
    /// the ids were divided at the revival.
    #[serde(with = "Since::<10>")]
    pub unmatched: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// The partition may have lost entries itself, so its directory may lack ids that exist.
    pub is_behind: bool,
    /// The partition lost all of its replicas, and was founded again with at most the records [rescued](crate::rescue) from the last.
    pub is_lost: bool,
}

/// How far one partition has got with another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    /// How many of the other's outbox messages it has applied.
    received: u64,
    /// For how many of its own messages it has recorded the other's ack.
    acked: u64,
    /// For how many of the other's messages it can no longer repeat its answer.
    forgotten: u64,
    /// The entries of the other's log from which those messages and acks followed.
    seen: Vec<LogPoint>,
    pub layout_version: LayoutVersion,
    pub is_sealed: bool,
}

impl PartitionState {
    pub fn is_sealed(&self) -> bool {
        self.protocol.revivals.seal.is_some()
    }

    pub fn is_lost(&self) -> bool {
        self.protocol.revivals.seal.is_some_and(|seal| seal.is_lost)
    }

    pub fn is_unmatched(&self) -> bool {
        self.protocol.revivals.unmatched.is_some()
    }

    /// Whether searches must keep out, given how often the partition's group has been revived. They
    /// keep out of a lost partition for good, so that those that need it are partial.
    pub fn may_contradict_gets(&self, revivals: u32) -> bool {
        let Revivals { harmless, seal, tidied_shares, .. } = self.protocol.revivals;
        let lags_head = self.is_unmatched() && matches!(self.layout.family, Family::Sibling(..));
        match seal {
            Some(_) => tidied_shares == 0 || self.is_lost(),
            None => revivals > harmless || lags_head,
        }
    }

    /// How far the log has been applied, as searches compare it. Replicas with equal states give the
    /// same answer, since entries without commands do not count.
    ///
    /// A revival may shorten the log, but must not take this back. So it counts the revivals too,
    /// and a sealed partition, which has every vertex that it will ever have, is past all entries.
    pub fn log_position(&self) -> LogPosition {
        self.position_of(self.protocol.epochs.point_at(self.applied).map(|point| point.index))
    }

    /// The position of the entry that is being applied.
    pub(super) fn entry_position(&self) -> LogPosition {
        self.position_of(self.protocol.epochs.point_at(self.applied).map(|_| self.applied))
    }

    /// `None` stands for the entries before the first epoch, which are older than any search.
    fn position_of(&self, index: Option<u64>) -> LogPosition {
        let revivals = u64::from(self.protocol.revivals.harmless) << INDEX_BITS;
        let index = if self.is_sealed() { u64::MAX } else { revivals | index.unwrap_or(0) };
        LogPosition { partition: self.partition, index }
    }

    pub fn position_with(&self, other: PartitionId) -> Position {
        let mailboxes = &self.protocol.mailboxes;
        Position {
            received: mailboxes.expected(other),
            acked: mailboxes.outboxes.get(&other).map_or(0, |outbox| outbox.first()),
            forgotten: mailboxes.inboxes.get(&other).map_or(0, |inbox| inbox.forgotten()),
            seen: self.protocol.epochs.seen_of(other),
            layout_version: self.layout_version(),
            is_sealed: self.is_sealed(),
        }
    }

    /// Whether `other` has had messages or acks from this partition that its log does not explain, or
    /// was told to forget an answer that this log has not recorded.
    pub fn is_behind(&self, other: PartitionId, position: &Position) -> bool {
        let mailboxes = &self.protocol.mailboxes;
        let outbox = mailboxes.outboxes.get(&other);
        let sent = outbox.map_or(0, |outbox| outbox.end());
        let unanswered = outbox.and_then(|outbox| outbox.first_to_answer());
        position.received > sent
            || unanswered.is_some_and(|number| number < position.forgotten)
            || position.acked > mailboxes.expected(other)
            || position.seen.iter().any(|&point| !self.protocol.epochs.has(point))
    }

    /// Whether the collection has gone on from a layout version that this log has not finished.
    pub fn is_behind_layout(&self) -> bool {
        let (own, agreed) = (self.layout_version(), self.layout.version);
        let former = self.layout.former.as_ref();
        let is_new = former
            .is_some_and(|f| !self.layout.partitions[..f.partitions].contains(&self.partition));
        match agreed.phase {
            _ if own >= agreed => false,
            // No log records the phase `Preparing`.
            Phase::Preparing | Phase::Announced => {
                !(is_new || own.is_stable() && own.generation + 1 == agreed.generation)
            }
            Phase::Reassigning => own.next() < agreed || self.next_to_hand_over().is_some(),
            Phase::Switched | Phase::Stable => own.next() < agreed,
        }
    }

    /// The first generation whose reassignments a partition may lack, if it is known to be in doubt.
    pub fn misplaced_since(&self, partition: PartitionId) -> Option<u32> {
        self.protocol.revivals.misplaced.get(&partition).copied()
    }

    pub(super) fn note_misplaced(&mut self, partition: PartitionId, since: u32) {
        let misplaced = &mut self.protocol.revivals.misplaced;
        misplaced.entry(partition).and_modify(|known| *known = since.min(*known)).or_insert(since);
        self.index.write().misplaced = misplaced.clone();
    }

    pub(super) fn finish_placing(&mut self) {
        self.protocol.revivals.misplaced.remove(&self.partition);
        self.index.write().misplaced.remove(&self.partition);
    }

    /// The lost leader may have reported any later layout version as finished. The metadata may act on
    /// that even after the revival, so the present layout is no guide.
    fn doubt_reassignments(&mut self) {
        let version = self.layout_version();
        self.note_misplaced(self.partition, version.generation + u32::from(version.is_stable()));
    }

    pub(super) fn resume(&mut self, revivals: u32) {
        self.protocol.revivals.harmless = revivals;
        self.doubt_reassignments();
    }

    pub(super) fn seal(&mut self, seal: Seal) {
        if seal.is_behind && !seal.is_lost {
            self.doubt_reassignments();
        }
        self.protocol.revivals.seal.get_or_insert(seal);
        self.index.set_withheld(self.may_contradict_gets(0));
    }

    pub(super) fn discard(&mut self, addresses: Vec<Address>) {
        for address in addresses {
            // An earlier leader may have discarded it. A sealed partition fills no slot again.
            if self.index.read().locate(address).is_some() {
                self.remove_vertex(address);
            }
        }
    }

    pub(super) fn finish_tidying(&mut self, shares: usize) {
        self.protocol.revivals.tidied_shares = shares;
        // Every partition is sealed by now, so none lets a search see the old vectors of these.
        for id in Vec::from_iter(self.protocol.provisional.keys().copied()) {
            self.confirm(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_graph::Graph;
    use trellis_graph::Router;
    use trellis_store::{SharedIndex, VectorIndex};
    use trellis_types::{CellId, CollectionId, Datatype, Metric, Schema};
    use trellis_vector::Space;

    use super::*;
    use crate::WriteLayout;
    use crate::state::{OutboxBatch, OutboxMessage, PartitionCommand, Put};

    const REVIVED: PartitionId = PartitionId(1);
    const HOME: PartitionId = PartitionId(2);

    impl PartitionState {
        pub fn empty(partition: PartitionId) -> Self {
            let schema = Schema { dim: 1, metric: Metric::L2, datatype: Datatype::F32 };
            let space = Arc::new(Space::new(schema));
            let layout = Arc::new(WriteLayout {
                family: Default::default(),
                fields: Default::default(),
                collection: CollectionId(1),
                router: Arc::new(Router::train(1, &space.point(&[1.0]), 1)),
                first_space: space.clone(),
                late_frame: None,
                space,
                owners: vec![HOME],
                partitions: vec![REVIVED, HOME],
                first_partitions: 2,
                version: LayoutVersion::default(),
                former: None,
            });
            let graph = Graph::new(1, *Graph::DEGREES.start());
            let index = Arc::new(SharedIndex::new(VectorIndex::new(schema, graph)));
            let (directory, protocol, events) = Default::default();
            Self {
                partition,
                layout,
                index,
                directory,
                protocol,
                applied: 0,
                events,
                prepared: Default::default(),
            }
        }
    }

    #[test]
    fn a_log_that_a_revival_has_shortened_is_past_all_that_searches_read_before() {
        let position_after = |index, command: PartitionCommand| {
            let (mut state, mut entry) = (PartitionState::empty(REVIVED), Vec::new());
            [PartitionCommand::BeginEpoch(1), command].iter().for_each(|c| c.encode(&mut entry));
            state.apply(index, &entry).unwrap();
            state.index.applied()
        };
        let lost = position_after(1000, PartitionCommand::Placed);
        let seal = Seal { is_behind: true, is_lost: false };
        assert!(position_after(5, PartitionCommand::Placed) < lost);
        assert!(position_after(5, PartitionCommand::Resume { revivals: 1 }) > lost);
        assert!(position_after(5, PartitionCommand::Seal(seal)) > lost);
    }

    #[test]
    fn a_log_that_has_every_message_is_behind_if_it_needs_a_forgotten_answer() {
        let (mut revived, mut home) = (PartitionState::empty(REVIVED), PartitionState::empty(HOME));
        let (cell, vector) = (CellId(0), Default::default());
        let put = Put {
            id: 7.into(),
            version: 1,
            cell,
            vector,
            replaces: None,
            is_provisional: false,
            payload: Default::default(),
        };
        let messages = [OutboxMessage::Put(put), OutboxMessage::Swept { epoch: 0 }];
        messages.iter().for_each(|message| revived.enqueue(HOME, message.clone()));
        // The second batch is from a leader that has recorded the answer to the first.
        for (number, message) in (0..).zip(messages) {
            let messages = vec![message];
            let batch = OutboxBatch { first: number, messages, recorded: number, follows: None };
            let inbox = home.protocol.mailboxes.inbox(REVIVED);
            assert_eq!(inbox.open(batch).count(), 1);
            if number == 0 {
                inbox.keep_answer(number, Address { cell, slot: 0 });
            }
            assert_eq!(revived.is_behind(HOME, &home.position_with(REVIVED)), number == 1);
        }
    }
}
