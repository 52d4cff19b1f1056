//! The baton: the whole state of a search between two servers. Whoever holds a copy can carry on.
//!
//! Its parts are the [`Query`], its [`Progress`], its place on the ladder, and the notes of the present [`Visit`].
//! It travels as a [`WireBaton`](wire::WireBaton).

pub(crate) mod cell_queue;
pub(crate) mod filtering;
pub(crate) mod message;
pub(crate) mod query_points;
pub(crate) mod raw;
pub(crate) mod result_set;
pub(crate) mod walk_state;
pub(crate) mod wire;

use std::cell::OnceCell;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::RwLockReadGuard;
use serde::{Deserialize, Serialize};
use trellis_filter::Filter;
use trellis_routing::RoutingLayout;
use trellis_store::{InlineGrantors, PayloadWish, PointerCursor, SharedIndex, VectorIndex};
use trellis_types::{Address, ClockReading, CollectionId, Fence, MAX_K, PartitionId, PointKey};
use trellis_vector::Scoring;

use crate::baton::message::{SearchTicket, ThreadId};
use crate::baton::query_points::QueryPoints;
use crate::baton::result_set::ResultSet;
use crate::baton::walk_state::WalkState;
use crate::consistency::forwarded_hit::ForwardedHits;
use crate::consistency::lease_checks::CheckHandle;
use crate::consistency::provisional::{PendingHit, Resolution};
use crate::consistency::read_positions::{ReadPositions, ReplicaRead};
use crate::handoff::route::Detours;
use crate::ladder::climb::Climb;
use crate::ladder::effort::Effort;
use crate::request::{EngineRequest, Reason};
use crate::view::CollectionView;

#[derive(Clone, Debug, Default)]
pub(crate) struct Baton {
    pub query: Query,
    pub progress: Progress,
    pub climb: Climb,
    /// A vertex that the search treats as absent.
    pub hidden: Option<Address>,
    pub visit: Visit,
}

/// What is sought. No holder changes it, except that a search may become exact.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Query {
    pub ticket: SearchTicket,
    pub coordinator: ThreadId,
    pub collection: CollectionId,
    /// The client's vector.
    #[serde(with = "crate::baton::raw")]
    pub vector: Vec<f32>,
    /// How many results are wanted.
    pub k: usize,
    /// Whether this is a shadow search, which measures another search's recall and has no client.
    pub is_shadow: bool,
    /// Whether every vector must be scored.
    pub is_exact: bool,
    pub filter: Option<Arc<Filter>>,
    pub payloads: PayloadWish,
    /// The longest that the search can run by any server's clock: its whole deadline, plus an
    /// eighth as slack.
    pub lifetime: Duration,
}

/// How far the search has got. Each holder adds to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub walk: WalkState,
    pub results: ResultSet,
    pub detours: Detours,

    /// Whether holders must report each hand-off to the coordinator.
    pub report_hand_offs: bool,
    /// Whether this baton replaces one that was lost with its holder, or outrun by moves. The search has
    /// been admitted once, so it is not shed as a new search would be.
    pub replaces_lost: bool,
    /// Whether this baton is a hedge that has not visited a holder yet. The earlier baton may still
    /// finish.
    pub is_spare: bool,
    /// Whether the search ended with too few hits, and has [begun again](Self::begin_again).
    pub is_second_try: bool,
    /// The time until the deadline. It is a duration and not a clock reading, so that clock skew
    /// between servers cannot stretch it.
    pub time_left: Duration,
    pub read: ReadPositions,

    /// Hits that are set aside, because they are the new vectors of overwrites under way.
    pub pending_hits: Vec<PendingHit>,
    /// Would-be results that were overwritten while the search ran, or just before.
    pub forwarded_hits: ForwardedHits,
    /// Present once the walk is over, while the baton travels only to resolve its pending hits and
    /// forwarded hits.
    pub resolution: Option<Resolution>,
}

