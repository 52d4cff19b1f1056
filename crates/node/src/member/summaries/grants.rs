//! The leader's side of the leases on summaries.
//!
//! A replica *holds* the acknowledgement of an entry that changes its longest vectors until
//! `SUMMARY_GRANT` after the entry has settled. A leader grants only once a majority has confirmed it since the
//! request, which rests on no clock. So by then no lease on an older summary is left. That alone is safe.
//! This file ends a hold sooner, once every holder of a
//! lease has sent a receipt for a summary that covers the entry.
//!
//! An entry that lists an outlier is held too. Where summaries are hints, there are no leases, and the
//! holders are the servers that are up and prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_consensus::ReadId;
use trellis_types::timing::SUMMARY_GRANT;
use trellis_types::{ClockReading, Moment, PartitionId, ServerId};

use crate::member::MemberContext;
use crate::wire::{Message, SummaryAnswer, SummaryMessage, SummaryTag};

/// A holder is sent a changed summary at most this often, and again after
/// `TELL_AGAIN_AFTER` if no receipt has come.
const TELL_EVERY: Duration = Duration::from_millis(10);
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// While lengths keep growing, every write is held. So a server that has held one up for `LATE_AFTER` gets
/// no lease for this long, while it is much slower to reach than the others. It is then no worse than a dead one.
const SHUN_SLOW_FOR: Duration = Duration::from_secs(10);
const LATE_AFTER: Duration = Duration::from_millis(100);
/// A server that has owed a receipt for a hint this long is not waited for, until it sends one.
const HINT_OVERDUE_AFTER: Duration = LATE_AFTER.saturating_mul(2);

#[derive(Default)]
pub struct SummaryGrants {
    led: BTreeMap<PartitionId, Leadership>,
    resignations: BTreeMap<PartitionId, Resignation>,
    /// The last term in which each partition was led here.
    terms: BTreeMap<PartitionId, u64>,
    requests: Vec<Request>,
    tell_at: Option<Moment>,
}

struct Request {
    asked: ClockReading,
    /// Each with the read that is to confirm its leader.
    leased: Vec<(PartitionId, Option<SummaryTag>, ReadId)>,
    answers: Vec<SummaryAnswer>,
    received: Moment,
}

struct Resignation {
    term: u64,
    holders: Vec<ServerId>,
    received: Moment,
}

struct Leadership {
    is_leased: bool,
    epoch: u64,
    term: u64,
    /// The last read that has confirmed this leader.
    confirmed: Option<ReadId>,
    /// Once this entry has settled, no earlier leader grants any more.
    began: u64,
    /// Until then the `inherited` servers may have leases from earlier leaders.
    sure_at: Moment,
    /// `None` stands for all servers. Only the leader of the term before can say that they are fewer.
    inherited: Option<Vec<ServerId>>,
    holders: BTreeMap<ServerId, Holder>,
    /// When each server last held up a write.
    late_at: BTreeMap<ServerId, Moment>,
}

#[derive(Default)]
struct Holder {
    /// The request that its lease runs from, if that is from this leader.
    asked: Option<ClockReading>,
    until: Moment,
    /// The latest version for which it has sent a receipt.
    version: u64,
    told_at: Moment,
    /// When it was first told of a change for which no receipt has come.
    owes_since: Option<Moment>,
}

impl SummaryGrants {
    /// A lease is given at the end of a turn, when a leader that was deposed in it knows so. `answers`
    /// need none.
    pub fn enqueue(
        &mut self,
        cx: &mut MemberContext,
        asked: ClockReading,
        leased: Vec<(PartitionId, Option<SummaryTag>)>,
        answers: Vec<SummaryAnswer>,
    ) {
        let with_read = |(id, tag)| Some((id, tag, cx.groups.read(id).ok()?));
        let leased = leased.into_iter().filter_map(with_read).collect();
        self.requests.push(Request { asked, leased, answers, received: cx.now });
    }

    pub fn handle_readable(&mut self, id: PartitionId, read: ReadId) {
        self.led.entry(id).and_modify(|led| led.confirmed = Some(read));
    }

    pub fn handle_receipt(&mut self, from: ServerId, id: PartitionId, version: u64) {
        if let Some(holder) = self.led.get_mut(&id).and_then(|led| led.holders.get_mut(&from)) {
            (holder.version, holder.owes_since) = (version.max(holder.version), None);
        }
    }

