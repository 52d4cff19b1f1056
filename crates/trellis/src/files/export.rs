//! The Parquet file that `export` writes. Its footer keeps the collection's settings and a checksum
//! of the whole file, both as ordinary key-value metadata.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::metadata::{FileMetaData, KeyValue};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use trellis_client::{CollectionSettings, Rows};

use super::checksum::{self, ChecksumWriter};

/// The file's schema. Vectors are always written as `f32`, which holds every `f16` exactly and
/// which every Parquet reader supports.
const SCHEMA: &str = "message trellis {
    required int64 id (UINT_64);
    required group vector (LIST) { repeated group list { required float element; } }
}";
const SCHEMA_NAME: &str = "trellis";
const SETTINGS_KEY: &str = "trellis.settings";
const CHECKSUM_KEY: &str = "trellis.checksum";
/// Comes before the settings if the collection had lost a partition, so that the file is not a whole
/// backup. An older build would overlook a key of its own, but refuses settings that it cannot read.
const PARTIAL_MARK: &str = "partial:";
/// A row group waits in RAM until it has this many components.
const GROUP_FLOATS: usize = 8 << 20;

pub struct Export {
    writer: SerializedFileWriter<ChecksumWriter>,
    dim: usize,
    settings: String,
    group: Rows,
}

impl Export {
    pub fn new(file: File, settings: &CollectionSettings) -> Result<Self> {
        let properties = WriterProperties::builder().set_dictionary_enabled(false);
        let (schema, properties) = (parse_message_type(SCHEMA)?.into(), properties.build().into());
        let writer = SerializedFileWriter::new(ChecksumWriter::new(file), schema, properties)?;
        let (dim, settings) = (settings.dim as usize, serde_json::to_string(settings)?);
        Ok(Self { writer, dim, settings, group: Rows::default() })
    }

    pub fn push(&mut self, id: u64, vector: &[f32]) -> Result<()> {
        ensure!(vector.len() == self.dim, "the collection was replaced by another");
        if self.group.vectors.len() >= GROUP_FLOATS {
            self.write_group()?;
        }
        self.group.ids.push(id);
        self.group.vectors.extend(vector);
        Ok(())
    }

    /// Records that the collection has lost vectors, which the file therefore lacks.
    pub fn mark_partial(&mut self) {
        self.settings.insert_str(0, PARTIAL_MARK);
    }

    /// Returns once the file is on disk.
    pub fn finish(mut self) -> Result<()> {
        self.write_group()?;
        for (key, value) in [(SETTINGS_KEY, &*self.settings), (CHECKSUM_KEY, checksum::PLACEHOLDER)]
        {
            self.writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value.to_owned()));
        }
        self.writer.into_inner()?.finish()
    }

    fn write_group(&mut self) -> Result<()> {
        let Rows { ids, vectors } = std::mem::take(&mut self.group);
        let mut group = self.writer.next_row_group()?;

        let ids: Vec<i64> = ids.into_iter().map(u64::cast_signed).collect();
        let mut column = group.next_column()?.expect("the schema has ids");
        column.typed::<Int64Type>().write_batch(&ids, None, None)?;
        column.close()?;

        let defined = vec![1; self.dim];
        let repeated: Vec<i16> = (0..self.dim).map(|index| (index > 0).into()).collect();
        let mut column = group.next_column()?.expect("the schema has vectors");
        for vector in vectors.chunks(self.dim) {
            column.typed::<FloatType>().write_batch(vector, Some(&defined), Some(&repeated))?;
        }
        column.close()?;
        group.close()?;
        Ok(())
    }
}

/// Fails if the file is an export, and is not exactly as it was written.
///
/// A file counts as an export if it has any of three marks: the checksum key, the settings key or
/// the schema's name. So damage to one mark cannot make an export pass for another tool's file,
/// which would not be verified.
pub fn verify(file: &File, footer: &FileMetaData) -> Result<()> {
    let stored = value_of(footer, CHECKSUM_KEY);
    let is_export = stored.is_some()
        || value_of(footer, SETTINGS_KEY).is_some()
        || footer.schema().name() == SCHEMA_NAME;
    let is_whole = || stored.map_or(Ok(false), |stored| checksum::matches(file, stored));
    ensure!(
        !is_export || is_whole()?,
        "it is an export whose checksum is wrong or missing, so it may be damaged; give \
         --skip-checksum only if another tool rewrote it, or if it is older than checksums"
    );
    Ok(())
}

