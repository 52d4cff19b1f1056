//! Decides the fate of each message.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::dice::Dice;

/// How late a straggler can be: longer than a lease, an election or a restart.
const STRAGGLING: Duration = Duration::from_secs(3);

pub struct Network {
    delay: Duration,
    /// Nothing gets from the first of a pair to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The share of messages that are lost, and likewise those repeated and those very late.
    pub noise: f64,
    /// Search threads' messages take up to this much longer.
    pub baton_delay: Duration,
}

impl Network {
    pub fn new(delay: Duration) -> Self {
        Self { delay, cuts: BTreeSet::new(), noise: 0.0, baton_delay: Duration::ZERO }
    }

    /// The delay of each copy that arrives.
    pub fn carry(&self, from: usize, to: usize, dice: &mut Dice) -> [Option<Duration>; 2] {
        if self.cuts.contains(&(from, to)) {
            return [None; 2];
        }
        [!dice.chance(self.noise), dice.chance(self.noise)].map(|arrives| {
            arrives.then(|| match dice.chance(self.noise) {
                true => dice.up_to(STRAGGLING),
                false => self.delay / 4 + dice.delay(self.delay),
            })
        })
    }
}
