//! What clients and servers saw during a trial, and the report that is made of it.

mod backlog;
mod breakdown;
mod bursts;
mod conditions;
mod distribution;
mod monitor;
mod pauses;
mod report;
mod servers;
mod table;
mod tally;
mod thread_states;
mod times;

pub use backlog::Backlogs;
pub use conditions::{MIN_RECALL, P99_UNDER_MS};
pub use distribution::{Latencies, Latency};
pub use monitor::Monitor;
pub use report::{Observed, RecallFigures, TrialReport};
pub(crate) use table::row;
pub use table::{mebibytes, verdict};
pub use tally::{Ending, LoopLag, SearchTally, WINDOW, WriteTally};
