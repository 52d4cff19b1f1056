//! The calls on points, whichever protocol brought them.
//!
//! Each call validates its whole input before it changes anything, so an error never means that a
//! request was partly applied.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use trellis_api::{
    CheckReport, Error, ErrorCode, GetReply, IdPage, Outcome, Point, Result, StoredPoint,
    WriteReply, WriteResult, limits,
};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{StoredVector, Write, WriteOutcome, Written};
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, PointKey, Schema};
use trellis_vector::Space;

use super::call::{Call, UNCLAIMED_BYTES};
use super::metrics::Metrics;
use super::usage::UsageClients;
use crate::Handle;

/// The memory that a get or a write holds for each id, on the control thread and in its reply.
const BYTES_PER_ID: usize = 512;
/// A float that a get returns takes four bytes, and up to sixteen more as JSON.
const BYTES_PER_FLOAT: usize = 20;
/// What a large upsert takes beyond its vectors, as they pass through the log and are linked.
const WRITE_PATH_BYTES: usize = 12 << 20;
const LOST_A_PARTITION: &str = "has lost a partition for good, so it cannot be listed whole; for \
                                the rest, export with --allow-partial, or set `allow_partial`";

pub struct Service {
    pub handle: Arc<Handle>,
    pub metrics: Metrics,
    pub peers: UsageClients,
}

impl Service {
    pub fn new(handle: Arc<Handle>) -> Self {
        Self { handle, metrics: Metrics::default(), peers: UsageClients::default() }
    }

    pub async fn upsert(&self, call: &Call, name: &str, points: Vec<Point>) -> Result<WriteReply> {
        limits::batch("points", points.len())?;
        // The control thread makes a copy of each vector.
        let point_bytes = |point: &Point| BYTES_PER_ID + 2 * size_of_val(&point.vector[..]);
        call.reserve(points.iter().map(point_bytes).sum()).await?;
        let are_storable = |schema| {
            let space = Space::new(schema);
            points.iter().enumerate().try_for_each(|(index, Point { id, vector })| {
                let place = |bad| Error::invalid(format!("`points[{index}]` (id {id}): {bad}"));
                space.store(vector).map(drop).map_err(place)
            })
        };
        let id = self.resolve_for(name, points.len(), are_storable).await?;
        let copy_bytes = |point: &Point| BYTES_PER_ID + size_of_val(&point.vector[..]);
        let bytes = points.iter().map(copy_bytes).sum();
        call.claim(if bytes > UNCLAIMED_BYTES { bytes + WRITE_PATH_BYTES } else { bytes }).await?;
        let writes =
            points.into_iter().map(|Point { id, vector }| Write::upsert(id.into(), vector));
        self.write(call, name, id, writes.collect()).await
    }

    pub async fn delete(&self, call: &Call, name: &str, ids: Vec<u64>) -> Result<WriteReply> {
        limits::batch("ids", ids.len())?;
        call.reserve(ids.len() * BYTES_PER_ID).await?;
        let id = self.resolve_for(name, ids.len(), |_| Ok(())).await?;
        self.write(
            call,
            name,
            id,
            ids.into_iter().map(|id| Write::Delete { id: id.into() }).collect(),
        )
        .await
    }

