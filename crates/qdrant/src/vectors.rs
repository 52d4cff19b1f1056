//! Points' vectors, as requests give them and as replies show them.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::marker::PhantomData;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error as _, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use trellis_api::vectors::by_name;
use trellis_api::{Datatype, Error, Result, Vector, Vectors};

use crate::scores::as_stored;
use crate::values::Floats;
use crate::{Target, bm25};

/// A dense vector or a sparse one.
#[derive(Clone, Default)]
pub struct Given {
    vector: Vector,
    is_of_text: bool,
}

/// A sparse vector has the first two, and a text the others.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Object {
    indices: Option<Vec<u32>>,
    values: Option<Floats>,
    text: Option<String>,
    model: Option<String>,
    options: Option<bm25::Options>,
}

impl Given {
    /// In a query, all words of a text count the same.
    pub fn into_query(mut self) -> Vector {
        if self.is_of_text {
            self.vector.values.fill(1.0);
        }
        self.vector
    }
}

/// Something for each vector, by its name. A list is for the unnamed one.
pub struct ByName<T>(pub BTreeMap<String, T>);

/// A point's vectors in a reply.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Shown {
    Unnamed(Vec<f32>),
    Named(Vectors),
}

impl Target {
    /// A point's unnamed vector, which is empty if it has none, and its others.
    pub(crate) fn to_own(
        &self,
        given: impl IntoIterator<Item = (String, Given)>,
    ) -> Result<(Vec<f32>, Vectors)> {
        let mut named = Vectors::new();
        for (name, Given { mut vector, .. }) in given {
            if !vector.is_sparse && vector.values.is_empty() || vector.is_sparse && name.is_empty()
            {
                return Err(Error::invalid(
                    "give a dense vector its components, and a sparse one a name",
                ));
            }
            // Rounding a very short or long vector to 16 bits would lose its direction.
            if let Some(schema) = self.dense(&name).filter(|it| it.datatype == Datatype::F16) {
                vector.values = as_stored(schema.metric, vector.values);
            }
            named.insert(name, vector);
        }
        Ok((named.remove("").unwrap_or_default().values, named))
    }

    /// A vector as Qdrant would have stored it.
    pub(crate) fn as_stored(&self, name: &str, mut vector: Vector) -> Vector {
        if let Some(schema) = self.dense(name) {
            vector.values = as_stored(schema.metric, vector.values);
        }
        vector
    }

    pub(crate) fn show(&self, unnamed: Vec<f32>, mut named: Vectors) -> Shown {
        if !unnamed.is_empty() {
            if named.is_empty() {
                return Shown::Unnamed(self.as_stored("", Vector::dense(unnamed)).values);
            }
            named.insert(String::new(), Vector::dense(unnamed));
        }
        named
            .iter_mut()
            .for_each(|(name, vector)| *vector = self.as_stored(name, std::mem::take(vector)));
        Shown::Named(named)
    }
}

impl<'de> Deserialize<'de> for Given {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::default())
    }
}

impl<'de> Visitor<'de> for Given {
    type Value = Self;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a dense or a sparse vector; anything else is not supported")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self, A::Error> {
        Floats::deserialize(SeqAccessDeserializer::new(list))
            .map(|it| Self { vector: Vector::dense(it.0), ..self })
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Self, A::Error> {
        match Object::deserialize(MapAccessDeserializer::new(members))? {
            Object {
                indices: Some(indices),
                values: Some(values),
                text: None,
                model: None,
                options: None,
            } => Ok(Self { vector: Vector::sparse(indices, values.0), ..self }),
            Object {
                indices: None,
                values: None,
                text: Some(text),
                model: Some(model),
                options,
            } => {
                let vector = bm25::embed(&model, &text, options.unwrap_or_default());
                Ok(Self {
                    vector: vector.map_err(|error| A::Error::custom(error.message))?,
                    is_of_text: true,
                })
            }
            _ => Err(A::Error::custom("give `indices` and `values`, or `text` and `model`")),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByName<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ByNameVisitor(PhantomData)).map(Self)
    }
}

struct ByNameVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ByNameVisitor<T> {
    type Value = BTreeMap<String, T>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a dense vector, or vectors by their names")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
        Ok([(String::new(), T::deserialize(SeqAccessDeserializer::new(list))?)].into())
    }

    fn visit_map<A: MapAccess<'de>>(self, named: A) -> Result<Self::Value, A::Error> {
        by_name(MapAccessDeserializer::new(named))
    }
}
