//! Collections: their names, the settings that their owners choose, and how they are described.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use trellis_types::{
    CollectionId, Datatype, FieldType, Fields, IdType, Metric, NamedVectors, PointSchema, Schema,
    Sparse,
};
use utoipa::ToSchema;

use crate::limits::{self, DEFAULT_TARGET_RECALL, MAX_NAME_BYTES};
use crate::vectors::{self, by_name};
use crate::{Error, Result, SparseSettings, VectorSettings, payload, proto};

/// What the own graph of a collection with no dense vector is of. It holds only stand-ins.
const NO_VECTOR: Schema = Schema {
    dim: trellis_types::vectors::STAND_IN_AXES,
    metric: Metric::L2,
    datatype: Datatype::F16,
};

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
    /// The length of the vector that has no name. Leave it out if there are only named ones.
    #[serde(default)]
    #[schema(maximum = 4096, example = 4)]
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
    /// Further dense vectors, by their names. Each has a graph of its own, and a point may lack any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "by_name")]
    pub vectors: BTreeMap<String, VectorSettings>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "by_name")]
    pub sparse_vectors: BTreeMap<String, SparseSettings>,
    /// Whether points may lack a vector even though there are no named ones. Every search is then filtered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub optional_vector: bool,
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
            vectors: BTreeMap::new(),
            sparse_vectors: BTreeMap::new(),
            optional_vector: false,
        }
    }

    /// The settings of a collection whose own graph has this `schema`.
    pub fn of(schema: Schema, target_recall: f32, points: &PointSchema) -> Self {
        let unnamed = points.dense("", schema).map(VectorSettings::from);
        let named = points.named.as_deref().cloned().unwrap_or_default();
        let dense = named.dense.into_iter().filter(|(name, _)| !name.is_empty());
        Self {
            dim: unnamed.map_or(0, |it| it.dim),
            metric: unnamed.map(|it| it.metric).unwrap_or_default(),
            datatype: unnamed.map(|it| it.datatype).unwrap_or_default(),
            target_recall,
            id_type: points.id_type,
            fields: points.fields.clone(),
            vectors: dense.map(|(name, schema)| (name, schema.into())).collect(),
            sparse_vectors: named
                .sparse
                .into_iter()
                .map(|(name, Sparse { idf })| (name, SparseSettings { idf }))
                .collect(),
            optional_vector: points.has_bare
                && (points.named.is_none()
                    || points.named.as_deref() == Some(&NamedVectors::default())),
        }
    }

    /// Whether every point has just the one vector with no name.
    pub fn is_plain(&self) -> bool {
        self.vectors.is_empty() && self.sparse_vectors.is_empty() && !self.optional_vector
    }

    pub fn validate(&self) -> Result<()> {
        if self.dim > 0 || self.is_plain() {
            limits::within("dim", self.dim, limits::DIM)?;
        } else if (self.metric, self.datatype) != Default::default() {
            return Err(Error::invalid(
                "with no `dim`, give `metric` and `datatype` for each of the `vectors`",
            ));
        }
        self.vectors
            .values()
            .try_for_each(|named| limits::within("dim", named.dim, limits::DIM))?;
        vectors::validate_names(self.vectors.keys().chain(self.sparse_vectors.keys()))?;
        payload::validate_fields(&self.fields)?;
        limits::within("target_recall", self.target_recall, limits::TARGET_RECALL)
    }

    /// Every dense vector, the unnamed first.
    pub fn dense(&self) -> impl Iterator<Item = (&str, Schema)> {
        let Self { dim, metric, datatype, .. } = *self;
        let unnamed =
            (dim > 0 || self.is_plain()).then_some(("", VectorSettings { dim, metric, datatype }));
        let named = self.vectors.iter().map(|(name, &settings)| (&name[..], settings));
        unnamed.into_iter().chain(named).map(|(name, settings)| (name, settings.into()))
    }

    pub fn point_schema(&self) -> PointSchema {
        let dense =
            BTreeMap::from_iter(self.dense().map(|(name, schema)| (name.to_owned(), schema)));
        let sparse = self
            .sparse_vectors
            .iter()
            .map(|(name, &SparseSettings { idf })| (name.clone(), Sparse { idf }));
        let named = NamedVectors { dense, sparse: sparse.collect() };
        let is_only_unnamed = named.sparse.is_empty() && named.dense.keys().eq([""]);
        PointSchema {
            id_type: self.id_type,
            fields: self.fields.clone(),
            has_bare: named.dense.is_empty() || self.optional_vector && is_only_unnamed,
            named: (!is_only_unnamed).then(|| Arc::new(named)),
        }
    }

    /// That of the collection's own graph.
    pub fn schema(&self) -> Schema {
        self.dense().next().map_or(NO_VECTOR, |(_, schema)| schema)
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
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "by_name")]
    pub vectors: BTreeMap<String, VectorSettings>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "by_name")]
    pub sparse_vectors: BTreeMap<String, SparseSettings>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub optional_vector: bool,
    /// Live points.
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
            vectors: self.vectors.clone(),
            sparse_vectors: self.sparse_vectors.clone(),
            optional_vector: self.optional_vector,
        }
    }

    /// An empty collection with these settings.
    pub fn new(name: String, id: u32, settings: CollectionSettings) -> Self {
        let CollectionSettings {
            dim,
            metric,
            datatype,
            target_recall,
            id_type,
            fields,
            vectors,
            sparse_vectors,
            optional_vector,
        } = settings;
        Self {
            name,
            id,
            dim,
            metric,
            datatype,
            target_recall,
            id_type,
            fields,
            vectors,
            sparse_vectors,
            optional_vector,
            count: 0,
            count_is_current: true,
            partitions: 0,
            cells: 0,
            rebalancing: false,
            measured_recall: None,
            measured_recall_error: None,
            deleting: false,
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
            vectors: settings.vectors.into_iter().map(|(name, it)| (name, it.into())).collect(),
            sparse_vectors: settings
                .sparse_vectors
                .into_iter()
                .map(|(name, SparseSettings { idf })| (name, proto::SparseSettings { idf }))
                .collect(),
            optional_vector: settings.optional_vector,
        }
    }
}

