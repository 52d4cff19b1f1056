//! Checks that one id's writes and reads have a linearization, by Wing and Gong's search with
//! memoization. A get is a read, and so is a hit of a search.
//!
//! No vector is written twice, which keeps writes with an unknown outcome from blowing up the
//! search. Such an upsert can be left out if no read saw it. Such a delete matters only just before
//! a get that saw nothing.

use rustc_hash::FxHashSet;
use trellis_types::PointKey;

use super::{Breach, Rule};
use crate::history::{IdHistory, RecordedRead, Time};

/// An operation that has to be given a place in the order.
struct RegisterStep {
    is_write: bool,
    /// Which of the id's changes wrote the vector, or `None` for no vector.
    value: Option<usize>,
    sent: Time,
    ended: Time,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Linearization {
    placed: Vec<bool>,
    value: Option<usize>,
    /// How many deletes with an unknown outcome have been placed. They are interchangeable once
    /// sent, so the earliest are used first.
    deletes_used: usize,
}

pub(super) fn check(
    id: PointKey,
    id_history: &IdHistory,
    hits: &[RecordedRead],
) -> Result<(), Breach> {
    let mut steps = Vec::new();
    for reading in id_history.readings.iter().chain(hits) {
        let mut changes = id_history.changes.iter();
        let value = match reading.vector {
            None => None,
            seen => match changes.position(|change| change.vector == seen && !change.refused) {
                None => return Rule::RefusedStaysOut.broken(format!("id {id}: {reading:?}")),
                writer => writer,
            },
        };
        steps.push(RegisterStep {
            is_write: false,
            value,
            sent: reading.sent,
            ended: reading.answered,
        });
    }
    let mut unknown_deletes = Vec::new();
    for (number, change) in id_history.changes.iter().enumerate().filter(|(_, c)| !c.refused) {
        let value = change.vector.map(|_| number);
        if change.is_saved() || value.is_some() && steps.iter().any(|step| step.value == value) {
            steps.push(RegisterStep {
                is_write: true,
                value,
                sent: change.sent,
                ended: change.saved,
            });
        } else if value.is_none() {
            unknown_deletes.push(change.sent);
        }
    }
    match first_dead_end(&steps, &unknown_deletes) {
        None => Ok(()),
        Some(at) => {
            Rule::Linearizable.broken(format!("id {id}: no order explains the reply at {at:?}"))
        }
    }
}

/// `None` if the steps have a linearization. Otherwise, the end time of the operation at which the
/// best attempt got stuck.
fn first_dead_end(steps: &[RegisterStep], unknown_deletes: &[Time]) -> Option<Time> {
    let mut pending =
        vec![Linearization { placed: vec![false; steps.len()], value: None, deletes_used: 0 }];
    let (mut tried, mut farthest) = (FxHashSet::default(), Time::ZERO);
    while let Some(progress) = pending.pop() {
        let unplaced = || steps.iter().enumerate().filter(|&(n, _)| !progress.placed[n]);
        // The next step in the order must have been sent before any unplaced step had ended.
        let horizon = unplaced().map(|(_, step)| step.ended).min()?;
        farthest = farthest.max(horizon);
        let mut choices: Vec<_> = unplaced().filter(|(_, step)| step.sent <= horizon).collect();
        // A read of the current value is placed at once. It changes nothing, so no order gains by
        // putting it off.
        let is_due =
            |(_, step): &&(usize, &RegisterStep)| !step.is_write && step.value == progress.value;
        if let Some(&read) = choices.iter().find(is_due) {
            choices = vec![read];
        }
        for (number, step) in choices {
            let mut next = progress.clone();
            if !step.is_write && step.value != progress.value {
                let delete = unknown_deletes.get(progress.deletes_used);
                if step.value.is_some() || delete.is_none_or(|&sent| sent > horizon) {
                    continue;
                }
                next.deletes_used += 1;
            }
            (next.placed[number], next.value) = (true, step.value);
            if tried.insert(next.clone()) {
                pending.push(next);
            }
        }
    }
    Some(farthest)
}
