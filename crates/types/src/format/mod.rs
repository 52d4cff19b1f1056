//! How values are encoded for a disk or for another server, and how those encodings are versioned.
//!
//! An encoded value is a [`FormatVersion`] followed by the value in postcard. The version is the
//! oldest that can hold the value, from [`Format::WRITTEN_FROM`] on. So equal values have equal
//! bytes in every build of a cluster, and a value that uses nothing new stays readable by all of them.
//! `docs/formats.md` says how to change a format.

mod since;

use std::cell::Cell;
use std::fmt;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::since::Since;

/// One number for all of Trellis's files and messages. It rises when any of them changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// The oldest version that this build reads from a disk.
    pub const OLDEST: Self = Self(3);

    // Name each later version here, after what it adds.

    /// Adds what guards against old disks, stale blocks, forged log batches and other clusters, and
    /// what makes a revival safe.
    pub const SAFEGUARDS: Self = Self(4);

    /// Adds the mark that tells two histories of one cluster apart.
    pub const FURTHER_SAFEGUARDS: Self = Self(5);

    /// Adds payloads, string ids and aliases, and lays out the messages between servers anew.
    pub const PAYLOADS: Self = Self(7);

    /// Adds what a write, a search or a restart has assumed, so that it can be checked.
    pub const PRECONDITIONS: Self = Self(8);

    /// Adds the evidence from which searches earn their effort, and that which exposes an old machine.
    pub const EVIDENCE: Self = Self(9);

    /// Adds what keeps a write whole: versions that no order can defeat, one end for a write to several
    /// graphs, and restores that stay hidden until they are complete.
    pub const WHOLE_WRITES: Self = Self(10);

    /// The oldest version in which this build runs. It is reached by one restart of all servers.
    pub const FLOOR: Self = Self::PRECONDITIONS;

    pub const NEWEST: Self = Self::WHOLE_WRITES;

    /// The versions in which this build can run.
    pub const SUPPORTED: RangeInclusive<Self> = Self::FLOOR..=Self::NEWEST;
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::FLOOR
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A type that is saved or sent as a whole, and not only as a part of another.
pub trait Format: Serialize + DeserializeOwned {
    /// The format's name in error messages. Its golden files have this name too.
    const NAME: &'static str;
    /// The oldest version that is decoded. A message between servers sets this to the version that gave
    /// it its layout. Never use [`FormatVersion::FLOOR`]: a cluster at the floor still sends older tags.
    const READ_FROM: FormatVersion = FormatVersion::OLDEST;
    /// The oldest version that is encoded. A value that needs a newer one is encoded twice, so a type
    /// that is often stored raises this.
    const WRITTEN_FROM: FormatVersion = Self::READ_FROM;

    /// The version that is tried first for this value, and never more than it needs. A type that is often sent
    /// cannot raise [`Self::WRITTEN_FROM`], so it works this out instead.
    fn least_version(&self) -> FormatVersion {
        Self::WRITTEN_FROM
    }
}

/// Bytes that arrived intact, but that this build does not understand. Unlike damage, this is not
/// repaired from a peer's copy. The caller must stop, keep the bytes, and report the error.
/// The same goes for a committed entry that [does not fit](crate::misfit) its replica's state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {name} {problem}: {reason}")]
pub struct Unreadable {
    name: &'static str,
    problem: &'static str,
    reason: String,
}

impl Unreadable {
    pub fn new(name: &'static str, reason: impl ToString) -> Self {
        Self { name, problem: "cannot be decoded", reason: reason.to_string() }
    }

    /// For a message from a server that runs below the floor.
    pub fn outdated(name: &'static str) -> Self {
        let reason = format!(
            "its sender runs in a format older than {}, and so cannot run beside this build; \
             stop all servers, and start them all with this build",
            FormatVersion::FLOOR
        );
        Self { name, problem: "is refused", reason }
    }

    pub fn misfit(name: &'static str, reason: impl ToString) -> Self {
        Self { name, problem: "does not fit the replica's state", reason: reason.to_string() }
    }
}

pub fn encode(value: &impl Format) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Encodes a value at the end of `bytes`.
pub fn append<T: Format>(value: &T, bytes: &mut Vec<u8>) {
    append_from(value.least_version(), value, bytes);
}

/// Like [`append`], for a value that is known to need at least version `least`. It is then encoded only once.
pub fn append_from(least: FormatVersion, value: &impl Format, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    let (mut tried, mut needed) = (least, append_in(least, value, bytes));
    // A field that was left out may have newer ones within it.
    while needed > tried {
        bytes.truncate(start);
        (tried, needed) = (needed, append_in(needed, value, bytes));
    }
    NEWEST_ENCODED.set(NEWEST_ENCODED.get().max(needed));
}

thread_local! {
    static NEWEST_ENCODED: Cell<FormatVersion> = const { Cell::new(FormatVersion::OLDEST) };
}