    pub async fn get(&self, call: &Call, name: &str, ids: Vec<u64>) -> Result<GetReply> {
        limits::batch("ids", ids.len())?;
        let dim = AtomicUsize::new(0);
        let reply_fits = |schema: Schema| {
            dim.store(schema.dim, Relaxed);
            let most = limits::MAX_BODY_BYTES / (size_of::<f32>() * schema.dim);
            if ids.len() > most {
                let message =
                    format!("the reply could be too large; get at most {most} ids in one call");
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            Ok(())
        };
        let id = self.resolve_for(name, ids.len(), reply_fits).await?;
        let (id_bytes, floats) = (ids.len() * BYTES_PER_ID, ids.len() * dim.into_inner());
        call.reserve(id_bytes + floats * BYTES_PER_FLOAT).await?;
        // A reply that is large enough for this to matter is sent in pieces.
        call.claim(id_bytes + floats * size_of::<f32>()).await?;
        let handle = self.handle.clone();
        let ids = ids.into_iter().map(PointKey::integer).collect();
        let found =
            call.detach(async move { handle.operate(id, Operation::Get(ids)).await }).await?;
        let WritePathReply::Found(found) = found.map_err(about(name))? else { unreachable!() };
        let point = |StoredVector { id, vector, partition, .. }| StoredPoint {
            id: id.to_integer(),
            vector,
            partition: partition.0,
        };
        let metadata = self.handle.metadata()?;
        let partial = metadata.partitions_of(id).any(|id| metadata.losses(id) > 0).then_some(true);
        Ok(GetReply { points: found.into_iter().map(point).collect(), partial })
    }

    pub async fn list_ids(&self, name: &str, from: u64, allow_partial: bool) -> Result<IdPage> {
        let id = self.resolve(name, LOOKUP_TIMEOUT, |_| Ok(())).await?;
        let listed = self.handle.operate(id, Operation::List(from.into())).await;
        let WritePathReply::Listed(page) = listed.map_err(about(name))? else { unreachable!() };
        if page.is_partial && !allow_partial {
            return Err(Error::new(
                ErrorCode::InvalidArgument,
                format!("`{name}` {LOST_A_PARTITION}"),
            ));
        }
        let partial = page.is_partial.then_some(true);
        Ok(IdPage {
            ids: page.ids.into_iter().map(PointKey::to_integer).collect(),
            next: page.next.map(PointKey::to_integer),
            partial,
        })
    }

    pub async fn check(&self, name: &str) -> Result<CheckReport> {
        let (id, _) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let checked = self.handle.operate(id, Operation::Check).await;
        let WritePathReply::Report(report) = checked.map_err(about(name))? else { unreachable!() };
        Ok(CheckReport {
            live: report.live,
            edges: report.edges,
            cross_edges: report.cross_edges,
            dangling: report.dangling,
            unreachable: report.unreachable,
            diverged_replicas: report.diverged_replicas,
            unlisted: report.unlisted,
        })
    }

    async fn write(
        &self,
        call: &Call,
        name: &str,
        id: CollectionId,
        writes: Vec<Write>,
    ) -> Result<WriteReply> {
        let results: Vec<_> = if self.handle.searchers().admit_write(call.searcher().key()) {
            let began = Instant::now();
            let written = self.handle.operate(id, Operation::Write(writes)).await;
            self.metrics.time_write(began.elapsed());
            let WritePathReply::Written(written) = written.map_err(about(name))? else {
                unreachable!()
            };
            written.into_iter().map(result).collect()
        } else {
            // Refuse each item instead of failing the call. A client would retry a failed call on
            // another server, and the write would not be shed.
            writes.iter().map(turned_away).collect()
        };
        results.iter().for_each(|result| self.metrics.count_write(result.outcome));
        Ok(WriteReply { results })
    }
}

fn turned_away(write: &Write) -> WriteResult {
    let reason = Some("the server is overloaded; send fewer requests, or add servers".into());
    WriteResult { id: write.id().to_integer(), outcome: Outcome::Refused, partition: None, reason }
}

fn result(Written { id, outcome, partition }: Written) -> WriteResult {
    let (outcome, reason) = match outcome {
        WriteOutcome::Saved => (Outcome::Saved, None),
        WriteOutcome::Refused(why) => (Outcome::Refused, Some(why.to_string())),
        WriteOutcome::Unknown => {
            (Outcome::Unknown, Some("it was not confirmed in time, and may yet take effect".into()))
        }
    };
    WriteResult { id: id.to_integer(), outcome, partition: Some(partition.0), reason }
}

/// Names the collection in an error that says that it does not exist.
pub fn about(name: &str) -> impl Fn(Error) -> Error {
    move |error| match error.code {
        ErrorCode::NotFound => Error::no_such_collection(name),
        _ => error,
    }
}
