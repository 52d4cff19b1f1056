//! The files of one collection's backups. Whatever is read is checked against its name or checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::directory::UNFINISHED;
use crate::listing::{CLOCK_KEY, Listing, manifest_key, mark_key};
use crate::store::{Entry, Store};
use crate::{Manifest, Name, ObjectId};

const DATA: &str = "data/";

#[derive(Clone)]
pub struct Repository {
    store: Store,
    shown_as: Arc<str>,
}

/// A file is missing or has the wrong bytes. Any other error says nothing about the file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Damage(pub String);

/// The file of an object, which may be half written.
pub(crate) struct Object {
    pub id: ObjectId,
    pub file: Entry,
}

impl Object {
    pub fn is_finished(&self) -> bool {
        !self.file.key.contains(UNFINISHED)
    }
}

fn object_key(id: ObjectId) -> String {
    format!("{DATA}{id}")
}

/// Turns [`Damage`] into `None`.
pub(crate) fn if_sound<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is::<Damage>() => Ok(None),
        read => read.map(Some),
    }
}

impl Repository {
    pub(crate) fn new(store: Store, shown_as: String) -> Self {
        Self { store, shown_as: shown_as.into() }
    }

    /// Fails unless the store answers a read.
    pub async fn reach(&self) -> Result<()> {
        self.has(CLOCK_KEY).await.map(drop)
    }

    /// The backups that were finished.
    pub async fn names(&self) -> Result<BTreeSet<Name>> {
        Ok(self.list().await?.finished)
    }

    pub async fn manifest(&self, name: Name) -> Result<Manifest> {
        self.manifest_at(&manifest_key(name)).await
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

    /// The newest backup of each cluster that has one here.
    pub async fn newest_of_each_cluster(&self) -> Result<BTreeMap<String, Name>> {
        let owners = self.owners(&self.list().await?).await?;
        ensure!(!owners.is_empty(), "{self} has no finished backup");
        Ok(owners.into_iter().map(|(name, cluster)| (cluster, name)).collect())
    }

    /// The cluster that made each finished backup.
    pub(crate) async fn owners(&self, listing: &Listing) -> Result<BTreeMap<Name, String>> {
        let mut owners = BTreeMap::new();
        for &name in listing.finished.iter().rev() {
            let unknown = || {
                format!(
                    "{name} may be any cluster's newest; mend or delete its manifest, or give \
                     `restore` or `verify` a --name"
                )
            };
            let cluster = match listing.tags.get(&name) {
                Some(cluster) => cluster.clone(),
                None => self.untagged_owner(name, &owners).await.with_context(unknown)?,
            };
            owners.insert(name, cluster);
        }
        Ok(owners)
    }

    /// A damaged manifest is believed if it names the cluster of a `later` backup, since no damage turns
    /// one cluster's id into another's.
    async fn untagged_owner(&self, name: Name, later: &BTreeMap<Name, String>) -> Result<String> {
        let key = manifest_key(name);
        let bytes = self.read(&key).await?;
        Manifest::decode(&bytes).map(|manifest| manifest.cluster).or_else(|error| {
            let text = String::from_utf8_lossy(&bytes);
            let named = later.values().find(|cluster| text.contains(&format!("\"{cluster}\"")));
            named.cloned().ok_or(error.context(format!("cannot use {self}/{key}")))
        })
    }

    /// Whether a backup was begun in this place.
    pub async fn is_marked(&self, name: Name) -> Result<bool> {
        self.has(&mark_key(name)).await
    }

    pub(crate) async fn manifest_at(&self, key: &str) -> Result<Manifest> {
        let manifest = Manifest::decode(&self.read(key).await?);
        manifest.with_context(|| format!("cannot use {self}/{key}"))
    }

    /// Fails unless all of a backup's objects are there, at their full length.
    pub(crate) async fn check_present(&self, manifest: &Manifest) -> Result<()> {
        let mut lacking = self.needed_by(manifest).await?;
        for object in self.objects().await? {
            if object.is_finished() && object.file.len == object.id.len {
                lacking.remove(&object.id);
            }
        }
        lacking
            .first()
            .map_or(Ok(()), |&id| bail!("{self}/{} is missing or cut short", object_key(id)))
    }

    /// Closes a directory to other users, with whatever is in it already.
    pub(crate) async fn make_private(&self) {
        // Some file systems have no modes.
        if let Store::Directory(files) = &self.store
            && let Err(error) = files.run(|files| files.make_private()).await
        {
            tracing::warn!("cannot make {self} private: {error:#}");
        }
    }

    pub(crate) async fn list(&self) -> Result<Listing> {
        self.files(None).await.map(Listing::new)
    }

    pub(crate) async fn objects(&self) -> Result<Vec<Object>> {
        let object = |file: Entry| {
            let id = file.key.strip_prefix(DATA)?.split(UNFINISHED).next()?.parse().ok()?;
            Some(Object { id, file })
        };
        Ok(self.files(Some(DATA)).await?.into_iter().filter_map(object).collect())
    }

    pub(crate) async fn put(&self, backup: Name, bytes: Vec<u8>) -> Result<ObjectId> {
        let id = ObjectId::of(backup, &bytes);
        self.write(&object_key(id), bytes).await.map(|()| id)
    }

    pub(crate) async fn get(&self, id: ObjectId) -> Result<Bytes> {
        let key = object_key(id);
        let bytes = self.read(&key).await?;
        ensure!(ObjectId::of(id.backup, &bytes) == id, Damage(format!("{self}/{key} is damaged")));
        Ok(bytes)
    }

    /// It reads the file, because NFS may answer a mere lookup from its cache.
    pub(crate) async fn has(&self, key: &str) -> Result<bool> {
        Ok(if_sound(self.read(key).await)?.is_some())
    }

    pub(crate) async fn write(&self, key: &str, bytes: impl Into<Bytes>) -> Result<()> {
        let written = self.store.write(key.into(), bytes.into()).await;
        written.with_context(|| format!("cannot write {self}/{key}"))
    }

    pub(crate) async fn remove(&self, keys: impl IntoIterator<Item = String>) -> Result<()> {
        let removed = self.store.remove(Vec::from_iter(keys)).await;
        removed.with_context(|| format!("cannot remove files from {self}"))
    }

    async fn files(&self, folder: Option<&'static str>) -> Result<Vec<Entry>> {
        self.store.list(folder).await.with_context(|| format!("cannot list {self}"))
    }

    async fn read(&self, key: &str) -> Result<Bytes> {
        let read = self.store.read(key.into()).await;
        let read = read.with_context(|| format!("cannot read {self}/{key}"))?;
        Ok(read.ok_or_else(|| Damage(format!("{self}/{key} is missing")))?)
    }
}

impl fmt::Display for Repository {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.shown_as.fmt(f)
    }
}
