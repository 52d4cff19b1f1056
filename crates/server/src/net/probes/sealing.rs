//! The two ends of an exchange of probes by datagram, without the sockets.
//!
//! The asker draws a [`ProbeKey`], and sends it over its link to the peer. So a datagram is trusted
//! exactly as far as that link is. It holds nothing secret, and is sealed with an HMAC-SHA256 of
//! all its other bytes:
//!
//! | Bytes | Probe | Answer |
//! |---|---|---|
//! | 2, 2 | The receiver's thread, and the sender's | The same |
//! | 8, 8 | The key's id, and the round | The same |
//! | 8, 8 | | The sender's boot id, and its clock |
//! | 32 | The tag | The tag |
//!
//! Each end takes only rising rounds, so nothing can be replayed. The seal needs no nonce, since a machine that
//! has gone back with its memory would use one twice, even one that it drew at random.

use std::time::Duration;

use ring::hmac::{self, HMAC_SHA256, Key};
use trellis_search::{ProbeKey, ThreadId};
use trellis_types::timing::TICK;
use trellis_types::{ClockReading, Moment, ServerId};

const HEADER_BYTES: usize = 20;
const TAG_BYTES: usize = 32;
pub(super) const PROBE_BYTES: usize = HEADER_BYTES + TAG_BYTES;
pub(super) const ANSWER_BYTES: usize = PROBE_BYTES + 16;

/// How long after an unanswered datagram the next is tried. Each trial doubles that, and it shrinks
/// only slowly with answers, so a path that loses many datagrams delays few rounds.
const LEAST_PAUSE: Duration = TICK;
const MOST_PAUSE: Duration = Duration::from_secs(10);

pub(super) struct Header {
    threads: [u16; 2],
    pub key_id: u64,
    round: u64,
}

impl Header {
    pub fn of(datagram: &[u8]) -> Option<Self> {
        let (&[a, b, c, d], rest) = datagram.split_first_chunk()?;
        let (&key_id, rest) = rest.split_first_chunk()?;
        let [key_id, round] = [key_id, *rest.first_chunk()?].map(u64::from_be_bytes);
        Some(Self { threads: [[a, b], [c, d]].map(u16::from_be_bytes), key_id, round })
    }

    fn seal<const BYTES: usize>(&self, key: &Key, body: &[u8]) -> [u8; BYTES] {
        let mut datagram = [0; BYTES];
        let (sealed, tag) = datagram.split_at_mut(BYTES - TAG_BYTES);
        let numbers = [self.key_id, self.round].map(u64::to_be_bytes);
        sealed[..4].copy_from_slice(self.threads.map(u16::to_be_bytes).as_flattened());
        sealed[4..HEADER_BYTES].copy_from_slice(numbers.as_flattened());
        sealed[HEADER_BYTES..].copy_from_slice(body);
        tag.copy_from_slice(hmac::sign(key, sealed).as_ref());
        datagram
    }
}

/// Returns the body of a genuine datagram.
fn open<'a>(key: &Key, datagram: &'a [u8]) -> Option<&'a [u8]> {
    let (sealed, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
    hmac::verify(key, sealed, tag).ok()?;
    sealed.get(HEADER_BYTES..)
}

/// How a probe is to be sent.
pub(super) struct Ways {
    pub datagram: Option<[u8; PROBE_BYTES]>,
    pub needs_link: bool,
}

/// Probes one peer, by datagram for as long as each is answered before the next. Otherwise the link
/// carries the probes, and now and then a datagram goes too, as a trial.
pub(super) struct Asker {
    key: Key,
    server: ServerId,
    /// That of the last datagram sent.
    header: Header,
    /// The last round that a datagram has answered.
    answered: Option<u64>,
    next_trial: Moment,
    pause: Duration,
}

impl Asker {
    pub fn new(key: &ProbeKey, me: ThreadId, peer: ThreadId) -> Self {
        Self {
            key: Key::new(HMAC_SHA256, &key.secret),
            server: peer.server,
            header: Header { threads: [peer.thread, me.thread], key_id: key.id, round: 0 },
            answered: None,
            next_trial: Moment::ZERO,
            pause: LEAST_PAUSE,
        }
    }

    pub fn ask(&mut self, round: u64, now: Moment) -> Ways {
        let needs_link = self.answered != Some(self.header.round);
        if round <= self.header.round || needs_link && now < self.next_trial {
            return Ways { datagram: None, needs_link: true };
        }
        (self.header.round, self.next_trial) = (round, now + self.pause);
        let pause = if needs_link { self.pause * 2 } else { self.pause - self.pause / 256 };
        self.pause = pause.clamp(LEAST_PAUSE, MOST_PAUSE);
        Ways { datagram: Some(self.header.seal(&self.key, &[])), needs_link }
    }

