//! A set of one slab's slots.

use trellis_graph::SLAB_SLOTS;

const WORDS: usize = SLAB_SLOTS / 64;

#[derive(Clone)]
pub struct SlotMask([u64; WORDS]);

impl SlotMask {
    pub const EMPTY: Self = Self([0; WORDS]);

    /// The first `count` slots.
    #[inline]
    pub fn first(count: usize) -> Self {
        let mut mask = Self::EMPTY;
        mask.0[..count / 64].fill(u64::MAX);
        if let Some(word) = mask.0.get_mut(count / 64) {
            *word = (1 << (count % 64)) - 1;
        }
        mask
    }

    #[inline]
    pub fn words(&self) -> &[u64] {
        &self.0
    }

    pub(super) fn words_mut(&mut self) -> &mut [u64] {
        &mut self.0
    }

    #[inline]
    pub fn contains(&self, slot: usize) -> bool {
        self.0[slot / 64] >> (slot % 64) & 1 == 1
    }

    pub(crate) fn insert(&mut self, slot: usize) {
        self.0[slot / 64] |= 1 << (slot % 64);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |any, word| any | word) == 0
    }

    #[inline]
    pub fn len(&self) -> usize {
        count_ones(&self.0)
    }

    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(usize)) {
        for (number, mut word) in self.0.into_iter().enumerate() {
            while word != 0 {
                visit(64 * number + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }

    pub(super) fn combine(&mut self, other: &Self, combined: impl Fn(u64, u64) -> u64) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, &other)| *word = combined(*word, other));
    }
}

trellis_vector::widest! {
    fn count_ones(words: &[u64; WORDS]) -> usize {
        words.iter().map(|word| word.count_ones() as usize).sum()
    }
}
