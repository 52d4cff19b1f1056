//! The Parquet file that `export` writes. Its footer keeps the collection's settings and a checksum
//! of the whole file, both as ordinary key-value metadata.

use std::collections::BTreeMap;
use std::fs::File;

use anyhow::{Context, Result, ensure};
use parquet::data_type::{ByteArray, ByteArrayType, FloatType, Int64Type};
use parquet::file::metadata::{FileMetaData, KeyValue};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::value::RawValue;
use trellis_api::proto::ExportRun;
use trellis_client::{CollectionSettings, IdType, Part, StoredPoint};

use super::ReadOptions;
use super::checksum::{self, ChecksumWriter};

/// The file's columns. Vectors are always written as `f32`, which holds every `f16` exactly and
/// which every Parquet reader supports. Payloads are JSON text.
const INTEGER_IDS: &str = "required int64 id (UINT_64);";
const STRING_IDS: &str = "required binary id (STRING);";
const VECTORS: &str =
    "required group vector (LIST) { repeated group list { required float element; } }";
const PAYLOADS: &str = "optional binary payload (STRING);";
/// A version in digits, or else which version wrote which part. An import finds it by this name.
pub const VERSION_NAME: &str = "trellis_version";
/// A JSON object with a row's named vectors. A file that has this column may have rows whose `vector` is empty.
pub const VECTORS_NAME: &str = "trellis_vectors";
const SCHEMA_NAME: &str = "trellis";
const SETTINGS_KEY: &str = "trellis.settings";
const CHECKSUM_KEY: &str = "trellis.checksum";
/// Comes before the settings if the collection had lost a partition, so that the file is not a whole
/// backup. An older build would overlook a key of its own, but refuses settings that it cannot read.
const PARTIAL_MARK: &str = "partial:";
/// Comes between the part that a file is, such as `2/8`, and the settings. It too makes an older build refuse.
const PART_MARK: &str = " of ";
/// Says which collection a part is of. The parts that 54b9b63d wrote lack it.
const SOURCE_KEY: &str = "trellis.source";
/// A part's `--run`. The parts that 5b5237a6 wrote lack it.
const RUN_KEY: &str = "trellis.run";
/// A row group waits in RAM until it has this many bytes.
const GROUP_BYTES: usize = 32 << 20;

pub struct Export {
    writer: SerializedFileWriter<ChecksumWriter>,
    dim: usize,
    settings: String,
    id_type: IdType,
    has_payloads: bool,
    has_versions: bool,
    is_plain: bool,
    group: Vec<StoredPoint>,
    group_bytes: usize,
}

impl Export {
    /// The file has a column of payloads if `has_payloads` is set, or its ids are strings.
    pub fn new(file: File, settings: &CollectionSettings, has_payloads: bool) -> Result<Self> {
        Self::with_columns(file, settings, has_payloads, false)
    }

    /// The same for a file that also has room for versions.
    pub fn with_versions(file: File, settings: &CollectionSettings) -> Result<Self> {
        Self::with_columns(file, settings, true, true)
    }

    fn with_columns(
        file: File,
        settings: &CollectionSettings,
        has_payloads: bool,
        has_versions: bool,
    ) -> Result<Self> {
        let id_type = settings.id_type;
        let is_plain = settings.is_plain();
        let has_versions = has_versions || !is_plain;
        let has_payloads = has_payloads || has_versions || id_type == IdType::String;
        let named = if is_plain {
            String::new()
        } else {
            format!("optional binary {VECTORS_NAME} (STRING);")
        };
        let versions = format!("optional binary {VERSION_NAME} (STRING);");
        let versions = if has_versions { &versions } else { "" };
        let ids = if id_type == IdType::String { STRING_IDS } else { INTEGER_IDS };
        let payloads = if has_payloads { PAYLOADS } else { "" };
        let schema =
            format!("message {SCHEMA_NAME} {{ {ids} {VECTORS} {payloads} {versions} {named} }}");
        let properties = WriterProperties::builder().set_dictionary_enabled(false);
        let (schema, properties) = (parse_message_type(&schema)?.into(), properties.build().into());
        let writer = SerializedFileWriter::new(ChecksumWriter::new(file), schema, properties)?;
        let (dim, settings) = (settings.dim as usize, settings_text(settings)?);
        Ok(Self {
            writer,
            dim,
            settings,
            id_type,
            has_payloads,
            has_versions,
            is_plain,
            group: Vec::new(),
            group_bytes: 0,
        })
    }

