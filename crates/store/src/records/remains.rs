//! The records that can still be read from a damaged replica, and saving them as a first checkpoint.

use std::collections::BTreeMap;

use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_types::{CellId, PointKey, Schema};

use super::{Record, RecordCursor, Records, Segment, SegmentWriter, place};
use crate::checkpoint::{live_vertices, read_graph};
use crate::{Blobs, Manifest, Result};

/// The latest readable record of each id.
pub struct Remains {
    records: Records,
    /// Each record's revision and place.
    latest: BTreeMap<PointKey, (u64, u32)>,
}

impl Remains {
    /// Reads a checkpoint's live records, blocking on the disk. Only its graph says which rows are live,
    /// so if that is damaged, the result has rows that were deleted too.
    pub fn read(blobs: &Blobs, schema: Schema, manifest: &Manifest) -> Self {
        let segments = manifest.segments.iter().filter_map(|entry| {
            let blob = blobs.open_of_any_size(&entry.blob).ok()?;
            blob.verify_if_salt_is_weak(entry.label()).ok()?;
            Segment::new(blob, &schema, entry).ok()
        });
        let records = Records { segments: segments.collect(), ..Records::new(schema) };
        let places: Vec<u32> = match read_graph(blobs, manifest, schema.dim) {
            Ok(graph) => live_vertices(&graph).map(|(_, place)| place).collect(),
            Err(_) => (manifest.segments.iter())
                .flat_map(|entry| (0..entry.rows).map(|row| place(entry.number, row)))
                .collect(),
        };
        let mut remains = Self { records: records.clone(), latest: BTreeMap::new() };
        let mut cursor = RecordCursor::new(&records);
        for place in places {
            if let Ok(Record { id, revision, .. }) = cursor.record(place)
                && cursor.payload(place).is_ok()
            {
                remains.note(id, revision, place);
            }
        }
        remains
    }

    fn note(&mut self, id: PointKey, revision: u64, place: u32) {
        let latest = self.latest.entry(id).or_insert((revision, place));
        *latest = (revision, place).max(*latest);
    }

    pub fn add(&mut self, record: Record<'_>) {
        let place = self.records.push(record);
        self.note(record.id, record.revision, place);
    }

    pub fn remove(&mut self, id: PointKey) {
        self.latest.remove(&id);
    }

    /// `is_kept` is given each record's id and revision.
    pub fn retain(&mut self, is_kept: impl Fn(PointKey, u64) -> bool) {
        self.latest.retain(|&id, &mut (revision, _)| is_kept(id, revision));
    }

    pub fn count(&self) -> usize {
        self.latest.len()
    }

    /// Writes the records as one segment, under a graph with no edges that spreads them evenly over
    /// `cells`. `point_of` is given each stored vector.
    pub fn save(
        self,
        blobs: &Blobs,
        cells: &[CellId],
        point_of: impl Fn(&[u8]) -> Vec<f32>,
    ) -> Result<Manifest> {
        let Self { records, latest } = self;
        let mut places = Vec::from_iter(latest.into_values().map(|(_, place)| place));
        places.sort_unstable();
        let mut graph = Graph::new(records.schema.dim, DEFAULT_MAX_DEGREE);
        let mut writer = SegmentWriter::first(blobs, &records.schema, records.are_extended())?;
        let mut cursor = RecordCursor::new(&records);
        for (row, &place) in places.iter().enumerate() {
            let (record, cell) = (cursor.record(place)?, cells[row * cells.len() / places.len()]);
            let new_place = SegmentWriter::place_of_row(row as u32);
            let address = graph.insert(cell, &point_of(record.vector), new_place);
            writer.push_record(&Record { address, ..record })?;
        }
        if writer.begin_payloads() {
            places.iter().try_for_each(|&place| writer.push_payload(cursor.payload(place)?))?;
        }
        Manifest::first(blobs, &graph, writer.finish()?)
    }
}
