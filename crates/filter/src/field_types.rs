//! Whether a payload's declared fields have their types.

use serde_json::Value;
use trellis_types::{FieldType, Fields};

use crate::geo::Place;
use crate::{dates, uuids};

/// A field, and its value that is of another type than was declared.
pub fn first_misfit<'a>(payload: &'a Value, fields: &'a Fields) -> Option<(&'a str, &'a Value)> {
    fields.iter().find_map(|(path, &kind)| Some((&**path, misfit(payload, Some(path), kind)?)))
}

/// A value at `path` that is not of this kind. A path leads through every item of a list.
fn misfit<'a>(value: &'a Value, path: Option<&str>, kind: FieldType) -> Option<&'a Value> {
    match (value, path) {
        (Value::Array(items), None) => items.iter().find(|item| !fits(item, kind)),
        (_, None) => Some(value).filter(|value| !fits(value, kind)),
        (Value::Array(items), _) => items.iter().find_map(|item| misfit(item, path, kind)),
        (_, Some(path)) => {
            let (name, rest) =
                path.split_once('.').map_or((path, None), |(name, rest)| (name, Some(rest)));
            misfit(value.get(name.trim_end_matches("[]"))?, rest, kind)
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
