//! Copying blobs from peers, in chunks.
//!
//! The receiver asks for every chunk, so it alone sets the pace. A source only *pins* the
//! checkpoint that each receiver is copying, so that its next one does not remove those blobs. A
//! blob's name is its hash, so its chunks may come from all the peers that have it.

mod chunks;
mod pins;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use trellis_cluster::planner::ClusterHealth;
use trellis_replica::{Booking, Chore};
use trellis_store::{BlobId, BlobWriter, Error};
use trellis_types::{Moment, PartitionId, ServerId};

use self::chunks::{CHUNK_BYTES, Chunks};
pub use self::pins::PinRequest;
use self::pins::Pins;
use super::replicas::Replicas;
use super::{MemberContext, upkeep};
use crate::job::JobResult;
use crate::wire::{Message, TransferMessage};
use crate::{Channel, Lane};

/// The most chunks that a source reads at once. Further requests are ignored, and their senders
/// repeat them.
const MAX_CHUNKS_BEING_READ: usize = 64;
/// How many chunks a fetch may have on their way. A move can wait, so it keeps a slow link's queue short.
const WINDOW_CHUNKS: u64 = 8;
const MOVE_WINDOW_CHUNKS: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransferPurpose {
    /// A new partition or router, which a user may be waiting for. It is copied at full speed.
    Start,
    /// A rebuild or a repair. It is paid from the budget for upkeep, and a local copy of a blob is used
    /// only after it has been verified.
    Repair,
    /// As `Repair`, but slower, since the partition already has all of its replicas.
    Move,
}

#[derive(Debug, thiserror::Error)]
pub enum TransferFailure {
    #[error("no peer could send blob {0}")]
    NoSource(BlobId),
    #[error(transparent)]
    Disk(#[from] Error),
}

pub struct FailedFetch {
    pub why: TransferFailure,
    /// The blobs that it had finished.
    pub copied: Vec<BlobId>,
}

/// The results of this module's jobs.
pub enum Done {
    /// The fetch has found which blobs are missing, and can begin.
    Inspected(Fetch),
    /// A chunk for a peer, after its blob and offset.
    Read(ServerId, (BlobId, u64), Result<TransferMessage, Error>),
    /// Chunks have been written. The writer is `None` if that completed the blob.
    Written(Result<Option<Box<BlobWriter>>, Error>),
    Linked(bool),
}

#[derive(Default)]
pub struct Transfers {
    /// The fetches under way, by the owner of their blobs.
    fetches: BTreeMap<PartitionId, Fetch>,
    finished: Vec<JobResult>,
    chunks_being_read: usize,
    pub pins: Pins,
}

pub struct Fetch {
    purpose: TransferPurpose,
    chunks: Chunks,
    booking: Booking,
    may_link: bool,
    /// The blobs that are still to be copied. The last is the one being copied.
    missing: Vec<BlobId>,
    copied: Vec<BlobId>,
    writer: Option<Box<BlobWriter>>,
    /// Whether a job is writing chunks or linking a blob.
    is_on_disk: bool,
    poll_at: Moment,
    then: Box<dyn FnOnce(Result<(), FailedFetch>) -> JobResult + Send>,
}

/// Fetches those of the `wanted` blobs that are not on this server. An owner may have only one
/// fetch at a time. Like a job, a fetch ends in a [`JobResult`], which `then` makes.
pub fn fetch(
    cx: &mut MemberContext,
    owner: PartitionId,
    wanted: Vec<BlobId>,
    mut sources: Vec<ServerId>,
    purpose: TransferPurpose,
    then: impl FnOnce(Result<(), FailedFetch>) -> JobResult + Send + 'static,
) {
    let mut seen = BTreeSet::from([cx.me]);
    sources.retain(|&source| seen.insert(source));
    if let Some((&keeper, &first)) = sources.first().zip(wanted.last()) {
        cx.pin_requests.insert(owner, PinRequest::new(keeper, first));
    }
    let (blobs, mut may_link) = (cx.blobs(owner), cx.config.shared_dir.is_some());
    let lane = if purpose != TransferPurpose::Start { Lane::Slow } else { Lane::Transfer };
    cx.spawn(lane, move || {
        let is_missing = |id: &BlobId| {
            let Ok(blob) = blobs.open(id) else { return true };
            let is_damaged = purpose != TransferPurpose::Start && blob.verify().is_err();
            // A hard link would not replace the damaged file, and the peer's file may well be the
            // same one.
            may_link &= !is_damaged;
            is_damaged
        };
        let missing = Vec::from_iter(wanted.into_iter().filter(is_missing));
        let fetch = Fetch {
            purpose,
            chunks: Chunks::new(&sources, missing.last().map_or(0, |blob| blob.len)),
            booking: Booking::default(),
            may_link,
            missing,
            copied: Vec::new(),
            writer: None,
            is_on_disk: false,
            poll_at: Moment::ZERO,
            then: Box::new(then),
        };
        JobResult::Transfer(owner, Done::Inspected(fetch))
    });
}

impl Transfers {
    /// Those of this owner's blobs that peers are copying, or may be about to.
    pub fn pinned(&self, owner: PartitionId) -> BTreeSet<BlobId> {
        self.pins.of(owner)
    }

