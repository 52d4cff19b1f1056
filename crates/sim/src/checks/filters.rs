//! Checks filtered searches, by working out which payloads each point may have had while one ran.

use std::collections::BTreeMap;
use std::ops::Range;

use trellis_types::{Metric, PointKey};

use super::searches::{IdHistories, Proofs, is_nearer_than_last, meanings};
use super::{Breach, Rule};
use crate::history::{ClientCall, History, RecordedWrite, Time};
use crate::wanted::last_write;

/// Each id's changes of payload, with their numbers.
struct Changes<'a>(BTreeMap<PointKey, Vec<(u64, RecordedWrite<'a>)>>);

impl Changes<'_> {
    /// The writes that may have been the last to set the payload of `upsert`'s vector, at some time in `span`.
    fn possible(
        &self,
        id: PointKey,
        upsert: &RecordedWrite,
        span: &Range<Time>,
    ) -> Vec<Option<u64>> {
        let changes = self.0.get(&id).into_iter().flatten();
        let outlasts = |write: &RecordedWrite| {
            !changes.clone().any(|(_, later)| write.saved < later.sent && later.saved < span.start)
        };
        let possible = changes.clone().filter(|(_, change)| {
            !change.refused
                && change.sent <= span.end
                && upsert.sent <= change.saved
                && outlasts(change)
        });
        possible
            .map(|change| Some(change.0))
            .chain(outlasts(upsert).then_some(upsert.payload))
            .collect()
    }
}

pub(super) fn check(
    history: &History,
    (id_histories, proofs): (&IdHistories, &Proofs),
    metric: Metric,
) -> Result<(), Breach> {
    let mut changes = Changes(BTreeMap::new());
    for operation in &history.operations {
        if let ClientCall::SetPayload(id, number) = operation.call {
            let change = RecordedWrite::new(None, 0, operation.sent, operation.response());
            changes.0.entry(id).or_default().push((number, change));
        }
    }
    for (search, query, answered, answer) in history.searches() {
        let ClientCall::Filtered { k, wanted, .. } = search.call else { continue };
        let span = search.sent..answered;
        for hit in &answer.hits {
            let upserts = meanings(id_histories, hit, query, answered, metric);
            let mut possible = upserts
                .flat_map(|at| changes.possible(hit.id, &id_histories[&hit.id].changes[at], &span));
            let shown =
                answer.payloads.iter().find(|it| it.0 == hit.id).map(|it| last_write(&it.2));
            if !possible
                .any(|write| wanted.admits(write) && shown.is_none_or(|shown| shown == write))
            {
                return Rule::HitsMatch.broken(format!("{hit:?} of {search:?}"));
            }
        }
        for (&id, id_history) in id_histories.iter().filter(|_| !answer.partial) {
            let is_due = |write: &RecordedWrite| {
                let is_result = |vector: &[f32]| {
                    answer.hits.len() < k
                        || search.is_exact && is_nearer_than_last(metric, query, vector, answer)
                        || vector == query && metric != Metric::Dot
                };
                write.vector.is_some_and(is_result)
                    && changes
                        .possible(id, write, &span)
                        .into_iter()
                        .all(|last| wanted.admits(last))
            };
            let stays_due = |(number, write)| {
                is_due(write) && proofs.is_current(id, id_history, number, span.clone(), is_due)
            };
            if answer.hits.iter().all(|hit| hit.id != id)
                && id_history.changes.iter().enumerate().any(stays_due)
            {
                return Rule::MatchesAreFound.broken(format!("id {id} is not in {search:?}"));
            }
        }
    }
    Ok(())
}
