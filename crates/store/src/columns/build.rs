//! Making a replica's columns from its payloads, while it goes on changing.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_filter::{Document, coarse_key};
use trellis_graph::{Graph, SlabId};
use trellis_types::{Address, Fields};

use super::column::Column;
use super::grades::Grades;
use super::room::{KEY_BYTES, Unread};
use super::{ColumnRoom, Columns};
use crate::records::RecordCursor;
use crate::{Records, SharedIndex, VectorIndex};

/// Moving so many keys takes a few milliseconds.
const KEYS_PER_SLICE: usize = 2048;

/// A replica as it was when a build began.
pub struct ColumnBuild {
    columns: Columns,
    graph: Graph,
    records: Records,
    unread: Unread,
}

/// The vertices whose payloads have changed since a build began. Only their keys are kept, in columns
/// of their own, so they take no more than the room allows.
#[derive(Clone)]
pub(crate) struct ColumnChanges {
    columns: Columns,
    addresses: BTreeSet<Address>,
}

impl ColumnChanges {
    pub fn note(&mut self, address: Address, stored: &[u8]) {
        self.addresses.insert(address);
        self.columns.set(address, stored);
    }

    /// Gives the built columns one vertex's present keys. Returns how many that took out and put in.
    fn copy(&self, address: Address, built: &mut Columns) -> usize {
        let (had, (slab, slot)) = (built.key_count(address), SlabId::of(address));
        match self.columns.numbers.get(&slab) {
            None => built.set(address, &[]),
            Some(&own) => {
                let mut columns = self.columns.fields.iter().map(|it| &it.columns[own as usize]);
                let number = built.number(slab);
                built.set_keys(number, slot, |_, keys| columns.next()?.keys_of(slot, keys));
            }
        }
        had + built.key_count(address)
    }

    fn move_to(mut self, built: &mut Columns) {
        let Columns { fields, share, .. } = &mut self.columns;
        share.resize(0);
        built.share.refused_slots += share.refused_slots;
        built.share.refused_keys += share.refused_keys;
        built.fields.iter_mut().zip(&*fields).for_each(|(to, from)| to.shapes.join(from.shapes));
        self.addresses.iter().for_each(|&address| _ = self.copy(address, built));
    }
}

/// Columns that have been built, and are being given the changes that they missed. Those can be all the writes
/// of many seconds, and searches would wait for as long as it took to install them at once.
pub struct ColumnCatchUp {
    pub columns: Columns,
    /// How many changes the last slice left.
    left: usize,
}

impl ColumnCatchUp {
    pub fn new(columns: Columns) -> Self {
        Self { columns, left: usize::MAX }
    }

    /// Takes a few changes more than have come since the last slice. Returns whether none is left.
    pub fn run_slice(&mut self, index: &SharedIndex) -> bool {
        let mut keys = 0;
        loop {
            // Each change takes the lock anew, so that waiting searches are let in.
            let mut index = index.write();
            let changes = index.changes_since_build.as_mut().expect("a build has begun");
            let changes = Arc::make_mut(changes);
            if keys >= KEYS_PER_SLICE && changes.addresses.len() < self.left {
                self.left = changes.addresses.len();
                return self.left == 0;
            }
            let Some(address) = changes.addresses.pop_first() else { return true };
            keys += 1 + changes.copy(address, &mut self.columns);
            changes.columns.set(address, &[]);
        }
    }
}

impl VectorIndex {
    /// Drops the columns, and has any that are built from now on share this room.
    pub fn reset_columns(&mut self, room: &ColumnRoom) -> Arc<Columns> {
        std::mem::replace(&mut self.columns, Arc::new(Columns::new(&Fields::new(), room.clone())))
    }

    /// Begins a build, in place of any that is under way. [`Self::install_columns`] ends it.
    pub fn begin_columns(&mut self, fields: &Fields) -> ColumnBuild {
        let columns = Columns::new(fields, self.columns.share.room.clone());
        let changes = ColumnChanges { columns: columns.clone(), addresses: BTreeSet::new() };
        self.changes_since_build = Some(Arc::new(changes));
        let unread = Unread::new(&columns.share.room, fields, self.graph.counts().live());
        ColumnBuild { columns, graph: self.graph.clone(), records: self.records.clone(), unread }
    }

