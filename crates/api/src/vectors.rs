//! Named vectors: their settings, their JSON, and how a point's are [stored](trellis_types::vectors).

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trellis_types::payload;
use trellis_types::vectors::{self, Entry, Kind};
use trellis_types::{Datatype, Metric, PointKey, PointSchema, Schema};
use utoipa::ToSchema;

use crate::limits::{self, MAX_NAME_BYTES, MAX_VECTORS};
use crate::{Error, Result, StoredPoint, Vector, proto};

/// A point's vectors by their names.
pub type Vectors = BTreeMap<String, Vector>;

/// What one dense vector is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VectorSettings {
    #[schema(minimum = 1, maximum = 4096)]
    pub dim: u32,
    #[serde(default)]
    #[schema(value_type = proto::Metric)]
    pub metric: Metric,
    #[serde(default)]
    #[schema(value_type = proto::Datatype)]
    pub datatype: Datatype,
}

/// How a sparse vector is scored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SparseSettings {
    /// Whether each of a query's terms is weighted by its inverse document frequency, as in BM25.
    #[serde(default)]
    pub idf: bool,
}

impl From<VectorSettings> for Schema {
    fn from(VectorSettings { dim, metric, datatype }: VectorSettings) -> Self {
        Self { dim: dim as usize, metric, datatype }
    }
}

impl From<Schema> for VectorSettings {
    fn from(Schema { dim, metric, datatype }: Schema) -> Self {
        Self { dim: dim as u32, metric, datatype }
    }
}

pub(crate) fn validate_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut names = Vec::from_iter(names);
    limits::at_most("vectors", names.len(), MAX_VECTORS)?;
    names.sort();
    let is_fit = |name: &&String| {
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control)
    };
    if !names.iter().all(is_fit) || names.array_windows().any(|[a, b]| a == b) {
        return Err(Error::invalid(format!(
            "give each vector a name of its own, of 1 to {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(())
}

/// The error for a name that is not that of one of a collection's vectors of this `kind`.
pub fn no_such_vector(kind: &str, name: &str) -> Error {
    Error::invalid(match name {
        "" => format!("the collection has no unnamed {kind} vector; give a vector's name"),
        name => format!("the collection has no {kind} vector `{name:.128}`"),
    })
}

impl Vector {
    pub fn dense(values: Vec<f32>) -> Self {
        Self { values, ..Self::default() }
    }

    pub fn sparse(indices: Vec<u32>, values: Vec<f32>) -> Self {
        Self { values, indices, is_sparse: true }
    }

    /// A sparse vector's indices and values, in order, once they are found valid.
    pub fn terms(&self) -> Result<Vec<(u32, f32)>> {
        let mut terms =
            Vec::from_iter(self.indices.iter().copied().zip(self.values.iter().copied()));
        terms.sort_unstable_by_key(|&(index, _)| index);
        let is_sound = self.indices.len() == self.values.len()
            && self.values.iter().all(|value| value.is_finite())
            && terms.is_sorted_by(|a, b| a.0 < b.0);
        let advice = "give a sparse vector distinct `indices`, and as many finite `values`";
        is_sound.then_some(terms).ok_or_else(|| Error::invalid(advice))
    }
}

/// How many numbers some vectors have.
pub fn numbers(vector: &[f32], vectors: &Vectors) -> usize {
    vector.len() + vectors.values().map(|it| it.values.len() + it.indices.len()).sum::<usize>()
}

/// Checks a point's vectors, and gives the section, if it needs one, to its `stored` payload. `store` checks the dense
/// vector of a name and gives its stored form, unless the collection has none of that name.
pub fn to_store<'a>(
    (vector, named): (&[f32], &Vectors),
    stored: &'a [u8],
    of: &PointSchema,
    store: impl Fn(&str, &[f32]) -> Option<Result<(Datatype, Vec<u8>)>>,
) -> Result<Cow<'a, [u8]>> {
    let dense = |name: &str, values| {
        store(name, values).unwrap_or_else(|| Err(no_such_vector("dense", name)))
    };
    if of.named.is_none() && named.is_empty() && !(of.has_bare && vector.is_empty()) {
        return dense("", vector).and(Ok(vectors::split(stored).map_or(stored, |it| it.1).into()));
    }
    if named.contains_key("") {
        return Err(Error::invalid("give the vector that has no name as `vector`"));
    }
    let unnamed = (!vector.is_empty()).then(|| Vector::dense(vector.to_vec()));
    let mut entries = Vec::new();
    for (name, given) in
        unnamed.iter().map(|it| ("", it)).chain(named.iter().map(|(name, it)| (&name[..], it)))
    {
        let (kind, data) = if given.is_sparse || !given.indices.is_empty() {
            of.sparse(name).ok_or_else(|| no_such_vector("sparse", name))?;
            let words =
                given.terms()?.into_iter().flat_map(|(index, value)| [index, value.to_bits()]);
            (Kind::Sparse, words.flat_map(u32::to_le_bytes).collect())
        } else {
            let (datatype, data) = dense(name, &given.values)?;
            match of.head_name() == Some(name) {
                true => (Kind::Head, vectors::head_hash(&given.values).into()),
                false => (datatype.into(), data),
            }
        };
        entries.push((name, kind, data));
    }
    let entries = entries.iter().map(|&(name, kind, ref data)| Entry { name, kind, data });
    let whole = Some(vectors::with_entries(stored, entries)).filter(|it| payload::fits(it));
    whole.map(Cow::from).ok_or_else(|| {
        Error::invalid("its payload, with all of its vectors but the first, is over 64 KiB")
    })
}

/// The vector of a point's record in a head of this dimension, given what [`to_store`] made of its payload.
pub fn of_head(
    id: PointKey,
    (vector, mut named): (Vec<f32>, Vectors),
    stored: &[u8],
    dim: usize,
) -> Vec<f32> {
    let Some(section) = vectors::section(stored) else { return vector };
    match section.entries().find(|entry| entry.kind == Kind::Head) {
        Some(head) => named.remove(head.name).map_or(vector, |named| named.values),
        None => vectors::stand_in(id).into_iter().chain(std::iter::repeat(0.0)).take(dim).collect(),
    }
}

/// A point's unnamed vector, which is empty if it has none, and its others, from its record in the head.
pub fn unpack(mut of_head: Vec<f32>, stored: &[u8]) -> (Vec<f32>, Vectors) {
    let Some(section) = vectors::section(stored) else { return (of_head, Vectors::new()) };
    let mut vector = |entry: Entry| match entry.kind {
        Kind::Head => Vector::dense(std::mem::take(&mut of_head)),
        Kind::Sparse => {
            let (indices, values) = entry.terms().unzip();
            Vector::sparse(indices, values)
        }
        _ => Vector::dense(entry.floats().unwrap_or_default()),
    };
    let mut named =
        Vectors::from_iter(section.entries().map(|entry| (entry.name.to_owned(), vector(entry))));
    (named.remove("").unwrap_or_default().values, named)
}

impl StoredPoint {
    /// How many numbers its vectors have.
    pub fn numbers(&self) -> usize {
        numbers(&self.vector, &self.vectors)
    }

    /// The vector of this name, which is empty for the unnamed one.
    pub fn vector_named(&self, name: &str) -> Option<Vector> {
        match name {
            "" => (!self.vector.is_empty()).then(|| Vector::dense(self.vector.clone())),
            name => self.vectors.get(name).cloned(),
        }
    }
}

/// A sparse vector.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SparseVector<'a> {
    indices: Cow<'a, [u32]>,
    values: Cow<'a, [f32]>,
}

