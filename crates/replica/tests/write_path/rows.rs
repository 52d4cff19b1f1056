//! An import's rows, beside the writes of clients.

use bytes::Bytes;
use trellis_replica::{Edit, Guard, Operation, Precondition, Versioned};
use trellis_types::payload::Payload;

use super::*;

const FILL: u64 = 7;
const SAVED: WriteOutcome = WriteOutcome::Saved;
const STALE: WriteOutcome = WriteOutcome::Refused(Refusal::Stale);

fn finalized() -> Cluster {
    let mut cluster = Cluster::new(1);
    for server in cluster.servers.values_mut() {
        server.partitions.set_format(FormatVersion::WHOLE_WRITES);
    }
    cluster
}

pub fn begin_fill(cluster: &mut Cluster, fill: u64) {
    let via = cluster.any_server();
    let request = cluster.begin(via, Operation::BeginFill(fill));
    cluster.wait(request).unwrap();
}

fn upsert(cluster: &mut Cluster, id: u64, json: &str, guard: Option<Guard>) -> WriteOutcome {
    let (id, vector) = (id.into(), cluster.vector());
    let payload = Bytes::from(Payload { id_text: "", json }.encode());
    let write = match guard {
        Some(guard) => Write::Guarded { id, vector, payload, guard: guard.into() },
        None => Write::Upsert { id, vector, payload },
    };
    cluster.write(vec![write])[0].outcome
}

