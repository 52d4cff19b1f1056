//! Takes collections from generation to generation, as they grow and drift.
//!
//! The leader of the metadata asks every server how far it has got, and ends a layout version when
//! all have finished it. It keeps no state that its successor could not ask for again. If any fit
//! server or any partition does not answer, the collection stays at its layout version and goes on
//! serving. An ailing server is left behind, and catches up as one that was down does.

mod draft;
mod survey;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::ailing::{is_ailing, is_sidelined};
use trellis_cluster::memory::Room;
use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{METADATA_GROUP, MetadataCommand};
use trellis_graph::{Frame, SlotState};
use trellis_import::{Shape, Tolerance};
use trellis_replica::GrowthProgress;
use trellis_types::{CellId, CollectionId, LayoutVersion, Moment, PartitionId, Phase, ServerId};

use self::draft::{Draft, PlanAdditions, copies};
use self::survey::Survey;
use super::MemberContext;
use super::changes::MetadataChanges;
use super::collections::{Open, Routers};
use crate::job::JobResult;
use crate::wire::{GrowthMessage, GrowthReport, Message, RouterOffer};
use crate::{Channel, Lane};

/// How often servers are asked for their progress: the first while a generation is being made, and
/// the second otherwise.
const ASK_BUSY_EVERY: Duration = Duration::from_millis(200);
const ASK_IDLE_EVERY: Duration = Duration::from_secs(1);
/// How long an ailing server has for each step. Until it has taken one, calls through it may fail.
const AILING_PATIENCE: Duration = Duration::from_secs(1);
/// A collection that has had no write for this long counts as idle, and is then held to a tighter
/// tolerance.
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// A survey fetches the size of every cell, so the next one waits this long for each.
const REST_PER_CELL: Duration = Duration::from_micros(50);
/// A collection is emptying if within [`IDLE_AFTER`] it has lost one row in this many.
const ROWS_PER_LOSS: u64 = 32;

#[derive(Default)]
pub struct Grower {
    ask_at: Moment,
    /// When the collections that have only stand-ins are next weighed.
    weigh_at: Moment,
    reports: BTreeMap<ServerId, BTreeMap<CollectionId, GrowthReport>>,
    /// Each collection's count of writes, and when that last changed.
    writes: BTreeMap<CollectionId, (u64, Moment)>,
    /// The count of rows to which each collection last fell, and when.
    lows: BTreeMap<CollectionId, (u64, Moment)>,
    /// Each collection's layout version, and when this leader first saw it.
    versions: BTreeMap<CollectionId, (LayoutVersion, Moment)>,
    /// When each collection may next be surveyed.
    survey_at: BTreeMap<CollectionId, Moment>,
    /// The generation that is being prepared. There is one at a time, because each holds a sample
    /// in memory.
    draft: Option<Draft>,
    is_sampling: bool,
}

/// The results of this module's jobs.
pub enum Done {
    /// The answer for a server that asked for a sample.
    Sampled(ServerId, GrowthMessage),
    /// The survey, if it shows that the collection has drifted.
    Judged(CollectionId, LayoutVersion, Option<Box<Survey>>),
    Revised(CollectionId, LayoutVersion, Option<PlanAdditions>),
}

