//! What clients and servers saw during a trial, and the report that is made of it.

mod backlog;
mod conditions;
mod monitor;
mod report;
mod servers;
mod table;
mod tally;

pub use backlog::Backlog;
pub use conditions::{MIN_RECALL, P99_UNDER_MS};
pub use monitor::Monitor;
pub use report::{Observed, Report};
pub use table::mebibytes;
pub(crate) use table::row;
pub use tally::{Ending, Latencies, Latency, SearchTally, WriteTally};
