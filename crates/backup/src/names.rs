//! The names of backups and of their objects. Both are parsed, so neither can lead outside its folder.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use chrono::{NaiveDateTime, SubsecRound, TimeDelta, Utc};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// ISO 8601 without colons, which some file systems refuse.
const NAME_FORMAT: &str = "%Y-%m-%dT%H%M%S%.3fZ";

/// A backup's name: the time at which it began, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Name(NaiveDateTime);

/// An immutable object, and the backup that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ObjectId {
    hash: u128,
    pub len: u64,
    pub backup: Name,
}

impl Name {
    /// The name for a backup that begins now. It follows `last` even if this machine's clock is behind.
    pub fn after(last: Option<Self>) -> Self {
        let now = Utc::now().naive_utc().trunc_subsecs(3);
        Self(last.map_or(now, |last| now.max(last.0 + TimeDelta::milliseconds(1))))
    }

    /// The name with which a file's name begins, and the rest.
    pub(crate) fn split_off(file: &str) -> Option<(Self, &str)> {
        let (name, rest) = file.split_at(file.find('Z')? + 1);
        Some((name.parse().ok()?, rest))
    }
}

impl ObjectId {
    pub(crate) fn of(backup: Name, bytes: &[u8]) -> Self {
        Self { backup, hash: xxh3_128(bytes), len: bytes.len() as u64 }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.format(NAME_FORMAT).fmt(f)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{:032x}-{}", self.backup, self.hash, self.len)
    }
}

impl FromStr for Name {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = NaiveDateTime::parse_from_str(text, NAME_FORMAT).ok().map(Self);
        name.filter(|name| name.to_string() == text)
            .with_context(|| format!("`{text}` is not a name such as 2027-01-31T235959.000Z"))
    }
}

impl FromStr for ObjectId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (backup, file) = text.split_once('/')?;
            let (hash, len) = file.split_once('-')?;
            let hash = u128::from_str_radix(hash, 16).ok()?;
            Some(Self { backup: backup.parse().ok()?, hash, len: len.parse().ok()? })
        };
        parse().with_context(|| format!("`{text}` names no object of a backup"))
    }
}

macro_rules! stored_as_text {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = Error;

            fn try_from(text: String) -> Result<Self> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(name: $name) -> Self {
                name.to_string()
            }
        }
    )*};
}
stored_as_text!(Name, ObjectId);
