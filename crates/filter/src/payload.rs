//! Whether a point matches a filter, judged by its id and its payload. This is what a filter means.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use serde_json::Value;
use trellis_types::payload::Payload;
use trellis_types::{FieldType, PointKey};

use crate::geo::{Area, Place};
use crate::groups::is_name;
use crate::json::Json;
use crate::keys::{Span, covers, key_as, read_as};
use crate::path::{Shapes, any_at};
use crate::text::{TextRule, Words, add_word_keys};
use crate::tree::{Condition, Filter, Test};
use crate::{dates, slice};

/// The most keys that a column holds for one point. It bounds the memory and the time of a write.
const MAX_KEYS: usize = 256;

/// How much [`Filter::cost`] a thread may spend before it gives other work a turn.
pub const COST_PER_TURN: usize = 1 << 20;
/// Parsing a payload costs about as much as putting this many conditions to all of it.
const PARSING_COST: usize = 4;
/// A place takes about so many bytes of a payload, and is put to each corner of a polygon.
const CORNERS_PER_CONDITION: usize = 16;

/// The texts that conditions have cut into words, so that each is cut only once.
#[derive(Default)]
struct KnownWords<'f> {
    /// Of each item of a member, by the member's address.
    by_member: BTreeMap<*const Value, Vec<OnceCell<Words>>>,
    /// All the strings at a path as one text, by the path and the address of the object that it starts from.
    joined: BTreeMap<(*const Value, &'f str), (String, OnceCell<Words>)>,
}

impl Filter {
    /// The most work that [`Self::matches`] does for a payload, in bytes looked at.
    pub fn cost(&self, stored: &[u8]) -> usize {
        let corners: usize = self.tests().filter_map(Test::area).map(Area::corners).sum();
        (stored.len() + 1) * (PARSING_COST + self.nodes.len() + corners / CORNERS_PER_CONDITION)
    }

    /// `stored` is the payload in its stored form, which is empty if the point has none.
    pub fn matches(&self, id: PointKey, stored: &[u8]) -> bool {
        let text =
            if id.is_hashed() { Payload::decode(stored).map_or("", |it| it.id_text) } else { "" };
        holds(self.root(), (id, text), &Document::parse(stored).0, &mut KnownWords::default())
    }
}

/// A stored payload's object, or null if it has none.
pub struct Document(pub(crate) Value);

impl Document {
    pub fn parse(stored: &[u8]) -> Self {
        let json = Payload::decode(stored).map(|payload| payload.json).filter(|it| !it.is_empty());
        let mut value =
            json.and_then(|json| Some(Json::parse(json).ok()?.value)).unwrap_or_default();
        crate::vectors::show(stored, &mut value);
        Self(value)
    }

    /// Adds where it has lists along a declared field's path.
    pub fn add_shape(&self, path: &str, shapes: &mut Shapes) {
        shapes.add(&self.0, path, 0);
    }

    /// The distinct keys of a declared field, in order. `None` if they would not stand for its values: if
    /// it has one of another type from before it was declared, a list with a null, or a very long list.
    pub fn keys<'k>(
        &self,
        path: &str,
        kind: FieldType,
        keys: &'k mut Vec<u64>,
    ) -> Option<&'k [u64]> {
        keys.clear();
        let mut add = |item: &Value| match kind {
            FieldType::Text => item.as_str().is_some_and(|it| add_word_keys(it, keys, MAX_KEYS)),
            _ => key_as(kind, item).map(|key| keys.push(key)).is_some(),
        };
        let is_odd =
            any_at(&self.0, path, &mut |at| !at.is_null() && !items(at).iter().all(&mut add));
        keys.sort_unstable();
        keys.dedup();
        (!is_odd && keys.len() <= MAX_KEYS).then_some(keys)
    }
}

fn holds<'f>(
    (test, mut children): Condition<'f>,
    id: (PointKey, &str),
    object: &Value,
    words: &mut KnownWords<'f>,
) -> bool {
    let mut child_holds = |child| holds(child, id, object, words);
    let any = |path: &str, wanted: &mut dyn FnMut(&Value) -> bool| any_at(object, path, wanted);
    match test {
        Test::All => children.all(child_holds),
        Test::NoneOf => !children.any(child_holds),
        &Test::AtLeast(least) => {
            children.filter(|&at| child_holds(at)).take(least).count() == least
        }
        Test::Nested(path) => any(path, &mut |value| {
            // A strict path has led into the list already.
            let objects =
                if path.starts_with('.') { std::slice::from_ref(value) } else { items(value) };
            objects.iter().any(|at| at.is_object() && holds((&Test::All, children), id, at, words))
        }),
        Test::In(path, set) => {
            any(path, &mut |value| items(value).iter().any(|at| set.contains(at)))
        }
        Test::InOrCompound(path, set) => any(path, &mut |value| {
            items(value).iter().any(|at| at.is_array() || at.is_object() || set.contains(at))
        }),
        Test::InGroups(path, set) => {
            any(path, &mut |value| items(value).iter().any(|at| set.contains(at)))
                && !any(path, &mut |value| !items(value).iter().all(is_name))
        }
        Test::InAs(path, kind, spans) => any(path, &mut |value| {
            let is_read = |at: &&Value| *kind != FieldType::Datetime || !dates::is_relaxed(at);
            items(value).iter().filter(is_read).any(|at| has_key_in(spans, *kind, at))
        }),
        Test::InDates(path, spans) => any(path, &mut |value| {
            items(value).iter().any(|at| has_key_in(spans, FieldType::Datetime, at))
        }),
        Test::HasValue(path) => {
            any(path, &mut |value| !value.is_null() && !items(value).is_empty())
        }
        Test::IsNull(path) => any(path, &mut |value| items(value).iter().any(Value::is_null)),
        Test::Within(path, area) => any(path, &mut |value| {
            items(value).iter().filter_map(Place::of).any(|place| area.contains(place))
        }),
        Test::Text(path, wanted) if wanted.rule == TextRule::AllWordsAnywhere => {
            let (all, words) = words.joined.entry((object, path)).or_insert_with(|| {
                let mut all = String::new();
                any(path, &mut |value| {
                    all.extend(
                        items(value).iter().filter_map(Value::as_str).flat_map(|text| [text, " "]),
                    );
                    false
                });
                (all, OnceCell::new())
            });
            wanted.holds_for(all, words)
        }
        Test::Text(path, wanted) => any(path, &mut |value| {
            let words = words
                .by_member
                .entry(value)
                .or_insert_with(|| vec![OnceCell::new(); items(value).len()]);
            let mut texts = items(value).iter().zip(words);
            texts.any(|(item, words)| {
                item.as_str().is_some_and(|text| wanted.holds_for(text, words))
            })
        }),
        Test::Count(path, set) => {
            let count = |value: &Value| if value.is_null() { 0 } else { items(value).len() };
            any(path, &mut |value| set.contains(&count(value).into()))
                || !any(path, &mut |_| true) && set.contains(&0.into())
        }
        &Test::KeyWithin(first, last) => (first..=last).contains(&id.0),
        Test::HasId(ids) => ids.binary_search(&id.0).is_ok(),
        &Test::Slice { total, index } => {
            slice::hash_of(id) % u64::from(total.get()) == u64::from(index)
        }
    }
}

fn has_key_in(spans: &[Span], kind: FieldType, value: &Value) -> bool {
    read_as(kind, value).is_some_and(|key| covers(spans, key))
}

/// A list's items, or any other value alone.
pub(crate) fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}
