//! A search and its reply.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::limits::{self, DEFAULT_DEADLINE_MS, DEFAULT_K};
use crate::proto::{self, tagged_answer};
use crate::{Error, Id, Result, SearchReply};

/// A search for the `k` points nearest to `vector`. A field that is `null` has its default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, from = "proto::SearchRequest")]
pub struct SearchRequest {
    #[schema(value_type = Option<Vec<f32>>, min_items = 1, max_items = 4096, example = json!([0.1, 0.2, 0.3, 0.4]))]
    pub vector: Vec<f32>,
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1000, default = 10)]
    pub k: u32,
    /// The reply comes within this time, marked partial if the search had to stop early.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 600_000, default = 50)]
    pub deadline_ms: u32,
    /// Fixes how many candidates the walk keeps. Without it, each search decides that for itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 4096)]
    pub beam: Option<u32>,
    /// Whether to report the path that the search took.
    #[schema(value_type = Option<bool>, default = false)]
    pub trace: bool,
    /// Whether to score every vector, and so miss none. A large collection needs a long deadline for
    /// that. `beam` is then ignored.
    #[schema(value_type = Option<bool>, default = false)]
    pub exact: bool,
    /// Whether each hit comes with its payload.
    #[schema(value_type = Option<bool>, default = false)]
    pub with_payload: bool,
    /// Only points that match this are returned. It has the shape and the meaning of Qdrant's filters.
    #[serde(skip_serializing_if = "Option::is_none", with = "crate::json::object_text")]
    #[schema(value_type = Option<Object>, example = json!({"must": [{"key": "price", "range": {"lt": 50}}]}))]
    pub filter: Option<String>,
    /// In place of `vector`: a stored point, which is itself left out.
    pub id: Option<Id>,
    /// Hits that are farther than this are left out.
    pub max_distance: Option<f32>,
    /// A field of the payloads. Only the nearest point with each of its values is returned.
    pub group_by: Option<String>,
    /// For a next page of groups: the ids that the filter's outermost `must_not` lists also leave out their groups.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(value_type = Option<bool>, default = false)]
    pub exclude_groups: bool,
    /// The name of the vector to search by, unless it is the unnamed one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub using: Option<String>,
    /// For a sparse vector: the index of each value in `vector`. A hit's distance is then its dot product, negated.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<Vec<u32>>, max_items = 4096)]
    pub indices: Vec<u32>,
}

impl SearchRequest {
    /// A search with the default settings.
    pub fn new(vector: Vec<f32>) -> Self {
        proto::SearchRequest { vector, ..Default::default() }.into()
    }

    /// Checks every field but the vector, which can be checked only against the collection's
    /// schema.
    pub fn validate(&self) -> Result<()> {
        if self.id.is_some() && self.vector.len() + self.indices.len() > 0 {
            return Err(Error::invalid("give either `vector` or `id`"));
        }
        if self.max_distance.is_some_and(f32::is_nan) {
            return Err(Error::invalid("give a number as `max_distance`"));
        }
        limits::within("k", self.k, limits::K)?;
        limits::within("deadline_ms", self.deadline_ms, limits::DEADLINE_MS)?;
        self.beam.map_or(Ok(()), |beam| limits::within("beam", beam, limits::BEAM))
    }

    /// A search for the points nearest to a stored one, with the default settings.
    pub fn like(id: impl Into<Id>) -> Self {
        Self { id: Some(id.into()), ..Self::new(Vec::new()) }
    }

    /// This search, with a filter that also leaves out these ids, and their groups if it has `group_by`.
    pub fn without(&self, ids: &[Id]) -> Self {
        let (own, ids) = (self.filter.as_deref().unwrap_or(""), serde_json::json!(ids));
        let filter = format!(r#"{{"must":[{own}],"must_not":[{{"has_id":{ids}}}]}}"#);
        Self { filter: Some(filter), exclude_groups: self.group_by.is_some(), ..self.clone() }
    }
}

/// Encodes a vector as little-endian floats, the form that search streams and imports carry.
pub fn pack_vector(vector: &[f32]) -> Bytes {
    let components: Vec<[u8; 4]> = vector.iter().map(|x| x.to_le_bytes()).collect();
    components.into_flattened().into()
}

/// The inverse of [`pack_vector`].
pub fn unpack_vector(bytes: &[u8]) -> Result<Vec<f32>> {
    match bytes.as_chunks() {
        (components, []) => Ok(components.iter().copied().map(f32::from_le_bytes).collect()),
        _ => Err(Error::invalid("pack `vector` as little-endian floats of 4 bytes each")),
    }
}

/// Reads `null` as the default.
pub(crate) fn or_default<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    value: D,
) -> Result<T, D::Error> {
    Option::deserialize(value).map(Option::unwrap_or_default)
}

