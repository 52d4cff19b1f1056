//! A collection's settings, which its owner chooses.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::format::Since;
use crate::vectors;

pub const MAX_DIM: usize = 4096;
pub const MAX_K: usize = 1000;
/// The most fields that a collection may declare.
pub const MAX_FIELDS: usize = 32;

/// How nearness is measured. Under every metric a smaller distance is nearer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// The squared Euclidean distance.
    #[default]
    L2,
    /// One minus the cosine of the angle.
    Cosine,
    /// The dot product, negated.
    Dot,
}

/// How the components of a vector are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Datatype {
    #[default]
    F32,
    F16,
}

/// What a collection's vectors are. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    #[serde(deserialize_with = "dim_in_range")]
    pub dim: usize,
    pub metric: Metric,
    pub datatype: Datatype,
}

/// What a collection's points are, apart from the vector in its own graph.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointSchema {
    pub id_type: IdType,
    pub fields: Fields,
    /// Absent if a point has only the one vector with no name.
    #[serde(with = "Since::<9>")]
    pub named: Option<Arc<NamedVectors>>,
    /// Whether a point may be [bare](crate::vectors), so that searches have to filter such points out.
    #[serde(with = "Since::<9>")]
    pub has_bare: bool,
}

/// The [vectors](crate::vectors) that a collection's points may have. The unnamed one has the empty name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedVectors {
    /// The first is in the collection's own graph. Each other has a sibling collection.
    pub dense: BTreeMap<String, Schema>,
    pub sparse: BTreeMap<String, Sparse>,
}

/// How a sparse vector is scored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sparse {
    /// Whether each of a query's terms is weighted by its inverse document frequency, as in BM25.
    pub idf: bool,
}

impl PointSchema {
    /// Its `geo` fields, if it has any.
    pub fn places(&self) -> Option<Fields> {
        let mut places = self.fields.clone();
        places.retain(|_, &mut kind| kind == FieldType::Geo);
        Some(places).filter(|places| !places.is_empty())
    }

    /// The name of the vector in the collection's own graph, if it has a dense one.
    pub fn head_name(&self) -> Option<&str> {
        self.named.as_ref().map_or(Some(""), |named| named.dense.keys().next().map(String::as_str))
    }

    /// The schema of a dense vector, given that of the collection's own graph.
    pub fn dense(&self, name: &str, head: Schema) -> Option<Schema> {
        match &self.named {
            Some(named) => named.dense.get(name).copied(),
            None => name.is_empty().then_some(head),
        }
    }

    pub fn sparse(&self, name: &str) -> Option<Sparse> {
        self.named.as_ref()?.sparse.get(name).copied()
    }

    /// The declared fields, and those that show which vectors a point has.
    pub fn columns(&self) -> Fields {
        let mut fields = self.fields.clone();
        if self.has_bare || self.named.is_some() {
            fields.insert(vectors::NAMES_FIELD.into(), FieldType::Keyword);
        }
        let sparse = self.named.iter().flat_map(|named| named.sparse.keys());
        fields.extend(sparse.map(|name| (vectors::terms_field(name), FieldType::Integer)));
        fields
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IdType {
    #[default]
    Integer,
    String,
}

/// The declared members of payloads, by their paths. `a.b` is the member `b` of the member `a`.
pub type Fields = BTreeMap<String, FieldType>;

/// Fields to declare, or with `None` to declare no longer.
pub type FieldChanges = BTreeMap<String, Option<FieldType>>;

/// What a declared field holds, singly or in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FieldType {
    Keyword,
    Integer,
    Float,
    Bool,
    /// A string that spells a UUID. All spellings of one are equal. Since format 9.
    Uuid,
    /// A string that spells a date, and perhaps a time. This and the next two are since format 9 too.
    Datetime,
    /// An object with `lat` and `lon`.
    Geo,
    /// A string, which is tested by its words.
    Text,
}

fn dim_in_range<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    let dim = Some(usize::deserialize(deserializer)?).filter(|dim| (1..=MAX_DIM).contains(dim));
    dim.ok_or_else(|| serde::de::Error::custom("the dimension is out of range"))
}

impl Schema {
    /// The size of one stored vector.
    pub fn vector_bytes(&self) -> usize {
        match self.datatype {
            Datatype::F32 => 4 * self.dim,
            Datatype::F16 => 2 * self.dim,
        }
    }
}
