//! The results that a coordinator has heard of for one search.
//!
//! Results may rest on leases whose [checks](crate::consistency::lease_checks) were undecided when the baton went
//! on. This is the only way by which results reach a reply, and it gives none out before all of their
//! checks have passed.

use crate::baton::result_set::ResultSet;
use crate::consistency::lease_checks::CheckId;
use crate::request::Reason;

/// The most results that wait for checks. More come only from a search that sifts, after each batch.
const MAX_WAITING: usize = 8;

#[derive(Default)]
pub(crate) struct Findings {
    passed: Vec<CheckId>,
    waiting: Vec<Finding>,
    /// Of those that may be used, the best, and whether any was final.
    best: Option<Finding>,
    is_complete: bool,
}

pub(crate) struct Finding {
    pub results: ResultSet,
    /// Whether its baton has finished.
    pub is_final: bool,
}

impl Finding {
    /// A baton that has finished is best, unless it ran out of time, as a late hedge does. Of the
    /// others, the best has done the most work.
    fn worth(&self) -> (bool, u32, u32) {
        let ResultSet { trace, missing_partitions, .. } = &self.results;
        let is_cut_short = trace.partial == Some(Reason::Deadline) && missing_partitions.is_empty();
        (self.is_final && !is_cut_short, trace.steps, trace.scanned)
    }
}

impl Findings {
    pub fn add(&mut self, mut finding: Finding) {
        finding.results.unconfirmed.retain(|check| !self.passed.contains(check));
        let worth = Finding::worth;
        if !finding.results.unconfirmed.is_empty() {
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push(finding);
            return;
        }
        self.is_complete |= finding.is_final;
        if self.best.as_ref().is_none_or(|best| worth(best) <= worth(&finding)) {
            self.best = Some(finding);
        }
    }

    pub fn confirm(&mut self, check: CheckId) {
        self.passed.push(check);
        std::mem::take(&mut self.waiting).into_iter().for_each(|finding| self.add(finding));
    }

    /// A check that keeps final results from being used.
    pub fn awaited(&self) -> Option<CheckId> {
        self.waiting.iter().rfind(|finding| finding.is_final)?.results.unconfirmed.first().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn into_best(self) -> Option<ResultSet> {
        let Finding { mut results, is_final } = self.best?;
        if !is_final {
            results.mark_partial(Reason::Deadline);
        }
        Some(results)
    }
}
