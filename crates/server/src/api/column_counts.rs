//! Counts a filter's matches in the columns of one replica of each partition, with no read.
//!
//! That fails if a column cannot judge some point, or if vectors are being reassigned, since those might be
//! counted twice. The caller then finds the [matches](super::matches) one by one.

use std::collections::BTreeMap;

use futures::future::join_all;
use trellis_api::parse_filter;
use trellis_api::proto::CountReplicasRequest;
use trellis_filter::Filter;
use trellis_store::SharedIndex;
use trellis_types::{CollectionId, PartitionId};

use super::call::Call;
use super::service::Service;
use crate::backup::catch_up;

impl Service {
    pub async fn count_by_columns(&self, id: CollectionId, filter: &str) -> Option<u64> {
        let (view, metadata) = (self.handle.view(), self.handle.metadata().ok()?);
        let layout =
            &view.collections.get(&id).filter(|open| open.layout.version.is_stable())?.layout;
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for partition in &layout.partitions {
            shares.entry(*partition.servers.first()?).or_default().push(partition.id.0);
        }
        let (transport, generation, metadata) =
            (&self.handle.transport, layout.version.generation, &metadata);
        let ask = |(server, partitions)| async move {
            let request = CountReplicasRequest {
                collection: id.0,
                generation,
                partitions,
                filter: filter.into(),
            };
            let url = transport.url(&metadata.servers.get(&server)?.endpoint);
            self.peers.count(transport, &url, request).await
        };
        join_all(shares.into_iter().map(ask)).await.into_iter().sum()
    }

    pub async fn count_replicas(&self, call: &Call, request: CountReplicasRequest) -> Option<u64> {
        let CountReplicasRequest { collection, generation, partitions, filter } = request;
        let id = CollectionId(collection);
        let id_type = self.handle.metadata().ok()?.collections.get(&id)?.point_schema.id_type;
        let filter = parse_filter(Some(&filter), id_type).ok()??;
        let mut local = self.handle.view().collections.get(&id)?.local.clone();
        let replicas: Vec<_> =
            partitions.iter().map(|&id| local.remove(&PartitionId(id))).collect::<Option<_>>()?;
        catch_up(&replicas).await.ok()?;
        let count =
            move || replicas.iter().map(|replica| count(replica, &filter, generation)).sum();
        call.offload(count).await.ok()?
    }
}

/// Locks the replica for one cell at a time, so that writes go on.
fn count(replica: &SharedIndex, filter: &Filter, generation: u32) -> Option<u64> {
    let cells = Some(replica.read()).filter(|index| index.generation <= generation)?.graph.cells();
    let in_cell = |cell| {
        let index = Some(replica.read()).filter(|index| index.generation <= generation)?;
        let counts = index.graph.slabs(cell).iter().map(|slab| index.columns.count(filter, slab));
        Some(counts.sum::<Option<usize>>()? as u64)
    };
    cells.into_iter().map(in_cell).sum()
}
