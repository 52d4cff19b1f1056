//! Tests of the checkers. Each accepts a history that is barely right, and rejects one that is
//! barely wrong.

use trellis_node::{Refusal, Write, WriteOutcome};
use trellis_search::{Answer, EngineHit};
use trellis_types::{CollectionId, Metric, PartitionId};

use super::Rule;
use crate::history::{
    Calm, ClientCall, History, NameCall, NameOperation, NameResponse, Operation, Response, Time,
};

const LASTING: CollectionId = CollectionId(0);
const WAITING: PartitionId = PartitionId(9);
const LOST: PartitionId = PartitionId(1);
const SAVED: WriteOutcome = WriteOutcome::Saved;
const UNKNOWN: WriteOutcome = WriteOutcome::Unknown;
const REFUSED: WriteOutcome = WriteOutcome::Refused(Refusal::Overloaded);

/// An operation that takes a second from `sent_s`. All are on id 7, in one dimension.
fn operation(sent_s: f32, call: ClientCall, response: Response) -> Operation {
    let (sent, deadline) = (Time::from_secs_f32(sent_s), Time::from_secs(1));
    let responses = vec![(sent + deadline, response)];
    Operation {
        server: 0,
        collection: LASTING,
        call,
        sent,
        deadline,
        responses,
        turn: None,
        stalled: false,
        is_exact: false,
        involves: vec![],
    }
}

fn put(sent_s: f32, value: f32, outcome: WriteOutcome) -> Operation {
    let write = Write::upsert(7.into(), vec![value]);
    operation(sent_s, ClientCall::Write(vec![write]), Response::Written(vec![outcome]))
}

fn delete(sent_s: f32, outcome: WriteOutcome) -> Operation {
    operation(
        sent_s,
        ClientCall::Write(vec![Write::Delete { id: 7.into() }]),
        Response::Written(vec![outcome]),
    )
}

fn get(sent_s: f32, value: Option<f32>) -> Operation {
    operation(
        sent_s,
        ClientCall::Get(7.into()),
        Response::Got(value.map(|value| vec![value]), Default::default()),
    )
}

fn search(sent_s: f32, query: f32, found: &[f32], partial: bool) -> Operation {
    let hits = found
        .iter()
        .map(|value| EngineHit { id: 7.into(), distance: (value - query).powi(2), payload: None })
        .collect();
    let answer = Answer { hits, partial, ..Answer::default() };
    operation(sent_s, ClientCall::Search { vector: vec![query], k: 10 }, Response::Hits(answer))
}

/// The rule that these operations break, if any. The history is calm from 100 s on, except that one
/// partition is lost and one waits for notaries. A replica is loaded at 50 s.
fn broken(operations: impl Into<Vec<Operation>>) -> Option<Rule> {
    let calm = vec![Calm {
        from: Time::from_secs(100),
        to: Time::MAX,
        troubled: vec![],
        lost: vec![LOST],
        waiting: vec![WAITING],
    }];
    let reloads = vec![(LASTING, Time::from_secs(50))];
    let history = History { operations: operations.into(), calm, reloads, ..History::default() };
    let verdict = super::safety(&history, LASTING, Metric::L2)
        .and_then(|_| super::timeliness(&history, LASTING));
    verdict.err().map(|breach| breach.rule)
}

#[test]
fn a_saved_write_must_be_read_once_it_is_acknowledged() {
    assert_eq!(broken([put(0., 1., SAVED), get(0.5, None)]), None);
    assert_eq!(broken([put(0., 1., SAVED), get(2., None)]), Some(Rule::Linearizable));
}

#[test]
fn an_unknown_write_may_take_effect_late_but_only_once() {
    let mut late = vec![put(0., 1., UNKNOWN), put(2., 2., SAVED), get(4., Some(1.))];
    assert_eq!(broken(late.clone()), None);
    late.extend([put(6., 3., SAVED), get(8., Some(1.))]);
    assert_eq!(broken(late), Some(Rule::Linearizable));

    let mut late = vec![delete(0., UNKNOWN), put(2., 2., SAVED), get(4., None)];
    assert_eq!(broken(late.clone()), None);
    late.extend([put(6., 3., SAVED), get(8., None)]);
    assert_eq!(broken(late), Some(Rule::Linearizable));
}