    /// Whether the file has the columns that a point needs.
    pub fn can_hold(&self, point: &StoredPoint) -> bool {
        (self.has_payloads || point.payload.is_none())
            && (self.has_versions || point.version.is_none())
            && !(self.is_plain && point.vector.is_empty())
    }

    pub fn push(&mut self, point: StoredPoint) -> Result<()> {
        assert!(self.can_hold(&point));
        let fits = [0, self.dim].contains(&point.vector.len())
            && point.string_id.is_some() == (self.id_type == IdType::String);
        ensure!(fits, "the collection was replaced by another");
        if self.group_bytes >= GROUP_BYTES {
            self.write_group()?;
        }
        self.group_bytes += size_of_val(&point)
            + size_of::<f32>() * point.numbers()
            + point.string_id().len()
            + point.payload().len()
            + point.stamps.as_ref().map_or(0, String::len);
        self.group.push(point);
        Ok(())
    }

    /// Records that the collection has lost vectors, which the file therefore lacks.
    pub fn mark_partial(&mut self) {
        self.settings.insert_str(0, PARTIAL_MARK);
    }

    /// Records that the file has only this part of a collection's ids. Call it before [`Self::mark_partial`].
    pub fn mark_part(&mut self, part: Part, run: ExportRun) {
        if part.count > 1 {
            for (key, value) in [(SOURCE_KEY, run.source), (RUN_KEY, run.name)] {
                self.writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value));
            }
            self.settings.insert_str(0, &format!("{part}{PART_MARK}"));
        }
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
        let mut points = std::mem::take(&mut self.group);
        self.group_bytes = 0;
        let bytes = |text: String| ByteArray::from(text.into_bytes());
        let mut group = self.writer.next_row_group()?;

        let mut column = group.next_column()?.expect("the schema has ids");
        if self.id_type == IdType::String {
            let ids = Vec::from_iter(
                points.iter_mut().filter_map(|point| point.string_id.take()).map(bytes),
            );
            column.typed::<ByteArrayType>().write_batch(&ids, None, None)?;
        } else {
            let ids = Vec::from_iter(points.iter().map(|point| point.id.cast_signed()));
            column.typed::<Int64Type>().write_batch(&ids, None, None)?;
        }
        column.close()?;

        let defined = vec![1; self.dim];
        let repeated: Vec<i16> = (0..self.dim).map(|index| (index > 0).into()).collect();
        let mut column = group.next_column()?.expect("the schema has vectors");
        for StoredPoint { vector, .. } in &points {
            let levels =
                if vector.is_empty() { [&[0][..], &[0]] } else { [&defined[..], &repeated] };
            column.typed::<FloatType>().write_batch(vector, Some(levels[0]), Some(levels[1]))?;
        }
        column.close()?;

        let texts: [fn(&mut StoredPoint) -> Option<String>; 3] = [
            |point| point.payload.take(),
            |point| point.stamps.take().or(point.version.map(|version| version.to_string())),
            |point| serde_json::to_string(&point.vectors).ok(),
        ];
        for text_of in texts {
            let Some(mut column) = group.next_column()? else { break };
            let texts = Vec::from_iter(points.iter_mut().map(text_of));
            let defined = Vec::from_iter(texts.iter().map(|text| i16::from(text.is_some())));
            let texts = Vec::from_iter(texts.into_iter().flatten().map(bytes));
            column.typed::<ByteArrayType>().write_batch(&texts, Some(&defined), None)?;
            column.close()?;
        }
        group.close()?;
        Ok(())
    }
}

/// It leaves out what builds before format 7 do not know, unless the collection uses that. So the export
/// that was made before an upgrade is a way back.
fn settings_text(settings: &CollectionSettings) -> Result<String> {
    let mut members: BTreeMap<String, Box<RawValue>> =
        serde_json::from_str(&serde_json::to_string(settings)?)?;
    members.retain(|name, _| match name.as_str() {
        "id_type" => settings.id_type != IdType::Integer,
        "fields" => !settings.fields.is_empty(),
        _ => true,
    });
    Ok(serde_json::to_string(&members)?)
}

