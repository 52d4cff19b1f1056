//! The one file that makes a backup exist. It is JSON, so that an operator can read it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use trellis_api::CollectionSettings;
use trellis_types::format::FormatVersion;
use xxhash_rust::xxh3::xxh3_128;

use crate::repository::Damage;
use crate::{Name, ObjectId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster's format version.
    pub format: u16,
    pub name: Name,
    pub cluster: String,
    /// The collection's own name. Its backups are filed under an alias if they were made through one.
    /// Those of 5b5237a6 and before lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collection: Option<String>,
    pub settings: CollectionSettings,
    /// A point that was written while the backup began may count more than once.
    pub rows: u64,
    /// What this backup wrote itself.
    pub new_bytes: u64,
    /// By partition.
    pub parts: BTreeMap<u32, ObjectId>,
}

#[derive(Deserialize)]
struct Sealed<'a> {
    checksum: &'a str,
    backup: &'a RawValue,
}

#[derive(Deserialize)]
struct Versioned {
    format: u16,
}

fn checksum(text: &str) -> String {
    format!("{:032x}", xxh3_128(text.as_bytes()))
}

impl Manifest {
    pub(crate) fn encode(&self) -> String {
        let text = serde_json::to_string_pretty(self).expect("its keys are numbers and strings");
        format!("{{\"checksum\":\"{}\",\"backup\":{text}}}", checksum(&text))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let sealed = serde_json::from_slice::<Sealed>(bytes).ok();
        let sound = sealed.filter(|sealed| sealed.checksum == checksum(sealed.backup.get()));
        let text = sound.ok_or_else(|| Damage("it is damaged".into()))?.backup.get();
        let Versioned { format } = serde_json::from_str(text)?;
        ensure!(format <= FormatVersion::NEWEST.0, "it is in format {format}; use a newer build");
        Ok(serde_json::from_str(text)?)
    }
}
