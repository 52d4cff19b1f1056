//! Asking the servers for a backup.

use std::time::Duration;

use trellis_api::proto::backup_client::BackupClient;
use trellis_api::proto::backup_event::Event;
pub use trellis_api::proto::{BackedUp, BackupRequest};
use trellis_api::{Error, Result};

use crate::Client;

const PING_TIMEOUT: Duration = Duration::from_secs(60);

impl Client {
    /// Has the servers back a collection up, to the place that they were started with. `progress` is told
    /// how many points have been read. Dropping the call abandons the backup.
    pub async fn back_up(
        &self,
        request: BackupRequest,
        progress: impl Fn(u64),
    ) -> Result<BackedUp> {
        let server = self.routes.any_server(&[]).expect("a client knows at least one server");
        let mut stub = BackupClient::new(self.routes.dialer.channel(&server.url, PING_TIMEOUT)?);
        let mut events = stub.run(request).await?.into_inner();
        loop {
            match events.message().await?.and_then(|message| message.event) {
                Some(Event::Rows(rows)) => progress(rows),
                Some(Event::Done(done)) => return Ok(done),
                None => return Err(Error::unavailable("the server ended the backup early")),
            }
        }
    }
}