    /// Handles the result of a job. If a blob that a peer asked for could not be read, returns that
    /// blob.
    pub fn handle_done(
        &mut self,
        cx: &mut MemberContext,
        of: PartitionId,
        done: Done,
    ) -> Option<BlobId> {
        match done {
            Done::Read(to, (blob, offset), answer) => {
                self.chunks_being_read -= 1;
                let bad = answer.is_err().then_some(blob);
                let answer = answer.unwrap_or(TransferMessage::Lacking { blob, offset });
                cx.messenger.send(to, Channel::Bulk, &Message::Transfer(answer));
                return bad;
            }
            Done::Inspected(fetch) => {
                assert!(self.fetches.insert(of, fetch).is_none(), "two fetches for one owner")
            }
            Done::Written(Ok(writer)) => self.resume(of).advance(writer),
            Done::Written(Err(error)) => self.finish(cx, of, Err(TransferFailure::Disk(error))),
            Done::Linked(true) => self.resume(of).advance(None),
            // Hard-linking failed, so the peer must be on another host or file system. Copy
            // instead.
            Done::Linked(false) => {
                let fetch = self.resume(of);
                fetch.may_link = false;
                fetch.begin_blob();
            }
        }
        None
    }

    pub fn handle(
        &mut self,
        cx: &mut MemberContext,
        replicas: &Replicas,
        from: ServerId,
        message: TransferMessage,
    ) {
        if let TransferMessage::Want { blob, .. } = message {
            self.pins.renew(replicas, from, blob, cx.now);
        }
        match message {
            TransferMessage::Want { .. } if self.chunks_being_read >= MAX_CHUNKS_BEING_READ => {}
            TransferMessage::Want { blob, offset, may_link } => {
                self.chunks_being_read += 1;
                serve(cx, from, blob, offset, may_link);
            }
            TransferMessage::Chunk { blob, offset, bytes } => {
                if let Some(fetch) = self.copying(&blob) {
                    fetch.chunks.handle_chunk(from, offset, bytes);
                }
            }
            TransferMessage::Shared { blob, directory } => {
                let has_not_begun = |fetch: &Fetch| !fetch.is_on_disk && fetch.writer.is_none();
                if let Some(fetch) = self.copying(&blob).filter(|f| f.may_link && has_not_begun(f))
                {
                    fetch.link(cx, blob, directory);
                }
            }
            TransferMessage::Lacking { blob, offset } => {
                if let Some(fetch) = self.copying(&blob) {
                    fetch.chunks.handle_lacking(from, offset);
                }
            }
        }
    }

    /// Asks for the chunks that are due, and returns the fetches that have ended.
    pub fn poll(&mut self, cx: &mut MemberContext) -> Vec<JobResult> {
        self.pins.expire(cx.now);
        // Moves then share the repairs' pace, so that `--rebuild-rate` bounds the two together.
        let repairs = self.fetches.values().any(|fetch| fetch.purpose == TransferPurpose::Repair);
        let chore = if repairs { Chore::Repair } else { Chore::Move };
        let fetches = self.fetches.iter_mut();
        let ended = fetches.filter_map(|(&owner, fetch)| Some((owner, fetch.poll(cx, chore)?)));
        for (owner, result) in Vec::from_iter(ended) {
            self.finish(cx, owner, result);
        }
        // A fetch onto a hung disk may never end, and its pin would keep deleted points from being erased.
        if cx.disk_hung_for(cx.me).is_none() {
            let due = cx.pin_requests.values_mut().filter_map(|request| request.poll(cx.now));
            Vec::from_iter(due).into_iter().for_each(|(keeper, want)| cx.send(keeper, want));
        }
        std::mem::take(&mut self.finished)
    }

    pub fn next_timeout(&self) -> Moment {
        self.fetches.values().map(|fetch| fetch.poll_at).min().unwrap_or(Moment::NEVER)
    }

    fn copying(&mut self, blob: &BlobId) -> Option<&mut Fetch> {
        self.fetches.get_mut(&blob.owner).filter(|fetch| fetch.missing.last() == Some(blob))
    }

    /// Returns the fetch whose job has just ended.
    fn resume(&mut self, owner: PartitionId) -> &mut Fetch {
        let fetch = self.fetches.get_mut(&owner).expect("a fetch outlives its jobs");
        fetch.is_on_disk = false;
        fetch
    }

