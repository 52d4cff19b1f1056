//! Reranking: the part of a baton's visit that follows the walk. It reads records in rounds, until
//! no unread vertex is likely enough to be a result.

use std::sync::Arc;
use std::time::Duration;

use trellis_store::RecordHandle;
use trellis_types::{Moment, PartitionId};
use trellis_vector::Space;

use crate::baton::Baton;
use crate::forwarded_hit::PointerSources;
use crate::io::Read;
use crate::message::SearchTicket;
use crate::provisional::{self, ProvisionalFilter};
use crate::shortlist::{self, Shortlist};
use crate::view::CollectionView;

pub(crate) struct Reranking {
    pub arrived: Moment,
    /// Whether one of the records could not be read. The search must then restart on another
    /// server.
    pub has_failed_read: bool,
    baton: Box<Baton>,
    space: Arc<Space>,
    shortlist: Shortlist,
    filter: Option<ProvisionalFilter>,
    pointer_sources: Option<PointerSources>,
    reads_out: usize,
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
        Self {
            arrived: now,
            has_failed_read: false,
            space: collection.layout.space.clone(),
            shortlist,
            filter: ProvisionalFilter::after_walk(collection, point),
            pointer_sources: PointerSources::after_walk(&mut baton, collection, point),
            reads_out: 0,
            baton,
        }
    }

    pub fn ticket(&self) -> SearchTicket {
        self.baton.ticket
    }

    /// When the search began, by this server's clock.
    pub fn began(&self) -> Moment {
        let age_nanos = u64::try_from(self.baton.age().as_nanos()).unwrap_or(u64::MAX);
        Moment::from_nanos(self.arrived.as_nanos().saturating_sub(age_nanos))
    }

    /// Adds the last round's records to the hits, and returns the records to read next. If there
    /// are none, the reranking is over.
    pub fn next_round(&mut self, now: Moment) -> Vec<(PartitionId, RecordHandle)> {
        provisional::note_old_vectors(&mut self.baton);
        if let Some(filter) = &self.filter {
            filter.set_aside(&mut self.baton);
        }
        self.baton.result_set.add_ranked(self.baton.k);
        let mut round = self.shortlist.next_round(&self.baton, &self.space);
        if self.has_failed_read || self.time_left(now).is_zero() {
            self.baton.result_set.partial |= !round.is_empty();
            round.clear();
        }
        self.reads_out = round.len();
        round
    }

    /// Measures a record's true distance. Returns whether it was the last of its round.
    pub fn handle_read(&mut self, read: Read) -> bool {
        let trace = &mut self.baton.result_set.trace;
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
            pointer_sources.collect_hits(&mut self.baton, &self.space, self.arrived);
        }
        self.baton.time_left = self.time_left(now);
        self.baton
    }

    fn time_left(&self, now: Moment) -> Duration {
        self.baton.time_left.saturating_sub(now - self.arrived)
    }
}
