//! What answers every call, whichever protocol brought it. The calls are in `query`, `reads`, `writes`,
//! `admin` and `reports`.

use std::sync::Arc;

use trellis_api::{CheckReport, Error, ErrorCode, Result};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::CheckSummary;
use trellis_types::CollectionId;
use trellis_types::timing::LOOKUP_TIMEOUT;

use crate::Handle;
use crate::admin::aliases::AliasLookups;
use crate::admin::maps::Maps;
use crate::admin::rounds::Rounds;
use crate::gateway::key_ring::KeyRing;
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
    checks: Rounds<CollectionId, CheckSummary>,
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
            checks: Rounds::default(),
        }
    }

    pub async fn check(&self, name: &str) -> Result<CheckReport> {
        let (id, _) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let mut all = CheckReport::default();
        for graph in self.handle.metadata()?.family(id) {
            let handle = self.handle.clone();
            let check = move || async move {
                let checked = handle.operate(graph, Operation::Check).await?;
                let WritePathReply::Report(report) = checked else { unreachable!() };
                Ok(report)
            };
            let report = self.checks.join(graph, check).await.map_err(about(name))?;
            all = CheckReport {
                live: all.live + report.live,
                edges: all.edges + report.edges,
                cross_edges: all.cross_edges + report.cross_edges,
                dangling: all.dangling + report.dangling,
                unreachable: all.unreachable + report.unreachable,
                diverged_replicas: all.diverged_replicas + report.diverged_replicas,
                unlisted: all.unlisted + report.unlisted,
                awaiting_adoption: [all.awaiting_adoption, report.awaiting_adoption]
                    .into_iter()
                    .flatten()
                    .reduce(|a, b| a + b),
            };
        }
        Ok(all)
    }
}

/// Names the collection in an error that says that it does not exist.
pub fn about(name: &str) -> impl Fn(Error) -> Error {
    move |error| match error.code {
        ErrorCode::NotFound => Error::no_such_collection(name),
        _ => error,
    }
}
