//! A page of the directory's ids.
//!
//! An id is listed until its delete has ended, so that a write by filter, which goes on to each listed id, waits for
//! that delete. If an earlier leader began the delete, its client may have heard of its end. The page then waits itself.

use trellis_types::PointKey;
use trellis_types::format::FormatVersion;

use super::peeks::Peeks;
use super::siblings::Siblings;
use super::{LeaderEvent, LeaderTurn};
use crate::job::{Lane, Product};
use crate::message::{ItemResponse, ItemTicket};

/// What a leader knows of whether a write's client has been told that it is saved.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    NotYet,
    Ended,
    InDoubt,
}

/// Starts the job that reads the page.
pub(super) fn list(
    turn: &mut LeaderTurn,
    (peeks, siblings): (&Peeks, &Siblings),
    ticket: ItemTicket,
    from: PointKey,
    shares: usize,
) {
    let LeaderTurn { state, epoch, .. } = *turn;
    if !state.has_whole_share(shares) {
        return turn.cx.respond(ticket, ItemResponse::NotTaken);
    }
    let intents = state.protocol.intents.range(from..);
    let deletes = intents.clone().filter(|(_, intent)| intent.is_delete);
    let mut endings = Vec::from_iter(deletes.map(|(&id, _)| (id, peeks.ending(id))));
    // Before format 10, a get may have shown a write that the siblings lack.
    if turn.cx.format >= FormatVersion::WHOLE_WRITES {
        let unsynced = state.protocol.unsynced.range(from..);
        endings.extend(unsynced.map(|(&id, _)| (id, siblings.ending(id))));
    }
    let those = |wanted| endings.iter().filter(move |it| it.1 == wanted).map(|&(id, _)| id);
    let writing = intents.map(|(&id, intent)| (id, !intent.is_delete));
    let page =
        state.directory.page(from, writing.chain(those(Ending::NotYet).map(|id| (id, true))));
    let in_doubt = Vec::from_iter(those(Ending::InDoubt));
    turn.cx.spawn(state.partition, Lane::Quick, move || match page.read() {
        Ok(page) => {
            let is_left_out =
                |id| page.next.is_none_or(|next| id < next) && !page.ids.contains(&id);
            let response = match in_doubt.into_iter().any(is_left_out) {
                true => ItemResponse::NotTaken,
                false => ItemResponse::Listed(page),
            };
            Product::ForLeader(epoch, LeaderEvent::Peeked(ticket, Some(response)))
        }
        Err(error) => Product::Damaged(error),
    });
}
