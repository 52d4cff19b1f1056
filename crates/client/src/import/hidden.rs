//! The end of a staged import: the collection takes its importer's writes, and no other client sees it.

use trellis_api::proto::Empty;
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::{Error, Result};

use super::session::ImportSession;
use super::{ImportSummary, out_of_turn};
use crate::call::Failure;

/// What the importer has still to write once its collection is staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lacks {
    Nothing,
    /// The rows are imported in bulk, and the versions of deleted ids follow.
    Deletes,
    /// The collection begins empty, and the rows follow as upserts.
    Points,
}

pub enum Staged {
    Hidden(HiddenCollection),
    /// It lacked nothing, and had several senders or a server from before staging.
    Published(ImportSummary),
}

/// A collection whose name is only reserved. Dropping this deletes it.
pub struct HiddenCollection {
    pub id: u32,
    /// What writes must call the collection.
    pub reference: String,
    session: Box<ImportSession>,
}

impl HiddenCollection {
    pub(super) fn new(name: &str, id: u32, session: ImportSession) -> Self {
        Self { id, reference: format!("{name}@{id}"), session: session.into() }
    }

    /// Resolves if the server ends the import, or is lost.
    pub async fn lost(&mut self) -> Error {
        self.session.next().await.err().unwrap_or_else(out_of_turn)
    }

    /// Gives the collection its name. No upsert to it may have ended as unknown, since that could later
    /// undo a client's write. After `DeadlineExceeded` or `Internal`, it may have been published.
    pub async fn publish(mut self) -> Result<ImportSummary> {
        self.session.send(Step::Finished(Empty {})).await?;
        let event = self.session.next_or(|status| Failure::from(status).of_change()).await;
        self.session.close().await;
        let Event::Imported(summary) = event? else { return Err(out_of_turn()) };
        Ok(summary)
    }

    /// Deletes the collection, and waits a while for its name to be free.
    pub async fn abandon(self) {
        self.session.close().await
    }
}
