//! Columns never contradict the payloads, however they have come about.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::{collection, option};
use serde_json::{Value, json};
use trellis_filter::{Dialect, Filter};
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph, SlabId};
use trellis_store::{
    Blobs, BlockCache, ColumnCatchUp, ColumnRoom, Manifest, Matcher, MemoryDisk, PAGE_BYTES,
    Record, SegmentWriter, SharedIndex, SlabMatches, VectorIndex, Verdict,
};
use trellis_types::payload::Payload;
use trellis_types::{Address, CellId, Datatype, FieldType, Fields, Metric, PartitionId, Schema};

const SCHEMA: Schema = Schema { dim: 2, metric: Metric::L2, datatype: Datatype::F32 };
const VECTOR: [u8; 8] = [0; 8];
/// The last is not declared.
const KEYS: [&str; 5] = ["keyword", "integer", "float", "bool", "other"];
/// These are declared too, and have tests of their own.
const RICH_KEYS: [&str; 3] = ["datetime", "geo", "text"];

fn scalar(field: usize) -> impl Strategy<Value = Value> {
    let of = |field, n: i64| match field {
        0 => json!(format!("w{n}")),
        1 => json!(n),
        2 => json!(n as f64 / 2.0),
        3 => json!(n > 0),
        4 => json!((1 << 53) + n),
        6 => json!(format!("2026-03-04T12:00:{:02}+0{}:00", (n + 40) & 31, n & 1)),
        7 => json!({"lat": n / 8, "lon": 180.0 * (n % 8) as f64 / 7.0}),
        8 => json!(format!("W{} w{}, w{}", n & 3, n >> 2 & 3, n >> 4 & 7)),
        _ => [json!(null), json!({}), json!([1])][n.rem_euclid(3) as usize].clone(),
    };
    (prop_oneof![30 => Just(field), 1 => 0..6usize], -40..40i64).prop_map(move |(at, n)| of(at, n))
}

fn payload() -> impl Strategy<Value = Vec<u8>> {
    let list = |field| collection::vec(scalar(field), 0..4).prop_map(Value::from);
    let member = |field| option::weighted(0.9, prop_oneof![4 => scalar(field), 1 => list(field)]);
    [0, 1, 2, 3, 4, 6, 7, 8].map(member).prop_map(|values| {
        let members = KEYS
            .into_iter()
            .chain(RICH_KEYS)
            .zip(values)
            .filter_map(|(key, value)| Some((key, value?)));
        Payload { id_text: "", json: &Value::from_iter(members).to_string() }.encode()
    })
}

fn filter() -> impl Strategy<Value = Filter> {
    let leaf = (0..5usize).prop_flat_map(|field| {
        (collection::vec(scalar(field), 2..20), 0..5usize).prop_map(move |(values, shape)| {
            let key = KEYS[field];
            match shape {
                0 => json!({"key": key, "match": {"value": values[0]}}),
                1 => json!({"key": key, "match": {"except": values}}),
                2 => json!({"is_empty": {"key": key}}),
                3 if values[0].is_number() => json!({"key": key, "range": {"gt": values[0]}}),
                _ => json!({"key": key, "match": {"any": values}}),
            }
        })
    });
    let rich = ([6, 7, 7, 8].map(scalar), 0..7usize, 0..9_000_000).prop_map(|(values, shape, radius)| {
        let [date, from, to, words] = values;
        match shape {
            0 => json!({"key": "datetime", "range": {"gte": date}}),
            1 => json!({"key": "geo", "geo_radius": {"center": from, "radius": radius}}),
            2 => {
                // Places on a border are in doubt, so these lie between the places.
                let [from, to] = [from, to].map(|at| {
                    let [lat, lon] = ["lat", "lon"].map(|name| at[name].as_f64().map(|it| 0.9 * it + 0.01));
                    json!({"lat": lat, "lon": lon})
                });
                json!({"key": "geo", "geo_bounding_box": {"top_left": from, "bottom_right": to}})
            }
            3 => json!({"is_empty": {"key": RICH_KEYS[radius as usize % 3]}}),
            _ => json!({"key": "text", "match": {(["text", "text_any", "phrase"][shape - 4]): words}}),
        }
    });
    let tree = prop_oneof![leaf, rich].prop_recursive(3, 12, 3, |inner| {
        (collection::vec(inner, 1..4), 0..4usize).prop_map(|(list, shape)| match shape {
            3 => json!({"min_should": {"conditions": list, "min_count": 2}}),
            _ => json!({(["must", "should", "must_not"][shape]): list}),
        })
    });
    let parse = |tree| Filter::parse(&json!({"must": tree}).to_string(), &|_| unreachable!()).ok();
    tree.prop_filter_map("it has a value that cannot be matched", parse)
}

