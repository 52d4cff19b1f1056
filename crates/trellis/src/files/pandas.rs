//! The index of a pandas frame, if it is evenly spaced. pandas then saves only its range, in the footer.

use std::sync::Arc;

use anyhow::{Context, Result};
use parquet::basic::{Repetition, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use serde_json::Value;

/// What pandas calls an index with no name of its own, when it saves one as a column.
pub const UNNAMED: &str = "__index_level_0__";

pub struct RangeIndex {
    /// The column that it stands for.
    pub column: TypePtr,
    start: i128,
    step: i128,
    /// False if the file has only some of the frame's rows, or several frames. Their index is then lost.
    pub fits: bool,
}

impl RangeIndex {
    pub fn of(footer: &FileMetaData) -> Result<Option<Self>> {
        let note = footer.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
        let Some(text) = note.and_then(|note| note.value.as_deref()) else { return Ok(None) };
        let unreadable = "pandas's description of its index cannot be read";
        // The rest need not be JSON, since Python writes a frame's attributes with any NaN in them.
        let Some((_, text)) = text.split_once("\"index_columns\":") else { return Ok(None) };
        let levels = serde_json::Deserializer::from_str(text).into_iter::<Vec<Value>>().next();
        let levels = levels.and_then(Result::ok).context(unreadable)?;
        let Some(range) = levels.iter().find(|level| level["kind"] == "range") else {
            return Ok(None);
        };
        let bound = |name: &str| range[name].as_i64().map(i128::from).context(unreadable);
        let (start, stop, step) = (bound("start")?, bound("stop")?, bound("step")?);
        let len = (stop - start + step - step.signum()).checked_div(step).context(unreadable)?;
        let name = match &range["name"] {
            Value::Null => UNNAMED.into(),
            Value::String(name) => name.clone(),
            other => other.to_string(),
        };
        let is_free =
            |name: &&str| footer.schema().get_fields().iter().all(|it| it.name() != *name);
        let Some(name) = [&name, UNNAMED].into_iter().find(is_free) else { return Ok(None) };
        let column = Type::primitive_type_builder(name, PhysicalType::INT64);
        let column = column.with_repetition(Repetition::REQUIRED).build()?.into();
        Ok(Some(Self { column, start, step, fits: len.max(0) == i128::from(footer.num_rows()) }))
    }

    /// The schema that the file would have if pandas had saved the index as a column.
    pub fn added_to(&self, schema: &Type) -> Result<SchemaDescriptor> {
        let fields = schema.get_fields().iter().chain([&self.column]).cloned().collect();
        let root = Type::group_type_builder(schema.name()).with_fields(fields).build()?;
        Ok(SchemaDescriptor::new(root.into()))
    }

    pub fn is(&self, column: &TypePtr) -> bool {
        Arc::ptr_eq(&self.column, column)
    }

    pub fn at(&self, row: u64) -> i64 {
        (self.start + self.step * i128::from(row)) as i64
    }

    /// Whether it goes `first`, `first + 1`, and so on.
    pub fn counts_from(&self, first: u64) -> bool {
        (self.start, self.step) == (first.into(), 1)
    }
}
