//! Packets and logs with random bytes changed. The only requirement is that nothing panics.

use rand::RngExt;
use rand::rngs::StdRng;
use trellis_types::{Moment, ServerId};

use super::cluster::{Cluster, GROUP, ms};
use super::host::Disk;
use crate::{Config, GroupEvent, Groups, Output, Recovery};

fn garble(bytes: &mut [u8], rng: &mut StdRng) {
    let byte = &mut bytes[rng.random_range(0..bytes.len())];
    *byte = match rng.random_range(0..3) {
        0 => rng.random(),
        1 => rng.random_range(0..10),
        _ => byte.wrapping_add(1),
    };
}

/// A short history with every kind of message: writes, a read, an election and a snapshot.
fn eventful_cluster() -> Cluster {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.wiretap = Some(Vec::new());
    cluster.read(0, GROUP);
    cluster.wait_until("the group has moved", |c| {
        c.set_replicas(GROUP, &[1, 2, 3]);
        c.write();
        c.run_for(ms(200));
        c.status(0).is_none()
    });
    cluster
}

fn recover(server: usize, disk: &Disk) -> Option<Groups> {
    let mut recovery = Recovery::default();
    disk.iter().try_for_each(|(_, record)| recovery.replay(record).map(drop)).ok()?;
    Groups::new(Config::new(ServerId(server as u32), 1), recovery, Moment::ZERO).ok()
}

/// Runs a server with no peers and a disk that takes no time.
fn run_alone(groups: &mut Groups, now: Moment) {
    groups.handle_tick(now);
    while let Some(output) = groups.poll(now) {
        match output {
            Output::Write { batch, .. } => groups.handle_synced(batch),
            Output::Group(_, GroupEvent::Fetch { snapshot, .. }) => drop(groups.install(snapshot)),
            _ => {}
        }
    }
}

#[test]
fn a_garbled_log_is_refused_or_recovered() {
    let mut cluster = eventful_cluster();
    let mut refused = 0;
    for _ in 0..5000 {
        let mut disk = cluster.servers[1].disk.clone();
        let batch = cluster.rng.random_range(0..disk.len());
        garble(&mut disk[batch].1, &mut cluster.rng);
        match recover(1, &disk) {
            Some(mut groups) => run_alone(&mut groups, Moment::ZERO),
            None => refused += 1,
        }
    }
    assert!((1..5000).contains(&refused));
}

#[test]
fn garbled_packets_do_not_crash_their_addressee() {
    let Cluster { wiretap, mut rng, .. } = eventful_cluster();
    let packets = wiretap.unwrap();
    for round in 0..2000 {
        // The same seed gives the same start, so the recorded packets fit it.
        let server = round % 4;
        let mut fresh = Cluster::with_group(4, &[0, 1, 2]);
        let mut groups = fresh.servers[server].process.take().unwrap().groups;
        let mut now = fresh.now;
        for (from, _, bytes) in packets.iter().filter(|(_, to, _)| *to == server) {
            let mut bytes = bytes.clone();
            if rng.random_bool(0.1) {
                garble(&mut bytes, &mut rng);
            }
            if let Ok(packet) = postcard::from_bytes(&bytes) {
                groups.handle_packet(ServerId(*from as u32), packet, now);
            }
            now += ms(15);
            run_alone(&mut groups, now);
        }
    }
}
