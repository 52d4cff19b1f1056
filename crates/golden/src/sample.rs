//! Makes sample values of any serde type. It acts as a deserializer that makes up each value that
//! it is asked for, and records the kind and name of each.
//!
//! A part of a value has a *position*: the indexes of the fields and variants that lead to it. Each
//! number is a hash of its position, each option is present, and each list has one item. So a
//! sample depends on no name, and stays the same when variants are added.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};
use trellis_types::format::{self, Format};

use crate::{FieldLayout, Samples};

type Position = Vec<u32>;

/// The layout of `T`, and a sample for each variant at each position. A sample's label is its
/// format version and that position.
pub fn trace<T: Format>() -> (FieldLayout, Samples) {
    let (mut tracer, mut samples) = (Tracer::default(), Samples::new());
    let (mut targets, mut done) = (vec![Position::new()], BTreeSet::new());
    while let Some(target) = targets.pop() {
        if done.insert(target.clone()) {
            tracer.target = target;
            let value = T::deserialize(&mut tracer);
            let bytes = format::encode(&value.unwrap_or_else(|e| panic!("{}: {e}", T::NAME)));
            samples.insert(format!("v{}{}", bytes[0], dotted(&tracer.target)), bytes);
            targets.append(&mut tracer.other_variants);
        }
    }
    let mut layout = FieldLayout::default();
    for (position, (kind, name)) in tracer.parts {
        layout.add(dotted(&position), kind, name);
    }
    (layout, samples)
}

fn dotted(steps: &[impl ToString]) -> String {
    format!("/{}", Vec::from_iter(steps.iter().map(ToString::to_string)).join("."))
}

#[derive(Default)]
struct Tracer {
    /// The position of the variant that this sample is for. Every enum that is not on the path to
    /// it takes its first variant.
    target: Position,
    position: Position,
    names: Vec<String>,
    /// The structs and enums that enclose the position.
    types: Vec<&'static str>,
    /// The kind and the name at each position that any sample has reached.
    parts: BTreeMap<Position, (&'static str, String)>,
    /// The variants that this sample did not take, each of which needs a sample of its own.
    other_variants: Vec<Position>,
}

impl Tracer {
    /// Notes what is at the position, and returns a number for it. The number takes two bytes as a
    /// varint, and is small enough to be a valid dimension.
    fn note(&mut self, kind: &'static str) -> u16 {
        self.parts.insert(self.position.clone(), (kind, dotted(&self.names)));
        let mix = |hash: u32, step: &u32| (hash ^ step).wrapping_mul(0x0100_0193);
        128 + (self.position.iter().fold(0x811c_9dc5, mix) % 3967) as u16
    }

    fn at<T>(&mut self, index: usize, name: impl ToString, run: impl FnOnce(&mut Self) -> T) -> T {
        self.position.push(index as u32);
        self.names.push(name.to_string());
        let result = run(self);
        self.position.pop();
        self.names.pop();
        result
    }

    /// Runs the visitor `V` of a struct or an enum. The visitor's type name identifies the value's
    /// type, so that recursion can be detected.
    fn within<V, T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        self.types.push(std::any::type_name::<V>());
        let result = run(self);
        self.types.pop();
        result
    }

    /// Whether the position is inside a type that contains itself. There options are absent and
    /// lists are empty, so that the sample is finite.
    fn is_recursing(&self) -> bool {
        BTreeSet::from_iter(&self.types).len() < self.types.len()
    }

    fn parts(&mut self, count: usize, names: &'static [&'static str]) -> Parts<'_> {
        Parts { tracer: self, names, next: 0, count }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.note(stringify!($kind)) as $kind)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8,
        deserialize_u16 visit_u16 u16,
        deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64,
        deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16,
        deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64,
        deserialize_i128 visit_i128 i128,
        deserialize_f32 visit_f32 f32,
        deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("cannot make a sample of {}", dotted(&self.names))))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("bool");
        visitor.visit_bool(true)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.note("string").to_string())
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // Borrowed bytes are a list of plain values, of one to three, five or six words each.
        static BYTES: std::sync::LazyLock<Vec<u8>> =
            std::sync::LazyLock::new(|| (0..120).map(|at| at / 4).collect());
        self.note("bytes");
        visitor.visit_borrowed_bytes(&BYTES)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.note("bytes").to_le_bytes().to_vec())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("option");
        if self.is_recursing() {
            return visitor.visit_none();
        }
        self.at(0, "?", |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("list");
        visitor.visit_seq(self.parts(usize::from(!self.is_recursing()), &["*"]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("map");
        visitor.visit_map(self.parts(2 * usize::from(!self.is_recursing()), &["key", "value"]))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.within::<V, _>(|tracer| visitor.visit_newtype_struct(tracer))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(len, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.within::<V, _>(|tracer| tracer.deserialize_tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.within::<V, _>(|tracer| visitor.visit_seq(tracer.parts(fields.len(), fields)))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note("enum");
        self.within::<V, _>(|tracer| {
            if !tracer.is_recursing() {
                let at = |index| [&tracer.position[..], &[index as u32]].concat();
                tracer.other_variants.extend((1..variants.len()).map(at));
            }
            let wanted = tracer.target.strip_prefix(&tracer.position[..]).and_then(<[_]>::first);
            let index = wanted.map_or(0, |&index| index as usize);
            tracer.at(index, variants[index], |tracer| {
                tracer.note("variant");
                visitor.visit_enum(tracer)
            })
        })
    }
}

impl<'de> de::EnumAccess<'de> for &mut Tracer {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = *self.position.last().expect("a variant has a position");
        Ok((seed.deserialize(U32Deserializer::<Error>::new(index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Tracer {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.parts(1, &[]).take(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(len, &[]))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields.len(), fields))
    }
}

/// The fields of a struct or a tuple, the item of a list, or the key and the value of a map.
struct Parts<'a> {
    tracer: &'a mut Tracer,
    /// The names of the parts. A part with no name here is named by its index.
    names: &'static [&'static str],
    next: usize,
    count: usize,
}

impl Parts<'_> {
    fn take<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let index = self.next;
        self.next += 1;
        let name = self.names.get(index).map_or(index.to_string(), ToString::to_string);
        self.tracer.at(index, name, |tracer| seed.deserialize(tracer))
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        (self.next < self.count).then(|| self.take(seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.take(seed)
    }
}
