//! The memory that all of one server's columns share.
//!
//! Replicas need not agree on their columns. So a payload whose keys do not fit leaves its slot odd, and
//! filters read it, until there is room to build the columns again.
//!
//! Columns that fit may take all the room, though that makes the server full. But if some will not fit anyway, all
//! keep to a *modest* limit, so that one collection's field stops no other's upserts.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use trellis_types::Fields;

/// The most that a key takes, in a column and while that is being built.
pub(super) const KEY_BYTES: usize = 48;

/// Clones share one limit. The default has none.
#[derive(Clone)]
pub struct ColumnRoom(Arc<Counts>);

#[derive(Default)]
struct Counts {
    limit_bytes: AtomicUsize,
    modest_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
    /// How many replicas' columns [will not fit](Share::expect).
    oversized: AtomicUsize,
    /// How many payloads the builds of each set of fields have yet to read.
    unread: Mutex<Vec<(Fields, usize)>>,
}

/// The payloads that one build has yet to read.
pub(super) struct Unread {
    room: ColumnRoom,
    fields: Fields,
    count: usize,
}

impl Default for ColumnRoom {
    fn default() -> Self {
        Self(Arc::new(Counts { limit_bytes: usize::MAX.into(), ..Counts::default() }))
    }
}

impl ColumnRoom {
    pub fn set_limits(&self, bytes: u64, modest_bytes: u64) {
        self.0.limit_bytes.store(bytes as usize, Relaxed);
        self.0.modest_bytes.store(modest_bytes as usize, Relaxed);
    }

    pub fn free_bytes(&self) -> usize {
        let Counts { limit_bytes, modest_bytes, oversized, .. } = &*self.0;
        self.free_within(if oversized.load(Relaxed) == 0 { limit_bytes } else { modest_bytes })
    }

    fn free_within(&self, limit_bytes: &AtomicUsize) -> usize {
        limit_bytes.load(Relaxed).saturating_sub(self.0.used_bytes.load(Relaxed))
    }

    fn change_unread(&self, fields: &Fields, change: impl FnOnce(usize) -> usize) -> usize {
        let mut all = self.0.unread.lock().expect("no holder panics");
        let left = change(all.extract_if(.., |it| it.0 == *fields).map(|it| it.1).sum());
        all.extend((left > 0).then(|| (fields.clone(), left)));
        left
    }
}

impl Unread {
    pub fn new(room: &ColumnRoom, fields: &Fields, count: usize) -> Self {
        room.change_unread(fields, |left| left + count);
        Self { room: room.clone(), fields: fields.clone(), count }
    }

    /// Notes that so many have been read. Returns how many all builds of these fields have left.
    pub fn note_read(&mut self, count: usize) -> usize {
        let count = count.min(self.count);
        self.count -= count;
        self.room.change_unread(&self.fields, |left| left - count)
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.note_read(self.count);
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
    is_oversized: bool,
}

impl Share {
    pub fn of(room: ColumnRoom) -> Self {
        Self { room, bytes: 0, refused_slots: 0, refused_keys: 0, is_oversized: false }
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

    /// Says how many more bytes these columns and their like would take, if they had room.
    pub fn expect(&mut self, bytes: usize) {
        self.set_oversized(bytes > self.room.free_within(&self.room.0.limit_bytes));
    }

    fn set_oversized(&mut self, is: bool) {
        let was = std::mem::replace(&mut self.is_oversized, is);
        self.room.0.oversized.fetch_add(usize::from(is).wrapping_sub(was.into()), Relaxed);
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
        let mut copy = Self { room: self.room.clone(), bytes: 0, is_oversized: false, ..*self };
        copy.resize(self.bytes);
        copy.set_oversized(self.is_oversized);
        copy
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
        self.set_oversized(false);
    }
}
