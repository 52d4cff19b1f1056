//! A penalty for each pair of servers that share a partition. If two such servers die together, that
//! partition loses its majority. And each such pair exchanges packets of its own, for leases and logs.
//! journal/copysets.md has what the penalty gains and costs.

use super::place::Placement;

/// In the units of the annealing's temperature, for each partition that there is to a server.
const PAIR_COST: f32 = 0.004;
/// Among no more servers than this, nearly every pair shares a partition whatever the penalty.
pub const MAX_EXEMPT_SERVERS: usize = 10;

pub struct Pairs {
    servers: usize,
    /// For each two servers, how many partitions they share.
    shared: Vec<i32>,
    cost: f32,
}

impl Pairs {
    pub fn of(placement: &Placement, servers: usize) -> Self {
        let weight = if servers > MAX_EXEMPT_SERVERS { PAIR_COST } else { 0.0 };
        let cost = weight * placement.len() as f32 / servers as f32;
        let mut pairs = Self { servers, shared: vec![0; servers * servers], cost };
        for replicas in placement {
            for (at, &one) in replicas.iter().enumerate() {
                replicas[..at].iter().for_each(|&other| _ = pairs.add(one, other, 1));
            }
        }
        pairs
    }

    /// Moves one of a partition's `replicas`, and returns the rise in the penalty. They may be listed
    /// as they are before the move, or after.
    pub fn shift(&mut self, replicas: &[u32], from: u32, to: u32) -> f32 {
        let others = replicas.iter().filter(|other| ![from, to].contains(other));
        let added: i32 =
            others.map(|&other| self.add(from, other, -1) + self.add(to, other, 1)).sum();
        self.cost * added as f32
    }

    /// Returns the change in the number of pairs that share any partition.
    fn add(&mut self, one: u32, other: u32, partitions: i32) -> i32 {
        let shared =
            &mut self.shared[one.min(other) as usize * self.servers + one.max(other) as usize];
        let before = shared.signum();
        *shared += partitions;
        shared.signum() - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_pays_for_the_pairs_that_it_makes_and_earns_those_that_it_ends() {
        let placement = vec![vec![0, 1, 2], vec![0, 1, 2], vec![0, 3, 4]];
        let mut pairs = Pairs::of(&placement, 30);
        assert_eq!(pairs.shift(&placement[0], 2, 3), pairs.cost);
        assert_eq!(pairs.shift(&placement[1], 2, 3), -2.0 * pairs.cost);
        assert_eq!(pairs.shift(&placement[1], 3, 2), 2.0 * pairs.cost);
        assert!(pairs.cost > 0.0);
        assert_eq!(Pairs::of(&placement, 10).shift(&placement[0], 2, 3), 0.0);
    }
}
