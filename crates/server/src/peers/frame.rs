//! The framing of messages on a connection between two servers' control threads.
//!
//! Each direction opens with [`GREETING`], and then carries frames: a length of four bytes,
//! little-endian, and that many bytes, of which the last four are a checksum.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};

/// The first byte of a connection between control threads. No HTTP request begins with it.
pub const PEER_PREFIX: u8 = 0xF7;
/// The last byte is the version of the framing. Servers that differ in it cannot talk at all, so it
/// must not change. Each message carries its own format version.
pub const GREETING: [u8; 4] = [PEER_PREFIX, b'T', b'R', 6];
/// The largest frame that is accepted. It is far above the largest real message, which is the
/// metadata.
const MAX_FRAME_BYTES: usize = 64 << 20;
const CHECKSUM_BYTES: usize = 4;
const KEPT_BUFFER_BYTES: usize = 32 << 10;
/// How long a frame may take to arrive. No checksum covers its length, and one that damage has made
/// too great would otherwise swallow hours of heartbeats.
pub const ARRIVES_WITHIN: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("it speaks version {theirs} of the protocol, and this server version {ours}")]
    Version { theirs: u8, ours: u8 },
    #[error("it is not a Trellis server")]
    Greeting,
    #[error("it sent a frame of {0} bytes")]
    TooLong(usize),
    #[error("it sent a frame that was damaged on the way")]
    Checksum,
    #[error("it sent a frame that did not end in time, and whose length may have been damaged")]
    Overdue,
}

/// Checks a peer's greeting, and distinguishes a different framing version, in the last byte, from
/// a caller that is not a Trellis server.
pub fn check_greeting(received: [u8; 4], expected: [u8; 4]) -> Result<(), Violation> {
    match (received, expected) {
        _ if received == expected => Ok(()),
        ([a @ .., theirs], [b @ .., ours]) if a == b => Err(Violation::Version { theirs, ours }),
        _ => Err(Violation::Greeting),
    }
}

/// Whether a peer would accept a frame with this message.
pub fn fits(message: &[u8]) -> bool {
    message.len() + CHECKSUM_BYTES <= MAX_FRAME_BYTES
}

pub fn encode(message: &[u8], into: &mut BytesMut) {
    into.extend_from_slice(&((message.len() + CHECKSUM_BYTES) as u32).to_le_bytes());
    into.extend_from_slice(message);
    into.extend_from_slice(&checksum(message));
}

/// A message's CRC-32. TCP's own checksum lets one damaged packet in 65,536 through, and servers
/// trust their peers' messages. Damage that got into a Raft log would stay on every replica for
/// good.
pub fn checksum(message: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(message).to_le_bytes()
}

/// Checks the [`checksum`] at the end of a frame, and returns the message before it.
pub fn verify(frame: &[u8]) -> Result<&[u8], Violation> {
    match frame.split_last_chunk() {
        Some((message, &given)) if given == checksum(message) => Ok(message),
        _ => Err(Violation::Checksum),
    }
}

/// When a frame was first found to be incomplete.
#[derive(Default)]
pub struct Arrival(Option<Instant>);

impl Arrival {
    /// Fails if the frame, which is still incomplete, is overdue.
    pub fn check(&mut self, now: Instant) -> Result<(), Violation> {
        let since = *self.0.get_or_insert(now);
        if now < since + ARRIVES_WITHIN { Ok(()) } else { Err(Violation::Overdue) }
    }
}

/// Splits a byte stream into frames. It allocates only for bytes that have arrived, never for the
/// length that a frame claims.
#[derive(Default)]
pub struct Decoder {
    greeted: bool,
    pending: BytesMut,
    has_grown: bool,
    arrival: Arrival,
}

