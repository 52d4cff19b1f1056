//! How the thread that changes a server's replicas keeps walks out meanwhile.
//!
//! Waiting for other threads takes a clock, which the state machines must not read. So their host
//! supplies the gate, as it does the disk.

/// Only the thread that writes the replicas may call these.
pub trait Gate: std::fmt::Debug + Send + Sync {
    /// Returns once there is no walk, and keeps them out until [`open`](Self::open) or the next call.
    fn close(&self);

    fn open(&self);

    /// Opens the gate for a moment's work that changes nothing, unless it is too hard to close.
    fn ease(&self);
}

/// The gate of a host that searches and writes on one thread, such as the simulator.
#[derive(Debug)]
pub struct NoGate;

impl Gate for NoGate {
    fn close(&self) {}

    fn open(&self) {}

    fn ease(&self) {}
}
