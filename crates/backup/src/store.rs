//! Files by key, in a directory or in a bucket. A change has reached the disk when its call returns.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::Error::NotFound;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};

use crate::directory::Directory;

const DELETES_AT_ONCE: usize = 16;

#[derive(Clone)]
pub enum Store {
    Directory(Directory),
    Bucket(Arc<dyn ObjectStore>),
}

pub struct Entry {
    pub key: String,
    pub len: u64,
    /// By the store's clock.
    pub modified: SystemTime,
}

impl From<ObjectMeta> for Entry {
    fn from(ObjectMeta { location, size, last_modified, .. }: ObjectMeta) -> Self {
        Self { key: location.into(), len: size, modified: last_modified.into() }
    }
}

/// Whether a bucket failed in a way that may pass. The library gives up on that within seconds.
pub fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::Generic { .. }))
}

impl Store {
    pub async fn read(&self, key: String) -> Result<Option<Bytes>> {
        match self {
            Self::Directory(files) => files.run(move |files| files.read(&key)).await,
            Self::Bucket(bucket) => match bucket.get(&key.into()).await {
                Err(NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?)),
            },
        }
    }

    pub async fn write(&self, key: String, bytes: Bytes) -> Result<()> {
        match self {
            Self::Directory(files) => files.run(move |files| files.write(&key, &bytes)).await,
            Self::Bucket(bucket) => Ok(bucket.put(&key.into(), bytes.into()).await.map(drop)?),
        }
    }

    /// A file that is not there counts as removed.
    pub async fn remove(&self, keys: Vec<String>) -> Result<()> {
        match self {
            Self::Directory(files) => files.run(move |files| files.remove(&keys)).await,
            Self::Bucket(bucket) => {
                let remove = async |key: String| match bucket.delete(&key.into()).await {
                    Err(NotFound { .. }) => Ok(()),
                    removed => Ok(removed?),
                };
                stream::iter(keys).map(remove).buffer_unordered(DELETES_AT_ONCE).try_collect().await
            }
        }
    }

    /// The files at any depth under a folder, or else those that are in none. A file that comes or goes
    /// meanwhile may be left out.
    pub async fn list(&self, folder: Option<&'static str>) -> Result<Vec<Entry>> {
        match (self, folder) {
            (Self::Directory(files), _) => files.run(move |files| files.list(folder)).await,
            (Self::Bucket(bucket), Some(folder)) => {
                Ok(bucket.list(Some(&folder.into())).map_ok(Entry::from).try_collect().await?)
            }
            (Self::Bucket(bucket), None) => {
                let objects = bucket.list_with_delimiter(None).await?.objects;
                Ok(objects.into_iter().map(Entry::from).collect())
            }
        }
    }
}
