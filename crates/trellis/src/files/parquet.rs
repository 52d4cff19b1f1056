//! Parquet files with a column of vectors, and perhaps one of ids.
//!
//! Parquet cannot jump to a row inside a row group, which may be gigabytes long. So one cursor
//! decodes forwards, a batch at a time, and keeps its last few batches for the threads that ask
//! slightly out of order.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use parquet::basic::SortOrder;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use trellis_client::{CollectionSettings, RowSource, Rows, SourceError};

use super::{ReadOptions, export};

/// How many decoded batches are kept, which is more than an import reads at once. Each takes at
/// most 4 MiB.
const KEPT_BATCHES: usize = 64;

pub struct Parquet {
    /// Present if the file is an export.
    pub settings: Option<CollectionSettings>,
    file: SerializedFileReader<File>,
    /// The rows of each row group.
    groups: Vec<Range<u64>>,
    vector_column: usize,
    id_column: Option<usize>,
    dim: usize,
    reading: Mutex<DecodeState>,
}

#[derive(Default)]
struct DecodeState {
    cursor: Option<RowCursor>,
    kept: VecDeque<(Range<u64>, Rows)>,
}

struct RowCursor {
    /// The rows of the cursor's row group that are not yet decoded.
    rows: Range<u64>,
    vectors: ColumnReader,
    ids: Option<ColumnReader>,
    unsigned_ids: bool,
}

impl Parquet {
    pub fn open(file: File, options: &ReadOptions) -> Result<Self> {
        contained(|| Self::read_footer(file, options))
    }

    fn read_footer(raw: File, options: &ReadOptions) -> Result<Self> {
        let file = SerializedFileReader::new(raw.try_clone()?)
            .context("it is truncated or damaged, or is not Parquet")?;
        let footer = file.metadata().file_metadata();
        let settings = export::admit(&raw, footer, options)?;
        let (vector_column, id_column) = options.columns.choose(footer.schema_descr())?;
        let mut groups: Vec<Range<u64>> = Vec::new();
        for group in file.metadata().row_groups() {
            let start = groups.last().map_or(0, |last| last.end);
            groups.push(start..start.saturating_add(group.num_rows().try_into()?));
        }
        let reading = Mutex::default();
        let mut parquet =
            Self { settings, file, groups, vector_column, id_column, dim: 0, reading };
        parquet.dim = if parquet.is_empty() {
            parquet.settings.as_ref().context("it has no rows")?.dim as usize
        } else {
            read_floats(&mut parquet.cursor_before(0)?.vectors, 1)?.values.len()
        };
        Ok(parquet)
    }

    /// A cursor at the start of the row group that holds `row`.
    fn cursor_before(&self, row: u64) -> Result<RowCursor> {
        let index = self.groups.partition_point(|group| group.end <= row);
        let rows = self.groups.get(index).context("a row beyond the end was asked for")?.clone();
        let group = self.file.get_row_group(index)?;
        let ids = self.id_column.map(|column| group.get_column_reader(column)).transpose()?;
        let order = |column| group.metadata().schema_descr().column(column).sort_order();
        let unsigned_ids = self.id_column.map(order) == Some(SortOrder::UNSIGNED);
        let vectors = group.get_column_reader(self.vector_column)?;
        Ok(RowCursor { rows, vectors, ids, unsigned_ids })
    }

    fn gather(&self, mut wanted: Range<u64>) -> Result<Rows> {
        let DecodeState { cursor, kept } = &mut *self.reading.lock();
        let mut gathered = Rows::default();
        while !wanted.is_empty() {
            if let Some((held, rows)) = kept.iter().find(|(held, _)| held.contains(&wanted.start)) {
                let end = wanted.end.min(held.end);
                let [from, to] = [wanted.start, end].map(|row| (row - held.start) as usize);
                gathered.ids.extend(&rows.ids[from..to]);
                gathered.vectors.extend(&rows.vectors[from * self.dim..to * self.dim]);
                wanted.start = end;
                continue;
            }
            let mut reader = match cursor.take() {
                Some(reader) if reader.rows.contains(&wanted.start) => reader,
                _ => self.cursor_before(wanted.start)?,
            };
            if kept.len() == KEPT_BATCHES {
                kept.pop_front();
            }
            kept.push_back(reader.advance(self.batch_rows(), self.dim)?);
            *cursor = Some(reader);
        }
        Ok(gathered)
    }
}

/// Runs `read`, and turns a panic into an error, because the Parquet library panics on some damaged
/// pages. The error ends the import, so no state that the panic left inconsistent is used again.
fn contained<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| bail!("it is damaged"))
}

impl RowSource for Parquet {
    fn dim(&self) -> usize {
        self.dim
    }

    fn len(&self) -> u64 {
        self.groups.last().map_or(0, |last| last.end)
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        contained(|| self.gather(range)).map_err(|error| format!("{error:#}").into())
    }
}

impl RowCursor {
    fn advance(&mut self, most_rows: u64, dim: usize) -> Result<(Range<u64>, Rows)> {
        let held = self.rows.start..self.rows.end.min(self.rows.start + most_rows);
        let count = (held.end - held.start) as usize;
        self.rows.start = held.end;

        let floats = read_floats(&mut self.vectors, count)?;
        let lengths = floats.repetitions.chunk_by(|_, &next| next > 0).map(<[_]>::len);
        if let Some((row, _)) = held.clone().zip(lengths).find(|&(_, length)| length != dim) {
            bail!(
                "the vector in row {row} is null or does not have {dim} components, as the first does"
            );
        }
        ensure!(floats.values.len() == count * dim, "the vectors in rows {held:?} hold a null");
        let ids = match &mut self.ids {
            Some(column) => read_ids(column, count, self.unsigned_ids)
                .with_context(|| format!("in rows {held:?}"))?,
            None => held.clone().collect(),
        };
        Ok((held, Rows { ids, vectors: floats.values }))
    }
}

