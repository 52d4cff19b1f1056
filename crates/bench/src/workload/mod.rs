//! One file for each thing that `trellis bench` can be asked to do.

pub mod echo;
mod examine;
pub mod freshness;
pub mod generate;
pub mod grow;
pub mod import;
pub mod job;
pub mod plan;
pub mod rated;
pub mod recall;
pub mod replace;
pub mod score;

use std::fmt::Display;

use serde::Serialize;

/// What a workload found. It is printed as a table or as JSON.
pub trait WorkloadReport: Display + Serialize {
    /// Why the command should exit with an error, once this has been printed.
    fn failure(&self) -> Option<String> {
        None
    }
}
