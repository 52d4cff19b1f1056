//! A parsed filter. It is a tree laid out flat, parents first, so that it travels in a baton without
//! recursion, and any list of nodes is some tree.

use std::mem::take;
use std::num::NonZeroU32;

use serde::{Deserialize, Deserializer, Serialize};
use trellis_types::format::{Format, FormatVersion};
use trellis_types::{FieldType, PointKey};

use crate::geo::{Area, Place};
use crate::keys::{KeySet, Span};
use crate::parse::MAX_CONDITIONS;
use crate::path::{Shapes, is_within};
use crate::text::{TextMatch, TextRule};

/// The most nodes of a client's filter, at five for each condition, and the most that a server before format 10
/// decodes. Filters that have been [joined](Filter::and) can have more, but are no deeper.
const MAX_PARSED_NODES: usize = 5 * (MAX_CONDITIONS + 1);
pub(crate) const ALL_KEYS: &[Span] = &[Span { first: 0, last: u64::MAX }];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// The conditions, all of which must hold.
    #[serde(deserialize_with = "bounded")]
    pub(crate) nodes: Vec<Node>,
}

/// A scan of replicas sends one by itself.
impl Format for Filter {
    const NAME: &'static str = "filter";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub test: Test,
    /// How many of the following nodes are beneath this one.
    pub descendants: usize,
}

impl Node {
    pub fn append(nodes: &mut Vec<Self>, test: &Test, beneath: &[Self]) {
        nodes.push(Self { test: test.clone(), descendants: beneath.len() });
        nodes.extend_from_slice(beneath);
    }
}

/// A string in a test is a [path](crate::path).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    All,
    AtLeast(usize),
    NoneOf,
    /// All of the children hold for one and the same object at the path.
    Nested(String),
    /// Some value at the path is in the set.
    In(String, KeySet),
    /// The number of values at the path is in the set.
    Count(String, KeySet),
    /// The number of values at the path is not zero.
    HasValue(String),
    IsNull(String),
    /// Some string at the path matches.
    Text(String, TextMatch),
    /// The point's id is one of these, which are in order.
    HasId(Vec<PointKey>),
    /// The point's key is from the first to the second. Nothing adds this since format 8.
    KeyWithin(PointKey, PointKey),
    /// Some value at the path is in the set, or is a list or an object.
    InOrCompound(String, KeySet),
    /// Some value at the path is in the set, and all are strings or integers.
    InGroups(String, KeySet),
    /// Some value at the path can be read as this type, and then has one of these keys. Since format 9.
    /// It passes over [relaxed](crate::dates::is_relaxed) dates, as that format's servers do.
    InAs(String, FieldType, Vec<Span>),
    /// Some place at the path is in the area. Since format 9.
    Within(String, Area),
    /// The [hash](crate::slice) of the point's id leaves the remainder `index`. Since format 9.
    Slice {
        total: NonZeroU32,
        index: u32,
    },
    /// Some value at the path is a date, in any spelling, with one of these keys. Since format 10.
    InDates(String, Vec<Span>),
}

impl Test {
    /// Asks for a value that can be read as this type, and then has one of these keys.
    pub(crate) fn typed(path: String, kind: FieldType, spans: Vec<Span>) -> Self {
        match kind {
            FieldType::Datetime => Self::InDates(path, spans),
            _ => Self::InAs(path, kind, spans),
        }
    }

    /// The path and the set, if it asks for a value in a set.
    #[inline]
    pub(crate) fn values(&self) -> Option<(&str, &KeySet)> {
        match self {
            Self::In(path, set) | Self::InOrCompound(path, set) | Self::InGroups(path, set) => {
                Some((path, set))
            }
            _ => None,
        }
    }

    /// The [keys](crate::Document::keys) of which a point needs one to pass, if it tests this declared field.
    #[inline]
    pub fn needed_keys(&self, field: &str, kind: FieldType, shapes: &Shapes) -> Option<&[Span]> {
        let (path, spans) = match self {
            // A text may have no words.
            Self::HasValue(path) if kind != FieldType::Text => (&**path, ALL_KEYS),
            Self::Within(path, area) if kind == FieldType::Geo => (&**path, area.spans()),
            Self::Text(path, wanted) if kind == FieldType::Text => {
                (&**path, wanted.needed_keys()?.0)
            }
            Self::InAs(path, own_kind, spans) if *own_kind == kind => (&**path, &spans[..]),
            Self::InDates(path, spans) if kind == FieldType::Datetime => (&**path, &spans[..]),
            // Any other test is of spellings, which such keys do not tell apart.
            _ if kind == FieldType::Uuid && shapes.has_respelt_uuid => return None,
            _ if matches!(kind, FieldType::Datetime | FieldType::Geo | FieldType::Text) => {
                return None;
            }
            _ => self.values().map(|(path, set)| (path, set.spans(kind)))?,
        };
        is_within(path, field).then_some(spans)
    }

