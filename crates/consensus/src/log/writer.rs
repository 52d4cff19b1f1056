//! Gathers records into batches, and keeps track of which are synced and which obsolete.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;
use trellis_types::format;

use super::digests::Digests;
use super::{LogRecord, RecordBatch};
use crate::output::Output;
use crate::witness::Incarnation;

/// A batch begins with this much room for each record, so that it is seldom copied as it grows.
const USUAL_RECORD_BYTES: usize = 512;
/// How many times the durable state is restated for every `target_bytes` of log that are written.
const RESTATEMENTS_PER_LOG: u64 = 16;
/// The most batches that a log should have. This is limited as well as its bytes, because a batch
/// may take a page of the disk however small it is.
const BATCHES_PER_LOG: u64 = 1 << 15;
/// The room that a host sets aside for its log is at least four times this.
const ALWAYS_FITTING_BYTES: u64 = 16 << 10;
/// The low bits of a position count batches, and the others count boots. See [`LogBatcher::leap`].
pub(super) const BATCH_BITS: u32 = 40;

/// A batch that is on its way to the disk.
#[derive(Debug)]
struct InFlight {
    sealed: Moment,
    position: u64,
    bytes: u64,
    frees_before: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct LogBatcher {
    records: Vec<LogRecord>,
    next_batch: u64,
    /// The open batch must be written even if it stays empty.
    awaited: bool,
    position: u64,
    /// The high bits of the positions that this boot reaches.
    leaps: u64,
    /// While this is set, no batch advances the position. It is set while a restarted server waits
    /// for its witnesses. Otherwise an old disk could reach the position that the witnesses
    /// remember, and be mistaken for a current disk after a second restart.
    pub is_position_frozen: bool,
    synced_position: u64,
    pub digests: Digests,
    in_flight: VecDeque<InFlight>,
    in_flight_bytes: u64,
    target_bytes: u64,
    bytes_since_restated: u64,
    /// The batch numbers of the latest restatements. They are evenly spaced in bytes, and reach back
    /// twice as far as a log of the target size.
    restated_at: VecDeque<u64>,
    /// The oldest batch that the last restatement kept.
    kept_from: u64,
    /// The batches before this one are overdue, however short the log is.
    unwanted_before: u64,
    /// The open batch must restate, although little has been written since the last one did.
    is_restatement_wanted: bool,
    /// The open batch repeats old entries. Its bytes do not make other entries overdue, or groups
    /// that are stuck could keep each other writing for ever.
    repeats_entries: bool,
    /// How many more bytes of old entries the disk has room to repeat, if the host has said.
    pub relogging_room: Option<u64>,
}

impl LogBatcher {
    /// Continues a log whose batches, from `first_batch` on, have these sizes.
    pub fn resume(first_batch: u64, batch_bytes: &[u32], position: u64, target_bytes: u64) -> Self {
        let mut log = Self { position, synced_position: position, target_bytes, ..Self::default() };
        (log.next_batch, log.kept_from) = (first_batch, first_batch);
        log.leaps = position >> BATCH_BITS;
        for &bytes in batch_bytes {
            if log.is_restatement_due() {
                log.note_restatement();
            }
            log.count_batch(bytes.into());
            log.next_batch += 1;
        }
        log
    }

    /// Makes this boot's first step pass every position that the boot before it could have reached.
    /// That one may have written much that nobody heard of, before its volume was rolled back. If the
    /// volume is later rolled forward again, it must not pass for the longer log.
    pub fn leap(&mut self) {
        self.leaps = (self.position >> BATCH_BITS) + 1;
    }

    /// The position that this boot's first step passes.
    pub fn leap_position(&self) -> u64 {
        self.leaps << BATCH_BITS
    }

    /// Adds a record to the open batch, and returns that batch's number.
    pub fn push(&mut self, record: LogRecord) -> u64 {
        self.records.push(record);
        self.next_batch
    }

    /// Like [`Self::push`], for entries that are in the log already.
    pub fn push_again(&mut self, record: LogRecord) -> u64 {
        self.repeats_entries = true;
        self.push(record)
    }

    /// Whether so many bytes of old entries may be repeated. A batch that did not fit would stop the log.
    pub fn has_room_to_repeat(&self, bytes: u64) -> bool {
        bytes <= self.relogging_room.map_or(u64::MAX, |room| room.max(ALWAYS_FITTING_BYTES))
    }

    /// Forces the open batch to be written, and returns its number. Once it is synced, every peer's
    /// claim that this server has seen so far is durable.
    pub fn await_witness(&mut self) -> u64 {
        self.awaited = true;
        self.next_batch
    }

    /// Forces the open batch to be written, unless another is already on its way to the disk.
    pub fn probe(&mut self) {
        self.awaited |= self.in_flight.is_empty();
    }

    /// Whether the open batch has a reason to be written.
    pub fn is_batch_due(&self) -> bool {
        self.awaited || !self.records.is_empty()
    }

    pub fn next_batch(&self) -> u64 {
        self.next_batch
    }

