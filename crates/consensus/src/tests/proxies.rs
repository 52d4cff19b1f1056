//! A server that returns after one of its witnesses has died, and the proxy that the witness left.

use std::time::Duration;

use super::cluster::{Cluster, GROUP, ids, ms};
use super::host::Disk;

/// Longer than a silent witness is kept.
const LONG: Duration = ms(13_000);

impl Cluster {
    /// Server 2 has been away for long enough for the others to have dropped it.
    fn with_one_away(size: usize) -> Self {
        let mut cluster = Self::with_group(size, &[0, 1, 2]);
        cluster.hang_up(2);
        cluster.run_for(LONG);
        cluster
    }

    fn cut(&mut self, one: usize, others: &[usize]) {
        self.cuts.extend(others.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
}

#[test]
fn a_server_that_returns_need_not_wait_for_one_that_died_long_after_it() {
    for size in [4, 5, 9] {
        let mut cluster = Cluster::with_one_away(size);
        cluster.write();
        cluster.hang_up(0);
        cluster.start(2);
        assert!(cluster.write() < ms(2000));

        let incarnation = cluster.groups(2).incarnation();
        cluster.start(0);
        cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
        assert_eq!(cluster.groups(2).incarnation(), incarnation);
    }
}

#[test]
fn a_proxy_does_not_vouch_for_a_disk_that_its_author_knew_to_be_old() {
    let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
    cluster.run_for(LONG);
    cluster.cut(2, &[1, 3, 4]);
    cluster.cut(0, &[1]);
    let old = cluster.servers[2].disk.clone();
    cluster.write();
    cluster.hang_up(2);
    cluster.cuts.clear();
    cluster.run_for(LONG);
    // The leader passed the claim on to its outside witnesses, but they forget it.
    for outsider in [3, 4] {
        cluster.restart_with(outsider, Disk::new());
    }
    cluster.run_for(LONG);
    cluster.hang_up(0);
    cluster.restart_with(2, old);
    cluster.assert_waits(2, &[0]);
}

/// Server 0 takes server 2 back, and only server 3 hears of that, for a moment. Then server 0 saves a
/// write with server 2 alone. Whatever becomes of server 3, and though the heartbeats with the proxy
/// reach it again, the proxy must not count.
#[test]
fn a_proxy_ends_when_its_author_takes_the_server_back() {
    let fates: [fn(&mut Cluster); 5] = [
        |_| {},
        |cluster| cluster.hang_up(3),
        |cluster| {
            cluster.hang_up(3);
            cluster.start(3);
        },
        |cluster| cluster.restart_with(3, Disk::new()),
        |cluster| {
            cluster.hang_up(3);
            for server in [1, 2] {
                cluster.act(server, |process| {
                    process.groups.set_servers(&ids(&[0, 1, 2]));
                    process.groups.require_witnesses(Default::default(), |server| server.0 == 3)
                });
            }
        },
    ];
    for fate in fates {
        let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
        cluster.run_for(LONG);
        cluster.isolate(2);
        cluster.run_for(LONG);
        let old = cluster.servers[2].disk.clone();
        cluster.wiretap = Some(Vec::new());
        cluster.run_for(ms(1000));
        let late =
            cluster.wiretap.take().unwrap().into_iter().filter(|sent| (sent.0, sent.1) == (0, 3));

        cluster.cuts.clear();
        cluster.cut(1, &[0, 2]);
        cluster.cut(2, &[3]);
        cluster.wait_until("it is taken back", |c| c.answers(2));
        cluster.cut(0, &[3]);
        cluster.write();
        cluster.hang_up(0);
        cluster.restart_with(2, old);
        fate(&mut cluster);
        cluster.cuts.clear();
        late.for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
        cluster.keep("it waits", LONG, |c| !c.groups(2).is_admitted());
        assert_eq!(cluster.try_write(GROUP, LONG), None);
    }
}