/// Counts a filter's matches, pausing at every chance.
fn counts_between_pauses(index: &VectorIndex, filter: &Filter) -> Vec<u64> {
    let (shared, cache) = (SharedIndex::new(index.clone()), BlockCache::new(1 << 20));
    let mut counts = Vec::new();
    let slabs =
        index.graph.all_slabs().flat_map(|at| SlabMatches::of(&shared, &[at.id()], filter, true));
    for mut slab in slabs {
        while !slab.is_tallied() {
            counts.push(slab.tally(filter, &cache, || true).unwrap().count);
        }
    }
    counts
}

#[test]
fn a_count_can_pause_after_each_payload_of_a_slab() {
    let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    let stored = Payload { id_text: "", json: r#"{"n":1}"# }.encode();
    for _ in 0..100 {
        let place = index.records.push(Record::new(1.into(), 1, &VECTOR, &stored));
        index.graph.insert(CellId(0), &[0.0; 2], place);
    }
    let filter = Filter::parse(r#"{"must":{"key":"n","match":{"value":1}}}"#, &|_| unreachable!());
    assert_eq!(counts_between_pauses(&index, &filter.unwrap()), [1; 100]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn columns_agree_with_payloads_through_changes_before_during_and_after_a_build(
        steps in collection::vec((0..6u8, any::<usize>(), payload()), 300..900),
        (begins, ends) in (0..150usize, 150..300usize),
        filters in collection::vec(filter(), 80),
    ) {
        let kinds = [FieldType::Keyword, FieldType::Integer, FieldType::Float, FieldType::Bool];
        let mut fields = Fields::from_iter(KEYS.map(String::from).into_iter().zip(kinds));
        fields.extend(RICH_KEYS.map(String::from).into_iter().zip([FieldType::Datetime, FieldType::Geo, FieldType::Text]));
        let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
        let (mut model, mut build, mut built) = (BTreeMap::new(), None, None);
        for (step, (action, which, stored)) in steps.into_iter().enumerate() {
            if step == begins {
                build = Some(index.begin_columns(&fields));
            } else if step == ends {
                built = build.take().map(|build| ColumnCatchUp::new(build.run()));
            }
            if let Some(catch_up) = built.as_mut().filter(|_| step % 5 == 0 || step == 299) {
                let shared = SharedIndex::new(index);
                let is_done = catch_up.run_slice(&shared);
                index = shared.read().clone();
                if is_done || step == 299 {
                    index.install_columns(built.take().unwrap().columns);
                }
            }
            let record = Record::new(1.into(), 1, &VECTOR, &stored);
            match (action, model.keys().nth(which % model.len().max(1)).copied()) {
                (0, Some(at)) => {
                    index.graph.tombstone(at);
                    index.note_payload(at, &[]);
                    index.graph.free(at);
                    model.remove(&at);
                }
                (1 | 2, Some(at)) => {
                    index.replace_record(at, record);
                    model.insert(at, stored);
                }
                _ => {
                    let (place, cell) = (index.records.push(record), CellId(which.trailing_zeros()));
                    let at = index.graph.insert(cell, &[0.0; 2], place);
                    index.note_payload(at, &stored);
                    model.insert(at, stored);
                }
            }
        }
        for filter in &filters {
            let matcher = index.columns.matcher(filter);
            let (holders, mut doubts) = (matcher.holders(1000), 0);
            for (&at, stored) in &model {
                let (verdict, (slab, slot)) = (index.columns.verdict(filter, at), SlabId::of(at));
                let wrong = if filter.matches(1.into(), stored) { Verdict::No } else { Verdict::Yes };
                prop_assert_ne!(verdict, wrong);
                prop_assert_eq!(matcher.verdict(at), verdict);
                let slots = index.graph.slab(slab).unwrap().slots();
                let is_selected = matcher.select(slab, slots).contains(slot);
                prop_assert_eq!(is_selected, verdict != Verdict::No);
                let is_sure = matcher.select_surely(slab, slots).contains(slot);
                prop_assert_eq!(is_sure, verdict == Verdict::Yes);
                prop_assert!(!is_selected || holders.as_ref().is_none_or(|all| all.contains(&slab)));
                let mut masks = Vec::new();
                Matcher::select_roughly(&[(&matcher, slab, slots)], &mut masks);
                prop_assert!(!is_selected || masks[0].contains(slot));
                doubts += usize::from(verdict == Verdict::Maybe);
            }
            let count: u64 = counts_between_pauses(&index, filter).iter().sum();
            prop_assert_eq!(count as usize, model.values().filter(|stored| filter.matches(1.into(), stored)).count());
            prop_assert!(!index.columns.can_decide(filter) || doubts < model.len() / 3);
        }
    }
}

#[test]
fn a_column_of_uuids_decides_by_value_and_by_spelling_only_while_all_are_spelt_alike() {
    let usual = "550e8400-e29b-41d4-a716-446655440000";
    let fields = Fields::from([("owner".to_owned(), FieldType::Uuid)]);
    let json = json!({"must": {"key": "owner", "match": {"value": usual}}}).to_string();
    let [by_value, by_spelling] = [&fields, &Fields::new()]
        .map(|fields| Filter::parse_in(Dialect::Own, fields, &json, &|_| unreachable!()).unwrap());
    let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    let columns = index.begin_columns(&fields).run();
    index.install_columns(columns);
    for (owner, verdicts) in [
        (usual.replace('5', "6"), [Verdict::No, Verdict::No]),
        (usual.to_owned(), [Verdict::Yes, Verdict::Yes]),
        (usual.to_uppercase(), [Verdict::Yes, Verdict::Maybe]),
    ] {
        let stored = Payload { id_text: "", json: &json!({"owner": owner}).to_string() }.encode();
        let place = index.records.push(Record::new(1.into(), 1, &VECTOR, &stored));
        let at = index.graph.insert(CellId(0), &[0.0; 2], place);
        index.note_payload(at, &stored);
        assert_eq!([&by_value, &by_spelling].map(|it| index.columns.verdict(it, at)), verdicts);
    }
    assert_eq!(index.columns.field_counts(), [3]);
}

#[test]
fn a_column_decides_a_strict_path_only_if_payloads_have_its_shape() {
    let ends = [json!(1), json!([1]), json!([[1]]), json!(null), json!(1.5), json!({})];
    let members = Vec::from_iter(ends.iter().flat_map(|b| {
        [json!({"b": b}), json!([{"b": b}]), json!([{"b": 1}, {"b": b}]), json!([[{"b": b}]])]
    }));
    let filters = |key: &str| {
        let parse = |condition: Value| {
            let json = json!({"must": condition}).to_string();
            Filter::parse_in(Dialect::Qdrant, &Fields::new(), &json, &|_| unreachable!())
        };
        [
            parse(json!({"key": key, "match": {"value": 1}})),
            parse(json!({"must_not": {"key": key, "match": {"except": [2]}}})),
            parse(json!({"is_empty": {"key": key}})),
            Ok(trellis_filter::GroupBy::new(Dialect::Qdrant, key).unwrap().outside(&[])),
        ]
        .map(Result::unwrap)
    };
    let all = ["a.b", "a[].b", "a.b[]", "a[].b[]", "a[][].b", "a.b[][]"].map(filters).concat();
    for (member, (kind, is_built_first)) in members.iter().flat_map(|member| {
        [(FieldType::Integer, true), (FieldType::Integer, false), (FieldType::Float, true)]
            .map(|how| (member, how))
    }) {
        let stored = Payload { id_text: "", json: &json!({"a": member}).to_string() }.encode();
        let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
        let build = |index: &mut VectorIndex| {
            let columns = index.begin_columns(&[("a.b".into(), kind)].into()).run();
            index.install_columns(columns);
        };
        is_built_first.then(|| build(&mut index));
        let place = index.records.push(Record::new(1.into(), 1, &VECTOR, &stored));
        let at = index.graph.insert(CellId(0), &[0.0; 2], place);
        index.note_payload(at, &stored);
        (!is_built_first).then(|| build(&mut index));
        let (columns, (slab, slot)) = (&index.columns, SlabId::of(at));
        for filter in &all {
            let verdict = columns.verdict(filter, at);
            let wrong = if filter.matches(1.into(), &stored) { Verdict::No } else { Verdict::Yes };
            assert_ne!(verdict, wrong, "{member} {filter:?}");
            assert_eq!(
                columns.matcher(filter).select(slab, 1).contains(slot),
                verdict != Verdict::No
            );
            assert_eq!(
                columns.matcher(filter).select_surely(slab, 1).contains(slot),
                verdict == Verdict::Yes
            );
        }
        for (key, usual) in [("a.b", json!({"b": [1]})), ("a[].b", json!([{"b": 1}]))] {
            assert!(*member != usual || columns.verdict(&filters(key)[0], at) == Verdict::Yes);
        }
    }
}

#[test]
fn a_damaged_block_gives_no_point_the_values_of_another() {
    let disk = MemoryDisk::new();
    let blobs = Blobs::new(Arc::new(disk.clone()), PartitionId(1));
    let mut graph = Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE);
    let mut writer = SegmentWriter::first(&blobs, &SCHEMA, true).unwrap();
    let stored = |row| Payload { id_text: "", json: &json!({"n": row}).to_string() }.encode();
    let addresses = Vec::from_iter((0..1000).map(|row: u32| {
        let at = graph.insert(CellId(0), &[0.0; 2], SegmentWriter::place_of_row(row));
        writer.push_imported(u64::from(row).into(), at, &VECTOR, stored(row).len()).unwrap();
        at
    }));
    writer.begin_payloads();
    (0..1000).for_each(|row| writer.push_payload(&stored(row)).unwrap());
    let segment = writer.finish().unwrap();
    let manifest = Manifest::first(&blobs, &graph, segment).unwrap();
    disk.flip_bit(&segment.blob.file_name(), 8 * (3 * PAGE_BYTES as u64 + 9));

    let fields = Fields::from([("n".to_owned(), FieldType::Integer)]);
    let index = VectorIndex::load(&blobs, SCHEMA, &manifest).unwrap().with_columns(&fields);
    let block_rows = SegmentWriter::rows_per_block(&SCHEMA, true);
    for (row, at) in addresses.into_iter().enumerate() {
        let own = json!({"must": {"key": "n", "match": {"value": row}}}).to_string();
        let verdict = index.columns.verdict(&Filter::parse(&own, &|_| unreachable!()).unwrap(), at);
        assert_eq!(
            verdict,
            if row / block_rows == 3 { Verdict::Maybe } else { Verdict::Yes },
            "row {row}"
        );
    }
}

/// Adds a point with 250 tags, from `250 * n` on.
fn add_tagged(index: &mut VectorIndex, n: u64) -> Address {
    let json = &json!({"tags": Vec::from_iter(250 * n..250 * (n + 1))}).to_string();
    let stored = Payload { id_text: "", json }.encode();
    let place = index.records.push(Record::new(n.into(), 1, &VECTOR, &stored));
    let at = index.graph.insert(CellId(0), &[0.0; 2], place);
    index.note_payload(at, &stored);
    at
}

fn tags() -> Fields {
    Fields::from([("tags".to_owned(), FieldType::Integer)])
}

#[test]
fn deletes_give_back_the_memory_of_lists() {
    let mut index =
        VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE)).with_columns(&tags());
    let points = Vec::from_iter((0..100).map(|n| add_tagged(&mut index, n)));
    let full_bytes = index.columns.memory_bytes();
    points[10..].iter().for_each(|&at| index.note_payload(at, &[]));
    assert!(index.columns.memory_bytes() < full_bytes / 7);
}

