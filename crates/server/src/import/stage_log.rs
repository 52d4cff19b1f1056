//! Logs where a builder's time went, a line for each stage of an import.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trellis_api::Result;
use trellis_api::proto::ImportStage;
use trellis_types::ServerId;

use super::lines::{Lines, Traffic};
use crate::host::cpu_times;

pub struct StageLog {
    lines: Arc<Lines>,
    /// When the last stage ended, and the seconds of CPU that the process had then used, in user and kernel mode.
    last: Mutex<(Instant, [f64; 2])>,
}

impl StageLog {
    pub fn new(lines: Arc<Lines>) -> Self {
        Self { lines, last: Mutex::new((Instant::now(), cpu_seconds())) }
    }

    /// Runs a stage and logs it. The time since the last stage was spent waiting for other builders.
    pub async fn time<T>(&self, stage: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        *self.last.lock() = (Instant::now(), cpu_seconds());
        work.await.inspect(|_| self.finish(stage))
    }

    /// Logs what has happened since the last stage. `waited` is for other builders' answers, summed
    /// over threads. Only one thread waits while sealing or linking, and the rest are then idle.
    pub fn finish(&self, stage: &str) {
        let (now, cpu) = (Instant::now(), cpu_seconds());
        let (began, cpu_before) = std::mem::replace(&mut *self.last.lock(), (now, cpu));
        let [user, kernel] =
            [0, 1].map(|mode| Duration::from_secs_f64((cpu[mode] - cpu_before[mode]).max(0.0)));
        let Traffic { sent_bytes, fetched_bytes, waited } = self.lines.take_traffic();
        let longest_for = waited.iter().max_by_key(|&(_, time)| time).map(|(server, _)| server.0);
        tracing::info!(
            stage,
            took = ?(now - began),
            ?user,
            ?kernel,
            waited = ?waited.values().sum::<Duration>(),
            longest_for,
            sent_bytes,
            fetched_bytes,
            "did this server's part of a stage of an import"
        );
    }
}

/// Logs how long a stage took half of the servers, nine tenths of them, and the last.
pub fn log_finishes(stage: ImportStage, mut finishes: Vec<(Duration, ServerId)>) {
    finishes.sort();
    let [(half, _), (nine_tenths, _), (all, last)] =
        [5, 9, 10].map(|tenths| finishes[(finishes.len() * tenths).div_ceil(10) - 1]);
    tracing::info!(?stage, ?half, ?nine_tenths, ?all, %last, "the servers finished a stage");
}

fn cpu_seconds() -> [f64; 2] {
    let kinds = cpu_times::by_kind_of_thread().into_values();
    kinds.fold([0.0; 2], |[user, kernel], it| [user + it.user_seconds, kernel + it.kernel_seconds])
}
