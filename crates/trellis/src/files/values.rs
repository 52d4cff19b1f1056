//! A file's values as ids and as JSON. An error is the end of a sentence that begins with the column.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_schema::{DataType, FieldRef, TimeUnit};
use serde_json::Value;
use serde_json::value::RawValue;
use trellis_client::Id;
use uuid::Uuid;

use super::json::{Json, Members};
use super::times;

const RAW_BYTES: &str = "holds raw bytes, which JSON cannot";

/// What a leaf column holds, where the type of its array does not say.
pub enum Meaning {
    Plain,
    Bool,
    Text,
    /// Text that is marked as JSON.
    Json,
    Uuid,
    /// An `INT96`.
    JulianTime,
    Interval,
    /// A date, time or duration, for which Parquet may have only an integer.
    Time(DataType),
}

pub fn to_id(value: Json) -> Result<Id, &'static str> {
    match value {
        Json::Scalar(Value::String(text)) => Ok(text.into()),
        Json::Scalar(number) if let Some(id) = number.as_u64() => Ok(id.into()),
        Json::Verbatim(digits) if !digits.get().starts_with('-') => {
            digits.get().parse::<u64>().map(Id::from).map_err(|_| "its id has over 64 bits")
        }
        _ => Err("its id is null or negative"),
    }
}

/// `leaves` has the meaning of each leaf of `array`. NaN, which pandas has for a missing number, is null.
pub fn to_json(array: &dyn Array, row: usize, leaves: &[Meaning]) -> Result<Json, String> {
    if array.is_null(row) {
        return Ok(Json::Null);
    }
    match array.data_type() {
        DataType::List(_) => {
            let items = array.as_list::<i32>().value(row);
            let items = (0..items.len()).map(|at| to_json(&items, at, leaves));
            items.collect::<Result<_, _>>().map(Json::List)
        }
        DataType::Struct(fields) => {
            let (mut members, mut leaves) = (Members::new(), leaves);
            for (field, member) in fields.iter().zip(array.as_struct().columns()) {
                if members.insert(field.name().clone(), to_json(member, row, leaves)?).is_some() {
                    return Err(format!("has two members `{}`", field.name()));
                }
                leaves = &leaves[leaf_count(field.data_type())..];
            }
            // Every row has the members of all the others, as nulls.
            members.retain(|_, value| !matches!(value, Json::Null));
            Ok(Json::Object(members))
        }
        DataType::Map(..) => {
            let (entries, mut members) = (array.as_map().value(row), Members::new());
            let (keys, values) = (entries.column(0), entries.column(1));
            for at in 0..entries.len() {
                let name = match to_json(keys, at, leaves)? {
                    Json::Scalar(Value::String(text)) => text,
                    key @ (Json::Scalar(_) | Json::Verbatim(_)) => key.text(),
                    _ => {
                        return Err(
                            "holds a null or a structure as a key, which JSON cannot".into()
                        );
                    }
                };
                if members.insert(name, to_json(values, at, &leaves[1..])?).is_some() {
                    return Err("holds a key twice, which a payload cannot".into());
                }
            }
            Ok(Json::Object(members))
        }
        _ => Ok(scalar(array, row, &leaves[0])?),
    }
}

