//! Filters that pass between servers of format 7 and newer ones.

use serde_json::{Value, json};
use trellis_filter::{Dialect, Filter, KeySet, Test};
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;

/// Numbers, each with what 54b9b63d reads it as.
fn misread() -> Vec<(Value, f64)> {
    vec![
        (json!(0.9999999999999999), 1.0),
        (json!(6.958328667684436e-29), 6.958328667684435e-29),
        (json!(6.864838541790798e41), 6.8648385417907984e41),
        (json!(7.609477375418206e-29), 7.609477375418205e-29),
        (json!(1.2088995980580642e-29), 1.2088995980580643e-29),
        (json!(3.0336851093291764e41), 3.0336851093291768e41),
        (json!(12.5), 12.5),
        (json!((1u64 << 63) + 1), (1u64 << 63) as f64),
    ]
}

fn conditions(number: &Value) -> [(String, bool); 6] {
    [
        (json!({"key": "t", "match": {"value": number}}), true),
        (json!({"key": "t", "match": {"except": [number]}}), false),
        (json!({"key": "t", "range": {"gte": number}}), true),
        (json!({"key": "t", "range": {"lte": number}}), true),
        (json!({"key": "t", "range": {"gt": number}}), false),
        (json!({"key": "t", "range": {"lt": number}}), false),
    ]
    .map(|(condition, holds)| (json!({"must": condition}).to_string(), holds))
}

#[test]
fn a_number_equals_itself_on_old_and_new_replicas_during_an_upgrade() {
    for (number, as_read) in misread() {
        let json = &json!({"t": number}).to_string();
        for (filter, holds) in conditions(&number) {
            let parsed = Filter::parse_in(
                (Dialect::Own, FormatVersion::FLOOR),
                &filter,
                &|_| unreachable!(),
            )
            .unwrap();
            let sent = postcard::to_stdvec(&parsed).unwrap();
            let received: Filter = postcard::from_bytes(&sent).unwrap();
            let payload = Payload { id_text: "", json }.encode();
            assert_eq!(received.matches(1.into(), &payload), holds, "new replica: {filter}");

            // What is passed on must still suit a replica that compares its own reading with the spans.
            let Some(Test::In(_, set)) = received.tests().next() else { panic!() };
            let spans = |set: &KeySet| serde_json::to_value(set).unwrap()[2].clone();
            let key = spans(&KeySet::of(&[json!(as_read)]).unwrap())[0]["first"].as_u64();
            let has = |span: &Value| span["first"].as_u64() <= key && key <= span["last"].as_u64();
            let found = spans(set).as_array().unwrap().iter().any(has);
            assert_eq!(found, holds, "old replica: {filter}");
        }
    }
}

#[test]
fn an_exact_filter_stays_exact_when_it_is_sent() {
    for (number, _) in misread() {
        for (filter, _) in conditions(&number) {
            let parsed = Filter::parse(&filter, &|_| unreachable!()).unwrap();
            let sent = postcard::to_stdvec(&parsed).unwrap();
            assert_eq!(postcard::from_bytes::<Filter>(&sent).unwrap(), parsed);
        }
    }
}

fn widened(filter: Value) -> Option<Filter> {
    let old = (Dialect::Own, FormatVersion::FLOOR);
    Filter::parse_in(old, &filter.to_string(), &|_| unreachable!()).unwrap().widened_for_format_7()
}

#[test]
fn old_servers_are_not_asked_about_words() {
    let shop = json!({"key": "shop", "match": {"value": "a"}});
    for rule in ["text", "text_any", "phrase"] {
        let words = json!({"key": "t", "match": {rule: "grosse"}});
        assert_eq!(widened(json!({"should": [words, shop]})), None);
        let rest = widened(json!({"must": shop, "must_not": words}));
        assert_eq!(rest.unwrap(), widened(json!({"must": shop})).unwrap());
    }
}

#[test]
fn a_widened_filter_keeps_a_match_that_is_read_as_its_neighbour() {
    let below = json!({"key": "t", "range": {"lt": 1}});
    let above = json!({"key": "t", "range": {"gte": 1}});
    let payload = Payload { id_text: "", json: r#"{"t":1.0}"# }.encode();
    for filter in [json!({"must": below}), json!({"must_not": above})] {
        assert!(widened(filter).unwrap().matches(1.into(), &payload));
    }
}

#[test]
fn golden_bytes_are_unchanged() {
    trellis_golden::check::<Filter>();
}
