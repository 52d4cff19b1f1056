//! The bounds on what a request may ask for, and the defaults for what it leaves out.

use std::fmt::{self, Display, Formatter};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::{self, Deserialize, Deserializer, SeqAccess, Visitor};
pub use trellis_types::payload::{MAX_ID_BYTES, MAX_JSON_BYTES as MAX_PAYLOAD_BYTES};
use trellis_types::timing::REQUEST_TIMEOUT;
pub use trellis_types::{MAX_DIM, MAX_FIELDS, MAX_K};

use crate::{Error, ErrorCode, Point, Result};

/// The largest request that carries points, and the largest reply to a get.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// The largest request of any other kind. A search of 4,096 floats takes a tenth of this in JSON.
pub const MAX_QUERY_BYTES: usize = 1 << 20;
/// The largest batch of searches, in a call or in a stream. It is gRPC's usual limit.
pub const MAX_STREAM_MESSAGE_BYTES: usize = 4 << 20;
/// The most points or ids in one call.
pub const MAX_BATCH: usize = 10_000;
/// The most searches in one call, and the most that their `k` may add up to.
pub const MAX_BATCH_SEARCHES: usize = 1000;
pub const MAX_BATCH_HITS: u32 = 100_000;
/// The most named vectors of a collection, dense and sparse together.
pub const MAX_VECTORS: usize = 16;
pub const MAX_NAME_BYTES: usize = 128;
/// How many objects and lists of a payload may enclose each other, counting the payload itself.
pub const MAX_PAYLOAD_DEPTH: usize = trellis_types::payload::MAX_JSON_DEPTH;

const MAP_NODE_BYTES: usize = 1 << 10;

pub const DIM: RangeInclusive<u32> = 1..=MAX_DIM as u32;
pub const TARGET_RECALL: RangeInclusive<f32> = 0.5..=1.0;
pub const K: RangeInclusive<u32> = 1..=MAX_K as u32;
pub const BEAM: RangeInclusive<u32> = 1..=4096;
pub const DEADLINE_MS: RangeInclusive<u32> = 1..=600_000;

pub const DEFAULT_TARGET_RECALL: f32 = 0.95;
pub const DEFAULT_K: u32 = 10;
pub const DEFAULT_DEADLINE_MS: u32 = 50;
/// For scrolling, counting and deleting by a filter.
pub const DEFAULT_MATCHING_DEADLINE_MS: u32 = 30_000;
pub const DEFAULT_PAGE_POINTS: u32 = 100;

/// The deadline of a search that names none, in a batch of `searches`. They wait for each other.
pub fn default_batch_deadline_ms(searches: usize) -> u32 {
    DEFAULT_DEADLINE_MS + 5 * searches.saturating_sub(1) as u32
}

/// How long a server waits for a batch of writes before it reports the rest as unknown. Writers are
/// slowed to the pace of linking, so a large batch takes long even when all is well.
pub fn write_timeout(items: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_millis(2) * items.min(MAX_BATCH) as u32
}

/// How long servers may work on a search. The rest of the deadline is kept for sending the reply.
/// Apply this only once: in the client for a streamed search, and in the server for any other.
pub fn search_time(deadline: Duration) -> Duration {
    deadline - (deadline / 12).min(Duration::from_millis(40))
}

/// Checks the value of the field `name`.
pub fn within<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    if range.contains(&value) {
        return Ok(());
    }
    let (least, most) = range.into_inner();
    Err(Error::invalid(format!("`{name}` is {value}; use a value from {least} to {most}")))
}

/// Checks the length of the list `name`.
pub fn batch(name: &str, items: usize) -> Result<()> {
    at_most(name, items, MAX_BATCH)
}

pub(crate) fn at_most(name: &str, items: usize, most: usize) -> Result<()> {
    if items <= most {
        return Ok(());
    }
    Err(Error::invalid(format!("`{name}` has {items} items; send at most {most} in one call")))
}

/// Checks the size of a request against its limit, which is a whole number of MiB.
pub fn size(bytes: usize, most: usize) -> Result<()> {
    if bytes <= most {
        return Ok(());
    }
    let message = format!("the request is larger than {} MiB; send smaller batches", most >> 20);
    Err(Error::new(ErrorCode::TooLarge, message))
}

