//! The key of a string id. It is part of the stored format, and never changes.
//!
//! The commonest ids are packed into their keys, so that a hit's id costs no read. Any other is hashed,
//! and its text is stored with the point's payload. The top bits of the key's low word say which:
//!
//! | Bits | The id | The rest of the key |
//! |---|---|---|
//! | any, with a high word of 0 | an integer's plain digits | that integer |
//! | `10` | a lower-case UUID with hyphens | the UUID, whose variant is these two bits |
//! | `01` | the same without hyphens | the rest of the UUID |
//! | `00` | up to 15 bytes | their number, and the bytes |
//! | `110` | anything else | 124 bits of its SHA-256 |
//!
//! Two of ten billion hashed ids collide with a chance of 2e-18, and to find two takes 2^62 hashes.

use ring::digest::{SHA256, digest};
use trellis_types::PointKey;
use uuid::Uuid;

/// Which of a key's bytes, in big-endian order, has the tag.
const TAG_BYTE: usize = 8;
const TAG_MASK: u8 = 0b1100_0000;
const HYPHENATED: u8 = 0b1000_0000;
const UNHYPHENATED: u8 = 0b0100_0000;
const SHORT: u8 = 0;
const HASHED: u8 = 0b1100_0000;
const MAX_SHORT_BYTES: usize = 15;

pub fn key_of(text: &str) -> PointKey {
    let packed = integer(text).map(PointKey::from).or_else(|| packed(text).map(key));
    packed.filter(|&key| text_of(key).as_deref() == Some(text)).unwrap_or_else(|| {
        let mut bytes: [u8; 16] =
            *digest(&SHA256, text.as_bytes()).as_ref().first_chunk().expect("it has 32 bytes");
        // The key must not pass for an integer, nor come after `PointKey::LAST`.
        bytes[0] |= 1;
        bytes[TAG_BYTE] = HASHED | bytes[TAG_BYTE] >> 3;
        key(bytes)
    })
}

/// The id that has this key, unless it was hashed.
pub fn text_of(key: PointKey) -> Option<String> {
    if key.is_integer() {
        return Some(key.to_string());
    }
    let mut bytes = key.bits().to_be_bytes();
    let (tag, rest) = (bytes[TAG_BYTE] & TAG_MASK, bytes[TAG_BYTE] & !TAG_MASK);
    bytes[TAG_BYTE] = HYPHENATED | rest;
    match tag {
        HYPHENATED => Some(Uuid::from_bytes(bytes).hyphenated().to_string()),
        UNHYPHENATED => Some(Uuid::from_bytes(bytes).simple().to_string()),
        SHORT => {
            bytes[TAG_BYTE..].rotate_left(1);
            Some(str::from_utf8(bytes.get(..rest.into())?).ok()?.to_owned())
        }
        _ => None,
    }
}

/// The integer that `text` spells in the one plain way. "007" and "+7" are not the id "7".
pub(crate) fn integer(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text == "0" || !text.starts_with(['0', '+']))
}

/// The key's bytes if the id can be packed. Whether it can is known only by unpacking them.
fn packed(text: &str) -> Option<[u8; 16]> {
    let mut bytes = [0; 16];
    if text.len() <= MAX_SHORT_BYTES {
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        bytes[TAG_BYTE..].rotate_right(1);
        bytes[TAG_BYTE] = SHORT | text.len() as u8;
    } else {
        bytes = Uuid::try_parse(text).ok()?.into_bytes();
        let tag = if text.contains('-') { HYPHENATED } else { UNHYPHENATED };
        bytes[TAG_BYTE] = tag | bytes[TAG_BYTE] & !TAG_MASK;
    }
    Some(bytes)
}

fn key(bytes: [u8; 16]) -> PointKey {
    PointKey::from_bits(u128::from_be_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const PACKED: [&str; 10] = [
        "0",
        "7",
        "007",
        "18446744073709551615",
        "a",
        "a\0",
        "größe/42",
        "fifteen-bytes-x",
        "550e8400-e29b-41d4-a716-446655440000",
        "550e8400e29b41d4a716446655440000",
    ];
    const NOT_PACKED: [&str; 8] = [
        "sixteen-bytes-xx",
        "18446744073709551616",
        "\0",
        "550E8400-E29B-41D4-A716-446655440000",
        "550e8400-e29b-41d4-2716-446655440000",
        "{550e8400-e29b-41d4-a716-446655440000}",
        "00000000-0000-0000-8000-000000000007",
        "ffffffff-ffff-ffff-ffff-ffffffffffff",
    ];

    #[test]
    fn an_id_comes_back_from_its_key_exactly_or_not_at_all() {
        for text in PACKED {
            assert_eq!(
                (text_of(key_of(text)).as_deref(), key_of(text).is_hashed()),
                (Some(text), false)
            );
        }
        for text in NOT_PACKED {
            assert_eq!((text_of(key_of(text)), key_of(text).is_hashed()), (None, true), "{text}");
        }
        let keys = BTreeSet::from_iter(PACKED.into_iter().chain(NOT_PACKED).map(key_of));
        assert_eq!(
            (keys.len(), keys.last()),
            (PACKED.len() + NOT_PACKED.len(), Some(&PointKey::LAST))
        );
    }

    #[test]
    fn golden_keys_are_unchanged() {
        let keys = PACKED
            .into_iter()
            .chain(NOT_PACKED)
            .map(|text| key_of(text).bits().to_be_bytes().to_vec());
        trellis_golden::pin("string-keys", keys.enumerate());
    }
}
