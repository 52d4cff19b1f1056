//! What a holder leaves in the baton of its scan of matches: how far it has gone, and what other servers may add.

use trellis_routing::add;

use super::Walk;
use super::horizon::Horizon;
use crate::baton::filtering::Plan;
use crate::baton::walk_state::WalkState;
use crate::handoff::gain::CERTAIN;

/// A cell within so many deviations of the horizon is worth less than a hand-off, by a factor of e for each
/// such share of a deviation.
const OUTSKIRTS: (f32, f32) = (2.0, 0.4);
/// A partition that has been scanned to within so many deviations of the horizon is not visited again.
const NEAR_ENOUGH: f32 = 1.0;

impl Walk<'_, '_> {
    /// Notes in the baton how far this holder has scanned, and adds the gains of the rest.
    pub(in crate::walk) fn pack_scan(&mut self) {
        let horizon =
            if self.is_touring() { Horizon::NONE } else { self.horizon_if_before(f32::INFINITY) };
        self.note_coverage(horizon);

        let layout = self.graph.layout;
        let wanted = horizon.score - NEAR_ENOUGH * horizon.deviation;
        let open = Vec::from_iter(self.baton.coverage(layout).filter(|at| at.1 < wanted));
        let is_ranked = |walk: &Self| walk.ranked().last().is_some_and(|at| at.1 > horizon.score);
        let may_rank = !open.is_empty() && horizon.score < f32::INFINITY;
        while may_rank && !is_ranked(self) && self.rank_more_for_matches() {}

        let (is_ranked, WalkState { gains, filtering, .. }) =
            (is_ranked(self), &mut self.baton.progress.walk);
        // By each partition's position: the score from which its cells are wanted, and their gain.
        let mut due = vec![(f32::INFINITY, 0.0); layout.partitions.len()];
        for &(partition, covered) in &open {
            layout.position_of(partition).inspect(|&position| due[position].0 = covered);
        }
        let within =
            filtering.order.ranked.iter().take_while(|at| is_ranked && at.1 <= horizon.score);
        for &(cell, score) in within {
            let position = layout.cells.get(cell.0 as usize);
            if let Some((covered, gain)) = position.and_then(|&at| due.get_mut(at as usize))
                && *covered <= score
            {
                let inside = (horizon.score - score) / horizon.deviation - OUTSKIRTS.0;
                *gain += (inside / OUTSKIRTS.1).min(1.0).exp();
            }
        }
        for (placement, &(_, gain)) in layout.partitions.iter().zip(&due).filter(|at| at.1.1 > 0.0)
        {
            add(gains, placement.id, gain);
        }
        open.iter().filter(|_| !is_ranked).for_each(|at| add(gains, at.0, CERTAIN));
        gains.sort_by(|a, b| b.1.total_cmp(&a.1));
    }

    fn note_coverage(&mut self, horizon: Horizon) {
        let scan = &self.notes.matches;
        let last_known = self.ranked().last().filter(|_| !scan.has_all);
        let next = scan.queue.last().or(last_known).map(|next| next.1);
        // If it is within the horizon, the time has run out, and the baton must not come back for it.
        let reached = next.filter(|&next| next > horizon.score).unwrap_or(f32::INFINITY);
        if let Plan::Scan { covered, advances } = &mut self.baton.progress.walk.filtering.plan {
            for &(partition, _) in scan.here.iter().filter(|at| at.1 < reached) {
                covered.retain(|known| known.0 != partition);
                covered.push((partition, reached));
                *advances = advances.wrapping_add(1);
            }
        }
    }
}