    /// Beside one of the [needed keys](Self::needed_keys), a point needs each of these.
    #[inline]
    pub fn further_keys(&self) -> &[Span] {
        let Self::Text(_, wanted) = self else { return &[] };
        wanted.needed_keys().unwrap_or_default().1
    }

    /// Of the needed keys, only those in this area pass.
    #[inline]
    pub fn area(&self) -> Option<&Area> {
        if let Self::Within(_, area) = self { Some(area) } else { None }
    }

    /// Whether the [needed keys](Self::needed_keys) are also enough, for payloads of these shapes.
    #[inline]
    pub fn is_decided_by_keys(&self, kind: FieldType, shapes: &Shapes) -> bool {
        match self {
            Self::InAs(_, FieldType::Datetime, _) if shapes.has_relaxed_date => false,
            Self::In(path, _)
            | Self::InOrCompound(path, _)
            | Self::InAs(path, ..)
            | Self::InDates(path, _)
            | Self::Within(path, _)
            | Self::HasValue(path) => shapes.agree_with(path),
            Self::Text(path, wanted) => {
                shapes.agree_with(path) && wanted.is_decided_by_keys(shapes.has_lists())
            }
            Self::InGroups(path, _) => {
                matches!(kind, FieldType::Keyword | FieldType::Integer | FieldType::Uuid)
                    && shapes.agree_with(path)
                    && !(shapes.has_null && path.contains('['))
            }
            _ => false,
        }
    }
}

/// Some conditions side by side, each with the conditions beneath it.
#[derive(Clone, Copy)]
pub struct Conditions<'a>(pub(crate) &'a [Node]);

pub type Condition<'a> = (&'a Test, Conditions<'a>);

impl<'a> Iterator for Conditions<'a> {
    type Item = Condition<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (Node { test, descendants }, rest) = self.0.split_first()?;
        let beneath;
        (beneath, self.0) = rest.split_at(rest.len().min(*descendants));
        Some((test, Self(beneath)))
    }
}

const MAX_SHAPE_BYTES: usize = 200;

fn write_shape(conditions: Conditions, shape: &mut String) {
    for (at, (test, beneath)) in conditions.enumerate() {
        if shape.len() > MAX_SHAPE_BYTES {
            return;
        }
        let (kind, path) = match test {
            Test::All => ("all", ""),
            Test::AtLeast(_) => ("some", ""),
            Test::NoneOf => ("none", ""),
            Test::HasId(_) | Test::KeyWithin(..) => ("has_id", ""),
            Test::Slice { .. } => ("slice", ""),
            Test::Nested(path) => ("nested", &**path),
            Test::In(path, _) | Test::InOrCompound(path, _) => ("value", &**path),
            Test::InAs(path, ..) | Test::InDates(path, _) => ("value", &**path),
            Test::InGroups(path, _) => ("group", &**path),
            Test::Count(path, _) => ("count", &**path),
            Test::HasValue(path) => ("has_value", &**path),
            Test::IsNull(path) => ("is_null", &**path),
            Test::Within(path, _) => ("area", &**path),
            Test::Text(path, _) => ("text", &**path),
        };
        shape.extend([if at > 0 { ", " } else { "" }, kind]);
        if !path.is_empty() {
            // A field's name may have characters that would command a terminal.
            let name = path.trim_start_matches('.').escape_debug().take(MAX_SHAPE_BYTES);
            shape.extend(['('].into_iter().chain(name).chain([')']));
        }
        if !beneath.0.is_empty() {
            shape.push('(');
            write_shape(beneath, shape);
            shape.push(')');
        }
    }
}

