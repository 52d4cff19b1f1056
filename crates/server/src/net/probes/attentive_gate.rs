//! Has the control thread answer probes in the middle of its turns.
//!
//! A turn can take a server's only core, or hold its driver at the gate, for milliseconds. Every change of
//! a replica passes the gate, so that is where the thread can look up from its work.

use std::sync::{Arc, OnceLock};

use trellis_store::Gate;

use crate::Handle;

pub struct AttentiveGate {
    gate: Arc<dyn Gate>,
    handle: OnceLock<Arc<Handle>>,
}

impl AttentiveGate {
    pub fn around(gate: Arc<dyn Gate>) -> Arc<Self> {
        Arc::new(Self { gate, handle: OnceLock::new() })
    }

    /// Call this once the search threads run.
    pub fn answer_for(&self, handle: Arc<Handle>) {
        self.handle.get_or_init(|| handle);
    }

    /// A server with more drivers than one has cores to spare for them.
    fn look(&self) -> &dyn Gate {
        self.handle.get().iter().for_each(|handle| handle.answer_probes(0));
        &*self.gate
    }
}

impl Gate for AttentiveGate {
    fn close(&self) {
        self.look().close();
    }

    fn open(&self) {
        self.gate.open();
        self.look();
    }

    fn walk(&self, walk: &mut dyn FnMut()) {
        self.look().walk(walk);
    }

    fn ease(&self) {
        self.gate.ease();
    }

    fn begin_activity(&self, activity: &'static str) {
        self.look().begin_activity(activity);
    }
}

impl std::fmt::Debug for AttentiveGate {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.gate.fmt(f)
    }
}
