//! The declared fields of one replica's payloads, in RAM beside its slabs, so that a filter needs no read.
//!
//! Columns are never stored. A replica `build`s them from its payloads when it loads, and when fields
//! are declared. So they cannot disagree with a checkpoint, and replicas need not agree on them: what a
//! replica's columns cannot say about a point, its payload is read for. `matching` puts filters to them.

mod build;
mod column;
mod grades;
mod lists;
mod mask;
mod matching;
mod postings;
mod room;

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_filter::{Document, Filter, Shapes, coarse_key, loose_path};
use trellis_graph::SlabId;
use trellis_types::{Address, FieldType, Fields};

pub(crate) use self::build::ColumnChanges;
pub use self::build::{ColumnBuild, ColumnCatchUp};
use self::column::Column;
use self::grades::Grades;
pub use self::mask::SlotMask;
pub use self::matching::{Matcher, Verdict};
pub use self::room::ColumnRoom;
use self::room::{KEY_BYTES, Share};
use crate::VectorIndex;

/// What an entry of a B-tree of eight-byte keys takes, with its share of the half-empty nodes.
const ENTRY_BYTES: usize = 16;
const SAMPLED_SLABS: usize = 4;
/// Columns that take more than this would hold up the thread that frees them for milliseconds.
const SLOW_TO_FREE_BYTES: usize = 4 << 20;

#[derive(Clone, Default)]
pub struct Columns {
    fields: Vec<Field>,
    /// The slabs that have had a payload. A slab's *number* is its position here.
    slabs: Vec<SlabId>,
    numbers: FxHashMap<SlabId, u32>,
    share: Share,
}

#[derive(Clone)]
struct Field {
    /// As it was declared, which may be with `[]`.
    name: String,
    /// The loose path for that.
    path: String,
    kind: FieldType,
    /// How many vertices have a value of it.
    filled: usize,
    /// Of every payload since the columns were built.
    shapes: Shapes,
    /// By the slab's number.
    columns: Vec<Column>,
    grades: Grades,
    /// Each [coarse key](coarse_key) with the number of each slab that has it. It leads straight to one
    /// seller's few points.
    holders: BTreeSet<(u32, u32)>,
    /// The numbers of the slabs that have odd slots, which may hold any key.
    odd_slabs: BTreeSet<u32>,
}

impl Columns {
    fn new(fields: &Fields, room: ColumnRoom) -> Self {
        let field = |(name, &kind): (&String, _)| Field {
            name: name.clone(),
            path: loose_path(name).unwrap_or_else(|| name.clone()),
            kind,
            filled: 0,
            shapes: Shapes::default(),
            columns: Vec::new(),
            grades: Grades::default(),
            holders: BTreeSet::new(),
            odd_slabs: BTreeSet::new(),
        };
        let (slabs, numbers) = Default::default();
        Self { fields: fields.iter().map(field).collect(), slabs, numbers, share: Share::of(room) }
    }

    pub fn are_for(&self, fields: &Fields) -> bool {
        self.fields.iter().map(|field| (&field.name, &field.kind)).eq(fields)
    }

    /// For each field, how many vertices have a value of it.
    pub fn field_counts(&self) -> Vec<u64> {
        self.fields.iter().map(|field| field.filled as u64).collect()
    }

    /// How many keys a vertex has in all fields, which is what it costs to remove it or to change its payload.
    pub fn key_count(&self, vertex: Address) -> usize {
        let (slab, slot) = SlabId::of(vertex);
        let Some(&number) = self.numbers.get(&slab) else { return 0 };
        self.fields.iter().map(|field| field.columns[number as usize].key_count(slot)).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.share.bytes()
    }

    /// The most that the keys which found no room would take. It visits every slab, if there are any.
    pub fn lacking_bytes(&self) -> usize {
        let Share { refused_slots, refused_keys, .. } = self.share;
        let Some(keys_per_slot) = refused_keys.checked_div(refused_slots) else { return 0 };
        let columns = self.fields.iter().flat_map(|field| &field.columns);
        KEY_BYTES * keys_per_slot * refused_slots.min(columns.map(Column::odd_slots).sum())
    }

    /// What the columns of one slab take, with all fields' holders and grades.
    fn bytes_with(&self, number: u32) -> usize {
        let of_field = |field: &Field| {
            let shared = ENTRY_BYTES * field.holders.len() + field.grades.memory_bytes();
            field.columns[number as usize].memory_bytes() + shared
        };
        self.fields.iter().map(of_field).sum()
    }

