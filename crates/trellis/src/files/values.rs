//! Parquet's values as ids and as JSON.

use chrono::{DateTime, NaiveDate, SecondsFormat, Utc};
use parquet::basic::LogicalType;
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::{Number, Value};
use trellis_client::Id;
use uuid::Uuid;

pub fn to_id(field: &Field, column: &Type) -> Result<Id, String> {
    match to_json(field, column)? {
        Value::String(text) => Ok(text.into()),
        other => other.as_u64().map(Id::from).ok_or_else(|| "its id is null or negative".into()),
    }
}

/// Dates and times become text by RFC 3339. NaN, which pandas has for a missing number, becomes null.
pub fn to_json(field: &Field, column: &Type) -> Result<Value, String> {
    let unfit = |what: &str| format!("`{}` holds {what}, which JSON cannot", column.name());
    let far = || unfit("a time that is out of range");
    let instant = |time: Option<DateTime<Utc>>| {
        time.map(|time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true).into()).ok_or_else(far)
    };
    let clock = |time: Option<DateTime<Utc>>| {
        time.map(|time| time.time().to_string().into()).ok_or_else(far)
    };
    let float =
        |x: f64| if x.is_infinite() { Err(unfit("an infinity")) } else { Ok(Value::from(x)) };
    // Its shortest spelling is what was meant: 19.99, and not 19.989999771118164.
    let widen = |x: f32| float(x.to_string().parse().expect("a float's own text"));
    let logical = || last_leaf(column).get_basic_info().logical_type_ref();
    Ok(match *field {
        Field::Null => Value::Null,
        Field::Bool(x) => x.into(),
        Field::Byte(x) => x.into(),
        Field::Short(x) => x.into(),
        Field::Int(x) => x.into(),
        // The library gives nanoseconds as plain integers.
        Field::Long(x) => match logical() {
            Some(LogicalType::Timestamp(_)) => instant(Some(DateTime::from_timestamp_nanos(x)))?,
            Some(LogicalType::Time(_)) => clock(Some(DateTime::from_timestamp_nanos(x)))?,
            _ => x.into(),
        },
        Field::UByte(x) => x.into(),
        Field::UShort(x) => x.into(),
        Field::UInt(x) => x.into(),
        Field::ULong(x) => x.into(),
        Field::Float16(x) => widen(x.into())?,
        Field::Float(x) => widen(x)?,
        Field::Double(x) => float(x)?,
        Field::Decimal(ref x) => {
            let number = big_endian(x.data()).and_then(|digits| match x.scale() {
                0 => Number::from_i128(digits),
                scale => Number::from_f64(format!("{digits}e{}", -scale).parse().ok()?),
            });
            number.ok_or_else(|| unfit("a number of over 64 bits"))?.into()
        }
        Field::Str(ref text) => text.as_str().into(),
        Field::Bytes(ref bytes) => match (logical(), Uuid::from_slice(bytes.data())) {
            (Some(LogicalType::Uuid), Ok(uuid)) => uuid.to_string().into(),
            _ => return Err(unfit("raw bytes")),
        },
        Field::Date(days) => NaiveDate::from_epoch_days(days).ok_or_else(far)?.to_string().into(),
        Field::TimeMillis(x) => clock(DateTime::from_timestamp_millis(x.into()))?,
        Field::TimeMicros(x) => clock(DateTime::from_timestamp_micros(x))?,
        Field::TimestampMillis(x) => instant(DateTime::from_timestamp_millis(x))?,
        Field::TimestampMicros(x) => instant(DateTime::from_timestamp_micros(x))?,
        Field::ListInternal(ref list) => {
            list.elements().iter().map(|item| to_json(item, column)).collect::<Result<_, _>>()?
        }
        Field::Group(ref row) => {
            let names = || row.get_column_iter().map(|(name, _)| name.as_str());
            let is_own = |group: &&Type| {
                group.is_group()
                    && group.get_fields().iter().map(|member| member.name()).eq(names())
            };
            let own = descent(column).find(is_own).ok_or_else(|| unfit("a structure as a key"))?;
            let members = row.get_column_iter().zip(own.get_fields());
            members
                .map(|((name, field), member)| Ok((name, to_json(field, member)?)))
                .collect::<Result<_, String>>()?
        }
        Field::MapInternal(ref map) => {
            let member = |(key, value): &(Field, Field)| {
                let name = if let Field::Str(name) = key { name.clone() } else { key.to_string() };
                Ok((name, to_json(value, column)?))
            };
            map.entries().iter().map(member).collect::<Result<_, String>>()?
        }
    })
}

/// A type, its last member, and so on. That leads to a list's items, and to a map's values.
fn descent(column: &Type) -> impl Iterator<Item = &Type> {
    std::iter::successors(Some(column), |&outer| {
        outer.is_group().then(|| outer.get_fields().last().map(|inner| &**inner))?
    })
}

fn last_leaf(column: &Type) -> &Type {
    descent(column).last().unwrap_or(column)
}

/// The digits of a decimal, unless they take over 128 bits.
pub fn big_endian(bytes: &[u8]) -> Option<i128> {
    let (&first, rest) = bytes.split_first()?;
    rest.iter().try_fold(first.cast_signed().into(), |sum: i128, &byte| {
        Some(sum.checked_mul(256)? | i128::from(byte))
    })
}
