//! The changes of payload that a replica has applied, and that other replicas may still answer without.

use std::collections::VecDeque;

use parking_lot::RwLock;
use trellis_types::PointKey;

/// Their log indexes, in order, and their points. `settled` is the index that is known to have settled.
#[derive(Default)]
pub struct Amendments(RwLock<VecDeque<(u64, Option<PointKey>)>>);

impl Amendments {
    /// Call this before the record changes. `None` stands for any point, as for the entries that a checkpoint holds.
    pub fn note(&self, index: u64, id: Option<PointKey>, settled: u64) {
        let mut all = self.0.write();
        let over = all.partition_point(|&(index, _)| index <= settled);
        all.drain(..over);
        all.push_back((index, id));
    }

    pub fn last(&self) -> Option<u64> {
        self.0.read().back().map(|&(index, _)| index)
    }

    /// Whether all of a point's have settled. Ask after reading its record.
    pub fn have_settled(&self, id: PointKey, settled: u64) -> bool {
        let all = self.0.read();
        let mut unsettled = all.iter().rev().take_while(|&&(index, _)| index > settled);
        unsettled.all(|&(_, amended)| amended.is_some_and(|amended| amended != id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_waits_for_the_checkpoint_and_for_its_own_amendments() {
        let (amendments, ids) = (Amendments::default(), [1, 2].map(PointKey::integer));
        let shown = |settled| ids.map(|id| amendments.have_settled(id, settled));
        amendments.note(5, None, 0);
        amendments.note(7, Some(ids[0]), 4);
        assert_eq!([4, 5, 7].map(shown), [[false, false], [false, true], [true, true]]);
        amendments.note(9, Some(ids[1]), 7);
        assert_eq!(shown(8), [true, false]);
        assert_eq!(amendments.0.read().len(), 1);
    }
}
