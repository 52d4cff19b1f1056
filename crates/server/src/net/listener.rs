//! The server's one port. A connection's first byte, inside TLS if there is any, says whether it is
//! for the API, for the control thread or for batons.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::transport::{Accepted, Trust};
use super::{refusals, steering};
use crate::Handle;
use crate::control::inbox::InboxEvent;
use crate::gateway::ApiClient;
use crate::gateway::connections::{ConnectionPermit, Connections, Line, Stage};
use crate::peers::{PEER_PREFIX, Socket};
use crate::search_threads::BATON_PREFIX;

const BACKLOG: u32 = 4096;
/// The pause after `accept` fails. The usual cause is running out of descriptors, so an immediate
/// retry would fail too.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    let bind = async {
        let resolved =
            tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        listen(resolved, false)
    };
    bind.await.with_context(|| {
        format!("cannot listen on {address}; free it, or choose another with --listen")
    })
}

/// Listens on further ports of the same address, so that they are no more exposed than the first.
pub fn bind_beside(first: &TcpListener, ports: &[u16]) -> anyhow::Result<Vec<TcpListener>> {
    let bind = |&port: &u16| {
        let mut address = first.local_addr()?;
        address.set_port(port);
        let advice = || format!("cannot listen on {address}; free it, or change --extra-ports");
        listen(address, false).with_context(advice)
    };
    ports.iter().map(bind).collect()
}

pub fn listen(address: SocketAddr, shares_port: bool) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(shares_port)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// One of the port's queues in the kernel. With TLS there is a second, for the addresses that crowd it.
///
/// That one is emptied only as fast as its handshakes are answered. So a flood waits in the kernel,
/// where it takes no place and turns nobody away, and other addresses do not wait behind it.
pub struct Listener {
    own: Arc<TcpListener>,
    for_crowds: Option<Arc<TcpListener>>,
}

impl Listener {
    pub fn all(first: TcpListener, has_tls: bool) -> Vec<Self> {
        let warn = |error: &_| tracing::warn!(%error, "floods of hellos cannot be queued apart");
        let second = has_tls.then(|| steering::second_listener(&first).inspect_err(warn));
        let for_crowds = second.and_then(Result::ok).map(Arc::new);
        let all = [Arc::new(first)].into_iter().chain(for_crowds.clone());
        all.map(|own| Self { own, for_crowds: for_crowds.clone() }).collect()
    }

    pub async fn accept(
        &self,
        connections: &Arc<Connections>,
    ) -> io::Result<(TcpStream, SocketAddr, ConnectionPermit)> {
        let is_of_crowd = self.for_crowds.as_ref().is_some_and(|it| Arc::ptr_eq(it, &self.own));
        if is_of_crowd {
            drop(connections.handshakes.head_of(Line::Crowds).await);
        }
        let (socket, from) = self.own.accept().await?;
        if let Some(crowds) = connections.handshakes.note_arrival(from.ip())
            && let Some(second) = &self.for_crowds
            && let Err(error) = steering::steer(second, &crowds)
        {
            refusals::report(None, error);
        }
        let line =
            if is_of_crowd { Line::Crowds } else { connections.handshakes.line_of(from.ip()) };
        Ok((socket, from, connections.permit(from, line).await))
    }
}

pub async fn accept_all(listener: Listener, handle: Arc<Handle>, connections: Arc<Connections>) {
    loop {
        match listener.accept(&connections).await {
            Ok((socket, from, permit)) => {
                let handle = handle.clone();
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
            return Err(io::Error::other(
                "it speaks as a server, without a server's certificate or with a revoked one",
            ));
        }
        PEER_PREFIX => {
            let socket = Socket::accepted(stream, &handle.transport)?;
            handle.inbox.push(InboxEvent::Accepted(socket, permit))
        }
        BATON_PREFIX => handle.searchers().accept_batons(stream, permit),
        _ => handle.searchers().accept_api(ApiClient { stream, trust, permit }),
    }
    Ok(())
}
