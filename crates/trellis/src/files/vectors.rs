//! Decoding a Parquet file's vectors: a list of any numbers, or a vector of Spark ML.

use anyhow::{Result, ensure};
use parquet::basic::SortOrder;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescPtr;
use trellis_api::limits::MAX_DIM;

use super::columns::VectorColumns;

/// A vector, or why its row has none.
pub type Vector = Result<Vec<f32>, &'static str>;

pub const EMPTY: &str = "the vector is null or empty";

pub enum VectorReader {
    List(Box<NumberReader>),
    Spark(Vec<NumberReader>),
    Absent,
}

impl VectorReader {
    pub fn new(group: &dyn RowGroupReader, columns: VectorColumns) -> Result<Self> {
        let open = |index: usize| {
            let descriptor = group.metadata().schema_descr().column(index);
            Ok(NumberReader { column: group.get_column_reader(index)?, descriptor })
        };
        match columns {
            VectorColumns::Absent => Ok(Self::Absent),
            VectorColumns::List(index) => open(index).map(Box::new).map(Self::List),
            VectorColumns::Spark(first) => {
                (first..first + 4).map(open).collect::<Result<_>>().map(Self::Spark)
            }
        }
    }

    pub fn read(&mut self, rows: usize) -> Result<Vec<Vector>> {
        match self {
            Self::Absent => Ok(vec![Err(EMPTY); rows]),
            Self::List(column) => Ok(column.read(rows)?.into_iter().map(filled).collect()),
            Self::Spark(columns) => {
                let [kinds, sizes, indices, values] = [0, 1, 2, 3].map(|at| columns[at].read(rows));
                let parts = kinds?.into_iter().zip(sizes?).zip(indices?).zip(values?);
                Ok(parts
                    .map(|(((kind, size), indices), values)| spark(kind, size, indices, values))
                    .collect())
            }
        }
    }
}

fn filled(vector: Vector) -> Vector {
    vector.and_then(|vector| if vector.is_empty() { Err(EMPTY) } else { Ok(vector) })
}

fn spark(kind: Vector, size: Vector, indices: Vector, values: Vector) -> Vector {
    const MALFORMED: &str = "it is neither a dense nor a sound sparse vector of Spark";
    let mut dense = match (&kind?[..], size.as_deref()) {
        ([1.0], _) => return filled(values),
        ([0.0], Ok(&[size])) if size as usize <= MAX_DIM => vec![0.0; size as usize],
        ([0.0], Ok(_)) => return Err("the sparse vector has too many components"),
        _ => return Err(MALFORMED),
    };
    let (indices, values) = match (indices, values) {
        (Ok(indices), Ok(values)) => (indices, values),
        _ => return Err(MALFORMED),
    };
    let is_sound = indices.len() == values.len()
        && indices.is_sorted_by(|a, b| a < b)
        && indices.iter().all(|index| (0.0..dense.len() as f32).contains(index));
    if !is_sound {
        return Err(MALFORMED);
    }
    indices.into_iter().zip(values).for_each(|(index, value)| dense[index as usize] = value);
    Ok(dense)
}

/// A column of numbers or of lists of them.
pub struct NumberReader {
    column: ColumnReader,
    descriptor: ColumnDescPtr,
}

impl NumberReader {
    fn read(&mut self, rows: usize) -> Result<Vec<Vector>> {
        use ColumnReader::*;
        // A list that is there but empty is defined up to just below its repeated field.
        let defined =
            (self.descriptor.max_def_level(), self.descriptor.repeated_ancestor_def_level() - 1);
        // Parquet stores unsigned numbers in its signed types.
        let is_unsigned = self.descriptor.sort_order() == SortOrder::UNSIGNED;
        let is_decimal = self.descriptor.type_precision() > 0;
        let unit = 10f64.powi(self.descriptor.type_scale().max(0));
        let whole = |signed: i64, bits: u64| {
            (if is_unsigned { bits as f64 } else { signed as f64 } / unit) as f32
        };
        let packed = |bytes: &[u8]| match bytes {
            _ if is_decimal => big_endian(bytes).map_or(f32::NAN, |x| (x as f64 / unit) as f32),
            &[low, high] => half::f16::from_le_bytes([low, high]).into(),
            _ => f32::NAN,
        };
        match &mut self.column {
            FloatColumnReader(column) => lists(column, rows, defined, |x| x),
            DoubleColumnReader(column) => lists(column, rows, defined, |x| x as f32),
            Int32ColumnReader(column) => {
                lists(column, rows, defined, |x| whole(x.into(), x.cast_unsigned().into()))
            }
            Int64ColumnReader(column) => {
                lists(column, rows, defined, |x| whole(x, x.cast_unsigned()))
            }
            FixedLenByteArrayColumnReader(column) => {
                lists(column, rows, defined, |x| packed(x.data()))
            }
            ByteArrayColumnReader(column) => lists(column, rows, defined, |x| packed(x.data())),
            BoolColumnReader(_) | Int96ColumnReader(_) => {
                unreachable!("the column was chosen for holding numbers")
            }
        }
    }
}

fn lists<P: DataType>(
    column: &mut ColumnReaderImpl<P>,
    rows: usize,
    (defined, empty): (i16, i16),
    convert: impl Fn(P::T) -> f32,
) -> Result<Vec<Vector>> {
    let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (read, _, levels) =
        column.read_records(rows, Some(&mut definitions), Some(&mut repetitions), &mut values)?;
    // A column stores no levels of a kind that could only be zero.
    definitions.resize(levels, 0);
    repetitions.resize(levels, 0);
    let (mut values, mut definitions) = (values.into_iter().map(convert), &definitions[..]);
    let row = |levels: &[i16]| {
        let own;
        (own, definitions) = definitions.split_at(levels.len());
        let present = own.iter().filter(|&&level| level == defined).count();
        match Vec::from_iter(values.by_ref().take(present)) {
            vector if vector.len() == levels.len() => Ok(vector),
            vector if own == [empty] => Ok(vector),
            _ if levels.len() == 1 => Err(EMPTY),
            _ => Err("the vector holds a null"),
        }
    };
    let lists = Vec::from_iter(repetitions.chunk_by(|_, &next| next > 0).map(row));
    ensure!(read == rows && lists.len() == rows, "a column ends early; the file is damaged");
    Ok(lists)
}

/// The digits of a decimal, unless they take over 128 bits.
fn big_endian(bytes: &[u8]) -> Option<i128> {
    let (&first, rest) = bytes.split_first()?;
    rest.iter().try_fold(first.cast_signed().into(), |sum: i128, &byte| {
        Some(sum.checked_mul(256)? | i128::from(byte))
    })
}
