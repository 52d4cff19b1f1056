//! How the thread that changes a server's replicas keeps walks out meanwhile.
//!
//! Waiting for other threads takes a clock, which the state machines must not read. So their host
//! supplies the gate, as it does the disk.

/// Keeps graph walks out of a server's replicas while they change. Only the thread that writes the
/// replicas may call these methods, except for [`walk`](Self::walk).
pub trait Gate: std::fmt::Debug + Send + Sync {
    /// Waits until no walk is running, and keeps new ones out until [`open`](Self::open). A later
    /// call to `close` may also let waiting walks run for a while before it returns.
    fn close(&self);

    fn open(&self);
    fn for_replica(&self) -> Option<std::sync::Arc<dyn Gate>> { None }
    fn enter_replica(&self) -> Option<usize> { None }
    fn leave_replica(&self, _: usize) {}

    /// Runs a walk on any other thread, once the gate is open.
    fn walk(&self, walk: &mut dyn FnMut());

    /// Opens the gate before a short piece of work that changes no replica, unless closing it has
    /// lately been slow.
    fn ease(&self);

    /// Names what the writing thread does from now on, so that a walk that has to wait can say for
    /// what.
    fn begin_activity(&self, activity: &'static str);
}

/// The gate of a host that searches and writes on one thread, such as the simulator.
#[derive(Debug)]
pub struct NoGate;

impl Gate for NoGate {
    fn close(&self) {}

    fn open(&self) {}

    fn walk(&self, walk: &mut dyn FnMut()) {
        walk()
    }

    fn ease(&self) {}

    fn begin_activity(&self, _: &'static str) {}
}