#[test]
fn keys_that_find_no_room_are_left_to_their_payloads_until_there_is_some() {
    const LIMIT_BYTES: usize = 100_000;
    let room = ColumnRoom::default();
    room.set_limits(LIMIT_BYTES as u64, LIMIT_BYTES as u64);
    let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    index.reset_columns(&room);
    let mut index = index.with_columns(&tags());
    let points = Vec::from_iter((0..100).map(|n| add_tagged(&mut index, n)));
    let any = json!({"must": {"key": "tags", "range": {"gte": 0}}}).to_string();
    let any = Filter::parse(&any, &|_| unreachable!()).unwrap();
    let verdicts = |index: &VectorIndex| [0, 99].map(|n| index.columns.verdict(&any, points[n]));
    for _built_again in 0..2 {
        assert_eq!(verdicts(&index), [Verdict::Yes, Verdict::Maybe]);
        assert_eq!(index.columns.memory_bytes() + room.free_bytes(), LIMIT_BYTES);
        index.reset_columns(&room);
        index = index.with_columns(&tags());
    }
    room.set_limits((2 * LIMIT_BYTES + index.columns.lacking_bytes()) as u64, LIMIT_BYTES as u64);
    index.reset_columns(&room);
    assert_eq!(verdicts(&index.with_columns(&tags())), [Verdict::Yes; 2]);
}

