//! Servers that die, freeze, slow down or are cut off.

use std::time::Duration;

use rand::RngExt;
use trellis_types::timing::{LEASE, STAGGER_TICKS, TICK, ticks};
use trellis_types::{PartitionId, ServerId};

use super::cluster::{Cluster, DELAY, GROUP, SYNC, ms};
use crate::Urgency;

const GRACE: Duration = ms(2000);

const FAULTS: [fn(&mut Cluster, usize); 6] = [
    Cluster::kill,
    Cluster::isolate,
    |cluster, server| cluster.freeze(server, ms(60_000)),
    |cluster, server| cluster.servers[server].sync_time = ms(60_000),
    |cluster, deaf| cluster.cuts.extend((0..3).map(|from| (from, deaf))),
    |cluster, mute| cluster.cuts.extend((0..3).map(|to| (mute, to))),
];

#[test]
fn writes_resume_within_the_grace_period_whoever_fails_and_however() {
    for (kind, fault) in FAULTS.into_iter().enumerate() {
        for (victim, phase_ms) in (0..3).flat_map(|victim| [0, 30, 60, 90].map(|ms| (victim, ms))) {
            let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
            cluster.run_for(ms(1000 + phase_ms));
            fault(&mut cluster, victim);
            let stall = cluster.write();
            println!("fault {kind} on server {victim} stalled writes for {stall:?}");
            assert!(stall < GRACE);
        }
    }
}

#[test]
fn writes_resume_within_the_grace_period_if_a_successor_fails_at_any_point_of_its_election() {
    for (kind, fault) in FAULTS.into_iter().enumerate() {
        for step in 0..60 {
            let mut cluster = Cluster::new(3, step).and_group(&[0, 1, 2]);
            cluster.run_for(ms(1000 + 7 * step));
            cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(2)));
            cluster.run_for((SYNC + DELAY) * step as u32 / 15);
            fault(&mut cluster, 2);
            let stall = cluster.write();
            assert!(stall < GRACE, "fault {kind} at step {step} stalled writes for {stall:?}");
        }
    }
}

#[test]
fn a_server_that_was_paused_with_its_clock_stops_answering_once_it_hears_a_peer() {
    for (victim, pause) in (0..3).flat_map(|victim| [1500, 60_000].map(|pause| (victim, ms(pause))))
    {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(1000));
        let wakes_at = cluster.now + pause;
        cluster.isolate(victim);
        cluster.freeze(victim, pause + Duration::from_nanos(1));
        cluster.write();
        cluster.run_for(wakes_at - cluster.now);
        (cluster.servers[victim].clock_lag, cluster.servers[victim].is_misled) = (pause, true);
        assert!(cluster.answers(victim));

        // It is not heard, so it cannot catch up.
        cluster.cuts.retain(|&(from, _)| from == victim);
        cluster.run_for(ms(110));
        cluster.servers[victim].is_misled = false;
        cluster.keep("it answers nothing", ms(2000), |c| !c.answers(victim));
        cluster.cuts.clear();
        cluster.wait_until("it answers again", |c| c.answers(victim));
    }
}

#[test]
fn a_lease_that_is_in_doubt_is_renewed_in_one_round_trip() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    for server in (0..3).cycle().take(10) {
        cluster.run_for(ms(230));
        let asked = cluster.now;
        cluster.act(server, |process| process.groups.renew_leases());
        cluster.run_for(2 * DELAY);
        let process = cluster.servers[server].process.as_ref().unwrap();
        assert!(process.replicas[&GROUP].lease_until + ms(1) > asked + LEASE);
    }
}

#[test]
fn a_slow_server_is_done_without_until_it_is_quick_again() {
    // The delay of its links, and the time of a sync.
    for slowness in [(ms(25), SYNC), (ms(150), SYNC), (ms(500), SYNC), (ms(0), ms(250))] {
        for victim in 0..3 {
            let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
            cluster.run_for(ms(1000));
            (cluster.servers[victim].link_delay, cluster.servers[victim].sync_time) = slowness;
            cluster.keep("the others answer", GRACE, |c| {
                for leader in c.leaders(GROUP) {
                    c.propose(leader, GROUP, Urgency::Lazy).ok();
                }
                (0..3).all(|server| server == victim || c.answers(server))
            });
            for _ in 0..100 {
                let took = cluster.write();
                assert!(took < ms(20), "{took:?}, with {slowness:?} on server {victim}");
            }

            cluster.servers[victim].link_delay = ms(0);
            cluster.servers[victim].sync_time = SYNC;
            cluster.wait_until("it answers again", |c| c.answers(victim));
        }
    }
}

