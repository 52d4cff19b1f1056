//! Stamps that format 9 spelt out, once the cluster is in format 10.

use trellis_replica::Versioned;
use trellis_types::format::FormatVersion;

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
#[should_panic(expected = "known issue 3402")]
fn known_issue_3402_the_names_go_even_if_the_point_is_not_written_again() {
    let mut cluster = finalized_after_a_removal();
    cluster.run_for(Duration::from_secs(10));
    assert!(!has_name(&mut cluster), "known issue 3402");
}
