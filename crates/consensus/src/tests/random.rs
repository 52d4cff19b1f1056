//! Random faults under load, with the checks of `cluster` after every event.
//!
//! `TRELLIS_SEEDS=0..5000` runs more seeds than the default.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::RngExt;
use rand::seq::SliceRandom;
use trellis_types::{PartitionId, ServerId};

use super::cluster::{Cluster, SYNC, ms};
use super::host::Disk;
use crate::wire::{GroupMessage, Packet};
use crate::{GroupId, Urgency};

pub(super) const SERVERS: usize = 5;
pub(super) const GROUPS: [GroupId; 2] = [PartitionId(0), PartitionId(1)];

pub(super) struct Trial {
    pub(super) cluster: Cluster,
    pub(super) placement: BTreeMap<GroupId, Vec<usize>>,
    /// Whether every server that does not vote in a group is to be a read replica of it.
    pub(super) has_read_replicas: bool,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new(SERVERS, seed);
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2]), (GROUPS[1], vec![3, 2, 1])]);
        placement.iter().for_each(|(&group, servers)| cluster.create(group, servers));
        for server in 0..SERVERS {
            cluster.servers[server].clock_rate = cluster.rng.random_range(96..=104);
        }
        Self { cluster, placement, has_read_replicas: false }
    }

    fn read_replicas(&self) -> Vec<usize> {
        (0..SERVERS).filter(|_| self.has_read_replicas).collect()
    }

    pub(super) fn load(&mut self, steps: u32) {
        let read_replicas = self.read_replicas();
        let cluster = &mut self.cluster;
        for _ in 0..steps {
            for (&group, servers) in &self.placement {
                cluster.set_roles(group, servers, &read_replicas);
                for leader in cluster.leaders(group) {
                    // The proposal or read may be refused, which is a valid outcome here.
                    match cluster.rng.random_range(0..4) {
                        0 => cluster.read(leader, group),
                        1 => drop(cluster.propose(leader, group, Urgency::Lazy)),
                        _ => drop(cluster.propose(leader, group, Urgency::Prompt)),
                    }
                }
            }
            let pause = ms(cluster.rng.random_range(0..40));
            cluster.run_for(pause);
        }
    }

    fn running(&self) -> Vec<usize> {
        (0..SERVERS).filter(|&server| self.cluster.is_running(server)).collect()
    }

    /// Whether some replica is in a joint configuration.
    fn is_swapping(&self) -> bool {
        let is_joint =
            |server| self.cluster.groups(server).voter_sets().any(|(.., sets)| sets.len() > 1);
        self.running().into_iter().any(is_joint)
    }

    /// Moves every group to three random servers, and returns once one is in a joint configuration.
    /// It gives up after a while, since the groups may be there already.
    fn begin_swap(&mut self) {
        for servers in self.placement.values_mut() {
            *servers = Vec::from_iter(0..SERVERS);
            servers.shuffle(&mut self.cluster.rng);
            servers.truncate(3);
        }
        for _ in 0..100 {
            if !self.is_swapping() {
                self.load(1);
            }
        }
    }

    /// Asks every replica to close the group, and returns whether one says that it has.
    fn close(&mut self, group: GroupId) -> bool {
        let running = self.running();
        running.into_iter().any(|server| self.cluster.act(server, |p| p.groups.close(group)))
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let [server, other] = [(); 2].map(|()| cluster.rng.random_range(0..SERVERS));
        let group = GROUPS[cluster.rng.random_range(0..GROUPS.len())];
        let span = ms(cluster.rng.random_range(0..3000));
        match cluster.rng.random_range(0..14) {
            0 => cluster.kill(server),
            1 => {
                if cluster.is_running(server) && cluster.rng.random() {
                    cluster.act(server, |process| process.groups.leave());
                }
                cluster.kill(server);
                cluster.start(server);
            }
            2 if cluster.rng.random_bool(0.3) => (0..SERVERS).for_each(|s| cluster.kill(s)),
            3 => cluster.freeze(server, span),
            4 => cluster.isolate(server),
            5 => drop(cluster.cuts.insert((server, other))),
            6 => cluster.mishaps = cluster.rng.random_range(0.0..0.2),
            7 => cluster.servers[server].sync_time = span / 4,
            8 if cluster.is_running(server) => cluster.act(server, |process| {
                process.groups.transfer_leadership(group, ServerId(other as u32));
            }),
            9 | 10 => {
                let mut servers = Vec::from_iter(0..SERVERS);
                servers.shuffle(&mut cluster.rng);
                servers.truncate(cluster.rng.random_range(1..=4));
                self.placement.insert(group, servers);
            }
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        let cluster = &mut self.cluster;
        cluster.cuts.clear();
        cluster.mishaps = 0.0;
        for server in 0..cluster.servers.len() {
            cluster.servers[server].sync_time = SYNC;
            if cluster.servers[server].process.is_none() {
                cluster.start(server);
            }
        }
    }

    /// Heals everything, and waits until each group is whole, in its place, and takes writes.
    pub(super) fn recover(&mut self) {
        self.heal();
        let read_replicas = self.read_replicas();
        for (&group, servers) in &self.placement {
            self.cluster.wait_until("the group is whole", |c| {
                c.set_roles(group, servers, &read_replicas);
                let in_place = |leader: usize| {
                    let replicas = c.groups(leader).status(group).unwrap().replicas;
                    // An outgoing voter looks like a read replica, but its set still needs a majority.
                    let mut sets = c.groups(leader).voter_sets();
                    sets.all(|(id, .., sets)| id != group || sets.len() == 1)
                        && replicas.len() == servers.len().max(read_replicas.len())
                        && replicas.iter().filter(|r| r.voter).count() == servers.len()
                };
                c.leaders(group).into_iter().any(in_place)
                    && servers
                        .iter()
                        .chain(&read_replicas)
                        .all(|&server| c.answers_for(server, group))
            });
            self.cluster.try_write(group, ms(10_000)).expect("the group takes writes");
        }
    }

    /// Swaps a disk for an empty or an old one, at a time when that loses only a minority.
    fn lose_a_disk(&mut self) {
        let server = self.cluster.rng.random_range(0..SERVERS);
        let old = self.cluster.servers[server].disk.clone();
        self.placement.values_mut().for_each(|servers| {
            *servers = vec![server, (server + 1) % SERVERS, (server + 2) % SERVERS]
        });
        self.recover();
        self.load(10);
        let disk = if self.cluster.rng.random() { old } else { Disk::new() };
        self.cluster.restart_with(server, disk);
    }
}

