//! Answering another server's request for one record. A revision's record never changes, so the
//! replica that answers needs no lease.

use bytes::Bytes;
use trellis_store::{Located, VectorIndex, WholeRecord};
use trellis_types::format::FormatVersion;
use trellis_types::{Address, PointKey, ServerId};

use crate::Refusal;
use crate::context::WriteContext;
use crate::message::{ItemResponse, ItemTicket, Reader, ReplicaMessage, Unfetched};
use crate::state::PartitionState;

pub(crate) struct Fetch {
    pub sender: ServerId,
    pub reader: Reader,
    pub id: PointKey,
    pub revision: u64,
}

impl Fetch {
    /// Finds the record to answer with. A get takes effect when its directory answers, so it may have a
    /// record that has been replaced since. Otherwise it could chase a busy id for ever.
    pub fn locate<'a>(&self, index: &'a VectorIndex, at: Address) -> Option<Located<'a>> {
        let present = index.locate(at);
        let is_replaced = match &present {
            Some(Located::Memory(record)) => {
                (record.id, record.revision) != (self.id, self.revision)
            }
            Some(Located::Disk(_)) => false,
            None => true,
        };
        match self.reader {
            Reader::Get(_) if is_replaced => index.records.recent(self.id, self.revision),
            _ => present,
        }
    }

    /// Answers with the record that is at the wanted address, if it is the wanted one.
    pub fn answer(self, cx: &mut WriteContext, record: Option<WholeRecord>) {
        let record = record.filter(|record| record.id == self.id);
        let record = match self.reader {
            Reader::Hit(_) => record
                .filter(|record| (record.version..=record.revision).contains(&self.revision))
                .map(|record| WholeRecord { vector: Bytes::new(), ..record }),
            _ => record.filter(|record| record.revision == self.revision),
        };
        match (self.reader, record) {
            (Reader::Directory(directory), Some(record)) => {
                cx.send(self.sender, ReplicaMessage::Fetched { directory, record })
            }
            (_, record) => self.respond(cx, ItemResponse::Fetched(record)),
        }
    }

    /// Answers that this replica cannot say what is at the address.
    pub fn decline(self, cx: &mut WriteContext) {
        self.respond(cx, ItemResponse::NotTaken);
    }

    /// Answers that this replica's record is damaged.
    pub fn report_damage(self, cx: &mut WriteContext, state: &PartitionState) {
        match self.reader {
            Reader::Directory(directory) if cx.format >= FormatVersion::WHOLE_WRITES => {
                let is_lost = state.protocol.revivals.harmless > 0
                    && cx.topology.has_one_voter(state.partition);
                let record = Unfetched { id: self.id, revision: self.revision, is_lost };
                cx.send(self.sender, ReplicaMessage::Unfetched { directory, record });
            }
            _ => self.respond(cx, ItemResponse::Refused(Refusal::Unreadable(state.partition))),
        }
    }

    /// A directory is told nothing, since it asks again by itself.
    fn respond(self, cx: &mut WriteContext, response: ItemResponse) {
        if let Reader::Get(number) | Reader::Hit(number) | Reader::Contested(number) = self.reader {
            cx.respond(ItemTicket { gateway: self.sender, number }, response);
        }
    }
}
