//! Checks that the second name, under which collections are created and dropped, is a linearizable
//! register.
//!
//! The model is that register, together with the ids' registers of whichever collection it holds.
//! The check splits in two. Each collection's own history is checked like any other. In this file,
//! every reply that a collection gave counts as a read of the name, and a 404 as a read of an empty
//! value. If those reads are linearizable, then each collection's requests were all sent before its
//! drop took effect and answered after its creation did. So the collection's own order fits between
//! those two points.
//!
//! No collection is created twice, so no search for an order is needed (Gibbons and Korach, 1997).
//! A collection must have had the name from the first reply that shows it until the last request
//! that it served was sent, and no read of another value may lie wholly inside that span.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_node::WriteOutcome;
use trellis_types::CollectionId;

use super::{Breach, Rule};
use crate::history::{History, NameCall, NameOperation, NameResponse, Operation, Response, Time};
use crate::nemesis::GRACE;

/// How long a lookup or a drop may take, once the grace period is over.
const PROMPTLY: Duration = Duration::from_secs(1);

/// What the clients' history shows about when the name had one value: the earliest reply that
/// showed the value, and the latest request that was served with it.
#[derive(Clone, Copy, Debug)]
struct ValueSpan {
    first_answered: Time,
    last_sent: Time,
}

impl ValueSpan {
    /// Whether each of the two values must have come before the other, which no order can satisfy.
    fn conflicts_with(self, other: Self) -> bool {
        self.first_answered < other.last_sent && other.first_answered < self.last_sent
    }
}

pub(super) fn check(history: &History, lasting: CollectionId) -> Result<(), Breach> {
    let broken = |evidence| Rule::NameIsLinearizable.broken(evidence);
    let mut spans = Vec::from_iter(spans(history, lasting));
    spans.sort_by_key(|(_, span)| span.first_answered);
    let operations = || history.name_operations.iter().filter(|operation| !is_refused(operation));

    for (earlier, (collection, span)) in spans.iter_mut().enumerate() {
        let creations = operations().filter(|operation| {
            matches!(operation.call, NameCall::Create | NameCall::Import)
                && operation.sent <= span.first_answered
        });
        if creations.count() <= earlier {
            return broken(format!("nothing can have created {collection}, seen in {span:?}"));
        }
        let drops = || operations().filter(|o| o.call == NameCall::Drop(Some(*collection)));
        let mut acknowledged = drops().filter_map(done);
        if let Some((at, _)) = acknowledged.next()
            && (at < span.last_sent || acknowledged.next().is_some())
        {
            return broken(format!("{collection} was dropped by {at:?}, but seen in {span:?}"));
        }
        // The collection keeps the name at least until the first drop of it is sent.
        let first_drop = drops().map(|drop| drop.sent).min();
        span.last_sent = span.last_sent.max(first_drop.unwrap_or(Time::MAX));
    }

    let absences = operations().filter_map(|operation| match operation.response? {
        (at, NameResponse::NoSuchCollection) => {
            Some((None, ValueSpan { first_answered: at, last_sent: operation.sent }))
        }
        _ => None,
    });
    let presences = spans.iter().map(|&(collection, span)| (Some(collection), span));
    for (value, reading) in presences.chain(absences) {
        let is_rival = |&&(other, span): &&(CollectionId, ValueSpan)| {
            Some(other) != value && span.conflicts_with(reading)
        };
        if let Some((other, span)) = spans.iter().find(is_rival) {
            return broken(format!("{value:?} was seen in {reading:?}, but {other} in {span:?}"));
        }
    }
    Ok(())
}

fn spans(history: &History, lasting: CollectionId) -> BTreeMap<CollectionId, ValueSpan> {
    // An import's rows are recorded as a write at time zero. No client made that write, so it is
    // left out.
    let requests =
        history.operations.iter().filter(|o| o.collection != lasting && o.sent > Time::ZERO);
    let served = requests.filter_map(|o| Some((o.sent, (served_at(o)?, o.collection))));
    let named = history.name_operations.iter().filter_map(|o| Some((o.sent, done(o)?)));
    let mut spans = BTreeMap::new();
    for (sent, (answered, collection)) in served.chain(named) {
        let span = spans
            .entry(collection)
            .or_insert(ValueSpan { first_answered: answered, last_sent: sent });
        span.first_answered = span.first_answered.min(answered);
        span.last_sent = span.last_sent.max(sent);
    }
    spans
}

/// When a reply proved that the operation's collection existed, if one did. A partial reply with no
/// hits is no proof: a server that can reach no replica gives that, and cannot tell whether the
/// collection still exists.
fn served_at(operation: &Operation) -> Option<Time> {
    let (at, response) = operation.response()?;
    let is_served = match response {
        Response::Written(outcomes) => outcomes.contains(&WriteOutcome::Saved),
        Response::Got(..) => true,
        Response::Hits(answer) => !answer.partial || !answer.hits.is_empty(),
        Response::Failed(_) | Response::Lost => false,
    };
    is_served.then_some(at)
}

fn done(operation: &NameOperation) -> Option<(Time, CollectionId)> {
    match operation.response? {
        (at, NameResponse::Done(collection)) => Some((at, collection)),
        _ => None,
    }
}

fn is_refused(operation: &NameOperation) -> bool {
    matches!(operation.response, Some((_, NameResponse::Refused)))
}

/// Checks that, with at most one server faulty, a lookup or a drop through any other is answered
/// promptly after the grace period, even if it was sent as the fault began.
pub(super) fn available(history: &History) -> Result<(), Breach> {
    let is_bound = |o: &&NameOperation| matches!(o.call, NameCall::Lookup | NameCall::Drop(_));
    for calm in history.calm.iter().filter(|calm| calm.troubled.len() <= 1) {
        for operation in history.name_operations.iter().filter(is_bound) {
            let due = operation.sent.max(calm.from) + PROMPTLY;
            let is_answered = operation.response.is_some_and(|(at, _)| at <= due);
            // A server whose disk has just been mended is still the faulty one, until it tries that again.
            let is_in_grace = operation.sent < calm.from;
            if operation.sent + GRACE >= calm.from
                && !(is_in_grace && operation.was_closed && is_refused(operation))
                && due <= calm.to
                && !calm.troubled.contains(&operation.server)
                && (!is_answered || is_refused(operation))
            {
                return Rule::Available.broken(format!("due at {due:?}, {operation:?}"));
            }
        }
    }
    Ok(())
}
