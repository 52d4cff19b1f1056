use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Map, Value, json};
use trellis_types::{CellId, FieldType, Fields};

use super::*;

#[derive(Clone, Debug)]
enum Event {
    Upsert(Value),
    Merge(Value),
    Change(Value),
    /// An export's row, with its stamps.
    Copy(Value, &'static str),
    Delete,
}

/// What a directory has of one id. A vector is the version that wrote it.
#[derive(Default)]
struct Id {
    record: Option<WholeRecord>,
    grave: Option<Grave>,
    form: Form,
    places: Option<Fields>,
}

impl Id {
    fn new(form: Form) -> Self {
        Self { form, ..Self::default() }
    }

    fn store(&mut self, vector: Bytes, payload: Bytes) {
        let id = PointKey::integer(1);
        self.record = Some(WholeRecord { id, version: 0, revision: 0, vector, payload });
        self.grave = None;
    }

    fn write(&mut self, version: u64, event: &Event) -> Result<(), Refusal> {
        let (record, grave) = (self.record.as_ref(), self.grave.as_ref());
        let (places, fills) =
            (Places(self.places.as_ref()), (PointKey::default(), &Fills::default()));
        let facts = Facts { record, grave, form: self.form, places, fills };
        let upsert = |json: &Value| Upsert {
            cell: CellId(0),
            generation: 0,
            vector: vec![version as u8].into(),
            payload: Payload { id_text: "", json: &json.to_string() }.encode().into(),
        };
        match match event {
            Event::Upsert(json) => facts.judge_upsert(upsert(json), version, false),
            Event::Merge(json) => facts.judge_upsert(upsert(json), version, true),
            Event::Change(json) => facts.judge_change(format!("[{version},{json}]").as_bytes()),
            Event::Copy(json, stamps) => {
                let stored = Payload { id_text: "", json: &json.to_string() }.encode_with(stamps);
                let row = Upsert { payload: stored.unwrap().into(), ..upsert(json) };
                facts.judge_upsert(row, version, false)
            }
            Event::Delete => facts.judge_delete(version),
        }? {
            Verdict::Intend(Resolved::Upsert(new)) => self.store(new.vector, new.payload),
            Verdict::Intend(Resolved::Delete(grave)) | Verdict::Bury(grave) => {
                (self.record, self.grave) = (None, Some(grave))
            }
            Verdict::Amend(payload) => self.record.as_mut().unwrap().payload = payload.into(),
            Verdict::Repeat => {}
        }
        Ok(())
    }

    /// Sends each until it is saved or stale, as the manual says.
    fn follow(&mut self, mut queue: Vec<(u64, Event)>) {
        while !queue.is_empty() {
            let count = queue.len();
            queue.retain(|(version, event)| match self.write(*version, event) {
                Ok(()) | Err(Refusal::Stale) => false,
                Err(Refusal::NoSuchPoint) => true,
                Err(why) => panic!("{event:?} was refused for good: {why}"),
            });
            assert!(queue.len() < count, "the feed never ends: {queue:?}");
        }
    }