    fn number(&mut self, slab: SlabId) -> u32 {
        *self.numbers.entry(slab).or_insert_with(|| {
            self.fields.iter_mut().for_each(|field| field.columns.push(Column::default()));
            let empty_bytes = self.fields.len() * Column::EMPTY_BYTES;
            self.share.resize(self.share.bytes() + empty_bytes);
            self.slabs.push(slab);
            self.slabs.len() as u32 - 1
        })
    }

    fn set(&mut self, address: Address, stored: &[u8]) {
        let (slab, slot) = SlabId::of(address);
        if stored.is_empty() && !self.numbers.contains_key(&slab) {
            return;
        }
        let number = self.number(slab);
        let columns = || self.fields.iter().map(|field| &field.columns[number as usize]);
        columns().for_each(|column| column.prefetch_rank(slot));
        let document = Document::parse(stored);
        columns().for_each(|column| column.prefetch_key(slot));
        self.set_keys(number, slot, |Field { path, kind, shapes, .. }, keys| {
            document.add_shape(path, shapes);
            document.keys(path, *kind, keys)
        });
    }

    /// `keys_of` is given each field in turn, and a buffer for its keys. `None` makes the slot odd.
    fn set_keys(
        &mut self,
        number: u32,
        slot: usize,
        mut keys_of: impl for<'k> FnMut(&mut Field, &'k mut Vec<u64>) -> Option<&'k [u64]>,
    ) {
        let other_bytes = self.share.bytes() - self.bytes_with(number);
        let (mut keys, mut lost) = (Vec::new(), Vec::new());
        for field in &mut self.fields {
            let keys = keys_of(field, &mut keys);
            let Field { kind, filled, columns, grades, holders, odd_slabs, .. } = field;
            let column = &mut columns[number as usize];
            if keys.is_some_and(|keys| column.has_exactly(slot, keys)) {
                continue;
            }
            *filled -= column.filled_slots();
            let had = column.clear(slot, &mut lost);
            let keys = keys.filter(|keys| self.share.admits(keys, had));
            column.fill(slot, keys);
            *filled += column.filled_slots();
            _ = if column.odd_slots() > 0 {
                odd_slabs.insert(number)
            } else {
                odd_slabs.remove(&number)
            };
            let entry = |key| Some((coarse_key(*kind, key)?, number));
            lost.dedup_by_key(|key| entry(*key));
            for (key, old) in lost.drain(..).filter_map(|key| Some((key, entry(key)?))) {
                if !column.has_like(key, |other| entry(other) == Some(old)) {
                    holders.remove(&old);
                }
            }
            holders.extend(keys.into_iter().flatten().copied().filter_map(entry));
            grades.note(columns, (number as usize, slot), *filled);
        }
        self.share.resize(other_bytes + self.bytes_with(number));
    }
}

/// Large columns have millions of parts, and take seconds to free. Whoever lets go of them last is usually the
/// thread that applies writes, so another does that. Their room is given back at once.
impl Drop for Columns {
    fn drop(&mut self) {
        if let Some(free) = FREE_LARGE.get().filter(|_| self.share.bytes() > SLOW_TO_FREE_BYTES) {
            free(Box::new(std::mem::take(&mut self.fields)));
        }
    }
}

static FREE_LARGE: std::sync::OnceLock<fn(Box<dyn Send>)> = std::sync::OnceLock::new();

impl Columns {
    /// Lets a host that has threads say how large columns are freed. Until then they are freed where they are dropped.
    pub fn free_large_ones_by(free: fn(Box<dyn Send>)) {
        FREE_LARGE.get_or_init(|| free);
    }
}

impl VectorIndex {
    /// About what share of the vertices match, by a few slabs. `None` if the columns cannot tell.
    pub fn share_that_matches(&self, filter: &Filter) -> Option<f64> {
        let Columns { slabs, .. } = &*self.columns;
        let matcher = self.columns.can_decide(filter).then(|| self.columns.matcher(filter))?;
        let sample = slabs.iter().step_by(slabs.len() / SAMPLED_SLABS + 1);
        let (mut matches, mut slots) = (0, 0);
        for slab in sample.filter_map(|&id| self.graph.slab(id)) {
            matches += matcher.select(slab.id(), slab.slots()).len();
            slots += slab.slots();
        }
        Some(matches as f64 / slots.max(1) as f64)
    }

    /// Tells the columns a vertex's new payload, which is empty if the vertex has been removed.
    #[inline]
    pub fn note_payload(&mut self, address: Address, stored: &[u8]) {
        if !self.columns.fields.is_empty() {
            Arc::make_mut(&mut self.columns).set(address, stored);
        }
        if let Some(changes) = &mut self.changes_since_build {
            Arc::make_mut(changes).note(address, stored);
        }
    }
}
