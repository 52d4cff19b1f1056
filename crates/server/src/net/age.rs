//! How long a connection has waited in the kernel to be accepted.

use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;

/// If the caller has already sent something, how long ago it connected. Nothing must have been sent to it.
pub fn of_early_bytes(socket: &TcpStream) -> Option<Duration> {
    SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]).ok()?;
    let (mut info, mut size) =
        (MaybeUninit::<libc::tcp_info>::zeroed(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `size` bytes, and any bytes are a valid `tcp_info`.
    let info = unsafe {
        let into = info.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut size);
        info.assume_init()
    };
    Some(Duration::from_millis(info.tcpi_last_data_sent.into()))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn early_bytes_are_as_old_as_their_connection_whatever_follows_them() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = || TcpStream::connect(listener.local_addr().unwrap());
        let (_silent, mut early) = (connect().await.unwrap(), connect().await.unwrap());
        early.write_all(b"old").await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        early.write_all(b"new").await.unwrap();
        assert_eq!(of_early_bytes(&listener.accept().await.unwrap().0), None);
        assert!(of_early_bytes(&listener.accept().await.unwrap().0).unwrap().as_millis() > 250);
    }
}
