//! One replica of one group: Raft, its leases, and the loop that turns their work into outputs.
//!
//! The `raft` crate decides who leads and, with `commit`, what is committed. It is never ticked:
//! time-outs and heartbeats are in `heartbeats`, where they are shared between groups and free of
//! ambient randomness.

mod checkpoints;
mod commit;
mod flow;
mod fork;
mod halt;
mod heartbeats;
mod history;
mod leader;
mod ready;
mod reconfigure;
mod relog;
mod revival;
mod settle;
mod tail;
mod votes;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use raft::eraftpb::{self, Message, MessageType};
use raft::{RaftState, RawNode, StateRole};
use trellis_types::{Grantors, Moment, ServerId};

use self::checkpoints::SavedCheckpoint;
use self::commit::Notarising;
use self::heartbeats::Timers;
pub use self::history::LogTip;
use self::leader::Leadership;
pub(crate) use self::revival::RevivalTerms;
use self::revival::{Answer, Revival};
use self::settle::{Announcements, OwedReplies};
use self::tail::LogTail;
use self::votes::Ballots;
use crate::GroupId;
use crate::config::Config;
use crate::effects::Effects;
use crate::lease::Leases;
use crate::log::{HardState, LogRecord, RecoveredGroup};
use crate::membership::{GroupMember, MemberId, Membership};
use crate::output::{GroupEvent, GroupStatus, Removal, ReplicaStatus};
use crate::terms::Terms;
use crate::wire::{Commit, GroupEnvelope, GroupMessage, PACKET_BYTES, RaftMessage};
use crate::witness::{BootId, Incarnation};

/// The most messages that may wait for the log to sync. If the disk stalls, further ones are
/// dropped, which is as safe as the network losing them.
pub(crate) const MAX_HELD_MESSAGES: usize = 4096;

/// Returns a server's incarnation if the server is up.
pub(crate) type LiveIncarnation<'a> = &'a dyn Fn(ServerId) -> Option<Incarnation>;

pub(crate) struct Group {
    id: GroupId,
    me: MemberId,
    boot_id: BootId,
    node: RawNode<LogTail>,
    /// The membership as of the last applied entry.
    membership: Membership,
    /// The terms of the latest applied entries.
    terms: Terms,
    /// The servers that the host wants as voters, if it has said.
    desired: Option<BTreeSet<ServerId>>,
    /// The servers that the host wants as read replicas, unless it wants them as voters.
    desired_read_replicas: BTreeSet<ServerId>,
    /// The version of the placement from which `desired` and `desired_read_replicas` come.
    desired_version: u64,
    /// The voters and read replicas that were much slower than a majority at the last tick.
    slow: Vec<ServerId>,
    leases: Leases,
    wants_lease: bool,
    /// How many more bytes of entries this replica takes from a leader, if that is limited.
    pub allowance_bytes: Option<u64>,
    /// Whether the last append with new entries exceeded that.
    is_over_allowance: bool,
    /// Whether the group has since committed one of them without this replica.
    has_dropped_out: bool,
    published_lease: Moment,
    /// Those of the published lease.
    grantors: Arc<Grantors>,
    /// Whether those two will stand until the next tick, unless a grant or the membership changes.
    is_lease_steady: bool,
    timers: Timers,
    leadership: Option<Leadership>,
    next_read: u64,
    saved: SavedCheckpoint,
    /// The size of all entries applied in this boot.
    applied_bytes: u64,
    tail_bytes: u64,
    /// How much may be on its way to each follower.
    window_bytes: u64,
    /// The batch that holds the replica's new snapshot. Until it is synced, the replica ignores all
    /// messages and sends none.
    paused_until_batch: Option<u64>,
    /// The batches that are not synced yet, each with the number of the last Raft `Ready` that it
    /// covers.
    unsynced: VecDeque<(u64, u64)>,
    /// The batch that holds the latest term and vote.
    vote_batch: Option<u64>,
    /// Raft messages that are held back, each with the batch that must be synced before it is sent.
    held: VecDeque<(u64, Message)>,
    ballots: Ballots,
    notarising: Notarising,
    owed: OwedReplies,
    /// The last index that was reported to the host in [`GroupEvent::SeenSettled`].
    seen_settled: u64,
    announcements: Announcements,
    /// This replica has been leader in this boot, and has yet to learn from a successor which of
    /// its proposals are void.
    has_led: bool,
    /// Members whose servers have begun new incarnations.
    wiped: BTreeSet<MemberId>,
    revival: Revival,
    pub is_forked: bool,
    pub is_halted: bool,
    expelled: bool,
    /// Something has happened since the last `advance`, so another is needed.
    pub needs_advance: bool,
}

