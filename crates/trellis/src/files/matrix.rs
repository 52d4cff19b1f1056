//! Files of equal numbers after a header: .npy, and the .fbin and .fvecs families.

use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use npyz::{DType, NpyHeader, Order};
use trellis_client::Point;

use super::inputs::Row;

const SHORT_HEADER: &str = "it is truncated in its header";
const PART_BYTES: usize = 4 << 20;
const LENGTH_BYTES: usize = size_of::<u32>();

pub struct Matrix {
    path: PathBuf,
    header_bytes: u64,
    rows: u64,
    pub dim: usize,
    element: Element,
    layout: Layout,
}

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    Rows,
    /// Each row begins with its length.
    CountedRows,
    Columns,
}

/// The type of a vector's components in the file.
#[derive(Clone, Copy)]
struct Element {
    bytes: usize,
    decode: fn(&[u8]) -> Vec<f32>,
}

impl Element {
    /// By NumPy's name for it, such as `<f4`.
    fn named(dtype: &str) -> Option<Self> {
        let (order, kind) = dtype.split_at_checked(1)?;
        macro_rules! element {
            ($number:ty) => {
                element!($number, |x| x as f32)
            };
            ($number:ty, $to_f32:expr) => {
                Some(Self {
                    bytes: size_of::<$number>(),
                    decode: match order {
                        ">" => {
                            |bytes| numbers(bytes, <$number>::from_be_bytes).map($to_f32).collect()
                        }
                        _ => {
                            |bytes| numbers(bytes, <$number>::from_le_bytes).map($to_f32).collect()
                        }
                    },
                })
            };
        }
        match kind {
            "u1" | "b1" => element!(u8),
            "u2" => element!(u16),
            "u4" => element!(u32),
            "u8" => element!(u64),
            "i1" => element!(i8),
            "i2" => element!(i16),
            "i4" => element!(i32),
            "i8" => element!(i64),
            "f2" => element!(f16, f32::from),
            "f4" => element!(f32, f32::from),
            "f8" => element!(f64),
            _ => None,
        }
    }
}

fn numbers<const N: usize, T>(
    bytes: &[u8],
    decode: impl Fn([u8; N]) -> T,
) -> impl Iterator<Item = T> {
    bytes.as_chunks().0.iter().copied().map(decode)
}

impl Matrix {
    /// Returns `None` unless the extension is of one of two families. That of big-ann-benchmarks has the
    /// rows and the columns as its header. That of TEXMEX has none, and counts each row.
    pub fn by_extension(path: &Path, extension: &str) -> Option<Result<Self>> {
        let (dtype, layout) = match extension {
            "fbin" => ("<f4", Layout::Rows),
            "f16bin" => ("<f2", Layout::Rows),
            "u8bin" => ("|u1", Layout::Rows),
            "i8bin" => ("|i1", Layout::Rows),
            "ibin" => ("<i4", Layout::Rows),
            "fvecs" => ("<f4", Layout::CountedRows),
            "bvecs" => ("|u1", Layout::CountedRows),
            "ivecs" => ("<i4", Layout::CountedRows),
            _ => return None,
        };
        Some(Self::with_counts(path, Element::named(dtype)?, layout))
    }

    fn with_counts(path: &Path, element: Element, layout: Layout) -> Result<Self> {
        let file = File::open(path)?;
        let count = |offset: u64| {
            let mut bytes = [0; LENGTH_BYTES];
            file.read_exact_at(&mut bytes, offset).context(SHORT_HEADER)?;
            anyhow::Ok(u32::from_le_bytes(bytes))
        };
        let path = path.to_owned();
        if layout == Layout::Rows {
            let (rows, dim) = (count(0)?.into(), count(4)? as usize);
            return Self { path, header_bytes: 8, rows, dim, element, layout }.checked();
        }
        let matrix =
            Self { path, header_bytes: 0, rows: 0, dim: count(0)? as usize, element, layout };
        Self { rows: file.metadata()?.len().div_ceil(matrix.row_bytes() as u64), ..matrix }
            .checked()
    }

    pub fn npy(path: &Path) -> Result<Self> {
        let mut file = File::open(path)?;
        screen_npy_header(&file)?;
        let header =
            NpyHeader::from_reader(&mut file).context("its header is truncated or damaged")?;
        let &[rows, dim] = header.shape() else {
            bail!("its shape is {:?}; save an array with one row for each vector", header.shape());
        };
        let layout = if header.order() == Order::C { Layout::Rows } else { Layout::Columns };
        let dtype = match header.dtype() {
            DType::Plain(name) => name.to_string(),
            other => other.descr(),
        };
        let element = Element::named(&dtype)
            .with_context(|| format!("its dtype is {dtype}; save vectors.astype('float32')"))?;
        let (path, header_bytes) = (path.to_owned(), file.stream_position()?);
        Self { path, header_bytes, rows, dim: dim.try_into()?, element, layout }.checked()
    }

