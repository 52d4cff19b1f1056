//! Dates and times as text by RFC 3339, and lengths of time by ISO 8601. `None` is out of range.

use arrow_schema::{DataType, TimeUnit};
use chrono::{DateTime, NaiveDate, NaiveTime, SecondsFormat};

const SECOND_NS: i128 = 1_000_000_000;
const DAY_NS: i128 = 86_400 * SECOND_NS;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;

pub fn of_count(count: i64, kind: &DataType) -> Option<String> {
    let ns = |unit: &TimeUnit| {
        i128::from(count)
            * match unit {
                TimeUnit::Second => SECOND_NS,
                TimeUnit::Millisecond => 1_000_000,
                TimeUnit::Microsecond => 1_000,
                TimeUnit::Nanosecond => 1,
            }
    };
    let date = |days: i128| Some(NaiveDate::from_epoch_days(days.try_into().ok()?)?.to_string());
    match kind {
        DataType::Date32 => date(count.into()),
        DataType::Date64 => date(ns(&TimeUnit::Millisecond).div_euclid(DAY_NS)),
        DataType::Timestamp(unit, _) => instant(ns(unit)),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            let (seconds, rest) = split(ns(unit))?;
            Some(
                NaiveTime::from_num_seconds_from_midnight_opt(seconds.try_into().ok()?, rest)?
                    .to_string(),
            )
        }
        DataType::Duration(unit) => {
            Some(format!("{}PT{}S", if count < 0 { "-" } else { "" }, seconds(ns(unit).abs())))
        }
        _ => None,
    }
}

/// An `INT96`: the nanoseconds within a day, and then its Julian number.
pub fn of_julian(bytes: &[u8]) -> Option<String> {
    let (ns, day) =
        (i64::from_le_bytes(*bytes.first_chunk()?), i32::from_le_bytes(*bytes.last_chunk()?));
    instant((i128::from(day) - JULIAN_DAY_OF_1970) * DAY_NS + i128::from(ns))
}

/// Months, days and milliseconds.
pub fn of_interval(bytes: &[u8]) -> Option<String> {
    let (&[months, days, ms], []) = bytes.as_chunks() else { return None };
    let [months, days, ms] = [months, days, ms].map(u32::from_le_bytes);
    Some(format!("P{months}M{days}DT{}S", seconds(i128::from(ms) * 1_000_000)))
}

fn instant(ns: i128) -> Option<String> {
    let (seconds, rest) = split(ns)?;
    Some(DateTime::from_timestamp(seconds, rest)?.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// Whole seconds, and the nanoseconds after them.
fn split(ns: i128) -> Option<(i64, u32)> {
    Some((ns.div_euclid(SECOND_NS).try_into().ok()?, ns.rem_euclid(SECOND_NS) as u32))
}

fn seconds(ns: i128) -> String {
    let text = format!("{}.{:09}", ns / SECOND_NS, ns % SECOND_NS);
    text.trim_end_matches('0').trim_end_matches('.').into()
}
