//! The one way in which a restore or an import creates a collection: it reserves the name, fills the collection
//! while no client can see it, buries the graves, and has it published. The server that holds the name deletes
//! the collection if this process goes away, and the other servers do if that one does.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use trellis_client::{
    Access, Client, CollectionSettings, Error, ErrorCode, HiddenCollection, ImportRole,
    ImportSummary, Lacks, Point, RowSource, Staged,
};

use crate::append::{PATIENCE, batches_of, fill};
use crate::import::Stages;
use crate::vectors_first::vectors_first;

/// How often a collection is begun, if servers fail meanwhile.
const MOST_ATTEMPTS: usize = 4;
const NAME_POLL: Duration = Duration::from_millis(500);

pub struct NewCollection<'a, S, G> {
    pub name: &'a str,
    pub settings: CollectionSettings,
    pub role: ImportRole,
    pub rows: Arc<S>,
    /// Reads some of the rows as upserts.
    pub points: fn(&S, Range<u64>) -> Result<Vec<Point>>,
    /// Sends the versions of deleted ids to a collection, if there are any.
    pub bury: Option<G>,
    pub stages: &'a Stages,
}

/// For a `bury` of `None`.
pub type NoGraves = fn(&Client, &str) -> std::future::Ready<Result<()>>;

impl<S: RowSource + 'static, G: AsyncFn(&Client, &str) -> Result<()>> NewCollection<'_, S, G> {
    /// Creates the collection through `client`, which is pinned. If a server fails, a lone sender begins
    /// again, at the next URL of `access`.
    pub async fn create(&self, mut client: Client, access: &Access) -> Result<ImportSummary> {
        if self.rows.is_empty() && self.bury.is_none() && self.role.sender.count == 1 {
            let created = client.create_collection(self.name, self.settings.clone()).await?;
            return Ok(ImportSummary { rows: 0, partitions: created.partitions });
        }
        let (mut urls, mut last_id) = (Vec::from_iter(access.url.split(',')), None);
        let mut outcome = self.attempt(&client, &mut last_id).await;
        for _ in 1..MOST_ATTEMPTS {
            let is_alone = self.role.sender.count == 1;
            let Some(failure) = outcome.as_ref().err().filter(|it| is_alone && is_fault(it)) else {
                break;
            };
            urls.rotate_left(1);
            let next =
                Access { url: urls.join(","), cluster: client.cluster_id(), ..access.clone() };
            let Ok(next) = Client::pinned(next).await else { break };
            eprintln!("Beginning again, because {failure:#}");
            client = next;
            outcome = self.attempt_again(&client, &mut last_id).await;
        }
        outcome
    }

    /// Waits until the last attempt has been given up, unless it was published and only its reply was lost.
    async fn attempt_again(
        &self,
        client: &Client,
        last_id: &mut Option<u32>,
    ) -> Result<ImportSummary> {
        let began = Instant::now();
        loop {
            let failure = match self.attempt(client, last_id).await {
                Err(failure) if code_of(&failure) == Some(ErrorCode::AlreadyExists) => failure,
                outcome => return outcome,
            };
            match client.collection(self.name).await {
                Ok(found) if Some(found.id) == *last_id => {
                    return Ok(ImportSummary {
                        rows: self.rows.len(),
                        partitions: found.partitions,
                    });
                }
                Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(NAME_POLL).await,
                _ => return Err(failure),
            }
        }
    }

    /// Sets `id` once the collection may be published.
    async fn attempt(&self, client: &Client, id: &mut Option<u32>) -> Result<ImportSummary> {
        let lacks = match self.bury {
            _ if !self.settings.is_plain() => Lacks::Points,
            Some(_) if self.rows.is_empty() => Lacks::Points,
            Some(_) => Lacks::Deletes,
            None => Lacks::Nothing,
        };
        let (new, rows) = ((self.name, self.settings.clone()), (self.rows.clone() as _, lacks));
        let staged = client.stage(self.role.clone(), new, rows, |at| self.stages.show(at));
        let mut hidden = match staged.await? {
            Staged::Hidden(hidden) => hidden,
            Staged::Published(summary) => return Ok(summary),
        };
        if let Err(failure) = self.complete(client, &mut hidden, lacks).await {
            hidden.abandon().await;
            return Err(failure);
        }
        *id = Some(hidden.id);
        Ok(hidden.publish().await?)
    }

    /// Graves come after points. A backup may have both of one id, and a grave that meets a point is dropped.
    async fn complete(
        &self,
        client: &Client,
        hidden: &mut HiddenCollection,
        lacks: Lacks,
    ) -> Result<()> {
        let reference = hidden.reference.clone();
        let write = async {
            if lacks == Lacks::Points {
                let progress = self.stages.enter("saving rows");
                progress.set_length(self.rows.len());
                progress.set_position(0);
                let all = || batches_of(self.rows.clone(), self.points);
                let batches = vectors_first(all, self.settings.point_schema().head_name()).await?;
                fill(client, &reference, batches, &progress).await?;
            }
            if let Some(bury) = &self.bury {
                self.stages.enter("saving deletes");
                bury(client, &reference).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            error = hidden.lost() => Err(error.into()),
            written = write => written,
        }
    }
}

fn code_of(failure: &anyhow::Error) -> Option<ErrorCode> {
    failure.downcast_ref().map(|error: &Error| error.code)
}

/// Whether a server's failure, and not the rows or the request, ended an attempt. The hidden collection is not
/// found if the other servers took the one that held it for dead.
fn is_fault(failure: &anyhow::Error) -> bool {
    code_of(failure).is_some_and(|code| code == ErrorCode::NotFound || !code.blames_request())
}
