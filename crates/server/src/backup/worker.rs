//! One server's share of a backup: it watches some of its replicas, cuts them when it is told to, and
//! copies the cuts one after another, as fast as the upkeep budget lets it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;
use trellis_api::Error;
use trellis_api::proto::copy_event::Event;
use trellis_api::proto::copy_step::Step;
use trellis_api::proto::{CopiedPart, CopyEvent, CopyStep, Empty};
use trellis_backup::{Copied, Host, Place};
use trellis_replica::Chore;
use trellis_store::{SharedIndex, Watch};
use trellis_types::timing::{LEASE, REQUEST_TIMEOUT};
use trellis_types::{CollectionId, PartitionId};

use super::{Events, graves, while_wanted};
use crate::Handle;
use crate::host::clock;
use crate::host::memory::Claim;

/// A watch keeps every record that is removed, so it cannot wait long for its cut.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
const LEASE_POLL: Duration = Duration::from_millis(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run(
    handle: &Handle,
    place: &Place,
    steps: Streaming<CopyStep>,
    events: &Events<CopyEvent>,
) -> Result<()> {
    let mut worker = Worker { handle, events, claim: None, rows: 0, reported_at: Instant::now() };
    while_wanted(events, worker.work(place, steps)).await
}

struct Worker<'a> {
    handle: &'a Handle,
    events: &'a Events<CopyEvent>,
    claim: Option<Claim>,
    /// How many have been read since the last report.
    rows: u64,
    reported_at: Instant,
}

impl Worker<'_> {
    async fn work(&mut self, place: &Place, mut steps: Streaming<CopyStep>) -> Result<()> {
        let Step::Watch(order) = next(&mut steps).await? else { bail!("it must watch first") };
        let (id, backup) = (CollectionId(order.collection), order.backup.parse()?);
        let repository = place.open(&order.folder)?;
        let unshared = "is not the same place for all servers; use S3 or a shared volume";
        let is_marked = repository.is_marked(backup).await?;
        ensure!(is_marked, Error::invalid(format!("{repository} {unshared}")));
        let replica = |&partition: &u32| {
            self.handle.view().collections.get(&id)?.local.get(&PartitionId(partition)).cloned()
        };
        let replicas: Option<Vec<_>> = order.partitions.keys().map(replica).collect();
        let replicas = replicas.context("one of its replicas has moved")?;

        // Otherwise the watch could keep a point whose delete was saved before the backup began.
        catch_up(&replicas).await?;
        let watches = Vec::from_iter(replicas.iter().cloned().map(Watch::new));
        let stable = graves::stable_version(self.handle, id);
        self.tell(Event::Watching(Empty {})).await?;
        let partitions = Vec::from_iter(order.partitions.keys().copied().map(PartitionId));
        let (mut step, mut graves) = (next(&mut steps).await?, None);
        if let Step::CopyGraves(_) = step {
            catch_up(&replicas).await?;
            graves = Some(graves::copy(self.handle, id, (&partitions, stable)).await?);
            graves::await_inserts(self.handle, id, &partitions).await?;
            self.tell(Event::HasGraves(Empty {})).await?;
            step = next(&mut steps).await?;
        }
        let Step::Cut(_) = step else { bail!("it is watching already") };
        // Otherwise the cut could lack a point that had left its last partition before that was watched.
        catch_up(&replicas).await?;
        let cuts = Vec::from_iter(watches.into_iter().map(Watch::cut));
        drop(replicas);
        let graves = match graves {
            Some(graves) => graves,
            // The coordinator is of format 9's release.
            None => graves::copy(self.handle, id, (&partitions, stable)).await?,
        };

        for (((partition, earlier), cut), graves) in
            order.partitions.into_iter().zip(cuts).zip(graves)
        {
            let (rows, earlier) = (cut.rows(), earlier.parse().ok());
            // The remains are copied, and then encoded into a buffer that grows by doubling.
            let _remains = self.handle.memory.claim(3 * graves.remains_bytes() as u64).ok().context(
                "it has no memory to copy the changes of deleted points; restart it with a larger --memory",
            )?;
            let Copied { part, new_bytes } = trellis_backup::copy(
                &repository,
                backup,
                (cut, graves.deletes(), graves.remains()),
                earlier,
                self,
            )
            .await?;
            self.claim = None;
            let part = part.to_string();
            let copied = CopiedPart { partition, part, rows, new_bytes, verified: true };
            self.tell(Event::Copied(copied)).await?;
        }
        Ok(())
    }

    async fn tell(&self, event: Event) -> Result<()> {
        let copies_graves_first = matches!(event, Event::Watching(_));
        Ok(self.events.send(Ok(CopyEvent { event: Some(event), copies_graves_first })).await?)
    }
}

impl Host for Worker<'_> {
    async fn pay(&mut self, cost: Duration, rows: u64) -> Result<()> {
        self.rows += rows;
        if self.reported_at.elapsed() >= REPORT_INTERVAL {
            self.tell(Event::Rows(self.rows)).await?;
            (self.rows, self.reported_at) = (0, Instant::now());
        }
        let wait = self.handle.book(Chore::Backup, cost).await?;
        if !wait.is_zero() {
            sleep(wait).await;
        }
        Ok(())
    }

    fn reserve(&mut self, bytes: u64) -> bool {
        self.claim = self.handle.memory.claim(bytes).ok();
        self.claim.is_some()
    }
}

async fn next(steps: &mut Streaming<CopyStep>) -> Result<Step> {
    let message = timeout(STEP_TIMEOUT, steps.message()).await.ok().and_then(|sent| sent.ok()?);
    message.and_then(|message| message.step).context("the coordinator did not go on")
}

/// Waits until the replicas have applied every entry that had settled when this was called.
///
/// A lease ends [`LEASE`] after it was asked for. So one that outlasts that from now was granted after
/// now, even if this machine has been paused with its clock.
pub async fn catch_up(replicas: &[Arc<SharedIndex>]) -> Result<()> {
    let called_at = clock::now();
    for replica in replicas {
        while !replica.is_searchable(called_at + LEASE) {
            ensure!(clock::now() < called_at + REQUEST_TIMEOUT, "it cannot reach a majority");
            sleep(LEASE_POLL).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use trellis_graph::Graph;
    use trellis_store::VectorIndex;

    use super::*;

    #[tokio::test]
    async fn a_lease_that_was_asked_for_earlier_does_not_show_a_replica_to_be_current() {
        let schema = trellis_api::CollectionSettings::new(2).schema();
        let replicas = [Arc::new(SharedIndex::new(VectorIndex::new(schema, Graph::new(2, 4))))];
        replicas[0].set_lease_until(clock::now() + LEASE);
        let mut waiting = std::pin::pin!(catch_up(&replicas));
        assert!(waiting.as_mut().now_or_never().is_none());
        sleep(LEASE_POLL).await;
        replicas[0].set_lease_until(clock::now() + LEASE);
        waiting.await.unwrap();
    }
}
