//! Searches that meet an id in the middle of an overwrite.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_search::{Answer, EngineRequest, Rung};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::{ForwardingPointer, LogPosition, LogPositions, Provisional, SharedIndex};
use trellis_types::{
    Address, ClockReading, Grantors, Metric, Moment, PartitionId, Phase, Quorum, ServerId,
};
use trellis_vector::fingerprint;

use crate::rig::{COLLECTION, Rig, request};
use crate::{
    BASE, BUILT, QUERIES, ROWS, home_partition, ids, insert, pointer_to, queries, replicas, rig_of,
    supersede, wait,
};

/// Saves a vector for the id `ROWS` outside the partition of `new`, and then saves `new` as its
/// provisional replacement. Returns the old vector, its address and its partition.
fn begin_overwrite(rig: &Rig, new: &[f32]) -> (&'static [f32], Address, PartitionId) {
    let home = home_partition(rig, new);
    let old = queries().find(|old| home_partition(rig, old) != home).unwrap();
    let replaces = insert(rig, ROWS, 1, old);
    insert_provisional(rig, ROWS, 2, replaces, new);
    (old, replaces, home_partition(rig, old))
}

fn insert_provisional(rig: &Rig, id: u64, version: u64, replaces: Address, new: &[f32]) -> Address {
    let fingerprint = fingerprint(&rig.layout.space.point(new));
    let mark = Provisional { version, fingerprint, replaces };
    replicas(rig, home_partition(rig, new))
        .for_each(|shared| shared.set_provisional(id.into(), Some(mark)));
    insert(rig, id, version, new)
}

#[test]
fn an_id_that_is_being_overwritten_appears_once_with_its_new_vector() {
    let mut rig = rig_of(&BUILT);
    let query = &BASE[..DIM];
    let new: Vec<f32> = query.iter().map(|x| x * 1.1).collect();
    insert(&rig, 0, 1, &new);
    let answer = rig.search(request(query, 10)).unwrap();
    assert_eq!(ids(&answer).iter().filter(|&&id| id == 0).count(), 1);
    assert!(answer.hits.len() == 10 && answer.hits[0].distance > 0.0);
}

#[test]
fn a_provisional_vector_is_returned_only_once_the_old_one_has_left_every_replica() {
    let mut rig = rig_of(&BUILT);
    let new = &QUERIES[..DIM];
    let (_, replaces, old_home) = begin_overwrite(&rig, new);
    let shows_new = |rig: &mut Rig| {
        let answer = rig.search(request(new, 10)).ok().filter(|answer| !answer.partial)?;
        assert_eq!(answer.hits.len(), 10);
        Some(answer.hits[0].id == ROWS)
    };

    for nth in 0..3 {
        assert_eq!(shows_new(&mut rig), Some(false), "{nth} replicas have removed the old vector");
        let mut index = replicas(&rig, old_home).nth(nth).unwrap().write();
        index.graph.tombstone(replaces);
        index.last_removal = 7;
    }
    assert_eq!(shows_new(&mut rig), None, "a replica that is out of reach might still have it");
    replicas(&rig, old_home).next().unwrap().raise_settled(7);
    assert_eq!(shows_new(&mut rig), Some(true));
}

#[test]
fn an_overwritten_id_does_not_vanish_when_its_old_slot_is_reused_before_the_confirmation() {
    let mut rig = rig_of(&BUILT);
    let new = &QUERIES[..DIM];
    let (old, replaces, old_home) = begin_overwrite(&rig, new);
    // Earlier removals have settled, which must not be taken for this one.
    replicas(&rig, old_home).for_each(|shared| shared.raise_settled(3));
    let stored = rig.layout.space.store(old).unwrap();
    let point = rig.layout.space.point(old);

    for nth in 0..3 {
        let servers = rig.views.keys().copied().collect::<Vec<_>>();
        for via in servers {
            let answer = rig.search_via(via, request(new, 10)).unwrap();
            assert!(!answer.partial && answer.hits[0].id != ROWS, "{nth} replicas have removed it");
        }
        let mut index = replicas(&rig, old_home).nth(nth).unwrap().write();
        index.graph.tombstone(replaces);
        index.graph.free(replaces);
        index.last_removal = 7;
        let place = index.records.append((ROWS + 1).into(), 1, &stored);
        assert_eq!(index.graph.insert(replaces.cell, &point, place), replaces);
    }

    let unsettled = rig.search(request(new, 10));
    assert!(unsettled.is_err() || unsettled.is_ok_and(|answer| answer.partial));
    replicas(&rig, old_home).next().unwrap().raise_settled(7);
    let answer = rig.search(request(new, 10)).unwrap();
    assert_eq!((answer.partial, answer.hits[0].id.to_integer()), (false, ROWS));
}

