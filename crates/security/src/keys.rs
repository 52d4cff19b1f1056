//! The file of API keys. Each line is a right and a key, and perhaps its name and the only collections that it
//! is for. `#` begins a comment:
//!
//! ```text
//! read-only  9f0c5e1d2b7a48c6a3e1f4d08b6c7a21  name=shop  collections=photos,photos-*  # the web shop
//! ```

use std::fs;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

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
    /// It may not delete a collection, or change the cluster.
    Write,
    /// The name that `Admin` had before there was `Write`, and the only one that those builds read.
    ReadWrite,
    Admin,
}

impl Right {
    pub fn name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only",
            Self::Write => "write",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        }
    }
}

impl FromStr for Right {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let all = [Self::ReadOnly, Self::Write, Self::ReadWrite, Self::Admin];
        let right = all.into_iter().find(|right| right.name() == name);
        right.context("a key's right is `read-only`, `write` or `admin`")
    }
}

/// What a line says of its key.
#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    pub right: Right,
    pub name: Option<String>,
    /// Names, of which each may end with `*` for any ending. With none, it is for every collection.
    pub collections: Vec<String>,
}

impl From<Right> for Grant {
    fn from(right: Right) -> Self {
        Self { right, name: None, collections: Vec::new() }
    }
}

impl Grant {
    /// The words of its line that follow the key.
    fn options(&self) -> String {
        let name = self.name.iter().map(|name| format!(" name={name}"));
        let collections = Some(self.collections.join(",")).filter(|_| !self.collections.is_empty());
        name.chain(collections.map(|list| format!(" collections={list}"))).collect()
    }

    fn check(&self) -> Result<()> {
        let is_plain =
            |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-.".contains(&it));
        let is_name = |name: &String| !name.is_empty() && is_plain(name);
        let is_pattern = |name: &String| name.strip_suffix('*').map_or(is_name(name), is_plain);
        ensure!(
            self.name.iter().all(is_name),
            "a key's name has only ASCII letters, digits, `_`, `-` and `.`"
        );
        ensure!(
            self.collections.iter().all(is_pattern),
            "list collections with commas between; a name may end with `*`"
        );
        Ok(())
    }
}

pub struct Key {
    secret: String,
    pub grant: Grant,
    /// It tells the key from any other that this server has had.
    pub number: usize,
    pub counts: Arc<KeyCounts>,
    /// Set once the file no longer has its line as it was.
    is_revoked: AtomicBool,
}

#[derive(Default)]
pub struct KeyCounts {
    pub calls: AtomicU64,
    pub searches: AtomicU64,
    pub writes: AtomicU64,
}

impl Key {
    /// For logs and metrics.
    pub fn name(&self) -> String {
        self.grant.name.clone().unwrap_or_else(|| self.number.to_string())
    }

    /// It is the same on every server, and never zero. No client may see one, since guesses could be checked against it.
    fn tag(&self) -> u16 {
        let hash = digest(&SHA256, self.secret.as_bytes());
        u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]).max(1)
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }

    pub fn is_for_all(&self) -> bool {
        self.grant.collections.is_empty()
    }

    pub fn is_for(&self, collection: &str) -> bool {
        let covers = |own: &String| {
            own.strip_suffix('*').map_or(own == collection, |start| collection.starts_with(start))
        };
        self.is_for_all() || self.grant.collections.iter().any(covers)
    }
}

#[derive(Default)]
pub struct Keys {
    /// Each with its tag.
    keys: Vec<(Arc<Key>, u16)>,
    next_number: usize,
}

impl Keys {
    pub fn load(path: &Path) -> Result<Self> {
        fs::read_to_string(path)?.parse()
    }

    /// Adds a new random key to a file, which need not exist, and returns the key.
    pub fn add(path: &Path, grant: impl Into<Grant>) -> Result<String> {
        let grant = grant.into();
        grant.check()?;
        let mut random = [0; 16];
        getrandom::fill(&mut random).map_err(|error| anyhow!("no randomness: {error}"))?;
        let key = format!("{:032x}", u128::from_le_bytes(random));
        let file = secret_file().append(true).open(path)?;
        let is_mid_line = fs::read(path)?.last().is_some_and(|&byte| byte != b'\n');
        let gap = if is_mid_line { "\n" } else { "" };
        save(file, path, format!("{gap}{} {key}{}\n", grant.right.name(), grant.options()))?;
        Ok(key)
    }

    /// The presented key and its tag, if it is known. One that is listed twice has the lesser right. The
    /// comparison takes constant time, so that timing does not reveal how much of a guess was right.
    pub fn find(&self, shown: &[u8]) -> Option<&(Arc<Key>, u16)> {
        let own = self.keys.iter().filter(|(key, _)| key.secret.as_bytes().ct_eq(shown).into());
        own.min_by_key(|(key, _)| key.grant.right)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Arc<Key>, u16)> {
        self.keys.iter()
    }

