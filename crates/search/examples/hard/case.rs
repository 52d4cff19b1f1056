//! A case of the hard suite, as `python -m hard export` writes it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use trellis_standin::{ExactNeighbour, ExactSearch, Fbin, read_truth, write_truth};
use trellis_types::Schema;
use trellis_vector::Space;

use crate::filters::{Below, Payloads};

/// The largest `k` that is scored.
const TRUTH_K: usize = 100;

pub struct Case {
    pub folder: PathBuf,
    pub schema: Schema,
    /// Every vector by its id, as the datatype stores it.
    pub vectors: Vec<f32>,
    /// How many of the vectors are loaded first. The rest are always upserted.
    pub first_rows: usize,
    pub deleted: Vec<u64>,
    pub payloads: Option<Payloads>,
}

/// Queries of one kind, with each one's exact neighbours.
pub struct Kind {
    pub name: String,
    pub queries: Vec<f32>,
    pub filter: Option<Below>,
    pub truth: Vec<Vec<ExactNeighbour>>,
}

impl Case {
    pub fn open(folder: &Path, has_payloads: bool) -> Result<Self> {
        let rows = Fbin::open(folder.join("rows.fbin"))?;
        let mut schema: serde_json::Value = serde_json::json!({ "dim": rows.dim });
        let settings = std::fs::read_to_string(folder.join("settings"))?;
        let (metric, datatype) = settings.trim().split_once(' ').context("two settings")?;
        (schema["metric"], schema["datatype"]) = (metric.into(), datatype.into());
        let schema: Schema = serde_json::from_value(schema)?;

        let mut vectors = rows.read_all()?;
        let first_rows = vectors.len() / schema.dim;
        vectors.extend(Fbin::open(folder.join("later.fbin"))?.read_all()?);
        if schema.vector_bytes() < 4 * schema.dim {
            let space = Space::new(schema);
            for vector in vectors.chunks_mut(schema.dim) {
                vector.copy_from_slice(&space.load(&space.store(vector)?));
            }
        }
        let deleted = std::fs::read(folder.join("deleted.u64"))?;
        let deleted = deleted.as_chunks().0.iter().map(|&id| u64::from_le_bytes(id)).collect();
        let payloads = has_payloads.then(|| Payloads::of(&vectors, schema.dim));
        Ok(Self { folder: folder.to_owned(), schema, vectors, first_rows, deleted, payloads })
    }

    pub fn rows(&self) -> usize {
        self.vectors.len() / self.schema.dim
    }

    pub fn vector(&self, id: usize) -> &[f32] {
        &self.vectors[id * self.schema.dim..][..self.schema.dim]
    }

    /// The exact neighbours are worked out once, and kept beside the queries.
    pub fn kinds(&self, filter: Option<Below>) -> Result<Vec<Kind>> {
        let mut kinds = Vec::new();
        let suffix = filter.map_or(String::new(), |filter| format!("/{}", filter.name()));
        for entry in std::fs::read_dir(self.folder.join("queries"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "fbin") {
                let queries = Fbin::open(&path)?.read_all()?;
                let kept = path.with_extension(format!("truth{}", suffix.replace('/', "-")));
                if !kept.exists() {
                    write_truth(&kept, &self.exact_neighbours(&queries, filter))?;
                }
                let name = path.file_name().context("a name")?.to_string_lossy();
                let name = name.trim_end_matches(".fbin").to_owned() + &suffix;
                kinds.push(Kind { name, queries, filter, truth: read_truth(kept)? });
            }
        }
        kinds.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(kinds)
    }

    fn exact_neighbours(&self, queries: &[f32], filter: Option<Below>) -> Vec<Vec<ExactNeighbour>> {
        let Schema { dim, metric, .. } = self.schema;
        let wanted = self.payloads.as_ref().zip(filter);
        let matches = |id| wanted.is_none_or(|(payloads, filter)| payloads.matches(id, filter));
        let mut is_live = Vec::from_iter((0..self.rows()).map(matches));
        self.deleted.iter().for_each(|&id| is_live[id as usize] = false);
        let fill = |first: u64, out: &mut [f32]| {
            out.copy_from_slice(&self.vectors[first as usize * dim..][..out.len()]);
        };
        let search = ExactSearch { metric, dim, queries, k: TRUTH_K };
        search.run(0..self.rows() as u64, fill, |_, id| is_live[id as usize])
    }
}
