//! Gives the server's port a second queue in the kernel, for the connections of chosen addresses.
//!
//! The second queue is a second listener on the same port, and a filter of classic BPF chooses
//! between the two. That needs no privilege. See journal/bug-S1-callers-with-no-key.md.
//! Another such filter shares out the datagrams of the [UDP port](super::udp).

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;

use libc::{
    BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC, BPF_MOD,
    BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF, sock_filter,
};
use socket2::SockRef;
use tokio::net::TcpListener;

use super::listener::listen;

/// Where a packet's source address is, in IPv4's header and in IPv6's.
const SOURCE_V4: i32 = 12;
const SOURCE_V6: i32 = 8;

/// Opens a second listener on the port of `first`, which so far gets no connection. The port is
/// shared only now, so that another server still cannot bind it.
pub fn second_listener(first: &TcpListener) -> io::Result<TcpListener> {
    SockRef::from(first).set_reuse_port(true)?;
    let second = listen(first.local_addr()?, true)?;
    steer(&second, &[]).map(|()| second)
}

/// From now on, `second` gets the connections from these addresses, and the first listener all others.
pub fn steer(second: &TcpListener, addresses: &[IpAddr]) -> io::Result<()> {
    attach(second, &mut filter(addresses))
}

/// Gives each datagram to the one of a port's `count` sockets that its first two bytes name, modulo `count`.
pub fn steer_by_first_bytes(any: &UdpSocket, count: usize) -> io::Result<()> {
    let load = op(BPF_LD | BPF_ABS | BPF_H, 0);
    attach(any, &mut [load, op(BPF_ALU | BPF_MOD, count as u32), op(BPF_RET | BPF_A, 0)])
}

fn op(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// Has `filter` choose among the sockets that share a port with `socket`, by the order in which they were bound.
fn attach(socket: &impl AsRawFd, filter: &mut [sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    let (socket, size) = (socket.as_raw_fd(), size_of_val(&program) as libc::socklen_t);
    let (level, option) = (libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF);
    // SAFETY: the kernel only copies the program and its `len` instructions, which outlive the call.
    let result =
        unsafe { libc::setsockopt(socket, level, option, (&raw const program).cast(), size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A filter that returns 1 if the [`fingerprint`] of a packet's source is one of theirs, or else 0.
fn filter(addresses: &[IpAddr]) -> Vec<sock_filter> {
    let load = |size, at| op(BPF_LD | BPF_ABS | size, (SKF_NET_OFF + at) as u32);
    let unless = |value, skipped| sock_filter { jf: skipped, ..op(BPF_JMP | BPF_JEQ, value) };
    let fold_in = |at| {
        [op(BPF_MISC | BPF_TAX, 0), load(BPF_W, SOURCE_V6 + at), op(BPF_ALU | BPF_XOR | BPF_X, 0)]
    };
    let v6 = [&[load(BPF_W, SOURCE_V6)], [4, 8, 12].map(fold_in).as_flattened()].concat();
    let v4 = [load(BPF_W, SOURCE_V4), op(BPF_JMP | BPF_JA, v6.len() as u32)];
    let version = [load(BPF_B, 0), op(BPF_ALU | BPF_RSH, 4), unless(4, v4.len() as u8)];
    let chosen = addresses.iter().flat_map(|&one| [unless(fingerprint(one), 1), op(BPF_RET, 1)]);
    version.into_iter().chain(v4).chain(v6).chain(chosen).chain([op(BPF_RET, 0)]).collect()
}

/// An address's words, folded into one.
fn fingerprint(address: IpAddr) -> u32 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => {
            (0..4).fold(0, |all, n| all ^ (address.to_bits() >> (32 * n)) as u32)
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn the_kernel_accepts_the_filter_and_steers_by_it_in_either_version_of_ip() {
        for (own, caller) in [("127.0.0.1", "127.0.0.1"), ("::", "127.0.0.1"), ("::1", "::1")] {
            // A host may have no IPv6.
            let Ok(first) = listen((own.parse::<IpAddr>().unwrap(), 0).into(), false) else {
                continue;
            };
            let (second, address) = (second_listener(&first).unwrap(), first.local_addr().unwrap());
            assert!(listen(address, false).is_err(), "another server could bind the port");
            let is_steered = async || {
                let _socket = TcpStream::connect((caller, address.port())).await.unwrap();
                tokio::select! {
                    accepted = first.accept() => (false, accepted.unwrap().1.ip()),
                    accepted = second.accept() => (true, accepted.unwrap().1.ip()),
                }
            };
            let others = ["127.0.0.2", "::2", "1::1"].map(|other| other.parse().unwrap());
            steer(&second, &others).unwrap();
            let (false, from) = is_steered().await else { panic!("{caller} was steered") };
            steer(&second, &[others[0], from]).unwrap();
            assert!(is_steered().await.0, "{from} was not steered");
        }
    }
}
