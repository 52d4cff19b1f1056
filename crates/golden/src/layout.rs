//! A `.layout` file: every field and variant of a format, by position, with its type and its name.
//!
//! It shows a reviewer what a change to the bytes means. It also catches what bytes cannot, such as
//! two fields of one type that have changed places. A rename changes only its last column.

use std::collections::BTreeMap;

use trellis_types::format::FormatVersion;

use crate::{GUIDE, Store};

/// The fields and variants of a format, in order. No position, kind or name contains a space.
#[derive(Clone, Default)]
pub struct FieldLayout(Vec<Part>);

#[derive(Clone)]
struct Part {
    position: String,
    kind: String,
    name: String,
}

/// Whether an older build can read a value that has a part it does not know.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Additions {
    NeedNewVersion,
    /// As in protobuf, which skips unknown fields.
    AreCompatible,
}

impl FieldLayout {
    pub fn add(&mut self, position: impl ToString, kind: impl ToString, name: impl ToString) {
        let (position, kind, name) = (position.to_string(), kind.to_string(), name.to_string());
        self.0.push(Part { position, kind, name });
    }

    fn kinds(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|part| &*part.kind)
    }

    fn render(&self, version: FormatVersion) -> String {
        let line =
            |Part { position, kind, name }: &Part| format!("{position:23} {kind:8} {name}\n");
        format!("format {version}\n") + &self.0.iter().map(line).collect::<String>()
    }

    /// Parses a `.layout` file. Also returns the format version that was newest when the file was
    /// written.
    fn parse(text: &str) -> Option<(Self, FormatVersion)> {
        let mut lines = text.lines();
        let version = lines.next()?.strip_prefix("format ")?.parse().ok()?;
        let mut layout = Self::default();
        for mut words in lines.map(str::split_whitespace) {
            layout.add(words.next()?, words.next()?, words.next()?);
        }
        Some((layout, FormatVersion(version)))
    }

    /// Checks that this layout has every part of `released`, at the same position and of a kind
    /// that reads it. A part may have been renamed.
    fn check_extends(&self, released: &Self) -> Result<(), String> {
        let by_position: BTreeMap<_, _> = self.0.iter().map(|p| (&p.position, &p.kind)).collect();
        let by_name: BTreeMap<_, _> = self.0.iter().map(|p| (&p.name, &p.position)).collect();
        for Part { position, kind, name } in &released.0 {
            let has_moved = by_name.get(name).is_some_and(|&now| now != position);
            if has_moved || !by_position.get(position).is_some_and(|now| can_read(now, kind)) {
                return Err(format!("{name} was released as {kind} at {position}; {GUIDE}"));
            }
        }
        Ok(())
    }
}

/// Whether a field of one kind reads what one of the `released` kind wrote. Unsigned numbers of more
/// than a byte are varints, so they may be widened.
fn can_read(kind: &str, released: &str) -> bool {
    let width = |kind| ["u16", "u32", "u64", "u128"].iter().position(|&varint| varint == kind);
    kind == released || width(released).is_some() && width(kind) > width(released)
}

impl Store {
    pub(crate) fn reconcile_layout(
        &self,
        name: &str,
        layout: &FieldLayout,
        additions: Additions,
    ) -> Result<(), String> {
        let newest = FormatVersion::NEWEST;
        if let Some((released, version)) = FieldLayout::parse(&self.released().read(name, "layout"))
        {
            layout.check_extends(&released)?;
            let has_grown = !layout.kinds().eq(released.kinds());
            if has_grown && additions == Additions::NeedNewVersion && version == newest {
                return Err(format!("it has grown, which needs a version after {newest}; {GUIDE}"));
            }
        }
        self.expect(name, "layout", &layout.render(newest))
    }
}
