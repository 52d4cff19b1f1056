//! A set of one slab's slots.

use trellis_graph::SLAB_SLOTS;
use trellis_vector::set_bits;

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

    /// The numbers of the words that have any slot, as a word's bits.
    #[inline]
    pub(super) fn used_words(&self) -> u64 {
        used_words(&self.0)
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

    pub(crate) fn remove(&mut self, slot: usize) {
        self.0[slot / 64] &= !(1 << (slot % 64));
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
        for number in set_bits(used_words(&self.0)) {
            set_bits(self.0[number]).for_each(|bit| visit(64 * number + bit));
        }
    }

    pub(super) fn retain(&mut self, passes: impl Fn(usize) -> bool) {
        let all = std::mem::replace(self, Self::EMPTY);
        all.for_each(|slot| self.0[slot / 64] |= u64::from(passes(slot)) << (slot % 64));
    }

    pub(super) fn combine(&mut self, other: &Self, combined: impl Fn(u64, u64) -> u64) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, &other)| *word = combined(*word, other));
    }
}

/// The word whose bits are these flags, each of which is 0 or 1.
#[inline(always)]
pub(super) fn word_of(flags: &[u8; 64]) -> u64 {
    // Multiplying by this gathers the low bits of eight bytes into the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let mut word = 0;
    for (byte, &eight) in flags.as_chunks().0.iter().enumerate() {
        word |= u64::from_le_bytes(eight).wrapping_mul(GATHER) >> 56 << (8 * byte);
    }
    word
}

trellis_vector::widest! {
    /// A bit for each word that is not zero. Which they are is too random for a branch.
    fn used_words(words: &[u64; WORDS]) -> u64 {
        let mut flags = [0; WORDS];
        for (flag, &word) in flags.iter_mut().zip(words) {
            *flag = u8::from(word != 0);
        }
        word_of(&flags)
    }
}

trellis_vector::widest! {
    fn count_ones(words: &[u64; WORDS]) -> usize {
        words.iter().map(|word| word.count_ones() as usize).sum()
    }
}