/// Stops these servers for 200 ms in every 500, one after another, until `span` has passed.
fn stutter(cluster: &mut Cluster, servers: &[usize], span: Duration) {
    for &server in servers.iter().cycle().take(span.as_millis() as usize / 500) {
        cluster.freeze(server, ms(200));
        cluster.run_for(ms(500));
    }
}

#[test]
fn a_server_that_keeps_stalling_is_done_without_until_it_is_steady_again() {
    for victim in 0..3 {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(1000));
        stutter(&mut cluster, &[victim], ms(3000));
        for _ in 0..10 {
            cluster.freeze(victim, ms(200));
            assert!(cluster.write() < ms(20));
            cluster.run_for(ms(500));
            assert!((0..3).all(|server| cluster.answers(server) == (server != victim)));
        }
        cluster.run_for(ms(12_000));
        assert!(cluster.answers(victim));
    }
}

/// A server that replays its log runs in long turns.
#[test]
fn the_stalls_of_a_server_that_is_starting_are_not_held_against_it() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, seed).and_group(&[0, 1, 2]);
        cluster.run_for(ms(1000));
        cluster.kill(2);
        cluster.start(2);
        cluster.act(2, |process| process.groups.set_wants_lease(GROUP, false));
        stutter(&mut cluster, &[2], ms(2000));
        cluster.act(2, |process| process.groups.set_wants_lease(GROUP, true));
        cluster.run_for(ms(300));
        cluster.keep("it answers", ms(3000), |c| c.answers(2));

        stutter(&mut cluster, &[2], ms(4000));
        assert!(!cluster.answers(2), "later stalls count");
    }
}

#[test]
fn one_stall_costs_no_lease_and_nor_do_stalls_of_every_server() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    let all_answer = |cluster: &mut Cluster| (0..3).all(|server| cluster.answers(server));
    for (victim, stall) in [(0, ms(200)), (1, ms(400)), (2, ms(600))] {
        cluster.freeze(victim, stall);
        cluster.run_for(stall + ms(1));
        cluster.keep("all answer", ms(3000), all_answer);
    }
    stutter(&mut cluster, &[0, 1, 2], ms(6000));
    for server in (0..3).cycle().take(20) {
        stutter(&mut cluster, &[server], ms(500));
        assert!(all_answer(&mut cluster));
    }
}

#[test]
fn a_server_that_has_paused_itself_does_not_second_a_report_against_another() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2, 3]);
    cluster.run_for(ms(1000));
    // Server 0 alone finds that server 1 keeps stalling.
    for _ in 0..4 {
        cluster.cuts.insert((0, 1));
        cluster.run_for(ms(200));
        cluster.cuts.clear();
        cluster.run_for(ms(400));
    }
    cluster.freeze(2, ms(350));
    cluster.run_for(ms(351));
    cluster.keep("all answer", ms(4000), |cluster| (0..4).all(|server| cluster.answers(server)));
}

#[test]
fn a_server_that_becomes_slow_just_after_all_have_kept_stalling_is_done_without_in_time() {
    for (victim, delay_ms) in (0..3).flat_map(|victim| [50, 100, 200].map(|ms| (victim, ms))) {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(1000));
        stutter(&mut cluster, &[0, 1, 2], ms(9000));
        cluster.servers[victim].link_delay = ms(delay_ms);
        cluster.run_for(GRACE);
        let took = cluster.write();
        assert!(took < ms(20), "{took:?}, with {delay_ms} ms on server {victim}");
    }
}

