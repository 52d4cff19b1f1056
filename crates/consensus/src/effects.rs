//! Where all groups put what they want done, so that it can leave in few packets and one batch.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::ServerId;
use trellis_types::format::FormatVersion;

use crate::log::LogWriter;
use crate::output::Output;
use crate::wire::Envelope;
use crate::witness::Witness;

pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    /// The cluster's format version. No packet or record may use anything newer.
    pub format: FormatVersion,
    pub log: LogWriter,
    /// What this server knows of its peers' logs. Every batch saves it.
    pub witness: Witness,
    /// These leave after everything in `outputs`.
    pub outbox: BTreeMap<ServerId, Vec<Envelope>>,
}

impl Effects {
    pub fn new(log: LogWriter, witness: Witness) -> Self {
        Self {
            outputs: VecDeque::new(),
            format: FormatVersion::OLDEST,
            log,
            witness,
            outbox: BTreeMap::new(),
        }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, envelope: Envelope) {
        self.outbox.entry(envelope.to.server).or_default().push(envelope);
    }
}
