//! A server that belongs to a cluster. This file holds its turn: the order in which work is done.
//!
//! A [`Member`] is made of parts that each keep their state private. A part is given the
//! [`MemberContext`], and any other part that it needs, as an argument. It never sees the member,
//! which only connects the parts: `dispatch` passes each input to one of them, and `report` gathers
//! their status.
//!
//! | For | Read |
//! |---|---|
//! | talking to peers | `messenger`, `addresses`, `relay_routes`, `liveness`, `fitness` |
//! | coming and going | `admission`, `introductions`, `witnesses`, `waivers`, `marker`, `lone_disk`, `early_writes`, `departure`, `upgrade` |
//! | the metadata | `changes`, `metadata_voter`, `gossip`, `collections` |
//! | what a collection's name means | `lookups`, `drops`, `switches` |
//! | a replica's life cycle | `replicas`, `transfer`, `leadership`, `refounding`, `roll_call`, `keeper` |
//! | the disk | `log_writer`, `resource_monitor`, `disk_watch`, `scrub`, `eraser`, `unreadable` |
//! | the pace of background work | `upkeep` |
//! | what the metadata's leader decides | `balance`, `heat`, `standing`, `growth`, `known_voters`, `leaseless` |
//! | what others see | `publish`, `readiness`, `warming`, `summaries`, `status_poll`, `status` |

mod addresses;
mod admission;
mod balance;
mod changes;
pub mod collections;
mod context;
mod departure;
mod disk_watch;
mod dispatch;
mod drops;
mod early_writes;
mod eraser;
mod fitness;
mod gossip;
pub mod growth;
mod heat;
mod introductions;
mod keeper;
mod known_voters;
mod leadership;
mod leaseless;
mod liveness;
pub mod log_writer;
mod lone_disk;
mod lookups;
mod marker;
mod messenger;
mod metadata_voter;
mod passes;
mod publish;
mod readiness;
mod refounding;
mod relay_routes;
pub mod replicas;
mod report;
mod resource_monitor;
mod roll_call;
mod router_tiers;
pub mod scrub;
mod sizes;
mod standing;
mod status;
mod status_poll;
pub(crate) mod summaries;
mod switches;
pub mod transfer;
mod unreadable;
mod upgrade;
mod upkeep;
mod waivers;
mod warming;
mod witnesses;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{ClusterId, Endpoint, METADATA_GROUP, Metadata};
use trellis_consensus::{Groups, MAX_PROMPT_SERVERS};
use trellis_store::Disk;
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, PartitionId, ServerId};

use self::context::MemberContext;
use crate::enrolment::Recovered;
use crate::{Config, Output};

/// How often the planner runs and the disk is inspected.
const ROUNDS_EVERY: Duration = Duration::from_secs(1);
/// In a large cluster, what goes through every server or partition is done this often, and not at each
/// tick, unless something is known to have changed.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A cluster with more partitions than this counts as large, however few its servers.
const MAX_PROMPT_PARTITIONS: usize = 400;

#[derive(Clone)]
pub enum MemberEnding {
    /// The server was asked to shut down, or its cluster has removed it.
    Left,
    LogFailed,
    /// The server has come from this address with a disk that is old, so it is probably a copy.
    OldCopy(Endpoint),
    /// The server has given up its id, to the server at this address. See `addresses`.
    GaveWay(ClusterId, Endpoint),
    /// The server may have saved writes alone, on a disk from before the server at this address joined.
    Outgrown(Endpoint),
    /// The server has `--alone`, but its cluster has others.
    NotAlone,
    /// The cluster is in this format, which the server's build cannot read.
    Incompatible(FormatVersion),
    /// The server has a replica from before this partition was given up for lost.
    GivenUp(PartitionId),
}

impl MemberEnding {
    /// Whether the disk may hold saved writes that the cluster lacks.
    pub fn keeps_disk(&self) -> bool {
        matches!(self, Self::OldCopy(_) | Self::Outgrown(_) | Self::GivenUp(_))
    }
}