/// Makes a server slow while all go on stalling, and returns how long after that each write began,
/// and how long it took.
fn writes_amid_stalls(victim: usize, delay: Duration) -> Vec<(Duration, Duration)> {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    stutter(&mut cluster, &[0, 1, 2], ms(9000));
    cluster.servers[victim].link_delay = delay;
    let (began, mut writes) = (cluster.now, Vec::new());
    for server in (0..3).cycle().take(12) {
        let next_stall = cluster.now + ms(500);
        cluster.freeze(server, ms(200));
        while cluster.now < next_stall {
            writes.push((cluster.now - began, cluster.write()));
        }
    }
    writes
}

/// The slowest of those writes that began after the grace period.
fn slowest_write_amid_stalls(victim: usize, delay: Duration) -> Duration {
    let writes = writes_amid_stalls(victim, delay).into_iter();
    writes.filter(|&(began, _)| began >= GRACE).map(|(_, took)| took).max().unwrap()
}

#[test]
fn a_server_that_becomes_far_slower_than_the_stalls_of_all_is_done_without_in_time() {
    for victim in 0..3 {
        let took = slowest_write_amid_stalls(victim, ms(300));
        assert!(took < ms(400), "{took:?}, with server {victim}");
    }
}

#[test]
fn a_server_that_is_little_slower_than_the_stalls_of_all_is_done_without_in_time() {
    let took = (0..3).map(|victim| slowest_write_amid_stalls(victim, ms(150))).max().unwrap();
    assert!(took < ms(400), "a write took {took:?} after the grace period");
}

/// Recalling such a server's grants takes a trip to it and back.
#[test]
#[should_panic(expected = "known issue A1")]
fn known_issue_a1_writes_that_a_very_slow_server_holds_up_amid_stalls_end_within_the_grace_period()
{
    let writes = (0..3).flat_map(|victim| writes_amid_stalls(victim, ms(400)));
    let held_up = writes.filter(|&(_, took)| took >= ms(400));
    let resumed = held_up.map(|(began, took)| began + took).max().unwrap_or_default();
    assert!(resumed <= GRACE, "known issue A1: writes resumed after {resumed:?}");
}

#[test]
fn no_server_is_done_without_after_all_have_stopped_stalling() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    stutter(&mut cluster, &[0, 1, 2], ms(6000));
    stutter(&mut cluster, &[0], ms(2000));
    cluster.keep("all answer", ms(15_000), |cluster| (0..3).all(|server| cluster.answers(server)));
}

#[test]
fn a_stalling_server_that_the_majority_needs_gets_its_lease_back() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    stutter(&mut cluster, &[0], ms(3000));
    cluster.kill(1);
    stutter(&mut cluster, &[0], ms(3000));
    assert!(cluster.write() < GRACE && cluster.answers(0) && cluster.answers(2));
}

/// Asserts that after `earlier` has harmed one server, another that turns slow is done without in time.
fn assert_a_slow_server_is_done_without_after(earlier: fn(&mut Cluster, usize)) {
    for slowness in [(ms(150), SYNC), (ms(0), ms(60_000))] {
        for (first, second) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
            cluster.run_for(ms(1000));
            earlier(&mut cluster, first);
            cluster.run_for(ms(630));
            (cluster.servers[second].link_delay, cluster.servers[second].sync_time) = slowness;
            let began = cluster.now;
            while cluster.now - began < 2 * GRACE {
                let is_excused = cluster.now - began < GRACE;
                let is_quick = cluster.try_write(GROUP, ms(100)).is_some();
                assert!(is_quick || is_excused, "{slowness:?} on {second}, after {first}");
                cluster.run_for(ms(50));
            }
        }
    }
}

#[test]
fn a_server_that_has_paused_stands_in_for_one_that_turns_slow() {
    assert_a_slow_server_is_done_without_after(|cluster, server| {
        cluster.freeze(server, ms(1000));
        cluster.run_for(ms(1000));
    });
}

#[test]
fn a_server_that_was_cut_off_does_not_take_the_others_to_have_paused() {
    assert_a_slow_server_is_done_without_after(|cluster, server| {
        cluster.isolate(server);
        cluster.run_for(ms(1000));
        cluster.cuts.clear();
    });
}

#[test]
fn a_slow_leader_is_voted_out_even_if_its_heartbeat_arrives_in_the_middle_of_every_election() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    // They wake together, and from then on tick together.
    (0..3).for_each(|server| cluster.freeze(server, ms(200)));
    cluster.run_for(ms(3000));
    cluster.servers[0].sync_time = ms(60_000);
    assert!(cluster.write() < GRACE);
}

