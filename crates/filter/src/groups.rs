//! Filters that a server adds to a client's own.

use serde_json::Value;
use trellis_types::PointKey;

use crate::keys::{KeySet, key_of};
use crate::payload::{Document, any_at, items};
use crate::tree::{Filter, Node, Test};

/// The values of one field that a search's hits have so far.
#[derive(Clone)]
pub struct Groups {
    path: String,
    seen: KeySet,
}

impl Groups {
    /// `None` if `path` is malformed.
    pub fn by(path: &str) -> Option<Self> {
        Some(Self { path: crate::parse::path(Some(&path.into())).ok()?, seen: KeySet::default() })
    }

    /// Adds a stored payload's values, if it has some and all are new. Returns whether it has.
    pub fn add(&mut self, stored: &[u8]) -> bool {
        let mut values: Vec<Value> = Vec::new();
        any_at(&Document::parse(stored).0, &self.path, &mut |value| {
            values.extend(items(value).iter().filter(|item| key_of(item).is_some()).cloned());
            false
        });
        let is_new = !values.is_empty() && !values.iter().any(|value| self.seen.contains(value));
        is_new && self.seen.add(&values).is_some()
    }

    /// Matches the points that `filter` does, and that [`Self::add`] would take.
    pub fn others(&self, filter: Option<&Filter>) -> Filter {
        let mut others = Filter::without(filter, Test::In(self.path.clone(), self.seen.clone()));
        let has_any = Test::In(self.path.clone(), KeySet::default().complement());
        others.nodes.push(Node { test: has_any, descendants: 0 });
        others
    }
}

impl Filter {
    pub fn without_id(filter: Option<&Self>, id: PointKey) -> Self {
        Self::without(filter, Test::HasId(vec![id]))
    }

    /// Matches the points that this does, whose keys are from `first` to `last`.
    pub fn within(&self, first: PointKey, last: PointKey) -> Self {
        let narrows = (first, last) != (PointKey::FIRST, PointKey::LAST);
        let range = narrows.then_some(Node { test: Test::KeyWithin(first, last), descendants: 0 });
        Self { nodes: self.nodes.iter().cloned().chain(range).collect() }
    }

    /// Takes out the ids that the outermost `must_not` lists, and returns them with what is left.
    pub fn split_off_excluded_ids(&self) -> (Vec<PointKey>, Option<Self>) {
        let (mut ids, mut nodes) = (Vec::new(), Vec::new());
        for (test, children) in self.root().1 {
            let mut kept = Vec::new();
            for child in children {
                match (test, child.0) {
                    (Test::NoneOf, Test::HasId(listed)) => ids.extend(listed),
                    _ => Node::append(&mut kept, child.0, child.1.0),
                }
            }
            if !kept.is_empty() || *test != Test::NoneOf {
                Node::append(&mut nodes, test, &kept);
            }
        }
        (ids, (!nodes.is_empty()).then_some(Self { nodes }))
    }

    fn without(filter: Option<&Self>, test: Test) -> Self {
        let mut nodes = filter.map(|filter| filter.nodes.clone()).unwrap_or_default();
        nodes.extend([Node { test: Test::NoneOf, descendants: 1 }, Node { test, descendants: 0 }]);
        Self { nodes }
    }
}
