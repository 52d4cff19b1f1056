//! Filters on payloads and ids. They have the shape and the meaning of Qdrant's.
//!
//! `parse` turns JSON into a [`Filter`], in which every comparison has become a set of `keys`. A filter
//! can be put to a `payload`, which is the definition of what matches.

mod keys;
mod parse;
mod payload;
mod tree;

pub use parse::{BadFilter, MAX_BYTES, MAX_CONDITIONS, MAX_DEPTH, MAX_VALUES};
pub use tree::Filter;
