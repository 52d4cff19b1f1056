//! [`Groups`], and what its host may ask of it. How it reacts to events is in `events`.

mod admission;
mod events;
mod marker;
mod waking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use trellis_types::format::FormatVersion;
use trellis_types::timing::ticks;
use trellis_types::{ClockReading, Moment, ServerId};

use self::admission::Admission;
use crate::GroupId;
use crate::config::Config;
use crate::continuity::{Continuity, HeldBack};
use crate::effects::Effects;
use crate::group::{Group, LogTip};
use crate::log::{BadLog, Doubt, LogRecord, Recovery};
use crate::membership::{GroupMember, Membership, Refounded};
use crate::notaries::{Notaries, Receipt};
use crate::outages::Outages;
use crate::output::{
    Checkpoint, GroupEvent, GroupStatus, Mark, NotTaken, Output, ReadId, Removal, Snapshot, Urgency,
};
use crate::pace::Pace;
use crate::peers::{PeerStatus, Peers};
use crate::probation::{Probation, RequiredWitnesses};
use crate::wire::Packet;
use crate::witness::{BootId, Incarnation, Witness};

/// The index of the entry with which a group's first leader begins.
pub const FIRST_ENTRY: u64 = 2;

/// All of one server's Raft groups.
///
/// After any call, or better after many, [`poll`](Self::poll) until it returns `None`.
pub struct Groups {
    config: Config,
    incarnation: Incarnation,
    boot_id: BootId,
    /// The identity of the data directory in which the log was last known to be up to date.
    directory: Option<u64>,
    /// The log's position when this boot began.
    started_at: u64,
    doubt: Option<Doubt>,
    admission: Admission,
    required: RequiredWitnesses,
    notaries: Notaries,
    /// How far each peer's log is known to have got. Every batch saves the changes to this.
    witness: Witness,
    groups: BTreeMap<GroupId, Group>,
    /// For each group, the serial of the last member that this incarnation has hosted and retired.
    retired: BTreeMap<GroupId, u32>,
    peers: Peers,
    continuity: Continuity,
    held_packets: HeldBack<Packet>,
    outages: Outages,
    effects: Effects,
    /// This server's receipts as a notary, each with the batch that must be synced first.
    owed_receipts: VecDeque<(u64, ServerId, Receipt)>,
    is_disk_full: bool,
    may_revive: bool,
    format: FormatVersion,
    /// Why the host allows no revival yet.
    revival_hold: Option<String>,
    is_removed: Box<dyn Fn(ServerId) -> bool + Send + Sync>,
    ticks: u64,
    next_tick: Moment,
    /// Leaders or leases may have changed since the peers were told.
    roles_stale: bool,
}

impl Groups {
    /// Starts from what the log holds. Load the [`checkpoints`](Self::checkpoints) before the
    /// first poll, which begins to apply the entries after them.
    pub fn new(config: Config, recovery: Recovery, now: Moment) -> Result<Self, BadLog> {
        let mut log = recovery.resume_log(config.log_bytes);
        let Recovery { incarnation, directory, groups: fragments, retired, witness, .. } = recovery;
        let boot_id = config.boot_id();
        let renamed = recovery.renamed_directory.filter(|&present| directory != Some(present));
        let directory =
            renamed.inspect(|&present| _ = log.push(LogRecord::Directory(present))).or(directory);
        // A log that names no notaries yet must not leap. See `Notaries::revise`.
        if recovery.committees.is_some() {
            log.leap();
        }
        let (mut groups, mut partners) = (BTreeMap::new(), BTreeSet::new());
        for (id, fragments) in fragments {
            let durable = fragments.finish()?;
            partners.extend(durable.servers());
            groups.insert(id, Group::recover(id, durable, &config, now));
        }
        partners.remove(&config.server);
        let mut peers = Peers::new(config.server);
        partners.iter().copied().chain(witness.servers()).for_each(|server| peers.add(server));
        let is_copy = directory.is_some_and(|known| known != config.directory);
        let partners_of_copy = if is_copy { partners } else { BTreeSet::new() };
        Ok(Self {
            incarnation: incarnation.unwrap_or(Incarnation(boot_id.draw("life"))),
            boot_id,
            directory: incarnation.map_or(Some(config.directory), |_| directory),
            started_at: log.synced_position(),
            doubt: recovery.doubt,
            admission: match incarnation {
                Some(_) => Admission::Restarted(Probation::new(partners_of_copy, witness.boots())),
                None => Admission::New(log.push(LogRecord::Directory(config.directory))),
            },
            required: RequiredWitnesses::default(),
            notaries: Notaries::new(recovery.committees),
            witness,
            groups,
            retired,
            peers,
            continuity: Continuity::default(),
            held_packets: HeldBack::default(),
            outages: Outages::default(),
            effects: Effects::new(log),
            owed_receipts: VecDeque::new(),
            is_disk_full: false,
            may_revive: false,
            format: FormatVersion::FLOOR,
            revival_hold: None,
            is_removed: Box::new(|_| false),
            ticks: 0,
            next_tick: now,
            roles_stale: false,
            config,
        })
    }

