//! Stamps that format 9 spelt out, once the cluster is in format 10.

use trellis_replica::{Guard, Versioned};
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;

use super::*;

fn set_format(cluster: &mut Cluster, format: FormatVersion) {
    cluster.servers.values_mut().for_each(|server| server.partitions.set_format(format));
}

fn has_name(cluster: &mut Cluster) -> bool {
    cluster.get(vec![0])[0].payload.windows(4).any(|bytes| bytes == b"jane")
}

fn finalized_after_a_removal() -> Cluster {
    let mut cluster = Cluster::new(1);
    set_format(&mut cluster, FormatVersion::EVIDENCE);
    insert(&mut cluster, 0..1);
    let write = Versioned::Change(r#"[2,{"jane":null}]"#.into());
    save(&mut cluster, vec![Write::Versioned { id: 0.into(), write }]);
    assert!(has_name(&mut cluster));
    set_format(&mut cluster, FormatVersion::WHOLE_WRITES);
    cluster
}

#[test]
fn a_change_without_a_version_takes_the_names_out_of_them() {
    let mut cluster = finalized_after_a_removal();
    save(&mut cluster, vec![Write::SetPayload { id: 0.into(), change: r#"{"a":1}"#.into() }]);
    assert!(!has_name(&mut cluster));
}

#[test]
fn the_names_go_even_if_the_point_is_not_written_again() {
    let mut cluster = finalized_after_a_removal();
    cluster.run_for(Duration::from_secs(10));
    assert!(!has_name(&mut cluster));
}

#[test]
fn a_point_that_was_kept_for_newer_changes_goes_only_when_its_delete_is_sent_again() {
    let mut cluster = Cluster::new(1);
    set_format(&mut cluster, FormatVersion::EVIDENCE);
    insert(&mut cluster, 0..100);
    for write in [Versioned::Change(r#"[7,{"p":7}]"#.into()), Versioned::Delete(5)] {
        let write = |id: u64| Write::Versioned { id: id.into(), write: write.clone() };
        save(&mut cluster, (0..80).map(write).collect());
    }
    cluster.servers.get_mut(&ServerId(0)).unwrap().checkpoint(PartitionId(1));
    set_format(&mut cluster, FormatVersion::WHOLE_WRITES);
    cluster.run_for(Duration::from_secs(10));
    let stored = cluster.get((0..100).collect());
    assert!(
        stored.len() == 100
            && !stored.iter().any(|it| trellis_types::stamps::are_spelt(&it.payload))
    );
    let delete = |id: u64| Write::Versioned { id: id.into(), write: Versioned::Delete(5) };
    save(&mut cluster, (0..80).map(delete).collect());
    assert_eq!(cluster.get((0..100).collect()).len(), 20);

    let (vector, guard) = (cluster.vector(), Guard::Version(6).into());
    save(
        &mut cluster,
        vec![Write::Guarded { id: 0.into(), vector, payload: Default::default(), guard }],
    );
    assert_eq!(Payload::decode(&cluster.get(vec![0])[0].payload).unwrap().json, r#"{"p":7}"#);
}