/// What the present holder notes during one visit. It does not travel.
#[derive(Clone, Debug, Default)]
pub(crate) struct Visit {
    pub points: OnceCell<QueryPoints>,
    /// The grantors of the replicas that the present holder has just read.
    pub leases_used: Vec<InlineGrantors>,
    /// When the leases end on the lists of long vectors that it has scored, by the other servers' clocks.
    pub list_ends: Vec<Arc<[ClockReading]>>,
    /// The first round of [probes](crate::consistency::probes) since the search reached this server.
    pub first_round: Option<u64>,
    pub lease_check: Option<CheckHandle>,
    /// How far a long exact search has looked through the forwarding pointers of each replica here.
    pub pointer_cursors: Vec<(Weak<SharedIndex>, PointerCursor)>,
    /// Whether some of those pointers have expired, so that another server may soon lack them.
    pub has_outlasted_pointers: bool,
    /// The least [fine score](trellis_vector::Space::fine_score_of) of the records that the present
    /// holder has measured. It is kept only where scores may be tied by a large coordinate.
    pub finest: Option<f32>,
    /// The ids of the records in the last batch that failed the filter.
    pub rejected: Vec<PointKey>,
    /// The [`Filter::cost`] of the payloads that have been judged in this turn at the thread.
    pub filter_cost: usize,
    /// How many whole turns such payloads have taken.
    pub filter_turns: u32,
    /// The last vector that went into `finest`.
    pub last_examined: Option<Vec<u8>>,
}

impl Baton {
    pub fn for_hits(
        ticket: SearchTicket,
        coordinator: ThreadId,
        request: EngineRequest,
        collection: &CollectionView,
    ) -> Self {
        let effort = Effort::for_hits(&request, collection.target_recall);
        let EngineRequest { vector, k, deadline, is_shadow, is_exact, .. } = request;
        let query = Query {
            ticket,
            coordinator,
            collection: request.collection,
            vector,
            k,
            is_shadow,
            is_exact,
            filter: request.filter,
            payloads: request.payloads,
            lifetime: deadline + deadline / 8,
        };
        let progress = Progress { time_left: deadline, ..Progress::default() };
        let (climb, hidden) = (Climb::pinned_at(request.rung), request.hidden);
        let mut baton = Self { query, progress, climb, hidden, visit: Visit::default() };
        baton.plan_walk(effort, &request.route, collection);
        baton
    }

    /// Says that the reply may lack results that a full one would have.
    pub fn mark_partial(&mut self, reason: Reason) {
        self.progress.results.mark_partial(reason);
    }

    /// Locks a replica whose lease has been checked, and notes that the visit relies on that lease.
    pub fn read<'a>(
        &mut self,
        partition: PartitionId,
        replica: &'a SharedIndex,
    ) -> RwLockReadGuard<'a, VectorIndex> {
        self.rely_on(ReplicaRead::begin(partition, replica));
        replica.read()
    }

    pub fn rely_on(&mut self, ReplicaRead { grantors, position, fence }: ReplicaRead) {
        self.progress.results.fence = Some(Fence { partition: position.partition, version: fence });
        if self.progress.read.note(position) && !self.visit.leases_used.contains(&grantors) {
            self.visit.leases_used.push(grantors);
        }
    }

    /// How the search scores points.
    pub fn scoring(&self, layout: &RoutingLayout) -> Scoring {
        layout.space.scoring()
    }

    /// Charges a wait to the search's deadline.
    pub fn spend(&mut self, waited: Duration) {
        self.progress.time_left = self.progress.time_left.saturating_sub(waited);
    }

    /// Whether each visit now reads one batch of records, of what may be hundreds.
    pub fn is_sifting(&self) -> bool {
        self.progress.walk.sifting.is_some()
    }

    /// Whether this is a shadow search that scans a thousand cells, and does not walk.
    pub fn is_wide_scan(&self) -> bool {
        self.query.is_shadow && self.climb.pinned.is_none()
    }

    pub fn is_for_client(&self) -> bool {
        !self.query.is_shadow
    }

    /// All the time that a search for hits was given. `lifetime` is nine eighths of it.
    pub fn deadline(&self) -> Duration {
        self.query.lifetime - self.query.lifetime / 9
    }

    /// How much of its deadline the search has used.
    pub fn age(&self) -> Duration {
        self.deadline().saturating_sub(self.progress.time_left)
    }

    /// Whether this is a search that no holder has begun, and so one that may be shed.
    pub fn is_new_search(&self) -> bool {
        !self.has_begun() && !self.progress.replaces_lost && !self.progress.is_second_try
    }

    /// Whether this could have come from a coordinator, for a collection of `dim` dimensions.
    pub fn is_well_formed(&self, dim: usize) -> bool {
        self.query.vector.len() == dim
            && self.query.vector.iter().all(|x| x.is_finite())
            && (1..=MAX_K).contains(&self.query.k)
            && self.progress.walk.is_well_formed(self.query.k)
            && self.progress.results.trace.steps < u32::MAX / 2
    }
}
