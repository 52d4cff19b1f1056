//! Deletes old backups, and whatever interrupted ones have left.
//!
//! Backups and other prunes may run at any point of this, and any step may be delayed without limit. All
//! that it asks of a listing is to show the files that are there throughout. `claim` has the backups' side.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};

use crate::claim::MARK_INTERVAL;
use crate::listing::{CLOCK_KEY, Listing, draft_key, manifest_key, tag_key, tombstone_key};
use crate::repository::{Object, if_sound};
use crate::{Contents, Name, ObjectId, Repository};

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
    /// Backups that were revoked, and may yet write their manifests.
    abandoned: Vec<Name>,
    /// The keys of marks, drafts and tags.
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
    let (Garbage { backups, abandoned, leftovers, objects }, series) =
        found.context("nothing was deleted")?;
    let bytes = objects.iter().map(|object| object.file.len).sum();
    for name in abandoned {
        // A store that is full must still be pruned.
        if let Err(error) = repository.write(&tombstone_key(name), "").await {
            tracing::warn!("{name} may yet be listed, though it failed: {error:#}");
        }
    }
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
    let first = repository.list().await?;
    let names = &first.finished;
    revoke_claims(repository).await?;

    // A draft is removed after its manifest is written, so reading them in this order misses neither.
    let Listing { drafts, marks, mut finished, tags, tombstones, .. } = repository.list().await?;
    let (mut needed, mut overtaken) = (BTreeSet::new(), Vec::new());
    for name in drafts {
        if names.last() >= Some(&name) {
            overtaken.push(name);
        } else {
            needed.extend(
                if_sound(needed_by(repository, draft_key(name)).await)?.into_iter().flatten(),
            );
        }
    }
    // A backup that has no claim, and after that no manifest, cannot succeed.
    let running = repository.list().await?.marks;
    finished.extend(repository.names().await?);
    finished.extend(names);
    let has_failed = |name: &Name| !running.contains_key(name) && !finished.contains(name);
    let abandoned = overtaken.iter().copied().filter(has_failed).collect();

    let series = series(repository.owners(&first).await?, replaced);
    let backups = series.values().flat_map(|names| names.iter().skip(keep)).copied().collect();
    for &name in finished.difference(&backups) {
        // It may yet be mended, and any file may be one of its own.
        let unknown = || {
            let key = manifest_key(name);
            format!("cannot tell which files {name} needs; if it is beyond repair, delete {key}")
        };
        needed.extend(needed_by(repository, manifest_key(name)).await.with_context(unknown)?);
    }
    for names in series.values().filter(|names| names.len() > keep) {
        check_one_is_whole(repository, &names[..keep]).await?;
    }
    objects.retain(|object| !(object.is_finished() && needed.contains(&object.id)));
    let marks = marks.into_iter().filter(|(name, _)| backups.contains(name));
    let mut leftovers = Vec::from_iter(marks.flat_map(|(_, files)| files).map(|file| file.key));
    let tags = tags.iter().filter(|(name, _)| backups.contains(name) || has_failed(name));
    leftovers.extend(tags.map(|(&name, cluster)| tag_key(name, cluster)));
    leftovers.extend(overtaken.into_iter().map(draft_key));
    leftovers.extend(tombstones.into_iter().map(manifest_key));
    Ok((Garbage { backups, abandoned, leftovers, objects }, series))
}

async fn needed_by(repository: &Repository, key: String) -> Result<BTreeSet<ObjectId>> {
    repository.needed_by(&repository.manifest_at(&key).await?).await
}

fn series(owners: BTreeMap<Name, String>, replaced: &[String]) -> Series {
    let mut series = Series::new();
    let Some((_, heir)) = owners.last_key_value() else { return series };
    for (&name, cluster) in owners.iter().rev() {
        let cluster = if replaced.contains(cluster) { heir } else { cluster };
        series.entry(cluster.clone()).or_default().push(name);
    }
    series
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
