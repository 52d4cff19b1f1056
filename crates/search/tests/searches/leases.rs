//! Searches whose leases must be confirmed, while grantors are frozen, down or restarted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trellis_import::{BuildOptions, build_in_process};
use trellis_search::EngineRequest;
use trellis_standin::DIM;
use trellis_types::{
    ClockReading, Grantors, LayoutVersion, Metric, Moment, Phase, Quorum, Schema, ServerId,
};

use crate::rig::{COLLECTION, Rig, request};
use crate::{
    BASE, BUILT, QUERIES, ROWS, SCHEMA, home_partition, ids, insert, queries, recall, rig_of,
};

const DEADLINE: Duration = Duration::from_millis(50);

fn rig_with_grants(at: Moment) -> Rig {
    with_grants(rig_of(&BUILT), at)
}

/// Each replica has a grant from each of the others, which ends at `at` in their boot 0.
fn with_grants(rig: Rig, at: Moment) -> Rig {
    for (&me, view) in &rig.views {
        for (&partition, replica) in &view.collections[&COLLECTION].local {
            let others = rig.layout.servers_of(partition).iter().filter(|&&other| other != me);
            let ends = others.map(|&server| ClockReading { server, boot: 0, at }).collect();
            replica.set_grantors(Arc::new(Grantors(vec![Quorum { needed: 1, ends }])));
        }
    }
    rig
}

fn assert_searches_are_full(rig: &mut Rig, via: ServerId) {
    let answers = queries().map(|query| rig.search_via(via, request(query, 10)).unwrap());
    let answers = Vec::from_iter(answers);
    assert!(answers.iter().all(|answer| !answer.partial));
    assert!(recall(&answers, 10) >= 0.95);
}

/// How many probes the queries take while views are in `phase` of generation 1.
fn probes_in(phase: Phase) -> usize {
    let [with, without] = [rig_with_grants(Moment::NEVER), rig_of(&BUILT)].map(|mut rig| {
        for view in rig.views.values_mut() {
            let collection = view.collections.get_mut(&COLLECTION).unwrap();
            collection.layout.version = LayoutVersion { generation: 1, phase };
        }
        assert_searches_are_full(&mut rig, ServerId(1));
        rig.messages_sent
    });
    (with - without) / 2
}

#[test]
fn a_change_of_cells_costs_no_probes() {
    let phases = [Phase::Preparing, Phase::Announced, Phase::Switched];
    assert_eq!(phases.map(probes_in), [probes_in(Phase::Stable); 3]);
}

#[test]
fn searches_stay_full_while_a_grantor_is_frozen_or_has_restarted() {
    for grantor in [2, 5].map(ServerId) {
        let mut rig = rig_with_grants(Moment::NEVER);
        rig.frozen.insert(grantor);
        assert_searches_are_full(&mut rig, ServerId(1));

        rig.frozen.clear();
        rig.now += Duration::from_secs(2);
        rig.views.get_mut(&grantor).unwrap().boot_id = 1;
        assert_searches_are_full(&mut rig, ServerId(1));
    }
}

#[test]
fn a_walk_that_runs_out_of_time_has_its_hits_confirmed_though_a_grantor_is_frozen() {
    for (query, slice_ms) in queries().take(12).zip([2, 6, 14].into_iter().cycle()) {
        let layout = rig_of(&BUILT).layout;
        let via = layout.first_server(query, |_| Some(0.0)).expect("a server");
        for frozen in (1..=8).map(ServerId).filter(|&server| server != via) {
            let mut rig = rig_with_grants(Moment::NEVER);
            rig.slice_time = Duration::from_millis(slice_ms);
            rig.frozen.insert(frozen);
            let widest = EngineRequest { beam: Some(10_000), ..request(query, 10) };
            let answer = rig.search_via(via, widest);
            let has_hits = answer.as_ref().is_ok_and(|answer| answer.hits.len() == 10);
            assert!(has_hits, "{answer:?} with {frozen} frozen and slices of {slice_ms} ms");
            assert!(rig.now - Moment::ZERO < DEADLINE);
        }
    }
}

#[test]
fn a_partition_whose_last_replica_has_no_grantor_is_named_and_the_rest_is_searched() {
    for query in queries().take(8) {
        let mut rig = rig_with_grants(Moment::NEVER);
        let home = home_partition(&rig, query);
        let servers = rig.layout.servers_of(home).to_vec();
        let (last, down) = (servers[0], BTreeSet::from_iter(servers[1..].iter().copied()));
        for view in rig.views.values_mut() {
            view.loads.retain(|server, _| !down.contains(server));
        }
        rig.frozen = down;
        let answer = rig.search_via(last, request(query, 10)).unwrap();
        assert!(answer.partial && answer.hits.len() == 10, "{answer:?}");
        assert!(answer.missing_partitions.contains(&home), "{answer:?}");
    }
}

#[test]
fn a_grantor_whose_clock_has_begun_again_confirms_no_grant_of_its_earlier_boot() {
    let vector = &QUERIES[..DIM];
    for boot_id in [0, 1] {
        let mut rig = rig_with_grants(Moment::ZERO + Duration::from_secs(1));
        insert(&rig, ROWS, 1, vector);
        rig.views.values_mut().for_each(|view| view.boot_id = boot_id);
        let answer = rig.search(request(vector, 1));
        assert_eq!(answer.is_ok_and(|answer| ids(&answer) == [ROWS]), boot_id == 0);
    }
}

#[test]
fn no_list_of_long_vectors_is_used_after_its_lease_has_ended_by_the_other_clocks() {
    let schema = Schema { metric: Metric::Dot, ..SCHEMA };
    let (ids, rows) = (Vec::from_iter(0..2000), &BASE[..2000 * DIM]);
    let built = build_in_process(&BuildOptions::new(schema, 8), &ids, rows).unwrap();
    let indexes = Vec::from_iter(built.partitions.iter().map(|built| built.index().unwrap()));
    for at in [Moment::NEVER, Moment::ZERO] {
        let mut rig = with_grants(Rig::new(schema, &built.plan, &indexes), Moment::NEVER);
        let ends =
            Arc::from_iter(rig.views.keys().map(|&server| ClockReading { server, boot: 0, at }));
        for view in rig.views.values_mut().flat_map(|view| view.collections.values_mut()) {
            let remote =
                view.layout.partitions.iter().filter(|it| !view.local.contains_key(&it.id));
            view.list_ends = remote.map(|it| (it.id, Arc::clone(&ends))).collect();
        }
        let answer = rig.search(request(&QUERIES[..DIM], 10));
        assert_eq!(answer.is_ok_and(|answer| !answer.partial), at == Moment::NEVER);
    }
}

#[test]
fn a_host_that_reads_replicas_itself_learns_whether_their_leases_were_good() {
    for (ends_at, is_good) in [(Moment::NEVER, true), (Moment::ZERO, false)] {
        let (mut rig, me) = (rig_with_grants(ends_at), ServerId(1));
        let replicas = rig.views[&me].collections[&COLLECTION].local.values();
        let leases = replicas.map(|replica| replica.inline_grantors()).collect();
        let engine = rig.engines.get_mut(&me).unwrap();
        let ticket = engine.confirm_leases(&rig.views[&me], COLLECTION, leases, rig.now);
        rig.fire_timers();
        assert_eq!(rig.finish(me, ticket).is_ok(), is_good);
        assert!(rig.messages_sent > 0);
    }
}
