use serde_json::{Value, json};

use super::text::MAX_REMOVALS;
use super::*;

#[derive(Clone, Copy, Debug)]
enum Write {
    Upsert(u64, &'static str),
    Merge(u64, &'static str),
    Change(&'static str),
    LateDelete(u64),
}

fn after(stored: &[u8], write: Write) -> Result<(Vec<u8>, Age, bool)> {
    after_in(Form::Hashed, stored, write)
}

fn json_of(stored: &[u8]) -> Value {
    serde_json::from_str(Payload::decode(stored).unwrap().json).unwrap()
}

fn made_by(writes: &[Write]) -> Vec<u8> {
    writes.iter().fold(Vec::new(), |stored, &write| after(&stored, write).unwrap().0)
}

fn after_in(form: Form, stored: &[u8], write: Write) -> Result<(Vec<u8>, Age, bool)> {
    let (mut draft, given) = (Draft::of(stored)?, |json| Payload { id_text: "", json });
    match write {
        Write::Upsert(version, json) => draft.upsert(version, given(json)),
        Write::Merge(version, json) => draft.merge(version, given(json))?,
        Write::LateDelete(version) => draft.delete(version),
        Write::Change(changes) => draft.change(changes.as_bytes())?,
    }
    let (age, takes_vector) = (draft.age(), draft.takes_vector);
    Ok((draft.finish(form)?, age, takes_vector))
}

fn in_every_order(stored: &[u8], writes: &[Write], visit: &mut impl FnMut(&[u8])) {
    if writes.is_empty() {
        visit(stored);
    }
    for at in 0..writes.len() {
        let rest = [&writes[..at], &writes[at + 1..]].concat();
        in_every_order(&after(stored, writes[at]).unwrap().0, &rest, visit);
    }
}

#[test]
fn every_order_of_a_feed_leaves_the_same_point() {
    let feed = [
        Write::Upsert(0, r#"{"gone":1,"s":{"x":0}}"#),
        Write::Upsert(2, r#"{"p":1,"t":"a","s":{"n":1,"b":false}}"#),
        Write::Change(r#"[2,{"t":"b"},3,{"p":2,"q.r":1}]"#),
        Write::Change(r#"[4,{"s":{"n":2,"m":1}}]"#),
        Write::Change(r#"[5,{"s.b":true,"s.m":null,"q.r":null}]"#),
        Write::Merge(6, r#"{"s":{"z":null},"p":3,"e":{}}"#),
        Write::Change(r#"[1,{"t":"old"}]"#),
    ];
    let expected = json!({"p": 3, "t": "b", "q": {}, "e": {}, "s": {"n": 2, "b": true, "z": null}});
    let mut all_stamps = Vec::new();
    in_every_order(&[], &feed, &mut |stored| {
        let (payload, stamps) = Payload::decode_with_stamps(stored).unwrap();
        assert_eq!(serde_json::from_str::<Value>(payload.json).unwrap(), expected);
        all_stamps.push(stamps.to_owned());
    });
    all_stamps.dedup();
    assert_eq!(all_stamps.len(), 1, "{all_stamps:?}");
}

#[test]
fn a_copy_of_a_point_counts_as_the_writes_that_made_it() {
    let feed = [
        Write::Upsert(2, r#"{"p":1,"t":"a","s":{"n":1,"b":false}}"#),
        Write::Upsert(4, r#"{"p":4,"t":"c","s":{"n":4}}"#),
        Write::Change(r#"[3,{"p":3,"q.r":1}]"#),
        Write::Change(r#"[5,{"s":{"n":2,"m":1}}]"#),
        Write::Change(r#"[6,{"s.m":null,"t":null}]"#),
        Write::Merge(7, r#"{"s":{"z":null},"p":7}"#),
    ];
    let made_by = |chosen: u32| {
        let own = (0..).zip(feed).filter(|(at, _)| chosen >> at & 1 == 1);
        own.fold(Vec::new(), |stored, (_, write)| after(&stored, write).unwrap().0)
    };
    let meaning = |stored: &[u8]| {
        let (payload, stamps) = Payload::decode_with_stamps(stored).unwrap();
        (serde_json::from_str::<Value>(payload.json).unwrap(), stamps.to_owned())
    };
    // A copy of changes alone would have a vector that no version wrote.
    let copies = (1..64).filter(|copied| copied & 0b100011 != 0);
    for (own, copied) in copies.flat_map(|copied| (0..64).map(move |own| (own, copied))) {
        let (stored, copy) = (made_by(own), made_by(copied));
        let mut draft = Draft::of(&stored).unwrap();
        draft.restore(&copy, false).unwrap();
        let (restored, expected) = (draft.finish(Form::Hashed).unwrap(), made_by(own | copied));
        assert_eq!(meaning(&restored), meaning(&expected), "{own:06b} and {copied:06b}");
    }
}

#[test]
fn a_delete_that_a_change_has_overtaken_takes_the_older_members_whenever_the_merge_comes() {
    let (stored, ..) = after(&[], Write::Upsert(4, r#"{"b":4}"#)).unwrap();
    let (stored, ..) = after(&stored, Write::Change(r#"[7,{"c":7}]"#)).unwrap();
    let rest = [Write::LateDelete(5), Write::Merge(6, r#"{"a":6}"#)];
    in_every_order(&stored, &rest, &mut |stored| {
        let json = Payload::decode(stored).unwrap().json;
        assert_eq!(serde_json::from_str::<Value>(json).unwrap(), json!({"a": 6, "c": 7}));
    });
}

#[test]
fn an_upsert_keeps_its_spelling_and_takes_only_its_versions_digits() {
    for json in ["", r#" {"b": 1.50, "a": 1}"#] {
        let (stored, age, takes_vector) = after(&[], Write::Upsert(17, json)).unwrap();
        assert_eq!((age, takes_vector, stored.len()), (Age::Newer, true, 6 + json.len()));
        assert_eq!(
            Payload::decode_with_stamps(&stored),
            Some((Payload { id_text: "", json }, "17"))
        );
        assert_eq!(
            after(&stored, Write::Upsert(16, "{}")),
            Ok((stored.clone(), Age::Older, false))
        );
        assert_eq!(after(&stored, Write::Upsert(17, json)), Ok((stored, Age::Same, true)));
    }
}

#[test]
fn a_late_upsert_leaves_the_vector_of_a_newer_merge() {
    let (stored, ..) = after(&[], Write::Merge(5, r#"{"a":5}"#)).unwrap();
    let (stored, age, takes_vector) = after(&stored, Write::Upsert(4, r#"{"a":4,"b":4}"#)).unwrap();
    assert_eq!((age, takes_vector), (Age::Newer, false));
    assert_eq!(Payload::decode(&stored).unwrap().json, r#"{"a":5,"b":4}"#);
}

#[test]
fn a_removal_makes_no_object_and_a_set_replaces_what_is_in_its_way() {
    for form in [Form::Spelt, Form::Hashed] {
        let (stored, ..) = after_in(form, &[], Write::Upsert(1, r#"{"a":[1],"s":"x"}"#)).unwrap();
        let change = Write::Change(r#"[2,{"a.b":null,"tag.old":null,"s.banned":true}]"#);
        let (stored, ..) = after_in(form, &stored, change).unwrap();
        assert_eq!(json_of(&stored), json!({"a": [1], "s": {"banned": true}}));
    }
}

#[test]
fn a_copy_keeps_what_a_change_without_a_version_put_in_an_objects_place() {
    let first = Write::Upsert(1, r#"{"seller":{"name":"a"}}"#);
    let (rename, reprice) = (r#"[2,{"seller.name":"b"}]"#, r#"[3,{"price":3}]"#);
    let feed = [first, Write::Change(rename), Write::Change(reprice)];
    for (form, known) in [Form::Spelt, Form::Hashed].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let make = |feed: &[Write]| {
            feed.iter().fold(Vec::new(), |stored, &it| after_in(form, &stored, it).unwrap().0)
        };
        let (source, own) = (make(&feed), make(&feed[..known]));
        for plain in [r#"{"seller":"closed"}"#, r#"{"seller":[1]}"#, r#"{"seller":null}"#] {
            let changed = payload::merge(&source, [plain.as_bytes()]).unwrap();
            let copy = payload::keep_beside(&source, changed).unwrap();
            let mut draft = Draft::of(&own).unwrap();
            draft.restore(&copy, false).unwrap();
            assert_eq!(json_of(&draft.finish(form).unwrap()), json_of(&copy), "{form:?} {known}");
            assert_ne!(
                after_in(form, &copy, feed[1]).unwrap().1,
                Age::Newer,
                "a repeat is not new"
            );
        }
    }
}

#[test]
fn stamps_take_no_room_from_a_full_payload() {
    let stores = Vec::from_iter((0..4000).map(|at| format!(r#""s{at:04}":{{"n":1}}"#))).join(",");
    let padding = "x".repeat(MAX_JSON_BYTES - stores.len() - r#"{"pad":"","stock":{}}"#.len());
    let full = format!(r#"{{"pad":"{padding}","stock":{{{stores}}}}}"#).leak();
    let (stored, ..) = after(&[], Write::Merge(1_700_000_000_000, full)).unwrap();
    assert_eq!(Payload::decode(&stored).unwrap().json, full);
    assert_eq!(after(&stored, Write::Change(r#"[1,{"stock.s0001.n":2}]"#)).unwrap().1, Age::Older);
    let more = Write::Change(r#"[1,{"stock.s0001.m":2}]"#);
    assert_eq!(after(&stored, more), Err(PatchError::TooLarge));
}

#[test]
fn very_many_stamps_keep_out_just_the_older_writes() {
    let nest = r#"{"":{"":{"":{"":{"":{"":{"":1}}}}}}}"#;
    let members = Vec::from_iter((0..1500).map(|at| format!(r#""{at}":{nest}"#))).join(",");
    let wide = format!("{{{members}}}").leak();
    let removals = (0..3000).map(|at| format!(r#"{},{{"r{at}":null}}"#, 10 + at));
    let removals = format!("[{}]", Vec::from_iter(removals).join(",")).leak();
    let stored = made_by(&[Write::Merge(u64::MAX, wide), Write::Change(removals)]);
    assert!(stored.len() <= payload::MAX_STORED_BYTES);
    let (late, ..) = after(&stored, Write::Change(r#"[5,{"r7":1,"7":1,"n":5}]"#)).unwrap();
    let mut expected = serde_json::from_str::<Value>(wide).unwrap();
    expected["n"] = json!(5);
    assert_eq!(json_of(&late), expected);
}

#[test]
fn the_last_3000_removals_are_remembered_however_deep_they_are() {
    let (deep, version) = (".a".repeat(31), |at: usize| (10 + at as u64) << 40);
    let mut stored = made_by(&[Write::Upsert(0, r#"{"price":0}"#)]);
    let count = 2 * MAX_REMOVALS;
    for first in (0..count).step_by(512) {
        let step = |at| format!(r#"{},{{"s{at}{deep}":null}}"#, version(at));
        let changes = format!("[{}]", Vec::from_iter((first..first + 512).map(step)).join(","));
        stored = after(&stored, Write::Change(changes.leak())).unwrap().0;
    }
    let late = |at, path: &str| {
        let change = format!(r#"[{},{{"{path}":1}}]"#, version(at) - 1);
        json_of(&after(&stored, Write::Change(change.leak())).unwrap().0)
    };
    assert_eq!(late(count - 3000, "price"), json!({"price": 1}));
    for at in [0, count / 2, count - 3000, count - 1] {
        assert!(!late(at, &format!("s{at}{deep}")).to_string().contains(":1"), "{at}");
    }
}

/// Stores a draft with its deep removals detached, however few they are.
fn with_detached(mut draft: Draft) -> Vec<u8> {
    draft.stamps.root.settle_root();
    draft.stamps.detach();
    draft.finish(Form::Hashed).unwrap()
}

#[test]
fn detached_removals_do_what_those_in_the_tree_do() {
    let feed = [
        Write::Upsert(1, r#"{"a":{"b":{"c":1,"d":1}},"e":{"f":{"g":1}}}"#),
        Write::Merge(2, r#"{"a":{"b":{"c":2}},"e":{"f":{"h":2}}}"#),
        Write::Change(r#"[3,{"a.b":{"c":3,"d":3,"x":{"y":3}},"e.f.g.i":3}]"#),
        Write::Change(r#"[4,{"a.b.c":null,"a.b.x.y":null,"e.f.g":null,"e.f.h":null}]"#),
        Write::Change(r#"[5,{"e.f":null,"a.b.d.z":null}]"#),
        Write::Change(r#"[6,{"e.f.h.j":6}]"#),
    ];
    let detached = |stored: &[u8]| with_detached(Draft::of(stored).unwrap());
    let (mut orders, mut detachments) = (vec![(Vec::new(), Vec::new(), 0)], 0);
    while let Some((plain, own, made)) = orders.pop() {
        for (at, &write) in feed.iter().enumerate() {
            let [(plain, age, _), (own, own_age, _)] =
                [&plain, &own].map(|stored| after(stored, write).unwrap());
            assert_eq!((json_of(&own), own_age), (json_of(&plain), age), "{made:06b}, {write:?}");
            if made >> at & 1 == 0 {
                detachments += usize::from(detached(&own).contains(&b'~'));
                orders.push((plain, detached(&own), made | 1 << at));
            }
        }
    }
    assert!(detachments > 100);
    let made_by = |chosen: u32| {
        let own = (0..).zip(feed).filter(|(at, _)| chosen >> at & 1 == 1).map(|(_, write)| write);
        made_by(&Vec::from_iter([Write::Upsert(0, "{}")].into_iter().chain(own)))
    };
    for (own, copied) in (0..64).flat_map(|copied| (0..64).map(move |own| (own, copied))) {
        let (stored, copy) = (detached(&made_by(own)), detached(&made_by(copied)));
        let mut draft = Draft::of(&stored).unwrap();
        draft.restore(&copy, false).unwrap();
        let (restored, expected) = (with_detached(draft), made_by(own | copied));
        for write in [Write::Change("[0,{}]")].into_iter().chain(feed) {
            let [found, expected] = [&restored, &expected].map(|it| after(it, write).unwrap().0);
            assert_eq!(json_of(&found), json_of(&expected), "{own:06b} and {copied:06b}");
        }
    }
}

#[test]
fn a_member_that_is_set_without_a_version_outlasts_its_detached_removal() {
    let removed = made_by(&[Write::Change(r#"[5,{"a.b.c":null}]"#)]);
    let removed = with_detached(Draft::of(&removed).unwrap());
    let set = payload::merge(&removed, [&br#"{"a":{"b":{"c":1}}}"#[..]]).unwrap();
    let stored = payload::keep_beside(&removed, set).unwrap();
    let (late, ..) = after(&stored, Write::Change(r#"[4,{"a.b.c":4,"n":4}]"#)).unwrap();
    assert_eq!(json_of(&late), json!({"a": {"b": {"c": 1}}, "n": 4}));
}

#[test]
fn a_long_name_is_not_repeated_for_each_member_beneath_it() {
    let members = Vec::from_iter((0..3000).map(|at| format!(r#""{at}":1"#))).join(",");
    let json = format!(r#"{{"{}":{{{members}}}}}"#, "n".repeat(28_000)).leak();
    assert!(after(&[], Write::Merge(1, json)).unwrap().0.len() < 2 * json.len());
    assert_eq!(after_in(Form::Spelt, &[], Write::Merge(1, json)), Err(PatchError::TooLarge));
}

#[test]
fn removals_leave_no_name_and_only_the_oldest_are_forgotten() {
    let count = 3 * MAX_REMOVALS;
    let mut stored = made_by(&[Write::Upsert(0, r#"{"price":0}"#)]);
    for first in (1..=count).step_by(512) {
        let step = |at| format!(r#"{at},{{"held.jane{at}":1,"held.jane{}":null}}"#, at - 1);
        let changes = format!("[{}]", Vec::from_iter((first..first + 512).map(step)).join(","));
        stored = after(&stored, Write::Change(changes.leak())).unwrap().0;
        assert_eq!(stored.windows(6).filter(|bytes| bytes.starts_with(b"\"jane")).count(), 1);
        assert!(stored.len() < 20 * MAX_REMOVALS);
    }
    let age = |change: String| after(&stored, Write::Change(change.leak())).unwrap().1;
    for at in [1, count / 2, count - 1] {
        assert_eq!(age(format!(r#"[{at},{{"held.jane{at}":1}}]"#)), Age::Older);
    }
    assert_eq!(age(format!(r#"[{},{{"held.other":1}}]"#, count - 3000)), Age::Newer);
    assert_eq!(age(r#"[1,{"price":1}]"#.into()), Age::Newer);
}

#[test]
fn spelt_stamps_mean_the_same_once_they_are_hashed() {
    let stamps = r#"[1,[[[],1],[["s","jane"],5],[["t"],4]]]"#;
    let spelt = Payload { id_text: "é", json: r#"{"s":{},"t":4}"# }.encode_with(stamps).unwrap();
    let hashed = with_hashes(&spelt).unwrap();
    assert_eq!(Payload::decode(&hashed), Payload::decode(&spelt));
    assert!(!hashed.windows(4).any(|bytes| bytes == b"jane"));
    for stored in [spelt, hashed] {
        let late = Write::Upsert(3, r#"{"s":{"jane":3,"n":3},"t":3}"#);
        assert_eq!(json_of(&after(&stored, late).unwrap().0), json!({"s": {"n": 3}, "t": 4}));
    }
}

#[test]
fn malformed_stamps_are_refused() {
    let deep = format!("#1{}{}", "(a".repeat(40), ",)".repeat(40));
    for bad in ["#", "#1=2", "#1(a=0)", "#1(a=0,", "#1é", "#1=0x)", "#zzzzzzzzzzzzzz", "[1]", &deep]
    {
        assert!(Stamps::parse(bad).is_none(), "{bad}");
    }
}

#[test]
fn what_no_version_wrote_in_a_copy_replaces_all_that_is_older_than_its_stamps() {
    let plain = Payload { id_text: "", json: r#"{"model":"new","price":1}"# }.encode();
    for last in [Write::Change(r#"[5,{"price":5}]"#), Write::Merge(5, r#"{"price":5}"#)] {
        let (copy, ..) = after(&plain, last).unwrap();
        let restored = |own: &[u8]| {
            let mut draft = Draft::of(own).unwrap();
            draft.restore(&copy, false).unwrap();
            (draft.age(), draft.takes_vector, json_of(&draft.finish(Form::Hashed).unwrap()))
        };
        let older =
            made_by(&[Write::Upsert(1, r#"{"model":"old"}"#), Write::Change(r#"[7,{"n":7}]"#)]);
        assert_eq!(
            restored(&older),
            (Age::Newer, true, json!({"model": "new", "price": 5, "n": 7}))
        );
        let newer = made_by(&[Write::Upsert(6, r#"{"model":"newest"}"#)]);
        assert_eq!(restored(&newer), (Age::Older, false, json!({"model": "newest"})));
        assert_eq!(restored(&copy), (Age::Same, true, json_of(&copy)));
    }
}
