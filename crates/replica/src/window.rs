//! Counts the bytes that are on their way to each server, so that the senders that share a link
//! can keep within one bound between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use trellis_types::ServerId;

/// How much one kind of sender may have on its way to one server. It covers a round trip at well
/// over the rate at which a server can apply writes, and takes a slow link a fraction of a second.
const SERVER_WINDOW_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ServerWindows(BTreeMap<ServerId, Arc<AtomicUsize>>);

/// Bytes that count against a server's window until this is dropped.
pub(crate) struct Charge {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl ServerWindows {
    pub fn room(&self, server: ServerId) -> usize {
        SERVER_WINDOW_BYTES.saturating_sub(self.0.get(&server).map_or(0, |used| used.load(Relaxed)))
    }

    pub fn charge(&mut self, server: ServerId, bytes: usize) -> Charge {
        let total = self.0.entry(server).or_default().clone();
        total.fetch_add(bytes, Relaxed);
        Charge { total, bytes }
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
