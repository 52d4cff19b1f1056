//! A point's id, as every layer below the API knows it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a point is stored and found by. An integer id is its own key.
///
/// It is encoded as a varint, so a key below 2^64 has the same bytes as a `u64`. It is kept as two
/// words, since a `u128` would align, and so pad, everything that holds one to 16 bytes.
///
/// Keys are ordered by their low word first. So integers keep their order, and [`Self::LAST`], which
/// stored ranges use for "to the end", is the same for every kind of id.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Bits", into = "Bits")]
pub struct PointKey {
    low: u64,
    high: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Bits(u128);

impl PointKey {
    pub const FIRST: Self = Self::integer(0);
    /// No point has a later key.
    pub const LAST: Self = Self::integer(u64::MAX);

    #[inline]
    pub const fn integer(id: u64) -> Self {
        Self { high: 0, low: id }
    }

    #[inline]
    pub const fn from_bits(bits: u128) -> Self {
        Self { high: (bits >> 64) as u64, low: bits as u64 }
    }

    #[inline]
    pub const fn bits(self) -> u128 {
        (self.high as u128) << 64 | self.low as u128
    }

    #[inline]
    pub const fn is_integer(self) -> bool {
        self.high == 0
    }

    /// Whether this is the hash of a string id, whose text is then stored with the payload.
    #[inline]
    pub const fn is_hashed(self) -> bool {
        !self.is_integer() && self.low >> 62 == 0b11
    }

    /// The id of a point in a collection of integer ids. It panics on any other key.
    #[inline]
    pub fn to_integer(self) -> u64 {
        assert!(self.high == 0, "the key is not that of an integer id");
        self.low
    }

    pub fn next(self) -> Option<Self> {
        (self < Self::LAST).then(|| Self::at_rank(self.rank() + 1))
    }

    /// The key before this one, which must not be the first.
    pub fn previous(self) -> Self {
        Self::at_rank(self.rank() - 1)
    }

    fn rank(self) -> u128 {
        self.bits().rotate_left(64)
    }

    fn at_rank(rank: u128) -> Self {
        Self::from_bits(rank.rotate_left(64))
    }
}

impl From<u64> for PointKey {
    #[inline]
    fn from(id: u64) -> Self {
        Self::integer(id)
    }
}

impl PartialEq<u64> for PointKey {
    #[inline]
    fn eq(&self, id: &u64) -> bool {
        *self == Self::integer(*id)
    }
}

impl From<Bits> for PointKey {
    #[inline]
    fn from(bits: Bits) -> Self {
        Self::from_bits(bits.0)
    }
}

impl From<PointKey> for Bits {
    #[inline]
    fn from(key: PointKey) -> Self {
        Self(key.bits())
    }
}

impl fmt::Display for PointKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.high {
            0 => self.low.fmt(f),
            _ => write!(f, "{:#034x}", self.bits()),
        }
    }
}

impl fmt::Debug for PointKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_id_is_encoded_as_a_u64_is() {
        for id in (0..64).map(|shift| u64::MAX >> shift).chain([0]) {
            let bytes = postcard::to_io(&id, Vec::new()).unwrap();
            assert_eq!(postcard::to_io(&PointKey::from(id), Vec::new()).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<PointKey>(&bytes).unwrap(), id);
        }
    }

    #[test]
    fn wide_keys_lie_between_the_integers() {
        let (seven, wide) = (PointKey::from(7), PointKey::from_bits(1 << 64 | 7));
        assert!(seven < wide && wide < PointKey::from(8).previous());
        assert_eq!((seven.next(), wide.previous()), (Some(wide), seven));
        assert_eq!(seven.previous().next(), Some(seven));
        assert_eq!(PointKey::LAST.next(), None);
    }
}
