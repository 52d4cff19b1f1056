//! The streaming call that stays open for the whole of an import. The server aborts the import if
//! the call ends early.

use std::time::Duration;

use futures::stream;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Status, Streaming};
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{Empty, ImportEvent, ImportStart, ImportStep};
use trellis_api::{Error, Result};

use super::{ImportStub, out_of_turn};

const ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(15);

pub struct ImportSession {
    /// A stub for the server that orchestrates the import.
    pub stub: ImportStub,
    steps: mpsc::Sender<Step>,
    events: Streaming<ImportEvent>,
}

impl ImportSession {
    pub async fn open(mut stub: ImportStub, start: ImportStart) -> Result<Self> {
        let (steps, queued) = mpsc::channel(2);
        steps.try_send(Step::Start(start)).expect("the queue is empty");
        let outgoing = stream::unfold(queued, |mut queued| async move {
            let step = timeout(ALIVE_INTERVAL, queued.recv()).await;
            let step = step.unwrap_or(Some(Step::Alive(Empty {})))?;
            Some((ImportStep { step: Some(step) }, queued))
        });
        let events = stub.run(outgoing).await?.into_inner();
        Ok(Self { stub, steps, events })
    }

    /// Sends a step for which the server is waiting. Any event that arrives meanwhile is therefore
    /// an error.
    pub async fn send(&mut self, step: Step) -> Result<()> {
        let steps = self.steps.clone();
        tokio::select! {
            biased;
            Ok(()) = steps.send(step) => Ok(()),
            event = self.next() => Err(event.err().unwrap_or_else(out_of_turn)),
        }
    }

    pub async fn next(&mut self) -> Result<Event> {
        self.next_or(Error::from).await
    }

    /// Like [`Self::next`], with the caller's own reading of a failure.
    pub async fn next_or(&mut self, failed: impl FnOnce(Status) -> Error) -> Result<Event> {
        let ended = || Error::unavailable("the server ended the import early; run it again");
        self.events
            .message()
            .await
            .map_err(failed)?
            .ok_or_else(ended)?
            .event
            .ok_or_else(out_of_turn)
    }

    /// Ends the client's half of the call, and waits for the server to end its own. By then the
    /// name of a failed import is free again.
    pub async fn close(mut self) {
        drop(self.steps);
        let drained = async { while let Ok(Some(_)) = self.events.message().await {} };
        let _ = timeout(CLOSE_TIMEOUT, drained).await;
    }
}
