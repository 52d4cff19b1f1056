//! Bounds the requests that wait for the control thread, so that an API key that reaches a bound has
//! only its own refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_node::{Operation, Request};
use trellis_search::{KeyTag, has_room};

const MAX_REQUESTS: usize = 8192;
/// With its reserve this is well below the node's own bound on lookups, which knows no keys.
const MAX_KEYED_LOOKUPS: usize = 512;

/// Each kind has its own bound, so that a flood of reads cannot get a write refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    KeyedLookup,
    Read,
    Other,
}

/// How many requests of each kind each key has waiting.
#[derive(Clone, Default)]
pub struct Permits(Arc<Mutex<BTreeMap<Kind, BTreeMap<KeyTag, usize>>>>);

/// Counts a request until it is dropped.
pub struct Permit {
    permits: Permits,
    kind: Kind,
    key: KeyTag,
}

impl Permits {
    pub fn take(&self, request: &Request, key: KeyTag) -> Option<Permit> {
        let (kind, limit) = match request {
            Request::Lookup { .. } if key != KeyTag::default() => {
                (Kind::KeyedLookup, MAX_KEYED_LOOKUPS)
            }
            Request::Operate(_, Operation::Get(_) | Operation::List(_), _)
            | Request::Lookup { .. }
            | Request::Status => (Kind::Read, MAX_REQUESTS),
            _ => (Kind::Other, MAX_REQUESTS),
        };
        let mut kinds = self.0.lock();
        let held = kinds.entry(kind).or_default();
        let all = held.values().sum();
        let own = held.entry(key).or_default();
        has_room(all, limit, |much| *own >= much).then(|| {
            *own += 1;
            Permit { permits: self.clone(), kind, key }
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut kinds = self.permits.0.lock();
        kinds.entry(self.kind).or_default().entry(self.key).and_modify(|own| *own -= 1);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_key_that_takes_all_the_permits_that_it_can_leaves_some_for_another() {
        let lookup = Request::Lookup { name: None, timeout: Duration::ZERO };
        for (request, key, most) in [
            (&Request::Status, KeyTag(1), MAX_REQUESTS),
            (&lookup, KeyTag(1), MAX_KEYED_LOOKUPS),
            (&lookup, KeyTag::default(), MAX_REQUESTS),
        ] {
            let permits = Permits::default();
            let flood = Vec::from_iter(std::iter::from_fn(|| permits.take(request, key)));
            assert_eq!(flood.len(), most);
            assert!(permits.take(request, KeyTag(2)).is_some());
            assert!(permits.take(&Request::Room, key).is_some());
            drop(flood);
            assert!(permits.take(request, key).is_some());
        }
    }

    #[test]
    #[should_panic(expected = "known issue S8")]
    fn known_issue_s8_thousands_of_a_keys_reads_do_not_go_ahead_of_anothers() {
        let permits = Permits::default();
        let _other = permits.take(&Request::Status, KeyTag(2));
        let flood = std::iter::from_fn(|| permits.take(&Request::Status, KeyTag(1)));
        let ahead = Vec::from_iter(flood).len();
        assert!(ahead < 1000, "known issue S8: another key's next read waits behind {ahead}");
    }
}