    /// Returns the former columns, which are best dropped once the index is unlocked.
    pub fn install_columns(&mut self, mut columns: Columns) -> Arc<Columns> {
        let changes = self.changes_since_build.take().expect("a build has begun");
        Arc::unwrap_or_clone(changes).move_to(&mut columns);
        std::mem::replace(&mut self.columns, Arc::new(columns))
    }

    /// Builds the columns at once, blocking on the disk.
    pub fn with_columns(mut self, fields: &Fields) -> Self {
        if !self.columns.are_for(fields) {
            let columns = self.begin_columns(fields).run();
            self.install_columns(columns);
        }
        self
    }
}

impl ColumnBuild {
    /// Reads every live payload, blocking. One that cannot be read leaves its slot odd, so that the
    /// search which needs it meets the damage, and has it repaired.
    pub fn run(self) -> Columns {
        let Self { mut columns, graph, records, mut unread } = self;
        let has_work = records.are_extended() && !columns.fields.is_empty();
        // A slab that changes is copied for as long as it is shared, so each is let go once it is read.
        let slabs = Vec::from_iter(graph.all_slabs().filter(|_| has_work).cloned());
        drop(graph);
        let (mut cursor, mut keys) = (RecordCursor::new(&records), Vec::new());
        let (mut read, mut held_keys) = (0, 0);
        for slab in slabs {
            let read_before = read;
            let number = columns.number(slab.id());
            let other_bytes = columns.share.bytes() - columns.bytes_with(number);
            let mut found = vec![(Vec::new(), Vec::new()); columns.fields.len()];
            for slot in (0..slab.slots()).filter(|&slot| slab.state(slot).is_live()) {
                read += 1;
                let document = cursor.payload(slab.place(slot)).ok().map(Document::parse);
                for (field, (entries, odd)) in columns.fields.iter_mut().zip(&mut found) {
                    document.iter().for_each(|it| it.add_shape(&field.path, &mut field.shapes));
                    match document
                        .as_ref()
                        .and_then(|it| it.keys(&field.path, field.kind, &mut keys))
                        .filter(|keys| columns.share.admits(keys, 0))
                    {
                        Some(keys) => {
                            columns.share.resize(columns.share.bytes() + KEY_BYTES * keys.len());
                            entries.extend(keys.iter().map(|&key| (key, slot as u16)));
                        }
                        None => odd.push(slot as u16),
                    }
                }
            }
            for (field, (mut entries, odd)) in columns.fields.iter_mut().zip(found) {
                held_keys += entries.len();
                entries.sort_unstable();
                let coarse = entries.iter().filter_map(|&(key, _)| coarse_key(field.kind, key));
                let mut last = None;
                let distinct = coarse.filter(|&key| last.replace(key) != Some(key));
                field.holders.extend(distinct.map(|key| (key, number)));
                let column = Column::of(entries, &odd);
                field.odd_slabs.extend(odd.first().map(|_| number));
                field.filled += column.filled_slots();
                field.columns[number as usize] = column;
            }
            columns.share.resize(other_bytes + columns.bytes_with(number));
            let (share, left) = (&mut columns.share, unread.note_read(read - read_before));
            let unread_keys = (held_keys + share.refused_keys) * left / read.max(1);
            let key_bytes = share.bytes().checked_div(held_keys).unwrap_or(KEY_BYTES);
            share.expect((unread_keys + share.refused_keys) * key_bytes.min(KEY_BYTES));
        }
        if columns.share.refused_keys == 0 {
            columns.share.expect(0);
        }
        for field in &mut columns.fields {
            field.grades = Grades::of(&field.columns);
            columns.share.resize(columns.share.bytes() + field.grades.memory_bytes());
        }
        columns
    }
}
