//! Upserts, deletes and changes of payload.
//!
//! Each call validates its whole input before it changes anything, so an error never means that a
//! request was partly applied.

mod changes;
mod conditions;
mod dates;
pub mod edits;
mod rows;
pub mod throttle;
pub mod vectors;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use trellis_api::{
    DeleteRequest, Error, ErrorCode, Id, Outcome, PayloadChange, Point, Result, STALE, WriteReply,
    WriteResult, limits, payload,
};
use trellis_cluster::CollectionMetadata;
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{Guard, Refusal, Versioned, Write, WriteOutcome, Written};
use trellis_types::format::FormatVersion;
use trellis_types::stamps::{Form, Stamps};
use trellis_types::{CollectionId, IdType, PointKey, PointSchema, Schema};

use self::vectors::Spaces;
use crate::gateway::call::{Call, UNCLAIMED_BYTES};
use crate::reads::{BYTES_PER_ID, at_item};
use crate::reports::counts::Traffic;
use crate::service::{Service, about};

/// What a large upsert takes beyond its vectors, as they pass through the log and are linked.
const WRITE_PATH_BYTES: usize = 12 << 20;
/// More text than this is validated on another thread, because it would hold up this thread's searches
/// for over a millisecond.
const MAX_INLINE_TEXT_BYTES: usize = 64 << 10;
const OVERLOADED: &str = "writes are holding searches up; send fewer, or add servers";

/// Validates a batch for a collection, and gives each item's key and the bytes to write with it.
type Validator<T> = fn(&[T], Schema, &PointSchema) -> Result<Vec<(PointKey, Bytes)>>;

/// A valid batch. Each write comes with its id, as the caller gave it.
struct Batch {
    collection: CollectionId,
    id_type: IdType,
    writes: Vec<(Write, Id)>,
    /// How much of the write's time went on finding the collection.
    spent: Duration,
}

impl Service {
    pub async fn upsert(&self, call: &Call, name: &str, points: Vec<Point>) -> Result<WriteReply> {
        let write = |vector, id, payload, version: Option<_>| match version.map(Guard::Version) {
            Some(guard) => Write::Guarded { id, vector, payload, guard: guard.into() },
            None => Write::Upsert { id, vector, payload },
        };
        self.write_points(call, name, points, validate_points::<false>, write).await
    }

    /// An upsert that keeps the members of stored payloads that the points lack.
    pub async fn merge(&self, call: &Call, name: &str, points: Vec<Point>) -> Result<WriteReply> {
        self.handle.require_format(FormatVersion::EVIDENCE, "payloads can be kept")?;
        let write = |vector, id, payload, version: Option<_>| match version.map(Guard::MergeVersion)
        {
            Some(guard) => Write::Guarded { id, vector, payload, guard: guard.into() },
            None => Write::Merge { id, vector, payload },
        };
        self.write_points(call, name, points, validate_points::<true>, write).await
    }

    async fn write_points(
        &self,
        call: &Call,
        name: &str,
        points: Vec<Point>,
        validator: Validator<Point>,
        write: impl Fn(Vec<f32>, PointKey, Bytes, Option<u64>) -> Write,
    ) -> Result<WriteReply> {
        let write =
            |Point { id, string_id, vector, vectors, version, .. }, key, payload: Bytes, dim| {
                let vector = trellis_api::vectors::of_head(key, (vector, vectors), &payload, dim);
                (write(vector, key, payload, version), Id::of(id, string_id))
            };
        if points.iter().any(|point| Form::of(point.stamps()) == Form::Hashed) {
            self.handle
                .require_format(FormatVersion::WHOLE_WRITES, "these `stamps` can be stored")?;
        }
        let vector_bytes = points
            .iter()
            .map(|it| size_of::<f32>() * trellis_api::vectors::numbers(&it.vector, &it.vectors))
            .sum();
        let text_bytes = points
            .iter()
            .map(|point| point.string_id().len() + point.payload().len() + point.stamps().len())
            .sum();
        let map_bytes = points.iter().map(|it| limits::vector_map_bytes(it.vectors.len())).sum();
        let sizes = [vector_bytes, text_bytes, map_bytes];
        let batch = self.admit(call, name, points, sizes, validator, write).await?;
        self.write(call, name, batch).await
    }

