//! Elections on disks whose syncs take about as long as the election time-out, or longer.

use super::cluster::{Cluster, GROUP, ids, ms};
use super::majorities::at_rest;
use crate::Urgency;

#[test]
fn a_leader_is_elected_however_slow_all_disks_are() {
    let faults: [fn(&mut Cluster); 3] = [|c| c.freeze(0, ms(2000)), |c| c.kill(0), |c| c.reboot(0)];
    for (size, sync_ms) in
        [3, 5].into_iter().flat_map(|n| [300, 500, 700, 1000, 2000].map(|it| (n, it)))
    {
        for (seed, fault) in faults.iter().cycle().take(12).enumerate() {
            let mut cluster = at_rest(size, Some(3), seed as u64);
            cluster.servers.iter_mut().for_each(|server| server.sync_time = ms(sync_ms));
            cluster.try_write(GROUP, ms(20 * sync_ms)).expect("a write before the fault");
            fault(&mut cluster);
            // A vote, a notary's receipt and an entry each take two syncs in a row, behind one that is under way.
            let is_saved = cluster.try_write(GROUP, ms(3000 + 20 * sync_ms)).is_some();
            assert!(is_saved, "{size} servers, syncs of {sync_ms} ms, seed {seed}");
        }
    }
}

/// A batch that is queued behind another waits for two syncs.
#[test]
fn a_disk_that_finishes_a_sync_every_second_has_not_hung() {
    let mut cluster = at_rest(3, Some(3), 1);
    cluster.servers.iter_mut().for_each(|server| server.sync_time = ms(700));
    let hung = |c: &Cluster| Vec::from_iter(c.groups(0).hung_disks(ms(1000), c.now));
    cluster.keep("no disk has hung", ms(10_000), |c| {
        _ = c.propose(0, GROUP, Urgency::Prompt);
        hung(c).is_empty()
    });
    [0, 1].into_iter().for_each(|server| cluster.servers[server].sync_time = ms(60_000));
    cluster.run_for(ms(2000));
    assert_eq!(hung(&cluster), ids(&[1, 0]));
}

/// Elections have long failed for want of notaries. The voter then restarts, and so never sends its notarised vote.
#[test]
fn an_election_on_quick_disks_is_not_given_the_time_that_slow_ones_need() {
    for restarted in [1, 2] {
        let mut cluster = at_rest(4, None, 1);
        cluster.kill(0);
        cluster.isolate(3);
        cluster.run_for(ms(22_000));
        cluster.kill(restarted);
        cluster.start(restarted);
        cluster.cuts.clear();
        assert!(cluster.try_write(GROUP, ms(6000)).is_some(), "server {restarted}");
    }
}
