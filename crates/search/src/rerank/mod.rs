//! Reranking: the part of a baton's visit that follows the walk. It reads records in rounds, until
//! no unread vertex is likely enough to be a result.
//!
//! Where codes cannot tell the best vertices apart, a round has thousands of records. So they are
//! asked for in batches, and the clock is checked after each. A reranking that has had a few batches
//! is *long*, and gives way to other searches on the disk and on the thread.

pub(crate) mod payloads;
pub(crate) mod shortlist;
pub(crate) mod sifting;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use trellis_store::{BlockCache, RecordHandle};
use trellis_types::{Moment, PartitionId};
use trellis_vector::Space;

use crate::baton::Baton;
use crate::consistency::forwarded_hit::PointerSources;
use crate::consistency::provisional::{self, ProvisionalFilter};
use crate::io::Read;
use crate::request::Reason;
use crate::rerank::shortlist::Shortlist;
use crate::rerank::sifting::Sifting;
use crate::schedule::slices::Walker;
use crate::view::CollectionView;

/// The most reads that one reranking has out at once. Only these can outlive it.
const BATCH: usize = 128;
/// A shadow search's batch has no more components than this, since new searches wait for each.
const SHADOW_COMPONENTS: usize = 1 << 15;
/// A reranking is long once it has asked for this many records. A shadow search's always is.
const LONG_READS: usize = 2 * BATCH;
/// A long reranking gives its thread up once it has measured this many components, which take about
/// as long as a slice of a walk. A record counts for at least `LEAST_WIDTH`.
const COMPONENTS_PER_TURN: usize = 1 << 18;
const LEAST_WIDTH: usize = 512;
/// A long reranking's reads wait for those of any search that begins until this long after its
/// deadline, which is all of them. Among long rerankings, the earliest deadline goes first.
const LONG_READS_YIELD: Duration = Duration::from_secs(1);

pub(crate) struct Reranking {
    pub arrived: Moment,
    /// How much of its thread's room for long shortlists this takes.
    pub room: usize,
    /// Whether one of the records could not be read. The search must then restart on another
    /// server.
    pub has_failed_read: bool,
    baton: Box<Baton>,
    space: Arc<Space>,
    shortlist: Shortlist,
    filter: Option<ProvisionalFilter>,
    pointer_sources: Option<PointerSources>,
    /// The records of this round that have yet to be asked for.
    round: VecDeque<(PartitionId, RecordHandle)>,
    reads_asked: usize,
    reads_out: usize,
    /// How many records had been asked for when it last gave its thread up.
    rested_at: usize,
}

/// What a reranking needs before it can go on.
pub(crate) enum Need {
    /// These records from the disk.
    Reads(Vec<(PartitionId, RecordHandle)>),
    /// Another turn at a thread, since it has had this one for long enough.
    Turn,
    /// It is over.
    Nothing,
}

impl Reranking {
    /// The walk that made `shortlist` must be over.
    pub fn new(
        mut baton: Box<Baton>,
        point: &[f32],
        shortlist: Shortlist,
        collection: &CollectionView,
        now: Moment,
    ) -> Self {
        provisional::confirm_ahead(&mut baton, collection, now);
        let is_usual = shortlist.len() <= shortlist::usual_length(baton.query.k);
        Self {
            arrived: now,
            room: if is_usual { 0 } else { shortlist.len() },
            has_failed_read: false,
            space: collection.layout.space.clone(),
            shortlist,
            filter: ProvisionalFilter::after_walk(&baton, collection),
            pointer_sources: PointerSources::after_walk(&mut baton, collection, point),
            round: VecDeque::new(),
            reads_asked: if baton.progress.walk.sifting.as_ref().is_some_and(Sifting::has_read) {
                LONG_READS
            } else {
                0
            },
            reads_out: 0,
            rested_at: 0,
            baton,
        }
    }

    pub fn baton(&self) -> &Baton {
        &self.baton
    }

    pub fn baton_mut(&mut self) -> &mut Baton {
        &mut self.baton
    }

    pub fn is_long(&self) -> bool {
        self.reads_asked >= LONG_READS || self.baton.query.is_shadow
    }

    /// Whether a long reranking has had its turn. If so, its next turn counts from now.
    pub fn must_rest(&mut self) -> bool {
        let records = self.reads_asked + BATCH - self.rested_at;
        let components = records * self.baton.query.vector.len().max(LEAST_WIDTH);
        // A record that is examined for its fine score takes several times as long.
        let is_slow = self.baton.visit.finest.is_some();
        let must_rest = components > COMPONENTS_PER_TURN || is_slow || self.baton.query.is_shadow;
        if must_rest {
            self.rested_at = self.reads_asked;
        }
        must_rest
    }

    /// When reading must end, so that the hits reach the coordinator in time.
    pub fn ends_at(&self) -> Moment {
        self.arrived + self.baton.progress.time_left.saturating_sub(self.baton.reply_reserve())
    }

