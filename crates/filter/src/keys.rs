//! A value's *key* is 64 bits that sort as the values of its type do. So every comparison is a few
//! spans of keys, whatever the type, and is the same on every server.
//!
//! A keyword's key is 64 bits of its SHA-256. Among a billion keywords, one shares the key of a given
//! other with a chance of 5e-11, and to make one that does takes 2^64 hashes.
//!
//! A *large* integer, from 2^63 to 2^64 - 1, has no key among the signed integers. It is its own key among
//! the booleans, which need only 0 and 1.

use std::cmp::Ordering;
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use sha2::{Digest, Sha256};
use trellis_types::FieldType;

use crate::geo::Place;
use crate::{dates, uuids};

const SIGN: u64 = 1 << 63;
/// A set has the first of these keys of booleans without the second, or the reverse, if it lists large
/// integers. In any other, each goes with its nearest float.
const LISTS_LARGE: [u64; 2] = [2, 3];
/// A set of doubles has this key of booleans. Without it, a server of format 8 widens the set a little.
const IS_EXACT: u64 = 4;
const TYPES: [FieldType; 4] =
    [FieldType::Keyword, FieldType::Integer, FieldType::Float, FieldType::Bool];

/// The keys from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

/// A set of values: for each type, spans that are in order and do not overlap. A number that is both an
/// integer and a float is in the set as both, or as neither.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeySet([Vec<Span>; 4]);

/// The type and the key of a value that is not a list, an object or null.
pub(crate) fn key_of(value: &Value) -> Option<(FieldType, u64)> {
    Some(match value {
        Value::String(text) => (FieldType::Keyword, text_key(text)),
        Value::Bool(flag) => (FieldType::Bool, u64::from(*flag)),
        _ => match (value.as_i64(), value.as_u64()) {
            (Some(integer), _) => (FieldType::Integer, integer_key(integer)),
            (_, Some(large)) => (FieldType::Bool, large),
            _ => (FieldType::Float, float_key(value.as_f64()?)),
        },
    })
}

pub(crate) fn text_key(text: &str) -> u64 {
    u64::from_le_bytes(*Sha256::digest(text).first_chunk().expect("it has 32 bytes"))
}

/// The value that has this key in a column of this type, if the key shows it.
pub(crate) fn value_of(kind: FieldType, key: u64) -> Option<Value> {
    match kind {
        FieldType::Integer | FieldType::Datetime => Some(((key ^ SIGN) as i64).into()),
        FieldType::Float => {
            Some(f64::from_bits(if key & SIGN == 0 { !key } else { key ^ SIGN }).into())
        }
        FieldType::Bool => Some((key == 1).into()),
        FieldType::Keyword | FieldType::Uuid | FieldType::Geo | FieldType::Text => None,
    }
}

fn integer_key(integer: i64) -> u64 {
    integer as u64 ^ SIGN
}

fn float_key(float: f64) -> u64 {
    // Adding zero turns -0 into 0.
    let bits = (float + 0.0).to_bits();
    if bits & SIGN == 0 { bits | SIGN } else { !bits }
}

/// A value's key in a column of this type, if that can hold it exactly.
pub(crate) fn key_as(kind: FieldType, value: &Value) -> Option<u64> {
    match (kind, value.as_number().and_then(Number::as_i128)) {
        (FieldType::Float, Some(whole)) => {
            (whole as f64 as i128 == whole).then(|| float_key(whole as f64))
        }
        (FieldType::Bool, Some(_)) => None,
        (FieldType::Uuid, _) => key_as(FieldType::Keyword, &uuids::usual(value)?),
        (FieldType::Datetime, _) => dates::micros(value).map(integer_key),
        (FieldType::Geo, _) => Place::of(value).map(Place::key),
        _ => key_of(value).filter(|found| found.0 == kind).map(|found| found.1),
    }
}

/// The same, but a float with no fraction also counts as an integer, and any number as its nearest float.
pub(crate) fn read_as(kind: FieldType, value: &Value) -> Option<u64> {
    key_as(kind, value).or_else(|| match (kind, value.as_f64()?) {
        (FieldType::Integer, float) => {
            (float as i64 as f64 == float).then(|| integer_key(float as i64))
        }
        (FieldType::Float, float) => Some(float_key(float)),
        _ => None,
    })
}

/// Half a key, which keeps the order but may stand for several keys. Only keywords, UUIDs, words and integers have
/// one, since only they name things.
#[inline]
pub fn coarse_key(kind: FieldType, key: u64) -> Option<u32> {
    match kind {
        FieldType::Keyword | FieldType::Uuid | FieldType::Text => Some((key >> 32) as u32),
        FieldType::Integer => {
            let bits = ((key ^ SIGN) as i64 as f32).to_bits();
            Some(if key & SIGN == 0 { !bits } else { bits | 1 << 31 })
        }
        FieldType::Float | FieldType::Bool | FieldType::Datetime | FieldType::Geo => None,
    }
}

impl KeySet {
    /// The set of these values, or `None` if one of them has no key.
    pub fn of(values: &[Value]) -> Option<Self> {
        let mut set = Self::default();
        for value in values {
            if let Value::Number(number) = value {
                let Self(both) =
                    Self::between(&[Bound::Included(number)], &[Bound::Included(number)]);
                set.0.iter_mut().zip(both).for_each(|(spans, more)| spans.extend(more));
            }
            let (kind, key) = key_of(value)?;
            set.0[kind as usize].push(Span { first: key, last: key });
        }
        for spans in &mut set.0 {
            spans.sort();
            spans.dedup();
        }
        Some(set)
    }

