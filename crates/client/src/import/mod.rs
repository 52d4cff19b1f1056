//! Bulk loading of a new collection. The client only reads rows and sends them: first a sample,
//! from which one server makes the plan, and then all of them, spread over every server.

mod hidden;
mod role;
mod session;
mod source;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
pub use trellis_api::proto::Imported as ImportSummary;
use trellis_api::proto::import_client::ImportClient;
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{
    Empty, ImportIntake, ImportStage, ImportStart, RowBatch, SendRowsRequest,
};
use trellis_api::{
    CollectionSettings, Datatype, Error, ErrorCode, Id, Metric, Result, pack_vector, payload,
};
pub use trellis_types::PointSchema;

pub use self::hidden::{HiddenCollection, Lacks, Staged};
pub use self::role::{ImportRole, Part};
use self::session::ImportSession;
pub use self::source::{Progress, RowSource, RowTexts, Rows, SourceError};
use crate::Client;
use crate::access::GrpcChannel;
use crate::call::Failure;

const BATCH_BYTES: usize = 4 << 20;
/// A step must cross the slowest link before the server takes the importer for silent.
const STEP_BYTES: usize = 256 << 10;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(300);
const PING_TIMEOUT: Duration = Duration::from_secs(60);
const MOST_CALLS: usize = 4;
const REACH_TIMEOUT: Duration = Duration::from_secs(5);

type ImportStub = ImportClient<GrpcChannel>;

/// The settings of an imported collection that its rows do not determine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ImportOptions {
    pub metric: Metric,
    pub datatype: Datatype,
    pub target_recall: Option<f32>,
}

impl ImportOptions {
    /// The settings of a collection of vectors with `dim` components.
    pub fn settings(self, dim: u32) -> CollectionSettings {
        let Self { metric, datatype, target_recall } = self;
        let defaults = CollectionSettings::new(dim);
        let target_recall = target_recall.unwrap_or(defaults.target_recall);
        CollectionSettings { metric, datatype, target_recall, ..defaults }
    }
}

impl Client {
    /// Creates the collection `name` from the rows of `source`, and returns once it can be searched.
    /// If this fails or is dropped, nothing is left of the collection, unless the import had got to
    /// its end and only the reply was lost. The error is then `DeadlineExceeded`.
    pub async fn import(
        &self,
        name: &str,
        options: ImportOptions,
        source: Arc<dyn RowSource>,
        progress: impl Fn(Progress) + Send + Sync,
    ) -> Result<ImportSummary> {
        self.import_as(ImportRole::default(), name, options, source, progress).await
    }

    /// As [`Self::import`], as one of several senders or with a plan. The import begins when all senders
    /// have called, and fails for all if any gives up. If one's machine is lost, the rest go on, and wait for
    /// its call to be made again only if its rows are needed.
    pub async fn import_as(
        &self,
        role: ImportRole,
        name: &str,
        options: ImportOptions,
        source: Arc<dyn RowSource>,
        progress: impl Fn(Progress) + Send + Sync,
    ) -> Result<ImportSummary> {
        let settings = options.settings(source.dim().try_into().unwrap_or(u32::MAX));
        let PointSchema { id_type, fields, .. } = source.point_schema();
        let start =
            start(&role, name, CollectionSettings { id_type, fields, ..settings }, &*source)?;
        match self.begin_import((start, Lacks::Nothing), role, source, progress).await? {
            Staged::Published(summary) => Ok(summary),
            Staged::Hidden(_) => Err(out_of_turn()),
        }
    }

    /// As [`Self::import_as`], but a lone sender's collection stays hidden, so that it can be given what
    /// it still `lacks`.
    pub async fn stage(
        &self,
        role: ImportRole,
        (name, settings): (&str, CollectionSettings),
        (source, lacks): (Arc<dyn RowSource>, Lacks),
        progress: impl Fn(Progress) + Send + Sync,
    ) -> Result<Staged> {
        let start = start(&role, name, settings, &*source)?;
        let by_upserts = lacks == Lacks::Points;
        let start = ImportStart { staged: role.sender.count == 1, by_upserts, ..start };
        self.begin_import((start, lacks), role, source, progress).await
    }

    async fn begin_import(
        &self,
        (start, lacks): (ImportStart, Lacks),
        role: ImportRole,
        source: Arc<dyn RowSource>,
        progress: impl Fn(Progress) + Send + Sync,
    ) -> Result<Staged> {
        let server = self.routes.any_server(&[]).expect("a client knows at least one server");
        let mut url = server.url.clone();
        for _ in 0..MOST_CALLS {
            let mut session = ImportSession::open(self.import_stub(&url)?, start.clone()).await?;
            let ending =
                run(self, &mut session, (&role, lacks != Lacks::Nothing), &source, &progress).await;
            if let Ok(Ending::Hidden(id)) = ending {
                return Ok(Staged::Hidden(HiddenCollection::new(&start.collection, id, session)));
            }
            session.close().await;
            match ending? {
                Ending::Imported(summary) => return Ok(Staged::Published(summary)),
                Ending::Elsewhere(other) => url = other,
                Ending::Hidden(_) => unreachable!("it keeps its session"),
            }
        }
        Err(Error::unavailable("the servers disagree on which has this import; run it again"))
    }

