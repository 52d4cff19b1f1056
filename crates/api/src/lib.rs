//! The messages of Trellis's API, which servers and clients share.
//!
//! Each is a plain Rust type with the shape that it has in JSON, converts to and from its protobuf
//! form in [`proto`], and validates its own fields. Every failure is an [`Error`].

mod collection;
mod error;
pub mod limits;
mod point;
mod search;

/// The types and the gRPC stubs that are generated from the `proto` folder.
pub mod proto {
    tonic::include_proto!("trellis.v1");
}

pub use collection::{Collection, CollectionList, CollectionSettings, validate_name};
pub use error::{Error, ErrorBody, ErrorCode};
pub use point::{
    GetReply, IdsRequest, ListIdsRequest, Outcome, Point, StoredPoint, UpsertRequest, WriteReply,
    WriteResult,
};
pub use proto::{
    CheckReport, ClusterSettings, ClusterStatus, DrainReport, Health, IdPage, PartitionStatus,
    ServerStatus, Trace,
};
pub use search::{Hit, SearchReply, SearchRequest, pack_vector, unpack_vector};
pub use trellis_types::{Datatype, Metric};

impl CheckReport {
    /// Whether the audit found no damage.
    pub fn is_clean(&self) -> bool {
        self.dangling == 0
            && self.unreachable == 0
            && self.diverged_replicas == 0
            && self.unlisted == 0
    }
}

/// Converts every item of a repeated field.
fn convert_all<A, B: From<A>>(items: Vec<A>) -> Vec<B> {
    items.into_iter().map(B::from).collect()
}
