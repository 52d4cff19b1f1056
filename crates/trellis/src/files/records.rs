//! Reading the columns of a Parquet file other than its vectors, as Arrow arrays.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow_schema::{DataType, Field};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups};
use parquet::arrow::{
    FieldLevels, ProjectionMask, parquet_to_arrow_field_levels, parquet_to_arrow_schema,
};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::properties::ReaderProperties;
use parquet::file::reader::RowGroupReader;
use parquet::file::serialized_reader::SerializedRowGroupReader;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, Type, TypePtr};

use super::json::Json;
use super::values::{Meaning, members_of, to_json};

/// How many rows are decoded at a time.
pub const BATCH_ROWS: u64 = 256;
/// The length of an `INT96` time, and of an interval.
const PACKED_BYTES: i32 = 12;

/// Some of a file's columns.
pub struct Records {
    levels: FieldLevels,
    /// The index in the file of each of their leaves.
    leaves: Vec<usize>,
    /// For each column, what each of its leaves holds.
    pub meanings: Vec<Vec<Meaning>>,
}

impl Records {
    pub fn new(footer: &FileMetaData, columns: &[&TypePtr]) -> Result<Self> {
        let schema = footer.schema_descr();
        // Arrow's writers add a schema of their own, with the types that Parquet lacks. A tool that
        // rewrote the file may have left one that no longer fits.
        let arrow = parquet_to_arrow_schema(schema, footer.key_value_metadata()).ok();
        let (mut leaves, mut meanings) = (Vec::new(), Vec::new());
        for &column in columns {
            let is_own = |&leaf: &usize| Arc::ptr_eq(&schema.get_column_root_ptr(leaf), column);
            let own = Vec::from_iter((0..schema.num_columns()).filter(is_own));
            let field = arrow.as_ref().and_then(|it| it.field_with_name(column.name()).ok());
            let fields = field.map(leaves_of).unwrap_or_default();
            let meaning = |(at, &leaf)| meaning(&schema.column(leaf), fields.get(at).copied());
            meanings.push(own.iter().enumerate().map(meaning).collect::<Result<_>>()?);
            leaves.extend(own);
        }
        let fields = columns.iter().map(|column| with_packed_as_bytes(column));
        let root = Type::group_type_builder("row").with_fields(fields.collect::<Result<_>>()?);
        let projection = SchemaDescriptor::new(root.build()?.into());
        let levels = parquet_to_arrow_field_levels(&projection, ProjectionMask::all(), None)?;
        Ok(Self { levels, leaves, meanings })
    }

    pub fn read(
        &self,
        file: &ParquetMetaData,
        group: &dyn RowGroupReader,
    ) -> Result<ParquetRecordBatchReader> {
        let group = Projection { file, group, leaves: &self.leaves };
        Ok(ParquetRecordBatchReader::try_new_with_row_groups(
            &self.levels,
            &group,
            BATCH_ROWS as usize,
            None,
        )?)
    }
}

/// Opens one of a file's row groups.
pub fn row_group<'a>(
    file: File,
    metadata: &'a ParquetMetaData,
    index: usize,
) -> Result<SerializedRowGroupReader<'a, File>> {
    Ok(SerializedRowGroupReader::new(
        file.into(),
        metadata.row_group(index),
        metadata.page_index_for_row_group(index),
        ReaderProperties::builder().build().into(),
    )?)
}

/// Reads a column until `is_wanted` accepts one of its values, and returns whether it did.
pub fn find_value(
    file: &File,
    metadata: &ParquetMetaData,
    column: &TypePtr,
    mut is_wanted: impl FnMut(Result<Json, String>) -> bool,
) -> Result<bool> {
    let records = Records::new(metadata.file_metadata(), &[column])?;
    for index in (0..metadata.num_row_groups()).filter(|&at| metadata.row_group(at).num_rows() > 0)
    {
        for batch in records.read(metadata, &row_group(file.try_clone()?, metadata, index)?)? {
            let batch = batch?;
            let value = |row| to_json(batch.column(0), row, &records.meanings[0]);
            if (0..batch.num_rows()).map(value).any(&mut is_wanted) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn leaves_of(field: &Field) -> Vec<&Field> {
    match members_of(field.data_type()) {
        [] => vec![field],
        members => members.iter().flat_map(|member| leaves_of(member)).collect(),
    }
}

fn meaning(leaf: &ColumnDescriptor, field: Option<&Field>) -> Result<Meaning> {
    let extension = field.and_then(Field::extension_type_name);
    ensure!(
        extension != Some("pandas.period"),
        "`{}` holds periods of pandas, which it saves as bare counts; convert them to text or \
         times, or give --ignore-column",
        leaf.path().parts()[0]
    );
    Ok(match (leaf.converted_type(), field.map(Field::data_type)) {
        _ if leaf.physical_type() == PhysicalType::INT96 => Meaning::JulianTime,
        _ if leaf.logical_type_ref() == Some(&LogicalType::Uuid) => Meaning::Uuid,
        _ if extension == Some("arrow.bool8") => Meaning::Bool,
        (ConvertedType::INTERVAL, _) => Meaning::Interval,
        (ConvertedType::JSON, _) => Meaning::Json,
        (ConvertedType::ENUM, _) => Meaning::Text,
        (_, Some(DataType::Dictionary(_, kind))) if kind.is_temporal() => {
            Meaning::Time((**kind).clone())
        }
        (_, Some(kind)) if kind.is_temporal() => Meaning::Time(kind.clone()),
        _ => Meaning::Plain,
    })
}

/// The library wraps an `INT96` time round outside the years 1677 to 2262, and drops an interval's
/// months. So it is asked for their bytes.
fn with_packed_as_bytes(column: &TypePtr) -> Result<TypePtr> {
    let info = column.get_basic_info();
    if column.is_group() {
        let fields = column.get_fields().iter().map(with_packed_as_bytes).collect::<Result<_>>()?;
        return Ok(Type::GroupType { basic_info: info.clone(), fields }.into());
    }
    if column.get_physical_type() != PhysicalType::INT96
        && info.converted_type() != ConvertedType::INTERVAL
    {
        return Ok(column.clone());
    }
    let bytes = Type::primitive_type_builder(info.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
    Ok(bytes.with_length(PACKED_BYTES).with_repetition(info.repetition()).build()?.into())
}

/// Some leaves of one row group.
struct Projection<'a> {
    file: &'a ParquetMetaData,
    group: &'a dyn RowGroupReader,
    leaves: &'a [usize],
}

impl RowGroups for Projection<'_> {
    fn num_rows(&self) -> usize {
        self.group.metadata().num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>, ParquetError> {
        Ok(Box::new(Chunk(Some(self.group.get_column_page_reader(self.leaves[leaf])?))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.group.metadata()))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.file
    }
}

struct Chunk(Option<Box<dyn PageReader>>);

impl Iterator for Chunk {
    type Item = Result<Box<dyn PageReader>, ParquetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for Chunk {}
