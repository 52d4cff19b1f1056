//! `check`: the audit of each of a collection's graphs, and of whether they have the same points.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use trellis_api::{CheckReport, Error, Result};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{StoredVector, Wanted};
use trellis_types::payload::MAX_STORED_BYTES;
use trellis_types::timing::{LONGEST_ELECTION, LOOKUP_TIMEOUT};
use trellis_types::{CollectionId, PointKey, vectors};

use crate::Handle;
use crate::reads::POINTS_PER_READ;
use crate::service::{Service, about};

const READS_AT_ONCE: usize = 4;
/// The comparison ends once it has found this many points that differ.
const MAX_MISMATCHED: u64 = 1000;
/// A lone replica that is damaged at so many looks in a row has failed to correct itself.
const DAMAGED_LOOKS: u32 = 5;
const LOOK_PERIOD: Duration = Duration::from_secs(1);

impl Service {
    pub async fn check(&self, name: &str) -> Result<CheckReport> {
        let (id, _) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let handle = self.handle.clone();
        let check = move || async move {
            tokio::select! {
                report = check_family(&handle, id) => report,
                failure = lasting_damage(&handle, id) => failure,
            }
        };
        self.checks.join(id, check).await.map_err(about(name))
    }
}

async fn check_family(handle: &Handle, head: CollectionId) -> Result<CheckReport> {
    let (mut all, metadata) = (CheckReport::default(), handle.metadata()?);
    for graph in metadata.family(head) {
        let checked = handle.operate(graph, Operation::Check).await?;
        let WritePathReply::Report(report) = checked else { unreachable!() };
        all.live += report.live;
        all.edges += report.edges;
        all.cross_edges += report.cross_edges;
        all.dangling += report.dangling;
        all.unreachable += report.unreachable;
        all.diverged_replicas += report.diverged_replicas;
        all.unlisted += report.unlisted;
        if let Some(count) = report.awaiting_adoption {
            *all.awaiting_adoption.get_or_insert(0) += count;
        }
        if report.uncompared_replicas > 0 {
            *all.uncompared_replicas.get_or_insert(0) += report.uncompared_replicas;
        }
    }
    let siblings = Vec::from_iter(metadata.siblings(head));
    if !siblings.is_empty() {
        all.mismatched = Some(Graphs { handle, head, siblings }.count_mismatched().await?);
    }
    Ok(all)
}

/// Fails once a partition has damage that no other replica can repair. An audit would wait for that repair.
async fn lasting_damage<T>(handle: &Handle, head: CollectionId) -> Result<T> {
    let mut looks = 0;
    loop {
        sleep(LOOK_PERIOD).await;
        let Ok(status) = handle.status().await else { continue };
        let family = status.metadata.family(head);
        let mut own = status.partitions.iter().filter(|it| family.contains(&it.collection));
        let damaged = own.find(|it| it.is_damaged && it.serving.len() <= 1);
        looks = if damaged.is_some() { looks + 1 } else { 0 };
        if let Some(partition) = damaged.filter(|_| looks >= DAMAGED_LOOKS) {
            return Err(Error::invalid(format!(
                "the only serving replica of partition {} is damaged; see `trellis status`, and \
                 \"When the only survivor is damaged\" in the manual",
                partition.id
            )));
        }
    }
}

struct Graphs<'a> {
    handle: &'a Handle,
    head: CollectionId,
    siblings: Vec<(CollectionId, &'a str)>,
}

impl Graphs<'_> {
    async fn count_mismatched(&self) -> Result<u64> {
        let (mut count, mut rest) = (0, Some(PointKey::FIRST));
        while let Some(first) = rest.filter(|_| count < MAX_MISMATCHED) {
            let mut suspects;
            (suspects, rest) = self.list(first).await?;
            // Where a get shows a write before it has ended, the siblings are given time to follow.
            for pause in [Duration::ZERO, LONGEST_ELECTION] {
                if !suspects.is_empty() {
                    sleep(pause).await;
                    suspects = self.mismatched(&suspects).await?;
                }
            }
            count += suspects.len() as u64;
        }
        Ok(count)
    }

    /// A page of the ids that any graph has, and where the next begins.
    async fn list(&self, first: PointKey) -> Result<(Vec<PointKey>, Option<PointKey>)> {
        let (mut ids, mut next) = (BTreeSet::new(), None);
        for graph in self.graphs() {
            let listed = self.handle.operate(graph, Operation::List(first)).await?;
            let WritePathReply::Listed(page) = listed else { unreachable!() };
            ids.extend(page.ids);
            next = next.into_iter().chain(page.next).min();
        }
        Ok((ids.into_iter().take_while(|&id| next.is_none_or(|next| id < next)).collect(), next))
    }

    fn graphs(&self) -> Vec<CollectionId> {
        self.siblings.iter().map(|&(id, _)| id).chain([self.head]).collect()
    }

    async fn mismatched(&self, ids: &[PointKey]) -> Result<Vec<PointKey>> {
        let parts = Vec::from_iter(ids.chunks(POINTS_PER_READ).map(|ids| self.compare(ids)));
        stream::iter(parts).buffered(READS_AT_ONCE).try_concat().await
    }

    /// The ids for which a sibling differs from a point that the head had both before and afterwards.
    async fn compare(&self, ids: &[PointKey]) -> Result<Vec<PointKey>> {
        let (points, mut differing) = (self.get(self.head, ids).await?, BTreeSet::new());
        for &(sibling, name) in &self.siblings {
            let copies = self.get(sibling, ids).await?;
            let differs = |id: &&PointKey| {
                let expected = points.get(id).and_then(|point| {
                    let vector = vectors::section(&point.payload)?.get(name)?.floats()?;
                    Some((vector, vectors::for_sibling(&point.payload, name)?.1))
                });
                // This takes off the mark of a copy that is doubted.
                let unmarked = |stored| vectors::with_section(stored, vectors::section(stored));
                expected
                    != copies.get(id).map(|copy| (copy.vector.clone(), unmarked(&copy.payload)))
            };
            differing.extend(ids.iter().filter(differs));
        }
        let mut differing = Vec::from_iter(differing);
        let now = self.get(self.head, &differing).await?;
        differing
            .retain(|id| now.get(id).map(|it| &it.payload) == points.get(id).map(|it| &it.payload));
        Ok(differing)
    }

    async fn get(
        &self,
        of: CollectionId,
        ids: &[PointKey],
    ) -> Result<BTreeMap<PointKey, StoredVector>> {
        // With their stamps, the points of one read can pass the limit of a reply.
        let (wanted, most_payload_bytes) =
            (Wanted::Points(ids.into()), ids.len() * MAX_STORED_BYTES);
        let got = self.handle.operate(of, Operation::Read { wanted, most_payload_bytes }).await?;
        let WritePathReply::Found(points) = got else { unreachable!() };
        Ok(points.into_iter().map(|point| (point.id, point)).collect())
    }
}
