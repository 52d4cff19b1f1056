//! Random writes while messages are lost, leaders change, and servers restart from checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use trellis_consensus::RequiredWitnesses;
use trellis_replica::{RequestId, Write, WriteOutcome, WritePathReply};
use trellis_types::{PartitionId, ServerId};

use crate::assert_sound;
use crate::cluster::{Cluster, SERVERS, TIMEOUT};
use crate::lost_partitions::{assert_no_edge_dangles, finalize};

const IDS: u64 = 300;

type Value = Option<Vec<f32>>;

/// The values that an id may hold. It has one write at a time, but a write whose outcome is unknown
/// may take effect at any later time.
#[derive(Default)]
struct Register {
    saved: Value,
    unknown: Vec<Value>,
    writing: Option<(ServerId, RequestId, Value)>,
}

impl Register {
    fn follow(&mut self, cluster: &mut Cluster) -> Option<WriteOutcome> {
        let (via, request, _) = self.writing.as_ref()?;
        let outcome = match cluster.replies.remove(request) {
            Some(Ok(WritePathReply::Written(written))) => written[0].outcome,
            Some(other) => panic!("a write ended in {other:?}"),
            None if cluster.crashed.contains_key(via) => WriteOutcome::Unknown,
            None => return None,
        };
        let (.., value) = self.writing.take()?;
        match outcome {
            WriteOutcome::Saved => self.saved = value,
            WriteOutcome::Unknown => self.unknown.push(value),
            WriteOutcome::Refused(_) => {}
        }
        Some(outcome)
    }

    fn begin(&mut self, cluster: &mut Cluster, id: u64) {
        self.begin_with(cluster, id, 0.7);
    }

    /// `upserts` is the chance that the write is not a delete.
    fn begin_with(&mut self, cluster: &mut Cluster, id: u64, upserts: f64) {
        let value = cluster.rng.random_bool(upserts).then(|| cluster.vector());
        let write = value
            .clone()
            .map_or(Write::Delete { id: id.into() }, |vector| Write::upsert(id.into(), vector));
        let via = cluster.any_server();
        self.writing = Some((via, cluster.begin_write(via, vec![write]), value));
    }
}

fn disturb(cluster: &mut Cluster) {
    let server = cluster.any_server();
    let other = cluster.any_server();
    let partition = PartitionId(cluster.rng.random_range(1..=SERVERS));
    match cluster.rng.random_range(0..400) {
        0 if cluster.crashed.len() < 2 => cluster.crash(server),
        1..8 => cluster.restart(ServerId(partition.0 - 1)),
        8..60 => {
            cluster.servers.get_mut(&server).unwrap().groups.transfer_leadership(partition, other)
        }
        60..90 => cluster.servers.get_mut(&server).unwrap().checkpoint(partition),
        _ => {}
    }
}

fn run(seed: u64) {
    let mut cluster = Cluster::new(seed);
    cluster.loss = 0.02;
    cluster.search_time = Duration::from_millis(100);
    let mut registers: BTreeMap<_, _> = (0..IDS).map(|id| (id, Register::default())).collect();
    let mut saved = 0;
    for _ in 0..3000 {
        for _ in 0..3 {
            let id = cluster.rng.random_range(0..IDS);
            let register = registers.get_mut(&id).unwrap();
            if register.writing.is_none() {
                register.begin(&mut cluster, id);
            }
        }
        disturb(&mut cluster);
        cluster.run_for(Duration::from_millis(10));
        let outcomes = registers.values_mut().filter_map(|register| register.follow(&mut cluster));
        saved += outcomes.filter(|&outcome| outcome == WriteOutcome::Saved).count();
    }
    assert!(saved > 1000, "seed {seed}: only {saved} writes were saved");
    verify(seed, cluster, registers);
}

fn verify(seed: u64, mut cluster: Cluster, mut registers: BTreeMap<u64, Register>) {
    cluster.loss = 0.0;
    (0..SERVERS).for_each(|server| cluster.restart(ServerId(server)));
    cluster.run_for(2 * TIMEOUT);
    let found = cluster.get((0..IDS).collect());
    for (&id, register) in &mut registers {
        register.follow(&mut cluster);
        assert!(register.writing.is_none(), "seed {seed}: a write of {id} got no reply");
        let value = found.iter().find(|found| found.id == id).map(|found| found.vector.clone());
        let possible = value == register.saved || register.unknown.contains(&value);
        assert!(possible, "seed {seed}: id {id} holds {value:?}, not {:?}", register.saved);
    }
    assert_sound(&mut cluster, found.len());
}