    pub fn is_synced(&self, batch: u64) -> bool {
        batch < self.next_batch - self.in_flight.len() as u64
    }

    /// How far this server may claim that its log goes.
    pub fn synced_position(&self) -> u64 {
        self.synced_position
    }

    /// The position that the batches on their way to the disk will reach.
    pub fn sealed_position(&self) -> u64 {
        self.position
    }

    /// Whether the disk is so far behind that no more entries should be taken.
    pub fn is_backlogged(&self) -> bool {
        self.in_flight_bytes > 64 << 20
    }

    /// How long the oldest batch that is not synced has been waiting.
    pub fn disk_wait(&self, now: Moment) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |oldest| now - oldest.sealed)
    }

    pub fn is_restatement_due(&self) -> bool {
        self.is_restatement_wanted || self.bytes_since_restated >= self.step_bytes()
    }

    pub fn target_bytes(&self) -> u64 {
        self.target_bytes
    }

    /// How much is written between two restatements.
    pub fn step_bytes(&self) -> u64 {
        self.target_bytes / RESTATEMENTS_PER_LOG
    }

    /// Asks for a restatement now, if dropping all before `needed` would shorten the log by a step.
    pub fn restate_if_it_frees(&mut self, needed: u64) {
        let is_freed = |&batch: &u64| self.kept_from < batch && batch <= needed;
        self.is_restatement_wanted |= self.restated_at.iter().any(is_freed);
    }

    /// Makes the batches before `batch` overdue, and asks for a restatement if none of them is `needed`.
    pub fn drop_before(&mut self, batch: u64, needed: u64) {
        self.unwanted_before = batch;
        self.is_restatement_wanted |= self.kept_from < batch && batch <= needed;
    }

    fn count_batch(&mut self, bytes: u64) {
        self.bytes_since_restated += bytes.max(self.target_bytes / BATCHES_PER_LOG);
    }

    fn note_restatement(&mut self) {
        self.bytes_since_restated = 0;
        self.restated_at.push_back(self.next_batch);
        if self.restated_at.len() as u64 > 2 * RESTATEMENTS_PER_LOG {
            self.restated_at.pop_front();
        }
    }

    /// Whether keeping `batch` makes the log longer than it should be.
    pub fn is_overdue(&self, batch: u64) -> bool {
        batch < self.unwanted_before || self.restatements_since(batch) >= RESTATEMENTS_PER_LOG
    }

    /// Whether keeping `batch` makes the log twice as long as it should be.
    pub fn is_long_overdue(&self, batch: u64) -> bool {
        self.restatements_since(batch) >= 2 * RESTATEMENTS_PER_LOG
    }

    pub fn restatements_since(&self, batch: u64) -> u64 {
        self.restated_at.iter().filter(|&&restated| restated > batch).count() as u64
    }

    /// Closes the open batch, unless there is no reason to write it. If it restates everything,
    /// `frees_before` is the oldest batch that still holds a needed entry.
    pub fn seal(
        &mut self,
        incarnation: Incarnation,
        frees_before: Option<u64>,
        now: Moment,
    ) -> Option<Output> {
        if !self.is_batch_due() {
            return None;
        }
        self.awaited = false;
        if frees_before.is_some() && self.bytes_since_restated >= self.step_bytes() {
            self.note_restatement();
        }
        self.kept_from = frees_before.unwrap_or(self.kept_from);
        self.is_restatement_wanted = false;
        let number = self.next_batch;
        self.next_batch += 1;
        if !self.is_position_frozen && !self.records.iter().all(LogRecord::is_about_a_peer) {
            self.position = self.leap_position() + self.next_batch;
        }
        let (position, records) = (self.position, std::mem::take(&mut self.records));
        let mut record = Vec::with_capacity(records.len() * USUAL_RECORD_BYTES);
        format::append(&RecordBatch { number, incarnation, position, records }, &mut record);
        self.digests.note(number, position, &record);
        let bytes = record.len() as u64;
        if !std::mem::take(&mut self.repeats_entries) && frees_before.is_none() {
            self.count_batch(bytes);
        }
        self.in_flight_bytes += bytes;
        self.in_flight.push_back(InFlight { sealed: now, position, bytes, frees_before });
        Some(Output::Write { batch: number, record })
    }

    /// Notes that all batches up to `batch` are synced. If that makes old batches obsolete, it
    /// returns the oldest batch that is still needed.
    pub fn handle_synced(&mut self, batch: u64) -> Option<u64> {
        assert!(batch < self.next_batch, "batch {batch} was never written");
        let mut frees_before = None;
        while !self.is_synced(batch) {
            let synced = self.in_flight.pop_front().expect("an unsynced batch is in flight");
            self.synced_position = synced.position;
            self.in_flight_bytes -= synced.bytes;
            frees_before = synced.frees_before.or(frees_before);
        }
        frees_before
    }

    /// Drops the open batch's records, which belong to an incarnation that has ended.
    pub fn discard_open_batch(&mut self) {
        self.records.retain(LogRecord::is_about_a_peer);
    }
}
