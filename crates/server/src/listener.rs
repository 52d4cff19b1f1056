//! The server's one port. A connection's first byte, inside TLS if there is any, says whether it is
//! for the API, for the control thread or for batons.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::api::ApiClient;
use crate::connections::{ConnectionPermit, Connections, Stage};
use crate::inbox::InboxEvent;
use crate::peers::{PEER_PREFIX, Socket};
use crate::searcher::BATON_PREFIX;
use crate::transport::{Accepted, Trust};
use crate::{Handle, refusals};

const BACKLOG: u32 = 4096;
/// The pause after `accept` fails. The usual cause is running out of descriptors, so an immediate
/// retry would fail too.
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

pub async fn accept_all(listener: TcpListener, handle: Arc<Handle>, connections: Arc<Connections>) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let (handle, permit) = (handle.clone(), connections.permit(from).await);
                tokio::spawn(async move {
                    if let Err(why) = hand_over(socket, &handle, permit).await {
                        refusals::report(Some(from), why);
                    }
                });
                // Yield, so that a flood of new connections cannot starve the tasks of those
                // already accepted.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                refusals::report(None, error);
                connections.free_a_descriptor();
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn hand_over(socket: TcpStream, handle: &Handle, permit: ConnectionPermit) -> io::Result<()> {
    let accepted = permit.connection.unless_closed(handle.transport.accept(socket, &permit)).await;
    let Some(Accepted { stream, trust, first_byte }) = accepted.unwrap_or(Ok(None))? else {
        return Ok(());
    };
    if trust == Trust::Peer {
        permit.note_stage(Stage::Peer);
    }
    match first_byte {
        PEER_PREFIX | BATON_PREFIX if trust != Trust::Peer => {
            return Err(io::Error::other("it speaks as a server, without a server's certificate"));
        }
        PEER_PREFIX => handle.inbox.push(InboxEvent::Accepted(Socket::accepted(stream)?, permit)),
        BATON_PREFIX => handle.searchers().accept_batons(stream, permit),
        _ => handle.searchers().accept_api(ApiClient { stream, trust, permit }),
    }
    Ok(())
}
