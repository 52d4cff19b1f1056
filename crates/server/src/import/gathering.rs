//! Brings the senders of one import together. Whichever comes first reserves the name, and its
//! server orchestrates. Other servers send their callers there.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tonic::Streaming;
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{ImportStart, ImportStep};
use trellis_api::{CollectionSettings, Error, ErrorCode, ExportRuns, Result, validate_name};
use trellis_cluster::Settings;
use trellis_security::Key;

use super::importer::{Departure, Events, Importer, out_of_turn};
use super::orchestrator::orchestrate;
use super::senders::Senders;
use crate::Handle;
use crate::handle::SPREAD_TIMEOUT;

const MAX_SENDERS: u32 = 1000;
const METADATA_POLL: Duration = Duration::from_millis(100);

/// The imports that this server orchestrates, by their collections' names.
#[derive(Clone, Default)]
pub struct Gatherings(Arc<Mutex<BTreeMap<String, Arc<Gathering>>>>);

struct Gathering {
    settings: Settings,
    senders: u32,
    arrived: Mutex<BTreeMap<u32, ImportStart>>,
    /// The senders that have fallen silent, and whose places others may take.
    lost: Mutex<BTreeSet<u32>>,
    exports: Mutex<ExportRuns>,
    arrivals: mpsc::Sender<(ImportStart, Importer)>,
    /// Why a sender has gone, which ends the import.
    departures: mpsc::Sender<Error>,
}

enum Venue {
    Here(Arc<Gathering>, ImportStart),
    Elsewhere(String),
}

impl Gatherings {
    /// Serves one sender's call.
    pub async fn attend(
        self,
        handle: Arc<Handle>,
        steps: Streaming<ImportStep>,
        events: Events,
        key: Option<Arc<Key>>,
    ) {
        let (mut importer, gone) = Importer::new(steps, events, key.clone());
        let mut gone = pin!(gone);
        let venue = tokio::select! {
            venue = self.venue(&handle, &mut importer, key.as_deref()) => venue,
            departure = &mut gone => Err(departure.into()),
        };
        match venue {
            Ok(Venue::Here(gathering, start)) => {
                let sender = start.sender;
                let _ = gathering.arrivals.try_send((start, importer));
                let departure = gone.await;
                if matches!(departure, Departure::Lost) && gathering.outlives(sender) {
                    return tracing::warn!(sender = sender + 1, "an import has lost a sender");
                }
                let mut error = Error::from(departure);
                if gathering.senders > 1 {
                    error.message.insert_str(0, &format!("sender {} is gone: ", sender + 1));
                }
                let _ = gathering.departures.try_send(error);
            }
            Ok(Venue::Elsewhere(url)) => importer.tell(Event::Elsewhere(url)).await,
            Err(error) => importer.fail(error).await,
        }
    }