/// The side of the metadata's leader.
impl Grower {
    pub fn tick(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges) {
        self.let_unframed_grow(cx);
        propose_late_frames(cx, changes);
        if !cx.leads(METADATA_GROUP) || cx.config.growth.is_none() {
            self.reports.clear();
            self.versions.clear();
            self.draft = None;
            return;
        }
        self.writes.retain(|id, _| cx.metadata.collections.contains_key(id));
        self.versions.retain(|id, _| cx.metadata.collections.contains_key(id));
        self.lows.retain(|id, _| cx.metadata.collections.contains_key(id));
        self.survey_at.retain(|id, _| cx.metadata.collections.contains_key(id));
        let (metadata, mut is_busy) = (cx.metadata.clone(), false);
        let room = OnceCell::new();
        let mut collections = Vec::from_iter(metadata.visible_collections());
        collections.sort_by_key(|(id, _)| self.survey_at.get(id));
        for (id, collection) in collections {
            let Some(version) = collection.layout.as_ref().map(|l| l.version) else { continue };
            is_busy |= !version.is_stable() || coming_frame(cx, id).is_some();
            let tolerance = if self.is_idle(cx, id) { Tolerance::IDLE } else { Tolerance::BUSY };
            let known = self.versions.get(&id).filter(|(known, _)| *known == version);
            let since = known.map_or(cx.now, |&(_, since)| since);
            self.versions.insert(id, (version, since));
            let Some(progress) = self.all_progress(cx, id, since) else { continue };
            if !version.is_stable() {
                changes.propose_unasked(cx, MetadataCommand::Advance(id, version));
            } else if let (None, Some(open)) = (&self.draft, cx.collections.get(&id)) {
                if let Some(frame) = open.layout.coming_frame() {
                    let (layout, frame) = (open.layout.clone(), frame.clone());
                    self.draft = Some(Draft::of_frame(cx, &layout, frame));
                    self.survey_at.insert(id, cx.now);
                    continue;
                }
                let rows = progress.iter().map(|progress| progress.rows).sum();
                let is_rested = self.survey_at.get(&id).is_none_or(|&at| cx.now >= at);
                let room = || room.get_or_init(|| Room::of(&cx.metadata, cx));
                let survey = is_rested
                    .then(|| Survey::begin(cx, open, &progress, room(), tolerance))
                    .flatten();
                // A plan that is made shortly before the deletes end keeps cells that they go on to
                // empty, and the deletes that are left are too few to bring another plan.
                let must_wait =
                    self.is_emptying(cx.now, id, rows) && has_spare_cells(cx, open, rows);
                if let Some(survey) = survey.filter(|_| !must_wait) {
                    self.draft = Some(Draft::new(cx.now, &open.layout, survey));
                    let rest = ASK_IDLE_EVERY + REST_PER_CELL * open.cells.len() as u32;
                    self.survey_at.insert(id, cx.now + rest);
                }
            }
        }
        self.advance_draft(cx);
        let offer = self.draft.as_ref().and_then(Draft::offer);
        let awaited = offer.map(|(offer, since)| {
            self.awaited(cx, offer.collection, (|at| at == offer.from, since))
        });
        if let (Some((offer, _)), Some(awaited), Some(draft)) = (offer, awaited, &mut self.draft) {
            let report = |server| self.reports.get(&server)?.get(&offer.collection);
            if awaited.iter().copied().filter_map(report).any(|report| report.is_loading) {
                draft.note_progress(cx.now);
            }
            let has_it =
                |server| report(server).is_some_and(|it| it.latest_router == Some(offer.router));
            let holders = || cx.liveness.heartbeats().filter(|&(server, _)| has_it(server)).count();
            // Upserts wait for a late frame, so its router makes do with the servers that they would.
            let is_urgent = coming_frame(cx, offer.collection).is_some();
            let least_copies = if is_urgent { copies(cx) / 2 + 1 } else { copies(cx) };
            if awaited.into_iter().all(has_it)
                && holders() >= least_copies
                && let Some(command) = draft.proposal(cx)
            {
                changes.propose_unasked(cx, command);
            }
        }
        if cx.now >= self.ask_at {
            let (is_busy, offer) = (is_busy || offer.is_some(), offer.map(|(offer, _)| offer));
            self.ask_at = cx.now + if is_busy { ASK_BUSY_EVERY } else { ASK_IDLE_EVERY };
            for server in cx.liveness.live_servers() {
                cx.send(server, Message::Growth(GrowthMessage::Ask { offer }));
            }
        }
    }

    fn advance_draft(&mut self, cx: &mut MemberContext) {
        self.draft.take_if(|draft| draft.is_stale(cx));
        if let Some((leader, question)) = self.draft.as_mut().and_then(|draft| draft.advance(cx)) {
            cx.send(leader, Message::Growth(question));
        }
    }

    /// Whether a collection has had no write for [`IDLE_AFTER`]. It is not idle until every
    /// partition's leader has reported its count of writes.
    fn is_idle(&mut self, cx: &MemberContext, id: CollectionId) -> bool {
        let reports = cx.liveness.heartbeats().filter_map(|(server, _)| self.report_of(server, id));
        let led: BTreeMap<_, _> = reports.flat_map(|r| &r.led).map(|(p, led)| (p, led)).collect();
        let add = |sum: u64, partition| Some(sum.saturating_add(led.get(partition)?.writes_ever));
        let writes =
            cx.collections.get(&id).and_then(|o| o.layout.partitions.iter().try_fold(0, add));
        let Some(writes) = writes else { return false };
        let (last_writes, since) = self.writes.entry(id).or_insert((writes, cx.now));
        if std::mem::replace(last_writes, writes) != writes {
            *since = cx.now;
        }
        cx.now - *since >= IDLE_AFTER
    }