    pub async fn set_payload(
        &self,
        call: &Call,
        name: &str,
        changes: Vec<PayloadChange>,
    ) -> Result<WriteReply> {
        let text_bytes =
            changes.iter().map(|change| change.string_id().len() + change.set.len()).sum();
        let write = |sent: PayloadChange, id, change, _| {
            (changes::write(id, change, sent.version.is_some()), Id::of(sent.id, sent.string_id))
        };
        let validate = match self.handle.metadata()?.format() >= FormatVersion::EVIDENCE {
            true => changes::validate::<true>,
            false => changes::validate::<false>,
        };
        let batch = self.admit(call, name, changes, [0, text_bytes, 0], validate, write).await?;
        if batch.writes.iter().any(|(write, _)| matches!(write, Write::Edit { .. })) {
            self.handle.require_format(FormatVersion::EVIDENCE, "a path can be changed")?;
        }
        self.write(call, name, batch).await
    }

    pub async fn delete(
        &self,
        call: &Call,
        name: &str,
        request: DeleteRequest,
    ) -> Result<WriteReply> {
        let DeleteRequest { ids, versions } = request;
        limits::batch("ids", ids.len())?;
        if !versions.is_empty() && versions.len() != ids.len() {
            return Err(Error::invalid("give as many `versions` as `ids`, or none"));
        }
        call.reserve(ids.len() * BYTES_PER_ID).await?;
        let began = Instant::now();
        let (collection, (id_type, _, keys)) = self
            .resolve_ids(name, &ids, |_| Ok(()))
            .await
            .inspect_err(self.count_unwritten(call, name, ids.len()))?;
        let delete = |(at, id)| match versions.get(at) {
            Some(&version) => Write::Versioned { id, write: Versioned::Delete(version) },
            None => Write::Delete { id },
        };
        let writes = keys.into_iter().enumerate().map(delete).zip(ids).collect();
        self.write(call, name, Batch { collection, id_type, writes, spent: began.elapsed() }).await
    }

    /// Writes points whose ids the caller does not know, so the results have none.
    pub async fn write_keys(
        &self,
        call: &Call,
        name: &str,
        collection: CollectionId,
        writes: Vec<Write>,
    ) -> Result<WriteReply> {
        let writes = writes.into_iter().map(|write| (write, Id::from(""))).collect();
        self.write(
            call,
            name,
            Batch { collection, id_type: IdType::String, writes, spent: Duration::ZERO },
        )
        .await
    }

    fn count_unwritten(&self, call: &Call, name: &str, items: usize) -> impl Fn(&Error) {
        move |error| self.count_failed(call, name, Traffic::Writes, items, error)
    }