/// Server 0 leads, and each server's ticks come at its own one of the `phases`.
fn stall_the_leaders_disk(phases: [Duration; 3]) -> Cluster {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    (0..3).for_each(|server| cluster.freeze(server, 2 * TICK + phases[server]));
    cluster.run_for(ms(3000));
    cluster.servers[0].sync_time = ms(60_000);
    cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster
}

/// Goes on from there until server 1 has just asked for pre-votes.
fn begin_election_against_slow_leader(phases: [Duration; 3]) -> Cluster {
    let mut cluster = stall_the_leaders_disk(phases);
    let deadline = cluster.now + GRACE;
    while cluster.status(1).unwrap().leader.is_some() {
        assert!(cluster.now < deadline, "server 1 does not stand");
        cluster.run_for(DELAY / 4);
    }
    cluster
}

#[test]
fn a_voter_does_not_go_back_to_a_slow_leader_that_recovers_in_the_middle_of_the_election() {
    let mut cluster = begin_election_against_slow_leader([ms(20), ms(0), ms(40)]);
    // Before the candidate has its pre-vote, the leader's next heartbeat and the voter's next tick
    // clear the leader of being slow.
    cluster.freeze(1, ms(60));
    cluster.end_slow_sync(0);
    cluster.run_for(ms(50));
    cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.run_for(ms(30));
    assert_eq!(cluster.leaders(GROUP), [1]);
}

/// Waits for the leader to be deposed, and returns for how long the group then has none.
fn time_without_leader(cluster: &mut Cluster) -> Duration {
    cluster.wait_until("the leader is deposed", |c| !c.leaders(GROUP).contains(&0));
    let deposed = cluster.now;
    cluster.wait_until("one leads", |c| !c.leaders(GROUP).is_empty());
    cluster.now - deposed
}

#[test]
fn two_followers_that_stand_against_a_slow_leader_at_once_do_not_split_the_vote() {
    let first_turn = begin_election_against_slow_leader([ms(0); 3]).now;
    let mut cluster = stall_the_leaders_disk([ms(0); 3]);
    // Server 1 pauses just before its turn, until that of server 2.
    cluster.run_for(first_turn - cluster.now - DELAY / 2);
    cluster.freeze(1, ticks(STAGGER_TICKS) + DELAY / 2);
    // The winner's first entry waits for the stalled disk until the next tick.
    let took = time_without_leader(&mut cluster);
    assert!(took < TICK + ms(20), "{took:?}");
}

#[test]
fn a_voter_that_has_taken_an_entry_which_the_candidate_lacks_stands_at_its_next_tick() {
    let mut cluster = begin_election_against_slow_leader([ms(20), ms(0), ms(40)]);
    // The candidate gets its pre-vote only once the voter has ceased to ignore the leader.
    cluster.freeze(1, ms(160));
    cluster.run_for(ms(150));
    cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    let took = time_without_leader(&mut cluster);
    assert!(took < TICK + ms(20) && cluster.leaders(GROUP) == [2], "{took:?}");
}

#[test]
fn a_voter_that_has_gone_back_to_its_leader_still_votes_in_a_term_that_has_begun() {
    let mut cluster = begin_election_against_slow_leader([ms(20), ms(0), ms(40)]);
    cluster.freeze(1, ms(260));
    cluster.end_slow_sync(0);
    let took = time_without_leader(&mut cluster);
    assert!(took < TICK + ms(20), "{took:?}");
}

#[test]
fn a_leader_that_was_slow_already_when_it_was_elected_is_soon_voted_out() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    // It stands as it wakes from a pause, and is known to have paused before its vote is synced.
    cluster.freeze(1, ms(1000));
    cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(1)));
    cluster.servers[1].sync_time = ms(300);
    cluster.run_for(ms(1100));
    cluster.servers[1].sync_time = SYNC;
    cluster.wait_until("it is elected", |c| c.leaders(GROUP) == [1]);
    let elected = cluster.now;
    cluster.wait_until("it is replaced", |c| c.leaders(GROUP).iter().any(|&server| server != 1));
    assert!(cluster.now - elected < ms(700), "{:?}", cluster.now - elected);
}

