//! What all parts of a member share: what the server knows of its cluster, the two state machines
//! that it hosts (`Groups` and `Partitions`), and the means to send, to reply and to start jobs.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::read_replicas::Usage;
use trellis_cluster::{Metadata, REPLICAS};
use trellis_consensus::Groups;
use trellis_replica::Partitions;
use trellis_store::{Blobs, Disk};
use trellis_types::format::{FormatVersion, Unreadable};
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use super::collections::Open;
use super::disk_watch::DiskWatch;
use super::fitness::Fitness;
use super::introductions::Introductions;
use super::known_voters::KnownVoters;
use super::leaseless::Leaseless;
use super::liveness::LivenessTable;
use super::lone_disk::LoneWait;
use super::marker::Branch;
use super::messenger::Messenger;
use super::sizes::PartitionSizes;
use super::transfer::PinRequest;
use super::unreadable::Unreadables;
use crate::enrolment::Enrolment;
use crate::job::JobResult;
use crate::wire::{Condition, Message};
use crate::{Channel, Config, Error, Job, Lane, Output, Reply, RequestId};

pub struct MemberContext {
    pub me: ServerId,
    pub config: Arc<Config>,
    pub disk: Arc<dyn Disk>,
    pub now: Moment,
    /// The newest format that this server may write or send.
    pub format: FormatVersion,
    /// The version of the metadata that this server acts on.
    pub metadata: Arc<Metadata>,
    /// The collections whose routers are here, each at the latest layout version that it could be
    /// taken to.
    pub collections: BTreeMap<CollectionId, Open>,
    pub liveness: LivenessTable,
    pub introductions: Introductions,
    pub known_voters: KnownVoters,
    pub leaseless: Leaseless,
    pub lone_wait: LoneWait,
    /// Whether the disk has a log that was set aside.
    pub has_old_log: bool,
    /// With the incarnation, it is the disk's key in the [marker](super::marker).
    pub branch: Branch,
    pub sizes: PartitionSizes,
    /// The room on this server's disk, as last measured.
    pub free_disk_bytes: u64,
    pub groups: Groups,
    pub partitions: Partitions,
    pub messenger: Messenger,
    /// The messages that this server has sent to itself, and has yet to handle.
    pub loopback: VecDeque<Message>,
    pub outputs: Vec<Output>,
    pub disk_watch: DiskWatch,
    /// Those of the fetches under way, by the owner of their blobs.
    pub pin_requests: BTreeMap<PartitionId, PinRequest>,
    pub unreadables: Unreadables,
    /// Whether the member needs a refresh: something has changed that may affect the views or the
    /// heartbeat payload, or that lets a replica start.
    pub is_stale: bool,
}

impl MemberContext {
    pub fn new(
        config: Arc<Config>,
        disk: Arc<dyn Disk>,
        Enrolment { server: me, metadata }: Enrolment,
        groups: Groups,
        seed: u64,
        now: Moment,
    ) -> Self {
        Self {
            format: metadata.format(),
            branch: Branch::read(&disk, seed),
            collections: BTreeMap::new(),
            liveness: LivenessTable::new(me, config.server.build.newest_format(), now),
            partitions: Partitions::new(me, seed, config.gate.clone())
                .with_memory(config.server.memory_bytes)
                .erasing(config.erase_within),
            messenger: Messenger::new(me, config.server.endpoint.clone(), seed, metadata.clone()),
            introductions: Introductions::new(me, &metadata),
            known_voters: KnownVoters::default(),
            leaseless: Leaseless::default(),
            lone_wait: LoneWait::default(),
            has_old_log: false,
            sizes: PartitionSizes::default(),
            free_disk_bytes: 0,
            loopback: VecDeque::new(),
            outputs: Vec::new(),
            disk_watch: DiskWatch::default(),
            pin_requests: BTreeMap::new(),
            unreadables: Unreadables::new(me),
            is_stale: true,
            me,
            config,
            disk,
            now,
            metadata,
            groups,
        }
    }

    pub fn send(&mut self, to: ServerId, message: Message) {
        self.send_on(Channel::Control, to, message);
    }

