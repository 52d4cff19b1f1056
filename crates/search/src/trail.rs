//! How a search keeps an id that is overwritten while it runs, or was just before.
//!
//! The search may have passed the new place too early and the old one too late, or its walk may not
//! come upon the new vertex at all. The old place then has a [forward](trellis_store::Forward). If
//! the new vector belongs among the results, the search takes up a *trail*. When its walk is over it
//! reads what lies at the end, unless it has the id by then. What it reads is screened like any
//! other record.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_routing::Layout;
use trellis_store::{Forward, SharedIndex};
use trellis_types::{Address, Moment, ServerId};
use trellis_vector::Space;

use crate::baton::{Baton, Purpose};
use crate::provisional::Lookup;
use crate::rerank::Shortlist;
use crate::view::{Collection, View};

/// How many trails a search carries beyond `k`, since some lead to vectors that have since gone.
/// Many may, at a replica that has just caught up and so has a forward for all that it missed.
const SPARE_TRAILS: usize = 256;
/// A forward is measured quickly, between points, which may differ from the exact distance by
/// rounding. It is taken to be nearer by this share, so that the error never loses it.
const ROUNDING: f32 = 2e-3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trails {
    /// Nearest first, and at most one for each id.
    list: Vec<Trail>,
    /// The distance of the nearest trail that the list had no room for.
    nearest_left_out: Option<f32>,
    /// How many of the baton's drained partitions have had their forwards looked through.
    partitions_seen: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Trail {
    id: u64,
    version: u64,
    distance: f32,
    to: Address,
    there_by: u64,
    /// `None` once the trail has ended. It is kept, so that its forward is not taken up again.
    lookup: Option<Lookup>,
}

impl Trails {
    pub fn has(&self, id: u64) -> bool {
        self.list.iter().any(|trail| trail.id == id)
    }

    fn add(&mut self, trail: Trail, k: usize) {
        self.list.retain(|known| known.id != trail.id);
        let rank = self.list.partition_point(|known| known.distance <= trail.distance);
        self.list.insert(rank, trail);
        if self.list.len() > k + SPARE_TRAILS {
            let left_out = self.list.pop().map(|trail| trail.distance);
            self.nearest_left_out =
                left_out.into_iter().chain(self.nearest_left_out).reduce(f32::min);
        }
    }

    /// The lookups of the trails that have yet to be followed, each with its id.
    pub fn lookups(&mut self) -> impl Iterator<Item = (u64, &mut Lookup)> {
        self.list.iter_mut().filter_map(|trail| Some((trail.id, trail.lookup.as_mut()?)))
    }
}

/// The forwards that a search must look through at the end of one holder's turn.
pub(crate) struct Forwarders {
    /// Each replica, and how far back its forwards matter.
    replicas: Vec<(Arc<SharedIndex>, Duration)>,
    query_point: Vec<f32>,
}

impl Forwarders {
    /// `None` if there are none. The turn's walk or inquiry must be over.
    pub fn after_turn(baton: &mut Baton, collection: &Collection, point: &[f32]) -> Option<Self> {
        if baton.purpose != Purpose::Hits {
            return None;
        }
        let seen_before = std::mem::replace(&mut baton.trails.partitions_seen, baton.drained.len());
        let span_of = |partition| match baton.drained.iter().position(|&id| id == partition) {
            // An id may have been overwritten again by the time that its trail is followed.
            _ if baton.inquiry.is_some() => Some(Duration::MAX),
            // An earlier holder has been through this partition's older forwards.
            Some(position) if position < seen_before && !baton.is_second_try => {
                Some(baton.lifetime)
            }
            Some(_) => Some(Duration::MAX),
            None => None,
        };
        let replicas = collection.local.iter().filter(|(_, replica)| !replica.forwards.is_empty());
        let replicas = replicas.filter_map(|(&id, replica)| Some((replica.clone(), span_of(id)?)));
        let replicas: Vec<_> = replicas.collect();
        (!replicas.is_empty()).then(|| Self { replicas, query_point: point.to_vec() })
    }

    /// Takes up the forwards to would-be results. `now` is when the turn began.
    ///
    /// Once the walk is over, a forward only continues a trail. A search that took up new ones
    /// could be kept going for as long as writers kept overwriting its neighbours.
    pub fn take_up(&self, baton: &mut Baton, space: &Space, now: Moment) {
        let Baton { trails, findings, k, inquiry, .. } = baton;
        let (scoring, distance_per_score) = (space.scoring(), space.to_score(1.0).recip());
        let measure = |point: &[f32]| {
            let distance = scoring.score(&self.query_point, point) * distance_per_score;
            distance - ROUNDING * distance.abs()
        };
        let is_walking = inquiry.is_none();
        let kth = findings.hits.get(*k - 1).map_or(f32::INFINITY, |kth| kth.hit.distance);
        let mut take_up = |&Forward { id, version, ref point, to, there_by }: &Forward| {
            let known = || trails.list.iter().find(|known| known.id == id);
            let distance = match point {
                None => known().map(|known| known.distance),
                Some(_) if !is_walking && known().is_none() => None,
                Some(point) => Some(measure(point)),
            };
            if let Some(distance) = distance
                && findings.would_gain(id, distance, *k)
                && known().is_none_or(|known| known.version < version)
            {
                let lookup = Some(Lookup::at(to.cell));
                trails.add(Trail { id, version, distance, to, there_by, lookup }, *k);
            }
        };
        let scorer = self.replicas[0].0.forwards.scorer(scoring, &self.query_point);
        for (replica, span) in &self.replicas {
            if is_walking {
                let near = (&scorer, space.to_score(kth));
                replica.forwards.for_each_near(near, *span, now, &mut take_up);
            } else {
                replica.forwards.for_each(&mut take_up);
            }
        }
    }
}

/// Gives up the trails that are no longer worth following. If one is, and cannot be followed or
/// was left out, the search is partial.
pub(crate) fn prune(baton: &mut Baton, layout: &Layout, view: &View) {
    let Baton { trails, doubts, findings, k, .. } = baton;
    trails.list.retain_mut(|trail| {
        // The search has read this vector already, and set it aside.
        if doubts.iter().any(|doubt| doubt.is_about(trail.id, trail.version)) {
            trail.lookup = None;
        }
        trail.lookup.is_none()
            || findings.would_gain(trail.id, trail.distance, *k)
                && findings.can_reach(trail.to.cell, layout, view)
    });
    if doubts.is_empty() && trails.lookups().next().is_none() {
        let left_out = trails.nearest_left_out.take();
        findings.partial |= left_out.is_some_and(|distance| findings.has_room_at(distance, *k));
    }
}

/// Follows the trails that end on this server.
pub(crate) fn follow(
    baton: &mut Baton,
    collection: &Collection,
    shortlist: &mut Shortlist,
    me: ServerId,
    now: Moment,
) {
    let mut trails = std::mem::take(&mut baton.trails);
    for trail in &mut trails.list {
        // The record would be taken for the old vector of a doubt about the same id.
        let is_in_doubt = baton.doubts.iter().any(|doubt| doubt.id() == trail.id);
        let Some(lookup) = trail.lookup.as_mut().filter(|_| !is_in_doubt) else { continue };
        lookup.note_visit(me, false);
        let Some((partition, replica)) = collection.leased(trail.to.cell, now) else { continue };
        let index = replica.read();
        if index.last_drop >= trail.there_by {
            trail.lookup = None;
            if let Some(record) = index.locate(trail.to) {
                let space = &collection.layout.space;
                shortlist.add(baton, space, f32::NEG_INFINITY, 0.0, (partition, record));
            }
        }
    }
    baton.trails = trails;
}