/// Runs some code, and also returns the newest version of any value that it encoded on this thread.
/// The simulator uses it to find a new field that is set before the cluster allows it.
pub fn newest_encoded_by<T>(run: impl FnOnce() -> T) -> (T, FormatVersion) {
    let outer = NEWEST_ENCODED.replace(FormatVersion::OLDEST);
    let result = run();
    (result, NEWEST_ENCODED.replace(outer))
}

/// Encodes a value in `version`, and returns the version that the value needs. If that is newer
/// than `version`, fields were left out and the value must be encoded again.
pub fn append_in(
    version: FormatVersion,
    value: &impl Format,
    bytes: &mut Vec<u8>,
) -> FormatVersion {
    let serialize = || postcard::serialize_with_flavor(&(version, value), Appender(bytes));
    let (result, needed) = since::in_version(version, serialize);
    result.expect("plain data can always be encoded");
    needed
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most pieces are short numbers, for which a copy of unknown length would be a call.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [a] => self.0.push(a),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes a value that takes up all of `bytes`.
pub fn decode<T: Format>(mut bytes: &[u8]) -> Result<T, Unreadable> {
    let value = take(&mut bytes)?;
    match bytes.len() {
        0 => Ok(value),
        extra => Err(Unreadable::new(T::NAME, format!("it is followed by {extra} unknown bytes"))),
    }
}

/// Decodes the value at the front of `bytes`, and moves past it.
pub fn take<T: Format>(bytes: &mut &[u8]) -> Result<T, Unreadable> {
    take_within(T::READ_FROM..=FormatVersion::NEWEST, bytes)
}

fn take_within<T: Format>(
    supported: RangeInclusive<FormatVersion>,
    bytes: &mut &[u8],
) -> Result<T, Unreadable> {
    let malformed = |error| Unreadable::new(T::NAME, format!("it is malformed ({error})"));
    let (version, body) = postcard::take_from_bytes(bytes).map_err(malformed)?;
    if !supported.contains(&version) {
        let (oldest, newest) = supported.into_inner();
        if (FormatVersion::OLDEST..oldest).contains(&version) {
            return Err(Unreadable::outdated(T::NAME));
        }
        let reason =
            format!("it is in format {version}, and this build reads {oldest} to {newest}");
        return Err(Unreadable::new(T::NAME, reason));
    }
    let (result, _) = since::in_version(version, || postcard::take_from_bytes(body));
    let (value, rest) = result.map_err(malformed)?;
    *bytes = rest;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: u16 = FormatVersion::OLDEST.0;
    const NEXT: u16 = FormatVersion::NEWEST.0 + 1;

    /// A format as one build knows it.
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Before(Vec<u8>, u8);

    /// The same format in a later build, which has added a field in the middle of the bytes.
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct After(Vec<Item>, u8);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Item(u8, #[serde(with = "Since::<NEXT>")] Option<u8>);

    impl Format for Before {
        const NAME: &'static str = "example";
    }

    impl Format for After {
        const NAME: &'static str = "example";
    }

    fn decode_in_later_build(mut bytes: &[u8]) -> After {
        take_within(FormatVersion(OLD)..=FormatVersion(NEXT), &mut bytes).unwrap()
    }

    #[test]
    fn a_value_that_does_not_use_a_new_field_has_the_same_bytes_as_before() {
        let value = After(vec![Item(1, None), Item(2, None)], 9);
        assert_eq!(encode(&value), encode(&Before(vec![1, 2], 9)));
        assert_eq!(decode_in_later_build(&encode(&value)), value);
    }

    #[test]
    fn a_value_that_uses_a_new_field_keeps_it_and_is_refused_by_an_older_build() {
        let value = After(vec![Item(1, None), Item(2, Some(7))], 9);
        let mut bytes = vec![0xff];
        assert_eq!(newest_encoded_by(|| append(&value, &mut bytes)).1, FormatVersion(NEXT));
        assert_eq!(bytes, [0xff, NEXT as u8, 2, 1, 0, 2, 1, 7, 9]);
        assert_eq!(decode_in_later_build(&bytes[1..]), value);
        let error = decode::<Before>(&bytes[1..]).unwrap_err().to_string();
        assert!(error.contains(&format!("it is in format {NEXT}")), "{error}");
    }

    #[test]
    fn a_new_field_within_a_new_field_is_kept() {
        #[derive(Serialize, Deserialize)]
        struct Outer(#[serde(with = "Since::<{ NEXT - 1 }>")] Option<Item>);
        impl Format for Outer {
            const NAME: &'static str = "example";
        }
        assert_eq!(encode(&Outer(Some(Item(2, Some(7))))), [NEXT as u8, 1, 2, 1, 7]);
    }

    #[test]
    fn bytes_that_are_missing_or_left_over_are_an_error() {
        let bytes = encode(&Before(vec![1, 2], 9));
        assert!((0..bytes.len()).all(|len| decode::<Before>(&bytes[..len]).is_err()));
        assert!(decode::<Before>(&[&bytes[..], &[0]].concat()).is_err());
    }
}
