//! Qdrant's scores, and the arithmetic on vectors that its queries need.

use trellis_api::Metric;

/// The score of a hit at one of Trellis's distances.
pub fn score(metric: Metric, distance: f32) -> f32 {
    match metric {
        Metric::L2 => distance.sqrt(),
        Metric::Cosine => 1.0 - distance,
        Metric::Dot => -distance,
    }
}

/// The greatest distance whose score is better than `threshold`. Scores are rounded, so it is found by bisection.
pub fn max_distance(metric: Metric, threshold: f32) -> f32 {
    let passes = |distance: f32| match metric {
        Metric::L2 => distance < 0.0 || score(metric, distance) < threshold,
        _ => score(metric, distance) > threshold,
    };
    // Numbers the floats in their order.
    let float = |at: i64| f32::from_bits(at.unsigned_abs() as u32).copysign(at as f32);
    let infinity = i64::from(f32::INFINITY.to_bits());
    let (mut passing, mut failing) = (-infinity, infinity);
    while failing - passing > 1 {
        let middle = passing.midpoint(failing);
        *(if passes(float(middle)) { &mut passing } else { &mut failing }) = middle;
    }
    float(passing)
}

/// A vector as Qdrant stores it, which under the cosine is at unit length.
pub fn as_stored(metric: Metric, mut vector: Vec<f32>) -> Vec<f32> {
    if metric == Metric::Cosine && vector.iter().any(|&x| x != 0.0) {
        let length = vector.iter().map(|&x| f64::from(x).powi(2)).sum::<f64>().sqrt();
        vector.iter_mut().for_each(|x| *x = (f64::from(*x) / length) as f32);
    }
    vector
}

/// The mean of the positive examples, moved as far again from the mean of any negative ones. All have one length.
pub fn average(positive: &[Vec<f32>], negative: &[Vec<f32>]) -> Vec<f32> {
    let mean = |of: &[Vec<f32>], axis: usize| {
        of.iter().map(|one| one[axis]).sum::<f32>() / of.len() as f32
    };
    let away_from = if negative.is_empty() { positive } else { negative };
    (0..positive[0].len()).map(|axis| 2.0 * mean(positive, axis) - mean(away_from, axis)).collect()
}

/// Maximal marginal relevance (Carbonell and Goldstein, 1998). Returns the positions of up to `count` of
/// the `candidates`, which are distances with vectors [`as_stored`], nearest first.
pub fn diversify(
    metric: Metric,
    candidates: &[(f32, &[f32])],
    diversity: f32,
    count: usize,
) -> Vec<usize> {
    let distance = |a: &[f32], b: &[f32]| -> f32 {
        let term =
            |(x, y): (&f32, &f32)| if metric == Metric::L2 { (x - y) * (x - y) } else { -x * y };
        a.iter().zip(b).map(term).sum()
    };
    // Each has its distance to the nearest that has been chosen.
    let mut open = Vec::from_iter((0..candidates.len()).map(|at| (at, f32::INFINITY)));
    let (mut chosen, mut best) = (Vec::new(), 0);
    while chosen.len() < count && !open.is_empty() {
        let (next, _) = open.swap_remove(best);
        chosen.push(next);
        for (at, apart) in &mut open {
            *apart = apart.min(distance(candidates[*at].1, candidates[next].1));
        }
        let cost =
            |&(at, apart): &(usize, f32)| (1.0 - diversity) * candidates[at].0 - diversity * apart;
        // Of those that tie, Qdrant takes the last in this list.
        best = (0..open.len())
            .rev()
            .min_by(|&a, &b| cost(&open[a]).total_cmp(&cost(&open[b])))
            .unwrap_or(0);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_score_that_equals_the_threshold_is_the_first_to_be_left_out() {
        for threshold in [-3.5, -1e-9, 0.0, 1e-9, 0.1, 0.999_999, 1.0, 2.0, 1e18] {
            for metric in [Metric::Cosine, Metric::Dot] {
                let last = max_distance(metric, threshold);
                assert!(
                    score(metric, last) > threshold && score(metric, last.next_up()) <= threshold
                );
            }
            let last = max_distance(Metric::L2, threshold);
            assert!(last < 0.0 || score(Metric::L2, last) < threshold);
            assert!(score(Metric::L2, last.next_up()) >= threshold);
        }
    }
}
