//! How every server gets a [summary](PartitionSummary) of every partition: its far groups, and under
//! the dot product its longest vectors. A server asks each leader, in one message for all its partitions.
//!
//! Under the dot product a summary rules its partition out of most searches, so it is **leased**. It counts
//! for `SUMMARY_LEASE` from when it was asked for, and the leader [acknowledges no change](grants) to it
//! that a lease still hides. A replica's own summary counts for as long as its read lease. A partition with
//! neither is *unlisted*: a search must go to a server that has one, or be partial.
//!
//! Under other metrics a summary is a **hint**, and an old one is better than none. Hints are
//! [saved](saved), and are asked for only when the leader says, or its heartbeat shows, that they differ.
//! A write that adds to one waits for the other servers' receipts.

mod grants;
mod lease_ends;
pub(crate) mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Metadata;
use trellis_consensus::ReadId;
use trellis_graph::LongVectors;
use trellis_replica::PartitionSummary;
use trellis_types::timing::{RENEW_SUMMARY_AFTER, SUMMARY_LEASE};
use trellis_types::{ClockReading, Metric, Moment, PartitionId, ServerId};

use self::grants::SummaryGrants;
use self::lease_ends::{LeaseEnds, USED_FOR};
use self::saved::{HintSaver, SavedHints};
use super::MemberContext;
use crate::wire::{Message, SummaryAnswer, SummaryMessage, SummaryTag};

/// How often hints are compared with the heartbeats, which makes up for any message that was lost.
const COMPARE_HINTS_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Summaries {
    fetched: BTreeMap<PartitionId, Fetched>,
    /// The lists of this server's replicas, each with the end of its read lease.
    own: BTreeMap<PartitionId, (Arc<LongVectors>, Moment)>,
    grants: SummaryGrants,
    lease_ends: LeaseEnds,
    saver: HintSaver,
    /// The partitions whose hints have agreed with a leader's since this server started.
    heard: BTreeSet<PartitionId>,
    /// When this server last found that its clock had stood still. No earlier request gives a lease.
    clock_stopped_at: Option<Moment>,
    compare_at: Moment,
    /// Whether searches need a new view in this turn.
    is_unpublished: bool,
    /// Whether a lease has been extended, of which they need only hear at the next tick.
    is_extended: bool,
    /// Whether any collection in this metadata ranks by dot product.
    are_any_leased: Option<(Arc<Metadata>, bool)>,
}

#[derive(Default)]
struct Fetched {
    summary: PartitionSummary,
    asked: Moment,
    received: Moment,
    /// The end of its lease. A hint has none.
    until: Moment,
    ends: Arc<[ClockReading]>,
}

impl Summaries {
    pub fn new(saved: SavedHints) -> Self {
        let hint = |(id, summary)| (id, Fetched { summary, ..Fetched::default() });
        Self { fetched: saved.partitions.into_iter().map(hint).collect(), ..Self::default() }
    }

    /// The list that searches use for a partition, and until when it is sure to be complete.
    pub fn get(&self, id: PartitionId) -> Option<(&Arc<LongVectors>, Moment)> {
        let own = self.own.get(&id).map(|(list, until)| (list, *until));
        let fetched = self.fetched.get(&id).map(|fetched| (&fetched.summary.list, fetched.until));
        own.into_iter().chain(fetched).max_by_key(|&(_, until)| until)
    }

    /// When the lease on that list ends by the other servers' clocks, unless it is a replica's own.
    pub fn lease_ends(&self, id: PartitionId) -> Option<&Arc<[ClockReading]>> {
        let is_used =
            |fetched: &&Fetched| self.own.get(&id).is_none_or(|own| own.1 <= fetched.until);
        self.fetched.get(&id).filter(is_used).map(|fetched| &fetched.ends)
    }

    /// Whether a partition's hint has come from a leader. One from a disk may lack the latest groups.
    pub fn has_heard(&self, id: PartitionId) -> bool {
        self.heard.contains(&id)
    }

    pub fn are_any_leased(&mut self, cx: &MemberContext) -> bool {
        let is_current = |(of, _): &(Arc<Metadata>, bool)| Arc::ptr_eq(of, &cx.metadata);
        self.are_any_leased.take_if(|known| !is_current(known));
        let mut collections = cx.metadata.collections.values();
        let find = || (cx.metadata.clone(), collections.any(|it| it.schema.metric == Metric::Dot));
        self.are_any_leased.get_or_insert_with(find).1
    }

