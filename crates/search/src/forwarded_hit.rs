//! How a search keeps an id that is overwritten while it runs, or was just before.
//!
//! The search may have passed the new place too early and the old one too late, or its walk may not
//! come upon the new vertex at all. The old place then has a [forwarding
//! pointer](trellis_store::ForwardingPointer). If the new vector belongs among the results, the
//! search takes up a *forwarded hit*. When its walk is over it reads what lies at the end, unless
//! it has the id by then. What it reads is screened like any other record.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_routing::RoutingLayout;
use trellis_store::{ForwardingPointer, SharedIndex};
use trellis_types::{Address, Moment, ServerId};
use trellis_vector::Space;

use crate::baton::{Baton, Purpose};
use crate::provisional::ReplicaLookup;
use crate::rerank::Shortlist;
use crate::view::{CollectionView, View};

/// How many forwarded hits a search carries beyond `k`, since some lead to vectors that have since
/// gone. Many may, at a replica that has just caught up and so has a forwarding pointer for all
/// that it missed.
const SPARE_FORWARDED_HITS: usize = 256;
/// A forwarding pointer is measured quickly, between points, which may differ from the exact
/// distance by rounding. It is taken to be nearer by this share, so that the error never loses it.
const ROUNDING: f32 = 2e-3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ForwardedHits {
    /// Nearest first, and at most one for each id.
    list: Vec<ForwardedHit>,
    /// The distance of the nearest forwarded hit that the list had no room for.
    nearest_left_out: Option<f32>,
    /// How many of the baton's searched partitions have had their forwarding pointers looked
    /// through.
    partitions_seen: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ForwardedHit {
    id: u64,
    version: u64,
    distance: f32,
    to: Address,
    there_by: u64,
    /// `None` once the forwarded hit has ended. It is kept, so that its forwarding pointer is not
    /// taken up again.
    lookup: Option<ReplicaLookup>,
}

impl ForwardedHits {
    pub fn has(&self, id: u64) -> bool {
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

    /// The lookups of the forwarded hits that have yet to be followed, each with its id.
    pub fn lookups(&mut self) -> impl Iterator<Item = (u64, &mut ReplicaLookup)> {
        self.list
            .iter_mut()
            .filter_map(|forwarded_hit| Some((forwarded_hit.id, forwarded_hit.lookup.as_mut()?)))
    }
}

/// The forwarding pointers that a search must look through at the end of one holder's turn.
pub(crate) struct PointerSources {
    /// Each replica, and how far back its forwarding pointers matter.
    replicas: Vec<(Arc<SharedIndex>, Duration)>,
    query_point: Vec<f32>,
}

impl PointerSources {
    /// `None` if there are none. The turn's walk or resolution must be over.
    pub fn after_turn(
        baton: &mut Baton,
        collection: &CollectionView,
        point: &[f32],
    ) -> Option<Self> {
        if baton.purpose != Purpose::Hits {
            return None;
        }
        let seen_before =
            std::mem::replace(&mut baton.forwarded_hits.partitions_seen, baton.searched.len());
        let span_of = |partition| match baton.searched.iter().position(|&id| id == partition) {
            // An id may have been overwritten again by the time that its forwarded hit is followed.
            _ if baton.resolution.is_some() => Some(Duration::MAX),
            // An earlier holder has been through this partition's older forwarding pointers.
            Some(position) if position < seen_before && !baton.is_second_try => {
                Some(baton.lifetime)
            }
            Some(_) => Some(Duration::MAX),
            None => None,
        };
        let replicas =
            collection.local.iter().filter(|(_, replica)| !replica.forwarding_pointers.is_empty());
        let replicas = replicas.filter_map(|(&id, replica)| Some((replica.clone(), span_of(id)?)));
        let replicas: Vec<_> = replicas.collect();
        (!replicas.is_empty()).then(|| Self { replicas, query_point: point.to_vec() })
    }

    /// Takes up the forwarding pointers to would-be results. `now` is when the turn began.
    ///
    /// Once the walk is over, a forwarding pointer only continues a forwarded hit. A search that
    /// took up new ones could be kept going for as long as writers kept overwriting its neighbours.
    pub fn take_up(&self, baton: &mut Baton, space: &Space, now: Moment) {
        let Baton { forwarded_hits, result_set, k, resolution, .. } = baton;
        let (scoring, distance_per_score) = (space.scoring(), space.to_score(1.0).recip());
        let measure = |point: &[f32]| {
            let distance = scoring.score(&self.query_point, point) * distance_per_score;
            distance - ROUNDING * distance.abs()
        };
        let is_walking = resolution.is_none();
        let kth = result_set.hits.get(*k - 1).map_or(f32::INFINITY, |kth| kth.hit.distance);
        let mut take_up =
            |&ForwardingPointer { id, version, ref point, to, there_by }: &ForwardingPointer| {
                let known = || forwarded_hits.list.iter().find(|known| known.id == id);
                let distance = match point {
                    None => known().map(|known| known.distance),
                    Some(_) if !is_walking && known().is_none() => None,
                    Some(point) => Some(measure(point)),
                };
                if let Some(distance) = distance
                    && result_set.would_gain(id, distance, *k)
                    && known().is_none_or(|known| known.version < version)
                {
                    let lookup = Some(ReplicaLookup::at(to.cell));
                    forwarded_hits
                        .add(ForwardedHit { id, version, distance, to, there_by, lookup }, *k);
                }
            };
        let scorer = self.replicas[0].0.forwarding_pointers.scorer(scoring, &self.query_point);
        for (replica, span) in &self.replicas {
            if is_walking {
                let near = (&scorer, space.to_score(kth));
                replica.forwarding_pointers.for_each_near(near, *span, now, &mut take_up);
            } else {
                replica.forwarding_pointers.for_each(&mut take_up);
            }
        }
    }
}

/// Gives up the forwarded hits that are no longer worth following. If one is, and cannot be
/// followed or was left out, the search is partial.
pub(crate) fn prune(baton: &mut Baton, layout: &RoutingLayout, view: &View) {
    let Baton { forwarded_hits, pending_hits, result_set, k, .. } = baton;
    forwarded_hits.list.retain_mut(|forwarded_hit| {
        // The search has read this vector already, and set it aside.
        if pending_hits
            .iter()
            .any(|pending_hit| pending_hit.is_about(forwarded_hit.id, forwarded_hit.version))
        {
            forwarded_hit.lookup = None;
        }
        forwarded_hit.lookup.is_none()
            || result_set.would_gain(forwarded_hit.id, forwarded_hit.distance, *k)
                && result_set.can_reach(forwarded_hit.to.cell, layout, view)
    });
    if pending_hits.is_empty() && forwarded_hits.lookups().next().is_none() {
        let left_out = forwarded_hits.nearest_left_out.take();
        result_set.partial |= left_out.is_some_and(|distance| result_set.has_room_at(distance, *k));
    }
}

/// Follows the forwarded hits that end on this server.
pub(crate) fn follow(
    baton: &mut Baton,
    collection: &CollectionView,
    shortlist: &mut Shortlist,
    me: ServerId,
    now: Moment,
) {
    let mut forwarded_hits = std::mem::take(&mut baton.forwarded_hits);
    for forwarded_hit in &mut forwarded_hits.list {
        // The record would be taken for the old vector of a pending hit about the same id.
        let is_pending =
            baton.pending_hits.iter().any(|pending_hit| pending_hit.id() == forwarded_hit.id);
        let Some(lookup) = forwarded_hit.lookup.as_mut().filter(|_| !is_pending) else { continue };
        lookup.note_visit(me, false);
        let Some((partition, replica)) = collection.leased(forwarded_hit.to.cell, now) else {
            continue;
        };
        let index = replica.read();
        if index.last_drop >= forwarded_hit.there_by {
            forwarded_hit.lookup = None;
            if let Some(record) = index.locate(forwarded_hit.to) {
                let space = &collection.layout.space;
                shortlist.add(baton, space, f32::NEG_INFINITY, 0.0, (partition, record));
            }
        }
    }
    baton.forwarded_hits = forwarded_hits;
}
