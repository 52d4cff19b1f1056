//! Keeps trials within a share of a server's CPU.

use std::time::Duration;

use trellis_types::Moment;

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

#[cfg(test)]
mod tests {
    use super::*;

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
