//! Makes one list of the hits of several searches.

use std::collections::BTreeMap;

use trellis_api::{Error, Id, Result};

#[derive(Clone, Copy, PartialEq)]
pub enum Fusion {
    /// Reciprocal rank fusion (Cormack, Clarke and Büttcher, 2009). A list's first hit scores `1 / k`, and its next `1 / (k + 1)`.
    ByRank { k: u32 },
    /// Each list's scores are scaled so that three standard deviations from their mean are 0 and 1.
    ByScore,
}

impl Fusion {
    /// There must be no `weights`, or one for each of the `lists`.
    pub fn check(self, weights: &[f32], lists: usize) -> Result<()> {
        let is_sound = lists > 0
            && self != Self::ByRank { k: 0 }
            && [0, lists].contains(&weights.len())
            && weights.iter().all(|&weight| weight.is_finite() && weight >= 0.0);
        let advice = "give a fusion some searches, a `k` from 1, and no weights or one from 0 for each search";
        is_sound.then_some(()).ok_or_else(|| Error::invalid(advice))
    }

    /// What each hit of a list adds, given their scores.
    fn shares(self, weight: f64, scores: &[f64]) -> Vec<f64> {
        let count = scores.len() as f64;
        let mean = scores.iter().sum::<f64>() / count;
        let deviation =
            (scores.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (count - 1.0)).sqrt();
        let share = |(rank, score): (u32, &f64)| match self {
            Self::ByRank { k } => 1.0 / (f64::from(rank) / weight + f64::from(k) - 1.0),
            Self::ByScore if deviation > 0.0 => weight * (0.5 + (score - mean) / (6.0 * deviation)),
            Self::ByScore => weight * 0.5,
        };
        (1..).zip(scores).map(share).collect()
    }
}

/// Each id once, with its fused score, greatest first. Ties keep the order in which they came.
pub fn fuse<H>(
    fusion: Fusion,
    weights: &[f32],
    lists: Vec<Vec<H>>,
    id_and_score: impl Fn(&H) -> (Id, f32),
) -> Vec<(f32, H)> {
    let (mut fused, mut places) = (Vec::new(), BTreeMap::new());
    for (at, list) in lists.into_iter().enumerate() {
        let scores = Vec::from_iter(list.iter().map(|hit| id_and_score(hit).1.into()));
        let shares = fusion.shares(weights.get(at).copied().unwrap_or(1.0).into(), &scores);
        for (hit, share) in list.into_iter().zip(shares) {
            let place = *places.entry(id_and_score(&hit).0).or_insert(fused.len());
            match fused.get_mut(place) {
                Some((sum, _)) => *sum += share,
                None => fused.push((share, hit)),
            }
        }
    }
    fused.sort_by(|a, b| b.0.total_cmp(&a.0));
    fused.into_iter().map(|(score, hit)| (score as f32, hit)).collect()
}