    pub fn handle_given_back(&mut self, at: ClockReading) {
        for holder in self.led.values_mut().filter_map(|led| led.holders.get_mut(&at.server)) {
            if holder.asked.is_some_and(|asked| asked.is_of_same_clock(&at) && asked.at <= at.at) {
                holder.until = Moment::ZERO;
            }
        }
    }

    pub fn next_timeout(&self) -> Moment {
        self.tell_at.unwrap_or(Moment::NEVER)
    }

    pub fn poll(&mut self, cx: &mut MemberContext) {
        for mut request in std::mem::take(&mut self.requests) {
            let (asked, mut answers) = (request.asked, std::mem::take(&mut request.answers));
            request.leased.retain(|&(id, tag, read)| {
                let waits = self.led.get(&id).is_some_and(|led| led.confirmed < Some(read));
                if !waits {
                    answers.extend(self.grant(cx, asked, id, tag));
                }
                waits
            });
            if !answers.is_empty() {
                cx.send(
                    asked.server,
                    Message::Summaries(SummaryMessage::Answer { asked, answers }),
                );
            }
            if !request.leased.is_empty() && cx.now < request.received + SUMMARY_GRANT {
                self.requests.push(request);
            }
        }
        let holding = Vec::from_iter(cx.partitions.may_hold_acks());
        let end_holds = |id| self.led.get_mut(&id)?.end_holds(cx, id);
        self.tell_at = holding.into_iter().filter_map(end_holds).min();
    }

    /// Notes who may have a lease from the leader of `term`, or from an earlier one.
    pub fn handle_resigned(
        &mut self,
        id: PartitionId,
        term: u64,
        holders: Vec<ServerId>,
        now: Moment,
    ) {
        self.resignations.insert(id, Resignation { term, holders, received: now });
    }

    /// While any summary is leased, call this before every poll.
    pub fn follow_leaderships(&mut self, cx: &mut MemberContext) {
        let has_ended =
            |&id: &_, led: &mut Leadership| cx.partitions.leader_epoch(id) != Some(led.epoch);
        for (id, led) in Vec::from_iter(self.led.extract_if(.., has_ended)) {
            self.terms.retain(|id, _| cx.metadata.partitions.contains_key(id));
            self.terms.insert(id, led.term);
            led.resign(cx, id);
        }
        self.resignations.retain(|_, last| cx.now - last.received < SUMMARY_GRANT);
        for (id, epoch, settled, is_leased) in cx.partitions.leaders() {
            let led = self.led.entry(id).or_insert_with(|| Leadership {
                is_leased,
                epoch,
                confirmed: None,
                began: cx.groups.status(id).map_or(u64::MAX, |status| status.applied),
                term: cx.groups.leading_term(id).unwrap_or(0),
                sure_at: Moment::NEVER,
                inherited: None,
                holders: BTreeMap::new(),
                late_at: BTreeMap::new(),
            });
            let is_first_of_term = self.terms.get(&id) != Some(&led.term);
            let last = self.resignations.remove(&id).filter(|_| is_first_of_term);
            if let Some(last) = last.filter(|last| Some(last.term) == led.term.checked_sub(1)) {
                // Until now all servers were taken for holders.
                led.holders.retain(|id, it| it.asked.is_some() || last.holders.contains(id));
                led.inherited = Some(last.holders);
            }
            if !is_leased || led.began <= trellis_consensus::FIRST_ENTRY {
                led.sure_at = Moment::ZERO;
            } else if settled >= led.began {
                led.sure_at = led.sure_at.min(cx.now + SUMMARY_GRANT);
            }
        }
    }

    fn grant(
        &mut self,
        cx: &MemberContext,
        asked: ClockReading,
        id: PartitionId,
        known: Option<SummaryTag>,
    ) -> Option<SummaryAnswer> {
        let to = asked.server;
        let led = self.led.get_mut(&id).filter(|led| cx.has_lease(id) && !led.shuns(cx, to))?;
        let summary = cx.partitions.summary(id)?;
        let holder = led.holders.entry(to).or_default();
        (holder.asked, holder.until) = (Some(asked), cx.now + SUMMARY_GRANT);
        Some(SummaryAnswer::new(id, &summary, known))
    }
}

