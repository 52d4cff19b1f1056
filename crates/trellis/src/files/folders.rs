//! The columns that folders named `column=value` give to all the rows under them.

use percent_encoding::percent_decode_str;
use serde_json::Value;
use trellis_client::FieldType;

use super::json::Json;

const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(PartialEq)]
pub struct FolderColumn {
    pub name: String,
    pub value: Option<String>,
    /// Whether the folder is the one that the user named, or above that.
    pub is_above: bool,
}

/// How a column's values are read. A folder's name does not say.
#[derive(Clone, Copy, PartialEq)]
pub enum FolderType {
    Text,
    Number,
    Bool,
    /// Numbers and booleans.
    Literal,
}

impl FolderColumn {
    pub fn of(folder: &str, is_above: bool) -> Option<Self> {
        let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let (name, value) = folder.split_once('=')?;
        Some(Self {
            name: decode(name),
            value: (value != NULL_VALUE).then(|| decode(value)),
            is_above,
        })
    }
}

impl From<FieldType> for FolderType {
    fn from(kind: FieldType) -> Self {
        match kind {
            FieldType::Keyword
            | FieldType::Uuid
            | FieldType::Datetime
            | FieldType::Geo
            | FieldType::Text => Self::Text,
            FieldType::Integer | FieldType::Float => Self::Number,
            FieldType::Bool => Self::Bool,
        }
    }
}

impl FolderType {
    /// A value that is not of this type stays text.
    pub(super) fn read(self, text: &str) -> Json {
        let integer = || serde_json::Number::from_i128(text.parse().ok()?).map(Value::from);
        let float = || text.parse().ok().filter(|x: &f64| !x.is_infinite()).map(Value::from);
        let boolean = || text.to_lowercase().parse::<bool>().ok().map(Value::from);
        let value = match self {
            Self::Text => None,
            Self::Number => integer().or_else(float),
            Self::Bool => boolean(),
            Self::Literal => integer().or_else(float).or_else(boolean),
        };
        Json::of(value.unwrap_or_else(|| text.into()))
    }
}

/// The number or boolean that `text` spells in the one plain way, so not "007".
pub fn literal(text: &str) -> Option<Value> {
    let value: Value = text.parse().ok()?;
    let spelling = value.to_string();
    ((value.is_number() || value.is_boolean()) && spelling == text).then_some(value)
}
