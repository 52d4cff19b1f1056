//! Evens out the servers' work in the long run.
//!
//! Equal numbers of searches are not equal work, since some servers are handed more batons. A search
//! prefers a server with less load, but that acts only while a difference remains. So a client also
//! accrues each server's excess of load, like the integral term of a PI controller.

use trellis_types::ServerId;

/// The share of a server's excess that each report adds to its bias, and the share of the bias that stays.
const ACCRUED_SHARE: f32 = 0.25;
const KEPT_SHARE: f32 = 0.98;
/// A hot region's servers stay busy whatever their biases, which must soon be undone when it cools.
const MAX_BIAS: f32 = 0.3;

/// What to add to each server's load score, in ascending order of server.
#[derive(Default)]
pub struct LoadBiases(Vec<(ServerId, f32)>);

impl LoadBiases {
    #[inline]
    pub fn of(&self, server: ServerId) -> f32 {
        self.0.binary_search_by_key(&server, |bias| bias.0).map_or(0.0, |at| self.0[at].1)
    }

    /// The biases after a report of the live servers' loads. Reports should be some tenths of a second apart.
    pub fn after(&self, mut loads: Vec<(ServerId, f32)>) -> Self {
        loads.retain(|(_, load)| load.is_finite());
        loads.sort_by_key(|&(server, _)| server);
        let mean = loads.iter().map(|(_, load)| load).sum::<f32>() / loads.len() as f32;
        for (server, load) in &mut loads {
            let bias = KEPT_SHARE * self.of(*server) + ACCRUED_SHARE * (*load - mean);
            *load = bias.clamp(-MAX_BIAS, MAX_BIAS);
        }
        Self(loads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_lasting_excess_outweighs_itself_and_a_large_one_is_soon_forgotten() {
        let after = |biases: LoadBiases, loads: [f32; 2], reports: usize| {
            let loads = vec![(ServerId(1), loads[0]), (ServerId(0), loads[1])];
            (0..reports).fold(biases, |biases, _| biases.after(loads.clone()))
        };
        assert!(after(LoadBiases::default(), [0.71, 0.69], 60).of(ServerId(1)) > 0.05);
        let hot = after(LoadBiases::default(), [1.0, 0.0], 1000);
        assert_eq!((hot.of(ServerId(0)), hot.of(ServerId(2))), (-MAX_BIAS, 0.0));
        assert!(after(hot, [0.3, 0.7], 6).of(ServerId(1)) < 0.0);
    }
}
