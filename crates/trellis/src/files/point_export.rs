//! Reading an export that has payloads or string ids, a point at a time.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Field, Row};
use trellis_client::{CollectionSettings, Id, Point};

use super::{ReadOptions, export};

pub struct PointExport {
    pub settings: CollectionSettings,
    pub rows: u64,
    file: SerializedFileReader<File>,
}

impl PointExport {
    /// Returns `None` if `path` is anything but an export with a column of payloads.
    pub fn open(path: &Path, options: &ReadOptions) -> Result<Option<Self>> {
        let raw = path.is_file().then(|| File::open(path)).transpose()?;
        let Some(raw) = raw else { return Ok(None) };
        let Ok(file) = SerializedFileReader::new(raw.try_clone()?) else { return Ok(None) };
        let footer = file.metadata().file_metadata();
        let has_payloads =
            footer.schema().get_fields().iter().any(|column| column.name() == "payload");
        if !has_payloads {
            return Ok(None);
        }
        let rows = footer.num_rows().try_into()?;
        Ok(export::admit(&raw, footer, options)?.map(|settings| Self { settings, rows, file }))
    }

    pub fn into_points(self) -> impl Iterator<Item = Result<Point>> {
        (0u64..)
            .zip(self.file)
            .map(|(number, row)| point(row?).with_context(|| format!("row {number}")))
    }
}

fn point(row: Row) -> Result<Point> {
    let (mut id, mut vector, mut payload) = (None, None, None);
    let float = |field: &Field| if let Field::Float(x) = *field { Some(x) } else { None };
    for (name, field) in row.into_columns() {
        match (name.as_str(), field) {
            ("id", Field::ULong(number)) => id = Some(Id::Integer(number)),
            ("id", Field::Str(text)) => id = Some(Id::String(text)),
            ("vector", Field::ListInternal(list)) => {
                vector = list.elements().iter().map(float).collect()
            }
            ("payload", Field::Str(json)) => payload = Some(json),
            ("payload", Field::Null) => {}
            _ => bail!("its column `{name}` is not as an export writes it"),
        }
    }
    let (id, vector) =
        id.zip(vector).context("it needs an `id`, and a `vector` of 32-bit floats")?;
    Ok(Point { payload, ..Point::new(id, vector) })
}
