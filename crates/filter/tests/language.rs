//! What filters mean, and which are refused.

use serde_json::{Number, Value, json};
use trellis_filter::{
    BadFilter, Dialect, Document, Filter, MAX_CONDITIONS, MAX_DEPTH, MAX_VALUES, Shapes, Test,
    covers,
};
use trellis_types::FieldType;
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;

fn parse(filter: Value) -> Result<Filter, BadFilter> {
    Filter::parse(&filter.to_string(), &|id| id.as_u64().map(Into::into).ok_or("no id".into()))
}

fn holds(condition: &Value) -> bool {
    let json = r#"{"price": 49.5, "n": 3, "big": 9007199254740993, "zero": -0.0, "on": true,
        "tags": ["sea", "sky"], "none": null, "few": [], "sizes": [1, 9],
        "diet": [{"food": "meat", "likes": false}, {"food": "fern", "likes": true}]}"#;
    let filter = parse(json!({"must": condition})).unwrap();
    filter.matches(7.into(), &Payload { id_text: "", json }.encode())
}

fn is(key: &str, value: impl Into<Value>) -> Value {
    json!({"key": key, "match": {"value": value.into()}})
}

#[test]
fn each_condition_holds_in_its_first_form_and_not_in_its_second() {
    let range = |key, range| json!({"key": key, "range": range});
    let matching = |key, wanted| json!({"key": key, "match": wanted});
    let liked = |food| json!({"must": [is("food", food), is("likes", true)]});
    let nested = |food: &'static str| json!({"nested": {"key": "diet", "filter": liked(food)}});
    let three = [is("n", 3), is("n", 4), is("on", true)];
    let at_least = |count| json!({"min_should": {"conditions": three, "min_count": count}});
    let count = |key, gt| json!({"key": key, "values_count": {"gt": gt}});
    let big = 1u64 << 53;
    for (yes, no) in [
        (is("tags", "sky"), is("tags", "Sky")),
        (is("n", 3.0), is("n", "3")),
        (is("on", true), is("on", 1)),
        (is("zero", 0), range("zero", json!({"lt": 0}))),
        (is("big", big + 1), is("big", big)),
        (is("diet[].food", "fern"), is("food", "fern")),
        (range("big", json!({"gt": big as f64})), range("big", json!({"lte": big}))),
        (range("big", json!({"lt": 1e300})), range("big", json!({"gt": u64::MAX}))),
        (range("price", json!({"lte": 49.5, "gt": null})), range("price", json!({"lt": 49.5}))),
        (range("n", json!({"gt": 2.5, "lt": 3.5})), range("n", json!({"gte": 3, "gt": 3}))),
        (range("sizes", json!({"gt": 8})), range("sizes", json!({"gt": 1, "lt": 9}))),
        (matching("tags", json!({"any": ["x", "sea"]})), matching("tags", json!({"any": []}))),
        (matching("tags", json!({"except": ["sea"]})), matching("x", json!({"except": ["sea"]}))),
        (matching("n", json!({"except": [2, 4]})), matching("n", json!({"except": [2, 3]}))),
        (matching("tags", json!({"substring": "k"})), matching("tags", json!({"substring": "as"}))),
        (matching("tags", json!({"text": "SKY!"})), matching("tags", json!({"text": "k"}))),
        (
            matching("tags", json!({"text_any": "a sky"})),
            matching("tags", json!({"phrase": "a sky"})),
        ),
        (matching("tags", json!({"prefix": "sk"})), matching("tags", json!({"text": ""}))),
        (json!({"is_empty": {"key": "few"}}), json!({"is_empty": {"key": "zero"}})),
        (json!({"is_empty": {"key": "none"}}), json!({"is_null": {"key": "absent"}})),
        (json!({"is_null": {"key": "none"}}), json!({"is_null": {"key": "few"}})),
        (json!({"has_id": [9, 7]}), json!({"has_id": [8]})),
        (json!({"must_not": [is("absent", 1)]}), json!({"must_not": [is("x", 1), is("n", 3)]})),
        (json!({"should": []}), json!({"must": [is("n", 3)], "should": [is("n", 4)]})),
        (json!({"should": [is("n", 4), {}]}), json!({"must_not": [{}]})),
        (nested("fern"), nested("meat")),
        (at_least(2), at_least(3)),
        (count("diet", 1), count("diet", 2)),
        (count("diet.food", 0), count("diet.food", 1)),
    ] {
        assert!(holds(&yes), "{yes}");
        assert!(!holds(&no), "{no}");
    }
}