pub struct Member {
    cx: MemberContext,

    addresses: addresses::Addresses,
    strangers: admission::Strangers,
    witnesses: witnesses::Witnesses,
    passes: passes::Passes,
    lone_disk: lone_disk::LoneDisk,
    early_writes: early_writes::EarlyWrites,
    departure: departure::Departure,
    upgrade: upgrade::Upgrade,
    changes: changes::MetadataChanges,
    metadata_voter: metadata_voter::MetadataVoter,
    gossip: gossip::Gossip,
    routers: collections::Routers,
    lookups: lookups::Lookups,
    replicas: replicas::Replicas,
    refounding: refounding::Refounding,
    roll_call: roll_call::RollCall,
    keeper: keeper::Keeper,
    transfers: transfer::Transfers,
    log: log_writer::LogWriter,
    resource_monitor: resource_monitor::ResourceMonitor,
    scrub: scrub::Scrub,
    eraser: eraser::Eraser,
    balancer: balance::Balancer,
    usage: heat::UsageReports,
    grower: growth::Grower,
    published: publish::Published,
    readiness: readiness::Readiness,
    summaries: summaries::Summaries,
    status_polls: status_poll::StatusPolls,

    /// The versions of `Groups`' view and of the liveness table at the last refresh.
    seen_versions: (u64, u64),
    seen_late_disks: [BTreeSet<ServerId>; 3],
    rounds_at: Moment,
    review_at: Moment,
    ending: Option<MemberEnding>,
}

impl Member {
    pub fn new(
        config: Arc<Config>,
        disk: Arc<dyn Disk>,
        found: Recovered,
        was_only_server: bool,
        now: Moment,
    ) -> Self {
        let Recovered { enrolment, log, groups, hints, has_old_log, is_new, kept, seed } = found;
        let addresses = addresses::Addresses::new(&config, &enrolment, &groups, now);
        let mut cx = MemberContext::new(config, disk, enrolment, groups, seed, now);
        cx.has_old_log = has_old_log;
        let mut member = Self {
            addresses,
            strangers: Default::default(),
            witnesses: Default::default(),
            passes: passes::Passes::new(&cx),
            lone_disk: lone_disk::LoneDisk::new(&mut cx, was_only_server),
            early_writes: Default::default(),
            departure: departure::Departure::new(is_new),
            upgrade: Default::default(),
            changes: changes::MetadataChanges::new(cx.me, seed),
            metadata_voter: Default::default(),
            gossip: gossip::Gossip::new(cx.metadata.clone()),
            routers: Default::default(),
            lookups: lookups::Lookups::new(seed),
            replicas: replicas::Replicas::recover(&cx.groups),
            refounding: refounding::Refounding::new(seed),
            roll_call: Default::default(),
            keeper: keeper::Keeper::new(kept, now),
            transfers: Default::default(),
            log: log_writer::LogWriter::new(log),
            resource_monitor: Default::default(),
            scrub: Default::default(),
            eraser: Default::default(),
            balancer: Default::default(),
            usage: Default::default(),
            grower: Default::default(),
            published: Default::default(),
            readiness: readiness::Readiness::new(cx.config.has_cache),
            summaries: summaries::Summaries::new(hints),
            status_polls: status_poll::StatusPolls::new(seed),
            seen_versions: (0, 0),
            seen_late_disks: Default::default(),
            rounds_at: now,
            review_at: now,
            ending: None,
            cx,
        };
        member.stop_if_given_up(&member.cx.metadata.clone());
        upkeep::open_budget(&mut member.cx);
        member.cx.use_format(member.cx.format);
        member.metadata_voter.open(&mut member.cx);
        member.offer_applied_metadata();
        member.adopt(member.cx.metadata.clone());
        member
    }