/// A dense vector, or a sparse one.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum AnyVector<'a> {
    Dense(&'a [f32]),
    Sparse(SparseVector<'a>),
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let sparse =
            SparseVector { indices: (&self.indices).into(), values: (&self.values).into() };
        if self.is_sparse { AnyVector::Sparse(sparse) } else { AnyVector::Dense(&self.values) }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::default())
    }
}

impl<'de> Visitor<'de> for Vector {
    type Value = Self;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a list of numbers, or `indices` and `values`")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self, A::Error> {
        Box::<[f32]>::deserialize(SeqAccessDeserializer::new(list)).map(|it| Self::dense(it.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Self, A::Error> {
        let SparseVector { indices, values } =
            Deserialize::deserialize(MapAccessDeserializer::new(members))?;
        Ok(Self::sparse(indices.into(), values.into()))
    }
}

/// Deserializes an object with a member for each vector, and gives up as soon as it has too many, or one twice.
pub fn by_name<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    object: D,
) -> Result<BTreeMap<String, T>, D::Error> {
    struct Bounded<T>(BTreeMap<String, T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
        type Value = BTreeMap<String, T>;

        fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
            formatter.write_str("an object with a member for each vector")
        }

        fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self::Value, A::Error> {
            while let Some(name) = members.next_key::<String>()? {
                // A name may be copied for each point of a batch.
                if name.len() > MAX_NAME_BYTES {
                    return Err(de::Error::custom(format!(
                        "a vector's name has at most {MAX_NAME_BYTES} bytes"
                    )));
                }
                if self.0.insert(name, members.next_value()?).is_some()
                    || self.0.len() > MAX_VECTORS + 1
                {
                    return Err(de::Error::custom(format!(
                        "name at most {MAX_VECTORS} vectors, each once"
                    )));
                }
            }
            Ok(self.0)
        }
    }

    object.deserialize_map(Bounded(BTreeMap::new()))
}
