//! The vectors that a point has beside the one in its collection's own graph, which is the *head*.
//!
//! The head's record has the whole point. If it has anything but one unnamed vector, its stored payload begins with
//! a *section* that lists them all. A point that lacks the head's vector is *bare*: its vertex has a [`stand_in`],
//! and searches filter it out. Every other dense vector is copied to a *sibling* collection. See journal/named-vectors.md.
//!
//! A section is two bytes with only the second highest bit set, its length in four, and its entries in the order of their
//! names. Each has the length of its name in a byte, the name, its [`Kind`], the length of its data in four bytes, and that.
//! In a sibling's copy that [is doubted](is_doubted), the third highest bit is set too.

use xxhash_rust::xxh3::xxh3_64;

use crate::{Datatype, PointKey};

const MARK: [u8; 2] = (1u16 << 14).to_le_bytes();
const DOUBTED_MARK: [u8; 2] = (3u16 << 13).to_le_bytes();
/// A stand-in has this many components that are not zero.
pub const STAND_IN_AXES: usize = 4;
/// The member that filters see in a point with a section. It lists the names of its vectors, and the empty name if it
/// *lacks* the unnamed one. Its first character is not one of Unicode's, and sorts after them all.
pub const NAMES_FIELD: &str = "\u{10FFFF}";

/// The member that filters see for a sparse vector. It lists its terms, each as one integer.
pub fn terms_field(name: &str) -> String {
    // A name may have dots and brackets, which a path may not.
    format!("{NAMES_FIELD}{:016x}", xxh3_64(name.as_bytes()))
}

pub fn is_terms_field(path: &str) -> bool {
    path.strip_prefix(NAMES_FIELD).is_some_and(|hash| !hash.is_empty())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It is the record's own vector. The data is its hash, so that equal payloads mean equal points.
    Head,
    F32,
    F16,
    /// Pairs of an index and a value, in four bytes each, in the order of the indices.
    Sparse,
    /// In a sibling, whose filters need only the name.
    Elsewhere,
}

const KINDS: [Kind; 5] = [Kind::Head, Kind::F32, Kind::F16, Kind::Sparse, Kind::Elsewhere];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub name: &'a str,
    pub kind: Kind,
    pub data: &'a [u8],
}

/// The entries of a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Section<'a>(&'a [u8]);

/// Parts a stored payload into its section, if it has one, and the rest. `None` if it is malformed.
#[inline]
pub fn split(stored: &[u8]) -> Option<(Option<Section<'_>>, &[u8])> {
    let Some((&(MARK | DOUBTED_MARK), rest)) = stored.split_first_chunk() else {
        return Some((None, stored));
    };
    take_sized(rest).map(|(section, rest)| (Some(Section(section)), rest))
}

pub fn section(stored: &[u8]) -> Option<Section<'_>> {
    split(stored)?.0
}

/// A stored payload with these entries in place of any that it has. Their names must be in order, and under 256 bytes.
pub fn with_entries<'a>(stored: &[u8], entries: impl IntoIterator<Item = Entry<'a>>) -> Vec<u8> {
    let mut section = Vec::new();
    for Entry { name, kind, data } in entries {
        section.push(name.len().try_into().expect("a name's length has been checked"));
        section.extend([name.as_bytes(), &[kind as u8], &length(data), data].concat());
    }
    with_section(stored, Some(Section(&section)))
}

/// A stored payload with this section, or with none.
pub fn with_section(stored: &[u8], section: Option<Section>) -> Vec<u8> {
    let rest = split(stored).map_or(stored, |(_, rest)| rest);
    section.map_or_else(|| rest.to_vec(), |it| [&MARK, &length(it.0)[..], it.0, rest].concat())
}

/// The stored vector and the stored payload that a point has in the sibling for `name`, if it has that vector.
pub fn for_sibling<'a>(stored: &'a [u8], name: &str) -> Option<(&'a [u8], Vec<u8>)> {
    let section = section(stored)?;
    let names = section.entries().map(|entry| Entry { kind: Kind::Elsewhere, data: &[], ..entry });
    Some((section.get(name)?.data, with_entries(stored, names)))
}

/// Whether a sibling's copy of a point may be out of date, because its head was about to begin a write. Since format 10.
#[inline]
pub fn is_doubted(stored: &[u8]) -> bool {
    stored.starts_with(&DOUBTED_MARK)
}

