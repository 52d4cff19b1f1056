//! What a search does about the new vector of an overwrite that is under way.
//!
//! An overwrite takes effect, for searches, when the old vector has left every replica. The new
//! vector is provisional until its partition is told so. A search that returned it too soon could
//! be followed by one that returns the old vector. A search that left it out could lose the id, if
//! the old vector has just gone. So a search sets the new vector aside as a *pending hit*. When the
//! walk is over, the search *resolves* the pending hit, by asking the old vector's replicas whether
//! they still have it. That is only a read, so the search does not wait for the overwrite's next
//! commit.
//!
//! The cost of a resolution is its hand-offs, so it makes few. Each server that the baton reaches
//! is asked about all pending hits and forwarded hits at once. A replica that has removed a vector
//! is not asked about it again. When all replicas have removed it, the search waits at their
//! leader, which is the first to learn that the removal has settled.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_routing::RoutingLayout;
use trellis_store::SharedIndex;
use trellis_types::{Address, CellId, Moment, PointKey, ServerId};
use trellis_vector::fingerprint;

use crate::baton::result_set::VersionedHit;
use crate::baton::{Baton, Progress};
use crate::consistency::forwarded_hit;
use crate::consistency::read_positions::ReplicaRead;
use crate::request::Reason;
use crate::rerank::shortlist::Shortlist;
use crate::view::{CollectionView, View};

/// How many visits in a row a baton may make by [`BatonStep::Stay`]. Those visits nest on the
/// stack, so after this many the baton goes through the queue.
const MAX_STAYS: u8 = 4;

/// A provisional vector that would otherwise be a hit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingHit {
    found: VersionedHit,
    /// The address of the old vertex.
    replaces: Address,
    /// Whether the new vector is the query itself.
    is_query: bool,
    /// A log index of the old vertex's partition by which that vertex is known to have been
    /// removed, or `u64::MAX` if no replica has shown a removal yet.
    removed_by: u64,
    /// A tentative `removed_by`, set while the record in the old vertex's slot is being read: the
    /// log index at which that replica last removed any vertex. If the record is the old vector,
    /// the pending hit ends. If not, the slot has been reused, so the old vertex was removed by
    /// this index.
    read_after_removal: Option<u64>,
    lookup: ReplicaLookup,
}

impl PendingHit {
    pub fn id(&self) -> PointKey {
        self.found.hit.id
    }

    /// Whether this pending hit is for the given write of the id, or for a later one.
    pub fn is_about(&self, id: PointKey, version: u64) -> bool {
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
    /// While the search has more time left than this, it waits at a leader without asking the
    /// followers.
    patience: Duration,
    /// The search gives up when it has this much time left, so that its other hits still reach the
    /// coordinator before the deadline.
    reserve: Duration,
    /// How many visits in a row the baton has made by [`BatonStep::Stay`].
    stays: u8,
}

/// What a baton does next. Only a search that is resolving overwrites stays or pauses.
pub(crate) enum BatonStep {
    /// Visit the given server next, which may be the present holder.
    Go(ServerId),
    /// Visit this server again at once. Resolving takes only a few lookups, which are not
    /// worth a wait in the queue.
    Stay,
    /// Wait a moment, because no server can say more yet. Usually the baton is then at a leader
    /// that has yet to see a removal settle.
    Pause,
}

/// Keeps the provisional vectors that one holder has read from becoming hits.
pub(crate) struct ProvisionalFilter {
    /// The replicas that had a provisional vertex when the holder's walk or resolution ended.
    replicas: Vec<Arc<SharedIndex>>,
    query_fingerprint: u16,
}

impl ProvisionalFilter {
    /// Call this after the holder's walk or resolution. Returns `None` if no replica here has a
    /// provisional vertex, so that nothing needs filtering.
    pub fn after_walk(baton: &Baton, collection: &CollectionView) -> Option<Self> {
        let replicas = collection.local.values().filter(|replica| replica.has_provisional());
        let replicas: Vec<_> = replicas.cloned().collect();
        let own_fingerprint = || fingerprint(&baton.own_point(&collection.layout));
        (!replicas.is_empty()).then(|| Self { replicas, query_fingerprint: own_fingerprint() })
    }