/// Bug 761. The old vector is on every replica's disk, and its read never ends. The later a resolution
/// begins, the less it keeps in reserve, so some have time for another visit after giving that read up.
#[test]
fn a_read_of_the_old_vector_that_is_cut_short_does_not_prove_that_it_has_gone() {
    let (new, mut replies_without_the_read) = (&QUERIES[..DIM], 0);
    for late_ms in 0..50 {
        let mut rig = rig_of(&BUILT);
        // The search has no other reason to read the old vector, which is far from the new.
        let home = replicas(&rig, home_partition(&rig, new)).next().unwrap().read().clone();
        let stored = |at| (at, home.locate(at).unwrap().read().unwrap());
        let distance = |vector: &[u8]| rig.layout.space.precise_distance(new, vector);
        let (replaces, old) = (home.graph.addresses(SlotState::Linked).map(stored))
            .max_by(|(_, a), (_, b)| distance(&a.vector).total_cmp(&distance(&b.vector)))
            .unwrap();
        insert_provisional(&rig, old.id.to_integer(), old.version + 1, replaces, new);

        let via = rig.layout.servers_of(home_partition(&rig, new))[0];
        rig.stalled_reads = Some(Vec::new());
        // Only a costly search gives a read up before its deadline.
        let ticket = rig.begin(via, EngineRequest { beam: Some(1000), ..request(new, 10) });
        rig.deliver();
        rig.now += Duration::from_millis(late_ms);
        let mut was_asked_for = false;
        while let Some(mut reads) =
            rig.stalled_reads.replace(Vec::new()).filter(|it| !it.is_empty())
        {
            let asked = reads.len();
            reads.retain(|(.., record)| record.read().unwrap().id != old.id);
            was_asked_for |= reads.len() < asked;
            rig.answer_reads(reads);
        }
        if let Ok(answer) = rig.finish(via, ticket) {
            assert!(answer.hits.iter().all(|hit| hit.id != old.id), "{late_ms} ms: {answer:?}");
            replies_without_the_read += usize::from(was_asked_for);
        }
    }
    assert!(replies_without_the_read > 25, "{replies_without_the_read}");
}

/// All steps of an overwrite but the confirmation. Returns the new vertex.
fn overwrite(rig: &Rig, id: u64, version: u64, replaces: Address, new: &[f32]) -> Address {
    let to = insert_provisional(rig, id, version, replaces, new);
    supersede(rig, replaces, to);
    to
}

/// Queries, each with its first holder, and a near row that only a later holder has.
fn searches_of_two_places() -> Vec<(&'static [f32], ServerId, &'static [f32])> {
    let mut rig = rig_of(&BUILT);
    let of_two_places = |query| {
        let answer = rig.search(request(query, 10)).unwrap();
        let first = answer.trace.servers[0];
        let local = &rig.views[&first].collections[&COLLECTION].local;
        let mut rows =
            answer.hits[..5].iter().map(|hit| &BASE[hit.id.to_integer() as usize * DIM..][..DIM]);
        Some((query, first, rows.find(|row| !local.contains_key(&home_partition(&rig, row)))?))
    };
    let searches: Vec<_> = queries().filter_map(of_two_places).take(20).collect();
    assert_eq!(searches.len(), 20);
    searches
}

