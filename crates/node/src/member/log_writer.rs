//! Group commit: all that the Raft groups write during one sync goes into the next.

use std::time::Duration;

use trellis_store::{Error, Log};
use trellis_types::Moment;

use super::{Context, Ending, Member};
use crate::Lane;

const RETRY_FULL_DISK_AFTER: Duration = Duration::from_millis(200);

pub struct LogWriter {
    /// Absent while a job has it.
    log: Option<Log>,
    /// Raft stops sending to a replica that does not acknowledge, which bounds these.
    waiting: Vec<Vec<u8>>,
    last_batch: u64,
    obsolete_before_batch: u64,
    /// Set while the disk has no room for the records that wait.
    retry_at: Option<Moment>,
}

impl LogWriter {
    pub fn new(log: Log) -> Self {
        Self {
            log: Some(log),
            waiting: Vec::new(),
            last_batch: 0,
            obsolete_before_batch: 0,
            retry_at: None,
        }
    }

    pub fn push(&mut self, batch: u64, record: Vec<u8>) {
        self.last_batch = batch;
        self.waiting.push(record);
    }

    pub fn release_before(&mut self, batch: u64) {
        self.obsolete_before_batch = batch;
    }

    pub fn is_full(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.waiting.is_empty() || self.retry_at.is_some_and(|at| cx.now < at) {
            return;
        }
        let Some(mut log) = self.log.take() else { return };
        let (records, last_batch) = (std::mem::take(&mut self.waiting), self.last_batch);
        // A batch is one record, and both are numbered consecutively.
        let needed_records = last_batch + 1 - self.obsolete_before_batch;
        let floor = (log.next_position() + records.len() as u64).saturating_sub(needed_records);
        log.release_before(floor.min(log.next_position()));
        cx.spawn(
            Lane::Log,
            move || (log.append(&records), log, records),
            move |member, (result, log, records)| {
                member.log.log = Some(log);
                member.handle_appended(result.map(|_| last_batch), records);
            },
        );
    }
}

impl Member {
    fn handle_appended(&mut self, result: Result<u64, Error>, records: Vec<Vec<u8>>) {
        match result {
            Ok(batch) => {
                self.log.retry_at = None;
                self.groups.handle_synced(batch);
            }
            Err(Error::Full) => {
                self.log.retry_at = Some(self.cx.now + RETRY_FULL_DISK_AFTER);
                self.log.waiting.splice(..0, records);
            }
            // Nobody knows what the disk holds now, and a second sync could succeed without having
            // written it. Only reading the log again, as after a crash, can tell.
            Err(error) => {
                tracing::error!("cannot write the log: {error}; starting again from the disk");
                self.ending = Some(Ending::LogFailed);
            }
        }
    }
}
