//! `trellis end-wait` and `trellis revive`: an operator's word that servers or disks are gone for good.
//!
//! A server that waits may have no majority, so the word goes straight to each server that needs it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use trellis_client::{Access, Client, ClusterStatus, Error, ServerStatus};

use crate::output::print;

const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct EndWait {
    #[command(flatten)]
    access: Access,
    /// The id of the server that waits, as `trellis status` shows it
    server: u32,
    /// The servers that are gone for good. If the waiting server's disk is old, saved writes may be lost
    #[arg(long, required = true, value_name = "SERVER", value_delimiter = ',')]
    without: Vec<u32>,
}

#[derive(clap::Args)]
pub struct Revive {
    #[command(flatten)]
    access: Access,
    /// Servers that are gone for good, and are not to be waited for
    #[arg(long, value_name = "SERVER", value_delimiter = ',')]
    without: Vec<u32>,
    /// How long to wait until every server has the order, and every partition a leader. The revival goes on either way
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait_s: u64,
}

pub async fn end_wait(EndWait { access, server, without }: EndWait) -> Result<()> {
    ensure!(!without.contains(&server), "server {server} cannot do without itself");
    let named = Client::pinned(&access).await?;
    let status = named.cluster().await?;
    let waiter = status.servers.iter().find(|listed| listed.id == server);
    let waiter = waiter.with_context(|| format!("there is no server {server}"))?;
    let call = async |client: &Client| client.end_wait(server, &without).await;
    let report = call_at(&named, &access, &status, waiter, call).await?;
    print(&match &report.awaited[..] {
        [] => format!("Server {server} waits for no witness."),
        awaited => format!("Server {server} still waits for some of the servers {awaited:?}."),
    })
}

pub async fn revive(Revive { access, without, wait_s }: Revive) -> Result<()> {
    let named = Client::pinned(&access).await?;
    let (deadline, mut told) = (Instant::now() + Duration::from_secs(wait_s), BTreeSet::new());
    told.extend(without.iter().copied());
    loop {
        let mut status = named.cluster().await?;
        let untold = Vec::from_iter(status.servers.iter().filter(|it| !told.contains(&it.id)));
        if untold.is_empty() && is_led(&status) {
            break;
        }
        // A server that is still starting is tried again.
        let mut failures = Vec::new();
        for server in untold {
            let call = async |client: &Client| client.revive(server.id, &without).await;
            match call_at(&named, &access, &status, server, call).await {
                Ok(_) => _ = told.insert(server.id),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        if Instant::now() >= deadline {
            status.warnings.extend(failures);
            bail!(
                "the revival has not finished. The servers keep trying for ten minutes, and log \
                 why they are `not reviving the group`. Start any that is down, or name it with \
                 --without, and repeat this command.\n{}",
                status.warnings.join("\n")
            );
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
    print("Every partition has a leader. Now run `trellis check` on each collection.")
}

fn is_led(status: &ClusterStatus) -> bool {
    status.metadata_has_leader && status.partitions.iter().all(|one| one.leader.is_some())
}

/// Makes a call that only `server` takes. The `named` one is tried first, since it may be that server behind a
/// forwarded port.
async fn call_at<T>(
    named: &Client,
    access: &Access,
    status: &ClusterStatus,
    server: &ServerStatus,
    call: impl AsyncFn(&Client) -> Result<T, Error>,
) -> Result<T> {
    let outcome = match call(named).await {
        Err(_) if !access.behind_proxy => {
            let cluster = Some(status.cluster.clone());
            let own = Access { url: server.url.clone(), cluster, ..access.clone() };
            async { call(&Client::pinned(own).await?).await }.await
        }
        outcome => outcome,
    };
    outcome
        .with_context(|| format!("server {} ({}) has not taken the order", server.id, server.url))
}
