//! Asking the servers for a backup.

use std::time::Duration;

use tokio::time::timeout;
use tonic::Streaming;
use trellis_api::proto::backup_client::BackupClient;
use trellis_api::proto::backup_event::Event;
pub use trellis_api::proto::{BackedUp, BackupRequest};
use trellis_api::proto::{BackupEvent, Deletes};
use trellis_api::{Error, ErrorCode, Result};
use trellis_types::PointKey;

use crate::Client;

const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a server may take to begin, beyond the request's patience.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// If this many fail, the fault is the place's.
const MAX_SERVERS_ASKED: usize = 3;
/// So many of the largest stored payloads are under gRPC's usual limit of 4 MiB.
const REMAINS_PER_CALL: usize = 15;

impl Client {
    /// Tells a restored collection of some of the deletes that its backup remembered. It may be repeated.
    pub async fn restore_deletes(
        &self,
        collection: &str,
        deletes: &[(PointKey, u64, Vec<u8>)],
    ) -> Result<()> {
        let server = self.routes.any_server(&[]);
        let url = server.map_or_else(|| self.routes.seed.1.clone(), |it| it.url.clone());
        let mut client = BackupClient::new(self.routes.dialer.channel(&url, PING_TIMEOUT)?);
        let (plain, with_remains): (Vec<_>, Vec<_>) =
            deletes.iter().partition(|it| it.2.is_empty());
        for deletes in plain.chunks(plain.len().max(1)).chain(with_remains.chunks(REMAINS_PER_CALL))
        {
            let keys = deletes.iter().flat_map(|(key, ..)| key.bits().to_le_bytes()).collect();
            let versions = deletes.iter().map(|&&(_, version, _)| version).collect();
            let remains = deletes.iter().map(|it| it.2.clone()).filter(|it| !it.is_empty());
            let (collection, remains) = (collection.to_owned(), remains.map(Into::into).collect());
            client.restore_deletes(Deletes { collection, keys, versions, remains }).await?;
        }
        Ok(())
    }

    /// Has the servers back a collection up, to the place that they were started with. `progress` is told
    /// how many points have been read. If the server that was asked fails or loses the place, another
    /// begins again. Dropping the call abandons the backup.
    pub async fn back_up(
        &self,
        request: BackupRequest,
        progress: impl Fn(u64),
    ) -> Result<BackedUp> {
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
            let error = match timeout(limit, begin).await.unwrap_or_else(silent) {
                Ok((event, events)) => match follow(event, events, &progress).await {
                    Err(error) if error.code == ErrorCode::DeadlineExceeded => error,
                    ended => return ended,
                },
                Err(error) if error.code.blames_request() => return Err(error),
                Err(error) => error,
            };
            let failure = first.get_or_insert(error);
            tried.push(id);
            let other = self.routes.any_server(&tried).filter(|_| tried.len() < MAX_SERVERS_ASKED);
            (id, url) = other.map(|it| (it.id, it.url.clone())).ok_or_else(|| failure.clone())?;
        }
    }
}

async fn follow(
    mut event: Event,
    mut events: Streaming<BackupEvent>,
    progress: impl Fn(u64),
) -> Result<BackedUp> {
    loop {
        match event {
            Event::Rows(rows) => progress(rows),
            Event::Done(done) => return Ok(done),
        }
        event = next(&mut events).await?;
    }
}

/// A server that leaves no word is treated as one that says that it has timed out.
async fn next(events: &mut Streaming<BackupEvent>) -> Result<Event> {
    let message = events.message().await.map_err(|status| {
        Error::sent_by_server(&status).unwrap_or(Error::timed_out(Error::from(status).message))
    })?;
    let event = message.and_then(|message| message.event);
    event.ok_or_else(|| Error::timed_out("the server ended the backup early"))
}
