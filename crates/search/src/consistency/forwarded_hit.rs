//! How a search avoids losing an id that is overwritten while the search runs, or just before.
//!
//! The search may have looked in the new place too early and in the old one too late, or its walk
//! may not reach the new vertex at all. So an overwrite leaves a [forwarding
//! pointer](trellis_store::ForwardingPointer) in the old place. If the new vector belongs among the
//! results, the search records the pointer as a *forwarded hit*. When its walk is over it reads the
//! record that the pointer leads to, unless it has found the id by then. That record may be
//! provisional, and is set aside like any other.
//!
//! A vector that is reassigned to a new cell can slip past a search in the same way. Its pointer is
//! followed like any other. [`crate::consistency::read_positions`] covers the pointers that are gone. An exact search may
//! outlast any number of them. So after each batch it looks through those of all replicas on its server, and
//! keeps a cursor in each. It does not miss a pointer that it has seen.
//!
//! A pointer does not say whether its vector matches a filter, and under a narrow one nearly every
//! pointer is near enough. So a [scan](Baton::scans_cell) leaves out those to vertices that it finds itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_routing::{Route, RoutingLayout};
use trellis_store::{
    ForwardingPointer, LogPosition, POINTERS_KEPT_FOR, PointerCursor, SharedIndex,
};
use trellis_types::{Address, Moment, PointKey, ServerId};
use trellis_vector::Space;

use crate::baton::filtering::Plan;
use crate::baton::{Baton, Progress, Visit};
use crate::consistency::provisional::ReplicaLookup;
use crate::request::{Reason, Trace};
use crate::rerank::shortlist::Shortlist;
use crate::view::{CollectionView, View};

