use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use serde_json::json;
use trellis_filter::{Filter, covers};
use trellis_graph::SlabId;
use trellis_types::payload::Payload;
use trellis_types::{Address, CellId, FieldType};

use super::*;
use crate::{ColumnRoom, Columns, Verdict};

thread_local! {
    pub(super) static WORK: Cell<usize> = const { Cell::new(0) };
    static FREED_FIELDS: Cell<usize> = const { Cell::new(0) };
}

impl Drop for crate::columns::Field {
    fn drop(&mut self) {
        FREED_FIELDS.set(FREED_FIELDS.get() + 1);
    }
}

const SLOTS: u32 = 2000;
const LEN: usize = 200;

fn work_of(action: impl FnOnce()) -> usize {
    WORK.set(0);
    action();
    WORK.get()
}

fn vertex(slot: u32) -> Address {
    Address { cell: CellId(0), slot }
}

fn stored(json: serde_json::Value) -> Vec<u8> {
    Payload { id_text: "", json: &json.to_string() }.encode()
}

fn numbers(slot: u32) -> Vec<u32> {
    Vec::from_iter((0..LEN as u32).map(|nth| 1000 * nth + slot * (nth + 1) % 997))
}

/// One slab, with the field `list`.
fn filled(kind: FieldType, list_of: impl Fn(u32) -> serde_json::Value) -> Columns {
    let mut columns = Columns::new(&[("list".into(), kind)].into(), ColumnRoom::default());
    (0..SLOTS).for_each(|slot| columns.set(vertex(slot), &stored(json!({"list": list_of(slot)}))));
    columns
}

fn filter(condition: serde_json::Value) -> Filter {
    Filter::parse(&json!({"must": condition}).to_string(), &|_| unreachable!()).unwrap()
}

#[test]
fn adding_changing_and_removing_lists_cost_their_lengths_and_not_the_slabs() {
    let (keys, mut columns) = (SLOTS as usize * LEN, Columns::default());
    let adding = work_of(|| columns = filled(FieldType::Integer, |slot| numbers(slot).into()));
    // A key is moved about half of the ratio times in each of three or four segments.
    let most = 3 * SIZE_RATIO * keys;
    assert!(adding < most, "{adding}");
    let mut set_all = |payload_of: &dyn Fn(u32) -> Vec<u8>| {
        work_of(|| (0..SLOTS).for_each(|slot| columns.set(vertex(slot), &payload_of(slot))))
    };
    assert_eq!(set_all(&|slot| stored(json!({"list": numbers(slot), "other": 1}))), 0);
    let changing = set_all(&|slot| stored(json!({"list": numbers(slot + 1)})));
    assert!(changing < most, "{changing}");
    let removing = set_all(&|_| Vec::new());
    assert!(removing < 5 * keys, "{removing}");
    assert!(columns.fields[0].holders.is_empty());
}

#[test]
fn a_long_any_costs_a_vertex_no_more_than_its_own_list() {
    let columns = filled(FieldType::Integer, |slot| numbers(slot)[..5].into());
    let any = Vec::from_iter((997..20_000).filter(|n| n % 1000 >= 997 || *n > 5000 && n % 2 == 0));
    let filter = filter(json!({"key": "list", "match": {"any": any}}));
    let work = work_of(|| assert_eq!(columns.verdict(&filter, vertex(7)), Verdict::No));
    assert!((1..=5).contains(&work), "{work}");
}

#[test]
fn a_large_area_is_decided_by_a_few_places_of_each_vertex() {
    let place = |n: &u32| json!({"lat": 47.0 + f64::from(n % 1000) / 125.0, "lon": 6.0 + f64::from(n / 1000) / 22.0});
    let columns = filled(FieldType::Geo, |slot| numbers(slot).iter().map(place).collect());
    let circle = json!({"center": {"lat": 51, "lon": 10}, "radius": 300_000});
    let filter = filter(json!({"key": "list", "geo_radius": circle}));
    let one = work_of(|| assert_eq!(columns.verdict(&filter, vertex(7)), Verdict::Yes));
    assert!((1..LEN / 4).contains(&one), "{one}");
    let (matcher, slab) = (columns.matcher(&filter), SlabId::of(vertex(0)).0);
    let all = work_of(|| assert!(matcher.select(slab, SLOTS as usize).len() > 1900));
    assert!(all < SLOTS as usize, "{all}");
}

