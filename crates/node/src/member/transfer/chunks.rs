//! Which chunks of one blob to ask which sources for, and putting the answers in order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use trellis_store::BLOCK_PAYLOAD_BYTES;
use trellis_types::{Moment, ServerId};

/// A chunk passes through the control threads of both servers, and holds up their writes meanwhile.
pub const CHUNK_BYTES: usize = 64 * BLOCK_PAYLOAD_BYTES;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The time-out doubles, up to this, each time that a source which is up has missed it. On a slow
/// link the chunk is probably still on its way, and asking again would only add another.
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// A copy fails when every source has failed this often since the last chunk came.
const TRIES_PER_SOURCE: u8 = 2;
const MAX_CHUNKS_PER_SOURCE: usize = 4;
const MAX_SOURCES_AT_ONCE: usize = 3;

struct Source {
    server: ServerId,
    /// Only the sources with the fewest failures are asked.
    failures: u8,
    /// Whether its last failure was a time-out, which counts against it for later blobs too.
    is_silent: bool,
    /// The numbers of the chunks that it owes, and when it must send the next.
    asked: BTreeSet<u64>,
    until: Moment,
}

/// Each chunk from `taken` to `end` is `wanted`, has been asked of a source, or has `arrived`.
pub struct Chunks {
    sources: Vec<Source>,
    patience: Duration,
    blob_bytes: u64,
    taken: u64,
    end: u64,
    wanted: BTreeSet<u64>,
    arrived: BTreeMap<u64, Bytes>,
}

impl Chunks {
    /// Earlier sources are preferred.
    pub fn new(sources: &[ServerId], blob_bytes: u64) -> Self {
        let source = |&server| {
            let (failures, is_silent, asked, until) = Default::default();
            Source { server, failures, is_silent, asked, until }
        };
        let (sources, patience) = (sources.iter().map(source).collect(), ANSWER_TIMEOUT);
        let (taken, end, wanted, arrived) = Default::default();
        Self { sources, patience, blob_bytes, taken, end, wanted, arrived }
    }

    /// Goes on to another blob.
    pub fn begin(&mut self, blob_bytes: u64) {
        self.stop();
        (self.blob_bytes, self.taken, self.end) = (blob_bytes, 0, 0);
        self.sources.iter_mut().for_each(|source| source.failures = source.is_silent.into());
    }

    /// Wants no more of this blob.
    pub fn stop(&mut self) {
        (self.taken, self.end) = (self.count(), self.count());
        (self.wanted, self.arrived) = Default::default();
        self.sources.iter_mut().for_each(|source| source.asked.clear());
    }

    pub fn has_begun(&self) -> bool {
        self.taken > 0
    }

    pub fn has_failed(&self) -> bool {
        self.sources.iter().all(|source| source.failures >= TRIES_PER_SOURCE)
    }

    /// The size of the first chunk that is not wanted yet, if a window of so many has room for it.
    pub fn next_in(&self, window: u64) -> Option<u64> {
        (self.end < self.count().min(self.taken + window)).then(|| self.bytes_of(self.end))
    }

    pub fn want_next(&mut self) {
        self.wanted.insert(self.end);
        self.end += 1;
    }

    /// A source to ask, and the offset to ask it for.
    pub fn next_request(&mut self, now: Moment) -> Option<(ServerId, u64)> {
        let failures = self.sources.iter().map(|source| source.failures).min();
        let fewest = failures.filter(|&fewest| fewest < TRIES_PER_SOURCE)?;
        // Once all have failed, each is tried with the one chunk that is needed next.
        if fewest > 0 && self.sources.iter().any(|source| !source.asked.is_empty()) {
            return None;
        }
        let best = self.sources.iter_mut().filter(|source| source.failures == fewest);
        let source = best.take(MAX_SOURCES_AT_ONCE).min_by_key(|source| source.asked.len())?;
        if source.asked.len() >= MAX_CHUNKS_PER_SOURCE {
            return None;
        }
        let number = self.wanted.pop_first()?;
        source.asked.insert(number);
        source.until = now + self.patience;
        Some((source.server, number * CHUNK_BYTES as u64))
    }

    /// Takes any chunk that is still needed, even one that was given up on.
    pub fn handle_chunk(&mut self, from: ServerId, offset: u64, bytes: Bytes) {
        let number = offset / CHUNK_BYTES as u64;
        if !offset.is_multiple_of(CHUNK_BYTES as u64)
            || !(self.taken..self.end).contains(&number)
            || bytes.len() as u64 != self.bytes_of(number)
        {
            return;
        }
        self.wanted.remove(&number);
        self.arrived.insert(number, bytes);
        self.patience = (self.patience * 31 / 32).max(ANSWER_TIMEOUT);
        for source in &mut self.sources {
            source.asked.remove(&number);
            source.is_silent &= source.server != from;
            // A source whose copy has a bad block may be needed for the block that is bad elsewhere.
            source.failures = source.failures.min((source.server != from).into());
        }
    }

