//! What is stored and what is asked: the vectors, which of them are live, and the queries.

pub mod catalogue;
mod population;
mod traffic;
mod vectors;

pub use population::{Population, StateFile, WriteKind};
pub use traffic::{Queries, Traffic, TrafficShape};
pub use vectors::{LiveRows, Vectors};