    async fn venue(
        &self,
        handle: &Arc<Handle>,
        importer: &mut Importer,
        key: Option<&Key>,
    ) -> Result<Venue> {
        let Step::Start(mut start) = importer.next().await? else { return Err(out_of_turn()) };
        crate::gateway::access::check_key(key, &start.collection)?;
        let (settings, senders) = (settings_of(&mut start)?, start.senders.max(1));
        if start.sender >= senders || senders > MAX_SENDERS {
            let message = format!("use at most {MAX_SENDERS} senders, and be one of them");
            return Err(Error::invalid(message));
        }
        if start.staged && senders > 1 || start.by_upserts && !start.staged {
            return Err(Error::invalid(
                "a staged import has one sender, and only it can be by upserts",
            ));
        }
        let mut exports = ExportRuns::default();
        exports.add_sender(&start.exports)?;
        let began = Instant::now();
        loop {
            if senders > 1 {
                let gathering = self.0.lock().get(&settings.name).cloned();
                if let Some(gathering) = gathering.filter(|it| !it.arrivals.is_closed()) {
                    gathering.admit(&settings, &start)?;
                    return Ok(Venue::Here(gathering, start));
                } else if let Some(url) = other_orchestrator(handle, &settings.name) {
                    return Ok(Venue::Elsewhere(url));
                }
            }
            // Another sender's reservation may not have reached this server's metadata yet.
            let may_wait = senders > 1 && began.elapsed() < SPREAD_TIMEOUT;
            let reservation = match handle.reserve(settings.clone(), start.by_upserts).await {
                Err(error) if error.code == ErrorCode::AlreadyExists && may_wait => {
                    sleep(METADATA_POLL).await;
                    continue;
                }
                reserved => reserved?,
            };
            let (arrivals, arriving) = mpsc::channel(senders as usize);
            let ((departures, departing), name) = (mpsc::channel(1), settings.name.clone());
            let all = Senders::new(senders, arriving);
            tokio::spawn(orchestrate(
                handle.clone(),
                settings.clone(),
                reservation,
                all,
                departing,
            ));
            let arrived = Mutex::new([(start.sender, start.clone())].into());
            let (lost, exports) = (Mutex::default(), Mutex::new(exports));
            let gathering = Arc::new(Gathering {
                settings,
                senders,
                arrived,
                lost,
                exports,
                arrivals,
                departures,
            });
            let mut gatherings = self.0.lock();
            gatherings.retain(|_, gathering| !gathering.arrivals.is_closed());
            gatherings.insert(name, gathering.clone());
            return Ok(Venue::Here(gathering, start));
        }
    }
}

impl Gathering {
    /// Notes that a sender is lost. Returns whether another is left, for whom the import goes on.
    fn outlives(&self, sender: u32) -> bool {
        let (arrived, mut lost) = (self.arrived.lock(), self.lost.lock());
        lost.insert(sender);
        lost.len() < arrived.len()
    }

    fn admit(&self, settings: &Settings, start: &ImportStart) -> Result<()> {
        let mut arrived = self.arrived.lock();
        let reason = if start.senders != self.senders {
            format!("whose number of senders is {}", self.senders)
        } else if *settings != self.settings {
            "with other settings; give every sender the same".to_owned()
        } else if let Some(earlier) = arrived.get(&start.sender) {
            let is_same = (earlier.rows, &earlier.exports) == (start.rows, &start.exports);
            if is_same && self.lost.lock().remove(&start.sender) {
                return Ok(());
            }
            let how = if is_same { "" } else { ", with other rows" };
            format!("which has its sender {} already{how}", start.sender + 1)
        } else if let Err(error) = self.exports.lock().add_sender(&start.exports) {
            // Either side may have the stale part, so none is left waiting.
            let _ = self.departures.try_send(error.clone());
            return Err(error);
        } else {
            arrived.insert(start.sender, start.clone());
            return Ok(());
        };
        Err(Error::new(ErrorCode::AlreadyExists, format!("an import has that name, {reason}")))
    }
}

fn settings_of(start: &mut ImportStart) -> Result<Settings> {
    validate_name(&start.collection)?;
    let given = CollectionSettings::try_from(start.settings.take().unwrap_or_default())?;
    given.validate()?;
    if !given.is_plain() && !start.by_upserts {
        return Err(Error::invalid(
            "a collection with named or optional vectors is filled by upserts",
        ));
    }
    let (name, target_recall) = (start.collection.clone(), given.target_recall);
    Ok(Settings { name, schema: given.schema(), target_recall, point_schema: given.point_schema() })
}

fn other_orchestrator(handle: &Handle, name: &str) -> Option<String> {
    let metadata = handle.metadata().ok()?;
    let mut named = metadata.collections.values().filter(|collection| collection.name == name);
    let server = named.find_map(|collection| collection.importer)?.server;
    let endpoint = &metadata.servers.get(&server)?.endpoint;
    (server != handle.id().ok()?).then(|| handle.transport.url(endpoint))
}