impl From<VectorSettings> for proto::VectorSettings {
    fn from(VectorSettings { dim, metric, datatype }: VectorSettings) -> Self {
        Self { dim, metric: metric as i32, datatype: datatype as i32 }
    }
}

impl TryFrom<proto::VectorSettings> for VectorSettings {
    type Error = Error;

    fn try_from(settings: proto::VectorSettings) -> Result<Self> {
        let &metric = METRICS
            .get(settings.metric as usize)
            .ok_or_else(|| Error::invalid("`metric` must be l2, cosine or dot"))?;
        let &datatype = DATATYPES
            .get(settings.datatype as usize)
            .ok_or_else(|| Error::invalid("`datatype` must be f32 or f16"))?;
        Ok(Self { dim: settings.dim, metric, datatype })
    }
}

impl TryFrom<proto::CollectionSettings> for CollectionSettings {
    type Error = Error;

    fn try_from(settings: proto::CollectionSettings) -> Result<Self> {
        let proto::CollectionSettings { dim, metric, datatype, optional_vector, .. } = settings;
        let VectorSettings { dim, metric, datatype } =
            proto::VectorSettings { dim, metric, datatype }.try_into()?;
        let vectors = settings
            .vectors
            .into_iter()
            .map(|(name, it)| Ok((name, it.try_into()?)))
            .collect::<Result<_>>()?;
        let sparse = settings.sparse_vectors.into_iter();
        let sparse_vectors =
            sparse.map(|(name, it)| (name, SparseSettings { idf: it.idf })).collect();
        let target_recall = settings.target_recall.unwrap_or(DEFAULT_TARGET_RECALL);
        let &id_type = ID_TYPES
            .get(settings.id_type as usize)
            .ok_or_else(|| Error::invalid("`id_type` must be integer or string"))?;
        let fields = fields_of(settings.fields)?;
        Ok(Self {
            dim,
            metric,
            datatype,
            target_recall,
            id_type,
            fields,
            vectors,
            sparse_vectors,
            optional_vector,
        })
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
        let settings = collection.settings.unwrap_or_default().try_into()?;
        Ok(Self {
            count: collection.count,
            count_is_current: collection.count_is_current,
            partitions: collection.partitions,
            cells: collection.cells,
            rebalancing: collection.rebalancing,
            measured_recall: collection.measured_recall,
            measured_recall_error: collection.measured_recall_error,
            deleting: collection.deleting,
            ..Self::new(collection.name, collection.id, settings)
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
