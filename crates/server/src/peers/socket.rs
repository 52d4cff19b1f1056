//! A connection for the control thread, which polls its sockets itself. Nothing here blocks.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustls::Connection;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::transport::Stream;

pub struct Socket {
    pub tcp: TcpStream,
    tls: Option<Box<Connection>>,
    revocation: Option<CancellationToken>,
}

impl Socket {
    /// `tls`, if given, must have finished its handshake.
    pub fn new(tcp: std::net::TcpStream, tls: Option<Connection>) -> Self {
        Self { tcp: TcpStream::from_std(tcp), tls: tls.map(Box::new), revocation: None }
    }

    pub fn accepted(stream: Stream, revocation: CancellationToken) -> io::Result<Self> {
        let (tcp, tls) = match stream {
            Either::Left(tcp) => (tcp, None),
            Either::Right(stream) => {
                let TlsStream::Server(stream) = *stream else { unreachable!("it was accepted") };
                let (tcp, tls) = stream.into_inner();
                (tcp, Some(tls.into()))
            }
        };
        Ok(Self { revocation: Some(revocation), ..Self::new(tcp.into_std()?, tls) })
    }

    /// Whether a read that does not fill its buffer has taken all that there is.
    pub fn short_read_empties(&self) -> bool {
        self.tls.is_none()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.tcp.read(buffer) };
        if self.revocation.as_ref().is_some_and(CancellationToken::is_cancelled) {
            return Err(io::Error::other("its certificate has been revoked"));
        }
        loop {
            tls.process_new_packets().map_err(io::Error::other)?;
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    tls.read_tls(&mut self.tcp)?
                }
                result => return result,
            };
        }
    }
}

impl Write for Socket {
    /// Under TLS, the bytes that this accepts may stay buffered until the next write or flush.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.tcp.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.tcp)?;
        }
        Ok(())
    }
}