#[test]
fn a_follower_that_alone_finds_the_leader_slow_holds_up_no_write_for_long() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2, 3]);
    cluster.run_for(ms(1000));
    // The others need both of these for a majority, but each takes itself to be steady.
    for _ in 0..2 {
        [0, 1].into_iter().for_each(|server| cluster.freeze(server, ms(600)));
        cluster.run_for(ms(3000));
    }
    for _ in 0..100 {
        let took = cluster.write();
        // An entry that comes before the rejection is sent again at the next tick.
        assert!(took < ms(120), "{took:?}");
        cluster.run_for(ms(13));
    }
    assert!(cluster.leaders(GROUP) == [0] && cluster.answers(1));
}

#[test]
fn two_servers_that_keep_pausing_together_do_not_shift_the_blame_to_the_other_two() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2, 3]);
    let group = PartitionId(GROUP.0 + 1);
    cluster.create(group, &[2, 3, 0]);
    cluster.run_for(ms(1000));
    for _ in 0..2 {
        [0, 1].into_iter().for_each(|server| cluster.freeze(server, ms(600)));
        cluster.run_for(ms(3000));
    }
    assert_eq!([0, 2, 3].map(|server| cluster.answers_for(server, group)), [false, true, true]);
}

#[test]
fn a_leader_whose_syncs_turn_slow_holds_up_no_write_for_the_grace_period() {
    let mut slowest = Duration::ZERO;
    for (sync_ms, phase_ms) in (4..=10).flat_map(|n| [0, 30, 60, 90].map(|ms| (100 * n, ms))) {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(1000 + phase_ms));
        cluster.servers[0].sync_time = ms(sync_ms);
        let took = (0..10).map(|_| cluster.write()).max().unwrap();
        slowest = slowest.max(took);
    }
    assert!(slowest < GRACE - ms(400), "{slowest:?}");
}

/// Makes server 2 slow until it has given its grants back, and returns all packets up to then.
fn recall_grants(cluster: &mut Cluster) -> Vec<(usize, usize, Vec<u8>)> {
    cluster.run_for(ms(1000));
    cluster.wiretap = Some(Vec::new());
    cluster.run_for(ms(100));
    cluster.servers[2].link_delay = ms(25);
    let began = cluster.now;
    cluster.wait_until("it answers no more", |c| !c.answers(2));
    cluster.run_for(ms(30));
    assert!(cluster.now - began < LEASE, "{:?}", cluster.now - began);
    cluster.wiretap.take().unwrap()
}

#[test]
fn a_late_grant_does_not_restore_a_lease_that_was_given_back() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let packets = recall_grants(&mut cluster);
    assert!(cluster.write() < ms(20));
    for (from, _, bytes) in packets.into_iter().filter(|&(_, to, _)| to == 2) {
        cluster.servers[2].link_delay = ms(0);
        cluster.cuts.clear();
        cluster.transmit(from, 2, bytes);
        cluster.isolate(2);
        cluster.run_for(DELAY);
        assert!(!cluster.answers(2));
    }
}

#[test]
fn a_voter_that_is_cut_off_stops_answering_before_a_write_settles_without_it() {
    for (victim, after_ms) in [(0, 0), (2, 0), (2, 50), (2, 130), (2, 270)] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(after_ms));
        cluster.isolate(victim);
        assert!(cluster.answers(victim));
        cluster.write();
        assert!(!cluster.answers(victim));
    }
}

#[test]
fn a_late_release_does_not_end_a_later_grant() {
    // Runs are alike, so each can be given a different part of the first one's packets.
    let mut packets = recall_grants(&mut Cluster::with_group(3, &[0, 1, 2]));
    packets.retain(|&(from, ..)| from == 2);
    for late in packets.windows(2) {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        recall_grants(&mut cluster);
        cluster.servers[2].link_delay = ms(0);
        cluster.run_for(ms(3050));
        late.iter().for_each(|(from, to, bytes)| cluster.transmit(*from, *to, bytes.clone()));
        cluster.isolate(2);
        assert!(cluster.answers(2));
        cluster.write();
        assert!(!cluster.answers(2));
    }
}