    fn point(&self) -> Option<(u8, Value)> {
        self.record.as_ref().map(|record| (record.vector[0], json_of(&record.payload)))
    }
}

fn object(rng: &mut StdRng, depth: usize) -> Value {
    let mut members = Map::new();
    for name in ["a", "b"] {
        members.extend(rng.random_bool(0.6).then(|| (name.to_owned(), value(rng, depth))));
    }
    members.into()
}

fn value(rng: &mut StdRng, depth: usize) -> Value {
    match rng.random_range(0..if depth == 0 { 2 } else { 5 }) {
        0 => json!(rng.random_range(0..100)),
        1 => json!([rng.random_range(0..100)]),
        _ => object(rng, depth - 1),
    }
}

fn event(rng: &mut StdRng) -> Event {
    match rng.random_range(0..7) {
        0 => Event::Upsert(object(rng, 2)),
        1 => Event::Merge(object(rng, 2)),
        2 => Event::Delete,
        _ => {
            let steps = (0..rng.random_range(1..=3)).map(|_| *["a", "b"].choose(rng).unwrap());
            let path = Vec::from_iter(steps).join(".");
            Event::Change(
                json!({path: if rng.random_bool(0.45) { Value::Null } else { value(rng, 1) }}),
            )
        }
    }
}

fn lay_over(old: &mut Value, new: &Value) {
    match new.as_object().filter(|_| old.is_object()) {
        Some(members) => members.iter().for_each(|(name, new)| lay_over(&mut old[name], new)),
        None => *old = new.clone(),
    }
}

fn set(payload: &mut Value, path: &str, new: &Value) {
    if !payload.is_object() && !new.is_null() {
        *payload = json!({});
    }
    match (payload.as_object_mut(), path.split_once('.')) {
        (Some(members), None) if new.is_null() => _ = members.remove(path),
        (Some(members), None) => _ = members.insert(path.into(), new.clone()),
        (Some(members), Some((name, rest))) if members.contains_key(name) || !new.is_null() => {
            set(members.entry(name).or_insert(Value::Null), rest, new)
        }
        _ => {}
    }
}

/// Replays a feed with no stamps. A deleted point's payload can be changed, and shows once a merge brings it back.
fn in_order(feed: &[(u64, Event)]) -> Option<(u8, Value)> {
    let (mut vector, mut payload) = (None, json!({}));
    for (version, event) in feed {
        match event {
            Event::Upsert(json) => (vector, payload) = (Some(*version as u8), json.clone()),
            Event::Merge(json) => {
                vector = Some(*version as u8);
                lay_over(&mut payload, json);
            }
            Event::Change(json) => json
                .as_object()
                .unwrap()
                .iter()
                .for_each(|(path, new)| set(&mut payload, path, new)),
            Event::Delete => (vector, payload) = (None, json!({})),
            Event::Copy(..) => unreachable!("no feed has one"),
        }
    }
    vector.map(|vector| (vector, payload))
}

/// Checks that random feeds end as in order, each in several orders with repeats. A change follows only what it `may_follow`.
fn try_feeds(form: Form, may_follow: fn(&[(u64, Event)]) -> bool) {
    let or_empty =
        |(vector, json): (u8, Value)| (vector, if json.is_null() { json!({}) } else { json });
    for seed in 0..2000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut feed = vec![(0, Event::Upsert(object(rng, 2)))];
        while feed.len() < 8 {
            let next =
                Some(event(rng)).filter(|it| !matches!(it, Event::Change(_)) || may_follow(&feed));
            feed.extend(next.map(|it| (feed.len() as u64, it)));
        }
        for _ in 0..10 {
            let mut queue = feed.clone();
            queue.extend(feed.iter().filter(|_| rng.random_bool(0.3)).cloned());
            queue.shuffle(rng);
            let mut id = Id::new(form);
            id.follow(queue.clone());
            assert_eq!(id.point().map(or_empty), in_order(&feed), "{queue:?}");
        }
    }
}

#[test]
fn any_order_of_a_feed_with_repeats_ends_as_in_order() {
    try_feeds(Form::Hashed, |_| true);
}

#[test]
fn in_format_9_so_does_any_that_changes_no_deleted_point() {
    try_feeds(Form::Spelt, |feed| in_order(feed).is_some());
}

#[test]
fn in_format_9_so_does_any_of_upserts_merges_and_deletes_alone() {
    try_feeds(Form::Spelt, |_| false);
}

#[test]
fn a_delete_that_a_change_has_overtaken_takes_the_point() {
    let mut id = Id::new(Form::Hashed);
    let (listed, repriced) = (Event::Upsert(json!({"t": 1})), Event::Change(json!({"p": 7})));
    id.follow(vec![(1, listed), (7, repriced), (5, Event::Delete)]);
    assert_eq!(id.point(), None);
    assert_eq!(id.write(5, &Event::Delete), Ok(()));
    assert_eq!(id.write(4, &Event::Delete), Err(Refusal::Stale));
    assert_eq!(id.write(5, &Event::Upsert(json!({}))), Err(Refusal::Stale));
    assert_eq!(id.write(5, &Event::Change(json!({"q": 5}))), Err(Refusal::Stale));
}

