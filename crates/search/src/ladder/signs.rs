//! What a lean walk shows of its query. Searches with the same signs are taken to need the same effort.

use serde::{Deserialize, Serialize};

/// Seven ratios, each in bins half an octave wide. `walk/signs.rs` says what they measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signs {
    /// Each is under [`Self::BINS`].
    pub bins: [u8; Self::COUNT],
}

impl Signs {
    pub const COUNT: usize = 7;
    pub const BINS: usize = 64;

    /// A ratio that is not a number has the first bin to itself.
    pub(crate) fn of(ratios: [f32; Self::COUNT]) -> Self {
        let (middle, last) = ((Self::BINS / 2) as f32, (Self::BINS - 1) as f32);
        Self { bins: ratios.map(|ratio| (middle + 2.0 * ratio.log2()).clamp(1.0, last) as u8) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_ratio_has_a_bin() {
        let ratios = [f32::NAN, 0.0, 0.9, 1.0, 1.4, 1.5, f32::INFINITY];
        assert_eq!(Signs::of(ratios).bins, [0, 1, 31, 32, 32, 33, 63]);
    }
}