#[test]
fn a_search_keeps_an_id_that_goes_from_where_it_has_yet_to_look_to_where_it_has_looked() {
    for (query, first, old) in searches_of_two_places() {
        for overwrites in 1..=2 {
            let mut rig = rig_of(&BUILT);
            let mut address = insert(&rig, ROWS, 1, old);
            let answer = rig.search_around(first, request(query, 10), |rig| {
                (2..2 + overwrites).for_each(|v| address = overwrite(rig, ROWS, v, address, query));
            });
            let answer = answer.unwrap();
            assert_eq!(
                (answer.partial, answer.hits[0].id.to_integer()),
                (false, ROWS),
                "{overwrites}"
            );
        }
    }
}

#[test]
fn a_search_that_outlasts_a_forwarding_pointer_has_the_id_or_is_partial() {
    outlast_a_forwarding_pointer(Duration::from_secs(1000), true);
}

#[test]
fn a_search_of_several_seconds_is_full_and_has_an_id_that_moved_as_it_began() {
    outlast_a_forwarding_pointer(Duration::from_secs(2), false);
}

/// The pointer's replicas see twice `age` pass.
fn outlast_a_forwarding_pointer(age: Duration, may_be_partial: bool) {
    let second = Duration::from_secs(1);
    for (query, first, old) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        let (address, old_home) = (insert(&rig, ROWS, 1, old), home_partition(&rig, old));
        let patient = || EngineRequest { deadline: 20 * second, ..request(query, 10) };
        let ticket = rig.begin(first, patient());
        overwrite(&rig, ROWS, 2, address, query);
        // The baton spends this time on the network, where it is not charged.
        for at in [rig.now + age, rig.now + 2 * age] {
            rig.now += 2 * second;
            replicas(&rig, old_home).for_each(|shared| shared.forwarding_pointers.date(at));
        }
        let answer = rig.finish(first, ticket).unwrap();
        assert!(may_be_partial || !answer.partial, "{answer:?}");
        assert!(answer.partial || answer.hits[0].id == ROWS, "{answer:?}");

        let home = home_partition(&rig, query);
        replicas(&rig, home).for_each(|shared| shared.set_provisional(ROWS.into(), None));
        let later = rig.search_via(first, patient()).unwrap();
        assert_eq!((later.partial, later.hits[0].id.to_integer()), (false, ROWS));
    }
}

#[test]
fn a_replica_that_arrives_during_a_search_makes_it_partial_only_if_it_could_be_read() {
    for is_leased in [false, true] {
        let mut rig = rig_of(&BUILT);
        let new = &QUERIES[..DIM];
        begin_overwrite(&rig, new);
        rig.now += Duration::from_millis(1);
        let arrival = Arc::new(SharedIndex::new(BUILT.partitions[0].index().unwrap()));
        let mut forgotten = LogPositions::default();
        forgotten.raise(LogPosition { partition: home_partition(&rig, new), index: 7 });
        arrival.forwarding_pointers.start_without(forgotten);
        if is_leased {
            // A search may have read it before it gave the lease up.
            arrival.set_lease_until(Moment::NEVER);
        }
        arrival.set_lease_until(Moment::ZERO);
        let all = rig.layout.partitions.iter().map(|placement| placement.id);
        for view in rig.views.values_mut() {
            let local = &mut view.collections.get_mut(&COLLECTION).unwrap().local;
            let lacked = all.clone().find(|id| !local.contains_key(id)).unwrap();
            local.insert(lacked, arrival.clone());
        }
        assert_eq!(rig.search(request(new, 10)).unwrap().partial, is_leased);
    }
}