#[test]
fn in_format_9_a_delete_keeps_the_changes_that_overtook_it() {
    let (mut id, listed) = (Id::new(Form::Spelt), Event::Upsert(json!({"t": 1})));
    id.follow(vec![(1, listed), (7, Event::Change(json!({"p": 7}))), (5, Event::Delete)]);
    assert_eq!(id.point(), Some((1, json!({"p": 7}))));
    assert_eq!(id.write(5, &Event::Delete), Ok(()));
    assert_eq!(id.write(4, &Event::Delete), Err(Refusal::Stale));
    assert_eq!(id.write(5, &Event::Upsert(json!({}))), Err(Refusal::Stale));
    assert_eq!(id.write(5, &Event::Change(json!({"q": 5}))), Err(Refusal::Stale));
    id.follow(vec![(6, Event::Merge(json!({"m": 6})))]);
    assert_eq!(id.point(), Some((6, json!({"m": 6, "p": 7}))));
}

#[test]
#[should_panic(expected = "known issue 1002")]
fn known_issue_1002_in_format_9_a_delete_that_a_change_has_overtaken_takes_the_point() {
    let (mut id, listed) = (Id::new(Form::Spelt), Event::Upsert(json!({"t": 1})));
    id.follow(vec![(1, listed), (7, Event::Change(json!({"p": 7}))), (5, Event::Delete)]);
    assert!(id.point().is_none(), "known issue 1002");
}

