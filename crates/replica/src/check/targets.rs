//! Tells a leader which slots are occupied in the slabs that its partition points into.
//!
//! Among a billion vectors those are tens of thousands of slabs. So most are described by their few free slots,
//! and the list is made in slices that leave the control thread to its other work.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, PartitionId};

use super::CheckRequest;
use super::audit::{Occupancy, SlabCensus, Slots};
use super::subject::Findings;
use crate::context::WriteContext;
use crate::upkeep::{Booking, Chore};

const TARGETS_PER_SLICE: usize = 2048;
/// What listing and encoding one costs.
const TARGET_COST: Duration = Duration::from_nanos(500);

/// The occupancy of a slab that is nearly full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// No slot from this one on is occupied.
    end: u16,
    free: Vec<u16>,
}

impl Gaps {
    /// There are none if a bit for each slot is shorter.
    pub fn of(occupancy: &Occupancy) -> Option<Self> {
        let end = (0..occupancy.slots()).rfind(|&it| occupancy.holds(it)).map_or(0, |it| it + 1);
        let free = Vec::from_iter((0..end as u16).filter(|&it| !occupancy.holds(it.into())));
        (free.len() * u16::BITS as usize <= end).then_some(Self { end: end as u16, free })
    }
}

impl Slots for Gaps {
    fn holds(&self, index: usize) -> bool {
        index < self.end.into() && self.free.binary_search(&(index as u16)).is_err()
    }
}

/// A request for one partition's tally, while it is being made.
#[derive(Default)]
pub(super) struct TallyDraft {
    pub partition: PartitionId,
    targets: Vec<(Address, Occupancy)>,
    gapped: Vec<(Address, Gaps)>,
    booking: Booking,
}

impl TallyDraft {
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, ..Self::default() }
    }

    /// Adds a slice if the budget allows. Returns whether the request is whole.
    pub fn advance(&mut self, cx: &mut WriteContext, findings: &Findings) -> bool {
        let census = findings.subjects[&self.partition].census.as_ref();
        let rest =
            census.map_or(&[][..], |it| &it.targets[self.targets.len() + self.gapped.len()..]);
        let slice = &rest[..rest.len().min(TARGETS_PER_SLICE)];
        if !cx.may_do(&mut self.booking, Chore::Check, TARGET_COST * slice.len() as u32) {
            return false;
        }
        for &first in slice {
            match findings.slab(first) {
                Some(SlabCensus { gaps: Some(gaps), .. }) => {
                    self.gapped.push((first, gaps.clone()))
                }
                slab => self
                    .targets
                    .push((first, slab.map(|it| it.occupied.clone()).unwrap_or_default())),
            }
        }
        cx.resume_soon();
        slice.len() == rest.len()
    }

    pub fn into_request(self) -> CheckRequest {
        CheckRequest::Tally { targets: self.targets, gapped: self.gapped }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn without(free: impl Fn(usize) -> bool) -> Occupancy {
        let mut bits = Occupancy::default();
        (0..1750).filter(|&slot| !free(slot)).for_each(|slot| bits.set(slot));
        bits
    }

    #[test]
    fn gaps_say_what_the_bits_do_and_are_used_only_where_they_are_shorter() {
        for every in [20, 583, 1749, usize::MAX] {
            let bits = without(|slot| slot % every == 0);
            let gaps = Gaps::of(&bits).unwrap();
            assert!((0..3000).all(|slot| gaps.holds(slot) == bits.holds(slot)), "{every}");
        }
        assert_eq!(Gaps::of(&without(|slot| slot % 10 == 0)), None);
    }
}
