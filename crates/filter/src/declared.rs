//! How a declared field changes what a comparison means.
//!
//! In Trellis's own API only a field of [UUIDs](crate::uuids) does. In Qdrant's, an index answers the conditions
//! that it can, from the values of its own type alone, and any other is put to the payload as if there were none.

use serde_json::Value;
use trellis_types::FieldType;

use crate::keys::KeySet;
use crate::text::TextRule;
use crate::tree::Test;
use crate::uuids;

/// The tests, of which one must hold, that replace a match of the `listed` values in a field of UUIDs.
pub(crate) fn own_match(by_spelling: Test, listed: &[Value]) -> Vec<Test> {
    match (listed.iter().filter_map(uuids::parse).count(), &by_spelling) {
        (0, _) => vec![by_spelling],
        // Its other values can match what was stored before the field was declared.
        (count, Test::In(..)) if count < listed.len() => {
            vec![by_value(&by_spelling, listed), by_spelling]
        }
        _ => vec![by_value(&by_spelling, listed)],
    }
}

/// What Qdrant makes of a match of the `listed` values, under an index of this kind.
pub(crate) fn indexed_match(mut test: Test, kind: FieldType, listed: &[Value]) -> Test {
    let all = |is_of_kind: fn(&Value) -> bool| listed.iter().all(is_of_kind);
    let is_exclusion = matches!(test, Test::InOrCompound(..));
    if let (Test::Text(_, wanted), FieldType::Text) = (&mut test, kind)
        && wanted.rule == TextRule::AllWords
    {
        wanted.rule = TextRule::AllWordsAnywhere;
    }
    match kind {
        FieldType::Uuid if all(|value| uuids::parse(value).is_some()) => by_value(&test, listed),
        FieldType::Keyword if is_exclusion && all(Value::is_string) => only_as(kind, test),
        // Qdrant reads an empty list as one of strings.
        FieldType::Integer if is_exclusion && all(Value::is_i64) && !listed.is_empty() => {
            only_as(kind, test)
        }
        _ => test,
    }
}

/// The same for a range, in which a date is its microseconds.
pub(crate) fn indexed_range(test: Test, kind: Option<FieldType>, has_dates: bool) -> Test {
    match kind {
        Some(kind @ (FieldType::Integer | FieldType::Datetime)) => only_as(kind, test),
        Some(FieldType::Float) => test,
        _ if has_dates => only_as(FieldType::Datetime, test),
        _ => test,
    }
}

fn only_as(kind: FieldType, test: Test) -> Test {
    let Some((path, set)) = test.values() else { return test };
    Test::typed(path.to_owned(), kind, set.spans(kind).to_vec())
}

fn by_value(by_spelling: &Test, listed: &[Value]) -> Test {
    let uuids = Vec::from_iter(listed.iter().filter_map(uuids::usual));
    let set = KeySet::of(&uuids).unwrap_or_default();
    match by_spelling {
        Test::In(path, _) => only_as(FieldType::Uuid, Test::In(path.clone(), set)),
        Test::InOrCompound(path, _) => {
            only_as(FieldType::Uuid, Test::In(path.clone(), set.complement()))
        }
        other => other.clone(),
    }
}
