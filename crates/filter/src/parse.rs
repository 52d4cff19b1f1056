//! Reads a filter's JSON. Whatever is not understood is refused, with its place and what to change.

use std::num::NonZeroU32;
use std::ops::Bound;

use serde_json::{Number, Value};
use trellis_types::{FieldType, Fields, PointKey};

use crate::geo::{Area, Place, Polygon, Shape};
use crate::json::{Json, rounded_integer};
use crate::keys::KeySet;
use crate::path::{loose_path, strict_path};
use crate::payload::items;
use crate::text::{TEXT_RULES, TextMatch};
use crate::tree::{Filter, Node, Test, foregone};
use crate::{dates, declared};

/// The longest JSON text of a filter.
pub const MAX_BYTES: usize = 256 << 10;
pub const MAX_CONDITIONS: usize = 128;
/// How many filters may enclose each other.
pub const MAX_DEPTH: usize = 8;
/// The most values and ids in all of a filter's lists together.
pub const MAX_VALUES: usize = 10_000;

/// The most corners of all of a filter's polygons together. Each is looked at for every place in a box around its polygon.
const MAX_CORNERS: usize = 500;

const CLAUSES: [&str; 4] = ["must", "should", "min_should", "must_not"];
const MATCHES: [&str; 8] =
    ["value", "any", "except", "text", "text_any", "phrase", "prefix", "substring"];
const NAMED: [&str; 6] = ["has_id", "has_vector", "is_empty", "is_null", "nested", "slice"];
const FIELD: [&str; 7] =
    ["key", "match", "range", "values_count", "geo_radius", "geo_bounding_box", "geo_polygon"];
/// Qdrant's other tests of a field. Some of its clients send each as null.
const UNUSED_IN_FIELD: [&str; 2] = ["is_empty", "is_null"];
const BOUNDS: [&str; 4] = ["gt", "gte", "lt", "lte"];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`filter{place}`: {advice}")]
pub struct BadFilter {
    place: String,
    advice: String,
}

type Result<T = ()> = std::result::Result<T, BadFilter>;
type KeyOfId<'a> = &'a dyn Fn(&Value) -> std::result::Result<PointKey, String>;

fn bad(advice: impl Into<String>) -> BadFilter {
    BadFilter { place: String::new(), advice: advice.into() }
}

/// Which API a filter came through. Trellis's own has [loose paths](crate::path), and Qdrant's strict ones.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Own,
    Qdrant,
}

impl Dialect {
    pub(crate) fn path(self, key: &str) -> Result<String> {
        let path = if self == Self::Qdrant { strict_path(key) } else { loose_path(key) };
        path.ok_or_else(|| {
            bad("give a `key` such as `a`, `a.b` or `a[].b`; an index or quotes are not supported")
        })
    }

    fn vacuous(self, needed: &str) -> BadFilter {
        let advice = match self {
            Self::Own => {
                r#"name a field that none has: {"must":{"is_empty":{"key":"no_such_field"}}}"#
            }
            Self::Qdrant => "give {} as the whole filter",
        };
        bad(format!("a write needs {needed}; to choose every point, {advice}"))
    }
}

/// Says that an error is in the member `name`.
fn inside(name: impl std::fmt::Display) -> impl FnOnce(BadFilter) -> BadFilter {
    move |error| BadFilter { place: format!(".{name}{}", error.place), ..error }
}

impl Filter {
    /// Reads a filter of Trellis's own API, for a collection with no declared field.
    pub fn parse(json: &str, key_of_id: KeyOfId) -> Result<Self> {
        Self::parse_in(Dialect::Own, &Fields::new(), json, key_of_id)
    }

    /// The collection's `fields` can [change what it means](declared). `key_of_id` reads an id of the collection,
    /// or says what is wrong with it.
    pub fn parse_in(
        dialect: Dialect,
        fields: &Fields,
        json: &str,
        key_of_id: KeyOfId,
    ) -> Result<Self> {
        Self::build(dialect, fields, &Self::read_json(json)?, key_of_id, false)
    }

