//! The commands that the servers of an import send each other, and the connections that carry them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tonic::transport::Channel;
use trellis_api::proto::BuildMessage;
use trellis_api::proto::import_client::ImportClient;
use trellis_api::{Error, Result};
use trellis_import::{Errand, Payload, Sealed, Wanted};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{CollectionId, ServerId};

use crate::Handle;

/// Leaves ample room for a batch of rows, or for the sizes of all cells.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How often to send an HTTP/2 ping. A stage has no time-out, so only unanswered pings reveal that
/// a server is frozen or gone.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(30);
const WINDOW_BYTES: u32 = 4 << 20;

#[derive(Serialize, Deserialize)]
pub enum ImportCommand {
    /// Begins a round. In any but the first, the worker carries on from its last.
    Begin(ImportSpec),
    /// A task of this round.
    Work(u32, BuildTask),
    /// Answered with a [`WorkDone`]. A server that has all of its replicas first preloads some of their
    /// records, which counts as work.
    Report,
    /// Answered with a byte for each of these servers, which is 1 if it could be reached.
    Probe(Vec<ServerId>),
}

impl Format for ImportCommand {
    const NAME: &'static str = "import request";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

/// What a worker needs beyond the collection's layout, which comes with the metadata.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ImportSpec {
    pub round: u32,
    /// Each partition's servers, with its builder first.
    pub placement: Vec<Vec<ServerId>>,
    /// For each partition, whether its builder got all of its rows in an earlier round.
    pub is_filled: Vec<bool>,
    /// The servers that take part, and their URLs.
    pub servers: Vec<(ServerId, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum BuildTask {
    /// Answered with a [`trellis_import::Sealed`].
    Seal,
    /// Choose the edges, given what all builders have sealed.
    Link(Sealed),
    /// Assemble each partition, and hand it to its replicas.
    Write,
    /// Delivers records from another builder. They are in the message's body.
    Accept { payload: Payload, runs: Vec<(u32, u32)> },
    /// Answered with the raw bytes of the codes.
    Codes(Vec<Wanted>),
    /// From format 9 on.
    Errand(Errand),
}

/// How much of an import's work a server has done so far.
#[derive(Serialize, Deserialize)]
pub struct WorkDone(pub u64);

impl Format for WorkDone {
    const NAME: &'static str = "import progress reply";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

/// A connection to one server, for one import.
#[derive(Clone)]
pub struct ImportConnection {
    pub server: ServerId,
    pub collection: CollectionId,
    stub: ImportClient<Channel>,
}

impl ImportConnection {
    /// The connection is made when it is first used, on the runtime that is current now.
    pub fn new(
        handle: &Handle,
        collection: CollectionId,
        server: ServerId,
        url: &str,
    ) -> Result<Self> {
        let endpoint = handle.transport.grpc(url);
        let channel = endpoint
            .map_err(|_| Error::invalid(format!("server {server} has the bad URL `{url}`")))?
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(256 << 10)
            .connect_lazy();
        // Replies get no size limit, because one may hold all the codes of a huge cell.
        let stub = ImportClient::new(channel).max_decoding_message_size(usize::MAX);
        Ok(Self { server, collection, stub })
    }

    /// Sends a command, and returns the body of the reply. It never retries, because most commands
    /// are not idempotent.
    pub async fn call(&self, command: &ImportCommand, body: Bytes) -> Result<Bytes> {
        let header = format::encode(command).into();
        let message = BuildMessage::new(self.collection.0, header, body);
        let reply = self.stub.clone().build(message).await?.into_inner();
        reply.verify()?;
        Ok(reply.body)
    }
}

pub fn decode<T: Format>(bytes: &[u8]) -> Result<T> {
    format::decode(bytes).map_err(|error| Error::invalid(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<ImportCommand>();
        trellis_golden::check::<WorkDone>();
        trellis_golden::check::<trellis_import::Sealed>();
    }
}
