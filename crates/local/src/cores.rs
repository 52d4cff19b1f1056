//! Divides the host's cores among its servers. See journal/waits-in-series.md.

use rustix::thread::{CpuSet, sched_getaffinity};

/// With a smaller share, one busy core would hold up too much of a server.
const LEAST_SHARE: usize = 3;

/// A server's `--cores`, unless it should use them all.
pub fn own_cores(server: usize, shares: usize) -> Option<String> {
    let allowed = sched_getaffinity(None).ok()?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    share_of(&cores, server, shares)
}

/// A core for each search thread, and one for the control thread. So neighbours overlap, and a hot
/// server can take a little from each.
fn share_of(cores: &[usize], server: usize, shares: usize) -> Option<String> {
    let (first, count) = (server % shares * cores.len() / shares, cores.len().div_ceil(shares) + 1);
    let own = cores.iter().cycle().skip(first).take(count).map(usize::to_string);
    (shares > 1 && cores.len() / shares >= LEAST_SHARE).then(|| Vec::from_iter(own).join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_overlap_and_wrap_round_unless_they_would_be_small() {
        let cores = Vec::from_iter(100..132);
        let shares = [0, 1, 9, 10].map(|server| share_of(&cores, server, 10).unwrap());
        let first = "100,101,102,103,104";
        assert_eq!(shares, [first, "103,104,105,106,107", "128,129,130,131,100", first]);
        assert_eq!([1, 11].map(|shares| share_of(&cores, 0, shares)), [None, None]);
    }
}