/// One server's volume goes back to any earlier moment, while any of the others are down or cut off,
/// and they return in any order.
fn roll_back_amid_faults(trial: &mut Trial) {
    let size = trial.cluster.servers.len();
    let victim = trial.cluster.rng.random_range(0..size);
    let mut snapshots = Vec::new();
    let rolls_back_at = trial.cluster.rng.random_range(3..12);
    for step in 0..rolls_back_at + 6 {
        let cluster = &mut trial.cluster;
        snapshots.push(cluster.servers[victim].disk.clone());
        if step == rolls_back_at {
            let old = snapshots.swap_remove(cluster.rng.random_range(0..snapshots.len()));
            cluster.restart_with(victim, old);
        }
        // Changes come together, so that one server leaves just as another returns.
        let is_upheaval = step == rolls_back_at || cluster.rng.random_bool(0.3);
        cluster.cuts.clear();
        if cluster.rng.random_bool(0.3) {
            let peer = cluster.rng.random_range(0..size);
            cluster.cuts.extend([(victim, peer), (peer, victim)]);
        }
        if step > rolls_back_at && cluster.rng.random_bool(0.3) {
            cluster.kill(victim);
            cluster.start(victim);
        }
        for server in 0..size {
            match cluster.rng.random_range(0..if is_upheaval { 6 } else { 14 }) {
                0 if server != victim => cluster.hang_up(server),
                1 if server != victim => cluster.kill(server),
                2 => cluster.isolate(server),
                3..9 if !cluster.is_running(server) => cluster.start(server),
                _ => {}
            }
        }
        if cluster.rng.random_bool(0.3) {
            let mut servers = Vec::from_iter(0..size);
            servers.shuffle(&mut cluster.rng);
            servers.truncate(3);
            trial.placement.insert(GROUPS[cluster.rng.random_range(0..GROUPS.len())], servers);
        }
        let steps = [3, 15, 100, 100, 200, 600][cluster.rng.random_range(0..6)];
        trial.load(steps);
    }
    trial.recover();
}