    pub fn memory_bytes(&self) -> u64 {
        let fetched = self.fetched.values().map(|fetched| &fetched.summary.list);
        let lists = fetched.chain(self.own.values().map(|(list, _)| list));
        lists.map(|list| list.memory_bytes() as u64).sum()
    }

    pub fn next_timeout(&self) -> Moment {
        self.grants.next_timeout()
    }

    /// Returns whether searches need a new view. Call this after the turn's last entry is applied, and
    /// publish the view before its messages leave, since those say what this server's searches know.
    pub fn poll(&mut self, cx: &mut MemberContext, is_tick: bool) -> bool {
        self.notice_stopped_clock(cx);
        if cx.partitions.take_summary_news() || is_tick || self.are_any_leased(cx) {
            self.follow_replicas(cx);
            self.grants.follow_leaderships(cx);
        }
        self.grants.poll(cx);
        if is_tick {
            let dropped =
                self.fetched.extract_if(.., |id, _| !cx.metadata.partitions.contains_key(id));
            self.saver.is_unsaved |= dropped.count() > 0;
            self.heard.retain(|id| cx.metadata.partitions.contains_key(id));
            self.ask_for_what_is_due(cx);
            self.saver.poll(cx, self.fetched.iter().map(|(&id, fetched)| (id, &fetched.summary)));
            self.is_unpublished |= std::mem::take(&mut self.is_extended);
        }
        std::mem::take(&mut self.is_unpublished)
    }

    pub fn handle_message(&mut self, cx: &mut MemberContext, from: ServerId, what: SummaryMessage) {
        match what {
            SummaryMessage::Changed(id) => self.ask(cx, from, &[id]),
            SummaryMessage::Ask { asked, known } => {
                let (hints, leased): (Vec<_>, _) =
                    known.into_iter().partition(|&(id, _)| is_hint(cx, id));
                let hints = hints.into_iter().filter_map(|(id, tag)| self.hint_for(cx, id, tag));
                let asked = ClockReading { server: from, ..asked };
                self.grants.enqueue(cx, asked, leased, hints.collect());
            }
            SummaryMessage::Answer { asked, answers } => {
                if asked.is_of_same_clock(&read_clock(cx)) && asked.at <= cx.now {
                    answers.into_iter().for_each(|answer| self.accept(cx, from, asked.at, answer));
                }
            }
            SummaryMessage::Revoke(id, tag) => self.give_up_lease(cx, from, id, tag),
            SummaryMessage::Resigned { partition, term, holders } => {
                self.grants.handle_resigned(partition, term, holders, cx.now)
            }
            SummaryMessage::Receipt(id, version) => self.grants.handle_receipt(from, id, version),
            SummaryMessage::GivenBack(at) => {
                self.grants.handle_given_back(ClockReading { server: from, ..at })
            }
        }
    }

    /// Ends the leases of a server that is stopping, so that no write waits for them to run out.
    pub fn give_back(&mut self, cx: &mut MemberContext) {
        let mut leaders = BTreeSet::new();
        for (&id, fetched) in &mut self.fetched {
            if cx.now < std::mem::take(&mut fetched.until) {
                (fetched.asked, self.is_unpublished) = (Moment::NEVER, true);
                leaders.extend(cx.groups.leader(id));
            }
        }
        for leader in leaders {
            cx.send(leader, Message::Summaries(SummaryMessage::GivenBack(read_clock(cx))));
        }
    }

    pub fn handle_readable(&mut self, id: PartitionId, read: ReadId) {
        self.grants.handle_readable(id, read);
    }

    pub fn handle_saved(&mut self, is_saved: bool) {
        self.saver.handle_saved(is_saved);
    }

    fn notice_stopped_clock(&mut self, cx: &MemberContext) {
        let stopped_at = cx.groups.clock_stopped_at();
        if std::mem::replace(&mut self.clock_stopped_at, stopped_at) != stopped_at {
            self.fetched.values_mut().for_each(|fetched| fetched.until = Moment::ZERO);
            self.is_unpublished = true;
        }
    }

