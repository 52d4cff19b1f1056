use serde_json::json;
use trellis_filter::Dialect;
use trellis_types::payload::Payload;

use super::*;

fn stored(tags: &Value) -> Vec<u8> {
    Payload { id_text: "", json: &json!({"tags": tags}).to_string() }.encode()
}

fn by_tags(dialect: Dialect, limit: usize, size: usize) -> Groups {
    let key = if dialect == Dialect::Own { "tags" } else { "tags[]" };
    Groups::new(Grouping { by: GroupBy::new(dialect, key).unwrap(), size }, limit)
}

/// One round among points whose ids are their distances.
fn search(groups: &mut Groups, points: &[Value]) {
    let (filter, k) = groups.next_round(None).unwrap();
    let points = (0u64..).zip(points.iter().map(stored));
    let hits = Vec::from_iter(points.filter(|(id, it)| filter.matches((*id).into(), it)).take(k));
    hits.iter().for_each(|(id, stored)| _ = groups.offer((*id).into(), *id as f32, stored));
    if hits.len() < k {
        groups.note_exhausted();
    }
}

/// The groups, once rounds among these points have found them all.
fn finish(mut groups: Groups, points: &[Value]) -> Vec<(Value, Vec<u64>)> {
    for _ in 0..200 {
        if groups.is_done() {
            let plain = |ids: Vec<PointKey>| ids.into_iter().map(PointKey::to_integer).collect();
            return groups.finish().into_iter().map(|(name, ids)| (name, plain(ids))).collect();
        }
        search(&mut groups, points);
    }
    panic!("the rounds do not end")
}

#[test]
fn a_point_with_any_new_value_is_a_group_and_the_filter_for_more_stays_small() {
    let mut groups = by_tags(Dialect::Own, 1000, 1);
    let lists = [json!([3]), json!([3, "b"]), json!(["b", 3.0]), json!([])];
    let offer = |(id, tags): (u64, _)| groups.offer(id.into(), 0.0, &stored(tags));
    assert_eq!(Vec::from_iter((200..).zip(&lists).map(offer)), [true, true, false, false]);

    let long = |id: u64| stored(&(0..1000).map(|n| 2 * (1000 * id + n)).collect());
    assert!((1..100).all(|id| groups.offer(id.into(), 0.0, &long(id))));
    let (others, _) = groups.next_round(None).unwrap();
    assert!(others.memory_bytes() < 1 << 20);
    assert!((1..=100).all(|id| others.matches(id.into(), &long(id)) == (id == 100)));
}

#[test]
fn named_groups_are_those_that_a_look_at_every_point_gives() {
    // Runs of one tag hide the others, and some points have a second tag that is rare.
    let tags = |id: u64| match id % 7 {
        0 => json!([id * id / 9000, format!("rare {}", id % 91)]),
        1 => json!([]),
        _ => json!([id * id / 9000]),
    };
    let points = Vec::from_iter((0..600).map(tags));
    for (limit, size) in [(1, 1), (3, 2), (10, 3), (25, 5), (4, 700), (1000, 4)] {
        let mut expected: Vec<(Value, Vec<u64>)> = Vec::new();
        for (id, name) in (0..)
            .zip(&points)
            .flat_map(|(id, it)| it.as_array().unwrap().iter().map(move |name| (id, name.clone())))
        {
            match expected.iter_mut().find(|group| group.0 == name) {
                Some((_, ids)) => ids.push(id),
                None => expected.push((name, vec![id])),
            }
        }
        expected.truncate(limit);
        expected.iter_mut().for_each(|(_, ids)| ids.truncate(size));
        assert_eq!(finish(by_tags(Dialect::Qdrant, limit, size), &points), expected);
    }
}

#[test]
fn a_point_that_changes_between_rounds_stays_in_the_groups_of_its_first_version() {
    let mut groups = by_tags(Dialect::Qdrant, 2, 6);
    let mut points = vec![json!(["a"]); 30];
    search(&mut groups, &points);
    // The six points of `a` would fill every round for the one other group.
    points[..6].fill(json!(["b"]));
    points[20..].fill(json!(["c"]));
    let expected = [(json!("a"), Vec::from_iter(0..6)), (json!("c"), Vec::from_iter(20..26))];
    assert_eq!(finish(groups, &points), expected);
}

#[test]
fn long_values_are_left_out_without_being_kept_and_long_names_are_charged() {
    let long = |n: u64| json!([format!("{n}{}", "x".repeat(50_000))]);
    let mut groups = by_tags(Dialect::Own, 2, 1);
    (0..20).for_each(|n| groups.leave_out(&stored(&long(n))));
    assert!(groups.memory_bytes() < 50_000);
    let points = Vec::from_iter((0..30).map(long));
    assert_eq!(finish(groups, &points), [(Value::Null, vec![20]), (Value::Null, vec![21])]);

    let mut named = by_tags(Dialect::Qdrant, 20, 1);
    search(&mut named, &points);
    assert!(named.memory_bytes() > 20 * 50_000);
}