#[test]
fn a_word_keeps_its_marks_and_matches_in_any_case_or_spelling() {
    for (title, word, has_it) in [
        ("सूती कुर्ता", "कुर", false),
        ("सूती कुर्ता", "कुर्ता", true),
        ("ไม้", "ไม่", false),
        ("re\u{301}sume\u{301}", "sume", false),
        ("re\u{301}sume\u{301}", "RÉSUMÉ", true),
        ("résumé", "resume", false),
        ("İstanbul", "istanbul", true),
        ("Große Vase", "GROSSE", true),
        ("GROSSE Vase", "große", true),
        ("ΟΔΟΣ", "οδοσ", true),
        ("❤\u{fe0f}love", "love", true),
    ] {
        let stored = Payload { id_text: "", json: &json!({"t": title}).to_string() }.encode();
        for rule in ["text", "text_any", "phrase"] {
            let filter = parse(json!({"must": {"key": "t", "match": {rule: word}}})).unwrap();
            assert_eq!(filter.matches(1.into(), &stored), has_it, "{rule} {word} in {title}");
        }
    }
}

#[test]
fn an_error_names_its_place() {
    for (condition, place) in [
        (json!({"key": "a", "range": {"lt": "2020"}}), ".range`"),
        (json!({"key": "a", "match": {"value": [1]}}), ".match`"),
        (json!({"key": "a", "match": {"value": null}}), ".match`"),
        (json!({"key": "a", "geo_radius": {}}), ".geo_radius`: give a `radius`"),
        (json!({"key": "a", "geo_polygon": {}}), ".geo_polygon`: give an `exterior`"),
        (
            json!({"key": "a", "geo_polygon": {"exterior": {"points": []}}}),
            ".geo_polygon`: give each",
        ),
        (json!({"key": "a", "range": {"gt": 1, "lt": "2020-01-01"}}), ".range`"),
        (json!({"key": "a[0]", "match": {"value": 1}}), "`: give a `key`"),
        (json!({"match": {"value": 1}}), "`: give a `key`"),
        (json!({"key": "a"}), "`: give exactly one"),
        (json!({"has_id": [-1]}), ".has_id`"),
        (json!({"must": [{"mustnt": []}]}), ".must[0]`: `mustnt`"),
        (json!(5), "`: give an object"),
    ] {
        let error = parse(json!({"should": [is("a", 1), condition]})).unwrap_err().to_string();
        assert!(error.starts_with(&format!("`filter.should[1]{place}")), "{error}");
    }
}

#[test]
fn a_filter_may_reach_its_limits_but_not_pass_them() {
    let deep = |depth| (0..depth).fold(is("a", 1), |inner, _| json!({"must_not": [inner]}));
    let wide = |count| json!({"must": vec![is("a", 1); count]});
    let long = |count| json!({"must": [{"has_id": Vec::from_iter(0..count)}]});
    let limits: [(&dyn Fn(usize) -> Value, _); 3] =
        [(&deep, MAX_DEPTH), (&wide, MAX_CONDITIONS), (&long, MAX_VALUES)];
    for (filter, limit) in limits {
        assert!(parse(filter(limit)).is_ok() && parse(filter(limit + 1)).is_err(), "at {limit}");
    }
}

#[test]
fn ids_are_listed_only_if_no_other_can_match() {
    let listed = |filter| parse(filter).unwrap().listed_ids().map(|ids| ids.len());
    let (one, two) = (json!({"has_id": [1]}), json!({"has_id": [1, 2]}));
    assert_eq!(listed(json!({"must": [is("a", 1), two, one]})), Some(1));
    assert_eq!(listed(json!({"should": [one, two]})), Some(2));
    assert_eq!(listed(json!({"should": [one, is("a", 1)]})), None);
    assert_eq!(listed(json!({"must_not": [one]})), None);
}

