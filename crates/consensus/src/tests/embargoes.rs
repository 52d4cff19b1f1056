//! A witness that has restarted since a server went away vouches for it as one that has kept running.

use rand::RngExt;

use super::cluster::{Cluster, GROUP, Revert, ms};
use super::majorities::{LONG, at_rest};
use super::random::seeds;

/// Server 0 has long been away.
fn without_the_first(size: usize, seed: u64) -> Cluster {
    let mut cluster = at_rest(size, Some(3), seed);
    cluster.kill(0);
    cluster.run_for(LONG);
    cluster
}

#[test]
fn a_server_returns_beside_a_dead_one_whoever_has_restarted_meanwhile() {
    let upsets: [fn(&mut Cluster); 3] = [
        |cluster| cluster.reboot(3),
        |cluster| cluster.freeze(3, ms(2000)),
        |cluster| cluster.cut_power(|_| false),
    ];
    for (size, upset) in [4, 5, 6].into_iter().flat_map(|size| upsets.map(|it| (size, it))) {
        for (before, after) in [(2, 0), (0, 1), (1, 1)] {
            let mut cluster = without_the_first(size, 1);
            for (count, is_last) in [(before, false), (after, true)] {
                for _ in 0..count {
                    upset(&mut cluster);
                    cluster.run_for(ms(4000));
                }
                if !is_last {
                    cluster.kill(1);
                    cluster.run_for(LONG);
                }
            }
            cluster.start(0);
            cluster.assert_all_serve(&format!("{size} servers, {before} and {after} upsets"));
        }
    }
}

/// Server 0 returns for a while, and works with server 1 and some witnesses. It goes back with one of those, which may
/// go back only to the middle of that time, and they meet only the others.
#[test]
fn a_server_that_returned_for_a_while_and_goes_back_with_a_witness_never_loses_a_write() {
    for seed in seeds() {
        println!("seed {seed}");
        let size = 4 + seed as usize % 3;
        let [mut cluster, snapshot] = [(); 2].map(|()| {
            let mut cluster = at_rest(size, Some(3), seed);
            // A server that is only cut off needs no witness to go on.
            cluster.isolate(0);
            cluster.run_for(LONG);
            cluster
        });
        let old = cluster.servers[0].disk.clone();
        let mut disks = vec![cluster.servers[3].disk.clone()];
        cluster.cuts.clear();
        cluster.isolate(2);
        for witness in 4..size {
            // It may be a notary of the others, but hears nothing of server 0.
            cluster.cuts.extend([(0, witness), (witness, 0)]);
            if cluster.rng.random() {
                cluster.cuts.extend([(3, witness), (witness, 3)]);
            }
        }
        if cluster.rng.random() {
            cluster.cuts.extend([(3, 1), (1, 3)]);
        }
        for _ in 0..150 {
            cluster.run_for(ms(2));
            if disks.last().map(|disk| disk.len()) != Some(cluster.servers[3].disk.len()) {
                disks.push(cluster.servers[3].disk.clone());
            }
        }
        cluster.try_write(GROUP, ms(4000));
        cluster.run_for(ms(3000));
        let is_power_cut = cluster.rng.random_bool(0.2);
        let stopped = (0..size).filter(|server| is_power_cut || [0, 1, 3].contains(server));
        stopped.for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));
        cluster.cuts.clear();
        match cluster.rng.random_range(0..4) {
            0 => cluster.revert(3, snapshot, Revert::WithoutClock),
            1 => cluster.restart_with(3, disks.swap_remove(0)),
            _ => {
                let at = cluster.rng.random_range(0..disks.len());
                cluster.restart_with(3, disks.swap_remove(at));
            }
        }
        (2..size)
            .filter(|&server| is_power_cut && server != 3)
            .for_each(|server| cluster.start(server));
        cluster.run_for(ms(3000));
        cluster.restart_with(0, old);
        cluster.try_write(GROUP, ms(4000));
        cluster.start(1);
        cluster.write();
    }
}
