//! Finding loopback ports for a cluster's servers.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};

/// Ports are chosen from below 16,384, where the lowest of the usual ephemeral ranges begins, so that
/// no outgoing connection takes the port of a server while that server is down.
const FIRST_PORT: u32 = 10_000;
const BLOCK_PORTS: u32 = 10;
const BLOCKS: u32 = 630;

/// `count` consecutive free ports, from `base` if one is given.
pub fn consecutive(base: Option<u16>, count: usize) -> Result<Vec<u16>> {
    if let Some(base) = base {
        return all_free(base.into(), count);
    }
    // Clusters that start at the same time must try different ports. The pid separates those of
    // different processes, and this counter those of one process.
    static DRAWS: AtomicU32 = AtomicU32::new(0);
    let first_block = std::process::id().wrapping_mul(0x9e37_79b9) % BLOCKS;
    let stride = (count as u32).div_ceil(BLOCK_PORTS);
    (0..BLOCKS)
        .map(|_| (first_block + DRAWS.fetch_add(stride, Ordering::Relaxed)) % BLOCKS)
        .find_map(|block| all_free(FIRST_PORT + block * BLOCK_PORTS, count).ok())
        .with_context(|| format!("found no {count} free ports in a row; give --base-port"))
}

/// The first `count` free ports above `port`.
pub fn above(port: u16, count: usize) -> Result<Vec<u16>> {
    let ports: Vec<u16> = (port..=u16::MAX).skip(1).filter(|&p| is_free(p)).take(count).collect();
    ensure!(ports.len() == count, "there are not {count} free ports above {port}");
    Ok(ports)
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

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_in_use_is_named_if_asked_for_and_skipped_if_not() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let taken = listener.local_addr().unwrap().port();
        let error = consecutive(Some(taken), 1).unwrap_err().to_string();
        assert!(error.contains(&format!("port {taken} is in use")), "{error}");
        assert!(above(taken - 1, 1).unwrap()[0] > taken);
    }

    #[test]
    fn two_clusters_of_one_process_get_different_ports_before_either_binds_them() {
        let first = consecutive(None, 12).unwrap();
        let second = consecutive(None, 12).unwrap();
        assert!(first.iter().all(|port| !second.contains(port)));
    }
}
