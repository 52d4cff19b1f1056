//! The arithmetic of vectors. One vector takes three forms:
//!
//! - **stored**: its bytes as f32 or f16, which give exact distances;
//! - a **point**: the vector normalised if need be, put in the collection's [`Frame`], and rotated.
//!   Cells and edges are chosen by the squared Euclidean distance between points, whatever the
//!   collection's metric;
//! - a **code**: four bits for each component of the point's offset from a nearby anchor.
//!
//! Replicas compute points and codes for themselves and must agree, so every result here is the
//! same to the bit on every CPU.

mod apart;
pub mod block;
mod coarse;
mod code;
mod columns;
mod cut;
mod distance;
mod frame;
mod kernel;
mod kmeans;
mod lowest;
#[cfg(all(miri, target_arch = "x86_64"))]
mod missing_in_miri;
mod one_to_many;
mod rotation;
mod scorer;
mod select;
mod simd;
mod space;
mod table;

pub use apart::Apart;
pub use coarse::{CROWD, centre_of, coarse_mean, is_coarse, median_point};
pub use code::{code_bytes, code_signs, decode, encode, squared_offset};
pub use columns::{COLUMNS, ColumnTable, Columns};
pub use cut::lowest_positions;
pub use distance::{Scoring, dot, squared_distance};
pub use frame::{Frame, LateFrame};
pub use kmeans::{Clustering, compact_runs, kmeans, mean};
pub use one_to_many::squared_distances;
pub use scorer::{
    BatchQuery, BatchScorer, Cut, Estimates, ROUNDED_TERMS_BYTES, ROW_PREFIX_BYTES, RoundedQuery,
    ScoredAnchor, Scorer, ScorerSet, blur_sigma, round_point,
};
pub use select::{Lowest, Ranked, lowest, set_bits, sort_ranked};
pub use simd::{prefetch, prefetch_addresses, prefetch_all, prefetch_beyond, prefetch_line};
pub use space::{BadVector, Space, fingerprint, narrowed};
pub use table::{CodeTable, TableBlock, TableQuery};