impl Leadership {
    /// Whether a server is too slow for writes to wait for it.
    fn shuns(&self, cx: &MemberContext, server: ServerId) -> bool {
        let was_late = self.late_at.get(&server).is_some_and(|&at| cx.now - at < SHUN_SLOW_FOR);
        // A server that has just been cut off passes for one that loses packets. Unless it has replicas, whose
        // groups are about to do without it, a write must be late first.
        if cx.groups.keeps_spiking(server) {
            return was_late || cx.metadata.replicas_on(server) > 0;
        }
        // Without a lease it stops answering. Without a hint it would miss an outlier, so that is given a chance.
        self.is_leased && server != cx.me && cx.groups.pace(server).is_slow()
            || was_late && cx.messenger.relay_routes.delayed.contains(&server)
    }

    /// Tells the next leader, which is one of the voters, whom it must wait for.
    fn resign(mut self, cx: &mut MemberContext, id: PartitionId) {
        self.review_holders(cx);
        // A replica may stop taking writes and begin again within one term.
        let still_leads = cx.groups.leading_term(id) == Some(self.term);
        if !self.is_leased || still_leads || !self.knows_every_holder(cx) {
            return;
        }
        for voter in cx.metadata.voters(id).to_vec() {
            let (term, holders) = (self.term, self.holders.keys().copied().collect());
            cx.send(
                voter,
                Message::Summaries(SummaryMessage::Resigned { partition: id, term, holders }),
            );
        }
    }

    /// Without a hand-over, an earlier leader's holder may be a server that this one has yet to hear of.
    fn knows_every_holder(&self, cx: &MemberContext) -> bool {
        self.inherited.is_some() || cx.now >= self.sure_at
    }

    fn review_holders(&mut self, cx: &MemberContext) {
        if !self.is_leased {
            let mut old = std::mem::take(&mut self.holders);
            let prompt = cx.liveness.live_peers().filter(|&server| !self.shuns(cx, server));
            self.holders = prompt.map(|id| (id, old.remove(&id).unwrap_or_default())).collect();
            return;
        }
        if cx.now >= self.sure_at {
            return self.holders.retain(|_, holder| cx.now < holder.until);
        }
        let all = || cx.metadata.servers.keys().copied().collect();
        for server in self.inherited.clone().unwrap_or_else(all) {
            self.holders.entry(server).or_default();
        }
    }

    /// Releases the entries that every holder knows of, and tells the holders of the others. Returns when
    /// one is next to be told.
    fn end_holds(&mut self, cx: &mut MemberContext, id: PartitionId) -> Option<Moment> {
        let (held, summary) = (cx.partitions.last_held(id)?, cx.partitions.summary(id)?);
        self.review_holders(cx);
        if self.knows_every_holder(cx) {
            let is_awaited = |holder: &&Holder| self.is_leased || !holder.is_overdue(cx.now);
            let awaited = self.holders.values().filter(is_awaited);
            let known = awaited.map(|holder| holder.version).fold(held, u64::min);
            cx.partitions.release_acks(id, known);
        }
        let tell = |(&server, holder): (&ServerId, &mut Holder)| {
            if cx.now >= holder.tell_at() {
                holder.told_at = cx.now;
                if cx.now - *holder.owes_since.get_or_insert(cx.now) >= LATE_AFTER {
                    self.late_at.insert(server, cx.now);
                }
                let answer = SummaryAnswer::new(id, &summary, None);
                let answers = vec![SummaryAnswer { wants_receipt: true, ..answer }];
                let news = match holder.asked {
                    _ if !self.is_leased => SummaryMessage::Changed(id),
                    Some(asked) => SummaryMessage::Answer { asked, answers },
                    None => SummaryMessage::Revoke(id, SummaryTag::of(&summary)),
                };
                cx.send(server, Message::Summaries(news));
            }
            holder.tell_at()
        };
        self.holders.iter_mut().filter(|(_, holder)| holder.version < held).map(tell).min()
    }
}

impl Holder {
    fn is_overdue(&self, now: Moment) -> bool {
        self.owes_since.is_some_and(|since| now - since >= HINT_OVERDUE_AFTER)
    }

    fn tell_at(&self) -> Moment {
        self.told_at + if self.owes_since.is_some() { TELL_AGAIN_AFTER } else { TELL_EVERY }
    }
}