/// Rejects a protobuf message with too many fields, before it is decoded. An empty list item takes
/// two bytes on the wire and up to 64 in memory, so a message's size does not bound its memory. A
/// list that is only a little too long is left to [`batch`], whose error can name the list.
pub fn fields(message: &[u8]) -> Result<()> {
    for_each_field(message, 2 * MAX_BATCH, |_, _| Ok(())).map(drop)
}

/// Like [`fields`], for a batch of searches. It also counts the searches' own fields, of which
/// millions would fit, and returns the sum. The time that decoding takes depends on that.
pub fn fields_of_searches(batch: &[u8]) -> Result<usize> {
    const SEARCH_TAG: u32 = 2;
    const MOST_INNER: usize = 16 * MAX_BATCH;
    let mut inner = 0;
    let outer = for_each_field(batch, 2 * MAX_BATCH, |tag, mut field| {
        if tag == SEARCH_TAG && prost::encoding::decode_varint(&mut field).is_ok() {
            // The decoder would follow a group past the end of its search, to uncounted fields.
            let count = for_each_field(field, MOST_INNER - inner, |_, _| Ok(()))?;
            inner += count.ok_or_else(|| Error::invalid("a search is not valid protobuf"))?;
        }
        Ok(())
    })?;
    Ok(outer.unwrap_or(0) + inner)
}

/// Rejects a protobuf upsert in which a point has too many named vectors, before it is decoded. Returns
/// the [memory of their maps](vector_map_bytes).
pub fn vectors_of_points(upsert: &[u8]) -> Result<usize> {
    const POINTS_TAG: u32 = 2;
    const VECTORS_TAG: u32 = 7;
    let mut bytes = 0;
    let mut check_point = |mut point: &[u8]| {
        let mut count = 0;
        _ = prost::encoding::decode_varint(&mut point);
        for_each_field(point, point.len(), |tag, _| {
            count += usize::from(tag == VECTORS_TAG);
            at_most("vectors", count, MAX_VECTORS)
        })?;
        bytes += vector_map_bytes(count);
        Ok(())
    };
    let check = |tag, field: &[u8]| if tag == POINTS_TAG { check_point(field) } else { Ok(()) };
    for_each_field(upsert, 2 * MAX_BATCH, check)?;
    Ok(bytes)
}

/// Visits each field's tag and what follows its key, and returns how many there are, or `None` if
/// the message is damaged. The fields of groups are counted, but not visited.
fn for_each_field(
    mut message: &[u8],
    most: usize,
    mut visit: impl FnMut(u32, &[u8]) -> Result<()>,
) -> Result<Option<usize>> {
    use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
    let mut open_groups = 0;
    for count in 0..=most {
        if message.is_empty() {
            return Ok((open_groups == 0).then_some(count));
        }
        let Ok((tag, kind)) = decode_key(&mut message) else { return Ok(None) };
        let field = message;
        if kind == WireType::StartGroup {
            open_groups += 1;
        } else if kind == WireType::EndGroup && open_groups > 0 {
            open_groups -= 1;
        } else if skip_field(kind, tag, &mut message, DecodeContext::default()).is_err() {
            return Ok(None);
        } else if open_groups == 0 {
            visit(tag, &field[..field.len() - message.len()])?;
        }
    }
    Err(Error::invalid(format!("a list has too many items; send at most {MAX_BATCH} in one call")))
}

/// The most memory that a batch takes to hold so many vectors by their names, apart from their numbers.
/// In a request a vector may have only a few bytes, but the smallest map has room for eleven.
pub fn named_vector_bytes(vectors: usize) -> usize {
    const ENTRY_BYTES: usize = 2 * MAX_NAME_BYTES + 64;
    MAP_NODE_BYTES * vectors.min(MAX_BATCH)
        + ENTRY_BYTES * vectors.min((MAX_VECTORS + 1) * MAX_BATCH)
}

/// What one point takes to hold so many vectors by their names, apart from their numbers and the names' text.
pub fn vector_map_bytes(vectors: usize) -> usize {
    // The map's one node splits in two, under a third. Each name and list is an allocation.
    let nodes = if vectors > 11 { 3 } else { vectors.min(1) };
    nodes * MAP_NODE_BYTES + 96 * vectors
}

