//! The memory that all of one server's columns share.
//!
//! Replicas need not agree on their columns. So a payload whose keys do not fit leaves its slot odd, and
//! filters read it, until there is room to build the columns again.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The most that a key takes, in a column and while that is being built.
pub(super) const KEY_BYTES: usize = 48;

/// Clones share one limit. The default has none.
#[derive(Clone)]
pub struct ColumnRoom(Arc<Counts>);

struct Counts {
    limit_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
}

impl Default for ColumnRoom {
    fn default() -> Self {
        Self(Arc::new(Counts { limit_bytes: usize::MAX.into(), used_bytes: 0.into() }))
    }
}

impl ColumnRoom {
    pub fn set_limit(&self, bytes: u64) {
        self.0.limit_bytes.store(bytes as usize, Relaxed);
    }

    pub fn free_bytes(&self) -> usize {
        self.0.limit_bytes.load(Relaxed).saturating_sub(self.0.used_bytes.load(Relaxed))
    }
}

/// What one replica's columns take of the room, until this is dropped.
#[derive(Default)]
pub(super) struct Share {
    pub room: ColumnRoom,
    bytes: usize,
    /// How many slots were left odd for lack of room, and how many keys they had.
    pub refused_slots: usize,
    pub refused_keys: usize,
}

impl Share {
    pub fn of(room: ColumnRoom) -> Self {
        Self { room, bytes: 0, refused_slots: 0, refused_keys: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn resize(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.room.0.used_bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }

    /// Whether a slot that had so many keys may have these.
    pub fn admits(&mut self, keys: &[u64], had: usize) -> bool {
        let fits = keys.len().saturating_sub(had) * KEY_BYTES <= self.room.free_bytes();
        if !fits {
            self.refused_slots += 1;
            self.refused_keys += keys.len();
        }
        fits
    }
}

impl Clone for Share {
    fn clone(&self) -> Self {
        let mut copy = Self { room: self.room.clone(), bytes: 0, ..*self };
        copy.resize(self.bytes);
        copy
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}
