//! The JSON of a payload as it is put together. Unlike a [`Value`], it keeps every digit of a number.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::Value;
use serde_json::value::RawValue;
use trellis_api::limits::MAX_PAYLOAD_DEPTH;

pub type Members = BTreeMap<String, Json>;

#[derive(Clone, Default, Serialize)]
#[serde(untagged)]
pub enum Json {
    #[default]
    Null,
    Scalar(Value),
    Verbatim(Box<RawValue>),
    List(Vec<Json>),
    Object(Members),
}

impl Json {
    pub fn of(scalar: impl Into<Value>) -> Self {
        match scalar.into() {
            Value::Null => Self::Null,
            scalar => Self::Scalar(scalar),
        }
    }

    /// Of the members that share a name, it keeps the last, as filters do.
    pub fn parse(text: &str) -> serde_json::Result<Self> {
        Self::expand(serde_json::from_str(text)?, MAX_PAYLOAD_DEPTH)
    }

    fn expand(json: &RawValue, depth: usize) -> serde_json::Result<Self> {
        let text = json.get();
        Ok(if depth > 0 && text.starts_with('{') {
            let members: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            let member = |(name, value)| Ok((name, Self::expand(value, depth - 1)?));
            Self::Object(members.into_iter().map(member).collect::<serde_json::Result<_>>()?)
        } else if depth > 0 && text.starts_with('[') {
            let items: Vec<&RawValue> = serde_json::from_str(text)?;
            let items = items.into_iter().map(|item| Self::expand(item, depth - 1));
            Self::List(items.collect::<Result<_, _>>()?)
        } else if text == "null" {
            Self::Null
        } else {
            Self::Verbatim(json.to_owned())
        })
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("its names are strings")
    }
}

/// A row's payload: the JSON that it has whole, if any, and the values of columns.
///
/// To a filter, `a.b` is the member `b` of `a`, so that is where such a column goes. It keeps its whole
/// name if `a` is among the `plain` columns, which can have no members.
pub fn payload(
    whole: Option<String>,
    values: Vec<(&str, Json)>,
    plain: &BTreeSet<String>,
) -> Result<Option<String>, String> {
    if values.is_empty() {
        return Ok(whole);
    }
    let Ok(Json::Object(mut members)) = Json::parse(whole.as_deref().unwrap_or("{}")) else {
        return Err("its payload is not a JSON object".into());
    };
    for (column, value) in values {
        add_column(&mut members, column, is_path(column, plain), value)?;
    }
    Ok(Some(Json::Object(members).text()))
}

/// Whether a column goes where its name leads a filter.
pub fn is_path(column: &str, plain: &BTreeSet<String>) -> bool {
    trellis_api::payload::is_path(column)
        && column.match_indices('.').all(|(at, _)| !plain.contains(&column[..at]))
}

fn add_column(
    members: &mut Members,
    column: &str,
    is_path: bool,
    value: Json,
) -> Result<(), String> {
    let mut names = column.splitn(if is_path { MAX_PAYLOAD_DEPTH } else { 1 }, '.');
    let clash = || format!("`{column}` would overwrite another value of its payload");
    let mut place = members.entry(names.next().unwrap_or_default().into()).or_default();
    for name in names {
        if matches!(place, Json::Null) {
            *place = Json::Object(Members::new());
        }
        let Json::Object(inner) = place else { return Err(clash()) };
        place = inner.entry(name.into()).or_default();
    }
    merge(place, value).ok_or_else(clash)
}

/// `None` if both have a value in one place.
fn merge(place: &mut Json, value: Json) -> Option<()> {
    match (place, value) {
        (_, Json::Null) => {}
        (place @ Json::Null, value) => *place = value,
        (Json::Object(members), Json::Object(more)) => {
            for (name, value) in more {
                merge(members.entry(name).or_default(), value)?;
            }
        }
        _ => return None,
    }
    Some(())
}
