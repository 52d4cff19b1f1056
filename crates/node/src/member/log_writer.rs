//! Group commit: all that the Raft groups write during one sync goes into the next.
//!
//! A sync writes at least a page, however little it saves. So syncs that would not fill a page are
//! spaced out, which bounds the bytes written under a steady stream of small writes.
//!
//! A record that just misses a sync waits for two. So on a very slow disk a sync first waits a moment, for
//! whatever the last one has set off here and at the peers.

use std::time::Duration;

use trellis_cluster::REPLICAS;
use trellis_consensus::Recovery;
use trellis_store::{Error, Log, PAGE_BYTES};
use trellis_types::Moment;

use super::MemberContext;
use super::keeper::Keeper;
use super::replicas::Replicas;
use crate::Lane;
use crate::job::JobResult;
use crate::kept::{self, KeptNote};

const RETRY_FULL_DISK_AFTER: Duration = Duration::from_millis(200);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// The pause after the log has been read back, which may not have helped.
const READ_BACK_PAUSE: Duration = Duration::from_secs(3);
const SYNC_SPACING: Duration = Duration::from_millis(2);
/// After a lull, this much spacing is waived, so that a lone write is not delayed at all.
const SYNC_CREDIT_NANOS: u64 = 16_000_000;
/// If the last two syncs have both taken this long, the next first waits for such a part of that time.
const SLOW_SYNC: Duration = Duration::from_millis(100);
const GATHERING_DIVISOR: u32 = 8;

/// A batch of the Raft groups is one record of the log, and its number is that record's position.
#[derive(Default)]
pub struct LogWriter {
    /// `None` while a job is appending to the log.
    log: Option<Log>,
    /// The records for the next sync. They are bounded because Raft stops sending to a replica that
    /// does not acknowledge.
    waiting: Vec<Vec<u8>>,
    next_batch: u64,
    obsolete_before_batch: u64,
    /// Set while the disk has no room for the records that wait.
    retry_at: Option<Moment>,
    /// Until this time, a sync starts only if it would fill a page.
    paced_until: Moment,
    /// Until this time none does.
    held_until: Moment,
    /// Until this time the records that wait are gathering others.
    gathers_until: Option<Moment>,
    /// When the last sync began, and how long the last two to end took.
    began: Moment,
    took: [Duration; 2],
    give_back_at: Moment,
    read_back_at: Moment,
    /// Whether the next sync is to leave the present files.
    leaves_files: bool,
    /// The first batch after those in the files that were left, until they have been removed.
    erasing_before: Option<u64>,
}

/// What the job that appends to the log gives back.
pub struct Appended {
    log: Log,
    records: Vec<Vec<u8>>,
    next_position: Result<u64, Error>,
    /// The position at which the log left its files, if it did.
    left_at: Option<u64>,
    /// The snapshot that was taken before the records were appended.
    kept: Option<(u32, KeptNote)>,
}

impl LogWriter {
    pub fn new(log: Log) -> Self {
        Self { next_batch: log.next_position(), log: Some(log), ..Self::default() }
    }

    pub fn push(&mut self, batch: u64, record: Vec<u8>) {
        assert_eq!(batch, self.next_batch, "batches are numbered as the log's records are");
        self.next_batch += 1;
        self.waiting.push(record);
    }

    pub fn release_before(&mut self, batch: u64) {
        self.obsolete_before_batch = batch;
    }

    pub fn is_full(&self) -> bool {
        self.retry_at.is_some()
    }

    /// When the next sync is due.
    pub fn next_timeout(&self) -> Moment {
        if self.waiting.is_empty() || self.log.is_none() {
            return Moment::NEVER;
        }
        let fills_page = self.waiting.iter().map(Vec::len).sum::<usize>() >= PAGE_BYTES;
        self.retry_at
            .unwrap_or(if fills_page { Moment::ZERO } else { self.paced_until })
            .max(self.held_until)
            .max(self.gathers_until.unwrap_or(Moment::ZERO))
    }

