//! The server's one port. A connection's first byte, inside TLS if there is any, says who it is for.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::api::Client;
use crate::inbox::Event;
use crate::peers::{PEER_PREFIX, Socket};
use crate::searcher::BATON_PREFIX;
use crate::transport::{Accepted, Trust};
use crate::{Handle, refusals};

const BACKLOG: u32 = 4096;
/// Connections that have yet to say anything. Clients open some ahead of need.
const MAX_SILENT: usize = 4096;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails when descriptors run out, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    let bind = async {
        let resolved =
            tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(BACKLOG)
    };
    bind.await.with_context(|| {
        format!("cannot listen on {address}; free it, or choose another with --listen")
    })
}

pub async fn accept_all(listener: TcpListener, handle: Handle, max_clients: u32) {
    let seats = Arc::new(Semaphore::new(max_clients as usize));
    let mut latest = VecDeque::<JoinHandle<()>>::new();
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let (handle, seats) = (handle.clone(), seats.clone());
                latest.push_back(tokio::spawn(async move {
                    if let Err(why) = hand_over(socket, &handle, seats).await {
                        refusals::report(Some(from), why);
                    }
                }));
                // The oldest makes room, so that silent strangers cannot keep peers out.
                if latest.len() > MAX_SILENT {
                    latest.pop_front().expect("there are many").abort();
                }
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn hand_over(socket: TcpStream, handle: &Handle, seats: Arc<Semaphore>) -> io::Result<()> {
    let accepted = timeout(SILENCE_TIMEOUT, handle.transport().accept(socket)).await;
    // A connection that never says anything is nobody's concern.
    let Some(Accepted { stream, trust, first_byte }) = accepted.unwrap_or(Ok(None))? else {
        return Ok(());
    };
    match first_byte {
        PEER_PREFIX | BATON_PREFIX if trust != Trust::Peer => {
            return Err(io::Error::other("it speaks as a server, without a server's certificate"));
        }
        PEER_PREFIX => handle.inbox().push(Event::Accepted(Socket::accepted(stream)?)),
        BATON_PREFIX => handle.searchers().accept_batons(stream),
        _ => {
            let full = |_| io::Error::other("--max-connections are open already");
            let seat = seats.try_acquire_owned().map_err(full)?;
            handle.searchers().accept_api(Client { stream, trust, seat });
        }
    }
    Ok(())
}
