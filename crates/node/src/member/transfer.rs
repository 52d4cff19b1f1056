//! Copying blobs from peers, one chunk at a time.
//!
//! The receiver asks for every chunk, so it alone sets the pace. A source only *pins* the
//! checkpoint that each receiver is copying, so that its next one does not remove those blobs. A
//! blob's name is its hash, so any peer that has it will do, even for the rest of a copy that
//! another began.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use trellis_store::{BLOCK_PAYLOAD_BYTES, BlobId, BlobWriter, Error};
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::replicas::Replicas;
use crate::job::JobResult;
use crate::wire::{Message, TransferMessage};
use crate::{Channel, Lane};

const CHUNK_BYTES: usize = 256 * BLOCK_PAYLOAD_BYTES;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The time-out doubles, up to this, each time that a source which is up has missed it. On a slow
/// link the chunk is probably still on its way, and asking again would only add another.
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// A fetch fails when every source has failed this often in a row.
const TRIES_PER_SOURCE: usize = 2;
/// The most chunks that a source reads at once. Further requests are ignored, and their senders
/// repeat them.
const MAX_CHUNKS_BEING_READ: usize = 16;
/// How long after a receiver's last request a source keeps its pin.
const KEEP_FOR_RECEIVER: Duration = Duration::from_secs(10);
/// How often a receiver that is waiting for its own rate limit renews its pin.
const RENEW_PIN_AFTER: Duration = Duration::from_secs(1);
/// How many times slower a move is copied than a rebuild. A move can wait, so it leaves more of the
/// disk and the network to searches.
const MOVE_SLOWNESS: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransferPurpose {
    /// A new partition or router, which a user may be waiting for. It is copied at full speed.
    Start,
    /// A rebuild or a repair. It is rate-limited, and a local copy of a blob is used only after it
    /// has been verified.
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
    /// A chunk for a peer.
    Read(ServerId, BlobId, Result<TransferMessage, Error>),
    /// A chunk has been written. The writer is `None` if that completed the blob.
    Written(Result<Option<Box<BlobWriter>>, Error>),
    Linked(bool),
}

#[derive(Default)]
pub struct Transfers {
    /// The fetches under way, by the owner of their blobs.
    fetches: BTreeMap<PartitionId, Fetch>,
    finished: Vec<JobResult>,
    /// When the rate limit on repairs and moves allows the next chunk.
    next_repair_at: Moment,
    chunks_being_read: usize,
    /// By the owner of the blobs, and the receiver.
    pins: BTreeMap<(PartitionId, ServerId), Pin>,
}

/// The blobs that a source keeps for one receiver.
#[derive(Default)]
struct Pin {
    blobs: BTreeSet<BlobId>,
    until: Moment,
}

pub struct Fetch {
    purpose: TransferPurpose,
    /// The servers to fetch from. The first is the one being asked.
    sources: Vec<ServerId>,
    failures: usize,
    patience: Duration,
    may_link: bool,
    /// The blobs that are still to be copied. The last is the one being copied.
    missing: Vec<BlobId>,
    copied: Vec<BlobId>,
    renew_pin_at: Moment,
    writer: Option<Box<BlobWriter>>,
    step: FetchStep,
    then: Box<dyn FnOnce(Result<(), FailedFetch>) -> JobResult + Send>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FetchStep {
    /// A job is writing a chunk or linking a blob.
    OnDisk,
    ToAsk,
    Asked {
        until: Moment,
    },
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
        let missing = wanted.into_iter().filter(is_missing).collect();
        let (step, then) = (FetchStep::ToAsk, Box::new(then));
        let fetch = Fetch {
            purpose,
            sources,
            failures: 0,
            patience: ANSWER_TIMEOUT,
            may_link,
            missing,
            copied: Vec::new(),
            renew_pin_at: Moment::ZERO,
            writer: None,
            step,
            then,
        };
        JobResult::Transfer(owner, Done::Inspected(fetch))
    });
}

