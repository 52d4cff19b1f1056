//! Deletes old backups, and whatever interrupted ones have left.
//!
//! Backups and other prunes may run at any point of this, and any step may be delayed without limit. All
//! that it asks of a listing is to show the files that are there throughout. `claim` has the backups' side.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};

use crate::claim::MARK_INTERVAL;
use crate::listing::{CLOCK_KEY, Listing, draft_key, manifest_key};
use crate::repository::{Object, if_sound};
use crate::{Contents, Manifest, Name, ObjectId, Repository};

/// A backup whose mark is this old has been interrupted, unless it renews the mark within [`LAST_CALL`].
const MARK_LIFETIME: Duration = Duration::from_secs(600);
const LAST_CALL: Duration = MARK_INTERVAL.saturating_mul(2);

pub struct Pruned {
    pub backups: usize,
    pub bytes: u64,
    /// The clusters that have backups left.
    pub clusters: Vec<String>,
}

/// What can be deleted at any later time.
struct Garbage {
    backups: BTreeSet<Name>,
    /// The keys of marks and drafts.
    leftovers: Vec<String>,
    objects: Vec<Object>,
}

/// Each cluster's backups, newest first.
type Series = BTreeMap<String, Vec<Name>>;

/// Keeps each cluster's newest `keep` backups, and deletes every object that none of them needs. Backups
/// of the clusters in `replaced` count as those of the cluster that made the newest.
pub async fn prune(
    repository: &Repository,
    keep: NonZeroUsize,
    replaced: &[String],
) -> Result<Pruned> {
    let found = find_garbage(repository, keep.get(), replaced).await;
    let (Garbage { backups, leftovers, objects }, series) = found.context("nothing was deleted")?;
    let bytes = objects.iter().map(|object| object.file.len).sum();
    repository.remove(backups.iter().copied().map(manifest_key).chain(leftovers)).await?;
    repository.remove(objects.into_iter().map(|object| object.file.key)).await?;
    Ok(Pruned { backups: backups.len(), bytes, clusters: series.into_keys().collect() })
}

async fn find_garbage(
    repository: &Repository,
    keep: usize,
    replaced: &[String],
) -> Result<(Garbage, Series)> {
    // Only what is listed before the claims can go. So a backup that begins too late to be seen has no
    // object among these, and builds on the newest of these backups, which is kept, or on a later one.
    let mut objects = repository.objects().await?;
    let names = repository.names().await?;
    revoke_claims(repository).await?;

    // A draft is removed after its manifest is written, so reading them in this order misses neither.
    let Listing { drafts, marks, mut finished, .. } = repository.list().await?;
    let (mut needed, mut leftovers) = (BTreeSet::new(), Vec::new());
    for name in drafts {
        if names.last() >= Some(&name) {
            leftovers.push(draft_key(name));
        } else {
            needed.extend(
                if_sound(needed_by(repository, draft_key(name)).await)?.into_iter().flatten(),
            );
        }
    }
    finished.extend(repository.names().await?);
    finished.extend(&names);

    let series = series(repository, &names, replaced).await?;
    let backups = series.values().flat_map(|names| names.iter().skip(keep)).copied().collect();
    for &name in finished.difference(&backups) {
        needed.extend(needed_by(repository, manifest_key(name)).await?);
    }
    for names in series.values().filter(|names| names.len() > keep) {
        check_one_is_whole(repository, &names[..keep]).await?;
    }
    objects.retain(|object| !(object.is_finished() && needed.contains(&object.id)));
    let marks = marks.into_iter().filter(|(name, _)| backups.contains(name));
    leftovers.extend(marks.flat_map(|(_, files)| files).map(|file| file.key));
    Ok((Garbage { backups, leftovers, objects }, series))
}

async fn needed_by(repository: &Repository, key: String) -> Result<BTreeSet<ObjectId>> {
    repository.needed_by(&repository.manifest_at(&key).await?).await
}

/// A damaged manifest names no cluster, and counts as one of a replaced cluster.
async fn series(
    repository: &Repository,
    names: &BTreeSet<Name>,
    replaced: &[String],
) -> Result<Series> {
    let mut series = Series::new();
    let Some(&newest) = names.last() else { return Ok(series) };
    let heir = repository.manifest(newest).await?.cluster;
    for &name in names.iter().rev() {
        let cluster = match if_sound(repository.manifest(name).await)? {
            Some(Manifest { cluster, .. }) if !replaced.contains(&cluster) => cluster,
            _ => heir.clone(),
        };
        series.entry(cluster).or_default().push(name);
    }
    Ok(series)
}

async fn check_one_is_whole(repository: &Repository, kept: &[Name]) -> Result<()> {
    let verify = async |name| {
        let manifest = repository.manifest(name).await?;
        Contents::open(repository.clone(), &manifest).await?.verify(drop).await
    };
    let mut failure = anyhow!("there is none");
    for &name in kept {
        match verify(name).await {
            Ok(()) => return Ok(()),
            Err(error) => failure = error,
        }
    }
    Err(failure.context("none of the backups to keep is whole; create another, or raise --keep"))
}

/// Revokes the claims of backups that were interrupted, and fails if one is still running. Clocks only
/// choose between the two: a backup that is revoked by mistake fails.
async fn revoke_claims(repository: &Repository) -> Result<()> {
    let first = repository.list().await?;
    if first.marks.is_empty() {
        return Ok(());
    }
    let now = store_time(repository).await?;
    let is_old = |&name: &Name| first.stamps(name).iter().all(|&at| at + MARK_LIFETIME <= now);
    let mut silent = BTreeSet::from_iter(first.marks.keys().copied().filter(is_old));
    let refuse_all_but = |silent: &BTreeSet<Name>| {
        first.marks.keys().try_for_each(|name| {
            ensure!(
                silent.contains(name) || first.finished.contains(name),
                "backup {name} is running, or was within the last ten minutes; prune later"
            );
            Ok(())
        })
    };
    refuse_all_but(&silent)?;
    // A clock may have jumped, and some file systems stamp a file by its writer's clock.
    if !silent.is_subset(&first.finished) {
        tokio::time::sleep(LAST_CALL).await;
    }
    let second = repository.list().await?;
    silent.retain(|&name| second.stamps(name) == first.stamps(name));
    refuse_all_but(&silent)?;
    repository
        .remove(silent.iter().flat_map(|name| &first.marks[name]).map(|file| file.key.clone()))
        .await
}

/// A store that is full, or that the caller may not write to, is taken to have this machine's time.
async fn store_time(repository: &Repository) -> Result<SystemTime> {
    let mut time = None;
    if repository.write(CLOCK_KEY, "").await.is_ok() {
        time = repository.list().await?.clock;
        repository.remove([CLOCK_KEY.into()]).await?;
    }
    Ok(time.unwrap_or_else(SystemTime::now))
}
