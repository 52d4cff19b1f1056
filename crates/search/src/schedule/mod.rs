//! When a search thread does each piece of work, and which searches it refuses.

pub(crate) mod budget;
pub(crate) mod coordinator;
pub(crate) mod fair_queue;
pub(crate) mod job;
pub(crate) mod scheduler;
pub(crate) mod shares;
pub(crate) mod shedding;
pub(crate) mod slices;
pub(crate) mod timers;
mod tracking;