impl Filter {
    #[inline]
    pub fn root(&self) -> Condition<'_> {
        (&Test::All, Conditions(&self.nodes))
    }

    /// Its conditions' kinds and fields, with no values or ids, for a log. A long one is cut short.
    pub fn shape(&self) -> String {
        let mut shape = String::new();
        write_shape(self.root().1, &mut shape);
        if shape.len() > MAX_SHAPE_BYTES {
            shape.truncate(shape.floor_char_boundary(MAX_SHAPE_BYTES));
            shape.push_str("...");
        }
        shape
    }

    pub fn tests(&self) -> impl ExactSizeIterator<Item = &Test> {
        self.nodes.iter().map(|node| &node.test)
    }

    /// Where one of its own tests is among [`Self::tests`].
    #[inline]
    pub fn position(&self, test: &Test) -> Option<usize> {
        let offset = std::ptr::from_ref(test).addr().wrapping_sub(self.nodes.as_ptr().addr());
        Some(offset / size_of::<Node>()).filter(|&position| position < self.nodes.len())
    }

    /// The filter as every server of a cluster in this format reads it. Until format 10, old and new builds must
    /// give one answer, so dates and polygons keep the meaning that the old ones give them.
    pub fn for_format(mut self, format: FormatVersion) -> Self {
        for node in self.nodes.iter_mut().filter(|_| format < FormatVersion::WHOLE_WRITES) {
            match &mut node.test {
                Test::InDates(path, spans) => {
                    node.test = Test::InAs(take(path), FieldType::Datetime, take(spans));
                }
                Test::Within(_, area) => area.fill_by_even_odd(),
                _ => {}
            }
        }
        self
    }

    /// The oldest format whose servers understand it, once it has been made [for that](Self::for_format).
    pub fn needed_format(&self) -> FormatVersion {
        let is_new = |test: &Test| match test {
            Test::Text(_, wanted) => wanted.rule == TextRule::AllWordsAnywhere,
            _ => matches!(
                test,
                Test::InAs(..) | Test::InDates(..) | Test::Within(..) | Test::Slice { .. }
            ),
        };
        match self.nodes.len() {
            ..=MAX_PARSED_NODES if self.tests().any(is_new) => FormatVersion::EVIDENCE,
            ..=MAX_PARSED_NODES => FormatVersion::FLOOR,
            _ => FormatVersion::WHOLE_WRITES,
        }
    }

    /// The only ids that can match, if the filter lists them.
    pub fn listed_ids(&self) -> Option<Vec<PointKey>> {
        let mut ids = listed_ids(self.root())?;
        ids.sort_unstable();
        ids.dedup();
        Some(ids)
    }

    pub fn memory_bytes(&self) -> usize {
        let beside = |node: &Node| match &node.test {
            Test::All
            | Test::AtLeast(_)
            | Test::NoneOf
            | Test::KeyWithin(..)
            | Test::Slice { .. } => 0,
            Test::Nested(path) | Test::HasValue(path) | Test::IsNull(path) => path.len(),
            Test::Within(path, area) => path.len() + area.corners() * size_of::<Place>(),
            Test::In(path, set)
            | Test::InOrCompound(path, set)
            | Test::InGroups(path, set)
            | Test::Count(path, set) => path.len() + set.memory_bytes(),
            Test::InAs(path, _, spans) | Test::InDates(path, spans) => {
                path.len() + size_of_val(&spans[..])
            }
            Test::Text(path, wanted) => path.len() + wanted.text.len(),
            Test::HasId(ids) => size_of_val(&ids[..]),
        };
        size_of_val(&self.nodes[..]) + self.nodes.iter().map(beside).sum::<usize>()
    }
}

fn listed_ids((test, children): Condition) -> Option<Vec<PointKey>> {
    match test {
        Test::HasId(ids) => Some(ids.clone()),
        Test::All => children.filter_map(listed_ids).min_by_key(Vec::len),
        Test::AtLeast(1..) => Some(children.map(listed_ids).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}

/// What a condition says of every point, if its empty lists decide that.
pub(crate) fn foregone((test, children): Condition) -> Option<bool> {
    let outcomes = Vec::from_iter(children.map(foregone));
    let count = |outcome| outcomes.iter().filter(|&&other| other == outcome).count();
    let (sure, open) = (count(Some(true)), count(None));
    let at_least = |least| (sure >= least || sure + open < least).then_some(sure >= least);
    match test {
        Test::All | Test::Nested(_) => at_least(outcomes.len()),
        Test::AtLeast(least) => at_least(*least),
        Test::NoneOf => at_least(1).map(|any| !any),
        Test::HasId(ids) => ids.is_empty().then_some(false),
        // Strictly, it says that the field has a value. But its list is as likely unfilled as any other.
        Test::InOrCompound(_, set) if *set == KeySet::default().complement() => Some(true),
        Test::In(_, set) => (*set == KeySet::default()).then_some(false),
        _ => None,
    }
}

/// The size of each outermost condition bounds the depth of every recursion over the nodes.
fn bounded<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Node>, D::Error> {
    let nodes = Vec::deserialize(deserializer)?;
    match Conditions(&nodes).all(|(_, beneath)| beneath.0.len() < MAX_PARSED_NODES) {
        true => Ok(nodes),
        false => Err(serde::de::Error::custom("the filter has too many conditions")),
    }
}