fn fill_row(cluster: &mut Cluster, id: u64, version: Option<u64>) -> WriteOutcome {
    upsert(cluster, id, r#"{"row":1}"#, Some(Guard::Fill { fill: FILL, version }))
}

fn delete_at(cluster: &mut Cluster, id: u64, version: u64) {
    save(cluster, vec![Write::Versioned { id: id.into(), write: Versioned::Delete(version) }]);
}

fn json_of(cluster: &mut Cluster, id: u64) -> Option<String> {
    Some(Payload::decode(&cluster.get(vec![id]).pop()?.payload).unwrap().json.to_owned())
}

#[test]
fn a_fills_row_gives_way_to_later_writes_unless_both_have_versions() {
    type Before = fn(&mut Cluster, u64);
    let cases: [(Before, [WriteOutcome; 2]); 8] = [
        (|_, _| {}, [SAVED, SAVED]),
        (|cluster, id| insert(cluster, [id]), [STALE, STALE]),
        (|cluster, id| drop(save(cluster, deletes([id]))), [STALE, STALE]),
        (
            |cluster, id| {
                insert(cluster, [id]);
                save(cluster, deletes([id]));
            },
            [STALE, STALE],
        ),
        (|cluster, id| _ = upsert(cluster, id, "{}", Some(Guard::Version(3))), [STALE, SAVED]),
        (|cluster, id| _ = upsert(cluster, id, "{}", Some(Guard::Version(9))), [STALE, STALE]),
        (|cluster, id| delete_at(cluster, id, 3), [STALE, SAVED]),
        (|cluster, id| delete_at(cluster, id, 9), [STALE, STALE]),
    ];
    let cluster = &mut finalized();
    // Deletes from before the fill keep no row out.
    delete_at(cluster, 0, 9);
    save(cluster, deletes([1]));
    begin_fill(cluster, FILL);
    let rows = cases.into_iter().flat_map(|(before, ends)| {
        [None, Some(5)].into_iter().zip(ends).map(move |(version, end)| (before, version, end))
    });
    for (id, (before, version, end)) in (0..).zip(rows) {
        before(cluster, id);
        cluster.move_a_leadership(id as usize);
        cluster.run_for(Duration::from_millis(500));
        assert_eq!(fill_row(cluster, id, version), end, "id {id}");
        assert_eq!(json_of(cluster, id).is_some_and(|it| it.contains("row")), end == SAVED);
    }
}

#[test]
fn a_fills_row_undoes_no_write_without_a_version_that_is_among_those_with_one() {
    fn at_3(cluster: &mut Cluster, id: u64) {
        assert_eq!(upsert(cluster, id, r#"{"price":8}"#, Some(Guard::Version(3))), SAVED);
    }
    fn ban(cluster: &mut Cluster, id: u64) {
        save(cluster, vec![Write::SetPayload { id: id.into(), change: r#"{"banned":1}"#.into() }]);
    }
    fn reprice_at_4(cluster: &mut Cluster, id: u64) {
        let write = Versioned::Change(r#"[4,{"price":9}]"#.into());
        save(cluster, vec![Write::Versioned { id: id.into(), write }]);
    }
    type Step = fn(&mut Cluster, u64);
    let plain: Step = |cluster, id| insert(cluster, [id]);
    let merge_at_3: Step =
        |cluster, id| _ = upsert(cluster, id, "{}", Some(Guard::MergeVersion(3)));
    let clear: Step = |cluster, id| {
        let (edit, only_if) = (Edit::Replace("{}".into()), Precondition::Exists);
        save(cluster, vec![Write::Edit { id: id.into(), edit, only_if }]);
    };
    let change_vector: Step = |cluster, id| {
        let (vector, payload) = (cluster.vector(), cluster.get(vec![id]).remove(0).payload);
        let guard = Guard::Holds(Precondition::HasPayload(payload.clone())).into();
        save(cluster, vec![Write::Guarded { id: id.into(), vector, payload, guard }]);
    };
    let cases: [(&[Step], WriteOutcome); 9] = [
        (&[at_3, ban], STALE),
        (&[at_3, ban, reprice_at_4], STALE),
        (&[at_3, clear], STALE),
        (&[at_3, change_vector], STALE),
        (&[plain, merge_at_3], STALE),
        (&[plain, reprice_at_4, at_3], STALE),
        (&[at_3, reprice_at_4], SAVED),
        (&[plain, at_3], SAVED),
        (&[at_3, ban, |cluster, id| delete_at(cluster, id, 4)], SAVED),
    ];
    let cluster = &mut finalized();
    begin_fill(cluster, FILL);
    for (id, (steps, end)) in (0..).zip(cases) {
        steps.iter().for_each(|step| step(cluster, id));
        cluster.move_a_leadership(id as usize);
        cluster.run_for(Duration::from_millis(500));
        assert_eq!(fill_row(cluster, id, Some(5)), end, "id {id}");
    }
}

#[test]
fn a_fill_lasts_while_its_rows_come_and_then_refuses_them() {
    let cluster = &mut finalized();
    let ended = WriteOutcome::Refused(Refusal::FillEnded);
    assert_eq!(fill_row(cluster, 0, None), ended);
    begin_fill(cluster, FILL);
    for (pause_s, end) in [(310, SAVED), (310, STALE), (610, ended)] {
        cluster.run_for(Duration::from_secs(pause_s));
        assert_eq!(fill_row(cluster, 0, None), end);
    }
}

#[test]
fn a_sparing_row_removes_no_member_and_lets_no_older_upsert_add_one() {
    let cluster = &mut finalized();
    let row = |cluster: &mut _, version| {
        upsert(cluster, 0, r#"{"price":2}"#, Some(Guard::SparingVersion(version)))
    };
    upsert(cluster, 0, r#"{"price":1,"banned":true}"#, None);
    assert_eq!(row(cluster, 5), SAVED);
    assert_eq!(upsert(cluster, 0, r#"{"old":1}"#, Some(Guard::Version(3))), STALE);
    // The member now looks like part of the first row.
    assert_eq!(row(cluster, 6), WriteOutcome::Refused(Refusal::LosesMember));
    assert_eq!(row(cluster, 4), STALE);
    assert_eq!(json_of(cluster, 0).unwrap(), r#"{"banned":true,"price":2}"#);

    save(cluster, vec![Write::SetPayload { id: 0.into(), change: r#"{"banned":null}"#.into() }]);
    assert_eq!(row(cluster, 6), SAVED);
}
