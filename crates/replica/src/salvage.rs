//! Replaces what a replica has lost to bad blocks, piece by piece, from peers that are damaged too.
//!
//! A damaged replica usually takes a sound peer's checkpoint. If there is no sound peer, it asks
//! the others for just the records and the directory entries of its bad blocks, since theirs are
//! unlikely to be the same ones. Then it writes a checkpoint that needs none of its bad files.
//!
//! The replicas need not be at one index. A record that is still in the bad block, or an entry
//! that no later change overrides, has been the same ever since that block was written. So any
//! answer will do that was given at an index between the survey's and this replica's present one.
//!
//! A revival's only survivor has nobody to ask. But if its server has a replica of every partition, their
//! records show what its directory listed.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_store::{BlobId, Located, LostRecord, VectorIndex, WholeRecord};
use trellis_types::{Address, Moment, PointKey, ServerId};

use crate::checkpoint::Saver;
use crate::context::WriteContext;
use crate::job::{Lane, Product};
use crate::message::ReplicaMessage;
use crate::state::{DirectoryEntry, LostRows, PartitionState};

/// How many bytes of vectors one request asks for.
const PIECE_BYTES: usize = 256 << 10;
/// One salvage asks for at most this many pieces of each kind, since what it gets stays in RAM
/// until its checkpoint. Any more are left to the next.
const MAX_RECORD_PIECES: usize = 64;
const MAX_TABLE_BLOCKS: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wanted {
    Records(Vec<Address>),
    Entries(RangeInclusive<PointKey>),
}

/// What a peer could read of what was [`Wanted`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Found {
    Records(Vec<(Address, WholeRecord)>),
    Entries(Option<Vec<(PointKey, DirectoryEntry)>>),
}

/// What a replica's bad blocks hold that it still needs.
pub(crate) struct Survey {
    pieces: Vec<Piece>,
    /// The blocks of the directory for which no peer is needed, with their entries.
    derived: Vec<(LostRows, Vec<(PointKey, DirectoryEntry)>)>,
    bad_blobs: Vec<BlobId>,
}

enum Piece {
    Records(Vec<LostRecord>),
    Entries(LostRows),
}

pub(crate) struct Salvage {
    /// Identifies the survey, and then the latest request.
    number: u64,
    /// How many entries the replica had applied when the survey began.
    surveyed_at: u64,
    peers: Vec<ServerId>,
    survey: Option<Survey>,
    /// How many peers have been asked for the last piece.
    asked: usize,
    ask_at: Moment,
    /// An answer, and how many entries the peer had applied.
    answer: Option<(u64, Found)>,
}

impl Salvage {
    /// `collection` has the index of every partition, if lost entries are to be derived from those.
    pub fn begin(
        cx: &mut WriteContext,
        state: &PartitionState,
        peers: Vec<ServerId>,
        collection: Option<Vec<VectorIndex>>,
    ) -> Self {
        let (layout, partition) = (state.layout.clone(), state.partition);
        let (number, directory) = (cx.number(), state.directory.clone());
        let index = state.index.read();
        let (graph, records) = (index.graph.clone(), index.records.clone());
        let piece_records = PIECE_BYTES / state.layout.space.schema().vector_bytes();
        cx.spawn(state.partition, Lane::Slow, move || {
            let (mut bad_blobs, lost) = records.survey(&graph, MAX_RECORD_PIECES * piece_records);
            let (bad_table, mut rows) = directory.survey(MAX_TABLE_BLOCKS);
            bad_blobs.extend(bad_table);
            let is_own = |id| layout.directory_owner(id) == partition;
            let collection = collection.filter(|_| !rows.is_empty());
            let derived = match collection.and_then(|all| directory.derive(&rows, &all, is_own)) {
                Some(entries) => rows.drain(..).zip(entries).collect(),
                None => Vec::new(),
            };
            let records = lost.chunks(piece_records).map(|lost| Piece::Records(lost.to_vec()));
            let pieces = records.chain(rows.into_iter().map(Piece::Entries)).collect();
            Product::Surveyed(number, Survey { pieces, derived, bad_blobs })
        });
        let surveyed_at = state.protocol.totals.entries;
        Self { number, surveyed_at, peers, survey: None, asked: 0, ask_at: cx.now, answer: None }
    }

    pub fn handle_surveyed(&mut self, number: u64, survey: Survey) {
        if number == self.number {
            self.survey = Some(survey);
        }
    }

    pub fn handle_found(&mut self, number: u64, entries: u64, found: Found) {
        if number == self.number && entries >= self.surveyed_at {
            self.answer = Some((entries, found));
        }
    }

