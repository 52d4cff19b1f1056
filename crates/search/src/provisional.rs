//! What a search does about the new vector of an overwrite that is under way.
//!
//! An overwrite takes effect, for searches, when the old vector has left every replica. Until word
//! of that reaches the new vector, it is provisional. To return it too soon would let a later search
//! go back to the old one. To leave it out could make the id vanish, if the old one has just gone.
//! So a search sets it aside as a *pending hit*, and when the walk is over it *resolves* that at
//! the old vector's partition. It only reads there, so it does not wait for the overwrite's next
//! commit.
//!
//! Hand-offs are what a resolution costs, so it makes few. Each server that it comes to is asked
//! about all of its pending hits and forwarded hits at once. A replica that has dropped a vector is
//! not asked about it again. When all have dropped it, the search waits at their leader, which will
//! hear so first.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_routing::RoutingLayout;
use trellis_store::SharedIndex;
use trellis_types::{Address, CellId, Moment, ServerId};
use trellis_vector::fingerprint;

use crate::baton::Baton;
use crate::forwarded_hit;
use crate::rerank::Shortlist;
use crate::result_set::VersionedHit;
use crate::view::{CollectionView, View};

/// Turns that are taken at once nest on the stack, so after this many the baton joins the queue.
const MAX_STAYS: u8 = 4;

/// A provisional vector that would otherwise be a hit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingHit {
    found: VersionedHit,
    replaces: Address,
    /// It is the very vector that is searched for.
    is_query: bool,
    /// If the old vertex has been dropped, that was no later in its partition's log than this.
    dropped_by: u64,
    /// Set when a replica's record in the old vertex's slot is read, to that replica's last drop.
    /// If the pending hit outlives the read, the slot had been reused, so that replica had made the
    /// drop.
    read_after_drop: Option<u64>,
    lookup: ReplicaLookup,
}

impl PendingHit {
    pub fn id(&self) -> u64 {
        self.found.hit.id
    }

    /// Whether it is about this write of the id, or a later one.
    pub fn is_about(&self, id: u64, version: u64) -> bool {
        self.id() == id && self.found.version >= version
    }
}

/// How far a search has got in asking the replicas of one cell about a pending hit or a forwarded
/// hit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaLookup {
    cell: CellId,
    asked: Vec<ServerId>,
    /// The server whose replica led the partition when it was asked.
    leader: Option<ServerId>,
}

impl ReplicaLookup {
    pub fn at(cell: CellId) -> Self {
        Self { cell, asked: Vec::new(), leader: None }
    }

    pub fn note_visit(&mut self, server: ServerId, leads: bool) {
        if !self.asked.contains(&server) {
            self.asked.push(server);
        }
        if leads || self.leader == Some(server) {
            self.leader = leads.then_some(server);
        }
    }

    fn unasked(&self, layout: &RoutingLayout) -> impl Iterator<Item = ServerId> {
        let servers = layout.partition_of(self.cell).map_or(&[][..], |p| layout.servers_of(p));
        servers.iter().copied().filter(|server| !self.asked.contains(server))
    }
}

/// The limits on what a search spends on its pending hits and forwarded hits, once its walk is
/// over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Resolution {
    /// While it has more than this much time left, it waits at a leader without asking the followers.
    patience: Duration,
    /// It gives up with this much time left, so that what it does have gets home.
    reserve: Duration,
    /// How many turns in a row it has taken by [`ResolutionStep::Stay`].
    stays: u8,
}

/// What a baton does next.
pub(crate) enum ResolutionStep {
    Go(ServerId),
    /// It resolves them on this server at once. That is a few lookups, and not worth a wait in the
    /// queue.
    Stay,
    /// No server can tell it more yet. Usually this is a leader that has yet to see a drop settle.
    Pause,
}

/// Keeps provisional vectors from leaving one holder as hits.
pub(crate) struct Screen {
    /// Those that had a provisional vertex when the holder's turn was over.
    replicas: Vec<Arc<SharedIndex>>,
    query_fingerprint: u16,
}

impl Screen {
    /// `None` if the turn, which must be over, can have seen nothing provisional.
    pub fn after_turn(collection: &CollectionView, point: &[f32]) -> Option<Self> {
        let replicas = collection.local.values().filter(|replica| replica.has_provisional());
        let replicas: Vec<_> = replicas.cloned().collect();
        (!replicas.is_empty()).then(|| Self { replicas, query_fingerprint: fingerprint(point) })
    }

    /// Turns the newly ranked records that are provisional into pending hits.
    pub fn set_aside(&self, baton: &mut Baton) {
        baton.result_set.ranked.retain(|&found| {
            let mark =
                |replica: &Arc<SharedIndex>| replica.provisional(found.hit.id, found.version);
            let Some(mark) = self.replicas.iter().find_map(mark) else { return true };
            if baton
                .pending_hits
                .iter()
                .any(|pending_hit| pending_hit.is_about(found.hit.id, found.version))
            {
                return false;
            }
            let replaces = mark.replaces;
            let is_query = mark.fingerprint == self.query_fingerprint;
            baton.pending_hits.push(PendingHit {
                found,
                replaces,
                is_query,
                dropped_by: u64::MAX,
                read_after_drop: None,
                lookup: ReplicaLookup::at(replaces.cell),
            });
            false
        });
    }
}

