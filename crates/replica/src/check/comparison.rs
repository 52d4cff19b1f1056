//! Compares one partition's replicas, by their digests after the same log entry.
//!
//! The check *aims* at the entry that the log should reach in a moment, and each replica takes its
//! inventory as it gets there. The aim follows the log's pace, so it comes soon however that changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::{Moment, ServerId};

/// How far ahead the check aims. This doubles whenever a replica passes the entry before it hears of it.
const FIRST_LEAD: Duration = Duration::from_millis(125);
const LONGEST_LEAD: Duration = Duration::from_secs(8);
/// Once the surveyor has answered, the others have this long, or [`TIMES_THE_SURVEYOR`] as long as it took.
const LEAST_GRACE: Duration = Duration::from_secs(30);
const TIMES_THE_SURVEYOR: u32 = 3;

/// Which servers keep up with a check. One that does not is left out, as a dead one is.
#[derive(Default)]
pub(super) struct Laggards {
    /// When each server last delivered an inventory, of any partition.
    delivered: BTreeMap<ServerId, Moment>,
    given_up: BTreeSet<ServerId>,
}

impl Laggards {
    pub fn note_delivery(&mut self, server: ServerId, now: Moment) {
        self.delivered.insert(server, now);
    }
}

#[derive(Clone, Copy)]
pub(super) struct Verdict {
    pub diverged: u64,
    pub uncompared: u64,
}

#[derive(Default)]
pub(super) struct Comparison {
    /// The entry that is aimed at.
    pub entries: u64,
    lead: Duration,
    /// The most entries that any replica has reported.
    seen: u64,
    /// What that was when the aim was taken, and when that was.
    aimed: (u64, Moment),
    /// When the replicas were first asked, and when the surveyor delivered for the present aim.
    began: Option<Moment>,
    surveyed: Option<Moment>,
    digests: BTreeMap<ServerId, u64>,
    /// How many entries each replica has reported since the aim was taken. One that is taking an
    /// inventory reports the entry of that, so one that reports a later entry is idle.
    reported: BTreeMap<ServerId, u64>,
    left_out: BTreeSet<ServerId>,
    /// It is final, whichever replicas come and go afterwards.
    pub verdict: Option<Verdict>,
}

impl Comparison {
    pub fn at(entries: u64, now: Moment) -> Self {
        Self { entries, lead: FIRST_LEAD, seen: entries, aimed: (entries, now), ..Self::default() }
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    pub fn begin(&mut self, now: Moment) {
        self.began.get_or_insert(now);
    }

    pub fn handle_busy(&mut self, replica: ServerId, entries: u64) {
        if self.has_begun() {
            self.seen = self.seen.max(entries);
            self.reported.insert(replica, entries);
        }
    }

    pub fn handle_digest(&mut self, replica: ServerId, entries: u64, digest: u64) {
        self.seen = self.seen.max(entries);
        if entries == self.entries {
            self.digests.insert(replica, digest);
        }
    }

    /// Has a replica take its inventory again.
    pub fn forget_digest(&mut self, replica: ServerId) {
        self.digests.remove(&replica);
    }

    /// Takes a new aim or reaches the verdict, if either is due. Returns the replicas to ask.
    pub fn advance(
        &mut self,
        (surveyor, followers): (ServerId, &[ServerId]),
        laggards: &mut Laggards,
        now: Moment,
    ) -> Vec<ServerId> {
        if self.verdict.is_some() {
            return Vec::new();
        }
        self.left_out.extend(followers.iter().filter(|it| laggards.given_up.contains(it)));
        if let Some(&reference) = self.digests.get(&surveyor) {
            self.leave_out_the_late(followers, laggards, now);
            let silent = self.silent(surveyor, followers);
            if silent.is_empty() {
                let diverged = self.digests.values().filter(|&&it| it != reference).count() as u64;
                let is_uncompared = |it: &&ServerId| !self.digests.contains_key(it);
                let uncompared = followers.iter().filter(is_uncompared).count() as u64;
                self.verdict = Some(Verdict { diverged, uncompared });
            } else if silent.iter().all(|&it| self.has_missed(it)) {
                // Any sooner, and a replica that was still at work would miss the new aim too.
                self.aim_further(now);
            }
        } else if self.has_missed(surveyor) {
            self.aim_further(now);
        } else if self.seen < self.entries && now >= self.aimed.1 + 2 * self.lead {
            self.aim(now);
        }
        self.silent(surveyor, followers)
    }

    fn silent(&self, surveyor: ServerId, followers: &[ServerId]) -> Vec<ServerId> {
        let wanted = followers.iter().copied().filter(|it| !self.left_out.contains(it));
        wanted.chain([surveyor]).filter(|it| !self.digests.contains_key(it)).collect()
    }

    fn has_missed(&self, replica: ServerId) -> bool {
        self.reported.get(&replica).is_some_and(|&entries| entries > self.entries)
    }

    fn leave_out_the_late(&mut self, followers: &[ServerId], laggards: &mut Laggards, now: Moment) {
        let surveyed = *self.surveyed.get_or_insert(now);
        let grace = LEAST_GRACE.max(TIMES_THE_SURVEYOR * (surveyed - self.began.unwrap_or(now)));
        for &server in followers.iter().filter(|it| !self.digests.contains_key(it)) {
            let since = laggards.delivered.get(&server).map_or(surveyed, |&at| at.max(surveyed));
            let is_late = match self.has_missed(server) {
                true => self.lead >= LONGEST_LEAD,
                false => now >= since + grace,
            };
            if is_late {
                self.left_out.insert(server);
                // One that has said nothing may only lack this replica. Any other may still be holding
                // a clone of the graph, and is not asked to make more.
                laggards.given_up.extend(self.reported.contains_key(&server).then_some(server));
            }
        }
    }

    fn aim_further(&mut self, now: Moment) {
        self.lead = LONGEST_LEAD.min(2 * self.lead);
        self.aim(now);
    }

    fn aim(&mut self, now: Moment) {
        let (seen_before, then) = std::mem::replace(&mut self.aimed, (self.seen, now));
        let leads = self.lead.div_duration_f64((now - then).max(FIRST_LEAD));
        self.entries = self.seen + ((self.seen - seen_before) as f64 * leads) as u64;
        self.surveyed = None;
        self.digests.clear();
        self.reported.clear();
    }
}