#[test]
fn a_search_whose_forwarding_pointer_is_crowded_out_has_the_id_or_is_partial() {
    for (query, first, old) in searches_of_two_places().into_iter().take(3) {
        let mut rig = rig_of(&BUILT);
        let (address, old_home) = (insert(&rig, ROWS, 1, old), home_partition(&rig, old));
        let ticket = rig.begin(first, request(query, 10));
        let later = pointer_to(&rig, old_home, overwrite(&rig, ROWS, 2, address, query));
        let later = ForwardingPointer {
            id: (ROWS + 1).into(),
            point: rig.layout.space.point(old).into(),
            to: address,
            there_by: LogPosition { partition: old_home, index: 0 },
            ..later
        };
        rig.now += Duration::from_millis(1);
        for shared in replicas(&rig, old_home) {
            (0..(8 << 20) / (4 * DIM))
                .for_each(|_| shared.forwarding_pointers.leave(later.clone()));
            shared.set_applied(later.left_at.index);
            shared.forwarding_pointers.date(rig.now);
        }
        let answer = rig.finish(first, ticket).unwrap();
        assert!(answer.partial || answer.hits[0].id == ROWS, "{answer:?}");

        rig.now += Duration::from_millis(1);
        assert!(!rig.search_via(first, request(&BASE[..DIM], 10)).unwrap().partial);
    }
}

#[test]
fn a_machine_that_was_paused_with_its_clock_returns_no_deleted_vector() {
    for is_cut_off in [false, true] {
        let mut rig = rig_of(&BUILT);
        let (vector, second) = (&QUERIES[..DIM], Duration::from_secs(1));
        let (address, home) = (insert(&rig, ROWS, 1, vector), home_partition(&rig, vector));
        // The others wait out its lease by their own clocks, and save a delete. Its clock stands still.
        let (&paused, others) = rig.layout.servers_of(home).split_first().unwrap();
        let replica = |server| &rig.views[server].collections[&COLLECTION].local[&home];
        let end = |&server| ClockReading { server, boot: 0, at: rig.now + second };
        let quorum = Quorum { needed: 1, ends: others.iter().map(end).collect() };
        replica(&paused).set_grantors(Arc::new(Grantors(vec![quorum])));
        others.iter().for_each(|other| assert!(replica(other).write().graph.tombstone(address)));
        rig.now += 2 * second;
        replica(&paused).set_lease_until(rig.now + second);
        if is_cut_off {
            rig.views.get_mut(&paused).unwrap().loads.retain(|&server, _| server == paused);
            rig.frozen.extend(others);
        }
        let answer = rig.search_via(paused, request(vector, 1)).unwrap();
        assert!(!ids(&answer).contains(&ROWS));
        assert_eq!(answer.partial, is_cut_off);
    }
}

/// A coordinator that is its search's first holder is paused with its clock, and an id is overwritten.
#[derive(Clone, Copy, Debug)]
struct Pause {
    length: Duration,
    /// Otherwise the baton is about to leave.
    is_during_reads: bool,
    are_cells_changing: bool,
}

const PAUSE: Pause =
    Pause { length: Duration::from_secs(4), is_during_reads: false, are_cells_changing: false };

impl Pause {
    fn answers(self, searches: &[(&[f32], ServerId, &[f32])]) -> Vec<Answer> {
        let moment = Duration::from_millis(1);
        let answer = |&(query, first, old): &(&[f32], ServerId, &[f32])| {
            let mut rig = rig_of(&BUILT);
            let (address, old_home) = (insert(&rig, ROWS, 1, old), home_partition(&rig, old));
            for view in rig.views.values_mut().filter(|_| self.are_cells_changing) {
                view.collections.get_mut(&COLLECTION).unwrap().layout.version.phase =
                    Phase::Switched;
            }
            rig.now += Duration::from_millis(500);
            rig.stalled_reads = self.is_during_reads.then(Vec::new);
            let (began, ticket) = (rig.now, rig.begin(first, request(query, 10)));
            overwrite(&rig, ROWS, 2, address, query);
            wait(&mut rig, old_home, self.length);
            rig.stopped_clock = Some((first, began + moment));
            let reads = rig.stalled_reads.take().unwrap_or_default();
            rig.answer_reads(reads);
            rig.finish(first, ticket).unwrap()
        };
        searches.iter().map(answer).collect()
    }

