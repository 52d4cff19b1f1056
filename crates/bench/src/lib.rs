//! `trellis bench`: drives load at a cluster, checks every answer and reports what it cost.
//!
//! `docs/benchmarks.md` defines each figure. From the bottom up:
//! - `data` provides the vectors, which of them are live, and the queries.
//! - `answers` checks every reply and scores a sample against exact search.
//! - `load` sends searches and writes on a schedule; one such run is a trial.
//! - `measure` turns what clients and servers saw into a report, and checks it against the
//!   conditions that a load must meet.
//! - `workload` puts trials together: recall, the rated load, freshness, replacement and growth.

mod answers;
mod args;
mod command;
mod data;
mod load;
mod measure;
mod target;
mod workload;

pub use args::Args;
pub use command::run;
pub use workload::plan::Planning;