#[test]
fn a_refused_write_must_not_be_seen() {
    for seen in [get(2., Some(1.)), search(2., 0., &[1.], false)] {
        assert_eq!(broken([put(0., 1., UNKNOWN), seen.clone()]), None);
        assert_eq!(broken([put(0., 1., REFUSED), seen]), Some(Rule::RefusedStaysOut));
    }
}

#[test]
fn even_a_partial_search_must_not_return_what_was_deleted_or_overwritten() {
    for removal in [delete(2., SAVED), put(2., 5., SAVED)] {
        let history = |at| [put(0., 1., SAVED), removal.clone(), search(at, 0., &[1.], true)];
        assert_eq!(broken(history(2.5)), None);
        assert_eq!(broken(history(3.5)), Some(Rule::DeletedStaysOut));
    }
}

#[test]
fn once_a_search_has_shown_an_overwrite_nothing_may_show_the_old_vector() {
    let shown = || vec![put(0., 1., SAVED), put(2., 5., UNKNOWN), search(4., 0., &[5.], true)];
    for read_old in [|at| search(at, 0., &[1.], true), |at| get(at, Some(1.))] {
        assert_eq!(broken([shown(), vec![read_old(4.5)]].concat()), None);
        assert_eq!(broken([shown(), vec![read_old(5.5)]].concat()), Some(Rule::Linearizable));
    }
}

#[test]
fn a_full_search_must_find_a_saved_vector() {
    assert_eq!(broken([put(0., 1., SAVED), search(2., 1., &[], true)]), None);
    assert_eq!(broken([put(0., 1., SAVED), search(2., 1., &[], false)]), Some(Rule::SavedIsFound));
    assert_eq!(broken([put(0., 1., SAVED), search(2., 1., &[], false), delete(2.5, SAVED)]), None);
}

#[test]
fn an_overwrite_in_the_last_second_excuses_the_loss_of_its_id_only_across_a_reload() {
    let history = |overwritten_s, searched_s| {
        let mut quick = search(searched_s, 1., &[], false);
        quick.responses[0].0 = quick.sent + Time::from_millis(100);
        [put(0., 1., SAVED), put(overwritten_s, 2., UNKNOWN), quick]
    };
    assert_eq!(broken(history(10., 10.8)), Some(Rule::SavedIsFound));
    assert_eq!(broken(history(10., 11.)), None);
    assert_eq!(broken(history(49.5, 50.3)), None);
}

#[test]
fn an_overwrite_that_begins_during_a_search_does_not_excuse_the_loss_of_its_id() {
    let history = |at| [put(0., 1., SAVED), put(at, 2., SAVED), search(2., 1., &[], false)];
    assert_eq!(broken(history(1.5)), None);
    assert_eq!(broken(history(2.5)), Some(Rule::SavedIsFound));
}

#[test]
fn a_stalled_coordinator_does_not_excuse_the_loss_of_an_overwritten_id() {
    let stalled = Operation { stalled: true, ..search(2., 1., &[], false) };
    assert_eq!(
        broken([put(0., 1., SAVED), put(2.5, 2., SAVED), stalled]),
        Some(Rule::SavedIsFound)
    );
}

#[test]
fn a_full_exact_search_must_find_every_vector_that_is_nearer_than_its_last_hit() {
    let history = |is_exact, partial| {
        [put(0., 1., SAVED), Operation { is_exact, ..search(2., 0., &[], partial) }]
    };
    assert_eq!(broken(history(false, false)), None);
    assert_eq!(broken(history(true, true)), None);
    assert_eq!(broken(history(true, false)), Some(Rule::SavedIsFound));
}

#[test]
fn a_full_search_must_not_be_short_of_hits() {
    let history = |partial| {
        let call = ClientCall::Search { vector: vec![0.], k: 1 };
        [put(0., 1., SAVED), Operation { call, ..search(2., 0., &[], partial) }]
    };
    assert_eq!(broken(history(true)), None);
    assert_eq!(broken(history(false)), Some(Rule::FullHasAllHits));
}

#[test]
fn an_id_must_not_be_returned_twice() {
    let history = [put(0., 1., SAVED), put(2., 2., SAVED), search(2., 0., &[1., 2.], false)];
    assert_eq!(broken(history), Some(Rule::HitsAreOrdered));
}

