//! The messages of Trellis's API, which servers and clients share.
//!
//! A message that has the same shape in JSON and in protobuf is the generated type in [`proto`].
//! Any other is a plain Rust type with the shape that it has in JSON, which converts to and from
//! its protobuf form, and validates its own fields. Every failure is an [`Error`].

mod collection;
mod error;
mod export_runs;
mod id;
mod import;
mod json;
pub mod limits;
mod matches;
pub mod payload;
mod point;
mod search;
mod search_batch;
mod slow_log;
pub mod string_key;
mod update;
pub mod vectors;

/// The types and the gRPC stubs that are generated from the `proto` folder.
pub mod proto {
    tonic::include_proto!("trellis.v1");
}

pub use collection::{
    AliasTarget, Collection, CollectionList, CollectionSettings, validate_name, validate_reference,
};
pub use error::{Error, ErrorBody, ErrorCode, Result};
pub use export_runs::ExportRuns;
pub use id::Id;
pub use matches::{
    FacetRequest, FilterRequest, GivenFilter, ScrollRequest, matching_time, parse_filter,
};
pub use point::{
    DeleteRequest, IdsRequest, ListIdsRequest, STALE, SetPayloadRequest, UpsertRequest, WriteReply,
    WriteResult,
};
pub use proto::{
    Alias, AliasList, CheckReport, ClusterSettings, ClusterStatus, DrainReport, FacetReply,
    FacetValue, GetReply, Health, Hit, IdPage, Outcome, PartitionStatus, PayloadChange, Point,
    PointCount, PointPage, SearchParts, SearchReply, ServerStatus, SlowLog, Span, Stall,
    StoredPoint, Trace, Vector, WaiverReport,
};
pub use search::{SearchRequest, pack_vector, unpack_vector};
pub use search_batch::{BatchSearchReply, BatchSearchRequest, SearchResult};
pub use trellis_types::{Datatype, FieldType, Fields, IdType, Metric, Schema};
pub use update::CollectionUpdate;
pub use vectors::{SparseSettings, VectorSettings, Vectors};

/// The header, or gRPC metadata key, by which a call names the only cluster that may take it.
pub const CLUSTER_HEADER: &str = "trellis-cluster";

impl CheckReport {
    /// Whether the audit found no damage.
    pub fn is_clean(&self) -> bool {
        [self.dangling, self.unreachable, self.diverged_replicas, self.unlisted] == [0; 4]
            && self.mismatched() == 0
    }
}
