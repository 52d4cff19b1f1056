//! One replica of a partition: its state, its [`Leader`] while it leads, and the work that every
//! replica does, such as fetches, audits and checkpoints.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use trellis_consensus::Groups;
use trellis_graph::DEFAULT_MAX_DEGREE;
use trellis_store::{ColumnCatchUp, Located, SharedIndex};
use trellis_types::format::Unreadable;
use trellis_types::{Address, Moment, PartitionId};

use crate::check::{Auditor, CheckRequest};
use crate::checkpoint::{Saver, Stored};
use crate::column_refill::ColumnRefill;
use crate::context::WriteContext;
use crate::fetch::Fetch;
use crate::job::{Asker, Lane, Product};
use crate::leader::{Custodian, Leader, Orphans, RevivalMessage};
use crate::long_vectors::LongVectorTracker;
use crate::memory_gauge::MemoryGauge;
use crate::message::{ItemResponse, ItemTicket};
use crate::salvage::Salvage;
use crate::state::{FrameWait, PartitionState, StateEvent};
use crate::unpacker::Unpacker;
use crate::{GrowthProgress, Output, ReplicaFigures, WriteLayout};

/// The most disk reads for gets that may be under way. Further fetches are turned away, and their
/// gateways retry.
const MAX_FETCHES: usize = 256;

pub(crate) struct Replica {
    pub state: PartitionState,
    pub leader: Option<Leader>,
    /// Present instead of `leader` while the replica leads its group, but no write is safe.
    pub custodian: Option<Custodian>,
    /// The leader has this while there is one.
    orphans: Orphans,
    pub saver: Saver,
    pub salvage: Option<Salvage>,
    memory_gauge: MemoryGauge,
    unpacker: Unpacker,
    pub long_vectors: LongVectorTracker,
    /// The writes that this replica has proposed and not seen applied, each with its log index.
    /// This outlives the leadership: if another entry is applied at a write's index, the write was
    /// not taken, and its gateway can be told so.
    in_doubt: BTreeMap<ItemTicket, u64>,
    /// The index of the latest entry that removed a vertex soon after an overwrite, or changed a payload, which alone make
    /// searches wait. It is cleared once the Raft group has been asked to announce when that entry settles.
    last_awaited: Option<u64>,
    fetches: usize,
    auditor: Auditor,
    /// The number of the build of columns that is under way.
    column_build: Option<u64>,
    /// Its columns, once it has read the payloads.
    built_columns: Option<ColumnCatchUp>,
    /// Whether the columns may be for other fields than the layout's.
    are_fields_new: bool,
    column_refill: ColumnRefill,
    /// How often the partition's group has been revived.
    revivals: u32,
    /// When the latest turn began.
    turn_at: Moment,
}

impl Replica {
    pub fn new(
        cx: &mut WriteContext,
        partition: PartitionId,
        layout: Arc<WriteLayout>,
        applied: u64,
        stored: Stored,
    ) -> Self {
        let Stored { mut index, directory, protocol } = stored;
        index.last_removal = applied;
        index.revoked = protocol.reclaim.revoked_edges();
        index.misplaced = protocol.revivals.misplaced.clone();
        for (&address, &revision) in &protocol.doubted {
            index.set_doubted(address, Some(revision));
        }
        let index = Arc::new(SharedIndex::new(index).behind(cx.gate.clone()));
        for (&id, &mark) in &protocol.provisional {
            index.set_provisional(id, Some(mark));
        }
        for (&id, intent) in &protocol.intents {
            index.directory_writes.begin(id, intent.old.map(|old| old.address));
        }
        index.directory_writes.set_last_version(protocol.last_version);
        let events = Vec::new();
        let mut state = PartitionState {
            partition,
            layout,
            index,
            directory,
            protocol,
            applied,
            events,
            prepared: None,
        };
        state.set_frame(state.protocol.frame.clone());
        state.index.write().generation = state.layout_version().generation;
        state.index.note_amendment(state.applied, None);
        state.index.set_applied(state.log_position().index);
        state.index.forwarding_pointers.start_without(state.pointers_left());
        let saver = Saver::new(cx.number(), &state);
        Self {
            long_vectors: LongVectorTracker::new(&state),
            orphans: Orphans::new(&state, cx.now),
            state,
            leader: None,
            custodian: None,
            saver,
            salvage: None,
            memory_gauge: MemoryGauge::default(),
            unpacker: Unpacker::default(),
            in_doubt: BTreeMap::new(),
            last_awaited: None,
            fetches: 0,
            auditor: Auditor::default(),
            column_build: None,
            built_columns: None,
            are_fields_new: true,
            column_refill: ColumnRefill::default(),
            revivals: 0,
            turn_at: cx.now,
        }
    }

