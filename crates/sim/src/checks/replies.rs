//! That requests end, in time, and well when they have no excuse.

use std::time::Duration;

use trellis_node::Outcome;
use trellis_search::Answer;

use super::{Breach, Rule};
use crate::history::{Calm, History, Operation, Response};

/// A server's clock may run 4% slow, and its timers fire a little late.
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
    for operation in history.operations.iter().filter(|operation| !operation.stalled) {
        let Some((at, response)) = operation.response() else { continue };
        let applies = |calm: &&Calm| {
            calm.from <= operation.sent
                && at < calm.to
                && !calm.troubled.contains(&operation.server)
        };
        let Some(Calm { lost, .. }) = history.calm.iter().find(applies) else { continue };
        let served = match response {
            Response::Hits(Answer { partial, missing_partitions: missing, .. }) => {
                !partial || !missing.is_empty() && missing.iter().all(|p| lost.contains(p))
            }
            _ if operation.involves.iter().any(|partition| lost.contains(partition)) => true,
            Response::Written(outcomes) => outcomes.iter().all(|&item| item == Outcome::Saved),
            Response::Got(_) => true,
            Response::Failed(_) | Response::Lost => false,
        };
        if !served {
            return Rule::Available.broken(format!("with {lost:?} lost, {operation:?}"));
        }
    }
    Ok(())
}
