//! Judging answers: a cheap check of every one, and exact scoring of a sample.

mod check;
mod ledger;
mod score;

pub use check::{Breach, Breaches, check, check_order};
pub use ledger::{FIRST_PROBE_ID, Ledger, Span};
pub use score::{Grade, Sample, Scorer, verify_distance};
