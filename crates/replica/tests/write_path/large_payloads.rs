//! Small requests that cost much, because the points that they name are large.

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
