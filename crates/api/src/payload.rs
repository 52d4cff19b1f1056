//! What a payload may be: a JSON object within the limits, whose declared fields have their types.

use bytes::Bytes;
use serde_json::Value;
use trellis_filter::{Json, first_misfit, first_misfit_in_part, loose_path};
use trellis_types::payload::Payload;
use trellis_types::stamps::Stamps;
use trellis_types::{FieldType, Fields, PointKey, PointSchema};

use crate::limits::{MAX_FIELDS, MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_DEPTH};
use crate::{Error, Id, Result};

pub(crate) fn validate_fields(fields: &Fields) -> Result<()> {
    if fields.len() > MAX_FIELDS {
        return Err(Error::invalid(format!("declare at most {MAX_FIELDS} `fields`")));
    }
    let is_bad = |path: &&String| path.len() > MAX_NAME_BYTES || loose_path(path).is_none();
    fields.keys().find(is_bad).map_or(Ok(()), |path| {
        Err(Error::invalid(format!("the field `{path:.40}` needs a name of 1 to {MAX_NAME_BYTES} bytes, such as `a` or `a.b`")))
    })
}

/// Whether this is a path with no `[]`.
pub fn is_path(name: &str) -> bool {
    !name.split('.').any(str::is_empty) && !name.contains(['[', ']', '"'])
}

/// Checks a point's id and payload, and gives its key and what is stored beside its vector.
pub fn to_store(id: &Id, json: Option<&str>, of: &PointSchema) -> Result<(PointKey, Bytes)> {
    json.iter().try_for_each(|json| validate(json, &of.fields))?;
    encode(id, json, of)
}

/// The same for a point that is merged into any stored one, as a copy with its stamps is.
pub fn to_merge(id: &Id, json: Option<&str>, of: &PointSchema) -> Result<(PointKey, Bytes)> {
    json.iter().try_for_each(|json| validate_part(json, &of.fields))?;
    encode(id, json, of)
}

/// The same for a row of an import, whose sender has refused repeated names unless it restores them.
pub fn to_import(id: &Id, json: Option<&str>, of: &PointSchema) -> Result<(PointKey, Bytes)> {
    json.iter().try_for_each(|json| validate_imported(json, &of.fields))?;
    encode(id, json, of)
}

/// Gives a row of an import the version or the stamps that this text spells.
pub fn with_stamps(stored: Bytes, text: &str) -> Result<Bytes> {
    if text.is_empty() {
        return Ok(stored);
    }
    let stamps = Stamps::parse(text).ok_or_else(|| Error::invalid("its version is malformed"))?;
    let digits = stamps.sole().map(|version| version.to_string());
    let text = digits.as_deref().unwrap_or(text);
    let stamped = Payload::decode(&stored).and_then(|it| it.encode_with(text));
    Ok(stamped.ok_or_else(|| Error::invalid("its payload and versions are over 64 KiB"))?.into())
}

fn encode(id: &Id, json: Option<&str>, of: &PointSchema) -> Result<(PointKey, Bytes)> {
    let key = id.key(of.id_type)?;
    let id_text = match id {
        Id::String(text) if key.is_hashed() => text,
        _ => "",
    };
    Ok((key, Payload { id_text, json: json.unwrap_or_default() }.encode().into()))
}

/// Checks a payload, or a change that replaces whole members.
pub fn validate(json: &str, fields: &Fields) -> Result<()> {
    validate_with(json, fields, first_misfit)
}

/// Checks what a write lays over a payload at any depth. It may have half of a place, so the directory checks the result.
pub fn validate_part(json: &str, fields: &Fields) -> Result<()> {
    validate_with(json, fields, first_misfit_in_part)
}

type FindMisfit = for<'a> fn(&'a Value, &'a Fields) -> Option<(&'a str, &'a Value)>;

fn validate_with(json: &str, fields: &Fields, first_misfit: FindMisfit) -> Result<()> {
    let Json { value, repeated } = checked(json, fields, first_misfit)?;
    if let Some(name) = repeated {
        return Err(Error::invalid(format!("its payload has `{name:.40}` twice in one object")));
    }
    match fields.keys().find(|path| path.contains('.') && value.get(path).is_some()) {
        Some(path) => Err(Error::invalid(format!(
            "its payload has the field `{path}` as one name, where no filter finds it; nest it"
        ))),
        None => Ok(()),
    }
}

/// Checks a payload that may come from a backup or an export. Those may have a name twice in an object,
/// since servers once stored that. Only the last counts, here as in filters and changes.
fn validate_imported(json: &str, fields: &Fields) -> Result<()> {
    checked(json, fields, first_misfit).map(drop)
}

