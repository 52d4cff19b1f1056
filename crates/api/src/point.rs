//! Writing and reading points by id.

use serde::{Deserialize, Serialize};
use trellis_types::stamps::Stamps;
use utoipa::ToSchema;

use crate::{Hit, Id, IdPage, Outcome, PayloadChange, Point, StoredPoint, proto};

/// Points to insert, or to overwrite where their ids exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpsertRequest {
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::limits::batch_of_points")]
    pub points: Vec<Point>,
}

/// The `code` of a versioned write that is no newer than what its id has. It has changed nothing.
pub const STALE: &str = "stale";

/// The ids to delete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteRequest {
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::limits::batch_of")]
    pub ids: Vec<Id>,
    /// Each id's version, which is remembered for a day. It may be left out, or empty.
    #[schema(max_items = 10_000, value_type = Vec<Id>)]
    #[serde(default, deserialize_with = "crate::id::versions")]
    pub versions: Vec<u64>,
}

/// The ids to get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IdsRequest {
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::limits::batch_of")]
    pub ids: Vec<Id>,
}

/// Changes to merge into the payloads of points that exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPayloadRequest {
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::limits::batch_of")]
    pub points: Vec<PayloadChange>,
}

impl Point {
    /// A point with no payload.
    pub fn new(id: impl Into<Id>, vector: Vec<f32>) -> Self {
        let (id, string_id) = id.into().into_fields();
        Self { id, string_id, vector, ..Self::default() }
    }

    pub fn with_version(self, version: u64) -> Self {
        Self { version: Some(version), ..self }
    }

    pub fn with_vector(mut self, name: &str, vector: crate::Vector) -> Self {
        self.vectors.insert(name.to_owned(), vector);
        self
    }

    /// Sets the payload to a JSON object, which may be text or a `serde_json::Value`.
    pub fn with_payload(self, json: impl ToString) -> Self {
        Self { payload: Some(json.to_string()), ..self }
    }
}

impl PayloadChange {
    /// `set` is a JSON object, which may be text or a `serde_json::Value`.
    pub fn new(id: impl Into<Id>, set: impl ToString) -> Self {
        let (id, string_id) = id.into().into_fields();
        Self { id, string_id, set: set.to_string(), version: None }
    }

    pub fn with_version(self, version: u64) -> Self {
        Self { version: Some(version), ..self }
    }
}

macro_rules! with_id {
    ($($message:ty),*) => {$(
        impl $message {
            /// The id, whether it is in `id` or in `string_id`.
            pub fn id(&self) -> Id {
                Id::of(self.id, self.string_id.clone())
            }
        }
    )*};
}

with_id!(Point, PayloadChange, StoredPoint, Hit, WriteResult);

impl proto::IdsRequest {
    pub fn new(collection: &str, ids: Vec<Id>) -> Self {
        let mut request = Self { collection: collection.to_owned(), ..Self::default() };
        if ids.iter().all(|id| matches!(id, Id::Integer(_))) {
            request.ids.extend(ids.into_iter().map(|id| id.into_fields().0));
        } else {
            // In one list they keep their order.
            request.string_ids.extend(ids.iter().map(Id::to_string));
        }
        request
    }

    pub fn into_parts(self) -> (String, Vec<Id>) {
        (self.collection, join(self.ids, self.string_ids))
    }
}

impl StoredPoint {
    /// Sets `version` and `stamps` from the text that is stored.
    pub fn with_stamps(self, text: &str) -> Self {
        let stamps = Stamps::parse(text).unwrap_or_default();
        let version = stamps.newest();
        Self { version, stamps: (version != stamps.sole()).then(|| text.to_owned()), ..self }
    }
}

impl proto::GetReply {
    /// The points, unless some of the `wanted` are missing and may have been in a lost partition.
    pub fn into_whole(self, wanted: usize) -> crate::Result<Vec<StoredPoint>> {
        if self.partial() && self.points.len() < wanted {
            return Err(crate::Error::unavailable(
                "the collection has lost a partition, which may have had some of the points",
            ));
        }
        Ok(self.points)
    }
}

impl IdPage {
    /// The `from` of the next page, for either type of id.
    pub fn next_from(&self) -> Option<Id> {
        self.next.map(Id::Integer).or_else(|| self.cursor.clone().map(Id::String))
    }

    pub fn into_ids(self) -> Vec<Id> {
        join(self.ids, self.string_ids)
    }
}

fn join(ids: Vec<u64>, string_ids: Vec<String>) -> Vec<Id> {
    ids.into_iter().map(Id::Integer).chain(string_ids.into_iter().map(Id::String)).collect()
}

/// Where a page of ids begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListIdsRequest {
    /// The `next` of the page before.
    pub from: Option<Id>,
    /// Without this, the call fails if the collection has lost a partition for good.
    pub allow_partial: Option<bool>,
}

/// How the write of one id ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "crate::json::WriteResult", into = "crate::json::WriteResult")]
pub struct WriteResult {
    pub id: u64,
    pub string_id: Option<String>,
    pub outcome: Outcome,
    /// The partition that owns the vector, or for a refusal the partition that caused it.
    pub partition: Option<u32>,
    /// Why the write was not saved.
    pub reason: Option<String>,
    /// Set for a refusal that would only be repeated: `stale`, `not_found`, `too_large` or `invalid_argument`.
    pub code: Option<String>,
}

impl WriteResult {
    pub fn is_stale(&self) -> bool {
        self.code.as_deref() == Some(STALE)
    }

    /// Whether the id has this write, or a newer one.
    pub fn is_done(&self) -> bool {
        self.outcome == Outcome::Saved || self.is_stale()
    }
}

/// One result for each item, in the order of the request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteReply {
    pub results: Vec<WriteResult>,
}

impl From<WriteResult> for proto::WriteResult {
    fn from(WriteResult { id, outcome, partition, reason, code, string_id }: WriteResult) -> Self {
        Self { id, outcome: outcome.into(), partition, reason, code, string_id }
    }
}

impl From<proto::WriteResult> for WriteResult {
    fn from(result: proto::WriteResult) -> Self {
        Self {
            id: result.id,
            outcome: result.outcome(),
            partition: result.partition,
            reason: result.reason,
            code: result.code,
            string_id: result.string_id,
        }
    }
}

impl From<WriteReply> for proto::WriteReply {
    fn from(reply: WriteReply) -> Self {
        Self { results: reply.results.into_iter().map(Into::into).collect() }
    }
}
