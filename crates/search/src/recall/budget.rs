//! Keeps trials within a share of a server's CPU.

use std::time::Duration;

use trellis_types::Moment;

/// A scan rests once it has worked for this long, so a search that wants its core waits about that at most.
const SLICE: Duration = Duration::from_micros(500);
/// While it lasts, a scan takes this share of a core, or this many times its budget if that is more.
const LEAST_DUTY: f64 = 0.2;
const DUTY_PER_BUDGET: f64 = 4.0;

/// A server's debt for trials, whoever began them. Each server that begins a batch waits, before its
/// next, until every server has paid for it. So they take turns, and together keep to every budget.
#[derive(Default)]
pub struct TrialBudget {
    paid_at: Moment,
}

impl TrialBudget {
    /// Charges CPU time to a server that can spare so many `cores`, and returns when it will have paid.
    /// The charge takes at least `spacing` to pay, since cheap trials need not be ever more frequent.
    pub fn charge(
        &mut self,
        (cost, spacing): (Duration, Duration),
        cores: f64,
        now: Moment,
    ) -> Moment {
        let pause = cost.div_f64(cores).max(spacing);
        self.paid_at = self.paid_at.max(now) + pause;
        self.paid_at
    }

    pub fn paid_at(&self) -> Moment {
        self.paid_at
    }
}

/// Spreads one scan's work out. The budget is only a mean, and all servers scan at once. Where they share
/// cores, unbroken scans would hold up every hand-off, since a low priority does not make a running thread yield.
pub struct ScanRests {
    duty: f64,
    /// The scan's work at its last rest.
    rested_at: Duration,
}

impl ScanRests {
    /// For a server that can spare so many `cores`.
    pub fn new(cores: f64) -> Self {
        Self { duty: (DUTY_PER_BUDGET * cores).clamp(LEAST_DUTY, 1.0), rested_at: Duration::ZERO }
    }

    /// The rest that is due once the scan has `worked` so long in all.
    pub fn due(&mut self, worked: Duration) -> Option<Duration> {
        let slice = worked.checked_sub(self.rested_at).filter(|&slice| slice >= SLICE)?;
        self.rested_at = worked;
        Some(slice.mul_f64(self.duty.recip() - 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_rests_after_each_slice_and_still_ends_well_within_the_time_that_pays_for_it() {
        let (slab, slabs) = (Duration::from_micros(200), 3000);
        for (cores, duty) in [(0.01, 0.2), (0.12, 0.48), (0.96, 1.0)] {
            let mut pacing = ScanRests::new(cores);
            let rests = Vec::from_iter((1..=slabs).filter_map(|nth| pacing.due(slab * nth)));
            let taken = slab * slabs + rests.iter().sum();
            assert_eq!(rests.len(), 1000);
            assert!(((slab * slabs).div_duration_f64(taken) - duty).abs() < 1e-3, "{taken:?}");
        }
    }

    #[test]
    fn any_number_of_servers_take_turns_within_three_percent_of_another_ones_threads() {
        for servers in [1, 4, 40] {
            let (mut budget, cost) = (TrialBudget::default(), Duration::from_millis(30));
            let mut turns = vec![(Moment::ZERO, 0u32); servers];
            for _ in 0..4000 {
                let (due, count) = turns.iter_mut().min().unwrap();
                (*due, *count) =
                    (budget.charge((cost, Duration::ZERO), 0.03 * 4.0, *due), *count + 1);
            }
            let share = (cost * 4000).div_duration_f64(budget.paid_at - Moment::ZERO) / 4.0;
            assert!((share - 0.03).abs() < 1e-6, "{share}");
            assert!(turns.iter().all(|&(_, count)| count == 4000 / servers as u32));
        }
    }
}
