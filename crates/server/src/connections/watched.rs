//! A wrapper for a client's socket, which reports to the [`Connection`] how many bytes are read and
//! written.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Charge, Connection, Side};

pub struct Watched<S> {
    socket: S,
    /// The charge for requests that HTTP/2 has buffered. A stream's requests are not handled while
    /// the client leaves its last reply unread, so they pile up to the size of the flow-control
    /// window.
    buffered: Charge,
    window_bytes: usize,
}

impl<S> Watched<S> {
    pub fn new(socket: S, connection: Arc<Connection>, window_bytes: usize) -> Self {
        Self { socket, buffered: Charge::new(connection, Side::Reads), window_bytes }
    }

    fn note_written(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = written {
            self.buffered.connection.note_written(bytes);
        }
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        let has_unread_reply = self.buffered.connection.note_read(bytes);
        let buffered = if has_unread_reply { self.buffered.bytes() + bytes } else { 0 };
        let buffered = buffered.min(self.window_bytes);
        Poll::Ready(self.buffered.resize_or_close(buffered).map_err(io::Error::other))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.note_written(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note_written(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
