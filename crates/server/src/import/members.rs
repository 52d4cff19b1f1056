//! Chooses the servers that take part in an import. One that is left out gets none of the collection
//! until the cluster is balanced again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use trellis_api::{Error, Result};
use trellis_cluster::{Metadata, REPLICAS};
use trellis_types::{CollectionId, ServerId};

use super::commands::{ImportCommand, ImportConnection};
use crate::Handle;

const LATECOMER_TIMEOUT: Duration = Duration::from_secs(3);
const LATECOMER_POLL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Chosen {
    pub metadata: Arc<Metadata>,
    /// The servers that are up, not draining, have room on their disks, and can all reach each other.
    pub able: Vec<ServerId>,
    /// If those are one too few, the server that is to fetch each partition's last replica when it can.
    pub absent: Option<ServerId>,
}

/// Fails if the able servers are too few to be a majority of each partition's replicas.
pub async fn choose(handle: &Handle, import: CollectionId) -> Result<Chosen> {
    let (registered, asked) = (handle.metadata()?.servers.len(), Instant::now());
    while handle.view().loads.len() < registered && asked.elapsed() < LATECOMER_TIMEOUT {
        sleep(LATECOMER_POLL).await;
    }
    let (status, view) = (handle.status().await?, handle.view());
    let has_room =
        |id: &ServerId| status.servers.iter().any(|server| server.id == *id && !server.disk_full);
    let metadata = status.metadata.clone();
    let up = metadata.staying_servers().filter(|id| view.loads.contains_key(id));
    let mut members = Vec::from_iter(up.filter(has_room));

    let (asked, probe) = (members.clone(), ImportCommand::Probe(members.clone()));
    let answers =
        join_all(asked.iter().map(|&to| call(handle, import, to, &probe, 2 * PROBE_TIMEOUT))).await;
    let mut broken = Vec::new();
    for (from, reached) in asked.iter().zip(answers) {
        members.retain(|id| id != from || reached.is_some());
        let missed =
            asked.iter().zip(reached.unwrap_or_default()).filter(|&(_, reached)| reached == 0);
        broken.extend(missed.map(|(to, _)| [*from, *to]));
    }
    loop {
        broken.retain(|ends| ends.iter().all(|end| members.contains(end)));
        let links = |id: &&ServerId| broken.iter().filter(|ends| ends.contains(id)).count();
        let Some(worst) = broken.as_flattened().iter().max_by_key(links) else { break };
        members.retain(|id| id != worst);
    }

    let others = metadata.staying_servers().filter(|id| !members.contains(id) && has_room(id));
    let absent = others
        .max_by_key(|&id| metadata.spread(&[&members[..], &[id]].concat()))
        .filter(|_| members.len() < REPLICAS && metadata.servers.len() >= REPLICAS);
    let needed = metadata.servers.len().min(REPLICAS) - usize::from(absent.is_some());
    let able = members.len();
    if able < needed {
        return Err(Error::unavailable(format!(
            "an import needs {needed} servers up, not {able}; they must reach each other, and have room on their disks"
        )));
    }
    Ok(Chosen { metadata, able: members, absent })
}

/// The answer to [`ImportCommand::Probe`].
pub async fn probe(handle: &Handle, import: CollectionId, servers: &[ServerId]) -> Vec<u8> {
    let registered = handle.metadata().map_or(0, |metadata| metadata.servers.len());
    let nothing = ImportCommand::Probe(Vec::new());
    let answers = join_all(
        servers
            .iter()
            .take(registered)
            .map(|&to| call(handle, import, to, &nothing, PROBE_TIMEOUT)),
    )
    .await;
    answers.iter().map(|answer| answer.is_some().into()).collect()
}

async fn call(
    handle: &Handle,
    import: CollectionId,
    server: ServerId,
    command: &ImportCommand,
    patience: Duration,
) -> Option<Bytes> {
    let url = handle.transport.url(&handle.metadata().ok()?.servers.get(&server)?.endpoint);
    let connection = ImportConnection::new(handle, import, server, &url).ok()?;
    timeout(patience, connection.call(command, Bytes::new())).await.ok()?.ok()
}
