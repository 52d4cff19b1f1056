//! The vertices of a slab that may match a filter at one moment, and the reading of their records.

use std::collections::BTreeSet;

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
    /// Locks the replica for one slab at a time, so that writes go on.
    pub fn of(replica: &SharedIndex, filter: &Filter) -> Vec<Self> {
        let slabs = Vec::from_iter(replica.read().graph.all_slabs().map(|slab| slab.id()));
        let of_slab = |id| {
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
                Self { slab: id, records: index.records.clone(), possible, places, sure }
            })
        };
        slabs.into_iter().filter_map(of_slab).collect()
    }

    /// Reads the records of the vertices that are in doubt or to be named. It blocks.
    pub fn tally(&self, filter: &Filter, naming: &Naming, cache: &BlockCache) -> Result<Tally> {
        let (mut tally, mut places, mut unread) =
            (Tally::default(), self.places.iter(), Vec::new());
        self.possible.for_each(|slot| {
            let place = *places.next().expect("each slot has one");
            let is_named = match naming {
                Naming::All => true,
                Naming::At(addresses) => addresses.contains(&self.slab.address(slot)),
            };
            match self.sure.contains(slot) {
                true if !is_named => tally.unnamed += 1,
                is_sure => unread.push((place, is_sure, is_named)),
            }
        });
        unread.sort_unstable();
        let mut cursor = (unread.len() >= MANY_READS).then(|| RecordCursor::new(&self.records));
        let mut buffer = Vec::new();
        for (place, is_sure, is_named) in unread {
            let judge = |id, payload: &[u8]| (is_sure || filter.matches(id, payload)).then_some(id);
            let found = match (&mut cursor, self.records.locate(place)) {
                (_, None) => return Err(Error::damaged("the index", "a vertex has no record")),
                (_, Some(Located::Memory(record))) => {
                    judge(record.id, record.payload().unwrap_or_default())
                }
                (cursor, Some(Located::Disk(handle))) => {
                    let handle =
                        if is_sure { handle } else { handle.with_payload(PayloadWish::ANY_SIZE) };
                    match (cache.get(&handle, &mut buffer), cursor) {
                        (Some(record), _) => judge(record.id, record.payload().unwrap_or_default()),
                        (None, Some(cursor)) if is_sure => Some(cursor.record(place)?.id),
                        (None, Some(cursor)) => {
                            judge(cursor.record(place)?.id, cursor.payload(place)?)
                        }
                        (None, None) => {
                            let record = handle.read_into(&mut buffer)?;
                            judge(record.id, record.payload().unwrap_or_default())
                        }
                    }
                }
            };
            match found {
                Some(id) if is_named => tally.named.push(id),
                found => tally.unnamed += u64::from(found.is_some()),
            }
        }
        Ok(tally)
    }
}
