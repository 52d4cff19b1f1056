//! An import's router spreads in *tiers*. The first tier fetches it from the importer, and each later one
//! from the tier before. At 2B vectors it has 450 MB, which one server would take minutes to send to all.

use std::time::Duration;

use trellis_types::ServerId;

/// A server sends the router to as many others as take about this much, so a small one has one tier.
const BYTES_PER_SOURCE: u64 = 256 << 20;
const LEAST_PER_SOURCE: usize = 3;
/// A tier is waited for as long as its copies would take at this speed. Then any server is asked.
const SLOWEST_BYTES_PER_S: u64 = 32 << 20;

/// Where a server beyond the first tier gets the router.
#[derive(Debug, PartialEq)]
pub struct EarlierTier {
    /// The tier's servers, in an order that spreads the next tier evenly over them.
    pub sources: Vec<ServerId>,
    pub patience: Duration,
}

/// The tier before that of `me`, unless that is only the importer. `others` are the live servers but the importer.
pub fn earlier_tier(me: ServerId, others: &[ServerId], router_bytes: u64) -> Option<EarlierTier> {
    let fan_out = ((BYTES_PER_SOURCE / router_bytes.max(1)) as usize).max(LEAST_PER_SOURCE);
    let rank = others.iter().position(|&server| server == me)?;
    let (mut earlier, mut tier, mut hops) = (0..0, 0..fan_out, 0);
    while !tier.contains(&rank) {
        (earlier, tier) = (tier.clone(), tier.end..tier.end + tier.len() * fan_out);
        hops += 1;
    }
    let mut sources = others[earlier].to_vec();
    let first = (rank - tier.start).checked_rem(sources.len())?;
    sources.rotate_left(first);
    let seconds = hops * fan_out as u64 * router_bytes / SLOWEST_BYTES_PER_S;
    Some(EarlierTier { sources, patience: Duration::from_secs(seconds) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_server_is_the_first_source_of_a_large_router_for_more_than_three() {
        let others = Vec::from_iter((2..=144).map(ServerId));
        let source = |bytes, &me| earlier_tier(me, &others, bytes).map(|tier| tier.sources[0]);
        let sources = Vec::from_iter(others.iter().map(|me| source(450 << 20, me)));
        assert!(sources.iter().all(|one| sources.iter().filter(|&it| it == one).count() <= 3));
        assert!(sources.iter().zip(&others).all(|(source, &me)| *source < Some(me)));
        assert!(others.iter().all(|me| source(1 << 20, me).is_none()));
    }
}
