//! Bounds the requests that wait for the control thread, and the work that is moved to other threads,
//! so that an API key that reaches a bound has only its own refused or held up.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trellis_node::{Operation, Request};
use trellis_replica::Wanted;
use trellis_search::{KeyTag, has_room};

const MAX_REQUESTS: usize = 8192;
/// With its reserve this is well below the node's own bound on lookups, which knows no keys.
const MAX_KEYED_LOOKUPS: usize = 512;
/// How many large messages are parsed or serialized at once. That work is moved to other threads so
/// that it does not hold up a search thread, and too many of those would starve the server's own.
const MAX_OFFLOADED: usize = 4;

/// Waits until `key` may move work to another thread, for as long as it keeps the result. Only a few
/// of a key's calls queue with other keys' at a time.
pub async fn offload_permit(key: KeyTag) -> impl Send + 'static {
    static ALL: Semaphore = Semaphore::const_new(MAX_OFFLOADED);
    static BY_KEY: Mutex<BTreeMap<KeyTag, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());
    let own = BY_KEY.lock().entry(key).or_insert(Semaphore::new(MAX_OFFLOADED).into()).clone();
    (own.acquire_owned().await, ALL.acquire().await)
}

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
    pub key: KeyTag,
}

impl Permits {
    pub fn take(&self, request: &Request, key: KeyTag) -> Option<Permit> {
        let (kind, limit) = match request {
            Request::Lookup { .. } if key != KeyTag::default() => {
                (Kind::KeyedLookup, MAX_KEYED_LOOKUPS)
            }
            Request::Operate(
                _,
                Operation::Get(_)
                | Operation::Read { wanted: Wanted::Points(_) | Wanted::PointsWithin(..), .. }
                | Operation::List(_)
                | Operation::Locate(_),
                _,
            )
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

    #[tokio::test]
    async fn work_for_another_thread_does_not_wait_for_all_of_another_keys() {
        let done = Mutex::new(Vec::new());
        let work = async |key| {
            let _permit = offload_permit(KeyTag(key)).await;
            tokio::task::yield_now().await;
            done.lock().push(key);
        };
        futures::future::join_all([1; 25].into_iter().chain([2]).map(work)).await;
        assert!(done.lock()[..10].contains(&2), "{done:?}");
    }
}
