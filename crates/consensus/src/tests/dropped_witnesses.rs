//! Under `require_witness` a restart also waits for servers that it had dropped as notaries. One of those has once
//! started on a bare mount point, and that must not change which volume counts as its own.

use std::time::Duration;

use rand::RngExt;
use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, Revert, ms};
use super::host::Disk;
use super::majorities::{LONG, at_rest};
use super::random::seeds;
use super::unnoticed_disks::wait_for_three_voters;
use crate::RequiredWitnesses;

const OWN_VOLUME: u64 = 0;
const BARE_MOUNT_POINT: u64 = 1;

fn start_on(cluster: &mut Cluster, server: usize, volume: u64, disk: Disk) {
    cluster.servers[server].volume = volume;
    cluster.restart_with(server, disk);
}

/// Runs a server from an empty directory for `span`, and then from its own again. Returns the passing directory.
fn start_in_passing(cluster: &mut Cluster, server: usize, volume: u64, span: Duration) -> Disk {
    cluster.kill(server);
    let own = cluster.servers[server].disk.clone();
    start_on(cluster, server, volume, Disk::new());
    cluster.run_for(span);
    let passing = cluster.servers[server].disk.clone();
    start_on(cluster, server, OWN_VOLUME, own);
    cluster.run_for(ms(3000));
    wait_for_three_voters(cluster);
    passing
}

fn require_all_others(cluster: &mut Cluster, server: usize) {
    let others = (0..cluster.servers.len()).filter(|&other| other != server);
    let servers = others.map(|other| ServerId(other as u32)).collect();
    let required = RequiredWitnesses { servers, ..Default::default() };
    cluster.act(server, |process| process.groups.require_witnesses(required));
}

/// No group can rebuild server 2 without server 1.
#[test]
fn a_required_witness_vouches_from_its_own_volume_though_it_returns_empty() {
    for (passing_volume, earlier_restarts) in
        [(OWN_VOLUME, 0), (BARE_MOUNT_POINT, 0), (BARE_MOUNT_POINT, 2)]
    {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.run_for(ms(3000));
        start_in_passing(&mut cluster, 2, passing_volume, ms(3000));
        cluster.hang_up(2);
        cluster.run_for(ms(1000));
        for _ in 0..earlier_restarts {
            cluster.reboot(1);
            cluster.run_for(ms(3000));
        }
        cluster.kill(1);
        cluster.start(1);
        require_all_others(&mut cluster, 1);
        cluster.restart_with(2, Disk::new());
        cluster.run_for(ms(10_000));
        assert!(cluster.groups(1).is_admitted(), "{passing_volume}, {earlier_restarts}");
    }
}

/// Server 0 was dropped, returns, and saves a write with server 1, whose position only server 3 saves besides. Those two go
/// back, with their memory or without, and server 0's volume fails to mount.
#[test]
fn a_dropped_witness_on_a_bare_mount_point_vouches_for_no_machine_that_went_back() {
    for seed in seeds() {
        println!("seed {seed}");
        let [(mut cluster, passing), (first, _), (second, _)] = [(); 3].map(|()| {
            let mut cluster = at_rest(4, None, seed);
            let span = ms(cluster.rng.random_range(10..2000));
            let passing = start_in_passing(&mut cluster, 0, BARE_MOUNT_POINT, span);
            cluster.isolate(0);
            cluster.run_for(LONG);
            [1, 3].into_iter().for_each(|server| require_all_others(&mut cluster, server));
            (cluster, passing)
        });
        cluster.cuts.clear();
        cluster.isolate(2);
        cluster.write();
        cluster.run_for(ms(3000));
        [0, 1, 3].into_iter().for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.cuts.clear();

        for (server, snapshot) in [(1, first), (3, second)] {
            match cluster.rng.random_range(0..3) {
                0 => cluster.revert(server, snapshot, Revert::WithClock),
                1 => cluster.revert(server, snapshot, Revert::WithoutClock),
                _ => cluster.restart_with(server, snapshot.servers[server].disk.clone()),
            }
            require_all_others(&mut cluster, server);
        }
        let own = cluster.servers[0].disk.clone();
        let has_passing = cluster.rng.random();
        start_on(
            &mut cluster,
            0,
            BARE_MOUNT_POINT,
            if has_passing { passing } else { Disk::new() },
        );
        assert_eq!(cluster.try_write(GROUP, ms(4000)), None);
        // Its disk has now heard of the stand-in.
        cluster.reboot(1);
        require_all_others(&mut cluster, 1);
        assert_eq!(cluster.try_write(GROUP, ms(4000)), None);
        start_on(&mut cluster, 0, OWN_VOLUME, own);
        wait_for_three_voters(&mut cluster);
    }
}

#[test]
fn a_bare_mount_point_is_not_a_servers_own_volume_because_it_last_ran_there() {
    let mut cluster = at_rest(3, None, 1);
    start_on(&mut cluster, 2, BARE_MOUNT_POINT, Disk::new());
    cluster.run_for(ms(150));
    cluster.hang_up(2);
    cluster.run_for(ms(1000));
    cluster.reboot(1);
    require_all_others(&mut cluster, 1);
    start_on(&mut cluster, 2, BARE_MOUNT_POINT, Disk::new());
    cluster.assert_waits(1, &[2]);
}