#[test]
fn a_slow_server_that_the_majority_needs_is_waited_for() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.servers[0].link_delay = ms(100);
    cluster.run_for(ms(3000));
    cluster.kill(1);
    assert!(cluster.write() < 2 * GRACE);
    cluster.wait_until("both answer", |c| c.answers(0) && c.answers(2));
}

#[test]
fn servers_that_are_slow_in_turn_soon_stop_deposing_each_other() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let mut elections_in = |turns| {
        let before = cluster.counts.elections;
        for server in (0..3).cycle().take(turns) {
            cluster.servers[server].link_delay = ms(100);
            cluster.run_for(ms(1000));
            cluster.servers[server].link_delay = ms(0);
            cluster.run_for(ms(400));
        }
        cluster.counts.elections - before
    };
    elections_in(6);
    assert_eq!(elections_in(30), 0);
}

#[test]
fn servers_that_are_all_slow_keep_their_leases_and_their_leader() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    for server in &mut cluster.servers {
        server.link_delay = ms(40);
        server.sync_time = ms(150);
    }
    cluster.keep("all answer", ms(10_000), |c| {
        c.propose(0, GROUP, Urgency::Prompt).is_ok() && (0..3).all(|server| c.answers(server))
    });
}

#[test]
fn a_server_whose_disk_has_stalled_holds_up_no_group_that_was_idle_meanwhile() {
    for victim in 0..3 {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let busy = PartitionId(1);
        cluster.create(busy, &[0, 1, 2]);
        cluster.try_write(busy, GRACE).unwrap();
        cluster.servers[victim].sync_time = ms(60_000);
        let stall = cluster.try_write(busy, GRACE).unwrap();
        cluster.run_for(GRACE - stall);
        assert!(cluster.write() < ms(20));
    }
}

#[test]
fn a_stalled_disk_holds_up_writes_for_well_under_the_grace_period() {
    for (victim, phase) in (0..3).flat_map(|victim| [0, 30, 60, 90].map(|phase| (victim, phase))) {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let group = PartitionId(1);
        cluster.create(group, &[0, 1, 2]);
        cluster.try_write(group, GRACE).unwrap();
        cluster.run_for(ms(phase));
        cluster.servers[victim].sync_time = ms(60_000);
        let stall = cluster.try_write(group, GRACE).unwrap();
        assert!(stall < GRACE - ms(450), "{stall:?}");
    }
}

#[test]
fn a_leader_whose_disk_has_stopped_hands_over_although_its_followers_have_nearly_full_disks() {
    for (is_own_disk_full, patience) in [(true, GRACE), (false, 3 * GRACE)] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.act(0, |process| process.groups.set_disk_full(is_own_disk_full));
        (1..3).for_each(|s| cluster.act(s, |process| process.groups.set_disk_full(true)));
        cluster.run_for(GRACE);
        cluster.servers[0].sync_time = ms(60_000);
        assert!(cluster.try_write(GROUP, patience).is_some());
    }
}

/// The change cannot be committed without the leader's disk, so no successor will have applied it.
#[test]
fn a_leader_whose_disk_has_stopped_hands_over_although_a_change_of_membership_is_under_way() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.set_disk_full(true));
    cluster.run_for(GRACE);
    cluster.servers[0].sync_time = ms(60_000);
    cluster.set_replicas(GROUP, &[0, 1, 3]);
    assert!(cluster.try_write(GROUP, 3 * GRACE).is_some());
}

#[test]
fn a_disk_that_is_nearly_full_stalls_no_write_when_it_stops() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.set_disk_full(true));
    cluster.keep("writes go on", GRACE, |c| c.write() < ms(20));
    cluster.servers[2].sync_time = ms(60_000);
    assert!(cluster.write() < ms(20));
}

#[test]
fn searches_go_on_when_most_disks_are_nearly_full() {
    for full in [&[1, 2][..], &[0, 1, 2]] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        full.iter().for_each(|&at| cluster.act(at, |process| process.groups.set_disk_full(true)));
        cluster.keep("some answer", 2 * GRACE, |c| (0..3).filter(|&at| c.answers(at)).count() > 1);
    }
}

