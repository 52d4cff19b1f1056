//! A connection for the control thread, which polls its sockets itself. Nothing here blocks.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustls::Connection;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::net::transport::{Stream, Transport};

pub struct Socket {
    pub tcp: TcpStream,
    tls: Option<Box<Connection>>,
    revocation: Option<CancellationToken>,
}

impl Socket {
    /// `tls`, if given, must have finished its handshake.
    pub fn new(tcp: std::net::TcpStream, tls: Option<Connection>, transport: &Transport) -> Self {
        let revocation = tls.as_ref().map(|tls| transport.revocation_of_session(tls));
        Self { tcp: TcpStream::from_std(tcp), tls: tls.map(Box::new), revocation }
    }

    pub fn accepted(stream: Stream, transport: &Transport) -> io::Result<Self> {
        let (tcp, tls) = match stream {
            Either::Left(tcp) => (tcp, None),
            Either::Right(stream) => {
                let TlsStream::Server(stream) = *stream else { unreachable!("it was accepted") };
                let (tcp, tls) = stream.into_inner();
                (tcp, Some(tls.into()))
            }
        };
        Ok(Self::new(tcp.into_std()?, tls, transport))
    }

    fn check_trust(&self) -> io::Result<()> {
        match self.revocation.as_ref().is_some_and(CancellationToken::is_cancelled) {
            true => Err(io::Error::other("its certificate has been revoked")),
            false => Ok(()),
        }
    }

    /// Whether a read that does not fill its buffer has taken all that there is.
    pub fn short_read_empties(&self) -> bool {
        self.tls.is_none()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.check_trust()?;
        let Some(tls) = &mut self.tls else { return self.tcp.read(buffer) };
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
        self.check_trust()?;
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.tcp)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use rustls::ServerConnection;
    use trellis_security::{Authority, Certificate, Identity};

    use super::*;

    #[test]
    fn a_connection_that_was_dialled_carries_nothing_once_its_peer_is_revoked() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::open(dir.path()).unwrap();
        let [own, other] = ["a", "b"]
            .map(|host| Identity::load(&authority.issue(&[host], 1).unwrap(), host).unwrap());
        let (transport, listener) =
            (Transport::new(Some(own)), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let callee = std::thread::spawn(move || {
            let mut tls = ServerConnection::new(other.accepting).unwrap();
            let (mut tcp, _) = listener.accept().unwrap();
            rustls::Stream::new(&mut tls, &mut tcp).write_all(b"ab").unwrap();
            tcp
        });
        let tls = transport.protect_blocking(&mut tcp).unwrap();
        let mut socket = Socket::new(tcp, tls.map(Into::into), &transport);
        let _open = callee.join().unwrap();
        let mut works = || [socket.read_exact(&mut [0]).is_ok(), socket.write_all(b"c").is_ok()];
        assert_eq!(works(), [true, true]);
        transport.revoke(Certificate::parse(&other.certificate).unwrap().key());
        assert_eq!(works(), [false, false]);
    }
}
