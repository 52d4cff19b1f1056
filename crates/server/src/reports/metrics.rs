//! `/metrics`. Calls are [counted](super::counts) as they end; everything else is read when Prometheus asks.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::time::timeout;
use trellis_api::proto::{Times, Usage};
use trellis_api::{ClusterStatus, PartitionStatus, ServerStatus};

use crate::gateway::call::Call;
use crate::net::refusals;
use crate::service::Service;

const DISK_PATIENCE: Duration = Duration::from_secs(1);

impl Service {
    pub async fn render_metrics(&self, call: &Call) -> String {
        let (usage, me) = (self.usage(), self.health().server);
        let cluster = self.cluster_without_usage().await.ok();
        let mut servers = cluster.iter().flat_map(|cluster| &cluster.servers);
        let server = servers.find(|server| Some(server.id) == me).cloned();
        let mut root = Registry::default();
        root.register("process_cpu_seconds", "CPU time", ConstCounter::new(usage.cpu_seconds));
        root.register("process_resident_memory_bytes", "RSS", ConstGauge::new(usage.rss_bytes));

        let registry = root.sub_registry_with_prefix("trellis");
        self.register_counts(registry);
        register_server(registry, server.as_ref(), &usage);
        registry.register("load", "Busy share of search threads", ConstGauge::new(self.load()));
        self.register_recall(registry);
        self.register_keys(registry);
        self.register_backups(registry);
        self.register_disk(registry, call).await;
        self.register_times(registry, self.times(call).await.unwrap_or_default());
        // A server that knows no cluster says nothing of it, since a zero would resolve an alert.
        if let Some(mut cluster) = cluster {
            register_cluster(registry, &cluster);
            // Each partition is reported by its leader alone, so that a sum over servers is right.
            cluster.partitions.retain(|partition| me.is_some() && partition.leader == me);
            register_partitions(registry, &cluster.partitions);
        }

        let mut text = String::new();
        encode(&mut text, &root).expect("a string takes any write");
        text
    }

