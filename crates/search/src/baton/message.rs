//! What search threads send each other: batons, holders' reports to coordinators, and probes of
//! clocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::format::{Format, FormatVersion};
use trellis_types::{ClockReading, ServerId};

use crate::baton::result_set::ResultSet;
use crate::baton::wire::WireBaton;
use crate::consistency::lease_checks::CheckId;
use crate::request::SearchError;
use crate::schedule::shares::NUMBER_MASK;

/// One search thread of one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ThreadId {
    pub server: ServerId,
    pub thread: u16,
}

/// Names a search at its coordinator.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SearchTicket(pub(crate) u64);

/// This leaves out the tag, which comes from a secret, since any key may read the slow log.
impl std::fmt::Display for SearchTicket {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:016x}", self.0 & NUMBER_MASK)
    }
}

/// A message between two search threads. It may be lost, delayed or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchMessage {
    pub(crate) body: MessageBody,
    pub(crate) sender: ServerId,
    /// How many searches were waiting for the sending thread or its disk.
    pub(crate) backlog: u32,
    /// The final receiver, if the message is being relayed because the sender has no link to it.
    pub(crate) forward_to: Option<ThreadId>,
    /// Its size on the wire. A receiver sets this, to bound its queue.
    #[serde(skip)]
    pub bytes: usize,
}

impl Format for SearchMessage {
    const NAME: &'static str = "search message";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;

    fn least_version(&self) -> FormatVersion {
        let results = match &self.body {
            MessageBody::Baton(baton) => &baton.progress.results,
            MessageBody::News {
                news: News::Finished(Ok(results)) | News::FoundSoFar(results),
                ..
            } => results,
            _ => return Self::WRITTEN_FROM,
        };
        if results.trace.rung.is_some() { FormatVersion::EVIDENCE } else { Self::WRITTEN_FROM }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a box would cost each result an allocation")]
pub(crate) enum MessageBody {
    Baton(Box<WireBaton>),
    News {
        ticket: SearchTicket,
        news: News,
    },
    /// Asks for a reading of the receiver's clock.
    Probe {
        from: ThreadId,
        round: u64,
    },
    Reading {
        round: u64,
        reading: ClockReading,
    },
    /// For the receiver's host, from format 10 on.
    ProbeKey(ProbeKey),
}

/// The key of the probes that a thread will send as datagrams, and of their answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProbeKey {
    pub id: u64,
    pub secret: [u8; 32],
}

impl std::fmt::Debug for ProbeKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("ProbeKey").field("id", &self.id).finish_non_exhaustive()
    }
}

/// What a holder tells a baton's coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// The baton has gone on to this server. Only a tracking coordinator is told. A holder that
    /// names itself says that it is at work on a long visit, and tells any coordinator.
    HandedOff(ServerId),
    /// This server has given the baton up, because it could not read a record, could not make sure
    /// of a lease, is a generation behind, or does not have the collection.
    Abandoned(ServerId),
    Finished(Result<ResultSet, SearchError>),
    /// A costly or late search is going on to another holder with these hits. They are the reply if it
    /// does not come back in time.
    FoundSoFar(ResultSet),
    /// A check has passed, whose baton had gone on.
    Confirmed(CheckId),
}

impl SearchMessage {
    /// The ticket and the coordinator of the client's search, if any, whose baton this message
    /// brings for a visit.
    pub fn begins_visit(&self) -> Option<(SearchTicket, ThreadId)> {
        let baton = self.baton_to_walk().filter(|baton| !baton.query.is_shadow)?;
        Some((baton.query.ticket, baton.query.coordinator))
    }

    /// The ticket of the search, if any, whose visit to the sender is over.
    pub fn ends_visit(&self) -> Option<SearchTicket> {
        match &self.body {
            MessageBody::Baton(baton) => Some(baton.query.ticket),
            MessageBody::News {
                news: News::HandedOff(_) | News::FoundSoFar(_) | News::Confirmed(_),
                ..
            } => None,
            MessageBody::News { ticket, .. } => Some(*ticket),
            MessageBody::Probe { .. } | MessageBody::Reading { .. } | MessageBody::ProbeKey(_) => {
                None
            }
        }
    }

    /// The round, if this is a probe of `me`'s own for its next receiver. A host may carry that in any way, and give the
    /// answer to [`crate::Probes::handle_reading`]. One that it only relays must go on as it is, to be answered to its asker.
    pub fn round_of_probe(&self, me: ServerId) -> Option<u64> {
        match self.body {
            MessageBody::Probe { round, from }
                if self.forward_to.is_none() && from.server == me =>
            {
                Some(round)
            }
            _ => None,
        }
    }

    pub fn with_probe_key(sender: ServerId, key: ProbeKey) -> Self {
        Self { body: MessageBody::ProbeKey(key), sender, backlog: 0, forward_to: None, bytes: 0 }
    }

    pub fn probe_key(&self) -> Option<&ProbeKey> {
        match &self.body {
            MessageBody::ProbeKey(key) => Some(key),
            _ => None,
        }
    }

    fn baton_to_walk(&self) -> Option<&WireBaton> {
        match &self.body {
            MessageBody::Baton(baton) if self.forward_to.is_none() => Some(baton),
            _ => None,
        }
    }

    /// Charges a wait to the search's deadline.
    pub fn spend(&mut self, waited: Duration) {
        if let MessageBody::Baton(baton) = &mut self.body {
            baton.progress.time_left = baton.progress.time_left.saturating_sub(waited);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<SearchMessage>();
    }
}
