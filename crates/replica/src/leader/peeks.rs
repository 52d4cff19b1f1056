//! Reads of an id for a search, which cannot wait for a write to finish as a get does.
//!
//! A write *takes effect* when the step that removes or changes the old record has settled, or for an
//! insert the one that stores the new. Once that is acked, a peek is given the new record. Before, only the
//! old record's leader knows whether it has been made, so the gateway asks that to vouch for the record.
//! If it has gone, that leader says nothing: the directory answers again as soon as it has the ack.

use std::collections::BTreeMap;

use trellis_store::Located;
use trellis_types::{Address, PointKey};

use super::directory_owner::DirectoryOwner;
use super::listing::Ending;
use super::{LeaderEvent, LeaderTurn};
use crate::context::WriteContext;
use crate::job::Product;
use crate::message::{ItemResponse, ItemTicket};
use crate::state::{DirectoryEntry, DirectoryLookup, Intent, OutboxMessage, Ownership};

/// More contested peeks than this wait in their ids' queues, as gets do.
const MAX_CONTESTED: usize = 8192;

#[derive(Default)]
pub(super) struct Peeks {
    /// The unfinished writes that this leader has begun, or has seen take effect.
    stages: BTreeMap<PointKey, Stage>,
    /// The peeks that are to be answered again once their id's write has taken effect.
    contested: BTreeMap<PointKey, Vec<ItemTicket>>,
    contested_count: usize,
}

enum Stage {
    Begun,
    InEffect(Option<DirectoryEntry>),
}

impl Peeks {
    pub fn handle_intended(&mut self, id: PointKey) {
        self.stages.insert(id, Stage::Begun);
    }

    /// `stored_at` is the ack's answer to `message`.
    pub fn handle_acked(
        &mut self,
        owner: &mut DirectoryOwner,
        (id, intent): (PointKey, &Intent),
        message: &OutboxMessage,
        stored_at: Option<Address>,
    ) {
        if let Some(entry) = intent.entry_in_effect(message, stored_at) {
            self.stages.insert(id, Stage::InEffect(entry));
            for ticket in self.take_contested(id) {
                owner.respond_if_leading(ticket, ItemResponse::Located(entry));
            }
        }
    }

    pub fn handle_finished(&mut self, cx: &mut WriteContext, id: PointKey) {
        self.stages.remove(&id);
        // These are left only if an earlier leader had the ack.
        for ticket in self.take_contested(id) {
            cx.respond(ticket, ItemResponse::NotTaken);
        }
    }

    /// For an id whose delete is under way.
    pub fn ending(&self, id: PointKey) -> Ending {
        match self.stages.get(&id) {
            Some(Stage::Begun) => Ending::NotYet,
            Some(Stage::InEffect(_)) => Ending::Ended,
            None => Ending::InDoubt,
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        self.contested.values().flatten().copied()
    }

    fn take_contested(&mut self, id: PointKey) -> Vec<ItemTicket> {
        let tickets = self.contested.remove(&id).unwrap_or_default();
        self.contested_count -= tickets.len();
        tickets
    }

    pub fn peek(&mut self, turn: &mut LeaderTurn, ticket: ItemTicket, id: PointKey) -> Peeked {
        let state = turn.state;
        if !matches!(state.ownership(id), Ownership::Here) {
            return Peeked::MustQueue;
        }
        let Some(intent) = state.protocol.intents.get(&id) else {
            return match state.directory.lookup(id).or_in_copy(id) {
                DirectoryLookup::Known(entry) => Peeked::Now(ItemResponse::Located(entry)),
                DirectoryLookup::OnDisk(table) => {
                    read(turn, ticket, move || Ok(Some(ItemResponse::Located(table.find(id)?))))
                }
            };
        };
        match (self.stages.get(&id), intent.old) {
            (Some(&Stage::InEffect(entry)), _) => Peeked::Now(ItemResponse::Located(entry)),
            (_, Some(_)) if self.contested_count >= MAX_CONTESTED => Peeked::MustQueue,
            (_, Some(old)) => {
                self.contested.entry(id).or_default().push(ticket);
                self.contested_count += 1;
                Peeked::Now(ItemResponse::Contested(old))
            }
            // A search need not have an insert that has not been acknowledged.
            (Some(Stage::Begun), None) => Peeked::Now(ItemResponse::Located(None)),
            // An earlier leader may have acknowledged it.
            (None, None) => Peeked::MustQueue,
        }
    }
}

pub(super) enum Peeked {
    /// It may be sent once this replica is confirmed as the leader.
    Now(ItemResponse),
    Reading,
    MustQueue,
}

/// At the leader of a contested record's partition: reads the record, if it is still in place.
pub(super) fn vouch(
    turn: &mut LeaderTurn,
    ticket: ItemTicket,
    id: PointKey,
    entry: DirectoryEntry,
) -> Option<ItemResponse> {
    let fetched = move |record: Located| {
        let record = record.read_whole()?;
        let is_wanted = record.id == id && record.revision == entry.version;
        Ok(is_wanted.then_some(ItemResponse::Fetched(Some(record))))
    };
    let index = turn.state.index.read();
    match index.locate(entry.address)? {
        Located::Disk(handle) => {
            read(turn, ticket, move || fetched(Located::Disk(handle)));
            None
        }
        in_ram => fetched(in_ram).ok()?,
    }
}

fn read(
    turn: &mut LeaderTurn,
    ticket: ItemTicket,
    work: impl FnOnce() -> trellis_store::Result<Option<ItemResponse>> + Send + 'static,
) -> Peeked {
    let epoch = turn.epoch;
    turn.cx.read(turn.state.partition, move || match work() {
        Ok(response) => Product::ForLeader(epoch, LeaderEvent::Peeked(ticket, response)),
        Err(error) => Product::Damaged(error),
    });
    Peeked::Reading
}
