//! Measures the recall of live searches.

pub(crate) mod monitor;
