//! What a search does about the new vector of an overwrite that is under way.
//!
//! An overwrite takes effect, for searches, when the old vector has left every replica. Until word
//! of that reaches the new vector, it is provisional. To return it too soon would let a later search
//! go back to the old one. To leave it out could make the id vanish, if the old one has just gone.
//! So a search sets it aside as a *doubt*, and when the walk is over it *inquires* at the old
//! vector's partition. It only reads there, so it does not wait for the overwrite's next commit.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_store::SharedIndex;
use trellis_types::{Address, Moment, ServerId};
use trellis_vector::fingerprint;

use crate::baton::Baton;
use crate::findings::Found;
use crate::layout::Layout;
use crate::rerank::Shortlist;
use crate::trail;
use crate::view::{Collection, View};

/// A provisional vector that would otherwise be a hit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Doubt {
    found: Found,
    replaces: Address,
    /// It is the very vector that is searched for.
    is_query: bool,
    /// If the old vertex has been dropped, that was no later in its partition's log than this.
    dropped_by: u64,
    /// Set when a replica's record in the old vertex's slot is read, to that replica's last drop.
    /// If the doubt outlives the read, the slot had been reused, so that replica had made the drop.
    read_after_drop: Option<u64>,
}

impl Doubt {
    pub fn id(&self) -> u64 {
        self.found.hit.id
    }
}

/// A search's round of the replicas that can resolve its doubts, or where its trails end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// The id that it travels for, and who has been asked about that in this round.
    subject: u64,
    asked: Vec<ServerId>,
    /// It gives up with this much time left, so that what it does have gets home.
    reserve: Duration,
}

/// What a baton does next.
pub(crate) enum Step {
    Go(ServerId),
    /// Every replica has dropped a doubt's old vector, but their leader has yet to hear so.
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
    pub fn after_turn(collection: &Collection, point: &[f32]) -> Option<Self> {
        let replicas = collection.local.values().filter(|replica| replica.has_provisional());
        let replicas: Vec<_> = replicas.cloned().collect();
        (!replicas.is_empty()).then(|| Self { replicas, query_fingerprint: fingerprint(point) })
    }

    /// Turns the newly ranked records that are provisional into doubts.
    pub fn set_aside(&self, baton: &mut Baton) {
        baton.findings.ranked.retain(|&found| {
            let mark =
                |replica: &Arc<SharedIndex>| replica.provisional(found.hit.id, found.version);
            let Some(mark) = self.replicas.iter().find_map(mark) else { return true };
            let replaces = mark.replaces;
            let is_query = mark.fingerprint == self.query_fingerprint;
            baton.doubts.push(Doubt {
                found,
                replaces,
                is_query,
                dropped_by: u64::MAX,
                read_after_drop: None,
            });
            false
        });
    }
}

/// What a search whose walk is over must do about its doubts and trails. If nothing, it has none
/// left, and has been marked partial if it had to give any up.
pub(crate) fn next_step(
    baton: &mut Baton,
    layout: &Layout,
    view: &View,
    me: ServerId,
) -> Option<Step> {
    let next =
        next_servers(baton, layout, view).or_else(|| trail::next_servers(baton, layout, view));
    let Baton { doubts, trails, findings, avoid, ruled_out, time_left, .. } = baton;
    let is_usable = |server: &ServerId| view.loads.contains_key(server);
    let is_shunned = |server: &ServerId| avoid.contains(server) || ruled_out.contains(server);
    let earlier = baton.inquiry.take();
    let (subject, servers) = next?;
    let reserve = earlier.as_ref().map_or(*time_left / 4, |earlier| earlier.reserve);
    let mut asked = earlier.filter(|e| e.subject == subject).map_or(Vec::new(), |e| e.asked);
    if *time_left <= reserve {
        findings.partial = true;
        doubts.clear();
        trails.clear();
        return None;
    }
    // Even a shunned server is asked in the end: a slow one is likeliest to have the old vector.
    // Of equals the first is asked, which usually leads, and so can resolve a doubt either way.
    let unasked = servers.iter().copied().filter(|s| is_usable(s) && !asked.contains(s));
    let best = unasked.min_by_key(|server| (*server != me, is_shunned(server)));
    let step = best.map_or(Step::Pause, Step::Go);
    match step {
        Step::Go(server) => asked.push(server),
        Step::Pause => asked.clear(),
    }
    baton.inquiry = Some(Inquiry { subject, asked, reserve });
    Some(step)
}

/// Gives up the doubts that no longer matter. Returns the id of the first of the rest, and the
/// servers that can resolve it.
fn next_servers<'a>(
    baton: &mut Baton,
    layout: &'a Layout,
    view: &View,
) -> Option<(u64, &'a [ServerId])> {
    let Baton { doubts, trails, findings, drained, k, .. } = baton;
    let mut next = None;
    doubts.retain(|doubt| {
        let (Found { hit, .. }, cell) = (doubt.found, doubt.replaces.cell);
        let could_have_found_old = layout.partition_of(cell).is_none_or(|p| drained.contains(&p))
            || trails.iter().any(|trail| trail.id == hit.id);
        // Otherwise the reply is what it would be if the overwrite had not begun.
        if !findings.would_gain(hit.id, hit.distance, *k)
            || !(doubt.is_query || could_have_found_old)
        {
            return false;
        }
        let servers = findings.servers_to_ask(cell, layout, view);
        next = next.or(Some(hit.id).zip(servers));
        servers.is_some()
    });
    next
}

/// Resolves the doubts that this server's replicas can. Returns what is in the old vertices' slots,
/// and at the ends of trails.
pub(crate) fn inquire(baton: &mut Baton, collection: &Collection, now: Moment) -> Shortlist {
    let layout = &collection.layout;
    let mut shortlist = Shortlist::default();
    for mut doubt in std::mem::take(&mut baton.doubts) {
        let Some((partition, replica)) = collection.leased(doubt.replaces.cell, now) else {
            baton.doubts.push(doubt);
            continue;
        };
        let index = replica.read();
        let occupant = index.locate(doubt.replaces);
        // A replica whose slot is occupied may be behind, so its last drop says nothing yet.
        let dropped_here = occupant.is_none().then_some(index.last_drop);
        let proofs = doubt.read_after_drop.take().into_iter().chain(dropped_here);
        doubt.dropped_by = proofs.fold(doubt.dropped_by, u64::min);
        if replica.settled() >= doubt.dropped_by {
            baton.findings.add_hit(doubt.found, baton.k);
            continue;
        }
        if let Some(record) = occupant {
            shortlist.add(baton, &layout.space, f32::NEG_INFINITY, 0.0, (partition, record));
            doubt.read_after_drop = Some(index.last_drop);
        }
        baton.doubts.push(doubt);
    }
    trail::follow(baton, collection, &mut shortlist, now);
    shortlist
}

/// Ends the doubts whose old vectors have just been read, and so still stand.
pub(crate) fn note_old_vectors(baton: &mut Baton) {
    let Baton { doubts, findings, .. } = baton;
    let was_read = |id| findings.ranked.iter().any(|found| found.hit.id == id);
    doubts.retain(|doubt| !(doubt.read_after_drop.is_some() && was_read(doubt.id())));
}
