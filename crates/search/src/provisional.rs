//! What a search does about the new vector of an overwrite that is under way.
//!
//! That vector is provisional until the old one has left every replica. To return it sooner would
//! let a later search go back to the old. To leave it out could make the id vanish, since the old
//! one may have gone already. So a search that could tell waits until the vector is confirmed.

use std::sync::Arc;

use trellis_store::{Provisional, SharedIndex};
use trellis_vector::fingerprint;

use crate::baton::{Baton, Found, SPARE_HITS};
use crate::route::MISSED_SHARE;
use crate::view::Collection;

/// Keeps provisional vectors from leaving one holder as hits.
pub(crate) struct Screen {
    /// Those that had a provisional vertex when the walk was over.
    replicas: Vec<Arc<SharedIndex>>,
    /// Of the query.
    fingerprint: u16,
    /// How many more hits may be left out before one that was not kept is needed in their place.
    spare: usize,
}

impl Screen {
    /// `None` if the walk, which must be over, can have seen nothing provisional.
    pub fn after_walk(collection: &Collection, point: &[f32]) -> Option<Self> {
        let replicas = collection.local.values().filter(|replica| replica.has_provisional());
        let replicas: Vec<_> = replicas.cloned().collect();
        (!replicas.is_empty()).then(|| Self {
            replicas,
            fingerprint: fingerprint(point),
            spare: SPARE_HITS,
        })
    }

    /// Leaves out the overwrites that, for all this search can tell, have yet to happen: it is not
    /// for the new vector itself, and would not have come upon the old.
    pub fn sift(&mut self, baton: &mut Baton) {
        let Baton { findings, drained, gains, min_gain, .. } = baton;
        findings.hits.retain(|found| {
            let Some(mark) = self.mark(found) else { return true };
            let needs_old_home = drained.contains(&mark.old_home)
                || gains
                    .iter()
                    .any(|&(p, gain)| p == mark.old_home && gain > MISSED_SHARE * *min_gain);
            let matters = needs_old_home || mark.fingerprint == self.fingerprint || self.spare == 0;
            self.spare -= usize::from(!matters);
            matters
        });
    }

    /// Whether a result is provisional, and the partitions that are to confirm it are all up.
    pub fn is_worth_waiting(&self, baton: &Baton, collection: &Collection) -> bool {
        let is_up = |partition| !collection.layout.servers_of(partition).is_empty();
        let mut results = baton.findings.hits.iter().take(baton.k).filter_map(|f| self.mark(f));
        results.any(|mark| is_up(mark.old_home) && is_up(mark.registrar))
    }

    /// Takes out the hits that are still provisional. If one was a result, the reply is partial.
    pub fn close(&self, baton: &mut Baton, collection: Option<&Collection>) {
        let is_down = |&partition: &_| {
            collection.is_some_and(|collection| collection.layout.servers_of(partition).is_empty())
        };
        let findings = &mut baton.findings;
        for (rank, found) in std::mem::take(&mut findings.hits).into_iter().enumerate() {
            match self.mark(&found) {
                None => findings.hits.push(found),
                Some(Provisional { old_home, registrar, .. }) if rank < baton.k => {
                    findings.partial = true;
                    [old_home, registrar]
                        .into_iter()
                        .filter(is_down)
                        .for_each(|p| findings.miss(p));
                }
                Some(_) => {}
            }
        }
    }

    fn mark(&self, found: &Found) -> Option<Provisional> {
        self.replicas.iter().find_map(|replica| replica.provisional(found.hit.id, found.version))
    }
}