/// What a search whose walk is over must do about its pending hits and forwarded hits. If nothing,
/// it has none left, and has been marked partial if it had to give any up.
pub(crate) fn next_step(
    baton: &mut Baton,
    layout: &RoutingLayout,
    view: &View,
    me: ServerId,
) -> Option<ResolutionStep> {
    prune(baton, layout, view);
    forwarded_hit::prune(baton, layout, view);
    let Baton {
        pending_hits,
        forwarded_hits,
        result_set,
        avoid,
        ruled_out,
        time_left,
        resolution,
        ..
    } = baton;
    // A forwarded hit waits for any pending hit about the same id.
    let of_forwarded_hits = forwarded_hits
        .lookups()
        .filter(|&(id, _)| pending_hits.iter().all(|pending_hit| pending_hit.id() != id));
    let of_forwarded_hits: Vec<_> = of_forwarded_hits.map(|(_, lookup)| lookup).collect();
    let mut lookups: Vec<_> =
        pending_hits.iter_mut().map(|d| &mut d.lookup).chain(of_forwarded_hits).collect();
    if lookups.is_empty() {
        *resolution = None;
        return None;
    }
    let new =
        Resolution { patience: *time_left - *time_left / 8, reserve: *time_left / 4, stays: 0 };
    let Resolution { patience, reserve, stays } = resolution.unwrap_or(new);
    if *time_left <= reserve {
        result_set.partial = true;
        (*pending_hits, *forwarded_hits, *resolution) = Default::default();
        return None;
    }

    // Even a shunned server is asked in the end: a slow one is likeliest to have the old vector.
    // Of equals the first is asked, which usually leads, and so can resolve a pending hit either
    // way.
    let is_up = |server: &ServerId| view.loads.contains_key(server);
    let is_shunned = |server: &ServerId| avoid.contains(server) || ruled_out.contains(server);
    let waits = |lookup: &ReplicaLookup| lookup.leader == Some(me) && *time_left > patience;
    let unasked = lookups
        .iter()
        .flat_map(|lookup| lookup.unasked(layout).filter(|&server| server == me || !waits(lookup)));
    let best = unasked.filter(is_up).min_by_key(|server| (*server != me, is_shunned(server)));
    let leaders = lookups.iter().filter_map(|lookup| lookup.leader).filter(is_up);
    let other_leader = leaders.min_by_key(|&leader| leader != me).filter(|&leader| leader != me);
    let may_stay = best == Some(me) && stays < MAX_STAYS;
    *resolution =
        Some(Resolution { patience, reserve, stays: if may_stay { stays + 1 } else { 0 } });
    if let Some(server) = best.or(other_leader) {
        return Some(if may_stay { ResolutionStep::Stay } else { ResolutionStep::Go(server) });
    }
    // After the pause, ask the leader again, or all replicas if none is known to lead.
    for lookup in &mut lookups {
        let leader = lookup.leader.filter(is_up);
        lookup.asked.retain(|&server| leader.is_some() && server != me);
    }
    Some(ResolutionStep::Pause)
}

/// Gives up the pending hits that no longer matter, and those that no server is up to resolve.
fn prune(baton: &mut Baton, layout: &RoutingLayout, view: &View) {
    let Baton { pending_hits, forwarded_hits, result_set, searched, k, .. } = baton;
    pending_hits.retain(|pending_hit| {
        let (VersionedHit { hit, .. }, cell) = (pending_hit.found, pending_hit.replaces.cell);
        let could_have_found_old = layout.partition_of(cell).is_none_or(|p| searched.contains(&p))
            || forwarded_hits.has(hit.id);
        // Otherwise the reply is what it would be if the overwrite had not begun.
        result_set.would_gain(hit.id, hit.distance, *k)
            && (pending_hit.is_query || could_have_found_old)
            && result_set.can_reach(cell, layout, view)
    });
}

/// Resolves the pending hits that this server's replicas can. Returns what is in the old vertices'
/// slots, and at the ends of forwarding pointers.
pub(crate) fn resolve(
    baton: &mut Baton,
    collection: &CollectionView,
    me: ServerId,
    now: Moment,
) -> Shortlist {
    let layout = &collection.layout;
    let mut shortlist = Shortlist::default();
    for mut pending_hit in std::mem::take(&mut baton.pending_hits) {
        let leased = collection.leased(pending_hit.replaces.cell, now);
        let was_asked = pending_hit.lookup.asked.contains(&me);
        pending_hit.lookup.note_visit(me, leased.is_some_and(|(_, replica)| replica.leads()));
        let Some((partition, replica)) = leased else {
            baton.pending_hits.push(pending_hit);
            continue;
        };
        let index = replica.read();
        let occupant = index.locate(pending_hit.replaces);
        // A replica whose slot is occupied may be behind, so its last drop says nothing yet.
        let dropped_here = occupant.is_none().then_some(index.last_drop);
        let proofs = pending_hit.read_after_drop.take().into_iter().chain(dropped_here);
        pending_hit.dropped_by = proofs.fold(pending_hit.dropped_by, u64::min);
        if replica.settled() >= pending_hit.dropped_by {
            baton.result_set.add_hit(pending_hit.found, baton.k);
            continue;
        }
        // A record that was read here before was another id's, or the pending hit would have ended.
        if let Some(record) = occupant.filter(|_| !was_asked) {
            shortlist.add(baton, &layout.space, f32::NEG_INFINITY, 0.0, (partition, record));
            pending_hit.read_after_drop = Some(index.last_drop);
        }
        baton.pending_hits.push(pending_hit);
    }
    forwarded_hit::follow(baton, collection, &mut shortlist, me, now);
    shortlist
}

/// Ends the pending hits whose old vectors have just been read, and so still stand.
pub(crate) fn note_old_vectors(baton: &mut Baton) {
    let Baton { pending_hits, result_set, .. } = baton;
    let was_read = |id| result_set.ranked.iter().any(|found| found.hit.id == id);
    pending_hits.retain(|pending_hit| {
        !(pending_hit.read_after_drop.is_some() && was_read(pending_hit.id()))
    });
}
