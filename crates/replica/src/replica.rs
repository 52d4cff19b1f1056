//! One replica: a partition's state, the leader's duties while it leads, and what it does regardless.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use trellis_consensus::Groups;
use trellis_graph::DEFAULT_MAX_DEGREE;
use trellis_store::{Located, Record, SharedIndex};
use trellis_types::format::Unreadable;
use trellis_types::{Moment, PartitionId};

use crate::check::{Answer, Finding, Question};
use crate::checkpoint::{Saver, Stored};
use crate::context::Context;
use crate::job::{Asker, Audit, Product, Wanted, Work};
use crate::leader::Leader;
use crate::long_vectors::LongVectorTracker;
use crate::message::{Note, Ticket, Verdict};
use crate::state::{Event, Listing, State};
use crate::{Figures, Layout, Output, Progress};

/// Beyond this many reads for gets, more are turned away to be tried again.
const MAX_FETCHES: usize = 256;

pub(crate) struct Replica {
    pub state: State,
    pub leader: Option<Leader>,
    pub saver: Saver,
    pub long_vectors: Option<LongVectorTracker>,
    /// The writes that this replica has proposed and not seen applied, with their log index. It
    /// outlives leadership: when another entry is applied in a write's place, it was not taken.
    in_doubt: BTreeMap<Ticket, u64>,
    /// The index of the latest entry that dropped a vertex, until its Raft group has been told.
    last_drop: Option<u64>,
    fetches: usize,
    auditing: bool,
    /// When the latest turn began.
    turn_at: Moment,
}

impl Replica {
    pub fn new(
        cx: &mut Context,
        partition: PartitionId,
        layout: Arc<Layout>,
        applied: u64,
        stored: Stored,
    ) -> Self {
        let Stored { mut index, directory, ledger } = stored;
        index.last_drop = applied;
        let index = Arc::new(SharedIndex::new(index).behind(cx.gate.clone()));
        for (&id, &mark) in &ledger.provisional {
            index.set_provisional(id, Some(mark));
        }
        let state =
            State { partition, layout, index, directory, ledger, applied, events: Vec::new() };
        state.index.write().generation = state.stage().generation;
        let saver = Saver::new(cx.number(), &state);
        Self {
            long_vectors: LongVectorTracker::new(&state),
            state,
            leader: None,
            saver,
            in_doubt: BTreeMap::new(),
            last_drop: None,
            fetches: 0,
            auditing: false,
            turn_at: cx.now,
        }
    }

    pub fn apply(&mut self, cx: &mut Context, index: u64, entry: &[u8]) -> Result<(), Unreadable> {
        self.note_turn(cx.now);
        let deletes = self.state.ledger.totals.deletes;
        self.state.apply(index, entry)?;
        if self.state.ledger.totals.deletes > deletes {
            self.last_drop = Some(index);
        }
        let events = std::mem::take(&mut self.state.events);
        if let Some(leader) = &mut self.leader {
            leader.handle_applied(cx, &self.state, &events);
        }
        for event in events {
            match (event, &mut self.long_vectors) {
                (Event::Intended { ticket, .. }, _) => _ = self.in_doubt.remove(&ticket),
                (Event::Inserted(vertex), Some(long)) => long.handle_inserted(&self.state, vertex),
                _ => {}
            }
        }
        self.hand_back(cx, ..=index);
        Ok(())
    }

    /// Hands back the writes in doubt that were proposed at these indexes, which other entries have.
    pub fn hand_back(&mut self, cx: &mut Context, taken: impl RangeBounds<u64>) {
        for (ticket, _) in self.in_doubt.extract_if(.., |_, proposed| taken.contains(proposed)) {
            cx.verdict(ticket, Verdict::NotTaken);
        }
    }

