//! Shares a search thread's disk queue out between API keys.

use std::collections::BTreeMap;

use trellis_search::KeyTag;

/// How many reads each key has waiting for one thread's disk.
#[derive(Default)]
pub(super) struct DiskShares(BTreeMap<KeyTag, usize>);

impl DiskShares {
    /// Counts a read, and returns whether it goes ahead of the others. It does if its key has under
    /// half of an equal share of them.
    pub fn begin(&mut self, key: KeyTag) -> bool {
        *self.0.entry(key).or_default() += 1;
        2 * self.0[&key] * self.0.len() < self.0.values().sum()
    }

    pub fn end(&mut self, key: KeyTag) {
        let reads = self.0.get_mut(&key).expect("its read has begun");
        *reads -= 1;
        if *reads == 0 {
            self.0.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD: KeyTag = KeyTag(1);
    const MODEST: KeyTag = KeyTag(2);

    #[test]
    fn the_reads_of_a_key_that_has_few_go_first() {
        let mut shares = DiskShares::default();
        assert!((0..300).all(|_| !shares.begin(FLOOD)));
        assert_eq!((0..300).filter(|_| shares.begin(MODEST)).count(), 99);
        (0..300).for_each(|_| shares.end(FLOOD));
        assert!(!shares.begin(MODEST));
    }
}
