//! Judging answers: a cheap check of every one, and exact scoring of a sample.

mod check;
mod score;
mod write_history;

pub use check::{AnswerBreach, AnswerBreaches, check, check_order};
pub use score::{Grade, Radius, RecallScorer, Sample, verify_distance};
pub use write_history::{FIRST_PROBE_ID, SavedHistory, SearchSpan, WriteHistory};
