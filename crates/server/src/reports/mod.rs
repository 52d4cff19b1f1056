//! What a server tells operators and clients about itself and its cluster.

pub mod counts;
mod keys;
mod latencies;
mod metrics;
pub mod slow_log;
pub mod usage;

use futures::future::join_all;
use trellis_api::proto::{PartitionRoute, Routes, RoutesRequest, ServerRoute};
use trellis_api::{
    ClusterSettings, ClusterStatus, DrainReport, Error, Health, PartitionStatus, Result,
    ServerStatus, WaiverReport,
};
use trellis_cluster::Metadata;
use trellis_node::Status;
use trellis_types::ServerId;
use trellis_types::format;
use trellis_types::timing::ROUTES_TIMEOUT;

use crate::gateway::call::Call;
use crate::net::expiry;
use crate::service::Service;

impl Service {
    pub fn health(&self) -> Health {
        let cluster = self.handle.metadata().ok().map(|metadata| metadata.cluster.to_string());
        Health {
            server: self.handle.id().ok().map(|id| id.0),
            ready: self.handle.is_ready(),
            cluster,
        }
    }

    /// The load that this server last reported to its peers.
    pub fn load(&self) -> f32 {
        let told = self.handle.id().ok().and_then(|id| self.handle.view().loads.get(&id).copied());
        told.unwrap_or_default()
    }

    pub async fn cluster(&self) -> Result<ClusterStatus> {
        let mut cluster = self.cluster_without_usage().await?;
        let me = self.health().server;
        let completed = cluster.servers.into_iter().map(|server| async move {
            let usage = match server.up {
                _ if Some(server.id) == me => Some(self.usage()),
                true => self.peers.usage(&self.handle.transport, &server.url).await,
                false => None,
            };
            let usage = usage.unwrap_or_default();
            let warning = usage.certificate_expires_at_s.and_then(|expires_at_s| {
                expiry::warning(&format!("server {}", server.id), expires_at_s)
            });
            let warning = warning.into_iter().chain(self.other_keys_warning(server.id, &usage));
            let server = ServerStatus {
                cpu_seconds: usage.cpu_seconds,
                rss_bytes: usage.rss_bytes,
                written_bytes: usage.written_bytes,
                searches: usage.searches,
                expansions: usage.expansions,
                reads: usage.reads,
                cache_hits: usage.cache_hits,
                measured_recall: usage.measured_recall,
                measured_recall_error: usage.measured_recall_error,
                incomplete_searches: usage.incomplete_searches,
                handoffs: usage.handoffs,
                latency_counts: usage.latency_counts,
                saved_writes: usage.saved_writes,
                no_marker: usage.no_marker,
                ..server
            };
            (server, warning)
        });
        let (servers, warnings): (_, Vec<_>) = join_all(completed).await.into_iter().unzip();
        cluster.servers = servers;
        cluster.warnings.extend(warnings.into_iter().flatten());
        if let Some(key) = crate::gateway::Call::current_key().filter(|key| !key.is_for_all()) {
            keys::confine(&mut cluster, &key);
        }
        Ok(cluster)
    }

    pub async fn cluster_without_usage(&self) -> Result<ClusterStatus> {
        let Status { metadata, metadata_has_leader, servers, partitions, warnings } =
            self.handle.status().await?;
        let servers = servers.into_iter().zip(metadata.servers.values()).map(|(server, listed)| {
            ServerStatus {
                id: server.id.0,
                url: self.handle.transport.url(&listed.endpoint),
                up: server.up,
                ready: server.ready,
                zone: listed.zone.clone().unwrap_or_default(),
                memory_budget_bytes: listed.memory_bytes,
                index_bytes: server.index_bytes,
                stored_vectors: server.stored_vectors,
                oldest_format: listed.build.formats.start().0.into(),
                newest_format: listed.build.formats.end().0.into(),
                build: listed.build.name.clone(),
                ..Default::default()
            }
        });
        let partitions = partitions.into_iter().map(|partition| PartitionStatus {
            id: partition.id.0,
            collection: metadata.collections[&partition.collection].name.clone(),
            replicas: numbers(&partition.replicas),
            read_replicas: numbers(&partition.read_replicas),
            serving: numbers(&partition.serving),
            leader: partition.leader.map(|leader| leader.0),
            count: partition.count,
            count_is_current: partition.count_is_current,
            lag: partition.lag,
            linking_backlog: partition.figures.unlinked,
            outbox_backlog: partition.figures.outbox_messages,
            tombstones: partition.figures.tombstones,
            reassignments: partition.figures.reassignments,
            read_only: partition.figures.is_sealed,
            damaged: partition.is_damaged,
            check_step: partition.check_step.map(|step| step.name().into()),
        });
        let servers = servers.collect();
        let partitions = partitions.collect();
        let settings = Some(shown_settings(&metadata));
        let format = metadata.format().0.into();
        let cluster = metadata.cluster.to_string();
        Ok(ClusterStatus {
            servers,
            partitions,
            settings,
            format,
            warnings,
            cluster,
            metadata_has_leader,
        })
    }

