//! The file formats of big-ann-benchmarks. Each starts with its rows and columns as two `u32`s.
//! Vectors follow as `f32`s; a truth file has all its ids as `u32`s, then all its distances.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use zerocopy::IntoBytes;

use crate::ExactNeighbour;

const HEADER_BYTES: u64 = 8;

/// An open file of vectors, any range of which can be read from any thread.
pub struct Fbin {
    file: File,
    pub rows: u64,
    pub dim: usize,
}

impl Fbin {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let (file, rows, dim) = open_table(path.as_ref(), 4)?;
        Ok(Self { file, rows, dim })
    }

    /// Fills `out` with consecutive rows.
    pub fn fill(&self, first_row: u64, out: &mut [f32]) -> io::Result<()> {
        self.file.read_exact_at(out.as_mut_bytes(), HEADER_BYTES + first_row * 4 * self.dim as u64)
    }

    pub fn read_all(&self) -> io::Result<Vec<f32>> {
        let mut all = vec![0.0; self.rows as usize * self.dim];
        self.fill(0, &mut all)?;
        Ok(all)
    }
}

/// Writes `rows` vectors, which `blocks` supplies any number at a time.
pub fn write_fbin(
    path: impl AsRef<Path>,
    rows: u64,
    dim: usize,
    blocks: impl IntoIterator<Item = Vec<f32>>,
) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all([narrow(rows)?, narrow(dim as u64)?].as_bytes())?;
    blocks.into_iter().try_for_each(|block| file.write_all(block.as_bytes()))
}

pub fn write_truth(path: impl AsRef<Path>, truth: &[Vec<ExactNeighbour>]) -> io::Result<()> {
    let k = truth.first().map_or(0, Vec::len);
    assert!(truth.iter().all(|neighbours| neighbours.len() == k));
    let mut words = vec![narrow(truth.len() as u64)?, narrow(k as u64)?];
    for neighbour in truth.iter().flatten() {
        words.push(narrow(neighbour.id)?);
    }
    words.extend(truth.iter().flatten().map(|neighbour| neighbour.distance.to_bits()));
    fs::write(path, words.as_bytes())
}

pub fn read_truth(path: impl AsRef<Path>) -> io::Result<Vec<Vec<ExactNeighbour>>> {
    let (file, queries, k) = open_table(path.as_ref(), 8)?;
    let mut words = vec![0u32; 2 * queries as usize * k];
    file.read_exact_at(words.as_mut_bytes(), HEADER_BYTES)?;
    let (ids, distances) = words.split_at(words.len() / 2);
    let neighbour =
        |(&id, &bits)| ExactNeighbour { id: u64::from(id), distance: f32::from_bits(bits) };
    let lists = ids.chunks(k).zip(distances.chunks(k));
    Ok(lists.map(|(ids, distances)| ids.iter().zip(distances).map(neighbour).collect()).collect())
}

/// Opens a file, and checks that its length agrees with its header. Returns the file, its rows and
/// its columns.
fn open_table(path: &Path, entry_bytes: u128) -> io::Result<(File, u64, usize)> {
    let file = File::open(path)?;
    let mut header = [0u32; 2];
    file.read_exact_at(header.as_mut_bytes(), 0)?;
    let [rows, columns] = header;
    let expected = u128::from(HEADER_BYTES) + u128::from(rows) * u128::from(columns) * entry_bytes;
    let actual = file.metadata()?.len();
    if columns == 0 || expected != u128::from(actual) {
        let message = format!("the header says {rows} x {columns}, but there are {actual} bytes");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok((file, rows.into(), columns as usize))
}

fn narrow(number: u64) -> io::Result<u32> {
    u32::try_from(number).map_err(|_| io::Error::other(format!("{number} needs over 32 bits")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vectors_and_truth_read_back_as_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_fbin(&file, 3, 2, [vec![1.0, 2.0], vec![3.0, 4.0, 5.0, 6.0]]).unwrap();
        let mut last_two = [0.0; 4];
        Fbin::open(&file).unwrap().fill(1, &mut last_two).unwrap();
        assert_eq!(last_two, [3.0, 4.0, 5.0, 6.0]);

        let truth = [7, 9].map(|id| vec![ExactNeighbour { id, distance: id as f32 / 2.0 }]);
        write_truth(&file, &truth).unwrap();
        assert_eq!(read_truth(&file).unwrap(), truth);
    }

    #[test]
    fn a_truncated_file_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_fbin(&file, 3, 2, [vec![1.0, 2.0]]).unwrap();
        assert_eq!(Fbin::open(&file).err().unwrap().kind(), io::ErrorKind::InvalidData);
    }
}
