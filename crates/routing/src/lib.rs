//! Which server a search should go to. Clients and servers decide this alike, so it is kept apart
//! from `search`, which needs a server's storage.
//!
//! A [`Layout`] says which partitions hold a query's nearest cells. [`Prospects`] then chooses among
//! their replicas, by how much each server holds and by its [`strain`].

mod layout;
mod prospects;

pub use layout::{Former, Layout, Placement, SPREAD_SEEDS, Seed, Survey};
pub use prospects::{Prospects, add, appeal, strain};
