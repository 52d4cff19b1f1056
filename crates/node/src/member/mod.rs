//! A server that belongs to a cluster. This file holds its turn: what each input is passed to, and
//! the order in which the work is then done.
//!
//! A member stands between the Raft [`Groups`] and the write path's [`Partitions`], and does all
//! that those two leave to their host. Each other file adds one duty to [`Member`]:
//!
//! | For | Read |
//! |---|---|
//! | talking to peers | `dispatch`, `post`, `detours`, `roster` |
//! | coming and going | `admission`, `witnesses`, `departure`, `upgrade` |
//! | the metadata | `changes`, `keeper`, `gossip`, `collections` |
//! | what a collection's name means | `lookups`, `drops` |
//! | a replica's life | `replicas`, `arrival`, `transfer`, `leadership` |
//! | the disk | `log_writer`, `upkeep`, `scrub`, `repair`, `unreadable` |
//! | what the metadata's leader decides | `balance`, `heat`, `growth` |
//! | what others see | `publish`, `long_vectors`, `survey`, `status` |

mod admission;
mod balance;
mod changes;
pub mod collections;
mod context;
mod departure;
mod detours;
mod dispatch;
mod drops;
mod gossip;
mod growth;
mod heat;
mod keeper;
mod leadership;
mod log_writer;
mod long_vectors;
mod lookups;
mod post;
mod publish;
pub mod replicas;
mod roster;
mod scrub;
mod status;
mod survey;
pub mod transfer;
mod unreadable;
mod upgrade;
mod upkeep;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::planner::Health;
use trellis_cluster::readers::Heat;
use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_consensus::{Groups, MAX_PROMPT_SERVERS, Output as Event};
use trellis_replica::Partitions;
use trellis_store::Disk;
use trellis_types::Moment;
use trellis_types::format::FormatVersion;

use self::admission::Strangers;
use self::changes::Changes;
use self::collections::Collections;
use self::context::Context;
use self::departure::Departure;
use self::gossip::Gossip;
use self::growth::Grower;
use self::keeper::Keeper;
pub use self::log_writer::Appended;
use self::log_writer::LogWriter;
use self::long_vectors::LongVectorLists;
use self::lookups::Lookups;
use self::post::Post;
use self::publish::Published;
use self::replicas::Replicas;
use self::roster::Roster;
use self::scrub::Scrub;
use self::survey::Surveys;
use self::transfer::Transfers;
use self::unreadable::Unreadables;
use self::upgrade::Upgrade;
use self::upkeep::Upkeep;
use self::witnesses::Witnesses;
use crate::enrolment::{Enrolment, Recovered};
use crate::job::Sequel;
use crate::wire::{self, Message};
use crate::{Config, Done, Error, Input, Lane, Output, Reply};

/// How often the planner runs and the disk is inspected.
const ROUNDS_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Ending {
    /// It was asked to shut down, or its cluster has removed it.
    Left,
    LogFailed,
    /// It founded a cluster by mistake, and its true one has turned up.
    Claimed,
    /// Its cluster is in this format, which its build cannot read.
    Incompatible(FormatVersion),
}

pub struct Member {
    cx: Context,

    log: LogWriter,
    gossip: Gossip,
    changes: Changes,
    strangers: Strangers,
    witnesses: Witnesses,
    departure: Departure,
    upgrade: Upgrade,
    lookups: Lookups,
    keeper: Keeper,
    collections: Collections,
    replicas: Replicas,
    transfers: Transfers,
    upkeep: Upkeep,
    scrub: Scrub,
    surveys: Surveys,
    grower: Grower,
    long_vectors: LongVectorLists,
    heat: Heat,
    /// The share of the search threads that clients take. Readers would not help with the rest.
    search_load: f32,
    published: Published,

    /// The versions of Raft's and the roster's knowledge when the view was last made.
    seen_versions: (u64, u64),
    /// A goal for the replicas is being worked out.
    is_aiming: bool,
    rounds_at: Moment,
    ending: Option<Ending>,
}

