//! Takes a backup through its steps, in *rounds*. A round has every partition watched, its graves copied,
//! and then has it cut and copied. Cuts of different rounds do not add up to a whole, so if any server fails there is
//! another round. That builds on the parts that were written, and so writes little of them again.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::channel::mpsc;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Request, Streaming};
use trellis_api::proto::backup_client::BackupClient;
use trellis_api::proto::copy_step::Step;
use trellis_api::proto::{
    BackedUp, BackupEvent, BackupRequest, CopyEvent, CopyOrder, CopyStep, Empty, backup_event,
    copy_event,
};
use trellis_api::{CLUSTER_HEADER, Error, validate_name};
use trellis_backup::{Claim, Manifest, ObjectId, Place, Repository, is_outage};
use trellis_cluster::MetadataCommand;
use trellis_types::format::FormatVersion;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, PartitionId, ServerId};

use super::{Events, while_wanted};
use crate::Handle;
use crate::admin::collections::settings_of;
use crate::gateway::access::{check_key, check_meaning, revocation};

/// How many rounds may fail once they have begun to copy.
const MAX_FAILED_COPIES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a server may take to read its first file from the place, and to catch up.
const START_TIMEOUT: Duration = Duration::from_secs(15);
/// How long one that copies may go without progress, as when its disk or its way to the place hangs.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Unanswered pings reveal sooner that a server is frozen or gone.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn run(
    handle: &Handle,
    place: &Place,
    (request, key): (BackupRequest, Option<std::sync::Arc<trellis_security::Key>>),
    events: &Events<BackupEvent>,
) -> Result<()> {
    let name = &request.collection;
    validate_name(name)?;
    // It is filed under `name`, among the backups of whatever else has had that name.
    check_key(key.as_deref(), name)?;
    let metadata = handle.look_up(Some(name), LOOKUP_TIMEOUT).await?;
    let (id, stored) = metadata.meaning_of(name).ok_or_else(|| Error::no_such_collection(name))?;
    check_meaning(key.as_deref(), name, &stored.name)?;
    let (repository, began_s) = (place.open(name)?, UNIX_EPOCH.elapsed()?.as_secs());
    reach(&repository).await?;
    // Until it hears this, the caller may turn to another server.
    events.send(Ok(BackupEvent { event: Some(backup_event::Event::Rows(0)) })).await?;
    let patience = Duration::from_secs(request.patience_s.into());
    let back_up = async {
        let claim = Claim::new(&repository).await.map_err(own_fault)?;
        let manifest = RefCell::new(Manifest {
            format: metadata.format().0,
            name: claim.name,
            cluster: metadata.cluster.to_string(),
            collection: Some(stored.name.clone()),
            settings: settings_of(stored),
            rows: 0,
            new_bytes: 0,
            parts: BTreeMap::new(),
        });
        let (folder, (failures, has_place, read_rows, unverified)) = (name, Default::default());
        let coordinator = Coordinator {
            handle,
            events,
            id,
            folder,
            manifest,
            failures,
            has_place,
            read_rows,
            unverified,
        };
        let work = async {
            let manifest = while_wanted(events, coordinator.back_up(&repository, &request)).await?;
            let until = Instant::now() + patience;
            while let Err(error) = claim.finish(&manifest).await {
                ensure!(is_outage(&error) && Instant::now() < until, own_fault(error));
                sleep(RETRY_PAUSE).await;
            }
            Ok(manifest)
        };
        claim.hold_for(work).await
    };
    let Manifest { name: backup, rows, new_bytes, .. } = tokio::select! {
        manifest = back_up => manifest?,
        error = revocation(key) => bail!(error),
        error = loss_of(&repository, patience.max(START_TIMEOUT)) => bail!(own_fault(error)),
    };
    let done =
        BackedUp { name: backup.to_string(), place: repository.to_string(), rows, new_bytes };
    tracing::info!(done.place, done.name, rows, new_bytes, "finished a backup");
    // Only the metrics need this. Without it the backup is as good, and an alert comes too early.
    if metadata.format() >= FormatVersion::EVIDENCE
        && let Err(error) = handle.commit(MetadataCommand::BackedUp(id, began_s)).await
    {
        tracing::warn!("the time of a finished backup was not recorded: {error}");
    }
    // The backup exists, even if its caller has left.
    let _ = events.send(Ok(BackupEvent { event: Some(backup_event::Event::Done(done)) })).await;
    Ok(())
}