/// Whether a file is an export of a collection that had lost a partition.
pub fn is_partial(footer: &FileMetaData) -> bool {
    value_of(footer, SETTINGS_KEY).is_some_and(|settings| settings.starts_with(PARTIAL_MARK))
}

/// The settings of the collection that a file was exported from, if it was.
pub fn settings(footer: &FileMetaData) -> Result<Option<CollectionSettings>> {
    let unmarked = value_of(footer, SETTINGS_KEY).map(|text| text.trim_start_matches(PARTIAL_MARK));
    let settings = unmarked.map(serde_json::from_str).transpose();
    settings.context("its settings are damaged, or another version of Trellis exported it")
}

fn value_of<'a>(footer: &'a FileMetaData, key: &str) -> Option<&'a str> {
    footer.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use parquet::file::reader::{FileReader, SerializedFileReader};
    use tempfile::NamedTempFile;

    use super::*;
    use crate::files::{ReadOptions, open};

    fn export(rows: u64) -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        let mut export = Export::new(file.reopen().unwrap(), &CollectionSettings::new(3)).unwrap();
        (0..rows).for_each(|id| export.push(7 * id, &[id as f32, 0.5, -1.0]).unwrap());
        export.finish().unwrap();
        file
    }

    #[test]
    fn a_build_that_knows_of_no_partial_exports_cannot_read_the_settings_of_one() {
        let file = NamedTempFile::new().unwrap();
        let mut export = Export::new(file.reopen().unwrap(), &CollectionSettings::new(3)).unwrap();
        export.mark_partial();
        export.finish().unwrap();
        let reader = SerializedFileReader::new(file.reopen().unwrap()).unwrap();
        let footer = reader.metadata().file_metadata();
        let text = value_of(footer, SETTINGS_KEY).unwrap();
        assert!(serde_json::from_str::<CollectionSettings>(text).is_err());
        assert!(is_partial(footer) && settings(footer).unwrap().unwrap().dim == 3);
    }

    fn is_accepted(file: &NamedTempFile) -> bool {
        let opened = open(file.path(), &ReadOptions::default());
        opened.is_ok_and(|opened| opened.rows.read(0..opened.rows.len()).is_ok())
    }

    /// The offsets at which an export is still accepted after `damage` to the bytes that start there.
    fn unnoticed(file: &NamedTempFile, damage: impl Fn(&[u8]) -> Vec<u8>) -> Vec<usize> {
        assert!(is_accepted(file), "the undamaged file is refused");
        let sound = std::fs::read(file).unwrap();
        let is_unnoticed = |&at: &usize| {
            let damaged = damage(&sound[at..]);
            file.as_file().write_all_at(&damaged, at as u64).unwrap();
            let is_unnoticed = !sound[at..].starts_with(&damaged) && is_accepted(file);
            file.as_file().write_all_at(&sound, 0).unwrap();
            is_unnoticed
        };
        (0..sound.len()).filter(is_unnoticed).collect()
    }

    /// A backup may be restored by a much later build than the one that made it.
    #[test]
    fn golden_export_can_still_be_restored() {
        let record = || [("file".into(), std::fs::read(export(2)).unwrap())].into();
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, &trellis_golden::recorded("export", record)["file"]).unwrap();
        let opened = open(file.path(), &ReadOptions::default()).unwrap();
        let Rows { ids, vectors } = opened.rows.read(0..opened.rows.len()).unwrap();
        assert_eq!((ids, vectors), (vec![0, 7], vec![0.0, 0.5, -1.0, 1.0, 0.5, -1.0]));
        assert_eq!(opened.settings, Some(CollectionSettings::new(3)));
    }

    #[test]
    fn an_export_is_refused_whichever_bit_is_flipped() {
        for file in [export(20), export(0)] {
            for bit in 0..8 {
                assert_eq!(unnoticed(&file, |rest| vec![rest[0] ^ (1 << bit)]), [0; 0]);
            }
        }
    }

    #[test]
    fn an_export_is_refused_wherever_a_run_of_bytes_is_zeroed() {
        let file = export(20);
        for length in [1, 16, 128, 512] {
            assert_eq!(unnoticed(&file, |rest| vec![0; rest.len().min(length)]), [0; 0]);
        }
    }

    #[test]
    fn an_export_is_refused_wherever_it_is_cut_short() {
        let file = export(20);
        for length in (0..file.as_file().metadata().unwrap().len()).rev() {
            file.as_file().set_len(length).unwrap();
            assert!(!is_accepted(&file), "{length} bytes were accepted");
        }
    }
}
