//! The orchestrator's end of its call with the importer.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tonic::{Status, Streaming};
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{Empty, ImportEvent, ImportProgress, ImportStage, ImportStep};
use trellis_api::{Error, ErrorCode, Result, unpack_vector};
use trellis_security::Key;

use crate::gateway::access::{check_unrevoked, revocation};

/// An importer sends a heartbeat every few seconds, so one that is silent for this long is taken to
/// be gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

pub type Events = mpsc::Sender<Result<ImportEvent, Status>>;

pub struct Importer {
    steps: mpsc::Receiver<Step>,
    events: Events,
    /// Closed once the importer is gone.
    presence: watch::Sender<()>,
    key: Option<Arc<Key>>,
}

/// Why an importer is gone.
pub enum Departure {
    /// It has ended its call, broken the protocol, or lost its API key.
    GaveUp(Error),
    /// Its machine, or the network, has failed.
    Lost,
}

impl From<Departure> for Error {
    fn from(departure: Departure) -> Self {
        match departure {
            Departure::GaveUp(error) => error,
            Departure::Lost => Error::unavailable("the importer fell silent; run it again"),
        }
    }
}

/// A sample of rows from the whole of the data. `vectors` holds a vector for each id.
#[derive(Default)]
pub struct RowSample {
    pub ids: Vec<u64>,
    pub vectors: Vec<f32>,
}

impl Importer {
    /// Also returns the future that reads the importer's stream. The caller must poll it. It
    /// resolves, with the reason, when the importer is gone.
    pub fn new(
        mut stream: Streaming<ImportStep>,
        events: Events,
        key: Option<Arc<Key>>,
    ) -> (Self, impl Future<Output = Departure>) {
        let (sender, steps) = mpsc::channel(1);
        let (presence, is_present) = watch::channel(());
        let listen = async move {
            loop {
                match timeout(SILENCE_LIMIT, stream.message()).await {
                    Ok(Ok(Some(ImportStep { step: Some(Step::Alive(_)) | None }))) => {}
                    Ok(Ok(Some(ImportStep { step: Some(step) }))) => {
                        // The channel stays full only if the importer has sent steps that the
                        // orchestrator is not expecting.
                        if !matches!(timeout(SILENCE_LIMIT, sender.send(step)).await, Ok(Ok(()))) {
                            return Departure::GaveUp(out_of_turn());
                        }
                    }
                    Ok(Err(status)) => return Departure::GaveUp(status.into()),
                    Ok(Ok(None)) => {
                        return Departure::GaveUp(Error::unavailable("the importer gave up"));
                    }
                    Err(_) => return Departure::Lost,
                }
            }
        };
        let revoked = revocation(key.clone());
        let gone = async move {
            let _is_present = is_present;
            tokio::select! {
                departure = listen => departure,
                error = revoked => Departure::GaveUp(error),
            }
        };
        (Self { steps, events, presence, key }, gone)
    }

    pub fn check_key(&self) -> Result<()> {
        check_unrevoked(self.key.as_deref())
    }

    pub async fn next(&mut self) -> Result<Step> {
        self.steps.recv().await.ok_or_else(|| Departure::Lost.into())
    }

    pub fn is_gone(&self) -> bool {
        self.presence.is_closed()
    }

    pub async fn tell(&self, event: Event) {
        self.send(Ok(ImportEvent { event: Some(event) })).await;
    }

    /// A failure is ignored, since the future from `new` tells of it.
    async fn send(&self, event: Result<ImportEvent, Status>) {
        tokio::select! {
            biased;
            _ = self.events.send(event) => {}
            () = self.presence.closed() => {}
        }
    }

    /// Reports progress. The report is dropped if the importer is slow to read, so that it never
    /// delays the import.
    pub fn show(&self, stage: ImportStage, done: u64, total: u64) {
        let progress = ImportProgress { stage: stage.into(), done: done.min(total), total };
        let _ = self.events.try_send(Ok(ImportEvent { event: Some(Event::Progress(progress)) }));
    }

    pub async fn fail(&self, error: Error) {
        self.send(Err(error.into())).await;
    }

    pub async fn plan(&mut self, most_bytes: usize) -> Result<Vec<u8>> {
        self.tell(Event::SendPlan(Empty {})).await;
        let mut plan = Vec::new();
        while plan.len() <= most_bytes {
            match self.next().await? {
                Step::Plan(piece) => plan.extend_from_slice(&piece),
                Step::Finished(_) => return Ok(plan),
                _ => return Err(out_of_turn()),
            }
        }
        Err(Error::new(ErrorCode::TooLarge, "the plan would not fit in memory; raise --memory"))
    }

    /// Adds up to `rows` rows to `sample`.
    pub async fn sample(&mut self, rows: u64, dim: usize, sample: &mut RowSample) -> Result<()> {
        self.tell(Event::SampleRows(rows)).await;
        let end = sample.ids.len() + rows as usize;
        loop {
            let batch = match self.next().await? {
                Step::Sample(batch) => batch,
                Step::Finished(_) => return Ok(()),
                _ => return Err(out_of_turn()),
            };
            batch.verify()?;
            if batch.vectors.len() != batch.ids.len() * 4 * dim {
                return Err(Error::invalid(format!("send {dim} floats for each id")));
            }
            // The importer may send more rows than were asked for. The rest are ignored.
            let wanted = batch.ids.len().min(end - sample.ids.len());
            sample.ids.extend(&batch.ids[..wanted]);
            for vector in batch.vectors.chunks(4 * dim).take(wanted) {
                sample.vectors.extend(unpack_vector(vector)?);
            }
        }
    }
}

pub fn out_of_turn() -> Error {
    Error::invalid("the importer spoke out of turn; import.proto gives the order of the steps")
}