#[test]
fn no_write_waits_for_a_replica_that_wants_no_lease() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.set_wants_lease(GROUP, false));
    cluster.run_for(GRACE);
    cluster.freeze(2, ms(500));
    assert!(cluster.write() < ms(20) && !cluster.answers(2));
    cluster.act(2, |process| process.groups.set_wants_lease(GROUP, true));
    cluster.wait_until("it answers again", |c| c.answers(2));
}

#[test]
fn both_survivors_answer_throughout_an_election_even_if_one_missed_the_last_entry() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.cuts.insert((0, 2));
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.wait_until("server 1 has applied it", |c| c.status(1).unwrap().applied == index);
    cluster.kill(0);
    // A slow disk makes the election outlast every grant that the dead leader gave.
    cluster.servers[1].sync_time = ms(600);

    cluster.keep("both answer", ms(4000), |c| c.answers(1) && c.answers(2));
    assert_eq!(cluster.leaders(GROUP), [1]);
}

#[test]
fn stalls_of_a_busy_host_cost_no_lease_and_no_election() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.keep("all answer", ms(60_000), |c| {
        for server in 0..3 {
            if c.is_running(server) && c.rng.random_bool(0.2) {
                if server == 0 {
                    c.propose(0, GROUP, Urgency::Prompt).unwrap();
                }
                let stall = ms(c.rng.random_range(100..=200));
                c.freeze(server, stall);
            }
        }
        (0..3).all(|server| c.answers(server))
    });
    assert_eq!(cluster.counts.elections, 1);
}

#[test]
fn a_deposed_leader_neither_answers_nor_reads() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.freeze(0, ms(3000));
    // Its clock stands still too, or it would step down at once.
    let woken_at = cluster.now + ms(3000);
    cluster.isolate(0);
    cluster.write();
    assert!(!cluster.answers(0));
    cluster.run_for(woken_at - cluster.now - ms(1));
    cluster.servers[0].clock_lag = ms(1900);

    // It wakes up still believing that it leads.
    cluster.wait_until("it wakes", |c| c.is_running(0));
    assert!(cluster.leaders(GROUP).contains(&0));
    cluster.read(0, GROUP);
    cluster.wait_until("it steps down", |c| !c.leaders(GROUP).contains(&0));
    assert_eq!(cluster.counts.reads, 0);
}

#[test]
fn a_follower_that_cannot_hear_the_leader_loses_its_lease_and_disturbs_nobody() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.cuts.insert((0, 2));
    assert!(cluster.write() < GRACE);
    assert!(!cluster.answers(2));

    cluster.cuts.clear();
    cluster.wait_until("it answers again", |c| c.answers(2));
    assert_eq!(cluster.counts.elections, 1);
}

#[test]
fn a_follower_that_the_leader_cannot_hear_does_not_stop_writes() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.cuts.insert((2, 0));
    for _ in 0..20 {
        assert!(cluster.write() < GRACE);
    }
}

#[test]
fn a_minority_neither_settles_nor_answers_and_resumes_with_the_majority() {
    for has_long_been_dead in [true, false] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.hang_up(2);
        cluster.run_for(if has_long_been_dead { ms(700) } else { ms(0) });
        cluster.kill(1);
        assert_eq!(cluster.try_write(GROUP, GRACE), None);
        assert!(cluster.leaders(GROUP).is_empty() && !cluster.answers(0));

        cluster.start(1);
        if !has_long_been_dead {
            // For all that 0 and 1 can tell, 1 and 2 have saved writes that 1 has forgotten.
            cluster.assert_waits(1, &[2]);
            cluster.start(2);
        }
        assert!(cluster.write() < GRACE);
    }
}

#[test]
fn a_power_cut_to_all_loses_nothing_and_a_bare_majority_resumes() {
    for returning in [&[0, 1, 2][..], &[0, 1], &[1, 2]] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        // A bare majority resumes only if it was one before. Otherwise either disk could be old.
        if let Some(dead) = (0..3).find(|server| !returning.contains(server)) {
            cluster.kill(dead);
            cluster.run_for(ms(13_000));
        }
        cluster.write();
        let before = cluster.state(returning[0], GROUP);
        (0..3).for_each(|server| cluster.kill(server));
        returning.iter().for_each(|&server| cluster.start(server));

        let began = cluster.now;
        cluster.wait_until("all answer", |c| returning.iter().all(|&server| c.answers(server)));
        assert_eq!(cluster.state(1, GROUP), before);
        cluster.write();
        let limit = if returning.len() == 3 { ms(600) } else { GRACE };
        assert!(cluster.now - began < limit, "{returning:?} took {:?}", cluster.now - began);
    }
}

