//! The UDP port that has the same address as the server's TCP port. It carries only probes of leases.
//!
//! Each driver has a socket of its own on it, and a datagram's first two bytes say which gets it.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::steering;

/// Opens a socket for each of so many threads.
pub fn bind(address: SocketAddr, threads: usize) -> io::Result<Vec<UdpSocket>> {
    let mut sockets = Vec::<UdpSocket>::new();
    for _ in 0..threads {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        // The first is shared only once it is bound, so that it joins no other program's sockets.
        socket.set_reuse_port(!sockets.is_empty())?;
        socket.bind(&sockets.first().map_or(Ok(address), UdpSocket::local_addr)?.into())?;
        socket.set_reuse_port(threads > 1)?;
        sockets.push(socket.into());
    }
    if let [_, .., last] = &sockets[..] {
        steering::steer_by_first_bytes(last, threads)?;
    }
    Ok(sockets)
}

/// Registers a copy of a socket with this thread's runtime. Tokio's own socket would also wake the
/// thread whenever a datagram has left.
pub fn register(socket: &UdpSocket) -> io::Result<AsyncFd<UdpSocket>> {
    let copy = socket.try_clone()?;
    // SAFETY: a `UdpSocket` keeps one descriptor open for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(copy, Interest::READABLE) }?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_datagram_reaches_the_thread_that_it_names_and_the_port_is_not_shared() {
        let any = "127.0.0.1:0".parse().unwrap();
        for threads in [1, 3] {
            let (sockets, sender) = (bind(any, threads).unwrap(), UdpSocket::bind(any).unwrap());
            let address = sockets[0].local_addr().unwrap();
            assert!(bind(address, threads).is_err(), "another server could bind the port");
            for thread in [2u16, 0, 1, 4, 300] {
                sender.send_to(&thread.to_be_bytes(), address).unwrap();
                let socket = register(&sockets[usize::from(thread) % threads]).unwrap();
                let mut received = [0; 2];
                socket.async_io(Interest::READABLE, |it| it.recv(&mut received)).await.unwrap();
                assert_eq!(u16::from_be_bytes(received), thread);
            }
        }
    }
}