/// The most memory that the vectors of a protobuf upsert take once they are decoded. Each grows by
/// doubling.
pub fn decoded_vector_bytes(mut upsert: &[u8]) -> usize {
    use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
    /// The key of a point's id, and the least that comes before its floats.
    const ID_KEY: u8 = 8;
    const VECTOR_PREFIX_BYTES: usize = 2;
    let mut bytes = 0;
    while let Ok((tag, kind)) = decode_key(&mut upsert) {
        let before = upsert;
        if skip_field(kind, tag, &mut upsert, DecodeContext::default()).is_err() {
            break;
        }
        let mut point = &before[..before.len() - upsert.len()];
        if kind == WireType::LengthDelimited && decode_varint(&mut point).is_ok() {
            if let [ID_KEY, id @ ..] = point {
                point = id;
                _ = decode_varint(&mut point);
            }
            let floats = point.len().saturating_sub(VECTOR_PREFIX_BYTES) / size_of::<f32>();
            bytes += floats.next_power_of_two() * size_of::<f32>();
        }
    }
    bytes
}

pub(crate) fn batch_of_points<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<Point>, D::Error> {
    bounded_list(list, MAX_BATCH, |point: &mut Point| point.vector.shrink_to_fit())
}

pub(crate) fn batch_of<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    list: D,
) -> Result<Vec<T>, D::Error> {
    bounded_list(list, MAX_BATCH, |_| {})
}

/// Deserializes a list, and gives up as soon as it has over `most` items. `shrink` frees the spare
/// memory of each.
pub fn bounded_list<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    list: D,
    most: usize,
    shrink: fn(&mut T),
) -> Result<Vec<T>, D::Error> {
    struct Bounded<T>(usize, fn(&mut T));

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
            let (Self(most, shrink), mut items) = (self, Vec::new());
            while let Some(mut item) = list.next_element()? {
                if items.len() == most {
                    let message = format!("too many items; send at most {most} in one call");
                    return Err(de::Error::custom(message));
                }
                shrink(&mut item);
                items.push(item);
            }
            Ok(items)
        }
    }

    list.deserialize_seq(Bounded(most, shrink))
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::proto::{SearchBatch, TaggedSearch, UpsertRequest};

    #[test]
    fn the_fullest_batch_of_searches_passes_but_no_fields_can_hide_in_a_search_or_a_group() {
        let vector = vec![0; 4].into();
        let search = TaggedSearch {
            tag: 1,
            vector,
            k: 1,
            time_left_us: 1,
            beam: Some(1),
            trace: true,
            exact: true,
            with_payload: true,
            filter: Some("{}".into()),
            id: Some("1".into()),
            max_distance: Some(1.0),
            group_by: Some("a".into()),
            exclude_groups: true,
            route: vec![0].into(),
        };
        let fullest = SearchBatch { collection: "c".into(), searches: vec![search; MAX_BATCH] };
        assert_eq!(fields_of_searches(&fullest.encode_to_vec()).unwrap(), 1 + 15 * MAX_BATCH);
        let tags = b"\x08\x01".repeat(1 << 20);
        assert!(fields_of_searches(&[b"\x12\x80\x80\x80\x01", &tags[..]].concat()).is_err());
        assert!(fields(&[b"\x4b", &tags[..], b"\x4c"].concat()).is_err());
    }

    #[test]
    fn a_group_may_not_run_past_the_end_of_its_search() {
        // A search that ends in a group, and one that ends in the key of a group.
        assert!(fields_of_searches(b"\x12\x02\x4b\x08").is_err());
        assert!(fields_of_searches(b"\x12\x01\x4b").is_err());
        assert!(fields_of_searches(b"\x12\x01\xcb").is_err());
        // A whole group in a search, and one beside it whose field has the tag of a search.
        let valid = b"\x12\x04\x7b\x08\x01\x7c\x4b\x12\x01\xcb\x4c";
        assert!(SearchBatch::decode(&valid[..]).is_ok());
        assert_eq!(fields_of_searches(valid).unwrap(), 7);
    }

    #[test]
    fn the_memory_of_an_upserts_vectors_is_known_before_they_are_decoded() {
        for dim in [5, 96, 1024, 1025, 4096] {
            let points = [0, 300, u64::MAX].map(|id| Point::new(id, vec![1.0; dim])).into();
            let sent = UpsertRequest { collection: String::new(), points, ..Default::default() }
                .encode_to_vec();
            let decoded = UpsertRequest::decode(&sent[..]).unwrap().points;
            let floats: usize = decoded.iter().map(|point| point.vector.capacity()).sum();
            assert_eq!(decoded_vector_bytes(&sent), floats * size_of::<f32>(), "at {dim}");
        }
    }
}
