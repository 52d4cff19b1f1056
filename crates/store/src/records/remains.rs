//! The records that can still be read from a damaged replica, and saving them as a first checkpoint.

use std::collections::BTreeMap;

use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_types::payload::Payload;
use trellis_types::{CellId, PointKey, Schema};

use super::{
    Record, RecordCursor, Records, Segment, SegmentWriter, TAIL, WholeRecord, place, split,
};
use crate::checkpoint::{live_vertices, read_graph};
use crate::{Blobs, Manifest, Result};

/// What is known of the latest record of each id.
pub struct Remains {
    records: Records,
    /// Each id's latest revision, and what became of its record.
    latest: BTreeMap<PointKey, (u64, Fate)>,
    /// Whether a graph has said which rows of the segments are live.
    has_graph: bool,
    bad_records: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The record existed, but cannot be read.
    Missing,
    /// It is sound, and has this place.
    At(u32),
    /// It has been deleted or overwritten.
    Removed,
}

impl Fate {
    /// Of two reports on one revision, the weightier stands.
    pub fn weight(self) -> u8 {
        match self {
            Self::Missing => 0,
            Self::At(_) => 1,
            Self::Removed => 2,
        }
    }
}

impl Remains {
    pub fn new(schema: Schema) -> Self {
        Self {
            records: Records::new(schema),
            latest: BTreeMap::new(),
            has_graph: false,
            bad_records: 0,
        }
    }

    /// Reads a checkpoint's live records, blocking on the disk. Only its graph says which rows are live,
    /// so if that is damaged, the result has rows that were deleted too.
    pub fn read(blobs: &Blobs, schema: Schema, manifest: &Manifest) -> Self {
        let segments = manifest.segments.iter().filter_map(|entry| {
            let blob = blobs.open_of_any_size(&entry.blob).ok()?;
            blob.verify_if_salt_is_weak(entry.label()).ok()?;
            Segment::new(blob, &schema, entry).ok()
        });
        let records = Records { segments: segments.collect(), ..Records::new(schema) };
        let graph = read_graph(blobs, manifest, schema.dim).ok();
        let mut remains =
            Self { records: records.clone(), has_graph: graph.is_some(), ..Self::new(schema) };
        let mut places: Vec<u32> = match graph {
            Some(graph) => live_vertices(&graph).map(|(_, place)| place).collect(),
            None => (manifest.segments.iter())
                .flat_map(|entry| (0..entry.rows).map(|row| place(entry.number, row)))
                .collect(),
        };
        places.sort_unstable();
        let mut cursor = RecordCursor::new(&records);
        for place in places {
            let header = cursor.record(place).map(|record| (record.id, record.revision));
            let payload = cursor.payload(place).ok();
            let is_sound = header.is_ok() && payload.and_then(Payload::decode).is_some();
            remains.bad_records += u64::from(!is_sound);
            if let Ok((id, revision)) = header {
                remains.note(id, revision, if is_sound { Fate::At(place) } else { Fate::Missing });
            }
        }
        remains
    }

    fn note(&mut self, id: PointKey, revision: u64, fate: Fate) {
        let latest = self.latest.entry(id).or_insert((revision, fate));
        if revision > latest.0 || revision == latest.0 && fate != Fate::Missing {
            *latest = (revision, fate);
        }
    }

    pub fn add(&mut self, record: Record<'_>) {
        let place = self.records.push(record);
        self.note(record.id, record.revision, Fate::At(place));
    }

    pub fn remove(&mut self, id: PointKey) {
        self.latest.entry(id).and_modify(|latest| latest.1 = Fate::Removed);
    }

    /// `is_kept` is given each record's id and revision.
    pub fn retain(&mut self, is_kept: impl Fn(PointKey, u64) -> bool) {
        self.latest.retain(|&id, &mut (revision, _)| is_kept(id, revision));
    }

    fn places(&self) -> impl Iterator<Item = u32> {
        self.latest
            .values()
            .filter_map(|(_, fate)| if let Fate::At(at) = fate { Some(*at) } else { None })
    }

    /// How many ids have sound records.
    pub fn count(&self) -> usize {
        self.places().count()
    }

    /// How many of the checkpoint's records could not be read whole.
    pub fn bad_records(&self) -> u64 {
        self.bad_records
    }

    pub fn has_graph(&self) -> bool {
        self.has_graph
    }

    /// For a replica that is known to be behind, whose live records may have been removed since.
    pub fn distrust_graph(&mut self) {
        self.has_graph = false;
    }

    /// Whether a graph or the log has shown that the record at this place was live.
    pub fn is_live(&self, place: u32) -> bool {
        self.has_graph || split(place).0 == TAIL
    }

    /// Gives up each id's revision and fate. The records can still be read by their places.
    pub fn take_fates(&mut self) -> impl Iterator<Item = (PointKey, u64, Fate)> + use<> {
        std::mem::take(&mut self.latest)
            .into_iter()
            .map(|(id, (revision, fate))| (id, revision, fate))
    }

    /// Reads records, blocking on the disk. It is quickest if their places ascend.
    pub fn read_whole(
        &self,
        places: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = Result<WholeRecord>> {
        let mut cursor = RecordCursor::new(&self.records);
        places.map(move |place| {
            let payload = cursor.payload(place)?.to_vec();
            cursor.record(place)?.into_whole(|_| Ok(payload))
        })
    }

    /// Writes the records as one segment, under a graph with no edges that spreads them evenly over
    /// `cells`. `point_of` is given each stored vector.
    pub fn save(
        self,
        blobs: &Blobs,
        cells: &[CellId],
        point_of: impl Fn(&[u8]) -> Vec<f32>,
    ) -> Result<Manifest> {
        let mut places = Vec::from_iter(self.places());
        let records = self.records;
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