#[test]
fn a_reply_must_not_be_missing_repeated_or_late() {
    let faults: [fn(&mut Operation); 3] = [
        |operation| operation.responses.clear(),
        |operation| operation.responses.extend_from_within(..),
        |operation| operation.deadline /= 2,
    ];
    for fault in faults {
        let mut operation = get(0., None);
        fault(&mut operation);
        assert_eq!(broken([operation]), Some(Rule::OneReplyInTime));
    }
}

#[test]
fn a_calm_time_excuses_no_failure() {
    assert_eq!(broken([put(99.5, 1., UNKNOWN)]), None);
    assert_eq!(broken([put(101., 1., UNKNOWN)]), Some(Rule::Available));
    assert_eq!(broken([search(101., 1., &[], true)]), Some(Rule::Available));
}

#[test]
fn a_lost_partition_excuses_only_a_refusal_that_names_it_of_a_write_that_needs_it() {
    let write =
        |needs, outcome| Operation { involves: vec![vec![needs]], ..put(101., 1., outcome) };
    let blames = |partition| WriteOutcome::Refused(Refusal::NoMajority(partition));
    assert_eq!(broken([write(LOST, blames(LOST))]), None);
    let healthy = PartitionId(2);
    for wrong in [write(healthy, blames(LOST)), write(LOST, blames(healthy)), write(LOST, UNKNOWN)]
    {
        assert_eq!(broken([wrong]), Some(Rule::Available));
    }
}

#[test]
fn a_wait_for_notaries_excuses_no_refusal_that_gives_another_reason() {
    let write =
        |needs, outcome| Operation { involves: vec![vec![needs]], ..put(101., 1., outcome) };
    let blames = |partition| WriteOutcome::Refused(Refusal::NoMajority(partition));
    assert_eq!(broken([write(WAITING, blames(WAITING))]), None);
    assert_eq!(broken([write(WAITING, UNKNOWN)]), None);
    let (healthy, overloaded) = (PartitionId(2), WriteOutcome::Refused(Refusal::Overloaded));
    for wrong in
        [write(WAITING, overloaded), write(WAITING, blames(healthy)), write(healthy, UNKNOWN)]
    {
        assert_eq!(broken([wrong]), Some(Rule::Available));
    }
}

/// Seeds 20010104 and 30000611 showed that one limit for a whole queue is too short for some.
#[test]
fn a_queued_write_has_one_turn_from_the_end_of_those_ahead_however_long_its_deadline() {
    let queued =
        |sent_s| Operation { turn: Some(Time::from_millis(500)), ..put(sent_s, 2., SAVED) };
    assert_eq!(broken([put(101., 1., SAVED), queued(101.4)]), None);
    assert_eq!(broken([put(101., 1., SAVED), queued(101.6)]), Some(Rule::Available));
    assert_eq!(broken([get(101., None), queued(101.4)]), Some(Rule::Available));
}

#[test]
fn a_turn_that_ends_within_a_calm_is_judged_although_the_reply_comes_after_it() {
    let is_late = |operation: &Operation, to_s, troubled| {
        let (from, to) = (Time::from_secs(100), Time::from_secs_f32(to_s));
        let calm = vec![Calm { from, to, troubled, ..Calm::default() }];
        let history = History { operations: vec![operation.clone()], calm, ..History::default() };
        super::replies::available(&history).is_err()
    };
    let queued = Operation { turn: Some(Time::from_millis(500)), ..put(101., 1., SAVED) };
    assert!(is_late(&queued, 101.6, vec![]));
    assert!(!is_late(&queued, 101.4, vec![]));
    assert!(!is_late(&queued, 101.6, vec![queued.server]));
    assert!(!is_late(&Operation { stalled: true, ..queued }, 101.6, vec![]));
}

