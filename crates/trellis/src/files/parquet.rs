//! Parquet files with a column of vectors, and perhaps others for ids and payloads.

use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::ArrayRef;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::ConvertedType;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::schema::types::TypePtr;
use serde_json::Value;
use trellis_api::proto::ExportRun;
use trellis_client::{CollectionSettings, IdType, Part, Point, StoredPoint, Vectors};

use super::columns::Columns;
use super::folders::FolderType;
use super::inputs::{Batches, Row, Shared};
use super::json::Json;
use super::pandas::{self, RangeIndex};
use super::records::{BATCH_ROWS, Records, find_value, row_group};
use super::values::{to_id, to_json};
use super::vectors::{EMPTY, Vector, VectorReader};
use super::{ReadOptions, export, payload_column};

/// It holds no open file, since a folder may have thousands.
pub struct Parquet {
    /// Present if the file is an export.
    pub settings: Option<CollectionSettings>,
    /// Other tools carry the settings over to the files that they make of an export.
    pub is_untouched_export: bool,
    pub part: Part,
    /// The export that it is a part of.
    pub run: Option<ExportRun>,
    /// The rows of each row group.
    pub groups: Vec<Range<u64>>,
    /// `None` if no row has a vector.
    pub dim: Option<usize>,
    path: PathBuf,
    metadata: ParquetMetaData,
    columns: Arc<Columns>,
    /// Those of the id and the payload's columns that the file stores.
    records: Arc<Records>,
}

struct RowCursor {
    /// The rows of the cursor's row group that are not yet decoded.
    rows: Range<u64>,
    columns: Arc<Columns>,
    vectors: VectorReader,
    records: Arc<Records>,
    others: Option<ParquetRecordBatchReader>,
}

impl Parquet {
    /// `outside` names the columns that the file's folders give.
    pub fn open(path: &Path, options: &ReadOptions, outside: &[&str]) -> Result<Self> {
        contained(|| Self::read_footer(path, options, outside))
    }

    fn read_footer(path: &Path, options: &ReadOptions, outside: &[&str]) -> Result<Self> {
        let file = File::open(path)?;
        let metadata = ParquetMetaDataReader::new()
            .parse_and_finish(&file)
            .context("it is truncated or damaged, or is not Parquet")?;
        let footer = metadata.file_metadata();
        let settings = export::admit(&file, footer, options)?;
        let has_whole_payloads = options.columns.may_read(payload_column::NAME)
            && payload_column::is_in(&file, &metadata)?;
        let columns = options.columns.choose(footer, has_whole_payloads, outside)?;
        let stored = Vec::from_iter(columns.others().filter(|it| columns.range_of(it).is_none()));
        let records = Records::new(footer, &stored)?.into();
        let mut groups: Vec<Range<u64>> = Vec::new();
        for group in metadata.row_groups() {
            let start = groups.last().map_or(0, |last| last.end);
            groups.push(start..start.saturating_add(group.num_rows().try_into()?));
        }
        let parquet = Self {
            is_untouched_export: settings.is_some()
                && (!options.skip_checksum || export::verify(&file, footer).is_ok()),
            settings,
            part: export::part(footer),
            run: export::run(footer),
            groups,
            dim: None,
            path: path.to_owned(),
            metadata,
            columns: columns.into(),
            records,
        };
        let dim = parquet
            .usual_dim()?
            .or(parquet.settings.as_ref().map(|settings| settings.dim as usize))
            .or(parquet.has_named_vectors().then_some(0));
        Ok(Self { dim, ..parquet })
    }

