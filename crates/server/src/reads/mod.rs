//! Getting points by their ids, and listing the ids.

mod attempt;
mod by_field;
pub mod by_filter;
pub mod by_terms;
pub mod exports;
mod field_scan;
mod filters;
pub mod hedging;
pub mod leased_reads;
mod match_scan;
pub mod matches;
mod nearest;
pub mod paced_filter;
pub mod paid_reads;
mod places;
mod replica_reads;
pub mod replica_scan;
pub mod scan_threads;
mod search_watch;
mod summary;

use std::future::ready;
use std::time::{Duration, Instant};

use trellis_api::{
    Error, ErrorCode, GetReply, Id, IdPage, Result, StoredPoint, limits, string_key, vectors,
};
use trellis_cluster::CollectionMetadata;
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{StoredVector, Wanted};
use trellis_types::payload::Payload;
use trellis_types::{CollectionId, IdType, PointKey, Schema};

use self::exports::Copier;
use self::paid_reads::PaidReads;
use crate::gateway::call::{Call, REPLY_PATIENCE};
use crate::gateway::connections::Charge;
use crate::service::{Service, about};

/// The memory that a get or a write holds for each id, on the control thread and in its reply.
pub const BYTES_PER_ID: usize = 512;
/// A payload that is returned is held as it was stored, in the reply, and once that is encoded.
pub const PAYLOAD_COPIES: usize = 3;
/// A float that a get returns takes four bytes, and up to sixteen more as JSON.
pub const BYTES_PER_FLOAT: usize = 20;
/// This many points fit in the reply to one read, whatever their payloads.
pub const POINTS_PER_READ: usize = 120;
/// A get's body that is charged no more than this is part of what any connection takes.
const SHORT_LIST_BYTES: usize = 64 << 10;
/// A page of ids ends once it has spent this long on such reads.
const PAGE_READING_TIME: Duration = Duration::from_millis(250);
/// A page of string ids ends once it has this much text. A caller cannot ask for a smaller page, so it
/// must cross a slow link within the time of one read.
const PAGE_TEXT_BYTES: usize = 256 << 10;
/// Bounds the memory of a page of short string ids.
const MAX_PAGE_STRINGS: usize = 7000;
pub const LOST_A_PARTITION: &str = "has lost a partition for good, so it cannot be listed whole; for \
                                the rest, export with --allow-partial, or set `allow_partial`";

