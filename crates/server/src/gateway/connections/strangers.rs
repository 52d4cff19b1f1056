//! Connections to a secured server on which no key has been shown. They have places of their own,
//! so that they never displace a client, and they take turns at one pace.
//!
//! Every client is a stranger until its first request has arrived, so the stranger that gives way
//! is the one that looks most like part of a flood. See journal/bug-S1-callers-with-no-key.md.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_types::Moment;

use super::handshakes::commonest;
use super::{Connection, Line};

/// How long a stranger may keep a place beyond the strangers' own, which was lent to it because no
/// client was using it.
const LOAN_TIMEOUT: Duration = Duration::from_secs(5);
/// Strangers that are alike are a crowd if they are more than one in this many.
const CROWD_DIVISOR: usize = 8;
/// All strangers together get one turn, which is a read or a reply, in this time.
const TURN: Duration = Duration::from_micros(500);
/// Unused turns are saved up for this long, so that a browser loads the status page at once.
const SAVED_TURNS: Duration = Duration::from_millis(50);
/// The longest wait for a turn. Without it, those who take a turn and leave would add up a queue
/// without end.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// How far a stranger has got. A flood that stalls at one stage displaces nobody at the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Connected,
    /// It has sent the whole of TLS's first message, which waits to be answered.
    Queued,
    Handshaking,
    Secured,
    /// It has shown a server's certificate, and is on its way to the thread that will keep it.
    Peer,
    /// It does not use TLS, so it can only be a check of health.
    Plain,
    /// It has made a request with no key, or sent more than a client would before its first.
    Keyless,
}

pub struct Stranger {
    pub connection: Arc<Connection>,
    pub line: Line,
    pub stage: Stage,
    pub since: Moment,
}

/// The strangers, by their connections' numbers, which rise with time.
#[derive(Default)]
pub struct Strangers(pub BTreeMap<u64, Stranger>);

impl Strangers {
    /// Closes a connection at the most crowded stage.
    pub fn evict(&mut self) {
        let mut counts = [0; Stage::Keyless as usize + 1];
        self.0.values().for_each(|stranger| counts[stranger.stage as usize] += 1);
        let stages = self.0.values().map(|stranger| stranger.stage);
        if let Some(stage) = stages.max_by_key(|&stage| counts[stage as usize]) {
            self.limit(stage, 0);
        }
    }

    /// Closes a connection at `stage` if there are more than `most`: in the longest line, the oldest
    /// of those from the narrowest range of addresses that has a crowd. One host can have many
    /// addresses, and a client may open a few connections at once, so the address that has the most
    /// is not always to blame.
    pub fn limit(&mut self, stage: Stage, most: usize) {
        let at_stage = || self.0.iter().filter(|(_, stranger)| stranger.stage == stage);
        if at_stage().count() <= most {
            return;
        }
        let longest = commonest(at_stage().map(|(_, stranger)| stranger.line));
        let in_line = at_stage().filter(|(_, stranger)| Some(stranger.line) == longest);
        let mut suspects: Vec<_> =
            in_line.map(|(&number, each)| (number, octets(each.connection.client.ip()))).collect();
        let crowd = suspects.len() / CROWD_DIVISOR;
        for place in 0..16 {
            let mut counts = [0; 256];
            suspects.iter().for_each(|(_, address)| counts[usize::from(address[place])] += 1);
            let count_of = |octet: &u8| counts[usize::from(*octet)];
            // Of equal groups this takes the last, which is that of the oldest.
            let octets = suspects.iter().rev().map(|(_, address)| address[place]);
            let largest = octets.max_by_key(count_of).filter(|octet| count_of(octet) > crowd);
            let Some(largest) = largest else { break };
            suspects.retain(|(_, address)| address[place] == largest);
        }
        self.close(suspects[0].0);
    }

    /// Closes those beyond `places` that have had time enough to show a key.
    pub fn end_loans(&mut self, places: usize, now: Moment) {
        let is_due = |(_, stranger): &(&u64, &Stranger)| now - stranger.since > LOAN_TIMEOUT;
        let due: Vec<u64> = self.0.iter().filter(is_due).map(|(&number, _)| number).collect();
        due.iter().rev().skip(places).for_each(|&number| self.close(number));
    }

    fn close(&mut self, number: u64) {
        let stranger = self.0.remove(&number).expect("it was just found");
        stranger.connection.close("too many callers have shown no key");
    }
}

fn octets(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}

/// The pace of all strangers' work on the search threads. It holds the time of the last turn.
#[derive(Default)]
pub struct Pace(Mutex<Option<Instant>>);

impl Pace {
    /// Books a turn, and returns how long to wait for it.
    pub fn book(&self) -> Duration {
        let (mut last, now) = (self.0.lock(), Instant::now());
        let earliest = now.checked_sub(SAVED_TURNS).unwrap_or(now);
        let turn = last.map_or(earliest, |last| (last + TURN).clamp(earliest, now + LONGEST_WAIT));
        *last = Some(turn);
        turn.saturating_duration_since(now)
    }
}
