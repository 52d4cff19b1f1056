//! Checks what searches may and must return. A hit's distance identifies which of its id's vectors
//! it was ranked by.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trellis_search::{Answer, EngineHit};
use trellis_types::{Metric, PointKey};

use super::{Breach, Rule};
use crate::history::{
    Calm, ClientCall, History, IdHistory, Operation, RecordedRead, RecordedWrite, Time,
};

/// How long an overwritten vector's forwarding pointer lasts.
const FORWARDED_FOR: Time = Time::from_secs(1);

pub(super) type IdHistories<'a> = BTreeMap<PointKey, IdHistory<'a>>;

/// For an id and one of its changes, when a client first had proof that the change had taken
/// effect.
pub(super) struct Proofs(BTreeMap<(PointKey, usize), Time>);

pub(super) fn check(
    history: &History,
    id_histories: &IdHistories,
    metric: Metric,
) -> Result<u64, Breach> {
    let proofs = Proofs::gather(history, id_histories, metric);
    let mut upserts = BTreeMap::new();
    for (&id, id_history) in id_histories {
        for (number, change) in id_history.changes.iter().enumerate() {
            upserts.extend(change.vector.map(|vector| (bits(vector), (id, number))));
        }
    }
    let mut obligations = 0;
    for (search, query, answered, answer) in history.searches() {
        check_order(search, answer)?;
        for hit in &answer.hits {
            let mut meant = meanings(id_histories, hit, query, answered, metric).peekable();
            if meant.peek().is_none() {
                return Rule::RefusedStaysOut.broken(format!("{hit:?} of {search:?}"));
            }
            if meant.all(|number| {
                proofs.is_replaced(hit.id, &id_histories[&hit.id], number, search.sent)
            }) {
                return Rule::DeletedStaysOut.broken(format!("{hit:?} of {search:?}"));
            }
        }
        if let ClientCall::Filtered { .. } = search.call {
            continue;
        }
        let is_there = |&&(id, number): &&(PointKey, usize)| {
            proofs.is_current(id, &id_histories[&id], number, search.sent..answered, |_| false)
        };
        if matches!(search.call, ClientCall::Search { k, .. } if !answer.partial && answer.hits.len() < k && upserts.values().filter(is_there).count() >= k)
        {
            return Rule::FullHasAllHits.broken(format!("{search:?}"));
        }
        let has_its_homes = |calm: &Calm| calm.obstacles(search, 0).is_empty();
        let is_near = |vector: &[f32]| is_nearer_than_last(metric, query, vector, answer);
        let lacks = |id| answer.hits.iter().all(|hit| hit.id != id);
        let stays_near = |change: &RecordedWrite| change.vector.is_some_and(is_near);
        for &(id, number) in upserts.values().filter(|_| search.is_exact && !answer.partial) {
            let id_history = &id_histories[&id];
            if lacks(id)
                && stays_near(&id_history.changes[number])
                && proofs.is_current(id, id_history, number, search.sent..answered, stays_near)
            {
                return Rule::SavedIsFound
                    .broken(format!("id {id} is not in the exact {search:?}"));
            }
        }
        // Whether an overwrite still obliges this search to return the id: the new vector must be
        // near enough to be a result, and the forwarding pointer must have existed when it began.
        let keeps_it_a_result = |change: &RecordedWrite| {
            let has_forwarding_pointer = change.sent >= search.sent
                || answered < change.sent + FORWARDED_FOR
                    && !history.has_reload_between(change.sent, answered);
            !answer.partial && has_forwarding_pointer && stays_near(change)
        };
        // Under the dot product a vector need not be its own nearest.
        if let Some(&(id, number)) = upserts.get(&bits(query))
            && metric != Metric::Dot
            && (!answer.partial || history.calm_of(search).is_some_and(has_its_homes))
            && proofs.is_current(
                id,
                &id_histories[&id],
                number,
                search.sent..answered,
                keeps_it_a_result,
            )
        {
            obligations += 1;
            if lacks(id) {
                return Rule::SavedIsFound.broken(format!("id {id} is not in {search:?}"));
            }
        }
    }
    super::filters::check(history, (id_histories, &proofs), metric)?;
    Ok(obligations)
}

pub(super) fn is_nearer_than_last(
    metric: Metric,
    query: &[f32],
    vector: &[f32],
    answer: &Answer,
) -> bool {
    let last = answer.hits.last().map_or(f64::MAX, |hit| hit.distance.into());
    distance(metric, query, vector) < last - tolerance(last)
}

/// Each id's hits, as reads of that id. A hit that could stand for either of two vectors is left
/// out.
pub(super) fn readings<'a>(
    history: &History,
    id_histories: &IdHistories<'a>,
    metric: Metric,
) -> BTreeMap<PointKey, Vec<RecordedRead<'a>>> {
    let mut readings = BTreeMap::<PointKey, Vec<RecordedRead>>::new();
    for (search, query, answered, answer) in history.searches() {
        for hit in &answer.hits {
            if let [number] =
                Vec::from_iter(meanings(id_histories, hit, query, answered, metric))[..]
            {
                let (vector, sent) = (id_histories[&hit.id].changes[number].vector, search.sent);
                readings.entry(hit.id).or_default().push(RecordedRead { vector, sent, answered });
            }
        }
    }
    readings
}

