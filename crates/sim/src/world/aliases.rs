//! An alias that is switched between the run's two collections, and removed, amid the faults. Lookups
//! stand for its clients here, and so does every search whose fence would let the API answer through it.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand};
use trellis_node::{Error, Reply, Request, RequestId};
use trellis_types::Fence;

use super::event_queue::{SearchEvent, WorldEvent};
use super::{SECOND_NAME, World};
use crate::history::{AliasCall, AliasOperation, NameResponse, Time};

const ALIAS: &str = "live";
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// For each other request, the chance of a switch and of a lookup.
const SWITCH_SHARE: f64 = 0.04;
const LOOKUP_SHARE: f64 = 0.3;

impl World {
    pub(super) fn act_as_client_of_alias(&mut self) {
        if !self.scenario.has_alias {
            return;
        }
        let server = self.rng.below(self.machines.len());
        if self.owner.is_active && self.rng.chance(SWITCH_SHARE) {
            let second =
                self.api_view(server).and_then(|api| api.metadata.collection_named(SECOND_NAME));
            let (lasting, second) = (Some(self.workload.collection), second.map(|(id, _)| id));
            let target = self.rng.pick(&[lasting, lasting, second, second, None]);
            self.call_alias(server, AliasCall::Switch(target));
        } else if self.rng.chance(LOOKUP_SHARE) {
            self.call_alias(server, AliasCall::Lookup);
        }
    }

    /// Asks every server right after a switch is acknowledged, which is when a stale one is most likely to show.
    pub(super) fn follow_up_switch(&mut self) {
        (0..self.machines.len()).for_each(|server| self.call_alias(server, AliasCall::Lookup));
    }

    fn call_alias(&mut self, server: usize, call: AliasCall) {
        if self.machines[server].process.is_none() {
            return;
        }
        let request = match call {
            AliasCall::Search => unreachable!("searches are only observed"),
            AliasCall::Lookup => {
                Request::Lookup { name: Some(ALIAS.into()), timeout: LOOKUP_TIMEOUT }
            }
            AliasCall::Switch(target) => {
                Request::Change(MetadataCommand::SwitchAliases([(ALIAS.into(), target)].into()))
            }
        };
        let (sent, id) = (self.now(), self.tell(server, request));
        self.history
            .alias_operations
            .insert(id, AliasOperation { server, call, sent, response: None });
        self.record_alias_reply(id);
    }

    /// For a new search, the copy of the metadata by which the API would resolve the alias.
    pub(super) fn copy_for_alias(
        &self,
        server: usize,
        event: &SearchEvent,
    ) -> Option<Arc<Metadata>> {
        let is_wanted = self.scenario.has_alias && matches!(event, SearchEvent::Request { .. });
        Some(self.api_view(server).filter(|_| is_wanted)?.metadata.clone())
    }

    /// Records a search as one through the alias, if its fence vouches for that copy.
    pub(super) fn record_search_by_alias(
        &mut self,
        server: usize,
        (sent, copy): (Time, Arc<Metadata>),
        fence: Option<Fence>,
    ) {
        let is_proved = fence.is_some_and(|fence| copy.is_vouched_for(ALIAS, fence));
        if let Some((id, _)) = copy.meaning_of(ALIAS).filter(|_| is_proved) {
            let (call, response) = (AliasCall::Search, Some((self.now(), NameResponse::Done(id))));
            let all = &mut self.history.alias_operations;
            let unused = RequestId(u64::MAX - all.len() as u64);
            all.insert(unused, AliasOperation { server, call, sent, response });
        }
    }

    /// Records the reply to a request, if it has come and is about the alias.
    pub(super) fn record_alias_reply(&mut self, id: RequestId) {
        let now = self.now();
        let Some(operation) = self.history.alias_operations.get_mut(&id) else { return };
        let shown =
            |target: Option<_>| target.map_or(NameResponse::NoSuchCollection, NameResponse::Done);
        let response = match (self.operator_replies.remove(&id), operation.call) {
            (None | Some(Reply::Failed(Error::TimedOut(_))), _) => return,
            (Some(Reply::Metadata(copy)), _) => shown(copy.meaning_of(ALIAS).map(|(id, _)| id)),
            (Some(Reply::Changed { .. }), AliasCall::Switch(target)) => {
                self.owner.counts.switches += 1;
                self.event_queue.add(Duration::from_nanos(1), WorldEvent::AliasSwitched);
                shown(target)
            }
            _ => NameResponse::Refused,
        };
        operation.response = Some((now, response));
        tracing::debug!(time = ?now, "{operation:?}");
    }
}