impl Service {
    pub async fn get(&self, call: &Call, name: &str, ids: Vec<Id>) -> Result<GetReply> {
        limits::batch("ids", ids.len())?;
        let reply_fits = |schema: Schema| {
            let most = limits::MAX_BODY_BYTES / (size_of::<f32>() * schema.dim);
            if ids.len() > most {
                let message =
                    format!("the reply could be too large; get at most {most} ids in one call");
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            Ok(())
        };
        let (id, (id_type, schema, keys)) = self.resolve_ids(name, &ids, reply_fits).await?;
        let (id_bytes, floats) = (ids.len() * BYTES_PER_ID, ids.len() * schema.dim);
        // Gets that waited with a part of the pool would wait for each other. So a long list of ids keeps
        // its charge only if the process has nothing to spare for it.
        let mut charge = call.take_charge();
        let ids_claim = (charge.bytes() > SHORT_LIST_BYTES)
            .then(|| charge.memory().claim(charge.bytes() as u64));
        if !matches!(ids_claim, Some(Err(_))) {
            charge.resize(0)?;
        }
        // A reply that is large enough for this to matter is sent in pieces.
        call.claim(id_bytes + floats * size_of::<f32>()).await?;
        let found = self.read(call, (id, schema), keys, &mut charge).await.map_err(about(name))?;
        call.keep(charge);
        let point = |found| stored_point(found, id_type);
        let metadata = self.handle.metadata()?;
        let partial = metadata.partitions_of(id).any(|id| metadata.losses(id) > 0).then_some(true);
        Ok(GetReply { points: found.into_iter().map(point).collect::<Result<_>>()?, partial })
    }

    pub async fn list_ids(
        &self,
        call: &Call,
        name: &str,
        from: Option<Id>,
        allow_partial: bool,
        copier: Copier,
    ) -> Result<IdPage> {
        let check = |stored: &CollectionMetadata| {
            let id_type = stored.point_schema.id_type;
            ready(first_key(from.as_ref(), id_type).map(|first| (id_type, stored.schema, first)))
        };
        let (id, (id_type, schema, first)) = self.resolve(name, 1, check).await?;
        let listed = self.handle.operate(id, Operation::List(first)).await;
        let WritePathReply::Listed(mut page) = listed.map_err(about(name))? else { unreachable!() };
        if page.is_partial && !allow_partial {
            return Err(Error::invalid(format!("`{name}` {LOST_A_PARTITION}")));
        }
        self.admit_copier(call, copier, id, &mut page).await.map_err(about(name))?;
        let empty = IdPage { partial: page.is_partial.then_some(true), ..IdPage::default() };
        if id_type == IdType::Integer {
            let ids = page.ids.into_iter().map(PointKey::to_integer).collect();
            return Ok(IdPage { ids, next: page.next.map(PointKey::to_integer), ..empty });
        }
        if let Some(&next) = page.ids.iter().nth(MAX_PAGE_STRINGS) {
            page.ids.split_off(page.next.insert(next));
        }
        let (began, mut rest, mut string_ids) = (Instant::now(), page.ids.into_iter(), Vec::new());
        while rest.len() > 0
            && string_ids.iter().map(String::len).sum::<usize>() < PAGE_TEXT_BYTES
            && (string_ids.is_empty() || began.elapsed() < PAGE_READING_TIME)
        {
            let mut hashed = Vec::new();
            while hashed.len() < POINTS_PER_READ
                && let Some(key) = rest.next()
            {
                match string_key::text_of(key) {
                    Some(text) => string_ids.push(text),
                    None => hashed.push(key),
                }
            }
            let (mut text_bytes, mut charge) = (0, call.new_charge());
            for found in
                self.read(call, (id, schema), hashed, &mut charge).await.map_err(about(name))?
            {
                let text = unpack(found.id, id_type, &found.payload)?.0.to_string();
                text_bytes += text.len();
                string_ids.push(text);
            }
            drop(charge);
            call.reserve_now(2 * text_bytes)?;
        }
        page.next = rest.next().or(page.next);
        Ok(IdPage { string_ids, cursor: page.next.map(|next| cursor_at(next, id_type)), ..empty })
    }

    /// Finds the collection `name`, which must pass `check`, and the keys that `ids` have in it.
    pub async fn resolve_ids(
        &self,
        name: &str,
        ids: &[Id],
        check: impl Fn(Schema) -> Result<()>,
    ) -> Result<(CollectionId, (IdType, Schema, Vec<PointKey>))> {
        let keys = |stored: &CollectionMetadata| {
            let (schema, id_type) = (stored.schema, stored.point_schema.id_type);
            let key = |(index, id): (usize, &Id)| {
                id.key(id_type).map_err(|error| at_item("ids", index, id, error))
            };
            let keys = check(schema).and_then(|()| ids.iter().enumerate().map(key).collect());
            ready(keys.map(|keys| (id_type, schema, keys)))
        };
        self.resolve(name, ids.len(), keys).await
    }

    async fn read(
        &self,
        call: &Call,
        (collection, schema): (CollectionId, Schema),
        keys: Vec<PointKey>,
        charge: &mut Charge,
    ) -> Result<Vec<StoredVector>> {
        let bytes_per_point = BYTES_PER_ID + schema.dim * BYTES_PER_FLOAT;
        let pay_by = Instant::now() + REPLY_PATIENCE;
        let reads = PaidReads { service: self, call, collection, bytes_per_point, pay_by };
        let points = reads.read(Wanted::Points(keys), charge).await?.points;
        if points.iter().any(|point| trellis_types::vectors::is_bare(&point.payload)) {
            self.record_bare(collection, Duration::ZERO).await;
        }
        Ok(points)
    }
}

/// What a point of so many components takes while it is read, beside its payload.
pub fn bytes_to_read(dim: usize) -> usize {
    BYTES_PER_ID + dim * size_of::<f32>()
}

/// The key at which a page begins.
pub fn first_key(from: Option<&Id>, id_type: IdType) -> Result<PointKey> {
    let first = match (from, id_type) {
        (None, _) => Some(PointKey::FIRST),
        (Some(id), IdType::Integer) => id.key(id_type).ok(),
        (Some(Id::String(cursor)), IdType::String) if cursor.len() == 32 => {
            u128::from_str_radix(cursor, 16).ok().map(PointKey::from_bits)
        }
        _ => None,
    };
    let advice = "give the last page's `next` as `from`, or its `cursor` over gRPC; for the first \
                  page leave `from` out, or give an empty `cursor`";
    first.filter(|&first| first <= PointKey::LAST).ok_or_else(|| Error::invalid(advice))
}

/// The `from` that [`first_key`] reads as this key.
pub fn cursor_at(key: PointKey, id_type: IdType) -> String {
    match id_type {
        // A range that ends at an integer is followed by keys that are not integers.
        IdType::Integer => (key.bits() as u64 + u64::from(!key.is_integer())).to_string(),
        IdType::String => format!("{:032x}", key.bits()),
    }
}

pub fn stored_point(found: StoredVector, id_type: IdType) -> Result<StoredPoint> {
    let (id, payload) = unpack(found.id, id_type, &found.payload)?;
    let (id, string_id) = id.into_fields();
    let ((vector, vectors), partition) =
        (vectors::unpack(found.vector, &found.payload), found.partition.0);
    let point = StoredPoint {
        id,
        string_id,
        vector,
        vectors,
        payload,
        partition,
        ..StoredPoint::default()
    };
    Ok(point.with_stamps(Payload::decode_with_stamps(&found.payload).unwrap_or_default().1))
}

pub fn decode(stored: &[u8]) -> Result<Payload<'_>> {
    Payload::decode(stored).ok_or_else(|| Error::internal("a stored payload is malformed"))
}

/// A point's id as its writer gave it, and the JSON of its payload.
pub fn unpack(key: PointKey, id_type: IdType, stored: &[u8]) -> Result<(Id, Option<String>)> {
    let Payload { id_text, json } = decode(stored)?;
    let id = match id_type {
        IdType::Integer => Id::Integer(key.to_integer()),
        IdType::String => {
            Id::String(string_key::text_of(key).unwrap_or_else(|| id_text.to_owned()))
        }
    };
    Ok((id, (!json.is_empty()).then(|| json.to_owned())))
}

/// Says in an error which item of a list is at fault.
pub fn at_item(list: &str, index: usize, id: &Id, error: Error) -> Error {
    Error::new(error.code, format!("`{list}[{index}]` (id {id:.60}): {}", error.message))
}
