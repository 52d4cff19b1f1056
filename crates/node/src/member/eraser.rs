//! Decides when this server rewrites the files that may hold deleted points, which is called a *pass*.
//!
//! A small file says how long the server has run since the last whole pass began. So a restart does not put
//! the next pass off, and one that a restart cuts short is begun again.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_replica::ErasureReason;
use trellis_store::{read_small_file, write_small_file};
use trellis_types::format::{self, Format};
use trellis_types::{Moment, PartitionId};

use super::MemberContext;
use super::log_writer::LogWriter;
use super::replicas::Replicas;
use crate::Lane;
use crate::job::JobResult;

const FILE: &str = "erasure";
/// In each period, the age is saved this often, and unneeded blobs are looked for.
const STEPS_PER_PERIOD: u32 = 10;
/// A full disk rests at least this long between rewrites, and for this many times as long as the last took.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(3);
const FULL_DISK_PAUSE_FACTOR: u32 = 2;

#[derive(Serialize, Deserialize)]
struct SavedAge {
    seconds: u64,
}

impl Format for SavedAge {
    const NAME: &'static str = "erasure age";
}

#[derive(Default)]
pub struct Eraser {
    /// The age at some moment. It is `None` until the file has been read.
    age: Option<(Duration, Moment)>,
    has_job: bool,
    pass_at: Moment,
    step_at: Moment,
    pass: Option<Pass>,
    makes_room_since: Option<Moment>,
    make_room_at: Moment,
}

struct Pass {
    began: Moment,
    /// The replicas that have yet to be loaded, or to finish a checkpoint from before the pass.
    unasked: BTreeSet<PartitionId>,
}

impl Eraser {
    pub fn poll(&mut self, cx: &mut MemberContext, replicas: &mut Replicas, log: &mut LogWriter) {
        if self.age.is_none() {
            return self.read(cx);
        }
        let period = cx.config.erase_within.rewrite_period();
        if cx.now >= self.pass_at {
            self.pass_at = cx.now + period;
            self.pass =
                Some(Pass { began: cx.now, unasked: replicas.all().keys().copied().collect() });
            log.begin_erasure();
        }
        if let Some(Pass { unasked, .. }) = &mut self.pass {
            unasked.retain(|id| {
                replicas.all().get(id).is_some_and(|replica| {
                    !(replica.is_current() && cx.partitions.begin_erasure(*id, ErasureReason::Due))
                })
            });
        }
        let is_rewriting = replicas.all().keys().any(|&id| cx.partitions.is_erasing(id));
        let is_over =
            |pass: &mut Pass| pass.unasked.is_empty() && !is_rewriting && !log.is_erasing();
        if let Some(Pass { began, .. }) = self.pass.take_if(is_over) {
            (self.age, self.step_at) = (Some((Duration::ZERO, began)), cx.now);
        }
        if !is_rewriting {
            self.make_room(cx, replicas);
        }
        if cx.now >= self.step_at && !self.has_job {
            self.step_at = cx.now + period / STEPS_PER_PERIOD;
            replicas.suspect_garbage();
            self.save(cx);
        }
    }

    /// On a full disk, rewrites each replica that has had deletes since it was last rewritten.
    fn make_room(&mut self, cx: &mut MemberContext, replicas: &Replicas) {
        if let Some(since) = self.makes_room_since.take() {
            self.make_room_at =
                cx.now + FULL_DISK_PAUSE.max((cx.now - since) * FULL_DISK_PAUSE_FACTOR);
        } else if cx.liveness.is_own_disk_full() && cx.now >= self.make_room_at {
            self.makes_room_since = Some(cx.now);
            for id in replicas.those(|replica| replica.is_current()) {
                cx.partitions.begin_erasure(id, ErasureReason::FullDisk);
            }
        }
    }

    /// A file that cannot be read makes a pass due.
    fn read(&mut self, cx: &mut MemberContext) {
        if std::mem::replace(&mut self.has_job, true) {
            return;
        }
        let disk = cx.disk.clone();
        let read = move || -> trellis_store::Result<Option<SavedAge>> {
            Ok(read_small_file(&disk, FILE)?.map(|bytes| format::decode(&bytes)).transpose()?)
        };
        cx.spawn(Lane::Quick, move || {
            let saved = read().unwrap_or(Some(SavedAge { seconds: u64::MAX }));
            JobResult::ErasureAgeRead(saved.map(|saved| Duration::from_secs(saved.seconds)))
        });
    }

    pub fn handle_read(&mut self, cx: &MemberContext, saved: Option<Duration>) {
        let period = cx.config.erase_within.rewrite_period();
        // New servers begin at different ages, so that they do not all rewrite their files at once.
        let age = saved.unwrap_or(period / 10 * (cx.me.0 % 5)).min(period);
        (self.age, self.has_job) = (Some((age, cx.now)), false);
        self.pass_at = cx.now + (period - age);
    }

    /// Saves the age as it will be at the next step, so that a boot counts however soon it ends.
    fn save(&mut self, cx: &mut MemberContext) {
        let Some((age, at)) = self.age else { return };
        let saved = SavedAge { seconds: (age + (self.step_at - at)).as_secs() };
        let disk = cx.disk.clone();
        self.has_job = true;
        cx.spawn(Lane::Quick, move || {
            if let Err(error) = write_small_file(&disk, FILE, &format::encode(&saved)) {
                tracing::warn!("cannot save when deleted points are to be erased: {error}");
            }
            JobResult::ErasureAgeSaved
        });
    }

    pub fn handle_saved(&mut self) {
        self.has_job = false;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::SavedAge>();
    }
}