#[test]
fn large_columns_are_freed_by_another_thread_and_give_back_their_room_at_once() {
    crate::Columns::free_large_ones_by(|fields| _ = std::thread::spawn(move || drop(fields)));
    for (len, freed_here) in [(LEN, 0), (2, 1)] {
        let columns = filled(FieldType::Integer, |slot| numbers(slot)[..len].into());
        let room = columns.share.room.clone();
        FREED_FIELDS.set(0);
        drop(columns);
        assert_eq!((FREED_FIELDS.get(), room.free_bytes()), (freed_here, usize::MAX));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn lists_agree_with_a_model_through_merges_and_removals(
        steps in vec((0..300u16, any::<bool>(), btree_set(0..3000u64, 2..60)), 1000),
        built_at in 0..1000usize,
        ends in btree_set(0..3000u64, 2..12),
        among_count in 1..300usize,
    ) {
        let ends = Vec::from_iter(ends);
        let spans = ends.as_chunks().0.iter().map(|&[first, last]| Span { first, last });
        let (spans, among) = (Vec::from_iter(spans), SlotMask::first(among_count));
        let (mut lists, mut model) = (Lists::default(), BTreeMap::<u16, Vec<u64>>::new());
        let entries_of = |model: &BTreeMap<u16, Vec<u64>>| {
            let entries = model.iter().flat_map(|(&slot, keys)| keys.iter().map(move |&key| (key, slot)));
            Vec::from_iter(BTreeSet::from_iter(entries))
        };
        for (step, (slot, is_added, keys)) in steps.into_iter().enumerate() {
            if let Some(old) = model.remove(&slot) {
                let mut lost = Vec::new();
                lists.remove(slot, &mut lost);
                prop_assert_eq!(lost, old);
            }
            if is_added || step < 400 {
                lists.add(slot, model.entry(slot).or_insert(keys.into_iter().collect()));
            }
            if step == built_at {
                let owners = model.iter().map(|(&slot, keys)| (slot, keys.len() as u16));
                lists = Lists::of(&entries_of(&model), &Vec::from_iter(owners));
            }
            if step % 37 != 0 {
                continue;
            }
            let (mut entries, mut visited) = (entries_of(&model), Vec::new());
            for key in (0..3000).step_by(41) {
                let is_like = |other| other / 2 == key / 2;
                prop_assert_eq!(lists.has_like(key, is_like), entries.iter().any(|it| is_like(it.0)));
            }
            lists.for_each_key(&spans, |key, slots| visited.extend(slots.iter().map(|&slot| (key, slot))));
            visited.sort_unstable();
            entries.retain(|entry| covers(&spans, entry.0));
            prop_assert_eq!(visited, entries);
            let is_counted = |key| key < 1000 || key < 2000 && key % 7 == 0;
            let judge = |Span { first, last }| {
                (first == last || last < 1000 || first >= 2000).then(|| is_counted(first))
            };
            for counts in [None, Some(judge)] {
                let mut passing = SlotMask::EMPTY;
                lists.select((&spans, counts), (&among, |slot| model.contains_key(&(slot as u16))), &mut passing);
                for slot in 0..among_count {
                    let own = model.get(&(slot as u16)).into_iter().flatten().copied();
                    let own = Vec::from_iter(own.filter(|&key| covers(&spans, key)));
                    prop_assert!(own.is_empty() || lists.keys_within(slot, &spans).eq(own.clone()));
                    let passes = own.into_iter().any(|key| counts.is_none() || is_counted(key));
                    prop_assert_eq!(passing.contains(slot), passes);
                }
            }
        }
    }
}
