//! Draws an even sample of a collection's searches, by reservoir sampling.

use std::collections::BTreeMap;

/// A search is chosen as it begins, so a slow or failed one is as likely as any. It is put in its
/// place when it ends.
pub struct Sampler<T> {
    /// The searches since the sample was last taken, and those among which it is being drawn.
    searches: u64,
    drawn_from: u64,
    places: BTreeMap<usize, T>,
}

impl<T> Default for Sampler<T> {
    fn default() -> Self {
        Self { searches: 0, drawn_from: 0, places: BTreeMap::new() }
    }
}

impl<T> Sampler<T> {
    /// Counts a search, and returns its place if it is to be in a sample of this `size`.
    pub fn choose(&mut self, size: usize, random: u64) -> Option<usize> {
        let nth = self.drawn_from;
        (self.searches, self.drawn_from) = (self.searches + 1, nth + 1);
        let place = if nth < size as u64 { nth } else { random % (nth + 1) };
        (place < size as u64).then_some(place as usize)
    }

    pub fn put(&mut self, place: usize, search: T) {
        self.places.insert(place, search);
    }

    /// Lets new searches replace the sample quickly, because it has waited long.
    pub fn refresh(&mut self) {
        self.drawn_from = self.drawn_from.min(self.places.len() as u64);
    }

    /// At `most` so many of the sample, drawn at random, and how many searches each of those stands for.
    pub fn take(&mut self, most: usize, mut random: impl FnMut() -> usize) -> (Vec<T>, f64) {
        let Self { searches, places, .. } = std::mem::take(self);
        let mut sample = Vec::from_iter(places.into_values());
        sample.sort_by_cached_key(|_| random());
        sample.truncate(most);
        let weight = (searches as f64 / sample.len().max(1) as f64).max(1.0);
        (sample, weight)
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use rustc_hash::FxBuildHasher;

    use super::*;

    #[test]
    fn early_and_late_searches_are_equally_likely_and_the_weights_add_up_to_all() {
        [16, 50, 300, 500].into_iter().for_each(take_16_of);
    }

    fn take_16_of(size: usize) {
        let (mut sampler, mut by_quarter) = (Sampler::default(), [0; 4]);
        let mut draws = (0u64..).map(|nth| FxBuildHasher.hash_one(FxBuildHasher.hash_one(nth)));
        for round in 0..250u64 {
            for search in 0..400 {
                let random = FxBuildHasher.hash_one(FxBuildHasher.hash_one((round, search)));
                sampler.choose(size, random).into_iter().for_each(|at| sampler.put(at, search));
            }
            let (sample, weight) = sampler.take(16, || draws.next().unwrap() as usize);
            assert_eq!((sample.len(), weight), (16, 25.0));
            sample.into_iter().for_each(|search: usize| by_quarter[search / 100] += 1);
        }
        assert!(by_quarter.iter().all(|count| (900..1100).contains(count)), "{by_quarter:?}");
    }
}
