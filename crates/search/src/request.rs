//! A search's request, and its answer.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_filter::Filter;
use trellis_routing::Route;
use trellis_store::PayloadWish;
use trellis_types::format::Since;
use trellis_types::{Address, CollectionId, Fence, PartitionId, PointKey, ServerId};

use crate::PartTimes;
use crate::ladder::rung::Rung;
use crate::ladder::signs::Signs;
use crate::rerank::payloads::CarriedPayload;
use crate::schedule::shares::KeyTag;

/// A search for the `k` nearest vectors.
#[derive(Clone, Debug)]
pub struct EngineRequest {
    pub collection: CollectionId,
    /// As the client gave it, and already validated against the collection's schema.
    pub vector: Vec<f32>,
    /// The vector's near cells, if the client has looked them up.
    pub route: Route,
    pub k: usize,
    /// The time left to answer in.
    pub deadline: Duration,
    /// Fixes the beam at this width.
    pub beam: Option<u32>,
    /// Pins the rung to which the search climbs, whatever the audits say and however idle the servers are.
    /// Its own evidence may still take it higher. Before format 9 only its first server knows this.
    pub rung: Option<Rung>,
    /// A vertex that the search treats as absent, so that a stored vector can stand for a new query.
    /// Before format 9 only its first server knows this.
    pub hidden: Option<Address>,
    /// Whether this is a shadow search, which has no client and yields to those that have. Unless its
    /// rung is pinned, it scans widely and is nearly exact. Servers of format 8 send such ones during an upgrade.
    pub is_shadow: bool,
    /// Whether to score every vector, and so miss none. The beam is then ignored.
    pub is_exact: bool,
    pub filter: Option<Arc<Filter>>,
    /// Which payloads the answer is to [carry](Self::carry_payloads).
    pub payloads: PayloadWish,
    /// The API key whose share of each thread it uses.
    pub key: KeyTag,
}

impl EngineRequest {
    /// A search at the collection's own settings.
    pub fn new(collection: CollectionId, vector: Vec<f32>, k: usize, deadline: Duration) -> Self {
        let key = KeyTag::default();
        Self {
            collection,
            vector,
            route: Route::default(),
            k,
            deadline,
            beam: None,
            rung: None,
            hidden: None,
            is_shadow: false,
            is_exact: false,
            filter: None,
            payloads: PayloadWish::None,
            key,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    /// Distinct ids, nearest first.
    pub hits: Vec<EngineHit>,
    pub payloads: Vec<CarriedPayload>,
    /// Whether the search ended for a reason other than its stopping rule.
    pub partial: bool,
    /// The partitions that the search needed and could not reach.
    pub missing_partitions: Vec<PartitionId>,
    pub trace: Trace,
    /// That of a replica whose lease was confirmed during the search, if any was read.
    pub fence: Option<Fence>,
    /// Its time on the coordinator, if the host has filled that in.
    pub times: Option<Box<PartTimes>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EngineHit {
    pub id: PointKey,
    pub distance: f32,
    /// Where to read the payload, if there is one.
    pub payload: Option<trellis_types::payload::PayloadRef>,
}

/// The work that a search did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The baton's holders, in order.
    pub servers: Vec<ServerId>,
    /// Vertices expanded.
    pub steps: u32,
    /// Codes scored by scanning their cells, and not by following edges.
    pub scanned: u32,
    /// Blocks read from disk.
    pub reads: u32,
    /// Blocks found in the cache.
    pub cache_hits: u32,
    /// How long its holders' threads have worked on it, as their hosts measured.
    pub busy: Duration,
    /// Why the reply is partial, if it is.
    pub partial: Option<Reason>,
    /// The rung at which it ended, and the signs of its lean walk. A search has neither if it was
    /// exact from the start, fixed its beam or toured its matches, or was sent in format 8.
    #[serde(with = "Since::<9>")]
    pub rung: Option<Rung>,
    #[serde(with = "Since::<9>")]
    pub signs: Option<Signs>,
}

/// Why a reply is partial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// There was no time for the rest of the search.
    Deadline,
    /// The search reached a limit on its steps, its beam, its reads or its lists.
    Limit,
    /// No server could be reached for a cell that the search needed.
    Unreachable,
    /// A vector may have moved past the search, and its forwarding pointer is gone.
    Moved,
}

impl Trace {
    pub fn charge(&mut self, worked: Duration) {
        self.busy = self.busy.saturating_add(worked);
    }

    /// The baton's hand-offs after it reached its first server.
    pub fn handoffs(&self) -> usize {
        self.servers.len().saturating_sub(1)
    }
}

/// Why a search has no answer at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SearchError {
    #[error("the collection does not exist")]
    UnknownCollection,
    #[error("the server is overloaded; send fewer searches, or try again later")]
    Overloaded,
    #[error("the deadline passed before the search began; raise deadline_ms")]
    DeadlineExceeded,
}
