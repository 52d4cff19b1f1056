//! The vector of every id: made by the stand-in's generator, or read from a file.

use std::ops::Range;
use std::sync::Arc;

use trellis_client::{RowSource, RowTexts, Rows, SourceError};
use trellis_standin::{Fbin, RowStream, Standin};
use trellis_types::PointSchema;

use super::Population;
use super::catalogue::{self, Wanted};

pub enum Vectors {
    Standin(Arc<Standin>),
    File(Fbin),
}

impl Vectors {
    pub fn dim(&self) -> usize {
        match self {
            Self::Standin(standin) => standin.dim(),
            Self::File(file) => file.dim,
        }
    }

    /// Fills `out` with the vectors of consecutive ids.
    pub fn fill(&self, first_id: u64, out: &mut [f32]) {
        match self {
            Self::Standin(standin) => standin.fill(RowStream::BASE, first_id, out),
            Self::File(file) => file.fill(first_id, out).expect("the base file stays readable"),
        }
    }

    /// Whether a search with this filter may return an id. A file's rows have no payloads.
    pub fn admits(&self, wanted: Option<&Wanted>, id: u64) -> bool {
        wanted.is_none_or(|wanted| matches!(self, Self::Standin(rows) if wanted.admits(rows, id)))
    }

    pub fn of(&self, id: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.dim()];
        self.fill(id, &mut vector);
        vector
    }
}

/// A population's live rows, generated on demand as an import reads them.
pub struct LiveRows {
    pub standin: Arc<Standin>,
    pub population: Population,
    /// Which of the live rows, by their positions.
    pub range: Range<u64>,
}

impl RowSource for LiveRows {
    fn dim(&self) -> usize {
        self.standin.dim()
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        let ids: Vec<u64> =
            range.map(|index| self.population.live_id(self.range.start + index)).collect();
        let rows: Vec<_> =
            ids.iter().map(|&id| self.standin.vector(RowStream::BASE, id, None)).collect();
        Ok(Rows { ids, vectors: rows.concat() })
    }

    fn point_schema(&self) -> PointSchema {
        let fields =
            if self.population.has_payloads { catalogue::fields() } else { Default::default() };
        PointSchema { fields, ..PointSchema::default() }
    }

    fn read_with_texts(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        let rows = self.read(range)?;
        let texts = |&id: &u64| RowTexts {
            payload: Some(catalogue::payload(&self.standin, id)),
            ..RowTexts::default()
        };
        let texts =
            rows.ids.iter().take_while(|_| self.population.has_payloads).map(texts).collect();
        Ok((rows, texts))
    }
}
