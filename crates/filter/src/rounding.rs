//! Servers of format 7 read some doubles of 16 or 17 digits as a neighbour, and round integers from
//! 2^63. Two of them make the same mistake in a filter and in a payload, so a value still matches
//! itself. It must also do so between one of them and a newer server, during an upgrade.
//!
//! So until that is finalized, filters are parsed as those servers parse them, and a set of keys that
//! is not marked as exact has every double that they would read as one of its members.

use serde_json::Value;
use trellis_types::FieldType;
use trellis_types::format::FormatVersion;

use crate::keys::{Span, covers, float_key, float_of_key};
use crate::tree::{Condition, Filter, Node, Test};

/// How many doubles away a misread one can be: one for each rounding on the way, and one to spare.
const MAX_ERROR: u64 = 5;

impl Filter {
    /// The nearest filter that every server of a cluster in `format` can read.
    pub(crate) fn readable_in(mut self, format: FormatVersion) -> Self {
        for node in self.nodes.iter_mut().filter(|_| format < FormatVersion::PRECONDITIONS) {
            if let Some((path, set)) = node.test.values() {
                node.test = Test::In(path.to_owned(), set.unmarked());
            }
        }
        self
    }

    /// A filter by which servers of format 7 find every match of this one, and perhaps other points. It
    /// leaves out the conditions that they judge by other rules. `None` if no condition is left.
    pub fn widened_for_format_7(&self) -> Option<Self> {
        let nodes = Vec::from_iter(self.root().1.filter_map(|at| bounding(at, true)).flatten());
        (!nodes.is_empty()).then_some(Self { nodes })
    }
}

/// A condition that holds on such a server wherever this one holds here, or else only where it does.
fn bounding((test, children): Condition, is_wider: bool) -> Option<Vec<Node>> {
    let is_loose = |path: &str| !path.starts_with('.');
    let test = match test {
        Test::All | Test::AtLeast(_) | Test::NoneOf | Test::HasId(_) => test.clone(),
        Test::Nested(path) | Test::HasValue(path) | Test::IsNull(path) | Test::Count(path, _)
            if is_loose(path) =>
        {
            test.clone()
        }
        // How it misreads a payload's double depends on the spelling, which need not be the shortest.
        Test::In(path, set) if is_loose(path) => {
            let floats = if is_wider { with_margins(set.spans(FieldType::Float)) } else { vec![] };
            Test::In(path.clone(), set.with_floats(floats))
        }
        _ => return None,
    };
    let is_wider = is_wider != (test == Test::NoneOf);
    let beneath = children.map(|child| bounding(child, is_wider)).collect::<Option<Vec<_>>>()?;
    let mut nodes = Vec::new();
    Node::append(&mut nodes, &test, &beneath.concat());
    Some(nodes)
}

/// The keys of whatever the doubles in `spans` may be read as.
fn with_margins(spans: &[Span]) -> Vec<Span> {
    let mut wider: Vec<Span> = Vec::new();
    for span in spans {
        let first = span.first.saturating_sub(MAX_ERROR);
        let last = span.last.saturating_add(MAX_ERROR);
        match wider.last_mut() {
            Some(before) if before.last >= first => before.last = last,
            _ => wider.push(Span { first, last }),
        }
    }
    wider
}

pub(crate) fn misread_numbers(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(misread_numbers),
        Value::Object(members) => {
            let others = members.iter_mut().filter(|(name, _)| *name != "has_id");
            others.for_each(|(_, member)| misread_numbers(member));
        }
        Value::Number(number) if !number.is_i64() => {
            let read = |float| if number.is_u64() { float } else { misread(float) };
            *json = number.as_f64().map(read).into();
        }
        _ => {}
    }
}

/// What such a server makes of a double's shortest spelling. It rounds the digits, and then scales them.
fn misread(float: f64) -> f64 {
    let read = || {
        let text = format!("{:e}", float.abs());
        let (digits, exponent) = text.split_once('e')?;
        let decimals = digits.len().saturating_sub(2) as i32;
        let exponent = exponent.parse::<i32>().ok()? - decimals;
        let digits = digits.replace('.', "").parse::<u64>().ok()? as f64;
        let power = |exponent: i32| format!("1e{exponent}").parse::<f64>().ok();
        Some(match exponent {
            0.. => digits * power(exponent)?,
            -308.. => digits / power(-exponent)?,
            _ => digits / 1e308 / power(-exponent - 308)?,
        })
    };
    read().filter(|read| read.is_finite()).map_or(float, |read| read.copysign(float))
}

/// The keys of the doubles that such a server would find in `spans`.
pub(crate) fn found_in(spans: &[Span]) -> Box<[Span]> {
    // The answer can change only near the end of a span.
    let ends = spans.iter().flat_map(|span| [span.first, span.last]);
    let near = |end: u64| end.saturating_sub(MAX_ERROR)..=end.saturating_add(MAX_ERROR + 1);
    let mut firsts: Vec<u64> = ends.flat_map(near).collect();
    firsts.sort_unstable();
    firsts.dedup();
    let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([u64::MAX]);
    let mut found: Vec<Span> = Vec::new();
    for (&first, last) in firsts.iter().zip(lasts) {
        let float = float_of_key(first);
        if covers(spans, if float.is_finite() { float_key(misread(float)) } else { first }) {
            match found.last_mut() {
                Some(before) if before.last + 1 == first => before.last = last,
                _ => found.push(Span { first, last }),
            }
        }
    }
    found.into()
}
