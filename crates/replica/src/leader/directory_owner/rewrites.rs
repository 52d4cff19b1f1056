//! Bounds the bytes that one directory's changes of payload have under way.
//!
//! A change of a few bytes writes its whole record again, and only the directory learns how large that
//! is. So a change is charged here: by estimate before its record is fetched, and then by its true size.

use std::collections::{BTreeMap, VecDeque};

use trellis_types::{PointKey, payload};

const WINDOW_BYTES: usize = 1 << 20;
/// With each smaller record, the estimate falls by one part in this many.
const DECAY: usize = 8;

pub(super) struct Rewrites {
    charges: BTreeMap<PointKey, usize>,
    charged_bytes: usize,
    estimate_bytes: usize,
    /// Unless an id waits, the charges are gone through only once there are this many.
    release_at: usize,
    /// The ids that found the window full, oldest first.
    waiting: VecDeque<PointKey>,
}

impl Default for Rewrites {
    fn default() -> Self {
        let (charges, waiting) = Default::default();
        Self {
            charges,
            charged_bytes: 0,
            release_at: 1,
            estimate_bytes: payload::MAX_CONTENT_BYTES,
            waiting,
        }
    }
}

impl Rewrites {
    /// Charges for `id`'s change, whose size may be known, or else has it wait.
    pub fn admit(&mut self, id: PointKey, known_bytes: Option<usize>) -> bool {
        self.charged_bytes -= self.charges.remove(&id).unwrap_or(0);
        let (bytes, most_bytes) = match known_bytes {
            None => (self.estimate_bytes, WINDOW_BYTES),
            Some(bytes) => {
                self.estimate_bytes = bytes.max(self.estimate_bytes - self.estimate_bytes / DECAY);
                // A record is fetched again only if the estimate was far too low.
                (bytes, 2 * WINDOW_BYTES)
            }
        };
        if self.charged_bytes + bytes > most_bytes {
            self.waiting.push_back(id);
            return false;
        }
        self.charges.insert(id, bytes);
        self.charged_bytes += bytes;
        true
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes back the charges of the changes that have ended, and returns the ids that now have room.
    pub fn release(
        &mut self,
        is_under_way: impl Fn(PointKey) -> bool,
    ) -> impl Iterator<Item = PointKey> {
        if self.has_waiting() || self.charges.len() >= self.release_at {
            self.charges.retain(|&id, _| is_under_way(id));
            self.charged_bytes = self.charges.values().sum();
            self.release_at = 2 * self.charges.len() + 1;
        }
        let room = WINDOW_BYTES.saturating_sub(self.charged_bytes) / self.estimate_bytes;
        self.waiting.drain(..room.min(self.waiting.len()))
    }
}
