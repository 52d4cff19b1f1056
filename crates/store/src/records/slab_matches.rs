//! The vertices of a slab that may match a filter at one moment, and the reading of their records.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem::{replace, take};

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
    records: Records,
    /// The live slots that may match, with their records' places in the same order.
    possible: SlotMask,
    places: Vec<u32>,
    sure: SlotMask,
    /// What is left to read once a tally has begun, by descending place.
    unread: Vec<Unread>,
}

struct Unread {
    place: u32,
    is_sure: bool,
    is_named: bool,
}

/// The matches that were read for their ids, and how many others there are.
#[derive(Default)]
pub struct Tally {
    pub named: Vec<PointKey>,
    pub unnamed: u64,
}

/// Which matches a [`Tally`] names.
pub enum Naming {
    All,
    At(BTreeSet<Address>),
}

impl SlabMatches {
    /// `None` if nothing in the slab can match.
    pub fn of(replica: &SharedIndex, id: SlabId, filter: &Filter) -> Option<Self> {
        let index = replica.read();
        let slab = index.graph.slab(id)?;
        let (mut possible, mut places) = (SlotMask::EMPTY, Vec::new());
        index.columns.select(filter, id, slab.slots()).for_each(|slot| {
            if slab.state(slot).is_live() {
                possible.insert(slot);
                places.push(slab.place(slot));
            }
        });
        (!places.is_empty()).then(|| {
            let sure = index.columns.select_surely(filter, id, slab.slots());
            let records = index.records.clone();
            Self { slab: id, records, possible, places, sure, unread: Vec::new() }
        })
    }

    pub fn is_tallied(&self) -> bool {
        self.places.is_empty() && self.unread.is_empty()
    }

    /// Reads the records of the vertices that are in doubt or to be named. It blocks. After each record
    /// it asks whether it `must_pause`, and then leaves the rest to the next call.
    pub fn tally(
        &mut self,
        filter: &Filter,
        naming: &Naming,
        cache: &BlockCache,
        must_pause: impl Fn() -> bool,
    ) -> Result<Tally> {
        let (mut tally, mut places) = (Tally::default(), take(&mut self.places).into_iter());
        replace(&mut self.possible, SlotMask::EMPTY).for_each(|slot| {
            let place = places.next().expect("each slot has one");
            let is_named = match naming {
                Naming::All => true,
                Naming::At(addresses) => addresses.contains(&self.slab.address(slot)),
            };
            match self.sure.contains(slot) {
                true if !is_named => tally.unnamed += 1,
                is_sure => self.unread.push(Unread { place, is_sure, is_named }),
            }
        });
        self.unread.sort_unstable_by_key(|unread| Reverse(unread.place));
        let mut reader = PlaceReader::new(&self.records, cache, self.unread.len());
        while let Some(Unread { place, is_sure, is_named }) = self.unread.pop() {
            let judge = |id, payload: &[u8]| (is_sure || filter.matches(id, payload)).then_some(id);
            let found = reader.read(place, !is_sure, judge)?;
            match found {
                Some(id) if is_named => tally.named.push(id),
                found => tally.unnamed += u64::from(found.is_some()),
            }
            if must_pause() {
                break;
            }
        }
        Ok(tally)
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