    fn checked(self) -> Result<Self> {
        let Self { rows, dim, .. } = self;
        ensure!(dim > 0, "its vectors have no components");
        let expected = u128::from(rows) * self.row_bytes() as u128 + u128::from(self.header_bytes);
        let actual = u128::from(self.path.metadata()?.len());
        let fault = if actual < expected { "truncated" } else { "too long" };
        ensure!(
            actual == expected,
            "it is {fault}: {rows} vectors of {dim} components take {expected} bytes, and it has {actual}"
        );
        Ok(self)
    }

    fn row_bytes(&self) -> usize {
        let length_bytes = if self.layout == Layout::CountedRows { LENGTH_BYTES } else { 0 };
        self.dim.saturating_mul(self.element.bytes).saturating_add(length_bytes)
    }

    /// Ranges of rows that cover the file, each small enough to read at once.
    pub fn parts(&self) -> Vec<Range<u64>> {
        let step = PART_BYTES.div_ceil(self.row_bytes().saturating_add(size_of::<Row>()));
        (0..self.rows)
            .step_by(step)
            .map(|start| start..self.rows.min(start + step as u64))
            .collect()
    }

    /// Each row's id is its number plus `first_id`, and all have the same payload.
    pub fn read(
        &self,
        range: Range<u64>,
        first_id: u64,
        payload: Option<String>,
    ) -> Result<Vec<Row>> {
        let Self { element: Element { bytes: size, decode }, dim, .. } = *self;
        let (file, count) = (File::open(&self.path)?, range.clone().count());
        let fetch = |first: u64, each_bytes: usize| {
            let mut bytes = vec![0; count * each_bytes];
            file.read_exact_at(&mut bytes, self.header_bytes + first * each_bytes as u64)
                .map(|()| bytes)
        };
        let mut vectors = Vec::with_capacity(count);
        if self.layout == Layout::Columns {
            vectors.resize_with(count, || Vec::with_capacity(dim));
            for column in 0..dim as u64 {
                let values = decode(&fetch(column * self.rows + range.start, size)?);
                vectors.iter_mut().zip(values).for_each(|(vector, x)| vector.push(x));
            }
        } else {
            let bytes = fetch(range.start, self.row_bytes())?;
            for (number, row) in range.clone().zip(bytes.chunks_exact(self.row_bytes())) {
                let (length, values) = row.split_at(row.len() - dim * size);
                // No later row could be found, so this is a bad file and not a bad row.
                ensure!(
                    length.is_empty() || length == (dim as u32).to_le_bytes(),
                    "row {number} does not have {dim} components, as the first does"
                );
                vectors.push(decode(values));
            }
        }
        let point = |(number, vector)| {
            Ok(Point { payload: payload.clone(), ..Point::new(first_id + number, vector) })
        };
        Ok(range.zip(vectors).map(point).collect())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// All rows but the first.
    fn npy(dtype: &str, fortran: &str, shape: &str, data: &[u8]) -> Result<Vec<Row>> {
        let header =
            format!("{{'descr': '{dtype}', 'fortran_order': {fortran}, 'shape': {shape}, }}\n");
        let length = (header.len() as u16).to_le_bytes();
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(
            &file,
            [b"\x93NUMPY\x01\x00", &length[..], header.as_bytes(), data].concat(),
        )?;
        let matrix = Matrix::npy(file.path())?;
        matrix.read(1..matrix.rows, 0, None)
    }

    #[test]
    fn every_dtype_and_order_is_read_as_f32() {
        let values = [1u8, 2, 3, 4, 5, 6];
        for (dtype, fortran, data) in [
            ("|u1", "False", values.to_vec()),
            ("|i1", "True", vec![1, 3, 5, 2, 4, 6]),
            ("<f2", "False", values.map(|x| f16::from(x).to_le_bytes()).concat()),
            ("<f4", "False", values.map(|x| f32::from(x).to_le_bytes()).concat()),
            (">f4", "False", values.map(|x| f32::from(x).to_be_bytes()).concat()),
            ("<f8", "False", values.map(|x| f64::from(x).to_le_bytes()).concat()),
        ] {
            let expected = [Point::new(1, vec![3.0, 4.0]), Point::new(2, vec![5.0, 6.0])].map(Ok);
            assert_eq!(npy(dtype, fortran, "(3, 2)", &data).unwrap(), expected, "{dtype}");
        }
    }

    #[test]
    fn an_array_that_would_be_misread_is_refused_with_the_reason() {
        for (opened, reason) in [
            (npy("<c8", "False", "(2, 1)", &[0; 16]), "dtype"),
            (npy("<f4", "False", "(4,)", &[0; 16]), "shape"),
            (npy("<f4", "False", "(2, 2)", &[0; 15]), "truncated"),
            (npy("<f4", "False", "(2, 2)", &[0; 17]), "too long"),
        ] {
            let message = opened.unwrap_err().to_string();
            assert!(message.contains(reason), "{message}");
        }
    }
}
