//! Which servers vote on the metadata.

use super::*;

impl Cluster {
    /// The zone of each of the metadata's voters, sorted.
    fn voting_zones(&self) -> String {
        let Metadata { servers, voters, .. } = self.metadata();
        let mut zones = Vec::from_iter(voters.iter().filter_map(|id| servers[id].zone.clone()));
        zones.sort();
        zones.concat()
    }
}

#[test]
fn the_metadatas_votes_spread_over_zones_in_whatever_order_the_servers_joined() {
    let cases = [
        ("aaabbbccc", "aabbc"),
        ("aaaaabbbbbccccc", "aabbc"),
        ("aaabcd", "aabcd"),
        ("aabc", "abc"),
        ("aaaaabc", "abc"),
        ("aaaaabbbbb", "aaabb"),
        ("abcd", "abcd"),
    ];
    for (zones, voting) in cases {
        let mut cluster = Cluster::in_zones(zones);
        cluster.follow_plans();
        assert_eq!(cluster.voting_zones(), voting, "{zones}");
    }
}

#[test]
fn no_vote_moves_between_zones_while_a_voter_is_down() {
    let mut cluster = Cluster::in_zones("aaabbbccc");
    cluster.down.insert(ServerId(3), Duration::from_secs(1));
    assert_eq!(cluster.plan(), []);
}

#[test]
fn one_of_only_three_metadata_voters_can_be_drained() {
    let mut cluster = Cluster::in_zones("aaabc");
    cluster.follow_plans();
    let voter = cluster.metadata().voters[0];
    cluster.apply(MetadataCommand::Drain(voter)).unwrap();
    cluster.follow_plans();
    assert!(cluster.metadata().has_removed(voter));
    assert_eq!(cluster.voting_zones(), "abc");
}

#[test]
fn a_list_of_servers_from_before_a_drain_ended_can_still_be_given_its_zones() {
    let mut cluster = Cluster::in_zones("abca");
    cluster.apply(MetadataCommand::Drain(ServerId(3))).unwrap();
    cluster.follow_plans();
    assert_eq!(cluster.metadata().with_zones(&ids(&[2, 3])), [(ServerId(2), Some("c"))]);
}