    /// Whether a collection is losing rows fast. One that this leader has only just seen may be.
    /// Only a new low counts, so that rows which come and go do not put a plan off for ever.
    fn is_emptying(&mut self, now: Moment, id: CollectionId, rows: u64) -> bool {
        let (low, since) = self.lows.entry(id).or_insert((rows, now));
        if rows < *low - *low / ROWS_PER_LOSS {
            (*low, *since) = (rows, now);
        } else if rows / 2 > *low {
            *low = rows;
        }
        now - *since < IDLE_AFTER
    }

    /// Every partition's progress, provided that all partitions have finished the present layout
    /// version, which began at `since`, and the awaited servers have reached it.
    fn all_progress(
        &self,
        cx: &MemberContext,
        id: CollectionId,
        since: Moment,
    ) -> Option<Vec<&GrowthProgress>> {
        let layout = cx.metadata.collections.get(&id)?.layout.as_ref()?;
        let report = |server| self.report_of(server, id).filter(|r| r.version == layout.version);
        let awaited =
            self.awaited(cx, id, (|at: LayoutVersion| at.next() == layout.version, since));
        if !awaited.into_iter().chain([cx.me]).all(|server| report(server).is_some()) {
            return None;
        }
        // Upserts wait for a late frame. All that is left to reassign is stand-ins, which no search
        // looks for in their homes, and the frame's generation will place them.
        if layout.version.phase == Phase::Reassigning && coming_frame(cx, id).is_some() {
            return Some(Vec::new());
        }
        let mut finished = BTreeMap::new();
        for report in cx.liveness.heartbeats().filter_map(|(server, _)| report(server)) {
            let done = report.led.iter().filter(|(_, led)| led.finished == Some(layout.version));
            finished.extend(done.map(|(partition, progress)| (partition, progress)));
        }
        if layout.version.phase == Phase::Preparing {
            // Partitions have no work in this phase. It ends once all of them are being served,
            // since searches are about to need the new ones.
            let is_served = |&partition: &PartitionId| {
                let is_ready = |&s: &ServerId| {
                    !cx.liveness.is_up(s)
                        || is_sidelined(cx, s, partition)
                        || cx.serves(s, partition)
                };
                cx.has_leader(partition)
                    && cx.servers_serving(partition).next().is_some()
                    && cx.metadata.placement(partition).iter().all(is_ready)
            };
            return layout.partitions.iter().all(is_served).then(Vec::new);
        }
        layout.partitions.iter().map(|partition| finished.get(partition).copied()).collect()
    }

    /// The servers that must take a step which was asked of them at `since`. An ailing one has
    /// a short while, unless it has already been left behind.
    fn awaited(
        &self,
        cx: &MemberContext,
        id: CollectionId,
        (is_just_before, since): (impl Fn(LayoutVersion) -> bool, Moment),
    ) -> Vec<ServerId> {
        let keeps_up = |server| {
            cx.now < since + AILING_PATIENCE
                && cx.disk_hung_for(server).is_none()
                && self.report_of(server, id).is_none_or(|report| is_just_before(report.version))
        };
        let mut servers = cx.liveness.live_servers();
        servers.retain(|&server| !is_ailing(cx, server) || keeps_up(server));
        servers
    }

    fn report_of(&self, server: ServerId, id: CollectionId) -> Option<&GrowthReport> {
        self.reports.get(&server)?.get(&id)
    }
}