#[test]
fn a_search_must_name_a_lost_home_and_find_what_is_in_a_healthy_one() {
    let search_of = |home, missing_partitions: Vec<_>| {
        let partial = !missing_partitions.is_empty();
        let answer = Answer { partial, missing_partitions, ..Answer::default() };
        let call = ClientCall::Search { vector: vec![1.], k: 10 };
        Operation { involves: vec![vec![home]], ..operation(101., call, Response::Hits(answer)) }
    };
    assert_eq!(broken([search_of(LOST, vec![])]), Some(Rule::Available));
    assert_eq!(broken([put(0., 1., SAVED), search_of(LOST, vec![LOST])]), None);
    let short = search_of(PartitionId(2), vec![LOST]);
    assert_eq!(broken([put(0., 1., SAVED), short]), Some(Rule::SavedIsFound));
}

const OLD: CollectionId = CollectionId(1);
const NEW: CollectionId = CollectionId(2);

/// A request about the second name that takes a second. With no response its outcome is unknown.
fn about_name(sent_s: f32, call: NameCall, response: Option<NameResponse>) -> NameOperation {
    let sent = Time::from_secs_f32(sent_s);
    let response = response.map(|response| (sent + Time::from_secs(1), response));
    NameOperation { server: 0, call, sent, was_closed: false, response }
}

fn create(sent_s: f32, collection: CollectionId) -> NameOperation {
    about_name(sent_s, NameCall::Create, Some(NameResponse::Done(collection)))
}

fn drop_old(sent_s: f32, is_acknowledged: bool) -> NameOperation {
    let response = is_acknowledged.then_some(NameResponse::Done(OLD));
    about_name(sent_s, NameCall::Drop(Some(OLD)), response)
}

fn not_found(sent_s: f32) -> NameOperation {
    about_name(sent_s, NameCall::Lookup, Some(NameResponse::NoSuchCollection))
}

/// Whether the name's rule is broken. [`OLD`] is created at the start, and `served` is a request
/// that it serves.
fn name_is_broken(later: &[NameOperation], served: Option<Operation>) -> bool {
    let operations = Vec::from_iter(served.map(|served| Operation { collection: OLD, ..served }));
    let name_operations = [&[create(0., OLD)], later].concat();
    let history = History { operations, name_operations, ..History::default() };
    let verdict = super::safety(&history, LASTING, Metric::L2);
    verdict.is_err_and(|breach| breach.rule == Rule::NameIsLinearizable)
}

#[test]
fn a_collection_serves_nothing_that_is_sent_after_its_drop_is_acknowledged() {
    let dropped = [drop_old(10., true)];
    assert!(!name_is_broken(&dropped, Some(put(10.5, 1., SAVED))));
    assert!(name_is_broken(&dropped, Some(put(12., 1., SAVED))));
    assert!(name_is_broken(&dropped, Some(get(12., None))));
    assert!(name_is_broken(&dropped, Some(search(12., 0., &[], false))));
    assert!(name_is_broken(&dropped, Some(search(12., 0., &[1.], true))));
    assert!(!name_is_broken(&dropped, Some(search(12., 0., &[], true))));
    assert!(name_is_broken(&[drop_old(10., true), drop_old(10., true)], None));
}

#[test]
fn a_drop_that_ended_unknown_has_taken_effect_once_any_reply_shows_it() {
    let served = || Some(get(20., None));
    assert!(!name_is_broken(&[drop_old(10., false), not_found(19.5)], served()));
    assert!(name_is_broken(&[drop_old(10., false), not_found(15.)], served()));
    assert!(name_is_broken(&[drop_old(10., false), create(15., NEW)], served()));
}

#[test]
fn a_collection_is_missed_only_before_its_create_is_acknowledged_or_once_a_drop_is_sent() {
    assert!(!name_is_broken(&[not_found(0.5)], None));
    assert!(name_is_broken(&[not_found(2.)], None));
    assert!(name_is_broken(&[not_found(2.), drop_old(4., false)], None));
    assert!(!name_is_broken(&[not_found(2.), drop_old(2.5, false)], None));
}

#[test]
fn a_create_that_was_refused_makes_no_collection() {
    let seen = about_name(20., NameCall::Lookup, Some(NameResponse::Done(NEW)));
    let created = |response| about_name(15., NameCall::Create, response);
    assert!(!name_is_broken(&[drop_old(10., true), created(None), seen.clone()], None));
    let refused = created(Some(NameResponse::Refused));
    assert!(name_is_broken(&[drop_old(10., true), refused, seen], None));
}