fn checked(json: &str, fields: &Fields, first_misfit: FindMisfit) -> Result<Json> {
    check_length(json)?;
    let malformed = |error| Error::invalid(format!("its payload is not valid JSON: {error}"));
    let json = Json::parse(json).map_err(malformed)?;
    let payload = &json.value;
    if !payload.is_object() {
        return Err(Error::invalid("its payload must be a JSON object"));
    }
    if depth(payload) > MAX_PAYLOAD_DEPTH {
        return Err(Error::invalid(format!("nest its payload at most {MAX_PAYLOAD_DEPTH} deep")));
    }
    if let Some((path, misfit)) = first_misfit(payload, fields) {
        let (found, wanted) = (misfit.to_string(), describe(fields[path]));
        return Err(Error::invalid(format!(
            "its field `{path}` has {found:.40}; give {wanted}, a list of them, or null"
        )));
    }
    Ok(json)
}

pub fn check_length(json: &str) -> Result<()> {
    if json.len() <= MAX_PAYLOAD_BYTES {
        return Ok(());
    }
    let (bytes, most_kib) = (json.len(), MAX_PAYLOAD_BYTES >> 10);
    Err(Error::invalid(format!(
        "its payload has {bytes} bytes of JSON; send at most {most_kib} KiB"
    )))
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        Value::Object(members) => 1 + members.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

fn describe(kind: FieldType) -> &'static str {
    match kind {
        FieldType::Keyword | FieldType::Text => "a string",
        FieldType::Datetime => r#"a date such as "2026-03-04T12:00:00Z""#,
        FieldType::Geo => "an object with a `lat` from -90 to 90 and a `lon` from -180 to 180",
        FieldType::Integer => "a signed 64-bit integer with no decimal point",
        FieldType::Float => "a number",
        FieldType::Bool => "true or false",
        FieldType::Uuid => "a UUID as a string",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_declared_field_may_be_absent_null_or_a_list_but_of_no_other_type() {
        let fields = [
            ("price", FieldType::Float),
            ("a.n", FieldType::Integer),
            ("tag", FieldType::Keyword),
            ("on", FieldType::Bool),
        ];
        let fields = fields.map(|(path, kind)| (path.to_owned(), kind)).into();
        for good in [
            "{}",
            r#"{"price": 3, "tag": ["x", null], "on": null, "other": [[1]]}"#,
            r#"{"a": [{"n": -1}, {"n": [2]}, 5]}"#,
        ] {
            assert_eq!(validate(good, &fields), Ok(()), "{good}");
        }
        for bad in [
            "[]",
            "null",
            "{",
            r#"{"price": "3"}"#,
            r#"{"tag": [["x"]]}"#,
            r#"{"on": 1}"#,
            r#"{"a": [{"n": 1.5}]}"#,
            r#"{"a": {"n": 9223372036854775808}}"#,
            r#"{"x": 1e999}"#,
            r#"{"a.n": 1}"#,
        ] {
            assert!(validate(bad, &fields).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_repeated_name_is_refused_in_a_write_but_not_in_a_restore() {
        for json in [r#"{"a":"x","a":1}"#, r#"{"b":[{"a":1,"\u0061":1}]}"#] {
            assert!(validate(json, &Fields::new()).unwrap_err().message.contains("`a` twice"));
            assert_eq!(validate_imported(json, &Fields::new()), Ok(()));
        }
    }

    #[test]
    fn no_name_is_special() {
        let odd = r#"{"$serde_json::private::RawValue":"x","b":1}"#;
        for json in [odd.to_owned(), format!(r#"{{"a":{odd}}}"#)] {
            assert_eq!(validate(&json, &Fields::new()), Ok(()));
            let stored = Payload { id_text: "", json: &json }.encode();
            assert_eq!(
                trellis_types::payload::merge(&stored, [json.as_bytes()]),
                Some(stored.clone())
            );
            let point = crate::StoredPoint { payload: Some(json.clone()), ..Default::default() };
            assert!(serde_json::to_string(&point).unwrap().contains(&json));
        }
    }

    #[test]
    fn a_payload_may_reach_its_limits_but_not_pass_them() {
        let nested = |depth| r#"{"a":"#.repeat(depth) + "1" + &"}".repeat(depth);
        let long = |bytes: usize| format!(r#"{{"a":"{}"}}"#, "x".repeat(bytes - 8));
        let is_valid = |json: String| validate(&json, &Fields::new()).is_ok();
        assert!(is_valid(nested(MAX_PAYLOAD_DEPTH)) && !is_valid(nested(MAX_PAYLOAD_DEPTH + 1)));
        assert!(is_valid(long(MAX_PAYLOAD_BYTES)) && !is_valid(long(MAX_PAYLOAD_BYTES + 1)));
    }
}