impl Member {
    pub fn new(
        config: Arc<Config>,
        disk: Arc<dyn Disk>,
        recovered: Recovered,
        now: Moment,
    ) -> Self {
        let Recovered { enrolment: Enrolment { server: me, metadata }, log, groups, seed } =
            recovered;
        let replicas = Replicas::recover(&groups);
        let format = metadata.format;
        let cx = Context {
            me,
            disk,
            now,
            format,
            metadata: metadata.clone(),
            roster: Roster::new(me, config.server.build.newest_format(), now),
            groups,
            partitions: Partitions::new(me, seed).behind(config.gate.clone()),
            post: Post::new(me, config.server.endpoint.clone(), seed, metadata.clone()),
            outputs: Vec::new(),
            unreadables: Unreadables::new(me),
            is_stale: true,
            config,
        };
        let mut member = Self {
            cx,
            log: LogWriter::new(log),
            gossip: Gossip::new(metadata.clone()),
            changes: Changes::new(me, seed),
            strangers: Strangers::default(),
            witnesses: Witnesses::default(),
            departure: Departure::default(),
            upgrade: Upgrade::default(),
            lookups: Lookups::new(seed),
            keeper: Keeper::default(),
            collections: Collections::default(),
            replicas,
            transfers: Transfers::default(),
            upkeep: Upkeep::default(),
            scrub: Scrub::default(),
            surveys: Surveys::new(seed),
            grower: Grower::default(),
            long_vectors: LongVectorLists::default(),
            heat: Heat::default(),
            search_load: 0.0,
            published: Published::default(),
            seen_versions: (0, 0),
            is_aiming: false,
            rounds_at: now,
            ending: None,
        };
        if member.cx.config.revive {
            member.cx.groups.allow_revival();
        }
        member.pace_moves(0.0);
        member.cx.use_format(format);
        member.keeper.open(&mut member.cx);
        member.offer_kept_metadata();
        member.adopt(metadata);
        member
    }

    pub fn handle(&mut self, input: Input, now: Moment) {
        self.cx.now = now;
        match input {
            Input::Message(bytes) => self.handle_envelope(&bytes),
            Input::Request(id, request) => self.handle_request(id, request),
            Input::Done(Done(sequel)) => self.handle_sequel(*sequel),
            Input::Wired(ticket, neighbours) => {
                self.cx.partitions.handle_neighbours(ticket, neighbours, now)
            }
            Input::Disconnected(endpoint) => {
                let post = &self.cx.post;
                let direct =
                    post.servers_at(&endpoint).filter(|&to| post.detours.relay_for(to).is_none());
                direct.for_each(|server| self.cx.groups.suspect(server))
            }
            Input::Damaged(blob) => self.replicas.handle_bad_blob(&mut self.cx, &blob),
            Input::Load(load) => self.cx.roster.set_load(load),
            Input::SearchLoad(load) => {
                self.search_load = load;
                self.pace_moves(load);
            }
            Input::Shutdown => self.departure.begin(&mut self.cx),
        }
        self.cx.config.gate.open();
    }

    /// Ends a turn. After an [`Ending`] the member has answered every request, and must be dropped.
    pub fn poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Option<Ending> {
        self.cx.now = now;
        let is_tick = now >= self.cx.groups.next_tick();
        self.cx.groups.handle_tick(now);
        self.drain_groups();
        self.replicas.replay(&mut self.cx);
        if is_tick || self.needs_refresh() {
            self.refresh();
        }
        if is_tick {
            self.tick();
        }
        if self.ending.is_some() {
            self.close();
        }
        self.cx.config.gate.open();
        self.poll_partitions();
        self.drain_groups();
        for sequel in self.transfers.poll(&mut self.cx) {
            self.handle_sequel(sequel);
        }
        self.poll_long_vectors();
        self.poll_surveys();
        self.lookups.fail_overdue(&mut self.cx, now);
        self.cx.config.gate.open();
        self.log.poll(&mut self.cx);
        outputs.append(&mut self.cx.outputs);
        self.cx.post.flush(outputs);
        self.ending
    }

