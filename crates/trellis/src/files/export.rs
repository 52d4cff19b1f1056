//! The Parquet file that `export` writes. It keeps its collection's settings, for `import`.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use trellis_client::{CollectionSettings, Rows};

/// Every `f16` is also an `f32`, so one type serves both, and every reader knows it.
const SCHEMA: &str = "message trellis {
    required int64 id (UINT_64);
    required group vector (LIST) { repeated group list { required float element; } }
}";
const SETTINGS_KEY: &str = "trellis.settings";
/// A row group waits in RAM until it has this many components.
const GROUP_FLOATS: usize = 8 << 20;

pub struct Export {
    writer: SerializedFileWriter<File>,
    dim: usize,
    group: Rows,
}

impl Export {
    pub fn new(file: File, settings: &CollectionSettings) -> Result<Self> {
        let kept = KeyValue::new(SETTINGS_KEY.to_owned(), serde_json::to_string(settings)?);
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_key_value_metadata(Some(vec![kept]));
        let schema = parse_message_type(SCHEMA)?;
        let properties = properties.build();
        let writer = SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties))?;
        Ok(Self { writer, dim: settings.dim as usize, group: Rows::default() })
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

    /// Returns once the file is on disk.
    pub fn finish(mut self) -> Result<()> {
        self.write_group()?;
        Ok(self.writer.into_inner()?.sync_all()?)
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

/// The settings of the collection that a file was exported from, if it was.
pub fn exported_settings(path: &Path) -> Result<Option<CollectionSettings>> {
    let Ok(footer) = ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?) else {
        return Ok(None);
    };
    let mut entries = footer.file_metadata().key_value_metadata().into_iter().flatten();
    let kept = entries.find(|entry| entry.key == SETTINGS_KEY).and_then(|e| e.value.as_deref());
    kept.map(serde_json::from_str).transpose().context("another version of Trellis exported it")
}