fn check_order(search: &Operation, answer: &Answer) -> Result<(), Breach> {
    let ids: BTreeSet<PointKey> = answer.hits.iter().map(|hit| hit.id).collect();
    let too_many = matches!(search.call, ClientCall::Search { k, .. } | ClientCall::Filtered { k, .. } if answer.hits.len() > k);
    if too_many || ids.len() < answer.hits.len() || !answer.hits.is_sorted_by_key(|h| h.distance) {
        return Rule::HitsAreOrdered.broken(format!("{search:?}"));
    }
    Ok(())
}

impl Proofs {
    fn gather(history: &History, id_histories: &IdHistories, metric: Metric) -> Self {
        let mut proofs = BTreeMap::new();
        let mut prove = |key, at: Time| {
            let earliest = proofs.entry(key).or_insert(at);
            *earliest = at.min(*earliest);
        };
        for (&id, id_history) in id_histories {
            for (number, change) in id_history.changes.iter().enumerate() {
                prove((id, number), change.saved);
                let seen = id_history
                    .readings
                    .iter()
                    .filter(|r| r.vector.is_some() && r.vector == change.vector);
                seen.for_each(|reading| prove((id, number), reading.answered));
            }
        }
        for (_, query, answered, answer) in history.searches() {
            for hit in &answer.hits {
                if let [number] =
                    meanings(id_histories, hit, query, answered, metric).collect::<Vec<_>>()[..]
                {
                    prove((hit.id, number), answered);
                }
            }
        }
        Self(proofs)
    }

    /// Whether change `number` was certainly replaced before `time`: a later write had been saved,
    /// or a later get had seen something else.
    fn is_replaced(&self, id: PointKey, id_history: &IdHistory, number: usize, time: Time) -> bool {
        let (effective, vector) = (self.0[&(id, number)], id_history.changes[number].vector);
        id_history.changes.iter().any(|later| effective < later.sent && later.saved < time)
            || (id_history.readings.iter())
                .any(|get| effective < get.sent && get.answered < time && get.vector != vector)
    }

    /// Whether change `number` was saved before `span` began, and no other change can have followed
    /// it by the end of `span`, except those that are `allowed`.
    pub fn is_current(
        &self,
        id: PointKey,
        id_history: &IdHistory,
        number: usize,
        span: Range<Time>,
        allowed: impl Fn(&RecordedWrite) -> bool,
    ) -> bool {
        let write = &id_history.changes[number];
        let harmless = |(other, change): (usize, &RecordedWrite)| {
            other == number
                || change.refused
                || change.sent > span.end
                || self.0[&(id, other)] < write.sent
                || allowed(change)
        };
        write.saved < span.start && id_history.changes.iter().enumerate().all(harmless)
    }
}

/// The changes of the hit's id that could have put a vector at that distance from the query.
pub(super) fn meanings(
    id_histories: &IdHistories,
    hit: &EngineHit,
    query: &[f32],
    answered: Time,
    metric: Metric,
) -> impl Iterator<Item = usize> {
    let changes = id_histories.get(&hit.id).into_iter().flat_map(|id_history| &id_history.changes);
    let explains = move |vector| is_at(metric, query, vector, hit);
    changes.enumerate().filter_map(move |(number, change)| {
        let possible = !change.refused && change.sent <= answered;
        (possible && explains(change.vector?)).then_some(number)
    })
}

/// Whether a hit can be this vector.
pub fn is_at(metric: Metric, query: &[f32], vector: &[f32], hit: &EngineHit) -> bool {
    let truth = distance(metric, query, vector);
    (truth - f64::from(hit.distance)).abs() <= tolerance(truth)
}

fn tolerance(distance: f64) -> f64 {
    1e-5 * (1.0 + distance.abs())
}

/// The distance is implemented again here, so that the check does not depend on the code that it
/// checks.
fn distance(metric: Metric, a: &[f32], b: &[f32]) -> f64 {
    let dot = |a: &[f32], b: &[f32]| -> f64 {
        a.iter().zip(b).map(|(&x, &y)| f64::from(x) * f64::from(y)).sum()
    };
    match metric {
        Metric::L2 => dot(a, a) + dot(b, b) - 2.0 * dot(a, b),
        Metric::Cosine => 1.0 - dot(a, b) / (dot(a, a) * dot(b, b)).sqrt(),
        Metric::Dot => -dot(a, b),
    }
}

fn bits(vector: &[f32]) -> Vec<u32> {
    vector.iter().map(|component| component.to_bits()).collect()
}