fn start_raft(durable: RecoveredGroup) -> RawNode<LogTail> {
    let RecoveredGroup { member, checkpoint, state, entries } = durable;
    let HardState { term, vote, commit } = state;
    let hard_state = eraftpb::HardState { term, vote, commit, ..Default::default() };
    let initial = RaftState::new(hard_state, checkpoint.membership.to_raft());
    let config = raft::Config {
        id: member.to_raft(),
        applied: checkpoint.index,
        pre_vote: true,
        // Makes a follower that has a leader ignore candidates.
        check_quorum: true,
        skip_bcast_commit: true,
        max_size_per_msg: PACKET_BYTES as u64,
        max_inflight_msgs: 256,
        max_uncommitted_size: 8 << 20,
        ..Default::default()
    };
    let tail = LogTail::new(initial, (checkpoint.index, checkpoint.term), entries);
    let mut node = RawNode::new(&config, tail, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the settings are fixed and the checkpoint was validated");
    // No voter is given a commit group, so this makes Raft wait for them all. See `commit`.
    node.raft.enable_group_commit(true);
    node
}

impl Group {
    fn new(id: GroupId, durable: RecoveredGroup, boot_id: BootId, tail_bytes: u64) -> Self {
        Self {
            id,
            me: durable.member,
            boot_id,
            membership: durable.checkpoint.membership.clone(),
            terms: durable.checkpoint.terms_so_far(),
            desired: None,
            slow: Vec::new(),
            desired_read_replicas: BTreeSet::new(),
            desired_version: 0,
            leases: Leases::new(durable.member, durable.checkpoint.index),
            wants_lease: true,
            allowance_bytes: None,
            is_over_allowance: false,
            has_dropped_out: false,
            published_lease: Moment::ZERO,
            grantors: Arc::default(),
            is_lease_steady: false,
            timers: Timers::default(),
            leadership: None,
            next_read: 0,
            saved: SavedCheckpoint::new(&durable),
            applied_bytes: 0,
            tail_bytes,
            window_bytes: flow::MAX_WINDOW_BYTES,
            paused_until_batch: None,
            unsynced: VecDeque::new(),
            vote_batch: None,
            held: VecDeque::new(),
            ballots: Ballots::default(),
            notarising: Notarising::default(),
            owed: OwedReplies::default(),
            seen_settled: 0,
            announcements: Announcements::default(),
            has_led: false,
            wiped: BTreeSet::new(),
            revival: Revival::default(),
            is_forked: false,
            is_halted: false,
            expelled: false,
            needs_advance: true,
            node: start_raft(durable),
        }
    }

    pub fn recover(id: GroupId, durable: RecoveredGroup, config: &Config, now: Moment) -> Self {
        let mut group = Self::new(id, durable, config.boot_id(), config.tail_bytes);
        group.leases = Leases::after_restart(group.me, group.applied(), group.last_index(), now);
        group.expect_leader_soon();
        group
    }

    /// Forgets what a restart would have: its role, its leases, and the votes and replies that are under way.
    pub fn wake(&mut self, boot_id: BootId, now: Moment, effects: &mut Effects) {
        self.boot_id = boot_id;
        self.step_down();
        self.track_leadership(effects);
        self.leases = Leases::after_restart(self.me, self.applied(), self.last_index(), now);
        self.is_lease_steady = false;
        self.publish_lease(Moment::ZERO, effects);
        (self.held, self.ballots, self.notarising, self.owed) = Default::default();
        self.expect_leader_soon();
    }

    /// Tells the host that this replica has been removed.
    pub fn dissolve(self, why: Removal, effects: &mut Effects) {
        let group = self.id;
        effects.tell(group, GroupEvent::Lease { until: Moment::ZERO, grantors: self.grantors });
        if self.leadership.is_some_and(|leadership| leadership.announced) {
            effects.tell(group, GroupEvent::Deposed);
        }
        effects.tell(group, GroupEvent::Removed { why });
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn is_expelled(&self) -> bool {
        self.expelled || self.membership.has_removed(self.me)
    }

    pub fn lease_until(&self) -> Moment {
        self.published_lease
    }

    pub fn set_desired(&mut self, version: u64, voters: &[ServerId], read_replicas: &[ServerId]) {
        self.desired_version = version;
        self.desired = Some(voters.iter().copied().collect());
        self.desired_read_replicas = read_replicas.iter().copied().collect();
    }

    pub fn applied(&self) -> u64 {
        self.leases.applied()
    }

    /// The entries that this replica has after `index`, unless it no longer has them all in RAM.
    pub fn entries_after(&self, index: u64) -> Option<impl Iterator<Item = &bytes::Bytes>> {
        let tail = self.node.store();
        (tail.before().0 <= index).then(|| tail.after(index).map(|entry| &entry.data))
    }

    pub fn last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    /// The leader, as far as this replica knows.
    fn leader(&self) -> Option<MemberId> {
        let leader = self.node.raft.leader_id;
        (leader != raft::INVALID_ID).then(|| MemberId::from_raft(leader))
    }

    fn others(&self) -> impl Iterator<Item = MemberId> {
        self.membership.ids().filter(|&id| id != self.me)
    }

    fn other_voters(&self) -> impl Iterator<Item = MemberId> {
        self.membership.voters().filter(|&id| id != self.me)
    }

    fn publish_lease(&mut self, until: Moment, effects: &mut Effects) {
        self.published_lease = until;
        effects.tell(self.id, GroupEvent::Lease { until, grantors: self.grantors.clone() });
    }

    /// Publishes the lease if it has changed. Most turns only move entries along, and cannot change it.
    fn revise_lease(&mut self, now: Moment, effects: &mut Effects) {
        if self.is_lease_steady {
            debug_assert_eq!(self.published_lease, self.leases.lease_until(&self.membership));
            return;
        }
        let until = self.leases.lease_until(&self.membership);
        if self.revise_grantors(now) || until != self.published_lease {
            self.publish_lease(until, effects);
        }
        self.is_lease_steady = !self.leases.awaits_entries();
    }

    /// Returns whether they have changed, and so must be published.
    fn revise_grantors(&mut self, now: Moment) -> bool {
        let grantors = self.leases.grantors(&self.membership, now);
        let is_new = grantors != *self.grantors;
        if is_new {
            self.grantors = Arc::new(grantors);
        }
        is_new
    }

    /// Becomes a follower in the present term, with no leader.
    fn step_down(&mut self) {
        self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
    }

    fn send(&self, to: MemberId, message: GroupMessage, effects: &mut Effects) {
        effects.send(self.envelope(to, message));
    }

    fn envelope(&self, to: MemberId, message: GroupMessage) -> GroupEnvelope {
        GroupEnvelope { group: self.id, from: self.me, to, message }
    }

    fn broadcast(&self, message: GroupMessage, effects: &mut Effects) {
        self.others().for_each(|to| self.send(to, message.clone(), effects));
    }

    fn state_record(&self) -> LogRecord {
        let raft = &self.node.raft;
        let state = HardState { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed };
        LogRecord::State { group: self.id, state }
    }

    pub fn keeps_vote(&self) -> bool {
        self.membership.new_voters().any(|id| id == self.me)
    }

    pub fn is_up_to_date(&self) -> bool {
        let of_leader = self.leader().map_or(0, |leader| self.leases.applied_by(leader));
        self.membership.is_voter(self.me) && (1..=self.applied()).contains(&of_leader)
    }

    pub fn status(&self) -> GroupStatus {
        let members = self.membership.ids().flat_map(|id| self.membership.get(id));
        let replica = |GroupMember { id, incarnation }| ReplicaStatus {
            server: id.server,
            incarnation,
            voter: self.membership.is_voter(id) && !self.membership.is_outgoing(id),
            lag: self.applied().saturating_sub(self.leases.applied_by(id)),
        };
        GroupStatus {
            leader: self.leader().map(|leader| leader.server),
            is_leaderless: self.is_leaderless(),
            votes: self.membership.is_voter(self.me),
            applied: self.applied(),
            replicas: members.map(replica).collect(),
        }
    }

    pub fn handle_envelope(
        &mut self,
        envelope: GroupEnvelope,
        sent_by: BootId,
        now: Moment,
        effects: &mut Effects,
    ) {
        let GroupEnvelope { from, message, .. } = envelope;
        let is_stopped = self.is_forked || self.is_halted;
        if self.paused_until_batch.is_some()
            || is_stopped && !matches!(message, GroupMessage::Expelled)
        {
            return;
        }
        self.needs_advance = true;
        if self.leases.boot_of(from).is_some_and(|last| last != sent_by) {
            self.forget_progress(from);
        }
        self.leases.hear(from, sent_by);
        match &message {
            GroupMessage::Heartbeat(beat) => self.hear_answer(from, Answer::Running(beat.log_end)),
            GroupMessage::Absent => self.hear_answer(from, Answer::Absent),
            GroupMessage::Lost(incarnation) => self.hear_answer(from, Answer::Lost(*incarnation)),
            _ => {}
        }
        match message {
            GroupMessage::Raft(message) => self.handle_raft(from, sent_by, message, effects),
            // To expel the sender would discard its history, which may be the true one.
            GroupMessage::Heartbeat(_) if self.membership.is_of_another_history(from) => {
                self.mark_forked(from, effects)
            }
            GroupMessage::Heartbeat(beat) => self.handle_heartbeat(from, beat, now, effects),
            GroupMessage::Settle(commit) => self.handle_settle(from, commit),
            GroupMessage::Settled(index) => self.handle_settled(index),
            GroupMessage::Release(boot_id) => {
                self.leases.handle_release(from, boot_id, now);
                self.heartbeat_soon();
            }
            GroupMessage::Report(report) => self.leases.handle_report(from, report),
            GroupMessage::Vote(vote) => self.handle_vote(from, vote),
            GroupMessage::Notarise(entry) => self.handle_notarise(entry),
            GroupMessage::Notarised(entry) => self.handle_notarised(from, entry),
            GroupMessage::CommitSaved(index) => self.handle_commit_saved(from, index),
            GroupMessage::Offer(offer) if self.is_contradicted_by_snapshot(&offer.checkpoint) => {
                self.mark_forked(from, effects)
            }
            GroupMessage::Offer(snapshot) => {
                if self.needs(&snapshot.checkpoint) {
                    effects.tell(
                        self.id,
                        GroupEvent::Fetch { from: from.server, snapshot: *snapshot },
                    );
                }
            }
            GroupMessage::Absent => self.handle_absent(from),
            GroupMessage::Lost(incarnation) => self.handle_lost(from, incarnation),
            GroupMessage::Expelled => self.expelled = true,
            GroupMessage::Revive => self.handle_revive(),
        }
    }

    fn handle_raft(
        &mut self,
        from: MemberId,
        sent_by: BootId,
        message: RaftMessage,
        effects: &mut Effects,
    ) {
        use MessageType::*;
        let checksum = message.checksum;
        let Some(message) = message.into_raft(from, self.last_index()) else { return };
        if message.msg_type == MsgAppend && self.is_contradicted_by(&message, checksum) {
            return self.mark_forked(from, effects);
        }
        let refused = match message.msg_type {
            MsgAppend => {
                effects.log.is_backlogged() || self.is_ignoring(from) || !self.affords(&message)
            }
            MsgHeartbeat => self.is_ignoring(from),
            MsgTimeoutNow => !self.may_campaign(),
            MsgRequestPreVote => self.is_electing(),
            MsgRequestVoteResponse => !message.reject,
            _ => false,
        };
        match message.msg_type {
            MsgAppendResponse => self.heard_follower(from, message.term),
            MsgRequestPreVote | MsgRequestVote => self.ignore_leader_if_slow(),
            MsgRequestPreVoteResponse if message.reject => self.hear_rejection(from),
            _ => {}
        }
        match message.msg_type {
            MsgRequestPreVote => {
                self.stand_by_leader(from, effects);
                self.give_way_to(from, &message);
            }
            MsgRequestVote => {
                self.leave_leader_for(from, &message);
                self.hear_rival(from, &message);
                return self.handle_vote_request(message, sent_by);
            }
            _ => {}
        }
        if !refused {
            self.step(message);
        }
    }

    /// Charges an append's new entries to the allowance, or returns false if they exceed it.
    fn affords(&mut self, append: &Message) -> bool {
        self.is_over_allowance &= self.allowance_bytes.is_some();
        let Some(allowance_bytes) = self.allowance_bytes else { return true };
        let new = append.entries.iter().filter(|entry| entry.index > self.last_index());
        let left = allowance_bytes.checked_sub(new.map(|entry| entry.data.len() as u64).sum());
        self.allowance_bytes = left.or(self.allowance_bytes);
        if left != Some(allowance_bytes) {
            self.is_over_allowance = left.is_none();
        }
        left.is_some()
    }

    fn step(&mut self, mut message: Message) {
        message.to = self.me.to_raft();
        let (from, term) = (message.from, message.term);
        self.step_within_window(message);
        if (from, term) == (self.node.raft.leader_id, self.node.raft.term) {
            self.heard_leader();
        }
    }

    fn learn_commit(&mut self, commit: Commit) {
        // Raft reports the term of a missing entry as zero, so a zero term would match an entry
        // that this log lacks.
        if commit.term > 0 && self.node.raft.state == StateRole::Follower {
            self.node.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
    }

    pub fn handle_synced(&mut self, effects: &mut Effects) {
        let log = &effects.log;
        while let Some((_, ready)) = self.unsynced.pop_front_if(|(b, _)| log.is_synced(*b)) {
            self.node.on_persist_ready(ready);
            self.needs_advance = true;
        }
        if self.paused_until_batch.take_if(|batch| log.is_synced(*batch)).is_some() {
            self.heartbeat_soon();
        }
        while let Some((_, message)) = self.held.pop_front_if(|(b, _)| effects.log.is_synced(*b)) {
            if let Some(message) = self.unless_put_off(message) {
                self.send_raft(message, effects);
            }
        }
        self.announce_saved_checkpoints(effects);
    }

    /// Does all the work that has become possible. Until the server is `admitted`, the replica only
    /// applies the entries that its own log shows to be committed.
    pub fn advance(&mut self, admitted: bool, now: Moment, effects: &mut Effects) {
        self.needs_advance = false;
        if self.is_halted {
            return;
        }
        let admitted = admitted && !self.is_forked;
        let awake = admitted && self.paused_until_batch.is_none();
        if awake {
            self.campaign_if_due();
        }
        self.track_leadership(effects);
        self.commit_notarised();
        self.replicate();
        while self.node.has_ready() {
            self.process_ready(effects);
            if self.is_halted {
                return;
            }
        }
        self.track_leadership(effects);
        self.lead(effects);

        if admitted {
            self.revise_lease(now, effects);
        }
        if awake {
            self.observe_settlement(effects);
            self.announce_settlement(effects);
            self.report_if_owed(effects);
            self.notarise_if_asked(effects);
            self.heartbeat_if_due(now, effects);
        }
    }
}