#[test]
fn what_changes_during_a_build_is_kept_within_the_room() {
    let room = ColumnRoom::default();
    room.set_limits(100_000, 100_000);
    let mut index = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    index.reset_columns(&room);
    let build = index.begin_columns(&tags());
    let points = Vec::from_iter((0..100).map(|n| add_tagged(&mut index, n)));
    assert!((1..50_000).contains(&room.free_bytes()), "{} are free", room.free_bytes());
    index.install_columns(build.run());
    let any = json!({"must": {"key": "tags", "range": {"gte": 0}}}).to_string();
    let any = Filter::parse(&any, &|_| unreachable!()).unwrap();
    let verdicts = [0, 99].map(|n| index.columns.verdict(&any, points[n]));
    assert_eq!(verdicts, [Verdict::Yes, Verdict::Maybe]);
    assert!(index.columns.lacking_bytes() > 0);
    assert_eq!(index.columns.memory_bytes() + room.free_bytes(), 100_000);
}

#[test]
fn built_columns_take_the_changes_that_they_missed_a_few_at_a_time_and_outrun_new_ones() {
    let empty = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    let (index, mut numbers) = (SharedIndex::new(empty), 0..);
    let mut built = ColumnCatchUp::new(index.write().begin_columns(&tags()).run());
    let mut add = |count| {
        numbers.by_ref().take(count).for_each(|n| _ = add_tagged(&mut index.write(), n));
    };
    add(100);
    let mut counts = vec![0];
    while !built.run_slice(&index) {
        counts.push(built.columns.field_counts()[0]);
        assert!(counts.len() < 100, "it never catches up");
        add(12);
    }
    assert!(counts.len() > 10 && counts.windows(2).all(|it| it[1] - it[0] <= 13), "{counts:?}");
    let mut index = index.write();
    index.install_columns(built.columns);
    assert_eq!(index.columns.field_counts(), [index.graph.counts().live() as u64]);
}

