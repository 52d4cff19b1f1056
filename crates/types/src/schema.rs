//! A collection's settings, which its owner chooses.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};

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

/// What a collection's points are, apart from their vectors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointSchema {
    pub id_type: IdType,
    pub fields: Fields,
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
