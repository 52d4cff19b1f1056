//! What servers have used of their machines, as the kernel and the search threads count it.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::proto::{Empty, Times, Usage};
use trellis_api::{Result, SlowLog};

use crate::gateway::call::Call;
use crate::gateway::grpc::GrpcResult;
use crate::host::memory::resident_bytes;
use crate::host::{cpu_times, traffic};
use crate::net::transport::Transport;
use crate::service::Service;

/// How long to wait for a peer's usage. A frozen server that is not yet known to be down delays a
/// status by this much.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// The memory of a copy of an entry of the slow-search log, and of its JSON.
const BYTES_PER_LOG_ENTRY: usize = 512;

impl Service {
    pub fn usage(&self) -> Usage {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let work = self.handle.searchers().work();
        let metadata = self.handle.metadata().ok();
        let collections = metadata.iter().flat_map(|metadata| metadata.visible_collections());
        let measured = collections.filter_map(|(id, collection)| {
            let (name, measured) = (&collection.name, self.handle.recall.measured(id)?);
            Some(((name.clone(), measured.recall), (name.clone(), measured.error)))
        });
        let (measured_recall, measured_recall_error) = measured.unzip();
        Usage {
            cpu_seconds: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
            rss_bytes: resident_bytes(),
            written_bytes: written_bytes().unwrap_or(0),
            expansions: work.steps,
            reads: work.reads,
            cache_hits: work.cache_hits,
            measured_recall,
            measured_recall_error,
            certificate_expires_at_s: self.handle.transport.expires_at_s(),
            no_marker: self.handle.marker.lack(),
            ..self.metrics.usage()
        }
    }

    pub async fn times(&self, call: &Call) -> Result<Times> {
        let threads = call.offload(cpu_times::by_kind_of_thread).await?;
        let (machine_sent_bytes, machine_sent_packets) = call.offload(traffic::sent).await?;
        let searches = Some(self.handle.searchers().search_times());
        Ok(Times { searches, threads, machine_sent_bytes, machine_sent_packets })
    }

    pub async fn slow_log(&self, call: &Call, since_us: u64) -> Result<SlowLog> {
        let log = self.handle.slow_log.read(since_us);
        let entries = log.searches.len() + log.visits.len() + log.stalls.len();
        call.reserve_now(entries * BYTES_PER_LOG_ENTRY)?;
        Ok(log)
    }
}

fn written_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/self/io").ok()?;
    text.lines().find_map(|line| line.strip_prefix("write_bytes:"))?.trim().parse().ok()
}

/// gRPC connections for fetching other servers' usage and matches. Usage is not part of the node's status,
/// because the node does no I/O and cannot measure its process.
#[derive(Default)]
pub struct UsageClients(Mutex<BTreeMap<String, (Channel, CancellationToken)>>);

impl UsageClients {
    pub async fn usage(&self, transport: &Transport, url: &str) -> Option<Usage> {
        let mut client = self.client(transport, url)?;
        self.answer(url, PEER_TIMEOUT, client.get_usage(Empty {})).await
    }

    pub fn client(&self, transport: &Transport, url: &str) -> Option<TrellisClient<Channel>> {
        self.channel(transport, url).map(TrellisClient::new)
    }

    pub fn channel(&self, transport: &Transport, url: &str) -> Option<Channel> {
        let mut channels = self.0.lock();
        if channels.get(url).is_none_or(|(_, revocation)| revocation.is_cancelled()) {
            let channel = transport.grpc(url).ok()?.connect_lazy();
            channels.insert(url.to_owned(), (channel, transport.next_revocation()));
        }
        Some(channels[url].0.clone())
    }

    /// Has the next call make a new connection, since this one may be dead.
    pub fn forget(&self, url: &str) {
        self.0.lock().remove(url);
    }

    async fn answer<T>(
        &self,
        url: &str,
        patience: Duration,
        call: impl Future<Output = GrpcResult<T>>,
    ) -> Option<T> {
        let Ok(Ok(answer)) = timeout(patience, call).await else {
            self.forget(url);
            return None;
        };
        Some(answer.into_inner())
    }
}