#[test]
fn columns_take_all_the_room_only_if_they_then_fit() {
    let mut replica = VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE));
    let stored = json!({"tags": Vec::from_iter(0..100)}).to_string();
    let stored = Payload { id_text: "", json: &stored }.encode();
    for n in 0..2000 {
        let place = replica.records.push(Record::new(1.into(), 1, &VECTOR, &stored));
        replica.graph.insert(CellId(n % 100), &[0.0; 2], place);
    }
    let whole_bytes = 4 * replica.clone().with_columns(&tags()).columns.memory_bytes() as u64;
    let built_within = |limit_bytes: u64| {
        let (room, mut replicas) = (ColumnRoom::default(), [(); 4].map(|()| replica.clone()));
        room.set_limits(limit_bytes, limit_bytes / 2);
        let builds = replicas.each_mut().map(|replica| {
            replica.reset_columns(&room);
            replica.begin_columns(&tags())
        });
        builds.map(|build| build.run()).iter().map(|it| it.memory_bytes() as u64).sum::<u64>()
    };
    assert_eq!(built_within(whole_bytes * 11 / 10), whole_bytes);
    let share = built_within(whole_bytes * 9 / 10) as f64 / whole_bytes as f64;
    assert!((0.4..0.5).contains(&share), "{share}");
}