    /// The keys of a file that takes the place of this one's. If it is sound, those that it lacks or changes are revoked.
    pub fn followed_by(&self, text: &str) -> Result<Self> {
        let mut next = Self { keys: Vec::new(), next_number: self.next_number };
        for (number, line) in (1..).zip(text.lines()) {
            let added =
                parse_line(line).and_then(|line| line.map_or(Ok(()), |line| next.push(line, self)));
            added.with_context(|| format!("line {number}"))?;
        }
        ensure!(!next.keys.is_empty(), "it holds no key; add one with `trellis key`");
        for (old, _) in &self.keys {
            let stands =
                next.find(old.secret.as_bytes()).is_some_and(|(new, _)| Arc::ptr_eq(new, old));
            old.is_revoked.store(!stands, Relaxed);
        }
        Ok(next)
    }

    fn push(&mut self, (secret, grant): (String, Grant), former: &Self) -> Result<()> {
        let twin = self.find(secret.as_bytes());
        let has_one_scope =
            twin.is_none_or(|(twin, _)| twin.grant.collections == grant.collections);
        ensure!(
            has_one_scope,
            "its key is on an earlier line too; list all of its collections on one"
        );
        let key = match former.find(secret.as_bytes()).or(twin) {
            Some((old, _)) if old.grant == grant => old.clone(),
            old => {
                let (number, counts) = old
                    .map_or((self.next_number, Arc::default()), |(old, _)| {
                        (old.number, old.counts.clone())
                    });
                self.next_number += usize::from(old.is_none());
                Arc::new(Key { secret, grant, number, counts, is_revoked: false.into() })
            }
        };
        self.keys.push((key.clone(), key.tag()));
        Ok(())
    }
}

impl FromStr for Keys {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::default().followed_by(text)
    }
}

/// Parses one line of the file. An error never quotes the line, because that could put a key in a
/// log.
fn parse_line(line: &str) -> Result<Option<(String, Grant)>> {
    ensure!(!line.trim_end().contains('\r'), "end each line with LF or CR LF, not with CR alone");
    let line = line.trim_start_matches(BYTE_ORDER_MARK);
    let words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
    match words.collect::<Vec<_>>()[..] {
        [] => Ok(None),
        [_, key, ..] if key.contains('#') => {
            bail!("put a space before the `#` that begins a comment")
        }
        [_, key, ..] if key.starts_with(['"', '\'']) => bail!("write the key without quotes"),
        [_, key, ..] if !key.bytes().all(|byte| byte.is_ascii_graphic()) => {
            bail!("a key must be printable ASCII")
        }
        [right, key, ref options @ ..] if key.len() >= MIN_KEY_BYTES => {
            Ok(Some((key.to_owned(), parse_grant(right, options)?)))
        }
        _ => bail!("write a right, and then a key of at least {MIN_KEY_BYTES} characters"),
    }
}

fn parse_grant(right: &str, options: &[&str]) -> Result<Grant> {
    let mut grant = Grant::from(right.parse::<Right>()?);
    for option in options {
        match option.split_once('=') {
            Some(("name", name)) if grant.name.is_none() => grant.name = Some(name.to_owned()),
            Some(("collections", list)) if grant.collections.is_empty() => {
                grant.collections = list.split(',').map(String::from).collect()
            }
            _ => bail!("after the key, write at most one `name=NAME` and one `collections=A,B`"),
        }
    }
    grant.check().map(|()| grant)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Keys {
        fn right_of(&self, shown: &[u8]) -> Option<Right> {
            self.find(shown).map(|(key, _)| key.grant.right)
        }
    }

    #[test]
    fn a_new_file_revokes_only_the_keys_that_it_changes_and_only_if_it_is_sound() {
        let [a, b, c] = ["a", "b", "c"].map(|letter| letter.repeat(32));
        let first: Keys = format!("admin {a}\nwrite {b} collections=x,y-*").parse().unwrap();
        let [old_a, old_b] = [&a, &b].map(|key| first.find(key.as_bytes()).unwrap().0.clone());
        assert_eq!(
            ["x", "xy", "y-", "y-2", "y"].map(|name| old_b.is_for(name)),
            [true, false, true, true, false]
        );
        for bad in [
            "collections=",
            "collections=x,",
            "collection=x",
            "collections=*x",
            "collections=x y",
            "name=",
        ] {
            assert!(first.followed_by(&format!("write {b} {bad}")).is_err(), "{bad}");
        }
        assert!(first.followed_by(&format!("write {b} collections=x\nwrite {b}")).is_err());
        assert!(!old_a.is_revoked() && !old_b.is_revoked());

        let next =
            first.followed_by(&format!("admin {c}\nwrite {b} collections=x\nadmin {a}")).unwrap();
        assert!(!old_a.is_revoked() && old_b.is_revoked());
        assert_eq!(Vec::from_iter(next.iter().map(|(key, _)| key.number)), [2, 1, 0]);
    }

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