    /// A new connection to a server, so that the import does not hold up searches.
    fn import_stub(&self, url: &str) -> Result<ImportStub> {
        self.routes.dialer.channel(url, PING_TIMEOUT).map(ImportStub::new)
    }
}

fn start(
    role: &ImportRole,
    name: &str,
    settings: CollectionSettings,
    source: &dyn RowSource,
) -> Result<ImportStart> {
    settings.validate()?;
    Ok(ImportStart {
        collection: name.to_owned(),
        settings: Some(settings.into()),
        rows: source.len(),
        sender: role.sender.index,
        senders: role.sender.count,
        has_plan: role.plan.is_some(),
        resumes: true,
        exports: role.exports.clone(),
        ..ImportStart::default()
    })
}

enum Ending {
    Imported(ImportSummary),
    /// The collection with this id waits to be filled and published.
    Hidden(u32),
    /// Another sender has begun the import, at this URL.
    Elsewhere(String),
}

/// Does what the server asks, until it ends the call.
async fn run(
    client: &Client,
    session: &mut ImportSession,
    (role, must_stay_hidden): (&ImportRole, bool),
    source: &Arc<dyn RowSource>,
    progress: &(impl Fn(Progress) + Sync),
) -> Result<Ending> {
    let planning = |done| progress(Progress { stage: "planning", done, total: 1 });
    // Once the rows have been sent, a lost call may hide a success, unless the import is staged.
    let mut failed: fn(_) -> Error = Error::from;
    let (sender, plan, mut reserved) = (role.sender, role.plan.clone().unwrap_or_default(), None);
    loop {
        let event = session.next_or(failed).await?;
        if must_stay_hidden && reserved.is_none() && !matches!(event, Event::ReservedId(_)) {
            return Err(Error::unavailable(
                "the server is of an older release, and would show the collection before it is \
                 whole; call one that has been upgraded",
            ));
        }
        match event {
            Event::ReservedId(id) => {
                reserved = Some(id);
                continue;
            }
            Event::Fill(_) => return reserved.map(Ending::Hidden).ok_or_else(out_of_turn),
            Event::SampleRows(count) => {
                planning(0);
                let sample =
                    read(source, STEP_BYTES, move |source| Ok((source.sample(count)?, Vec::new())));
                for batch in sample.await? {
                    session.send(Step::Sample(batch)).await?;
                }
            }
            Event::SendPlan(_) => {
                planning(0);
                for piece in plan.chunks(STEP_BYTES) {
                    session.send(Step::Plan(plan.slice_ref(piece))).await?;
                }
            }
            Event::Intake(intake) => {
                if intake.round == 0 {
                    planning(1);
                }
                failed = Error::from;
                let servers = reachable(client, &intake).await;
                let servers = servers.unwrap_or_else(|| vec![session.stub.clone()]);
                let sent = tokio::select! {
                    sent = send_rows(&servers, &intake, sender, source, progress) => sent,
                    event = session.next() => return Err(event.err().unwrap_or_else(out_of_turn)),
                };
                match sent {
                    Err(error) if error.code == ErrorCode::Unavailable => {
                        session.send(Step::Interrupted(error.message)).await?;
                        continue;
                    }
                    sent => sent?,
                }
                if reserved.is_none() {
                    failed = |status| Failure::from(status).of_change();
                }
            }
            Event::Progress(at) => {
                progress(Progress { stage: describe(at.stage()), done: at.done, total: at.total });
                continue;
            }
            Event::Imported(summary) => return Ok(Ending::Imported(summary)),
            Event::Elsewhere(url) => return Ok(Ending::Elsewhere(url)),
        }
        session.send(Step::Finished(Empty {})).await?;
    }
}

/// The intake servers that this client can reach, or `None` if it can reach none. That can happen
/// behind a proxy, where the addresses that the servers advertise may not be routable.
async fn reachable(client: &Client, intake: &ImportIntake) -> Option<Vec<ImportStub>> {
    let reach = async |url: &String| {
        let mut stub = client.import_stub(url).ok()?;
        let nothing = SendRowsRequest { import: intake.import, round: intake.round, rows: None };
        tokio::time::timeout(REACH_TIMEOUT, stub.send_rows(nothing)).await.ok()?.ok()?;
        Some(stub)
    };
    let stubs = future::join_all(intake.urls.iter().map(reach)).await;
    Some(stubs.into_iter().flatten().collect::<Vec<_>>()).filter(|stubs| !stubs.is_empty())
}

