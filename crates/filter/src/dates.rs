//! Dates, in the spellings that Qdrant reads. They are compared to the microsecond.

use chrono::{DateTime, NaiveDate, NaiveDateTime};
use serde_json::Value;

const WITH_ZONE: [&str; 2] = ["%Y-%m-%dT%H:%M:%S%.f%#z", "%Y-%m-%d %H:%M:%S%.f%#z"];
const IN_UTC: [&str; 4] =
    ["%Y-%m-%dT%H:%M:%S%.f", "%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%dT%H:%M", "%Y-%m-%d %H:%M"];

/// Microseconds since 1970. A date alone means its first moment.
pub(crate) fn micros(value: &Value) -> Option<i64> {
    let text = value.as_str()?;
    let zoned = DateTime::parse_from_rfc3339(text)
        .ok()
        .or_else(|| WITH_ZONE.iter().find_map(|form| DateTime::parse_from_str(text, form).ok()));
    let time = zoned
        .map(|time| time.naive_utc())
        .or_else(|| IN_UTC.iter().find_map(|form| NaiveDateTime::parse_from_str(text, form).ok()))
        .or_else(|| NaiveDate::parse_from_str(text, "%Y-%m-%d").ok().map(Into::into))?;
    Some(time.and_utc().timestamp_micros())
}