    fn loses_no_id(self, searches: &[(&[f32], ServerId, &[f32])]) -> bool {
        self.answers(searches).iter().all(|answer| answer.partial || answer.hits[0].id == ROWS)
    }
}

#[test]
fn a_search_that_is_paused_with_its_coordinator_loses_no_overwritten_id() {
    let searches = searches_of_two_places();
    for length in [1150, 4000, 600_000].map(Duration::from_millis) {
        for is_during_reads in [false, true] {
            for are_cells_changing in [false, true] {
                let pause = Pause { length, is_during_reads, are_cells_changing };
                assert!(pause.loses_no_id(&searches), "{pause:?}");
            }
        }
    }
}

/// The baton is on the network meanwhile.
#[test]
fn a_search_whose_coordinator_is_paused_at_any_hand_off_loses_no_overwritten_id() {
    let servers = Vec::from_iter(rig_of(&BUILT).views.into_keys());
    for (query, _, old) in searches_of_two_places().into_iter().take(5) {
        for (&via, delivered) in servers.iter().flat_map(|via| (0..3).map(move |n| (via, n))) {
            for length in [PAUSE.length / 5, PAUSE.length] {
                let mut rig = rig_of(&BUILT);
                let (address, old_home) = (insert(&rig, ROWS, 1, old), home_partition(&rig, old));
                rig.now += Duration::from_millis(50);
                let ticket = rig.begin(via, request(query, 10));
                for _ in 0..delivered {
                    rig.deliver_next();
                }
                overwrite(&rig, ROWS, 2, address, query);
                rig.stopped_clock = Some((via, rig.now));
                wait(&mut rig, old_home, length);
                // The coordinator's own pointers would not age while its clock stands still.
                if !rig.layout.servers_of(old_home).contains(&via) {
                    let answer = rig.finish(via, ticket).unwrap();
                    assert!(answer.partial || ids(&answer).contains(&ROWS), "{via} {delivered}");
                }
            }
        }
    }
}

#[test]
fn a_search_whose_coordinator_is_paused_for_less_than_a_pointer_lasts_is_full() {
    for answer in (Pause { length: PAUSE.length / 5, ..PAUSE }).answers(&searches_of_two_places()) {
        assert_eq!((answer.partial, answer.hits[0].id.to_integer()), (false, ROWS));
    }
}

#[test]
fn a_search_that_begins_just_after_pointers_have_gone_is_full() {
    for (query, first, old) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        supersede(&rig, insert(&rig, ROWS, 1, old), insert(&rig, ROWS, 2, query));
        let old_home = home_partition(&rig, old);
        wait(&mut rig, old_home, Duration::from_secs(30));
        assert!(!rig.search_via(first, request(query, 10)).unwrap().partial);
    }
}

#[test]
fn a_hedge_does_not_make_a_search_that_has_outlasted_a_forwarding_pointer_seem_young() {
    for (query, first, old) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        let (address, old_home) = (insert(&rig, ROWS, 1, old), home_partition(&rig, old));
        let patient = EngineRequest { deadline: Duration::from_secs(20), ..request(query, 10) };
        rig.now += Duration::from_millis(1);
        let ticket = rig.begin(first, patient);
        overwrite(&rig, ROWS, 2, address, query);
        wait(&mut rig, old_home, Duration::from_secs(4));
        rig.fire_timers();
        let answer = rig.finish(first, ticket).unwrap();
        assert!(answer.partial || answer.hits[0].id == ROWS, "{answer:?}");
    }
}

#[test]
fn a_forwarding_pointer_does_not_bring_back_an_id_that_has_since_been_deleted() {
    for (query, first, old) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        let new = overwrite(&rig, ROWS, 2, insert(&rig, ROWS, 1, old), query);
        for shared in replicas(&rig, home_partition(&rig, query)) {
            assert!(shared.write().graph.tombstone(new));
        }
        let answer = rig.search_via(first, request(query, 10)).unwrap();
        assert!(!answer.partial && !ids(&answer).contains(&ROWS));
    }
}

