//! Collections: their names, the settings that their owners choose, and how they are described.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use trellis_types::{
    CollectionId, Datatype, FieldType, Fields, IdType, Metric, PointSchema, Schema,
};
use utoipa::ToSchema;

use crate::limits::{self, DEFAULT_TARGET_RECALL, MAX_NAME_BYTES};
use crate::{Error, Result, payload, proto};

/// Checks a collection's name, which must be safe in a URL, a file name and a metric's label.
pub fn validate_name(name: &str) -> Result<()> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '_' | '-' | '.');
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
    if fits && name.chars().all(allowed) && !name.starts_with('.') {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "give the collection a name of 1 to {MAX_NAME_BYTES} ASCII letters, digits, `_`, `-` \
         or `.` that does not start with `.`"
    )))
}

/// Checks how a call names a collection that exists: by a name, or as `@ID` or `NAME@ID`.
pub fn validate_reference(reference: &str) -> Result<()> {
    match CollectionId::pinned_by(reference) {
        Some(("", _)) => Ok(()),
        Some((name, _)) => validate_name(name),
        None => validate_name(reference),
    }
}

/// What the owner of a collection chooses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CollectionSettings {
    /// The length of every vector.
    #[schema(minimum = 1, maximum = 4096, example = 4)]
    pub dim: u32,
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable)]
    #[schema(value_type = proto::Metric)]
    pub metric: Metric,
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable)]
    #[schema(value_type = proto::Datatype)]
    pub datatype: Datatype,
    /// The share of its true nearest neighbours that each search aims to return.
    #[serde(default = "default_target_recall", deserialize_with = "recall_or_default")]
    #[schema(nullable)]
    #[schema(minimum = 0.5, maximum = 1.0, default = 0.95)]
    pub target_recall: f32,
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable)]
    #[schema(value_type = proto::IdType)]
    pub id_type: IdType,
    /// The members of payloads that filters test quickly, by path: `a.b` is the member `b` of `a`.
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable)]
    #[schema(value_type = BTreeMap<String, proto::FieldType>)]
    pub fields: Fields,
}

impl CollectionSettings {
    /// The default settings for vectors of length `dim`.
    pub fn new(dim: u32) -> Self {
        let target_recall = DEFAULT_TARGET_RECALL;
        Self {
            dim,
            metric: Metric::default(),
            datatype: Datatype::default(),
            target_recall,
            id_type: IdType::default(),
            fields: Fields::new(),
        }
    }

    pub fn validate(&self) -> Result<()> {
        limits::within("dim", self.dim, limits::DIM)?;
        payload::validate_fields(&self.fields)?;
        limits::within("target_recall", self.target_recall, limits::TARGET_RECALL)
    }

    pub fn point_schema(&self) -> PointSchema {
        PointSchema { id_type: self.id_type, fields: self.fields.clone() }
    }

    pub fn schema(&self) -> Schema {
        Schema { dim: self.dim as usize, metric: self.metric, datatype: self.datatype }
    }
}

/// A collection's settings and size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Collection {
    pub name: String,
    /// An id is never reused, so it tells this collection from any other that has had the same
    /// name.
    pub id: u32,
    pub dim: u32,
    #[schema(value_type = proto::Metric)]
    pub metric: Metric,
    #[schema(value_type = proto::Datatype)]
    pub datatype: Datatype,
    pub target_recall: f32,
    #[schema(value_type = proto::IdType)]
    pub id_type: IdType,
    #[schema(value_type = BTreeMap<String, proto::FieldType>)]
    pub fields: Fields,
    /// Live vectors.
    pub count: u64,
    /// False if some partition has no replica serving. `count` then includes only an old figure for
    /// that partition, or none.
    pub count_is_current: bool,
    pub partitions: u32,
    /// The number of k-means clusters in which the vectors are stored. They split and merge as the
    /// collection changes.
    pub cells: u32,
    /// Whether vectors are being reassigned to new cells, or replicas are moving to other servers.
    pub rebalancing: bool,
    /// The recall of a sample of the collection's recent searches, measured against exact ones. It
    /// is null until twenty searches have been checked.
    pub measured_recall: Option<f32>,
    /// The recall of all of those searches is within this of `measured_recall`, 19 times in 20.
    pub measured_recall_error: Option<f32>,
    /// Whether the collection's deletion has begun but not finished. It then accepts no searches or
    /// writes.
    pub deleting: bool,
}

impl Collection {
    pub fn settings(&self) -> CollectionSettings {
        let Self { dim, metric, datatype, target_recall, id_type, .. } = *self;
        CollectionSettings {
            dim,
            metric,
            datatype,
            target_recall,
            id_type,
            fields: self.fields.clone(),
        }
    }
}

/// Every collection, in the order of their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CollectionList {
    pub collections: Vec<Collection>,
}

/// What an alias is to stand for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AliasTarget {
    #[schema(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]*$", max_length = 128, example = "photos-v2")]
    pub collection: String,
}

fn default_target_recall() -> f32 {
    DEFAULT_TARGET_RECALL
}

fn recall_or_default<'de, D: Deserializer<'de>>(field: D) -> Result<f32, D::Error> {
    Ok(Option::deserialize(field)?.unwrap_or(DEFAULT_TARGET_RECALL))
}