    /// Says which format the cluster has finalized.
    pub fn set_format(&mut self, format: FormatVersion) {
        self.format = format;
    }

    /// The latest checkpoint of every local replica.
    pub fn checkpoints(&self) -> impl Iterator<Item = (GroupId, &Checkpoint)> {
        self.groups.iter().map(|(&id, group)| (id, group.checkpoint()))
    }

    /// Starts this server's replica of a new group, from a checkpoint at index 1. Every initial
    /// member must be given the same initial members and the same state. The first initial member
    /// is the preferred leader.
    ///
    /// Returns `false`, and does nothing, unless this incarnation of this server is an initial
    /// member that has never run. A crash may undo it, so the host must call it again after every
    /// restart.
    pub fn create(
        &mut self,
        group: GroupId,
        initial_members: &[(ServerId, Incarnation)],
        manifest: Bytes,
    ) -> bool {
        self.found(group, Membership::founding(initial_members), manifest)
    }

    /// As [`create`](Self::create), for a group that may have existed before. The host must have made
    /// sure that no server has a replica of it.
    pub fn create_again(
        &mut self,
        group: GroupId,
        initial_members: &[(ServerId, Incarnation)],
        manifest: Bytes,
        after: Refounded,
    ) -> bool {
        self.found(group, Membership::refounding(initial_members, after), manifest)
    }

    fn found(&mut self, group: GroupId, membership: Membership, manifest: Bytes) -> bool {
        let Some(to) = membership.on(self.config.server) else { return false };
        let checkpoint = Checkpoint {
            index: FIRST_ENTRY - 1,
            term: 1,
            membership,
            manifest,
            terms: Default::default(),
        };
        !self.groups.contains_key(&group) && self.install(Snapshot { group, to, checkpoint })
    }

    /// Adopts a snapshot whose files are synced. If this returns `true`, the host must switch to
    /// the snapshot's state before it polls again.
    pub fn install(&mut self, snapshot: Snapshot) -> bool {
        let id = snapshot.group;
        let removing = |output: &Output| matches!(output, Output::Group(group, GroupEvent::Removed { .. }) if *group == id);
        if !self.may_host(id, snapshot.to) || self.effects.outputs.iter().any(removing) {
            return false;
        }
        let Some(group) = self.groups.get_mut(&id) else {
            let group =
                Group::create(snapshot, self.boot_id, self.config.tail_bytes, &mut self.effects);
            self.groups.insert(id, group);
            return true;
        };
        let installed =
            group.me() == snapshot.to.id && group.install(snapshot.checkpoint, &mut self.effects);
        if installed {
            let covered = |output: &Output| matches!(output, Output::Group(group, GroupEvent::Apply { .. }) if *group == id);
            self.effects.outputs.retain(|output| !covered(output));
        }
        installed
    }

    /// Whether this server may run `member`. A member that has lost its state must never run again,
    /// because it has forgotten its votes, acknowledgements and grants.
    fn may_host(&self, group: GroupId, member: GroupMember) -> bool {
        member.id.server == self.config.server
            && member.incarnation == self.incarnation
            && member.id.serial > self.retired.get(&group).copied().unwrap_or(0)
    }