    pub fn inspect(&self) -> (&Groups, &impl Health) {
        (&self.cx.groups, &self.cx)
    }

    pub fn next_timeout(&self) -> Moment {
        if self.needs_refresh() || self.replicas.is_replaying() {
            return self.cx.now;
        }
        self.cx
            .groups
            .next_tick()
            .min(self.cx.partitions.next_timeout())
            .min(self.transfers.next_timeout())
            .min(self.log.next_timeout())
            .min(self.lookups.next_timeout())
    }

    /// In a large cluster, news from other servers waits for the next tick.
    fn needs_refresh(&self) -> bool {
        let has_news = self.cx.groups.view_version() != self.seen_versions.0;
        self.cx.is_stale || has_news && self.cx.metadata.servers.len() <= MAX_PROMPT_SERVERS
    }

    fn drain_groups(&mut self) {
        while let Some(event) = self.cx.groups.poll(self.cx.now) {
            // Packets come after the entries, and searches need not wait while they are encoded.
            if matches!(event, Event::Send { .. }) {
                self.cx.config.gate.open();
            }
            match event {
                Event::Send { to, packet } => self.cx.send(to, Message::Consensus(packet)),
                Event::Write { batch, record } => self.log.push(batch, record),
                Event::Obsolete { before_batch } => self.log.release_before(before_batch),
                Event::Halted { group, index, error } => self.replicas.halt(
                    &mut self.cx,
                    group,
                    format_args!("log entry {index}"),
                    &error,
                ),
                Event::Apply { group, .. }
                | Event::Leading { group, .. }
                | Event::Deposed { group }
                | Event::Overruled { group, .. }
                | Event::Settled { group, .. }
                | Event::SeenSettled { group, .. }
                | Event::Readable { group, .. }
                | Event::Lease { group, .. }
                | Event::CheckpointWanted { group, .. }
                | Event::CheckpointSaved { group, .. }
                | Event::Fetch { snapshot: trellis_consensus::Snapshot { group, .. }, .. }
                | Event::Removed { group, .. } => {
                    if group == METADATA_GROUP {
                        self.handle_registry_event(event);
                    } else {
                        self.replicas.handle_event(&mut self.cx, group, event);
                    }
                }
            }
        }
        self.cx.config.gate.open();
    }

    fn poll_partitions(&mut self) {
        use trellis_replica::Output as Step;
        for step in self.cx.partitions.poll(&mut self.cx.groups, self.cx.now) {
            match step {
                Step::Send { to, message } => self.cx.send(to, Message::Replica(message)),
                Step::Job(job) => {
                    let lane = if job.is_quick() { Lane::Quick } else { Lane::Slow };
                    self.cx.spawn(lane, move || Sequel::Partitions(job.run()));
                }
                Step::Wire(ticket, request) => self.cx.outputs.push(Output::Wire(ticket, request)),
                Step::Reply(id, reply) => self.cx.reply(id, reply.into()),
                Step::Damaged { partition, error } => {
                    self.replicas.handle_damage(&mut self.cx, partition, &error)
                }
            }
        }
    }