impl Decoder {
    pub fn feed(
        &mut self,
        bytes: &[u8],
        now: impl Fn() -> Instant,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), Violation> {
        if self.pending.is_empty() {
            // Go back to the start of the buffer, which is still in the cache.
            let _ = self.pending.try_reclaim(self.pending.capacity() + 1);
        }
        self.pending.extend_from_slice(bytes);
        self.has_grown |= self.pending.capacity() > KEPT_BUFFER_BYTES;
        while let Some(&head) = self.pending.first_chunk::<4>() {
            if !self.greeted {
                self.greeted = true;
                check_greeting(head, GREETING)?;
                self.pending.advance(head.len());
                continue;
            }
            let len = u32::from_le_bytes(head) as usize;
            if len > MAX_FRAME_BYTES {
                return Err(Violation::TooLong(len));
            }
            if self.pending.len() < head.len() + len {
                return self.arrival.check(now());
            }
            self.arrival = Arrival::default();
            self.pending.advance(head.len());
            let frame = self.pending.split_to(len).freeze();
            deliver(frame.slice_ref(verify(&frame)?));
        }
        if self.pending.is_empty() && std::mem::take(&mut self.has_grown) {
            // An idle connection should not keep the buffer of its largest frame.
            self.pending = BytesMut::new();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_with_any_bit_flipped_is_not_delivered() {
        let mut frame = BytesMut::new();
        encode(b"message", &mut frame);
        for bit in 0..8 * frame.len() {
            let mut stream = [&GREETING[..], &frame, &frame].concat();
            stream[GREETING.len() + bit / 8] ^= 1 << (bit % 8);
            Decoder::default()
                .feed(&stream, Instant::now, |_| panic!("bit {bit} went unnoticed"))
                .ok();
        }
    }

    #[test]
    fn a_damaged_length_ends_a_connection_that_slow_frames_do_not() {
        let mut frame = BytesMut::new();
        encode(b"message", &mut frame);
        let (mut decoder, mut now) = (Decoder::default(), Instant::now());
        let mut feed_later = |bytes: &[u8]| {
            now += ARRIVES_WITHIN * 2 / 3;
            decoder.feed(bytes, || now, drop)
        };
        let (head, tail) = frame.split_at(6);
        assert_eq!(feed_later(&[&GREETING, head].concat()), Ok(()));
        for _ in 0..3 {
            assert_eq!(feed_later(&[tail, head].concat()), Ok(()));
        }
        let damaged = (1u32 << 20).to_le_bytes();
        assert_eq!(feed_later(&[tail, &damaged].concat()), Ok(()));
        assert_eq!(feed_later(&frame), Ok(()));
        assert_eq!(feed_later(&frame), Err(Violation::Overdue));
    }

    #[test]
    fn frames_survive_any_cutting_of_the_stream() {
        let messages = [&b"one"[..], b"", b"three, which is longer"];
        let mut stream = BytesMut::from(&GREETING[..]);
        messages.iter().for_each(|message| encode(message, &mut stream));
        for piece_bytes in 1..=stream.len() {
            let (mut decoder, mut got) = (Decoder::default(), Vec::new());
            for piece in stream.chunks(piece_bytes) {
                decoder.feed(piece, Instant::now, |frame| got.push(frame)).unwrap();
            }
            assert_eq!(got, messages);
        }
    }

    #[test]
    fn another_version_and_an_absurd_length_are_refused() {
        let feed =
            |bytes: &[u8]| Decoder::default().feed(bytes, Instant::now, |_| panic!("delivered"));
        let older = Violation::Version { theirs: 0, ours: GREETING[3] };
        assert_eq!(feed(&[PEER_PREFIX, b'T', b'R', 0]), Err(older));
        assert_eq!(feed(&[PEER_PREFIX, 0, 0, GREETING[3]]), Err(Violation::Greeting));
        let absurd = [GREETING, u32::MAX.to_le_bytes()].concat();
        assert_eq!(feed(&absurd), Err(Violation::TooLong(u32::MAX as usize)));
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        let mut stream = BytesMut::from(&GREETING[..]);
        encode(b"message", &mut stream);
        trellis_golden::pin("peer-connection", [("stream", stream.to_vec())]);
    }
}
