//! What pandas says of a frame only in the footer: each evenly spaced level of its index, which it saves
//! as a range, and the types of the columns that it has turned into folders.

use std::sync::Arc;

use anyhow::{Context, Result};
use parquet::basic::{Repetition, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::{Type, TypePtr};
use serde_json::Value;

use super::folders::FolderType;

/// How pandas begins to name a level that has no name of its own, when it saves one as a column.
const UNNAMED: &str = "__index_level_";
const UNREADABLE: &str = "pandas's description of its index cannot be read";

pub struct RangeIndex {
    /// The column that it stands for.
    pub column: TypePtr,
    start: i128,
    step: i128,
    /// False if the file has only some of the frame's rows, or several frames. Their index is then lost.
    pub fits: bool,
}

/// One list of pandas's note. The rest need not be JSON, since Python writes a frame's attributes with
/// any NaN in them.
fn noted(footer: &FileMetaData, list: &str) -> Result<Vec<Value>> {
    let note = footer.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
    let text = note.and_then(|note| note.value.as_deref()?.split_once(&format!("\"{list}\":")));
    let Some((_, text)) = text else { return Ok(Vec::new()) };
    let items = serde_json::Deserializer::from_str(text).into_iter().next();
    items.and_then(Result::ok).context(UNREADABLE)
}

pub fn folder_type(footer: &FileMetaData, column: &str) -> Option<FolderType> {
    let column = noted(footer, "columns").ok()?.into_iter().find(|it| it["name"] == column)?;
    match (column["pandas_type"].as_str()?, column["numpy_type"].as_str()?) {
        ("unicode", _) | (_, "str" | "string") => Some(FolderType::Text),
        ("bool", _) => Some(FolderType::Bool),
        (kind, _) if ["int", "uint", "float"].iter().any(|number| kind.starts_with(number)) => {
            Some(FolderType::Number)
        }
        _ => None,
    }
}

impl RangeIndex {
    /// The levels of the index that the file does not store.
    pub fn all_of(footer: &FileMetaData) -> Result<Vec<Self>> {
        let mut taken =
            Vec::from_iter(footer.schema().get_fields().iter().map(|it| it.name().to_owned()));
        let mut ranges = Vec::new();
        for (level, range) in noted(footer, "index_columns")?.iter().enumerate() {
            if range["kind"] != "range" {
                continue;
            }
            let own = match &range["name"] {
                Value::Null => None,
                Value::String(name) => Some(name.clone()),
                other => Some(other.to_string()),
            };
            let mut names = own.into_iter().chain((level..).map(|at| format!("{UNNAMED}{at}__")));
            let name = names.find(|name| !taken.contains(name)).expect("they never end");
            ranges.push(Self::new(&name, range, footer.num_rows())?);
            taken.push(name);
        }
        Ok(ranges)
    }

    fn new(name: &str, range: &Value, rows: i64) -> Result<Self> {
        let bound = |name: &str| range[name].as_i64().map(i128::from).context(UNREADABLE);
        let (start, stop, step) = (bound("start")?, bound("stop")?, bound("step")?);
        let len = (stop - start + step - step.signum()).checked_div(step).context(UNREADABLE)?;
        let column = Type::primitive_type_builder(name, PhysicalType::INT64);
        let column = column.with_repetition(Repetition::REQUIRED).build()?.into();
        Ok(Self { column, start, step, fits: len.max(0) == i128::from(rows) })
    }

    pub fn is_named(&self) -> bool {
        !self.column.name().starts_with(UNNAMED)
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
