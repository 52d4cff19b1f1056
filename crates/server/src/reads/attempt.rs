//! One attempt at a scan or a read of replicas: which server it asks about each partition, and how it asks them.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use trellis_api::proto::scan_step::Step;
use trellis_api::proto::{ScanReply, ScanStep};
use trellis_api::{Error, ErrorCode, Result};
use trellis_node::ApiView;
use trellis_search::View;
use trellis_types::payload::MAX_REPLY_BYTES;
use trellis_types::{PartitionId, ServerId};

use super::replica_scan;
use crate::gateway::call::Call;
use crate::service::Service;

/// How often a server that is reading is checked for being down.
const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// A search asks no more of a server at which it has failed so often.
const MOST_FAILURES: usize = 2;

/// One server's part in an attempt.
pub struct Part {
    pub server: ServerId,
    steps: UnboundedSender<ScanStep>,
    replies: BoxStream<'static, Result<ScanReply>>,
    /// How many steps it has yet to answer.
    owed: usize,
}

impl Part {
    /// If the server has gone, the wait for its reply will show that.
    pub fn send(&mut self, step: Step) {
        _ = self.steps.unbounded_send(ScanStep { step: Some(step) });
        self.owed += 1;
    }
}

/// The server that an attempt failed at.
pub struct Failure {
    pub server: ServerId,
    /// Its refusal, if it had no room.
    pub no_room: Option<Error>,
    /// The partitions for which it had no lease, if that was all.
    declined: Vec<PartitionId>,
}

impl Failure {
    fn at(server: ServerId) -> Self {
        Self { server, no_room: None, declined: Vec::new() }
    }

    pub fn of(server: ServerId, error: Error) -> Self {
        Self { no_room: (error.code == ErrorCode::Overloaded).then_some(error), ..Self::at(server) }
    }
}

/// What a call's earlier attempts have shown.
#[derive(Clone, Default)]
pub struct Detours {
    failed: Vec<ServerId>,
    declined: Vec<(ServerId, PartitionId)>,
    pub overdue: Vec<ServerId>,
}

impl Detours {
    pub fn note(&mut self, Failure { server, declined, .. }: &Failure) {
        self.failed.extend(declined.is_empty().then_some(server));
        self.declined.extend(declined.iter().map(|&partition| (*server, partition)));
    }

    pub fn failures(&self, server: ServerId) -> usize {
        self.failed.iter().filter(|&&other| other == server).count()
    }
}

/// The servers that an attempt has asked, and those whose replies it is waiting for.
#[derive(Default)]
pub struct Asked {
    pub all: Vec<ServerId>,
    pub awaited: Vec<ServerId>,
}

pub struct Attempt<'a> {
    pub service: &'a Service,
    pub call: &'a Call,
    pub view: Arc<View>,
    pub api_view: Arc<ApiView>,
    pub asked: Arc<Mutex<Asked>>,
    detours: Detours,
    ejected: Vec<ServerId>,
}

impl<'a> Attempt<'a> {
    pub fn new(service: &'a Service, call: &'a Call, detours: &Detours) -> Result<Self> {
        let (view, api_view) = (service.handle.view(), service.handle.api_view()?);
        let ejected = service.read_hedging.ejected();
        let (asked, detours) = (Arc::default(), detours.clone());
        Ok(Self { service, call, view, api_view, asked, detours, ejected })
    }

    /// Those of a partition's serving replicas that a search may still ask. These calls cannot be relayed, but a link
    /// that is gone round may well have healed, so it gets one try.
    pub fn usable(&self, partition: PartitionId, serving: &[ServerId]) -> Vec<ServerId> {
        let is_usable = |&&server: &&ServerId| {
            self.detours.failures(server) < MOST_FAILURES
                && !self.detours.declined.contains(&(server, partition))
                && !(self.view.relays.contains_key(&server)
                    && self.detours.overdue.contains(&server))
        };
        serving.iter().filter(is_usable).copied().collect()
    }

    /// The fittest of some servers. Of equals it is the one of least `cost`, and this one if possible.
    pub fn choose<C: Ord>(
        &self,
        servers: &[ServerId],
        cost: impl Fn(ServerId) -> C,
    ) -> Option<ServerId> {
        let is_slow = |server| {
            self.view.avoided().any(|it| it == server) || self.view.relays.contains_key(&server)
        };
        // The more other servers there are, the more often each must have been tried before a slow one is.
        let quick = servers.iter().filter(|&&server| !is_slow(server)).count();
        servers.iter().copied().min_by_key(|&server| {
            let tries = self.detours.overdue.iter().filter(|&&late| late == server).count()
                + self.detours.failures(server);
            // A busy host ejects sound servers now and then, so that counts for less than being known to be slow.
            let handicap = if is_slow(server) { quick } else { 0 };
            let fitness = (tries + handicap, tries, self.ejected.contains(&server));
            let is_far = !self.view.own_zone.contains(&server);
            (fitness, is_far, cost(server), server != self.api_view.server)
        })
    }

    /// Sends a server its first step.
    pub fn open(&self, server: ServerId, first: Step) -> Result<Part, Failure> {
        let ((steps, sent), handle) = (unbounded(), &self.service.handle);
        let replies = if server == self.api_view.server {
            replica_scan::serve(handle.clone(), self.call.clone(), sent)
        } else {
            let endpoint = self.api_view.endpoint_of(server).ok_or(Failure::at(server))?;
            let client =
                self.service.peers.client(&handle.transport, &handle.transport.url(endpoint));
            let mut client =
                client.ok_or(Failure::at(server))?.max_decoding_message_size(2 * MAX_REPLY_BYTES);
            let opened = async move {
                Ok::<_, tonic::Status>(client.scan_replicas(sent).await?.into_inner())
            };
            opened.try_flatten_stream().map_err(Error::from).boxed()
        };
        self.asked.lock().all.push(server);
        let mut part = Part { server, steps, replies, owed: 0 };
        part.send(first);
        Ok(part)
    }

    /// Sends all parts one more step, if it is given, and returns each one's reply to its last.
    pub async fn take_step(
        &self,
        parts: &mut [Part],
        step: Option<Step>,
        patience: Duration,
    ) -> Result<Vec<ScanReply>, Failure> {
        for (part, step) in parts.iter_mut().zip(step.iter().cycle()) {
            part.send(step.clone());
        }
        self.asked.lock().awaited = parts.iter().map(|part| part.server).collect();
        try_join_all(parts.iter_mut().map(|part| self.last_reply(part, patience))).await
    }

    async fn last_reply(&self, part: &mut Part, patience: Duration) -> Result<ScanReply, Failure> {
        let (server, mut waited) = (part.server, Duration::ZERO);
        while waited < patience && self.service.handle.view().loads.contains_key(&server) {
            let Ok(reply) = timeout(CHECK_PERIOD, part.replies.next()).await else {
                waited += CHECK_PERIOD;
                continue;
            };
            let reply = reply.ok_or(Failure::at(server))?.map_err(|it| Failure::of(server, it))?;
            if server != self.api_view.server {
                self.service.read_hedging.hear(server);
            }
            if !reply.declined.is_empty() {
                let declined = reply.declined.into_iter().map(PartitionId).collect();
                return Err(Failure { declined, ..Failure::at(server) });
            }
            part.owed -= 1;
            if part.owed == 0 {
                self.asked.lock().awaited.retain(|&other| other != server);
                return Ok(reply);
            }
        }
        Err(Failure::at(server))
    }
}