    pub fn step_down(&mut self, cx: &mut Context) {
        if let Some(leader) = self.leader.take() {
            self.state.index.set_leads(false);
            leader.abdicate(cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, groups: &mut Groups) {
        self.note_turn(cx.now);
        self.saver.poll(cx, &self.state);
        self.long_vectors.iter_mut().for_each(|long| long.poll(cx, &self.state));
        // Searches wait for a drop to settle, and cannot ask a leader that is slow or moving away.
        if let Some(index) = self.last_drop.take() {
            groups.announce_once_settled(self.state.partition, index);
        }
        let Some(leader) = &mut self.leader else { return };
        if let Some((index, tickets)) = leader.poll(cx, groups, &self.state) {
            self.in_doubt.extend(tickets.into_iter().map(|ticket| (ticket, index)));
        }
    }

    pub fn handle_fetch(&mut self, cx: &mut Context, ticket: Ticket, id: u64, listing: Listing) {
        let wanted = Wanted { ticket, id, version: listing.version };
        match self.state.index.read().locate(listing.address) {
            Some(Located::Memory(record)) => answer_fetch(cx, &wanted, Some(record)),
            Some(Located::Disk(record)) if self.fetches < MAX_FETCHES => {
                self.fetches += 1;
                cx.spawn(self.state.partition, Work::Fetch { wanted, record });
            }
            _ => answer_fetch(cx, &wanted, None),
        }
    }

    /// Does this replica's part in a `check`.
    pub fn handle_question(&mut self, cx: &mut Context, asker: Asker, question: Question) {
        let State { partition, ledger, directory, .. } = &self.state;
        let entries = ledger.totals.entries;
        let audit = match question {
            Question::Drain(stage) => {
                let is_settled = stage.is_settled() && stage == self.state.stage();
                let leader = self.leader.as_mut().filter(|_| is_settled);
                let drained = leader.is_some_and(|l| l.drain(&self.state, cx.now));
                let answer = if drained { Answer::Drained } else { Answer::Busy };
                return self.answer(cx, &asker, Finding { entries, answer });
            }
            Question::Survey { entries: wanted, .. } if entries != wanted => {
                return self.answer(cx, &asker, Finding { entries, answer: Answer::Busy });
            }
            _ if self.auditing => return,
            Question::Survey { with_census, .. } => Audit::Survey {
                rest: self.state.beside_index(),
                listed: with_census.then_some(directory.summary().count),
            },
            Question::Tally { targets } => Audit::Tally { targets },
        };
        self.auditing = true;
        let work =
            Work::Audit { asker, entries, graph: self.state.index.read().graph.clone(), audit };
        cx.spawn(*partition, work);
    }

    pub fn handle_done(&mut self, cx: &mut Context, product: Product) {
        match product {
            Product::Listings { reign, listings } => {
                if let Some(leader) = in_reign(&mut self.leader, reign) {
                    leader.handle_looked_up(cx, &self.state, listings);
                }
            }
            Product::Page { page: Err(error), .. } => {
                cx.output(Output::Damaged { partition: self.state.partition, error });
            }
            Product::Page { reign, ticket, page: Ok(page) } => {
                if let Some(leader) = in_reign(&mut self.leader, reign) {
                    leader.handle_page(ticket, page);
                }
            }
            Product::Excerpt { reign, listings } => {
                if let Some(leader) = in_reign(&mut self.leader, reign) {
                    leader.handle_excerpt(cx, &self.state, listings);
                }
            }
            Product::Misplaced { reign, found } => {
                if let Some(leader) = in_reign(&mut self.leader, reign) {
                    leader.handle_inspected(cx, &self.state, found);
                }
            }
            Product::Record { wanted, record } => {
                self.fetches = self.fetches.saturating_sub(1);
                answer_fetch(cx, &wanted, record.as_ref().ok().map(|record| record.as_record()));
                if let Err(error) = record {
                    cx.output(Output::Damaged { partition: self.state.partition, error });
                }
            }
            Product::Finding { asker, finding } => {
                self.auditing = false;
                self.answer(cx, &asker, finding);
            }
        }
    }

    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.state.layout = layout;
        if let Some(leader) = &mut self.leader {
            leader.handle_layout(&self.state);
        }
    }

    pub fn progress(&self) -> Option<Progress> {
        let finished = self.leader.as_ref()?.finished_stage(&self.state);
        let graph = &self.state.index.read().graph;
        let size = |cell| graph.shelves(cell).iter().map(|s| s.counts().live() as u64).sum();
        let cells = graph.cells().into_iter().map(|cell| (cell, size(cell)));
        let cells = cells.filter(|&(_, size)| size > 0).collect();
        let ledger = &self.state.ledger;
        let (writes, writes_ever) = (ledger.writes_in_generation, ledger.totals.writes);
        Some(Progress { finished, writes, writes_ever, cells })
    }

    pub fn figures(&self) -> Figures {
        let State { index, directory, ledger, .. } = &self.state;
        let index = index.read();
        let counts = index.graph.counts();
        Figures {
            live: counts.live() as u64,
            unwired: (counts.fresh + ledger.frayed.len()) as u64,
            letters: (ledger.mail.backlog() + ledger.offers.len() / DEFAULT_MAX_DEGREE) as u64,
            tombstones: counts.tombstones as u64,
            moves: ledger.totals.moves,
            memory_bytes: (index.memory_bytes() + directory.memory_bytes()) as u64,
        }
    }

    /// A turn may be held up for long after its clock was read, so its forwards are dated by the next.
    fn note_turn(&mut self, now: Moment) {
        if std::mem::replace(&mut self.turn_at, now) < now {
            self.state.index.forwards.date(now);
        }
    }

    fn answer(&self, cx: &mut Context, asker: &Asker, finding: Finding) {
        let (partition, attempt) = (self.state.partition, asker.attempt);
        cx.send(asker.server, Note::Finding { partition, attempt, finding });
    }
}

/// The leader that began a job, unless it has been deposed since.
fn in_reign(leader: &mut Option<Leader>, reign: u64) -> Option<&mut Leader> {
    leader.as_mut().filter(|leader| leader.reign == reign)
}

/// The slot may by now hold another version, or another id.
fn answer_fetch(cx: &mut Context, wanted: &Wanted, record: Option<Record<'_>>) {
    let record = record.filter(|record| (record.id, record.version) == (wanted.id, wanted.version));
    cx.verdict(wanted.ticket, Verdict::Fetched(record.map(|record| record.vector.to_vec().into())));
}