/// In the order of their numbers, which are the same in Rust and in protobuf.
const METRICS: [Metric; 3] = [Metric::L2, Metric::Cosine, Metric::Dot];
const DATATYPES: [Datatype; 2] = [Datatype::F32, Datatype::F16];
const ID_TYPES: [IdType; 2] = [IdType::Integer, IdType::String];
const FIELD_TYPES: [FieldType; 8] = [
    FieldType::Keyword,
    FieldType::Integer,
    FieldType::Float,
    FieldType::Bool,
    FieldType::Uuid,
    FieldType::Datetime,
    FieldType::Geo,
    FieldType::Text,
];

impl From<CollectionSettings> for proto::CollectionSettings {
    fn from(settings: CollectionSettings) -> Self {
        Self {
            dim: settings.dim,
            metric: settings.metric as i32,
            datatype: settings.datatype as i32,
            target_recall: Some(settings.target_recall),
            id_type: settings.id_type as i32,
            fields: settings.fields.into_iter().map(|(path, kind)| (path, kind as i32)).collect(),
        }
    }
}

impl TryFrom<proto::CollectionSettings> for CollectionSettings {
    type Error = Error;

    fn try_from(settings: proto::CollectionSettings) -> Result<Self> {
        let &metric = METRICS
            .get(settings.metric as usize)
            .ok_or_else(|| Error::invalid("`metric` must be l2, cosine or dot"))?;
        let &datatype = DATATYPES
            .get(settings.datatype as usize)
            .ok_or_else(|| Error::invalid("`datatype` must be f32 or f16"))?;
        let target_recall = settings.target_recall.unwrap_or(DEFAULT_TARGET_RECALL);
        let &id_type = ID_TYPES
            .get(settings.id_type as usize)
            .ok_or_else(|| Error::invalid("`id_type` must be integer or string"))?;
        let fields = fields_of(settings.fields)?;
        Ok(Self { dim: settings.dim, metric, datatype, target_recall, id_type, fields })
    }
}

pub(crate) fn fields_of(numbered: BTreeMap<String, i32>) -> Result<Fields> {
    let field = |(path, kind)| Some((path, *FIELD_TYPES.get(kind as usize)?));
    let fields = numbered.into_iter().map(field).collect::<Option<_>>();
    fields.ok_or_else(|| {
        Error::invalid(
            "a field must be a keyword, integer, float, bool, uuid, datetime, geo or text",
        )
    })
}

impl From<Collection> for proto::Collection {
    fn from(collection: Collection) -> Self {
        Self {
            settings: Some(collection.settings().into()),
            name: collection.name,
            id: collection.id,
            count: collection.count,
            count_is_current: collection.count_is_current,
            partitions: collection.partitions,
            cells: collection.cells,
            rebalancing: collection.rebalancing,
            measured_recall: collection.measured_recall,
            measured_recall_error: collection.measured_recall_error,
            deleting: collection.deleting,
        }
    }
}

impl TryFrom<proto::Collection> for Collection {
    type Error = Error;

    fn try_from(collection: proto::Collection) -> Result<Self> {
        let CollectionSettings { dim, metric, datatype, target_recall, id_type, fields } =
            collection.settings.unwrap_or_default().try_into()?;
        Ok(Self {
            name: collection.name,
            id: collection.id,
            dim,
            metric,
            datatype,
            target_recall,
            id_type,
            fields,
            count: collection.count,
            count_is_current: collection.count_is_current,
            partitions: collection.partitions,
            cells: collection.cells,
            rebalancing: collection.rebalancing,
            measured_recall: collection.measured_recall,
            measured_recall_error: collection.measured_recall_error,
            deleting: collection.deleting,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_dim_is_required_in_json_and_in_protobuf() {
        let json: CollectionSettings = serde_json::from_str(r#"{"dim": 96}"#).unwrap();
        let protobuf = proto::CollectionSettings { dim: 96, ..Default::default() };
        assert_eq!((json.metric, json.datatype), (Metric::L2, Datatype::F32));
        assert_eq!(json.target_recall, 0.95);
        assert_eq!(protobuf.try_into(), Ok(json));
    }

    #[test]
    fn an_unknown_metric_is_refused_instead_of_read_as_the_default() {
        let settings = proto::CollectionSettings { dim: 96, metric: 7, ..Default::default() };
        assert!(CollectionSettings::try_from(settings).is_err());
    }

    #[test]
    fn a_name_cannot_escape_a_path() {
        for name in ["", "..", ".hidden", "a/b", "a b", "ü", &"x".repeat(MAX_NAME_BYTES + 1)] {
            assert!(validate_name(name).is_err(), "{name:?} was accepted");
        }
        assert_eq!(validate_name("Photos_v2.1-eu"), Ok(()));
    }

    #[test]
    fn a_metric_or_datatype_has_the_same_number_in_rust_and_in_protobuf() {
        for (number, metric) in (0..).zip(METRICS) {
            let name = proto::Metric::try_from(number).unwrap().as_str_name();
            assert_eq!(
                (metric as i32, name),
                (number, &*format!("METRIC_{metric:?}").to_uppercase())
            );
        }
        for (number, datatype) in (0..).zip(DATATYPES) {
            let name = proto::Datatype::try_from(number).unwrap().as_str_name();
            assert_eq!((datatype as i32, name), (number, &*format!("DATATYPE_{datatype:?}")));
        }
    }
}
