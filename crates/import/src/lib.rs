//! Bulk import: one graph, built by many servers of which none ever sees all of the rows.
//!
//! A [`Plan`], made from a sample, divides the space into cells and the cells into partitions, and
//! names each partition's servers. A partition is built by the first of its servers. Every server
//! runs a [`Builder`], and all builders finish one stage before any starts the next:
//!
//! 1. [`Builder::route`] sends each row to the builder of its home cell.
//! 2. [`Builder::seal`] orders each cell's rows into slots, and makes their 8-bit codes.
//! 3. [`Builder::link`] scores each vertex against the whole of its nearest cells, wherever those
//!    are, prunes the best candidates into edges, and offers a back-edge to each edge's target.
//! 4. [`Builder::assemble`] merges the two kinds of edge, and writes a partition's records.
//!
//! If a builder is lost before the last stage, the others [`Builder::resume`] with what they have.
//!
//! Builders reach each other through [`BuilderPeers`]. [`build_in_process`] connects them without
//! sockets.

mod assemble;
mod builder;
mod codes;
mod dense;
mod duplicates;
mod error;
mod link;
mod local;
mod pack;
mod payloads;
mod peers;
mod plan;
mod seal;
mod spool;

pub use assemble::Assembled;
pub use builder::Builder;
pub use error::{Error, Result};
pub use link::MAX_ROWS;
pub use local::{BuildOptions, BuiltCollection, BuiltPartition, build_in_process};
pub use peers::{BuilderPeers, Delivery, Errand, Payload, Pending, Wanted};
pub use plan::{AdvancePlan, Plan, PlanOptions, Reader, Shape, Tolerance, graph_bytes};
pub use seal::{Sealed, SpooledDirectory};
