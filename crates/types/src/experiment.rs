//! The switch of an experiment: a quorum barrier in place of read leases.

use std::sync::LazyLock;

/// Which of a server's replicas must be confirmed before a baton is walked.
#[derive(Clone, Copy, PartialEq)]
pub enum BarrierScope {
    /// Those that the baton has come for. The others are used if they were confirmed in passing.
    Needed,
    All,
}

/// Set by `TRELLIS_BARRIER`, which all servers must agree on. Without it there is no barrier.
pub static BARRIER: LazyLock<Option<BarrierScope>> =
    LazyLock::new(|| match std::env::var("TRELLIS_BARRIER").as_deref() {
        Ok("needed") => Some(BarrierScope::Needed),
        Ok("all") => Some(BarrierScope::All),
        _ => None,
    });