    /// Returns the round and the reading in an answer, if that is genuine and new.
    pub fn hear(&mut self, datagram: &[u8; ANSWER_BYTES]) -> Option<(u64, ClockReading)> {
        let header = Header::of(datagram).filter(|it| Some(it.round) > self.answered)?;
        let (&[boot, at], _) = open(&self.key, datagram)?.as_chunks() else {
            return None;
        };
        let [boot, at] = [boot, at].map(u64::from_be_bytes);
        self.answered = Some(header.round);
        Some((header.round, ClockReading { server: self.server, boot, at: Moment::from_nanos(at) }))
    }
}

/// Answers one peer's probes.
pub(super) struct Answerer {
    key: Key,
    answered: Option<u64>,
}

impl Answerer {
    pub fn new(key: &ProbeKey) -> Self {
        Self { key: Key::new(HMAC_SHA256, &key.secret), answered: None }
    }

    /// Answers a probe, if that is genuine and new. The clock must have been read after it was received.
    pub fn answer(
        &mut self,
        probe: &[u8; PROBE_BYTES],
        boot: u64,
        now: Moment,
    ) -> Option<[u8; ANSWER_BYTES]> {
        let mut header = Header::of(probe).filter(|it| Some(it.round) > self.answered)?;
        open(&self.key, probe)?;
        self.answered = Some(header.round);
        header.threads.reverse();
        let body = [boot, now.as_nanos()].map(u64::to_be_bytes);
        Some(header.seal(&self.key, body.as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: ProbeKey = ProbeKey { id: 5, secret: [6; 32] };
    const NOW: Moment = Moment::from_nanos(8);

    fn ends() -> (Asker, Answerer) {
        let [me, peer] =
            [(1, 2), (3, 4)].map(|(id, thread)| ThreadId { server: ServerId(id), thread });
        (Asker::new(&KEY, me, peer), Answerer::new(&KEY))
    }

    fn damaged<const BYTES: usize>(datagram: [u8; BYTES]) -> impl Iterator<Item = [u8; BYTES]> {
        (0..8 * BYTES).map(move |bit| {
            let mut copy = datagram;
            copy[bit / 8] ^= 1 << (bit % 8);
            copy
        })
    }

    #[test]
    fn a_datagram_that_is_altered_repeated_or_sealed_by_another_key_is_ignored() {
        let (mut asker, mut answerer) = ends();
        let probe = asker.ask(9, NOW).datagram.unwrap();
        let mut stranger = Answerer::new(&ProbeKey { secret: [7; 32], ..KEY });
        assert_eq!(stranger.answer(&probe, 7, NOW), None);
        assert!(damaged(probe).all(|it| answerer.answer(&it, 7, NOW).is_none()));
        let answer = answerer.answer(&probe, 7, NOW).unwrap();
        assert_eq!(answerer.answer(&probe, 7, NOW), None);

        assert!(damaged(answer).all(|it| asker.hear(&it).is_none()));
        let reading = ClockReading { server: ServerId(3), boot: 7, at: NOW };
        assert_eq!(asker.hear(&answer), Some((9, reading)));
        assert_eq!(asker.hear(&answer), None);
        assert!(asker.ask(9, NOW).datagram.is_none(), "a round was sent twice");
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        let (mut asker, mut answerer) = ends();
        let probe = asker.ask(9, NOW).datagram.unwrap();
        let answer = answerer.answer(&probe, 7, NOW).unwrap();
        trellis_golden::pin(
            "probe-datagrams",
            [("probe", probe.into()), ("answer", answer.into())],
        );
    }

    /// Of a minute's rounds, 3 ms apart: how many sent a datagram, used the link, and got no answer.
    fn count_rounds(arrives: impl Fn(u64) -> bool) -> [u32; 3] {
        let ((mut asker, mut answerer), mut counts) = (ends(), [0; 3]);
        for round in 1..=20_000 {
            let now = Moment::from_nanos(round * 3_000_000);
            let Ways { datagram, needs_link } = asker.ask(round, now);
            let answer = datagram
                .filter(|_| arrives(round))
                .and_then(|probe| asker.hear(&answerer.answer(&probe, 7, now).unwrap()));
            let happened = [datagram.is_some(), needs_link, answer.is_none() && !needs_link];
            counts.iter_mut().zip(happened).for_each(|(count, it)| *count += u32::from(it));
        }
        counts
    }

    #[test]
    fn probes_leave_the_link_only_while_datagrams_are_answered() {
        assert_eq!(count_rounds(|_| true), [20_000, 1, 0]);
        assert_eq!(count_rounds(|_| false), [12, 20_000, 0]);
        let [_, by_link, lost] = count_rounds(|round| !(1000..1300).contains(&round));
        assert!(by_link < 600 && lost == 1, "after a cut of 0.9 s: {by_link}, {lost}");
        let [.., lost] = count_rounds(|round| round % 7 != 3);
        assert!(lost < 15, "a lossy path has delayed {lost} rounds");
    }
}