    /// Ends a turn. After a [`MemberEnding`] the member has answered every request, and must be
    /// dropped.
    pub fn poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Option<MemberEnding> {
        self.cx.now = now;
        if let Some(from) = self.addresses.is_old_copy(&self.cx) {
            self.ending = Some(MemberEnding::OldCopy(from));
        }
        if let Some(to) = self.addresses.gives_way_to.take() {
            self.ending.get_or_insert(MemberEnding::GaveWay(self.cx.metadata.cluster, to));
        }
        if self.cx.config.alone && self.cx.metadata.servers.len() > 1 {
            self.ending.get_or_insert(MemberEnding::NotAlone);
        }
        let is_tick = now >= self.cx.groups.next_tick();
        self.cx.groups.handle_tick(now);
        self.drain_groups();
        self.replicas.replay(&mut self.cx);
        self.lookups.confirm_renewed(&mut self.cx);
        let reviews = is_tick && self.is_review_due();
        if reviews {
            self.review_at = now + REVIEW_EVERY;
        }
        if reviews || self.needs_refresh() {
            self.refresh();
        }
        if is_tick {
            self.tick(reviews);
        }
        if self.ending.is_some() {
            self.close();
        }
        self.early_writes.poll(&mut self.cx, is_tick);
        self.cx.config.gate.open();
        self.drain_partitions();
        self.drain_groups();
        for job_result in self.transfers.poll(&mut self.cx) {
            self.handle_job_result(job_result);
        }
        let asks = reviews || is_tick && self.summaries.are_any_leased(&self.cx);
        if self.summaries.poll(&mut self.cx, asks && self.ending.is_none()) {
            self.published.update_lists(&mut self.cx, &self.summaries);
            self.update_api_view();
        }
        while let Some(status_poll) = self.status_polls.poll(&mut self.cx) {
            let own = self.summary();
            self.status_polls.answer(&mut self.cx, status_poll, own);
        }
        self.lookups.fail_overdue(&mut self.cx, now);
        self.cx.config.gate.open();
        if matches!(self.ending, Some(MemberEnding::Left)) && !self.keeper.is_waiting() {
            self.log.close(&mut self.cx);
        }
        self.log.poll(&mut self.cx, &self.keeper);
        marker::advance(&mut self.cx);
        outputs.append(&mut self.cx.outputs);
        self.cx.messenger.flush(outputs);
        self.ending.clone()
    }

    pub fn is_only_server(&self) -> bool {
        self.lone_disk.is_only_server(&self.cx)
    }

    pub fn inspect(&self) -> (&Groups, &impl ClusterHealth) {
        (&self.cx.groups, &self.cx)
    }

    pub fn next_timeout(&self) -> Moment {
        if self.needs_refresh() || self.replicas.is_replaying() || !self.cx.loopback.is_empty() {
            return self.cx.now;
        }
        (self.cx.groups.next_tick().min(self.cx.partitions.next_timeout()))
            .min(self.transfers.next_timeout())
            .min(self.log.next_timeout())
            .min(self.summaries.next_timeout())
            .min(self.lookups.next_timeout())
            .min(self.early_writes.next_timeout())
    }

    fn is_cluster_small(&self) -> bool {
        let Metadata { servers, partitions, .. } = &*self.cx.metadata;
        servers.len() <= MAX_PROMPT_SERVERS && partitions.len() <= MAX_PROMPT_PARTITIONS
    }

    fn is_review_due(&self) -> bool {
        let cx = &self.cx;
        self.is_cluster_small()
            || cx.now >= self.review_at
            || cx.groups.view_version() != self.seen_versions.0
            || cx.liveness.condition(cx.me) != Some(&self.condition())
    }

    /// Whether to refresh before the next tick. In a large cluster, changes in other servers'
    /// leases and leaderships are too frequent for that, and wait for the tick.
    fn needs_refresh(&self) -> bool {
        let has_news = self.cx.groups.view_version() != self.seen_versions.0;
        self.cx.is_stale || has_news && self.is_cluster_small()
    }