async fn send_rows(
    servers: &[ImportStub],
    &ImportIntake { import, round, .. }: &ImportIntake,
    sender: Part,
    source: &Arc<dyn RowSource>,
    progress: &(impl Fn(Progress) + Sync),
) -> Result<()> {
    let total = source.len();
    let batch_rows = source.batch_rows().max(1);
    let first = sender.range_of(servers.len() as u64).start as usize;
    let in_flight = (2 * servers.len() / sender.count as usize).clamp(6, 48);
    // A server gets another turn only once it has answered, so a slow one is sent fewer rows.
    let turns = servers.iter().cycle().skip(first).take(in_flight.next_multiple_of(servers.len()));
    let turns = &Mutex::new(VecDeque::from_iter(turns.cloned()));
    let send = |batch: u64| {
        let mut server = turns.lock().pop_front().expect("a turn for each in flight");
        let range: Range<u64> = batch * batch_rows..total.min((batch + 1) * batch_rows);
        async move {
            let count = range.end - range.start;
            for rows in
                read(source, BATCH_BYTES, move |source| source.read_with_texts(range)).await?
            {
                send_batch(&mut server, SendRowsRequest { import, round, rows: Some(rows) })
                    .await?;
            }
            turns.lock().push_back(server);
            Ok::<_, Error>(count)
        }
    };
    let mut sent =
        stream::iter(0..total.div_ceil(batch_rows)).map(send).buffer_unordered(in_flight);
    let mut done = 0;
    while let Some(count) = sent.next().await {
        done += count?;
        progress(Progress { stage: "sending rows", done, total });
    }
    Ok(())
}

/// Sends a batch, and retries while the server is overloaded. That is safe, because a server that
/// has no memory for a batch refuses it without storing any row.
async fn send_batch(server: &mut ImportStub, batch: SendRowsRequest) -> Result<()> {
    let give_up_at = Instant::now() + OVERLOAD_PATIENCE;
    loop {
        match server.send_rows(batch.clone()).await.map_err(Error::from) {
            Err(error) if error.code == ErrorCode::Overloaded && Instant::now() < give_up_at => {
                tokio::time::sleep(OVERLOAD_PAUSE).await;
            }
            sent => return sent.map(drop),
        }
    }
}

/// Reads rows on a blocking thread, and splits them into messages.
async fn read(
    source: &Arc<dyn RowSource>,
    most_bytes: usize,
    read: impl FnOnce(&dyn RowSource) -> Result<(Rows, Vec<RowTexts>), SourceError> + Send + 'static,
) -> Result<Vec<RowBatch>> {
    let source = source.clone();
    let batches = move || {
        let (rows, texts) = read(&*source).map_err(|error| Error::invalid(error.to_string()))?;
        if source.needs_type_check() {
            check_types(&rows, &texts, &source.point_schema())?;
        }
        into_batches(&rows, &texts, source.dim(), most_bytes)
    };
    let joined = tokio::task::spawn_blocking(batches).await;
    joined.map_err(|error| Error::internal(format!("the source failed: {error}")))?
}

fn check_types(rows: &Rows, texts: &[RowTexts], schema: &PointSchema) -> Result<()> {
    for (&number, row) in rows.ids.iter().zip(texts).filter(|_| !schema.fields.is_empty()) {
        if let Some(Err(bad)) =
            row.payload.as_ref().map(|json| payload::validate(json, &schema.fields))
        {
            let id = Id::of(number, row.string_id.clone());
            return Err(Error::invalid(format!("the row with id {id:.80} is bad: {bad}")));
        }
    }
    Ok(())
}

fn into_batches(
    Rows { ids, vectors }: &Rows,
    texts: &[RowTexts],
    dim: usize,
    most_bytes: usize,
) -> Result<Vec<RowBatch>> {
    if vectors.len() != ids.len() * dim {
        return Err(Error::invalid(format!("the source's rows are not all of length {dim}")));
    }
    if !texts.is_empty() && texts.len() != ids.len() {
        return Err(Error::invalid("the source must give texts for every row, or for none"));
    }
    let texts = texts.iter().map(|row| {
        [&row.string_id, &row.payload, &row.version].map(|text| text.as_deref().unwrap_or(""))
    });
    let texts = Vec::from_iter(texts);
    let row_bytes = |row: usize| {
        4 * dim + 8 + texts.get(row).map_or(0, |row| row.iter().map(|text| 4 + text.len()).sum())
    };
    let (mut batches, mut start) = (Vec::new(), 0);
    while start < ids.len() {
        let mut bytes = row_bytes(start);
        let overflows = |&row: &usize| {
            bytes += row_bytes(row);
            bytes > most_bytes
        };
        let end = (start + 1..ids.len()).find(overflows).unwrap_or(ids.len());
        let (vectors, texts) =
            (pack_vector(&vectors[start * dim..end * dim]), texts.get(start..end));
        batches.push(RowBatch::with_texts(ids[start..end].to_vec(), vectors, texts.unwrap_or(&[])));
        start = end;
    }
    Ok(batches)
}

fn describe(stage: ImportStage) -> &'static str {
    match stage {
        ImportStage::Gathering => "waiting for senders",
        ImportStage::Sealing => "ordering cells",
        ImportStage::Linking => "linking the graph",
        ImportStage::Writing => "writing partitions",
        ImportStage::Replicating => "copying replicas",
    }
}

fn out_of_turn() -> Error {
    Error::internal("the server spoke out of turn; is it of another version?")
}
