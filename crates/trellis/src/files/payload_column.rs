//! A column `payload` that holds each row's whole payload, as an export's does.
//!
//! pandas, Polars and DuckDB drop the metadata that marks an export, so the column is known by its values.

use std::fs::File;

use anyhow::Result;
use parquet::file::metadata::ParquetMetaData;
use serde_json::Value;

use super::json::Json;
use super::records::find_value;

pub const NAME: &str = "payload";

/// Whether a file has such a column: one with some object in it, or else with no value at all.
pub fn is_in(file: &File, metadata: &ParquetMetaData) -> Result<bool> {
    let columns = metadata.file_metadata().schema().get_fields();
    let Some(column) = columns.iter().find(|column| column.name() == NAME) else {
        return Ok(false);
    };
    let mut is_empty = true;
    let has_object = find_value(file, metadata, column, |value| {
        let payload = value.and_then(read);
        is_empty &= matches!(payload, Ok(None));
        matches!(payload, Ok(Some(_)))
    })?;
    Ok(has_object || is_empty)
}

/// The text of a row's payload. Screening checks that it is well formed.
pub fn read(value: Json) -> Result<Option<String>, String> {
    match value {
        Json::Null => Ok(None),
        Json::Object(_) => Ok(Some(value.text())),
        // These are what `fillna("")` and `json.dumps(None)` make of a missing payload.
        Json::Scalar(Value::String(text)) if matches!(text.trim(), "" | "null") => Ok(None),
        Json::Scalar(Value::String(text)) if text.trim_start().starts_with('{') => Ok(Some(text)),
        _ => Err(format!("its `{NAME}` is not a JSON object, though other rows' are")),
    }
}