#[test]
fn a_volume_that_is_rolled_back_amid_random_faults_never_loses_a_write() {
    let incarnations = |cluster: &Cluster| {
        BTreeSet::from_iter((0..cluster.servers.len()).map(|s| cluster.groups(s).incarnation()))
    };
    let mut found_out = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::new(3 + seed as usize % 4, seed);
        let last = Vec::from_iter((0..cluster.servers.len()).rev().take(3));
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2]), (GROUPS[1], last)]);
        placement.iter().for_each(|(&group, servers)| cluster.create(group, servers));
        let mut trial = Trial { cluster, placement, has_read_replicas: false };
        for _ in 0..2 {
            trial.recover();
            let before = incarnations(&trial.cluster);
            roll_back_amid_faults(&mut trial);
            let renewed = incarnations(&trial.cluster).difference(&before).count();
            assert!(renewed <= 1, "a current disk was taken for an old one");
            found_out += renewed;
        }
    }
    assert!(found_out > 0, "the trial did too little");
}

/// `has_read_replicas` is asked before each fault.
fn run(seed: u64, has_read_replicas: impl Fn(&mut Cluster) -> bool) -> Cluster {
    let mut trial = Trial::new(seed);
    for _ in 0..3 {
        for _ in 0..20 {
            trial.has_read_replicas = has_read_replicas(&mut trial.cluster);
            trial.inject_fault();
            let steps = trial.cluster.rng.random_range(0..60);
            trial.load(steps);
        }
        trial.recover();
        trial.lose_a_disk();
        trial.load(20);
        trial.recover();
    }
    trial.cluster
}

pub(super) fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("TRELLIS_SEEDS") else { return 0..40 };
    let (start, end) = range.split_once("..").expect("a range such as 0..100");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_never_lose_a_write_or_allow_a_stale_answer() {
    for seed in seeds() {
        println!("seed {seed}");
        let counts = run(seed, |_| false).counts;
        assert!(counts.reads > 0 && counts.snapshots > 0, "the trial did too little");
    }
}

#[test]
fn random_faults_allow_no_stale_answer_while_read_replicas_come_and_go() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        run(seed, |cluster| cluster.rng.random_bool(0.8));
    }
}

/// A joint configuration lasts about one tick, so faults at random times seldom begin in one.
#[test]
fn faults_in_the_middle_of_a_swap_never_lose_a_write_or_allow_a_stale_answer() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        let mut swaps_struck = 0;
        for _ in 0..12 {
            trial.has_read_replicas = trial.cluster.rng.random();
            trial.recover();
            trial.begin_swap();
            swaps_struck += usize::from(trial.is_swapping());
            (0..4).for_each(|_| trial.inject_fault());
            trial.load(80);
        }
        trial.recover();
        assert!(swaps_struck >= 6, "the trial did too little");
    }
}

/// Both sets of voters have three, so one disk is a minority of each.
#[test]
fn a_disk_that_is_lost_in_the_middle_of_a_swap_never_loses_a_write() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        let mut swaps_struck = 0;
        for _ in 0..12 {
            trial.has_read_replicas = trial.cluster.rng.random();
            trial.recover();
            let server = trial.cluster.rng.random_range(0..SERVERS);
            let old = trial.cluster.servers[server].disk.clone();
            trial.load(10);
            trial.begin_swap();
            swaps_struck += usize::from(trial.is_swapping());
            let disk = if trial.cluster.rng.random() { old } else { Disk::new() };
            trial.cluster.restart_with(server, disk);
            trial.load(80);
        }
        trial.recover();
        assert!(swaps_struck >= 6, "the trial did too little");
    }
}

#[test]
fn no_replica_answers_once_a_group_has_been_closed_amid_swaps_and_faults() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        trial.has_read_replicas = trial.cluster.rng.random();
        trial.recover();
        trial.begin_swap();
        let mut is_closed = false;
        for step in 0..600 {
            match step {
                400 => trial.heal(),
                ..400 if step % 40 < 2 => trial.inject_fault(),
                _ => {}
            }
            is_closed |= trial.close(GROUPS[0]);
            let mut answering = (0..SERVERS).filter(|&s| trial.cluster.answers_for(s, GROUPS[0]));
            assert!(!is_closed || answering.next().is_none());
            trial.load(1);
        }
        assert!(is_closed);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let outcome =
        |cluster: Cluster| (cluster.now, cluster.counts.packets, cluster.servers[0].disk.clone());
    assert!(outcome(run(7, |_| false)) == outcome(run(7, |_| false)));
}

