//! Damage to a file that only a restart would read does not last until then.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Config, EraseWithin, WriteOutcome};

use crate::cluster::{Cluster, config, upsert};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const WITHIN_S: u64 = 30;

#[test]
fn logs_and_enrolments_that_were_damaged_on_every_server_are_sound_at_a_later_restart() {
    let erase_within = EraseWithin(Duration::from_secs(WITHIN_S));
    let settings = |address| Config { erase_within, ..config(address) };
    let mut cluster = Cluster::default();
    for address in SERVERS {
        cluster.start(address, settings(address), Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    cluster.run_for(WITHIN_S);
    for id in 0..5 {
        assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved);
    }
    cluster.run_for(1);
    for host in cluster.hosts.values() {
        for (name, contents) in host.disk.files() {
            if !contents.is_empty() && (name.starts_with("log-") || name.starts_with("enrolment")) {
                host.disk.flip_bit(&name, 100);
            }
        }
    }
    cluster.run_for(WITHIN_S);
    for (address, disk) in SERVERS.map(|address| (address, cluster.kill(address))) {
        cluster.start(address, settings(address), disk);
    }
    SERVERS.into_iter().for_each(|address| cluster.until_ready(address));
    assert_eq!(cluster.stored("a", collection), [0, 1, 2, 3, 4]);
}
