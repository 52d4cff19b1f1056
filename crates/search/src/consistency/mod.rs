//! What keeps a search right while leases end and vectors move.

pub(crate) mod findings;
pub(crate) mod forwarded_hit;
pub(crate) mod lease_checks;
pub(crate) mod probes;
pub(crate) mod provisional;
pub(crate) mod read_positions;
