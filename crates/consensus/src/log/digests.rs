//! Hashes of the log's latest batches.
//!
//! A server that has gone back with its memory goes on writing until it notices. Its log may so pass the position
//! that a witness remembers, with other contents. So witnesses also keep the hash of the batch at that position.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::writer::BATCH_BITS;
use crate::witness::Incarnation;

/// Far more than a server can write before it notices that nobody answers.
const REMEMBERED: usize = 1 << 14;

/// The hash of the batch that brought a log to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub incarnation: Incarnation,
    pub position: u64,
    pub hash: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Digests(VecDeque<(u64, u32)>);

impl Digests {
    /// Remembers a batch, if it is the one that advanced the log to `position`.
    pub fn note(&mut self, number: u64, position: u64, record: &[u8]) {
        if position % (1 << BATCH_BITS) == number.wrapping_add(1) {
            if self.0.len() == REMEMBERED {
                self.0.pop_front();
            }
            self.0.push_back((position, xxh3_64(record) as u32));
        }
    }

    pub fn hash_at(&self, position: u64) -> Option<u32> {
        let at = self.0.binary_search_by_key(&position, |&(position, _)| position).ok()?;
        Some(self.0[at].1)
    }

    /// Whether the log has not had this batch, although it is of the last boot that wrote any, or a later one.
    pub fn contradict(&self, Digest { position, hash, .. }: Digest) -> bool {
        let Some((&(first, _), &(last, _))) = self.0.front().zip(self.0.back()) else {
            return false;
        };
        position >= first.max(last >> BATCH_BITS << BATCH_BITS)
            && self.hash_at(position) != Some(hash)
    }
}