    pub fn poll(&mut self, cx: &mut MemberContext, keeper: &Keeper) {
        self.held_until = cx.partitions.time_for_sync();
        let usual = self.took[0].min(self.took[1]);
        if usual >= SLOW_SYNC && self.log.is_some() && !self.waiting.is_empty() {
            self.gathers_until.get_or_insert(cx.now + usual / GATHERING_DIVISOR);
        }
        let is_short = cx.liveness.is_own_disk_full() && cx.now >= self.give_back_at;
        let gives_back = is_short && self.log.as_ref().is_some_and(Log::has_spare_room);
        let keeps = keeper.is_waiting() && self.retry_at.is_none_or(|at| cx.now >= at);
        let is_due = gives_back || keeps || cx.now >= self.next_timeout();
        let Some(mut log) = self.log.take_if(|_| is_due) else { return };
        (self.began, self.gathers_until) = (cx.now, None);
        if gives_back {
            self.give_back_at = cx.now + TIDY_EVERY;
        }
        let earliest = Moment::from_nanos(cx.now.as_nanos().saturating_sub(SYNC_CREDIT_NANOS));
        self.paced_until = self.paced_until.clamp(earliest, cx.now) + SYNC_SPACING;
        let records = std::mem::take(&mut self.waiting);
        log.release_before(self.obsolete_before_batch);
        log.set_marks_every_batch(cx.metadata.servers.len() < REPLICAS);
        let leaves_files = self.leaves_files && !records.is_empty();
        let (disk, kept) = (cx.disk.clone(), keeper.next(cx));
        cx.spawn(Lane::Log, move || {
            if gives_back {
                log.give_back_room();
            }
            if let Some((number, note)) = &kept
                && let Err(error) = kept::take(&disk, &mut log, *number, note)
            {
                let (next_position, left_at, kept) = (Err(error), None, None);
                return JobResult::Appended(Appended {
                    log,
                    records,
                    next_position,
                    left_at,
                    kept,
                });
            }
            let has_left = leaves_files && log.leave_all_files().is_ok();
            let left_at = has_left.then(|| log.next_position());
            let next_position =
                if records.is_empty() { Ok(log.next_position()) } else { log.append(&records) };
            JobResult::Appended(Appended { log, records, next_position, left_at, kept })
        });
    }

    /// Begins to replace all of the log's files, which hold the vectors of deleted points.
    pub fn begin_erasure(&mut self) {
        self.leaves_files = true;
    }

    pub fn is_erasing(&self) -> bool {
        self.leaves_files || self.erasing_before.is_some()
    }

    /// Only a sync leaves files or removes them, so an idle log is made to sync.
    pub fn go_on_erasing(&mut self, cx: &mut MemberContext) {
        let is_released = self
            .erasing_before
            .take_if(|batch| *batch <= self.obsolete_before_batch && self.log.is_some());
        if let Some(batch) = self.erasing_before {
            cx.groups.drop_batches_before(batch);
        }
        if self.leaves_files || is_released.is_some() {
            cx.groups.probe_disk();
        }
    }

    /// Reads back the entries of any replica that cannot take a checkpoint, and keeps the log long.
    /// That takes as much memory as two logs, so it is not done for one that only waits for its turn.
    pub fn read_back_if_wanted(&mut self, cx: &mut MemberContext, replicas: &Replicas) {
        let mut groups = cx.groups.wanted_from_disk();
        groups.retain(|&id| !replicas.takes_checkpoints(cx, id));
        if groups.is_empty() || cx.now < self.read_back_at {
            return;
        }
        self.read_back_at = Moment::NEVER;
        let disk = cx.disk.clone();
        cx.spawn(Lane::Slow, move || {
            let (mut recovery, mut is_sound) = (Recovery::default(), true);
            let read = Log::read(&*disk, Recovery::signature, |_, record| {
                is_sound = is_sound && recovery.replay(record).is_ok();
                recovery.retain(&groups);
                Ok(())
            });
            if let Err(error) = &read {
                tracing::warn!(
                    "cannot read the log back to shorten it, and will try again: {error}"
                );
            }
            JobResult::LogRead((read.is_ok() && is_sound).then_some(recovery))
        });
    }

    pub fn handle_read(&mut self, cx: &mut MemberContext, recovery: Option<Recovery>) {
        self.read_back_at = cx.now + READ_BACK_PAUSE;
        recovery.into_iter().for_each(|recovery| cx.groups.relog(recovery));
    }

    /// Writes what waits, and records where the log ends, so that the next start can tell a lost
    /// end from a torn one.
    pub fn close(&mut self, cx: &mut MemberContext) {
        let Some(mut log) = self.log.take() else { return };
        let records = std::mem::take(&mut self.waiting);
        cx.spawn(Lane::Log, move || {
            let appended = if records.is_empty() { Ok(0) } else { log.append(&records) };
            let next_position = log.mark().and(appended).map(|_| log.next_position());
            JobResult::Appended(Appended { log, records, next_position, left_at: None, kept: None })
        });
    }

    /// Handles the end of a sync. Any error but a full disk is returned, and the member must start
    /// again from the disk. After a failed sync the disk's contents are unknown, and a second sync
    /// could succeed without writing the data. Only reading the log again, as after a crash, can
    /// tell what it holds.
    pub fn handle_appended(
        &mut self,
        cx: &mut MemberContext,
        keeper: &mut Keeper,
        done: Appended,
    ) -> Result<(), Error> {
        self.log = Some(done.log);
        self.took = [cx.now - self.began, self.took[0]];
        done.kept.into_iter().for_each(|taken| keeper.handle_taken(taken, cx.now));
        if done.left_at.is_some() {
            (self.leaves_files, self.erasing_before) = (false, done.left_at);
        }
        match done.next_position {
            Ok(next_position) => {
                self.retry_at = None;
                cx.groups.handle_synced(next_position - 1);
            }
            Err(Error::Full) => {
                self.retry_at = Some(cx.now + RETRY_FULL_DISK_AFTER);
                self.waiting.splice(..0, done.records);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
