//! A visit's work on codes, a slice at a time.
//!
//! A walk holds the gate, which keeps the control thread from applying writes, and it occupies its
//! search thread. So it does at most one *slice* of work at a time, and is then suspended. An
//! ordinary walk fits in one slice. A wide one resumes when its thread has served the other
//! searches.

use std::borrow::Cow;
use std::mem::replace;
use std::sync::Arc;

use trellis_store::BlockCache;
use trellis_types::{Moment, ServerId};

use crate::baton::Baton;
use crate::consistency::provisional;
use crate::io::WorkCounts;
use crate::rerank::Reranking;
use crate::rerank::shortlist::Shortlist;
use crate::rerank::sifting;
use crate::schedule::budget::EDGES_PER_STEP;
use crate::view::{CollectionView, View};
use crate::walk::{Scratch, Tools, Walked, walk};

/// The work in one slice, in edges followed. That is several ordinary walks.
const SLICE_EDGES: usize = 8192;
/// A shadow search's slices are this many times shorter, since new searches wait for each.
const SHADOW_SLICES: usize = 4;

/// What one thread walks with.
pub struct Walker {
    me: ServerId,
    scratch: Scratch,
    /// Takes its place when a suspended walk takes it away.
    spare_scratch: Option<Scratch>,
    /// The length of every slice, if a test has fixed it.
    pub(crate) slice_edges: Option<usize>,
    pub(crate) cache: Option<Arc<BlockCache>>,
    /// Where a cached record is copied to be measured.
    pub(crate) record: Vec<u8>,
    /// What the present job has done.
    pub(crate) work: WorkCounts,
}

/// One holder's walk, from its first slice to its last.
pub(crate) struct SlicedWalk {
    pub arrived: Moment,
    /// The baton as it arrived. The walk starts from this again if it loses its progress.
    pub original: Box<Baton>,
    pub saved: Option<Box<SavedWalk>>,
}

/// All that a walk needs to go on where it stopped.
pub(crate) struct SavedWalk {
    pub baton: Box<Baton>,
    /// The layout and the replicas that the walk began with. Each slice checks their leases anew.
    collection: CollectionView,
    scratch: Scratch,
}

impl SlicedWalk {
    pub fn deadline(&self) -> Moment {
        self.arrived + self.original.progress.time_left
    }

    /// The baton as it is now.
    pub fn baton(&self) -> &Baton {
        self.saved.as_ref().map_or(&self.original, |saved| &saved.baton)
    }

    pub fn baton_mut(&mut self) -> &mut Baton {
        self.saved.as_mut().map_or(&mut self.original, |saved| &mut saved.baton)
    }
}

/// What the thread allows one slice.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// Whether there is no time for a slice after this one.
    pub is_last: bool,
    /// How many vertices the thread has room for on a long shortlist.
    pub shortlist_room: usize,
    pub is_idle: bool,
}

/// How a slice ended.
pub(crate) enum Sliced {
    Done(Box<Reranking>),
    Suspended(SlicedWalk),
}

impl Walker {
    /// Forgets what a job that panicked has left half done.
    pub fn reset(&mut self) {
        *self = Self { slice_edges: self.slice_edges, ..Self::new(self.me, self.cache.take()) };
    }

    /// Records that are in `cache` are measured at once, and never asked of the host.
    pub fn new(me: ServerId, cache: Option<Arc<BlockCache>>) -> Self {
        let (scratch, record, work) = Default::default();
        Self { me, scratch, spare_scratch: None, slice_edges: None, cache, record, work }
    }

    /// Runs a visit's first slice. That is usually a whole walk. If the search's walks are over,
    /// the visit sifts a batch of records or resolves overwrites.
    pub(crate) fn begin(
        &mut self,
        mut baton: Box<Baton>,
        (view, collection): (&View, &CollectionView),
        allowance: Allowance,
        now: Moment,
    ) -> Sliced {
        let collection = &*collection.in_frame();
        if baton.progress.resolution.is_some() {
            let point = baton.point(&collection.layout);
            let shortlist = provisional::resolve(&mut baton, collection, self.me, now);
            return self.done(baton, &point, shortlist, collection, now);
        }
        if baton.is_sifting() {
            let point = baton.point(&collection.layout);
            let holder = (self.me, allowance.shortlist_room, self.cache.as_deref());
            let shortlist = sifting::sift(&mut baton, collection, &point, holder, now);
            return self.done(baton, &point, shortlist, collection, now);
        }
        baton.score_newly_listed(collection, now);
        if baton.is_for_client() {
            // The visit counts towards the heat of the local partition with the most gain, which
            // decides where read replicas are added.
            let mut sought = baton.progress.walk.gains.iter();
            if let Some(replica) = sought.find_map(|(id, _)| collection.local.get(id)) {
                replica.count_visit();
            }
            self.work.visits += 1;
        }
        let walk = SlicedWalk { arrived: now, original: baton, saved: None };
        self.resume(walk, (view, collection), allowance, now)
    }

