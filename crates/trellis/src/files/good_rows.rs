//! The rows that passed screening, as a source that can be read by range.
//!
//! Parquet cannot jump to a row inside a row group, which may be gigabytes long. So a cursor
//! decodes forwards, and keeps its last batches for the threads that ask slightly out of order.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Context, Result, anyhow};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use trellis_client::{
    CollectionSettings, Point, PointSchema, RowSource, RowTexts, Rows, SourceError,
};

use super::inputs::{Batches, Inputs, Row};
use super::screening::{BadRows, Rules, screen};

/// More than an import reads at once.
const KEPT_BYTES: usize = 256 << 20;
const KEPT_CURSORS: usize = 4;
const BATCH_BYTES: usize = 4 << 20;

pub struct GoodRows {
    inputs: Inputs,
    parts: Vec<Range<u64>>,
    pub bad: BadRows,
    /// For each bad row, how many good ones come before it.
    good_before: Vec<u64>,
    rules: Rules,
    batch_rows: u64,
    window: Mutex<Window>,
}

#[derive(Default)]
struct Window {
    /// The rows that are yet to come from the last few parts, and their batches.
    cursors: VecDeque<(Range<u64>, Batches)>,
    kept: VecDeque<(Range<u64>, Vec<Row>)>,
    kept_bytes: usize,
}

pub fn point_bytes(point: &Point) -> usize {
    size_of_val(point)
        + size_of::<f32>() * trellis_api::vectors::numbers(&point.vector, &point.vectors)
        + point.string_id().len()
        + point.payload().len()
        + point.stamps().len()
}

impl GoodRows {
    /// Reads every row, and judges it for a collection with these settings.
    pub fn screen(
        mut inputs: Inputs,
        settings: &CollectionSettings,
        is_restore: bool,
        progress: &ProgressBar,
    ) -> Result<Self> {
        settings.fields.iter().for_each(|(name, &kind)| inputs.set_folder_type(name, kind.into()));
        let rules = Rules::new(settings, is_restore);
        let bad = screen(&inputs, &rules, progress)?;
        let good_before = bad.rows.iter().zip(0..).map(|(row, earlier)| row - earlier).collect();
        let (parts, window) = (inputs.parts(), Mutex::default());
        let good = Self { inputs, parts, bad, good_before, rules, batch_rows: 0, window };
        let largest = good.points(0..good.len().min(256))?.iter().map(point_bytes).max();
        Ok(Self { batch_rows: (BATCH_BYTES / largest.unwrap_or(1)).min(16_384) as u64, ..good })
    }

    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    /// `range` counts only good rows.
    pub fn points(&self, range: Range<u64>) -> Result<Vec<Point>> {
        let with_bad =
            |good: u64| good + self.good_before.partition_point(|&before| before <= good) as u64;
        let mut wanted = with_bad(range.start)..with_bad(range.end);
        let mut points = Vec::with_capacity((range.end - range.start) as usize);
        while !wanted.is_empty() {
            for row in self.first_of(wanted.clone())? {
                if self.bad.rows.binary_search(&wanted.start).is_err() {
                    let changed = |_| anyhow!("{} has changed", self.inputs.place_of(wanted.start));
                    let is_exported = self.inputs.is_exported(wanted.start);
                    points.push(self.rules.conform(row.map_err(changed)?, is_exported));
                }
                wanted.start += 1;
            }
        }
        Ok(points)
    }

    /// A row by its number among all, good or bad.
    pub fn numbered(&self, row: u64) -> Result<Option<Point>> {
        if row >= self.inputs.row_count() {
            return Ok(None);
        }
        Ok(self.first_of(row..row + 1)?.swap_remove(0).ok())
    }

    /// At least the first of some rows.
    fn first_of(&self, wanted: Range<u64>) -> Result<Vec<Row>> {
        let next = |batches: &mut Batches| batches.next().context("a file has changed")?;
        let part = self.parts[self.parts.partition_point(|part| part.end <= wanted.start)].clone();
        if self.inputs.can_seek(wanted.start) {
            return next(&mut self.inputs.read(wanted.start..wanted.end.min(part.end)));
        }
        let bytes = |rows: &[Row]| {
            rows.iter().map(|row| row.as_ref().map_or(size_of::<Row>(), point_bytes)).sum::<usize>()
        };
        let Window { cursors, kept, kept_bytes } = &mut *self.window.lock();
        loop {
            if let Some((held, rows)) = kept.iter().rfind(|(held, _)| held.contains(&wanted.start))
            {
                let [from, to] =
                    [wanted.start, wanted.end.min(held.end)].map(|row| (row - held.start) as usize);
                return Ok(rows[from..to].to_vec());
            }
            let ahead = cursors.iter().position(|(rest, _)| rest.contains(&wanted.start));
            let ahead = ahead.and_then(|position| cursors.remove(position));
            let (rest, mut batches) =
                ahead.unwrap_or_else(|| (part.clone(), self.inputs.read(part.clone())));
            let rows = next(&mut batches)?;
            while *kept_bytes > KEPT_BYTES
                && let Some((_, oldest)) = kept.pop_front()
            {
                *kept_bytes -= bytes(&oldest);
            }
            let end = rest.start + rows.len() as u64;
            *kept_bytes += bytes(&rows);
            kept.push_back((rest.start..end, rows));
            cursors.push_front((end..rest.end, batches));
            cursors.truncate(KEPT_CURSORS);
        }
    }
}

impl RowSource for GoodRows {
    fn dim(&self) -> usize {
        self.inputs.dim
    }

    fn len(&self) -> u64 {
        self.inputs.row_count() - self.bad.count() as u64
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        Ok(self.read_with_texts(range)?.0)
    }

    fn point_schema(&self) -> PointSchema {
        self.rules.points.clone()
    }

    /// Screening has done it.
    fn needs_type_check(&self) -> bool {
        false
    }

    fn read_with_texts(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        let (mut rows, mut texts) = (Rows::default(), Vec::new());
        for Point { id, string_id, vector, payload, version, stamps, .. } in
            self.points(range).map_err(|error| format!("{error:#}"))?
        {
            rows.ids.push(id);
            rows.vectors.extend(vector);
            let version = stamps.or(version.map(|version| version.to_string()));
            texts.push(RowTexts { string_id, payload, version });
        }
        if texts.iter().all(|texts| *texts == RowTexts::default()) {
            texts.clear();
        }
        Ok((rows, texts))
    }

    fn batch_rows(&self) -> u64 {
        self.batch_rows
    }
}
