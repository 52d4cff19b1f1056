//! Takes collections from generation to generation, as they grow and drift.
//!
//! The leader of the metadata asks every server how far it has got, and ends a stage when all have
//! finished it. It keeps nothing that its successor could not ask for again. While a server that is
//! up, or any partition, does not answer, the collection stays as it is and goes on serving.

mod draft;

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::planner::Health;
use trellis_cluster::{Command, METADATA_GROUP};
use trellis_import::Tolerance;
use trellis_replica::Progress;
use trellis_types::{CollectionId, Moment, PartitionId, Phase, ServerId};

use self::draft::Draft;
use super::Member;
use crate::Channel;
use crate::wire::{GrowthMessage, GrowthReport, Message};

/// How often servers are asked while a generation is being made, and otherwise.
const ASK_BUSY_EVERY: Duration = Duration::from_millis(200);
const ASK_IDLE_EVERY: Duration = Duration::from_secs(1);
/// A collection that has had no write for this long is taken to be loaded.
const IDLE_AFTER: Duration = Duration::from_secs(3);

/// Moves cost what upserts do, and can wait. An idle server makes them as fast as they are wired,
/// but one that is fully taken up by clients' searches goes this many times slower.
const SLOWEST_MOVES: f32 = 300.0;

#[derive(Default)]
pub struct Grower {
    ask_at: Moment,
    reports: BTreeMap<ServerId, BTreeMap<CollectionId, GrowthReport>>,
    /// Each collection's count of writes, and since when it has stood there.
    writes: BTreeMap<CollectionId, (u64, Moment)>,
    /// One at a time, because each holds a sample in memory.
    draft: Option<Draft>,
    is_sampling: bool,
}

/// The side of the metadata's leader.
impl Member {
    pub(super) fn tend_growth(&mut self) {
        let is_leader = self.cx.leads(METADATA_GROUP);
        if !is_leader || self.cx.config.growth.is_none() {
            self.grower.reports.clear();
            self.grower.draft = None;
            return;
        }
        self.grower.writes.retain(|id, _| self.cx.metadata.collections.contains_key(id));
        let mut is_busy = false;
        for (id, collection) in self.cx.metadata.clone().visible_collections() {
            let Some(stage) = collection.layout.as_ref().map(|layout| layout.stage) else {
                continue;
            };
            is_busy |= !stage.is_settled();
            let tolerance = if self.is_idle(id) { Tolerance::IDLE } else { Tolerance::BUSY };
            match self.progress_of_all(id) {
                Some(_) if !stage.is_settled() => {
                    self.changes.propose_unasked(&mut self.cx, Command::Advance(id, stage))
                }
                Some(progress) if self.grower.draft.is_none() => {
                    self.grower.draft = self.consider(id, &progress, tolerance);
                }
                _ => {}
            }
        }
        self.tend_draft();
        if self.cx.now >= self.grower.ask_at {
            let is_busy = is_busy || self.grower.draft.is_some();
            self.grower.ask_at =
                self.cx.now + if is_busy { ASK_BUSY_EVERY } else { ASK_IDLE_EVERY };
            for server in self.cx.roster.live_servers() {
                self.send_growth(server, GrowthMessage::Ask { offer: self.offer() });
            }
        }
    }

    fn is_idle(&mut self, id: CollectionId) -> bool {
        let Some(writes) = self.writes_ever(id) else { return false };
        let (last_writes, since) = self.grower.writes.entry(id).or_insert((writes, self.cx.now));
        if std::mem::replace(last_writes, writes) != writes {
            *since = self.cx.now;
        }
        self.cx.now - *since >= IDLE_AFTER
    }

    /// How many writes clients have made to a collection, if every partition's leader has reported.
    fn writes_ever(&self, id: CollectionId) -> Option<u64> {
        let reports =
            self.cx.roster.live_servers().into_iter().filter_map(|s| self.report_of(s, id));
        let led: BTreeMap<_, _> = reports.flat_map(|r| &r.led).map(|(p, led)| (p, led)).collect();
        let add = |sum: u64, partition| Some(sum.saturating_add(led.get(partition)?.writes_ever));
        self.collections.open().get(&id)?.layout.partitions.iter().try_fold(0, add)
    }

    /// Every partition's progress, if all have finished the stage and all live servers are at it.
    fn progress_of_all(&self, id: CollectionId) -> Option<Vec<&Progress>> {
        let layout = self.cx.metadata.collections.get(&id)?.layout.as_ref()?;
        let mut finished = BTreeMap::new();
        for server in self.cx.roster.live_servers().into_iter().chain([self.cx.me]) {
            let report =
                self.report_of(server, id).filter(|report| report.stage == layout.stage)?;
            let done =
                report.led.iter().filter(|(_, progress)| progress.finished == Some(layout.stage));
            finished.extend(done.map(|(partition, progress)| (partition, progress)));
        }
        if layout.stage.phase == Phase::Posted {
            // Partitions have nothing to do yet, but searches are about to need the new ones.
            let is_served = |&partition: &PartitionId| {
                let mut servers = self.cx.metadata.placement(partition).iter();
                self.cx.has_leader(partition)
                    && servers.all(|&s| !self.cx.roster.is_up(s) || self.cx.serves(s, partition))
            };
            return layout.partitions.iter().all(is_served).then(Vec::new);
        }
        layout.partitions.iter().map(|partition| finished.get(partition).copied()).collect()
    }

    fn report_of(&self, server: ServerId, id: CollectionId) -> Option<&GrowthReport> {
        self.grower.reports.get(&server)?.get(&id)
    }
}

/// Any server's side.
impl Member {
    pub(super) fn pace_moves(&mut self, search_load: f32) {
        let most = self.cx.config.growth.unwrap_or_default().moves_per_s;
        let slowness = 1.0 + SLOWEST_MOVES * search_load.clamp(0.0, 1.0);
        self.cx.partitions.pace_moves((most as f32 / slowness) as u32);
    }

    pub(super) fn handle_growth_message(&mut self, from: ServerId, message: GrowthMessage) {
        match message {
            GrowthMessage::Ask { offer } => {
                if let Some((id, stage, router)) = offer
                    && self
                        .collections
                        .open()
                        .get(&id)
                        .is_some_and(|open| open.layout.stage == stage)
                {
                    self.collections.router(&mut self.cx, id, router, Some(from));
                }
                self.send_growth(from, GrowthMessage::Reports(self.growth_reports()));
            }
            GrowthMessage::Reports(reports) => {
                self.grower.reports.insert(from, reports);
            }
            GrowthMessage::WantSample { partition, one_in } => self.sample(from, partition, one_in),
            GrowthMessage::Sample { partition, one_in, points } => {
                self.handle_sample(partition, one_in, points)
            }
        }
    }

    fn growth_reports(&self) -> BTreeMap<CollectionId, GrowthReport> {
        let progress = |&partition| Some((partition, self.cx.partitions.progress(partition)?));
        let reports = self.collections.open().iter().map(|(&id, open)| {
            let led = open.layout.partitions.iter().filter_map(progress).collect();
            let latest_router = self.collections.latest_router(id);
            (id, GrowthReport { stage: open.layout.stage, latest_router, led })
        });
        reports.collect()
    }

    fn send_growth(&mut self, to: ServerId, message: GrowthMessage) {
        if to == self.cx.me {
            self.handle_growth_message(to, message);
        } else if matches!(message, GrowthMessage::Sample { .. }) {
            self.cx.post.send(to, Channel::Bulk, &Message::Growth(message));
        } else {
            self.cx.send(to, Message::Growth(message));
        }
    }
}