    /// Runs one slice of a walk.
    pub(crate) fn resume(
        &mut self,
        mut sliced: SlicedWalk,
        (view, collection): (&View, &CollectionView),
        allowance: Allowance,
        now: Moment,
    ) -> Sliced {
        let is_first = sliced.saved.is_none();
        let (mut baton, collection) = match sliced.saved.take() {
            Some(saved) => {
                self.spare_scratch = Some(replace(&mut self.scratch, saved.scratch));
                (saved.baton, Cow::Owned(saved.collection))
            }
            None => (sliced.original.clone(), collection.in_frame()),
        };
        let (point, steps) = (baton.point(&collection.layout), baton.progress.results.trace.steps);
        let scratch = &mut self.scratch;
        let time_left = sliced.deadline() - now;
        let first_steps = if is_first { baton.steps_in_first_slice(time_left) } else { 0.0 };
        let slice_edges = self
            .slice_edges
            .unwrap_or(SLICE_EDGES.max((first_steps * EDGES_PER_STEP) as usize))
            .div_ceil(if baton.query.is_shadow { SHADOW_SLICES } else { 1 });
        let tools = Tools {
            scratch,
            slice_edges,
            time_left,
            is_first,
            allowance,
            me: self.me,
            view,
            cache: self.cache.as_deref(),
        };
        let walked = walk(&mut baton, &point, &collection, tools, now);
        let WorkCounts { steps: for_clients, background_steps, .. } = &mut self.work;
        let total = if baton.is_for_client() { for_clients } else { background_steps };
        *total += u64::from(baton.progress.results.trace.steps - steps);

        match walked {
            Walked::Done(shortlist) => {
                // If the walk made no progress, never send the baton here for the same partitions
                // again. That guarantees that every search ends. The server is not ruled out
                // altogether, because it may be the only way to some other partition.
                if baton.milestone() == sliced.original.milestone() {
                    let sought = sliced.original.progress.walk.gains.iter();
                    baton.progress.detours.fruitless.extend(sought.map(|&(id, _)| (self.me, id)));
                }
                baton.spend(now - sliced.arrived);
                self.done(baton, &point, shortlist, &collection, now)
            }
            Walked::Suspended => {
                let spare = self.spare_scratch.take().unwrap_or_default();
                let (collection, scratch) =
                    (collection.into_owned(), replace(&mut self.scratch, spare));
                sliced.saved = Some(Box::new(SavedWalk { baton, collection, scratch }));
                Sliced::Suspended(sliced)
            }
            Walked::Invalidated => Sliced::Suspended(sliced),
        }
    }

    fn done(
        &self,
        mut baton: Box<Baton>,
        point: &[f32],
        shortlist: Shortlist,
        collection: &CollectionView,
        now: Moment,
    ) -> Sliced {
        if baton.has_begun() && baton.progress.results.trace.servers.last() != Some(&self.me) {
            baton.progress.results.trace.servers.push(self.me);
        }
        Sliced::Done(Box::new(Reranking::new(baton, point, shortlist, collection, now)))
    }
}

/// Brings what a search has yet to do up to date with its hits, before its next holder is chosen.
pub(crate) fn revise_plan(baton: &mut Baton, collection: &CollectionView) {
    if baton.visit.finest.is_some() {
        sifting::begin_if_dwarfed(baton, &collection.in_frame().layout);
    }
    if baton.is_sifting() {
        let is_here = |partition| collection.local.contains_key(&partition);
        sifting::narrow(baton, &collection.in_frame().layout, is_here);
    }
}
