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

#[test]
fn a_dead_server_loses_its_vote_if_three_voters_stay_and_gets_it_back_when_it_returns() {
    let cases = [
        ("abc", &[2][..], "abc"),
        ("abcd", &[3], "abc"),
        ("abcde", &[0], "bcde"),
        ("abcde", &[0, 4], "bcd"),
        ("aabbc", &[0], "abc"),
        ("aabbcc", &[0], "abbcc"),
        ("aabbcc", &[0, 1], "bbcc"),
    ];
    for (zones, dead, voting) in cases {
        let mut cluster = Cluster::in_zones(zones);
        cluster.follow_plans();
        let count = cluster.metadata().voters.len();
        cluster.down.extend(ids(dead).into_iter().map(|server| (server, REBUILD_AFTER)));
        cluster.follow_plans();
        assert_eq!(cluster.voting_zones(), voting, "{zones} without {dead:?}");
        cluster.down.clear();
        cluster.follow_plans();
        assert_eq!(cluster.metadata().voters.len(), count, "{zones} with {dead:?} again");
    }
}

#[test]
fn the_votes_come_to_rest_on_live_servers_whichever_two_die_and_whichever_is_drained() {
    let zone = |layout: u32, n| char::from(b'a' + (layout / 3u32.pow(n) % 3) as u8);
    for (count, layout) in (5..=6).flat_map(|n| (0..3u32.pow(n)).map(move |layout| (n, layout))) {
        let zones = String::from_iter((0..count).map(|n| zone(layout, n)));
        let mut cluster = Cluster::in_zones(&zones);
        let come_to_rest = |cluster: &mut Cluster| {
            while let Some(command) = cluster.plan().pop() {
                cluster.apply(command).unwrap();
                assert!(cluster.tickets < 100 && cluster.metadata().voters.len() >= 3, "{zones}");
            }
            let voters = &cluster.metadata().voters;
            assert!(voters.iter().all(|voter| !cluster.down.contains_key(voter)), "{zones}");
        };
        come_to_rest(&mut cluster);
        for dead in ids(&[0, 1]) {
            cluster.down.insert(dead, REBUILD_AFTER);
            come_to_rest(&mut cluster);
        }
        cluster.down.remove(&ServerId(0));
        cluster.apply(MetadataCommand::Drain(ServerId(2))).unwrap();
        come_to_rest(&mut cluster);
        assert!(cluster.metadata().has_removed(ServerId(2)), "{zones}");
    }
}