#[test]
fn a_reply_that_overwrites_have_left_short_of_hits_is_partial() {
    let mut rig = rig_of(&BUILT);
    let outlier: Vec<f32> = BASE[..DIM].iter().map(|x| x * 3.0).collect();
    for (id, version) in (0..8).flat_map(|id| [(id, 1), (id, 2)]) {
        insert(&rig, 1_000_000 + id, version, &outlier);
    }
    let answer = rig.search(request(&outlier, 10)).unwrap();
    assert!(answer.partial || answer.hits.len() == 10, "{answer:?}");
}

#[test]
fn an_id_that_is_met_on_two_servers_does_not_leave_the_reply_a_hit_short() {
    let mut rig = rig_of(&BUILT);
    for (first_id, query) in (ROWS..).step_by(100).zip(queries()) {
        // Store several versions of one id, as overwrites would. Each is a copy of a true
        // neighbour, and so lies in that neighbour's partition.
        let truth = &exact_neighbours(Metric::L2, DIM, &BASE, query, 5)[0];
        for (version, near) in (1..).zip(truth) {
            insert(&rig, first_id, version, &BASE[near.id as usize * DIM..][..DIM]);
        }
        let answer = rig.search(EngineRequest { beam: Some(10), ..request(query, 10) }).unwrap();
        assert!(answer.partial || answer.hits.len() == 10);
        let answer = rig.search(request(query, 10)).unwrap();
        assert!(!answer.partial && answer.hits.len() == 10);
    }
}

#[test]
fn a_reply_that_is_short_of_hits_is_not_padded_with_far_vectors_that_have_moved() {
    let mut rig = rig_of(&BUILT);
    let scaled = |factor: f32| Vec::from_iter(BASE[..DIM].iter().map(|x| x * factor));
    for (id, version) in (ROWS..ROWS + 8).flat_map(|id| [(id, 1), (id, 2)]) {
        insert(&rig, id, version, &scaled(1.0));
    }
    let far = ROWS + 8;
    supersede(&rig, insert(&rig, far, 1, &scaled(1.0)), insert(&rig, far, 2, &scaled(-9.0)));
    let answer = rig.search(request(&scaled(1.0), 10)).unwrap();
    assert!(
        !answer.partial && answer.hits.len() == 10 && !ids(&answer).contains(&far),
        "{answer:?}"
    );
}

/// A finished overwrite of the id `ROWS`, from `query` to `new`. No edge leads to the new vertex.
fn overwrite_and_link(rig: &Rig, query: &[f32], new: &[f32]) -> Address {
    let address = overwrite(rig, ROWS, 2, insert(rig, ROWS, 1, query), new);
    for shared in replicas(rig, home_partition(rig, new)) {
        shared.set_provisional(ROWS.into(), None);
        shared.write().graph.link(address, &[]);
    }
    replicas(rig, home_partition(rig, query))
        .for_each(|shared| shared.forwarding_pointers.date(rig.now));
    address
}

#[test]
fn a_search_for_an_old_vector_has_its_id_for_a_second_though_no_edge_leads_to_the_new_one() {
    for (query, first, new) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        overwrite_and_link(&rig, query, new);
        rig.now += Duration::from_secs(1);
        let answer = rig.search_via(first, request(query, 10)).unwrap();
        assert!(!answer.partial && ids(&answer).contains(&ROWS));
    }
}

#[test]
fn a_search_follows_an_overwritten_id_that_has_since_moved_to_another_cell() {
    for (query, first, new) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        let from = overwrite_and_link(&rig, query, new);
        let to = insert(&rig, ROWS, 3, new);
        replicas(&rig, home_partition(&rig, new)).for_each(|at| _ = at.write().graph.link(to, &[]));
        supersede(&rig, from, to);
        let answer = rig.search_via(first, request(query, 10)).unwrap();
        assert!(!answer.partial && ids(&answer).contains(&ROWS));
    }
}