    /// Validates a batch, and waits for the memory that writing it takes.
    async fn admit<T: Send + Sync + 'static>(
        &self,
        call: &Call,
        name: &str,
        items: Vec<T>,
        [vector_bytes, text_bytes, map_bytes]: [usize; 3],
        validator: Validator<T>,
        write: impl Fn(T, PointKey, Bytes, usize) -> (Write, Id),
    ) -> Result<Batch> {
        limits::batch("points", items.len())?;
        // Each vector and payload is copied into its stored form.
        let copy_bytes = items.len() * BYTES_PER_ID + vector_bytes + text_bytes;
        call.reserve(copy_bytes + vector_bytes + text_bytes + map_bytes).await?;
        let items = Arc::new(items);
        let check = |stored: &CollectionMetadata| {
            let (items, schema, points) =
                (items.clone(), stored.schema, stored.point_schema.clone());
            let validate =
                move || Ok((points.id_type, schema.dim, validator(&items, schema, &points)?));
            async move {
                if text_bytes <= MAX_INLINE_TEXT_BYTES {
                    return validate();
                }
                call.claim(text_bytes).await?;
                call.offload(validate).await?
            }
        };
        let began = Instant::now();
        let (collection, (id_type, dim, valid)) = self
            .resolve(name, items.len(), check)
            .await
            .inspect_err(self.count_unwritten(call, name, items.len()))?;
        let spent = began.elapsed();
        call.claim(copy_bytes + if copy_bytes > UNCLAIMED_BYTES { WRITE_PATH_BYTES } else { 0 })
            .await?;
        let items = Arc::into_inner(items).expect("their validation has ended").into_iter();
        let writes =
            items.zip(valid).map(|(item, (key, bytes))| write(item, key, bytes, dim)).collect();
        Ok(Batch { collection, id_type, writes, spent })
    }

    async fn write(&self, call: &Call, name: &str, batch: Batch) -> Result<WriteReply> {
        let refused = |(write, id): (Write, Id)| {
            let (id, string_id) = match batch.id_type {
                IdType::Integer => (write.id().to_integer(), None),
                IdType::String => id.into_fields(),
            };
            let (outcome, partition, reason, code) = (Outcome::Refused, None, None, None);
            (write, WriteResult { id, string_id, outcome, partition, reason, code })
        };
        let (writes, mut results): (Vec<_>, Vec<_>) = batch.writes.into_iter().map(refused).unzip();
        let writes = self.check_dates(call, batch.collection, writes).await?;
        let bare = Vec::from_iter((0..writes.len()).filter(|&at| vectors::is_bare(&writes[at])));
        if !bare.is_empty() {
            self.admit_bare(batch.collection).await?;
        }
        if writes
            .iter()
            .any(|write| matches!(write, Write::Guarded { .. } | Write::Versioned { .. }))
        {
            self.handle.require_format(
                FormatVersion::EVIDENCE,
                "writes can have versions or conditions",
            )?;
        }
        let began = Instant::now();
        if throttle::take_turn(&self.handle.throttle, call.searcher().key(), writes.len()).await {
            let written = self
                .handle
                .operate_after(
                    batch.spent + began.elapsed(),
                    batch.collection,
                    Operation::Write(writes),
                )
                .await;
            self.metrics.time_write(began.elapsed());
            let WritePathReply::Written(written) = written
                .map_err(about(name))
                .inspect_err(self.count_unwritten(call, name, results.len()))?
            else {
                unreachable!()
            };
            results.iter_mut().zip(written).for_each(|(result, written)| record(result, written));
        } else {
            // Refuse each item instead of failing the call. A client would retry a failed call on
            // another server, and the write would not be shed.
            results.iter_mut().for_each(|result| result.reason = Some(OVERLOADED.into()));
        }
        if bare.iter().any(|&at| results[at].outcome != Outcome::Refused) {
            self.note_bare_write(batch.collection).await;
        }
        self.count_writes(call, batch.collection, &results);
        Ok(WriteReply { results })
    }
}

fn validate_points<const MERGES: bool>(
    points: &[Point],
    schema: Schema,
    of: &PointSchema,
) -> Result<Vec<(PointKey, Bytes)>> {
    let spaces = Spaces::new(schema, of);
    let validate = |point: &Point| {
        let stamps = point.stamps.as_deref().unwrap_or_default();
        let to_store =
            if MERGES || !stamps.is_empty() { payload::to_merge } else { payload::to_store };
        let (key, stored) = to_store(&point.id(), point.payload.as_deref(), of)?;
        if !stamps.is_empty() && Stamps::parse(stamps).and_then(|it| it.newest()) != point.version {
            return Err(Error::invalid("give `stamps` as a get gave them, with their `version`"));
        }
        let stored = payload::with_stamps(stored, stamps)?;
        Ok((key, spaces.with_vectors((&point.vector, &point.vectors), stored)?))
    };
    let placed = |(index, point): (usize, &Point)| {
        validate(point).map_err(|error| at_item("points", index, &point.id(), error))
    };
    points.iter().enumerate().map(placed).collect()
}

fn record(result: &mut WriteResult, Written { outcome, partition, .. }: Written) {
    result.partition = Some(partition.0);
    (result.outcome, result.reason) = match outcome {
        WriteOutcome::Saved => (Outcome::Saved, None),
        WriteOutcome::Refused(why) => (Outcome::Refused, Some(why.to_string())),
        WriteOutcome::Unknown => {
            (Outcome::Unknown, Some("it was not confirmed in time, and may yet take effect".into()))
        }
    };
    result.code = match outcome {
        WriteOutcome::Refused(Refusal::NoSuchPoint | Refusal::PreconditionFailed) => {
            Some(ErrorCode::NotFound.name().into())
        }
        WriteOutcome::Refused(Refusal::Stale) => Some(STALE.into()),
        WriteOutcome::Refused(Refusal::PayloadTooLarge) => Some(ErrorCode::TooLarge.name().into()),
        WriteOutcome::Refused(
            Refusal::WrongFieldType
            | Refusal::NotAnObject
            | Refusal::LosesMember
            | Refusal::FillEnded,
        ) => Some(ErrorCode::InvalidArgument.name().into()),
        _ => None,
    };
}
