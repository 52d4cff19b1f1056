//! Fields that were added to a format in a later version.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::FormatVersion;

// Serde cannot pass an argument down to a field, so these are set for the length of one call.
thread_local! {
    /// The version of the value that is being encoded or decoded. At other times, as when the same
    /// type is written as JSON, every field is present.
    static CURRENT: Cell<u16> = const { Cell::new(u16::MAX) };
    /// The newest version of any field that was left out although it was in use.
    static NEEDED: Cell<u16> = const { Cell::new(0) };
}

/// Runs an encoder or a decoder in one version. Also returns the version that its value needed.
pub(super) fn in_version<T>(version: FormatVersion, run: impl FnOnce() -> T) -> (T, FormatVersion) {
    let outer = (CURRENT.replace(version.0), NEEDED.replace(version.0));
    let result = run();
    CURRENT.set(outer.0);
    (result, FormatVersion(NEEDED.replace(outer.1)))
}

/// Marks a field that exists from format `VERSION` on: `#[serde(with = "Since::<4>")]`.
///
/// While every such field of a value has its default, the value is encoded without them, exactly
/// as older builds encode it. So set the field only once the cluster has reached that version.
pub struct Since<const VERSION: u16>;

impl<const VERSION: u16> Since<VERSION> {
    pub fn serialize<T, S>(field: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if CURRENT.get() >= VERSION {
            return field.serialize(serializer);
        }
        if *field != T::default() {
            NEEDED.set(NEEDED.get().max(VERSION));
        }
        serializer.serialize_unit()
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if CURRENT.get() >= VERSION { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}
