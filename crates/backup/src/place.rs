//! Where backups are kept.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use serde::Deserialize;

use crate::directory::{Directory, make_folder};
use crate::store::Store;
use crate::{Repository, open_bucket};

pub const S3_SCHEME: &str = "s3://";

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub enum Place {
    Directory(PathBuf),
    S3 { bucket: String, prefix: Key },
}

impl Place {
    /// Makes a directory that is missing, as private as a server's data is.
    pub fn prepare(&self) -> Result<()> {
        let Self::Directory(path) = self else { return Ok(()) };
        make_folder(path).with_context(|| format!("cannot make {self}"))
    }

    /// The backups of one collection. Its connections belong to the runtime that first uses it.
    pub fn open(&self, collection: &str) -> Result<Repository> {
        trellis_api::validate_name(collection)?;
        let store = match self {
            Self::Directory(path) => {
                std::fs::read_dir(path).with_context(|| format!("cannot read {self}"))?;
                Store::Directory(Directory(path.join(collection)))
            }
            Self::S3 { bucket, prefix } => {
                let folder = prefix.clone().join(collection);
                Store::Bucket(Arc::new(PrefixStore::new(open_bucket(bucket)?, folder)))
            }
        };
        Ok(Repository::new(
            store,
            format!("{}/{collection}", self.to_string().trim_end_matches('/')),
        ))
    }
}

impl FromStr for Place {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let advice = "give a directory, or s3://BUCKET/PREFIX";
        let Some(rest) = text.strip_prefix(S3_SCHEME) else {
            ensure!(!text.contains("://"), advice);
            return Ok(Self::Directory(std::path::absolute(text).context(advice)?));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(!bucket.is_empty(), advice);
        Ok(Self::S3 { bucket: bucket.to_owned(), prefix: Key::parse(prefix)? })
    }
}

impl TryFrom<String> for Place {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "{S3_SCHEME}{bucket}/{prefix}"),
        }
    }
}
