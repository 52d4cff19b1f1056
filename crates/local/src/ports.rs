//! Finding loopback ports for a cluster's servers, and keeping other clusters off them.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

/// Ports are chosen from below 16,384, where the lowest of the usual ephemeral ranges begins, so that
/// no outgoing connection takes the port of a server while that server is down.
const FIRST_PORT: u32 = 10_000;
const BLOCK_PORTS: u32 = 10;
const BLOCKS: u32 = 630;

/// Ports that no other `Ports` on this host will choose while this one lasts. That nothing listens
/// on a port is not enough, since its server may be starting, or be down for a while.
///
/// A claim is an abstract Unix socket named after its port. Like the port, it belongs to one network
/// namespace, and it ends with its process.
#[derive(Default)]
pub struct Ports {
    claims: Vec<UnixDatagram>,
}

impl Ports {
    /// `count` consecutive free ports. If `base` is given they begin there, whoever has claimed them.
    pub fn consecutive(&mut self, base: Option<u16>, count: usize) -> Result<Vec<u16>> {
        if let Some(base) = base {
            let ports = all_free(base.into(), count)?;
            self.keep(ports.iter().copied());
            return Ok(ports);
        }
        // A stopped cluster has no process to hold its claims. Beginning at a new block each time
        // makes it unlikely that its ports are taken.
        static DRAWS: AtomicU32 = AtomicU32::new(0);
        let draw = std::process::id().wrapping_add(DRAWS.fetch_add(1, Ordering::Relaxed) << 22);
        let first_block = draw.wrapping_mul(0x9e37_79b9) % BLOCKS;
        let claim_block = |block: u32| -> Option<(Vec<u16>, Vec<UnixDatagram>)> {
            let ports = (FIRST_PORT + block % BLOCKS * BLOCK_PORTS..).take(count);
            ports.map(|port| claim_if_free(port.try_into().ok()?)).collect()
        };
        let (ports, claims) = (first_block..first_block + BLOCKS)
            .find_map(claim_block)
            .with_context(|| format!("found no {count} free ports in a row; give --base-port"))?;
        self.claims.extend(claims);
        Ok(ports)
    }

    /// The first `count` free ports above `port`.
    pub(crate) fn above(&mut self, port: u16, count: usize) -> Result<Vec<u16>> {
        let (ports, claims): (Vec<u16>, Vec<UnixDatagram>) =
            (port..=u16::MAX).skip(1).filter_map(claim_if_free).take(count).unzip();
        ensure!(ports.len() == count, "there are not {count} free ports above {port}");
        self.claims.extend(claims);
        Ok(ports)
    }

    /// Claims those of `ports` that nobody has claimed.
    pub(crate) fn keep(&mut self, ports: impl Iterator<Item = u16>) {
        self.claims.extend(ports.filter_map(claim));
    }
}

fn claim(port: u16) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("trellis-port-{port}"));
    UnixDatagram::bind_addr(&name.ok()?).ok()
}

/// The claim comes first, because trying a port keeps its owner's server from binding it meanwhile.
fn claim_if_free(port: u16) -> Option<(u16, UnixDatagram)> {
    claim(port).filter(|_| is_free(port)).map(|claim| (port, claim))
}

fn all_free(base: u32, count: usize) -> Result<Vec<u16>> {
    let check = |port: u32| {
        let usable = u16::try_from(port).ok().filter(|&port| port != 0);
        let port = usable.with_context(|| format!("{port} is no port; change --base-port"))?;
        ensure!(is_free(port), "port {port} is in use; change --base-port, or leave it out");
        Ok(port)
    };
    (base..).take(count).map(check).collect()
}

/// Binds the port, but does not listen. A process that another thread is starting has a copy of the
/// socket for a moment, and a listening copy would keep the server off its port.
fn is_free(port: u16) -> bool {
    let bind = || {
        let socket =
            socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))
    };
    bind().is_ok()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_port_in_use_is_named_if_asked_for_and_skipped_if_not() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let taken = listener.local_addr().unwrap().port();
        let error = Ports::default().consecutive(Some(taken), 1).unwrap_err().to_string();
        assert!(error.contains(&format!("port {taken} is in use")), "{error}");
        assert!(Ports::default().above(taken - 1, 1).unwrap()[0] > taken);
    }

    #[test]
    fn no_cluster_is_given_the_ports_of_another_whose_servers_are_not_listening() {
        let mut owner = Ports::default();
        let owned = owner.consecutive(None, 12).unwrap();
        let grown = Ports::default().above(owned[0] - 1, 1).unwrap();
        let chosen = (0..4 * BLOCKS).flat_map(|_| Ports::default().consecutive(None, 1).unwrap());
        assert!(chosen.chain(grown).all(|port| !owned.contains(&port)));
    }
}
