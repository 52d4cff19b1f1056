//! Collects the outputs, messages and log records of all groups, so that they can be sent in few
//! packets and written in one batch.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::{Moment, ServerId};

use crate::GroupId;
use crate::log::LogBatcher;
use crate::output::{GroupEvent, Output};
use crate::wire::GroupEnvelope;
use crate::witness::Witness;

pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    /// When this server last found that its clock had stood still. A grant that it asked for by then
    /// may have run out unnoticed.
    pub clock_stopped_at: Option<Moment>,
    pub log: LogBatcher,
    /// How far each peer's log is known to have got. Every batch saves the changes to this.
    pub witness: Witness,
    /// The messages for each server. They are sent after everything that is in `outputs`.
    pub outbox: BTreeMap<ServerId, Vec<GroupEnvelope>>,
}

impl Effects {
    pub fn new(log: LogBatcher, witness: Witness) -> Self {
        let (outputs, outbox) = Default::default();
        Self { outputs, clock_stopped_at: None, log, witness, outbox }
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
}