/// A sibling's stored payload with that mark, unless it has it already.
pub fn doubted(stored: &[u8]) -> Option<Vec<u8>> {
    stored.strip_prefix(&MARK).map(|rest| [&DOUBTED_MARK, rest].concat())
}

/// Whether a record has a stand-in for its vector. A sibling's never has.
pub fn is_bare(stored: &[u8]) -> bool {
    let is_other = |entry: Entry| !matches!(entry.kind, Kind::Head | Kind::Elsewhere);
    section(stored).is_some_and(|section| section.entries().all(is_other))
}

/// The first components of a bare point's vertex. They are spread as evenly as ids are, so that cells of bare points
/// can be split, and 16 bits hold them exactly.
pub fn stand_in(id: PointKey) -> [f32; STAND_IN_AXES] {
    let bits = xxh3_64(&id.bits().to_le_bytes());
    std::array::from_fn(|axis| f32::from((bits >> (16 * axis)) as i16 >> 5 | 1) / 1024.0)
}

/// The data of a [`Kind::Head`].
pub fn head_hash(vector: &[f32]) -> [u8; 8] {
    xxh3_64(&Vec::from_iter(vector.iter().flat_map(|x| x.to_le_bytes()))).to_le_bytes()
}

impl<'a> Section<'a> {
    pub fn entries(self) -> impl Iterator<Item = Entry<'a>> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let (&name_len, after) = rest.split_first()?;
            let (name, after) = after.split_at_checked(name_len.into())?;
            let (&kind, after) = after.split_first()?;
            let data;
            (data, rest) = take_sized(after)?;
            Some(Entry {
                name: str::from_utf8(name).ok()?,
                kind: *KINDS.get(usize::from(kind))?,
                data,
            })
        })
    }

    pub fn get(self, name: &str) -> Option<Entry<'a>> {
        self.entries().find(|entry| entry.name == name)
    }
}

impl Entry<'_> {
    /// The components of a dense vector that is not the head's.
    pub fn floats(self) -> Option<Vec<f32>> {
        let widen = |&bytes: &[u8; 2]| half::f16::from_le_bytes(bytes).to_f32();
        match self.kind {
            Kind::F32 => {
                Some(self.data.as_chunks().0.iter().map(|&x| f32::from_le_bytes(x)).collect())
            }
            Kind::F16 => Some(self.data.as_chunks().0.iter().map(widen).collect()),
            _ => None,
        }
    }

    /// The indices and values of a sparse vector.
    pub fn terms(self) -> impl Iterator<Item = (u32, f32)> {
        let words = if self.kind == Kind::Sparse { self.data.as_chunks().0 } else { &[] };
        let term =
            |&[index, value]: &[[u8; 4]; 2]| (u32::from_le_bytes(index), f32::from_le_bytes(value));
        words.as_chunks().0.iter().map(term)
    }
}

impl From<Datatype> for Kind {
    fn from(datatype: Datatype) -> Self {
        if datatype == Datatype::F16 { Self::F16 } else { Self::F32 }
    }
}

fn length(bytes: &[u8]) -> [u8; 4] {
    (bytes.len() as u32).to_le_bytes()
}

fn take_sized(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&len, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(len) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::{Payload, keep_beside, merge};

    const PHOTO: Entry = Entry { name: "p", kind: Kind::F16, data: &[0, 60] };

    #[test]
    fn the_bytes_of_a_section_are_unchanged() {
        let stored = with_entries(&Payload { id_text: "", json: "{}" }.encode(), [PHOTO]);
        assert_eq!(stored, b"\0\x40\x09\0\0\0\x01p\x02\x02\0\0\0\0\x3c\0\0{}");
        assert_eq!(section(&stored).unwrap().get("p").unwrap().floats(), Some(vec![1.0]));
    }

    #[test]
    fn a_change_of_payload_keeps_the_vectors_and_the_stamps() {
        let old = with_entries(&Payload::default().encode_with("7").unwrap(), [PHOTO]);
        let new = keep_beside(&old, merge(&old, [&br#"{"a":1}"#[..]]).unwrap()).unwrap();
        let json = r#"{"a":1}"#;
        assert_eq!(Payload::decode_with_stamps(&new), Some((Payload { id_text: "", json }, "7")));
        assert!(section(&new).unwrap().entries().eq([PHOTO]) && is_bare(&new));
    }
}