    pub fn apply(
        &mut self,
        cx: &mut WriteContext,
        index: u64,
        entry: &[u8],
    ) -> Result<(), Unreadable> {
        self.note_turn(cx.now);
        let deletes = self.state.protocol.totals.deletes;
        self.state.apply(index, entry)?;
        self.set_revivals(self.revivals);
        let has_superseded = self.state.protocol.totals.deletes > deletes
            && !self.state.index.forwarding_pointers.is_empty();
        if has_superseded || self.state.index.last_amendment() == Some(index) {
            self.last_awaited = Some(index);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_applied(cx, &self.state);
        }
        self.auditor.handle_applied(cx, &self.state);
        let leads = self.leader.is_some() || self.custodian.is_some();
        for event in &self.state.events {
            match *event {
                StateEvent::Compared { with, revivals } if leads => {
                    let position = self.state.position_with(with);
                    let answer = RevivalMessage::Compared { revivals, position };
                    answer.send(cx, self.state.partition, with);
                }
                StateEvent::Intended { ticket, .. } | StateEvent::Buried { ticket, .. } => {
                    cx.writes_seen += 1;
                    self.in_doubt.remove(&ticket);
                }
                StateEvent::Reanchored(slab) => self.long_vectors.handle_reanchored(slab),
                StateEvent::Inserted(vertex) => {
                    self.long_vectors.handle_inserted(&self.state, vertex)
                }
                _ => {}
            }
        }
        self.state.events.clear();
        self.long_vectors.handle_applied(cx, &self.state);
        if self.custodian.take_if(|custodian| custodian.handle_applied(&self.state)).is_some() {
            self.appoint_leader(cx);
        }
        self.hand_back(cx, ..=index);
        Ok(())
    }

    /// Answers `NotTaken` for the writes in doubt that were proposed at the indexes `lost`, which
    /// other entries have filled.
    pub fn hand_back(&mut self, cx: &mut WriteContext, lost: impl RangeBounds<u64>) {
        for (ticket, _) in self.in_doubt.extract_if(.., |_, proposed| lost.contains(proposed)) {
            cx.respond(ticket, ItemResponse::NotTaken);
        }
    }

    pub fn set_revivals(&mut self, revivals: u32) {
        self.revivals = revivals;
        self.state.index.set_withheld(self.state.may_contradict_gets(revivals));
    }

    /// Begins to lead a group that has been revived so many times.
    pub fn lead(&mut self, cx: &mut WriteContext, revivals: u32) {
        self.step_down(cx);
        match Custodian::is_needed(&self.state, revivals) {
            true => self.custodian = Some(Custodian::new(cx, revivals)),
            false => self.appoint_leader(cx),
        }
        self.state.index.set_leads(true);
        cx.has_summary_news = true;
    }

    fn appoint_leader(&mut self, cx: &mut WriteContext) {
        self.leader = Some(Leader::new(cx, &self.state, std::mem::take(&mut self.orphans)));
    }

    pub fn step_down(&mut self, cx: &mut WriteContext) {
        self.state.index.set_leads(false);
        if let Some(custodian) = self.custodian.take() {
            custodian.abdicate(cx);
        }
        if let Some(leader) = self.leader.take() {
            self.orphans = leader.abdicate(cx);
        }
    }

