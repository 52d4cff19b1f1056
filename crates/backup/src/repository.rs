//! The files of one collection's backups. Whatever is read is checked against its name or checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use chrono::Utc;
use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};

use crate::{Manifest, Name, ObjectId};

/// How often a running backup renews its mark. One that has missed ten turns has been interrupted.
pub const MARK_INTERVAL: Duration = Duration::from_secs(60);
const MARK_LIFETIME: Duration = MARK_INTERVAL.saturating_mul(10);
const DATA: &str = "data/";

#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    shown_as: Arc<str>,
}

#[derive(Default)]
pub(crate) struct Listing {
    pub whole: BTreeSet<Name>,
    pub running: BTreeSet<Name>,
    pub interrupted: BTreeSet<Name>,
}

fn manifest_key(name: Name) -> Key {
    format!("{name}.json").into()
}

fn mark_key(name: Name) -> Key {
    format!("{name}.running").into()
}

fn object_key(id: ObjectId) -> Key {
    format!("{DATA}{id}").into()
}

impl Repository {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, shown_as: String) -> Self {
        Self { store, shown_as: shown_as.into() }
    }

    /// The backups that were finished.
    pub async fn names(&self) -> Result<BTreeSet<Name>> {
        Ok(self.list().await?.whole)
    }

    pub async fn manifest(&self, name: Name) -> Result<Manifest> {
        let key = manifest_key(name);
        let manifest = Manifest::decode(&self.read(&key).await?);
        manifest.with_context(|| format!("cannot use {self}/{key}"))
    }

    /// The backup of this name, or else the newest.
    pub async fn find(&self, name: Option<Name>) -> Result<Manifest> {
        let names = self.names().await?;
        match name.or(names.last().copied()) {
            Some(name) if names.contains(&name) => self.manifest(name).await,
            Some(name) => bail!("{self} has no finished backup {name}"),
            None => bail!("{self} has no finished backup"),
        }
    }

    /// Says that a backup is running, so that nothing is pruned. Do so before choosing what it builds on.
    pub async fn mark(&self, name: Name) -> Result<()> {
        self.write(&mark_key(name), PutPayload::new()).await
    }

    pub async fn unmark(&self, name: Name) -> Result<()> {
        self.remove(&mark_key(name)).await
    }

    /// Fails unless this is the place in which the backup was begun.
    pub async fn check_marked(&self, name: Name) -> Result<()> {
        match self.store.head(&mark_key(name)).await {
            Err(object_store::Error::NotFound { .. }) => {
                bail!("{self} is not the same place for all servers; use S3 or a shared volume")
            }
            found => found.map(drop).with_context(|| format!("cannot read {self}")),
        }
    }

    /// Makes a backup exist, if all that it needs is there.
    pub async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let (needed, sizes) = (self.needed_by(manifest).await?, self.objects().await?);
        if let Some(&lacking) = needed.iter().find(|id| sizes.get(id) != Some(&id.len)) {
            bail!("{self}/{} is missing or cut short", object_key(lacking));
        }
        self.write(&manifest_key(manifest.name), manifest.encode().into()).await
    }

    pub(crate) async fn forget(&self, name: Name) -> Result<()> {
        self.remove(&manifest_key(name)).await
    }

    pub(crate) async fn list(&self) -> Result<Listing> {
        let found = self.store.list_with_delimiter(None).await;
        let mut listing = Listing::default();
        for file in found.with_context(|| format!("cannot list {self}"))?.objects {
            let Some((name, kind)) = file.location.as_ref().rsplit_once('.') else { continue };
            let names = match kind {
                "json" => &mut listing.whole,
                "running" if Utc::now() < file.last_modified + MARK_LIFETIME => {
                    &mut listing.running
                }
                "running" => &mut listing.interrupted,
                _ => continue,
            };
            names.extend(name.parse::<Name>().ok());
        }
        Ok(listing)
    }

    /// Every object that is there, with the size that it really has.
    pub(crate) async fn objects(&self) -> Result<BTreeMap<ObjectId, u64>> {
        let (mut files, mut objects) = (self.store.list(Some(&DATA.into())), BTreeMap::new());
        while let Some(file) =
            files.try_next().await.with_context(|| format!("cannot list {self}"))?
        {
            let id = file.location.as_ref().strip_prefix(DATA).and_then(|id| id.parse().ok());
            objects.extend(id.map(|id: ObjectId| (id, file.size)));
        }
        Ok(objects)
    }

    pub(crate) async fn put(&self, backup: Name, bytes: Vec<u8>) -> Result<ObjectId> {
        let id = ObjectId::of(backup, &bytes);
        self.write(&object_key(id), bytes.into()).await.map(|()| id)
    }

    pub(crate) async fn get(&self, id: ObjectId) -> Result<Bytes> {
        let key = object_key(id);
        let bytes = self.read(&key).await?;
        ensure!(ObjectId::of(id.backup, &bytes) == id, "{self}/{key} is damaged");
        Ok(bytes)
    }

    pub(crate) async fn has(&self, id: ObjectId) -> bool {
        self.store.head(&object_key(id)).await.is_ok_and(|file| file.size == id.len)
    }

    pub(crate) async fn delete(&self, id: ObjectId) -> Result<()> {
        self.remove(&object_key(id)).await
    }

    async fn read(&self, key: &Key) -> Result<Bytes> {
        match async { self.store.get(key).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => bail!("{self}/{key} is missing"),
            read => read.with_context(|| format!("cannot read {self}/{key}")),
        }
    }

    async fn write(&self, key: &Key, bytes: PutPayload) -> Result<()> {
        let written = self.store.put(key, bytes).await;
        written.map(drop).with_context(|| format!("cannot write {self}/{key}"))
    }

    async fn remove(&self, key: &Key) -> Result<()> {
        match self.store.delete(key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {self}/{key}")),
        }
    }
}

impl fmt::Display for Repository {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.shown_as.fmt(f)
    }
}