fn matches(condition: Value, json: &str) -> bool {
    let filter = parse(json!({"must": condition})).unwrap();
    filter.matches(7.into(), &Payload { id_text: "", json }.encode())
}

#[test]
fn a_null_unknown_repeated_or_rounded_condition_is_refused() {
    for filter in [
        r#"{"must": [{"has_id": null}]}"#,
        r#"{"must": [{"has_id": null, "must": []}]}"#,
        r#"{"should": [{"is_empty": null}]}"#,
        r#"{"must": [{"key": null, "match": null}]}"#,
        r#"{"must": [{"unknown": null}]}"#,
        r#"{"owner": null}"#,
        r#"{"must": [{"has_id": []}], "must": []}"#,
        r#"{"must": {"key": "a\\", "match": {"value": 18446744073709551617}}}"#,
    ] {
        assert!(Filter::parse(filter, &|_| unreachable!()).is_err(), "{filter}");
    }
    assert!(parse(json!({"must": is("a", "\"18446744073709551617")})).is_ok());
}

#[test]
fn a_long_double_may_be_spelt_as_javascript_does() {
    for number in ["123456789012345680000", "-9223372036854778000", "18446744073709552000"] {
        let filter = format!(r#"{{"must": {{"key": "a", "match": {{"value": {number}}}}}}}"#);
        let stored = Payload { id_text: "", json: &format!(r#"{{"a": {number}}}"#) }.encode();
        assert!(Filter::parse(&filter, &|_| unreachable!()).unwrap().matches(7.into(), &stored));
    }
}

#[test]
fn a_write_takes_no_part_that_says_nothing() {
    let check = |filter: &Value| Filter::check_for_write(Dialect::Own, &filter.to_string());
    for part in [
        json!({}),
        json!({"must": null}),
        json!({"must_not": []}),
        json!({"must": is("a", 1), "should": []}),
        json!({"min_should": {"conditions": [is("a", 1)], "min_count": 0}}),
        json!({"key": "a", "range": {"lt": null}}),
        json!({"key": "a", "values_count": {}}),
        json!({"key": "a", "match": {"prefix": ""}}),
        json!({"nested": {"key": "a", "filter": {}}}),
    ] {
        let filter = json!({"should": [is("a", 1), part]});
        assert!(check(&filter).is_err() && parse(filter).is_ok(), "{part}");
    }
    assert!(check(&json!({"must_not": {"has_id": []}})).is_err());
    assert!(check(&json!({"must": [{}]})).is_err());
    let unfilled = json!({"must": {"key": "a", "match": {"except": []}}});
    assert!(check(&unfilled).is_err());
    assert!(check(&json!({"must": {"nested": {"key": "b", "filter": unfilled}}})).is_err());
    let spelled_out = json!({"key": "a", "range": {"lt": 1, "gt": null}, "geo_radius": null});
    for filter in [
        json!({"must": {"has_id": []}}),
        json!({"must": [spelled_out], "should": null, "must_not": []}),
    ] {
        assert_eq!(check(&filter), Ok(()));
    }
}

#[test]
fn numbers_keep_their_order_over_all_of_i64_u64_and_f64() {
    let near = |at: i128| (at - 2..at + 3).filter_map(|n| Some((n, json!(Number::from_i128(n)?))));
    let edges = [-1 << 63, 0, 1 << 53, 1 << 63, (1 << 63) + 2048, 1 << 64];
    let floats = edges.map(|edge| (edge, json!(edge as f64)));
    let numbers = Vec::from_iter(edges.into_iter().flat_map(near).chain(floats));
    let time = |step| (i128::from(step), json!(f64::from_bits(1.7e9f64.to_bits() + step)));
    for numbers in [numbers, (0..50u64).map(time).collect()] {
        for ((a, stored), (b, asked)) in
            numbers.iter().flat_map(|a| numbers.iter().map(move |b| (a, b)))
        {
            let json = &json!({"n": stored}).to_string();
            let range = |bound: &str| json!({"key": "n", "range": {bound: asked}});
            for (condition, holds) in [
                (is("n", asked.clone()), a == b),
                (json!({"key": "n", "match": {"except": [asked]}}), a != b),
                (range("lt"), a < b),
                (range("lte"), a <= b),
                (range("gt"), a > b),
                (range("gte"), a >= b),
            ] {
                assert_eq!(matches(condition.clone(), json), holds, "{condition} of {json}");
                let filter = parse(json!({"must": condition})).unwrap();
                let Some(Test::In(_, set) | Test::InOrCompound(_, set)) = filter.tests().next()
                else {
                    panic!()
                };
                let document = Document::parse(&Payload { id_text: "", json }.encode());
                for kind in [FieldType::Integer, FieldType::Float, FieldType::Bool] {
                    if let Some(&[key]) = document.keys("n", kind, &mut Vec::new()) {
                        assert_eq!(covers(set.spans(kind), key), holds, "{condition} of {json}");
                    }
                }
            }
        }
    }
}

#[test]
fn no_name_hides_a_payload_from_filters() {
    assert!(matches(is("a", 2), r#"{"$serde_json::private::RawValue": "x", "a": 1, "a": 2}"#));
}

const UUIDS: [&str; 2] =
    ["550e8400-e29b-41d4-a716-446655440000", "6ba7b810-9dad-11d1-80b4-00c04fd430c8"];

/// Which of some spellings match `wanted` in a field of this kind: by its key, and inside `nested`.
fn matching_uuids(dialect: Dialect, kind: FieldType, wanted: &Value) -> [Vec<usize>; 2] {
    let ([one, other], upper) = (UUIDS, UUIDS[0].to_uppercase());
    let values = json!([one, upper, one.replace('-', ""), other, "foo", 7, [other, upper]]);
    let fields = [("a[].o".to_owned(), kind)].into();
    let inner = json!({"must": {"key": "o", "match": wanted}});
    let nested = json!({"nested": {"key": "a", "filter": inner}});
    [json!({"key": "a[].o", "match": wanted}), nested].map(|it| {
        let json = json!({"must": it}).to_string();
        let filter = Filter::parse_in(dialect, &fields, &json, &|_| unreachable!()).unwrap();
        Vec::from_iter((0..7).filter(|&at| {
            let json = &json!({"a": [{"o": values[at]}]}).to_string();
            filter.matches(0.into(), &Payload { id_text: "", json }.encode())
        }))
    })
}

#[test]
fn only_a_field_of_uuids_is_compared_by_value() {
    let one = UUIDS[0];
    for (wanted, by_value, by_spelling) in [
        (json!({"value": one}), vec![0, 1, 2, 6], vec![0]),
        (json!({"any": [one.to_uppercase()]}), vec![0, 1, 2, 6], vec![1, 6]),
        (json!({"except": [one]}), vec![3, 6], vec![1, 2, 3, 4, 5, 6]),
        (json!({"value": "foo"}), vec![4], vec![4]),
        (json!({"any": [one, "foo"]}), vec![0, 1, 2, 4, 6], vec![0, 4]),
    ] {
        for (kind, expected) in [(FieldType::Uuid, by_value), (FieldType::Keyword, by_spelling)] {
            assert_eq!(matching_uuids(Dialect::Own, kind, &wanted), [&expected[..]; 2], "{wanted}");
        }
    }
}

/// The expected points are those that Qdrant's engine gives.
#[test]
fn qdrant_compares_uuids_by_value_only_outside_nested_and_if_all_that_are_listed_are_uuids() {
    let one = UUIDS[0];
    for (wanted, direct, nested) in [
        (json!({"value": one}), vec![0, 1, 2, 6], vec![0]),
        (json!({"any": [one.to_uppercase()]}), vec![0, 1, 2, 6], vec![1, 6]),
        (json!({"except": [one]}), vec![3, 6], vec![1, 2, 3, 4, 5, 6]),
        (json!({"except": []}), vec![0, 1, 2, 3, 6], vec![0, 1, 2, 3, 4, 5, 6]),
        (json!({"value": "foo"}), vec![4], vec![4]),
        (json!({"any": [one, "foo"]}), vec![0, 4], vec![0, 4]),
        (json!({"except": [one, "foo"]}), vec![1, 2, 3, 5, 6], vec![1, 2, 3, 5, 6]),
    ] {
        let found = matching_uuids(Dialect::Qdrant, FieldType::Uuid, &wanted);
        assert_eq!(found, [direct, nested], "{wanted}");
    }
}

#[test]
fn golden_bytes_are_unchanged() {
    trellis_golden::check::<Filter>();
}

#[test]
fn an_exact_filter_stays_exact_when_it_is_sent() {
    let doubles = [
        0.9999999999999999,
        6.958328667684436e-29,
        6.864838541790798e41,
        7.609477375418206e-29,
        1.2088995980580642e-29,
        3.0336851093291764e41,
        12.5,
    ];
    for number in doubles.map(Value::from).into_iter().chain([json!((1u64 << 63) + 1)]) {
        let matching = [json!({"value": number}), json!({"except": [number]})];
        let matching = matching.map(|wanted| json!({"key": "t", "match": wanted}));
        let ranges =
            ["gte", "lte", "gt", "lt"].map(|bound| json!({"key": "t", "range": {bound: number}}));
        for condition in matching.into_iter().chain(ranges) {
            let parsed = parse(json!({"must": condition})).unwrap();
            let sent = postcard::to_stdvec(&parsed).unwrap();
            assert_eq!(postcard::from_bytes::<Filter>(&sent).unwrap(), parsed);
        }
    }
}

#[test]
fn joined_filters_at_the_limits_can_be_sent_from_format_10() {
    let condition = json!({"key": "a", "is_empty": false}).to_string();
    let json = format!(r#"{{"must":[{}]}}"#, vec![condition; MAX_CONDITIONS].join(","));
    let no_ids = |_: &Value| Err(String::new());
    let one = Filter::parse_in(Dialect::Qdrant, &Default::default(), &json, &no_ids).unwrap();
    let joined = (0..16).fold(one.clone(), |all, _| all.and(one.clone()));
    let sent = postcard::to_stdvec(&joined).unwrap();
    assert_eq!(postcard::from_bytes::<Filter>(&sent).unwrap(), joined);
    let needed = [one, joined].map(|filter| filter.needed_format());
    assert_eq!(needed, [FormatVersion::FLOOR, FormatVersion::WHOLE_WRITES]);
}

#[test]
fn until_format_10_dates_and_polygons_mean_what_they_do_to_older_builds() {
    let json = r#"{"at": "2026-03-04 12:00:00 UTC", "place": {"lat": 1, "lon": 1}}"#;
    let stored = Payload { id_text: "", json }.encode();
    let square = [(0, 0), (0, 2), (2, 2), (2, 0)].map(|(lat, lon)| json!({"lat": lat, "lon": lon}));
    let twice_round = Vec::from_iter(square.iter().cycle().take(9));
    let mut shapes = Shapes::default();
    Document::parse(&stored).add_shape("at", &mut shapes);
    for condition in [
        json!({"key": "at", "range": {"gte": "2026-01-01"}}),
        json!({"key": "place", "geo_polygon": {"exterior": {"points": twice_round}}}),
    ] {
        let filter = parse(json!({"must": condition})).unwrap();
        for (format, holds) in
            [(FormatVersion::EVIDENCE, false), (FormatVersion::WHOLE_WRITES, true)]
        {
            let filter = filter.clone().for_format(format);
            assert_eq!(filter.matches(7.into(), &stored), holds, "{condition}");
            // A column has the date's key in either format.
            let test = filter.tests().find(|test| test.area().is_none());
            assert!(
                test.is_none_or(|it| it.is_decided_by_keys(FieldType::Datetime, &shapes) == holds)
            );
        }
    }
}
