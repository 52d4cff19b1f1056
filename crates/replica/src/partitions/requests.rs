//! What clients ask of the write path. Each request gets exactly one
//! [`Output::Reply`](crate::Output::Reply), by the end of its time-out. A check's begins anew
//! whenever it makes progress.

use std::time::Duration;

use trellis_consensus::Groups;
use trellis_types::payload::MAX_REPLY_BYTES;
use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{CollectionId, Moment};

use super::Partitions;
use crate::check::Check;
use crate::context::OwnRequest;
use crate::gateway::Listing;
use crate::request::AcceptedRequest;
use crate::{Error, Lookups, Operation, RequestId, Wanted};

const MAX_CHECKS: usize = 16;

impl Partitions {
    pub fn handle_request(
        &mut self,
        id: RequestId,
        collection: CollectionId,
        operation: Operation,
        timeout: Duration,
        now: Moment,
    ) {
        let cx = &mut self.cx;
        cx.note_event(now);
        let Some(layout) = cx.layouts.get(&collection).cloned() else {
            return cx.reply(id, Err(Error::not_served()));
        };
        let siblings =
            layout.family.siblings().iter().filter(|_| matches!(operation, Operation::Write(_)));
        let siblings = siblings.map(|(id, name)| Some((cx.layouts.get(id)?.clone(), name.clone())));
        let Some(siblings) = siblings.collect() else {
            return cx.reply(id, Err(Error::not_served()));
        };
        let request = AcceptedRequest { id, layout, deadline: now + timeout, siblings };
        match operation {
            Operation::Write(writes) => self.gateway.write(cx, request, writes),
            Operation::Get(ids) => {
                self.gateway.read(cx, request, Wanted::Points(ids), MAX_REPLY_BYTES)
            }
            Operation::Read { wanted, most_payload_bytes } => {
                self.gateway.read(cx, request, wanted, most_payload_bytes)
            }
            Operation::List(from) => self.gateway.list(cx, request, Listing::From(from)),
            Operation::BeginFill(fill) => self.gateway.list(cx, request, Listing::BeginFill(fill)),
            Operation::Graves(partition) => {
                let graves = self.replicas.get(&partition).map(|it| {
                    let (graves, layout) = (&it.state.protocol.graves, &it.state.layout);
                    crate::WritePathReply::Graves(
                        graves.clone(),
                        layout.version,
                        layout.directory_owners().to_vec(),
                    )
                });
                cx.reply(id, graves.ok_or_else(Error::not_served))
            }
            Operation::Inserts(partition) => {
                let inserts = self.replicas.get(&partition).map(|replica| {
                    // Those of a sealed partition never end.
                    let intents = replica
                        .state
                        .protocol
                        .intents
                        .iter()
                        .filter(|_| !replica.state.is_sealed());
                    intents.filter(|(_, it)| it.old.is_none()).map(|(&id, _)| id).collect()
                });
                cx.reply(
                    id,
                    inserts.map(crate::WritePathReply::Inserts).ok_or_else(Error::not_served),
                )
            }
            Operation::Locate(shares) => {
                self.locating.push((id, shares));
                cx.resume_soon();
            }
            Operation::Check if self.checks.len() >= MAX_CHECKS => {
                cx.reply(id, Err(Error::Overloaded))
            }
            Operation::Check => self.checks.push(Check::new(cx, request)),
        }
    }

    /// Answers the requests to locate ids, which need the groups' logs.
    pub(super) fn locate(&mut self, groups: &Groups) {
        for (request, shares) in std::mem::take(&mut self.locating) {
            let begin = |(partition, ids)| {
                Lookups::begin(&self.replicas.get(&partition)?.state, groups, ids, self.cx.now)
            };
            let lookups = shares.into_iter().map(begin).collect();
            self.cx.reply(request, Ok(crate::WritePathReply::Located(lookups)));
        }
    }

    pub(super) fn begin_own_requests(&mut self) {
        for OwnRequest { id, collection, operation } in std::mem::take(&mut self.cx.own_requests) {
            let is_read = matches!(operation, Operation::Get(_));
            let timeout = if is_read { LONGEST_ELECTION } else { 2 * LONGEST_ELECTION };
            self.handle_request(id, collection, operation, timeout, self.cx.now);
        }
    }

    /// Whether a client's write or get has yet to be answered.
    pub fn has_requests(&self) -> bool {
        self.gateway.has_requests()
    }
}
