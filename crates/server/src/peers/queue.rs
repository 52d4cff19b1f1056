//! What waits to be written to one connection. It is bounded in bytes and in age, and heartbeats
//! overtake the data in it, so that a busy link does not look like a dead one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};

use super::frame;

/// Messages are dropped while this much waits. The windows of the protocols above add up to about
/// half of it, so that takes a fault.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// Urgent messages are dropped while this much is framed.
const MAX_FRAMED_BYTES: usize = 4 << 20;
/// Data is framed, after which nothing can overtake it, only while less than this is.
const FRAMED_DATA_BYTES: usize = 64 << 10;
/// A message that has waited this long is dropped. Its sender has repeated it, or has given up.
const MAX_WAIT: Duration = Duration::from_secs(10);

pub struct SendQueue {
    framed: BytesMut,
    /// Whether `framed` has grown large, and should be given back once it is empty.
    has_grown: bool,
    waiting: VecDeque<(Instant, Bytes)>,
    waiting_bytes: usize,
}

impl SendQueue {
    pub fn new(opening: BytesMut) -> Self {
        Self { framed: opening, has_grown: false, waiting: VecDeque::new(), waiting_bytes: 0 }
    }

    /// Queues a message, or drops it if the queue is full.
    pub fn push(&mut self, message: Bytes, is_urgent: bool) {
        let is_next = self.waiting.is_empty() && self.framed.len() < FRAMED_DATA_BYTES;
        if !frame::fits(&message) {
            // The peer would close the connection, and all that is queued would be lost with it.
            tracing::error!(bytes = message.len(), "dropping a message that is too long to send");
        } else if is_next || is_urgent && self.framed.len() < MAX_FRAMED_BYTES {
            frame::encode(&message, &mut self.framed);
        } else if !is_urgent && self.waiting_bytes < MAX_WAITING_BYTES {
            self.waiting_bytes += message.len();
            self.waiting.push_back((Instant::now(), message));
        }
    }

    /// The bytes to write next. There are none only if the queue is empty.
    pub fn front(&mut self, now: impl Fn() -> Instant) -> &[u8] {
        while self.framed.len() < FRAMED_DATA_BYTES
            && let Some((since, message)) = self.waiting.pop_front()
        {
            self.waiting_bytes -= message.len();
            if now() < since + MAX_WAIT {
                frame::encode(&message, &mut self.framed);
            }
        }
        self.has_grown |= self.framed.capacity() > FRAMED_DATA_BYTES;
        if self.framed.is_empty() && std::mem::take(&mut self.has_grown) {
            (self.framed, self.waiting) = Default::default();
        }
        &self.framed
    }

    pub fn advance(&mut self, written: usize) {
        match written == self.framed.len() {
            // The next frame then goes where the cache still has this one.
            true => self.framed.clear(),
            false => self.framed.advance(written),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue() -> SendQueue {
        SendQueue::new(frame::GREETING[..].into())
    }

    /// The lengths of the messages that the peer gets, if they are all written at `now`.
    fn written(mut queue: SendQueue, now: Instant) -> Vec<usize> {
        let (mut decoder, mut lengths) = (frame::Decoder::default(), Vec::new());
        while let bytes @ [_, ..] = queue.front(|| now) {
            let len = bytes.len();
            decoder.feed(bytes, Instant::now, |message| lengths.push(message.len())).unwrap();
            queue.advance(len);
        }
        lengths
    }

    #[test]
    fn a_full_queue_drops_data_but_lets_a_heartbeat_go_ahead() {
        let (mut queue, now, data) = (queue(), Instant::now(), Bytes::from(vec![0; 1 << 20]));
        (0..100).for_each(|_| queue.push(data.clone(), false));
        queue.push("heartbeat".into(), true);
        let lengths = written(queue, now);
        assert_eq!((lengths.len(), lengths[1]), (18, "heartbeat".len()));
    }

    #[test]
    fn data_keeps_its_order_unless_it_is_too_long_or_has_waited_too_long() {
        let filled = || {
            let mut queue = queue();
            let lengths = [1, 65 << 20, 100_000, 2, 200_000, 3];
            lengths.into_iter().for_each(|len| queue.push(vec![0; len].into(), false));
            queue
        };
        let now = Instant::now();
        assert_eq!(written(filled(), now), [1, 100_000, 2, 200_000, 3]);
        assert_eq!(written(filled(), Instant::now() + MAX_WAIT), [1, 100_000]);
    }
}
