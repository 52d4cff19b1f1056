//! Elections on disks whose syncs take about as long as the election time-out, or longer.

use super::cluster::{Cluster, GROUP, ms};
use super::majorities::at_rest;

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
