//! Checks whose audits take seconds, as those of large replicas do, so that much happens meanwhile.

use std::time::Duration;

use rand::RngExt;
use trellis_replica::{CheckSummary, WritePathReply};
use trellis_types::format::FormatVersion;
use trellis_types::{PartitionId, ServerId};

use crate::cluster::{Cluster, SERVERS};
use crate::{insert, upserts};

const ASKER: ServerId = ServerId(0);
const SLOW: ServerId = ServerId(2);
const ROUND: Duration = Duration::from_millis(20);
const ROUNDS_PER_S: u32 = 50;

fn cluster(seed: u64, audit_s: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.servers.values_mut().for_each(|it| it.partitions.set_format(FormatVersion::NEWEST));
    insert(&mut cluster, 0..200);
    cluster.audit_times.extend((0..SERVERS).map(|id| (ServerId(id), Duration::from_secs(audit_s))));
    cluster
}

fn overwrite(cluster: &mut Cluster) {
    let id = cluster.rng.random_range(0..200);
    let writes = upserts(cluster, [id]);
    cluster.begin_write(ASKER, writes);
}

/// The report of a check that must end within so many seconds, and find no fault.
fn check_within(
    seconds: u32,
    cluster: &mut Cluster,
    in_each_round: impl Fn(&mut Cluster, u32),
) -> CheckSummary {
    let request = cluster.begin_check_at(ASKER);
    for round in 0..seconds * ROUNDS_PER_S {
        in_each_round(cluster, round);
        cluster.run_for(ROUND);
        if let Some(reply) = cluster.replies.remove(&request) {
            let Ok(WritePathReply::Report(report)) = reply else { panic!("it ended in {reply:?}") };
            assert_eq!([report.dangling, report.diverged_replicas, report.unlisted], [0; 3]);
            return report;
        }
    }
    panic!("the check did not end");
}

#[test]
fn a_check_ends_although_leaders_change_faster_than_audits_end_and_the_writes_then_dwindle() {
    for seed in 0..3 {
        let report = check_within(120, &mut cluster(seed, 10), |cluster, round| {
            let is_busy = round < 60 * ROUNDS_PER_S;
            if is_busy && round.is_multiple_of(20) {
                cluster.move_a_leadership(round as usize / 20);
            }
            if is_busy || round.is_multiple_of(6) {
                overwrite(cluster);
            }
        });
        assert_eq!(report.uncompared_replicas, 0);
    }
}

#[test]
fn a_server_whose_audits_never_end_is_left_out_and_counted() {
    for is_written in [false, true] {
        let mut cluster = cluster(1, 1);
        cluster.audit_times.insert(SLOW, Duration::from_secs(1 << 30));
        let report = check_within(70, &mut cluster, |cluster, round| {
            // As a node does for a server that is unfit to lead.
            for partition in [1, 2, 3].map(PartitionId) {
                let fit = *cluster.placement[&partition].iter().find(|&&it| it != SLOW).unwrap();
                let groups = &mut cluster.servers.get_mut(&SLOW).unwrap().groups;
                groups.transfer_leadership(partition, fit);
            }
            if is_written && round.is_multiple_of(5) {
                overwrite(cluster);
            }
        });
        assert_eq!(report.uncompared_replicas, 3);
    }
}

/// To a check, a replica that moves away is like one that dies.
#[test]
fn a_check_beside_writes_ends_although_replicas_keep_going_and_coming() {
    for seed in 0..2 {
        check_within(90, &mut cluster(seed, 3), |cluster, round| {
            let (turn, phase) = (round / (8 * ROUNDS_PER_S), round % (8 * ROUNDS_PER_S));
            let server = ServerId(1 + turn % (SERVERS - 1));
            if phase == 0 {
                cluster.crash(server);
            } else if phase == 3 * ROUNDS_PER_S {
                cluster.restart(server);
                cluster
                    .servers
                    .get_mut(&server)
                    .unwrap()
                    .partitions
                    .set_format(FormatVersion::NEWEST);
            }
            if round.is_multiple_of(5) {
                overwrite(cluster);
            }
        });
    }
}

/// That is what a change of the declared fields gives.
#[test]
fn a_new_layout_of_the_same_version_does_not_start_a_check_again() {
    check_within(30, &mut cluster(1, 3), |cluster, round| {
        if round.is_multiple_of(ROUNDS_PER_S) {
            let layout = cluster.layout.clone();
            cluster.servers.get_mut(&ASKER).unwrap().partitions.add_collection(layout);
        }
    });
}

#[test]
fn a_watch_leaves_the_replicas_once_its_check_has_ended() {
    let mut cluster = cluster(1, 1);
    check_within(30, &mut cluster, |cluster, _| overwrite(cluster));
    let bytes = |cluster: &Cluster| {
        cluster.servers[&ASKER].partitions.state_beside_index(PartitionId(1)).unwrap().len()
    };
    cluster.check();
    let watched = bytes(&cluster);
    cluster.run_for(Duration::from_secs(61));
    assert!(bytes(&cluster) + 50 < watched, "{} of {watched} bytes are left", bytes(&cluster));
}