/// Some rows of one column, flattened and without their nulls.
struct Cells<T> {
    values: Vec<T>,
    /// Parquet's repetition levels, one for each value or null of a list. Zero marks the start of a
    /// row.
    repetitions: Vec<i16>,
}

fn read_cells<P: DataType, T>(
    column: &mut ColumnReaderImpl<P>,
    rows: usize,
    convert: impl Fn(P::T) -> T,
) -> Result<Cells<T>> {
    let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (read, ..) =
        column.read_records(rows, Some(&mut definitions), Some(&mut repetitions), &mut values)?;
    ensure!(read == rows, "a column ends early; the file is damaged");
    Ok(Cells { values: values.into_iter().map(convert).collect(), repetitions })
}

fn read_floats(column: &mut ColumnReader, rows: usize) -> Result<Cells<f32>> {
    match column {
        ColumnReader::FloatColumnReader(column) => read_cells(column, rows, |x| x),
        ColumnReader::DoubleColumnReader(column) => read_cells(column, rows, |x| x as f32),
        ColumnReader::FixedLenByteArrayColumnReader(column) => read_cells(column, rows, |x| {
            x.data().try_into().map_or(f32::NAN, |bytes| half::f16::from_le_bytes(bytes).into())
        }),
        _ => unreachable!("the column was chosen for holding floats"),
    }
}

/// Reads ids, and rejects negative ones. Parquet stores unsigned numbers in its signed types, so
/// `unsigned` says how to interpret the top bit.
fn read_ids(column: &mut ColumnReader, rows: usize, unsigned: bool) -> Result<Vec<u64>> {
    let id = |negative: bool, bits: u64| (unsigned || !negative).then_some(bits);
    let cells = match column {
        ColumnReader::Int32ColumnReader(column) => {
            read_cells(column, rows, |x| id(x < 0, x.cast_unsigned().into()))?
        }
        ColumnReader::Int64ColumnReader(column) => {
            read_cells(column, rows, |x| id(x < 0, x.cast_unsigned()))?
        }
        _ => unreachable!("the column was chosen for holding integers"),
    };
    let ids: Vec<u64> = cells.values.into_iter().flatten().collect();
    ensure!(ids.len() == rows, "an id is null or negative");
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parquet::data_type::{FloatType, Int64Type};
    use parquet::file::writer::SerializedFileWriter;
    use parquet::schema::parser::parse_message_type;

    use super::*;

    type Row = (i64, Vec<f32>);

    fn parquet(id_annotation: &str, groups: &[&[Row]]) -> Parquet {
        let schema = format!(
            "message m {{ required int64 id {id_annotation}; required group embedding (LIST) {{
                repeated group list {{ required float element; }} }} }}"
        );
        let schema = parse_message_type(&schema).unwrap();
        let file = tempfile::tempfile().unwrap();
        let mut writer =
            SerializedFileWriter::new(&file, Arc::new(schema), Arc::default()).unwrap();
        for rows in groups {
            let ids: Vec<i64> = rows.iter().map(|row| row.0).collect();
            let cells = rows.iter().flat_map(|row| row.1.iter().enumerate());
            let (repetitions, values): (Vec<i16>, Vec<f32>) =
                cells.map(|(i, &x)| (i16::from(i > 0), x)).unzip();
            let mut group = writer.next_row_group().unwrap();
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<Int64Type>().write_batch(&ids, None, None).unwrap();
            column.close().unwrap();
            let mut column = group.next_column().unwrap().unwrap();
            let defined = vec![1; values.len()];
            column
                .typed::<FloatType>()
                .write_batch(&values, Some(&defined), Some(&repetitions))
                .unwrap();
            column.close().unwrap();
            group.close().unwrap();
        }
        writer.close().unwrap();
        Parquet::open(file, &ReadOptions::default()).unwrap()
    }

    #[test]
    fn any_range_can_be_read_in_any_order_across_batches_and_row_groups() {
        let rows: Vec<Row> = (0..700_000).map(|row| (3 * row, vec![row as f32, 0.5])).collect();
        let file = parquet("", &[&rows[..10], &rows[10..]]);
        assert_eq!((file.len(), file.dim()), (700_000, 2));
        for range in [699_990..700_000, 5..20_000, 0..1, 650_000..650_001] {
            let ids = range.clone().map(|row| 3 * row).collect();
            let vectors = range.clone().flat_map(|row| [row as f32, 0.5]).collect();
            assert_eq!(file.read(range).unwrap(), Rows { ids, vectors });
        }
    }

    #[test]
    fn vectors_of_unequal_length_are_refused_even_if_their_total_is_right() {
        let rows = [2, 1, 3].map(|length| (0, vec![1.0; length]));
        let message = parquet("", &[&rows]).read(0..3).unwrap_err().to_string();
        assert!(message.contains("row 1"), "{message}");
    }

    #[test]
    fn an_id_with_its_top_bit_set_is_large_if_unsigned_and_refused_if_signed() {
        let rows = [(-1, vec![1.0])];
        assert_eq!(parquet("(UINT_64)", &[&rows]).read(0..1).unwrap().ids, [u64::MAX]);
        assert!(parquet("", &[&rows]).read(0..1).is_err());
    }
}