    /// The place of the next reads in the disk's queue: usually when the search began, by this
    /// server's clock.
    pub fn began(&self) -> Moment {
        if self.is_long() {
            return self.arrived + self.baton.progress.time_left + LONG_READS_YIELD;
        }
        let age_nanos = u64::try_from(self.baton.age().as_nanos()).unwrap_or(u64::MAX);
        Moment::from_nanos(self.arrived.as_nanos().saturating_sub(age_nanos))
    }

    /// Measures the records that are cached, batch after batch, until it needs something else.
    pub fn advance(
        &mut self,
        Walker { cache, record, work, .. }: &mut Walker,
        now: Moment,
    ) -> Need {
        self.baton.begin_filter_turn();
        loop {
            self.shortlist.rank_postponed(&mut self.baton, &self.space);
            if self.baton.has_filtered_enough() {
                if now < self.ends_at() {
                    return Need::Turn;
                }
                self.baton.begin_filter_turn();
                if self.shortlist.drop_postponed() {
                    self.baton.mark_partial(Reason::Deadline);
                    provisional::give_up_unread(&mut self.baton);
                }
            }
            let mut batch = self.next_batch(cache.as_deref(), now);
            if batch.is_empty() {
                // Memory is freed far more cheaply by the thread that has just used it.
                (self.shortlist, self.round) = Default::default();
                self.baton.unpack_if_last();
                return Need::Nothing;
            }
            if let Some(cache) = cache {
                cache.prefetch(batch.iter().map(|(_, handle)| handle));
                let mut unasked = Vec::new();
                batch.retain(|entry @ (_, handle)| {
                    if self.baton.has_filtered_enough() {
                        unasked.push(entry.clone());
                        return false;
                    }
                    let Some(cached) = cache.get(handle, record) else { return true };
                    work.cache_hits += 1;
                    self.handle_read(Read::Cached(cached));
                    false
                });
                self.reads_out -= unasked.len();
                self.reads_asked -= unasked.len();
                unasked.into_iter().rev().for_each(|entry| self.round.push_front(entry));
            }
            if !batch.is_empty() {
                return Need::Reads(batch);
            }
            if self.is_long() && self.must_rest() {
                return Need::Turn;
            }
        }
    }

    /// Adds the last batch's records to the hits, and returns the records to read next. If there
    /// are none, the reranking is over. Before [`Self::ends_at`], no read may be out.
    fn next_batch(
        &mut self,
        cache: Option<&BlockCache>,
        now: Moment,
    ) -> Vec<(PartitionId, RecordHandle)> {
        provisional::note_old_vectors(&mut self.baton);
        if let Some(filter) = &self.filter {
            filter.set_aside(&mut self.baton);
        }
        self.baton.progress.results.add_ranked(self.baton.query.k);
        if self.round.is_empty() && self.reads_out == 0 {
            self.round = self.shortlist.next_round(&self.baton, &self.space, cache).into();
        }
        // The first batch is worth asking for until the very end, since it gives the first hits.
        let is_first = self.reads_asked == 0 && !self.time_left(now).is_zero();
        if self.has_failed_read || now >= self.ends_at() && !is_first {
            if !self.round.is_empty() || self.reads_out > 0 {
                self.baton.mark_partial(Reason::Deadline);
                provisional::give_up_unread(&mut self.baton);
            }
            return Vec::new();
        }
        let for_shadow = SHADOW_COMPONENTS.div_ceil(self.baton.query.vector.len()).min(BATCH);
        let batch = if self.baton.query.is_shadow { for_shadow } else { BATCH };
        self.reads_out = self.round.len().min(batch);
        self.reads_asked += self.reads_out;
        self.round.drain(..self.reads_out).collect()
    }

    /// Measures a record's true distance. Returns whether it was the last of its batch.
    pub fn handle_read(&mut self, read: Read) -> bool {
        let trace = &mut self.baton.progress.results.trace;
        match read {
            Read::Fetched(_) => trace.reads = trace.reads.saturating_add(1),
            Read::Cached(_) => trace.cache_hits = trace.cache_hits.saturating_add(1),
            Read::Shared(_) => {}
            Read::Failed => self.has_failed_read = true,
        }
        if let Read::Cached(record) | Read::Fetched(record) | Read::Shared(record) = read {
            shortlist::rank(&mut self.baton, &self.space, record);
        }
        self.reads_out -= 1;
        self.reads_out == 0
    }

    /// Gives the baton back, charged with the time that it has spent here.
    pub fn end(mut self, now: Moment) -> Box<Baton> {
        if let Some(pointer_sources) = &self.pointer_sources {
            pointer_sources.collect_hits(&mut self.baton, &self.space);
        }
        self.baton.progress.time_left = self.time_left(now);
        self.baton
    }

    fn time_left(&self, now: Moment) -> Duration {
        self.baton.progress.time_left.saturating_sub(now - self.arrived)
    }
}
