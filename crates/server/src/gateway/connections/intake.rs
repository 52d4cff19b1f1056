//! What HTTP/2 holds of a connection's frames, which can be a hundred times their size on the wire.
//!
//! The library reads for as long as it can, and hands over only one request between reads. So a
//! connection is read only so far in one *turn*, which is one poll of its task. By the end of a turn
//! its requests have been handed over, and are charged as calls. If the connection fails first they
//! stay in the library until all its streams' tasks have run, and so this is kept until then too.

use std::sync::Arc;

use trellis_api::Result;
use trellis_types::Moment;

use super::framing::Arrivals;
use super::{Charge, Connection, MAX_CALLS, Side};
use crate::host::clock::now;

/// A turn ends after this many bytes, frames, or bytes of headers. A body is charged only when its
/// call takes it, and every other connection may have a turn before that.
const TURN_BYTES: usize = 64 << 10;
const TURN_FRAMES: usize = 256;
const TURN_HEAD_BYTES: usize = 4 << 10;
/// What a byte of headers may take once it is decoded, since it may name a whole header. Those of
/// one ordinary request are part of what any connection takes.
const HEAD_EXPANSION: usize = 128;
const FREE_HEAD_BYTES: usize = 256;
/// What is kept, until the connection closes, for each of the most streams that it has had at once,
/// and for each of the most frames of bodies that have waited at once. The first few are free.
const STREAM_BYTES: usize = 1536;
const FREE_STREAMS: usize = 32;
const DATA_FRAME_BYTES: usize = 256;
const FREE_DATA_FRAMES: usize = 128;
/// The library and the window let no more than about this many wait.
const MAX_DATA_FRAMES: usize = 6144;

pub struct Intake {
    /// What has been read in this turn.
    bytes: usize,
    frames: usize,
    head_bytes: usize,
    heads: Charge,
    /// How many frames of bodies may be waiting, and since when.
    waiting: (usize, Moment),
    most_streams: usize,
    most_waiting: usize,
    kept: Charge,
}

impl Intake {
    pub fn new(connection: &Arc<Connection>) -> Self {
        Self {
            bytes: 0,
            frames: 0,
            head_bytes: 0,
            heads: Charge::new(connection.clone(), Side::Reads),
            waiting: (0, Moment::ZERO),
            most_streams: 0,
            most_waiting: 0,
            kept: Charge::lasting(connection.clone(), Side::Reads),
        }
    }

    /// Call this when the connection's task yields, and so has handed over all that it has read.
    pub fn begin_turn(&mut self) {
        (self.bytes, self.frames) = (0, 0);
        if std::mem::take(&mut self.head_bytes) > FREE_HEAD_BYTES {
            self.heads = self.heads.sibling();
        }
    }

    pub(super) fn end_turn(&mut self) {
        self.frames = TURN_FRAMES;
    }

    pub(super) fn is_turn_over(&self) -> bool {
        self.bytes >= TURN_BYTES || self.frames >= TURN_FRAMES || self.head_bytes >= TURN_HEAD_BYTES
    }

    /// Charges for what a read has brought, or closes the connection. `unread_since` is when the
    /// oldest reply was made that the client has yet to read.
    pub(super) fn charge(
        &mut self,
        bytes: usize,
        arrivals: &Arrivals,
        streams: usize,
        unread_since: Option<Moment>,
    ) -> Result<()> {
        // A body waits beyond its turn only while its stream's last reply is unread.
        if self.frames == 0 && unread_since.is_none_or(|since| since > self.waiting.1) {
            self.waiting = (0, now());
        }
        self.bytes += bytes;
        self.frames += arrivals.frames;
        self.head_bytes += arrivals.head_bytes;
        self.waiting.0 += arrivals.data_frames;
        self.most_waiting = self.most_waiting.max(self.waiting.0).min(MAX_DATA_FRAMES);
        self.most_streams = self.most_streams.max(streams).min(MAX_CALLS as usize);
        self.kept.resize_or_close(
            self.most_streams.saturating_sub(FREE_STREAMS) * STREAM_BYTES
                + self.most_waiting.saturating_sub(FREE_DATA_FRAMES) * DATA_FRAME_BYTES,
        )?;
        self.heads.resize_or_close(self.head_bytes.saturating_sub(FREE_HEAD_BYTES) * HEAD_EXPANSION)
    }
}