    /// A message to this server itself is handled like any other, before the turn ends.
    pub fn send_on(&mut self, channel: Channel, to: ServerId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            let message = super::passes::add_pass(self.groups.pass_for(to), message);
            self.messenger.send(to, channel, &message);
        }
    }

    pub fn reply(&mut self, request: RequestId, reply: Reply) {
        self.outputs.push(Output::Reply(request, reply));
    }

    pub fn fail(&mut self, request: RequestId, error: Error) {
        self.reply(request, Reply::Failed(error));
    }

    /// Has the host do `work`. Its result comes back in a later turn, unless the member has ended.
    pub fn spawn(&mut self, lane: Lane, work: impl FnOnce() -> JobResult + Send + 'static) {
        let job = if lane == Lane::Quick {
            let began = self.now;
            self.disk_watch.begin_job(began);
            Job::new(lane, move || JobResult::Quick(began, Box::new(work())))
        } else {
            Job::new(lane, work)
        };
        self.outputs.push(Output::Job(job));
    }

    pub fn blobs(&self, owner: PartitionId) -> Blobs {
        Blobs::new(self.disk.clone(), owner)
    }

    pub fn report_unreadable(&mut self, what: impl Display, error: &Unreadable) {
        self.unreadables.report(what, error, self.now);
    }

    /// Lets this server write and send a format. Its disk must be marked with it first.
    pub fn use_format(&mut self, format: FormatVersion) {
        if std::mem::replace(&mut self.format, format) != format {
            tracing::info!(%format, "the cluster has finalized an upgrade");
        }
        self.groups.set_format(format);
        self.partitions.set_format(format);
        self.is_stale = true;
    }

    /// Tells a group's local replica, if there is one, which members the metadata wants it to have.
    pub fn follow_placement(&mut self, group: PartitionId) {
        let (voters, non_voters) = (self.metadata.voters(group), self.metadata.non_voters(group));
        self.groups.set_replicas(group, self.metadata.version, voters, &non_voters);
    }

    pub fn leads(&self, group: PartitionId) -> bool {
        self.groups.leader(group) == Some(self.me)
    }

    /// Whether the local replica may answer, and so has applied every acknowledged write.
    pub fn has_lease(&self, partition: PartitionId) -> bool {
        self.partitions.index(partition).is_some_and(|index| self.now < index.lease_until())
    }

    /// The servers whose replicas of a group can answer. A placement says only where replicas should
    /// be, so one that it has given up counts until its successor serves.
    pub fn servers_serving(&self, group: PartitionId) -> impl Iterator<Item = ServerId> {
        let serves = move |&server: &ServerId| self.serves(server, group);
        let placement = self.metadata.placement(group);
        let placed = placement.iter().copied().filter(serves);
        let vacancies = REPLICAS.saturating_sub(placed.clone().count());
        let outgoing = self.liveness.outgoing(group).iter().copied();
        let outgoing = outgoing.filter(|server| !placement.contains(server));
        placed.chain(outgoing.filter(serves).take(vacancies))
    }
}

impl ClusterHealth for MemberContext {
    fn down_for(&self, server: ServerId) -> Option<Duration> {
        let never_heard = (self.now - self.liveness.started()).max(self.groups.down_for(server));
        let silence = || self.groups.peer(server).map_or(never_heard, |peer| peer.silent_for);
        let down = || self.now - self.liveness.down_since(server).unwrap_or(self.now);
        (!self.liveness.is_up(server)).then(|| silence().max(down()))
    }

    fn disk_hung_for(&self, server: ServerId) -> Option<Duration> {
        self.liveness.hung_since(server).map(|since| self.now - since)
    }

    fn awaits_witness(&self, server: ServerId) -> bool {
        let condition = self.liveness.condition(server);
        condition.is_some_and(|condition| !condition.awaited_witnesses.is_empty())
    }

    fn is_slow(&self, server: ServerId) -> bool {
        self.fitness(server) == Fitness::Slow
    }

    fn usage(&self, server: ServerId) -> Option<&Usage> {
        self.sizes.last_report(server).filter(|_| self.liveness.is_up(server))
    }

    fn has_room(&self, server: ServerId) -> bool {
        self.liveness.condition(server).is_some_and(|condition| !condition.disk_full)
    }

    fn has_memory(&self, server: ServerId) -> bool {
        self.liveness.condition(server).is_some_and(|condition| !condition.memory_full)
    }

    fn knows_all_servers(&self, server: ServerId) -> bool {
        self.introductions.have_reached(server)
    }

    fn needs_notary(&self, server: ServerId, notary: ServerId) -> bool {
        self.format >= FormatVersion::EVIDENCE
            && self
                .liveness
                .condition(server)
                .is_some_and(|of| !of.spared_leavers.contains(&notary))
    }

    fn replica_bytes(&self, partition: PartitionId) -> Option<u64> {
        self.sizes.get(partition)
    }

    fn is_empty(&self, server: ServerId) -> bool {
        self.liveness.condition(server).is_some_and(|condition| condition.empty)
    }

    fn serves(&self, server: ServerId, group: PartitionId) -> bool {
        let is_loaded = |condition: &Condition| !condition.unloaded.contains(&group);
        self.groups.holds_lease(server, group)
            && self.liveness.condition(server).is_some_and(is_loaded)
    }

    fn is_lease_overdue(&self, server: ServerId, group: PartitionId) -> bool {
        self.liveness.is_up(server) && self.leaseless.is_overdue(server, group, self.now)
    }

    fn votes(&self, server: ServerId, group: PartitionId) -> bool {
        let has_vote = |condition: &Condition| !condition.non_voting.contains(&group);
        self.serves(server, group) && self.liveness.condition(server).is_some_and(has_vote)
    }

    fn has_reached_placement(&self, group: PartitionId) -> bool {
        self.known_voters.are(group, self.metadata.voters(group))
    }

    fn has_leader(&self, group: PartitionId) -> bool {
        self.groups.leader(group).is_some()
    }
}
