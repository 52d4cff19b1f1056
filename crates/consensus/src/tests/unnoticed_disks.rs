//! Old disks that their own notaries cannot tell from current ones.

use super::cluster::{Cluster, GROUP, ms};
use super::host::Disk;
use crate::Urgency;

/// Server 0 goes back to a log that is longer than the one that it had acknowledged, and differs from it.
#[test]
fn a_follower_that_goes_back_to_uncommitted_entries_commits_none_of_them() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    cluster.isolate(0);
    (0..20).for_each(|_| _ = cluster.propose(0, GROUP, Urgency::Prompt).unwrap());
    cluster.run_for(ms(3000));
    let (old, incarnation) = (cluster.servers[0].disk.clone(), cluster.groups(0).incarnation());
    cluster.cuts.clear();
    cluster.cut_off(&[0, 1, 2]);
    cluster.write();

    cluster.cuts.clear();
    cluster.cut_off(&[1, 2]);
    cluster.restart_with(0, old);
    cluster.run_for(ms(2000));
    cluster.cuts.clear();
    let leader = cluster.leaders(GROUP)[0];
    cluster.wait_until("it answers", |c| {
        c.read(leader, GROUP);
        c.answers(0)
    });
    cluster.write();
    assert_eq!(cluster.state(0, GROUP), cluster.state(leader, GROUP));
    assert_eq!(cluster.groups(0).incarnation(), incarnation);
}