    pub fn handle_lacking(&mut self, from: ServerId, offset: u64) {
        let number = offset / CHUNK_BYTES as u64;
        let is_it = |source: &&mut Source| source.server == from && source.asked.contains(&number);
        if let Some(source) = self.sources.iter_mut().find(is_it) {
            source.failures += 1;
            self.wanted.append(&mut source.asked);
        }
    }

    /// Gives up on the sources whose answers are overdue.
    pub fn expire(&mut self, now: Moment, is_up: impl Fn(ServerId) -> bool) {
        for source in self.sources.iter_mut().filter(|s| !s.asked.is_empty() && now >= s.until) {
            if is_up(source.server) {
                self.patience = (2 * self.patience).min(MAX_ANSWER_TIMEOUT);
            }
            (source.failures, source.is_silent) = (source.failures + 1, true);
            self.wanted.append(&mut source.asked);
        }
    }

    pub fn next_timeout(&self) -> Moment {
        let owing = self.sources.iter().filter(|source| !source.asked.is_empty());
        owing.map(|source| source.until).min().unwrap_or(Moment::NEVER)
    }

    /// Removes the chunks that can be written now.
    pub fn take_next(&mut self) -> Vec<Bytes> {
        let next = || self.arrived.remove(&self.taken).inspect(|_| self.taken += 1);
        std::iter::from_fn(next).collect()
    }

    /// An empty blob has one empty chunk.
    fn count(&self) -> u64 {
        self.blob_bytes.div_ceil(CHUNK_BYTES as u64).max(1)
    }

    fn bytes_of(&self, number: u64) -> u64 {
        (self.blob_bytes - number * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    enum Answer {
        Chunk,
        Lacking,
        Silence,
    }

    /// Copies 30 and a half chunks from three sources, which answer in reverse order after 10 ms.
    /// Returns how many each sent and the milliseconds taken, unless the copy fails.
    fn copy(answer: impl Fn(u32, usize) -> Answer) -> Option<([usize; 3], u64)> {
        let blob = Bytes::from_iter((0..61 * CHUNK_BYTES / 2).map(|at| (at % 251) as u8));
        let mut chunks = Chunks::new(&[0, 1, 2].map(ServerId), blob.len() as u64);
        let (mut copied, mut sent) = (Vec::new(), [0; 3]);
        for ms in (0..100_000).step_by(10) {
            let now = Moment::ZERO + Duration::from_millis(ms);
            chunks.expire(now, |_| true);
            copied.extend(chunks.take_next().concat());
            if copied.len() == blob.len() || chunks.has_failed() {
                return (copied == blob).then_some((sent, ms));
            }
            while chunks.next_in(6).is_some() {
                chunks.want_next();
            }
            let requests = Vec::from_iter(std::iter::from_fn(|| chunks.next_request(now)));
            for (source, offset) in requests.into_iter().rev() {
                let range = offset as usize..blob.len().min(offset as usize + CHUNK_BYTES);
                match answer(source.0, range.start / CHUNK_BYTES) {
                    Answer::Chunk => {
                        sent[source.0 as usize] += 1;
                        chunks.handle_chunk(source, offset, blob.slice(range));
                    }
                    Answer::Lacking => chunks.handle_lacking(source, offset),
                    Answer::Silence => {}
                }
            }
        }
        panic!("the copy never ends");
    }

    #[test]
    fn all_sources_that_have_a_blob_share_the_work() {
        assert_eq!(copy(|_, _| Answer::Chunk), Some(([11, 10, 10], 60)));
        let only_first = |source, _| if source == 0 { Answer::Chunk } else { Answer::Lacking };
        assert_eq!(copy(only_first).unwrap().0, [31, 0, 0]);
    }

    #[test]
    fn a_silent_source_costs_one_time_out() {
        let (sent, ms) = copy(|s, _| if s == 1 { Answer::Silence } else { Answer::Chunk }).unwrap();
        assert!(sent[1] == 0 && ms < 1100, "{sent:?} in {ms} ms");
    }

    #[test]
    fn copies_that_are_damaged_in_different_places_make_a_whole_one() {
        let is_good = |source, chunk| chunk % 3 == (source as usize + 1) % 3;
        assert!(copy(|s, c| if is_good(s, c) { Answer::Chunk } else { Answer::Lacking }).is_some());
    }

    #[test]
    fn a_chunk_that_nobody_has_ends_the_copy() {
        assert_eq!(copy(|_, chunk| if chunk == 9 { Answer::Lacking } else { Answer::Chunk }), None);
        assert_eq!(copy(|_, chunk| if chunk == 9 { Answer::Silence } else { Answer::Chunk }), None);
    }
}
