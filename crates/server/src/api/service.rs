//! What answers every call, whichever protocol brought it. The calls are in this module's siblings.

use std::sync::Arc;

use trellis_api::{CheckReport, Error, ErrorCode, Result};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::CheckSummary;
use trellis_types::CollectionId;
use trellis_types::timing::LOOKUP_TIMEOUT;

use super::aliases::AliasLookups;
use super::counts::Metrics;
use super::maps::Maps;
use super::paid_reads::UsualPayloads;
use super::rounds::Rounds;
use super::usage::UsageClients;
use crate::Handle;

pub struct Service {
    pub handle: Arc<Handle>,
    pub metrics: Metrics,
    pub peers: UsageClients,
    pub maps: Maps,
    pub alias_lookups: AliasLookups,
    pub usual_payloads: UsualPayloads,
    checks: Rounds<CollectionId, CheckSummary>,
}

impl Service {
    pub fn new(handle: Arc<Handle>) -> Self {
        Self {
            handle,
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
        let handle = self.handle.clone();
        let check = move || async move {
            let checked = handle.operate(id, Operation::Check).await?;
            let WritePathReply::Report(report) = checked else { unreachable!() };
            Ok(report)
        };
        let report = self.checks.join(id, check).await.map_err(about(name))?;
        Ok(CheckReport {
            live: report.live,
            edges: report.edges,
            cross_edges: report.cross_edges,
            dangling: report.dangling,
            unreachable: report.unreachable,
            diverged_replicas: report.diverged_replicas,
            unlisted: report.unlisted,
            awaiting_adoption: report.awaiting_adoption,
        })
    }
}

/// Names the collection in an error that says that it does not exist.
pub fn about(name: &str) -> impl Fn(Error) -> Error {
    move |error| match error.code {
        ErrorCode::NotFound => Error::no_such_collection(name),
        _ => error,
    }
}
