//! .fbin and .npy files: a header, and then the rows one after another.

use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use npyz::{DType, NpyHeader, Order};
use trellis_client::{RowSource, Rows, SourceError};

const SHORT_HEADER: &str = "it is truncated in its header";

pub struct Matrix {
    file: File,
    header_bytes: u64,
    rows: u64,
    dim: usize,
    element: Element,
}

/// The type of a vector's components in the file. All are little-endian.
struct Element {
    bytes: usize,
    decode: Box<Decoder>,
}

type Decoder = dyn Fn(&[u8]) -> Vec<f32> + Send + Sync;

impl Element {
    fn new<const N: usize>(decode: impl Fn([u8; N]) -> f32 + Send + Sync + 'static) -> Self {
        let decode = move |bytes: &[u8]| bytes.as_chunks().0.iter().copied().map(&decode).collect();
        Self { bytes: N, decode: Box::new(decode) }
    }
}

impl Matrix {
    /// The format of big-ann-benchmarks, whose header is the rows and the columns as two `u32`s.
    pub fn fbin(file: File) -> Result<Self> {
        let mut header = [[0; 4]; 2];
        file.read_exact_at(header.as_flattened_mut(), 0).context(SHORT_HEADER)?;
        let [rows, dim] = header.map(u32::from_le_bytes);
        Self {
            file,
            header_bytes: 8,
            rows: rows.into(),
            dim: dim as usize,
            element: Element::new(f32::from_le_bytes),
        }
        .checked()
    }

    pub fn npy(mut file: File) -> Result<Self> {
        screen_npy_header(&file)?;
        file.rewind()?;
        let header =
            NpyHeader::from_reader(&mut file).context("its header is truncated or damaged")?;
        let &[rows, dim] = header.shape() else {
            bail!("its shape is {:?}; save an array with one row for each vector", header.shape());
        };
        ensure!(
            header.order() == Order::C || rows == 1 || dim == 1,
            "it is in Fortran order; save numpy.ascontiguousarray(vectors)"
        );
        let dtype = match header.dtype() {
            DType::Plain(name) => name.to_string(),
            other => other.descr(),
        };
        let element = match &*dtype {
            "|u1" => Element::new(|x| u8::from_le_bytes(x).into()),
            "|i1" => Element::new(|x| i8::from_le_bytes(x).into()),
            "<f2" => Element::new(|x| f16::from_le_bytes(x).into()),
            "<f4" => Element::new(f32::from_le_bytes),
            "<f8" => Element::new(|x| f64::from_le_bytes(x) as f32),
            _ => bail!("its dtype is {dtype}; save vectors.astype('float32')"),
        };
        Self { header_bytes: file.stream_position()?, file, rows, dim: dim.try_into()?, element }
            .checked()
    }

    fn checked(self) -> Result<Self> {
        let Self { rows, dim, .. } = self;
        let elements = u128::from(rows) * dim as u128;
        let expected = elements
            .saturating_mul(self.element.bytes as u128)
            .saturating_add(self.header_bytes.into());
        let actual = u128::from(self.file.metadata()?.len());
        let fault = if actual < expected { "truncated" } else { "too long" };
        ensure!(
            actual == expected,
            "it is {fault}: its header promises {rows} vectors of {dim} components, which take \
             {expected} bytes, and it has {actual}"
        );
        Ok(self)
    }
}

/// Rejects a header that is too long or has too many brackets, before `npyz` sees it. `npyz`
/// allocates whatever length a header claims, and its parser takes time exponential in the depth of
/// brackets. A matrix's header is short, and has two pairs.
fn screen_npy_header(file: &File) -> Result<()> {
    let mut start = [0; 12];
    file.read_exact_at(&mut start, 0).context(SHORT_HEADER)?;
    let [.., version, _, low, high, third, fourth] = start;
    ensure!(version == 1 || [third, fourth] == [0, 0], "its header is damaged");
    let mut header = vec![0; u16::from_le_bytes([low, high]).into()];
    file.read_exact_at(&mut header, if version == 1 { 10 } else { 12 }).context(SHORT_HEADER)?;
    let brackets = header.iter().filter(|byte| b"{[(".contains(byte)).count();
    ensure!(brackets <= 6, "it is not a plain matrix; save an array with one row for each vector");
    Ok(())
}

impl RowSource for Matrix {
    fn dim(&self) -> usize {
        self.dim
    }

    fn len(&self) -> u64 {
        self.rows
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        let row_bytes = (self.dim * self.element.bytes) as u64;
        let mut bytes = vec![0; ((range.end - range.start) * row_bytes) as usize];
        self.file.read_exact_at(&mut bytes, self.header_bytes + range.start * row_bytes)?;
        Ok(Rows { ids: range.collect(), vectors: (self.element.decode)(&bytes) })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn npy(dtype: &str, fortran: &str, shape: &str, data: &[u8]) -> Result<Matrix> {
        let header =
            format!("{{'descr': '{dtype}', 'fortran_order': {fortran}, 'shape': {shape}, }}\n");
        let length = (header.len() as u16).to_le_bytes();
        let mut file = tempfile::tempfile()?;
        file.write_all(&[b"\x93NUMPY\x01\x00", &length[..], header.as_bytes(), data].concat())?;
        Matrix::npy(file)
    }

    #[test]
    fn every_dtype_is_read_as_f32() {
        let values = [1u8, 2, 3, 4, 5, 6];
        for (dtype, data) in [
            ("|u1", values.to_vec()),
            ("|i1", values.to_vec()),
            ("<f2", values.map(|x| f16::from(x).to_le_bytes()).concat()),
            ("<f4", values.map(|x| f32::from(x).to_le_bytes()).concat()),
            ("<f8", values.map(|x| f64::from(x).to_le_bytes()).concat()),
        ] {
            let rows = npy(dtype, "False", "(3, 2)", &data).unwrap().read(1..3).unwrap();
            assert_eq!(
                rows,
                Rows { ids: vec![1, 2], vectors: vec![3.0, 4.0, 5.0, 6.0] },
                "{dtype}"
            );
        }
    }

    #[test]
    fn an_array_that_would_be_misread_is_refused_with_the_reason() {
        for (opened, reason) in [
            (npy("<f4", "True", "(2, 2)", &[0; 16]), "Fortran"),
            (npy(">f4", "False", "(2, 2)", &[0; 16]), "dtype"),
            (npy("<f4", "False", "(4,)", &[0; 16]), "shape"),
            (npy("<f4", "False", "(2, 2)", &[0; 15]), "truncated"),
            (npy("<f4", "False", "(2, 2)", &[0; 17]), "too long"),
        ] {
            let message = opened.err().unwrap().to_string();
            assert!(message.contains(reason), "{message}");
        }
    }
}
