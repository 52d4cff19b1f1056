//! Small requests that cost much, because the points that they name are large.

use trellis_filter::Filter;
use trellis_replica::{Edit, Precondition};
use trellis_types::FieldType;
use trellis_types::payload::Payload;

use super::*;

const PARTITION: PartitionId = PartitionId(1);

/// Saves points that are all stored in one partition.
fn save_all(cluster: &mut Cluster, ids: &[u64], json: &str) {
    let (vector, payload) =
        (vector_in(cluster, PARTITION.0), Payload { id_text: "", json }.encode());
    let upsert = |&id: &u64| Write::Upsert {
        id: id.into(),
        vector: vector.clone(),
        payload: payload.clone().into(),
    };
    ids.chunks(50).for_each(|some| drop(save(cluster, some.iter().map(upsert).collect())));
    cluster.run_for(Duration::from_secs(1));
}

#[test]
fn an_entry_takes_only_so_many_keys_out_of_the_columns() {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let mut cluster =
        Cluster::with_fields(names.map(|name| (name.into(), FieldType::Integer)).into(), 1);
    let members =
        names.map(|name| format!("{name:?}:{:?}", Vec::from_iter(0..256)).replace(' ', ""));
    save_all(&mut cluster, &Vec::from_iter(0..400), &format!("{{{}}}", members.join(",")));

    let progress = |cluster: &Cluster| {
        let server = &cluster.servers[&ServerId(0)];
        let entries = server.applied.iter().filter(|entry| entry.0 == PARTITION).count();
        (
            entries,
            server.partitions.index(PARTITION).unwrap().read().columns.field_counts()[0] as usize,
        )
    };
    assert_eq!(progress(&cluster).1, 400);
    let request = cluster.begin_write(ServerId(0), deletes(0..400));
    while !cluster.is_answered(request) {
        let before = progress(&cluster);
        cluster.step();
        let (entries, left) = progress(&cluster);
        let (entries, removed) = (entries - before.0, before.1 - left);
        assert!(
            removed <= 16 * entries,
            "{entries} entries removed {removed} points of 2,048 keys"
        );
    }
    assert_sound(&mut cluster, 0);
}

#[test]
fn a_leader_tests_a_costly_filter_on_one_large_payload_in_a_turn() {
    let mut cluster = Cluster::new(1);
    let is_listed_there = |&id: &u64| cluster.layout.directory_owner(id.into()) == PARTITION;
    let ids = Vec::from_iter((0..).filter(is_listed_there).take(40));
    save_all(&mut cluster, &ids, &format!(r#"{{"text":"{}"}}"#, "some words ".repeat(2000)));
    let words =
        ["other"; 30].map(|word| format!(r#"{{"key":"text","match":{{"text":"{word}"}}}}"#));
    let filter = format!(r#"{{"must_not":[{}]}}"#, words.join(","));
    let only_if =
        Precondition::Matches(Filter::parse(&filter, &|_| unreachable!()).unwrap().into());
    let delete =
        |&id: &u64| Write::Edit { id: id.into(), edit: Edit::Delete, only_if: only_if.clone() };

    let polls = |cluster: &Cluster| {
        cluster.servers.values().map(|server| server.partitions.polls_of(PARTITION)).max().unwrap()
    };
    let before = polls(&cluster);
    save(&mut cluster, ids.iter().map(delete).collect());
    let turns = polls(&cluster) - before;
    assert!(turns >= 39, "{turns}");
    assert_sound(&mut cluster, 0);
}
