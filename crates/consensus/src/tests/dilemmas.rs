//! Waits of a live majority that no rule could end. Each test stages a harmless run and a harmful one, which
//! the live servers cannot tell apart. docs/guarantees.md lists them, and
//! journal/bug-606-five-waits.md and journal/host-evidence.md have the arguments.

use super::cluster::{Cluster, GROUP, Revert, ms};
use super::host::Disk;
use super::majorities::{LONG, at_rest};
use super::unnoticed_disks::wait_for_three_voters;

/// Whether these two would lose a saved write by going on.
fn lack_a_write(cluster: &Cluster, replicas: [usize; 2]) -> bool {
    let last_index = |server| cluster.groups(server).log_span(GROUP).unwrap().1;
    replicas.into_iter().all(|server| last_index(server) < cluster.settled(GROUP))
}

/// So whatever servers 0 and 1 had saved beside the hung disk would be lost.
#[test]
fn a_hung_disk_keeps_no_trace_of_a_server_that_returned_beside_it() {
    for has_returned in [false, true] {
        let mut cluster = at_rest(3, None, 1);
        cluster.hang_up(1);
        cluster.run_for(ms(3000));
        let disks = [0, 2].map(|server| (server, cluster.servers[server].disk.clone()));
        if has_returned {
            let quick = std::mem::replace(&mut cluster.servers[2].sync_time, 100 * LONG);
            cluster.start(1);
            assert_eq!(cluster.try_write(GROUP, LONG), None);
            cluster.servers[2].sync_time = quick;
        }
        (0..3).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        disks.into_iter().for_each(|(server, disk)| cluster.restart_with(server, disk));
        cluster.write();
    }
}

#[test]
fn beside_an_emptied_notary_a_server_that_was_given_up_may_be_alone_in_knowing() {
    for is_harmful in [false, true] {
        let mut cluster = at_rest(4, None, 1);
        cluster.kill(3);
        cluster.run_for(LONG);
        let old = cluster.servers[0].disk.clone();
        cluster.kill(1);
        if is_harmful {
            cluster.start(3);
            cluster.wait_until("the replica has moved", |c| {
                c.set_replicas(GROUP, &[0, 1, 3]);
                c.status(2).is_none()
            });
            cluster.write();
        }
        (0..4).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.restart_with(0, old);
        cluster.start(1);
        cluster.restart_with(2, Disk::new());
        cluster.assert_waits(0, &[3]);
        assert_eq!(lack_a_write(&cluster, [0, 1]), is_harmful);
    }
}

#[test]
fn servers_that_joined_while_one_was_away_do_not_know_what_it_saved() {
    for is_harmful in [false, true] {
        // Servers that were given up one by one are as good as not yet joined.
        let mut cluster = at_rest(6, None, 1);
        for server in 3..6 {
            cluster.hang_up(server);
            cluster.run_for(LONG);
        }
        let old = cluster.servers[2].disk.clone();
        cluster.isolate(2);
        (3..6).for_each(|server| cluster.restart_with(server, Disk::new()));
        cluster.run_for(LONG);
        if is_harmful {
            cluster.cuts.retain(|link| ![(1, 2), (2, 1)].contains(link));
            cluster.cuts.extend([(0, 1), (1, 0)]);
            cluster.write();
        }
        [1, 2].into_iter().for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.cuts.clear();
        cluster.restart_with(2, old);
        cluster.assert_waits(2, &[1]);
        assert_eq!(cluster.status(0).unwrap().applied < cluster.settled(GROUP), is_harmful);
    }
}

#[test]
fn four_notaries_that_do_not_return_from_a_power_cut_may_be_alone_in_knowing() {
    for is_harmful in [false, true] {
        let mut cluster = at_rest(9, None, 1);
        let old = cluster.servers[0].disk.clone();
        let ignorant = [2, 6, 7, 8];
        ignorant.into_iter().for_each(|server| cluster.kill(server));
        if is_harmful {
            cluster.write();
        }
        (0..9).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.restart_with(0, old);
        ignorant.into_iter().for_each(|server| cluster.start(server));
        cluster.assert_waits(0, &[1, 3, 4, 5]);
        assert_eq!(lack_a_write(&cluster, [0, 2]), is_harmful);
    }
}