    /// Checks a filter that chooses the points to delete or change, apart from its ids. A part that says
    /// nothing holds for any point, and is usually a list or a value that its sender failed to fill.
    pub fn check_for_write(dialect: Dialect, json: &str) -> Result {
        let json = Self::read_json(json)?;
        if dialect == Dialect::Qdrant && json.as_object().is_some_and(|all| all.is_empty()) {
            return Ok(());
        }
        let filter = Self::build(dialect, &Fields::new(), &json, &|_| Ok(PointKey::FIRST), true)?;
        match foregone(filter.root()) {
            Some(true) => Err(dialect.vacuous("a condition that some point could fail")),
            _ => Ok(()),
        }
    }

    /// A filter's JSON, unless something in it would be lost.
    pub fn read_json(json: &str) -> Result<Value> {
        if json.len() > MAX_BYTES {
            return Err(bad(format!("send at most {} KiB of JSON", MAX_BYTES >> 10)));
        }
        let malformed = |error| bad(format!("it is not valid JSON: {error}"));
        let Json { value, repeated } = Json::parse(json).map_err(malformed)?;
        match (repeated, rounded_integer(json)) {
            (Some(name), _) => Err(bad(format!("give `{name:.40}` only once in an object"))),
            (_, Some(long)) => Err(bad(format!(
                "{long:.50} has over 64 bits, and cannot be compared exactly; store it as a string"
            ))),
            _ => Ok(value),
        }
    }

    fn build(
        dialect: Dialect,
        fields: &Fields,
        json: &Value,
        key_of_id: KeyOfId,
        is_for_write: bool,
    ) -> Result<Self> {
        let mut parser = Parser {
            nodes: Vec::new(),
            conditions: 0,
            values: 0,
            dialect,
            key_of_id,
            is_for_write,
            fields,
            nested_in: String::new(),
        };
        parser.filter(json, 1)?;
        Ok(Self { nodes: parser.nodes })
    }

    /// Whether it has no condition, and so matches every point.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }
}

struct Parser<'a> {
    nodes: Vec<Node>,
    conditions: usize,
    values: usize,
    dialect: Dialect,
    key_of_id: KeyOfId<'a>,
    is_for_write: bool,
    fields: &'a Fields,
    /// The loose path of the `nested` conditions around the present one, with a dot after each.
    nested_in: String,
}

