//! Which server a search should go to. Clients and servers decide this alike, so it is kept apart
//! from `search`, which needs a server's storage.
//!
//! A [`RoutingLayout`] says which partitions hold a query's nearest cells. [`ServerGains`] then
//! chooses among their replicas, by how much each server holds and by its load score. The
//! [`FailureDetector`] works out that load score and ejects servers that are late, [`Stalls`] finds
//! those that have fallen silent for a moment, and the [`Hedger`] says when to ask a second one,
//! unless their [`Paces`] show that it would do no better.

mod detector;
mod hedge;
mod latency;
mod layout;
mod lineage;
mod load_biases;
mod paces;
mod server_gains;
mod stalls;

pub use detector::{Diagnosis, FailureDetector};
pub use hedge::{Hedger, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY, OWN_PAUSE, usual_hedge_delay};
pub use latency::LatencyEstimate;
pub use layout::{
    CellRanking, FormerLayout, NEAR_CELLS, NearCell, Route, RoutingLayout, ServingReplicas,
};
pub use load_biases::LoadBiases;
pub use paces::Paces;
pub use server_gains::{ServerGains, add, favour_own_zone, preference};
pub use stalls::Stalls;
