//! Writes with a precondition, beside other writes of their id.

use bytes::Bytes;
use trellis_filter::Filter;
use trellis_replica::{Edit, Precondition};
use trellis_types::payload::Payload;

use super::*;

const STALE: &str = r#"{"state":"stale"}"#;
const FRESH: &str = r#"{"state":"fresh"}"#;

fn stored(json: &str) -> Bytes {
    Payload { id_text: "", json }.encode().into()
}

fn upsert(cluster: &mut Cluster, json: &str) -> Vec<Write> {
    vec![Write::Upsert { id: 1.into(), vector: cluster.vector(), payload: stored(json) }]
}

fn payload(cluster: &mut Cluster) -> Option<Bytes> {
    cluster.get(vec![1]).pop().map(|point| point.payload)
}

#[test]
fn an_edit_spares_an_upsert_that_fails_its_precondition_whichever_comes_first() {
    let mut cluster = Cluster::new(1);
    let is_stale = r#"{"must": {"key": "state", "match": {"value": "stale"}}}"#;
    let is_stale = Filter::parse(is_stale, &|_| unreachable!()).unwrap();
    for only_if in [Precondition::Matches(is_stale.into()), Precondition::HasPayload(stored(STALE))]
    {
        for (edit, edited) in [
            (Edit::Delete, None),
            (Edit::Merge(r#"{"a":1}"#.into()), Some(r#"{"a":1,"state":"stale"}"#)),
            (Edit::Replace(r#"{"a":1}"#.into()), Some(r#"{"a":1}"#)),
        ] {
            let edit = vec![Write::Edit { id: 1.into(), edit, only_if: only_if.clone() }];
            let [stale, fresh] = [STALE, FRESH].map(|json| upsert(&mut cluster, json));
            for racing in [[&edit, &fresh], [&fresh, &edit]] {
                save(&mut cluster, stale.clone());
                let requests = racing.map(|one| cluster.begin_write(ServerId(0), one.clone()));
                requests.into_iter().for_each(|request| drop(cluster.wait(request)));
                assert_eq!(payload(&mut cluster), Some(stored(FRESH)));
            }
            let outcome = cluster.write(edit.clone())[0].outcome;
            assert_eq!(outcome, WriteOutcome::Refused(Refusal::PreconditionFailed));
            save(&mut cluster, stale);
            save(&mut cluster, edit);
            assert_eq!(payload(&mut cluster), edited.map(stored));
        }
    }
}

fn merge(cluster: &mut Cluster, json: &str) -> Vec<Write> {
    vec![Write::Merge { id: 1.into(), vector: cluster.vector(), payload: stored(json) }]
}

#[test]
fn a_merge_keeps_what_any_other_write_made_of_the_payload_whichever_comes_first() {
    let mut cluster = Cluster::new(1);
    let change = vec![Write::SetPayload { id: 1.into(), change: FRESH.into() }];
    for other in [change, upsert(&mut cluster, FRESH)] {
        for merge_is_first in [false, true] {
            let (stale, merging) = (upsert(&mut cluster, STALE), merge(&mut cluster, ""));
            save(&mut cluster, stale);
            let racing = if merge_is_first { [&merging, &other] } else { [&other, &merging] };
            let requests = racing.map(|one| cluster.begin_write(ServerId(0), one.clone()));
            requests.into_iter().for_each(|request| drop(cluster.wait(request)));
            assert_eq!(payload(&mut cluster), Some(stored(FRESH)));
        }
    }
}

#[test]
fn a_merge_inserts_or_replaces_the_vector_and_only_the_members_that_it_has() {
    let mut cluster = Cluster::new(1);
    let large = format!(r#"{{"a":"{}"}}"#, "x".repeat(trellis_types::payload::MAX_JSON_BYTES - 8));
    for (given, then) in [
        (r#"{"n":1.50,"s":{"id":1,"tags":[1]}}"#, r#"{"n":1.50,"s":{"id":1,"tags":[1]}}"#),
        (r#"{"m":2,"s":{"tags":[2]}}"#, r#"{"m":2,"n":1.50,"s":{"id":1,"tags":[2]}}"#),
        (r#"{"m":{"a":1},"s":null}"#, r#"{"m":{"a":1},"n":1.50,"s":null}"#),
    ] {
        let (before, writes) = (cluster.get(vec![1]).pop(), merge(&mut cluster, given));
        save(&mut cluster, writes);
        let point = cluster.get(vec![1]).pop().unwrap();
        assert_eq!(point.payload, stored(then));
        assert!(before.is_none_or(|before| before.vector != point.vector));
    }
    let writes = merge(&mut cluster, &large);
    assert_eq!(cluster.write(writes)[0].outcome, WriteOutcome::Refused(Refusal::PayloadTooLarge));
}