/// Server 0 saves a write with server 1, and only the lost servers and one other hear of it. That one goes back too.
#[test]
fn servers_that_do_not_return_to_a_small_cluster_may_know_what_a_second_old_disk_has_forgotten() {
    let zone = |size: usize| (size, Vec::from_iter((0..size).step_by(3)));
    let few = [(4, vec![0]), (5, vec![0]), (6, vec![0, 4]), (7, vec![0, 4])];
    for (size, lost) in few.into_iter().chain((6..12).map(zone)) {
        for is_harmful in [false, true] {
            let mut cluster = at_rest(size, Some(3), 1);
            let second = (3..size).rfind(|server| !lost.contains(server)).unwrap();
            let old = [1, second].map(|server| (server, cluster.servers[server].disk.clone()));
            let hears = |server: &usize| lost.contains(server) || [1, second].contains(server);
            let ignorant = Vec::from_iter((0..size).filter(|server| !hears(server)));
            ignorant.iter().for_each(|&server| cluster.kill(server));
            if is_harmful {
                cluster.write();
            }
            (0..size).for_each(|server| cluster.kill(server));
            cluster.run_for(ms(100));
            old.into_iter().for_each(|(server, disk)| cluster.restart_with(server, disk));
            ignorant.into_iter().for_each(|server| cluster.start(server));
            cluster.assert_waits(1, &lost);
            assert_eq!(lack_a_write(&cluster, [1, 2]), is_harmful, "{lost:?} of {size}");
        }
    }
}

/// No machine reboots, and every clock keeps time. So nothing that a host has saved or remembers tells the runs apart.
#[test]
fn a_pause_or_a_crash_just_after_a_death_looks_like_a_machine_that_went_back_with_its_memory() {
    for (size, upset) in [(3, &[0][..]), (4, &[0, 3]), (5, &[0, 3])] {
        for (is_crash, is_harmful) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut cluster = at_rest(size, None, 1);
            cluster.cut_off(&[upset, &[1]].concat());
            if is_harmful {
                cluster.write();
            } else {
                upset.iter().for_each(|&server| cluster.freeze(server, ms(3000)));
                cluster.kill(1);
            }
            cluster.run_for(ms(3000));
            cluster.kill(1);
            for &server in upset {
                if is_harmful {
                    cluster.revert(server, at_rest(size, None, 1), Revert::WithoutClock);
                }
                if is_crash {
                    cluster.kill(server);
                    cluster.start(server);
                }
            }
            cluster.cuts.clear();
            cluster.wait_until("it has woken", |c| !c.groups(0).is_admitted());
            cluster.assert_waits(0, &[1]);
            assert_eq!(lack_a_write(&cluster, [0, 2]), is_harmful, "{size}, {is_crash}");
        }
    }
}

#[test]
fn a_witness_that_restarted_just_after_a_server_left_may_have_forgotten_what_that_saved() {
    for is_harmful in [false, true] {
        let mut cluster = at_rest(4, None, 1);
        let [old, old_witness] = [0, 3].map(|server| cluster.servers[server].disk.clone());
        cluster.cuts.extend([(2, 0), (0, 2), (2, 1), (1, 2)]);
        if is_harmful {
            cluster.write();
        } else {
            cluster.kill(0);
        }
        cluster.cuts.extend([(3, 0), (0, 3)]);
        cluster.restart_with(3, old_witness);
        cluster.wait_until("it takes part", |c| c.groups(3).is_admitted());
        [0, 1].into_iter().for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.cuts.clear();
        cluster.restart_with(0, old);
        cluster.assert_waits(0, &[1]);
        assert_eq!(lack_a_write(&cluster, [0, 2]), is_harmful);
    }
}

/// Server 1 is back on its former volume after a power cut. Of four servers, the last one goes back too.
#[test]
fn a_bare_mount_point_that_had_replicas_may_be_alone_in_knowing() {
    for (size, is_harmful) in [(3, false), (3, true), (4, false), (4, true)] {
        let mut cluster = at_rest(size, None, 1);
        cluster.kill(1);
        let former = cluster.servers[1].disk.clone();
        cluster.servers[1].volume = 1;
        cluster.restart_with(1, Disk::new());
        wait_for_three_voters(&mut cluster);
        cluster.run_for(ms(3000));
        let restored = (0..size).step_by(3);
        let old = Vec::from_iter(restored.map(|at| (at, cluster.servers[at].disk.clone())));
        cluster.kill(2);
        if is_harmful {
            cluster.write();
        }
        (0..size).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.servers[1].volume = 0;
        old.into_iter().chain([(1, former)]).for_each(|(at, disk)| cluster.restart_with(at, disk));
        cluster.start(2);
        cluster.assert_waits(0, &[1]);
        assert_eq!(lack_a_write(&cluster, [0, 2]), is_harmful, "{size} servers");
    }
}