/// Fails if the file is an export that `options` do not accept. Returns its settings if it is one.
pub fn admit(
    file: &File,
    footer: &FileMetaData,
    options: &ReadOptions,
) -> Result<Option<CollectionSettings>> {
    if !options.skip_checksum {
        verify(file, footer)?;
    }
    ensure!(
        options.allow_partial || !is_partial(footer),
        "it is not a whole backup, because its collection had lost a partition; give \
         --allow-partial to import the vectors that survived"
    );
    settings(footer)
}

/// Fails if the file is an export, and is not exactly as it was written.
///
/// A file counts as an export if it has any of three marks: the checksum key, the settings key or
/// the schema's name. So damage to one mark cannot make an export pass for another tool's file,
/// which would not be verified.
pub(super) fn verify(file: &File, footer: &FileMetaData) -> Result<()> {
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
fn is_partial(footer: &FileMetaData) -> bool {
    value_of(footer, SETTINGS_KEY).is_some_and(|settings| settings.starts_with(PARTIAL_MARK))
}

/// The settings of the collection that a file was exported from, if it was.
pub fn settings(footer: &FileMetaData) -> Result<Option<CollectionSettings>> {
    let settings =
        part_and_settings(footer).map(|(_, text)| serde_json::from_str(text)).transpose();
    settings.context("its settings are damaged, or another version of Trellis exported it")
}

/// Which part of a collection a file is. Any file but one of `export --part` is the whole.
pub fn part(footer: &FileMetaData) -> Part {
    part_and_settings(footer).unwrap_or_default().0
}

/// Which collection a part is of, and which run wrote it, if it says.
pub fn run(footer: &FileMetaData) -> Option<ExportRun> {
    let text = |key| value_of(footer, key).map(String::from);
    let (source, name) = (text(SOURCE_KEY)?, text(RUN_KEY).unwrap_or_default());
    Some(ExportRun { source, name })
}

fn part_and_settings(footer: &FileMetaData) -> Option<(Part, &str)> {
    let text = value_of(footer, SETTINGS_KEY)?.trim_start_matches(PARTIAL_MARK);
    let marked =
        text.split_once(PART_MARK).and_then(|(part, rest)| Some((part.parse().ok()?, rest)));
    marked.or(Some((Part::default(), text)))
}

fn value_of<'a>(footer: &'a FileMetaData, key: &str) -> Option<&'a str> {
    footer.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use parquet::file::reader::{FileReader, SerializedFileReader};
    use tempfile::NamedTempFile;
    use trellis_client::{RowSource, Rows};

    use super::*;
    use crate::files::open;

    fn export(rows: u64) -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        let mut export =
            Export::new(file.reopen().unwrap(), &CollectionSettings::new(3), false).unwrap();
        let point = |id| StoredPoint {
            id: 7 * id,
            vector: vec![id as f32, 0.5, -1.0],
            ..Default::default()
        };
        (0..rows).for_each(|id| export.push(point(id)).unwrap());
        export.finish().unwrap();
        file
    }

    #[test]
    fn a_build_that_knows_of_no_partial_exports_cannot_read_the_settings_of_one() {
        let file = NamedTempFile::new().unwrap();
        let mut export =
            Export::new(file.reopen().unwrap(), &CollectionSettings::new(3), false).unwrap();
        export.mark_partial();
        export.finish().unwrap();
        let reader = SerializedFileReader::new(file.reopen().unwrap()).unwrap();
        let footer = reader.metadata().file_metadata();
        let text = value_of(footer, SETTINGS_KEY).unwrap();
        assert!(serde_json::from_str::<CollectionSettings>(text).is_err());
        assert!(is_partial(footer) && settings(footer).unwrap().unwrap().dim == 3);
    }

    fn is_accepted(file: &NamedTempFile) -> bool {
        open(file.path(), &ReadOptions::default()).is_ok()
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
        let (rows, settings) = open(file.path(), &ReadOptions::default()).unwrap();
        let Rows { ids, vectors } = rows.read(0..rows.len()).unwrap();
        assert_eq!((ids, vectors), (vec![0, 7], vec![0.0, 0.5, -1.0, 1.0, 0.5, -1.0]));
        assert_eq!(settings, CollectionSettings::new(3));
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
