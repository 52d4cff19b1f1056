//! Stamps as text, which is how payloads, gets, exports and backups hold them.
//!
//! A point that one version wrote whole has only that version's digits. Any other has one of two [forms](Form).

use std::fmt::Write;

use super::tree::{Node, Stamp};
use crate::format::FormatVersion;
use crate::payload::{MAX_JSON_BYTES, MAX_JSON_DEPTH, MAX_STAMPS_BYTES};

/// Once a point has the stamps of more removals than this, it forgets the oldest quarter of them.
pub(super) const MAX_REMOVALS: usize = 4096;
/// Hashed stamps that are longer than this have their deep removals [detached](super::detached).
const DETACH_ABOVE_BYTES: usize = 128 << 10;
/// In the spelt form, the removal of a member of this name stands for [`Node::made`]. Servers that know only format 9
/// make the objects on a removal's way, so it means the same to them.
const MADE: &str = "\u{10FFFF}{}";
const RADIX: u32 = 36;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// `[VECTOR, [[PATH, VERSION], ...]]`, which takes its room from the payload.
    #[default]
    Spelt,
    /// Since format 10: `#NEWEST`, `@` and the vector's stamp, and the root. A node has `=` or, if that is final, `!` with
    /// its `written`, `+` with its `made`, and in brackets each member's hash, its node and a comma. Any of these may be
    /// absent. A stamp is its distance from the newest, and all numbers are in base 36. Any detached removals follow a `~`.
    Hashed,
}

impl Form {
    /// The form that a cluster in this format writes.
    pub fn in_format(format: FormatVersion) -> Self {
        if format >= FormatVersion::WHOLE_WRITES { Self::Hashed } else { Self::Spelt }
    }

    /// The oldest that can hold these stamps.
    pub fn of(text: &str) -> Self {
        if text.starts_with('#') { Self::Hashed } else { Self::Spelt }
    }
}

#[derive(Debug, Default)]
pub struct Stamps<'a> {
    pub(super) vector: Option<u64>,
    pub(super) root: Node<'a>,
    /// Its members are the [detached](super::detached) removals.
    pub(super) detached: Node<'a>,
    pub(super) form: Form,
}

impl Stamps<'_> {
    pub fn parse(text: &str) -> Option<Self> {
        let mut stamps = Self { form: Form::of(text), ..Self::default() };
        if let Ok(version) = text.parse() {
            (stamps.vector, stamps.root.written) = (Some(version), Some(Stamp::of(version)));
        } else if stamps.form == Form::Hashed {
            let mut reader = Reader { rest: &text[1..], newest: 0 };
            reader.newest = reader.number().filter(|_| text.len() <= MAX_STAMPS_BYTES)?;
            stamps.vector = reader.stamp('@')?.and_then(|stamp| stamp.version);
            stamps.root = reader.node(0)?;
            if reader.takes('~') {
                stamps.detached.members = reader.node(MAX_JSON_DEPTH - 1)?.members;
            }
            reader.rest.is_empty().then_some(())?;
        } else if !text.is_empty() {
            stamps.read_spelt(text)?;
        }
        Some(stamps)
    }

    pub fn newest(&self) -> Option<u64> {
        let newest = self.root.newest().max(self.detached.newest());
        newest.and_then(|stamp| stamp.version).max(self.vector)
    }

    /// The version that wrote the whole point, if nothing has changed it since.
    pub fn sole(&self) -> Option<u64> {
        let is_whole = |&version: &u64| self.root.written == Some(Stamp::of(version));
        let has_parts = !self.root.members.is_empty() || !self.detached.members.is_empty();
        self.vector.filter(is_whole).filter(|_| !has_parts)
    }

    /// For a settled tree. `None` if they are too long to be spelt.
    pub(super) fn into_text(mut self, form: Form) -> Option<String> {
        let whole = self.root.written.unwrap_or_default();
        self.detached.members.retain(|_, removal| removal.written >= Some(whole));
        match (self.sole(), self.newest(), form) {
            (Some(version), ..) => Some(version.to_string()),
            (_, None, _) => Some(String::new()),
            (.., Form::Spelt) => {
                let mut paths = String::new();
                spell(&self.root, &mut Vec::new(), &mut paths)?;
                Some(format!(
                    "[{},[{}]]",
                    serde_json::json!(self.vector),
                    paths.trim_end_matches(',')
                ))
            }
            (_, Some(newest), Form::Hashed) => {
                while self.fold_oldest_removals() {}
                Some(self.hashed(newest)).filter(|text| text.len() <= DETACH_ABOVE_BYTES).or_else(
                    || {
                        self.detach();
                        while self.fold_oldest_removals() {}
                        Some(self.hashed(newest))
                    },
                )
            }
        }
    }

    fn hashed(&self, newest: u64) -> String {
        let mut writer = Writer { text: "#".into(), newest };
        writer.number(newest);
        writer.stamp('@', self.vector.map(Stamp::of));
        writer.node(&self.root);
        if !self.detached.members.is_empty() {
            writer.text.push('~');
            writer.node(&self.detached);
        }
        writer.text
    }

    /// Folds a quarter of the removals, if there are too many. Returns whether there were.
    fn fold_oldest_removals(&mut self) -> bool {
        let mut stamps = Vec::new();
        [&self.root, &self.detached].iter().for_each(|node| node.removals(&mut stamps));
        let count = stamps.len();
        if count > MAX_REMOVALS {
            let last = *stamps.select_nth_unstable(count / 4).1;
            self.root.fold(last);
            self.detached.fold(last);
            self.root.written = self.root.written.max(self.detached.written.take());
        }
        count > MAX_REMOVALS
    }

    fn read_spelt(&mut self, text: &str) -> Option<()> {
        let paths: Vec<(Vec<String>, u64)>;
        (self.vector, paths) = serde_json::from_str(text).ok()?;
        for (mut path, version) in paths {
            let is_made = path.len() > 1 && path.pop_if(|name| name == MADE).is_some();
            if path.len() > MAX_JSON_DEPTH {
                return None;
            }
            let node = path.iter().fold(&mut self.root, |node, name| node.member(name));
            *if is_made { &mut node.made } else { &mut node.written } = Some(Stamp::of(version));
        }
        // Nothing but a delete writes the whole payload and leaves an older vector.
        self.root.written.iter_mut().for_each(|it| it.is_final = it.version > self.vector);
        Some(())
    }
}