    fn follow_replicas(&mut self, cx: &mut MemberContext) {
        let count = self.own.len();
        self.own.retain(|&id, _| cx.partitions.has_summary(id));
        self.is_unpublished |= self.own.len() < count;
        let mut led_hints = Vec::new();
        for (id, list, lease_until) in cx.partitions.long_vectors() {
            let is_hint = is_hint(cx, id);
            let until = if is_hint { Moment::ZERO } else { lease_until };
            let old = self.own.insert(id, (list.clone(), until));
            match old.filter(|(old, _)| Arc::ptr_eq(old, list)) {
                Some((_, old_until)) => self.note_lease(old_until, until, cx.now),
                None => self.is_unpublished = true,
            }
            let is_kept = |fetched: &Fetched| Arc::ptr_eq(&fetched.summary.list, list);
            if is_hint && cx.leads(id) && !self.fetched.get(&id).is_some_and(is_kept) {
                led_hints.extend(cx.partitions.led_summary(id).map(|summary| (id, summary)));
            }
        }
        for (id, summary) in led_hints {
            if self.keep(cx, id, summary, cx.now) {
                for peer in Vec::from_iter(cx.liveness.live_peers()) {
                    cx.send(peer, Message::Summaries(SummaryMessage::Changed(id)));
                }
            }
        }
    }

    fn note_lease(&mut self, old_until: Moment, until: Moment, now: Moment) {
        self.is_extended |= until > old_until;
        self.is_unpublished |= until < old_until || old_until <= now && now < until;
    }

    fn ask_for_what_is_due(&mut self, cx: &mut MemberContext) {
        let mut by_leader = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for &id in cx.metadata.partitions.keys() {
            let (hints, leased) = by_leader.entry(cx.groups.leader(id)).or_default();
            if is_hint(cx, id) {
                hints.push(id);
            } else if self.own.get(&id).is_none_or(|own| own.1 < cx.now + SUMMARY_LEASE) {
                leased.push(id);
            }
        }
        let (led, _) = by_leader.remove(&Some(cx.me)).unwrap_or_default();
        cx.liveness.set_hints(self.digest(&led));
        self.hear(led);
        let compares = cx.now >= self.compare_at;
        if compares {
            self.compare_at = cx.now + COMPARE_HINTS_EVERY;
        }
        for (leader, (hints, leased)) in by_leader {
            let Some(leader) = leader else {
                // Any server may have the latest hints of a partition that is lost.
                if let Some(peer) = peer_in_turn(cx).filter(|_| compares) {
                    self.ask(cx, peer, &hints);
                }
                continue;
            };
            let is_fresh = |old: &Fetched| old.until + RENEW_SUMMARY_AFTER > cx.now + USED_FOR;
            let is_due = leased.iter().any(|id| !self.fetched.get(id).is_some_and(is_fresh));
            let mut wanted = if is_due { leased } else { Vec::new() };
            if compares && cx.liveness.hints(leader) != Some(self.digest(&hints)) {
                wanted.extend(hints);
            } else if compares {
                self.hear(hints);
            }
            self.ask(cx, leader, &wanted);
        }
    }

    fn hear(&mut self, partitions: impl IntoIterator<Item = PartitionId>) {
        partitions.into_iter().for_each(|id| self.is_unpublished |= self.heard.insert(id));
    }

    /// A hash of these partitions' lists, to which an empty or missing one adds nothing.
    fn digest(&self, partitions: &[PartitionId]) -> u64 {
        let fetched = partitions.iter().filter_map(|id| self.fetched.get(id));
        fetched.map(|fetched| fetched.summary.list.digest()).fold(0, u64::wrapping_add)
    }

    fn ask(&mut self, cx: &mut MemberContext, server: ServerId, partitions: &[PartitionId]) {
        let tag = |id| self.fetched.get(&id).map(|fetched| SummaryTag::of(&fetched.summary));
        let known = Vec::from_iter(partitions.iter().map(|&id| (id, tag(id))));
        if !known.is_empty() {
            self.lease_ends.note_request(cx);
            let ask = SummaryMessage::Ask { asked: read_clock(cx), known };
            cx.send(server, Message::Summaries(ask));
        }
    }

    /// The leader always gives its hint. Another server gives one only if it is later than the asker's.
    fn hint_for(
        &self,
        cx: &MemberContext,
        id: PartitionId,
        known: Option<SummaryTag>,
    ) -> Option<SummaryAnswer> {
        let second_hand = || {
            let is_loaded = !cx.liveness.condition(cx.me)?.unloaded.contains(&id);
            let fetched = self.fetched.get(&id).map(|fetched| fetched.summary.clone());
            let summary = fetched.or_else(|| cx.partitions.summary(id).filter(|_| is_loaded))?;
            known.is_none_or(|known| known.version < summary.version).then_some(summary)
        };
        let led = cx.partitions.led_summary(id);
        let wants_receipt = led.is_some();
        let answer = SummaryAnswer::new(id, &led.or_else(second_hand)?, known);
        Some(SummaryAnswer { wants_receipt, ..answer })
    }

