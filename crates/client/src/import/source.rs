//! Where an import's rows come from: a file, a generator, or anything else that can be read by range.

use std::ops::Range;

use trellis_types::PointSchema;

/// Why a source could not give its rows. The message reaches the user as it is.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Some rows of a source. `vectors` holds `dim` components for each of `ids`, row after row.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rows {
    pub ids: Vec<u64>,
    pub vectors: Vec<f32>,
}

/// What a row has beside its vector.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowTexts {
    /// Takes the place of the row's entry in [`Rows::ids`].
    pub string_id: Option<String>,
    /// A JSON object.
    pub payload: Option<String>,
    /// Its version in digits, or the `stamps` of a stored point.
    pub version: Option<String>,
}

/// Numbered rows to import. Several threads read different ranges at once, and may block doing so.
pub trait RowSource: Send + Sync {
    fn dim(&self) -> usize;

    fn len(&self) -> u64;

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The rows of `range`, which lies within `0..len()`. The same range always gives the same rows.
    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError>;

    /// The type of the rows' ids, and the fields to declare.
    fn point_schema(&self) -> PointSchema {
        PointSchema::default()
    }

    /// Whether the import is to refuse a payload that breaks the type of a declared field, as an upsert does.
    /// A backup says no, since it may hold such values from before their fields were declared.
    fn needs_type_check(&self) -> bool {
        true
    }

    /// As [`read`](Self::read), with each row's texts. A source of string ids or payloads overrides it.
    fn read_with_texts(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        Ok((self.read(range)?, Vec::new()))
    }

    /// The preferred size of a read. The cheapest ranges have this many rows and start at a
    /// multiple of it.
    fn batch_rows(&self) -> u64 {
        ((4 << 20) / (4 * self.dim() + 8) as u64).clamp(1, 16_384)
    }

    /// About `count` distinct rows from all over the source, or every row if there are no more.
    ///
    /// The default reads many short runs. A source for which that is slow should override it.
    fn sample(&self, count: u64) -> Result<Rows, SourceError> {
        const RUN_ROWS: u64 = 16;
        let len = self.len();
        if count.saturating_add(RUN_ROWS) >= len {
            return self.read(0..len);
        }
        let runs = count.div_ceil(RUN_ROWS);
        let mut sample = Rows::default();
        for run in 0..runs {
            let start = (u128::from(run) * u128::from(len) / u128::from(runs)) as u64;
            let rows = self.read(start..start + RUN_ROWS)?;
            sample.ids.extend(rows.ids);
            sample.vectors.extend(rows.vectors);
        }
        Ok(sample)
    }
}

/// How far an import has come. Stages arrive in order, and `done` only grows within one.
/// After a server is lost, they come again from "sending rows" on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// A few words for a progress bar, such as "sending rows".
    pub stage: &'static str,
    pub done: u64,
    pub total: u64,
}
