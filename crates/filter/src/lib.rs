//! Filters on payloads and ids. They are in Qdrant's language, which has two [`Dialect`]s here.
//!
//! `parse` turns JSON into a [`Filter`], in which every comparison has become a set of `keys`. A filter
//! can be put to a `payload`, which is the definition of what matches. For declared fields, the
//! columns of `trellis_store` give the same answers from RAM.

mod dates;
mod declared;
mod field_keys;
mod field_types;
mod geo;
mod groups;
mod json;
mod keys;
mod parse;
mod path;
mod payload;
mod slice;
mod text;
mod tree;
mod uuids;
mod vectors;

pub use field_keys::FieldKeys;
pub use field_types::{
    first_misfit, first_misfit_in_part, first_relaxed_date, sample_places, spoilt_fields,
};
pub use geo::Area;
pub use groups::{GroupBy, GroupKey, GroupValue};
pub use json::Json;
pub use keys::{KeySet, Span, coarse_key, covers};
pub use parse::{BadFilter, Dialect, MAX_BYTES, MAX_CONDITIONS, MAX_DEPTH, MAX_VALUES};
pub use path::{Shapes, loose_path, strict_path};
pub use payload::{COST_PER_TURN, Document};
pub use tree::{Condition, Conditions, Filter, Test};
pub use vectors::term_of;
