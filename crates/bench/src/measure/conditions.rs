//! The conditions that a load must meet, all at once, to count as held.

use super::report::Figures;
use super::servers::ratio;

pub const MIN_RECALL: f64 = 0.95;
pub const P99_UNDER_MS: f64 = 15.0;
/// The greatest allowed share of searches that are partial or errors, and of writes that are not
/// saved.
const MAX_FAILED_SHARE: f64 = 0.001;

/// A description of each condition that was not met. Recall is judged only if it was scored.
pub fn unmet(figures: &Figures, p99_under_ms: f64) -> Vec<String> {
    let Figures { recall, searches, writes, backlog, wrong_answers } = figures;
    let mut unmet = Vec::new();
    if wrong_answers.count > 0 {
        unmet.push(format!("{} wrong answers", wrong_answers.count));
    }
    if let Some(recall) = recall.filter(|recall| recall.mean < MIN_RECALL) {
        unmet.push(format!("recall {:.4}", recall.mean));
    }
    if searches.latency_ms.p99 >= p99_under_ms {
        unmet.push(format!("p99 {:.1} ms", searches.latency_ms.p99));
    }
    let incomplete = ratio((searches.partial + searches.errors) as f64, searches.sent as f64);
    if incomplete > MAX_FAILED_SHARE {
        unmet.push(format!("{:.2}% of searches partial or errors", 100.0 * incomplete));
    }
    let unsaved = writes.refused + writes.unknown;
    let unsaved = ratio(unsaved as f64, (unsaved + writes.saved) as f64);
    if unsaved > MAX_FAILED_SHARE {
        unmet.push(format!("{:.2}% of writes not saved", 100.0 * unsaved));
    }
    unmet.extend(backlog.growing.iter().map(|queue| format!("{queue} piling up")));
    unmet
}

#[cfg(test)]
mod tests {
    use super::super::report::RecallFigures;
    use super::*;
    use crate::answers::AnswerBreach;

    /// Figures on the passing edge of every condition, with one change.
    fn unmet_after(change: impl FnOnce(&mut Figures)) -> Vec<String> {
        let mut figures = Figures::default();
        let Figures { recall, searches, writes, .. } = &mut figures;
        *recall = Some(RecallFigures { mean: 0.95, ..RecallFigures::default() });
        searches.sent = 10_000;
        searches.partial = 5;
        searches.errors = 5;
        searches.latency_ms.p99 = 14.99;
        writes.saved = 999;
        writes.refused = 1;
        change(&mut figures);
        unmet(&figures, P99_UNDER_MS)
    }

    #[test]
    fn each_condition_fails_by_itself_just_past_its_edge() {
        assert!(unmet_after(|_| {}).is_empty());
        assert_eq!(unmet_after(|f| f.recall.as_mut().unwrap().mean = 0.9499), ["recall 0.9499"]);
        assert_eq!(unmet_after(|f| f.searches.latency_ms.p99 = 15.0), ["p99 15.0 ms"]);
        assert_eq!(
            unmet_after(|f| f.searches.partial = 6),
            ["0.11% of searches partial or errors"]
        );
        assert_eq!(unmet_after(|f| f.writes.unknown = 1), ["0.20% of writes not saved"]);
        assert_eq!(
            unmet_after(|f| f.backlog.growing = vec!["outbox messages"]),
            ["outbox messages piling up"]
        );
        let wrong = AnswerBreach::Duplicate { id: 1 };
        assert_eq!(unmet_after(|f| f.wrong_answers.record(wrong)), ["1 wrong answers"]);
    }
}
