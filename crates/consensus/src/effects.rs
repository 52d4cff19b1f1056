//! Collects the outputs, messages and log records of all groups, so that they can be sent in few
//! packets and written in one batch.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::{Moment, ServerId};

use crate::GroupId;
use crate::group::MAX_HELD_MESSAGES;
use crate::log::LogBatcher;
use crate::output::{GroupEvent, Output};
use crate::wire::{GroupEnvelope, GroupMessage};

pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    /// When this server last found that its clock had stood still. A grant that it asked for by then
    /// may have run out unnoticed.
    pub clock_stopped_at: Option<Moment>,
    pub log: LogBatcher,
    /// The messages for each server. They are sent after everything that is in `outputs`.
    pub outbox: BTreeMap<ServerId, Vec<GroupEnvelope>>,
    /// Messages that are held back, each with the position that must be notarised first, or the batch
    /// that must be synced. A replica may address one to itself.
    unnotarised: VecDeque<(u64, GroupEnvelope)>,
    unsynced: VecDeque<(u64, GroupEnvelope)>,
}

/// Adds a message to a queue. If that is full it loses its oldest, as the network might.
fn hold(queue: &mut VecDeque<(u64, GroupEnvelope)>, until: u64, envelope: GroupEnvelope) {
    if queue.len() == MAX_HELD_MESSAGES {
        queue.pop_front();
    }
    queue.push_back((until, envelope));
}

impl Effects {
    pub fn new(log: LogBatcher) -> Self {
        let (outputs, outbox, unnotarised, unsynced) = Default::default();
        Self { outputs, clock_stopped_at: None, log, outbox, unnotarised, unsynced }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    /// Tells the host of an event in a group.
    pub fn tell(&mut self, group: GroupId, event: GroupEvent) {
        self.emit(Output::Group(group, event));
    }

    pub fn send(&mut self, envelope: GroupEnvelope) {
        self.outbox.entry(envelope.to.server).or_default().push(envelope);
    }

    /// Sends a message once all that the log has synced so far is notarised.
    pub fn send_once_notarised(&mut self, envelope: GroupEnvelope) {
        hold(&mut self.unnotarised, self.log.synced_position(), envelope);
    }

    pub fn send_once_synced(&mut self, batch: u64, envelope: GroupEnvelope) {
        hold(&mut self.unsynced, batch, envelope);
    }

    /// The furthest position that a message is waiting to have notarised.
    pub fn wanted_position(&self) -> Option<u64> {
        self.unnotarised.back().map(|&(position, _)| position)
    }

    /// Whether a vote in `group` is waiting to be notarised.
    pub fn holds_vote(&self, group: GroupId) -> bool {
        let mut held = self.unnotarised.iter().map(|(_, envelope)| envelope);
        held.any(|held| held.group == group && matches!(held.message, GroupMessage::Vote(_)))
    }

    /// The next message that need be held back no longer.
    pub fn release(&mut self, notarised: u64) -> Option<GroupEnvelope> {
        let released = (self.unnotarised.pop_front_if(|(position, _)| *position <= notarised))
            .or_else(|| self.unsynced.pop_front_if(|(batch, _)| self.log.is_synced(*batch)));
        released.map(|(_, envelope)| envelope)
    }

    /// Drops the messages and records of an incarnation that has ended.
    pub fn discard_unsent(&mut self) {
        (self.outbox, self.unnotarised, self.unsynced) = Default::default();
        self.log.discard_open_batch();
    }
}