#[test]
fn saved_writes_survive_and_refused_ones_never_appear() {
    (0..8).for_each(run);
}

/// Partitions are lost for long enough to be excused, and others are lost before those have caught up.
/// The collection shrinks and grows by turns, so that slabs are packed and their slots used again.
fn run_with_long_outages(seed: u64) {
    let mut cluster = Cluster::new(seed);
    cluster.loss = 0.02;
    cluster.search_time = Duration::from_millis(100);
    let mut registers: BTreeMap<_, _> = (0..IDS).map(|id| (id, Register::default())).collect();
    for outage in 0..4 {
        let (first, up_steps) =
            (cluster.rng.random_range(0..SERVERS), cluster.rng.random_range(20..200));
        let lost = [first, (first + 1) % SERVERS].map(ServerId);
        for step in 0..up_steps + 1400 {
            if step == up_steps {
                (0..SERVERS).for_each(|server| cluster.restart(ServerId(server)));
                lost.into_iter().for_each(|server| cluster.crash(server));
            }
            finalize(&mut cluster);
            let upserts = if (step + 400 * outage) / 800 % 2 == 0 { 0.9 } else { 0.1 };
            for _ in 0..3 {
                let id = cluster.rng.random_range(0..IDS);
                let register = registers.get_mut(&id).unwrap();
                if register.writing.is_none() {
                    register.begin_with(&mut cluster, id, upserts);
                }
            }
            let (server, partition) =
                (cluster.any_server(), cluster.rng.random_range(1..=10 * SERVERS));
            if partition <= SERVERS {
                cluster.servers.get_mut(&server).unwrap().checkpoint(PartitionId(partition));
            }
            cluster.run_for(Duration::from_millis(30));
            registers.values_mut().for_each(|register| _ = register.follow(&mut cluster));
            if step < up_steps + 10 {
                assert_no_edge_dangles(&cluster);
            }
        }
        lost.into_iter().for_each(|server| cluster.restart(server));
    }
    finalize(&mut cluster);
    verify(seed, cluster, registers);
}

#[test]
fn saved_writes_survive_and_no_edge_dangles_after_long_outages_of_partitions() {
    (0..2).for_each(run_with_long_outages);
}

#[test]
fn a_list_of_ids_agrees_with_the_saved_writes_while_messages_are_lost_and_leaders_change() {
    let mut cluster = Cluster::new(0);
    cluster.loss = 0.02;
    let mut registers: BTreeMap<_, _> = (0..IDS).map(|id| (id, Register::default())).collect();
    let mut lists = 0;
    for _ in 0..1000 {
        let id = cluster.rng.random_range(0..IDS / 10);
        let register = registers.get_mut(&id).unwrap();
        register.begin(&mut cluster, id);
        disturb(&mut cluster);
        // No disk here is old, so when two servers are down the first to return need not wait.
        let waived = BTreeSet::from_iter(cluster.crashed.keys().copied());
        for server in cluster.servers.values_mut() {
            let required = RequiredWitnesses { waived: waived.clone(), ..Default::default() };
            server.groups.require_witnesses(required);
        }
        while register.follow(&mut cluster).is_none() {
            cluster.step();
        }
        let Some(listed) = cluster.list() else { continue };
        lists += 1;
        for (id, Register { saved, unknown, .. }) in &registers {
            let mut possible = unknown.iter().chain([saved]);
            assert!(possible.any(|value| value.is_some() == listed.contains(id)), "id {id}");
        }
    }
    assert!(lists > 500, "only {lists} lists were answered");
}

/// An insert takes four messages between servers. One that had to be sent again would take 70 ms
/// more at least.
#[test]
fn batches_that_overtake_each_other_need_not_be_sent_again() {
    let mut cluster = Cluster::new(1);
    cluster.write_delay = Duration::from_millis(8);
    let begin = |id: u64| {
        cluster.step();
        let (via, vector) = (cluster.any_server(), cluster.vector());
        let writes = vec![Write::upsert(id.into(), vector)];
        cluster.begin_write_within(via, writes, Duration::from_millis(100))
    };
    let requests = Vec::from_iter((0..1000).map(begin));
    let is_saved = |&request: &RequestId| match cluster.wait(request) {
        Ok(WritePathReply::Written(written)) => written[0].outcome == WriteOutcome::Saved,
        other => panic!("a write ended in {other:?}"),
    };
    assert_eq!(requests.into_iter().filter(is_saved).count(), 1000);
    assert_sound(&mut cluster, 1000);
}