    /// Brings the heartbeat payload, the liveness table and all that is published up to date.
    fn refresh(&mut self) {
        let own = self.condition();
        let cx = &mut self.cx;
        let unreadable = cx.liveness.refresh(own, &cx.metadata, &mut cx.groups, cx.now);
        if let Some((server, error)) = unreadable {
            cx.report_unreadable(format_args!("a heartbeat from server {server}"), &error);
        }
        if cx.liveness.version() != self.seen_versions.1 {
            // Retry when a server comes up, since a new server first looks for routers before it
            // has heard from any peer that has them.
            self.routers.retry_failures();
        }
        self.routers.follow_metadata(cx);
        self.replicas.start_missing(cx);
        self.replicas.ask_for_leases(cx, self.readiness.was_ever_ready());

        let versions = (cx.groups.view_version(), cx.liveness.version());
        let is_news = std::mem::replace(&mut self.seen_versions, versions) != versions;
        if std::mem::take(&mut cx.is_stale) || is_news {
            self.published.update_view(cx, &self.summaries);
            publish::update_topology(cx, &self.gossip);
        } else {
            self.published.update_loads(cx);
        }
        self.update_api_view();
    }

    fn update_api_view(&mut self) {
        let ready = self.revise_readiness();
        let is_warming = self.readiness.warming.is_under_way();
        self.published.update_api_view(&mut self.cx, ready, is_warming);
    }

    fn tick(&mut self, reviews: bool) {
        // The last version may have been in doubt when it was applied.
        self.offer_applied_metadata();
        let cx = &mut self.cx;
        let routes = &mut cx.messenger.relay_routes;
        cx.groups.lossy_links(cx.now).for_each(|to| routes.avoid(to, cx.now));
        cx.groups.stalled_links(cx.now).for_each(|to| routes.avoid_stalled(to, cx.now));
        routes.delayed = cx.groups.delayed_links().collect();
        cx.is_stale |= cx.messenger.revise_relay_routes(cx.now);
        let late_disks = publish::late_disks(cx);
        cx.is_stale |=
            std::mem::replace(&mut self.seen_late_disks, late_disks) != self.seen_late_disks;
        if cx.disk_watch.has_overdue_job(cx.now) {
            cx.groups.probe_disk();
        }
        self.witnesses.tick(cx, &self.gossip);
        cx.groups.hold_revivals(self.roll_call.obstacle(cx));
        upkeep::follow_load(cx, self.usage.search_load());
        self.usage.send_owed(cx);
        self.resource_monitor.measure_room(cx);
        self.resource_monitor.keep_last_room(cx, &self.replicas);
        self.resource_monitor.watch_progress(cx, &self.replicas);
        self.metadata_voter.checkpoint_if_wanted(cx);
        // A replica has one file task at a time, and under writes one of the other two is always due.
        self.replicas.repair(cx);
        self.replicas.checkpoint_next(cx);
        if !self.keeper.is_waiting() {
            self.replicas.collect_garbage(cx, &self.transfers);
        }
        self.metadata_voter.resume_if_revived(cx, &self.gossip, &mut self.changes);
        self.changes.tick(cx);
        self.lookups.repeat(cx);
        self.grower.tick(cx, &mut self.changes);
        let is_handing_over = leadership::give_up_unfit_leaderships(cx);
        self.departure.confirm_id(cx, &self.gossip);
        if self.departure.is_over(cx, is_handing_over) {
            self.ending.get_or_insert(MemberEnding::Left);
        }
        if cx.now < self.rounds_at {
            if reviews {
                self.balancer.continue_moves(cx, &mut self.changes);
            }
            return;
        }

        self.rounds_at = cx.now + ROUNDS_EVERY;
        self.routers.retry_failures();
        self.gossip.retry_failed_save(cx);
        self.resource_monitor.inspect_disk(cx, &self.replicas, &self.gossip);
        let usage = self.usage.take_own(cx, &self.replicas);
        self.resource_monitor.inspect_memory(
            cx,
            &usage,
            &self.replicas,
            self.summaries.memory_bytes(),
        );
        self.log.read_back_if_wanted(cx, &self.replicas);
        self.eraser.poll(cx, &mut self.replicas, &mut self.log);
        self.log.go_on_erasing(cx);
        self.scrub.read_on(cx, &self.replicas, &self.routers);
        self.scrub.renew_enrolment_if_due(cx, &mut self.gossip);
        leadership::return_leaderships(cx);
        self.addresses.seek_silent_peers(cx);
        self.addresses.repeat_claim(cx);
        addresses::report_reached(cx);
        lone_disk::resolve_names(cx);
        self.lone_disk.complain_if_waiting(cx);
        self.changes.describe_self(cx);
        leaseless::observe(cx);
        known_voters::observe(cx);
        known_voters::report(cx);
        self.balancer.plan(cx, &mut self.changes);
        self.roll_call.call(cx);
        self.replicas.give_up_hopeless(cx);
        self.refounding.poll(cx, &self.replicas, &self.roll_call);
        self.keeper.review(cx);
        self.upgrade.finalize_when_due(cx, &mut self.changes);
        self.usage.report(cx, &mut self.changes, usage);
        // A group's voters can change without any change in the heartbeats.
        publish::update_topology(cx, &self.gossip);
    }