#[test]
fn a_search_that_meets_more_forwarding_pointers_than_it_can_carry_is_partial() {
    let (query, first, new) = searches_of_two_places()[0];
    let mut rig = rig_of(&BUILT);
    let deleted = insert(&rig, ROWS + 1, 1, query);
    let pointer = pointer_to(&rig, home_partition(&rig, query), deleted);
    for shared in replicas(&rig, home_partition(&rig, query)) {
        shared.write().graph.tombstone(deleted);
        for id in ROWS + 1..ROWS + 1000 {
            shared
                .forwarding_pointers
                .leave(ForwardingPointer { id: id.into(), ..pointer.clone() });
        }
    }
    overwrite_and_link(&rig, query, new);
    let answer = rig.search_via(first, request(query, 10)).unwrap();
    assert!(answer.partial || ids(&answer).contains(&ROWS));
}

/// Begins to overwrite three ids within the query's partition, from far-away vectors to the query
/// itself. Only the first `removed_on` replicas have applied the overwrites. The first replica is
/// the leader, and has not seen them settle. Returns the replicas' servers.
fn overwrite_unsettled(rig: &Rig, query: &[f32], removed_on: usize) -> Vec<ServerId> {
    let (space, home) = (&rig.layout.space, home_partition(rig, query));
    let servers = rig.layout.partitions.iter().find(|p| p.id == home).unwrap().servers.clone();
    let replica = |server| &rig.views[server].collections[&COLLECTION].local[&home];
    let (point, stored) = (space.point(query), space.store(query).unwrap());
    let far = BASE.chunks(DIM).map(|row| Vec::from_iter(row.iter().map(|x| 3.0 * x)));
    let olds = (ROWS..ROWS + 3).zip(far.filter(|row| home_partition(rig, row) == home));
    for (id, replaces) in Vec::from_iter(olds.map(|(id, old)| (id, insert(rig, id, 1, &old)))) {
        for shared in servers[..removed_on].iter().map(replica) {
            let mark = Provisional { version: 2, fingerprint: fingerprint(&point), replaces };
            shared.set_provisional(id.into(), Some(mark));
            let mut index = shared.write();
            let place = index.records.append(id.into(), 2, &stored);
            let to = index.graph.insert(rig.layout.router.home(&point), &point, place);
            let (point, left_at) =
                (point.clone().into(), LogPosition { partition: home, index: 7 });
            shared.forwarding_pointers.leave(ForwardingPointer {
                id: id.into(),
                version: 2,
                point,
                to,
                there_by: left_at,
                left_at,
            });
            index.graph.tombstone(replaces);
            index.last_removal = 7;
            shared.set_applied(7);
        }
    }
    replica(&servers[0]).raise_settled(3);
    replica(&servers[0]).set_leads(true);
    servers
}

/// At a higher rung the walk itself would go to every server, and count as visits.
fn rig_with_short_walks() -> Rig {
    let mut rig = rig_of(&BUILT);
    rig.rung = Rung::at(3);
    rig
}

/// How many times the baton came to any of these servers.
fn visits(answer: &Answer, servers: &[ServerId]) -> usize {
    answer.trace.servers.iter().filter(|server| servers.contains(server)).count()
}

#[test]
fn a_replica_that_lags_is_asked_about_overwrites_once_and_for_all() {
    for query in queries().take(10) {
        let mut rig = rig_with_short_walks();
        let servers = overwrite_unsettled(&rig, query, 2);
        let answer = rig.search_via(servers[0], request(query, 10)).unwrap();
        assert!(!answer.partial && ids(&answer).iter().all(|&id| id < ROWS), "{answer:?}");
        assert!(visits(&answer, &servers) <= 5, "{:?}", answer.trace.servers);
    }
}

#[test]
fn a_search_waits_at_the_leader_for_a_removal_to_settle_and_does_not_go_round_and_round() {
    for query in queries().take(10) {
        let mut rig = rig_with_short_walks();
        let servers = overwrite_unsettled(&rig, query, 3);
        let answer = rig.search_via(servers[0], request(query, 10)).unwrap();
        assert!(answer.partial && visits(&answer, &servers) <= 6, "{:?}", answer.trace.servers);
    }
}