    /// Handles a message from another partition's leader. Returns `false` unless this replica leads.
    pub fn handle_revival(
        &mut self,
        cx: &mut WriteContext,
        from: PartitionId,
        message: RevivalMessage,
    ) -> bool {
        if let Some(leader) =
            self.leader.take_if(|_| matches!(message, RevivalMessage::WantRecords(_)))
        {
            self.orphans = leader.abdicate(cx);
            self.custodian = Some(Custodian::new(cx, self.state.protocol.revivals.harmless));
        }
        match (&mut self.leader, &mut self.custodian, message) {
            (Some(leader), _, RevivalMessage::Compare { revivals }) => {
                leader.handle_compare(from, revivals)
            }
            (_, Some(custodian), message) => {
                custodian.handle_message(cx, &self.state, from, message)
            }
            (leader, None, _) => return leader.is_some(),
        }
        true
    }

    pub fn poll(&mut self, cx: &mut WriteContext, groups: &mut Groups) {
        self.note_turn(cx.now);
        self.saver.poll(cx, &self.state);
        self.memory_gauge.poll(cx, &self.state);
        self.unpacker.poll(cx, &self.state);
        self.state.directory.tend_copy(cx, self.state.partition);
        self.catch_up_columns(cx);
        self.follow_fields(cx);
        self.salvage.take_if(|salvage| salvage.poll(cx, &mut self.state, &mut self.saver));
        self.long_vectors.poll(cx, &self.state);
        // A search at any replica may be waiting for such an entry to settle. It cannot rely on asking
        // the leader, which may be slow or changing, so every replica is told at once.
        // The same goes for a held entry, whose hold is timed from then.
        if let Some(index) = self.last_awaited.take().max(self.long_vectors.unsettled()) {
            groups.announce_once_settled(self.state.partition, index);
        }
        self.custodian.iter_mut().for_each(|custodian| custodian.poll(cx, groups, &self.state));
        let Some(leader) = &mut self.leader else { return };
        let released_to = self.long_vectors.released_to();
        if let Some((index, tickets)) = leader.poll(cx, groups, &self.state, released_to) {
            self.in_doubt.extend(tickets.into_iter().map(|ticket| (ticket, index)));
        }
    }

    /// Has columns built for the layout's fields. Searches read payloads meanwhile, where they must.
    fn follow_fields(&mut self, cx: &mut WriteContext) {
        let PartitionState { partition, index, layout, .. } = &self.state;
        if self.column_build.is_none()
            && (std::mem::take(&mut self.are_fields_new)
                && !index.read().columns.are_for(&layout.fields)
                || self.column_refill.make_ready(cx, &self.state))
        {
            let (number, build) = (cx.number(), index.write().begin_columns(&layout.fields));
            cx.gate.open();
            self.column_build = Some(number);
            cx.spawn(*partition, Lane::Slow, move || Product::Columns(number, build.run()));
        }
    }

    /// Gives built columns a slice of the changes that they missed, and installs them once they have all.
    fn catch_up_columns(&mut self, cx: &mut WriteContext) {
        if self.built_columns.is_none() {
            return;
        }
        let index = &self.state.index;
        match self.built_columns.take_if(|built| built.run_slice(index)) {
            Some(built) => {
                self.column_build = None;
                let _former = index.write().install_columns(built.columns);
            }
            None => cx.resume_soon(),
        }
        cx.gate.open();
    }

    /// Answers a gateway that asks for the vector that it has located.
    pub fn handle_fetch(&mut self, cx: &mut WriteContext, wanted: Fetch, at: Address) {
        match wanted.locate(&self.state.index.read(), at) {
            Some(record @ Located::Memory(_)) => wanted.answer(cx, record.read_whole().ok()),
            Some(Located::Disk(record))
                if let Some(cached) = cx.cache.as_ref().and_then(|it| it.get_whole(&record)) =>
            {
                wanted.answer(cx, Some(cached))
            }
            Some(Located::Disk(record)) if self.fetches < MAX_FETCHES => {
                self.fetches += 1;
                let read = move || Product::Record(wanted, record.read_whole());
                cx.read(self.state.partition, read);
            }
            Some(Located::Disk(_)) => wanted.decline(cx),
            None => wanted.answer(cx, None),
        }
    }

