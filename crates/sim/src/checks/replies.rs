//! Checks that every request gets one reply in time, and that it succeeds unless a fault excuses
//! it.

use std::time::Duration;

use trellis_node::{Refusal, WriteOutcome};
use trellis_search::Answer;

use super::{Breach, Rule};
use crate::history::{Calm, ClientCall, History, Operation, Response, Time};

/// How long a reply may take in true time. A server's clock may run 4% slow, and its timers fire a
/// little late.
fn allowed(deadline: Duration) -> Duration {
    deadline * 105 / 100 + Duration::from_millis(2)
}

pub(super) fn one_in_time(history: &History) -> Result<(), Breach> {
    let is_sound = |operation: &Operation| match operation.responses[..] {
        [(at, _)] => operation.stalled || at - operation.sent <= allowed(operation.deadline),
        _ => false,
    };
    match history.operations.iter().find(|operation| !is_sound(operation)) {
        Some(operation) => Rule::OneReplyInTime.broken(format!("{operation:?}")),
        None => Ok(()),
    }
}

pub(super) fn available(history: &History) -> Result<(), Breach> {
    for (number, operation) in history.operations.iter().enumerate() {
        // A reply that was due within a calm is late even if it comes after the calm.
        if let (Some(turn), Some((at, _))) = (operation.turn, operation.response())
            && let began = turn_began(operation, &history.operations[..number])
            && at > began + turn
            && history.calm_until(operation, began + turn).is_some()
        {
            return Rule::Available.broken(format!("its turn came at {began:?}: {operation:?}"));
        }
        let (Some(calm), Some((_, response))) = (history.calm_of(operation), operation.response())
        else {
            continue;
        };
        let obstacles = |item| calm.obstacles(operation, item);
        let awaited = |item| calm.awaited(operation, item);
        let is_right = |(item, outcome): (usize, &WriteOutcome)| match outcome {
            WriteOutcome::Saved | WriteOutcome::Refused(Refusal::NoSuchPoint) => true,
            WriteOutcome::Refused(Refusal::NoMajority(blamed)) => {
                obstacles(item).contains(blamed) || awaited(item).contains(blamed)
            }
            WriteOutcome::Unknown => !awaited(item).is_empty(),
            WriteOutcome::Refused(_) => false,
        };
        let served = match response {
            Response::Hits(Answer { partial, missing_partitions: missing, .. }) => {
                *partial != missing.is_empty()
                    && missing.iter().all(|named| calm.lost.contains(named))
                    && obstacles(0).iter().all(|home| missing.contains(home))
            }
            Response::Written(outcomes) => outcomes.iter().enumerate().all(is_right),
            Response::Got(..) => true,
            Response::Failed(_) | Response::Lost => {
                matches!(operation.call, ClientCall::Get(_))
                    && (!obstacles(0).is_empty() || !awaited(0).is_empty())
            }
        };
        if !served {
            let Calm { lost, waiting, .. } = calm;
            return Rule::Available
                .broken(format!("with {lost:?} lost and {waiting:?} waiting, {operation:?}"));
        }
    }
    Ok(())
}

/// When the last of the `earlier` writes of an operation's ids was answered, or else when it was sent.
fn turn_began(operation: &Operation, earlier: &[Operation]) -> Time {
    let ids = operation.call.ids();
    let answered = earlier.iter().filter_map(|write| Some((write.response()?.0, write)));
    let ahead = answered.filter(|&(at, write)| {
        at > operation.sent && write.written_ids().iter().any(|id| ids.contains(id))
    });
    ahead.map(|(at, _)| at).max().unwrap_or(operation.sent)
}
