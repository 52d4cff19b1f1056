//! Requests that have several writes of one id.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_replica::{Edit, Guard, Precondition, Versioned};
use trellis_types::payload::Payload;

use super::*;

const CHANGES: [&str; 4] = [r#"{"a":N}"#, r#"{"b":N,"a":null}"#, r#"{"c":{"x":N}}"#, "{ }"];
const PATCHES: [&str; 4] = [r#"{"a.x":N}"#, r#"{"c.y":N}"#, r#"{"c":N}"#, r#"{"c.x":null}"#];

fn stored(json: &str) -> Bytes {
    Payload { id_text: "", json }.encode().into()
}

fn patch(id: u64, json: &str) -> Write {
    let edit = Edit::Patch(format!("[{json}]").into());
    Write::Edit { id: id.into(), edit, only_if: Precondition::Exists }
}

fn versioned_change(id: u64, version: u64, json: &str) -> Write {
    let write = Versioned::Change(format!("[{version},{json}]").into());
    Write::Versioned { id: id.into(), write }
}

fn guarded(id: u64, vector: Vec<f32>, json: &str, guard: Guard) -> Write {
    Write::Guarded { id: id.into(), vector, payload: stored(json), guard: guard.into() }
}

/// The same seed gives the same writes, whatever their id. They come in runs of one kind.
fn feed(seed: u64, id: u64, vectors: &[Vec<f32>]) -> Vec<Write> {
    let (mut rng, mut writes) = (SmallRng::seed_from_u64(seed), Vec::new());
    for _ in 0..8 {
        let kind = rng.random_range(0..9);
        for _ in 0..rng.random_range(1..6) {
            let (version, shape) = (rng.random_range(0..12), rng.random_range(0..4));
            let [change, path] =
                [CHANGES, PATCHES].map(|all| all[shape].replace('N', &version.to_string()));
            let (vector, payload) = (vectors[version as usize % 4].clone(), stored(&change));
            writes.push(match kind {
                0 if shape == 0 => Write::Delete { id: id.into() },
                0 => Write::Upsert { id: id.into(), vector, payload },
                1 => Write::Merge { id: id.into(), vector, payload },
                2 => Write::SetPayload { id: id.into(), change: change.into() },
                3 => patch(id, &path),
                4 => guarded(id, vector, &change, Guard::Version(version)),
                5 => guarded(id, vector, &change, Guard::MergeVersion(version)),
                6 => versioned_change(id, version, &change),
                7 => versioned_change(id, version, &path),
                _ => Write::Versioned { id: id.into(), write: Versioned::Delete(version) },
            });
        }
    }
    writes
}

fn outcomes(cluster: &mut Cluster, writes: Vec<Write>) -> Vec<WriteOutcome> {
    cluster.write(writes).iter().map(|written| written.outcome).collect()
}

fn point(cluster: &mut Cluster, id: u64) -> Option<(Vec<f32>, serde_json::Value)> {
    let point = cluster.get(vec![id]).pop()?;
    let json = Payload::decode(&point.payload).unwrap().json;
    Some((point.vector, serde_json::from_str(if json.is_empty() { "{}" } else { json }).unwrap()))
}

#[test]
fn a_batch_ends_as_its_writes_would_one_by_one() {
    let mut cluster = Cluster::new(1);
    cluster.servers.values_mut().for_each(|it| it.partitions.set_format(FormatVersion::NEWEST));
    // As on a real connection. Versioned writes that overtake each other end alike, but others are stale.
    cluster.write_delay = Duration::ZERO;
    let vectors = [(); 4].map(|()| cluster.vector());
    for seed in 0..60 {
        let (alone, together) = (2 * seed, 2 * seed + 1);
        save(
            &mut cluster,
            [alone, together].map(|id| Write::upsert(id.into(), vectors[0].clone())).into(),
        );
        let singles = feed(seed, alone, &vectors).into_iter();
        let expected = Vec::from_iter(singles.flat_map(|one| outcomes(&mut cluster, vec![one])));
        assert_eq!(outcomes(&mut cluster, feed(seed, together, &vectors)), expected, "seed {seed}");
        assert_eq!(point(&mut cluster, together), point(&mut cluster, alone), "seed {seed}");
    }
}

#[test]
fn one_unsound_change_among_thousands_of_its_id_is_refused_alone() {
    let mut cluster = Cluster::new(1);
    insert(&mut cluster, 0..1);
    let change = |step| match step {
        3000 => patch(0, r#"{"stock.unit": "box"}"#),
        _ => patch(0, &format!(r#"{{"stock": {step}, "seller.rating": {step}}}"#)),
    };
    let mut expected = vec![WriteOutcome::Saved; 5000];
    expected[3000] = WriteOutcome::Refused(Refusal::NotAnObject);
    assert!(outcomes(&mut cluster, (0..5000).map(change).collect()) == expected);
    let payload = serde_json::json!({"stock": 4999, "seller": {"rating": 4999}});
    assert_eq!(point(&mut cluster, 0).unwrap().1, payload);
}

#[test]
fn thousands_of_versioned_writes_of_one_id_are_saved_within_the_calls_time() {
    let mut cluster = Cluster::new(1);
    cluster.write_delay = Duration::ZERO;
    let vectors = Vec::from_iter((0..3000).map(|_| cluster.vector()));
    let upsert =
        |(at, vector): (u64, &Vec<f32>)| guarded(0, vector.clone(), "", Guard::Version(at));
    let change = |at| versioned_change(0, at, &format!(r#"{{"price":{at}}}"#));
    for writes in [(0..).zip(&vectors).map(upsert).collect(), (3000..6000).map(change).collect()] {
        assert!(outcomes(&mut cluster, writes) == [WriteOutcome::Saved; 3000]);
    }
    let last = (vectors[2999].clone(), serde_json::json!({"price": 5999}));
    assert_eq!(point(&mut cluster, 0), Some(last));
}

#[test]
fn no_write_overtakes_an_earlier_one_of_its_id_that_is_unknown() {
    let mut cluster = Cluster::new(8);
    let id = (0..).find(|&id| cluster.layout.directory_owner(id.into()) == PartitionId(4)).unwrap();
    let vector = hot_ids::vector_in(&mut cluster, 4);
    let merge =
        |json| Write::Merge { id: id.into(), vector: vector.clone(), payload: stored(json) };
    // The first waits for a dead replica's lease to run out, which takes longer than it has.
    cluster.crash(ServerId(4));
    let writes = vec![merge(r#"{"a":1}"#), merge(r#"{"a":2}"#)];
    let request = cluster.begin_write_within(ServerId(3), writes, Duration::from_millis(200));
    let Ok(WritePathReply::Written(written)) = cluster.wait(request) else { panic!() };
    assert_eq!(
        [written[0].outcome, written[1].outcome],
        [WriteOutcome::Unknown, WriteOutcome::Refused(Refusal::AfterUnknown)]
    );
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(point(&mut cluster, id).unwrap().1, serde_json::json!({"a": 1}));
}

#[test]
fn the_waiting_versioned_changes_of_an_id_are_logged_together() {
    let mut cluster = Cluster::new(1);
    cluster.write_delay = Duration::ZERO;
    insert(&mut cluster, 0..1);
    let entries = |cluster: &Cluster| cluster.servers.values().next().unwrap().applied.len();
    let before = entries(&cluster);
    let change = |version| versioned_change(0, version, &format!(r#"{{"n":{version}}}"#));
    // Each even version comes after the odd one above it.
    let found = outcomes(&mut cluster, (0..1280).map(|at| change(at ^ 1)).collect());
    assert!(found == [WriteOutcome::Saved, WriteOutcome::Refused(Refusal::Stale)].repeat(640));
    assert!(entries(&cluster) - before < 320, "{}", entries(&cluster) - before);
    assert_eq!(point(&mut cluster, 0).unwrap().1, serde_json::json!({"n": 1279}));
}
