//! Whether a payload's declared fields have their types.

use serde_json::{Value, json};
use trellis_types::{FieldType, Fields};

use crate::geo::Place;
use crate::{dates, uuids};

/// A field, and its value that is of another type than was declared.
pub fn first_misfit<'a>(payload: &'a Value, fields: &'a Fields) -> Option<(&'a str, &'a Value)> {
    first_to_fail(payload, fields, fits)
}

/// The same for what a write lays over a payload, in which a place may lack a coordinate.
pub fn first_misfit_in_part<'a>(
    part: &'a Value,
    fields: &'a Fields,
) -> Option<(&'a str, &'a Value)> {
    first_to_fail(part, fields, |value, kind| match value {
        Value::Object(given) if kind == FieldType::Geo => {
            let or_zero = |name| given.get(name).unwrap_or(&json!(0)).clone();
            fits(&json!({"lat": or_zero("lat"), "lon": or_zero("lon")}), kind)
        }
        _ => fits(value, kind),
    })
}

/// A `datetime` field that has a date which servers read only from format 10 on.
pub fn first_relaxed_date<'a>(payload: &'a Value, fields: &'a Fields) -> Option<&'a str> {
    let is_read = |value: &Value, kind| kind != FieldType::Datetime || !dates::is_relaxed(value);
    first_to_fail(payload, fields, is_read).map(|(path, _)| path)
}

/// The fields in which `new` has a value of another type, and `old` did not have just those.
pub fn spoilt_fields<'a>(old: &Value, new: &Value, fields: &'a Fields) -> Vec<&'a str> {
    let is_spoilt = |&(path, &kind): &(&String, _)| {
        let [old, new] =
            [old, new].map(|payload| misfits(payload, Some(path), &|it| fits(it, kind)));
        !new.is_empty() && new != old
    };
    fields.iter().filter(is_spoilt).map(|(path, _)| &**path).collect()
}

/// A payload that has a place at each of these paths.
pub fn sample_places(fields: &Fields) -> Value {
    let mut payload = json!({});
    for path in fields.keys() {
        let place = path.split('.').fold(&mut payload, |at, name| {
            let member = &mut at[name.trim_end_matches("[]")];
            if !member.is_object() {
                *member = json!({});
            }
            member
        });
        (place["lat"], place["lon"]) = (json!(0), json!(0));
    }
    payload
}

fn first_to_fail<'a>(
    payload: &'a Value,
    fields: &'a Fields,
    fits: fn(&Value, FieldType) -> bool,
) -> Option<(&'a str, &'a Value)> {
    fields.iter().find_map(|(path, &kind)| {
        Some((&**path, *misfits(payload, Some(path), &|value| fits(value, kind)).first()?))
    })
}

/// The values at `path` that do not fit. A path leads through every item of a list.
fn misfits<'a>(
    value: &'a Value,
    path: Option<&str>,
    fits: &impl Fn(&Value) -> bool,
) -> Vec<&'a Value> {
    match (value, path) {
        (Value::Array(items), None) => items.iter().filter(|item| !fits(item)).collect(),
        (_, None) => Vec::from_iter(Some(value).filter(|value| !fits(value))),
        (Value::Array(items), _) => {
            items.iter().flat_map(|item| misfits(item, path, fits)).collect()
        }
        (_, Some(path)) => {
            let (name, rest) =
                path.split_once('.').map_or((path, None), |(name, rest)| (name, Some(rest)));
            let member = value.get(name.trim_end_matches("[]"));
            member.map(|member| misfits(member, rest, fits)).unwrap_or_default()
        }
    }
}

fn fits(value: &Value, kind: FieldType) -> bool {
    value.is_null()
        || match kind {
            FieldType::Keyword | FieldType::Text => value.is_string(),
            FieldType::Datetime => dates::micros(value).is_some(),
            FieldType::Geo => Place::of(value).is_some(),
            FieldType::Integer => value.is_i64(),
            FieldType::Float => value.is_number(),
            FieldType::Bool => value.is_boolean(),
            FieldType::Uuid => uuids::parse(value).is_some(),
        }
}
