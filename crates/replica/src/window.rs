//! Counts the bytes that are on their way to each server, so that the senders that share a link
//! can keep within one bound between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use trellis_search::{KeyTag, has_room};
use trellis_types::ServerId;

/// How much one kind of sender may have on its way to one server. It covers a round trip at well
/// over the rate at which a server can apply writes, and takes a slow link a fraction of a second.
pub(crate) const SERVER_WINDOW_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ServerWindows(BTreeMap<ServerId, Arc<AtomicUsize>>);

/// Windows that API keys share. One that is full has a reserve for the keys that hold little of it.
#[derive(Default)]
pub(crate) struct SharedWindows(BTreeMap<KeyTag, ServerWindows>);

/// Bytes that count against a server's window until this is dropped.
pub(crate) struct Charge {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl ServerWindows {
    pub fn room(&self, server: ServerId) -> usize {
        SERVER_WINDOW_BYTES.saturating_sub(self.used(server))
    }

    fn used(&self, server: ServerId) -> usize {
        self.0.get(&server).map_or(0, |used| used.load(Relaxed))
    }

    pub fn charge(&mut self, server: ServerId, bytes: usize) -> Charge {
        let total = self.0.entry(server).or_default().clone();
        total.fetch_add(bytes, Relaxed);
        Charge { total, bytes }
    }
}

impl SharedWindows {
    pub fn has_room(&self, server: ServerId, key: KeyTag) -> bool {
        let used = self.0.values().map(|windows| windows.used(server)).sum();
        let holds = |much| self.0.get(&key).is_some_and(|own| own.used(server) >= much);
        has_room(used, SERVER_WINDOW_BYTES, holds)
    }

    pub fn charge(&mut self, server: ServerId, key: KeyTag, bytes: usize) -> Charge {
        self.0.entry(key).or_default().charge(server, bytes)
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}