async fn reach(repository: &Repository) -> Result<()> {
    let reached = timeout(START_TIMEOUT, repository.reach()).await;
    reached.ok().with_context(|| format!("{repository} does not answer"))?
}

/// Returns once this server has not reached the place for as long as `limit`.
async fn loss_of(repository: &Repository, limit: Duration) -> anyhow::Error {
    let mut reached_at = Instant::now();
    loop {
        sleep(PING_INTERVAL).await;
        match reach(repository).await {
            Ok(()) => reached_at = Instant::now(),
            Err(error) if reached_at.elapsed() >= limit => return error,
            Err(_) => {}
        }
    }
}

/// The error that makes a client ask another server.
fn own_fault(error: anyhow::Error) -> Error {
    Error::timed_out(format!("{error:#}"))
}

fn blames_request(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| error.code.blames_request())
}

struct Coordinator<'a> {
    handle: &'a Handle,
    events: &'a Events<BackupEvent>,
    id: CollectionId,
    folder: &'a str,
    /// Until a round succeeds, its parts are only the newest that there are to build on.
    manifest: RefCell<Manifest>,
    /// How many rounds each server has failed. Later ones avoid it.
    failures: RefCell<BTreeMap<ServerId, usize>>,
    /// Whether each server that has answered has the same place as this one.
    has_place: RefCell<BTreeMap<ServerId, bool>>,
    read_rows: RefCell<u64>,
    /// The parts whose servers did not read back what they built on, as in a rolling upgrade.
    unverified: RefCell<BTreeMap<u32, ObjectId>>,
}

/// The call to a server that is watching its share.
struct Share {
    server: ServerId,
    partitions: Vec<PartitionId>,
    copies_graves_first: bool,
    steps: mpsc::UnboundedSender<Step>,
    events: Streaming<CopyEvent>,
}

impl Share {
    async fn copy_graves(mut self) -> Result<Self> {
        if self.copies_graves_first {
            let _ = self.steps.unbounded_send(Step::CopyGraves(Empty {}));
            let event = timeout(START_TIMEOUT, next(&mut self.events)).await.ok();
            ensure!(
                matches!(event.context(STALLED)??, copy_event::Event::HasGraves(_)),
                OUT_OF_TURN
            );
        }
        Ok(self)
    }
}

