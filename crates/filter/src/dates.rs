//! Dates, in the spellings that Qdrant reads. They are compared to the microsecond.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime};
use serde_json::Value;

const WITH_ZONE: [&str; 2] = ["%Y-%m-%dT%H:%M:%S%.f%#z", "%Y-%m-%d %H:%M:%S%.f%#z"];
const IN_UTC: [&str; 4] =
    ["%Y-%m-%dT%H:%M:%S%.f", "%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%dT%H:%M", "%Y-%m-%d %H:%M"];

/// Microseconds since 1970. A date alone means its first moment.
pub(crate) fn micros(value: &Value) -> Option<i64> {
    let text = value.as_str()?;
    Some(read_strictly(text).or_else(|| read_relaxed(text))?.and_utc().timestamp_micros())
}

/// Whether it is a date only from format 10 on, such as one that ends in "UTC".
pub(crate) fn is_relaxed(value: &Value) -> bool {
    value.as_str().is_some_and(|text| read_relaxed(text).is_some() && read_strictly(text).is_none())
}

fn read_strictly(text: &str) -> Option<NaiveDateTime> {
    let zoned = DateTime::parse_from_rfc3339(text)
        .ok()
        .or_else(|| WITH_ZONE.iter().find_map(|form| DateTime::parse_from_str(text, form).ok()));
    zoned
        .map(|time| time.naive_utc())
        .or_else(|| IN_UTC.iter().find_map(|form| NaiveDateTime::parse_from_str(text, form).ok()))
        .or_else(|| NaiveDate::parse_from_str(text, "%Y-%m-%d").ok().map(Into::into))
}

fn read_relaxed(text: &str) -> Option<NaiveDateTime> {
    Some(text.parse::<DateTime<FixedOffset>>().ok()?.naive_utc())
}
