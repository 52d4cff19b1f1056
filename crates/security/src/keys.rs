//! The file of API keys. Each line is a right and a key, and `#` begins a comment:
//!
//! ```text
//! read-only  9f0c5e1d2b7a48c6a3e1f4d08b6c7a21  # the web shop
//! ```

use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ring::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

use crate::{save, secret_file};

/// Failed attempts are not rate-limited, so a key must be too long to guess.
const MIN_KEY_BYTES: usize = 24;
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    ReadOnly,
    ReadWrite,
}

impl Right {
    pub fn name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
        }
    }
}

impl FromStr for Right {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let right = [Self::ReadOnly, Self::ReadWrite].into_iter().find(|r| r.name() == name);
        right.context("a key's right is `read-only` or `read-write`")
    }
}

pub struct Keys(Vec<(Right, String)>);

impl Keys {
    pub fn load(path: &Path) -> Result<Self> {
        fs::read_to_string(path)?.parse()
    }

    /// Adds a new random key to a file, which need not exist, and returns the key.
    pub fn add(path: &Path, right: Right) -> Result<String> {
        let mut random = [0; 16];
        getrandom::fill(&mut random).map_err(|error| anyhow!("no randomness: {error}"))?;
        let key = format!("{:032x}", u128::from_le_bytes(random));
        let file = secret_file().append(true).open(path)?;
        let is_mid_line = fs::read(path)?.last().is_some_and(|&byte| byte != b'\n');
        let gap = if is_mid_line { "\n" } else { "" };
        save(file, path, format!("{gap}{} {key}\n", right.name()))?;
        Ok(key)
    }

    /// The right of the presented key, if it is known. The comparison takes constant time, so that
    /// timing does not reveal how much of a guess was right.
    pub fn right_of(&self, shown: &[u8]) -> Option<Right> {
        self.positions_of(shown).map(|position| self.0[position].0).min()
    }

    /// A number that tells the presented key from the others, if it is known.
    pub fn number_of(&self, shown: &[u8]) -> Option<usize> {
        self.positions_of(shown).min()
    }

    /// A tag for each key, in the order of their numbers. A key has the same on every server, whatever
    /// else its file holds. A tag is never zero. No client may see one, since guesses could be checked against it.
    pub fn tags(&self) -> impl Iterator<Item = u16> {
        let hashes = self.0.iter().map(|(_, key)| digest(&SHA256, key.as_bytes()));
        hashes.map(|hash| u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]).max(1))
    }

    fn positions_of(&self, shown: &[u8]) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |&at| self.0[at].1.as_bytes().ct_eq(shown).into())
    }
}

impl FromStr for Keys {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut keys = Vec::new();
        for (number, line) in (1..).zip(text.lines()) {
            keys.extend(parse_line(line).with_context(|| format!("line {number}"))?);
        }
        ensure!(!keys.is_empty(), "it holds no key; add one with `trellis key`");
        Ok(Self(keys))
    }
}

/// Parses one line of the file. An error never quotes the line, because that could put a key in a
/// log.
fn parse_line(line: &str) -> Result<Option<(Right, String)>> {
    ensure!(!line.trim_end().contains('\r'), "end each line with LF or CR LF, not with CR alone");
    let line = line.trim_start_matches(BYTE_ORDER_MARK);
    let words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
    match words.collect::<Vec<_>>()[..] {
        [] => Ok(None),
        [_, key] if key.contains('#') => bail!("put a space before the `#` that begins a comment"),
        [_, key] if key.starts_with(['"', '\'']) => bail!("write the key without quotes"),
        [_, key] if !key.bytes().all(|byte| byte.is_ascii_graphic()) => {
            bail!("a key must be printable ASCII")
        }
        [right, key] if key.len() >= MIN_KEY_BYTES => Ok(Some((right.parse()?, key.to_owned()))),
        _ => bail!("write a right, and then a key of at least {MIN_KEY_BYTES} characters"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_key_has_its_right() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "# a comment with no newline").unwrap();
        let [reader, writer] =
            [Right::ReadOnly, Right::ReadWrite].map(|right| Keys::add(file.path(), right).unwrap());
        let keys = Keys::load(file.path()).unwrap();
        assert_eq!(keys.right_of(reader.as_bytes()), Some(Right::ReadOnly));
        assert_eq!(keys.right_of(writer.as_bytes()), Some(Right::ReadWrite));
        for wrong in ["", &writer[..31], &format!("{writer}0")] {
            assert_eq!(keys.right_of(wrong.as_bytes()), None);
        }
    }

    #[test]
    fn a_file_gives_the_key_that_its_writer_meant_or_is_refused() {
        let key = "1".repeat(32);
        for text in [format!("\u{feff}read-only {key}\r\n"), format!(" read-only\t{key} #shop")] {
            let keys: Keys = text.parse().unwrap();
            assert_eq!(keys.right_of(key.as_bytes()), Some(Right::ReadOnly));
        }
        let refusals = [
            (format!("read-only {key}#shop"), "a space before"),
            (format!("read-only \"{key}\""), "without quotes"),
            (format!("read-only {key}\u{200b}"), "ASCII"),
            (format!("read-only {key} # shop\rread-write {key}2"), "CR alone"),
        ];
        for (text, cause) in refusals {
            let error = format!("{:#}", text.parse::<Keys>().err().expect(cause));
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_bad_file_is_refused_without_repeating_its_secrets() {
        let long = "secret".repeat(4);
        for text in ["", "read-only secret", &long, &format!("{long} {long}")] {
            let error = text.parse::<Keys>().err().expect("it is refused");
            assert!(!format!("{error:#}").contains("secret"));
        }
    }
}