/// Like `roll_back_amid_faults`, but the volume is swapped again and again, also for a state that an
/// earlier swap abandoned or that is of an earlier incarnation, while packets are lost and late.
#[test]
fn a_volume_that_goes_back_and_forth_amid_random_faults_never_loses_a_write() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        let size = [3, 4, 5, 3, 9][seed as usize % 5];
        let mut cluster = Cluster::new(size, seed);
        let last = Vec::from_iter((0..size).rev().take(3));
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2]), (GROUPS[1], last)]);
        placement.iter().for_each(|(&group, servers)| cluster.create(group, servers));
        let mut trial = Trial { cluster, placement, has_read_replicas: false };
        trial.recover();
        let others = |c: &Cluster| {
            Vec::from_iter((0..size).filter(|&s| s != 2).map(|s| c.groups(s).incarnation()))
        };
        let (before, mut snapshots) = (others(&trial.cluster), Vec::new());
        for _ in 0..25 {
            let cluster = &mut trial.cluster;
            snapshots.push(cluster.servers[2].disk.clone());
            if cluster.rng.random_bool(0.3) {
                let back = cluster.rng.random_range(0..snapshots.len().min(5));
                cluster.restart_with(2, snapshots[snapshots.len() - 1 - back].clone());
            }
            cluster.cuts.clear();
            cluster.mishaps = [0.0, 0.0, 0.1][cluster.rng.random_range(0..3)];
            for server in 0..size {
                match cluster.rng.random_range(0..3 * size + 2) {
                    0 => cluster.hang_up(server),
                    1 | 2 => cluster.isolate(server),
                    _ if !cluster.is_running(server) && cluster.rng.random() => {
                        cluster.start(server)
                    }
                    _ => {}
                }
            }
            if cluster.rng.random_bool(0.2) {
                let mut servers = Vec::from_iter(0..size);
                servers.shuffle(&mut cluster.rng);
                servers.truncate(3);
                trial.placement.insert(GROUPS[cluster.rng.random_range(0..GROUPS.len())], servers);
            }
            let steps = [3, 15, 60, 100, 200][cluster.rng.random_range(0..5)];
            trial.load(steps);
        }
        trial.recover();
        assert_eq!(others(&trial.cluster), before, "a current disk was taken for an old one");
    }
}

/// A server is cut off, and then works with one partner or none, while links are cut and packets
/// are lost or late. Then its volume goes back, and one of its partners dies.
#[test]
fn a_volume_that_is_rolled_back_after_a_long_absence_never_loses_a_write() {
    let mut went_on = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let size = 4 + seed as usize % 3;
        let mut cluster = Cluster::new(size, seed);
        let last = Vec::from_iter((0..size).rev().take(3));
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2]), (GROUPS[1], last)]);
        placement.iter().for_each(|(&group, servers)| cluster.create(group, servers));
        let mut trial = Trial { cluster, placement, has_read_replicas: false };
        for _ in 0..3 {
            trial.recover();
            let partner = trial.cluster.rng.random_range(0..2);
            let mut snapshots = Vec::new();
            for step in 0..trial.cluster.rng.random_range(2..7) {
                let cluster = &mut trial.cluster;
                snapshots.push(cluster.servers[2].disk.clone());
                cluster.mishaps = [0.0, 0.0, 0.1][cluster.rng.random_range(0..3)];
                let other = cluster.rng.random_range(0..size);
                match cluster.rng.random_range(0..6) {
                    0 | 1 if step % 2 == 0 => cluster.cuts.clear(),
                    2 if other != partner => {
                        cluster.hang_up(other);
                        cluster.start(other);
                    }
                    _ => {}
                }
                if step % 3 == 0 {
                    cluster.isolate(2);
                } else {
                    // The two are left more and more to themselves.
                    cluster.cuts.retain(|&link| link != (2, partner) && link != (partner, 2));
                    for other in (0..size).filter(|&other| other != partner) {
                        if other != 2 && cluster.rng.random_bool(0.6) {
                            cluster.cuts.extend([(partner, other), (other, partner)]);
                        }
                    }
                }
                let steps = [15, 60, 100][cluster.rng.random_range(0..3)];
                trial.load(steps);
            }
            let cluster = &mut trial.cluster;
            let old = snapshots.swap_remove(cluster.rng.random_range(0..snapshots.len()));
            let incarnation = cluster.groups(2).incarnation();
            cluster.hang_up(partner);
            cluster.restart_with(2, old);
            cluster.cuts.clear();
            trial.load(200);
            let groups = trial.cluster.groups(2);
            went_on += usize::from(groups.is_admitted() && groups.incarnation() == incarnation);
        }
        trial.recover();
    }
    println!("{went_on} went on without the partner");
    assert!(went_on > 0, "the trial did too little");
}