    /// The median length of the first vectors, so that an odd first row does not make the rest bad.
    fn usual_dim(&self) -> Result<Option<usize>> {
        let mut lengths = Vec::new();
        'groups: for group in self.groups.iter().filter(|group| !group.is_empty()) {
            let mut cursor = self.cursor_at(group.start)?;
            while let Some(rows) = cursor.next_rows() {
                lengths.extend(cursor.vectors.read(rows.count())?.iter().flatten().map(Vec::len));
                if lengths.len() >= 16 {
                    break 'groups;
                }
            }
        }
        lengths.sort_unstable();
        Ok(lengths.get(lengths.len() / 2).copied())
    }

    pub fn has_named_vectors(&self) -> bool {
        self.columns.named_vectors.is_some()
    }

    pub fn id_type(&self) -> Option<IdType> {
        self.columns.ids.as_ref().map(|&(_, id_type)| id_type)
    }

    pub fn stores(&self, column: &str) -> bool {
        self.metadata.file_metadata().schema().get_fields().iter().any(|it| it.name() == column)
    }

    /// The payload's columns that hold something other than objects. One that has only nulls holds
    /// nothing: pandas leaves such a column where it has flattened objects of which some were missing.
    pub fn plain_columns(&self, of_folders: &[&str]) -> Result<Vec<String>> {
        let (payload, mut plain) = (&self.columns.payload, Vec::new());
        for column in &payload[usize::from(self.columns.is_json)..] {
            let is_list = column.get_basic_info().converted_type() == ConvertedType::LIST;
            let prefix = format!("{}.", column.name());
            let mut names =
                payload.iter().map(|other| other.name()).chain(of_folders.iter().copied());
            let matters = names.any(|name| name.starts_with(&prefix));
            if (column.is_primitive() || is_list)
                && (!matters || contained(|| self.has_value(column))?)
            {
                plain.push(column.name().to_owned());
            }
        }
        Ok(plain)
    }

    fn has_value(&self, column: &TypePtr) -> Result<bool> {
        let is_value = |value| !matches!(value, Ok(Json::Null));
        Ok(self.columns.range_of(column).is_some()
            || find_value(&File::open(&self.path)?, &self.metadata, column, is_value)?)
    }

    pub fn ranges(&self) -> &[RangeIndex] {
        &self.columns.ranges
    }

    /// The type that the file's writer noted for a column that it turned into folders.
    pub fn folder_type(&self, column: &str) -> Option<FolderType> {
        pandas::folder_type(self.metadata.file_metadata(), column)
    }

    /// Reads the row group that begins at `row`. Each payload gets the columns in `shared`.
    pub fn read(&self, row: u64, first_id: u64, shared: Shared) -> Batches {
        match contained(|| self.cursor_at(row)) {
            Err(error) => Box::new([Err(error)].into_iter()),
            Ok(mut cursor) => Box::new(std::iter::from_fn(move || {
                let rows = cursor.next_rows()?;
                Some(contained(|| cursor.decode(rows, first_id, &shared)))
            })),
        }
    }

    fn cursor_at(&self, row: u64) -> Result<RowCursor> {
        let Self { metadata, columns, groups, records, .. } = self;
        let index = groups.partition_point(|group| group.end <= row);
        let group = row_group(File::open(&self.path)?, metadata, index)?;
        let others =
            (!records.meanings.is_empty()).then(|| records.read(metadata, &group)).transpose()?;
        let vectors = VectorReader::new(&group, columns.vectors)?;
        Ok(RowCursor {
            rows: groups[index].clone(),
            columns: columns.clone(),
            vectors,
            records: records.clone(),
            others,
        })
    }
}

/// A row's `version` and `stamps`. Only an export may have rows without one.
fn to_version(value: Json, column: &str) -> Result<(Option<u64>, Option<String>), String> {
    let text = match value {
        Json::Null if column == export::VERSION_NAME => return Ok((None, None)),
        Json::Scalar(Value::String(text)) => text,
        other => other.text(),
    };
    let StoredPoint { version, stamps, .. } = StoredPoint::default().with_stamps(&text);
    let unfit = || format!("`{column}` has {text:.40}; give a whole number that is not negative");
    Ok((Some(version.ok_or_else(unfit)?), stamps))
}

fn to_vectors(value: Json) -> Result<Vectors, String> {
    let text = match value {
        Json::Null => return Ok(Vectors::new()),
        Json::Scalar(Value::String(text)) => text,
        other => other.text(),
    };
    serde_json::from_str(&text)
        .map_err(|bad| format!("`{}` is not an object of vectors: {bad}", export::VECTORS_NAME))
}

/// Runs `read`, and turns a panic into an error, because the Parquet library panics on some damaged
/// pages. The error ends the import, so no state that the panic left inconsistent is used again.
fn contained<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| bail!("it is damaged"))
}

impl RowCursor {
    fn next_rows(&mut self) -> Option<Range<u64>> {
        let rows = self.rows.start..self.rows.end.min(self.rows.start.saturating_add(BATCH_ROWS));
        self.rows.start = rows.end;
        Some(rows).filter(|rows| !rows.is_empty())
    }

    /// Decodes the next rows, which are numbered from the file's `first_id` unless they have ids.
    fn decode(&mut self, rows: Range<u64>, first_id: u64, shared: &Shared) -> Result<Vec<Row>> {
        let vectors = self.vectors.read(rows.clone().count())?;
        let mut arrays = Vec::new();
        if let Some(others) = &mut self.others {
            let batch = others.next().transpose()?.filter(|it| it.num_rows() >= vectors.len());
            arrays = batch.context("a column ends early")?.columns().to_vec();
            ensure!(arrays.len() == self.records.meanings.len(), "a column is missing");
        }
        let point = |((at, row), vector)| self.point(&arrays, at, row, first_id, vector, shared);
        Ok(rows.enumerate().zip(vectors).map(point).collect())
    }