    /// Brings the pulse, the roster and all that is published up to date.
    fn refresh(&mut self) {
        let condition = wire::Condition {
            disk_full: self.upkeep.is_short_of_room() || self.log.is_full(),
            memory_full: self.upkeep.is_short_of_memory(),
            leaving: self.departure.has_begun(),
            empty: self.replicas.all().is_empty(),
            unloaded: self.replicas.those(|replica| !replica.is_current()),
            damaged: self.replicas.those(|replica| replica.damage.is_known()),
            non_voting: self.cx.groups.non_voting().collect(),
            forked: self.cx.groups.forked().collect(),
            awaited_witnesses: self.cx.groups.awaited_witnesses(),
        };
        let Context { roster, metadata, groups, now, .. } = &mut self.cx;
        let unreadable = roster.refresh(condition, metadata, groups, *now);
        if let Some((server, error)) = unreadable {
            self.cx.report_unreadable(format_args!("a heartbeat from server {server}"), &error);
        }
        if self.cx.roster.version() != self.seen_versions.1 {
            // A newcomer first looks for routers before it has heard from any server that has them.
            self.collections.retry_failures();
        }
        self.collections.follow_metadata(&mut self.cx);
        self.replicas.start_missing(&mut self.cx);
        self.replicas.ask_for_leases(&mut self.cx, self.published.was_ever_ready);
        self.ask_for_missing_long_vectors();

        let versions = (self.cx.groups.view_version(), self.cx.roster.version());
        let is_news = std::mem::replace(&mut self.seen_versions, versions) != versions;
        if std::mem::take(&mut self.cx.is_stale) || is_news {
            self.publish_view();
            self.publish_topology();
        } else {
            self.publish_loads();
        }
        self.publish_standing();
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        self.cx.is_stale |= self.cx.post.revise_detours(now);
        self.upkeep.measure_room(&mut self.cx);
        self.keeper.checkpoint_if_wanted(&mut self.cx);
        self.replicas.checkpoint_next(&mut self.cx);
        self.replicas.collect_garbage(&mut self.cx, &self.transfers);
        self.replicas.repair(&mut self.cx);
        self.changes.tick(&mut self.cx);
        self.lookups.repeat(&mut self.cx);
        self.tend_growth();
        let is_handing_over = leadership::give_up_unfit_leads(&mut self.cx);
        if self.departure.is_over(&self.cx, is_handing_over) {
            self.ending = Some(Ending::Left);
        }
        if now >= self.rounds_at {
            self.rounds_at = now + ROUNDS_EVERY;
            self.collections.retry_failures();
            self.gossip.retry_failed_save(&mut self.cx);
            self.upkeep.inspect_disk(&mut self.cx, &self.replicas, &self.gossip);
            let usage = self.take_usage();
            self.upkeep.inspect_memory(&self.cx, usage.memory_bytes());
            self.scrub.read_on(&mut self.cx, &self.replicas);
            leadership::return_leads(&mut self.cx);
            self.plan();
            self.upgrade.finalize_when_due(&mut self.cx, &mut self.changes);
            self.report_usage(usage);
            // A group's voters can change with no news in the heartbeats.
            self.publish_topology();
        } else {
            self.continue_moves();
        }
    }

    /// Starts to act on a version of the metadata.
    fn adopt(&mut self, metadata: Arc<Metadata>) {
        let cx = &mut self.cx;
        let servers: Vec<_> = metadata.servers.keys().copied().collect();
        cx.groups.set_servers(&servers);
        cx.post.set_metadata(metadata.clone());
        if cx.leads(METADATA_GROUP) {
            // The header tells of the new version sooner than the next heartbeat would.
            servers.into_iter().filter(|&to| to != cx.me).for_each(|to| cx.post.greet(to));
        }
        cx.metadata = metadata.clone();
        cx.is_stale = true;
        metadata.groups().for_each(|group| cx.follow_placement(group));
        self.witnesses.require(cx);
        if metadata.has_removed(cx.me) {
            self.departure.begin(cx);
        }
        self.collections.retain(cx, |id| metadata.collections.contains_key(id));
        self.replicas.retire_dropped(cx);
        self.changes.handle_new_version(cx);
        self.lookups.handle_new_version(cx);
        self.continue_moves();
    }

    /// Gives up every lease, and ends every request.
    fn close(&mut self) {
        let cx = &mut self.cx;
        if cx.metadata.has_removed(cx.me) {
            tracing::warn!(
                "this server has been drained and removed from its cluster, and is stopping; \
                 empty its data directory to have it join again"
            );
        }
        cx.groups.leave();
        self.collections.retain(cx, |_| false);
        self.changes.fail_overdue(cx, Moment::NEVER);
        self.lookups.fail_overdue(cx, Moment::NEVER);
        for id in self.surveys.take_requests() {
            cx.reply(id, Reply::Failed(Error::not_a_member()));
        }
    }
}
