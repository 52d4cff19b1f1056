//! What clients ask of the write path. Each request gets exactly one
//! [`Output::Reply`](crate::Output::Reply), by the end of its time-out. A check's begins anew
//! whenever it makes progress.

use std::time::Duration;

use trellis_types::payload::MAX_REPLY_BYTES;
use trellis_types::{CollectionId, Moment};

use super::Partitions;
use crate::check::Check;
use crate::request::AcceptedRequest;
use crate::{Error, Operation, RequestId, Wanted};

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
        let Some(layout) = self.layouts.get(&collection).cloned() else {
            return cx.reply(id, Err(Error::not_served()));
        };
        let request = AcceptedRequest { id, layout, deadline: now + timeout };
        match operation {
            Operation::Write(writes) => self.gateway.write(cx, request, writes),
            Operation::Get(ids) => {
                self.gateway.read(cx, request, Wanted::Points(ids), MAX_REPLY_BYTES)
            }
            Operation::Read { wanted, most_payload_bytes } => {
                self.gateway.read(cx, request, wanted, most_payload_bytes)
            }
            Operation::List(from) => self.gateway.list(cx, request, from),
            Operation::Graves(partition) => {
                let graves =
                    self.replicas.get(&partition).map(|it| it.state.protocol.graves.clone());
                cx.reply(
                    id,
                    graves.map(crate::WritePathReply::Graves).ok_or_else(Error::not_served),
                )
            }
            Operation::Check if self.checks.len() >= MAX_CHECKS => {
                cx.reply(id, Err(Error::Overloaded))
            }
            Operation::Check => self.checks.push(Check::new(cx, request)),
        }
    }

    /// Whether a client's write or get has yet to be answered.
    pub fn has_requests(&self) -> bool {
        self.gateway.has_requests()
    }
}
