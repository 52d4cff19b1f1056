//! The keys that a slab's matches have in one field at one moment, from which facets and orders are made.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_filter::{FieldKeys, Filter};
use trellis_graph::SlabId;
use trellis_types::{Address, PointKey};

use super::Records;
use super::slab_matches::PlaceReader;
use crate::{BlockCache, Result, SharedIndex};

/// Its records stay readable, whatever the replica does.
pub struct SlabKeys {
    slab: SlabId,
    records: Arc<Records>,
    /// One for each distinct key that the columns have of each match.
    pub keys: Vec<SlotKey>,
    /// The vertices that may match, and whose payloads have yet to be read. Their keys mean nothing.
    unread: Vec<SlotKey>,
}

#[derive(Clone, Copy)]
pub struct SlotKey {
    pub key: u64,
    /// Where its record is. In an order, no other vertex of the slab has the same.
    pub place: u32,
    slot: u16,
}

impl SlabKeys {
    /// Of those of some slabs in which anything can match. `filter` must end with the [field's](FieldKeys::filter).
    /// For a facet, a key's place is that of any record that has it. It asks `claim` for all bytes before it
    /// allocates them, and stops at the first refusal.
    pub fn of<E>(
        replica: &SharedIndex,
        ids: &[SlabId],
        (filter, field): (&Filter, &FieldKeys),
        is_facet: bool,
        mut claim: impl FnMut(usize) -> std::result::Result<(), E>,
    ) -> std::result::Result<Vec<Self>, E> {
        let (index, test) = (replica.read(), field.test());
        let (matcher, records) = (index.columns.matcher(filter), Arc::new(index.records.clone()));
        let mut found = Vec::new();
        for slab in ids.iter().filter_map(|&id| index.graph.slab(id)) {
            let (sure, doubts) = matcher.select_live(slab);
            if sure.is_empty() && doubts.is_empty() {
                continue;
            }
            claim(size_of::<Self>() + (sure.len() + doubts.len()) * size_of::<SlotKey>())?;
            let (mut keys, mut unread) =
                (Vec::with_capacity(sure.len()), Vec::with_capacity(doubts.len()));
            let of_slot = |key, slot| SlotKey { key, place: slab.place(slot), slot: slot as u16 };
            let mut claimed = Ok(());
            index.columns.for_each_key((&test, field.counted_spans()), slab.id(), |key, slots| {
                let mut first = None;
                for &slot in slots.iter().filter(|&&slot| sure.contains(slot.into())) {
                    if keys.len() == keys.capacity() {
                        let more = keys.len() / 4 + 1;
                        if claimed.is_ok() {
                            claimed = claim(more * size_of::<SlotKey>());
                        }
                        if claimed.is_err() {
                            return;
                        }
                        keys.reserve_exact(more);
                    }
                    keys.push(match first {
                        Some(first) if is_facet => SlotKey { slot, ..first },
                        _ => *first.insert(of_slot(key, slot.into())),
                    });
                }
            });
            claimed?;
            doubts.for_each(|slot| unread.push(of_slot(0, slot)));
            unread.sort_unstable_by_key(|it| std::cmp::Reverse(it.place));
            found.push(Self { slab: slab.id(), records: records.clone(), keys, unread });
        }
        Ok(found)
    }

    /// How many vertices have yet to be [settled](Self::settle).
    pub fn unsettled(&self) -> usize {
        self.unread.len()
    }

    pub fn leave_out(&mut self, vertices: &BTreeSet<Address>) {
        let slab = self.slab;
        if vertices.range(slab.address(0)..).next().is_some_and(|&next| SlabId::of(next).0 == slab)
        {
            for list in [&mut self.keys, &mut self.unread] {
                list.retain(|it| !vertices.contains(&slab.address(it.slot.into())));
            }
        }
    }

    /// Reads the payloads of the vertices that are in doubt, until it `must_pause`. Returns whether none is left.
    /// `visit` is given each match's id, vertex and keys, in order. Only the keys that it leaves there are kept.
    pub fn settle(
        &mut self,
        (filter, field): (&Filter, &FieldKeys),
        cache: &BlockCache,
        must_pause: impl Fn() -> bool,
        mut visit: impl FnMut(PointKey, Address, &mut Vec<u64>),
    ) -> Result<bool> {
        let mut reader = PlaceReader::new(&self.records, cache, self.unread.len());
        while let Some(vertex) = self.unread.pop() {
            reader.read(vertex.place, true, |id, payload| {
                if filter.matches(id, payload) {
                    let mut keys = field.values(payload).iter().map(|&(key, _)| key).collect();
                    visit(id, self.slab.address(vertex.slot.into()), &mut keys);
                    self.keys.extend(keys.into_iter().map(|key| SlotKey { key, ..vertex }));
                }
            })?;
            if must_pause() {
                break;
            }
        }
        Ok(self.unread.is_empty())
    }

    /// Visits some of its keys, each with its point's id and vertex, and with its payload if that is wanted.
    pub fn read(
        &self,
        mut keys: Vec<SlotKey>,
        (cache, with_payloads): (&BlockCache, bool),
        mut visit: impl FnMut(u64, (PointKey, Address), &[u8]),
    ) -> Result<()> {
        keys.sort_unstable_by_key(|it| it.place);
        let mut reader = PlaceReader::new(&self.records, cache, keys.len());
        keys.iter().try_for_each(|it| {
            let address = self.slab.address(it.slot.into());
            reader
                .read(it.place, with_payloads, |id, payload| visit(it.key, (id, address), payload))
        })
    }
}
