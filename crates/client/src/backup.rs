//! Asking the servers for a backup.

use std::time::Duration;

use tokio::time::timeout;
use tonic::Streaming;
use trellis_api::proto::BackupEvent;
use trellis_api::proto::backup_client::BackupClient;
use trellis_api::proto::backup_event::Event;
pub use trellis_api::proto::{BackedUp, BackupRequest};
use trellis_api::{Error, Result};

use crate::Client;

const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a server may take to begin, beyond the request's patience.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// If this many cannot begin, the fault is the place's.
const MAX_SERVERS_ASKED: usize = 3;

impl Client {
    /// Has the servers back a collection up, to the place that they were started with. `progress` is told
    /// how many points have been read. Dropping the call abandons the backup.
    pub async fn back_up(
        &self,
        request: BackupRequest,
        progress: impl Fn(u64),
    ) -> Result<BackedUp> {
        let (mut event, mut events) = self.begin_backup(&request).await?;
        loop {
            match event {
                Event::Rows(rows) => progress(rows),
                Event::Done(done) => return Ok(done),
            }
            event = next(&mut events).await?;
        }
    }

    /// Goes round a server that cannot reach the place.
    async fn begin_backup(
        &self,
        request: &BackupRequest,
    ) -> Result<(Event, Streaming<BackupEvent>)> {
        let limit = BEGIN_TIMEOUT + Duration::from_secs(request.patience_s.into());
        let ((mut id, mut url), mut tried, mut first) =
            (self.routes.seed.clone(), Vec::new(), None);
        loop {
            let begin = async {
                let channel = self.routes.dialer.channel(&url, PING_TIMEOUT)?;
                let mut events =
                    BackupClient::new(channel).run(request.clone()).await?.into_inner();
                Ok((next(&mut events).await?, events))
            };
            let silent = |_| Err(Error::unavailable("the server did not begin the backup"));
            let failure = match timeout(limit, begin).await.unwrap_or_else(silent) {
                Err(error) if !error.code.blames_request() => first.get_or_insert(error),
                begun => return begun,
            };
            tried.push(id);
            let other = self.routes.any_server(&tried).filter(|_| tried.len() < MAX_SERVERS_ASKED);
            (id, url) = other.map(|it| (it.id, it.url.clone())).ok_or_else(|| failure.clone())?;
        }
    }
}

async fn next(events: &mut Streaming<BackupEvent>) -> Result<Event> {
    let event = events.message().await?.and_then(|message| message.event);
    event.ok_or_else(|| Error::unavailable("the server ended the backup early"))
}