#[test]
fn a_point_that_outlived_its_delete_in_format_9_obeys_later_writes() {
    let left = Payload { id_text: "", json: r#"{"p":7}"# }.encode_with(r#"[1,[[[],5],[["p"],7]]]"#);
    let after = |form, feed: &[(u64, Event)]| {
        let mut id = Id::new(form);
        id.store(vec![1].into(), left.clone().unwrap().into());
        id.follow(feed.to_vec());
        id.point()
    };
    let relisted = (6, Event::Upsert(json!({"t": 6})));
    assert_eq!(after(Form::Hashed, &[(5, Event::Delete)]), None);
    assert_eq!(after(Form::Hashed, &[(5, Event::Delete), (3, Event::Upsert(json!({})))]), None);
    // Format 9 has nowhere else to keep the newer member, but no older write may add to it.
    let late = [(5, Event::Delete), (3, Event::Upsert(json!({"t": 3})))];
    assert_eq!(after(Form::Spelt, &late), Some((1, json!({"p": 7}))));
    for form in [Form::Spelt, Form::Hashed] {
        assert_eq!(after(form, &[(7, Event::Delete)]), None);
        assert_eq!(
            after(form, std::slice::from_ref(&relisted)),
            Some((6, json!({"p": 7, "t": 6})))
        );
    }
    let changed = (8, Event::Change(json!({"q": 8})));
    // An import without versions may have listed it again, and left no trace of that.
    let late = (3, Event::Upsert(json!({})));
    assert_eq!(after(Form::Hashed, &[changed.clone(), late]), Some((1, json!({"p": 7, "q": 8}))));
    assert_eq!(
        after(Form::Hashed, &[changed, relisted]),
        Some((6, json!({"p": 7, "q": 8, "t": 6})))
    );
}

#[test]
fn the_copy_of_a_point_that_outlived_its_delete_is_no_delete() {
    let row = json!({"p": 8});
    let copy = (7, Event::Copy(row.clone(), r#"[1,[[[],5],[["p"],7]]]"#));
    for form in [Form::Spelt, Form::Hashed] {
        let mut plain = Id::new(form);
        plain.store(vec![0].into(), Payload { id_text: "", json: r#"{"t":0}"# }.encode().into());
        let [older, buried] = [Event::Upsert(json!({"t": 4})), Event::Delete].map(|event| {
            let mut id = Id::new(form);
            id.follow(vec![(4, event)]);
            id
        });
        for mut id in [plain, older, buried] {
            id.follow(vec![copy.clone(), copy.clone(), (3, Event::Upsert(json!({})))]);
            assert_eq!(id.point(), Some((7, row.clone())));
            id.follow(vec![(7, Event::Delete), copy.clone()]);
            assert_eq!(id.point(), None);
        }
    }
}

#[test]
fn the_row_of_an_older_export_keeps_no_removed_name_in_format_10() {
    let mut id = Id::new(Form::Hashed);
    id.follow(vec![(2, Event::Copy(json!({"p": 1}), r#"[1,[[[],1],[["jane"],2]]]"#))]);
    assert!(!id.record.as_ref().unwrap().payload.windows(4).any(|bytes| bytes == b"jane"));
    assert_eq!(id.write(1, &Event::Change(json!({"jane": 1}))), Err(Refusal::Stale));
    assert_eq!(id.point(), Some((2, json!({"p": 1}))));
}

#[test]
fn a_place_is_set_in_halves_in_any_order_and_no_coordinate_is_removed() {
    let places = Some([("place".to_owned(), FieldType::Geo)].into());
    let mut id = Id { places, ..Id::new(Form::Hashed) };
    id.follow(vec![(1, Event::Upsert(json!({})))]);
    assert_eq!(id.write(4, &Event::Change(json!({"place.lat": 4}))), Ok(()));
    assert_eq!(id.write(5, &Event::Merge(json!({"place": {"lon": 5}}))), Ok(()));
    id.follow(vec![(3, Event::Change(json!({"place": {"lat": 3, "lon": 3}})))]);
    for bad in [json!({"place.lat": null}), json!({"place": {"lat": 1}})] {
        assert_eq!(id.write(6, &Event::Change(bad)), Err(Refusal::WrongFieldType));
    }
    assert_eq!(id.point(), Some((5, json!({"place": {"lat": 4, "lon": 5}}))));
}

#[test]
fn a_write_that_contradicts_its_own_version_is_stale_as_a_whole() {
    let mut id = Id::new(Form::Hashed);
    let first = Event::Change(json!({"price": 15, "s": {}}));
    id.follow(vec![(1, Event::Upsert(json!({}))), (2, first.clone())]);
    id.follow(vec![(3, Event::Change(json!({"s.n": 3})))]);
    let other = json!({"price": 99, "stock": 1});
    assert_eq!(id.write(2, &Event::Change(other.clone())), Err(Refusal::Stale));
    assert_eq!(id.write(2, &Event::Merge(other)), Err(Refusal::Stale));
    assert_eq!(id.write(2, &first), Ok(()));
    assert_eq!(id.write(2, &Event::Change(json!({"s": {}, "stock": 2}))), Ok(()));
    assert_eq!(id.point(), Some((1, json!({"price": 15, "s": {"n": 3}, "stock": 2}))));
}

#[test]
fn a_change_that_fits_only_after_a_late_removal_is_made_when_it_is_sent_again() {
    let (mut id, half) = (Id::new(Form::Hashed), "x".repeat(40_000));
    let added = Event::Change(json!({"new": half}));
    id.follow(vec![(1, Event::Upsert(json!({"old": half})))]);
    assert!(id.write(3, &added).is_err());
    id.follow(vec![(2, Event::Change(json!({"old": null}))), (3, added)]);
    assert_eq!(id.point(), Some((1, json!({"new": half}))));
}

#[test]
#[should_panic(expected = "known issue 3401")]
fn known_issue_3401_a_change_that_fits_only_after_a_late_removal_is_not_refused_for_good() {
    let (mut id, half) = (Id::new(Form::Hashed), "x".repeat(40_000));
    id.follow(vec![(1, Event::Upsert(json!({"old": half})))]);
    let early = id.write(3, &Event::Change(json!({"new": half})));
    assert!(early != Err(Refusal::PayloadTooLarge), "known issue 3401");
}
