//! The types that every part of Trellis shares: identifiers, time and time-outs, a collection's
//! settings, and the encoding of files and messages.

pub mod format;
mod grantors;
mod ids;
pub mod json_text;
mod layout_version;
pub mod misfit;
pub mod patch;
pub mod payload;
mod point_key;
mod schema;
pub mod stamps;
mod time;
pub mod timing;
pub mod vectors;

pub use grantors::{ClockReading, Fence, Grantors, Quorum, fewest_to_ask};
pub use ids::{Address, CellId, CollectionId, PartitionId, ServerId};
pub use layout_version::{LayoutVersion, Phase};
pub use point_key::PointKey;
pub use schema::{
    Datatype, FieldChanges, FieldType, Fields, IdType, MAX_DIM, MAX_FIELDS, MAX_K, Metric,
    NamedVectors, PointSchema, Schema, Sparse,
};
pub use time::Moment;