/// A leader only seems dead. Links fail one way, the volume goes back once or twice,
/// and then the sleeper wakes to some of its peers, and to what the volume's earlier boots had sent it.
#[test]
fn a_paused_leader_wakes_to_late_packets_and_never_forks_the_log() {
    let mut went_on = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let size = 4 + seed as usize % 3;
        let mut cluster = Cluster::new(size, seed);
        cluster.create(GROUPS[0], &[0, 1, 2]);
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2])]);
        let mut trial = Trial { cluster, placement, has_read_replicas: false };
        for _ in 0..3 {
            trial.recover();
            let sleeper = trial.cluster.leaders(GROUPS[0])[0] % 2;
            let mut snapshots = vec![trial.cluster.servers[2].disk.clone()];
            trial.cluster.isolate(2);
            trial.load(150);
            trial.cluster.wiretap = Some(Vec::new());
            trial.cluster.isolate(sleeper);
            trial.cluster.cuts.remove(&(sleeper, 2));
            for _ in 0..trial.cluster.rng.random_range(1..4) {
                let cluster = &mut trial.cluster;
                snapshots.push(cluster.servers[2].disk.clone());
                let other = cluster.rng.random_range(0..size);
                let links = [(2, sleeper), (sleeper, other), (other, sleeper), (other, 2)];
                cluster.cuts.retain(|link| !links.contains(link) || cluster.rng.random_bool(0.7));
                let steps = [3, 8, 30][cluster.rng.random_range(0..3)];
                trial.load(steps);
            }
            let mut late = trial.cluster.wiretap.take().unwrap();
            late.retain(|&(from, to, _)| from == sleeper || to == sleeper);
            trial.cluster.freeze(sleeper, ms(8000));
            for round in 0..trial.cluster.rng.random_range(1..3) {
                let cluster = &mut trial.cluster;
                snapshots.push(cluster.servers[2].disk.clone());
                let old = snapshots[cluster.rng.random_range(0..snapshots.len())].clone();
                cluster.cuts.clear();
                cluster.isolate(sleeper);
                cluster.restart_with(2, old);
                let is_notary =
                    cluster.groups(2).awaited_witnesses().contains(&ServerId(sleeper as u32));
                let incarnation = cluster.groups(2).incarnation();
                trial.load(130);
                let groups = trial.cluster.groups(2);
                let goes_on = groups.is_admitted() && groups.incarnation() == incarnation;
                went_on += usize::from(round == 0 && is_notary && goes_on);
            }
            trial.cluster.wait_until("it wakes", |c| c.is_running(sleeper));
            for _ in 0..20 {
                let cluster = &mut trial.cluster;
                let cuts = std::mem::take(&mut cluster.cuts);
                for (from, to, bytes) in &late {
                    if *from != 1 - sleeper && cluster.rng.random_bool(0.3) {
                        cluster.transmit(*from, *to, bytes.clone());
                    }
                }
                cluster.cuts = cuts;
                let other = cluster.rng.random_range(2..size);
                cluster.cuts.retain(|&link| link != (sleeper, other) && link != (other, sleeper));
                trial.load(1);
            }
        }
        trial.recover();
    }
    println!("{went_on} went on without the partner");
    assert!(went_on > 0, "the trial did too little");
}