impl From<proto::SearchRequest> for SearchRequest {
    fn from(request: proto::SearchRequest) -> Self {
        Self {
            vector: request.vector,
            k: request.k.unwrap_or(DEFAULT_K),
            deadline_ms: request.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS),
            beam: request.beam,
            trace: request.trace,
            exact: request.exact,
            with_payload: request.with_payload,
            filter: request.filter,
            id: request.id.map(Id::String),
            max_distance: request.max_distance,
            group_by: request.group_by,
            exclude_groups: request.exclude_groups,
            using: request.using,
            indices: request.indices,
        }
    }
}

impl SearchRequest {
    pub fn into_request(self, collection: &str) -> proto::SearchRequest {
        proto::SearchRequest {
            collection: collection.to_owned(),
            vector: self.vector,
            k: Some(self.k),
            deadline_ms: Some(self.deadline_ms),
            beam: self.beam,
            trace: self.trace,
            exact: self.exact,
            with_payload: self.with_payload,
            filter: self.filter,
            id: self.id.map(|id| id.to_string()),
            max_distance: self.max_distance,
            group_by: self.group_by,
            exclude_groups: self.exclude_groups,
            using: self.using,
            indices: self.indices,
        }
    }
}

impl proto::TaggedSearch {
    /// The size of its parts that have no fixed size.
    pub fn variable_bytes(&self) -> usize {
        let text = self.filter().len() + self.id().len() + self.group_by().len();
        self.vector.len() + self.route.len() + text
    }
}

impl SearchReply {
    /// The size of the hits' string ids and payloads.
    pub fn text_bytes(&self) -> usize {
        self.hits.iter().map(|hit| hit.string_id().len() + hit.payload().len()).sum()
    }
}

impl proto::TaggedAnswer {
    pub fn new(tag: u64, result: Result<SearchReply>) -> Self {
        let outcome = match result {
            Ok(reply) => tagged_answer::Outcome::Reply(reply),
            Err(error) => tagged_answer::Outcome::Error(error.into()),
        };
        Self { tag, outcome: Some(outcome) }
    }

    /// The size of the hits' string ids and payloads.
    pub fn text_bytes(&self) -> usize {
        let Some(tagged_answer::Outcome::Reply(reply)) = &self.outcome else { return 0 };
        reply.text_bytes()
    }

    pub fn into_result(self) -> Result<SearchReply> {
        match self.outcome {
            Some(tagged_answer::Outcome::Reply(reply)) => Ok(reply),
            Some(tagged_answer::Outcome::Error(error)) => Err(error.into()),
            None => Err(Error::internal("empty answer")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_vector_is_required_in_json_and_in_protobuf() {
        let json: SearchRequest = serde_json::from_str(r#"{"vector": [1, 2.5]}"#).unwrap();
        let protobuf = proto::SearchRequest { vector: vec![1.0, 2.5], ..Default::default() };
        assert_eq!((json.k, json.deadline_ms, json.beam, json.trace), (10, 50, None, false));
        assert_eq!(SearchRequest::from(protobuf), json);
    }

    #[test]
    fn null_means_absent_but_an_unknown_field_is_an_error() {
        let parse = serde_json::from_str::<SearchRequest>;
        let nulls = r#"{"vector": [1], "k": null, "deadline_ms": null, "beam": null,
                        "trace": null, "exact": null}"#;
        assert_eq!(parse(nulls).unwrap(), SearchRequest::new(vec![1.0]));
        assert!(parse(r#"{"vector": [1], "collection": "c"}"#).is_err());
        assert_eq!(parse(r#"{"vector": null, "id": 7}"#).unwrap(), SearchRequest::like("7"));
    }

    #[test]
    fn a_value_out_of_range_is_named_with_its_bounds() {
        let error = SearchRequest { k: 0, ..SearchRequest::new(vec![1.0]) }.validate().unwrap_err();
        assert_eq!(error.message, "`k` is 0; use a value from 1 to 1000");
    }

    #[test]
    fn a_packed_vector_is_little_endian_and_whole() {
        let packed = pack_vector(&[1.0, -2.0]);
        assert_eq!(packed[..], [0, 0, 0x80, 0x3f, 0, 0, 0, 0xc0]);
        assert_eq!(unpack_vector(&packed), Ok(vec![1.0, -2.0]));
        assert!(unpack_vector(&packed[..7]).is_err());
    }
}
