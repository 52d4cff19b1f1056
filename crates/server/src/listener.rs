//! The server's one port. A connection's first byte says who it is for.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;

use crate::inbox::{Event, Inbox};
use crate::peers::PEER_PREFIX;
use crate::searcher::{BATON_PREFIX, Searchers};

const BACKLOG: u32 = 4096;
/// Connections that have yet to say anything. Clients open some ahead of need.
const MAX_SILENT: usize = 4096;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails when descriptors run out, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    let bind = async {
        let resolved =
            tokio::net::lookup_host(address).await?.next().ok_or(std::io::ErrorKind::NotFound)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(BACKLOG)
    };
    bind.await.with_context(|| {
        format!("cannot listen on {address}; free it, or choose another with --listen")
    })
}

pub async fn accept_all(listener: TcpListener, inbox: Inbox, searchers: Searchers) {
    let permits = Arc::new(Semaphore::new(MAX_SILENT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                let (inbox, searchers) = (inbox.clone(), searchers.clone());
                tokio::spawn(async move {
                    // A connection that fails before its first byte is nobody's concern.
                    let _ = hand_over(stream, &inbox, &searchers).await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn hand_over(stream: TcpStream, inbox: &Inbox, searchers: &Searchers) -> std::io::Result<()> {
    let mut first = [0];
    let len = tokio::time::timeout(SILENCE_TIMEOUT, stream.peek(&mut first)).await??;
    stream.set_nodelay(true)?;
    match first[..len] {
        [] => {}
        [PEER_PREFIX] => inbox.push(Event::Accepted(stream.into_std()?)),
        [BATON_PREFIX] => searchers.accept_batons(stream.into_std()?),
        _ => searchers.accept_api(stream.into_std()?),
    }
    Ok(())
}
