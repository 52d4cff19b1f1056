//! Sends a list of plain values as one run of bytes, with `#[serde(with = "crate::baton::raw")]`. A baton
//! has a thousand numbers, and postcard would encode and check each by itself.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};
use trellis_types::{Address, CellId};

use crate::baton::walk_state::Candidate;
use crate::graph::beam::Found;

/// A value that is sent as `N` little-endian words.
pub(crate) trait Words<const N: usize>: Copy {
    fn to_words(self) -> [u32; N];
    fn from_words(words: [u32; N]) -> Self;
}

pub(crate) fn serialize<const N: usize, T: Words<N>, S: Serializer>(
    list: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let words = Vec::from_iter(list.iter().map(|value| value.to_words().map(u32::to_le_bytes)));
    serializer.serialize_bytes(words.as_flattened().as_flattened())
}

pub(crate) fn deserialize<'de, const N: usize, T: Words<N>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    if !bytes.len().is_multiple_of(4 * N) {
        return Err(D::Error::invalid_length(bytes.len(), &"whole values"));
    }
    let values = bytes.as_chunks().0.as_chunks().0;
    Ok(values.iter().map(|words| T::from_words(words.map(u32::from_le_bytes))).collect())
}

impl Words<1> for f32 {
    fn to_words(self) -> [u32; 1] {
        [self.to_bits()]
    }

    fn from_words([bits]: [u32; 1]) -> Self {
        Self::from_bits(bits)
    }
}

impl Words<1> for CellId {
    fn to_words(self) -> [u32; 1] {
        [self.0]
    }

    fn from_words([cell]: [u32; 1]) -> Self {
        Self(cell)
    }
}

impl Words<2> for (CellId, f32) {
    fn to_words(self) -> [u32; 2] {
        [self.0.0, self.1.to_bits()]
    }

    fn from_words([cell, score]: [u32; 2]) -> Self {
        (CellId(cell), f32::from_bits(score))
    }
}

impl Words<2> for Address {
    fn to_words(self) -> [u32; 2] {
        [self.cell.0, self.slot]
    }

    fn from_words([cell, slot]: [u32; 2]) -> Self {
        Self { cell: CellId(cell), slot }
    }
}

/// A slot leaves so many bits of its word for the sightings.
const SIGHTING_BITS: u32 = 4;
const MOST_SIGHTINGS: u8 = (1 << SIGHTING_BITS) - 1;

impl Words<3> for Candidate {
    #[inline]
    fn to_words(self) -> [u32; 3] {
        let sightings = u32::from(self.sightings.min(MOST_SIGHTINGS));
        [self.address.cell.0, self.address.slot << SIGHTING_BITS | sightings, self.score.to_bits()]
    }

    #[inline]
    fn from_words([cell, slot, score]: [u32; 3]) -> Self {
        let address = Address::from_words([cell, slot >> SIGHTING_BITS]);
        Self { address, score: f32::from_bits(score), sightings: slot as u8 & MOST_SIGHTINGS }
    }
}

impl Words<6> for Found {
    fn to_words(self) -> [u32; 6] {
        let [score, radius, length] = [self.score, self.radius, self.length].map(f32::to_bits);
        [self.address.cell.0, self.address.slot, score, radius, length, self.sightings.into()]
    }

    fn from_words([cell, slot, score, radius, length, sightings]: [u32; 6]) -> Self {
        let [score, radius, length] = [score, radius, length].map(f32::from_bits);
        let (address, sightings) = (Address::from_words([cell, slot]), sightings as u8);
        Self { address, score, radius, length, sightings }
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Example(#[serde(with = "crate::baton::raw")] Vec<Address>);

    #[test]
    fn a_list_is_its_length_and_its_words_and_part_of_a_value_is_refused() {
        let example = Example(vec![Address { cell: CellId(1), slot: 258 }]);
        let bytes = postcard::to_stdvec(&example).unwrap();
        assert_eq!(bytes, [8, 1, 0, 0, 0, 2, 1, 0, 0]);
        assert_eq!(postcard::from_bytes(&bytes), Ok(example));
        assert!(postcard::from_bytes::<Example>(&[4, 1, 0, 0, 0]).is_err());
    }
}