    fn accept(
        &mut self,
        cx: &mut MemberContext,
        from: ServerId,
        asked: Moment,
        new: SummaryAnswer,
    ) {
        let SummaryAnswer { partition: id, tag, list, wants_receipt } = new;
        let old = self.fetched.get(&id);
        // An answer that was overtaken must not undo a receipt. But a revival can shorten the log, so a
        // lower version is taken if it was asked for after the higher one had come.
        let is_overtaken = |old: &Fetched| {
            asked < old.asked || tag.version < old.summary.version && asked <= old.received
        };
        if old.is_some_and(is_overtaken) || Some(asked) <= self.clock_stopped_at {
            // The leader's notices name the last request that it got, however late, and a write waits for each.
            let is_news = old.is_none_or(|old| old.summary.version <= tag.version);
            if wants_receipt && is_news && !is_hint(cx, id) {
                self.give_up_lease(cx, from, id, tag);
            }
            return;
        }
        let same = old.map(|old| &old.summary.list).filter(|list| list.digest() == tag.digest);
        let Some(list) = list.or_else(|| same.cloned()) else { return };
        self.keep(cx, id, PartitionSummary { version: tag.version, list }, asked);
        self.hear((cx.groups.leader(id) == Some(from)).then_some(id));
        if wants_receipt {
            cx.send(from, Message::Summaries(SummaryMessage::Receipt(id, tag.version)));
        }
    }

    /// No answer that is on its way gives a lease either. Any later one covers `current`, which has settled.
    /// A lease on that very list is kept, or a change of leader would make searches partial for nothing.
    fn give_up_lease(
        &mut self,
        cx: &mut MemberContext,
        leader: ServerId,
        id: PartitionId,
        current: SummaryTag,
    ) {
        let fetched = self.fetched.entry(id).or_default();
        fetched.asked = cx.now;
        let differs = fetched.summary.list.digest() != current.digest;
        if differs && cx.now < std::mem::take(&mut fetched.until) {
            self.is_unpublished = true;
            self.ask(cx, leader, &[id]);
        }
        cx.send(leader, Message::Summaries(SummaryMessage::Receipt(id, current.version)));
    }

    /// Returns whether the list differs from the last.
    fn keep(
        &mut self,
        cx: &MemberContext,
        id: PartitionId,
        summary: PartitionSummary,
        asked: Moment,
    ) -> bool {
        let (digest, is_hint) = (summary.list.digest(), is_hint(cx, id));
        let list = summary.list.clone();
        let lease = self.lease_ends.of(asked).filter(|_| !is_hint);
        let (until, ends) = lease.map(|ends| (asked + USED_FOR, ends.clone())).unwrap_or_default();
        let old =
            self.fetched.insert(id, Fetched { summary, asked, received: cx.now, until, ends });
        let old = old.unwrap_or_default();
        let differs = old.summary.list.digest() != digest;
        self.note_lease(old.until, until, cx.now);
        self.is_unpublished |= differs;
        // Strays change with ordinary writes, and would put off the saving of new groups.
        let has_other_groups = || !list.far_groups.has_same_groups(&old.summary.list.far_groups);
        self.saver.is_unsaved |= differs && is_hint && has_other_groups();
        differs
    }
}

/// Whether a partition is known not to rank by dot product.
fn is_hint(cx: &MemberContext, id: PartitionId) -> bool {
    let partition = cx.metadata.partitions.get(&id);
    let collection = partition.and_then(|of| cx.metadata.collections.get(&of.collection));
    collection.is_some_and(|collection| collection.schema.metric != Metric::Dot)
}

fn peer_in_turn(cx: &MemberContext) -> Option<ServerId> {
    let turn = cx.now.as_nanos() / COMPARE_HINTS_EVERY.as_nanos() as u64 + u64::from(cx.me.0);
    let nth = (turn as usize).checked_rem(cx.liveness.live_peers().count())?;
    cx.liveness.live_peers().nth(nth)
}

fn read_clock(cx: &MemberContext) -> ClockReading {
    ClockReading { server: cx.me, boot: cx.groups.boot_id(), at: cx.now }
}