/// The other trials end with every voter up, when a commit needs no notary.
#[test]
fn groups_go_on_committing_when_a_server_or_its_disk_stops_for_good_amid_swaps_and_late_packets() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        trial.has_read_replicas = trial.cluster.rng.random();
        trial.recover();
        trial.load(50);
        trial.cluster.mishaps = trial.cluster.rng.random_range(0.0..0.1);
        for server in 0..SERVERS {
            trial.cluster.servers[server].sync_time = ms(trial.cluster.rng.random_range(1..40));
        }
        if seed % 4 > 0 {
            trial.begin_swap();
        }
        let steps = trial.cluster.rng.random_range(0..10);
        trial.load(steps);
        let victim = trial.cluster.rng.random_range(0..SERVERS);
        match seed % 3 {
            0 => trial.cluster.kill(victim),
            1 => trial.cluster.servers[victim].sync_time = ms(1_000_000),
            _ => trial.cluster.cuts.extend((0..SERVERS).map(|from| (from, victim))),
        }
        trial.load(50);
        trial.cluster.mishaps = 0.0;
        for group in GROUPS {
            trial.cluster.try_write(group, ms(10_000)).expect("the group takes writes");
        }
    }
}

/// A nearly full disk counts as slow, so the followers may not turn against a leader whose disk stops.
#[test]
fn groups_go_on_committing_when_a_disk_stops_amid_swaps_beside_nearly_full_ones() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        trial.has_read_replicas = trial.cluster.rng.random();
        trial.recover();
        for server in 0..SERVERS {
            let is_full = trial.cluster.rng.random();
            trial.cluster.act(server, |process| process.groups.set_disk_full(is_full));
            trial.cluster.servers[server].sync_time = ms(trial.cluster.rng.random_range(1..40));
        }
        trial.load(100);
        trial.begin_swap();
        let steps = trial.cluster.rng.random_range(0..5);
        trial.load(steps);
        let victim = trial.cluster.leaders(GROUPS[0]).first().copied().unwrap_or(0);
        trial.cluster.servers[victim].sync_time = ms(1_000_000);
        trial.load(50);
        for group in GROUPS {
            trial.cluster.try_write(group, ms(10_000)).expect("the group takes writes");
        }
    }
}

/// Servers turn slow and recover, so that grants are recalled and given anew. Then one is sent copies
/// of earlier packets, or has its own repeated, and is cut off with whatever lease that left it.
#[test]
fn recalled_grants_allow_no_stale_answer_amid_late_packets_and_restarts() {
    let has_release = |bytes: &[u8]| {
        let Packet { envelopes, .. } = postcard::from_bytes(bytes).unwrap();
        envelopes.iter().any(|envelope| matches!(envelope.message, GroupMessage::Release(_)))
    };
    let mut releases = 0;
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        for _ in 0..12 {
            trial.has_read_replicas = trial.cluster.rng.random();
            trial.recover();
            let victim = trial.cluster.rng.random_range(0..SERVERS);
            trial.cluster.wiretap = Some(Vec::new());
            for phase in 0..trial.cluster.rng.random_range(1..6) {
                let delay = if phase % 2 == 0 { trial.cluster.rng.random_range(20..80) } else { 0 };
                trial.cluster.servers[victim].link_delay = ms(delay);
                if trial.cluster.rng.random_bool(0.2) {
                    trial.inject_fault();
                }
                let steps = trial.cluster.rng.random_range(10..70);
                trial.load(steps);
            }
            let cluster = &mut trial.cluster;
            cluster.servers[victim].link_delay = ms(0);
            let mut late = cluster.wiretap.take().unwrap();
            releases += late.iter().filter(|(.., bytes)| has_release(bytes)).count();
            let is_outward: bool = cluster.rng.random();
            late.retain(|&(from, to, _)| victim == if is_outward { from } else { to });
            late.retain(|(.., bytes)| has_release(bytes) || cluster.rng.random_bool(0.1));
            if cluster.rng.random() {
                late.shuffle(&mut cluster.rng);
            }
            late.into_iter().for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
            cluster.isolate(victim);
            trial.load(70);
        }
        trial.recover();
    }
    println!("{releases} releases");
    assert!(releases > 0, "the trial did too little");
}