    fn register_times(&self, registry: &mut Registry, times: Times) {
        type Seconds<const LABELS: usize> =
            Family<[(&'static str, String); LABELS], Counter<f64, AtomicU64>>;
        let [parts, stalls, runnable] = [(); 3].map(|()| Seconds::<1>::default());
        let cpu = Seconds::<2>::default();
        for (part, ms) in times.searches.unwrap_or_default().named() {
            parts.get_or_create(&[("part", part.into())]).inc_by(ms / 1e3);
        }
        for (cause, time) in self.handle.slow_log.stalled() {
            stalls.get_or_create(&[("cause", cause.into())]).inc_by(time.as_secs_f64());
        }
        // The time of `other` is a difference of rounded counts. It can fall, which a counter must
        // not.
        for (kind, used) in times.threads.into_iter().filter(|(kind, _)| kind != "other") {
            let kind = ("threads", kind);
            for (mode, seconds) in [("user", used.user_seconds), ("kernel", used.kernel_seconds)] {
                cpu.get_or_create(&[kind.clone(), ("mode", mode.into())]).inc_by(seconds);
            }
            runnable.get_or_create(&[kind]).inc_by(used.runnable_seconds);
        }
        registry.register("search_part_seconds", "Where searches' time went here", parts);
        registry.register("stall_seconds", "Time for which search threads were stalled", stalls);
        registry.register("thread_cpu_seconds", "CPU time by kind of thread", cpu);
        registry.register("thread_runnable_seconds", "Time spent waiting for a core", runnable);
    }

    /// A disk that does not answer is left out, so that the other metrics still come.
    async fn register_disk(&self, registry: &mut Registry, call: &Call) {
        let disk = self.handle.disk.clone();
        let measured = timeout(DISK_PATIENCE, call.offload(move || disk.free_bytes())).await;
        if let Ok(Ok(Ok(free_bytes))) = measured {
            let help = "Free space on the disk of the data directory";
            registry.register("disk_free_bytes", help, ConstGauge::new(free_bytes));
        }
        let reserve = ConstGauge::new(self.handle.reserved_disk_bytes);
        registry.register(
            "disk_reserved_bytes",
            "With less free, the disk counts as full",
            reserve,
        );
    }

    fn register_backups(&self, registry: &mut Registry) {
        let times = Family::<[(&str, String); 1], Gauge<u64, AtomicU64>>::default();
        let metadata = self.handle.metadata().ok();
        for (_, collection) in metadata.iter().flat_map(|metadata| metadata.visible_collections()) {
            if let Some(began_s) = collection.last_backup_s {
                times.get_or_create(&[("collection", collection.name.clone())]).set(began_s);
            }
        }
        let help = "When the newest finished backup began, for collections that have had one";
        registry.register("last_backup_timestamp_seconds", help, times);
    }

    fn register_keys(&self, registry: &mut Registry) {
        let families = [(); 3].map(|()| Family::<[(&str, String); 1], Counter>::default());
        let keys = self.keys.all();
        for (key, _) in keys.iter() {
            let trellis_security::KeyCounts { calls, searches, writes } = key.counts();
            for (family, count) in families.iter().zip([calls, searches, writes]) {
                family
                    .get_or_create(&[("key", key.name())])
                    .inc_by(count.load(std::sync::atomic::Ordering::Relaxed));
            }
        }
        let [calls, searches, writes] = families;
        registry.register("key_calls", "Calls, by API key", calls);
        registry.register("key_searches", "Searches, by API key", searches);
        registry.register("key_writes", "Items of writes, by API key", writes);
    }

    fn register_recall(&self, registry: &mut Registry) {
        type ByCollection = Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>;
        let [targets, recalls, errors, trials] = [(); 4].map(|()| ByCollection::default());
        let metadata = self.handle.metadata().ok();
        for (&id, collection) in metadata.iter().flat_map(|metadata| &metadata.collections) {
            let label = [("collection", collection.name.clone())];
            targets.get_or_create(&label).set(collection.target_recall.into());
            trials
                .get_or_create(&label)
                .set(self.handle.recall.keeper.evidence(id).trials().into());
            if let Some(measured) = self.handle.recall.measured(id) {
                recalls.get_or_create(&label).set(measured.recall.into());
                errors.get_or_create(&label).set(measured.error.into());
            }
        }
        registry.register("target_recall", "What searches aim at", targets);
        registry.register("measured_recall", "Of sampled searches, against exact ones", recalls);
        let help = "The true recall is within this of the measured one, 19 times in 20";
        registry.register("measured_recall_error", help, errors);
        registry.register("recall_trials", "The trials on which searches' effort rests", trials);
    }
}

fn register_server(registry: &mut Registry, server: Option<&ServerStatus>, usage: &Usage) {
    if let Some(expires_at_s) = usage.certificate_expires_at_s {
        let help = "When the certificate expires, or its authority's if that is sooner";
        let name = "certificate_expiry_timestamp_seconds";
        registry.register(name, help, ConstGauge::new(expires_at_s));
    }
    for (name, help, value) in [
        ("search_steps", "Vertices expanded", usage.expansions),
        ("block_reads", "Blocks read from SSD", usage.reads),
        ("cache_hits", "Blocks found in the cache", usage.cache_hits),
        ("refused_connections", "For a certificate, a version or a limit", refusals::count()),
        ("written_bytes", "Bytes written to disk", usage.written_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let is_ready = server.is_some_and(|server| server.ready);
    registry.register("ready", "1 if /readyz gives 200", ConstGauge::new(u64::from(is_ready)));
    let Some(server) = server else { return };
    for (name, help, value) in [
        ("memory_budget_bytes", "The most that the process may use", server.memory_budget_bytes),
        ("index_bytes", "The size on disk of the replicas here", server.index_bytes),
        ("stored_vectors", "Live vectors in the replicas here", server.stored_vectors),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

/// Registers cluster-wide gauges, as this server sees them. Every server reports these, because a
/// partition with no leader would otherwise go unreported.
fn register_cluster(registry: &mut Registry, cluster: &ClusterStatus) {
    let ClusterStatus { servers, partitions, .. } = cluster;
    let down = servers.iter().filter(|server| !server.up).count();
    let degraded = partitions.iter().filter(|p| p.serving.len() < p.replicas.len()).count();
    let unavailable = partitions.iter().filter(|p| p.serving.is_empty()).count();
    for (name, help, value) in [
        ("cluster_servers_down", "Servers that are silent", down),
        ("cluster_partitions_degraded", "With a replica that cannot answer searches", degraded),
        ("cluster_partitions_unavailable", "With no replica that can", unavailable),
    ] {
        registry.register(name, help, ConstGauge::new(value as u64));
    }
}

fn register_partitions(registry: &mut Registry, partitions: &[PartitionStatus]) {
    let mut gauge = |name: &str, help: &str, value: fn(&PartitionStatus) -> u64| {
        let family = Family::<[(&str, String); 2], Gauge<u64, AtomicU64>>::default();
        for partition in partitions {
            let (collection, id) = (partition.collection.clone(), partition.id.to_string());
            let labels = [("collection", collection), ("partition", id)];
            family.get_or_create(&labels).set(value(partition));
        }
        registry.register(format!("partition_{name}"), help, family);
    };
    gauge("vectors", "Live vectors", |p| p.count);
    gauge("lag", "Log entries that the slowest replica has yet to apply", |p| p.lag);
    gauge("linking_backlog", "Saved vectors that are not yet linked", |p| p.linking_backlog);
    gauge("outbox_backlog", "Messages that are not yet delivered", |p| p.outbox_backlog);
    gauge("tombstones", "Deleted vectors whose slots are not yet free", |p| p.tombstones);
    gauge("reassignments", "Vectors that it lists and has reassigned to new cells", |p| {
        p.reassignments
    });
}