/// Values that rise with time are the hardest for a scale, which was made before any of them.
#[test]
fn grades_leave_few_slots_in_doubt_and_rule_no_match_out_while_values_drift() {
    let fields = Fields::from([("n".to_owned(), FieldType::Integer)]);
    let mut index =
        VectorIndex::new(SCHEMA, Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE)).with_columns(&fields);
    let mut model = BTreeMap::new();
    for n in 0..30_000u32 {
        let stored = Payload { id_text: "", json: &json!({"n": n}).to_string() }.encode();
        let record = Record::new(1.into(), 1, &VECTOR, &stored);
        let old = Address { cell: CellId(n % 50), slot: n % 7 };
        if n % 3 == 0 && model.contains_key(&old) {
            index.replace_record(old, record);
            model.insert(old, n);
        } else {
            let place = index.records.push(record);
            let at = index.graph.insert(CellId(n % 50), &[0.0; 2], place);
            index.note_payload(at, &stored);
            model.insert(at, n);
        }
        if n % 1009 != 1008 {
            continue;
        }
        for wanted in [n / 4..n / 2, n / 2..n / 2 + 1, n - 20..n + 20] {
            let range = json!({"key": "n", "range": {"gte": wanted.start, "lt": wanted.end}});
            for (clause, is_wanted) in [("must", true), ("must_not", false)] {
                let filter = json!({clause: range}).to_string();
                let filter = Filter::parse(&filter, &|_| unreachable!()).unwrap();
                let (matcher, mut masks) = (index.columns.matcher(&filter), Vec::new());
                let slabs = index.graph.all_slabs().map(|it| (&matcher, it.id(), it.slots()));
                let slabs = Vec::from_iter(slabs);
                Matcher::select_roughly(&slabs, &mut masks);
                let mut surplus = 0;
                for ((_, slab, slots), rough) in slabs.into_iter().zip(&masks) {
                    let exact = matcher.select(slab, slots);
                    for (slot, at) in (0..slots).map(|slot| (slot, slab.address(slot))) {
                        let matches = wanted.contains(&model[&at]) == is_wanted;
                        assert_eq!(exact.contains(slot), matches);
                        assert_eq!(matcher.verdict(at) == Verdict::Yes, matches);
                        assert!(rough.contains(slot) || !matches);
                        surplus += usize::from(rough.contains(slot) && !matches);
                    }
                }
                assert!(surplus <= model.len() / 50, "{surplus} of {}", model.len());
            }
        }
    }
}