impl Coordinator<'_> {
    async fn back_up(&self, repository: &Repository, request: &BackupRequest) -> Result<Manifest> {
        if !request.full
            && let Ok(last) = repository.find(None).await
            && last.settings.schema() == self.manifest.borrow().settings.schema()
        {
            self.manifest.borrow_mut().parts = last.parts;
        }
        let patience = Duration::from_secs(request.patience_s.into());
        let (mut waiting_since, mut failed_copies) = (Instant::now(), 0);
        loop {
            let avoided = self.failures.borrow().len();
            let watched = self.watch_all().await;
            self.check_place(repository, watched.is_ok())?;
            let error = match watched {
                Ok(shares) => match self.copy_all(repository, shares).await {
                    Ok(()) => break,
                    Err(error) if failed_copies == MAX_FAILED_COPIES => return Err(error),
                    Err(error) => {
                        (waiting_since, failed_copies) = (Instant::now(), failed_copies + 1);
                        error
                    }
                },
                // However long it took to find a server at fault, a round without it is worth trying.
                Err(error) if self.failures.borrow().len() > avoided => error,
                Err(error) if waiting_since.elapsed() >= patience => return Err(error),
                Err(error) => error,
            };
            if blames_request(&error) {
                return Err(error);
            }
            tracing::warn!("a backup begins another round: {error:#}");
            sleep(RETRY_PAUSE).await;
        }
        Ok(self.manifest.borrow().clone())
    }

    /// A server with another place, such as an empty mount point, is gone round. But that may be this one,
    /// whose backup nobody would find. So before anything is copied, most that have answered must agree.
    fn check_place(&self, repository: &Repository, is_ready: bool) -> Result<()> {
        let has_place = self.has_place.borrow();
        let others = Vec::from_iter(has_place.keys().filter(|id| !has_place[id]).map(|id| id.0));
        let is_outvoted = match (2 * others.len()).cmp(&has_place.len()) {
            Ordering::Less => false,
            Ordering::Equal => is_ready,
            Ordering::Greater => true,
        };
        let advice = "give every server the same --backups, in S3 or on a shared volume";
        let unshared = || anyhow!("{repository} is not shared with servers {others:?}; {advice}");
        ensure!(!is_outvoted, own_fault(unshared()));
        Ok(())
    }

    /// Those with a share may be few, or this one alone. So every server is asked to watch no partitions,
    /// until most of them have given the same answer.
    async fn ask_about_place(&self) -> Result<()> {
        self.has_place.borrow_mut().insert(self.handle.id()?, true);
        let servers = Vec::from_iter(self.handle.metadata()?.servers.keys().copied());
        let ask = async |server| self.watch_in_time(server, Vec::new()).await.map(drop);
        let unheard = servers.iter().filter(|id| !self.has_place.borrow().contains_key(id));
        let mut answers = FuturesUnordered::from_iter(unheard.map(|&id| self.blaming(id, ask(id))));
        let most_say = |answer: bool| {
            2 * self.has_place.borrow().values().filter(|&&has| has == answer).count()
                > servers.len()
        };
        while !most_say(true) && !most_say(false) && answers.next().await.is_some() {}
        Ok(())
    }

    /// The collection's partitions, by a linearizable lookup.
    async fn partitions(&self) -> Result<Vec<PartitionId>> {
        let metadata = self.handle.look_up(None, LOOKUP_TIMEOUT).await?;
        let is_there = metadata.collections.get(&self.id).is_some_and(|stored| stored.is_visible());
        ensure!(is_there, Error::invalid("the collection was deleted"));
        let partitions = Vec::from_iter(metadata.partitions_of(self.id));
        let lost = "the collection has lost a partition for good; export it with --allow-partial";
        ensure!(partitions.iter().all(|&id| metadata.losses(id) == 0), Error::invalid(lost));
        Ok(partitions)
    }

    async fn watch_all(&self) -> Result<Vec<Share>> {
        let partitions = self.partitions().await?;
        self.ask_about_place().await?;
        let watch = |(server, share)| self.blaming(server, self.watch_in_time(server, share));
        let shares = join_all(self.deal(&partitions)?.into_iter().map(watch)).await;
        let shares = shares.into_iter().collect::<Result<Vec<_>>>()?;
        let copy_graves = |share: Share| self.blaming(share.server, share.copy_graves());
        let shares = join_all(shares.into_iter().map(copy_graves)).await;
        let shares = shares.into_iter().collect::<Result<_>>()?;
        // A point may have left for a partition that nobody watches.
        ensure!(self.partitions().await? == partitions, "the collection has new partitions");
        Ok(shares)
    }

    /// Gives each partition to one of the servers that answer searches from it, as evenly as it can.
    fn deal(&self, partitions: &[PartitionId]) -> Result<BTreeMap<ServerId, Vec<PartitionId>>> {
        let (view, failures) = (self.handle.view(), self.failures.borrow());
        let collection = view.collections.get(&self.id).context("it is still being loaded")?;
        let mut shares = BTreeMap::<ServerId, Vec<PartitionId>>::new();
        for &partition in partitions {
            let serving = collection.layout.servers_of(partition).iter();
            let best = serving.min_by_key(|&id| (failures.get(id), shares.get(id).map(Vec::len)));
            let best =
                best.with_context(|| format!("partition {partition} has no live majority"))?;
            shares.entry(*best).or_default().push(partition);
        }
        Ok(shares)
    }

    async fn watch_in_time(&self, server: ServerId, share: Vec<PartitionId>) -> Result<Share> {
        let share = timeout(START_TIMEOUT, self.watch(server, share)).await.ok();
        let share = match share.context(STALLED)? {
            // It lacks this backup's mark, or any place. That is no verdict on the backup.
            Err(error) if blames_request(&error) => Err(anyhow!("{error:#}")),
            share => Ok(share?),
        };
        self.has_place.borrow_mut().insert(server, share.is_ok());
        share
    }

    async fn watch(&self, server: ServerId, partitions: Vec<PartitionId>) -> Result<Share> {
        let (metadata, transport) = (self.handle.metadata()?, &self.handle.transport);
        let endpoint = &metadata.servers.get(&server).context("it has left")?.endpoint;
        let channel = (transport.grpc(&transport.url(endpoint))?)
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .connect_lazy();
        let (steps, later) = mpsc::unbounded();
        let all = stream::iter([Step::Watch(self.order(&partitions))]).chain(later);
        let mut request = Request::new(all.map(|step| CopyStep { step: Some(step) }));
        request.metadata_mut().insert(CLUSTER_HEADER, metadata.cluster.to_string().parse()?);
        let reply = BackupClient::new(channel).copy(request).await;
        let mut events = reply.map_err(Error::from)?.into_inner();
        let CopyEvent { event, copies_graves_first } = next_message(&mut events).await?;
        ensure!(matches!(event, Some(copy_event::Event::Watching(_))), OUT_OF_TURN);
        Ok(Share { server, partitions, copies_graves_first, steps, events })
    }

    fn order(&self, partitions: &[PartitionId]) -> CopyOrder {
        let Manifest { name, parts, .. } = &*self.manifest.borrow();
        let earlier = |id| parts.get(&id).map(ToString::to_string).unwrap_or_default();
        let partitions = partitions.iter().map(|id| (id.0, earlier(id.0))).collect();
        CopyOrder {
            collection: self.id.0,
            backup: name.to_string(),
            partitions,
            folder: self.folder.to_owned(),
        }
    }

    /// The others go on when one fails, since the next round builds on what they write.
    async fn copy_all(&self, repository: &Repository, shares: Vec<Share>) -> Result<()> {
        let is_dealt = |id| shares.iter().any(|share| share.partitions.contains(&PartitionId(id)));
        self.manifest.borrow_mut().parts.retain(|&id, _| is_dealt(id));
        self.manifest.borrow_mut().rows = 0;
        self.read_rows.take();
        let copy = |share: Share| self.blaming(share.server, self.copy(share));
        let mut outcomes = join_all(shares.into_iter().map(copy)).await;
        for (partition, part) in self.unverified.take() {
            if let Err(error) = repository.verify_part(part).await {
                self.manifest.borrow_mut().parts.remove(&partition);
                outcomes.push(Err(error));
            }
        }
        outcomes.into_iter().collect()
    }

    async fn copy(&self, Share { mut partitions, steps, mut events, .. }: Share) -> Result<()> {
        // If the call has ended, its events say why.
        let _ = steps.unbounded_send(Step::Cut(Empty {}));
        drop(steps);
        while !partitions.is_empty() {
            match next(&mut events).await? {
                copy_event::Event::Rows(rows) => {
                    *self.read_rows.borrow_mut() += rows;
                    let event = Some(backup_event::Event::Rows(*self.read_rows.borrow()));
                    // A client that is slow to read misses some progress, and delays nothing.
                    let _ = self.events.try_send(Ok(BackupEvent { event }));
                }
                copy_event::Event::Copied(copied) => {
                    let at = partitions.iter().position(|id| id.0 == copied.partition);
                    partitions.swap_remove(at.context(OUT_OF_TURN)?);
                    let mut manifest = self.manifest.borrow_mut();
                    let part = copied.part.parse()?;
                    if !copied.verified {
                        self.unverified.borrow_mut().insert(copied.partition, part);
                    }
                    manifest.parts.insert(copied.partition, part);
                    manifest.rows += copied.rows;
                    manifest.new_bytes += copied.new_bytes;
                }
                copy_event::Event::Watching(_) | copy_event::Event::HasGraves(_) => {
                    bail!(OUT_OF_TURN)
                }
            }
        }
        Ok(())
    }

    async fn blaming<T>(
        &self,
        server: ServerId,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let note = |_: &_| *self.failures.borrow_mut().entry(server).or_default() += 1;
        call.await.inspect_err(note).with_context(|| format!("server {server}"))
    }
}

const OUT_OF_TURN: &str = "it spoke out of turn";
const STALLED: &str = "its disk, or the place for backups, does not answer";

async fn next(events: &mut Streaming<CopyEvent>) -> Result<copy_event::Event> {
    next_message(events).await?.event.context(OUT_OF_TURN)
}

async fn next_message(events: &mut Streaming<CopyEvent>) -> Result<CopyEvent> {
    let message = timeout(PROGRESS_TIMEOUT, events.message()).await.ok().context(STALLED)?;
    message.map_err(Error::from)?.context("it ended the call early")
}
