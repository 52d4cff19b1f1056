//! What answers every call, whichever protocol brought it. The calls are in `query`, `reads`, `writes`,
//! `admin` and `reports`.

use std::sync::Arc;

use trellis_api::{CheckReport, Error, ErrorCode};
use trellis_types::CollectionId;

use crate::Handle;
use crate::admin::aliases::AliasLookups;
use crate::admin::maps::Maps;
use crate::admin::rounds::Rounds;
use crate::gateway::key_ring::KeyRing;
use crate::query::BareScores;
use crate::reads::hedging::ReadHedging;
use crate::reads::paid_reads::UsualPayloads;
use crate::reports::counts::Metrics;
use crate::reports::usage::UsageClients;

pub struct Service {
    pub handle: Arc<Handle>,
    pub keys: Arc<KeyRing>,
    pub metrics: Metrics,
    pub peers: UsageClients,
    pub maps: Maps,
    pub alias_lookups: AliasLookups,
    pub usual_payloads: UsualPayloads,
    pub read_hedging: ReadHedging,
    pub bare_scores: BareScores,
    pub bare_records: Rounds<CollectionId, ()>,
    pub checks: Rounds<CollectionId, CheckReport>,
}

impl Service {
    pub fn new(handle: Arc<Handle>, keys: Arc<KeyRing>) -> Self {
        Self {
            handle,
            keys,
            metrics: Metrics::default(),
            peers: UsageClients::default(),
            maps: Maps::default(),
            alias_lookups: AliasLookups::default(),
            usual_payloads: UsualPayloads::default(),
            read_hedging: ReadHedging::default(),
            bare_scores: BareScores::default(),
            bare_records: Rounds::default(),
            checks: Rounds::default(),
        }
    }
}

/// Names the collection in an error that says that it does not exist.
pub fn about(name: &str) -> impl Fn(Error) -> Error {
    move |error| match error.code {
        ErrorCode::NotFound => Error::no_such_collection(name),
        _ => error,
    }
}
