//! A server's replicas, and which of them a turn must poll.
//!
//! Writes bring hundreds of turns a second, and most of a server's replicas have no part in any one of them.
//! So a replica is polled only if it may have changed, if it has asked for this turn, or if a round has passed.

use std::collections::BTreeMap;
use std::ops::Deref;

use trellis_consensus::Groups;
use trellis_types::{Moment, PartitionId};

use crate::context::{ROUND, WriteContext};
use crate::replica::Replica;

/// They can be read as a map. Whatever takes one to change it has it polled in the next turn.
#[derive(Default)]
pub(super) struct Replicas {
    all: BTreeMap<PartitionId, Replica>,
    /// All that a turn needs to know of a replica that it does not poll, in a few cache lines for all.
    agenda: BTreeMap<PartitionId, Item>,
}

#[derive(Default)]
struct Item {
    /// When the replica is next polled, if there is a turn, and when it wants there to be one.
    due: Moment,
    wake: Moment,
    backlog: Backlog,
    holds_acks: bool,
    polls: u64,
}

/// What one replica, or all of them, have yet to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub unlinked: usize,
    /// The entries that checkpoints can save, and have yet to.
    pub unsaved_bytes: u64,
    pub is_saving: bool,
}

impl Deref for Replicas {
    type Target = BTreeMap<PartitionId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Replicas {
    pub fn insert(&mut self, partition: PartitionId, replica: Replica) {
        self.all.insert(partition, replica);
        self.agenda.insert(partition, Item::default());
    }

    pub fn remove(&mut self, partition: &PartitionId) -> Option<Replica> {
        self.agenda.remove(partition);
        self.all.remove(partition)
    }

    pub fn get_mut(&mut self, partition: &PartitionId) -> Option<&mut Replica> {
        self.agenda.get_mut(partition)?.due = Moment::ZERO;
        self.all.get_mut(partition)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.poll_all_soon();
        self.all.values_mut()
    }

    /// Call this when something has changed on which any of them may act.
    pub fn poll_all_soon(&mut self) {
        self.agenda.values_mut().for_each(|item| item.due = Moment::ZERO);
    }

    pub fn polls_of(&self, partition: PartitionId) -> u64 {
        self.agenda.get(&partition).map_or(0, |item| item.polls)
    }

    pub fn may_hold_acks(&self) -> impl Iterator<Item = PartitionId> {
        let may = |item: &Item| item.holds_acks || item.due == Moment::ZERO;
        self.agenda.iter().filter(move |(_, item)| may(item)).map(|(&id, _)| id)
    }

    pub fn backlog(&mut self, cx: &WriteContext) -> Backlog {
        let mut sum = Backlog::default();
        for (id, Item { due, backlog, .. }) in &mut self.agenda {
            if *due <= cx.now {
                *backlog = Backlog::of(&self.all[id], cx);
            }
            sum.unlinked += backlog.unlinked;
            sum.unsaved_bytes += backlog.unsaved_bytes;
            sum.is_saving |= backlog.is_saving;
        }
        sum
    }

    pub fn poll(&mut self, cx: &mut WriteContext, groups: &mut Groups) {
        for (id, item) in &mut self.agenda {
            if item.due <= cx.now {
                let replica = self.all.get_mut(id).expect("both have the same partitions");
                item.wake = cx.wake_asked_by(|cx| replica.poll(cx, groups));
                item.due = item.wake.min(cx.now + ROUND);
                item.backlog = Backlog::of(replica, cx);
                item.holds_acks = replica.long_vectors.released_to() < u64::MAX;
                item.polls += 1;
            } else {
                cx.wake_at(item.wake);
            }
        }
    }
}

impl Backlog {
    fn of(Replica { leader, saver, state, .. }: &Replica, cx: &WriteContext) -> Self {
        let is_savable = !cx.unsavable.contains(&state.partition);
        Self {
            unlinked: leader.as_ref().map_or(0, |leader| leader.linking_backlog()),
            unsaved_bytes: if is_savable { saver.unsaved_entry_bytes(state) } else { 0 },
            is_saving: !saver.is_idle(),
        }
    }
}
