//! Looking ids up in tables that have been saved.

use std::time::Duration;

use trellis_replica::WriteOutcome;

use crate::cluster::Cluster;
use crate::{assert_sound, deletes, insert};

#[test]
fn a_table_that_is_much_used_is_not_read_again_unless_memory_is_short() {
    for (spare_bytes, is_kept) in [(u64::MAX, true), (0, false)] {
        let mut cluster = Cluster::new(1);
        insert(&mut cluster, (0..2400).step_by(2));
        assert_sound(&mut cluster, 1200);
        for server in cluster.servers.values_mut() {
            cluster.placement.keys().for_each(|&partition| server.checkpoint(partition));
        }
        cluster.run_for(Duration::from_secs(1));
        for _ in 0..3 {
            let found = cluster.get((0..2400).collect());
            assert!(found.iter().map(|it| it.id.to_integer()).eq((0..2400).step_by(2)));
        }
        cluster.servers.values_mut().for_each(|it| it.partitions.set_spare_memory(spare_bytes));
        cluster.run_for(Duration::from_secs(1));
        for server in cluster.servers.values() {
            server.disk.files().keys().for_each(|name| server.disk.set_unreadable(name, true));
        }
        cluster.has_bad_disks = true;
        let written = cluster.write(deletes(1000..1020));
        assert_eq!(written.iter().all(|it| it.outcome == WriteOutcome::Saved), is_kept);
    }
}
