//! Divides the host's cores among its servers. See journal/seats.md.

use rustix::thread::{CpuSet, sched_getaffinity};
use trellis_node::drivers_among;

/// With a smaller share, one busy core would hold up too much of a server.
const LEAST_SHARE: usize = 3;

/// A server's `--cores`, unless it should use them all.
pub fn own_cores(server: usize, shares: usize) -> Option<String> {
    let allowed = sched_getaffinity(None).ok()?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    share_of(&cores, server, shares)
}

/// A core for each search thread, and one for the control thread. The first are for the server's drivers,
/// and no other server has those. The rest overlap with its neighbours', so a hot server can take a little
/// from each.
fn share_of(cores: &[usize], server: usize, shares: usize) -> Option<String> {
    if shares < 2 || cores.len() / shares < LEAST_SHARE {
        return None;
    }
    let (server, threads) = (server % shares, cores.len().div_ceil(shares));
    let seats = |server: usize| &cores[server * cores.len() / shares..][..drivers_among(threads)];
    let is_shared = |core: &&usize| !(0..shares).any(|server| seats(server).contains(core));
    let shared = Vec::from_iter(cores.iter().filter(is_shared));
    let rest = shared.iter().copied().cycle().skip(server * shared.len() / shares);
    let own = seats(server).iter().chain(rest).take(threads + 1);
    Some(Vec::from_iter(own.map(usize::to_string)).join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_overlap_and_wrap_round_but_never_have_the_core_of_another_driver() {
        let cores = Vec::from_iter(100..132);
        let shares = [0, 1, 9, 10].map(|server| share_of(&cores, server, 10).unwrap());
        let first = "100,101,102,104,105";
        assert_eq!(shares, [first, "103,104,105,107,108", "128,129,130,131,101", first]);
        assert_eq!(share_of(&cores[..10], 1, 2).unwrap(), "105,106,107,108,109,102");
        assert_eq!([1, 11].map(|shares| share_of(&cores, 0, shares)), [None, None]);
    }
}
