//! The vertices of a slab that may match a filter at one moment, and the reading of their records.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem::replace;
use std::sync::Arc;

use trellis_filter::Filter;
use trellis_graph::SlabId;
use trellis_types::{Address, PointKey};

use super::{Located, PayloadWish, RecordCursor, Records};
use crate::{BlockCache, Error, Result, SharedIndex, SlotMask};

/// From so many records of a slab, it is quicker to read through their segments than to read each.
const MANY_READS: usize = 64;

/// Its records stay readable, whatever the replica does.
pub struct SlabMatches {
    slab: SlabId,
    records: Arc<Records>,
    is_count: bool,
    /// For a count, the slots that surely match.
    counted: SlotMask,
    /// The other vertices that may, by descending place.
    unread: Vec<Unread>,
}

struct Unread {
    place: u32,
    slot: u16,
    is_sure: bool,
}

/// How many matches a count has found, or the ids of a listing's.
#[derive(Default)]
pub struct Tally {
    pub count: u64,
    pub ids: Vec<PointKey>,
}

impl SlabMatches {
    /// Of those of some slabs in which anything can match. A count reads no record unless it is in doubt.
    pub fn of(replica: &SharedIndex, ids: &[SlabId], filter: &Filter, is_count: bool) -> Vec<Self> {
        let index = replica.read();
        let (matcher, records) = (index.columns.matcher(filter), Arc::new(index.records.clone()));
        let of_slab = |&id: &SlabId| {
            let slab = index.graph.slab(id)?;
            let (sure, doubts) = matcher.select_live(slab);
            if sure.is_empty() && doubts.is_empty() {
                return None;
            }
            let (counted, listed) =
                if is_count { (sure, SlotMask::EMPTY) } else { (SlotMask::EMPTY, sure) };
            let mut unread = Vec::with_capacity(listed.len() + doubts.len());
            for (slots, is_sure) in [(listed, true), (doubts, false)] {
                let of_slot = |slot| Unread { place: slab.place(slot), slot: slot as u16, is_sure };
                slots.for_each(|slot| unread.push(of_slot(slot)));
            }
            unread.sort_unstable_by_key(|unread| Reverse(unread.place));
            Some(Self { slab: id, records: records.clone(), is_count, counted, unread })
        };
        ids.iter().filter_map(of_slab).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.unread.capacity() * size_of::<Unread>()
    }

    pub fn leave_out(&mut self, vertices: &BTreeSet<Address>) {
        let own = vertices.range(self.slab.address(0)..).map(|&vertex| SlabId::of(vertex));
        for (_, slot) in own.take_while(|&(slab, _)| slab == self.slab) {
            self.counted.remove(slot);
            self.unread.retain(|unread| usize::from(unread.slot) != slot);
        }
    }

    /// Whether a tally would read any record.
    pub fn needs_reads(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn is_tallied(&self) -> bool {
        self.counted.is_empty() && self.unread.is_empty()
    }

    /// Reads the records of the vertices that are in doubt or to be listed. It blocks. After each that was not
    /// in the cache it asks whether it `must_pause`, and then leaves the rest to the next call.
    pub fn tally(
        &mut self,
        filter: &Filter,
        cache: &BlockCache,
        must_pause: impl Fn() -> bool,
    ) -> Result<Tally> {
        let count = replace(&mut self.counted, SlotMask::EMPTY).len() as u64;
        let mut tally = Tally { count, ids: self.take_cached_ids(cache) };
        let mut reader = PlaceReader::new(&self.records, cache, self.unread.len());
        while let Some(Unread { place, is_sure, .. }) = self.unread.pop() {
            let judge = |id, payload: &[u8]| (is_sure || filter.matches(id, payload)).then_some(id);
            match reader.read(place, !is_sure, judge)? {
                Some(_) if self.is_count => tally.count += 1,
                found => tally.ids.extend(found),
            }
            if must_pause() {
                break;
            }
        }
        Ok(tally)
    }

    /// The ids of the sure matches whose records are in the cache, which need no more reading.
    fn take_cached_ids(&mut self, cache: &BlockCache) -> Vec<PointKey> {
        let handle =
            |unread: &Unread| match unread.is_sure.then(|| self.records.locate(unread.place))? {
                Some(Located::Disk(handle)) => Some(handle),
                _ => None,
            };
        let ids = cache.ids(&Vec::from_iter(self.unread.iter().map(handle)));
        let mut known = ids.iter();
        self.unread.retain(|_| known.next().is_some_and(Option::is_none));
        ids.into_iter().flatten().collect()
    }
}

/// Reads some records of a slab by their places, which should ascend. It blocks.
pub(super) struct PlaceReader<'a> {
    records: &'a Records,
    cache: &'a BlockCache,
    cursor: Option<RecordCursor<'a>>,
    buffer: Vec<u8>,
}

impl<'a> PlaceReader<'a> {
    pub fn new(records: &'a Records, cache: &'a BlockCache, count: usize) -> Self {
        let cursor = (count >= MANY_READS).then(|| RecordCursor::new(records));
        Self { records, cache, cursor, buffer: Vec::new() }
    }

    /// Gives `visit` a record's id, and its payload if that is wanted.
    pub fn read<T>(
        &mut self,
        place: u32,
        with_payload: bool,
        visit: impl FnOnce(PointKey, &[u8]) -> T,
    ) -> Result<T> {
        let handle = match self.records.locate(place) {
            None => return Err(Error::damaged("the index", "a vertex has no record")),
            Some(Located::Memory(record)) => {
                return Ok(visit(record.id, record.payload().unwrap_or_default()));
            }
            Some(Located::Disk(handle)) if with_payload => {
                handle.with_payload(PayloadWish::ANY_SIZE)
            }
            Some(Located::Disk(handle)) => handle,
        };
        Ok(match (self.cache.get(&handle, &mut self.buffer), &mut self.cursor) {
            (Some(record), _) => visit(record.id, record.payload().unwrap_or_default()),
            (None, Some(cursor)) if !with_payload => visit(cursor.record(place)?.id, &[]),
            (None, Some(cursor)) => visit(cursor.record(place)?.id, cursor.payload(place)?),
            (None, None) => {
                let record = handle.read_into(&mut self.buffer)?;
                visit(record.id, record.payload().unwrap_or_default())
            }
        })
    }
}
