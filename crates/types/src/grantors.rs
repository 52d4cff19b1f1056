//! How to make sure of a read lease without trusting its holder's clock.
//!
//! A machine may be paused together with its clock, and wake with a lease that looks good. But a
//! grantor stops waiting for a holder only when its *own* clock has passed the end of the grant. So
//! if that clock was read after a request began, and had not got so far, the grant still stood.
//! Only readings of one clock are compared, so this holds however many machines were paused.

use serde::{Deserialize, Serialize};

use crate::{Moment, ServerId};

/// A moment by one server's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub server: ServerId,
    /// The server's boot id. The clock may begin again in another boot.
    pub boot: u64,
    pub at: Moment,
}

impl ClockReading {
    /// Whether this was read from the same clock as `end`, before that got so far.
    pub fn is_before(&self, end: &Self) -> bool {
        self.is_of_same_clock(end) && self.at < end.at
    }

    pub fn is_of_same_clock(&self, other: &Self) -> bool {
        (self.server, self.boot) == (other.server, other.boot)
    }
}

/// Whose clocks can confirm a replica's lease. There is a quorum for each set of voters, so two in a
/// joint configuration, and none if the lease depends on no other server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grantors(pub Vec<Quorum>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// How many of the grants must be confirmed.
    pub needed: usize,
    /// When each grant ends, by its grantor's clock.
    pub ends: Vec<ClockReading>,
}

impl Grantors {
    /// Whether the replica had every write that was acknowledged before the first of these
    /// readings was taken.
    pub fn are_confirmed_by(&self, readings: &[ClockReading]) -> bool {
        self.0.iter().all(|quorum| quorum.shortfall(readings) == 0)
    }
}

impl Quorum {
    /// The grantors whose grants these readings do not confirm.
    pub fn unconfirmed(&self, readings: &[ClockReading]) -> impl Iterator<Item = ServerId> {
        let stood = |end: &ClockReading| readings.iter().any(|reading| reading.is_before(end));
        self.ends.iter().filter(move |end| !stood(end)).map(|end| end.server)
    }

    /// How many more grants must be confirmed.
    pub fn shortfall(&self, readings: &[ClockReading]) -> usize {
        self.needed.saturating_sub(self.ends.len() - self.unconfirmed(readings).count())
    }
}

/// Few servers whose answers, with those of the `given` ones, satisfy all quorums. Each of those is how many answers are
/// needed, and who can give them. Of servers that help equally, the one with the highest `rank` is chosen.
pub fn fewest_to_ask<'a, T: Copy + Eq + 'a>(
    quorums: impl Iterator<Item = (usize, &'a [T])> + Clone,
    given: &[T],
    rank: impl Fn(T) -> u32,
) -> Vec<T> {
    let falls_short = |chosen: &[T], (needed, servers): (usize, &[T])| {
        let answers = servers.iter().filter(|&it| given.contains(it) || chosen.contains(it));
        answers.count() < needed.min(servers.len())
    };
    let (mut chosen, mut helps) = (Vec::new(), Vec::<(T, usize)>::new());
    loop {
        let helpers = quorums.clone().filter(|&it| falls_short(&chosen, it)).flat_map(|it| it.1);
        for &server in helpers.filter(|&it| !given.contains(it) && !chosen.contains(it)) {
            match helps.iter_mut().find(|known| known.0 == server) {
                Some(known) => known.1 += 1,
                None => helps.push((server, 1)),
            }
        }
        let best = helps.drain(..).max_by_key(|&(server, helped)| (helped, rank(server)));
        let Some((server, _)) = best else { break };
        chosen.push(server);
    }
    // Later choices may have made an early one needless.
    for at in (0..chosen.len().saturating_sub(1)).rev() {
        let server = chosen.remove(at);
        if quorums.clone().any(|quorum| falls_short(&chosen, quorum)) {
            chosen.insert(at, server);
        }
    }
    chosen
}

/// The fence with which a replica has held its partition's lease. It can prove that a copy of an alias is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub partition: crate::PartitionId,
    /// The version of the metadata at which an alias of its collection last began to be switched.
    pub version: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_later_choices_make_needless_is_not_asked() {
        let ask = |quorums: &[(usize, &[u32])], given: &[u32]| {
            let mut asked = fewest_to_ask(quorums.iter().copied(), given, |server| server);
            asked.sort_unstable();
            asked
        };
        let star: [&[u32]; 6] = [&[9, 1], &[9, 2], &[9, 3], &[1, 0], &[2, 0], &[3, 0]];
        assert_eq!(ask(&star.map(|servers| (1, servers)), &[]), [0, 9]);
        let legs: [&[u32]; 6] = [&[9, 4], &[9, 5], &[9, 6], &[4, 1], &[5, 2], &[6, 3]];
        assert_eq!(ask(&legs.map(|servers| (1, servers)), &[]), [4, 5, 6]);
        assert_eq!(ask(&[(2, &[1, 2, 3]), (2, &[2, 3, 4])], &[1]), [3, 4]);
    }

    fn reading(server: u32, boot: u64, nanos: u64) -> ClockReading {
        ClockReading { server: ServerId(server), boot, at: Moment::from_nanos(nanos) }
    }

    #[test]
    fn only_an_earlier_reading_of_the_grantors_own_clock_confirms_a_grant() {
        let ends = vec![reading(1, 7, 100), reading(2, 8, 900)];
        let [one, both] = [1, 2].map(|needed| Quorum { needed, ends: ends.clone() });
        let (voter, joint) = (Grantors(vec![one.clone()]), Grantors(vec![one, both]));
        assert!(voter.are_confirmed_by(&[reading(1, 7, 99)]));
        for useless in [reading(1, 7, 100), reading(1, 8, 99), reading(3, 7, 99)] {
            assert!(!voter.are_confirmed_by(&[useless]));
        }
        assert!(!joint.are_confirmed_by(&[reading(1, 7, 98), reading(1, 7, 99)]));
        assert!(joint.are_confirmed_by(&[reading(1, 7, 99), reading(2, 8, 899)]));
        assert!(Grantors::default().are_confirmed_by(&[]));
    }
}
