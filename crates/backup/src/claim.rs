//! A running backup's side of its agreement with [`prune`](crate::prune()).
//!
//! A backup writes its *claim* once, before it chooses what to build on, and prune refuses while there is
//! one. It also renews a *mark*, and prune revokes the claim of a backup that has stopped doing so. That
//! one may only be paused. So a backup writes its manifest as a *draft*, checks that it still has its claim,
//! and only then writes the manifest. Prune reads the drafts after revoking, and keeps what they need.
//! One of the two always sees the other, however long either is delayed.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::channel::oneshot;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use crate::listing::{claim_key, draft_key, manifest_key, mark_key, tag_key};
use crate::{Manifest, Name, Repository};

pub(crate) const MARK_INTERVAL: Duration = Duration::from_secs(5);
/// Backups that chose the same name wait for up to this long, and choose again.
const MAX_BACKOFF_MS: u64 = 200;
const MAX_TRIES: usize = 20;

pub struct Claim {
    pub name: Name,
    repository: Repository,
    key: String,
}

impl Claim {
    /// Begins a backup, under a name that no other has.
    pub async fn new(repository: &Repository) -> Result<Self> {
        let mut rng: StdRng = rand::make_rng();
        // A prune may be about to delete what an interrupted backup left, so its name is taken too.
        let objects = repository.objects().await?;
        let mut taken = BTreeSet::from_iter(objects.into_iter().map(|object| object.id.backup));
        taken.extend(repository.list().await?.names());
        for _ in 0..MAX_TRIES {
            let name = Name::after(taken.last().copied());
            let key = claim_key(name, rng.random());
            repository.write(&key, "").await?;
            let listing = repository.list().await?;
            let mut marks = listing.marks.get(&name).into_iter().flatten();
            if !listing.finished.contains(&name) && marks.all(|mark| mark.key == key) {
                repository.write(&mark_key(name), "").await?;
                repository.make_private().await;
                return Ok(Self { name, repository: repository.clone(), key });
            }
            repository.remove([key]).await?;
            taken.extend(listing.names());
            sleep(Duration::from_millis(rng.random_range(0..MAX_BACKOFF_MS))).await;
        }
        bail!("too many backups are beginning in {repository}; try later")
    }

    /// Does `work` while renewing the mark, and then gives the claim up.
    pub async fn hold_for<T>(&self, work: impl Future<Output = T>) -> T {
        let (working, ended) = oneshot::channel::<()>();
        let work = async move {
            let _working = working;
            work.await
        };
        // A renewal is never cancelled, since it could then land after the mark's removal.
        let renew = async {
            let mut ended = pin!(ended);
            while timeout(MARK_INTERVAL, &mut ended).await.is_err() {
                if let Err(error) = self.repository.write(&mark_key(self.name), "").await {
                    tracing::warn!("a backup could not renew its mark: {error:#}");
                }
            }
        };
        let (outcome, ()) = tokio::join!(work, renew);
        // What is left behind expires.
        let _ = self.repository.remove([self.key.clone(), mark_key(self.name)]).await;
        outcome
    }

    /// Makes the backup exist, if all that it needs is there and will stay.
    pub async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let (Self { repository, name, key }, text) = (self, manifest.encode());
        let check_held = async || {
            let revoked =
                "it was silent for so long that `prune` took it for interrupted; run it again";
            ensure!(repository.has(key).await?, revoked);
            Ok(())
        };
        check_held().await?;
        repository.check_present(manifest).await?;
        repository.write(&tag_key(*name, &manifest.cluster), "").await?;
        // After a failure the draft stays, because a write that timed out may still land.
        repository.write(&draft_key(*name), text.clone()).await?;
        check_held().await?;
        repository.write(&manifest_key(*name), text).await?;
        // A draft protects a revoked backup only until a newer one has finished. Then it gets a tombstone.
        check_held().await?;
        let _ = repository.remove([draft_key(*name)]).await;
        Ok(())
    }
}
