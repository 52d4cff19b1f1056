//! tests/qdrant tries every call with Qdrant's own clients. These are the requests that no client sends.

use proptest::prelude::*;
use prost::encoding::bytes;

use super::*;

/// A field that has these bytes.
fn nest(number: u32, inner: &[u8]) -> Vec<u8> {
    let mut field = Vec::new();
    bytes::encode(number, &inner.to_vec(), &mut field);
    field
}

fn json(call: &str, message: &[u8]) -> Result<String> {
    let body = [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat();
    let (_, json) = Method::of(&format!("/qdrant.Points/{call}")).unwrap().decode(&body)?;
    Ok(String::from_utf8(json).unwrap())
}

fn refusal(call: &str, message: &[u8]) -> String {
    json(call, message).unwrap_err().message
}

#[test]
fn a_field_of_a_later_release_is_refused_and_not_ignored() {
    assert_eq!(json("Count", &nest(2, &[])).unwrap(), r#"{"filter":{}}"#);
    assert!(refusal("Count", &nest(2, &nest(99, b"x"))).contains("field 99 of `Filter`"));
}

#[test]
fn a_condition_that_says_nothing_does_not_choose_every_point() {
    let by_filter = |filter: &[u8]| nest(3, &nest(2, filter));
    assert!(refusal("Delete", &by_filter(&nest(2, &[]))).contains("one field of `Condition`"));
    assert!(refusal("Delete", &nest(3, &[])).contains("one field of `PointsSelector`"));
    assert!(refusal("Delete", &[by_filter(&[]), by_filter(&[])].concat()).contains("only once"));
}

#[test]
fn a_list_may_be_packed_or_not_and_lie_between_other_fields() {
    let (packed, lone) =
        (nest(2, &1f32.to_le_bytes()), [&[0x15][..], &2.5f32.to_le_bytes()].concat());
    let search = json("Search", &[packed, vec![0x20, 3], lone].concat()).unwrap();
    #[derive(serde::Deserialize)]
    struct Search {
        vector: crate::values::Floats,
        limit: u32,
    }
    let Search { vector, limit } = serde_json::from_str(&search).unwrap();
    assert_eq!((vector.0, limit), (vec![1.0, 2.5], 3));
    assert!(refusal("Search", &nest(2, &f32::NAN.to_le_bytes())).contains("finite"));
}

#[test]
fn neither_depth_nor_empty_parts_take_unbounded_memory() {
    let deep = (0..1000).fold(Vec::new(), |filter, _| nest(2, &nest(4, &filter)));
    assert!(refusal("Count", &nest(2, &deep)).contains("too deeply"));
    assert!(refusal("SearchBatch", &nest(2, &[]).repeat(100_000)).contains("empty parts"));
}

#[test]
fn a_call_has_the_rights_and_limits_of_its_twin() {
    let route = |path| Route::of("POST", path).unwrap();
    assert!(route("/qdrant.Points/Query").changes_nothing());
    assert!(!route("/qdrant.Points/Upsert").changes_nothing());
    assert!(route("/qdrant.Collections/Delete").deletes_collection());
    assert_eq!(route("/qdrant.Points/UpdateBatch").limited_like(), "upsert");
    assert!(Method::of("/qdrant.Points/Discover").is_none());
}

fn any_message() -> impl Strategy<Value = Vec<u8>> {
    let leaf = prop_oneof![
        (1..12u8, 0..4u8).prop_map(|(number, value)| vec![number << 3, value]),
        (1..12u32, ".{0,3}").prop_map(|(number, text)| nest(number, text.as_bytes())),
    ];
    leaf.prop_recursive(6, 24, 3, |inner| {
        let parts = proptest::collection::vec((1..8u32, inner), 0..3);
        parts.prop_map(|parts| parts.iter().flat_map(|it| nest(it.0, &it.1)).collect())
    })
}

proptest! {
    #[test]
    fn any_request_is_refused_or_becomes_valid_json(message in any_message()) {
        for method in SCHEMA.methods.keys().filter_map(|path| Method::of(path)) {
            if let Ok((_, json)) = request::to_json(method.request, &message) {
                prop_assert!(serde_json::from_slice::<serde_json::Value>(&json).is_ok());
            }
        }
    }
}