    /// Turns the newly ranked records that are provisional into pending hits.
    pub fn set_aside(&self, baton: &mut Baton) {
        baton.progress.results.ranked.retain(|&found| {
            let mark =
                |replica: &Arc<SharedIndex>| replica.provisional(found.hit.id, found.version);
            let Some(mark) = self.replicas.iter().find_map(mark) else { return true };
            if baton
                .progress
                .pending_hits
                .iter()
                .any(|pending_hit| pending_hit.is_about(found.hit.id, found.version))
            {
                return false;
            }
            let replaces = mark.replaces;
            let is_query = mark.fingerprint == self.query_fingerprint;
            baton.progress.pending_hits.push(PendingHit {
                found,
                replaces,
                is_query,
                removed_by: u64::MAX,
                read_after_removal: None,
                lookup: ReplicaLookup::at(replaces.cell),
            });
            false
        });
    }
}

/// The next step in resolving a search's pending hits and forwarded hits, once its walk is over.
/// Returns `None` if none is left. The results have then been marked partial if any had to be given
/// up.
pub(crate) fn next_step(
    baton: &mut Baton,
    layout: &RoutingLayout,
    view: &View,
    me: ServerId,
) -> Option<BatonStep> {
    prune(baton, layout, view);
    forwarded_hit::prune(baton, layout, view);
    let Progress { pending_hits, forwarded_hits, results, detours, time_left, resolution, .. } =
        &mut baton.progress;
    // A forwarded hit waits for any pending hit about the same id.
    let of_forwarded_hits = forwarded_hits
        .lookups()
        .filter(|&(id, _)| pending_hits.iter().all(|pending_hit| pending_hit.id() != id));
    let of_forwarded_hits: Vec<_> = of_forwarded_hits.map(|(_, lookup)| lookup).collect();
    let mut lookups: Vec<_> = pending_hits
        .iter_mut()
        .map(|pending| &mut pending.lookup)
        .chain(of_forwarded_hits)
        .collect();
    if lookups.is_empty() {
        *resolution = None;
        return None;
    }
    let new =
        Resolution { patience: *time_left - *time_left / 8, reserve: *time_left / 4, stays: 0 };
    let Resolution { patience, reserve, stays } = resolution.unwrap_or(new);
    if *time_left <= reserve {
        results.mark_partial(Reason::Deadline);
        (*pending_hits, *forwarded_hits, *resolution) = Default::default();
        return None;
    }

    // Prefer this server, and then one that is not avoided. An avoided server is still asked in the
    // end, because a slow replica is the likeliest to have the old vector. Ties go to the first
    // replica, which is usually the leader, and so can resolve a pending hit whether or not the
    // removal has happened.
    let is_up = |server: &ServerId| view.loads.contains_key(server);
    let is_avoided =
        |server: &ServerId| detours.avoid.contains(server) || detours.ruled_out.contains(server);
    let waits = |lookup: &ReplicaLookup| lookup.leader == Some(me) && *time_left > patience;
    // A leader hears from a distant replica in half the time that a visit there would take.
    let is_worth_asking = |lookup: &ReplicaLookup, server| {
        let is_needless =
            view.avoided().any(|it| it == server) && lookup.leader.is_some_and(|at| is_up(&at));
        server == me || !waits(lookup) && !is_needless
    };
    let unasked = lookups.iter().flat_map(|lookup| {
        lookup.unasked(layout).filter(|&server| is_worth_asking(lookup, server))
    });
    let best = unasked.filter(is_up).min_by_key(|server| (*server != me, is_avoided(server)));
    let leaders = lookups.iter().filter_map(|lookup| lookup.leader).filter(is_up);
    let other_leader = leaders.min_by_key(|&leader| leader != me).filter(|&leader| leader != me);
    let may_stay = best == Some(me) && stays < MAX_STAYS;
    *resolution =
        Some(Resolution { patience, reserve, stays: if may_stay { stays + 1 } else { 0 } });
    if let Some(server) = best.or(other_leader) {
        return Some(if may_stay { BatonStep::Stay } else { BatonStep::Go(server) });
    }
    // After the pause, ask the leader again, or all replicas if none is known to lead.
    for lookup in &mut lookups {
        let leader = lookup.leader.filter(is_up);
        lookup.asked.retain(|&server| leader.is_some() && server != me);
    }
    Some(BatonStep::Pause)
}

/// Gives up the pending hits that no longer matter, and those that no server is up to resolve.
fn prune(baton: &mut Baton, layout: &RoutingLayout, view: &View) {
    let Progress { pending_hits, forwarded_hits, results, walk, .. } = &mut baton.progress;
    pending_hits.retain(|pending_hit| {
        let (VersionedHit { hit, .. }, cell) = (pending_hit.found, pending_hit.replaces.cell);
        let could_have_found_old =
            layout.partition_of(cell).is_none_or(|p| walk.searched.contains(&p))
                || forwarded_hits.has(hit.id);
        // The pending hit matters only if it is the query itself, or if the search may have lost
        // the id by looking for the old vector after it had gone. In any other case the reply is
        // what it would have been before the overwrite began.
        results.would_gain(hit.id, hit.distance, baton.query.k)
            && (pending_hit.is_query || could_have_found_old)
            && results.can_reach(cell, layout, view)
    });
}

/// Has a visit confirm the leases that a resolution on this server would need after it. They then
/// share its round of probes, and cost no round trip of their own.
pub(crate) fn confirm_ahead(baton: &mut Baton, collection: &CollectionView, now: Moment) {
    let Progress { pending_hits, forwarded_hits, .. } = &mut baton.progress;
    let forwarded = forwarded_hits.lookups().map(|(_, lookup)| lookup.cell);
    let cells =
        Vec::from_iter(pending_hits.iter().map(|pending| pending.lookup.cell).chain(forwarded));
    for (partition, replica) in cells.into_iter().filter_map(|cell| collection.leased(cell, now)) {
        baton.rely_on(ReplicaRead::begin(partition, replica));
    }
}

/// Resolves the pending hits that this server's replicas can decide. Returns the records that must
/// be read: those in the old vertices' slots, and those to which forwarding pointers lead.
pub(crate) fn resolve(
    baton: &mut Baton,
    collection: &CollectionView,
    me: ServerId,
    now: Moment,
) -> Shortlist {
    let layout = &collection.layout;
    let mut shortlist = Shortlist::default();
    for mut pending_hit in std::mem::take(&mut baton.progress.pending_hits) {
        let leased = collection.leased(pending_hit.replaces.cell, now);
        let was_asked = pending_hit.lookup.asked.contains(&me);
        pending_hit.lookup.note_visit(me, leased.is_some_and(|(_, replica)| replica.leads()));
        let Some((partition, replica)) = leased else {
            baton.progress.pending_hits.push(pending_hit);
            continue;
        };
        let index = baton.read(partition, replica);
        let occupant = index.locate(pending_hit.replaces);
        // An empty slot proves that this replica has removed the old vertex. An occupied slot
        // proves nothing until its record has been read, because the replica may be behind.
        let removed_here = occupant.is_none().then_some(index.last_removal);
        let proofs = pending_hit.read_after_removal.take().into_iter().chain(removed_here);
        pending_hit.removed_by = proofs.fold(pending_hit.removed_by, u64::min);
        if replica.settled() >= pending_hit.removed_by {
            baton.progress.results.add_hit(pending_hit.found, baton.query.k);
            continue;
        }
        // Read the slot only on the first visit. Had an earlier read found the old vector, the
        // pending hit would have ended.
        if let Some(record) = occupant.filter(|_| !was_asked) {
            shortlist.add(baton, &layout.space, f32::NEG_INFINITY, 0.0, (partition, record));
            pending_hit.read_after_removal = Some(index.last_removal);
        }
        baton.progress.pending_hits.push(pending_hit);
    }
    forwarded_hit::follow(baton, collection, &mut shortlist, me, now);
    shortlist
}

/// Discards the pending hits whose old vectors have just been read. Those overwrites have not taken
/// effect yet.
pub(crate) fn note_old_vectors(baton: &mut Baton) {
    let Progress { pending_hits, results, .. } = &mut baton.progress;
    // An old vector that fails the filter must not look removed.
    let rejected = std::mem::take(&mut baton.visit.rejected);
    let was_read =
        |id| results.ranked.iter().any(|found| found.hit.id == id) || rejected.contains(&id);
    pending_hits.retain(|pending_hit| {
        !(pending_hit.read_after_removal.is_some() && was_read(pending_hit.id()))
    });
}

/// Discards the pending hits whose old vertices' slots were to be read, when reading has been cut
/// short. The next visit would take a read that was never made for proof that the old vector has
/// gone. The reply must already be partial.
pub(crate) fn give_up_unread(baton: &mut Baton) {
    baton.progress.pending_hits.retain(|pending_hit| pending_hit.read_after_removal.is_none());
}
