//! How a search keeps an id that is overwritten while it runs.
//!
//! It may have passed the new place too early and the old one too late. The old place then has a
//! [forward](trellis_store::Forward). If the new vector belongs among the results, the search takes
//! up a *trail*, and when its walk is over it reads what lies at the end, unless it has the id by
//! then. What it reads is screened like any other record.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::{Forward, SharedIndex};
use trellis_types::{Address, Moment, PartitionId, ServerId};
use trellis_vector::Space;

use crate::baton::{Baton, Purpose};
use crate::layout::Layout;
use crate::rerank::Shortlist;
use crate::view::{Collection, View};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub id: u64,
    version: u64,
    distance: f32,
    to: Address,
    there_by: u64,
    /// Set once it has been followed. It is kept, so that its forward is not taken up again.
    ended_in: Option<PartitionId>,
}

/// The replicas that a search has looked in, if they have forwards. The turn must be over.
pub(crate) fn with_forwards(baton: &Baton, collection: &Collection) -> Vec<Arc<SharedIndex>> {
    if baton.purpose != Purpose::Hits || baton.ignore.is_some() {
        return Vec::new();
    }
    // An id may have been overwritten again by the time that its trail is followed.
    let was_searched = |partition: PartitionId| {
        baton.drained.contains(&partition)
            || baton.trails.iter().any(|trail| trail.ended_in == Some(partition))
    };
    let replicas = collection.local.iter();
    let replicas = replicas.filter(|&(&id, r)| !r.forwards.is_empty() && was_searched(id));
    replicas.map(|(_, replica)| replica.clone()).collect()
}

/// Takes up the forwards to would-be results. Those from before the search began do not matter,
/// since the new vector was there to be found, but no two servers' clocks can tell which those are.
pub(crate) fn take_up(baton: &mut Baton, space: &Space, replica: &SharedIndex, now: Moment) {
    let Baton { trails, findings, query, k, lifetime, .. } = baton;
    replica.forwards.for_each_within(*lifetime, now, |forward| {
        let &Forward { id, version, to, there_by, .. } = forward;
        let distance = space.distance(query, &forward.vector);
        if !findings.would_gain(id, distance, *k)
            || trails.iter().any(|known| known.id == id && known.version >= version)
        {
            return;
        }
        trails.retain(|known| known.id != id);
        let rank = trails.partition_point(|known| known.distance <= distance);
        trails.insert(rank, Trail { id, version, distance, to, there_by, ended_in: None });
        // Some may lead to nothing, so there are spares.
        trails.truncate(2 * *k + 8);
    });
}

/// The id of the first trail that is still worth following, and the servers at its end. Any that
/// cannot be followed make the search partial.
pub(crate) fn next_servers<'a>(
    baton: &mut Baton,
    layout: &'a Layout,
    view: &View,
) -> Option<(u64, &'a [ServerId])> {
    let Baton { trails, findings, k, .. } = baton;
    let mut next = None;
    trails.retain(|trail| {
        if trail.ended_in.is_some() || !findings.would_gain(trail.id, trail.distance, *k) {
            return trail.ended_in.is_some();
        }
        let servers = findings.servers_to_ask(trail.to.cell, layout, view);
        next = next.or(Some(trail.id).zip(servers));
        servers.is_some()
    });
    next
}

/// Follows the trails that end on this server.
pub(crate) fn follow(
    baton: &mut Baton,
    collection: &Collection,
    shortlist: &mut Shortlist,
    now: Moment,
) {
    let mut trails = std::mem::take(&mut baton.trails);
    for trail in trails.iter_mut().filter(|trail| trail.ended_in.is_none()) {
        // The record would be taken for the old vector of a doubt about the same id.
        let is_in_doubt = baton.doubts.iter().any(|doubt| doubt.id() == trail.id);
        if is_in_doubt || !baton.findings.would_gain(trail.id, trail.distance, baton.k) {
            continue;
        }
        let Some((partition, replica)) = collection.leased(trail.to.cell, now) else { continue };
        let index = replica.read();
        if index.last_drop >= trail.there_by {
            trail.ended_in = Some(partition);
            if let Some(record) = index.locate(trail.to) {
                let space = &collection.layout.space;
                shortlist.add(baton, space, f32::NEG_INFINITY, 0.0, (partition, record));
            }
        }
    }
    baton.trails = trails;
}
