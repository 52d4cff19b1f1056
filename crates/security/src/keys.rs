//! The file of API keys. Each line is a right and a key, and perhaps its name and the only collections that it
//! is for. `#` begins a comment:
//!
//! ```text
//! read-only  9f0c5e1d2b7a48c6a3e1f4d08b6c7a21  name=shop  collections=photos,photos-*  # the web shop
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::str::FromStr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arc_swap::ArcSwap;
use parking_lot::Mutex;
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
    pub fn is_for(&self, collection: &str) -> bool {
        let covers = |own: &String| {
            own.strip_suffix('*').map_or(own == collection, |start| collection.starts_with(start))
        };
        self.collections.is_empty() || self.collections.iter().any(covers)
    }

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

/// A key, as one call holds it. It follows the key's line in the file, so an edit applies to calls under way.
pub struct Key {
    standing: Arc<Standing>,
    /// The right that the call needs for as long as it lasts.
    needed: Right,
    /// The collections that the call has been [let into](Self::lets_into), if it needs more than to read.
    entered: Mutex<BTreeSet<String>>,
}

/// What all holders of a key share.
struct Standing {
    secret: String,
    number: usize,
    counts: KeyCounts,
    grant: ArcSwap<Grant>,
    /// Set while the file lacks the key.
    is_removed: AtomicBool,
}

#[derive(Default)]
pub struct KeyCounts {
    pub calls: AtomicU64,
    pub searches: AtomicU64,
    pub writes: AtomicU64,
}

impl Key {
    fn new(standing: Arc<Standing>, needed: Right) -> Self {
        Self { standing, needed, entered: Mutex::default() }
    }

    /// For logs and metrics.
    pub fn name(&self) -> String {
        self.grant().name.clone().unwrap_or_else(|| self.number().to_string())
    }

    /// Text that is the same on every server, and after any edit of the file. It does not give the secret away.
    pub fn identity(&self) -> String {
        self.grant().name.clone().unwrap_or_else(|| {
            let digest =
                ring::digest::digest(&ring::digest::SHA256, self.standing.secret.as_bytes());
            digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
        })
    }

    /// It tells the key from any other that this server has had.
    pub fn number(&self) -> usize {
        self.standing.number
    }

    pub fn counts(&self) -> &KeyCounts {
        &self.standing.counts
    }

    /// What its line says now, or said last.
    pub fn grant(&self) -> Arc<Grant> {
        self.standing.grant.load_full()
    }

    /// The key of a call that may go on only while it has this right.
    pub fn needing(self: Arc<Self>, needed: Right) -> Arc<Self> {
        if needed == self.needed { self } else { Self::new(self.standing.clone(), needed).into() }
    }

    /// It is the same on every server, and never zero. No client may see one, since guesses could be checked against it.
    fn tag(&self) -> u16 {
        let hash = digest(&SHA256, self.standing.secret.as_bytes());
        u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]).max(1)
    }

    pub fn is_removed(&self) -> bool {
        self.standing.is_removed.load(Relaxed)
    }

    /// Whether its line still allows all that its call [needs](Self::needing).
    pub fn has_needed_right(&self) -> bool {
        if self.needed == Right::ReadOnly {
            return true;
        }
        let grant = self.standing.grant.load();
        grant.right >= self.needed.min(Right::ReadWrite)
            && self.entered.lock().iter().all(|name| grant.is_for(name))
    }

    /// Whether it is for a collection. A call that does more than read needs that from then on.
    pub fn lets_into(&self, collection: &str) -> bool {
        let is_for = self.is_for(collection);
        if is_for && self.needed > Right::ReadOnly {
            self.entered.lock().insert(collection.to_owned());
        }
        is_for
    }

    pub fn is_for_all(&self) -> bool {
        self.standing.grant.load().collections.is_empty()
    }

    pub fn is_for(&self, collection: &str) -> bool {
        self.standing.grant.load().is_for(collection)
    }
}

#[derive(Default)]
pub struct Keys {
    /// Each with its tag.
    keys: Vec<(Arc<Key>, u16)>,
    /// Those that calls may still hold, including removed ones, which work again if they are put back.
    held: Vec<Weak<Standing>>,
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

    /// The presented key and its tag, if it is known. The comparison takes constant time, so that timing
    /// does not reveal how much of a guess was right.
    pub fn find(&self, shown: &[u8]) -> Option<&(Arc<Key>, u16)> {
        let is_shown = |key: &Key| key.standing.secret.as_bytes().ct_eq(shown).into();
        self.keys.iter().fold(None, |found, own| if is_shown(&own.0) { Some(own) } else { found })
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Arc<Key>, u16)> {
        self.keys.iter()
    }