/// Stops as soon as the text is too long, since each stamp repeats its whole path.
fn spell<'n>(node: &'n Node, path: &mut Vec<&'n str>, text: &mut String) -> Option<()> {
    let implied = node.members.values().filter(|it| it.is_present).filter_map(Node::last_set).max();
    let made = node.made.filter(|&made| Some(made) > implied);
    for (stamp, last) in [(node.written, None), (made, Some(MADE))] {
        if let Some(version) = stamp.and_then(|stamp| stamp.version) {
            let path = Vec::from_iter(path.iter().copied().chain(last));
            write!(text, "{},", serde_json::json!([path, version])).ok()?;
        }
    }
    for member in node.members.values() {
        path.push(member.name.as_deref()?);
        spell(member, path, text)?;
        path.pop();
    }
    (text.len() <= MAX_JSON_BYTES).then_some(())
}

struct Writer {
    text: String,
    newest: u64,
}

impl Writer {
    fn number(&mut self, number: u64) {
        if number >= RADIX.into() {
            self.number(number / u64::from(RADIX));
        }
        self.text.extend(char::from_digit((number % u64::from(RADIX)) as u32, RADIX));
    }

    fn stamp(&mut self, sign: char, stamp: Option<Stamp>) {
        if let Some(version) = stamp.and_then(|stamp| stamp.version) {
            self.text.push(sign);
            self.number(self.newest - version);
        }
    }

    fn node(&mut self, node: &Node) {
        self.stamp(
            if node.written.is_some_and(|it| it.is_final) { '!' } else { '=' },
            node.written,
        );
        self.stamp('+', node.made);
        if !node.members.is_empty() {
            self.text.push('(');
            for (&hash, member) in &node.members {
                self.number(hash);
                self.node(member);
                self.text.push(',');
            }
            self.text.push(')');
        }
    }
}

/// Each method returns `None` if the text is malformed.
struct Reader<'t> {
    rest: &'t str,
    newest: u64,
}

impl Reader<'_> {
    fn takes(&mut self, sign: char) -> bool {
        self.rest.strip_prefix(sign).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self) -> Option<u64> {
        let digits;
        let count = self.rest.bytes().take_while(u8::is_ascii_alphanumeric).count();
        (digits, self.rest) = self.rest.split_at(count);
        u64::from_str_radix(digits, RADIX).ok()
    }

    fn stamp(&mut self, sign: char) -> Option<Option<Stamp>> {
        if !self.takes(sign) {
            return Some(None);
        }
        let version = Some(self.newest.checked_sub(self.number()?)?);
        Some(Some(Stamp { version, is_final: sign == '!' }))
    }

    fn node<'a>(&mut self, depth: usize) -> Option<Node<'a>> {
        let written = self.stamp('=')?.or(self.stamp('!')?);
        let mut node = Node { written, made: self.stamp('+')?, ..Node::default() };
        if depth < MAX_JSON_DEPTH && self.takes('(') {
            while !self.takes(')') {
                node.members.insert(self.number()?, self.node(depth + 1)?);
                self.takes(',').then_some(())?;
            }
        }
        Some(node)
    }
}
