//! Deletes old backups, and whatever interrupted ones have left.

use std::num::NonZeroUsize;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Repository;

const DELETES_AT_ONCE: usize = 16;

pub struct Pruned {
    pub backups: usize,
    pub bytes: u64,
}

/// Keeps the newest `keep` backups, and deletes every object that none of them needs.
///
/// The objects are listed before the marks. So a backup that begins too late to be seen has none in the
/// list, and builds on the newest, which is kept.
pub async fn prune(repository: &Repository, keep: NonZeroUsize) -> Result<Pruned> {
    let mut unneeded = repository.objects().await?;
    let listing = repository.list().await?;
    if let Some(name) = listing.running.difference(&listing.whole).next() {
        bail!("backup {name} is running, or was within the last ten minutes; prune later");
    }
    // A listing is not atomic, so the first may have missed both files of a backup that was just ending.
    let names = Vec::from_iter(repository.names().await?);
    let (old, kept) = names.split_at(names.len().saturating_sub(keep.get()));
    for &name in kept {
        let needed = async { repository.needed_by(&repository.manifest(name).await?).await };
        let needed = needed.await.context("nothing was deleted")?;
        unneeded.retain(|id, _| !needed.contains(id));
    }
    for &name in old {
        repository.forget(name).await?;
    }
    for &name in listing.interrupted.union(&listing.running) {
        repository.unmark(name).await?;
    }
    let deletes = stream::iter(unneeded.keys()).map(|&id| repository.delete(id));
    deletes.buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
    Ok(Pruned { backups: old.len(), bytes: unneeded.values().sum() })
}