    /// The same for all files that give the same keys the same grants, in whatever order.
    pub fn digest(&self) -> u64 {
        let of_key = |(key, _): &(Arc<Key>, u16)| {
            let mut grant = Grant::clone(&key.grant());
            grant.collections.sort_unstable();
            let line = format!("{} {}{}", grant.right.name(), key.standing.secret, grant.options());
            let hash = digest(&SHA256, line.as_bytes());
            u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it is longer"))
        };
        self.keys.iter().map(of_key).fold(0, u64::wrapping_add)
    }

    /// The keys of a file that takes the place of this one's. If it is sound, it applies at once to all who hold a key.
    pub fn followed_by(&self, text: &str) -> Result<Self> {
        let lines = parse_file(text)?;
        let former = Vec::from_iter(self.held.iter().filter_map(Weak::upgrade));
        let held = former.iter().map(Arc::downgrade).collect();
        let mut next = Self { keys: Vec::new(), held, next_number: self.next_number };
        for (secret, grant) in lines {
            let standing = match former.iter().find(|old| old.secret == secret) {
                Some(old) => {
                    old.grant.store(grant.into());
                    old.clone()
                }
                None => next.new_standing(secret, grant),
            };
            let key = Key::new(standing, Right::ReadOnly);
            let tag = key.tag();
            next.keys.push((key.into(), tag));
        }
        for old in former {
            old.is_removed.store(next.find(old.secret.as_bytes()).is_none(), Relaxed);
        }
        Ok(next)
    }

    fn new_standing(&mut self, secret: String, grant: Grant) -> Arc<Standing> {
        let (number, grant) = (self.next_number, ArcSwap::from_pointee(grant));
        let (counts, is_removed) = Default::default();
        let standing = Arc::new(Standing { secret, number, counts, grant, is_removed });
        self.next_number += 1;
        self.held.push(Arc::downgrade(&standing));
        standing
    }
}

impl FromStr for Keys {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::default().followed_by(text)
    }
}

/// Each key of a file, once. One that is listed twice has the lesser right.
fn parse_file(text: &str) -> Result<Vec<(String, Grant)>> {
    let mut keys = Vec::<(String, Grant)>::new();
    for (number, line) in (1..).zip(text.lines()) {
        let parsed = parse_line(line).with_context(|| format!("line {number}"))?;
        let Some((secret, grant)) = parsed else { continue };
        match keys.iter_mut().find(|earlier| earlier.0 == secret) {
            Some((_, twin)) if twin.collections != grant.collections => bail!(
                "line {number}: its key is on an earlier line too; list all of its collections on one"
            ),
            Some((_, twin)) if grant.right < twin.right => *twin = grant,
            Some(_) => {}
            None => keys.push((secret, grant)),
        }
    }
    ensure!(!keys.is_empty(), "it holds no key; add one with `trellis key`");
    Ok(keys)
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
            self.find(shown).map(|(key, _)| key.grant().right)
        }
    }

    #[test]
    fn an_unnamed_key_keeps_its_identity_when_another_is_removed() {
        let [a, b] = ["a", "b"].map(|letter| letter.repeat(32));
        let identity = |file: String, key: &str| {
            file.parse::<Keys>().unwrap().find(key.as_bytes()).unwrap().0.identity()
        };
        let alone = identity(format!("write {b}"), &b);
        assert_eq!(identity(format!("write {a}\nwrite {b}"), &b), alone);
        assert_ne!(identity(format!("write {a}"), &a), alone);
    }

    #[test]
    fn a_new_file_applies_to_the_keys_that_calls_hold_and_only_if_it_is_sound() {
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
        assert!(!old_a.is_removed() && !old_b.is_removed() && old_b.is_for("y-2"));

        let next =
            first.followed_by(&format!("admin {c}\nwrite {b} collections=x\nadmin {a}")).unwrap();
        assert!(!old_a.is_removed() && !old_b.is_removed());
        assert!(old_b.is_for("x") && !old_b.is_for("y-2"));
        assert_eq!(Vec::from_iter(next.iter().map(|(key, _)| key.number())), [2, 1, 0]);

        let writing = old_b.clone().needing(Right::Write);
        assert!(writing.lets_into("x") && !writing.lets_into("z") && writing.has_needed_right());
        let next = next.followed_by(&format!("write {b} collections=z")).unwrap();
        assert!(!writing.has_needed_right());
        let next = next.followed_by(&format!("admin {b} name=b collections=x,z")).unwrap();
        assert!(writing.has_needed_right());
        let next = next.followed_by(&format!("write {b}\nread-only {b}")).unwrap();
        assert!(old_a.is_removed() && old_b.has_needed_right() && !writing.has_needed_right());
        next.followed_by(&format!("read-write {a}")).unwrap();
        assert!(old_b.is_removed() && !old_a.is_removed());
        assert!(old_a.needing(Right::Admin).has_needed_right());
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