impl Parser<'_> {
    fn write_needs(&self, needed: &str, is_given: bool) -> Result {
        if self.is_for_write && !is_given { Err(self.dialect.vacuous(needed)) } else { Ok(()) }
    }

    fn path(&self, key: Option<&Value>) -> Result<String> {
        self.dialect.path(key.and_then(Value::as_str).unwrap_or(""))
    }

    /// Adds conditions, all of which hold if the filter does.
    fn filter(&mut self, filter: &Value, depth: usize) -> Result {
        self.clauses(members(filter, CLAUSES)?, depth)
    }

    fn clauses(&mut self, clauses: [Option<&Value>; 4], depth: usize) -> Result {
        if depth > MAX_DEPTH {
            return Err(bad(format!("nest filters at most {MAX_DEPTH} deep")));
        }
        let [must, should, min_should, must_not] = clauses;
        let is_filled = |clause: &Value| !items(clause).is_empty();
        self.write_needs("a condition", clauses.into_iter().flatten().any(is_filled))?;
        self.write_needs("a condition in `should`, or no `should`", should.is_none_or(is_filled))?;
        self.list("must", must.map_or(&[], items), depth)?;
        let groups = [("should", should, Test::AtLeast(1)), ("must_not", must_not, Test::NoneOf)];
        for (name, list, test) in groups {
            if let Some(list @ [_, ..]) = list.map(items) {
                self.group(test, |parser| parser.list(name, list, depth))?;
            }
        }
        min_should.map_or(Ok(()), |at| self.min_should(at, depth).map_err(inside("min_should")))
    }

    fn min_should(&mut self, clause: &Value, depth: usize) -> Result {
        let [list, least] = members(clause, ["conditions", "min_count"])?;
        let (Some(list), Some(least)) = (list, least.and_then(Value::as_u64)) else {
            return Err(bad("give `conditions`, and a whole number as `min_count`"));
        };
        self.write_needs("a `min_count` of at least 1", least > 0)?;
        if least == 0 && self.dialect == Dialect::Qdrant {
            return Err(bad("give a `min_count` of at least 1"));
        }
        let test = Test::AtLeast(least as usize);
        self.group(test, |parser| parser.list("conditions", items(list), depth))
    }

    fn list(&mut self, name: &str, conditions: &[Value], depth: usize) -> Result {
        let mut conditions = Vec::from_iter(conditions.iter().enumerate());
        conditions.sort_by_cached_key(|&(_, condition)| likely_breadth(condition));
        conditions.into_iter().try_for_each(|(index, condition)| {
            let added = self.group(Test::All, |parser| parser.condition(condition, depth));
            added.map_err(inside(format_args!("{name}[{index}]")))
        })
    }

    /// Adds `test`, with whatever `fill` adds beneath it.
    fn group(&mut self, test: Test, fill: impl FnOnce(&mut Self) -> Result) -> Result {
        let start = self.nodes.len();
        fill(self)?;
        let descendants = self.nodes.len() - start;
        let has_one_child =
            self.nodes.get(start).is_some_and(|at| at.descendants + 1 == descendants);
        if !(has_one_child && matches!(test, Test::All | Test::AtLeast(1))) {
            self.nodes.insert(start, Node { test, descendants });
        }
        Ok(())
    }

    fn leaf(&mut self, test: Test) {
        self.nodes.push(Node { test, descendants: 0 });
    }

    fn condition(&mut self, condition: &Value, depth: usize) -> Result {
        self.conditions += 1;
        if self.conditions > MAX_CONDITIONS {
            return Err(bad(format!(
                "use at most {MAX_CONDITIONS} conditions; `any` matches one of many values"
            )));
        }
        let has = |name: &str| condition.get(name).is_some();
        let given = |name: &&str| !condition[name].is_null();
        if FIELD.iter().any(given) {
            return self.field(condition);
        }
        // A sender with one type for all kinds of condition gives the other kinds as null.
        let others = [&FIELD[..], &NAMED, &CLAUSES].concat();
        let Some(name) = NAMED.into_iter().find(given) else {
            return match FIELD.into_iter().chain(NAMED).find(|name| has(name)) {
                Some(name)
                    if !CLAUSES.iter().any(|at| given(at) && !items(&condition[at]).is_empty()) =>
                {
                    Err(inside(name)(bad("give it a value other than null")))
                }
                _ => self.clauses(members_beside(condition, CLAUSES, &others)?, depth + 1),
            };
        };
        members_beside(condition, [name], &others)?;
        self.named(name, &condition[name], depth).map_err(inside(name))
    }

    fn named(&mut self, name: &str, body: &Value, depth: usize) -> Result {
        let key = || self.path(members(body, ["key"])?[0]);
        let test = match name {
            "is_null" => Test::IsNull(key()?),
            "is_empty" => {
                let path = key()?;
                self.nodes.push(Node { test: Test::NoneOf, descendants: 1 });
                Test::HasValue(path)
            }
            "has_vector" => {
                let given = body.as_str().filter(|_| self.nested_in.is_empty());
                let given = given.ok_or_else(|| bad("give a vector's name, outside `nested`"))?;
                self.nodes.extend(Filter::has_vector(given).nodes);
                return Ok(());
            }
            "slice" => {
                let [total, index] =
                    members(body, ["total", "index"])?.map(|it| u32::try_from(it?.as_u64()?).ok());
                match (total.and_then(NonZeroU32::new), index) {
                    (Some(total), Some(index))
                        if index < total.get() && self.nested_in.is_empty() =>
                    {
                        Test::Slice { total, index }
                    }
                    _ => {
                        return Err(bad(
                            "give a `total`, and an `index` below it, outside `nested`",
                        ));
                    }
                }
            }
            "has_id" if !self.nested_in.is_empty() && self.dialect == Dialect::Qdrant => {
                return Err(bad("it is not supported inside `nested`"));
            }
            "has_id" => {
                let ids = self.values(body)?.iter().map(|id| (self.key_of_id)(id).map_err(bad));
                let mut ids = ids.collect::<Result<Vec<_>>>()?;
                ids.sort_unstable();
                Test::HasId(ids)
            }
            _ => {
                let [key, filter] = members(body, ["key", "filter"])?;
                let filter = filter.ok_or_else(|| bad("give a `filter`"))?;
                let mut path = self.path(key)?;
                if self.dialect == Dialect::Qdrant {
                    let list = path.strip_suffix("[]").unwrap_or(&path);
                    path = format!(".{}[]", list.trim_start_matches('.'));
                }
                let inner = format!("{}.", self.whole_path(&path));
                let outer = std::mem::replace(&mut self.nested_in, inner);
                let added =
                    self.group(Test::Nested(path), |parser| parser.filter(filter, depth + 1));
                self.nested_in = outer;
                return added.map_err(inside("filter"));
            }
        };
        self.leaf(test);
        Ok(())
    }

    fn field(&mut self, condition: &Value) -> Result {
        for name in ["is_empty", "is_null"] {
            if let Some(holds) = condition[name].as_bool() {
                members_beside(condition, ["key", name], &[&FIELD[..], &UNUSED_IN_FIELD].concat())?;
                let body = serde_json::json!({"key": condition["key"]});
                let test = if holds { Test::All } else { Test::NoneOf };
                return self.group(test, |parser| parser.named(name, &body, 0));
            }
        }
        let [key, tests @ ..] =
            members_beside(condition, FIELD, &[&UNUSED_IN_FIELD[..], &NAMED, &CLAUSES].concat())?;
        let path = self.path(key)?;
        let declared = self.declared(key.and_then(Value::as_str).unwrap_or(""), &path);
        let mut given =
            FIELD[1..].iter().zip(tests).filter_map(|(name, body)| Some((*name, body?)));
        let (Some((name, body)), None) = (given.next(), given.next()) else {
            return Err(bad(format!("give exactly one of `{}`", FIELD[1..].join("`, `"))));
        };
        let added = match name {
            "match" => {
                self.matching(path, body).and_then(|test| self.add_match(test, body, declared))
            }
            "range" => self.range(path, body, declared).map(|test| self.leaf(test)),
            "values_count" => self.bounds(body).and_then(|bounds| {
                let set = numbers(bounds).ok_or_else(|| bad("give numbers as bounds"))?;
                self.leaf(Test::Count(path, set));
                Ok(())
            }),
            "geo_polygon" => self.polygon(body).map(|polygon| {
                self.leaf(Test::Within(path, Area::new(Shape::NonZeroPolygon(polygon))))
            }),
            _ => {
                self.shape(name, body).map(|shape| self.leaf(Test::Within(path, Area::new(shape))))
            }
        };
        added.map_err(inside(name))
    }

    fn polygon(&self, body: &Value) -> Result<Polygon> {
        let [exterior, interiors] = members(body, ["exterior", "interiors"])?;
        let ring = |given: &Value| {
            let points = members(given, ["points"])?[0].map_or(&[][..], items);
            let ring: Option<Vec<_>> = points.iter().map(Place::of).collect();
            let advice = "give each ring at least 4 `points` with a `lat` and a `lon`, and end it with its first";
            ring.filter(|it| it.len() >= 4 && it.first() == it.last()).ok_or_else(|| bad(advice))
        };
        let exterior = exterior.ok_or_else(|| bad("give an `exterior`"))?;
        let rings = [exterior].into_iter().chain(interiors.map_or(&[][..], items));
        let polygon = Polygon(rings.map(ring).collect::<Result<_>>()?);
        let earlier = self.nodes.iter().filter_map(|node| node.test.area()).map(Area::corners);
        match earlier.sum::<usize>() + polygon.corners() <= MAX_CORNERS {
            true => Ok(polygon),
            false => {
                Err(bad(format!("give a filter's polygons at most {MAX_CORNERS} points in all")))
            }
        }
    }

    fn shape(&self, name: &str, body: &Value) -> Result<Shape> {
        let place = |given: Option<&Value>, name: &str| {
            let advice = "give a `lat` from -90 to 90, and a `lon` from -180 to 180";
            given.and_then(Place::of).ok_or_else(|| inside(name)(bad(advice)))
        };
        if name == "geo_radius" {
            let [center, radius] = members(body, ["center", "radius"])?;
            let radius_m = radius.and_then(Value::as_f64).filter(|&radius| radius >= 0.0);
            let radius_m = radius_m.ok_or_else(|| bad("give a `radius` in metres"))?;
            return Ok(Shape::Circle { center: place(center, "center")?, radius_m });
        }
        let [from, to] = members(body, ["top_left", "bottom_right"])?;
        let (top_left, bottom_right) = (place(from, "top_left")?, place(to, "bottom_right")?);
        if top_left.lat < bottom_right.lat && (self.dialect == Dialect::Own || self.is_for_write) {
            return Err(bad("`top_left` is south of `bottom_right`; swap their latitudes"));
        }
        Ok(Shape::Box { top_left, bottom_right })
    }

    fn matching(&mut self, path: String, wanted: &Value) -> Result<Test> {
        let mut given =
            (0..).zip(members(wanted, MATCHES)?).filter_map(|(at, one)| Some((at, one?)));
        let (Some((position, wanted)), None) = (given.next(), given.next()) else {
            return Err(bad(format!("give exactly one of `{}`", MATCHES.join("`, `"))));
        };
        let set = match MATCHES[position] {
            "value" => KeySet::of(std::slice::from_ref(wanted)),
            "any" => KeySet::of(self.values(wanted)?),
            "except" => KeySet::of(self.values(wanted)?).map(|of| of.complement()),
            name => {
                let text =
                    wanted.as_str().ok_or_else(|| bad(format!("give a string as `{name}`")))?;
                let rule = TEXT_RULES[position + TEXT_RULES.len() - MATCHES.len()];
                let wanted = TextMatch::new(rule, text);
                self.write_needs("some text to look for", !wanted.is_empty())?;
                return Ok(Test::Text(path, wanted));
            }
        };
        let advice = "match only strings, numbers, true and false; for one of several, use `any`";
        let test = if MATCHES[position] == "except" { Test::InOrCompound } else { Test::In };
        Ok(test(path, set.ok_or_else(|| bad(advice))?))
    }

    /// The loose path from the payload's top.
    fn whole_path(&self, path: &str) -> String {
        let own = loose_path(path.trim_start_matches('.')).unwrap_or_default();
        format!("{}{own}", self.nested_in)
    }

    /// The type of the declared field that has a say in a condition on `key`. Qdrant uses an index only for
    /// the very key that it was made for, and never inside `nested`.
    fn declared(&self, key: &str, path: &str) -> Option<FieldType> {
        if self.dialect == Dialect::Qdrant {
            return self.fields.get(key).copied().filter(|_| self.nested_in.is_empty());
        }
        let has_a_say = |kind| matches!(kind, FieldType::Uuid | FieldType::Datetime);
        let mut fields = self.fields.iter().filter(|field| has_a_say(*field.1));
        fields.find(|(name, _)| loose_path(name) == Some(self.whole_path(path))).map(|it| *it.1)
    }

    /// Adds the test that `wanted` gave.
    fn add_match(&mut self, test: Test, wanted: &Value, declared: Option<FieldType>) -> Result {
        let given = MATCHES.iter().map(|name| &wanted[name]).find(|given| !given.is_null());
        let listed = given.map_or(&[][..], items);
        let tests = match (declared, self.dialect) {
            (Some(FieldType::Uuid), Dialect::Own) => declared::own_match(test, listed),
            (Some(kind), Dialect::Qdrant) => vec![declared::indexed_match(test, kind, listed)],
            _ => vec![test],
        };
        self.group(Test::AtLeast(1), |parser| {
            tests.into_iter().for_each(|test| parser.leaf(test));
            Ok(())
        })
    }

    fn range(&self, path: String, range: &Value, declared: Option<FieldType>) -> Result<Test> {
        let bounds = self.bounds(range)?;
        let has_dates = bounds.iter().flatten().any(|bound| bound.is_string());
        let micros = bounds.map(|bound| bound.map(|date| dates::micros(date).into()));
        let set = numbers(if has_dates { micros.each_ref().map(Option::as_ref) } else { bounds });
        let advice = "give only numbers as bounds, or only dates such as \"2026-03-04T12:00:00Z\"";
        let test = Test::In(path, set.ok_or_else(|| bad(advice))?);
        let has_numbers = !has_dates && bounds.iter().any(Option::is_some);
        if self.dialect == Dialect::Own && declared == Some(FieldType::Datetime) && has_numbers {
            return Err(bad("this field holds dates, so give dates as bounds"));
        }
        Ok(declared::indexed_range(test, declared, has_dates))
    }

    fn bounds<'v>(&self, range: &'v Value) -> Result<[Option<&'v Value>; 4]> {
        let bounds = members(range, BOUNDS)?;
        self.write_needs("a bound", bounds.iter().any(Option::is_some)).map(|()| bounds)
    }

    fn values<'v>(&mut self, list: &'v Value) -> Result<&'v [Value]> {
        let list = list.as_array().ok_or_else(|| bad("give the values as a list"))?;
        self.values += list.len();
        let advice = || bad(format!("list at most {MAX_VALUES} values and ids in one filter"));
        (self.values <= MAX_VALUES).then_some(&list[..]).ok_or_else(advice)
    }
}

