//! Which server a search should go to. Clients and servers decide this alike, so it is kept apart
//! from `search`, which needs a server's storage.
//!
//! A [`Layout`] says which partitions hold a query's nearest cells. [`Prospects`] then chooses among
//! their replicas, by how much each server holds and by its strain. The [`FailureDetector`] knows
//! that strain and ejects servers that are late, and the [`Hedger`] says when to ask a second one.

mod detector;
mod hedge;
mod layout;
mod prospects;

pub use detector::{Diagnosis, FailureDetector};
pub use hedge::{Hedger, OWN_PAUSE};
pub use layout::{Former, Layout, Placement, SPREAD_SEEDS, Seed, Survey};
pub use prospects::{Prospects, add, appeal};