    /// The file's row `row`, whose stored values are at `at` in `arrays`.
    fn point(
        &self,
        arrays: &[ArrayRef],
        at: usize,
        row: u64,
        first_id: u64,
        vector: Vector,
        shared: &Shared,
    ) -> Row {
        let Self { columns, records, .. } = self;
        let mut stored = arrays.iter().zip(&records.meanings);
        let mut next = |column| match columns.range_of(column) {
            Some(range) => Ok(Json::of(range.at(row))),
            None => {
                let (array, leaves) = stored.next().expect("each stored column is read");
                to_json(array, at, leaves).map_err(|unfit| format!("`{}` {unfit}", column.name()))
            }
        };
        let id = match &columns.ids {
            Some((column, _)) => to_id(next(column)?)?,
            None => (first_id + row).into(),
        };
        let (version, stamps) = match &columns.versions {
            Some(column) => to_version(next(column)?, column.name())?,
            None => (None, None),
        };
        let (vector, vectors) = match &columns.named_vectors {
            Some(column) => (
                vector.or_else(|why| if why == EMPTY { Ok(Vec::new()) } else { Err(why) }),
                to_vectors(next(column)?)?,
            ),
            None => (vector, Vectors::new()),
        };
        let (mut whole, mut values) = (None, Vec::new());
        for (at, column) in columns.payload.iter().enumerate() {
            match next(column)? {
                Json::Null => {}
                value if columns.is_json && at == 0 => whole = payload_column::read(value)?,
                value => values.push((column.name(), value)),
            }
        }
        Ok(Point {
            payload: shared.payload(whole, values)?,
            version,
            stamps,
            vectors,
            ..Point::new(id, vector?)
        })
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use parquet::data_type::{FixedLenByteArrayType, FloatType, Int64Type};
    use parquet::file::writer::SerializedFileWriter;
    use parquet::schema::parser::parse_message_type;
    use tempfile::NamedTempFile;
    use trellis_client::{RowSource, Rows};

    use super::*;
    use crate::files::{GoodRows, open};

    type Row = (i64, Vec<f32>);

    fn parquet(id_annotation: &str, groups: &[&[Row]]) -> Result<(GoodRows, NamedTempFile)> {
        let schema = format!(
            "message m {{ required int64 id {id_annotation}; required group embedding (LIST) {{
                repeated group list {{ required float element; }} }} }}"
        );
        let schema = parse_message_type(&schema).unwrap();
        let file = NamedTempFile::new().unwrap();
        let mut writer =
            SerializedFileWriter::new(file.as_file(), Arc::new(schema), Arc::default()).unwrap();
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
        Ok((open(file.path(), &ReadOptions::default())?.0, file))
    }

    #[test]
    fn any_range_can_be_read_in_any_order_across_batches_and_row_groups() {
        let rows: Vec<Row> = (0..700_000).map(|row| (3 * row, vec![row as f32, 0.5])).collect();
        let (file, _kept) = parquet("", &[&rows[..10], &rows[10..]]).unwrap();
        assert_eq!((file.len(), file.dim()), (700_000, 2));
        for range in [699_990..700_000, 5..20_000, 0..1, 650_000..650_001] {
            let ids = range.clone().map(|row| 3 * row).collect();
            let vectors = range.clone().flat_map(|row| [row as f32, 0.5]).collect();
            assert_eq!(file.read(range).unwrap(), Rows { ids, vectors });
        }
    }

    #[test]
    fn a_two_level_list_and_an_interval_are_read_as_they_are_meant() {
        let schema = "message m { repeated float vector;
            required group tags (LIST) { repeated int64 array; }
            required fixed_len_byte_array(12) wait (INTERVAL); }";
        let (schema, file) = (parse_message_type(schema).unwrap(), NamedTempFile::new().unwrap());
        let mut writer =
            SerializedFileWriter::new(file.as_file(), schema.into(), Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        let (defined, repeated) = (Some(&[1, 1][..]), Some(&[0, 1][..]));
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<FloatType>().write_batch(&[1.0, 2.0], defined, repeated).unwrap();
        column.close().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[7, 8], defined, repeated).unwrap();
        column.close().unwrap();
        let wait = [14_u32, 3, 1500].map(u32::to_le_bytes).concat();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<FixedLenByteArrayType>().write_batch(&[wait.into()], None, None).unwrap();
        column.close().unwrap();
        group.close().unwrap();
        writer.close().unwrap();

        let flags = ReadOptions::augment_args(clap::Command::new("import"));
        let flags = flags.get_matches_from(["import", "--row-ids", "--payload"]);
        let (rows, _) = open(file.path(), &ReadOptions::from_arg_matches(&flags).unwrap()).unwrap();
        assert_eq!(
            rows.points(0..1).unwrap()[0].payload(),
            r#"{"tags":[7,8],"wait":"P14M3DT1.5S"}"#
        );
    }

    #[test]
    fn vectors_of_unequal_length_are_refused_even_if_their_total_is_right() {
        let rows = [2, 1, 3].map(|length| (0, vec![1.0; length]));
        let message = parquet("", &[&rows]).err().unwrap().to_string();
        assert!(message.contains("row 1"), "{message}");
    }

    #[test]
    fn an_id_with_its_top_bit_set_is_large_if_unsigned_and_refused_if_signed() {
        let rows = [(-1, vec![1.0])];
        let (file, _kept) = parquet("(UINT_64)", &[&rows]).unwrap();
        assert_eq!(file.read(0..1).unwrap().ids, [u64::MAX]);
        assert!(parquet("", &[&rows]).is_err());
    }
}
