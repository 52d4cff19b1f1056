//! Checks the payloads that gets return. Each change adds a member of its own, so a payload shows
//! exactly which changes it includes.

use std::collections::{BTreeMap, BTreeSet};

use trellis_node::Write;
use trellis_types::PointKey;
use trellis_types::payload::Payload;

use super::{Breach, Rule};
use crate::history::{ClientCall, History, Operation, RecordedWrite, Response, Time};

#[derive(Default)]
struct PayloadHistory<'a> {
    /// Each with its stored payload.
    upserts: Vec<(RecordedWrite<'a>, &'a [u8])>,
    changes: BTreeMap<u64, RecordedWrite<'a>>,
    gets: Vec<&'a Operation>,
}

pub(super) fn check(history: &History) -> Result<(), Breach> {
    let mut by_id = BTreeMap::<PointKey, PayloadHistory>::new();
    for operation in &history.operations {
        let recorded =
            |vector, item| RecordedWrite::new(vector, item, operation.sent, operation.response());
        match &operation.call {
            ClientCall::Write(writes) => {
                for (item, write) in writes.iter().enumerate() {
                    if let Write::Upsert { id, vector, payload } = write {
                        let upsert = (recorded(Some(vector), item), &payload[..]);
                        by_id.entry(*id).or_default().upserts.push(upsert);
                    }
                }
            }
            ClientCall::SetPayload(id, number) => {
                by_id.entry(*id).or_default().changes.insert(*number, recorded(None, 0));
            }
            ClientCall::Get(id) => by_id.entry(*id).or_default().gets.push(operation),
            ClientCall::Search { .. } | ClientCall::Filtered { .. } => {}
        }
    }
    by_id.values().try_for_each(PayloadHistory::check)
}

impl PayloadHistory<'_> {
    fn check(&self) -> Result<(), Breach> {
        // For each change that a get has shown: on which upsert, and when it was first shown.
        let mut shown = BTreeMap::<u64, (usize, Time)>::new();
        for get in &self.gets {
            let Some((answered, Response::Got(Some(vector), payload))) = get.response() else {
                continue;
            };
            let broken = |what: String| Rule::PayloadIsCurrent.broken(format!("{what}: {get:?}"));
            let number = self.upserts.iter().position(|(upsert, _)| upsert.vector == Some(vector));
            let number = number.expect("the register's check has passed");
            let (upsert, upserted) = self.upserts[number];
            let Some((base, included)) = parts(payload) else {
                return broken("it is malformed".into());
            };
            if parts(upserted).is_none_or(|(sent, _)| sent != base) {
                return broken("it is not of this vector".into());
            }
            for &change in &included {
                let (on, at) = shown.entry(change).or_insert((number, answered));
                *at = answered.min(*at);
                let is_possible =
                    |c: &RecordedWrite| !c.refused && c.sent <= answered && upsert.sent <= c.saved;
                if *on != number || !self.changes.get(&change).is_some_and(is_possible) {
                    return broken(format!("it has change {change}"));
                }
            }
            for (change, write) in &self.changes {
                let was_saved = upsert.saved < write.sent && write.saved < get.sent;
                let was_shown =
                    shown.get(change).is_some_and(|&(on, at)| on == number && at < get.sent);
                if (was_saved || was_shown) && !included.contains(change) {
                    return broken(format!("it lacks change {change}"));
                }
            }
        }
        Ok(())
    }
}

/// What an upsert put in a stored payload, and the numbers of the changes in it.
fn parts(stored: &[u8]) -> Option<(Option<&str>, BTreeSet<u64>)> {
    let mut members = Payload::decode(stored)?.members()?;
    let base = members.remove("upsert");
    members.retain(|name, _| !crate::wanted::MEMBERS.contains(&name.as_str()));
    Some((base, members.keys().map(|name| name.parse().ok()).collect::<Option<_>>()?))
}