    /// Does this replica's part in a `check`.
    pub fn handle_check(&mut self, cx: &mut WriteContext, asker: Asker, request: CheckRequest) {
        self.auditor.handle_request(cx, &self.state, self.leader.as_mut(), asker, request);
    }

    pub fn handle_done(&mut self, cx: &mut WriteContext, product: Product) {
        let partition = self.state.partition;
        match product {
            Product::ForLeader(epoch, event) => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.epoch == epoch) {
                    leader.handle(cx, &self.state, event);
                }
            }
            Product::Record(wanted, record) => {
                self.fetches = self.fetches.saturating_sub(1);
                match record {
                    Ok(record) => wanted.answer(cx, Some(record)),
                    Err(error) => {
                        wanted.report_damage(cx, &self.state);
                        cx.output(Output::Damaged { partition, error });
                    }
                }
            }
            Product::Audited(asker, response) => {
                self.auditor.handle_audited(cx, &self.state, asker, response)
            }
            Product::Surveyed(number, survey) => {
                if let Some(salvage) = &mut self.salvage {
                    salvage.handle_surveyed(number, survey);
                }
            }
            Product::Columns(number, columns) => {
                if self.column_build == Some(number) {
                    self.built_columns = Some(ColumnCatchUp::new(columns));
                    self.catch_up_columns(cx);
                }
            }
            Product::Visited(..) | Product::Reported(..) | Product::Several(_) => {
                unreachable!("it is for no one replica")
            }
            Product::Message(to, message) => cx.send(to, message),
            Product::Holdings(job, holdings) => {
                if let Some(custodian) = &mut self.custodian {
                    custodian.handle_read(cx, &self.state, job, holdings);
                }
            }
            Product::Damaged(error) => cx.output(Output::Damaged { partition, error }),
            Product::Nothing => {}
        }
    }

    pub fn set_layout(&mut self, layout: Arc<WriteLayout>) {
        self.state.layout = layout;
        self.are_fields_new = true;
        if let Some(leader) = &mut self.leader {
            leader.handle_layout(&self.state);
        }
    }

    pub fn unframed_rows(&self) -> Option<u64> {
        (self.leader.is_some() && self.state.protocol.frame_wait == FrameWait::ForVectors)
            .then(|| self.state.index.read().graph.counts().live() as u64)
    }

    pub fn progress(&self) -> Option<GrowthProgress> {
        // With no report no generation is planned, whose partitions would not know to wait for the frame.
        let holds_choice = self.state.protocol.frame_wait == FrameWait::ForVectors
            || self.state.must_open_late_frame();
        let leader = self.leader.as_ref().filter(|_| !holds_choice)?;
        let finished = leader.finished_version(&self.state);
        let rows = self.state.index.read().graph.counts().live() as u64;
        let protocol = &self.state.protocol;
        let (writes, writes_ever) = (protocol.writes_in_generation, protocol.totals.writes);
        Some(GrowthProgress { finished, writes, writes_ever, rows })
    }

    pub fn figures(&self) -> ReplicaFigures {
        let PartitionState { index, directory, protocol, .. } = &self.state;
        let index = index.read();
        let counts = index.graph.counts();
        let offered_vertices = protocol.offers.len() / DEFAULT_MAX_DEGREE;
        ReplicaFigures {
            live: counts.live() as u64,
            unlinked: (counts.fresh + protocol.under_linked.len()) as u64,
            outbox_messages: (protocol.mailboxes.backlog() + offered_vertices) as u64,
            tombstones: counts.tombstones as u64,
            reassignments: protocol.totals.reassignments,
            is_sealed: self.state.is_sealed(),
            ids: None,
            field_counts: Vec::new(),
            memory_bytes: (self.memory_gauge.bytes(&index)
                + directory.memory_bytes()
                + protocol.graves.memory_bytes()
                + protocol.fills.memory_bytes()) as u64,
        }
    }

    /// Dates the forwarding pointers of earlier turns, when a new turn begins. A turn may stall
    /// long after it read the clock, so its own time could make them expire too soon.
    fn note_turn(&mut self, now: Moment) {
        if std::mem::replace(&mut self.turn_at, now) < now {
            self.state.index.forwarding_pointers.date(now);
        }
    }
}
