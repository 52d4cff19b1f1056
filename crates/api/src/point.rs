//! Writing and reading points by id.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::id::Id;
use crate::{Outcome, Point, proto};

/// Points to insert, or to overwrite where their ids exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpsertRequest {
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::limits::batch_of_points")]
    pub points: Vec<Point>,
}

/// The ids to get or to delete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IdsRequest {
    #[serde(with = "crate::id")]
    #[schema(value_type = Vec<Id>, max_items = 10_000)]
    pub ids: Vec<u64>,
}

/// Where a page of ids begins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListIdsRequest {
    /// The `next` of the page before.
    #[serde(default)]
    #[serde(with = "crate::id")]
    #[schema(value_type = Id)]
    pub from: u64,
    /// Without this, the call fails if the collection has lost a partition for good.
    #[serde(default)]
    pub allow_partial: bool,
}

/// How the write of one id ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteResult {
    #[serde(with = "crate::id")]
    #[schema(value_type = Id)]
    pub id: u64,
    pub outcome: Outcome,
    /// The partition that owns the vector, or for a refusal the partition that caused it.
    pub partition: Option<u32>,
    /// Why the write was not saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// One result for each item, in the order of the request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteReply {
    pub results: Vec<WriteResult>,
}

impl From<WriteResult> for proto::WriteResult {
    fn from(WriteResult { id, outcome, partition, reason }: WriteResult) -> Self {
        Self { id, outcome: outcome.into(), partition, reason }
    }
}

impl From<proto::WriteResult> for WriteResult {
    fn from(result: proto::WriteResult) -> Self {
        Self {
            id: result.id,
            outcome: result.outcome(),
            partition: result.partition,
            reason: result.reason,
        }
    }
}

impl From<WriteReply> for proto::WriteReply {
    fn from(reply: WriteReply) -> Self {
        Self { results: reply.results.into_iter().map(Into::into).collect() }
    }
}
