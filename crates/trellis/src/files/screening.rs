//! Checks every row before any is sent, so that a bad one is named by its place, and changes nothing.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rayon::prelude::*;
use trellis_api::{Error, payload, vectors};
use trellis_client::{CollectionSettings, Id, IdType, Point, PointSchema};
use trellis_vector::Space;
use xxhash_rust::xxh3::xxh3_64;

use super::inputs::{Inputs, Row};
use super::json::Json;

/// How many bad rows are described.
const MOST_NAMED: usize = 10;

#[derive(Default)]
pub struct BadRows {
    /// Ascending, once screening has ended.
    pub(super) rows: Vec<u64>,
    /// What is wrong with the first few.
    named: BTreeMap<u64, String>,
}

impl BadRows {
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// A line for each of the first few.
    pub fn describe(&self) -> String {
        let lines = self.named.values().map(|line| format!("\n  {line}"));
        let more = self.rows.len() - self.named.len();
        lines.chain((more > 0).then(|| format!("\n  and {more} more"))).collect()
    }

    fn add(&mut self, row: u64, description: String) {
        self.rows.push(row);
        self.named.insert(row, description);
        if self.named.len() > MOST_NAMED {
            self.named.pop_last();
        }
    }
}

/// What a collection takes.
pub(super) struct Rules {
    spaces: BTreeMap<String, Space>,
    pub points: PointSchema,
    /// An export may hold vectors that are too short for a new write, or payloads from before their fields
    /// were declared. A collection that is made from it takes those.
    is_restore: bool,
}

impl Rules {
    pub fn new(settings: &CollectionSettings, is_restore: bool) -> Self {
        let spaces =
            settings.dense().map(|(name, schema)| (name.to_owned(), Space::new(schema))).collect();
        Self { spaces, points: settings.point_schema(), is_restore }
    }

    /// A good row's id and the bits of its key, or else the end of a line that begins with its place.
    fn check(&self, row: Row, is_exported: bool) -> Result<(Id, u128), String> {
        let Point { id, string_id, vector, vectors, payload, stamps, .. } =
            self.conform(row.map_err(|bad| format!(": {bad}"))?, is_exported);
        let (id, payload) = (Id::of(id, string_id), payload.as_deref());
        let bad = |reason: String| format!(", id {id:.80}: {reason}");
        let is_as_stored = self.is_restore && is_exported;
        let checked = if is_as_stored {
            let undeclared = PointSchema { id_type: self.points.id_type, ..PointSchema::default() };
            payload::to_import(&id, payload, &undeclared)
        } else if stamps.is_some() {
            payload::to_merge(&id, payload, &self.points)
        } else {
            payload::to_store(&id, payload, &self.points)
        };
        let store = |name: &str, vector: &[f32]| {
            let space = self.spaces.get(name)?;
            let stored = if is_as_stored { space.restore(vector) } else { space.store(vector) };
            Some(
                stored
                    .map(|it| (space.schema().datatype, it))
                    .map_err(|bad| Error::invalid(bad.to_string())),
            )
        };
        let stored = checked.as_ref().map_or(&[][..], |(_, stored)| stored);
        vectors::to_store((&vector, &vectors), stored, &self.points, store)
            .map_err(|error| bad(error.message))?;
        let (key, _) = checked.map_err(|error| bad(error.message))?;
        Ok((id, key.bits()))
    }

    /// Spells out a number for a collection of string ids. Servers once stored a name twice in an object,
    /// which an upsert may not, so an export that is upserted keeps only the last, which is what counted.
    pub fn conform(&self, mut point: Point, is_exported: bool) -> Point {
        if self.points.id_type == IdType::String && point.string_id.is_none() {
            point.string_id = Some(std::mem::take(&mut point.id).to_string());
        }
        if let Some(text) = point.payload.as_mut().filter(|_| is_exported && !self.is_restore)
            && payload::validate(text, &Default::default()).is_err()
            && let Ok(json) = Json::parse(text)
        {
            *text = json.text();
        }
        point
    }
}

/// Finds the bad rows. Of several with one id, all are bad but the one that would stand if they were written in
/// order: the last, unless it has an older version.
///
/// It keeps only a hash of each id, and reads the files again if two of those are equal.
pub(super) fn screen(inputs: &Inputs, rules: &Rules, progress: &ProgressBar) -> Result<BadRows> {
    let hash = |key: u128| xxh3_64(&key.to_le_bytes());
    let (bad, hashes) = (Mutex::new(BadRows::default()), Mutex::new(Vec::new()));
    progress.set_length(inputs.row_count());
    for_each_batch(inputs, |first, rows| {
        progress.inc(rows.len() as u64);
        let mut own = Vec::new();
        for (number, row) in (first..).zip(rows) {
            match rules.check(row, inputs.is_exported(number)) {
                Ok((_, key)) => own.extend(inputs.id_type.map(|_| hash(key))),
                Err(reason) => bad.lock().add(number, inputs.place_of(number) + &reason),
            }
        }
        hashes.lock().extend(own);
    })?;
    let (mut bad, mut hashes) = (bad.into_inner(), hashes.into_inner());
    hashes.par_sort_unstable();
    let repeated =
        Vec::from_iter(hashes.chunk_by(u64::eq).filter_map(|equal| equal.get(1).copied()));
    drop(hashes);

    if !repeated.is_empty() {
        let suspects = Mutex::new(Vec::new());
        for_each_batch(inputs, |first, rows| {
            let good = (first..).zip(rows).filter_map(|(number, row)| {
                let version = row.as_ref().ok()?.version;
                Some((rules.check(row, inputs.is_exported(number)).ok()?, number, version))
            });
            let own = Vec::from_iter(
                good.filter(|&((_, key), ..)| repeated.binary_search(&hash(key)).is_ok()),
            );
            suspects.lock().extend(own);
        })?;
        let mut suspects = suspects.into_inner();
        suspects.par_sort_unstable_by_key(|&((_, key), number, _)| (key, number));
        for rows in suspects.chunk_by(|((_, key), ..), ((_, next_key), ..)| key == next_key) {
            let ((id, _), mut kept, mut kept_version) = rows[0].clone();
            for &(_, next, version) in &rows[1..] {
                let (number, other, reason) = if version.is_some() && version < kept_version {
                    (next, kept, "has a newer version")
                } else {
                    kept_version = version;
                    (std::mem::replace(&mut kept, next), next, "comes again")
                };
                let (place, other) = (inputs.place_of(number), inputs.place_of(other));
                bad.add(number, format!("{place}, id {id:.80}: the id {reason} in {other}"));
            }
        }
    }
    bad.rows.par_sort_unstable();
    Ok(bad)
}

/// Visits batches side by side, each with the number of its first row.
fn for_each_batch(inputs: &Inputs, visit: impl Fn(u64, Vec<Row>) + Sync) -> Result<()> {
    inputs.parts().into_par_iter().try_for_each(|part| {
        let mut next = part.start;
        for rows in inputs.read(part) {
            let (first, rows) = (next, rows?);
            next += rows.len() as u64;
            visit(first, rows);
        }
        Ok(())
    })
}
