//! Searches, from a decoded request to its hits.

mod collector;
pub mod hits;
mod listed_ids;
pub mod presumption;
mod refinements;
pub mod reply_memory;
pub mod search;