    /// Starts to act on a version of the metadata.
    fn adopt(&mut self, metadata: Arc<Metadata>) {
        let cx = &mut self.cx;
        let servers: Vec<_> = metadata.servers.keys().copied().collect();
        cx.groups.set_servers(&servers);
        let zones = metadata.servers.iter().filter_map(|(&id, s)| Some((id, s.zone.clone()?)));
        cx.groups.set_zones(zones.collect());
        let known = metadata.clone();
        cx.groups.set_removed_servers(move |server| known.has_removed(server));
        cx.messenger.set_metadata(metadata.clone());
        if cx.leads(METADATA_GROUP) {
            // An empty envelope's header tells each peer of the new version, sooner than the next
            // heartbeat would.
            servers.into_iter().filter(|&to| to != cx.me).for_each(|to| cx.messenger.greet(to));
        }
        let former = std::mem::replace(&mut cx.metadata, metadata.clone());
        cx.is_stale = true;
        let redeclared = metadata.collections.iter().filter(|(_, one)| one.has_later_fields);
        cx.partitions.set_declared_fields(trellis_replica::DeclaredFields {
            metadata_version: metadata.version,
            by_collection: redeclared
                .map(|(&id, one)| (id, one.point_schema.fields.clone()))
                .collect(),
            places: (metadata.collections.iter())
                .filter_map(|(&id, one)| Some((id, one.point_schema.places()?)))
                .collect(),
        });
        metadata.groups().for_each(|group| cx.follow_placement(group));
        introductions::follow_metadata(cx, &former);
        known_voters::forget_changed(cx, former.version, self.metadata_voter.passed());
        self.witnesses.require(cx);
        if metadata.has_removed(cx.me)
            && let Some(ending) = self.departure.handle_removal(cx)
        {
            self.ending.get_or_insert(ending);
        }
        self.routers.retain(cx, |id| metadata.collections.contains_key(id));
        self.replicas.retire_dropped(cx);
        self.changes.answer_decided(cx);
        self.lookups.handle_new_version(cx);
        self.balancer.continue_moves(cx, &mut self.changes);
    }

    /// Gives up every lease, and ends every request.
    fn close(&mut self) {
        let cx = &mut self.cx;
        if cx.metadata.has_removed(cx.me) && self.departure.has_begun() {
            tracing::warn!(
                "this server has been drained and removed from its cluster, and is stopping; \
                 empty its data directory to have it join again"
            );
        }
        self.summaries.give_back(cx);
        cx.groups.leave();
        self.routers.retain(cx, |_| false);
        self.changes.fail_overdue(cx, Moment::NEVER);
        self.lookups.fail_overdue(cx, Moment::NEVER);
        self.status_polls.fail_all(cx);
        self.early_writes.fail_all(cx);
    }
}
