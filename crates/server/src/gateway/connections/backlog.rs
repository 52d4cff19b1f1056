//! Since when the bytes that are read from a client may have waited, in its socket or in the HTTP
//! library's buffer.
//!
//! HTTP/1 parses no request while the one before it is being answered, and HTTP/2 stops reading while
//! its replies are left unread. So a request is as old as the *spell* in which it was read, which began
//! when the socket was last known to be empty. See journal/bug-351-writes-that-aged-in-a-socket.md.

use std::time::Duration;

use trellis_types::Moment;

use crate::host::pauses::Arrival;

/// After a stale spell the sender's kernel may hold more of it. That has arrived once the socket has
/// been empty for this long in all.
const QUIET: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Backlog {
    /// When the present spell began. There is none while the next bytes will wake the connection's task.
    spell: Option<Arrival>,
    is_watched_in_turn: bool,
    /// How much of [`QUIET`] was still to come when the socket became empty, and when that was.
    quiet_owed: (Duration, Moment),
    last_read: Option<Arrival>,
}

impl Backlog {
    /// Begins a spell, unless there is one.
    pub fn note_waiting(&mut self, since: Moment) {
        if self.spell.is_none() {
            let (owed, empty_since) = &mut self.quiet_owed;
            *owed = owed.saturating_sub(since - *empty_since);
            self.spell = Some(Arrival::since(since));
        }
    }

    pub fn note_read(&mut self, now: Moment) {
        self.note_waiting(now);
        self.is_watched_in_turn = false;
        self.last_read = self.spell.clone().filter(|_| self.quiet_owed.0.is_zero());
    }

    /// Records that the socket is empty, and will wake the connection's task.
    pub fn note_empty(&mut self, now: Moment) {
        self.is_watched_in_turn = true;
        if let Some(spell) = self.spell.take() {
            self.quiet_owed = (if spell.is_late(now) { QUIET } else { self.quiet_owed.0 }, now);
        }
    }

    /// Call this when the connection's task yields. Bytes may have woken it, and been left unread.
    pub fn end_turn(&mut self, now: Moment) {
        if !std::mem::take(&mut self.is_watched_in_turn) {
            self.note_waiting(now);
        }
    }

    /// The arrival of a request that the library hands over now, unless it may have waited too long.
    /// The library reads no further while it has a whole request, so that came with the last read.
    pub fn timely_arrival(&self, now: Moment) -> Option<Arrival> {
        self.last_read.as_ref().filter(|read| !read.is_late(now)).map(|_| Arrival::since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    /// Reads all that has arrived, in a turn of its own, and says whether a request in it is timely.
    fn drain(backlog: &mut Backlog, ms: u64) -> bool {
        backlog.note_read(at(ms));
        backlog.note_empty(at(ms));
        backlog.end_turn(at(ms));
        backlog.timely_arrival(at(ms)).is_some()
    }

    #[test]
    fn a_request_ages_in_the_buffer_and_not_while_its_connection_is_idle() {
        let mut backlog = Backlog::default();
        assert!(drain(&mut backlog, 0) && drain(&mut backlog, 60_000));
        assert!(backlog.timely_arrival(at(60_900)).is_some());
        assert!(backlog.timely_arrival(at(61_100)).is_none());
    }

    #[test]
    fn what_was_left_in_the_socket_is_late_and_so_is_what_follows_close_behind() {
        let mut backlog = Backlog::default();
        assert!(drain(&mut backlog, 0));
        backlog.end_turn(at(100));
        assert!(!drain(&mut backlog, 2000));
        let timely = [2100, 2200, 2300, 2400].map(|ms| drain(&mut backlog, ms));
        assert_eq!(timely, [false, false, true, true]);
    }
}