/// Conditions are tested in this order, so that the first leaves few points for the others.
fn likely_breadth(condition: &Value) -> u8 {
    let wanted = &condition["match"];
    match &wanted["value"] {
        Value::String(_) | Value::Number(_) => 0,
        _ if wanted["any"].is_array() => 1,
        _ if ["range", "geo_radius", "geo_bounding_box", "geo_polygon"]
            .iter()
            .any(|name| condition[name].is_object()) =>
        {
            2
        }
        _ => 3,
    }
}

/// The members of an object that may have no others. One that is null is absent.
fn members<'v, const N: usize>(of: &'v Value, names: [&str; N]) -> Result<[Option<&'v Value>; N]> {
    members_beside(of, names, &[])
}

/// The same for an object that may also have `unused` members, if they are null.
fn members_beside<'v, const N: usize>(
    of: &'v Value,
    names: [&str; N],
    unused: &[&str],
) -> Result<[Option<&'v Value>; N]> {
    let known = || names.map(|name| format!("`{name}`")).join(", ");
    let object = of.as_object().ok_or_else(|| bad(format!("give an object, with {}", known())))?;
    let mut found = [None; N];
    for (name, value) in object {
        match names.iter().position(|known| known == name) {
            Some(position) => found[position] = Some(value).filter(|value| !value.is_null()),
            None if value.is_null() && unused.contains(&name.as_str()) => {}
            None => {
                return Err(bad(format!("`{name:.40}` is not supported here; use {}", known())));
            }
        }
    }
    Ok(found)
}

/// The numbers within [`BOUNDS`], if those that are given are numbers.
fn numbers(bounds: [Option<&Value>; 4]) -> Option<KeySet> {
    let [gt, gte, lt, lte] = bounds.map(|bound| bound.and_then(Value::as_number));
    let are_numbers = bounds.iter().flatten().all(|bound| bound.is_number());
    are_numbers.then(|| KeySet::between(&side(gt, gte), &side(lt, lte)))
}

fn side<'v>(open: Option<&'v Number>, closed: Option<&'v Number>) -> [Bound<&'v Number>; 2] {
    [
        open.map_or(Bound::Unbounded, Bound::Excluded),
        closed.map_or(Bound::Unbounded, Bound::Included),
    ]
}