/// Any server's side.
impl Grower {
    /// A partition that keeps the choice of a frame reports no progress, and so cannot grow. It gives
    /// the choice up at the size at which any other collection would spread.
    fn let_unframed_grow(&mut self, cx: &mut MemberContext) {
        if cx.now < self.weigh_at {
            return;
        }
        self.weigh_at = cx.now + ASK_BUSY_EVERY;
        let room = OnceCell::new();
        for (partition, rows) in Vec::from_iter(cx.partitions.unframed()) {
            let room = || room.get_or_init(|| Room::of(&cx.metadata, cx));
            if survey::is_large(cx, rows, || survey::share_of_a_server(cx, room(), &[partition])) {
                cx.partitions.give_up_frame(partition);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        cx: &mut MemberContext,
        routers: &mut Routers,
        from: ServerId,
        message: GrowthMessage,
    ) {
        match message {
            GrowthMessage::Ask { offer } => {
                if let Some(RouterOffer { collection: id, from: version, router, difference }) =
                    offer
                    && cx.collections.get(&id).is_some_and(|open| open.layout.version == version)
                {
                    routers.router(cx, id, router, Some(difference), Some(from));
                }
                cx.send(from, Message::Growth(GrowthMessage::Reports(reports(cx, routers))));
            }
            GrowthMessage::Reports(reports) => _ = self.reports.insert(from, reports),
            GrowthMessage::WantSample { partition, one_in } => {
                self.sample(cx, from, partition, one_in)
            }
            GrowthMessage::Sample { partition, one_in, points, frame } => {
                self.add_to_survey(cx, |survey| survey.add_sample(partition, one_in, points, frame))
            }
            GrowthMessage::WantSizes(partition) => {
                if let Some(sizes) = cell_sizes(cx, partition) {
                    cx.send(from, Message::Growth(GrowthMessage::Sizes(partition, sizes)));
                }
            }
            GrowthMessage::Sizes(partition, sizes) => {
                self.add_to_survey(cx, |survey| survey.add_sizes(partition, &sizes))
            }
        }
    }

    /// `add` returns whether it was given the answer that the survey was waiting for.
    fn add_to_survey(&mut self, cx: &mut MemberContext, add: impl FnOnce(&mut Survey) -> bool) {
        if let Some(draft) = &mut self.draft
            && draft.survey().is_some_and(add)
        {
            draft.note_progress(cx.now);
            self.advance_draft(cx);
        }
    }

    pub fn handle_done(&mut self, cx: &mut MemberContext, done: Done) {
        match done {
            Done::Sampled(asker, sample) => {
                self.is_sampling = false;
                cx.send_on(Channel::Bulk, asker, Message::Growth(sample));
            }
            Done::Judged(id, from, survey) => {
                if let Some(draft) = self.draft.take_if(|draft| draft.awaits_job(id, from)) {
                    self.draft = survey.map(|survey| draft.judged(cx.now, survey));
                    self.advance_draft(cx);
                }
            }
            Done::Revised(id, from, additions) => {
                if let Some(draft) = self.draft.take_if(|draft| draft.awaits_job(id, from)) {
                    self.draft = additions.and_then(|additions| draft.revised(cx, additions));
                }
            }
        }
    }

    /// Starts a job that samples a partition's points. They are decoded from their codes, which is
    /// accurate enough and needs no reads.
    fn sample(&mut self, cx: &mut MemberContext, asker: ServerId, of: PartitionId, one_in: u32) {
        let Some(index) = cx.partitions.index(of).filter(|_| !self.is_sampling) else { return };
        self.is_sampling = true;
        let graph = index.read().graph.clone();
        let frame = index.space().and_then(|space| space.frame()).cloned().unwrap_or_default();
        cx.spawn(Lane::Transfer, move || {
            let live = graph.addresses(SlotState::Linked).chain(graph.addresses(SlotState::Fresh));
            let chosen = live.step_by(one_in.max(1) as usize);
            let points = chosen.filter_map(|address| graph.point(address)).flatten().collect();
            let sample = GrowthMessage::Sample { partition: of, one_in, points, frame };
            JobResult::Growth(Done::Sampled(asker, sample))
        });
    }
}

/// Asks the metadata for the steps towards late frames that this server's write path is waiting for.
fn propose_late_frames(cx: &mut MemberContext, changes: &mut MetadataChanges) {
    for (id, next) in Vec::from_iter(cx.partitions.wanted_late_frames()) {
        if cx.metadata.collections.get(&id).is_some_and(|it| it.may_frame(&next)) {
            changes.propose_unasked(cx, MetadataCommand::FrameLate(id, next));
        }
    }
}

fn coming_frame(cx: &MemberContext, id: CollectionId) -> Option<&Frame> {
    cx.collections.get(&id)?.layout.coming_frame()
}

/// Whether a collection has more cells than an import of its rows would be given.
fn has_spare_cells(cx: &MemberContext, open: &Open, rows: u64) -> bool {
    let rows = rows * cx.config.growth.unwrap_or_default().magnification;
    open.layout.router.cells_in_use() > Shape::new(rows, cx.liveness.live_servers().len()).cells
}

fn cell_sizes(cx: &MemberContext, partition: PartitionId) -> Option<Vec<(CellId, u32)>> {
    let graph = &cx.partitions.index(partition)?.read().graph;
    let size = |cell| graph.slabs(cell).iter().map(|slab| slab.counts().live() as u32).sum();
    Some(graph.cells().into_iter().map(|cell| (cell, size(cell))).collect())
}

fn reports(cx: &MemberContext, routers: &Routers) -> BTreeMap<CollectionId, GrowthReport> {
    let progress = |&partition| Some((partition, cx.partitions.progress(partition)?));
    let reports = cx.collections.iter().map(|(&id, open)| {
        let led = open.layout.partitions.iter().filter_map(progress).collect();
        let version = open.layout.version;
        let (latest_router, is_loading) = (routers.latest_router(id), routers.is_loading(id));
        (id, GrowthReport { version, latest_router, is_loading, led })
    });
    reports.collect()
}