fn scalar(array: &dyn Array, row: usize, meaning: &Meaning) -> Result<Json, &'static str> {
    use {DataType::*, TimeUnit::*};
    macro_rules! at {
        ($kind:ty) => {
            array.as_primitive::<$kind>().value(row)
        };
    }
    let time = |count: i64, kind: &DataType| spelt(times::of_count(count, kind));
    let own_time = |count: i64| time(count, array.data_type());
    let integer = |x: i64| match meaning {
        Meaning::Time(kind) => time(x, kind),
        Meaning::Bool => Ok(Json::of(x != 0)),
        _ => Ok(Json::of(x)),
    };
    let float = |x: f64| match x.is_infinite() {
        true => Err("holds an infinity, which JSON cannot"),
        false => Ok(Json::of(x)),
    };
    // Its shortest spelling is what was meant: 19.99, and not 19.989999771118164.
    // Of two that are as near, serde_json takes the even one, as NumPy does, and `to_string` does not.
    let widen = |x: f32| match x.is_finite() {
        true => float(serde_json::to_string(&x).expect("a number").parse().expect("its own text")),
        false => float(x.into()),
    };
    match array.data_type() {
        Null => Ok(Json::Null),
        Boolean => Ok(Json::of(array.as_boolean().value(row))),
        Int8 => integer(at!(Int8Type).into()),
        Int16 => integer(at!(Int16Type).into()),
        Int32 => integer(at!(Int32Type).into()),
        Int64 => integer(at!(Int64Type)),
        UInt8 => Ok(Json::of(at!(UInt8Type))),
        UInt16 => Ok(Json::of(at!(UInt16Type))),
        UInt32 => Ok(Json::of(at!(UInt32Type))),
        UInt64 => Ok(Json::of(at!(UInt64Type))),
        Float16 => widen(at!(Float16Type).into()),
        Float32 => widen(at!(Float32Type)),
        Float64 => float(at!(Float64Type)),
        Decimal128(..) => decimal(array.as_primitive::<Decimal128Type>().value_as_string(row)),
        Decimal256(..) => decimal(array.as_primitive::<Decimal256Type>().value_as_string(row)),
        Date32 => own_time(at!(Date32Type).into()),
        Time32(Millisecond) => own_time(at!(Time32MillisecondType).into()),
        Time64(Microsecond) => own_time(at!(Time64MicrosecondType)),
        Time64(Nanosecond) => own_time(at!(Time64NanosecondType)),
        Timestamp(Millisecond, _) => own_time(at!(TimestampMillisecondType)),
        Timestamp(Microsecond, _) => own_time(at!(TimestampMicrosecondType)),
        Timestamp(Nanosecond, _) => own_time(at!(TimestampNanosecondType)),
        Utf8 if matches!(meaning, Meaning::Json) => {
            Json::parse(array.as_string::<i32>().value(row)).map_err(|_| "holds malformed JSON")
        }
        Utf8 => Ok(Json::of(array.as_string::<i32>().value(row))),
        Binary => bytes(array.as_binary::<i32>().value(row), meaning),
        FixedSizeBinary(_) => bytes(array.as_fixed_size_binary().value(row), meaning),
        _ => Err("has a type that cannot be imported"),
    }
}

fn bytes(bytes: &[u8], meaning: &Meaning) -> Result<Json, &'static str> {
    match meaning {
        Meaning::Text => str::from_utf8(bytes).map(Json::of).map_err(|_| RAW_BYTES),
        Meaning::Uuid => Ok(Json::of(Uuid::from_slice(bytes).map_err(|_| RAW_BYTES)?.to_string())),
        Meaning::JulianTime => spelt(times::of_julian(bytes)),
        Meaning::Interval => spelt(times::of_interval(bytes)),
        _ => Err(RAW_BYTES),
    }
}

fn spelt(time: Option<String>) -> Result<Json, &'static str> {
    time.map(Json::of).ok_or("holds a time that is out of range")
}

/// A whole number gets no point, so that filters compare it as an integer, exactly.
fn decimal(text: String) -> Result<Json, &'static str> {
    let digits = match text.contains('.') {
        true => text.trim_end_matches('0').trim_end_matches('.'),
        false => &text,
    };
    RawValue::from_string(digits.into())
        .map(Json::Verbatim)
        .map_err(|_| "holds a malformed decimal")
}

/// The fields that a type is made of, if it is no leaf.
pub fn members_of(kind: &DataType) -> &[FieldRef] {
    use DataType::*;
    match kind {
        Struct(members) => members,
        List(item)
        | LargeList(item)
        | FixedSizeList(item, _)
        | ListView(item)
        | LargeListView(item)
        | Map(item, _) => std::slice::from_ref(item),
        _ => &[],
    }
}

fn leaf_count(kind: &DataType) -> usize {
    members_of(kind).iter().map(|member| leaf_count(member.data_type())).sum::<usize>().max(1)
}
