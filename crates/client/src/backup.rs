//! Asking the servers for a backup.

use std::time::Duration;

use tokio::time::timeout;
use tonic::Streaming;
use trellis_api::limits::MAX_QUERY_BYTES;
use trellis_api::proto::backup_client::BackupClient;
use trellis_api::proto::backup_event::Event;
pub use trellis_api::proto::{BackedUp, BackupRequest};
use trellis_api::proto::{BackupEvent, Deletes};
use trellis_api::{Error, ErrorCode, Result};
use trellis_types::PointKey;
use trellis_types::payload::MAX_STORED_BYTES;

use crate::Client;

const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a server may take to begin, beyond the request's patience.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// If this many fail, the fault is the place's.
const MAX_SERVERS_ASKED: usize = 3;
/// What a delete takes in a request, beside its remains.
const DELETE_BYTES: usize = 32;
/// This leaves room for the collection's name.
const BYTES_PER_CALL: usize = MAX_QUERY_BYTES - (4 << 10);
const _: () = assert!(DELETE_BYTES + MAX_STORED_BYTES <= BYTES_PER_CALL);

/// An id, its delete's version, and the remains.
type Delete = (PointKey, u64, Vec<u8>);

impl Client {
    /// Tells a restored collection of some of the deletes that its backup remembered. It may be repeated.
    pub async fn restore_deletes(&self, collection: &str, deletes: &[Delete]) -> Result<()> {
        let server = self.routes.any_server(&[]);
        let url = server.map_or_else(|| self.routes.seed.1.clone(), |it| it.url.clone());
        let mut client = BackupClient::new(self.routes.dialer.channel(&url, PING_TIMEOUT)?);
        let (plain, with_remains): (Vec<_>, Vec<_>) =
            deletes.iter().partition(|it| it.2.is_empty());
        for deletes in calls(&plain).chain(calls(&with_remains)) {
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

/// Cuts deletes into runs that each fit a request.
fn calls<'a>(mut rest: &'a [&'a Delete]) -> impl Iterator<Item = &'a [&'a Delete]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fits = |(.., remains): &&&Delete| {
            bytes += DELETE_BYTES + remains.len();
            bytes <= BYTES_PER_CALL
        };
        rest.split_off(..rest.iter().take_while(fits).count().max(1))
    })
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