#[test]
fn two_voters_whose_ticks_are_in_step_do_not_split_the_vote_for_ever() {
    for head_start_ms in [0, 100, 200] {
        // Each last followed the other, so each believes that it has the first turn.
        let mut cluster = Cluster::with_group(2, &[0, 1]);
        cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(1)));
        cluster.wait_until("server 1 leads", |c| c.leaders(GROUP) == [1]);
        cluster.isolate(0);
        cluster.run_for(ms(3000));

        cluster.freeze(1, ms(500 + head_start_ms));
        cluster.run_for(ms(head_start_ms));
        cluster.freeze(0, ms(500));
        cluster.cuts.clear();
        cluster.write();
    }
}

#[test]
fn a_follower_that_says_goodbye_stalls_no_write() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.leave());
    assert!(!cluster.answers(2));
    cluster.kill(2);
    assert!(cluster.write() < ms(50));
}

#[test]
fn a_server_that_speaks_but_cannot_hear_is_down() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    let is_up_for = |c: &Cluster, server| c.groups(server).peer(ServerId(0)).unwrap().up;
    cluster.cuts.extend((1..4).map(|from| (from, 0)));
    cluster.run_for(ms(1700));
    assert!((1..4).all(|server| !is_up_for(&cluster, server)));

    cluster.cuts.clear();
    cluster.run_for(ms(600));
    assert!((1..4).all(|server| is_up_for(&cluster, server)));
}

#[test]
fn a_suspected_server_is_down_until_it_is_heard_again() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.act(1, |process| process.groups.suspect(ServerId(0), true));
    assert_eq!(cluster.groups(1).leader(GROUP), None);
    cluster.run_for(ms(110));
    assert_eq!(cluster.groups(1).leader(GROUP), Some(ServerId(0)));
}

#[test]
fn the_leadership_is_handed_over_with_hardly_a_pause() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(2)));
    assert!(cluster.write() < ms(50));
    assert_eq!(cluster.leaders(GROUP), [2]);
}

#[test]
fn a_slow_leader_learns_that_its_proposal_is_void_one_trip_after_it_is_replaced() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.servers[0].link_delay = ms(300);
    cluster.wait_until("it is replaced", |c| c.leaders(GROUP).len() == 2);
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.run_for(ms(320));
    let from = cluster.act(0, |process| process.replica(GROUP).overruled_from);
    assert!(from.is_some_and(|from| from <= index), "{from:?}");
}

#[test]
fn an_entry_is_seen_to_settle_while_the_leadership_is_being_handed_over() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    // Server 2 is the last to apply the entry, and no vote for the new leader is synced until
    // later.
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.run_for(2 * DELAY + SYNC - ms(1));
    cluster.servers[2].sync_time = ms(100);
    cluster.servers[2].link_delay = ms(15);
    cluster.run_for(ms(5));
    cluster.servers[0].sync_time = ms(100);
    cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(1)));
    cluster.run_for(ms(10));
    assert!(cluster.leaders(GROUP).is_empty() && cluster.settled(GROUP) < index);
    cluster.run_for(ms(20));
    assert!(cluster.leaders(GROUP).is_empty() && cluster.settled(GROUP) >= index);
}

#[test]
fn a_split_vote_is_settled_without_another_time_out() {
    // On links this slow, both survivors stand before either has the other's request for a vote.
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.servers.iter_mut().for_each(|server| server.link_delay = ms(100));
    cluster.run_for(ms(5000));
    cluster.kill(0);
    cluster.run_for(ms(1800));
    cluster.servers.iter_mut().for_each(|server| server.link_delay = ms(0));
    cluster.run_for(ms(100));
    assert!(cluster.leaders(GROUP).is_empty(), "the vote was not split");
    let split = cluster.now;
    cluster.wait_until("one leads", |c| !c.leaders(GROUP).is_empty());
    assert!(cluster.now - split < ms(150), "{:?}", cluster.now - split);
}
