//! How a search reads points: from [any replicas with leases](crate::reads::leased_reads), and from their leaders only
//! if those cannot tell, because a point has just been written.

use std::time::{Duration, Instant};

use trellis_api::Result;
use trellis_replica::{StoredVector, Wanted};
use trellis_types::CollectionId;
use trellis_types::payload::MAX_REPLY_BYTES;

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::by_filter::held_bytes;
use crate::reads::leased_reads::{Leased, LeasedPoint, LeasedReads, Sought};
use crate::reads::paid_reads::Read;
use crate::reads::{PAYLOAD_COPIES, bytes_to_read};

/// A server may send this much more of points than a read expects, which is paid for once it has arrived.
const SLACK_BYTES: usize = 256 << 10;

impl<'a> Finder<'a> {
    /// Reads of a collection that are expected to bring so many whole points.
    pub fn leased_reads(&self, collection: CollectionId, count: usize) -> LeasedReads<'a> {
        let (service, call) = (&*self.searches.service, &self.searches.call);
        let schema =
            service.handle.view().collections.get(&collection).map(|it| it.layout.space.schema());
        let expected = service.usual_payloads.expected_bytes(collection, count)
            + count * schema.map_or(0, |schema| schema.vector_bytes());
        let (ends_at, most_bytes) = (self.ends_at, MAX_REPLY_BYTES.min(expected + SLACK_BYTES));
        LeasedReads {
            service,
            call,
            collection,
            ends_at,
            most_bytes,
            may_locate: true,
            nearest: None,
        }
    }

    /// Reads points without waiting for their writes. It asks the leaders for no longer than `patience`. The caller
    /// holds `held_bytes` beside the collector's. `None` if time runs out.
    pub async fn peek(
        &self,
        (collection, sought): (CollectionId, &[Sought]),
        patience: Duration,
        held_bytes: usize,
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Read>> {
        let (reads, asks_until) =
            (self.leased_reads(collection, sought.len()), Instant::now() + patience);
        let wanted =
            |ids| Wanted::PointsWithin(ids, asks_until.saturating_duration_since(Instant::now()));
        self.read_leased(reads, sought, wanted, held_bytes, memory).await
    }

    /// Reads the payloads that go with a walk's hits. One that has been overwritten since is left out.
    pub async fn payloads_of(
        &self,
        hits: &[Sought],
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Read>> {
        let reads = LeasedReads {
            may_locate: false,
            ..self.leased_reads(self.plan.target.graph, hits.len())
        };
        let wanted = |ids: Vec<_>| {
            let unsure = hits.iter().filter(|(id, _)| ids.contains(id));
            Wanted::Payloads(unsure.filter_map(|&(id, at)| Some((id, at?))).collect())
        };
        self.read_leased(reads, hits, wanted, 0, memory).await
    }

    async fn read_leased(
        &self,
        reads: LeasedReads<'_>,
        sought: &[Sought],
        of_leaders: impl FnOnce(Vec<trellis_types::PointKey>) -> Wanted,
        held: usize,
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Read>> {
        let LeasedReads { service, collection, .. } = reads;
        let expected = service.usual_payloads.expected_bytes(collection, sought.len());
        let vectors = sought.len() * bytes_to_read(self.plan.target.space.schema().dim);
        memory.hold(self.collector.memory_bytes(), held + vectors + PAYLOAD_COPIES * expected)?;
        let Some(Leased { points, unsure, missing, .. }) = Box::pin(reads.read(sought)).await?
        else {
            return Ok(None);
        };
        service.usual_payloads.note(collection, points.iter().map(|point| point.payload.len()));
        let api_view = service.handle.api_view()?;
        let Some(layout) = api_view.layouts.get(&collection) else {
            return Err(crate::handle::from_node(trellis_node::Error::not_served()));
        };
        let stored = |LeasedPoint { id, partition, vector, payload, .. }| {
            let vector = if reads.may_locate { layout.space.load(&vector) } else { Vec::new() };
            StoredVector { id, vector, payload, partition }
        };
        let mut read = Read {
            points: points.into_iter().map(stored).collect(),
            unanswered: missing.into_iter().collect(),
        };
        let held = held + read.points.iter().map(held_bytes).sum::<usize>();
        memory.hold(self.collector.memory_bytes(), held)?;
        if !unsure.is_empty() {
            let Some(rest) = self.read_from(collection, of_leaders(unsure), held, memory).await?
            else {
                return Ok(None);
            };
            read.points.extend(rest.points);
            read.unanswered.extend(rest.unanswered);
        }
        Ok(Some(read))
    }
}