impl Transfers {
    /// Those of this owner's blobs that peers are in the middle of copying.
    pub fn pinned(&self, owner: PartitionId) -> BTreeSet<BlobId> {
        let pins = self.pins.range((owner, ServerId(0))..=(owner, ServerId(u32::MAX)));
        pins.flat_map(|(_, pin)| &pin.blobs).copied().collect()
    }

    /// Renews a receiver's pin. A copy begins with the one blob that its checkpoint shares with no
    /// other, so a blob outside the pin means that the receiver has begun again.
    fn pin(&mut self, replicas: &Replicas, receiver: ServerId, blob: BlobId, now: Moment) {
        let pin = self.pins.entry((blob.owner, receiver)).or_default();
        pin.until = now + KEEP_FOR_RECEIVER;
        if !pin.blobs.contains(&blob) {
            let replica = replicas.all().get(&blob.owner);
            let kept = replica.into_iter().flat_map(|replica| replica.checkpoints.kept_blobs());
            pin.blobs = kept.chain([blob]).collect();
        }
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
            Done::Read(to, blob, answer) => {
                self.chunks_being_read -= 1;
                let bad = answer.is_err().then_some(blob);
                let answer = answer.unwrap_or(TransferMessage::Lacking { blob });
                cx.messenger.send(to, Channel::Bulk, &Message::Transfer(answer));
                return bad;
            }
            Done::Inspected(fetch) => {
                assert!(self.fetches.insert(of, fetch).is_none(), "two fetches for one owner")
            }
            Done::Written(Ok(writer)) => self.resume(of).advance(writer),
            Done::Written(Err(error)) => self.finish(of, Err(TransferFailure::Disk(error))),
            Done::Linked(true) => self.resume(of).advance(None),
            // Hard-linking failed, so the peer must be on another host or file system. Copy
            // instead.
            Done::Linked(false) => self.resume(of).may_link = false,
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
            self.pin(replicas, from, blob, cx.now);
        }
        match message {
            TransferMessage::Want { .. } if self.chunks_being_read >= MAX_CHUNKS_BEING_READ => {}
            TransferMessage::Want { blob, offset, may_link } => {
                self.chunks_being_read += 1;
                serve(cx, from, blob, offset, may_link);
            }
            TransferMessage::Chunk { blob, offset, bytes } => {
                let is_next = |fetch: &Fetch| fetch.offset() == offset && !bytes.is_empty();
                if let Some(fetch) = self.awaiting(&blob).filter(|f| is_next(f) || blob.len == 0) {
                    fetch.write(cx, blob, bytes);
                }
            }
            TransferMessage::Shared { blob, directory } => {
                if let Some(fetch) = self.awaiting(&blob).filter(|fetch| fetch.may_link) {
                    fetch.link(cx, blob, directory);
                }
            }
            TransferMessage::Lacking { blob } => {
                if let Some(fetch) = self.awaiting(&blob).filter(|fetch| fetch.sources[0] == from) {
                    fetch.turn_to_next_source();
                }
            }
        }
    }

    /// Asks for the chunks that are due, and returns the fetches that have ended.
    pub fn poll(&mut self, cx: &mut MemberContext) -> Vec<JobResult> {
        self.pins.retain(|_, pin| cx.now < pin.until);
        let mut ended = Vec::new();
        for (&owner, fetch) in &mut self.fetches {
            if matches!(fetch.step, FetchStep::Asked { until } if cx.now >= until) {
                if cx.liveness.is_up(fetch.sources[0]) {
                    fetch.patience = (2 * fetch.patience).min(MAX_ANSWER_TIMEOUT);
                }
                fetch.turn_to_next_source();
            }
            let is_paced = fetch.purpose != TransferPurpose::Start;
            match fetch.missing.last().copied() {
                _ if fetch.step != FetchStep::ToAsk => {}
                None => ended.push((owner, Ok(()))),
                Some(blob) if fetch.failures >= TRIES_PER_SOURCE * fetch.sources.len() => {
                    ended.push((owner, Err(TransferFailure::NoSource(blob))));
                }
                Some(blob) if is_paced && cx.now < self.next_repair_at => {
                    if cx.now >= fetch.renew_pin_at {
                        // The answer to this is an empty chunk, which is ignored.
                        let want =
                            TransferMessage::Want { blob, offset: blob.len, may_link: false };
                        cx.send(fetch.sources[0], Message::Transfer(want));
                        fetch.renew_pin_at = cx.now + RENEW_PIN_AFTER;
                    }
                }
                Some(blob) => {
                    let (offset, may_link) = (fetch.offset(), fetch.may_link);
                    if is_paced {
                        let bytes = blob.len.saturating_sub(offset).min(CHUNK_BYTES as u64);
                        let nanos = bytes * 1_000_000_000 / cx.config.rebuild_bytes_per_s.max(1);
                        let slowness =
                            if fetch.purpose == TransferPurpose::Move { MOVE_SLOWNESS } else { 1 };
                        self.next_repair_at = cx.now + slowness * Duration::from_nanos(nanos);
                    }
                    let want = TransferMessage::Want { blob, offset, may_link };
                    cx.send(fetch.sources[0], Message::Transfer(want));
                    fetch.step = FetchStep::Asked { until: cx.now + fetch.patience };
                    fetch.renew_pin_at = cx.now + RENEW_PIN_AFTER;
                }
            }
        }
        ended.into_iter().for_each(|(owner, result)| self.finish(owner, result));
        std::mem::take(&mut self.finished)
    }

    pub fn next_timeout(&self) -> Moment {
        let timeout = |fetch: &Fetch| match fetch.step {
            FetchStep::OnDisk => Moment::NEVER,
            FetchStep::ToAsk => self.next_repair_at.min(fetch.renew_pin_at),
            FetchStep::Asked { until } => until,
        };
        self.fetches.values().map(timeout).min().unwrap_or(Moment::NEVER)
    }

    fn awaiting(&mut self, blob: &BlobId) -> Option<&mut Fetch> {
        let fetch = self.fetches.get_mut(&blob.owner)?;
        (matches!(fetch.step, FetchStep::Asked { .. }) && fetch.missing.last() == Some(blob))
            .then_some(fetch)
    }

    /// Returns the fetch whose job has just ended, ready to ask for its next chunk.
    fn resume(&mut self, owner: PartitionId) -> &mut Fetch {
        let fetch = self.fetches.get_mut(&owner).expect("a fetch outlives its jobs");
        fetch.step = FetchStep::ToAsk;
        fetch
    }

    fn finish(&mut self, owner: PartitionId, result: Result<(), TransferFailure>) {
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
    cx.spawn(Lane::Transfer, move || JobResult::Transfer(blob.owner, Done::Read(to, blob, read())));
}

impl Fetch {
    fn offset(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.position())
    }

    fn turn_to_next_source(&mut self) {
        self.sources.rotate_left(1);
        self.failures += 1;
        self.step = FetchStep::ToAsk;
    }

    fn advance(&mut self, writer: Option<Box<BlobWriter>>) {
        if writer.is_none() {
            self.copied.extend(self.missing.pop());
        }
        self.writer = writer;
        self.failures = 0;
        self.patience = (self.patience * 7 / 8).max(ANSWER_TIMEOUT);
    }

    fn write(&mut self, cx: &mut MemberContext, blob: BlobId, bytes: Bytes) {
        let blobs = cx.blobs(blob.owner);
        let writer = self.writer.take();
        self.step = FetchStep::OnDisk;
        let write = move || {
            let mut writer = writer.map_or_else(|| blobs.receiver(&blob).map(Box::new), Ok)?;
            writer.write(&bytes)?;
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
        self.step = FetchStep::OnDisk;
        let link = move || blobs.link_from(&directory, &blob).is_ok() && blobs.open(&blob).is_ok();
        cx.spawn(Lane::Transfer, move || JobResult::Transfer(blob.owner, Done::Linked(link())));
    }
}
