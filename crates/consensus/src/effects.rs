//! Where all groups put what they want done, so that it can leave in few packets and one batch.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::ServerId;

use crate::log::LogWriter;
use crate::output::Output;
use crate::wire::Envelope;

pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    pub log: LogWriter,
    /// These leave after everything in `outputs`.
    pub outbox: BTreeMap<ServerId, Vec<Envelope>>,
}

impl Effects {
    pub fn new(log: LogWriter) -> Self {
        Self { outputs: VecDeque::new(), log, outbox: BTreeMap::new() }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, envelope: Envelope) {
        self.outbox.entry(envelope.to.server).or_default().push(envelope);
    }
}