    /// Removes the local replica of a group that has gone on without it. If the group wants a replica
    /// here, its leader builds a new one.
    pub fn retire(&mut self, group: GroupId) {
        if let Some(replica) = self.groups.get(&group) {
            replica.announce_discarding(&mut self.effects);
        }
        self.delete(group);
    }

    /// Whether the local replica has every write that one which was [discarded](GroupEvent::Discarding)
    /// at `tip` may have saved, or `None` if it cannot tell yet.
    pub fn holds(&self, group: GroupId, tip: LogTip) -> Option<bool> {
        self.groups.get(&group).filter(|_| self.is_admitted())?.holds(tip)
    }

    /// Removes the local replica and keeps nothing of it, because its group has been dropped.
    pub fn delete(&mut self, group: GroupId) {
        let Some(replica) = self.groups.remove(&group) else { return };
        let serial = replica.me().serial;
        self.retired.insert(group, serial);
        self.effects.log.push(LogRecord::Dropped { group });
        self.effects.log.push(LogRecord::Retired { group, serial });
        replica.dissolve(Removal::Retired, &mut self.effects);
        self.roles_stale = true;
    }

    /// Stops the local replica for the rest of this boot, and keeps its log. The host must call
    /// this before its next poll if it cannot decode an entry that it was told to apply.
    pub fn halt(&mut self, group: GroupId) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.halt(&mut self.effects);
            self.roles_stale = true;
        }
    }

    /// Appends an entry, which must not be empty, and returns its index.
    pub fn propose(&mut self, id: GroupId, data: Bytes, urgency: Urgency) -> Result<u64, NotTaken> {
        let group = self.groups.get_mut(&id).ok_or(NotTaken::NotLeader)?;
        if self.effects.log.is_backlogged() {
            return Err(NotTaken::Busy);
        }
        group.propose(data, urgency)
    }

    /// Whether the local replica leads, and every voter has synced the committed entry at `index`.
    /// The entry is then as safe from old disks as a settled one, but some replicas may still
    /// answer searches without it.
    pub fn is_on_every_disk(&self, group: GroupId, index: u64) -> bool {
        let leader = self.groups.get(&group).filter(|group| group.leading_term().is_some());
        leader.is_some_and(|group| index <= group.on_every_disk().min(group.applied()))
    }

    /// Makes all that is committed settle as if it had been proposed with [`Urgency::Prompt`], if the
    /// local replica leads.
    pub fn settle_promptly(&mut self, group: GroupId) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.settle_promptly();
        }
    }

    /// Makes every replica emit [`GroupEvent::SeenSettled`] as soon as `index` has settled, at the
    /// cost of one more message to each. Any replica may become the leader, so call this on all of
    /// them.
    pub fn announce_once_settled(&mut self, group: GroupId, index: u64) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.announce_once_settled(index);
        }
    }

    /// Starts a linearizable read, which ends in [`GroupEvent::Readable`] or
    /// [`GroupEvent::Deposed`]. It depends on no clock.
    pub fn read(&mut self, group: GroupId) -> Result<ReadId, NotTaken> {
        self.groups.get_mut(&group).ok_or(NotTaken::NotLeader)?.read()
    }

    /// Makes a group stop serving for good, if this replica leads it. Call it on every replica,
    /// again and again, until one returns `true`. From then on no replica anywhere holds a lease,
    /// and no proposal or read succeeds that had not been made already.
    pub fn close(&mut self, group: GroupId) -> bool {
        self.groups.get_mut(&group).is_some_and(Group::close)
    }

    /// Raises a group's fence to `least`. Call it as [`close`](Self::close) is called. Once it has
    /// returned `true`, no replica that holds a lease has a lower [`fence`](Self::fence).
    pub fn raise_fence(&mut self, group: GroupId, least: u64) -> bool {
        self.groups.get_mut(&group).is_some_and(|group| group.raise_fence(least))
    }

    pub fn fence(&self, group: GroupId) -> Option<u64> {
        Some(self.groups.get(&group)?.membership().fence)
    }

    /// Says which servers should vote in a group, and which others should only answer reads.
    /// Whichever replica leads works towards that, so tell them all, and again after a restart.
    /// A group never goes back to the voters of a lower `version`.
    pub fn set_replicas(
        &mut self,
        group: GroupId,
        version: u64,
        voters: &[ServerId],
        read_replicas: &[ServerId],
    ) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.set_desired(version, voters, read_replicas);
        }
    }

    /// Says whether the local replica should ask for a lease. Writes wait for every replica that
    /// has one, so a replica that cannot answer searches should not ask.
    pub fn set_wants_lease(&mut self, group: GroupId, wants: bool) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.set_wants_lease(wants);
        }
    }

    /// Whether the local replica votes, and is not on its way out of a joint configuration.
    pub fn keeps_vote(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(Group::keeps_vote)
    }

    /// Whether the local replica votes, and has applied all that its leader last said it had.
    pub fn is_up_to_date(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(Group::is_up_to_date)
    }

    /// Limits the bytes of entries that the local replica takes from now on, or lifts the limit. It
    /// ignores the rest, as if they had been lost. A limit that is in force is not renewed.
    pub fn limit_entries(&mut self, group: GroupId, bytes: Option<u64>) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.allowance_bytes = bytes.and(group.allowance_bytes.or(bytes));
        }
    }

    /// Transfers the leadership to the voter on server `to`, if the local replica leads and that
    /// voter is up and not lagging.
    pub fn transfer_leadership(&mut self, group: GroupId, to: ServerId) {
        if let Some(group) = self.groups.get_mut(&group) {
            group.hand_over(|server| server == to);
        }
    }

    /// The committed entries that the next polls will give the host to apply.
    pub fn entries_ahead(&self) -> impl Iterator<Item = (GroupId, &Bytes)> {
        self.effects.outputs.iter().filter_map(|output| match output {
            Output::Group(group, GroupEvent::Apply { data, .. }) => Some((*group, data)),
            _ => None,
        })
    }

    /// The index up to which the host has been given the group's entries, and that of its last entry.
    pub fn log_span(&self, group: GroupId) -> Option<(u64, u64)> {
        let replica = self.groups.get(&group)?;
        let given = self.effects.outputs.iter().find_map(|output| match output {
            Output::Group(of, GroupEvent::Apply { index, .. }) if *of == group => Some(index - 1),
            _ => None,
        });
        Some((given.unwrap_or(replica.applied()), replica.last_index()))
    }

    /// The entries of the local replica's log that the host has yet to be given. They may never be committed.
    pub fn unapplied(&self, group: GroupId) -> Option<impl Iterator<Item = &Bytes>> {
        self.groups.get(&group)?.entries_after(self.log_span(group)?.0)
    }

    /// Marks the log position of a new checkpoint. The host must capture its state at the same
    /// time. Returns `None` if the host has yet to poll some of the group's entries, or the replica
    /// has halted.
    pub fn mark(&self, group: GroupId) -> Option<Mark> {
        let unapplied = |output: &Output| matches!(output, Output::Group(of, GroupEvent::Apply { .. }) if *of == group);
        let replica = self.groups.get(&group).filter(|replica| !replica.is_halted);
        let replica = replica.filter(|_| !self.effects.outputs.iter().any(unapplied))?;
        Some(replica.mark(self.effects.log.next_batch()))
    }

    /// Records a checkpoint whose files are synced. Returns `false` if the replica has since been
    /// replaced, or has a later checkpoint.
    pub fn checkpointed(&mut self, mark: Mark, manifest: Bytes) -> bool {
        let group = self.groups.get_mut(&mark.group);
        group.is_some_and(|group| group.checkpointed(mark, manifest, &mut self.effects))
    }

    /// The groups that keep the log long, and whose old entries are only on the disk. The host should
    /// read its log again, and give the result to [`Self::relog`].
    pub fn wanted_from_disk(&self) -> Vec<GroupId> {
        let is_wanted =
            |group: &&Group| group.wants_read_back(&self.effects.log, self.is_disk_full);
        self.groups.values().filter(is_wanted).map(Group::id).collect()
    }

    /// Works towards making the batches before this one obsolete. Call it now and then until they are.
    pub fn drop_batches_before(&mut self, batch: u64) {
        let needed = self.groups.values().filter_map(Group::needs_batch).min();
        self.effects.log.drop_before(batch, needed.unwrap_or(u64::MAX));
    }

    /// Writes those groups' entries again, so that the batches that hold them now can be dropped.
    pub fn relog(&mut self, recovery: Recovery) {
        for (id, fragments) in recovery.groups {
            if recovery.incarnation == Some(self.incarnation)
                && let (Some(group), Ok(disk)) = (self.groups.get_mut(&id), fragments.finish())
            {
                group.relog_from(disk, &mut self.effects);
            }
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    pub fn status(&self, group: GroupId) -> Option<GroupStatus> {
        self.groups.get(&group).map(Group::status)
    }

    /// For each local replica, the index that it has applied and the voters as of that index. There
    /// are two sets while the group changes its voters, and a quorum is a majority of each.
    pub fn voter_sets(&self) -> impl Iterator<Item = (GroupId, u64, Vec<BTreeSet<ServerId>>)> {
        let groups = self.groups.iter();
        groups.map(|(&id, group)| (id, group.applied(), group.membership().voter_sets()))
    }

    /// The local replicas that have no vote, or are in the middle of gaining or losing it.
    pub fn non_voting(&self) -> impl Iterator<Item = GroupId> {
        let groups = self.groups.values();
        groups.filter(|group| !group.membership().is_full_voter(group.me())).map(Group::id)
    }

    /// The groups whose local replica has stopped taking part, because its history differs from its
    /// leader's.
    pub fn forked(&self) -> impl Iterator<Item = GroupId> {
        self.groups.values().filter(|group| group.is_forked).map(Group::id)
    }

    /// Says which servers the cluster has. Any other server that sends heartbeats to this one, or
    /// shares a group with it, is tracked as a peer too.
    pub fn set_servers(&mut self, servers: &[ServerId]) {
        self.peers.set_listed(servers);
    }

    /// From now on, a group that has lost the disks of a majority continues from its surviving
    /// replicas. Whatever was committed without them is lost, so only an operator may ask for this.
    pub fn allow_revival(&mut self) {
        self.may_revive = true;
    }

    /// Makes revivals wait, for a reason that is logged, or with `None` lets them go on. A revival asks
    /// the [cluster's servers](Self::set_servers), so it must wait while those may be out of date.
    pub fn hold_revivals(&mut self, why: Option<String>) {
        self.revival_hold = why;
    }

    /// Whether a group would be revived but for that.
    pub fn is_revival_held(&self) -> bool {
        self.groups.values().any(Group::is_revival_held)
    }

    pub fn forbid_revival(&mut self) {
        self.may_revive = false;
    }

    pub fn may_revive(&self) -> bool {
        self.may_revive
    }

    /// Whether there is a local replica, and it was not [founded from nothing](Refounded::FROM_NOTHING).
    pub fn predates_loss(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group) && self.revivals(group) != Refounded::FROM_NOTHING
    }

    /// How often a group has been revived. A replica that leads knows of every time.
    pub fn revivals(&self, group: GroupId) -> u32 {
        self.groups.get(&group).map_or(0, |group| group.membership().revivals())
    }

    /// Whether so many of the voters that the local replica knows of have lost their disks, or have left the
    /// cluster, that they can commit nothing. What it is told to apply may then come from a revival, which a
    /// follower learns of only after the rest of the log.
    pub fn has_lost_quorum(&self, group: GroupId) -> bool {
        let Some(membership) = self.groups.get(&group).map(Group::membership) else { return false };
        let last_heard =
            |server| self.last_incarnation_of(server).filter(|_| server != self.config.server);
        let is_lost = |GroupMember { id, incarnation }| {
            (self.is_removed)(id.server) || last_heard(id.server).is_some_and(|i| i != incarnation)
        };
        !membership.majority_value(|id| !membership.get(id).is_some_and(is_lost))
    }

    /// Says which servers have left the cluster for good. Nothing waits for them.
    pub fn set_removed_servers(
        &mut self,
        is_removed: impl Fn(ServerId) -> bool + Send + Sync + 'static,
    ) {
        self.is_removed = Box::new(is_removed);
    }

    /// The groups whose local replica has halted.
    pub fn halted(&self) -> impl Iterator<Item = GroupId> {
        self.groups.values().filter(|group| group.is_halted).map(Group::id)
    }

    /// Marks a server as down until its next heartbeat. Call it when the server's connection has
    /// closed, and say whether that was the server's doing.
    pub fn suspect(&mut self, server: ServerId, has_hung_up: bool) {
        self.peers.suspect(server, has_hung_up);
    }

    /// Stops taking part in all groups and releases the leases, so that writes need not wait for
    /// them to lapse. Call it when the server is about to stop.
    pub fn leave(&mut self) {
        if self.is_admitted() {
            self.revise_notaries(true);
            self.admission = Admission::Left;
            self.groups.values_mut().for_each(|group| group.release_lease(&mut self.effects));
            self.peers.heartbeat_all_soon();
            self.roles_stale = true;
        }
    }

    /// Says whether the disk is nearly full, and so will soon stop the log. The server then reports
    /// its disk as slow, so its groups stop granting it leases if they can. When the log does stop,
    /// no write has to wait for those leases to lapse. It also keeps its log as short as it can.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
    }

    /// Says how much of the disk may be taken by writing old entries again, to shorten the log.
    pub fn set_relogging_room(&mut self, bytes: u64) {
        self.effects.log.relogging_room = Some(bytes);
    }

    /// Makes an idle log sync an empty batch. Peers judge a disk only by how long its log waits, so
    /// call this when there is another sign that the disk has stalled. A nearly full disk is left
    /// alone, since it is already reported as slow.
    pub fn probe_disk(&mut self) {
        if !self.is_disk_full {
            self.effects.log.probe();
        }
    }

    /// Sets the host's payload: a few bytes that are sent with every heartbeat.
    pub fn set_payload(&mut self, payload: Bytes) {
        self.peers.payload = payload;
    }

    /// Whether this server has restarted from its own log, in a directory not known to be a copy.
    /// Ask before the first poll.
    pub fn is_in_own_directory(&self) -> bool {
        self.has_restarted() && self.directory.is_none_or(|known| known == self.config.directory)
    }

    /// Whether this server has started from a log. Ask before the first poll.
    pub fn has_restarted(&self) -> bool {
        matches!(self.admission, Admission::Restarted(_))
    }

    /// For a server that has always been its groups' only member, whether any may have taken an entry
    /// that `counts` since a restart. If none has, none was taken after a rollback either.
    pub fn may_have_entry_of_a_later_boot(&self, counts: impl Fn(GroupId, &[u8]) -> bool) -> bool {
        let mut groups = self.groups.iter();
        groups.any(|(&id, group)| group.may_have_entry_of_a_later_leader(|entry| counts(id, entry)))
    }

    /// This server's incarnation. A new one is durable, and may be named as an initial member, only
    /// once the server is admitted.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Names the clock by which this server's grants end. It changes if the server may have gone back to a snapshot.
    pub fn boot_id(&self) -> u64 {
        self.boot_id.0
    }

    /// The term in which this server leads a group, if it does.
    pub fn leading_term(&self, group: GroupId) -> Option<u64> {
        self.groups.get(&group)?.leading_term()
    }

    /// When this server last found that its clock had stood still.
    pub fn clock_stopped_at(&self) -> Option<Moment> {
        self.effects.clock_stopped_at
    }

    /// The least that each other server's clock can read now.
    pub fn least_clocks(&self, now: Moment) -> impl Iterator<Item = ClockReading> {
        self.peers.least_clocks(now)
    }

    /// Says for what share of the last second or two this server's threads could not have run, from 0 to 1.
    pub fn set_withheld(&mut self, share: f32) {
        self.peers.judge.withheld_percent = (100.0 * share.clamp(0.0, 1.0)) as u8;
    }

    /// Whether a server, which may be this one, keeps pace with the cluster. Before format 10 all seem to.
    pub fn pace(&self, server: ServerId) -> Pace {
        self.peers.pace(server)
    }

    /// Whether this server has long had its CPU again, and counts as starved only because it has relapsed before.
    pub fn is_starved_on_suspicion(&self, now: Moment) -> bool {
        self.peers.judge.is_starved_on_suspicion(now)
    }

    /// The servers whose disks have been slow in the last few seconds in which they were heard.
    pub fn slow_disks(&self) -> impl Iterator<Item = ServerId> {
        self.peers.slow_disks()
    }

    /// The servers whose disks are steadily slower than most, each with how long its log usually waits.
    pub fn dragging_disks(&self) -> Vec<(ServerId, Duration)> {
        self.peers.dragging_disks()
    }

    /// Whether several servers keep stalling for a moment, as they do on a starved host.
    pub fn is_unsteady(&self) -> bool {
        self.peers.is_unsteady
    }

    /// Says which zone each server is in, if it has one. This only speeds the finding of packet loss.
    pub fn set_zones(&mut self, zones: BTreeMap<ServerId, String>) {
        self.peers.zones = zones;
    }

    /// The peers whose links to this server keep stalling, although nothing is wrong with either end.
    pub fn lossy_links(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        self.peers.lossy_links(now)
    }

    /// The peers whose links have just held up several heartbeats, although both ends were running.
    pub fn stalled_links(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        self.peers.stalled_links(now)
    }

    /// The peers whose messages take much longer just now than the quickest peer's do.
    pub fn delayed_links(&self) -> impl Iterator<Item = ServerId> {
        self.peers.delayed_links()
    }

    /// The peers that are some milliseconds farther away than the nearest.
    pub fn distant_peers(&self) -> impl Iterator<Item = ServerId> {
        self.peers.distant_peers()
    }

    /// How long messages queue just now on the way to and from most neighbours.
    pub fn queueing_delay(&self) -> Duration {
        self.peers.queueing_delay()
    }

    /// Whether several servers find that a peer keeps stalling, as it does if it loses packets.
    pub fn keeps_spiking(&self, server: ServerId) -> bool {
        self.peers.keeps_spiking(server)
    }

    /// The servers, perhaps including this one, whose logs have waited at least `span` for their disks to finish any sync.
    pub fn hung_disks(&self, span: Duration, now: Moment) -> impl Iterator<Item = ServerId> {
        let own = self.peers.own_disk_progress.stall(now, self.effects.log.disk_wait(now));
        let stalls = self.peers.disk_stalls().chain([(self.config.server, own)]);
        stalls.filter(move |&(_, stall)| stall >= span).map(|(server, _)| server)
    }

    /// A peer's status, or `None` if nothing has been heard from it in this boot.
    pub fn peer(&self, server: ServerId) -> Option<PeerStatus<'_>> {
        self.peers.status(server)
    }

    /// For how long a server has been down, even if that began before this server restarted.
    pub fn down_for(&self, server: ServerId) -> Duration {
        ticks(self.outages.down_ticks(server))
    }

    /// A peer's incarnation when it was last heard of, even if that was before this server restarted.
    pub fn last_incarnation_of(&self, server: ServerId) -> Option<Incarnation> {
        let saved = || self.witness.newest_claim(server).map(|claim| claim.incarnation);
        self.peer(server).map(|peer| peer.incarnation).or_else(saved)
    }

    /// The leader of a group, according to the latest heartbeats. The group need not have a replica
    /// here.
    pub fn leader(&self, group: GroupId) -> Option<ServerId> {
        self.peers.leader(group)
    }

    /// Whether `server`, which may be this one, is up and last reported that it holds a lease for
    /// `group`.
    pub fn holds_lease(&self, server: ServerId, group: GroupId) -> bool {
        self.peers.holds_lease(server, group)
    }

    /// The groups for which [`Self::holds_lease`] holds, in order.
    pub fn leases_of(&self, server: ServerId) -> &[GroupId] {
        self.peers.leases_of(server)
    }

    /// A counter that changes whenever a peer goes up or down or changes its incarnation or pace, or a
    /// group's leader or lease holders change.
    pub fn view_version(&self) -> u64 {
        self.peers.version()
    }
}