    /// Adds the strings that have these keys.
    pub(crate) fn with_keywords(mut self, keys: impl Iterator<Item = u64>) -> Self {
        let spans = &mut self.0[FieldType::Keyword as usize];
        spans.extend(keys.map(|key| Span { first: key, last: key }));
        spans.sort();
        spans.dedup();
        self
    }

    /// The numbers that are within all of these bounds.
    pub fn between(lower: &[Bound<&Number>], upper: &[Bound<&Number>]) -> Self {
        let (mut least, mut most) = ((i128::from(i64::MIN), 0), (i128::from(u64::MAX), u64::MAX));
        for (integer, float) in lower.iter().filter_map(|&at| nearest(at, Ordering::Greater)) {
            least = (least.0.max(integer), least.1.max(float));
        }
        for (integer, float) in upper.iter().filter_map(|&at| nearest(at, Ordering::Less)) {
            most = (most.0.min(integer), most.1.min(float));
        }
        let (most_signed, least_large) = (most.0.min(i64::MAX.into()), least.0.max(SIGN.into()));
        let mut set = Self::default();
        let mut add =
            |kind: FieldType, first, last| set.0[kind as usize].push(Span { first, last });
        if least.0 <= most_signed {
            add(FieldType::Integer, integer_key(least.0 as i64), integer_key(most_signed as i64));
        }
        let lists_large = lower.iter().chain(upper).any(is_among_large);
        if lists_large {
            add(FieldType::Bool, LISTS_LARGE[0], LISTS_LARGE[0]);
        }
        if least.1 <= most.1 {
            add(FieldType::Float, least.1, most.1);
            add(FieldType::Bool, IS_EXACT, IS_EXACT);
        }
        if lists_large && least_large <= most.0 {
            add(FieldType::Bool, least_large as u64, most.0 as u64);
        }
        set
    }

    fn lists_large_integers(&self) -> bool {
        let [first, second] = LISTS_LARGE.map(|key| covers(self.spans(FieldType::Bool), key));
        first != second
    }

    /// Every value that has a key, and is not in this set.
    pub fn complement(&self) -> Self {
        let rest = TYPES.map(|kind| {
            let spans = &self.0[kind as usize];
            let firsts = [Some(0)].into_iter().chain(spans.iter().map(|at| at.last.checked_add(1)));
            let lasts = spans.iter().map(|at| at.first.checked_sub(1)).chain([Some(u64::MAX)]);
            let gaps = firsts.zip(lasts).filter_map(|(first, last)| first.zip(last));
            gaps.filter(|gap| gap.0 <= gap.1).map(|(first, last)| Span { first, last }).collect()
        });
        Self(rest)
    }

    /// A date counts as its microseconds. No place or word is in a set.
    #[inline]
    pub fn spans(&self, kind: FieldType) -> &[Span] {
        let own = match kind {
            FieldType::Uuid => FieldType::Keyword,
            FieldType::Datetime => FieldType::Integer,
            own => own,
        };
        self.0.get(own as usize).map_or(&[], Vec::as_slice)
    }

    pub fn contains(&self, value: &Value) -> bool {
        key_of(value).is_some_and(|key| self.has_key(key))
    }

    pub(crate) fn has_key(&self, key: (FieldType, u64)) -> bool {
        match key {
            (FieldType::Bool, large @ SIGN..) if !self.lists_large_integers() => {
                covers(&self.0[FieldType::Float as usize], float_key(large as f64))
            }
            (kind, key) => covers(self.spans(kind), key),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(Vec::as_slice).map(size_of_val).sum()
    }
}

#[inline]
pub fn covers(spans: &[Span], key: u64) -> bool {
    spans.get(spans.partition_point(|span| span.last < key)).is_some_and(|span| span.first <= key)
}

/// Whether a bound may lie between a large integer and its nearest float.
fn is_among_large(bound: &Bound<&Number>) -> bool {
    let (Bound::Included(number) | Bound::Excluded(number)) = bound else { return false };
    let large = SIGN as f64..=u64::MAX as f64;
    !number.is_i64() && number.as_f64().is_some_and(|float| large.contains(&float))
}

/// The nearest integer, and the key of the nearest float, that are on the `inner` side of a bound.
fn nearest(bound: Bound<&Number>, inner: Ordering) -> Option<(i128, u64)> {
    let (Bound::Included(number) | Bound::Excluded(number)) = bound else { return None };
    let (float, whole) = (number.as_f64()?, number.as_i128());
    let integer = whole.unwrap_or(float as i128);
    // Each is the bound itself, or has been rounded to one side of it.
    let integer_side = whole.map_or((integer as f64).partial_cmp(&float)?, |_| Ordering::Equal);
    let float_side = whole.map_or(Ordering::Equal, |whole| (float as i128).cmp(&whole));
    let step = |side: Ordering| {
        let is_inside = side == inner || side.is_eq() && matches!(bound, Bound::Included(_));
        if is_inside { 0 } else { inner as i64 }
    };
    Some((
        integer.saturating_add(step(integer_side).into()),
        float_key(float).saturating_add_signed(step(float_side)),
    ))
}