    fn finish(
        &mut self,
        cx: &mut MemberContext,
        owner: PartitionId,
        result: Result<(), TransferFailure>,
    ) {
        cx.pin_requests.remove(&owner);
        if let Some(Fetch { then, copied, .. }) = self.fetches.remove(&owner) {
            self.finished.push(then(result.map_err(|why| FailedFetch { why, copied })));
        }
    }
}

/// Starts the job that answers a peer's request for a chunk.
fn serve(cx: &mut MemberContext, to: ServerId, blob: BlobId, offset: u64, may_link: bool) {
    let blobs = cx.blobs(blob.owner);
    let shared_dir = cx.config.shared_dir.clone().filter(|_| may_link);
    let read = move || {
        let source = blobs.open(&blob)?;
        if let Some(directory) = shared_dir {
            return Ok(TransferMessage::Shared { blob, directory });
        }
        let bytes = source.read_range(offset, CHUNK_BYTES)?.into();
        Ok(TransferMessage::Chunk { blob, offset, bytes })
    };
    cx.spawn(Lane::Transfer, move || {
        JobResult::Transfer(blob.owner, Done::Read(to, (blob, offset), read()))
    });
}

impl Fetch {
    /// Writes what has arrived, and asks for more. Returns the outcome, once there is one.
    fn poll(
        &mut self,
        cx: &mut MemberContext,
        chore: Chore,
    ) -> Option<Result<(), TransferFailure>> {
        let Some(&blob) = self.missing.last() else { return Some(Ok(())) };
        self.chunks.expire(cx.now, |source| cx.liveness.is_up(source));
        if !self.is_on_disk {
            match self.chunks.take_next() {
                next if !next.is_empty() => self.write(cx, blob, next),
                _ if self.chunks.has_failed() => return Some(Err(TransferFailure::NoSource(blob))),
                _ => {}
            }
        }
        let paid_at = self.ask(cx, blob, chore).err().unwrap_or(Moment::NEVER);
        cx.pin_requests.entry(blob.owner).and_modify(|request| request.blob = blob);
        self.poll_at = paid_at.min(self.chunks.next_timeout());
        None
    }

    /// Fills the window, or says when the budget will allow the next chunk.
    fn ask(&mut self, cx: &mut MemberContext, blob: BlobId, chore: Chore) -> Result<(), Moment> {
        let window = match self.purpose {
            _ if self.may_link && !self.chunks.has_begun() => 1,
            TransferPurpose::Move => MOVE_WINDOW_CHUNKS,
            _ => WINDOW_CHUNKS,
        };
        loop {
            while let Some((source, offset)) = self.chunks.next_request(cx.now) {
                let may_link = self.may_link && offset == 0;
                cx.send(
                    source,
                    Message::Transfer(TransferMessage::Want { blob, offset, may_link }),
                );
            }
            let Some(bytes) = self.chunks.next_in(window) else { return Ok(()) };
            if self.purpose != TransferPurpose::Start {
                let cost = upkeep::cost_of_copying(bytes);
                cx.partitions.upkeep().admit(&mut self.booking, chore, cost, cx.now)?;
            }
            self.chunks.want_next();
        }
    }

    fn begin_blob(&mut self) {
        self.chunks.begin(self.missing.last().map_or(0, |blob| blob.len));
    }

    fn advance(&mut self, writer: Option<Box<BlobWriter>>) {
        if writer.is_none() {
            self.copied.extend(self.missing.pop());
            self.begin_blob();
        }
        self.writer = writer;
    }

    fn write(&mut self, cx: &mut MemberContext, blob: BlobId, chunks: Vec<Bytes>) {
        let blobs = cx.blobs(blob.owner);
        let writer = self.writer.take();
        self.is_on_disk = true;
        let write = move || {
            let mut writer = writer.map_or_else(|| blobs.receiver(&blob).map(Box::new), Ok)?;
            chunks.iter().try_for_each(|bytes| writer.write(bytes))?;
            if writer.position() < blob.len {
                Ok(Some(writer))
            } else {
                writer.finish().map(|_| None)
            }
        };
        cx.spawn(Lane::Transfer, move || JobResult::Transfer(blob.owner, Done::Written(write())));
    }

    fn link(&mut self, cx: &mut MemberContext, blob: BlobId, directory: PathBuf) {
        let blobs = cx.blobs(blob.owner);
        self.is_on_disk = true;
        self.chunks.stop();
        let link = move || blobs.link_from(&directory, &blob).is_ok() && blobs.open(&blob).is_ok();
        cx.spawn(Lane::Transfer, move || JobResult::Transfer(blob.owner, Done::Linked(link())));
    }
}
