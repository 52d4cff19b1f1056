//! Checks that the alias is a linearizable register. Switches write it, and a drop of its collection empties it.
//!
//! A lookup's value must come from a write that was sent before the lookup was answered. And no other
//! value may have been shown between that write's acknowledgement and the lookup's request.

use std::time::Duration;

use trellis_types::CollectionId;

use super::{Breach, Rule};
use crate::history::{AliasCall, AliasOperation, History, NameCall, NameResponse, Time};

/// How long a lookup may take, once the grace period is over. It may have to be repeated, at a tick.
const PROMPTLY: Duration = Duration::from_secs(1);

type Value = Option<CollectionId>;

/// When an operation's reply showed the alias's value, and that value.
fn shown(operation: &AliasOperation) -> Option<(Time, Value)> {
    match operation.response? {
        (at, NameResponse::Done(collection)) => Some((at, Some(collection))),
        (at, NameResponse::NoSuchCollection) => Some((at, None)),
        (_, NameResponse::Refused) => None,
    }
}

/// A write's value, when it was sent, and by when it had taken effect. A refused one gives `None`.
fn write(
    value: Value,
    sent: Time,
    response: Option<(Time, NameResponse)>,
) -> Option<(Value, Time, Time)> {
    match response {
        Some((_, NameResponse::Refused)) => None,
        _ => Some((value, sent, response.map_or(Time::MAX, |(at, _)| at))),
    }
}

pub(super) fn check(history: &History) -> Result<(), Breach> {
    let operations = || history.alias_operations.values();
    let switches = operations().filter_map(|operation| match operation.call {
        AliasCall::Switch(target) => write(target, operation.sent, operation.response),
        AliasCall::Lookup | AliasCall::Search => None,
    });
    let drops =
        history.name_operations.iter().filter(|o| matches!(o.call, NameCall::Drop(Some(_))));
    let drops = drops.filter_map(|drop| write(None, drop.sent, drop.response));
    let writes = Vec::from_iter(switches.chain(drops).chain([(None, Time::ZERO, Time::ZERO)]));
    for lookup in operations().filter(|o| !matches!(o.call, AliasCall::Switch(_))) {
        let Some((answered, value)) = shown(lookup) else { continue };
        let sources = writes.iter().filter(|&&(of, sent, _)| of == value && sent <= answered);
        let Some(written_by) = sources.map(|&(.., by)| by).max() else {
            return Rule::AliasIsLinearizable.broken(format!("nothing explains {lookup:?}"));
        };
        let came_between = |other: &&AliasOperation| {
            other.sent > written_by
                && shown(other).is_some_and(|(at, of)| at < lookup.sent && of != value)
        };
        if let Some(other) = operations().find(came_between) {
            return Rule::AliasIsLinearizable.broken(format!("{lookup:?} came after {other:?}"));
        }
    }
    Ok(())
}

/// Checks that, with at most one server faulty, every lookup through any other is answered promptly.
pub(super) fn available(history: &History) -> Result<(), Breach> {
    for calm in history.calm.iter().filter(|calm| calm.troubled.len() <= 1) {
        for lookup in history.alias_operations.values().filter(|o| o.call == AliasCall::Lookup) {
            let due = lookup.sent + PROMPTLY;
            if calm.from <= lookup.sent
                && due <= calm.to
                && !calm.troubled.contains(&lookup.server)
                && shown(lookup).is_none_or(|(at, _)| at > due)
            {
                return Rule::Available.broken(format!("due at {due:?}, {lookup:?}"));
            }
        }
    }
    Ok(())
}
