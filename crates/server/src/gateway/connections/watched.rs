//! A wrapper for a client's socket. It reports to the [`Connection`] what is read and written,
//! charges for what HTTP/2 keeps of it, and gives a stranger's bytes to the HTTP library only a
//! few at a time.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use super::framing::Framing;
use super::{Charge, Connection, ConnectionPermit, Connections, Intake, Side};
use crate::host::clock::now;
use crate::net::transport::{Stream, is_drained, socket_of};

/// The most calls at once on an HTTP/2 connection.
pub const MAX_CALLS: u32 = 1024;
/// How much an HTTP/2 client may send on a connection before the server has handled any of it.
pub const WINDOW_BYTES: u32 = 1 << 20;

/// A stranger is not read from while it has this many calls, or has left a reply unread.
const STRANGER_CALLS: usize = 4;
const STRANGER_RETRY: Duration = Duration::from_millis(5);
const STRANGER_READ_BYTES: usize = 4 << 10;
/// How much of a stranger's replies the kernel takes before the stranger has made room for them.
const STRANGER_UNSENT_BYTES: u32 = 16 << 10;
/// How much is read from a new connection before it has to take turns. A client shows its key in
/// far less.
const WELCOME_READS: usize = 48;
const WELCOME_BYTES: usize = 12 << 10;

pub struct Watched {
    socket: Stream,
    connection: Arc<Connection>,
    framing: Framing,
    /// The charge for requests that HTTP/2 has buffered. A stream's requests are not handled while
    /// the client leaves its last reply unread, so they pile up to the size of the flow-control
    /// window.
    buffered: Charge,
    pub intake: Arc<Mutex<Intake>>,
    /// While the socket takes no more, how many streams have been opened since.
    blocked: Option<usize>,
    is_flushing: bool,
    stranger: Option<Rations>,
}

/// What a stranger has been given so far.
struct Rations {
    connections: Arc<Connections>,
    reads: usize,
    bytes: usize,
    wait: Option<Pin<Box<Sleep>>>,
    has_turn: bool,
}

impl Watched {
    pub fn new(mut socket: Stream, permit: &ConnectionPermit) -> Self {
        let (connection, connections) = (permit.connection.clone(), permit.connections.clone());
        let stranger = connection.is_stranger().then(|| {
            limit_unsent(&mut socket, STRANGER_UNSENT_BYTES);
            Rations { connections, reads: 0, bytes: 0, wait: None, has_turn: false }
        });
        Self {
            buffered: Charge::new(connection.clone(), Side::Reads),
            intake: Arc::new(Mutex::new(Intake::new(&connection))),
            framing: Framing::default(),
            blocked: None,
            is_flushing: false,
            socket,
            connection,
            stranger,
        }
    }

    /// Waits until the socket may be read, and returns for how many bytes.
    fn poll_ration(&mut self, context: &mut Context) -> Poll<usize> {
        if self.stranger.is_some() && !self.connection.is_stranger() {
            limit_unsent(&mut self.socket, 0);
            self.stranger = None;
        }
        let Some(rations) = &mut self.stranger else { return Poll::Ready(usize::MAX) };
        if rations.reads > WELCOME_READS || rations.bytes > WELCOME_BYTES {
            rations.connections.note_keyless(&self.connection);
        }
        loop {
            if let Some(wait) = &mut rations.wait {
                ready!(wait.as_mut().poll(context));
                rations.wait = None;
            }
            let is_busy = self.blocked.is_some() || self.connection.calls() >= STRANGER_CALLS;
            if !is_busy && (rations.has_turn || !self.connection.is_keyless()) {
                return Poll::Ready(self.framing.rest_of_frame().min(STRANGER_READ_BYTES));
            }
            let least = if is_busy { STRANGER_RETRY } else { Duration::ZERO };
            let wait = rations.connections.pace.book().max(least);
            rations.wait = (!wait.is_zero()).then(|| Box::pin(sleep(wait)));
            rations.has_turn = true;
        }
    }

    fn note_read(&mut self, bytes: &[u8]) -> trellis_api::Result<()> {
        let arrivals = self.framing.feed(bytes);
        let unread_since = self.connection.note_read(bytes.len());
        self.connection.note_head(arrivals.head_ended, self.framing.is_in_head());
        if let Some(rations) = &mut self.stranger {
            (rations.reads, rations.bytes) = (rations.reads + 1, rations.bytes + bytes.len());
            rations.has_turn = false;
            // Have each request handed over as soon as it is whole, since it may bring a key.
            if arrivals.head_ended && self.framing.is_http2() {
                self.intake.lock().end_turn();
            }
            return Ok(());
        }
        if self.framing.is_http2() {
            let open = self.connection.calls() + self.blocked.unwrap_or(0) + arrivals.streams;
            self.blocked = self.blocked.map(|streams| streams + arrivals.streams);
            self.intake.lock().charge(bytes.len(), &arrivals, open, unread_since)?;
        }
        let total = if unread_since.is_some() { self.buffered.bytes() + bytes.len() } else { 0 };
        self.buffered.resize_or_close(total.min(WINDOW_BYTES as usize))
    }

    fn note_backlog(&mut self, has_read: bool, context: &mut Context) {
        let (mut backlog, now) = (self.connection.backlog.lock(), now());
        if has_read {
            backlog.note_read(now);
        }
        if is_drained(&mut self.socket, context) {
            backlog.note_empty(now);
        }
    }

    fn note_write(&mut self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.blocked = outcome.is_pending().then(|| self.blocked.unwrap_or(0));
        outcome.map_ok(|bytes| {
            self.connection.note_written(bytes);
            bytes
        })
    }
}

/// Zero lifts the limit.
fn limit_unsent(socket: &mut Stream, bytes: u32) {
    // This fails only on a socket that is closed.
    let _ = SockRef::from(&*socket_of(socket)).set_tcp_notsent_lowat(bytes);
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.connection.is_closing() {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        }
        if self.intake.lock().is_turn_over() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let most = ready!(self.poll_ration(context)).min(self.framing.room_for_head());
        let before = buffer.filled().len();
        let read = if most < buffer.remaining() {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            let read = Pin::new(&mut self.socket).poll_read(context, &mut part);
            let bytes = part.filled().len();
            buffer.advance(bytes);
            read
        } else {
            Pin::new(&mut self.socket).poll_read(context, buffer)
        };
        self.note_backlog(read.is_ready(), context);
        ready!(read)?;
        let noted = self.note_read(&buffer.filled()[before..]);
        Poll::Ready(noted.map_err(|_| {
            buffer.set_filled(before);
            ErrorKind::ConnectionAborted.into()
        }))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.note_write(outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note_write(outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let outcome = Pin::new(&mut self.socket).poll_flush(context);
        // TLS takes bytes that the socket has no room for, and says so only here.
        if outcome.is_pending() {
            self.blocked.get_or_insert(0);
        } else if self.is_flushing {
            self.blocked = None;
        }
        self.is_flushing = outcome.is_pending();
        outcome
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
