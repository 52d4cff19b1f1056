//! Vectors for tests, and the bytes of files that hold them.

use std::sync::Arc;

use parquet::data_type::{FloatType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use trellis_standin::{DIM, RowStream, Standin};

pub struct Vectors {
    pub dim: usize,
    pub values: Vec<f32>,
}

impl Vectors {
    /// The first `dim` components of the stand-in's rows.
    pub fn base(rows: u64, dim: usize) -> Self {
        Self::generate(RowStream::BASE, rows, dim)
    }

    /// Like the base vectors, but none of them.
    pub fn queries(rows: u64, dim: usize) -> Self {
        Self::generate(RowStream::queries(0), rows, dim)
    }

    fn generate(stream: RowStream, rows: u64, dim: usize) -> Self {
        let whole = Standin::new(7).rows(stream, 0..rows);
        Self { dim, values: whole.chunks(DIM).flat_map(|row| &row[..dim]).copied().collect() }
    }

    pub fn row(&self, row: u64) -> &[f32] {
        &self.values[row as usize * self.dim..][..self.dim]
    }

    /// Each vector, with its row number.
    pub fn rows(&self) -> impl Iterator<Item = (u64, &[f32])> {
        (0..).zip(self.values.chunks(self.dim))
    }

    pub fn fbin(&self) -> Vec<u8> {
        self.after([self.len() as u32, self.dim as u32].map(u32::to_le_bytes).concat())
    }

    pub fn npy(&self) -> Vec<u8> {
        let shape = (self.len(), self.dim);
        let fields = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': {shape:?}, }}");
        self.after([b"\x93NUMPY\x01\x00\x76\x00", format!("{fields:117}\n").as_bytes()].concat())
    }

    pub fn parquet(&self, id_of_row: impl Fn(i64) -> i64) -> Vec<u8> {
        self.parquet_with(&["id"], id_of_row)
    }

    /// A file in which each of the `columns` before the vectors holds the same integers.
    pub fn parquet_with(&self, columns: &[&str], id_of_row: impl Fn(i64) -> i64) -> Vec<u8> {
        let fields: String = columns.iter().map(|name| format!("required int64 {name};")).collect();
        let schema = format!(
            "message vectors {{ {fields} required group vector (LIST) {{
                repeated group list {{ required float element; }} }} }}"
        );
        let schema = Arc::new(parse_message_type(&schema).unwrap());
        let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();

        let ids: Vec<i64> = (0..self.len() as i64).map(id_of_row).collect();
        for _ in columns {
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<Int64Type>().write_batch(&ids, None, None).unwrap();
            column.close().unwrap();
        }

        let defined = vec![1; self.values.len()];
        let repeated: Vec<i16> = (0..defined.len()).map(|i| (i % self.dim > 0).into()).collect();
        let mut column = group.next_column().unwrap().unwrap();
        let floats = column.typed::<FloatType>();
        floats.write_batch(&self.values, Some(&defined), Some(&repeated)).unwrap();
        column.close().unwrap();

        group.close().unwrap();
        writer.into_inner().unwrap()
    }

    fn len(&self) -> usize {
        self.values.len() / self.dim
    }

    fn after(&self, mut header: Vec<u8>) -> Vec<u8> {
        header.extend(self.values.iter().flat_map(|x| x.to_le_bytes()));
        header
    }
}
