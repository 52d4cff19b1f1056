//! The calls that servers' recall monitors make of each other. None is made before format 9.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tonic::{Request, Response};
use trellis_api::proto::RecallMessage;
use trellis_api::proto::recall_client::RecallClient;
use trellis_api::proto::recall_server::{Recall, RecallServer};
use trellis_api::{Error, Result};
use trellis_search::recall::{Evidence, SearchKind};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{CollectionId, ServerId};

use super::keeper::Findings;
use super::truth::{ScanRequest, Scanned};
use super::{trials, truth};
use crate::Handle;
use crate::gateway::GrpcResult;

/// How long a call may take that does no work.
pub const BRIEF: Duration = Duration::from_secs(3);
/// How often a server that has yet to answer is checked for being down.
const CHECK_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub enum RecallCall {
    /// Answered with [`RecallReply::Scanned`].
    Scan(ScanRequest),
    Learn(Findings),
    /// Answered with [`RecallReply::Evidence`].
    Fetch,
    /// Try so many stored rows for each kind, at full speed, for at most so long.
    Earn(Vec<(SearchKind, usize)>, Duration),
    /// Save the evidence now.
    Save,
}

#[derive(Serialize, Deserialize)]
pub enum RecallReply {
    Done,
    Scanned(Scanned),
    Evidence(Arc<Evidence>),
}

#[derive(Serialize, Deserialize)]
struct Addressed {
    cluster: u64,
    collection: CollectionId,
    call: RecallCall,
}

impl Format for Addressed {
    const NAME: &'static str = "recall request";
    const READ_FROM: FormatVersion = FormatVersion::EVIDENCE;
}

impl Format for RecallReply {
    const NAME: &'static str = "recall reply";
    const READ_FROM: FormatVersion = FormatVersion::EVIDENCE;
}

/// Makes a call of any server, this one included. It fails once that server is down, or `patience` has run out.
pub async fn call(
    handle: &Arc<Handle>,
    (server, collection): (ServerId, CollectionId),
    call: RecallCall,
    patience: Duration,
) -> Result<RecallReply> {
    let (api_view, silent) = (handle.api_view()?, || Error::unavailable("the server is silent"));
    if server == api_view.server {
        let answer = answer(handle.clone(), collection, call);
        return timeout(patience, answer).await.map_err(|_| silent())?;
    }
    let url = handle.transport.url(api_view.endpoint_of(server).ok_or_else(silent)?);
    let channel = handle.recall.peers.channel(&handle.transport, &url).ok_or_else(silent)?;
    let request = seal(&Addressed { cluster: api_view.metadata.cluster.0, collection, call });
    let reply = async { open(&RecallClient::new(channel).call(request).await?.into_inner()) };
    let gone_down = async {
        while handle.view().loads.contains_key(&server) {
            sleep(CHECK_PERIOD).await;
        }
    };
    let reply = tokio::select! {
        reply = reply => reply,
        _ = timeout(patience, gone_down) => Err(silent()),
    };
    reply.inspect_err(|_| handle.recall.peers.forget(&url))
}

/// Makes a call of each of these servers, and waits for all that answer.
pub async fn call_each(
    handle: &Arc<Handle>,
    (servers, collection): (Vec<ServerId>, CollectionId),
    what: RecallCall,
    patience: Duration,
) -> Vec<RecallReply> {
    let one = |server| call(handle, (server, collection), what.clone(), patience);
    futures::future::join_all(servers.into_iter().map(one)).await.into_iter().flatten().collect()
}

/// It is boxed because an answer may make calls in turn.
fn answer(
    handle: Arc<Handle>,
    id: CollectionId,
    call: RecallCall,
) -> futures::future::BoxFuture<'static, Result<RecallReply>> {
    Box::pin(async move {
        let keeper = &handle.recall.keeper;
        match call {
            RecallCall::Scan(request) => {
                return truth::serve(&handle, id, request).await.map(RecallReply::Scanned);
            }
            RecallCall::Fetch => return Ok(RecallReply::Evidence(keeper.evidence(id))),
            RecallCall::Learn(findings) => findings.learn(&handle, id)?,
            RecallCall::Earn(share, patience) => trials::earn(&handle, id, &share, patience).await,
            RecallCall::Save => keeper.save(&handle.disk).await,
        }
        Ok(RecallReply::Done)
    })
}

/// The gRPC service.
pub fn service(handle: Arc<Handle>) -> RecallServer<RecallCalls> {
    RecallServer::new(RecallCalls(handle))
}

pub struct RecallCalls(Arc<Handle>);

#[tonic::async_trait]
impl Recall for RecallCalls {
    async fn call(&self, request: Request<RecallMessage>) -> GrpcResult<RecallMessage> {
        let handle = self.0.clone();
        let reply = self.0.recall.run(async move {
            let Addressed { cluster, collection, call } = open(request.get_ref())?;
            if handle.identity().is_none_or(|(own, _)| own != cluster) {
                return Err(Error::unavailable("this server is not of that cluster"));
            }
            Ok(seal(&answer(handle, collection, call).await?))
        });
        Ok(Response::new(reply.await?))
    }
}

fn seal(value: &impl Format) -> RecallMessage {
    let body = format::encode(value);
    RecallMessage { checksum: crc32fast::hash(&body), body: body.into() }
}

fn open<T: Format>(message: &RecallMessage) -> Result<T> {
    if crc32fast::hash(&message.body) != message.checksum {
        return Err(Error::unavailable("the message was damaged on its way"));
    }
    format::decode(&message.body).map_err(|error| Error::invalid(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Addressed>();
        trellis_golden::check::<RecallReply>();
    }
}