    /// Returns whether the salvage has ended. It changes nothing while a checkpoint is under way,
    /// since that would replace the places and the table that it mends.
    pub fn poll(
        &mut self,
        cx: &mut WriteContext,
        state: &mut PartitionState,
        saver: &mut Saver,
    ) -> bool {
        let Some(Survey { pieces, derived, bad_blobs }) =
            self.survey.as_mut().filter(|_| saver.is_idle())
        else {
            return false;
        };
        derived.drain(..).for_each(|(rows, entries)| state.directory.restore(&rows, entries));
        if pieces.is_empty() {
            state.index.write().records.abandon(bad_blobs);
            state.directory.abandon(bad_blobs);
            saver.save_afresh();
            return true;
        }
        let applied = state.protocol.totals.entries;
        if let Some((_, found)) = self.answer.take_if(|(entries, _)| *entries <= applied) {
            let piece = pieces.last_mut().expect("there are pieces");
            let (has_mended, is_whole) = piece.mend(state, found);
            if has_mended {
                saver.save_afresh();
            }
            if is_whole {
                pieces.pop();
                self.asked = 0;
            } else if has_mended {
                // The same peer may have more than fitted in its answer.
                self.asked = self.asked.saturating_sub(1);
            }
            self.ask_at = cx.now;
        }
        if !cx.due(self.ask_at) {
            return false;
        }
        if self.asked == self.peers.len() {
            pieces.pop();
            self.asked = 0;
        }
        // The next survey shows whether anything is still lost.
        let (Some(piece), Some(&peer)) = (pieces.last(), self.peers.get(self.asked)) else {
            return true;
        };
        (self.number, self.asked, self.answer) = (cx.number(), self.asked + 1, None);
        let (partition, number, wanted) = (state.partition, self.number, piece.wanted());
        cx.send(peer, ReplicaMessage::SalvageRequest { partition, number, wanted });
        self.ask_at = cx.now + PATIENCE;
        cx.wake_at(self.ask_at);
        false
    }
}

impl Piece {
    fn wanted(&self) -> Wanted {
        match self {
            Self::Records(lost) => Wanted::Records(lost.iter().map(|lost| lost.address).collect()),
            Self::Entries(rows) => Wanted::Entries(rows.ids.clone()),
        }
    }

    /// Takes in what a peer found. Returns whether that was anything, and whether it was all.
    fn mend(&mut self, state: &mut PartitionState, found: Found) -> (bool, bool) {
        match (self, found) {
            (Self::Records(lost), Found::Records(found)) => {
                let (mut index, wanted) = (state.index.write(), lost.len());
                for (address, record) in &found {
                    if let Some(at) = lost.iter().position(|lost| lost.address == *address) {
                        index.restore(&lost.swap_remove(at), record.as_record());
                    }
                }
                (lost.len() < wanted, lost.is_empty())
            }
            (Self::Entries(rows), Found::Entries(Some(entries))) => {
                state.directory.restore(rows, entries);
                (true, true)
            }
            _ => (false, false),
        }
    }
}

/// Starts the job that reads what a peer wants.
pub(crate) fn find(
    cx: &mut WriteContext,
    state: &PartitionState,
    asker: ServerId,
    number: u64,
    wanted: Wanted,
) {
    let (partition, entries) = (state.partition, state.protocol.totals.entries);
    let answer = move |found| {
        Product::Message(
            asker,
            ReplicaMessage::SalvageResponse { partition, number, entries, found },
        )
    };
    match wanted {
        Wanted::Entries(ids) if ids.is_empty() => {}
        Wanted::Entries(ids) => {
            let scan = state.directory.range_scan(ids);
            cx.spawn(partition, Lane::Transfer, move || answer(Found::Entries(scan.read().ok())));
        }
        Wanted::Records(addresses) => {
            let (index, mut in_memory, mut on_disk) = (state.index.read(), Vec::new(), Vec::new());
            for address in addresses {
                match index.locate_stored(address) {
                    Some(record @ Located::Memory(_)) => {
                        in_memory.extend(record.read_whole().map(|record| (address, record)))
                    }
                    Some(Located::Disk(handle)) => on_disk.push((address, handle)),
                    None => {}
                }
            }
            cx.spawn(partition, Lane::Transfer, move || {
                let read = on_disk
                    .iter()
                    .filter_map(|(at, handle)| Some((*at, handle.read_whole().ok()?)));
                // Payloads can make a piece far larger than its asker reckoned. It asks again for the rest.
                let mut bytes = 0;
                let records = read.chain(in_memory).take_while(|(_, record)| {
                    let has_room = bytes < PIECE_BYTES;
                    bytes += record.payload.len();
                    has_room
                });
                answer(Found::Records(records.collect()))
            });
        }
    }
}