/// How many forwarded hits a search carries beyond `k`, since some lead to vectors that have since
/// gone. There can be many of those at a replica that has just caught up, because it then has a
/// forwarding pointer for every overwrite that it missed.
const SPARE_FORWARDED_HITS: usize = 256;
/// A forwarding pointer's distance is measured between points, which is quick but may differ from
/// the exact distance by rounding. It is reduced by this share, so that rounding never loses a hit.
const ROUNDING: f32 = 2e-3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ForwardedHits {
    /// Nearest first, and at most one for each id.
    list: Vec<ForwardedHit>,
    /// The distance of the nearest forwarded hit that the list had no room for.
    nearest_left_out: Option<f32>,
    /// Set as the search ends, if that one may have been a result.
    #[serde(skip)]
    is_outrun: bool,
    /// How many of the baton's searched partitions have had their forwarding pointers checked.
    partitions_seen: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ForwardedHit {
    id: PointKey,
    version: u64,
    distance: f32,
    to: Address,
    /// A replica of `to` has the new vertex once it has applied this.
    there_by: u64,
    /// `None` once the forwarded hit has ended. The entry stays in the list, so that the same
    /// forwarding pointer is not collected again.
    lookup: Option<ReplicaLookup>,
}

impl ForwardedHits {
    pub fn has(&self, id: PointKey) -> bool {
        self.list.iter().any(|forwarded_hit| forwarded_hit.id == id)
    }

    fn add(&mut self, forwarded_hit: ForwardedHit, k: usize) {
        self.list.retain(|known| known.id != forwarded_hit.id);
        let rank = self.list.partition_point(|known| known.distance <= forwarded_hit.distance);
        self.list.insert(rank, forwarded_hit);
        if self.list.len() > k + SPARE_FORWARDED_HITS {
            let left_out = self.list.pop().map(|forwarded_hit| forwarded_hit.distance);
            self.nearest_left_out =
                left_out.into_iter().chain(self.nearest_left_out).reduce(f32::min);
        }
    }

    /// Whether only so much room is left that a scan must find further vertices by itself.
    pub fn is_crowded(&self, k: usize) -> bool {
        self.list.len() >= k + SPARE_FORWARDED_HITS / 2
    }

    /// Call this if the search is about to look through every partition's pointers again.
    pub fn forget_left_out(&mut self) {
        self.nearest_left_out = None;
    }

    /// The lookups of the forwarded hits that have yet to be followed, each with its id.
    pub fn lookups(&mut self) -> impl Iterator<Item = (PointKey, &mut ReplicaLookup)> {
        self.list
            .iter_mut()
            .filter_map(|forwarded_hit| Some((forwarded_hit.id, forwarded_hit.lookup.as_mut()?)))
    }
}

/// The forwarding pointers that a search must look through at the end of one visit.
pub(crate) struct PointerSources {
    sources: Vec<Source>,
    query_point: Vec<f32>,
    scannable_cells: usize,
}

struct Source {
    replica: Arc<SharedIndex>,
    /// The log index up to which an earlier visit has been through its pointers.
    seen_through: Option<u64>,
    /// If not, the search is only looking ahead.
    is_needed: bool,
}

impl PointerSources {
    /// Call this after the turn's walk or resolution. Returns `None` if there are no forwarding
    /// pointers to look through.
    pub fn after_walk(
        baton: &mut Baton,
        collection: &CollectionView,
        point: &[f32],
    ) -> Option<Self> {
        let (keeps_cursors, progress) = (baton.keeps_cursors(), &mut baton.progress);
        let seen_before = std::mem::replace(
            &mut progress.forwarded_hits.partitions_seen,
            progress.walk.searched.len(),
        );
        let mut sources = Vec::new();
        for (&partition, replica) in &collection.local {
            let position = progress.walk.searched.iter().position(|&id| id == partition);
            let is_needed = position.is_some() || progress.resolution.is_some();
            let seen_through = match position {
                // An id may have been overwritten again by the time that its forwarded hit is followed.
                _ if progress.resolution.is_some() => None,
                Some(position) if position < seen_before && !progress.is_second_try => {
                    progress.read.earliest.get(partition).filter(|_| !keeps_cursors)
                }
                Some(_) => None,
                None if keeps_cursors && replica.has_had_lease() => None,
                None => continue,
            };
            let pointers = &replica.forwarding_pointers;
            if keeps_cursors
                || !pointers.is_empty()
                || pointers.has_forgotten_since(&progress.read.earliest)
            {
                sources.push(Source { replica: replica.clone(), seen_through, is_needed });
            }
        }
        (!sources.is_empty()).then(|| Self {
            sources,
            scannable_cells: scannable_cells(baton, &collection.layout),
            query_point: point.to_vec(),
        })
    }

    /// Records a forwarded hit for each forwarding pointer whose new vector would be a result.
    ///
    /// Once the walk is over, a forwarding pointer can only update a forwarded hit that the search
    /// has already. If it could add new ones, writers that kept overwriting the query's neighbours
    /// could keep the search from ending.
    pub fn collect_hits(&self, baton: &mut Baton, space: &Space) {
        let k = baton.query.k;
        let (scoring, distance_per_score) = (space.scoring(), space.to_score(1.0).recip());
        let measure = |point: &[f32]| {
            let score = space.least_score(&self.query_point, point);
            let distance = score * distance_per_score;
            distance - ROUNDING * distance.abs()
        };
        let is_walking = baton.progress.resolution.is_none();
        let kth = baton.progress.results.hits.get(k - 1).map(|kth| kth.hit.distance);
        let (read, is_long) =
            (baton.progress.read.earliest.clone(), baton.query.lifetime > POINTERS_KEPT_FOR);
        let (keeps_cursors, mut cursors) =
            (baton.keeps_cursors(), std::mem::take(&mut baton.visit.pointer_cursors));
        let mut collect = |pointer: &ForwardingPointer| {
            let &ForwardingPointer { id, version, to, there_by, .. } = pointer;
            let Progress { forwarded_hits, results, .. } = &baton.progress;
            let known = forwarded_hits.list.iter().find(|known| known.id == id);
            if known.map_or_else(
                || !is_walking || is_left_to_scan(baton, to, there_by, self.scannable_cells),
                |known| known.version >= version,
            ) {
                return;
            }
            let distance = measure(&pointer.point);
            if results.would_gain(id, distance, k) {
                let (there_by, lookup) = (pointer.there_by.index, Some(ReplicaLookup::at(to.cell)));
                let forwarded_hit = ForwardedHit { id, version, distance, to, there_by, lookup };
                baton.progress.forwarded_hits.add(forwarded_hit, k);
            }
        };
        let scorer = self.sources[0].replica.forwarding_pointers.scorer(scoring, &self.query_point);
        let (mut has_outlasted, mut lacks_one) = (false, false);
        for Source { replica, seen_through, is_needed } in &self.sources {
            let pointers = &replica.forwarding_pointers;
            let advanced = keeps_cursors.then(|| pointers.cursor(&read));
            if is_walking {
                let near = (&scorer, space.to_score(kth.unwrap_or(f32::INFINITY)));
                pointers.for_each_near(near, *seen_through, &mut collect);
            } else {
                pointers.for_each(&mut collect);
            }
            let known = cursors.iter().position(|(of, _)| of.as_ptr() == Arc::as_ptr(replica));
            let start = PointerCursor::default();
            let cursor = known.map_or(&start, |at| &cursors[at].1);
            // Pointers expire meanwhile, so this must come after the look through the others.
            let has_forgotten = pointers.has_forgotten_since(&read);
            has_outlasted |= has_forgotten;
            if has_forgotten
                && !(is_long
                    && replica.has_had_lease()
                    && pointers.recall_since(&read, cursor, &mut collect))
            {
                // A replica that has just arrived has no older pointers, but no search has relied on it.
                lacks_one |= *is_needed && replica.has_had_lease();
            } else if let Some(advanced) = advanced {
                match known {
                    Some(at) => cursors[at].1 = advanced,
                    None => cursors.push((Arc::downgrade(replica), advanced)),
                }
            }
        }
        baton.visit.pointer_cursors = cursors;
        baton.visit.has_outlasted_pointers |= keeps_cursors && has_outlasted;
        if lacks_one {
            baton.mark_partial(Reason::Moved);
        }
    }
}

/// How many cells the generation has that a filtered search is scanning.
fn scannable_cells(baton: &Baton, layout: &RoutingLayout) -> usize {
    let generation = baton.progress.walk.generation;
    match baton.query.filter.is_some() {
        true if generation == layout.version.generation => layout.router.cell_count(),
        true if generation + 1 == layout.version.generation => {
            layout.former.as_ref().map_or(0, |it| it.router.cell_count())
        }
        _ => 0,
    }
}

/// Whether the search scans the cell of `to`, and the vertex was there before the search came.
fn is_left_to_scan(baton: &Baton, to: Address, there_by: LogPosition, cells: usize) -> bool {
    let first_read = baton.progress.read.earliest.get(there_by.partition);
    (to.cell.0 as usize) < cells
        && first_read.is_none_or(|first| first >= there_by.index)
        && baton.scans_cell(to.cell, there_by.partition)
}

/// Gives up the forwarded hits that are no longer worth following. Marks the results as partial if
/// one that still matters cannot be followed, or did not fit in the list.
pub(crate) fn prune(baton: &mut Baton, layout: &RoutingLayout, view: &View) {
    let (k, cells) = (&baton.query.k, scannable_cells(baton, layout));
    let is_scanned = |&ForwardedHit { to, there_by: index, .. }: &ForwardedHit| {
        layout.partition_of(to.cell).is_some_and(|partition| {
            is_left_to_scan(baton, to, LogPosition { partition, index }, cells)
        })
    };
    let unscanned = baton.progress.forwarded_hits.list.iter().filter(|hit| !is_scanned(hit));
    baton.progress.forwarded_hits.list = unscanned.cloned().collect();
    let Progress { forwarded_hits, pending_hits, results, .. } = &mut baton.progress;
    forwarded_hits.list.retain_mut(|forwarded_hit| {
        // The search has read this vector already, and holds it as a pending hit.
        if pending_hits
            .iter()
            .any(|pending_hit| pending_hit.is_about(forwarded_hit.id, forwarded_hit.version))
        {
            forwarded_hit.lookup = None;
        }
        forwarded_hit.lookup.is_none()
            || results.would_gain(forwarded_hit.id, forwarded_hit.distance, *k)
                && results.can_reach(forwarded_hit.to.cell, layout, view)
    });
    if pending_hits.is_empty() && forwarded_hits.lookups().next().is_none() {
        let left_out = forwarded_hits.nearest_left_out.take();
        if left_out.is_some_and(|distance| results.has_room_at(distance, *k)) {
            results.mark_partial(Reason::Limit);
            forwarded_hits.is_outrun = true;
        }
    }
}

impl Baton {
    /// Once its walk is over, a search takes no new forwarded hits, so its cursors must not advance.
    fn keeps_cursors(&self) -> bool {
        self.query.is_exact
            && self.query.lifetime > POINTERS_KEPT_FOR
            && self.progress.resolution.is_none()
    }

    /// Makes a new search of one past which too many vectors have moved, if there is time. Returns
    /// whether it has. For pointers that have gone it does so only once, as it may well lose more.
    ///
    /// A filtered search may also have met more than it can follow. A pointer does not say whether its
    /// vector matches, but a new scan finds them all in place. If the columns cannot judge the filter,
    /// only an exact one is sure to.
    pub fn start_over_if_outrun(&mut self, collection: &CollectionView) -> bool {
        let has_too_many = self.progress.forwarded_hits.is_outrun && self.query.filter.is_some();
        let lacks_one = self.progress.results.trace.partial == Some(Reason::Moved)
            && self.progress.results.missing_partitions.is_empty()
            && !self.progress.replaces_lost
            // Its hits are probably right, and a new search that was cut short would have worse ones.
            && self.progress.time_left >= 2 * self.age()
            && self.is_for_client();
        if !(has_too_many || lacks_one) || self.progress.time_left < self.age() {
            return false;
        }
        let Progress { walk, results, mut detours, report_hand_offs, time_left, .. } =
            std::mem::take(&mut self.progress);
        detours.fruitless.clear();
        let replaces_lost = true;
        self.progress =
            Progress { detours, report_hand_offs, replaces_lost, time_left, ..Progress::default() };
        self.progress.results.trace = Trace { partial: None, ..results.trace };
        self.query.is_exact |= has_too_many && walk.filtering.spare > 0;
        self.progress.walk.filtering.spare = walk.filtering.spare;
        self.visit = Visit { lease_check: self.visit.lease_check.take(), ..Visit::default() };
        self.plan_walk(walk.effort, &Route::default(), collection);
        if has_too_many && !self.query.is_exact {
            self.progress.walk.filtering.plan = Plan::Scan { covered: Vec::new(), advances: 0 };
        }
        true
    }
}

/// Shortlists the records of the forwarded hits that lead to this server.
pub(crate) fn follow(
    baton: &mut Baton,
    collection: &CollectionView,
    shortlist: &mut Shortlist,
    me: ServerId,
    now: Moment,
) {
    let mut forwarded_hits = std::mem::take(&mut baton.progress.forwarded_hits);
    for forwarded_hit in &mut forwarded_hits.list {
        // Wait while the same id has a pending hit. If this record were read now, it would be
        // mistaken for that pending hit's old vector.
        let is_pending = baton
            .progress
            .pending_hits
            .iter()
            .any(|pending_hit| pending_hit.id() == forwarded_hit.id);
        let Some(lookup) = forwarded_hit.lookup.as_mut().filter(|_| !is_pending) else { continue };
        lookup.note_visit(me, false);
        let Some((partition, replica)) = collection.leased(forwarded_hit.to.cell, now) else {
            continue;
        };
        if replica.applied() >= forwarded_hit.there_by {
            let index = baton.read(partition, replica);
            forwarded_hit.lookup = None;
            if let Some(record) = index.locate(forwarded_hit.to) {
                let space = &collection.layout.space;
                shortlist.add(baton, space, f32::NEG_INFINITY, 0.0, (partition, record));
            }
        }
    }
    baton.progress.forwarded_hits = forwarded_hits;
}
