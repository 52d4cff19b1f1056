//! Reads of an id for a search, which cannot wait for a write to finish as a get does.
//!
//! A write *takes effect* when the step that removes or changes the old record has settled, or for an
//! insert the one that stores the new. Once that is acked, a peek is given the new record. Before, only the
//! old record's leader knows whether it has been made, so the gateway asks that to vouch for the record.

use std::collections::BTreeMap;

use trellis_store::Located;
use trellis_types::{Address, PointKey};

use super::{LeaderEvent, LeaderTurn};
use crate::job::Product;
use crate::message::{ItemResponse, ItemTicket};
use crate::state::{DirectoryEntry, DirectoryLookup, Intent, OutboxMessage, Ownership};

/// The unfinished writes that this leader has begun, or has seen take effect.
#[derive(Default)]
pub(super) struct Peeks(BTreeMap<PointKey, Stage>);

enum Stage {
    Begun,
    InEffect(Option<DirectoryEntry>),
}

impl Peeks {
    pub fn handle_intended(&mut self, id: PointKey) {
        self.0.insert(id, Stage::Begun);
    }

    /// `stored_at` is the ack's answer to `message`.
    pub fn handle_acked(
        &mut self,
        (id, intent): (PointKey, &Intent),
        message: &OutboxMessage,
        stored_at: Option<Address>,
    ) {
        if let Some(entry) = intent.entry_in_effect(message, stored_at) {
            self.0.insert(id, Stage::InEffect(entry));
        }
    }

    pub fn handle_finished(&mut self, id: PointKey) {
        self.0.remove(&id);
    }

    pub fn peek(&self, turn: &mut LeaderTurn, ticket: ItemTicket, id: PointKey) -> Peeked {
        let state = turn.state;
        if !matches!(state.ownership(id), Ownership::Here) {
            return Peeked::MustQueue;
        }
        let Some(intent) = state.protocol.intents.get(&id) else {
            return match state.directory.lookup(id) {
                DirectoryLookup::Known(entry) => Peeked::Now(ItemResponse::Located(entry)),
                DirectoryLookup::OnDisk(table) => {
                    read(turn, ticket, move || table.find(id).map(ItemResponse::Located))
                }
            };
        };
        match (self.0.get(&id), intent.old) {
            (Some(&Stage::InEffect(entry)), _) => Peeked::Now(ItemResponse::Located(entry)),
            (_, Some(old)) => Peeked::Now(ItemResponse::Contested(old)),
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
        Ok(ItemResponse::Fetched(is_wanted.then_some(record)))
    };
    let index = turn.state.index.read();
    match index.locate(entry.address) {
        None => Some(ItemResponse::Fetched(None)),
        Some(Located::Disk(handle)) => {
            read(turn, ticket, move || fetched(Located::Disk(handle)));
            None
        }
        Some(in_ram) => fetched(in_ram).ok(),
    }
}

fn read(
    turn: &mut LeaderTurn,
    ticket: ItemTicket,
    work: impl FnOnce() -> trellis_store::Result<ItemResponse> + Send + 'static,
) -> Peeked {
    let epoch = turn.epoch;
    turn.cx.read(turn.state.partition, move || match work() {
        Ok(response) => Product::ForLeader(epoch, LeaderEvent::Peeked(ticket, response)),
        Err(error) => Product::Damaged(error),
    });
    Peeked::Reading
}