    pub async fn configure(&self, settings: ClusterSettings) -> Result<ClusterSettings> {
        let ClusterSettings { require_witness, hold_format } = settings;
        if let Some(is_held) = hold_format {
            self.handle.hold_format(is_held).await?;
        }
        if let Some(require_witness) = require_witness {
            let settings = trellis_cluster::ClusterSettings { require_witness };
            let configured = self.handle.configure(settings).await;
            configured
                .map_err(|error| if hold_format.is_some() { error.in_doubt() } else { error })?;
        }
        Ok(shown_settings(&*self.handle.metadata().map_err(Error::in_doubt)?))
    }

    pub async fn drain(&self, server: u32) -> Result<DrainReport> {
        let id = ServerId(server);
        self.handle.drain(id).await?;
        let metadata = self.handle.metadata()?;
        let replicas = metadata.replicas_on(id) as u32;
        let removed = metadata.has_removed(id);
        Ok(DrainReport { server, replicas, removed })
    }

    pub async fn waive(&self, server: u32, without: &[u32], revive: bool) -> Result<WaiverReport> {
        let ServerId(me) = self.handle.id()?;
        if server != me {
            return Err(Error::invalid(format!(
                "this is server {me}; send the call to server {server} itself"
            )));
        }
        if without.is_empty() && !revive {
            return Err(Error::invalid("name the servers that are gone for good in `without`"));
        }
        let without = without.iter().copied().map(ServerId).collect();
        let awaited = self.handle.waive(trellis_node::Waiver { without, revive }).await?;
        Ok(WaiverReport { server, awaited: numbers(&awaited) })
    }

    pub async fn routes(&self, call: &Call, request: RoutesRequest) -> Result<Routes> {
        let api_view = self.handle.api_view()?;
        let view = self.handle.view();
        // A client takes a server that names no majority for one that is cut off.
        let quick = view.loads.keys().filter(|id| !api_view.slow.contains(id));
        let spares_slow = 2 * quick.count() > api_view.metadata.servers.len();
        let takes_calls =
            |id| !(api_view.leaving.contains(id) || spares_slow && api_view.slow.contains(id));
        let servers = api_view.metadata.servers.iter().map(|(id, server)| ServerRoute {
            id: id.0,
            url: self.handle.transport.url(&server.endpoint),
            load: view.loads.get(id).copied().filter(|_| takes_calls(id)),
            threads: trellis_node::drivers_among(server.threads as usize) as u32,
            zone: server.zone.clone().unwrap_or_default(),
        });
        let (answered_by, servers) = (api_view.server.0, servers.collect());
        let cluster = self.handle.metadata()?.cluster.to_string();
        let format = api_view.metadata.format().0.into();
        let mut routes = Routes { answered_by, servers, cluster, format, ..Default::default() };
        self.maps.retain(|id| view.collections.contains_key(id));
        if request.collection.is_empty() {
            return Ok(routes);
        }

        // Stale metadata is good enough here. Routes are only hints, so those of a dropped
        // collection do no harm.
        let id = match self.handle.metadata()?.meaning_of(&request.collection) {
            Some((id, stored))
                if stored.is_visible()
                    && crate::gateway::access::check_scope(&stored.name).is_ok() =>
            {
                id
            }
            _ => self.look_up_in_service(&request.collection, ROUTES_TIMEOUT).await?.0,
        };
        let loading = || Error::unavailable("this server is still catching up; try another");
        let view = self.handle.view();
        let collection = view.collections.get(&id).ok_or_else(loading)?;
        let layout = collection.layout.clone();
        let partitions = layout.partitions.iter().map(|partition| PartitionRoute {
            id: partition.id.0,
            servers: numbers(&partition.servers),
        });
        routes.partitions = partitions.collect();
        let generation = layout.version.generation - u32::from(layout.former.is_some());
        // The map's version changes with the router, and also when a collection is recreated under
        // the same name.
        let version = u64::from(generation) << 32 | u64::from(id.0);
        // A client that is too old for the router does without the map, and starts searches anywhere.
        let is_readable = request.format >= format::FormatVersion::PAYLOADS.0.into();
        routes.map_version = Some(version);
        if request.map_version != Some(version) && is_readable && !request.omit_map {
            routes.map =
                Some(self.maps.get(call, id, version, layout, collection.target_recall).await?);
        }
        Ok(routes)
    }
}

fn shown_settings(metadata: &Metadata) -> ClusterSettings {
    ClusterSettings {
        require_witness: Some(metadata.settings.require_witness),
        hold_format: Some(metadata.is_format_held),
    }
}

fn numbers(servers: &[ServerId]) -> Vec<u32> {
    servers.iter().map(|server| server.0).collect()
}
